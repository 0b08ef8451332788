//! Confirming what `io_uring` changes through a direct descriptor, that is, a file that is registered with a ring.
//!
//! A ring closes such a descriptor by `fput` alone (`io_close_fixed`). That sends no `FLUSH`, so the close cannot wait
//! for a commit. Each change by a ring is therefore durable before it returns. Its entry would say which
//! kind of descriptor it uses, but may have been reused.
//!
//! A ring leaves every change to one of its workers, except a write with `O_DIRECT` (`io_write`).

use rustix::io::Errno;

use crate::calls::handles::OpenFile;
use crate::calls::{Adapter, errno};
use crate::kernel::Write;
use crate::protocol::request::Request;

impl Adapter {
    /// Makes durable that `request` has made or truncated a file, if it has come from a ring.
    pub(in crate::calls) async fn confirm_for_ring(&self, request: &Request) -> Result<(), Errno> {
        if self.cache.kernel.is_ring_worker(request.header.thread) {
            Box::pin(self.fs.commit_all()).await.map_err(errno)?;
        }
        Ok(())
    }

    /// Whether `write` must be confirmed at once. One write says nothing of the next: a program may register the file
    /// at any time, and use both descriptors.
    pub(in crate::calls) async fn is_closed_unheard(
        &self,
        open: &OpenFile,
        write: &Write,
        has_o_direct: bool,
    ) -> bool {
        self.is_by_ring_worker(open, write.thread)
            || has_o_direct && self.cache.kernel.may_be_in_a_ring(write.thread).await
    }

    /// Whether `thread`, which is changing the file through `open`, is a ring's worker.
    pub(in crate::calls) fn is_by_ring_worker(&self, open: &OpenFile, thread: u32) -> bool {
        let is_worker = open.plain_writer.get() != Some(thread) && self.cache.kernel.is_ring_worker(thread);
        if !is_worker {
            open.plain_writer.set(Some(thread));
        }
        is_worker
    }
}
