//! Joining and leaving.

mod drain_mark;
pub(crate) mod full_table;
pub(crate) mod join;
pub(crate) mod register;
pub(crate) mod view_batch;
