//! Nothing is deleted for good before its time, and nothing comes back after it.

use allmend_fs::Rename;

use super::restoring::in_show;
use super::*;

#[test]
fn the_directory_that_loses_a_name_decides_whether_it_is_kept() {
    in_show(async |fs, _| {
        let (kept, out) = (mkdir(fs, fs.root(), "kept").await, mkdir(fs, fs.root(), "out").await);
        fs.link(put(fs, kept, "master", b"x").await.unwrap(), out, b"link").await.unwrap();
        fs.set_quota(out, Default::default()).await.unwrap();
        until_relabelled(fs).await;
        enable(fs, kept, WEEK, 0).await;
        fs.unlink(kept, b"master").await.unwrap();
        assert_eq!(restore(fs, "kept").await, 1);
    });
}

#[test]
fn one_of_several_names_does_not_take_the_file_out_of_its_tree() {
    in_show(async |fs, top| {
        fs.link(put(fs, top, "master", b"x").await.unwrap(), top, b"link").await.unwrap();
        let moved = fs.rename(top, b"link", fs.root(), b"link", Rename::Replace).await;
        assert!(matches!(moved, Err(Error::OtherQuota)));
    });
}

#[test]
fn a_scene_that_is_saved_more_often_than_the_least_age_comes_back_as_last_saved() {
    for way in ["rename", "backup", "unlink"] {
        in_show(async move |fs, top| {
            enable(fs, top, WEEK, 5).await;
            put(fs, top, "scene", &[0]).await.unwrap();
            for save in 1..=8 {
                sleep(Duration::from_secs(1)).await;
                match way {
                    "backup" => _ = fs.rename(top, b"scene", top, b"scene~", Rename::Replace).await.unwrap(),
                    "unlink" => _ = fs.unlink(top, b"scene").await.unwrap(),
                    _ => {}
                }
                put(fs, top, if way == "rename" { "part" } else { "scene" }, &[save]).await.unwrap();
                if way == "rename" {
                    fs.rename(top, b"part", top, b"scene", Rename::Replace).await.unwrap();
                }
            }
            sleep(Duration::from_secs(1)).await;
            fs.unlink(top, b"scene").await.unwrap();
            assert_eq!(restore(fs, "show/scene").await, 1, "{way}");
            assert_eq!(contents(fs, find(fs, top, "scene").await.unwrap()).await, [8], "{way}");
        });
    }
}

#[test]
fn a_files_age_does_not_depend_on_its_removers_clock() {
    for skew in [-3600, -10, 5] {
        on_volume(256 * MIB, async move |rig| {
            let (maker, remover) = (rig.mount().await, rig.mount().await);
            remover.host.step_wall_clock(skew);
            let make = maker.run(async |fs| {
                let top = show(fs, WEEK).await;
                enable(fs, top, WEEK, 10).await;
                put(fs, top, "old", b"x").await.unwrap();
                sleep(2 * SWEPT).await;
                put(fs, top, "young", b"x").await.unwrap();
                top
            });
            let top = make.await;
            let remove = remover.run(async move |fs| {
                for name in ["old", "young"] {
                    fs.unlink(top, name.as_bytes()).await.unwrap();
                }
                assert_eq!(listed(fs, &Root, "show").await, ["/old"], "{skew}");
            });
            remove.await;
        });
    }
}

#[test]
fn a_record_lasts_its_time_whatever_the_clocks_show() {
    const DAYS: i64 = 8 * 24 * 3600;
    for skews in [[0, DAYS], [-DAYS, 0], [DAYS, 0]] {
        on_volume(256 * MIB, async move |rig| {
            let (remover, stayer) = (rig.mount().await, rig.mount().await);
            remover.host.step_wall_clock(skews[0]);
            stayer.host.step_wall_clock(skews[1]);
            let remove = remover.run(async |fs| {
                let top = show(fs, 30).await;
                put(fs, top, "scene", b"x").await.unwrap();
                fs.unlink(top, b"scene").await.unwrap();
                sleep(2 * SWEPT).await;
            });
            remove.await;
            rig.unmount(&remover).await;
            for left in [1, 0] {
                sleep(2 * SWEPT).await;
                assert_eq!(
                    stayer.run(async |fs| listed(fs, &Root, "show").await.len()).await,
                    left,
                    "{skews:?}"
                );
            }
        });
    }
}

#[test]
fn what_disabling_has_deleted_does_not_come_back() {
    in_show(async |fs, top| {
        fs.set_quota(top, Default::default()).await.unwrap();
        put(fs, top, "leak", b"x").await.unwrap();
        fs.unlink(top, b"leak").await.unwrap();
        fs.disable_trash(top).await.unwrap();
        enable(fs, top, WEEK, 0).await;
        assert_eq!(restore(fs, "show").await, 0);
    });
}

#[test]
fn a_volume_that_is_97_percent_full_has_a_trash() {
    in_show(async |fs, top| {
        put(fs, top, "scene", &noise(1, MIB)).await.unwrap();
        let usage = fs.statfs().await.unwrap();
        let blocks = usage.free_blocks - usage.blocks * 3 / 100;
        put(fs, fs.root(), "filler", &vec![1; blocks as usize * 4096]).await.unwrap();
        fs.unlink(top, b"scene").await.unwrap();
        sleep(SWEPT).await;
        assert_eq!(restore(fs, "show").await, 1);
    });
}

#[test]
fn a_thin_disk_takes_about_what_it_lacks_and_takes_the_oldest() {
    on_volume(64 << 30, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let fill = nodes[0].run(async |fs| {
            let top = show(fs, WEEK).await;
            put(fs, top, "newest", b"x").await.unwrap();
            for _ in 0..100 {
                put(fs, top, "frame", &vec![1; MIB as usize]).await.unwrap();
                fs.unlink(top, b"frame").await.unwrap();
            }
            top
        });
        let top = fill.await;
        sleep(SWEPT).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 8 * MIB);
        let write = nodes[1].run(async move |fs| {
            put(fs, fs.root(), "render", &vec![1; 16 * MIB as usize]).await.unwrap();
            fs.unlink(top, b"newest").await.unwrap();
            sleep(SWEPT).await;
            let left = listed(fs, &Root, "show").await;
            assert!(left.len() > 50 && left.contains(&"/newest".to_owned()), "{left:?}");
        });
        write.await;
    });
}

#[test]
fn a_shared_directory_above_a_trash_is_kept_for_its_paths() {
    for remover in 0..3 {
        on_volume(256 * MIB, async move |rig| {
            let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
            let make = nodes[0].run(async |fs| {
                let above = mkdir(fs, fs.root(), "above").await;
                let top = mkdir(fs, above, "work").await;
                put(fs, top, "scene", b"x").await.unwrap();
                enable(fs, top, WEEK, 0).await;
                above
            });
            let above = make.await;
            for turn in 0..90 {
                let work = nodes[turn % 3].run(async move |fs| {
                    put(fs, above, "lock", b"").await.unwrap();
                    fs.unlink(above, b"lock").await.unwrap();
                });
                work.await;
            }
            let undo = nodes[remover].run(async move |fs| {
                remove_tree(fs, above, "work").await;
                remove_tree(fs, fs.root(), "above").await;
                assert_eq!(restore(fs, "above").await, 3);
            });
            undo.await;
        });
    }
}

async fn save_and_remove(node: &Node, top: FileId, version: u8) {
    let save = node.run(async move |fs| {
        put(fs, top, "scene", &[version]).await.unwrap();
        fs.unlink(top, b"scene").await.unwrap();
    });
    save.await;
    sleep(Duration::from_millis(100)).await;
}

/// The version that comes back, unless the restore refuses to choose.
async fn restored_version(node: &Node, top: FileId, trusts_clocks: bool) -> Option<u8> {
    let undo = node.run(async move |fs| {
        let query = TrashQuery {
            path: names("scene"),
            since: None,
            before: None,
            trusts_clocks,
            action: TrashAction::Restore,
        };
        match obstacles(TrashJob::new(top, query).unwrap().finish(fs, &Root).await.unwrap())[..] {
            [Obstacle::Unordered] => None,
            _ => Some(contents(fs, find(fs, top, "scene").await.unwrap()).await[0]),
        }
    });
    undo.await
}

#[test]
fn a_restore_chooses_between_two_nodes_removals_only_if_told_to_trust_their_clocks() {
    for (skews, by_clocks) in [([0, 0], 1), ([3600, 0], 0), ([0, -3600], 0), ([0, -3], 0)] {
        on_volume(256 * MIB, async move |rig| {
            let nodes = [rig.mount().await, rig.mount().await];
            let top = nodes[0].run(async |fs| show(fs, WEEK).await).await;
            for (version, (node, skew)) in (0..).zip(nodes.iter().zip(skews)) {
                node.host.step_wall_clock(skew);
                save_and_remove(node, top, version).await;
            }
            assert_eq!(restored_version(&nodes[1], top, false).await, None, "{skews:?}");
            assert_eq!(restored_version(&nodes[1], top, true).await, Some(by_clocks), "{skews:?}");
        });
    }
}

#[test]
fn one_slots_latest_removal_comes_back_unless_its_clock_has_gone_back() {
    for (skew, expected) in [(0, Some(2)), (3600, None), (5, None)] {
        on_volume(256 * MIB, async move |rig| {
            let first = rig.mount().await;
            let top = first.run(async |fs| show(fs, WEEK).await).await;
            save_and_remove(&first, top, 0).await;
            first.host.step_wall_clock(skew);
            save_and_remove(&first, top, 1).await;
            first.host.step_wall_clock(-skew);
            save_and_remove(&first, top, 2).await;
            assert_eq!(restored_version(&rig.mount().await, top, false).await, expected, "{skew}");
        });
    }
}

#[test]
fn no_older_version_comes_back_if_each_remover_was_alone() {
    on_volume(256 * MIB, async |rig| {
        let first = rig.mount().await;
        let top = first.run(async |fs| show(fs, WEEK).await).await;
        first.host.step_wall_clock(3600);
        save_and_remove(&first, top, 0).await;
        rig.unmount(&first).await;
        let second = rig.mount().await;
        save_and_remove(&second, top, 1).await;
        assert_eq!(restored_version(&second, top, false).await, None);
    });
}

#[test]
fn nor_if_its_remover_died_before_filing_it() {
    for skew in [3600, 2, -3600] {
        on_volume(256 * MIB, async move |rig| {
            let (doomed, survivor) = (rig.mount().await, rig.mount().await);
            let top = doomed.run(async |fs| show(fs, WEEK).await).await;
            doomed.host.step_wall_clock(skew);
            let remove = doomed.run(async move |fs| {
                put(fs, top, "scene", &[0]).await.unwrap();
                fs.unlink(top, b"scene").await.unwrap();
                fs.sync().await.unwrap();
            });
            remove.await;
            rig.kill(&doomed);
            save_and_remove(&survivor, top, 1).await;
            assert_eq!(restored_version(&survivor, top, false).await, None, "{skew}");
            if skew < 0 {
                save_and_remove(&survivor, top, 2).await;
                assert_eq!(restored_version(&survivor, top, false).await, Some(2));
            }
        });
    }
}
