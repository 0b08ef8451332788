//! A change through an owner happens once or not at all, whoever dies at whichever step.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{sleep, timeout};
use allmend_fs::{Error, FileId, Fs, Rename, WriteAt};

use super::{AFTER, BEFORE, change, owned_directory, state};
use crate::rig::*;

#[test]
fn a_change_happens_once_when_the_owner_dies() {
    for step in ["fs.update.owner_before_durable", "fs.update.owner_before_answer"] {
        for (kind, after) in AFTER.into_iter().enumerate() {
            on_volume(256 * MIB, async |rig| {
                let (owner, asker, dir) = owned_directory(rig).await;
                let trap = Trap::set(step, Fault::Kill);
                asker.run(async move |fs| change(fs, dir, kind).await).await;
                assert!(trap.is_sprung());
                rig.kill(&owner);
                assert_eq!(state(&asker, dir).await, after, "{step}");
            });
        }
    }
}

#[test]
fn a_change_happens_whole_or_not_at_all_when_the_asker_dies() {
    let steps = ["fs.update.before_prepare_is_durable", "fs.update.before_request", "fs.update.after_answer"];
    for (step, has_happened) in steps.into_iter().zip([false, false, true]) {
        for (kind, after) in AFTER.into_iter().enumerate() {
            for survivor_looks in [false, true] {
                on_volume(256 * MIB, async |rig| {
                    let (owner, asker, dir) = owned_directory(rig).await;
                    let trap = Trap::set(step, Fault::Kill);
                    asker.run(async move |fs| change(fs, dir, kind).await);
                    trap.sprung().await;
                    rig.kill(&asker);
                    if survivor_looks {
                        assert_eq!(
                            state(&owner, dir).await,
                            if has_happened { after } else { BEFORE },
                            "{step}"
                        );
                    } else {
                        // fsck meets the doubt instead.
                        rig.kill(&owner);
                    }
                });
            }
        }
    }
}

#[test]
fn an_unlink_finds_the_name_gone_if_the_file_was_freed_while_it_went_to_settle_a_doubt() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let trap = Trap::set("fs.update.before_request", Fault::Kill);
        asker.run(async move |fs| fs.unlink(dir, b"a").await);
        trap.sprung().await;
        rig.kill(&asker);
        let trap = Trap::set("fs.names.before_settling", Fault::Delay(Duration::from_secs(10)));
        let slow = owner.run(async move |fs| fs.unlink(dir, b"a").await);
        trap.sprung().await;
        owner.run(async move |fs| fs.unlink(dir, b"a").await.unwrap()).await;
        assert!(matches!(slow.await, Err(Error::NotFound)));
    });
}

/// As [`owned_directory`], with an empty directory `d` in it as well.
async fn owned_parent(rig: &Rig) -> (Node, Node, FileId, FileId) {
    let (owner, asker, dir) = owned_directory(rig).await;
    let child = owner.run(async move |fs| mkdir(fs, dir, "d").await).await;
    (owner, asker, dir, child)
}

#[test]
fn a_directory_whose_removal_is_in_doubt_takes_new_files_only_if_it_stays() {
    for (step, stays) in [("fs.update.before_request", true), ("fs.update.after_answer", false)] {
        for survivor_looks in [false, true] {
            on_volume(256 * MIB, async |rig| {
                let (owner, asker, dir, child) = owned_parent(rig).await;
                let trap = Trap::set(step, Fault::Kill);
                asker.run(async move |fs| fs.rmdir(dir, b"d").await);
                trap.sprung().await;
                rig.kill(&asker);
                if !survivor_looks {
                    return rig.kill(&owner);
                }
                let look = async move |fs: &Fs| {
                    (create(fs, child, "new").await.is_ok(), find(fs, dir, "d").await.is_some())
                };
                assert_eq!(owner.run(look).await, (stays, stays), "{step}");
            });
        }
    }
}

#[test]
fn a_directory_is_made_whole_or_not_at_all_whoever_dies() {
    let steps = ["fs.update.before_request", "fs.update.after_answer", "fs.update.owner_before_answer"];
    for (step, is_made) in steps.into_iter().zip([false, true, true]) {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let trap = Trap::set(step, Fault::Kill);
            asker.run(async move |fs| mkdir(fs, dir, "d").await);
            trap.sprung().await;
            let (dead, survivor) = if step.contains("owner") { (owner, asker) } else { (asker, owner) };
            rig.kill(&dead);
            assert_eq!(survivor.run(async move |fs| find(fs, dir, "d").await.is_some()).await, is_made);
        });
    }
}

#[test]
fn an_owner_that_slept_through_the_askers_recovery_does_not_make_its_change() {
    for kind in 0..AFTER.len() {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let (witness, has_asked) = (rig.mount().await, Rc::new(Cell::new(false)));
            owner.run(async move |fs| fs.sync().await.unwrap()).await;
            let (flag, sleeper) = (has_asked.clone(), owner.host);
            sim::on_failpoint(move |_, step| {
                if step == "fs.update.before_request" && !flag.replace(true) {
                    sleeper.pause();
                }
                None
            });
            let id = asker.run(async |fs| fs.cluster().me()).await;
            asker.run(async move |fs| change(fs, dir, kind).await);
            while !has_asked.get() {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(5)).await;
            rig.kill(&asker);
            while witness.run(async move |fs| fs.cluster().view().standing(id).is_some()).await {
                sleep(Duration::from_millis(10)).await;
            }
            owner.host.resume();
            sleep(Duration::from_millis(100)).await;
            assert_eq!(state(&owner, dir).await, BEFORE);
        });
    }
}

/// The owner stays silent for three seconds before it is fenced.
#[test]
fn a_change_that_waits_for_a_silent_owner_keeps_no_file_locked() {
    for kind in 1..AFTER.len() {
        on_volume(256 * MIB, async |rig| {
            let bystander = rig.mount().await;
            let (owner, asker, dir) = owned_directory(rig).await;
            let file = asker.run(async move |fs| put(fs, dir, "c", b"").await.unwrap()).await;
            asker.run(async move |fs| fs.rename(dir, b"c", dir, b"a", Rename::Replace).await.unwrap()).await;
            owner.host.pause();
            let waiting = asker.run(async move |fs| change(fs, dir, kind).await);
            sleep(Duration::from_millis(10)).await;
            let stat = bystander.run(async move |fs| fs.getattr(file).await.unwrap());
            assert!(timeout(Duration::from_secs(2), stat).await.is_ok());
            rig.kill(&owner);
            waiting.await;
        });
    }
}

#[test]
fn writes_become_durable_in_a_second_while_a_change_waits_for_a_silent_owner() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let log = asker.run(async |fs| put(fs, fs.root(), "log", b"").await.unwrap()).await;
        sim::on_failpoint(|_, name| (name == "fs.update.owner_before_answer").then_some(Fault::Pause));
        let append = async |fs: &Fs, file| {
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"more").await.unwrap();
        };
        let a = asker.run(async move |fs| find(fs, dir, "a").await.unwrap()).await;
        asker.run(async move |fs| append(fs, a).await).await;
        asker.run(async move |fs| fs.unlink(dir, b"a").await);
        sleep(Duration::from_millis(500)).await;
        assert!(owner.host.is_paused());
        asker.run(async move |fs| append(fs, log).await).await;
        sleep(Duration::from_secs(1)).await;
        rig.kill(&asker);
        rig.kill(&owner);
        assert_eq!(rig.mount().await.run(async move |fs| contents(fs, log).await).await, b"more");
    });
}

#[test]
fn a_dead_owners_receipt_outlives_its_directory_until_the_asker_has_seen_it() {
    on_volume(256 * MIB, async |rig| {
        let remover = rig.mount().await;
        let (owner, asker, dir) = owned_directory(rig).await;
        sim::on_failpoint(|_, step| match step {
            "fs.update.owner_before_answer" => Some(Fault::Kill),
            "fs.update.after_answer" => Some(Fault::Delay(Duration::from_secs(20))),
            _ => None,
        });
        let exchange = asker.run(async move |fs| fs.rename(dir, b"a", dir, b"b", Rename::Exchange).await);
        sleep(Duration::from_secs(5)).await;
        sim::on_failpoint(|_, _| None);
        rig.kill(&owner);
        assert_eq!(state(&remover, dir).await, "a=b b=a");
        let remove = remover.run(async move |fs| {
            fs.unlink(dir, b"a").await.unwrap();
            fs.unlink(dir, b"b").await.unwrap();
            fs.rmdir(fs.root(), b"hot").await.unwrap();
        });
        remove.await;
        exchange.await.expect("it happened");
        while !matches!(remover.run(async move |fs| fs.getattr(dir).await).await, Err(Error::Stale)) {
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn a_change_ends_though_its_owner_has_died_and_cannot_be_recovered() {
    for step in ["fs.update.owner_before_decision", "fs.update.owner_before_answer"] {
        for fault in [Fault::Kill, Fault::PauseFor(Duration::from_secs(70))] {
            on_volume(256 * MIB, async |rig| {
                let (owner, asker, dir) = owned_directory(rig).await;
                let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
                let offset = superblock.control_offset(owner.run(async |fs| fs.cluster().me().slot).await);
                let bad_ranges =
                    vec![allmend_disk::BadRange { offset, bytes: 512, reads: true, writes: false }];
                rig.disk.set_faults(allmend_disk::Faults { bad_ranges, ..Default::default() });
                let _trap = Trap::set(step, fault);
                let call = asker.run(async move |fs| create(fs, dir, "c").await.map(drop));
                let outcome = timeout(Duration::from_secs(60), call).await;
                assert!(matches!(outcome, Ok(Err(Error::Blocked))), "{outcome:?}");
                // An owner that was only paused goes on meanwhile. It must not decide for a call that has failed.
                sleep(Duration::from_secs(60)).await;
                rig.kill(&owner);
                rig.disk.set_faults(Default::default());
                sleep(Duration::from_secs(30)).await;
                let found = asker.run(async move |fs| find(fs, dir, "c").await).await;
                assert_eq!(found.is_some(), step == "fs.update.owner_before_answer", "{step}, {fault:?}");
            });
        }
    }
}
