//! Emptying the journals, so that every block's home is current before the walk begins.
//!
//! A node that died and was never recovered is no damage: it is recovered here just as the next mount
//! would do it. A journal that cannot be replayed is damage, and a repair throws it away whole. Its sound
//! part is of no use, because the lost part may say that those blocks had since gone to other nodes.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_cluster::{Exclusive, Fenced, Replay};
use allmend_format::record::Head;
use allmend_format::{NodeId, SECTOR_BYTES, Slot};
use allmend_iscsi::Error as DiskError;
use allmend_journal::{Error as JournalError, discard, replay, replay_offline, scan};

use crate::volume::Volume;
use crate::{Findings, Problem, Result, Subject};

/// Recovers the dead, checks the other journals' heads, and returns whom it has recovered.
pub(crate) async fn empty_all(
    volume: &Rc<Volume>,
    exclusive: &mut Exclusive,
    repair: bool,
    findings: &mut Findings,
) -> Result<Vec<NodeId>> {
    let mut dead = exclusive.unrecovered();
    let damaged = Rc::new(RefCell::new(Findings::default()));
    let outcome = exclusive.recover(replayer(volume, repair, &damaged)).await;
    let damaged = damaged.take();
    if repair || damaged.is_empty() {
        outcome?;
    }
    findings.absorb(damaged);

    let unrecovered = exclusive.unrecovered();
    dead.retain(|node| !unrecovered.contains(node));
    let Volume { disk, superblock } = &**volume;
    let table =
        disk.read(superblock.journal_head_offset(Slot(0)), usize::from(superblock.slots) * SECTOR_BYTES);
    for (slot, sector) in superblock.all_slots().zip(table.await?.chunks(SECTOR_BYTES)) {
        let is_closed = Head::decode(sector, superblock.volume, slot).is_some_and(|head| head.tail.is_none());
        if !is_closed && unrecovered.iter().all(|node| node.slot != slot) {
            close_stray(volume, slot, repair, findings).await?;
        }
    }
    Ok(dead)
}

fn replayer(volume: &Rc<Volume>, repair: bool, damaged: &Rc<RefCell<Findings>>) -> Replay {
    let (volume, damaged) = (volume.clone(), damaged.clone());
    Rc::new(move |fenced: Fenced| {
        let (volume, damaged, slot) = (volume.clone(), damaged.clone(), fenced.node().slot);
        Box::pin(async move {
            let mut outcome = replay(&volume.disk, &volume.superblock, &fenced).await.map(drop);
            if let Some(damage) = outcome.as_ref().err().and_then(describe_damage) {
                damaged.borrow_mut().note(Problem::Slot, Subject::Slot(slot), damage);
                if repair {
                    outcome = discard(&volume.disk, &volume.superblock, slot).await;
                }
            }
            outcome.map_err(|error| error.to_string())
        })
    })
}

/// Sees to a journal that is not closed although its slot is free.
async fn close_stray(volume: &Volume, slot: Slot, repair: bool, findings: &mut Findings) -> Result<()> {
    let Volume { disk, superblock } = volume;
    let outcome = match repair {
        true => replay_offline(disk, superblock, slot).await.map(drop),
        false => scan(disk, superblock, slot, |_, _| ()).await.map(drop),
    };
    let Err(error) = outcome else {
        findings.note(Problem::Slot, Subject::Slot(slot), "it has no owner, and its journal is open");
        return Ok(());
    };
    findings.note(Problem::Slot, Subject::Slot(slot), describe_damage(&error).ok_or(error)?);
    if repair {
        discard(disk, superblock, slot).await?;
    }
    Ok(())
}

/// Says what is wrong with a journal. `None` if `error` has some other cause than what the journal holds.
fn describe_damage(error: &JournalError) -> Option<String> {
    let what = match error {
        JournalError::DamagedHead(_) => "its journal's head is damaged".to_owned(),
        JournalError::Damaged { offset, problem, .. } => {
            format!("its journal is damaged at byte {offset}: {problem}")
        }
        JournalError::Disk(DiskError::Medium(_)) => "the disk cannot read its journal".to_owned(),
        _ => return None,
    };
    Some(format!("{what}; changes that only the journal held are lost"))
}
