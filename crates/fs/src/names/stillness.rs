//! A crowded directory changes in beats, and holds still in between.
//!
//! For each change that it makes, the kernel asks for the directory's attributes three times, and
//! with dozens of writers those questions saturate the holder. So a crowded holder gathers the
//! changes, makes them together, and promises with every answer that the directory will not change
//! for the next two milliseconds. For that long the asker answers its kernel from what it was told.
//!
//! The asker counts the promise from before it asked, so it ends there first. The holder keeps it
//! against its own calls and against a handoff too, and a dead holder's lease far outlasts it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::entries::Target;
use crate::inode::{Inode, Shared};

const BEAT: Duration = Duration::from_millis(2);

/// A directory is crowded when this many nodes have changed it within one window.
const CROWD_NODES: usize = 16;
const WINDOW: Duration = Duration::from_millis(10);

/// A node that makes this many changes in a row is better off with the lock.
const MONOPOLY_SWAPS: u32 = 16;

/// What a holder knows of the traffic in a directory.
pub(crate) struct Traffic {
    /// When another node last had it changed here.
    pub swapped: Cell<Instant>,
    still_until: Cell<Instant>,
    crowded_until: Cell<Instant>,
    window: RefCell<(Instant, FxHashSet<NodeId>)>,
    /// The last asker, the version that its change made, and how many it has made in a row.
    run: Cell<Option<(NodeId, u64, u32)>>,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            swapped: Cell::new(Instant::ZERO),
            still_until: Cell::new(Instant::ZERO),
            crowded_until: Cell::new(Instant::ZERO),
            window: RefCell::new((Instant::ZERO, FxHashSet::default())),
            run: Cell::new(None),
        }
    }
}

impl Traffic {
    /// Counts the change by `asker` that made `version`. True if nobody else makes any.
    pub(super) fn count_swap(&self, asker: NodeId, version: u64) -> bool {
        let (now, mut window) = (env::now(), self.window.borrow_mut());
        self.swapped.set(now);
        if now > window.0 + WINDOW {
            window.0 = now;
            window.1.clear();
        }
        window.1.insert(asker);
        // The simulator's clusters are small, and should meet this too.
        if window.1.len() >= if env::is_simulated() { 2 } else { CROWD_NODES } {
            self.crowded_until.set(now + 5 * WINDOW);
        }
        let continued = self.run.get().filter(|(last, before, _)| *last == asker && before + 1 == version);
        let swaps = continued.map_or(1, |(_, _, swaps)| swaps + 1);
        self.run.set(Some((asker, version, swaps)));
        swaps >= MONOPOLY_SWAPS
    }

    pub(super) fn is_crowded(&self) -> bool {
        env::now() < self.crowded_until.get()
    }

    /// Ends a beat. The caller has the directory locked and marked sticky.
    pub(super) fn hold_still(&self) {
        if env::now() >= self.still_until.get() {
            env::reached("a crowded directory held still");
            self.still_until.set(env::now() + BEAT);
        }
    }
}

impl Inode {
    /// Waits until no promise of stillness stands. None can be made while the file is locked exclusively.
    pub async fn stillness_over(&self) {
        if let Some(until) = self.traffic.get().map(|traffic| traffic.still_until.get())
            && env::now() < until
        {
            Box::pin(env::sleep_until(until)).await;
        }
    }
}

/// A holder's word that the directory stays as it is.
#[derive(Serialize, Deserialize)]
pub(super) struct Promise {
    version: u64,
    /// The inode's fields.
    fields: Bytes,
    /// From when the request reached the holder.
    micros: u32,
}

impl Promise {
    /// What can be promised of `dir` in the answer to a request that `arrived` then.
    pub fn of(dir: &Shared, arrived: Instant) -> Option<Self> {
        let until = Some(dir.traffic.get()?.still_until.get()).filter(|until| env::now() < *until)?;
        Some(Self {
            version: dir.block().version(),
            fields: Bytes::copy_from_slice(dir.fields().as_bytes()),
            micros: until.saturating_duration_since(arrived).as_micros().try_into().ok()?,
        })
    }
}

/// What an asker knows of a directory that holds still.
pub(crate) struct Still {
    version: u64,
    until: Instant,
    pub fields: Bytes,
    pub(super) names: Vec<(Vec<u8>, Option<Target>)>,
}

impl Still {
    pub(super) fn holds(&self) -> bool {
        env::now() < self.until
    }

    /// Brings `known` up to `promise`, which answers a request sent at `asked`.
    pub(super) fn renew(known: &mut Option<Self>, promise: Promise, asked: Instant) -> &mut Self {
        // Less a hundredth, for clocks that run at different rates.
        let until = asked + Duration::from_micros(u64::from(promise.micros) * 99 / 100);
        let Promise { version, fields, .. } = promise;
        known.take_if(|known| known.version != version || !known.holds());
        let still = known.get_or_insert_with(|| Self { version, until, fields, names: Vec::new() });
        still.until = still.until.max(until);
        still
    }
}
