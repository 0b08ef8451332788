//! Joining and leaving.

pub(crate) mod doorstep;
mod drain_mark;
pub(crate) mod full_table;
pub(crate) mod join;
pub(crate) mod register;
mod succession;
pub(crate) mod view_batch;
