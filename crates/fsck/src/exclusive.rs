//! Getting the volume to ourselves, even if the sectors that say who has it are damaged.

use allmend_cluster::{Error as ClusterError, Exclusive, Mended, damaged_slots};
use allmend_device::Disk;
use allmend_format::Superblock;

use crate::{Findings, Problem, Result, Subject};

/// Takes the volume. Without `repair`, `None` if damage hides whether a node has it mounted.
pub(crate) async fn take(
    disk: &Disk,
    superblock: &Superblock,
    repair: bool,
    findings: &mut Findings,
) -> Result<Option<Exclusive>> {
    if repair {
        let exclusive = Exclusive::take_and_mend(disk, superblock).await?;
        for mended in exclusive.mended() {
            let (subject, detail) = match *mended {
                Mended::Control(slot) => (Subject::Slot(slot), "its control sector had to be rebuilt"),
                Mended::View => (Subject::Volume, "the list of members had to be rebuilt"),
            };
            findings.note(Problem::Slot, subject, detail);
        }
        return Ok(Some(exclusive));
    }
    let damaged = damaged_slots(disk, superblock).await?;
    for slot in &damaged {
        findings.note(Problem::Slot, Subject::Slot(*slot), "its control sector is damaged");
    }
    if !damaged.is_empty() {
        return Ok(None);
    }
    match Exclusive::take(disk, superblock).await {
        Err(ClusterError::DamagedView) => {
            findings.note(Problem::Slot, Subject::Volume, "the list of members is damaged");
            Ok(None)
        }
        Err(ClusterError::DamagedControl(slot)) => {
            findings.note(
                Problem::Slot,
                Subject::Slot(slot),
                "its control sector contradicts the list of members",
            );
            Ok(None)
        }
        exclusive => Ok(Some(exclusive?)),
    }
}
