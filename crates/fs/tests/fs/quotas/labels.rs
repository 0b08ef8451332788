//! Files that a walk by names could miss, and blocks that a call could take unasked.

use allmend_fs::{NewFile, PolicyChange, Rename, Root, SetAttr, WriteAt};

use super::*;

fn on_one_node(test: impl AsyncFnOnce(&Fs, FileId) + 'static) {
    on_volume(256 * MIB, async |rig| {
        rig.mount().await.run(async |fs| test(fs, mkdir(fs, fs.root(), "show").await).await).await
    });
}

#[test]
fn a_file_without_a_name_follows_the_directory_that_it_was_made_in() {
    on_one_node(async |fs, top| {
        let (_, handle) = fs.create_unnamed(top, NewFile::of(FileKind::Regular, 0o644), &Root).await.unwrap();
        set(fs, top, bytes(MIB)).await;
        sleep(Duration::from_secs(1)).await;
        assert_refused(fs.write(&handle, WriteAt::End, &vec![1; 2 << 20]).await);
        assert_crosses_an_edge(fs.link(handle.file(), fs.root(), b"frame").await);
        fs.link(handle.file(), top, b"frame").await.unwrap();
        assert_eq!(quota_of(fs, top).await.used.files, 1);
    });
}

#[test]
fn a_file_with_a_name_in_another_quota_is_charged_to_the_new_one_unless_that_lies_around_it() {
    on_one_node(async |fs, top| {
        let (beside, within) = (mkdir(fs, fs.root(), "beside").await, mkdir(fs, top, "within").await);
        for (dir, name) in [(beside, "one"), (within, "two")] {
            fs.link(put(fs, top, name, b"x").await.unwrap(), dir, b"link").await.unwrap();
            set(fs, dir, files(10)).await;
        }
        set(fs, top, files(10)).await;
        assert_eq!([quota_of(fs, top).await.used.files, quota_of(fs, within).await.used.files], [3, 1]);
    });
}

#[test]
fn a_rename_crosses_the_edge_of_a_trash_while_the_tree_around_it_is_counted() {
    on_one_node(async |fs, top| {
        let mut dirs = [mkdir(fs, top, "tmp").await, mkdir(fs, top, "final").await];
        for number in 0..300 {
            put(fs, mkdir(fs, dirs[0], &number.to_string()).await, "cache", b"").await.unwrap();
        }
        put(fs, dirs[0], "frame", b"").await.unwrap();
        fs.enable_trash(dirs[1], PolicyChange::default()).await.unwrap();
        until_relabelled(fs).await;
        for adds in [true, false] {
            if adds { fs.set_quota(top, files(1000)).await } else { fs.remove_quota(top).await }.unwrap();
            for _ in 0..500 {
                fs.rename(dirs[0], b"frame", dirs[1], b"frame", Rename::Replace).await.unwrap();
                dirs.reverse();
                sleep(Duration::from_micros(20)).await;
            }
            until_relabelled(fs).await;
            if adds {
                assert_eq!(quota_of(fs, top).await.used.files, count_below(fs, top).await);
            }
        }
    });
}

#[test]
fn at_the_limit_a_small_file_grows_within_its_inode_and_gets_no_block() {
    on_one_node(async |fs, top| {
        let file = put(fs, top, "small", b"x").await.unwrap();
        set(fs, top, bytes(4096)).await;
        fs.setattr(file, SetAttr { size: Some(2000), ..SetAttr::default() }).await.unwrap();
        assert_refused(fs.setattr(file, SetAttr { size: Some(MIB), ..SetAttr::default() }).await);
        assert_eq!(quota_of(fs, top).await.used.blocks, 1);
    });
}

#[test]
fn a_quota_is_reported_briefly_however_deep_it_lies() {
    for (levels, name_bytes) in [(300, 255), (2100, 1)] {
        on_volume(256 * MIB, async |rig| {
            let report = rig.mount().await.run(async move |fs| {
                let mut dir = fs.root();
                for _ in 0..levels {
                    dir = mkdir(fs, dir, &"d".repeat(name_bytes)).await;
                }
                set(fs, mkdir(fs, dir, "cache").await, files(10)).await;
                fs.report_quotas(fs.root()).await.unwrap()
            });
            let [QuotaReport { path: Some(path), .. }] = &report.await[..] else { panic!("it is not shown") };
            assert!(path.starts_with("/?/d") && path.ends_with("d/cache") && path.len() < 5000, "{path}");
        });
    }
}
