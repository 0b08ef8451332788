//! The writes whose later pieces a successor must only answer, since their first has written them (`cache/pieces.rs`).
//!
//! A thread's count of finished writes tells such a call from every later one. So its record may stay until its inode has
//! another, or is closed.

use std::ops::Range;

use allmend_env::is_skipped;
use rustix::io::Errno;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::calls::Adapter;
use crate::calls::handles::OpenFile;
use crate::kernel::Write;
use crate::protocol::abi::NodeId;
use crate::tables::{Note, Tables};

/// A call that has been written ahead.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct WrittenAhead {
    inode: u64,
    /// These two are its [`WriteCall::serial`](crate::WriteCall::serial).
    thread: u64,
    writes_before: u64,
    /// Where the kernel supposes that it goes.
    start: u64,
    end: u64,
}

impl WrittenAhead {
    /// The last one through `inode`.
    pub fn through(inode: NodeId, tables: &Tables) -> Option<Self> {
        Self::all(tables).into_iter().find(|it| it.inode == inode.0)
    }

    fn all(tables: &Tables) -> Vec<Self> {
        let note = tables.note(Note::WrittenAhead);
        note.chunks(size_of::<Self>()).filter_map(|it| Self::read_from_bytes(it).ok()).collect()
    }
}

impl Adapter {
    /// Records that the last call through `open` has been written, with these `offsets`. False if that cannot be done.
    pub(in crate::calls) fn record_written_ahead(&self, open: &OpenFile, offsets: Range<u64>) -> bool {
        let serial = open.last_call.get().filter(|_| !is_skipped("fuse.write.record_ahead"));
        let Some((succession, (thread, writes_before))) = self.succession.get().zip(serial) else {
            return false;
        };
        let (inode, mut all) = (open.inode().id.0, WrittenAhead::all(&succession.tables));
        all.retain(|it| {
            it.inode != inode && self.inode(NodeId(it.inode)).is_ok_and(|it| it.writers.get() > 0)
        });
        all.push(WrittenAhead {
            inode,
            thread: thread.into(),
            writes_before,
            start: offsets.start,
            end: offsets.end,
        });
        succession.tables.write_note(Note::WrittenAhead, all.as_bytes());
        true
    }

    /// Whether `write` is a later piece of the call that `open` has inherited.
    pub(in crate::calls) async fn was_written_by_earlier_node(
        &self,
        open: &OpenFile,
        write: &Write,
    ) -> Result<bool, Errno> {
        // Its first piece has no receipt, so what was written ahead has died with that node.
        let begins = |it: &WrittenAhead| (it.thread, it.start) == (write.thread.into(), write.offset);
        open.written_ahead.update(|ahead| ahead.filter(|it| !begins(it)));
        let fits = |it: &WrittenAhead| {
            it.thread == u64::from(write.thread) && (it.start + 1..it.end).contains(&write.offset)
        };
        let Some(ahead) = open.written_ahead.get().filter(fits) else { return Ok(false) };
        let call = self.cache.kernel.write_call(write.clone(), false).await;
        match call.serial {
            None if call.may_go_on => Err(Errno::IO),
            serial => Ok(serial == Some((write.thread, ahead.writes_before))),
        }
    }
}
