//! What an administrator sees of running nodes.
//!
//! On a node, a [`Reporter`] answers Prometheus and `allmend top`. Anywhere else, an [`Observer`] finds the
//! nodes from the disk and puts their reports together as a [`Picture`]. A node does nothing for any of
//! this until it is asked, and answers without a lock and without waiting long for the disk, so it can be watched while it is stuck.

mod capacity;
mod causes;
mod http;
mod latency;
mod metrics;
mod observer;
mod picture;
mod polled;
mod report;
mod screen;

pub use capacity::Capacity;
pub use observer::Observer;
pub use picture::Picture;
pub use report::Reporter;
pub use screen::{Screen, as_text};
