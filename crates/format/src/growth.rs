//! How the geometry changes when a volume grows: groups and slots are added at its end, and nothing moves.
//!
//! What is added is first *laid out*, so that nodes can learn of it, and only later *open* for use.

use crate::superblock::BLOCKS_MAX;
use crate::{BLOCK_BYTES, Superblock};

/// How often slots can be added: the superblock has to list each time.
pub(crate) const ANNEXES_MAX: usize = 32;

/// Slots that were added together. Their journals lie between two groups.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Annex {
    /// Its first slot. It reaches to the next annex's first slot, or to the last slot of all.
    pub first_slot: u16,
    /// How many groups lie before it on the disk.
    pub groups_before: u32,
}

/// Why a volume cannot grow as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum GrowthError {
    #[error("this volume can have from {least} to {most} slots; ask for a number between")]
    Slots { least: u16, most: u16 },
    #[error("slots have been added {ANNEXES_MAX} times, which is the limit; copy the files to a new volume")]
    Annexes,
    #[error("the new slots' journals need room; enlarge the disk by at least {missing_mib} MiB first")]
    NoRoom { missing_mib: u64 },
    #[error("the volume's table of LUNs is full; enlarge a LUN instead")]
    Luns,
    #[error("the volume has all the space that it can have; for more, copy the files to a new volume")]
    Largest,
}

impl Superblock {
    /// The volume laid out with `slots` in all, and with as many groups as then fit a disk of `disk_bytes`.
    pub fn laid_out(&self, disk_bytes: u64, slots: Option<u16>) -> Result<Self, GrowthError> {
        let mut next = self.clone();
        let may_have_snapshots = self.features.is_announced(crate::Feature::Snapshots);
        let blocks_max = if may_have_snapshots { crate::snapshot::VOLUME_BLOCKS_MAX } else { BLOCKS_MAX };
        next.blocks = (disk_bytes / BLOCK_BYTES as u64).min(blocks_max).max(self.blocks);
        next.slots = slots.unwrap_or(self.slots);
        if !(self.slots..=self.slots_max).contains(&next.slots) {
            return Err(GrowthError::Slots { least: self.slots, most: self.slots_max });
        }
        if next.slots > self.slots {
            next.annexes.push(Annex { first_slot: self.slots, groups_before: self.groups });
        }
        if next.annexes.len() > ANNEXES_MAX {
            return Err(GrowthError::Annexes);
        }
        let (end, limit) = (next.end(), next.copy_addr());
        if end > limit {
            return Err(GrowthError::NoRoom {
                missing_mib: (end.offset() - limit.offset()).div_ceil(1 << 20),
            });
        }
        let more = (limit.0 - end.0) / u64::from(self.group_blocks);
        next.groups += more.min((self.groups_limit() - self.groups).into()) as u32;
        Ok(next)
    }

    /// The volume with all that is laid out open for use.
    pub fn opened(&self) -> Self {
        let mut next = self.clone();
        (next.open_slots, next.open_groups) = (self.slots, self.groups);
        next
    }

    /// Whether `later` is this volume, unchanged, grown or with more features.
    pub fn leads_to(&self, later: &Self) -> bool {
        let mut shrunk = later.clone();
        shrunk.blocks = later.blocks.min(self.blocks);
        (shrunk.slots, shrunk.open_slots) =
            (later.slots.min(self.slots), later.open_slots.min(self.open_slots));
        (shrunk.groups, shrunk.open_groups) =
            (later.groups.min(self.groups), later.open_groups.min(self.open_groups));
        shrunk.annexes.truncate(self.annexes.len());
        (shrunk.features, shrunk.spare) = (self.features, self.spare);
        shrunk == *self && later.features.contains(self.features)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{BlockAddr, Extent, GroupId, Plan};

    /// Every place that a slot or a group has, the slots' first.
    fn places(volume: &Superblock) -> (Vec<Extent>, Vec<Extent>) {
        let block = |offset| BlockAddr(offset / BLOCK_BYTES as u64);
        let slots = volume.all_slots().flat_map(|slot| {
            let (journal, page) = (volume.journal_area(slot), |page| volume.ledger_page(slot, page));
            let pages = Extent::between(page(1), page(volume.ledger_pages - 1) + 1);
            [page(0).into(), Extent::between(block(journal.start), block(journal.end)), pages]
        });
        let groups = volume.all_groups().flat_map(|group| {
            let bitmaps =
                Extent { start: volume.bitmap(group, 0), blocks: volume.bitmaps_per_group() as u64 };
            [volume.group_header(group).into(), bitmaps, volume.group_space(group)]
        });
        (slots.collect(), groups.collect())
    }

    proptest! {
        #[test]
        fn growing_moves_nothing_and_nothing_overlaps(
            shift in 28..40u32, steps in proptest::collection::vec((0..400u64, 0..4u16), 1..6),
        ) {
            let mut volume = Superblock::plan(1 << shift, Plan { slots: Some(4), journal_bytes: None }, || 1).unwrap();
            for (percent, slots) in steps {
                let disk_bytes = volume.blocks * BLOCK_BYTES as u64 + (percent << shift) / 100;
                let Ok(next) = volume.laid_out(disk_bytes, Some(volume.slots + slots)) else {
                    prop_assert!(slots > 0);
                    continue;
                };
                prop_assert_eq!(Superblock::decode(&next.encode()), Ok(next.clone()));
                prop_assert!(volume.leads_to(&next) && next.leads_to(&next.opened()));
                prop_assert_eq!(next.leads_to(&volume), next == volume);
                prop_assert_eq!(next.space_blocks(), volume.space_blocks());

                let ((slots, groups), before) = (places(&next), places(&volume));
                prop_assert!(slots.starts_with(&before.0) && groups.starts_with(&before.1));
                prop_assert_eq!(next.root(), volume.root());
                for place in &slots {
                    prop_assert_eq!(next.group_of(place.start.into()), None);
                }
                for group in next.all_groups() {
                    prop_assert_eq!(next.group_of(next.group_space(group)), Some(group));
                }
                let mut all = [slots, groups, vec![next.root().block().into(), next.copy_addr().into()]].concat();
                all.sort_unstable();
                prop_assert!(all.is_sorted_by(|left, right| left.end() <= right.start));
                prop_assert_eq!(all.last().unwrap().start, next.copy_addr());
                volume = next.opened();
            }
        }
    }

    #[test]
    fn the_room_to_grow_costs_a_small_volume_little_and_lets_a_large_one_reach_petabytes() {
        let small = Superblock::plan(256 << 20, Plan::default(), || 1).unwrap();
        assert!(small.root().block().0 - small.group_header(GroupId(small.groups)).0 < small.blocks / 200);
        let large = Superblock::plan(200 << 40, Plan::default(), || 1).unwrap();
        let grown = large.laid_out(3 << 50, Some(512)).unwrap().opened();
        assert!(grown.space_blocks() > grown.blocks / 1000 * 999);
        assert_eq!(large.laid_out(200 << 40, Some(1025)), Err(GrowthError::Slots { least: 256, most: 1024 }));
        assert!(matches!(large.laid_out(200 << 40, Some(257)), Err(GrowthError::NoRoom { .. })));
    }
}
