//! The extended attributes through which the commands reach the node.

pub mod quotas;
pub mod scrub;
pub mod snapshots;
pub mod trash;
