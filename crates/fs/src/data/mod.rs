//! The contents of files.
//!
//! A write goes to a *buffer*, with its space reserved, so that only `write` can find the volume
//! full. *Write-back* chooses the blocks, makes the data durable and only then commits the mappings
//! and the size. Reads go through a cache, which holds what is on the disk and never what is buffered.

mod abandoned;
mod buffer;
mod cache;
mod chase;
mod cut_notice;
mod handle;
mod holes_for_mappings;
mod inline;
mod loss;
mod lost_copies;
mod mapper;
mod mapping;
mod out_of_place;
mod presence;
mod presumed_loss;
mod punch;
mod question;
mod read;
mod read_ahead;
mod relocate;
mod resize;
mod resumed;
mod running;
mod set_aside;
mod size_notice;
mod sums;
mod tails;
mod unheard;
mod write;
mod write_back;
mod write_behind;

use std::ops::Range;

pub(crate) use buffer::Buffered;
pub use cache::CachedReader;
pub(crate) use cut_notice::{Cut, Warnings};
pub use handle::Handle;
pub(crate) use handle::{AdvisoryLocks, OpenFile};
pub(crate) use mapper::Read;
pub use presence::Presence;
pub(crate) use presence::{Arrivals, Unregistered};
pub(crate) use question::{Consulted, Inquiry};
pub use read::{ReadLock, joined};
pub use size_notice::Growth;
pub use sums::Filled;
pub(crate) use unheard::CatchingUp;

use crate::blocks::BLOCK;
use crate::inode::{Buffer, Moving, overlay};

/// The numbers of the blocks that hold any of `bytes`.
fn blocks_of(bytes: Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}
