//! Reads and writes by `io_uring`, whose position the kernel can lose.

pub mod positions;
pub mod rereads;
pub mod rings;
