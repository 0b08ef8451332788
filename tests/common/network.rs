//! The addresses in a farm's [network of its own](allmend_rig::network), as text for commands and logs.

/// Where the disk listens: on every address.
pub(super) const DISK_ADDRESS: &str = "0.0.0.0";

/// Where a node listens, and where its connections to other nodes come from.
pub fn address(node: usize) -> String {
    allmend_rig::network::address(node).to_string()
}

/// Both ends of a node's own path to the disk.
pub fn disk_path(node: usize) -> String {
    allmend_rig::network::disk_path(node).to_string()
}
