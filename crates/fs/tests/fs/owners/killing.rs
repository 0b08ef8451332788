//! Once a killed caller may be let go, its change has been made or will never be.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{Instant, now, sleep, timeout};
use allmend_fs::{Error, FileId, Fs, Interrupt, KernelCache, Recall, Rename, Result, WriteAt};
use futures::future::LocalBoxFuture;

use super::{BEFORE, owned_directory, state};
use crate::rig::*;

const DELAY: Duration = Duration::from_secs(2);

/// The last kind is forwarded, and the others are updates.
async fn change(fs: &Fs, dir: FileId, kind: usize) -> Result<()> {
    match kind {
        0 => create(fs, dir, "c").await.map(drop),
        1 => fs.unlink(dir, b"a").await.map(drop),
        2 => fs.rename(dir, b"a", dir, b"c", Rename::NoReplace).await.map(drop),
        3 => fs.rename(dir, b"a", dir, b"b", Rename::Replace).await.map(drop),
        _ => fs.rename(dir, b"a", dir, b"b", Rename::Exchange).await.map(drop),
    }
}

/// Kills the caller when `is_time` says so. Gives the call's outcome, and for how long the caller was kept.
async fn kill(asker: &Node, dir: FileId, kind: usize, is_time: Rc<Cell<bool>>) -> (Result<()>, Duration) {
    let work = asker.run(async move |fs| {
        let interrupt = Interrupt::default();
        let kill = async {
            while !is_time.get() {
                sleep(Duration::from_millis(1)).await;
            }
            let began = now();
            interrupt.raise_and_wait().await;
            began.elapsed()
        };
        tokio::join!(interrupt.scope(change(fs, dir, kind)), kill)
    });
    work.await
}

/// Delays the next commit of `node`. The result says whether that has begun.
fn hold_up_commit(node: &Node) -> Rc<Cell<bool>> {
    let (host, is_waiting) = (node.host, Rc::new(Cell::new(false)));
    let noted = is_waiting.clone();
    sim::on_failpoint(move |at, name| {
        (at == host && name == "fs.commit.before" && !noted.replace(true)).then_some(Fault::Delay(DELAY))
    });
    is_waiting
}

#[test]
fn a_change_that_waits_at_its_owner_is_withdrawn_at_once() {
    for kind in 0..5 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let (outcome, kept) = kill(&asker, dir, kind, hold_up_commit(&owner)).await;
            assert!(matches!(outcome, Err(Error::Interrupted)), "{kind}: {outcome:?}");
            assert!(kept < DELAY / 20, "{kind}: {kept:?}");
            sleep(DELAY).await;
            assert_eq!(state(&owner, dir).await, BEFORE, "{kind}");
        });
    }
}

/// Has the owner `fall_silent` just before the request is sent, kills the caller, and has the owner `come_back` after
/// `length`. Returns for how long the caller was kept.
async fn kill_in_silence(
    asker: &Node,
    dir: FileId,
    kind: usize,
    length: Duration,
    fall_silent: impl FnOnce(),
    come_back: impl FnOnce(),
) -> Duration {
    let trap = Trap::set("fs.update.before_request", Fault::Delay(DELAY / 100));
    let is_sent = Rc::new(Cell::new(false));
    let silence = async {
        trap.sprung().await;
        fall_silent();
        sleep(DELAY / 10).await;
        is_sent.set(true);
        sleep(length).await;
        come_back();
    };
    let ((_, kept), ()) = tokio::join!(kill(asker, dir, kind, is_sent.clone()), silence);
    kept
}

#[test]
fn a_killed_caller_ends_within_a_second_though_the_owner_is_paused() {
    for kind in 0..5 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let (pause, resume) = (|| owner.host.pause(), || owner.host.resume());
            let kept = kill_in_silence(&asker, dir, kind, DELAY, pause, resume).await;
            assert!(kept < Duration::from_millis(500), "{kind}: {kept:?}");
            assert_eq!(state(&owner, dir).await, BEFORE, "{kind}");
        });
    }
}

/// The request takes longer each time, and the withdrawal never catches up with it.
#[test]
fn what_a_successor_finds_stays_so_however_late_the_killed_callers_request_arrives() {
    for (kind, tenths) in (0..5).flat_map(|kind| (1..7).map(move |tenths| (kind, tenths))) {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let trap = Trap::set("fs.update.before_request", Fault::Delay(DELAY / 100));
            let interrupt = Interrupt::default();
            let heeded = interrupt.clone();
            let call = asker.run(async move |fs| heeded.scope(change(fs, dir, kind)).await);
            trap.sprung().await;
            sim::set_link_delay(asker.host, owner.host, Duration::from_millis(100 * tenths));
            sleep(DELAY / 50).await;
            asker.run(async move |_| interrupt.raise_and_wait().await).await;
            let found = owner.run(async move |fs| entries(fs, dir).await).await;
            sleep(DELAY / 4).await;
            sim::set_link_delay(asker.host, owner.host, Duration::ZERO);
            _ = call.await;
            assert_eq!(owner.run(async move |fs| entries(fs, dir).await).await, found, "{kind}, {tenths}");
        });
    }
}

/// The longer pause gets the owner fenced. A successor looks, saves every name that it has found, and looks again later.
#[test]
fn what_a_successor_on_any_node_saves_stays_wherever_the_owner_is_paused() {
    let steps = ["fs.update.owner_before_decision", "fs.commit.before", "fs.update.owner_before_durable"];
    for (step, pause) in steps.into_iter().flat_map(|step| [(step, DELAY / 2), (step, DELAY * 10)]) {
        let places = if pause < DELAY { 3 } else { 2 };
        for (kind, place) in (0..5).flat_map(|kind| (0..places).map(move |place| (kind, place))) {
            on_volume(256 * MIB, async |rig| {
                let third = rig.mount().await;
                let (owner, asker, dir) = owned_directory(rig).await;
                let found = third.run(async move |fs| [find(fs, dir, "a").await, find(fs, dir, "b").await]);
                assert!(found.await.iter().all(Option::is_some));
                let (host, is_paused) = (owner.host, Rc::new(Cell::new(false)));
                let noted = is_paused.clone();
                sim::on_failpoint(move |at, name| {
                    (at == host && name == step && !noted.replace(true)).then_some(Fault::PauseFor(pause))
                });
                let interrupt = Interrupt::default();
                let heeded = interrupt.clone();
                let call = asker.run(async move |fs| heeded.scope(change(fs, dir, kind)).await);
                sleep(DELAY / 20).await;
                assert!(is_paused.get(), "{step}, {kind}");
                asker.run(async move |_| interrupt.raise_and_wait().await).await;

                let succeed = [&asker, &third, &owner][place].run(async move |fs| {
                    let mut saved = Vec::new();
                    for name in ["a", "b", "c"] {
                        let Some(file) = find(fs, dir, name).await else { continue };
                        let handle = fs.open(file).await.unwrap().0;
                        let pixels = name.to_uppercase();
                        fs.write(&handle, WriteAt::Offset(0), pixels.as_bytes()).await.unwrap();
                        fs.fsync(&handle).await.unwrap();
                        saved.push(format!("{name}={pixels}"));
                    }
                    saved.join(" ")
                });
                let saved = succeed.await;
                _ = call.await;
                sleep(pause + DELAY).await;
                assert_eq!(state(&third, dir).await, saved, "{step} for {pause:?}, {kind}, {place}");
                if pause > DELAY {
                    rig.kill(&owner);
                }
            });
        }
    }
}

/// No confirmation comes in time, so the asker has to take the directory.
#[test]
fn every_change_is_made_over_a_link_that_is_too_slow_for_confirmations() {
    for (kind, millis) in (0..5).flat_map(|kind| [90, 150, 300].map(|millis| (kind, millis))) {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let delay = Duration::from_millis(millis);
            sim::set_link_delay(asker.host, owner.host, delay);
            sim::set_link_delay(owner.host, asker.host, delay);
            let is_done = Rc::new(Cell::new(false));
            let stops = is_done.clone();
            let busy = owner.run(async move |fs| {
                while !stops.get() {
                    drop(create(fs, dir, "busy").await.unwrap());
                    fs.unlink(dir, b"busy").await.unwrap();
                    sleep(DELAY / 100).await;
                }
            });
            let began = now();
            asker.run(async move |fs| change(fs, dir, kind).await).await.unwrap();
            assert!(began.elapsed() < delay * 100, "{kind}, {delay:?}: {:?}", began.elapsed());
            is_done.set(true);
            busy.await;
        });
    }
}

/// This takes no file's lock, and so does not wait for an asker.
async fn entries(fs: &Fs, dir: FileId) -> Vec<(Vec<u8>, FileId)> {
    let mut found = Vec::new();
    let listing = fs.list(dir, 0, |listed| {
        found.push((listed.name.to_vec(), listed.file));
        true
    });
    listing.await.unwrap();
    found
}

/// The request and its withdrawal are both sent again, over a new connection.
#[test]
fn a_change_that_is_held_up_in_the_network_is_withdrawn_when_it_arrives() {
    for kind in 0..5 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let (cut, mend) = (
                || sim::cut(asker.host, owner.host),
                || {
                    sim::break_connections(asker.host, owner.host);
                    sim::mend_all();
                    Trap::set("fs.commit.before", Fault::Delay(DELAY / 10));
                },
            );
            kill_in_silence(&asker, dir, kind, DELAY / 5, cut, mend).await;
            assert_eq!(state(&owner, dir).await, BEFORE, "{kind}");
        });
    }
}

#[test]
fn a_killed_callers_change_is_not_tried_again_when_the_owner_dies() {
    for kind in 0..5 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            kill_in_silence(&asker, dir, kind, DELAY, || owner.host.pause(), || rig.kill(&owner)).await;
            assert_eq!(state(&asker, dir).await, BEFORE, "{kind}");
        });
    }
}

/// Has a change wait at its owner for a third node, and the asker meet its `fate` meanwhile. Gives what is left.
async fn after_the_askers_end(rig: &Rig, fate: impl FnOnce(&Node)) -> String {
    let ((owner, asker, dir), third) = (owned_directory(rig).await, rig.mount().await);
    let take = third.run(async move |fs| {
        let (handle, _) = fs.open(find(fs, dir, "a").await.unwrap()).await.unwrap();
        fs.write(&handle, WriteAt::Offset(0), b"a").await.unwrap();
        fs.fsync(&handle).await.unwrap();
    });
    take.await;
    let trap = Trap::set("fs.update.before_request", Fault::Delay(DELAY / 100));
    drop(asker.run(async move |fs| Interrupt::default().scope(change(fs, dir, 4)).await));
    trap.sprung().await;
    third.host.pause();
    sleep(DELAY / 20).await;
    fate(&asker);
    sleep(DELAY / 100).await;
    third.host.resume();
    sleep(DELAY).await;
    state(&owner, dir).await
}

/// Its callers get `ENOTCONN` at once, long before the cluster has given it up.
#[test]
fn a_change_is_not_made_once_the_owner_has_seen_its_asker_hang_up() {
    on_volume(256 * MIB, async |rig| {
        assert_eq!(after_the_askers_end(rig, |asker| rig.kill(asker)).await, BEFORE);
    });
}

#[test]
fn a_change_is_not_made_after_the_death_of_an_asker_that_was_cut_off() {
    on_volume(256 * MIB, async |rig| {
        // To the owner, that is the same as a loss of power.
        let cut_and_kill = |asker: &Node| {
            asker.host.power_off();
            rig.kill(asker);
        };
        assert_eq!(after_the_askers_end(rig, cut_and_kill).await, BEFORE);
    });
}

/// A kernel that has failed every call, as after `umount -f`.
struct Aborted;

impl KernelCache for Aborted {
    fn recall(&self, _: FileId, _: Recall) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn keep_callers(&self, _: Instant) -> bool {
        false
    }
}

#[test]
fn a_change_is_not_made_for_a_mount_that_has_ended_though_its_node_has_yet_to_notice() {
    on_volume(256 * MIB, async |rig| {
        let abort = |asker: &Node| asker.fs().set_kernel_cache(Rc::new(Aborted));
        assert_eq!(after_the_askers_end(rig, abort).await, BEFORE);
    });
}

/// Has the asker lose power while its change is on the way. What the owner's `look` finds just then must stay so.
fn after_a_loss_of_power<T: PartialEq + 'static>(
    kind: usize,
    look: impl AsyncFn(&Fs, FileId) -> T + Copy + 'static,
) {
    // What was on its way when the power went is lost in some seeds.
    for seed in 1..=20 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let trap = Trap::set("fs.update.before_request", Fault::Delay(DELAY / 100));
            drop(asker.run(async move |fs| change(fs, dir, kind).await));
            trap.sprung().await;
            sim::set_link_delay(asker.host, owner.host, DELAY / 10);
            sleep(DELAY / 50).await;
            asker.host.power_off();
            rig.kill(&asker);
            let found = owner.run(async move |fs| look(fs, dir).await).await;
            sleep(DELAY).await;
            assert!(owner.run(async move |fs| look(fs, dir).await).await == found, "it appeared");
        });
    }
}

#[test]
fn no_name_appears_just_after_its_asker_has_lost_power() {
    after_a_loss_of_power(0, entries);
}

#[test]
fn no_name_that_was_looked_up_comes_or_goes_just_after_its_asker_has_lost_power() {
    after_a_loss_of_power(0, async |fs, dir| fs.resolve(dir, b"c").await.unwrap().0);
    after_a_loss_of_power(2, async |fs, dir| fs.resolve(dir, b"a").await.unwrap().0);
}

#[test]
fn no_directory_gets_a_new_time_just_after_an_asker_has_lost_power() {
    after_a_loss_of_power(0, async |fs, dir| fs.getattr(dir).await.unwrap().modified);
}

#[test]
fn an_update_that_has_lain_with_a_paused_owner_is_not_made_for_an_asker_that_has_lost_power() {
    for kind in 0..4 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let trap = Trap::set("fs.update.before_request", Fault::Delay(DELAY / 100));
            drop(asker.run(async move |fs| change(fs, dir, kind).await));
            trap.sprung().await;
            owner.host.pause();
            sleep(DELAY / 20).await;
            asker.host.power_off();
            rig.kill(&asker);
            sleep(DELAY / 5).await;
            owner.host.resume();
            sleep(DELAY).await;
            assert_eq!(state(&owner, dir).await, BEFORE, "{kind}");
        });
    }
}

#[test]
fn a_write_that_is_killed_while_it_reads_the_rest_of_its_block_is_not_made() {
    on_volume(256 * MIB, async |rig| {
        let (node, mut old) = (rig.mount().await, noise(1, MIB));
        let write = node.run(async move |fs| {
            let file = put(fs, fs.root(), "frame", &old).await.unwrap();
            let ((handle, _), interrupt) = (fs.open(file).await.unwrap(), Interrupt::default());
            // After this, a write waits for nothing but its own block.
            fs.write(&handle, WriteAt::Offset(500_000), b"x").await.unwrap();
            old[500_000] = b'x';
            let mut write = pin!(interrupt.scope(fs.write(&handle, WriteAt::Offset(5000), b"late")));
            assert!(timeout(Duration::from_nanos(1), &mut write).await.is_err(), "it has not read the disk");
            interrupt.raise_and_wait().await;
            let written = write.await;
            assert!(matches!(written, Err(Error::Interrupted)), "{written:?}");
            assert!(contents(fs, file).await == old);
        });
        write.await;
    });
}
