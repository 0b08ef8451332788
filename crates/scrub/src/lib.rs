//! Checks a mounted volume, a small step at a time.
//!
//! A node takes each [`Step`] (`node`), and remembers nothing between them. The command keeps its place in a [`Walk`],
//! which it can save. The judging is `fsck`'s.
//!
//! Whatever is reported was seen while its file or group was at rest, so work on other nodes raises no false alarm.
//! What takes a view of all files at one moment is left to `fsck`: leaks, blocks with two owners, and counts of links.
//! Whatever else a step cannot do, it reports as [`Skipped`].

mod node;
mod step;
mod walk;

pub use node::take_step;
pub use step::{ATTRIBUTE_PREFIX, OUTCOME_BYTES_MAX, Outcome, Step};
pub use walk::{Damage, Skipped, Tally, Walk};
