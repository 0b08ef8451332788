//! How full the volume is, for people and for Prometheus.

use std::fmt;

use allmend_device::Disk;
use allmend_format::BLOCK_BYTES;
use serde::Serialize;

/// How full the volume was a second or two ago.
#[derive(Clone, Copy, Serialize)]
pub struct Capacity {
    size_bytes: u64,
    free_bytes: u64,
    files: u64,
}

impl Capacity {
    /// Reads it from the disk alone. `None` if that fails.
    #[allmend_env::boxed]
    pub async fn read(disk: &Disk) -> Option<Self> {
        let usage = allmend_fs::read_usage(disk).await?;
        let [size_bytes, free_bytes] =
            [usage.blocks, usage.free_blocks].map(|blocks| blocks * BLOCK_BYTES as u64);
        Some(Self { size_bytes, free_bytes, files: usage.files })
    }
}

impl fmt::Display for Capacity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (unit, name) = if self.size_bytes >= 1 << 40 { (1u64 << 40, "TiB") } else { (1 << 30, "GiB") };
        let [free, size] = [self.free_bytes, self.size_bytes].map(|bytes| bytes as f64 / unit as f64);
        write!(
            f,
            "{free:.1} of {size:.1} {name} free, {:.0}% used, {} files",
            100.0 * (1.0 - free / size),
            self.files
        )
    }
}
