//! A mount that outlives its node. `allmend_fuse`'s `calls/succession` has the rules for the kernel and the jobs.
//!
//! A `supervisor`, which never touches the disk, keeps the kernel's connection, the read gate and the memory of the
//! tables. It runs one node at a time as its child, and talks to it over a `channel`, whose other end is the node's `link`.
//! When that node has been fenced or has crashed, the next is its `heir`. `jobs` tells which processes are barred.
//!
//! Between two nodes the watchdog of the first keeps the gate shut and the pages away. If the supervisor ends, the node is
//! killed, and that watchdog ends the mount as it would any other.

mod channel;
pub mod heir;
pub(crate) mod jobs;
pub mod link;
mod memory;
mod processes;
pub mod supervisor;
