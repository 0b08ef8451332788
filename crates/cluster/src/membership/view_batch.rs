//! Writing the view for a crowd: one node records the comings and goings of all.
//!
//! When a whole farm starts, hundreds of nodes want to change the view at once, and all but one of each
//! round lose the race. But what they want to write is on the disk already, in the control sectors, which
//! the view only follows. So a node that keeps losing reads those and writes everybody's change, and most
//! of the others find theirs made.
//!
//! Each such change states something that stays true: a node has had the slot, was fenced, or is gone. So
//! it does no harm however old the reading is.

use std::time::Duration;

use allmend_env::{random, reached, timeout};
use allmend_format::slot::Control;
use allmend_format::view::{Roster, State};
use allmend_format::{Slot, Traits};

use crate::Result;
use crate::detection::clerk::RACERS_MAX;
use crate::liveness::registrant::Registrant;
use crate::sectors::slots;

/// A node that loses this many races in a row is taken to be in a crowd.
const LONE_ATTEMPTS: u32 = 3;

/// It then waits for up to this long for each slot of the volume, so that only a few of the crowd read the
/// control sectors before one of them has served the rest.
const WAIT_PER_SLOT: Duration = Duration::from_micros(500);

/// A view that is younger than this is taken for a sign of a crowd.
const FRESH: Duration = Duration::from_millis(500);

impl Registrant {
    /// Applies `change` to the view, as `ViewStore::edit` does. The change must only repeat what a control
    /// sector durably says, so that another node may make it instead.
    pub async fn record_in_view(&self, change: impl Fn(&mut Roster)) -> Result<()> {
        if self.views.try_edit(LONE_ATTEMPTS, &change).await?.is_some() {
            return Ok(());
        }
        self.record_with_the_crowd(change).await
    }

    /// The same, for a change that no other node waits for. In a large cluster whose view has only just changed, it does
    /// not even try alone. Nodes that come one after another would each win, and every view is work for every member.
    pub async fn record_without_haste(&self, change: impl Fn(&mut Roster)) -> Result<()> {
        match self.views.view().members.len() > RACERS_MAX && self.views.installed_at().elapsed() < FRESH {
            true => self.record_with_the_crowd(change).await,
            false => self.record_in_view(change).await,
        }
    }

    async fn record_with_the_crowd(&self, change: impl Fn(&mut Roster)) -> Result<()> {
        let is_recorded = |roster: &Roster| {
            let mut changed = roster.clone();
            change(&mut changed);
            changed == *roster
        };
        let wait_max = WAIT_PER_SLOT * self.superblock.open_slots.into();
        let wait = wait_max.mul_f64((random() % 1024) as f64 / 1024.0);
        if timeout(wait, self.views.wait_for(is_recorded)).await.is_err() {
            self.views.refresh().await?;
        }
        if is_recorded(&self.views.roster()) {
            reached("another node made a change of view for this one");
            return Ok(());
        }
        let controls = slots::read_durably(&self.disk, &self.superblock).await?;
        // Where versions are mixed, each node must find out for itself whether it may join.
        let tenants = controls.iter().filter_map(|(_, control)| control.tenant.as_ref());
        let protocols: Vec<_> =
            tenants.filter(|tenant| !tenant.fenced).map(|tenant| tenant.protocols).collect();
        let may_admit = protocols.windows(2).all(|pair| pair[0] == pair[1]);
        let for_all = |roster: &mut Roster| {
            if !is_recorded(roster) {
                controls.iter().for_each(|(slot, control)| follow(roster, *slot, control, may_admit));
                change(roster);
            }
        };
        self.views.edit(for_all).await.map(drop)
    }
}

/// Brings the entry of `slot` up to what its control sector once said.
fn follow(roster: &mut Roster, slot: Slot, control: &Control, may_admit: bool) {
    let node = control.node_in(slot);
    let entry = &mut roster.entries[usize::from(slot.0)];
    if entry.generation < node.generation && entry.state != State::Absent {
        entry.pass_on(node.generation, State::Absent, Traits::default());
    }
    match &control.tenant {
        Some(tenant) if tenant.fenced => roster.distrust(node),
        Some(_) if may_admit => roster.admit(node, control.traits),
        _ => {}
    }
}
