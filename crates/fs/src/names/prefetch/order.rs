//! The orders in which programs go through a directory, and which of them explains what one has done so far.

use std::cmp::Ordering;

use allmend_format::FileId;

/// An entry of a directory, with all that it may be sorted by.
#[derive(Clone)]
pub struct Entry {
    pub position: u64,
    pub name: Box<[u8]>,
    pub file: FileId,
}

#[derive(Clone, Copy, Default)]
pub enum Order {
    /// `du`, `find`, `rm -r`.
    #[default]
    Listed,
    /// `rsync`, a shell's `*`, the frames of a shot.
    Name,
    /// `cp -r`, and `rm -r` in a large directory.
    Inode,
    /// Whoever goes by the list that the files were written from.
    Birth,
}

impl Order {
    /// The order, by preference this one, in which `path` passes none of the `others`. A path of `convincing` entries
    /// may have begun anywhere. A shorter one would do that by chance too often, and must have begun at the start.
    pub fn explaining(self, path: &[Entry], others: &[Entry], convincing: usize) -> Option<Self> {
        let (first, last) = (path.first().filter(|_| path.len() >= convincing), path.last()?);
        // Each node's files lie together, so a few by different nodes are neighbours for no reason.
        let is_kin = |it: &Entry| it.file.creator() == last.file.creator();
        let may_apply = |order: &Self| !order.groups_by_node() || path.iter().all(is_kin);
        [self, Self::Listed, Self::Name, Self::Inode, Self::Birth].into_iter().filter(may_apply).find(
            |order| {
                let precedes = |a: &Entry, b: &Entry| order.compare(a, b).is_lt();
                let is_passed =
                    |it: &Entry| precedes(it, last) && first.is_none_or(|first| precedes(first, it));
                // For the same reason, the end of one node's files says nothing of the next node's.
                let goes_on = || {
                    let next =
                        others.iter().filter(|it| precedes(last, it)).min_by(|a, b| order.compare(a, b));
                    first.is_some() || !order.groups_by_node() || next.is_none_or(is_kin)
                };
                path.is_sorted_by(precedes) && !others.iter().any(is_passed) && goes_on()
            },
        )
    }

    /// The files of the `entries` that come `after` one, or of all, in this order.
    pub fn onwards(self, after: Option<&Entry>, mut entries: Vec<Entry>) -> Vec<FileId> {
        entries.retain(|entry| after.is_none_or(|after| self.compare(after, entry).is_lt()));
        entries.sort_unstable_by(|a, b| self.compare(a, b));
        entries.into_iter().map(|entry| entry.file).collect()
    }

    fn groups_by_node(self) -> bool {
        matches!(self, Self::Inode | Self::Birth)
    }

    fn compare(self, a: &Entry, b: &Entry) -> Ordering {
        match self {
            Self::Listed => a.position.cmp(&b.position),
            Self::Name => a.name.cmp(&b.name),
            Self::Inode => a.file.block().cmp(&b.file.block()),
            Self::Birth => (a.file.creator(), a.file.serial()).cmp(&(b.file.creator(), b.file.serial())),
        }
    }
}

#[cfg(test)]
mod tests {
    use allmend_format::{BlockAddr, NodeId, Slot};

    use super::*;

    fn entry(name: u8, slot: u16, serial: u32) -> Entry {
        let block = BlockAddr(1000 * u64::from(slot) + u64::from(serial));
        let file = FileId::new(block, NodeId { slot: Slot(slot), generation: 1 }, serial);
        Entry { position: name.into(), name: [name].into(), file }
    }

    #[test]
    fn new_frames_of_other_nodes_are_no_path_to_the_old_ones() {
        let old = [entry(1, 9, 6), entry(2, 9, 8)];
        let explains = |path: [Entry; 2]| Order::default().explaining(&path, &old, 3).is_some();
        assert!(explains([entry(8, 9, 2), entry(5, 9, 4)]));
        assert!(!explains([entry(8, 1, 2), entry(5, 9, 4)]));
        assert!(!explains([entry(8, 1, 2), entry(5, 1, 4)]));
    }
}
