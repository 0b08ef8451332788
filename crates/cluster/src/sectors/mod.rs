//! Reading and writing the coordinating sectors, on a disk that fails some of them.

pub(crate) mod ledgers;
pub(crate) mod read_errors;
pub(crate) mod remap;
pub(crate) mod slots;
mod table_copy;
pub(crate) mod write_errors;
