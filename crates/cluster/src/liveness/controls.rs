//! Reading control sectors as a registrant: with its patience, and with what its view adds to them.

use std::collections::BTreeSet;
use std::time::Duration;

use allmend_format::slot::{Control, ReservationKey};
use allmend_format::{NodeId, Slot};

use crate::liveness::registrant::Registrant;
use crate::sectors::slots::{Reading, read_all, read_one, with_bypasses};
use crate::{Error, Result};

impl Registrant {
    /// The control sector of `slot`, with whatever a bypass adds to it.
    pub async fn control(&self, slot: Slot, how: Reading) -> Result<Control> {
        let roster = self.views.roster();
        Ok(roster.head.control(slot, self.control_sector(slot, how).await?))
    }

    /// The sector alone.
    pub async fn control_sector(&self, slot: Slot, how: Reading) -> Result<Control> {
        read_one(&self.disk, &self.superblock, slot, how, self.views.patience.get())
            .await?
            .ok_or(Error::DamagedControl(slot))
    }

    async fn read_controls(&self, patience: Duration) -> Result<Vec<(Slot, Option<Control>)>> {
        let roster = self.views.roster();
        Ok(with_bypasses(&roster, read_all(&self.disk, &self.superblock, patience).await?))
    }

    /// The control sectors that are sound and can be read just now, as a hint.
    pub async fn controls(&self) -> Result<Vec<(Slot, Control)>> {
        let all = self.read_controls(Duration::ZERO).await?;
        Ok(all.into_iter().filter_map(|(slot, control)| Some((slot, control?))).collect())
    }

    /// Every control sector, for a caller that must overlook no tenant.
    pub async fn all_controls(&self) -> Result<Vec<(Slot, Control)>> {
        let all = self.read_controls(self.views.patience.get()).await?.into_iter();
        all.map(|(slot, control)| Ok((slot, control.ok_or(Error::DamagedControl(slot))?))).collect()
    }

    /// Like [`Self::controls`], but fails if one of them contradicts the view. A write to one of the two
    /// has then been lost.
    pub async fn agreed_controls(&self) -> Result<Vec<(Slot, Control)>> {
        let roster = self.views.roster();
        let controls = self.controls().await?;
        match controls.iter().find(|(slot, control)| roster.entries[usize::from(slot.0)].contradicts(control))
        {
            Some((slot, _)) => Err(Error::DamagedControl(*slot)),
            None => Ok(controls),
        }
    }
}

/// Leaves out this node's key, the sentinel, and every key that a slot names. Those in slots must be left
/// to a recovery, which needs the proof that only its own fence gives.
pub(crate) async fn without_the_known(
    me: &Registrant,
    mut keys: Vec<ReservationKey>,
) -> Result<Vec<ReservationKey>> {
    if !keys.is_empty() {
        let mut known = BTreeSet::from([me.key, me.views.roster().head.sentinel]);
        let controls = me.controls().await?;
        // A member whose slot cannot be read may have any of the keys.
        let is_read = |member: NodeId| controls.iter().any(|(slot, _)| *slot == member.slot);
        if !me.views.roster().members().all(|(member, _)| is_read(member)) {
            return Ok(Vec::new());
        }
        for tenant in controls.into_iter().filter_map(|(_, control)| control.tenant) {
            known.insert(tenant.key);
            known.extend(tenant.recoverer.map(|recoverer| recoverer.key));
        }
        keys.retain(|key| !known.contains(key));
    }
    Ok(keys)
}
