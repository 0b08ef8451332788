//! The FUSE wire format. It knows nothing of the file system behind it.

#![allow(missing_docs, reason = "the names are those of `linux/fuse.h`")]

pub mod abi;
pub mod notification;
pub mod reply;
pub mod request;
