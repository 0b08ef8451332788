//! A change whose caller has been killed and let go does not land later, on top of what its successor has done.

use std::ops::Range;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{sleep, timeout};
use allmend_fs::{Error, FileId, FileKind, Fs, IfExists, Interrupt, NewFile, Rename};

use super::costs::counter;
use super::{BEFORE, owned_directory, state};
use crate::rig::*;

/// The first three are updates, and the last two are forwarded, since the owner has `b`.
const KINDS: Range<usize> = 0..5;

async fn change(fs: &Fs, dir: FileId, kind: usize) -> Result<(), Error> {
    for name in ["a", "b", "c"] {
        find(fs, dir, name).await;
    }
    match kind {
        0 => fs.create(dir, b"c", NewFile::of(FileKind::Regular, 0o644), IfExists::Fail).await.map(drop),
        1 => fs.unlink(dir, b"a").await.map(drop),
        2 => fs.rename(dir, b"a", dir, b"c", Rename::Replace).await.map(drop),
        3 => fs.unlink(dir, b"b").await.map(drop),
        _ => fs.rename(dir, b"a", dir, b"b", Rename::Replace).await.map(drop),
    }
}

/// Makes each kind of change, which is held up at `step` and interrupted there. Nothing may come of it.
fn interrupt_at(kinds: Range<usize>, step: &'static str, is_owner_paused: bool) {
    const HOLD_UP: Duration = Duration::from_millis(1500);
    for kind in kinds {
        on_volume(256 * MIB, async |rig| {
            let (owner, requester, dir) = owned_directory(rig).await;
            let trap = Trap::set(
                step,
                Fault::Delay(if is_owner_paused { Duration::from_millis(2) } else { HOLD_UP }),
            );
            let interrupt = Interrupt::default();
            let scope = interrupt.clone();
            let call = requester.run(async move |fs| scope.scope(change(fs, dir, kind)).await);
            trap.sprung().await;
            if is_owner_paused {
                owner.host.pause();
            }
            let began = sim::elapsed();
            sleep(Duration::from_millis(10)).await;
            let kill = requester.run(async move |_| interrupt.raise_and_outlast().await);
            timeout(Duration::from_millis(700), kill).await.expect("a killed caller ends within a second");
            sleep(HOLD_UP - (sim::elapsed() - began)).await;
            if is_owner_paused {
                owner.host.resume();
            }
            let outcome = call.await;
            assert_eq!(state(&owner, dir).await, BEFORE, "change {kind}");
            assert!(matches!(outcome, Err(Error::Interrupted)), "change {kind}: {outcome:?}");
        });
    }
}

#[test]
fn an_interrupted_change_is_not_sent_to_the_owner() {
    interrupt_at(KINDS, "fs.update.before_request", false);
}

#[test]
fn an_interrupted_change_that_lies_in_a_paused_owners_socket_is_not_made() {
    interrupt_at(KINDS, "fs.update.before_request", true);
}

#[test]
fn an_interrupted_call_that_is_held_up_at_the_owner_gets_no_new_deadline() {
    interrupt_at(3..4, "fs.unlink.before_commit", false);
    interrupt_at(4..5, "fs.rename.before_commit", false);
}

#[test]
fn a_call_that_is_always_slower_than_its_deadline_is_still_made_by_the_owner() {
    on_volume(256 * MIB, async |rig| {
        let (owner, requester, dir) = owned_directory(rig).await;
        sim::on_failpoint(|_, step| {
            (step == "fs.unlink.before_commit").then_some(Fault::Delay(Duration::from_secs(1)))
        });
        requester.run(async move |fs| change(fs, dir, 3).await.unwrap()).await;
        assert_eq!(counter(&owner, "/fs/changes_served").await, 1);
    });
}
