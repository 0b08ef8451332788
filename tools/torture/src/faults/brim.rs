//! A volume of any size is filled by preallocation. Then every survivor starves at once, while two nodes die
//! holding unlinked open files.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use allmend_rig::until;
use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::Nemesis;
use crate::history::Chore;
use crate::load::{Client, Errand, Mount, Space, Step};
use crate::promise::Promise;
use crate::rig::{PATIENCE, Rig};
use crate::timeline::Condition;

/// Each victim holds this part of the volume, so that together they free a twentieth.
const HOARD_SHARE: u64 = 40;
/// Once every survivor has been refused, at most this part of the volume may be shown as free.
const UNUSABLE_SHARE: u64 = 50;
/// A claim asks for this part of the volume at a time, and for less and less once it is refused.
const BITE_SHARE: u64 = 2000;
const CRUMB_BYTES: u64 = 16 << 10;
/// How much each claim sets aside before the volume fills, to write when it is full.
const RESERVE_BYTES: usize = 256 << 10;
const BETWEEN_TRIES: Duration = Duration::from_millis(100);

/// A client that allocates space for a file with no name, up to a limit, and holds it until it is dropped.
struct Claim {
    state: Arc<ClaimState>,
    errand: Errand<()>,
}

#[derive(Default)]
struct ClaimState {
    held_bytes: AtomicU64,
    has_reserve: AtomicBool,
    may_begin: AtomicBool,
    /// Whether it has reached its limit, or has been refused even a crumb.
    has_stopped: AtomicBool,
    released: AtomicBool,
}

impl Claim {
    fn stake(rig: &Rig, mount: &Mount, bite_bytes: u64, limit_bytes: u64) -> Self {
        let state = Arc::<ClaimState>::default();
        let shared = state.clone();
        let errand = rig.load.errand(mount, move |client| shared.stake(client, bite_bytes, limit_bytes));
        Self { state, errand }
    }
}

impl ClaimState {
    fn stake(&self, client: &mut Client, most_bytes: u64, limit_bytes: u64) -> Step {
        let file = client.orphan()?;
        client
            .chore(Chore::Allocate, || fallocate(&file, FallocateFlags::empty(), 0, RESERVE_BYTES as u64))?;
        self.held_bytes.store(RESERVE_BYTES as u64, SeqCst);
        self.has_reserve.store(true, SeqCst);
        until(Duration::MAX, || self.may_begin.load(SeqCst) || self.released.load(SeqCst));
        let mut bite_bytes = most_bytes;
        while !self.released.load(SeqCst) && !client.saw_failure {
            let held_bytes = self.held_bytes.load(SeqCst);
            let allocate = || fallocate(&file, FallocateFlags::empty(), held_bytes, bite_bytes);
            if held_bytes < limit_bytes && client.chore(Chore::Allocate, allocate).is_ok() {
                self.held_bytes.fetch_add(bite_bytes, SeqCst);
                bite_bytes = most_bytes.min(2 * bite_bytes);
            } else if held_bytes < limit_bytes && bite_bytes > CRUMB_BYTES {
                bite_bytes = CRUMB_BYTES.max(bite_bytes / 8);
            } else {
                if !self.has_stopped.load(SeqCst) {
                    if held_bytes < limit_bytes {
                        write_reserve(client, &file)?;
                    }
                    client.chore(Chore::Sync, || file.sync_all())?;
                    self.has_stopped.store(true, SeqCst);
                }
                until(BETWEEN_TRIES, || self.released.load(SeqCst));
            }
        }
        client.close(file)
    }
}

/// Writes every other page of what was set aside, which cuts its mapping into the most pieces.
fn write_reserve(client: &mut Client, file: &File) -> Step {
    const PAGE: [u8; 4096] = [1; 4096];
    (0..RESERVE_BYTES).step_by(2 * PAGE.len()).try_for_each(|offset| {
        client.verify(Promise::SetAsideIsThere, || match file.write_all_at(&PAGE, offset as u64) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::NOSPC) => {
                Ok(Err(format!("a write at {offset} of the {RESERVE_BYTES} bytes set aside: {error}")))
            }
            written => written.map(Ok),
        })
    })
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.state.released.store(true, SeqCst);
    }
}

/// Waits until each claim has raised `flag`, or has ended.
fn await_all(rig: &mut Rig, claims: &mut [Claim], flag: fn(&ClaimState) -> &AtomicBool) -> Result<()> {
    let is_there = |claim: &mut Claim| flag(&claim.state).load(SeqCst) || claim.errand.is_done();
    rig.wait(Duration::MAX, |_| claims.iter_mut().all(is_there)).map(drop)
}

/// Lets the claims take all that they can, once each has its reserve.
fn exhaust(rig: &mut Rig, claims: &mut [Claim]) -> Result<()> {
    await_all(rig, claims, |state| &state.has_reserve)?;
    claims.iter().for_each(|claim| claim.state.may_begin.store(true, SeqCst));
    await_all(rig, claims, |state| &state.has_stopped)
}

fn held_bytes(claims: &[Claim]) -> u64 {
    claims.iter().map(|claim| claim.state.held_bytes.load(SeqCst)).sum()
}

impl Nemesis<'_> {
    pub(super) fn brim(&mut self) -> Result<()> {
        let (victims, (doomed, survivors)) = (self.victims(2), self.mounts.split_at(2));
        self.announce("allocate the whole volume, and kill", &victims);
        let Some(Space { total_bytes, .. }) = self.rig.errand(&survivors[0], Client::space)? else {
            return Ok(());
        };
        let stake = |rig: &Rig, mounts: &[Mount], limit_bytes| -> Vec<_> {
            mounts
                .iter()
                .map(|mount| Claim::stake(rig, mount, total_bytes / BITE_SHARE, limit_bytes))
                .collect()
        };
        let mut orphans = stake(self.rig, doomed, total_bytes / HOARD_SHARE);
        exhaust(self.rig, &mut orphans)?;
        let mut ballast = stake(self.rig, survivors, u64::MAX);
        await_all(self.rig, &mut ballast, |state| &state.has_reserve)?;

        self.rig.during(Condition::Full, |rig| {
            exhaust(rig, &mut ballast)?;
            if let Some(Space { free_bytes, .. }) = rig.errand(&survivors[0], Client::space)? {
                rig.remark(Promise::HonestEnospc, free_bytes <= total_bytes / UNUSABLE_SHARE, |_| {
                    format!("every node was refused, with {free_bytes} of {total_bytes} bytes free")
                });
            }
            rig.idle(Duration::from_secs(1))?;

            let stored = |rig: &Rig| held_bytes(&ballast) + rig.load.frame_bytes();
            let (before, orphaned) = (stored(rig), held_bytes(&orphans));
            rig.say("  full; kill");
            rig.kill(&victims);
            let returned = rig.wait(PATIENCE, |rig| stored(rig) >= before + orphaned * 3 / 4)?;
            let gained = stored(rig).saturating_sub(before);
            rig.remark(Promise::SpaceReturns, returned, |_| {
                format!("two dead nodes held {orphaned} bytes in orphans; {gained} could be allocated again")
            });
            rig.await_exits(&victims, Promise::NoHang)?;

            ballast.iter().for_each(|claim| claim.state.released.store(true, SeqCst));
            rig.wait(Duration::MAX, |_| ballast.iter_mut().all(|claim| claim.errand.is_done()))?;
            // The kernel tells the file system of a last close a moment after it has returned.
            rig.idle(Duration::from_secs(1))
        })
    }
}
