//! Joining and leaving.

pub(crate) mod full_table;
pub(crate) mod join;
pub(crate) mod view_batch;
