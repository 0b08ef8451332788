//! The trials of a disk, made on each LUN.

use std::net::IpAddr;

use allmend_device::{Decoy, Disk, Doubt, Finding, Login, OtherMachine, Result, Trials, Verdict};
use async_trait::async_trait;

use crate::{Luns, all};

/// An ISID has 48 bits. Above those a decoy says on which LUN it is, so that on the first it is as earlier releases know it.
const LUN_SHIFT: u32 = 48;

/// Asks another machine about a decoy on one LUN.
struct OnLun<'a>(usize, &'a dyn OtherMachine);

#[async_trait(?Send)]
impl OtherMachine for OnLun<'_> {
    async fn log_in_as(&self, decoy: &Decoy) -> Login {
        self.1.log_in_as(&Decoy { isid: decoy.isid | (self.0 as u64) << LUN_SHIFT, ..decoy.clone() }).await
    }
}

#[async_trait(?Send)]
impl OtherMachine for Luns {
    async fn log_in_as(&self, decoy: &Decoy) -> Login {
        let Some(member) = self.members().get((decoy.isid >> LUN_SHIFT) as usize).cloned() else {
            return Login::NotTried;
        };
        member.disk.log_in_as(&Decoy { isid: decoy.isid % (1 << LUN_SHIFT), ..decoy.clone() }).await
    }
}

impl Luns {
    /// What `trial` finds on each LUN. If there are several, a finding names its own.
    async fn try_each(
        &self,
        trial: impl AsyncFn(usize, &Disk) -> Result<Vec<Finding>>,
    ) -> Result<Vec<Finding>> {
        let members = self.members();
        let mut findings = all(members.iter().map(|member| trial(member.index, &member.disk))).await?;
        for (member, findings) in members.iter().zip(&mut findings).filter(|_| members.len() > 1) {
            for finding in findings {
                if let Verdict::Unmet(why) | Verdict::Unknown(why) = &mut finding.verdict {
                    *why = format!("That is LUN {} ({}). {why}", member.index, member.disk.url());
                }
            }
        }
        Ok(findings.concat())
    }
}

#[async_trait(?Send)]
impl Trials for Luns {
    async fn examine_settings(&self) -> Result<Vec<Finding>> {
        self.try_each(async |_, lun| lun.examine_settings().await).await
    }

    async fn try_beside_nodes(&self, other: &dyn OtherMachine, is_alone: bool) -> Result<Vec<Finding>> {
        self.try_each(async |index, lun| lun.try_beside_nodes(&OnLun(index, other), is_alone).await).await
    }

    /// Nodes coordinate through the first.
    async fn try_swaps(&self, scratch_offset: u64, has_rival_out_of_turn: bool) -> Result<Finding> {
        self.first().try_swaps(scratch_offset, has_rival_out_of_turn).await
    }

    async fn try_second_address(&self, source: IpAddr) -> Result<Finding> {
        let mut findings =
            self.try_each(async |_, lun| Ok(vec![lun.try_second_address(source).await?])).await?;
        let worst = findings.iter().position(|finding| finding.verdict != Verdict::Met);
        Ok(findings.swap_remove(worst.unwrap_or(0)))
    }

    async fn try_fence(&self, victim_key: u64, doubt: Doubt) -> Result<Vec<Finding>> {
        self.try_each(async |_, lun| lun.try_fence(victim_key, doubt).await).await
    }

    async fn count_free_registrations(&self, key: u64, most: usize) -> Result<usize> {
        let counts = all(self.members().iter().map(|it| it.disk.count_free_registrations(key, most))).await?;
        Ok(counts.into_iter().min().unwrap_or(most))
    }
}
