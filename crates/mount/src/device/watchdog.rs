//! The adapter's notices for the watchdog, which go on the board that both share.

use allmend_fuse::{Kernel, NodeId, PageKind, Posted, Watchdog};

use super::Device;
use super::board::List;

impl Watchdog for Device {
    fn keep_callers(&self, until: allmend_env::Instant) -> bool {
        self.board.keep_callers(until);
        !self.is_cut_off()
    }

    fn post_pages(&self, inode: NodeId, kind: PageKind) -> Option<Posted> {
        let list = match kind {
            PageKind::Clean => List::Clean,
            PageKind::Writable => List::Writable,
            PageKind::Pinned => List::Pinned,
        };
        Some(Box::new(self.board.is_watched.get().then(|| self.board.post(list, inode))??))
    }

    fn post(&self, inode: NodeId) -> Option<Posted> {
        Some(Box::new(self.board.post(List::Open, inode)?))
    }

    fn post_seek(&self, inode: NodeId, thread: u32) -> Option<Posted> {
        Some(Box::new(self.board.post_seek(inode, thread)?))
    }

    fn post_grant(&self, inode: NodeId) -> Option<Posted> {
        Some(Box::new(self.board.post(List::Granted, inode)?))
    }

    fn post_gate(&self, dir: NodeId) -> Option<Posted> {
        self.post_pages(dir, PageKind::Clean)
    }
}
