//! What comes back, and where.

use allmend_fs::{Rename, WriteAt};
use futures::future::join_all;

use super::*;

#[test]
fn a_tree_that_several_nodes_removed_comes_back_the_same_at_once_or_later() {
    for seed in 0..8 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let nodes = join_all((0..3).map(|_| rig.mount())).await;
            let prepare = nodes[0].run(async |fs| {
                let top = show(fs, WEEK).await;
                plant(fs, top).await;
                (top, describe(fs, top).await)
            });
            let (top, before) = prepare.await;
            for (round, wait) in [Duration::ZERO, SWEPT].into_iter().enumerate() {
                join_all(
                    nodes.iter().map(|node| node.run(async move |fs| remove_tree(fs, top, "shot").await)),
                )
                .await;
                sleep(wait).await;
                let before = before.clone();
                let check = nodes[round].run(async move |fs| {
                    assert_eq!(listed(fs, &Root, "show").await, Vec::from_iter(before.keys().cloned()));
                    assert_eq!(restore(fs, "show/shot").await, before.len());
                    assert_eq!(describe(fs, top).await, before);
                    assert!(listed(fs, &Root, "").await.is_empty());
                });
                check.await;
            }
        });
    }
}

/// Runs `test` on one node, with a trash on `/show`.
pub fn in_show(test: impl AsyncFnOnce(&Fs, FileId) + 'static) {
    on_volume(256 * MIB, async |rig| {
        rig.mount().await.run(async |fs| test(fs, show(fs, WEEK).await).await).await
    });
}

#[test]
fn a_replaced_file_never_overwrites_its_successor_and_can_get_another_name() {
    in_show(async |fs, top| {
        for version in ["one", "two", "three"] {
            put(fs, top, "part", version.as_bytes()).await.unwrap();
            fs.rename(top, b"part", top, b"scene", Rename::Replace).await.unwrap();
        }
        let text = async |name| contents(fs, find(fs, top, name).await.unwrap()).await;
        assert_eq!(listed(fs, &Root, "show").await, ["/scene", "/scene"]);
        assert_eq!(obstacles(run(fs, &Root, "show/scene", TrashAction::Restore).await), [Obstacle::Exists]);
        let to_old = || run(fs, &Root, "show/scene", TrashAction::RestoreTo(names("show/old")));
        assert_eq!(obstacles(to_old().await), []);
        assert_eq!(obstacles(to_old().await), [Obstacle::Exists]);
        assert_eq!([text("scene").await, text("old").await], [&b"three"[..], b"two"]);
    });
}

#[test]
fn one_file_brings_back_only_the_directories_above_it_and_the_rest_can_follow() {
    in_show(async |fs, top| {
        plant(fs, top).await;
        let before = describe(fs, fs.root()).await;
        remove_tree(fs, fs.root(), "show").await;
        sleep(SWEPT).await;
        // A new quota takes the numbers of those that have ended.
        enable(fs, mkdir(fs, fs.root(), "other").await, WEEK, 0).await;
        fs.rmdir(fs.root(), b"other").await.unwrap();
        assert_eq!(restore(fs, "show/shot/dir0/fifo").await, 1);
        assert_eq!(describe(fs, fs.root()).await.len(), 4);
        restore(fs, "show").await;
        assert_same_but_for_times(describe(fs, fs.root()).await, before, &["/show/shot", "/show/shot/dir0"]);
    });
}

#[test]
fn a_directory_that_was_made_again_gets_the_entries_of_all_before_it() {
    in_show(async |fs, top| {
        for file in ["first", "second"] {
            put(fs, mkdir(fs, top, "shot").await, file, b"x").await.unwrap();
            remove_tree(fs, top, "shot").await;
        }
        assert_eq!([restore(fs, "show/shot").await, restore(fs, "show/shot").await], [3, 0]);
        remove_tree(fs, top, "shot").await;
        mkdir(fs, top, "shot").await;
        restore(fs, "show/shot").await;
        assert_eq!(
            Vec::from_iter(describe(fs, top).await.into_keys()),
            ["/shot", "/shot/first", "/shot/second"]
        );
    });
}

#[test]
fn a_file_that_is_still_open_comes_back_with_what_is_written_later() {
    in_show(async |fs, top| {
        let handle = create(fs, top, "log").await.unwrap();
        fs.write(&handle, WriteAt::End, b"a").await.unwrap();
        fs.unlink(top, b"log").await.unwrap();
        fs.write(&handle, WriteAt::End, b"b").await.unwrap();
        sleep(SWEPT).await;
        assert_eq!(restore(fs, "show/log").await, 1);
        fs.write(&handle, WriteAt::End, b"c").await.unwrap();
        drop(handle);
        sleep(SWEPT).await;
        assert_eq!(contents(fs, find(fs, top, "log").await.unwrap()).await, b"abc");
    });
}

#[test]
fn only_old_files_are_kept_and_the_young_directories_on_their_paths() {
    in_show(async |fs, top| {
        enable(fs, top, WEEK, 5).await;
        let old = put(fs, top, "old", b"x").await.unwrap();
        put(fs, fs.root(), "outside", b"x").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let shot = mkdir(fs, top, "shot").await;
        let deep = mkdir(fs, shot, "deep").await;
        put(fs, mkdir(fs, shot, "scratch").await, "young", b"x").await.unwrap();
        fs.rename(top, b"old", deep, b"old", Rename::Replace).await.unwrap();
        remove_tree(fs, top, "shot").await;
        fs.unlink(fs.root(), b"outside").await.unwrap();
        sleep(SWEPT).await;
        assert_eq!(listed(fs, &Root, "").await, ["/show/shot", "/show/shot/deep", "/show/shot/deep/old"]);
        assert_eq!(run(fs, &Root, "outside", TrashAction::List).await, [TrashEvent::NoTrash]);
        assert!(matches!(fs.open(old).await, Err(Error::Stale)));
    });
}

#[test]
fn a_removed_name_follows_its_directory_and_comes_back_though_the_file_has_another() {
    in_show(async |fs, top| {
        let (file, dir) = (put(fs, top, "master", b"x").await.unwrap(), mkdir(fs, top, "v1").await);
        fs.link(file, dir, b"copy").await.unwrap();
        fs.unlink(dir, b"copy").await.unwrap();
        fs.rename(top, b"v1", top, b"v2", Rename::Replace).await.unwrap();
        assert_eq!(listed(fs, &Root, "show").await, ["/v2/copy"]);
        restore(fs, "show").await;
        assert_eq!((find(fs, dir, "copy").await, fs.getattr(file).await.unwrap().links), (Some(file), 2));
    });
}

#[test]
fn jobs_go_on_publishing_by_rename_across_the_edge_of_a_trash_but_not_of_a_quota() {
    on_volume(256 * MIB, async |rig| {
        let nodes = join_all((0..3).map(|_| rig.mount())).await;
        let top = nodes[0].run(async |fs| show(fs, WEEK).await).await;
        let publish = |(number, node): (usize, &Node)| {
            node.run(async move |fs| {
                let scratch = mkdir(fs, fs.root(), &number.to_string()).await;
                for frame in 0..20 {
                    let name = format!("{number}.{frame}").into_bytes();
                    put(fs, scratch, "part", b"x").await.unwrap();
                    fs.rename(scratch, b"part", top, &name, Rename::Replace).await.unwrap();
                    let last_dir = if frame % 2 == 0 { top } else { scratch };
                    fs.rename(top, &name, last_dir, &name, Rename::Replace).await.unwrap();
                    fs.unlink(last_dir, &name).await.unwrap();
                }
            })
        };
        join_all(nodes.iter().enumerate().map(publish)).await;
        let check = nodes[0].run(async move |fs| {
            assert_eq!((listed(fs, &Root, "").await.len(), restore(fs, "show").await), (30, 30));
            assert!(matches!(
                fs.rename(fs.root(), b"0", top, b"dir", Rename::Replace).await,
                Err(Error::OtherQuota)
            ));
            sleep(SWEPT).await;
            fs.set_quota(top, Default::default()).await.unwrap();
            assert_eq!(fs.report_quotas(top).await.unwrap()[0].files(), 30);
            assert!(matches!(
                fs.rename(top, b"0.0", fs.root(), b"out", Rename::Replace).await,
                Err(Error::OtherQuota)
            ));
        });
        check.await;
    });
}
