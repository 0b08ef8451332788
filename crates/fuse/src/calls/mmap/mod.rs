//! Shared mappings that can be written: saving their stores, and reporting those that are lost.

pub mod lost_copies;
pub mod pinned;
pub mod shared_memory;
pub mod stores;
