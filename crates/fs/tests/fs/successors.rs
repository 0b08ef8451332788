//! What the cluster keeps for a mount's next process: unlinked files after a fence, and locks too through an upgrade.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{now, random, sleep, timeout};
use allmend_format::{Feature, Features};
use allmend_fs::{Bequest, Claim, Config, Error, FileId, Handle, Locker, Mode, TRUST_TIME};
use futures::future::join_all;

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);

/// The number by which the mount knows the handle that it locks through.
pub const NUMBER: u64 = 7;

pub fn rejoining(is_successor: bool) -> Config {
    let mut config = Config { is_successor, ..Config::default() };
    config.cluster.rejoins = true;
    config
}

pub fn flock() -> Claim {
    Claim { locker: Locker::Flock(1), mode: Mode::Exclusive, bytes: Claim::WHOLE_FILE, pid: 77, uid: 7000 }
}

pub async fn make(node: &Node, name: &'static str, bytes: u64) -> FileId {
    node.run(async move |fs| put(fs, fs.root(), name, &noise(1, bytes)).await.unwrap()).await
}

async fn unlink(node: &Node, name: &'static str) {
    node.run(async move |fs| fs.unlink(fs.root(), name.as_bytes()).await.unwrap()).await;
}

pub async fn open(node: &Node, file: FileId) -> allmend_fs::Result<Handle> {
    node.run(async move |fs| Ok(fs.open(file).await?.0)).await
}

async fn lock(node: &Node, file: FileId) -> Handle {
    let handle = open(node, file).await.unwrap();
    node.run(async move |fs| fs.lock(&handle, &flock()).await.map(|()| handle).unwrap()).await
}

async fn bequeath_and_leave(rig: &Rig, node: &Node, handle: Handle) -> Bequest {
    let bequest = node.run(async move |fs| fs.bequeath([(NUMBER, &handle)]).await.unwrap()).await;
    rig.unmount(node).await;
    postcard::from_bytes(&postcard::to_stdvec(&bequest).unwrap()).unwrap()
}

/// A successor, its handle, and whether that has kept its locks.
async fn succeed(rig: &Rig, bequest: Bequest, file: FileId) -> (Node, Handle, bool) {
    let heir = rig.mount_with(rejoining(true)).await;
    let handle = open(&heir, file).await.unwrap();
    let inherit = heir.run(async move |fs| {
        let (lost, _) =
            fs.inherit(&bequest, |number| Some(&handle).filter(|_| number == NUMBER)).await.unwrap();
        assert!(lost.is_empty() || lost == [NUMBER]);
        (handle, lost.is_empty())
    });
    let (handle, is_kept) = inherit.await;
    (heir, handle, is_kept)
}

/// Has `node` wait for the lock, and says when it has had it.
fn wait_for(node: &Node, file: FileId) -> Rc<Cell<bool>> {
    let has_had = Rc::new(Cell::new(false));
    let note = has_had.clone();
    node.run(async move |fs| {
        let (handle, _) = fs.open(file).await.unwrap();
        fs.lock(&handle, &flock()).await.unwrap();
        note.set(true);
    });
    has_had
}

async fn is_free(node: &Node, file: FileId) -> bool {
    node.run(async move |fs| fs.try_lock(&fs.open(file).await.unwrap().0, &flock()).await.unwrap()).await
}

/// A scratch file that the first node has unlinked and an asset that the other has, both open on the first, which dies.
async fn die_with_nameless_files(rig: &Rig, config: Config) -> (Node, [FileId; 2]) {
    let (victim, other) = (rig.mount_with(config).await, rig.mount().await);
    let files = [make(&victim, "scratch", 40 * MIB).await, make(&other, "asset", 40 * MIB).await];
    let handles = join_all(files.map(|file| open(&victim, file))).await;
    unlink(&victim, "scratch").await;
    unlink(&other, "asset").await;
    sleep(2 * SECOND).await;
    rig.kill(&victim);
    std::mem::forget(handles);
    sleep(20 * SECOND).await;
    (other, files)
}

/// The lock is free during that wait, so a recall could come before the answer is cached.
#[test]
fn an_answer_that_has_waited_for_its_directorys_commit_may_not_be_cached() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount_with(rejoining(false)).await;
        node.run(async |fs| {
            let list = async || fs.list(fs.root(), 0, |_| true).await.unwrap();
            let stat = async || fs.getattr(fs.root()).await.unwrap().valid_until;
            // A change that has waited for space may be durable when it returns.
            let change = async |name: &str| {
                for attempt in 0..100 {
                    mkdir(fs, fs.root(), &format!("{name}{attempt}")).await;
                    if fs.open_commit().is_some() {
                        return;
                    }
                }
                panic!("every change was durable when it returned");
            };
            change("a").await;
            assert!(list().await <= now() && list().await > now());
            change("b").await;
            assert!(stat().await <= now() && stat().await > now());
        })
        .await;
    });
}

#[test]
fn a_fenced_node_that_rejoins_finds_its_unlinked_files() {
    on_volume(256 * MIB, async |rig| {
        let (_, files) = die_with_nameless_files(rig, rejoining(false)).await;
        let heir = rig.mount_with(rejoining(true)).await;
        sleep(5 * SECOND).await;
        heir.run(async move |fs| {
            let handles = join_all(files.map(|file| fs.open(file))).await;
            fs.reopened();
            sleep(90 * SECOND).await;
            for file in files {
                assert!(contents(fs, file).await == noise(1, 40 * MIB));
            }
            drop(handles);
        })
        .await;
    });
}

#[test]
fn they_are_freed_after_a_minute_and_at_once_if_their_node_cannot_rejoin() {
    for (config, wait) in [(rejoining(false), 50 * SECOND), (Config::default(), Duration::ZERO)] {
        on_volume(256 * MIB, async |rig| {
            let (other, files) = die_with_nameless_files(rig, config).await;
            sleep(wait).await;
            for file in files {
                assert!(matches!(open(&other, file).await, Err(Error::Stale)));
            }
        });
    }
}

#[test]
fn they_outlive_an_upgrade_of_the_node_that_spares_them() {
    on_volume(256 * MIB, async |rig| {
        let (other, files) = die_with_nameless_files(rig, rejoining(false)).await;
        let queue = make(&other, "queue", 0).await;
        let bequest = bequeath_and_leave(rig, &other, lock(&other, queue).await).await;
        let (heir, _handle, _) = succeed(rig, bequest, queue).await;
        sleep(20 * SECOND).await;
        for file in files {
            open(&heir, file).await.unwrap();
        }
    });
}

#[test]
fn they_outlive_a_takeover_of_that_node_during_which_it_sweeps() {
    on_volume(256 * MIB, async |rig| {
        let (other, files) = die_with_nameless_files(rig, rejoining(false)).await;
        rig.kill(&other);
        let heir = rig.mount_with(rejoining(true)).await;
        sleep(10 * SECOND).await;
        heir.run(async |fs| fs.reopened()).await;
        sleep(15 * SECOND).await;
        for file in files {
            open(&heir, file).await.unwrap();
        }
    });
}

#[test]
fn they_outlive_a_restart_of_the_node_that_spares_them() {
    for config in [rejoining(false), Config::default()] {
        on_volume(256 * MIB, async |rig| {
            let (other, files) = die_with_nameless_files(rig, rejoining(false)).await;
            rig.unmount(&other).await;
            let again = rig.mount_with(config).await;
            sleep(20 * SECOND).await;
            for file in files {
                open(&again, file).await.unwrap();
            }
        });
    }
}

#[test]
fn they_are_kept_for_a_node_that_has_joined_before_the_volume_got_its_features() {
    on_volume(256 * MIB, async |rig| {
        crate::upgrades::set_features(rig, Features::default());
        let (victim, other) =
            (rig.mount_with(rejoining(false)).await, rig.mount_with(rejoining(false)).await);
        other.run(async |fs| fs.enable_features(Feature::ALL).await.unwrap()).await;
        let file = make(&other, "asset", 9000).await;
        std::mem::forget(open(&victim, file).await);
        unlink(&other, "asset").await;
        rig.kill(&victim);
        sleep(20 * SECOND).await;
        open(&other, file).await.unwrap();
    });
}

#[test]
fn a_writer_gets_their_space_if_there_is_no_other() {
    on_volume(256 * MIB, async |rig| {
        let (other, _) = die_with_nameless_files(rig, rejoining(false)).await;
        let free = other.run(async |fs| fs.statfs().await.unwrap().free_blocks * 4096).await;
        timeout(20 * SECOND, make(&other, "frame", free + 50 * MIB)).await.unwrap();
    });
}

#[test]
fn but_not_before_a_prompt_successor_has_come() {
    on_volume(256 * MIB, async |rig| {
        let (writer, victim) = (rig.mount().await, rig.mount_with(rejoining(false)).await);
        let file = make(&victim, "scratch", 40 * MIB).await;
        std::mem::forget(open(&victim, file).await.unwrap());
        unlink(&writer, "scratch").await;
        let fill = async |fs: &allmend_fs::Fs| put(fs, fs.root(), "rest", &vec![1; 256 << 20]).await;
        assert!(matches!(writer.run(fill).await, Err(Error::NoSpace)));
        let dead = victim.fs().cluster().me();
        rig.kill(&victim);
        let write = writer.run(async |fs| put(fs, fs.root(), "more", &noise(2, 20 * MIB)).await);
        while writer.fs().cluster().view().standing(dead).is_some() {
            sleep(SECOND / 10).await;
        }
        sleep(2 * SECOND).await;
        let heir = rig.mount_with(rejoining(true)).await;
        let _handle = open(&heir, file).await.unwrap();
        heir.run(async |fs| fs.reopened()).await;
        assert!(matches!(write.await, Err(Error::NoSpace)));
        heir.run(async move |fs| assert!(contents(fs, file).await == noise(1, 40 * MIB))).await;
    });
}

/// The scene loses its name after the fence, so only the lock table can tell it from the garbage.
#[test]
fn a_shortage_takes_no_file_that_a_dead_node_had_open_while_other_deleted_files_are_enough() {
    for scarce in ["quota", "volume", "thin disk"] {
        on_volume(if scarce == "volume" { 256 * MIB } else { 64 << 30 }, async |rig| {
            let (saver, looker) = (rig.mount().await, rig.mount().await);
            let victim = rig.mount_with(rejoining(false)).await;
            let limit = crate::quotas::bytes(if scarce == "quota" { 100 * MIB } else { 32 << 30 });
            let top = crate::quotas::limited(&saver, "show", limit).await;
            let scene = saver.run(async move |fs| put(fs, top, "scene", b"old").await.unwrap()).await;
            std::mem::forget(open(&victim, scene).await.unwrap());
            rig.kill(&victim);
            sleep(12 * SECOND).await;
            saver.run(async move |fs| fs.unlink(top, b"scene").await.unwrap()).await;
            if scarce == "thin disk" {
                rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 100 * MIB);
            }
            let began = now();
            // After a minute it would go in any case.
            for _ in (0..40).take_while(|_| began.elapsed() < 25 * SECOND) {
                let save = saver.run(async move |fs| put(fs, top, "cache", &[1; 8 << 20]).await);
                match save.await {
                    Ok(file) => drop(open(&looker, file).await),
                    Err(_) if scarce == "thin disk" => sleep(5 * SECOND).await,
                    Err(error) => panic!("{scarce}: {error}"),
                }
                _ = saver.run(async move |fs| fs.unlink(top, b"cache").await).await;
            }
            rig.disk.set_backing_bytes(64 << 30);
            let heir = rig.mount_with(rejoining(true)).await;
            assert!(open(&heir, scene).await.is_ok(), "{scarce}");
        });
    }
}

#[test]
fn they_stay_if_space_is_called_in_and_none_is_lacking() {
    const RECLAIM: allmend_cluster::Channel = allmend_cluster::Channel::Reclaim;
    on_volume(256 * MIB, async |rig| {
        let (other, files) = die_with_nameless_files(rig, rejoining(false)).await;
        let (sparer, leader) = (other.run(async |fs| fs.cluster().me()).await, rig.mount().await);
        let keep_all = postcard::to_stdvec(&u64::MAX).unwrap();
        leader.run(async move |fs| fs.cluster().call(sparer, RECLAIM, keep_all.into()).await.unwrap()).await;
        sleep(5 * SECOND).await;
        let heir = rig.mount_with(rejoining(true)).await;
        for file in files {
            assert!(heir.run(async move |fs| fs.open(file).await.is_ok()).await, "it has been freed");
        }
    });
}

#[test]
fn a_flood_of_deletions_does_not_cost_the_files_that_were_open() {
    on_volume(512 * MIB, async |rig| {
        let (other, files) = die_with_nameless_files(rig, rejoining(false)).await;
        let maker = rig.mount().await;
        let names = || (0..4000).map(|number| format!("old{number}"));
        let make = maker.run(async move |fs| {
            for name in names() {
                create(fs, fs.root(), &name).await.unwrap();
            }
        });
        make.await;
        rig.unmount(&maker).await;
        let delete = other.run(async move |fs| {
            for name in names() {
                fs.unlink(fs.root(), name.as_bytes()).await.unwrap();
            }
            assert!(fs.statfs().await.unwrap().files < 3500, "the ledger was never full");
        });
        timeout(30 * SECOND, delete).await.unwrap();
        for file in files {
            open(&other, file).await.unwrap();
        }
    });
}

#[test]
fn nor_those_that_lose_their_names_after_the_fence() {
    for seed in 0..6 {
        on_seeded_volume(seed, 512 * MIB, async |rig| {
            let (victim, other, maker) =
                (rig.mount_with(rejoining(false)).await, rig.mount().await, rig.mount().await);
            let files = [make(&victim, "scratch", 9000).await, make(&other, "asset", 9000).await];
            let names = |part| (0..1000).map(move |number| format!("old{part}.{number}"));
            let fill = [&maker, &victim][seed as usize % 2].run(async move |fs| {
                for name in (0..4).flat_map(names) {
                    create(fs, fs.root(), &name).await.unwrap();
                }
            });
            fill.await;
            unlink(&other, "old0.0").await;
            std::mem::forget(join_all(files.map(|file| open(&victim, file))).await);
            sleep(2 * SECOND).await;
            rig.kill(&victim);
            sleep(10 * SECOND).await;
            unlink(&other, "scratch").await;
            unlink(&other, "asset").await;
            sleep(2 * SECOND).await;
            let delete = other.run(async move |fs| {
                let delete = async |part| {
                    for name in names(part).skip(1) {
                        fs.unlink(fs.root(), name.as_bytes()).await.unwrap();
                    }
                };
                join_all((0..4).map(delete)).await;
                assert!(fs.statfs().await.unwrap().files < 3500, "the ledger was never full");
            });
            timeout(30 * SECOND, delete).await.unwrap();
            for file in files {
                open(&other, file).await.unwrap();
            }
        });
    }
}

#[test]
fn a_node_keeps_its_locks_if_an_idle_one_is_upgraded_just_before_it() {
    on_volume(256 * MIB, async |rig| {
        let (busy, idle) = (rig.mount_with(rejoining(false)).await, rig.mount_with(rejoining(false)).await);
        let file = make(&busy, "queue", 0).await;
        let handle = lock(&busy, file).await;
        let nothing = idle.run(async |fs| fs.bequeath([]).await.unwrap()).await;
        rig.unmount(&idle).await;
        let first = async {
            sleep(SECOND).await;
            succeed(rig, nothing, file).await
        };
        let second = async {
            sleep(SECOND / 2).await;
            let bequest = bequeath_and_leave(rig, &busy, handle).await;
            sleep(SECOND).await;
            succeed(rig, bequest, file).await
        };
        for (heir, handle, is_kept) in <[_; 2]>::from(futures::future::join(first, second).await) {
            assert!(is_kept);
            heir.run(async |_| drop(handle)).await;
        }
    });
}

#[test]
fn a_waiter_gets_no_lock_through_an_upgrade_whether_or_not_it_is_a_trustee() {
    for seed in 0..20 {
        on_volume_with_slots(seed, 5, 256 * MIB, async |rig| {
            let nodes = join_all((0..2 + seed % 4).map(|_| rig.mount_with(rejoining(false)))).await;
            let file = make(&nodes[0], "queue", 9000).await;
            let handle = lock(&nodes[0], file).await;
            let waiters = Vec::from_iter(nodes[1..].iter().map(|node| wait_for(node, file)));
            sleep(Duration::from_millis(random() % 20)).await;

            let bequest = bequeath_and_leave(rig, &nodes[0], handle).await;
            sleep(10 * SECOND * (seed % 2) as u32).await;
            assert!(!is_free(&nodes[1], file).await);
            let (heir, handle, is_kept) = succeed(rig, bequest, file).await;
            sleep(2 * TRUST_TIME).await;
            assert!(is_kept && !waiters.iter().any(|it| it.get()));

            heir.run(async move |fs| fs.unlock(&handle, flock().locker, Claim::WHOLE_FILE).unwrap()).await;
            sleep(SECOND).await;
            assert!(waiters.iter().all(|it| it.get()));
        });
    }
}

#[test]
fn an_unlinked_file_outlives_an_upgrade_even_on_a_full_volume() {
    on_volume(256 * MIB, async |rig| {
        let (old, other) = (rig.mount_with(rejoining(false)).await, rig.mount().await);
        let file = make(&other, "asset", 40 * MIB).await;
        let handle = open(&old, file).await.unwrap();
        unlink(&other, "asset").await;
        let bequest = bequeath_and_leave(rig, &old, handle).await;
        let filled = other.run(async |fs| put(fs, fs.root(), "filler", &noise(2, 256 * MIB)).await).await;
        assert!(matches!(filled, Err(Error::NoSpace)));
        let (heir, handle, _) = succeed(rig, bequest, file).await;
        heir.run(async move |fs| assert!(contents(fs, handle.file()).await == noise(1, 40 * MIB))).await;
    });
}

#[test]
fn a_successor_learns_that_its_locks_expired_even_if_they_are_free_again() {
    on_volume(256 * MIB, async |rig| {
        let (old, other) = (rig.mount_with(rejoining(false)).await, rig.mount().await);
        let file = make(&old, "queue", 0).await;
        let bequest = bequeath_and_leave(rig, &old, lock(&old, file).await).await;
        let waiter = wait_for(&other, file);
        sleep(TRUST_TIME + SECOND).await;
        assert!(waiter.get());
        let (heir, handle, is_kept) = succeed(rig, bequest, file).await;
        assert!(!is_kept && is_free(&other, file).await);
        heir.run(async |_| drop(handle)).await;
    });
}

/// The trustees are the two highest of the others. A successor must never keep a lock that the waiter has had.
#[test]
fn locks_outlive_one_trustee_and_are_known_to_be_lost_with_both() {
    for seed in 0..60 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let mut nodes = join_all((0..4).map(|_| rig.mount_with(rejoining(false)))).await;
            nodes.sort_by_key(|node| node.fs().cluster().me());
            let file = make(&nodes[0], "queue", 0).await;
            let handle = lock(&nodes[0], file).await;
            let waiter = wait_for(&nodes[1], file);
            let bequest = bequeath_and_leave(rig, &nodes[0], handle).await;
            let dead = &nodes[2 + seed as usize % 2..];
            dead.iter().for_each(|node| node.host.pause());
            sleep(Duration::from_millis(random() % 5000)).await;
            if seed % 3 == 0 {
                dead.iter().for_each(|node| node.host.resume());
            }
            let (heir, handle, is_kept) = succeed(rig, bequest, file).await;
            sleep(SECOND).await;
            assert_eq!(is_kept, !waiter.get(), "seed {seed}");
            assert!(is_kept || dead.len() == 2, "seed {seed}");
            dead.iter().for_each(|node| rig.kill(node));
            heir.run(async |_| drop(handle)).await;
            sleep(10 * SECOND).await;
        });
    }
}

#[test]
fn a_node_that_is_fenced_while_it_bequeaths_leaves_nothing_in_trust() {
    on_volume(256 * MIB, async |rig| {
        let (old, other) = (rig.mount_with(rejoining(false)).await, rig.mount().await);
        let file = make(&old, "queue", 0).await;
        let handle = lock(&old, file).await;
        let trap = Trap::set("locks.handoff.before_surrender", Fault::Kill);
        old.run(async move |fs| drop(fs.bequeath([(NUMBER, &handle)]).await));
        trap.sprung().await;
        rig.kill(&old);
        sleep(5 * SECOND).await;
        assert!(is_free(&other, file).await);
    });
}

#[test]
fn all_nodes_can_be_upgraded_at_once() {
    for seed in 0..30 {
        on_volume_with_slots(seed, 8, 512 * MIB, async |rig| {
            let nodes = join_all((0..2 + seed % 7).map(|_| rig.mount_with(rejoining(false)))).await;
            let upgrade = async |(node, name)| {
                let file = make(node, name, 0).await;
                let handle = lock(node, file).await;
                sleep(Duration::from_micros(random() % (1 << (seed % 18)))).await;
                let bequest = bequeath_and_leave(rig, node, handle).await;
                sleep(SECOND / 2).await;
                succeed(rig, bequest, file).await
            };
            let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
            for (heir, handle, is_kept) in join_all(nodes.iter().zip(names).map(upgrade)).await {
                assert!(is_kept, "seed {seed}");
                heir.run(async |_| drop(handle)).await;
            }
        });
    }
}

#[test]
fn a_node_that_is_alone_keeps_its_locks_and_files_unless_another_has_come_between() {
    for has_visitor in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let old = rig.mount_with(rejoining(false)).await;
            let file = make(&old, "queue", 9000).await;
            let handle = lock(&old, file).await;
            if !has_visitor {
                unlink(&old, "queue").await;
            }
            let bequest = bequeath_and_leave(rig, &old, handle).await;
            if has_visitor {
                rig.unmount(&rig.mount().await).await;
            }
            let (heir, handle, is_kept) = succeed(rig, bequest, file).await;
            assert_eq!((is_kept, is_free(&rig.mount().await, file).await), (!has_visitor, has_visitor));
            heir.run(async |_| drop(handle)).await;
        });
    }
}

#[test]
fn a_newcomer_joins_after_the_successor_of_a_node_that_was_alone_and_finds_its_lock_taken() {
    on_volume(256 * MIB, async |rig| {
        let old = rig.mount_with(rejoining(false)).await;
        let file = make(&old, "queue", 0).await;
        let bequest = bequeath_and_leave(rig, &old, lock(&old, file).await).await;
        let began = allmend_env::now();
        let (was_free, (heir, handle, is_kept)) =
            futures::future::join(async { is_free(&rig.mount().await, file).await }, async {
                sleep(3 * SECOND).await;
                succeed(rig, bequest, file).await
            })
            .await;
        assert!(is_kept && !was_free && began.elapsed() < 6 * SECOND);
        heir.run(async |_| drop(handle)).await;
    });
}

#[test]
fn a_lock_whose_bequest_is_revoked_ends_with_its_handle() {
    on_volume(256 * MIB, async |rig| {
        let (node, other) = (rig.mount().await, rig.mount().await);
        let file = make(&node, "queue", 0).await;
        let handle = lock(&node, file).await;
        let bequeath = async |handle: Handle| {
            node.run(async move |fs| (fs.bequeath([(NUMBER, &handle)]).await, handle)).await
        };

        rig.mount().await;
        sleep(SECOND).await;
        let (bequest, handle) = bequeath(handle).await;
        node.run(async |_| drop(handle)).await;
        assert!(!is_free(&other, file).await);
        node.run(async |fs| fs.revoke(&bequest.unwrap()).await).await;
        assert!(is_free(&other, file).await);
    });
}

#[test]
fn a_program_counts_as_running_if_the_node_that_hands_over_will_not_say() {
    on_volume(256 * MIB, async |rig| {
        let (old, writer, _third) =
            (rig.mount_with(rejoining(false)).await, rig.mount().await, rig.mount().await);
        let file = make(&old, "renderer", 100).await;
        let change = allmend_fs::SetAttr { permissions: Some(0o755), ..Default::default() };
        old.run(async move |fs| fs.setattr(file, change).await.unwrap()).await;
        let handle = lock(&old, file).await;
        old.run(async |fs| fs.cluster().stop_serving(allmend_cluster::Channel::Runs)).await;
        bequeath_and_leave(rig, &old, handle).await;
        let open = async move |fs: &allmend_fs::Fs| {
            fs.open_for(file, allmend_fs::WRITE, &allmend_fs::Root).await.map(drop)
        };
        assert!(matches!(writer.run(open).await, Err(Error::Running)));
        sleep(TRUST_TIME + SECOND).await;
        writer.run(open).await.unwrap();
    });
}
