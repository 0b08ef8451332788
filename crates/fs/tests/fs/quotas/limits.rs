//! What a limit refuses, what it never refuses, and where a tree ends.

use allmend_format::{BLOCK_BYTES, Superblock};
use allmend_fs::{Allocate, Config, NewFile, Rename, Root, SetAttr, SetXattr, WriteAt};

use super::*;
use crate::successors::rejoining;

#[test]
fn a_volume_takes_the_feature_flag_only_with_its_first_quota() {
    on_volume(256 * MIB, async |rig| {
        let features = || Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap().features;
        let node = rig.mount().await;
        node.run(async |fs| assert_eq!(fs.report_quotas(fs.root()).await.unwrap(), [])).await;
        assert!(!features().may_have_quota_file());
        limited(&node, "show", files(1)).await;
        assert!(features().may_have_quota_file());
    });
}

#[test]
fn at_the_limit_nothing_grows_and_everything_else_works() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let dir = limited(&node, "show", bytes(8 * MIB)).await;
        let test = node.run(async move |fs| {
            let (old, reserved) =
                (create(fs, dir, "old").await.unwrap(), create(fs, dir, "reserved").await.unwrap());
            fs.write(&old, WriteAt::End, &noise(1, MIB)).await.unwrap();
            fs.allocate(&reserved, Allocate::Reserve { keep_size: false }, 0, MIB).await.unwrap();
            fill(fs, dir, "large", 100_000).await;
            fill(fs, dir, "small", 0).await;
            set(fs, dir, bytes(MIB)).await;

            assert_refused(fs.write(&old, WriteAt::End, b"more").await);
            assert_refused(fs.allocate(&old, Allocate::Reserve { keep_size: true }, MIB, 1).await);
            assert_refused(fs.make(dir, b"dir", NewFile::of(FileKind::Directory, 0o755)).await);
            assert_refused(fs.create_unnamed(dir, NewFile::of(FileKind::Regular, 0o644), &Root).await);
            assert_refused(fs.link(old.file(), dir, b"link").await);
            assert_refused(fs.setxattr(old.file(), b"user.large", &[1; 20_000], SetXattr::Either).await);
            assert_eq!(contents(fs, old.file()).await, noise(1, MIB));

            fs.write(&old, WriteAt::Offset(5), &noise(2, 100_000)).await.unwrap();
            fs.write(&reserved, WriteAt::Offset(500_000), b"middle").await.unwrap();
            fs.allocate(&old, Allocate::Punch, 200_001, 50_000).await.unwrap();
            fs.setattr(old.file(), SetAttr { size: Some(300_000), ..SetAttr::default() }).await.unwrap();
            fs.setattr(old.file(), SetAttr { permissions: Some(0o600), ..SetAttr::default() }).await.unwrap();
            fs.rename(dir, b"large0", dir, b"large1", Rename::Replace).await.unwrap();
            fs.rename(dir, b"large2", dir, &[b'x'; 255], Rename::NoReplace).await.unwrap();
            fs.unlink(dir, b"large3").await.unwrap();
            fs.flush(&old).await.unwrap();
            assert_refused(create(fs, dir, "still over").await);
            put(fs, fs.root(), "outside", &noise(3, 2 * MIB)).await.unwrap();

            set(fs, dir, LimitChange { blocks: NewLimit::Lift, ..LimitChange::default() }).await;
            fs.write(&old, WriteAt::End, &noise(4, 16 * MIB)).await.unwrap();
        });
        test.await;
    });
}

#[test]
fn a_tree_with_all_its_files_can_still_grow_them() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let dir = limited(&node, "show", files(3)).await;
        let test = node.run(async move |fs| {
            let file = create(fs, dir, "first").await.unwrap();
            assert_eq!(fill(fs, dir, "file", 10).await, 2);
            fs.write(&file, WriteAt::End, &noise(1, MIB)).await.unwrap();
            let statfs = fs.statfs_at(file.file()).await.unwrap();
            assert_eq!((statfs.files, statfs.free_files), (3, 0));
        });
        test.await;
    });
}

#[test]
fn what_one_node_deletes_another_can_use_at_once() {
    on_volume(256 * MIB, async |rig| {
        let (writer, deleter) = (rig.mount().await, rig.mount().await);
        let dir = limited(&writer, "show", bytes(4 * MIB)).await;
        for _ in 0..3 {
            writer.run(async move |fs| put(fs, dir, "frame", &noise(1, 3 * MIB)).await.unwrap()).await;
            deleter.run(async move |fs| fs.unlink(dir, b"frame").await.unwrap()).await;
        }
    });
}

/// Has `remover` delete a closed file that fills a quota, and `end`. Says how long another node's write then takes.
async fn write_after_a_removers_end(rig: &Rig, remover: Config, end: impl AsyncFnOnce(&Node)) -> Duration {
    let (writer, remover) = (rig.mount().await, rig.mount_with(remover).await);
    let dir = limited(&writer, "show", bytes(4 * MIB)).await;
    writer.run(async move |fs| put(fs, dir, "old", &noise(1, 3 * MIB)).await.unwrap()).await;
    sleep(Duration::from_secs(5)).await;
    remover.run(async move |fs| fs.unlink(dir, b"old").await.and(fs.sync().await).unwrap()).await;
    end(&remover).await;
    let began = allmend_env::now();
    writer.run(async move |fs| put(fs, dir, "new", &noise(2, 3 * MIB)).await.unwrap()).await;
    began.elapsed()
}

#[test]
fn so_it_can_if_that_node_is_killed_before_it_has_freed_the_file() {
    on_volume(256 * MIB, async |rig| {
        write_after_a_removers_end(rig, Config::default(), async |node| rig.kill(node)).await;
    });
}

#[test]
fn and_it_waits_for_a_file_that_the_jobs_of_a_node_that_rejoins_may_have_had_open() {
    for has_successor in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let kill = async |node: &Node| {
                rig.kill(node);
                if has_successor {
                    rig.mount_with(rejoining(true)).await.run(async |fs| fs.reopened()).await;
                }
            };
            assert!(write_after_a_removers_end(rig, rejoining(false), kill).await < Duration::from_secs(90));
        });
    }
}

#[test]
fn a_deleted_file_counts_while_it_is_open() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let dir = limited(&node, "show", files(1)).await;
        let test = node.run(async move |fs| {
            let open = create(fs, dir, "open").await.unwrap();
            fs.unlink(dir, b"open").await.unwrap();
            let began = allmend_env::now();
            assert_refused(create(fs, dir, "next").await);
            assert!(began.elapsed() < Duration::from_millis(500));
            drop(open);
            sleep(Duration::from_secs(5)).await;
            create(fs, dir, "next").await.unwrap();
        });
        test.await;
    });
}

#[test]
fn a_file_counts_against_every_quota_around_it() {
    on_volume(256 * MIB, async |rig| {
        let test = rig.mount().await.run(async |fs| {
            let show = mkdir(fs, fs.root(), "show").await;
            let sequence = mkdir(fs, show, "sequence").await;
            let shot = mkdir(fs, sequence, "shot").await;
            set(fs, shot, files(5)).await;
            assert_eq!(fill(fs, shot, "frame", 0).await, 5);
            set(fs, show, files(10)).await;
            set(fs, sequence, files(100)).await;
            let used = async |dir| quota_of(fs, dir).await.used.files;
            assert_eq!([used(show).await, used(sequence).await, used(shot).await], [7, 6, 5]);

            set(fs, shot, files(50)).await;
            assert_eq!(fill(fs, shot, "more", 0).await, 3);
            assert_eq!(fs.statfs_at(shot).await.unwrap().files, 10);
            fs.remove_quota(sequence).await.unwrap();
            until_relabelled(fs).await;
            assert_eq!([used(show).await, used(shot).await], [10, 8]);
            assert_refused(create(fs, shot, "one more").await);
            fs.rename(sequence, b"shot", show, b"moved", Rename::NoReplace).await.unwrap();
            let paths =
                fs.report_quotas(fs.root()).await.unwrap().into_iter().map(|quota| quota.path.unwrap());
            assert_eq!(paths.collect::<Vec<_>>(), ["/show/moved", "/show"]);
        });
        test.await;
    });
}

#[test]
fn no_name_crosses_the_edge_of_a_tree_whoever_owns_the_directories() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let inside = limited(&nodes[0], "show", files(100)).await;
        let outside = nodes[0].run(async |fs| mkdir(fs, fs.root(), "outside").await).await;
        // First nobody owns either directory, and then the other node owns one or both.
        for (round, shared) in [&[][..], &[inside], &[outside], &[inside, outside]].into_iter().enumerate() {
            sleep(Duration::from_secs(10)).await;
            let (name, dirs) = (format!("file{round}"), [inside, outside]);
            let made = name.clone();
            let files = nodes[0]
                .run(async move |fs| [put(fs, inside, &made, b"").await, put(fs, outside, &made, b"").await]);
            let files = files.await.map(Result::unwrap);
            for &dir in shared {
                nodes[1]
                    .run(async move |fs| put(fs, dir, &format!("other{round}"), b"").await.unwrap())
                    .await;
            }
            let test = nodes[0].run(async move |fs| {
                for (from, to) in [(0, 1), (1, 0)] {
                    assert_crosses_an_edge(
                        fs.rename(dirs[from], name.as_bytes(), dirs[to], b"new", Rename::Replace).await,
                    );
                    assert_crosses_an_edge(fs.link(files[from], dirs[to], b"new").await);
                }
            });
            test.await;
        }
        let test = nodes[0].run(async move |fs| {
            fs.rename(fs.root(), b"show", outside, b"show", Rename::NoReplace).await.unwrap();
            assert_eq!(quota_of(fs, inside).await.used.files, count_below(fs, inside).await);
        });
        test.await;
    });
}

#[test]
fn the_numbers_of_quotas_whose_directories_are_gone_are_used_again() {
    on_volume(256 * MIB, async |rig| {
        let test = rig.mount().await.run(async |fs| {
            for job in 0..600 {
                let dir = mkdir(fs, fs.root(), &job.to_string()).await;
                set(fs, dir, files(1)).await;
                assert_eq!(fill(fs, dir, "frame", 0).await, 1);
                assert!(quota_of(fs, dir).await.id.page() < 2);
                if job >= 260 {
                    fs.unlink(dir, b"frame0").await.unwrap();
                    fs.rmdir(fs.root(), job.to_string().as_bytes()).await.unwrap();
                    // A deleted file stays for a second.
                    sleep(Duration::from_millis(100)).await;
                }
            }
        });
        test.await;
    });
}
