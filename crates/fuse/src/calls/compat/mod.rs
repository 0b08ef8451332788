//! Callers that need more than a correct answer to each request.

pub mod io_uring;
pub mod narrow;
pub mod nfs;
pub mod overlayfs;
