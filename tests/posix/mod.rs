//! What programs expect of a file system, on real mounts.

mod corners;
mod extras;
mod locking;
mod programs;
