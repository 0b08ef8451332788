//! How much of a stream is kept in memory, or on its way to or from the disk.

/// The sizes that govern write-behind and read-ahead.
#[derive(Clone, Copy, Debug)]
pub struct Streaming {
    /// A file's buffered writes start for the disk once it has this much. They are placed together.
    pub run_bytes: u64,
    /// The most that one stream has in flight.
    pub window_bytes: u64,
    /// The bound on all buffered writes, those in flight included, which each writer may pass by its own call. Streams
    /// wait from half of it on, which leaves the rest to small files. Read-ahead may take another half.
    pub node_bytes_max: u64,
}

impl Default for Streaming {
    fn default() -> Self {
        Self::scaled_to(4 << 20)
    }
}

impl Streaming {
    /// The usual proportions. Short runs let a test with small files reach all that a stream does.
    pub fn scaled_to(run_bytes: u64) -> Self {
        Self { run_bytes, window_bytes: 4 * run_bytes, node_bytes_max: 32 * run_bytes }
    }

    /// The most that the kernel asks for at once. Streams are cut at its multiples, so that such a read is one command.
    pub(super) fn chunk_bytes(&self) -> u64 {
        (self.run_bytes / 4).next_multiple_of(super::BLOCK)
    }

    /// A transfer of up to this size goes with the metadata, where it waits for no stream.
    pub(super) fn small_bytes_max(&self) -> u64 {
        self.run_bytes / 32
    }

    /// A write of this size is kept as it came. A smaller one is copied, since it may lie in a much larger allocation.
    pub(super) fn kept_bytes_min(&self) -> u64 {
        self.run_bytes / 8
    }
}
