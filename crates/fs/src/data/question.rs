//! Reading an inode whose lock another node keeps: the mapper of a file, or the owner of a directory.

use allmend_cluster::Channel;
use allmend_journal::Lsn;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::inode::{Inode, Shared};
use crate::{Fs, Result};

/// Something to read from a directory or a mapped file, on whichever node has its lock.
pub(crate) trait Inquiry: Serialize {
    const CHANNEL: Channel;
    type Answer: Serialize + DeserializeOwned;

    /// Whether a change of any name in a directory would change the answer.
    const READS_ALL_NAMES: bool = false;

    /// Reads the answer from `dir`, on the node that has it locked.
    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Self::Answer>;

    /// Whether the answer could change when what is prepared in `dir` is resolved. Unless a question reads entries,
    /// a fallback among them is nothing to it.
    async fn is_in_doubt(&self, _: &Fs, dir: &Shared) -> Result<bool> {
        Ok(dir.has_prepared_link())
    }

    /// The bytes of a mapped file to which a store would change the answer.
    fn shows_stores_to(&self) -> std::ops::Range<u64> {
        0..0
    }

    /// The last transaction that can have changed the answer.
    fn last_change(&self, _: &Fs, dir: &Inode) -> Lsn {
        dir.last_change.get()
    }
}

/// The two ways in which it can be read.
pub(crate) enum Consulted<A> {
    /// Under its lock, which is here. The question has not been put yet.
    Here(Shared),
    /// By its owner or mapper.
    There(A),
}
