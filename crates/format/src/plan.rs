//! Choosing a new volume's slots, journals and groups, to suit the disk and what `mkfs` was asked for.

use crate::features::WIDE;
use crate::group::{BITMAP_BLOCKS, BITMAPS_MAX};
use crate::superblock::GROUPS_MAX;
use crate::{BLOCK_BYTES, Features, SLOTS_MAX, SealKey, Superblock, TABLE_SLOTS, VolumeId};

const MIB: u64 = 1 << 20;

/// A volume can grow to this many times its first size. The room for that takes at most 0.4% of it.
const GROWTH_MAX: u32 = 16;

/// What is asked of `mkfs`. Whatever is left open is chosen to suit the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Plan {
    /// How many nodes can mount the volume at once.
    pub slots: Option<u16>,
    /// The size of each journal.
    pub journal_bytes: Option<u64>,
}

/// Why a plan cannot be carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum PlanError {
    #[error("a volume takes from 256 MiB to 4 PiB, and this disk has {0} bytes")]
    DiskSize(u64),
    #[error("a volume has from 1 to {SLOTS_MAX} slots")]
    Slots,
    #[error("a journal takes from 4 MiB to 4 GiB")]
    JournalSize,
    #[error("{slots} journals of {journal_mib} MiB leave no room for files; ask for fewer or smaller ones")]
    NoRoom { slots: u16, journal_mib: u64 },
    #[error("the first LUN holds the volume's tables, and needs {mib} MiB for them; name a larger one first")]
    FirstLun { mib: u64 },
    #[error("a volume has at most {} LUNs, and fewer if their URLs are long", crate::luns::LUNS_MAX)]
    Luns,
}

impl Superblock {
    /// Lays out a volume on a disk of `disk_bytes`, with ids and secrets from `random`.
    pub fn plan(disk_bytes: u64, plan: Plan, mut random: impl FnMut() -> u64) -> Result<Self, PlanError> {
        if !(256 * MIB..=1 << 52).contains(&disk_bytes) {
            return Err(PlanError::DiskSize(disk_bytes));
        }
        // Unless told otherwise, journals get at most an eighth of the disk.
        let budget = disk_bytes / 8;
        let slots = plan
            .slots
            .unwrap_or_else(|| (budget / plan.journal_bytes.unwrap_or(4 * MIB).max(1)).clamp(1, 256) as u16);
        if !(1..=SLOTS_MAX).contains(&slots) {
            return Err(PlanError::Slots);
        }
        let journal_bytes =
            plan.journal_bytes.unwrap_or((budget / u64::from(slots) / MIB).clamp(4, 256) * MIB);
        if !(4 * MIB..=4096 * MIB).contains(&journal_bytes) {
            return Err(PlanError::JournalSize);
        }
        let journal_blocks = (journal_bytes / BLOCK_BYTES as u64) as u32;
        let mut superblock = Self {
            volume: VolumeId(std::array::from_fn(|_| random() as u8)),
            secret: std::array::from_fn(|_| random() as u8),
            name_key: std::array::from_fn(|_| random() as u8),
            seal_key: SealKey(std::array::from_fn(|_| random() as u8)),
            features: Features::OF_NEW_VOLUMES,
            blocks: disk_bytes / BLOCK_BYTES as u64,
            slots,
            journal_blocks,
            ledger_pages: (journal_blocks / 32).clamp(48, 1024),
            groups: 0,
            group_blocks: 0,
            // Every mount reads this many control sectors, so the room is not free. Up to a table's worth it takes no feature.
            slots_max: (4 * slots).min(TABLE_SLOTS.max(slots + 256)).min(SLOTS_MAX),
            groups_max: 0,
            open_slots: slots,
            open_groups: 0,
            // Enough to spread the lock table evenly over a full cluster.
            partitions: (4 * slots).min(TABLE_SLOTS),
            annexes: Vec::new(),
            spare: [0; _],
        };
        if superblock.is_wide() {
            superblock.features.incompatible |= WIDE;
        }
        let room = |superblock: &Self| (superblock.blocks - 1).saturating_sub(superblock.end().0);
        let free = room(&superblock);
        if free < 16 * MIB / BLOCK_BYTES as u64 {
            return Err(PlanError::NoRoom { slots, journal_mib: journal_bytes / MIB });
        }
        let fewest = free.div_ceil(BITMAP_BLOCKS * BITMAPS_MAX as u64);
        superblock.groups = (free / 4096).clamp(4, 1024).max(fewest) as u32;
        superblock.open_groups = superblock.groups;
        superblock.groups_max = (superblock.groups * GROWTH_MAX).min(GROUPS_MAX);
        superblock.group_blocks = (room(&superblock) / u64::from(superblock.groups)) as u32;
        Ok(superblock)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::GroupId;

    #[test]
    fn no_two_coordinating_sectors_of_the_widest_volume_share_a_place_and_the_lower_keep_theirs() {
        let plan = |slots| {
            Superblock::plan(1 << 40, Plan { slots: Some(slots), journal_bytes: None }, || 1).unwrap()
        };
        let places = |volume: &Superblock| {
            let of_slot = |slot| {
                [volume.control_offset(slot), volume.heartbeat_offset(slot), volume.journal_head_offset(slot)]
            };
            let view = (0..crate::view::Roster::sectors(volume)).map(|index| volume.view_offset(index));
            let rest = volume.stand_ins().chain(volume.spare_area()).filter(|at| at % 512 == 0);
            let keepers = (0..volume.partitions()).map(|partition| volume.keepers_offset(partition));
            Vec::from_iter(volume.possible_slots().flat_map(of_slot).chain(view).chain(keepers).chain(rest))
        };
        let (narrow, wide) = (plan(768), plan(SLOTS_MAX));
        let all = std::collections::BTreeSet::from_iter(places(&wide));
        assert_eq!(all.len(), places(&wide).len());
        assert!(all.last().unwrap() < &wide.ledger_page(crate::Slot(0), 0).offset());
        assert!(places(&narrow).iter().all(|place| all.contains(place)));
        assert_eq!(
            (narrow.features, narrow.ledger_page(crate::Slot(0), 0).0),
            (Features::OF_NEW_VOLUMES, 802)
        );
    }

    #[test]
    fn journals_take_at_most_an_eighth_unless_the_slots_asked_for_allow_no_smaller_ones() {
        for (disk_bytes, slots) in
            [(256 << 20, None), (10 << 30, None), (64 << 30, Some(SLOTS_MAX)), (200 << 40, Some(SLOTS_MAX))]
        {
            let volume = Superblock::plan(disk_bytes, Plan { slots, journal_bytes: None }, || 1).unwrap();
            assert!(u64::from(volume.slots) * u64::from(volume.journal_blocks) <= volume.blocks / 8);
        }
    }

    proptest! {
        #[test]
        fn every_plan_fits_its_disk_and_reads_back(
            shift in 28..52u32, extra in 0..1u64 << 28, slots in proptest::option::of(1..=SLOTS_MAX),
        ) {
            let disk_bytes = (1 << shift) + extra;
            let Ok(superblock) = Superblock::plan(disk_bytes, Plan { slots, journal_bytes: None }, || 1) else {
                prop_assert!(slots.is_some());
                return Ok(());
            };
            prop_assert_eq!(Superblock::decode(&superblock.encode()), Ok(superblock.clone()));
            let last = GroupId(superblock.groups - 1);
            prop_assert!(superblock.group_space(last).end() <= superblock.copy_addr());
            prop_assert_eq!(superblock.group_of(superblock.group_space(last)), Some(last));
            let covered: u64 =
                (0..superblock.bitmaps_per_group()).map(|index| superblock.bitmap_space(last, index).blocks).sum();
            prop_assert_eq!(covered, superblock.group_space(last).blocks);
        }
    }
}
