//! Which free blocks a thin disk may still have mapped, as far as this node has to see to them.
//!
//! Most freed blocks are reused at once, and unmapping those would only make the disk map them again. So what is
//! noted here falls due only after it has lain through a whole period. All of it is advice: `unmap` checks for
//! itself that a block is free.

use std::collections::BTreeSet;
use std::mem;

use allmend_format::{BlockAddr, Extent, GroupId};

use super::extent_set::ExtentSet;

/// With more extents than this in one period, the whole pool counts as mapped.
const EXTENTS_MAX: usize = 1 << 14;

const EVERYWHERE: Extent = Extent { start: BlockAddr(0), blocks: 1 << 48 };

/// Blocks in the pool, and groups to which blocks were returned.
#[derive(Default)]
pub(super) struct Places {
    pub extents: ExtentSet,
    pub groups: BTreeSet<GroupId>,
}

/// What has been noted in this period and in the last.
#[derive(Default)]
pub(super) struct Mapped {
    young: Places,
    old: Places,
}

impl Mapped {
    pub fn note_extent(&mut self, extent: Extent) {
        let extents = &mut self.young.extents;
        extents.insert(if extents.len() < EXTENTS_MAX { extent } else { EVERYWHERE }, |_| {});
    }

    pub fn note_group(&mut self, group: GroupId) {
        self.young.groups.insert(group);
    }

    /// Ends a period, and returns what is due. Those are whole extents of `available`, since a disk maps in large
    /// units, and ignores a part of one.
    pub fn age(&mut self, available: &ExtentSet) -> Places {
        let old = mem::replace(&mut self.old, mem::take(&mut self.young));
        let mut due = ExtentSet::default();
        for extent in available.by_length().filter(|extent| old.extents.overlap(*extent).is_some()) {
            let is_busy = self.old.extents.overlap(extent).is_some();
            if is_busy { &mut self.old.extents } else { &mut due }.insert(extent, |_| {});
        }
        Places { extents: due, groups: old.groups }
    }
}
