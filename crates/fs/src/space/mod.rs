//! Space: where blocks come from and where they go.
//!
//! Files take blocks from their node's *pool*, and freed blocks go back to the pool of whichever
//! node frees them. Neither takes a lock, so no call ever waits for space while it holds an inode,
//! and freeing can never be stuck behind those who starve. The pool is durable in the slot's
//! *ledger*, beside the slot's *orphans*. In the background a node trades with the *groups* to keep
//! its pool near a target size, and *adopts* the ledgers of slots that nobody owns. What stays free
//! goes back to a thin disk (`unmap`).

mod adopt;
mod extent_set;
mod freed;
mod groups;
mod ledger;
mod lock_waits;
mod mapped;
mod orphan;
mod pool;
mod ration;
mod reclaim;
mod room;
mod runs;
mod shortage;
mod tend;
mod thin;
mod trade;
mod unmap;
mod usage;
mod waiters;

pub(crate) use freed::Freed;
pub(crate) use ledger::Ledger;
pub(crate) use lock_waits::{LockWaits, Prize};
pub(crate) use orphan::{Orphans, has_unfinished_work};
pub(crate) use pool::{Claim, Pool, Reservation};
pub use unmap::Unmapping;
pub(crate) use usage::Census;
pub use usage::read_usage;
