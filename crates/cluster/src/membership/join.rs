//! Becoming a member, and ceasing to be one.
//!
//! A node registers a key, claims a slot, beats in it, and enters the view. It leaves in the
//! opposite order, except that the slot is freed before the view says so, just as in a recovery.
//! Whichever step it dies after, `watch` or `strays` finds what it left.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;

use allmend_env::{failpoint, random, reached, sleep};
use allmend_format::slot::{Control, Fencers, Tenant, Writer};
use allmend_format::view::State;
use allmend_format::{NodeId, Protocols, Slot, Traits};
use futures::future::join_all;

use crate::detection::unwatched::find_dead;
use crate::liveness::registrant::Registrant;
use crate::liveness::silence::Silence;
use crate::liveness::witness;
use crate::recovery::abandoned::clear_if_abandoned;
use crate::recovery::{Recovered, recover};
use crate::sectors::ledgers;
use crate::sectors::slots::Reading;
use crate::{Error, Replay, Result};

/// Gives a slot to a registrant that listens on `address`, and writes its first heartbeat there. Returns also the traits of
/// the slot's last tenant.
pub(crate) async fn take_slot(
    me: &Rc<Registrant>,
    address: SocketAddr,
    protocols: Protocols,
    traits: Traits,
    needs_ledger: bool,
    replay: &Replay,
) -> Result<(NodeId, Traits)> {
    clear_if_abandoned(me).await?;
    me.disk.rely_on_reservation();
    if !me.disk.is_reserved().await? {
        return Err(Error::NoReservation);
    }
    let head = me.views.roster().head.clone();
    // A tool that has taken the reservation again still writes under the sentinel's key.
    if head.exclusive.is_none() {
        me.disk.anchor_reservation(head.sentinel.0).await?;
    }
    let claim = Claim {
        me,
        address,
        protocols,
        traits,
        replay,
        unwritable: RefCell::default(),
        minds_ledgers: needs_ledger.into(),
    };
    let controls = claim.only_open(me.agreed_controls().await?);
    let node = claim.find_slot(controls.clone()).await?;
    Ok((
        node,
        controls.iter().find(|(slot, _)| *slot == node.slot).map(|(_, it)| it.traits).unwrap_or_default(),
    ))
}

/// Fails if a live node has no version of the protocol in common with this one. Once in the view, the two
/// would take each other for cut off, and the older might be the one to be fenced.
pub(crate) async fn check_protocols(
    me: &Registrant,
    ours: Protocols,
    controls: &[(Slot, Control)],
) -> Result<()> {
    for (slot, control) in controls {
        let node = control.node_in(*slot);
        let Some(tenant) = control.tenant.as_ref().filter(|tenant| !tenant.fenced) else { continue };
        if ours.agree(tenant.protocols).is_none()
            && find_dead(me, Writer { key: tenant.key, node: Some(node) }, None).await?.is_none()
        {
            return Err(Error::Protocol { node, theirs: tenant.protocols, ours });
        }
    }
    Ok(())
}

/// Whether the last end in this slot was the death of a node whose `traits` say that it rejoins. One that has stated nothing
/// is taken to be like this one, which `rejoins` or does not.
pub(crate) fn may_await_successor(control: &Control, traits: Traits, rejoins: bool) -> bool {
    let has_died = control.tenant.as_ref().is_some_and(|tenant| tenant.fenced)
        || control
            .last_recovery
            .as_ref()
            .is_some_and(|it| it.generation.wrapping_add(1) == control.generation);
    has_died && (traits.rejoins() || traits == Traits::default() && rejoins)
}

/// Takes a registrant that has just become `node` into the view.
pub(crate) async fn enter_view(me: &Registrant, node: NodeId, traits: Traits) -> Result<()> {
    failpoint("cluster.join.before_view").await;
    while me.views.roster().state(node) == Some(State::Absent) {
        clear_if_abandoned(me).await?;
        me.record_without_haste(|roster| me.admit_self(roster, node, traits)).await?;
    }
    me.forget_bypasses(node).await?;
    me.renew_lease();
    failpoint("cluster.join.after_view").await;
    Ok(())
}

/// Gives up the slot, if any, and the key. The journal is empty and no lock is held.
pub(crate) async fn leave(me: &Registrant) -> Result<()> {
    me.lease.end_for_good();
    give_up_slot(me).await?;
    failpoint("cluster.leave.before_unregister").await;
    me.unregister().await
}

async fn give_up_slot(me: &Registrant) -> Result<()> {
    if let Some(node) = me.node.take() {
        // A heartbeat still in flight must not land on the next tenant's.
        drop(me.last_heartbeat.lock().await);
        failpoint("cluster.leave.before_free").await;
        me.tenancy.take();
        me.heartbeat_witness.take();
        me.drain_mark.take();
        let free = |control: &mut Control| {
            if control.tenant_if(node).is_some() {
                control.generation += 1;
                control.tenant = None;
            }
        };
        me.edit_control(node.slot, free).await?;
        failpoint("cluster.leave.before_view").await;
        me.record_without_haste(|roster| roster.remove(node)).await?;
    }
    Ok(())
}

/// A joining node's search for a slot.
struct Claim<'a> {
    me: &'a Rc<Registrant>,
    address: SocketAddr,
    protocols: Protocols,
    traits: Traits,
    replay: &'a Replay,
    /// The slots whose control or heartbeat sectors could not be written, and the disk's errors.
    unwritable: RefCell<BTreeMap<Slot, Error>>,
    /// Whether a slot whose ledger looks damaged counts among those. It is taken once no other is left.
    minds_ledgers: Cell<bool>,
}

impl Claim<'_> {
    /// Claims the slot that this name had, or else a free one, or else that of a dead node.
    async fn find_slot(&self, mut controls: Vec<(Slot, Control)>) -> Result<NodeId> {
        // A node that cannot stay must not claim a slot even briefly, or it would turn away others that join.
        check_protocols(self.me, self.protocols, &controls).await?;
        if !self.me.name.is_empty() {
            let own = || controls.iter().filter(|(_, control)| self.me.names().any(|it| *it == control.name));
            if let Some(node) = self.take_from_the_dead(own()).await? {
                return Ok(node);
            }
            for (slot, _) in own().filter(|(_, control)| control.tenant.is_none()) {
                if let Some(node) = self.claim(*slot).await? {
                    return Ok(node);
                }
            }
            if let Some((slot, control)) = own().find(|(_, control)| control.tenant.is_some()) {
                let (node, name) = (control.node_in(*slot), &control.name);
                tracing::warn!("node {node} is also called {name}; give each node a --name of its own");
            }
        }
        loop {
            if let Some(node) = self.take_free(&controls).await? {
                return Ok(node);
            }
            reached("a mount found no free slot");
            if let Some(node) = self.take_from_the_dead(controls.iter()).await? {
                return Ok(node);
            }
            let before = std::mem::replace(&mut controls, self.only_open(self.me.controls().await?));
            let is_settled =
                |(_, control): &(_, Control)| control.tenant.as_ref().is_some_and(|it| !it.fenced);
            if controls == before && controls.iter().all(is_settled) {
                let is_for_ledger = |error: &Error| matches!(error, Error::DamagedLedger(_));
                if self.unwritable.borrow().values().any(is_for_ledger) {
                    self.minds_ledgers.set(false);
                    self.unwritable.borrow_mut().retain(|_, error| !is_for_ledger(error));
                    controls = self.only_open(self.me.controls().await?);
                    continue;
                }
                let failure = self.unwritable.take().into_values().next();
                return Err(failure.unwrap_or(Error::NoFreeSlot(self.me.superblock.open_slots)));
            }
        }
    }

    /// Leaves out the slots that a growth has not opened yet. They have no journal, or not every member
    /// knows where it is. Those that have proved unwritable are left out too.
    fn only_open(&self, mut controls: Vec<(Slot, Control)>) -> Vec<(Slot, Control)> {
        controls.truncate(self.me.superblock.open_slots.into());
        controls.retain(|(slot, _)| !self.unwritable.borrow().contains_key(slot));
        controls
    }

    /// Claims a free slot, sparing those that an absent node may want back.
    async fn take_free(&self, controls: &[(Slot, Control)]) -> Result<Option<NodeId>> {
        let free = controls.iter().filter(|(_, control)| control.tenant.is_none());
        let (unnamed, named): (Vec<_>, Vec<_>) = free.partition(|(_, control)| control.name.is_empty());
        for mut candidates in [unnamed, named] {
            // The lowest is tried first, to keep the slots in use together. If another node has just taken
            // it, a whole farm may be starting at once, so further tries are random.
            let mut index = 0;
            while !candidates.is_empty() {
                if let Some(node) = self.claim(candidates.swap_remove(index).0).await? {
                    return Ok(Some(node));
                }
                index = random() as usize % candidates.len().max(1);
            }
        }
        Ok(None)
    }

    /// Recovers one of these slots whose tenant is dead, and claims it.
    async fn take_from_the_dead(
        &self,
        controls: impl Iterator<Item = &(Slot, Control)>,
    ) -> Result<Option<NodeId>> {
        let mut tenants = self.without_the_living(controls).await?;
        while !tenants.is_empty() {
            let (dead, writer) = tenants.swap_remove(random() as usize % tenants.len());
            let Some(silence) = find_dead(self.me, writer, Some(self.address)).await? else { continue };
            match self.recover_making_room(dead, silence).await? {
                Recovered::Here => reached("remount won the race"),
                Recovered::Elsewhere => reached("remount lost the race"),
                Recovered::NotYet => reached("remount gave up on its old slot"),
            }
            failpoint("cluster.join.after_recovery").await;
            if let Some(node) = self.claim(dead.slot).await? {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    /// Recovers `dead`. If a thin disk has no room for that, the other dead are recovered first: the storage of their
    /// journals can be had only once those are closed.
    async fn recover_making_room(&self, dead: NodeId, silence: Silence) -> Result<Recovered> {
        let Self { me, replay, .. } = *self;
        me.borrowing.lacked_room.set(false);
        let mut outcome = recover(me, dead, silence.clone(), replay).await;
        let mut has_gained = true;
        while outcome.is_err() && me.borrowing.lacked_room.take() && has_gained {
            reached("a mount recovered other nodes to make room for its own replay");
            let controls = me.controls().await?;
            let others =
                self.without_the_living(controls.iter().filter(|(slot, _)| *slot != dead.slot)).await?;
            let recover_if_dead =
                async |(node, writer)| match find_dead(me, writer, Some(self.address)).await? {
                    Some(silence) => recover(me, node, silence, replay).await,
                    None => Ok(Recovered::NotYet),
                };
            let outcomes = join_all(others.into_iter().map(recover_if_dead)).await;
            has_gained = outcomes.iter().any(|it| matches!(it, Ok(Recovered::Here | Recovered::Elsewhere)));
            let own = recover(me, dead, silence.clone(), replay).await;
            has_gained |= matches!(own, Ok(Recovered::Here));
            // Each failure may leave it a slot lock, which it must not take along from the lobby into a slot.
            outcome = outcomes.into_iter().find(Result::is_err).unwrap_or(own);
        }
        outcome
    }

    /// The tenants of these slots, but for those that are plainly beating. Two reads of all heartbeats save watching
    /// each in turn.
    async fn without_the_living(
        &self,
        controls: impl Iterator<Item = &(Slot, Control)>,
    ) -> Result<Vec<(NodeId, Writer)>> {
        let tenant = |(slot, control): &(Slot, Control)| {
            let node = control.node_in(*slot);
            Some((node, Writer { key: control.tenant.as_ref()?.key, node: Some(node) }))
        };
        let mut tenants = Vec::from_iter(controls.filter_map(tenant));
        if tenants.len() > 1 {
            let nodes: Vec<_> = tenants.iter().map(|(node, _)| *node).collect();
            let before = self.me.pulses(&nodes).await?;
            sleep(self.me.timing.suspect_after).await;
            let after = self.me.pulses(&nodes).await?;
            tenants.retain(|(node, _)| {
                let mut silence = Silence::new(self.me);
                silence.observe(self.me, &before[&node.slot]);
                !silence.observe(self.me, &after[&node.slot])
            });
        }
        Ok(tenants)
    }

    /// Claims `slot` if it is free, and keeps it if a heartbeat can be written there.
    async fn claim(&self, slot: Slot) -> Result<Option<NodeId>> {
        let Self { me, address, protocols, .. } = *self;
        if self.unwritable.borrow().contains_key(&slot) {
            return Ok(None);
        }
        if self.minds_ledgers.get() && ledgers::looks_damaged(&me.disk, &me.superblock, slot).await {
            let error = Error::DamagedLedger(slot);
            tracing::warn!("trying another slot, since {error}");
            self.unwritable.borrow_mut().insert(slot, error);
            return Ok(None);
        }
        let claim = |control: &mut Control| {
            if control.tenant.is_none() {
                control.name.clone_from(&me.name);
                control.drains = me.first_drain_mark();
                control.traits = self.traits;
                control.tenant = Some(Tenant {
                    key: me.key,
                    address,
                    protocols,
                    fenced: false,
                    recoverer: None,
                    fencers: Fencers::None,
                });
            }
        };
        let control = match me.edit_control(slot, claim).await {
            Err(error @ Error::Disk(allmend_device::Error::Medium(_))) => {
                // A write that fails may have landed, and a slot that names our key must not be left behind.
                let control = me.control(slot, Reading::Durable).await?;
                if control.tenant.is_none() {
                    tracing::warn!(
                        "passing over slot {slot}, whose control sector cannot be written: {error}"
                    );
                    self.unwritable.borrow_mut().insert(slot, error);
                }
                control
            }
            control => control?,
        };
        if control.tenant.as_ref().is_none_or(|tenant| tenant.key != me.key) {
            return Ok(None);
        }
        me.node.set(Some(control.node_in(slot)));
        me.tenancy.set(Some(witness::of_tenancy(me, control.node_in(slot))));
        me.heartbeat_witness.replace(Some(witness::of_heartbeat(me, control.node_in(slot))));
        me.start_marking_drains(control.drains);
        failpoint("cluster.join.after_claim").await;
        match me.beat().await {
            Err(error @ Error::Disk(allmend_device::Error::Medium(_))) => {
                tracing::warn!("passing over slot {slot}, whose heartbeat cannot be written: {error}");
                self.unwritable.borrow_mut().insert(slot, error);
                give_up_slot(me).await?;
                Ok(None)
            }
            beat => beat.map(|()| me.node.get()),
        }
    }
}
