//! Reading what is left of a journal that has lost some of its commits. It is for `fsck`.
//!
//! A lost commit may have changed a block, freed it, or released it to other nodes, who may since have put it to
//! any use. So the chains that remain are of two kinds:
//!
//! - A chain with a record after the last loss is *certain*. Each delta names the commit of the record before
//!   it, so such a chain has missed nothing, and whatever could have ended it can be read.
//! - Any other is *doubtful*. Its image was right once. Only someone who knows which file has the block now can
//!   tell whether it may still be written.

use allmend_device::Disk;
use allmend_format::record::{Head, Record};
use allmend_format::{Block, Slot, Superblock};

use crate::Result;
use crate::images::Images;
use crate::reader::{Beyond, Reader};
use crate::replay::has_home;
use crate::ring::Ring;

/// The last image of each block that a damaged journal still holds.
#[derive(Default)]
pub struct Salvage {
    /// What a replay would have written if nothing had been lost.
    pub certain: Vec<Block>,
    /// These may be out of date, and their homes may be another file's.
    pub doubtful: Vec<Block>,
    /// Whether commits follow one that is lost.
    pub has_gap: bool,
    /// Where on the disk the sectors are whose loss this takes for granted, though they are only unreadable.
    pub unreadable: Vec<u64>,
}

/// Reads the journal of `slot`, past any damage. Without its head there is nothing. It writes nothing.
#[allmend_env::boxed]
pub async fn salvage(disk: &Disk, superblock: &Superblock, slot: Slot) -> Result<Salvage> {
    let ring = Ring::private(disk, superblock, slot);
    let (stamp, mut from) = match ring.find_head().await? {
        Ok(Head { stamp, tail: Some(tail), .. }) => (stamp, tail),
        head => return Ok(Salvage { unreadable: head.err().unwrap_or_default(), ..Salvage::default() }),
    };
    let (mut images, mut salvage) = (Images::unbounded(ring.volume), Salvage::default());
    let certain_from = loop {
        let visit = |position, record: Record<'_>| {
            if has_home(superblock, record) {
                images.apply(position, record);
            }
            Ok(())
        };
        let end = Reader::new(&ring, stamp, from).searching_whole_ring().read(visit).await?;
        salvage.unreadable.extend(end.unreadable.into_iter().map(|position| ring.offset(position)));
        match end.beyond {
            Beyond::Nothing => break from,
            Beyond::Unreadable => break u64::MAX,
            Beyond::Damage { resume, .. } => (from, salvage.has_gap) = (resume, true),
        }
    };
    for (addr, image, last_record) in images.into_chains() {
        let Ok(image) = Block::verify(&image.sealed(ring.seal_key), ring.seal_key, addr) else { continue };
        if last_record >= certain_from { &mut salvage.certain } else { &mut salvage.doubtful }.push(image);
    }
    Ok(salvage)
}
