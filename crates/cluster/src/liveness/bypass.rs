//! Changing a slot's control sector, or the view in its place if the disk will not write the sector.
//!
//! A bad sector may take a write now and then, so one recoverer may still go by it while another goes by the bypass. Two
//! rules keep them from both replaying, or from each trusting half a fence:
//!
//! - Whoever finds a tenant fenced in the sector **looks at the view afterwards,** before it acts on that.
//! - Whoever goes by a bypass **reads the sector afterwards,** and respects a slot lock that it finds there.
//!
//! So of a lock in the sector and a bypass, the later one's writer sees the earlier. The tenant heeds both places
//! (see `witness`).

use std::time::Duration;

use allmend_device::{Error as DiskError, Swap};
use allmend_env::{failpoint, reached, sleep, timeout};
use allmend_format::bypass::{BYPASSES_MAX, Bypass, Stage};
use allmend_format::slot::Control;
use allmend_format::view::{Head, Roster};
use allmend_format::{Feature, InSector, NodeId, Sector, Slot};

use crate::liveness::registrant::Registrant;
use crate::sectors::slots::{Reading, read_decoded};
use crate::{Error, Patience, Result};

/// For how long a sector must fail before it is bypassed. A fence through a bypass costs a reset of the disk.
const WRITE_PATIENCE: Duration = Duration::from_secs(2);
const WRITE_PAUSE: Duration = Duration::from_millis(100);

/// A disk that has not been reset within this time is taken to refuse it.
const RESET_MAX: Duration = Duration::from_secs(5);

impl Registrant {
    /// Applies `change` to what holds of `slot` in one atomic step, and returns what is then durable.
    ///
    /// `change` must do nothing to a sector that already has its effect: that is how a write which
    /// landed but seemed to miscompare is recognised.
    pub async fn edit_control(&self, slot: Slot, change: impl Fn(&mut Control)) -> Result<Control> {
        let mut patience = Patience::new(WRITE_PATIENCE);
        loop {
            let roster = self.views.roster();
            let sector = self.control_sector(slot, Reading::Durable).await?;
            let node = sector.node_in(slot);
            if roster.head.bypass_of(slot, &sector).is_some_and(|bypass| bypass.stage != Stage::Over) {
                match self.edit_bypass(node, sector, &change).await? {
                    Some(control) => return Ok(control),
                    None => continue,
                }
            }
            let before = roster.head.control(slot, sector.clone());
            let mut after = before.clone();
            change(&mut after);
            let swap = if after == before { Ok(Swap::Done) } else { self.swap(slot, &sector, &after).await };
            let may_bypass = before.tenant.is_some() && self.features.get().is_active(Feature::SectorBypass);
            match swap {
                Ok(Swap::Done) => {
                    let is_fenced = after.tenant_if(node).is_some_and(|tenant| tenant.fenced);
                    if !is_fenced || !self.finds_bypass(node).await? {
                        return Ok(after);
                    }
                    reached("a control sector was written after it had been bypassed");
                    self.views.refresh().await?;
                }
                Ok(Swap::Miscompare) => reached("a change to a control sector lost a race"),
                Err(error @ DiskError::Medium(_)) if may_bypass => {
                    if !patience.is_spent() {
                        sleep(WRITE_PAUSE).await;
                    } else if !self.begin_bypass(node, after.tenant.is_some()).await? {
                        return Err(error.into());
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn swap(&self, slot: Slot, old: &Control, new: &Control) -> Result<Swap, DiskError> {
        let [old, new] = [old, new].map(|control| control.encode(self.superblock.volume, slot.0));
        failpoint("cluster.control.before_swap").await;
        self.disk.compare_and_write(self.superblock.control_offset(slot), &old, &new).await
    }

    /// Whether the view on the disk has a bypass for `node`. One that is not there yet is later than all that this
    /// registrant has done, so the reading needs no flush.
    async fn finds_bypass(&self, node: NodeId) -> Result<bool> {
        let decode = |sectors: &[Sector]| Head::decode(&sectors[0], self.superblock.volume, 0);
        let (offset, patience) = ([self.superblock.view_offset(0)], self.views.patience.get());
        let head = read_decoded(&self.disk, &offset, Reading::Hint, patience, decode).await?;
        Ok(head.ok_or(Error::DamagedView)?.bypasses.iter().any(|bypass| bypass.node == node))
    }

    /// False if the view has no room for it, or if it `needs_a_fence` that the disk could not prove.
    #[allmend_env::boxed]
    async fn begin_bypass(&self, node: NodeId, needs_a_fence: bool) -> Result<bool> {
        // There is no way back to the sector, which might yet recover, so a disk without resets must not begin.
        if needs_a_fence && timeout(RESET_MAX, self.disk.drain()).await != Ok(Ok(())) {
            return Ok(false);
        }
        let is_listed = |roster: &Roster| roster.head.bypasses.iter().any(|bypass| bypass.node == node);
        let list = |roster: &mut Roster| {
            let has_room =
                roster.head.bypasses.len() < BYPASSES_MAX && roster.head.has_room_for(Stage::FIRST.items());
            if has_room && !is_listed(roster) && roster.state(node).is_some() {
                roster.head.bypasses.push(Bypass { node, stage: Stage::FIRST });
            }
        };
        self.views.refresh().await?;
        if self.views.edit(list).await? {
            reached("a control sector was bypassed");
            tracing::error!(
                "the disk cannot write the control sector of node {node}, so the view takes its place; \
                 that slot is of no further use until `allmend fsck --repair` has moved the sector"
            );
        }
        Ok(is_listed(&self.views.roster()))
    }

    /// Applies `change` to the bypass of `node`, whose `sector` was read after that had begun. `None` if it is gone.
    async fn edit_bypass(
        &self,
        node: NodeId,
        sector: Control,
        change: &impl Fn(&mut Control),
    ) -> Result<Option<Control>> {
        // Even if `change` does nothing, this copies a slot lock from the sector, where a rival may not have seen it.
        let edit = |roster: &mut Roster| {
            for bypass in roster.head.bypasses.iter_mut().filter(|bypass| bypass.node == node) {
                let mut control = bypass.over(sector.clone());
                change(&mut control);
                bypass.stage = Stage::of(&control, node);
            }
        };
        self.views.refresh().await?;
        self.views.edit(edit).await?;
        Ok(self.views.roster().head.bypass_of(node.slot, &sector).map(|bypass| bypass.over(sector)))
    }

    /// Takes out of the view the bypasses of earlier tenants of this registrant's slot, whose sector has recovered.
    pub async fn forget_bypasses(&self, me: NodeId) -> Result<()> {
        let is_needed = |it: &Bypass| it.node.slot != me.slot || it.node.generation >= me.generation;
        self.views.edit(|roster| roster.head.bypasses.retain(is_needed)).await.map(drop)
    }
}
