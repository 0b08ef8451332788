//! Cached cluster locks on opaque keys. This crate knows nothing of files.
//!
//! Every node plays two parts. As a *holder* it caches the locks that it was granted until somebody
//! asks for them back (`cache`). As a *keeper* it stores a share of the table of who holds what
//! (`keeper`). Both are synchronous state machines that talk through `post`; `node` runs them, and
//! `takeover` moves a partition of the table when the view changes, or when it takes a detour (`route`).
//!
//! Everything rests on one invariant: **the current table of a partition lists at least what each
//! member holds.** It may list more, which costs a question. `crates/locks/README.md` gives the argument.

mod births;
mod cache;
mod census;
#[doc(hidden)]
pub mod fuzz;
mod guard;
mod keeper;
mod key;
mod let_go;
mod lingering;
mod locks;
mod message;
mod node;
mod placement;
mod post;
mod questions;
mod roll_call;
mod route;
mod state;
mod stats;
mod takeover;
mod upkeep;

use std::rc::Rc;

use bytes::Bytes;
use futures::future::LocalBoxFuture;

pub use guard::{Birth, Guard, Pin};
pub use key::{Key, Mode};
pub use lingering::REJOINING_TIME;
pub use locks::{Locks, never_waiting_for};
pub use stats::{Hot, Stats, Wait};

/// The largest value that travels with a lock. A larger one is left behind.
pub const VALUE_BYTES_MAX: usize = 32 << 10;

/// How a node caches locks.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Above this many, the locks that have gone unused the longest are given up.
    pub cached_max: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { cached_max: 100_000 }
    }
}

/// Whoever caches things under the locks. It is called when one is asked back, evicted or forgotten,
/// and never twice at once for one key.
pub trait Holder {
    /// The lock drops from `held` to `keep`, and no guard stronger than `keep` is out or admitted.
    /// Makes all changes durable and returns a value for the next holders. Never returns if it fails.
    fn downconvert(
        self: Rc<Self>,
        key: Key,
        held: Mode,
        keep: Option<Mode>,
    ) -> LocalBoxFuture<'static, Option<Bytes>>;

    /// The value for the next holders of a key that this node has shared, if it is at hand. A keeper that lacks one asks
    /// the key's creator, or a reader.
    fn value(&self, _key: Key) -> Option<Bytes> {
        None
    }

    /// What to do with an exclusive lock, if nobody has taken it so for two seconds.
    fn when_idle(&self, _key: Key) -> WhenIdle {
        WhenIdle::Keep
    }

    /// What the lock covers, in words for the log.
    fn describe(&self, key: Key) -> String {
        key.to_string()
    }
}

/// What a [`Holder`] wants done with an exclusive lock that lies idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WhenIdle {
    /// Keep it shared.
    Downgrade,
    /// Keep only its pins.
    GiveBack,
    /// Ask again in a moment.
    NotYet,
    /// The same, and if it is held by birth, let it stay so.
    Unsettled,
    /// Count it as having just been used.
    InUse,
    /// Leave it exclusive, and do not ask again.
    Keep,
}
