//! The trash never causes `ENOSPC` or `EDQUOT`.

use allmend_fs::{LimitChange, NewLimit};
use futures::future::join_all;

use super::restoring::in_show;
use super::*;
use crate::successors::rejoining;

/// Makes a file that leaves the volume 99.5% full.
async fn nearly_fill(fs: &Fs, dir: FileId, name: &str) {
    let usage = fs.statfs().await.unwrap();
    put(fs, dir, name, &vec![1; (usage.free_blocks - usage.blocks / 200) as usize * 4096]).await.unwrap();
}

#[test]
fn the_trash_counts_against_no_quota_and_a_restore_does() {
    in_show(async |fs, top| {
        fs.set_quota(top, LimitChange { blocks: NewLimit::Set(300), files: NewLimit::Set(1) }).await.unwrap();
        for _ in 0..5 {
            put(fs, top, "frame", &noise(1, MIB)).await.unwrap();
            fs.unlink(top, b"frame").await.unwrap();
        }
        put(fs, top, "other", b"x").await.unwrap();
        let query = TrashQuery {
            path: names("show"),
            since: None,
            trusts_clocks: false,
            before: None,
            action: TrashAction::Restore,
        };
        assert!(matches!(
            TrashJob::new(fs.root(), query).unwrap().finish(fs, &Root).await,
            Err(Error::OverQuota)
        ));

        fs.remove_quota(top).await.unwrap();
        assert!(matches!(fs.remove_quota(top).await, Err(Error::NoQuota)));
        assert_eq!((restore(fs, "show").await, listed(fs, &Root, "show").await.len()), (1, 4));
        let used = fs.statfs().await.unwrap().files;
        fs.disable_trash(top).await.unwrap();
        sleep(SWEPT).await;
        assert_eq!(fs.statfs().await.unwrap().files, used - 4);
        assert_eq!(fs.report_quotas(fs.root()).await.unwrap(), []);
    });
}

#[test]
fn nodes_write_many_times_the_volume_through_a_trash_that_has_not_expired() {
    on_volume(256 * MIB, async |rig| {
        let nodes = join_all((0..3).map(|_| rig.mount())).await;
        let top = nodes[0].run(async |fs| show(fs, WEEK).await).await;
        let churn = |(number, node): (usize, &Node)| {
            node.run(async move |fs| {
                for round in 0..5 {
                    let name = format!("{number}.{round}");
                    put(fs, top, &name, &vec![1; 60 * MIB as usize]).await.unwrap();
                    fs.unlink(top, name.as_bytes()).await.unwrap();
                }
            })
        };
        join_all(nodes.iter().enumerate().map(churn)).await;
    });
}

#[test]
fn the_oldest_trash_gives_way_first_though_its_node_has_left() {
    on_volume(256 * MIB, async |rig| {
        let (stayer, leaver) = (rig.mount().await, rig.mount().await);
        let top = stayer.run(async |fs| show(fs, WEEK).await).await;
        for (node, name) in [(&leaver, "old"), (&stayer, "new")] {
            let remove = node.run(async move |fs| {
                put(fs, top, name, &vec![1; 85 * MIB as usize]).await.unwrap();
                fs.unlink(top, name.as_bytes()).await.unwrap();
                sleep(SWEPT).await;
            });
            remove.await;
        }
        rig.unmount(&leaver).await;
        let write = stayer.run(async move |fs| {
            put(fs, fs.root(), "cache", &vec![1; 85 * MIB as usize]).await.unwrap();
            sleep(SWEPT).await;
            assert_eq!(listed(fs, &Root, "show").await, ["/new"]);
            nearly_fill(fs, fs.root(), "more").await;
            sleep(SWEPT).await;
            assert!(listed(fs, &Root, "show").await.is_empty(), "the volume is over 99% full");
        });
        write.await;
    });
}

#[test]
fn a_file_whose_note_needs_space_can_be_removed_from_a_full_volume() {
    on_volume(256 * MIB, async |rig| {
        let work = rig.mount().await.run(async |fs| {
            let (top, name) = (show(fs, WEEK).await, "n".repeat(255));
            put(fs, top, &name, &[1; 3600]).await.unwrap();
            let filler = create(fs, top, "filler").await.unwrap();
            for piece in [MIB as usize, 4096] {
                while fs.write(&filler, allmend_fs::WriteAt::End, &vec![1; piece]).await.is_ok() {}
            }
            fs.flush(&filler).await.unwrap();
            while create(fs, fs.root(), &allmend_env::random().to_string()).await.is_ok() {}
            sleep(SWEPT).await;
            fs.unlink(top, name.as_bytes()).await.unwrap();
        });
        work.await;
    });
}

#[test]
fn a_thin_disk_gets_its_room_from_the_trash_before_it_refuses_a_write() {
    on_volume(64 << 30, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let top = nodes[0].run(async |fs| show(fs, WEEK).await).await;
        sleep(SWEPT).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 40 * MIB);
        for node in nodes.iter().cycle().take(8) {
            let churn = node.run(async move |fs| {
                put(fs, top, "frame", &noise(1, 16 * MIB)).await.unwrap();
                fs.unlink(top, b"frame").await.unwrap();
            });
            churn.await;
        }
    });
}

#[test]
fn no_more_gives_way_than_is_needed_though_its_space_is_slow_to_come() {
    in_show(async |fs, top| {
        nearly_fill(fs, top, "huge").await;
        put(fs, top, "precious", b"x").await.unwrap();
        for name in ["huge", "precious"] {
            fs.unlink(top, name.as_bytes()).await.unwrap();
        }
        sleep(SWEPT).await;
        assert_eq!(listed(fs, &Root, "show").await, ["/precious"]);
    });
}

#[test]
fn the_trash_stays_on_a_thin_disk_that_only_deleted_files_have_filled() {
    on_volume(64 << 30, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let remove = nodes[0].run(async |fs| {
            let top = show(fs, WEEK).await;
            put(fs, top, "shot", &noise(1, 5 * MIB)).await.unwrap();
            fs.unlink(top, b"shot").await.unwrap();
        });
        remove.await;
        sleep(SWEPT).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 100 * MIB);
        for node in nodes.iter().cycle().take(12) {
            let churn = node.run(async |fs| {
                put(fs, fs.root(), "scratch", &vec![1; 60 << 20]).await.unwrap();
                fs.unlink(fs.root(), b"scratch").await.unwrap();
            });
            churn.await;
            sleep(SWEPT / 4).await;
        }
        assert!(nodes.iter().any(|node| node.fs().stats().disk.refusals_for_space > 0));
        nodes[0].run(async |fs| assert_eq!(listed(fs, &Root, "show").await, ["/shot"])).await;
    });
}

#[test]
fn the_trash_does_not_give_way_to_deleted_files_that_are_spared_for_a_successor() {
    on_volume(256 * MIB, async |rig| {
        let mut config = allmend_fs::Config::default();
        config.cluster.rejoins = true;
        let (stayer, doomed) = (rig.mount().await, rig.mount_with(config).await);
        let remove = stayer.run(async |fs| {
            let top = show(fs, WEEK).await;
            put(fs, top, "shot", &noise(1, 5 * MIB)).await.unwrap();
            fs.unlink(top, b"shot").await.unwrap();
        });
        remove.await;
        let write = doomed.run(async |fs| {
            put(fs, fs.root(), "scratch", &noise(2, 20 * MIB)).await.unwrap();
            fs.sync().await.unwrap();
        });
        write.await;
        rig.kill(&doomed);
        let fill = stayer.run(async |fs| {
            fs.unlink(fs.root(), b"scratch").await.unwrap();
            sleep(SWEPT).await;
            nearly_fill(fs, fs.root(), "rest").await;
            sleep(Duration::from_secs(90)).await;
            assert_eq!(listed(fs, &Root, "show").await, ["/shot"]);
        });
        fill.await;
    });
}

/// A node that rejoins makes 80 MiB of scratch files, and is killed. They are removed by it just before, or by the writer `later`.
fn write_into_the_space_of_spared_files(is_thin: bool, later: bool, has_successor: bool) {
    on_volume(if is_thin { 64 << 30 } else { 256 * MIB }, async |rig| {
        let (writer, doomed) = (rig.mount().await, rig.mount_with(rejoining(false)).await);
        writer.run(async |fs| trash_a_shot(fs).await).await;
        let make = doomed.run(async move |fs| {
            for name in ["0", "1"] {
                put(fs, fs.root(), name, &vec![1; 40 << 20]).await.unwrap();
            }
        });
        make.await;
        sleep(SWEPT).await;
        match is_thin {
            true => rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 10 * MIB),
            false => writer.run(async |fs| leave_free(fs, 10 * MIB).await).await,
        }
        let remove = async |fs: &Fs| {
            for name in [b"0", b"1"] {
                fs.unlink(fs.root(), name).await.unwrap();
            }
            fs.sync().await.unwrap();
        };
        if !later {
            doomed.run(remove).await;
        }
        rig.kill(&doomed);
        if has_successor {
            succeed(rig, &doomed).await;
        }
        if later {
            sleep(2 * SWEPT).await;
            writer.run(remove).await;
        }
        let write = writer.run(async |fs| {
            let began = allmend_env::now();
            put(fs, fs.root(), "next", &vec![2; 60 << 20]).await.unwrap();
            assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
            listed(fs, &Root, "show").await
        });
        assert_eq!(write.await, ["/shot"], "thin: {is_thin}, later: {later}, successor: {has_successor}");
    });
}

async fn succeed(rig: &Rig, dead: &Node) {
    let predecessor = dead.fs().cluster().me();
    let take_over = rig.mount_with(rejoining(true)).await.run(async move |fs| {
        fs.reopened();
        fs.tell_of_return(vec![predecessor]).await;
    });
    take_over.await;
}

async fn trash_a_shot(fs: &Fs) {
    let top = show(fs, WEEK).await;
    put(fs, top, "shot", &noise(1, 30 * MIB)).await.unwrap();
    fs.unlink(top, b"shot").await.unwrap();
}

async fn leave_free(fs: &Fs, bytes: u64) {
    let (ballast, free) =
        (create(fs, fs.root(), "ballast").await.unwrap(), fs.statfs().await.unwrap().free_blocks);
    let reserve = allmend_fs::Allocate::Reserve { keep_size: false };
    fs.allocate(&ballast, reserve, 0, free * 4096 - bytes).await.unwrap();
}

#[test]
fn nor_when_a_writer_needs_their_space() {
    for later in [false, true] {
        write_into_the_space_of_spared_files(false, later, true);
    }
}

#[test]
fn nor_when_a_writer_needs_their_storage() {
    for later in [false, true] {
        write_into_the_space_of_spared_files(true, later, true);
    }
}

#[test]
fn but_a_trickle_of_small_deletions_keeps_no_writer_from_it() {
    on_volume(64 << 30, async |rig| {
        let (writer, doomed) = (rig.mount().await, rig.mount_with(rejoining(false)).await);
        writer.run(async |fs| trash_a_shot(fs).await).await;
        let make = doomed.run(async |fs| {
            for name in 0..500 {
                put(fs, fs.root(), &name.to_string(), &[1; 4096]).await.unwrap();
            }
        });
        make.await;
        sleep(SWEPT).await;
        rig.kill(&doomed);
        succeed(rig, &doomed).await;
        let clean = writer.run(async |fs| {
            for name in 0..500 {
                fs.unlink(fs.root(), name.to_string().as_bytes()).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        });
        sleep(SWEPT).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        let began = allmend_env::now();
        writer.run(async |fs| put(fs, fs.root(), "next", &vec![2; 25 << 20]).await.unwrap()).await;
        assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
        clean.await;
        assert_eq!(writer.run(async |fs| listed(fs, &Root, "show").await).await, [""; 0]);
    });
}

#[test]
fn nor_if_no_successor_comes() {
    allmend_env::known_bug("the-trash-went-for-spared-files", "successor: false", || {
        write_into_the_space_of_spared_files(false, false, false);
    });
}

/// Its successor may itself be the one that spares the file, and has not seen the other's death.
#[test]
fn but_the_trash_goes_before_the_large_file_of_a_node_that_is_away_though_another_is_back() {
    for (is_thin, is_removed_by_other) in [(false, false), (false, true), (true, false), (true, true)] {
        on_volume(if is_thin { 64 << 30 } else { 256 * MIB }, async |rig| {
            let writer = rig.mount().await;
            let [away, other] =
                [rig.mount_with(rejoining(false)).await, rig.mount_with(rejoining(false)).await];
            writer.run(async |fs| trash_a_shot(fs).await).await;
            let scene = crate::successors::make(&away, "scene", 40 * MIB).await;
            std::mem::forget(crate::successors::open(&away, scene).await.unwrap());
            let remover = if is_removed_by_other { &other } else { &away };
            remover.run(async |fs| fs.unlink(fs.root(), b"scene").await.and(fs.sync().await).unwrap()).await;
            sleep(SWEPT).await;
            match is_thin {
                true => rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 10 * MIB),
                false => writer.run(async |fs| leave_free(fs, 10 * MIB).await).await,
            }
            rig.kill(&away);
            sleep(SWEPT).await;
            rig.kill(&other);
            succeed(rig, &other).await;
            writer.run(async |fs| put(fs, fs.root(), "next", &vec![2; 20 << 20]).await.unwrap()).await;
            rig.disk.set_backing_bytes(64 << 30);
            let heir = rig.mount_with(rejoining(true)).await;
            heir.run(async move |fs| assert!(contents(fs, scene).await == noise(1, 40 * MIB))).await;
        });
    }
}

#[test]
fn nor_to_one_that_is_in_a_dead_nodes_ledger() {
    on_volume(256 * MIB, async |rig| {
        let (writer, doomed) = (rig.mount().await, rig.mount().await);
        writer.run(async |fs| trash_a_shot(fs).await).await;
        sleep(SWEPT).await;
        writer.run(async |fs| leave_free(fs, 50 * MIB).await).await;
        let remove = doomed.run(async |fs| {
            put(fs, fs.root(), "scratch", &vec![1; 40 << 20]).await.unwrap();
            fs.unlink(fs.root(), b"scratch").await.and(fs.sync().await).unwrap();
        });
        remove.await;
        rig.kill(&doomed);
        writer.run(async |fs| put(fs, fs.root(), "next", &vec![2; 17 << 19]).await.unwrap()).await;
        sleep(5 * SWEPT).await;
        writer.run(async |fs| assert_eq!(listed(fs, &Root, "show").await, ["/shot"])).await;
    });
}

#[test]
fn a_writer_takes_the_trash_before_a_file_that_a_successor_may_open_again() {
    on_volume(256 * MIB, async |rig| {
        let (writer, doomed) = (rig.mount().await, rig.mount_with(rejoining(false)).await);
        let top = writer.run(async |fs| show(fs, WEEK).await).await;
        let hold = doomed.run(async |fs| {
            let file = put(fs, fs.root(), "scratch", &noise(1, MIB)).await.unwrap();
            std::mem::forget(fs.open(file).await.unwrap());
            fs.unlink(fs.root(), b"scratch").await.unwrap();
            fs.sync().await.unwrap();
            file
        });
        let scratch = hold.await;
        rig.kill(&doomed);
        sleep(2 * SWEPT).await;
        let render = writer.run(async move |fs| {
            for _ in 0..40 {
                put(fs, top, "frame", &[1; 8 << 20]).await.unwrap();
                fs.unlink(top, b"frame").await.unwrap();
            }
        });
        render.await;
        let heir = rig.mount_with(rejoining(true)).await;
        heir.run(async move |fs| assert!(contents(fs, scratch).await == noise(1, MIB))).await;
    });
}

#[test]
fn directories_in_the_trash_give_up_their_quotas_when_no_number_is_left() {
    in_show(async |fs, top| {
        let last = allmend_format::quota::QuotaId::all().count() + 10;
        for job in 0..=last {
            let dir = mkdir(fs, top, &job.to_string()).await;
            let change = LimitChange { files: NewLimit::Set(5), ..LimitChange::default() };
            while let Err(error) = fs.set_quota(dir, change).await {
                assert!(matches!(error, Error::QuotaBusy), "{error}");
                sleep(Duration::from_millis(5)).await;
            }
            sleep(Duration::from_millis(20)).await;
            fs.remove_for(top, job.to_string().as_bytes(), true, &Root).await.unwrap();
        }
        for job in [0, last] {
            assert_eq!(restore(fs, &format!("show/{job}")).await, 1);
        }
        let paths = fs.report_quotas(top).await.unwrap().into_iter().filter_map(|it| it.path);
        assert_eq!(Vec::from_iter(paths), ["/show".to_owned(), format!("/show/{last}")]);
    });
}
