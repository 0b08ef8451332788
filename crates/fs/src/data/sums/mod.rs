//! Checksums of data. Whatever a crash interrupts, each is right or unknown.
//!
//! | A block is | Its sum |
//! |---|---|
//! | written for the first time | is committed once the data is durable, with the mapping or after it |
//! | overwritten | first gives way durably to a mix (`mixes`), and is committed once the data is durable (`overwrite`) |
//! | appended to | changes with the size. The bytes under the old size stay, however the write is torn |
//! | cut by a truncate | changes with the size |
//! | at the edge of a hole | gives way to a mix while the hole is unfinished |
//! | freed, or made unwritten | is dropped before the file stops trimming or its hole is finished |
//!
//! Every node keeps these rules for the sums that it finds. It makes new ones only once the feature is active.

mod fill;
mod items;
mod mixes;
mod overwrite;

pub use fill::Filled;
pub(super) use items::MAPPINGS_ROOM_BYTES;
pub(super) use overwrite::overwritten;
