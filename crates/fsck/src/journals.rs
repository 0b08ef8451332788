//! Emptying the journals, so that every block's home is current before the walk begins.
//!
//! A node that died and was never recovered is no damage: it is recovered here just as the next mount
//! would do it. What a repair does with a journal that cannot be replayed depends on why:
//!
//! - It has lost a commit, or may have: the rest is salvaged (see `salvage`).
//! - It has lost both copies of its head: it is thrown away, since nothing says where it begins.
//! - The disk cannot write one of its blocks, and there is no spare: it is kept, and nothing else can be
//!   repaired yet.
//!
//! What the disk merely cannot read counts as lost only if the administrator says so (see `unreadable`).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_cluster::{Exclusive, Fenced, Replay};
use allmend_device::{Disk, Error as DiskError};
use allmend_format::record::Head;
use allmend_format::{SECTOR_BYTES, Slot, Superblock};
use allmend_journal::{Error as JournalError, discard, replay, replay_offline, scan, unmap_if_closed};
use futures::future::try_join_all;

use crate::volume::Volume;
use crate::{Error, Findings, Options, Problem, Report, Result, Subject, repair, salvage};

/// Why the journal of each slot could not be emptied.
type Failures = BTreeMap<Slot, JournalError>;

/// Recovers the dead, and checks the other journals' heads. Returns what a repair has had to leave.
pub(crate) async fn empty_all(
    volume: &Volume,
    exclusive: &mut Exclusive,
    was_unfinished: bool,
    options: &Options,
    report: &mut Report,
) -> Result<Findings> {
    let (disk, superblock) = (volume.disk.raw(), &volume.superblock);
    let (dead, mut left) = (exclusive.unrecovered(), Findings::default());
    let mut failures = recover_making_room(volume, exclusive).await?;
    for slot in unclosed(&volume.afresh()).await? {
        if !failures.contains_key(&slot) {
            let failure = close_stray(disk, superblock, slot, options.repair, &mut report.found).await.err();
            failures.extend(failure.map(|failure| (slot, failure)));
        }
    }
    failures.iter().try_for_each(|(slot, error)| note(&mut report.found, *slot, error))?;

    if options.repair && !failures.is_empty() {
        let is_kept = |error: &JournalError| matches!(error, JournalError::UnwritableHome { .. });
        let mut kept = failures.iter().filter(|(_, error)| is_kept(error));
        kept.try_for_each(|(slot, error)| note(&mut left, *slot, error))?;
        // A salvage looks at the homes, so it must wait for every replay.
        if left.is_empty() {
            // A slot is freed only once its journal is closed, so the head of a free one says nothing more. But a
            // repair frees a slot that it rebuilds from nothing, and that may have been an earlier run.
            let may_be_rebuilt = was_unfinished || !exclusive.mended().is_empty();
            let was_free = |slot| dead.iter().all(|node| node.slot != slot) && !may_be_rebuilt;
            let may_hold_commits =
                |slot: &Slot| !(failures[slot] == JournalError::DamagedHead(*slot) && was_free(*slot));
            let slots = Vec::from_iter(failures.keys().copied().filter(may_hold_commits));
            let mut save = async || {
                salvage::write_what_is_safe(&volume.afresh(), &slots, options, &mut report.found).await
            };
            match save().await {
                Err(Error::Disk(DiskError::NoSpace)) => {
                    repair::take_from_journals(volume).await?;
                    save().await?;
                }
                saved => saved?,
            }
            volume.unreadable.check()?;
            for slot in failures.into_keys() {
                discard(disk, superblock, slot).await?;
            }
            let failures = recover(disk, superblock, exclusive).await?;
            failures.iter().try_for_each(|(slot, error)| note(&mut left, *slot, error))?;
        }
    }
    let unrecovered = exclusive.unrecovered();
    report.replayed = dead.into_iter().filter(|node| !unrecovered.contains(node)).collect();
    Ok(left)
}

/// Like [`recover`]. A replay that finds a thin disk full gets the storage of the closed journals, since no node is
/// there to share its reserve.
async fn recover_making_room(volume: &Volume, exclusive: &mut Exclusive) -> Result<Failures> {
    let (disk, superblock) = (volume.disk.raw(), &volume.superblock);
    let mut untouched = Vec::from_iter(superblock.all_slots());
    loop {
        let failures = recover(disk, superblock, exclusive).await?;
        if !failures.values().any(|error| *error == JournalError::Disk(DiskError::NoSpace)) {
            return Ok(failures);
        }
        let volume = volume.afresh();
        let open = unclosed(&volume).await?;
        let closed = Vec::from_iter(
            untouched.extract_if(.., |slot| !open.contains(slot) && !failures.contains_key(slot)),
        );
        if closed.is_empty() {
            return Ok(failures);
        }
        for slot in closed {
            unmap_if_closed(disk, superblock, slot).await?;
        }
    }
}

/// Recovers the dead, as far as their journals can be replayed.
async fn recover(disk: &Disk, superblock: &Superblock, exclusive: &mut Exclusive) -> Result<Failures> {
    let failures = Rc::new(RefCell::new(Failures::new()));
    let (disk, superblock, failed) = (disk.clone(), superblock.clone(), failures.clone());
    let empty: Replay = Rc::new(move |fenced: Fenced| {
        let (disk, superblock, failed) = (disk.clone(), superblock.clone(), failed.clone());
        Box::pin(async move {
            let outcome = replay(&disk, &superblock, &fenced).await.map(drop);
            let slot = fenced.node().slot;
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

/// The slots whose heads do not say that their journals are closed.
async fn unclosed(volume: &Volume) -> Result<Vec<Slot>> {
    let superblock = &volume.superblock;
    let unless_closed = async |slot| {
        let decode = |bytes: &[u8]| Head::decode(bytes, superblock.volume, slot);
        let read = volume.read(superblock.journal_head_offset(slot), SECTOR_BYTES, |it| decode(it).is_some());
        Result::<_>::Ok(decode(&read.await?.bytes).is_none_or(|head| head.tail.is_some()).then_some(slot))
    };
    Ok(try_join_all(superblock.all_slots().map(unless_closed)).await?.into_iter().flatten().collect())
}

/// Sees to a journal that is not closed although its slot is free.
async fn close_stray(
    disk: &Disk,
    superblock: &Superblock,
    slot: Slot,
    repair: bool,
    found: &mut Findings,
) -> Result<(), JournalError> {
    if repair {
        replay_offline(disk, superblock, slot).await?;
        discard(disk, superblock, slot).await?;
    } else {
        scan(disk, superblock, slot, |_, _| ()).await?;
    }
    found.note(
        Problem::Slot,
        Subject::Slot(slot),
        "it has no owner, and its journal's head is open or damaged",
    );
    Ok(())
}

/// Notes `error` as damage, or fails with it if it is none.
fn note(findings: &mut Findings, slot: Slot, error: &JournalError) -> Result<()> {
    let detail = match error {
        JournalError::DamagedHead(_) => {
            "its journal's head is damaged, and so is the copy; changes that only the journal held are lost"
                .into()
        }
        JournalError::Damaged { offset, problem, .. } => {
            format!("its journal is damaged at byte {offset}: {problem}; the changes that lay there are lost")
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
