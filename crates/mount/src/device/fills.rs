//! Dropping the pages that lie between unanswered fills, while there is no lease.
//!
//! A drop stays at the first page that a fill has locked, and one read-ahead locks a thousand. The watchdog must
//! [search](crate::watchdog) for those, page by page. Whoever reads the requests knows them, and drops all the rest at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use allmend_env::sleep;
use allmend_fuse::protocol::abi::{InHeader, NodeId, Opcode, TRANSFER_LOCK_OWNER, TransferIn};
use allmend_fuse::{Kernel, Notification};
use futures::future::{MaybeDone, maybe_done};
use zerocopy::FromBytes;

use super::Device;

/// How often new fills are looked for. One can hold up a drop that has begun.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Some bytes of an inode.
type Span = (NodeId, Range<u64>);

/// The fills that have been read and not answered, by their requests' numbers.
#[derive(Default)]
pub struct Fills(RefCell<BTreeMap<u64, Span>>);

impl Fills {
    /// Does nothing if `request` is no fill.
    pub fn note(&self, request: &[u8]) {
        if let Ok((header, body)) = InHeader::read_from_prefix(request)
            && header.opcode == Opcode::Read as u32
            && let Ok((read, _)) = TransferIn::read_from_prefix(body)
            && read.flags & TRANSFER_LOCK_OWNER == 0
        {
            // A drop takes each page that it touches, and a fill of a file's last page can end within that.
            let end =
                (read.offset + u64::from(read.size)).next_multiple_of(rustix::param::page_size() as u64);
            self.0.borrow_mut().insert(header.unique, (NodeId(header.node), read.offset..end));
        }
    }

    pub(super) fn note_reply(&self, unique: u64) {
        self.0.borrow_mut().remove(&unique);
    }

    /// The other bytes of their inodes.
    fn gaps(&self) -> Vec<Span> {
        let mut fills = Vec::from_iter(self.0.borrow().values().cloned());
        fills.sort_unstable_by_key(|(inode, bytes)| (inode.0, bytes.start));
        let mut gaps = Vec::new();
        for of_inode in fills.chunk_by(|first, second| first.0 == second.0) {
            let (inode, mut start) = (of_inode[0].0, 0);
            for (_, bytes) in of_inode {
                gaps.push((inode, start..bytes.start));
                start = start.max(bytes.end);
            }
            gaps.push((inode, start..u64::MAX));
        }
        gaps.retain(|(_, bytes)| !bytes.is_empty());
        gaps
    }
}

impl Device {
    /// Keeps those pages dropped until `is_over`, which is told each time whether they are all gone. Another task must be reading
    /// the requests.
    pub async fn drop_between_fills(&self, is_over: impl Fn(bool) -> bool) {
        let (mut drops, mut are_gone) = (HashMap::new(), false);
        while !is_over(are_gone) {
            let mut earlier = std::mem::take(&mut drops);
            for gap in self.fills.gaps() {
                let start = || maybe_done(self.notify(Notification::DropPages(gap.0, gap.1.clone())));
                let drop = earlier.remove(&gap).unwrap_or_else(start);
                drops.insert(gap, drop);
            }
            sleep(LOOK_EVERY).await;
            for drop in drops.values_mut() {
                _ = futures::poll!(drop);
            }
            let is_gone = |gap| matches!(drops.get(gap), Some(MaybeDone::Done(_)));
            are_gone = self.fills.gaps().iter().all(is_gone) && !self.has_request();
        }
    }
}
