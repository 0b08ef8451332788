//! Once a killed caller may be let go, its change has been made or will never be.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{now, sleep};
use allmend_fs::{Error, FileId, Fs, Interrupt, Rename, Result};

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

#[test]
fn a_change_that_waits_at_its_owner_is_withdrawn_at_once() {
    for kind in 0..5 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let (host, is_waiting) = (owner.host, Rc::new(Cell::new(false)));
            let noted = is_waiting.clone();
            sim::on_failpoint(move |at, name| {
                (at == host && name == "fs.commit.before" && !noted.replace(true))
                    .then_some(Fault::Delay(DELAY))
            });
            let (outcome, kept) = kill(&asker, dir, kind, is_waiting).await;
            assert!(matches!(outcome, Err(Error::Interrupted)), "{kind}: {outcome:?}");
            assert!(kept < DELAY / 20, "{kind}: {kept:?}");
            sleep(DELAY).await;
            assert_eq!(state(&owner, dir).await, BEFORE, "{kind}");
        });
    }
}

#[test]
fn a_caller_is_kept_while_its_change_lies_with_a_paused_owner() {
    for kind in 0..5 {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let trap = Trap::set("fs.update.before_request", Fault::Delay(DELAY / 100));
            let is_sent = Rc::new(Cell::new(false));
            let pause = async {
                trap.sprung().await;
                owner.host.pause();
                sleep(DELAY / 10).await;
                is_sent.set(true);
                sleep(DELAY / 2).await;
                owner.host.resume();
            };
            let ((_, kept), ()) = tokio::join!(kill(&asker, dir, kind, is_sent.clone()), pause);
            assert!(kept > DELAY / 4, "{kind}: {kept:?}");
        });
    }
}
