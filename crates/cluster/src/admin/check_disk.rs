//! Whether a disk is fit for a volume. `mkfs` refuses one that is not, and so does a mount (see `mount_trials`).

use allmend_device::{Disk, Doubt, Finding, Verdict};

use crate::admin::mkfs::reserve;
use crate::liveness::registrant::withdraw;
use crate::liveness::trial_keys;
use crate::{Error, Result};

/// How many registrations a disk has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// Those that it has, and those that it took besides.
    pub registrations: usize,
    /// Whether it refused one more. Otherwise no more were tried.
    pub is_limit: bool,
    /// How many a node takes.
    pub per_node: usize,
}

impl Room {
    /// The sentinel takes as much as a node. So does a tool, or a node that is back before it has been fenced.
    const SPARE_NODES: usize = 2;

    /// How many nodes can be mounted, with room to spare.
    pub fn nodes(self) -> usize {
        (self.registrations / self.per_node).saturating_sub(Self::SPARE_NODES)
    }
}

/// What the disk says of itself. It only reads, and the volume may be mounted.
#[allmend_env::boxed]
pub async fn read_claims(disk: &Disk) -> Result<Vec<Finding>> {
    let has = disk.capabilities().await?;
    let finding = |(has, need)| Finding { need, verdict: Verdict::of(has, "Use a target that has it") };
    let claims = [
        (has.all_registrants, "the write-exclusive, all-registrants persistent reservation"),
        (has.aptpl, "reservations that last through a loss of power (APTPL)"),
        (has.compare_and_write, "COMPARE AND WRITE"),
    ];
    Ok(claims.map(finding).into_iter().chain(disk.examine_settings().await?).collect())
}

/// Fences a made-up node, and sees whether there is room for so many `nodes`. It leaves every sector, the keys and the
/// reservation as they were. Nobody may be using the disk.
#[allmend_env::boxed]
pub async fn run_trials(disk: &Disk, nodes: usize) -> Result<(Vec<Finding>, Option<Room>)> {
    // A reservation that we took would last for as long as those keys do.
    let left = trial_keys::registered(disk).await?;
    let is_foreign = |key: &u64| left.iter().all(|it| it.0 != *key);
    if !disk.is_reserved().await? && disk.read_keys().await?.iter().any(is_foreign) {
        return Err(Error::RegisteredByOthers);
    }
    let key = trial_keys::draw();
    trial_keys::register_over_them(disk, key).await?;
    let trials = async {
        reserve(disk).await?;
        trial_keys::remove(disk).await?;
        let findings = disk.try_fence(trial_keys::draw().0, Doubt::Everything).await?;
        // Without a preemption, nothing could remove so many registrations again.
        if refuse_if_unmet(&findings).is_err() {
            return Ok((findings, None));
        }
        let keys = disk.read_keys().await?;
        let per_node = keys.iter().filter(|listed| **listed == key.0).count().max(1);
        let wanted = ((nodes + Room::SPARE_NODES) * per_node).saturating_sub(keys.len());
        let room = match disk.count_free_registrations(trial_keys::draw().0, wanted).await {
            Ok(free) => Some(Room { registrations: keys.len() + free, is_limit: free < wanted, per_node }),
            Err(allmend_device::Error::Rejected(_)) => None,
            Err(error) => return Err(error.into()),
        };
        Ok((findings, room))
    };
    match trials.await {
        Ok(outcome) => Ok(disk.unregister().await.map(|()| outcome)?),
        Err(error) => Err(withdraw(disk, error).await),
    }
}

/// Fails, saying what is missing, unless the disk claims all that fencing and the slots need.
#[allmend_env::boxed]
pub async fn check_can_fence(disk: &Disk) -> Result<()> {
    refuse_if_unmet(&read_claims(disk).await?)
}

/// Fails, saying what is missing, unless a made-up node can be fenced. The caller has the reservation, and has found
/// nobody else alive on the disk.
#[allmend_env::boxed]
pub async fn prove_can_fence(disk: &Disk) -> Result<()> {
    trial_keys::remove(disk).await?;
    conclude(&disk.try_fence(trial_keys::draw().0, Doubt::WhatCanVary).await?)
}

/// Logs what trials have left open, and fails if the disk lacks something.
pub(crate) fn conclude(findings: &[Finding]) -> Result<()> {
    for Finding { need, verdict } in findings {
        if let Verdict::Unknown(why) = verdict {
            tracing::warn!("cannot tell whether the disk has {need}. {why}");
        }
    }
    refuse_if_unmet(findings)
}

fn refuse_if_unmet(findings: &[Finding]) -> Result<()> {
    findings.iter().try_for_each(|Finding { need, verdict }| match verdict {
        Verdict::Unmet(why) => Err(Error::CannotFence { need, why: why.clone() }),
        Verdict::Met | Verdict::Unknown(_) => Ok(()),
    })
}
