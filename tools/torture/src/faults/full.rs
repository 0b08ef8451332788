//! The full volume: two nodes die holding unlinked open files, while everyone else starves for that space.
//!
//! ENOSPC must not come early, and the survivors must be able to write most of what the dead held.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use allmend_rig::until;
use anyhow::Result;

use super::Nemesis;
use crate::load::{Client, Errand, Mount, Space, Step};
use crate::promise::Promise;
use crate::rig::{PATIENCE, Rig};
use crate::timeline::Condition;

/// Each victim holds this part of the volume, so that together they free a twentieth.
const HOARD_SHARE: u64 = 40;
/// At ENOSPC, at most this part of the volume may be shown as free. The load goes on freeing meanwhile.
const UNUSABLE_SHARE: u64 = 50;

/// A client that writes to a file with no name as much as it is told to, and holds it until it is dropped.
struct Hoard {
    state: Arc<HoardState>,
    errand: Errand<()>,
}

#[derive(Default)]
struct HoardState {
    held_bytes: AtomicU64,
    /// How many times it has stopped writing, for lack of space or because it had enough.
    rounds: AtomicU64,
    /// The least free space that it was shown after a round.
    least_free_bytes: AtomicU64,
    released: AtomicBool,
}

impl Hoard {
    fn gather(rig: &Rig, mount: &Mount, limit_bytes: u64) -> Self {
        let state = Arc::new(HoardState { least_free_bytes: u64::MAX.into(), ..HoardState::default() });
        let shared = state.clone();
        Self { state, errand: rig.load.errand(mount, move |client| shared.gather(client, limit_bytes)) }
    }

    fn has_tried(&mut self) -> bool {
        self.state.rounds.load(SeqCst) > 0 || self.errand.is_done()
    }

    fn held_bytes(&self) -> u64 {
        self.state.held_bytes.load(SeqCst)
    }
}

impl HoardState {
    fn gather(&self, client: &mut Client, limit_bytes: u64) -> Step {
        let file = client.orphan()?;
        loop {
            client.fill(&file, &self.held_bytes, limit_bytes)?;
            self.least_free_bytes.fetch_min(client.space()?.free_bytes, SeqCst);
            self.rounds.fetch_add(1, SeqCst);
            if until(Duration::from_millis(100), || self.released.load(SeqCst)) {
                return client.close(file);
            }
        }
    }
}

impl Drop for Hoard {
    fn drop(&mut self) {
        self.state.released.store(true, SeqCst);
    }
}

impl Nemesis<'_> {
    pub(super) fn full(&mut self) -> Result<()> {
        let (victims, survivor) = (self.victims(2), self.mounts[self.mounts.len() - 1].clone());
        self.announce("fill the volume, and kill", &victims);
        let Some(Space { total_bytes, .. }) = self.rig.errand(&survivor, Client::space)? else {
            return Ok(());
        };
        let mut orphans =
            [0, 1].map(|index| Hoard::gather(self.rig, &self.mounts[index], total_bytes / HOARD_SHARE));
        self.rig.wait(Duration::MAX, |_| orphans.iter_mut().all(Hoard::has_tried))?;

        self.rig.during(Condition::Full, |rig| {
            let mut ballast = Hoard::gather(rig, &survivor, u64::MAX);
            rig.wait(Duration::MAX, |_| ballast.has_tried())?;
            let free = ballast.state.least_free_bytes.load(SeqCst);
            rig.remark(Promise::HonestEnospc, free <= total_bytes / UNUSABLE_SHARE, |_| {
                format!("a write was refused with {free} of {total_bytes} bytes free")
            });
            rig.idle(Duration::from_secs(1))?;

            // What comes back goes to the ballast or to new frames. The other files hardly change in size.
            let stored = |rig: &Rig| ballast.held_bytes() + rig.load.frame_bytes();
            let (before, orphaned) = (stored(rig), orphans.iter().map(Hoard::held_bytes).sum::<u64>());
            rig.say("  full; kill");
            rig.kill(&victims);
            let returned = rig.wait(PATIENCE, |rig| stored(rig) >= before + orphaned * 3 / 4)?;
            let gained = stored(rig).saturating_sub(before);
            rig.remark(Promise::SpaceReturns, returned, |_| {
                format!("two dead nodes held {orphaned} bytes in orphans; {gained} could be written again")
            });
            rig.await_exits(&victims, Promise::NoHang)?;

            ballast.state.released.store(true, SeqCst);
            rig.wait(Duration::MAX, |_| ballast.errand.is_done())?;
            // The kernel tells the file system of a last close a moment after it has returned.
            rig.idle(Duration::from_secs(1))
        })
    }
}
