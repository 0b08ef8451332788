//! Emptying the journals, so that every block's home is current before the walk begins.
//!
//! A node that died and was never recovered is no damage: it is recovered here just as the next mount
//! would do it. What a repair does with a journal that cannot be replayed depends on why:
//!
//! - Its head, or a commit that later ones rely on, is lost: it is thrown away whole. Its sound part is of no
//!   use, because the lost part may say that those blocks had since gone to other nodes.
//! - The disk cannot read its end: the commits before that are salvaged.
//! - The disk cannot write one of its blocks: it is kept, and nothing else can be repaired yet.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_cluster::{Exclusive, Fenced, Replay};
use allmend_format::record::Head;
use allmend_format::{SECTOR_BYTES, Slot};
use allmend_journal::{Error as JournalError, discard, replay, replay_offline, salvage, scan};

use crate::volume::Volume;
use crate::{Findings, Problem, Report, Result, Subject};

/// Why the journal of each slot could not be emptied.
type Failures = BTreeMap<Slot, JournalError>;

/// Recovers the dead, and checks the other journals' heads. Returns what a repair has had to leave.
pub(crate) async fn empty_all(
    volume: &Rc<Volume>,
    exclusive: &mut Exclusive,
    repair: bool,
    report: &mut Report,
) -> Result<Findings> {
    let (dead, mut left) = (exclusive.unrecovered(), Findings::default());
    let failures = recover(volume, exclusive, Failures::new()).await?;
    failures.iter().try_for_each(|(slot, error)| note(&mut report.found, *slot, error))?;
    // A salvage looks at the homes, so it comes after all the replays.
    if repair && !failures.is_empty() {
        let failures = recover(volume, exclusive, failures).await?;
        failures.iter().try_for_each(|(slot, error)| note(&mut left, *slot, error))?;
    }

    let unrecovered = exclusive.unrecovered();
    report.replayed = dead.into_iter().filter(|node| !unrecovered.contains(node)).collect();
    let Volume { disk, superblock } = &**volume;
    let table =
        disk.read(superblock.journal_head_offset(Slot(0)), usize::from(superblock.slots) * SECTOR_BYTES);
    for (slot, sector) in superblock.all_slots().zip(table.await?.chunks(SECTOR_BYTES)) {
        let is_closed = Head::decode(sector, superblock.volume, slot).is_some_and(|head| head.tail.is_none());
        if !is_closed && unrecovered.iter().all(|node| node.slot != slot) {
            let closed = close_stray(volume, slot, repair, &mut report.found).await?;
            closed.or_else(|error| note(&mut left, slot, &error))?;
        }
    }
    Ok(left)
}

/// Recovers the dead. The journals in `to_mend` are mended, and the others replayed.
async fn recover(volume: &Rc<Volume>, exclusive: &mut Exclusive, to_mend: Failures) -> Result<Failures> {
    let failures = Rc::new(RefCell::new(Failures::new()));
    let (volume, failed) = (volume.clone(), failures.clone());
    let empty: Replay = Rc::new(move |fenced: Fenced| {
        let (volume, failed, slot) = (volume.clone(), failed.clone(), fenced.node().slot);
        let failure = to_mend.get(&slot).cloned();
        Box::pin(async move {
            let outcome = match failure {
                Some(failure) => mend(&volume, slot, failure).await,
                None => replay(&volume.disk, &volume.superblock, &fenced).await.map(drop),
            };
            let remember = |error: &JournalError| drop(failed.borrow_mut().insert(slot, error.clone()));
            outcome.inspect_err(remember).map_err(|error| error.to_string())
        })
    });
    let outcome = exclusive.recover(empty).await;
    let failures = failures.take();
    // A node may also have been left for a reason that has nothing to do with its journal.
    if exclusive.unrecovered().iter().any(|node| !failures.contains_key(&node.slot)) {
        outcome?;
    }
    Ok(failures)
}

/// Sees to a journal that is not closed although its slot is free. The inner error is why mending it failed.
async fn close_stray(
    volume: &Volume,
    slot: Slot,
    repair: bool,
    found: &mut Findings,
) -> Result<Result<(), JournalError>> {
    let Volume { disk, superblock } = volume;
    let outcome = match repair {
        true => replay_offline(disk, superblock, slot).await.map(drop),
        false => scan(disk, superblock, slot, |_, _| ()).await.map(drop),
    };
    let Err(failure) = outcome else {
        found.note(Problem::Slot, Subject::Slot(slot), "it has no owner, and its journal is open");
        return Ok(Ok(()));
    };
    note(found, slot, &failure)?;
    Ok(if repair { mend(volume, slot, failure).await } else { Ok(()) })
}

/// Closes a journal whose replay has met `failure`, if the journal itself is to blame.
async fn mend(volume: &Volume, slot: Slot, failure: JournalError) -> Result<(), JournalError> {
    let Volume { disk, superblock } = volume;
    match failure {
        JournalError::DamagedHead(_) | JournalError::Damaged { .. } => discard(disk, superblock, slot).await,
        JournalError::UnreadableEnd { .. } => salvage(disk, superblock, slot).await.map(drop),
        _ => Err(failure),
    }
}

/// Notes `error` as damage, or fails with it if it is none.
fn note(findings: &mut Findings, slot: Slot, error: &JournalError) -> Result<()> {
    const LOSS: &str = "changes that only the journal held are lost";
    let detail = match error {
        JournalError::DamagedHead(_) => format!("its journal's head is damaged; {LOSS}"),
        JournalError::Damaged { offset, problem, .. } => {
            format!("its journal is damaged at byte {offset}: {problem}; {LOSS}")
        }
        JournalError::UnreadableEnd { offset, .. } => {
            format!(
                "the disk cannot read its journal's end, from byte {offset}; its last changes may be lost"
            )
        }
        JournalError::UnwritableHome { home, .. } => {
            format!("the disk cannot write block {home}; the journal that holds it is kept until it can")
        }
        _ => return Err(error.clone().into()),
    };
    findings.note(Problem::Slot, Subject::Slot(slot), detail);
    Ok(())
}
