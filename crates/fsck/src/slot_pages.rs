//! Checking a slot's ledger and counters while its tenant may be at work.
//!
//! No lock covers these pages. One may be torn or missing at home, but only while the slot's journal holds it. So a page
//! is damaged if it is bad both before and after a reading of the journal that does not find it there.

use std::collections::{BTreeMap, BTreeSet};

use allmend_format::record::Record;
use allmend_format::{BlockAddr, BlockKind, Slot};
use allmend_journal::scan;

use crate::volume::{Fault, Volume, expect};
use crate::{Findings, Problem, Result, Subject};

/// `None` if a page is bad, and a checkpoint or a replay may yet write it.
pub(crate) async fn check(volume: &Volume, slot: Slot, counters: &[BlockAddr]) -> Result<Option<Findings>> {
    let (before, mut findings) = (bad_pages(volume, slot, counters).await?, Findings::default());
    if before.is_empty() {
        return Ok(Some(findings));
    }
    let mut journaled = BTreeSet::new();
    let scanned = scan(volume.disk.raw(), &volume.superblock, slot, |_, record| {
        if let Record::Image { addr, .. } = record {
            journaled.insert(addr);
        }
    });
    match scanned.await {
        Ok(_) => {}
        Err(allmend_journal::Error::Disk(error)) => return Err(error.into()),
        // Its tenant may have written over what was being read.
        Err(_) => return Ok(None),
    }
    let after = bad_pages(volume, slot, counters).await?;
    for (addr, (what, fault)) in &after {
        if before.contains_key(addr) && !journaled.contains(addr) {
            findings.note(
                Problem::BadBlock,
                Subject::Slot(slot),
                format_args!("page {addr} of its {what}: {fault}"),
            );
        }
    }
    Ok((after.is_empty() || !findings.is_empty()).then_some(findings))
}

async fn bad_pages(
    volume: &Volume,
    slot: Slot,
    counters: &[BlockAddr],
) -> Result<BTreeMap<BlockAddr, (&'static str, Fault)>> {
    let superblock = &volume.superblock;
    let mut pages =
        Vec::from_iter(counters.iter().map(|addr| (*addr, BlockKind::Counters, "quota counters")));
    if slot.0 < superblock.open_slots {
        let head = expect(volume.fetch_one(superblock.ledger_page(slot, 0)).await?, BlockKind::Ledger, slot);
        let further = head.map_or(0, |head| head.ledger().summary.further_pages.get());
        let ledger =
            (0..=further.min(superblock.ledger_pages - 1)).map(|page| superblock.ledger_page(slot, page));
        pages.extend(ledger.map(|addr| (addr, BlockKind::Ledger, "ledger")));
    }
    let fetched = volume.fetch(pages.iter().map(|(addr, ..)| *addr)).await?;
    let judge = |((addr, kind, what), fetched)| Some((addr, (what, expect(fetched, kind, slot).err()?)));
    Ok(pages.into_iter().zip(fetched).filter_map(judge).collect())
}
