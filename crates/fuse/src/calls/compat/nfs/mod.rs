//! File servers that export the mount.

pub mod exports;
pub mod served_listings;
pub mod servers;
