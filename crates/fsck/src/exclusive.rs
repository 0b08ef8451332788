//! Getting the volume to ourselves, even if the sectors that say who has it are damaged.

use allmend_cluster::{Error as ClusterError, Exclusive, Mended, Mending, damaged_slots};

use crate::volume::Volume;
use crate::{Findings, Options, Problem, Result, Subject, mark, moving, superblock};

/// Takes the volume. Unless in a repair, `None` if damage hides whether a node has it mounted.
pub(crate) async fn take(
    volume: &mut Volume,
    options: &Options,
    findings: &mut Findings,
) -> Result<Option<Exclusive>> {
    let (disk, superblock) = (&volume.disk.raw().clone(), &volume.superblock.clone());
    if options.repair {
        let mut mending = Mending::begin(disk, superblock).await?;
        let planned = mending.plan();
        if !planned.is_empty() {
            planned.iter().for_each(|mended| note(findings, *mended));
            if let Err(error) = keep_mounts_out(volume, options, findings, &mut mending).await {
                disk.unregister().await?;
                return Err(error);
            }
            mending.fence(superblock).await?;
            mending.plan().into_iter().filter(|it| !planned.contains(it)).for_each(|it| note(findings, it));
            // A write of the superblock that a node had in flight may have landed on the mark.
            superblock::check_unchanged(disk, &volume.unreadable, superblock).await?;
            mark::before_changing(volume, options, findings).await?;
            moving::blank(volume, &mending.bad_sectors(superblock).await?).await?;
        }
        return Ok(Some(mending.finish(&volume.superblock).await?));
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
        Err(ClusterError::Unreadable(sector)) => {
            let detail =
                format_args!("the disk cannot read sector {sector}, through which the nodes coordinate");
            findings.note(Problem::Slot, Subject::Volume, detail);
            Ok(None)
        }
        Err(ClusterError::Disk(error @ allmend_device::Error::Medium(_))) => {
            let detail =
                format_args!("a sector through which the nodes coordinate cannot be written: {error}");
            findings.note(Problem::Slot, Subject::Volume, detail);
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

fn note(findings: &mut Findings, mended: Mended) {
    let (subject, detail) = match mended {
        Mended::Control(slot) => (Subject::Slot(slot), "its control sector had to be rebuilt"),
        Mended::View => (Subject::Volume, "the list of members had to be rebuilt"),
    };
    findings.note(Problem::Slot, subject, detail);
}

/// Sets the repair's mark, unless a node has mounted meanwhile. A mount claims its slot and then looks for the mark,
/// and this does the reverse, so one of the two sees the other.
async fn keep_mounts_out(
    volume: &Volume,
    options: &Options,
    findings: &mut Findings,
    mending: &mut Mending,
) -> Result<()> {
    let (disk, superblock) = (volume.disk.raw(), &volume.superblock);
    // This can take any time, so it comes before the last look at the superblock.
    mark::announce(volume, options, findings)?;
    mending.refuse_if_mounted(superblock).await?;
    let was_marked = superblock::check_unchanged(disk, &volume.unreadable, superblock).await?;
    mark::set(volume).await?;
    let refusal = mending.refuse_if_mounted(superblock).await;
    if refusal.is_err() && !was_marked {
        superblock::check_unchanged(disk, &volume.unreadable, superblock).await?;
        mark::clear(volume).await?;
    }
    Ok(refusal?)
}
