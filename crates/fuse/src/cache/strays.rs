//! Keeping what a program has stored past the end of a file, in its last page, out of the file when that grows.
//!
//! To drop that page would lose a read that has pinned it. But from Linux 6.17 a write-back begins by clearing what lies
//! past `i_size` (`iomap_writeback_handle_eof`), and the page takes no store until it has ended (`fuse_page_mkwrite`).
//! So it is enough that one has begun, even if a truncate then holds its request back.

use allmend_env::timeout;

use super::Cache;
use super::inodes::File;
use super::receipts::WAIT_MAX;

impl Cache {
    /// Must come before a call of `thread` makes a mapped `file` at least `size` bytes long.
    pub async fn clear_strays(&self, file: &File, size: u64, thread: u32) {
        for inode in file.inodes() {
            // A page that is not full is filled only once the kernel has the exact size.
            let end = inode.size.at_least();
            let tail = end..end.next_multiple_of(self.kernel.page_bytes());
            if end < size && inode.filled.touches(&tail) {
                self.kernel.note_waiter(thread);
                // A congested kernel passes over a call that does not wait, which is all that a truncate can make.
                let sent =
                    self.kernel.send_dirty_pages_of(inode.id, tail, !inode.size.holds_up_write_backs());
                // A drop may have the page locked, and be waiting for this very call. It has cleared the tail by then.
                if timeout(WAIT_MAX, sent).await != Ok(true) {
                    tracing::warn!(
                        "inode {} grows, though a store past its end may not have been cleared",
                        file.id
                    );
                }
            }
        }
    }
}
