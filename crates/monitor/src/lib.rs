//! What an administrator sees of running nodes.
//!
//! On a node, a [`Reporter`] answers Prometheus and `allmend top`. Anywhere else, a [`Collector`] finds the
//! nodes from the disk and puts their reports together as an [`Overview`]. A node does nothing for any of
//! this until it is asked, and answers without a lock and without waiting long for the disk, so it can be watched while it is stuck.

mod capacity;
mod collector;
mod http;
mod latency;
mod metrics;
mod overview;
mod report;
mod screen;

pub use capacity::Capacity;
pub use collector::Collector;
pub use overview::Overview;
pub use report::Reporter;
pub use screen::{Screen, as_text};
