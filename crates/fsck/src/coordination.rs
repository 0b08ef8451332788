//! Checking the sectors through which nodes coordinate, while they do. A sector is written whole, so each is always sound.

use allmend_cluster::unwritable_sectors;
use allmend_format::remap::RemapTable;
use allmend_format::slot::Control;
use allmend_format::view::{self, Roster};
use allmend_format::{Feature, InSector, SECTOR_BYTES, Sector, Slot, Superblock, record};
use futures::{StreamExt, TryStreamExt, stream};

use crate::volume::Volume;
use crate::{Findings, Problem, Result, Subject};

/// They share a node's connection with its jobs.
const READS_IN_FLIGHT: usize = 16;

#[derive(Clone, Copy)]
enum Place {
    BadSectors,
    CopyOfBadSectors,
    SecondCopyOfBadSectors,
    View(usize),
    Keepers(u16),
    Control(Slot),
    JournalHead(Slot),
}

impl Place {
    /// Where it lies, whose it is, and what it is called.
    fn describe(self, superblock: &Superblock) -> (u64, Subject, &'static str) {
        match self {
            Self::BadSectors => {
                (superblock.remap_table_offset(), Subject::Volume, "the table of bad sectors")
            }
            Self::CopyOfBadSectors => {
                (superblock.remap_copy_offset(), Subject::Volume, "the copy of the table of bad sectors")
            }
            Self::SecondCopyOfBadSectors => (
                superblock.remap_second_copy_offset(),
                Subject::Volume,
                "the second copy of the table of bad sectors",
            ),
            Self::View(index) => (superblock.view_offset(index), Subject::Volume, "the list of members"),
            Self::Keepers(partition) => {
                (superblock.keepers_offset(partition), Subject::Volume, "a record of keepers")
            }
            Self::Control(slot) => {
                (superblock.control_offset(slot), Subject::Slot(slot), "its control sector")
            }
            Self::JournalHead(slot) => {
                (superblock.journal_head_offset(slot), Subject::Slot(slot), "its journal's head")
            }
        }
    }

    /// Whether it is first written when another sector goes bad, which is too late to learn that it cannot be.
    fn is_needed_for_spares(self) -> bool {
        matches!(self, Self::BadSectors | Self::CopyOfBadSectors | Self::SecondCopyOfBadSectors)
    }

    fn admits(self, superblock: &Superblock, sector: &Sector) -> bool {
        let volume = superblock.volume;
        match self {
            Self::BadSectors | Self::CopyOfBadSectors => {
                RemapTable::read_if(superblock.features.is_active(Feature::TableCopy), sector, volume)
                    .is_some()
            }
            Self::SecondCopyOfBadSectors => {
                RemapTable::read_if(superblock.features.is_active(Feature::SeparateCopies), sector, volume)
                    .is_some()
            }
            Self::View(0) => view::Head::decode(sector, volume, 0).is_some(),
            Self::View(index) => view::Page::decode(sector, volume, index as u16 - 1).is_some(),
            // One that fails its checks names nobody.
            Self::Keepers(_) => true,
            Self::Control(slot) => Control::decode(sector, volume, slot.0).is_some(),
            Self::JournalHead(slot) => record::Head::decode(sector, volume, slot).is_some(),
        }
    }
}

pub(crate) async fn check(volume: &Volume) -> Result<Findings> {
    let (superblock, mut findings) = (&volume.superblock, Findings::default());
    let slots = (0..superblock.open_slots).map(Slot);
    let has_copy = superblock.features.is_active(Feature::TableCopy);
    let places = [Place::BadSectors]
        .into_iter()
        .chain([Place::CopyOfBadSectors, Place::SecondCopyOfBadSectors].into_iter().filter(|_| has_copy))
        .chain((0..Roster::sectors(superblock)).map(Place::View))
        .chain((0..superblock.partitions()).map(Place::Keepers))
        .chain(slots.flat_map(|slot| [Place::Control(slot), Place::JournalHead(slot)]));
    let examine = async |place: Place| {
        let (offset, subject, name) = place.describe(superblock);
        let is_sound =
            |bytes: &[u8]| bytes.first_chunk().is_some_and(|sector| place.admits(superblock, sector));
        let flaw = match volume.read(offset, SECTOR_BYTES, is_sound).await? {
            read if !read.unreadable.is_empty() => Some("cannot be read"),
            read if !is_sound(&read.bytes) => Some("is damaged"),
            _ if place.is_needed_for_spares() => {
                unwritable_sectors(volume.disk.raw(), &[offset]).await?.first().map(|_| "cannot be written")
            }
            _ => None,
        };
        let sector = offset / SECTOR_BYTES as u64;
        Result::<_>::Ok(flaw.map(|flaw| (subject, format!("{name} {flaw}, at sector {sector}"))))
    };
    let flaws: Vec<_> = stream::iter(places).map(examine).buffered(READS_IN_FLIGHT).try_collect().await?;
    for (subject, detail) in flaws.into_iter().flatten() {
        findings.note(Problem::Slot, subject, detail);
    }
    Ok(findings)
}
