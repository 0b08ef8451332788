//! The sectors that show a registrant its own fence, even if the array has given it its key back, and that show a
//! node that its disk has been put back to a snapshot.
//!
//! The session reads them before it trusts a new login. Each is heeded until it is dropped, which its owner must
//! do before it changes that sector itself.

use std::cell::Cell;
use std::rc::Rc;

use allmend_device::{Testimony, Witness};
use allmend_env::{Bug, planted, reached};
use allmend_format::bypass::{Bypass, Stage};
use allmend_format::slot::{Control, Heartbeat};
use allmend_format::view::Head;
use allmend_format::{InSector, NodeId, Sector, Superblock};

use crate::Stopped;
use crate::liveness::registrant::Registrant;

/// Several sectors, any of which may be the only one to show a fence.
pub(crate) type Witnesses = Vec<Rc<Witness>>;

/// For the tenant of a slot. A fencer leaves its note before it touches the key, so no fence is missed. The note is in
/// the control sector, or else in the view as a bypass, or else in the superblock as the move of one of those two.
pub(crate) fn of_tenancy(me: &Registrant, node: NodeId) -> Witnesses {
    let (head, control) = (me.superblock.view_offset(0), me.superblock.control_offset(node.slot));
    // The view is read first, since a bypass goes once one of the others shows the fence.
    let witnesses = [
        in_sector(me, head, 0, move |head: Head| head.bypasses.iter().all(|bypass| bypass.node != node)),
        in_sector(me, control, node.slot.0, move |control: Control| control.is_unfenced(node)),
        unless_moved(me, vec![head, control]),
    ];
    witnesses.map(|witness| heed(me, Witness { precedes_preemption: true, ..witness })).into()
}

/// For the tenant of a slot too, which stops if its heartbeat has gone back. Its caches, its pools and its journal
/// would all belong to a later state of the volume than the disk does.
///
/// A correct disk never shows that. Each heartbeat is durable when it is confirmed, none is sent while an earlier one
/// can still land, and a mark keeps the count. Damage proves nothing.
pub(crate) fn of_heartbeat(me: &Rc<Registrant>, node: NodeId) -> Rc<Witness> {
    let (owner, volume, key) = (Rc::downgrade(me), me.superblock.volume, me.key);
    let testify = move |sector: &Sector, durable| match Heartbeat::decode(sector, volume, node.slot.0) {
        Some(found) if found.key == key && found.count < durable => {
            reached("the disk had been put back to an earlier state");
            owner.upgrade().inspect(|me| me.stop(Stopped::RolledBack));
            Testimony::RolledBack
        }
        // The slot has another tenant. This node's control sector need not say so, if a repair has moved it.
        Some(found) if found.key != key && durable > 0 => Testimony::Fenced,
        None if durable > 0 => Testimony::Unclear,
        _ => Testimony::Unfenced,
    };
    let offset = me.superblock.heartbeat_offset(node.slot);
    heed(
        me,
        Witness {
            offset: offset.into(),
            testify: Box::new(testify),
            durable: Cell::new(0),
            precedes_preemption: false,
            may_be_slow: false,
        },
    )
}

/// For the holder of the slot lock of `dead`, which passes to another before that one replays.
pub(crate) fn of_slot_lock(me: &Registrant, dead: NodeId) -> Witnesses {
    let (key, head, control) =
        (me.key, me.superblock.view_offset(0), me.superblock.control_offset(dead.slot));
    let has_passed_on = move |bypass: &Bypass| match bypass.stage {
        _ if bypass.node != dead => false,
        Stage::Tenant { recoverer, .. } => recoverer.is_some_and(|holder| holder.key != key),
        Stage::Over => true,
    };
    let is_listed = move |head: &Head| head.bypasses.iter().any(|bypass| bypass.node == dead);
    let is_in_view = is_listed(&me.views.roster().head);
    let stands_in_view =
        move |head: Head| !head.bypasses.iter().any(has_passed_on) && (is_listed(&head) || !is_in_view);
    let stands_in_sector = move |control: Control| {
        control.tenant_if(dead).and_then(|tenant| tenant.recoverer).is_some_and(|holder| holder.key == key)
    };
    let in_control = (!is_in_view).then(|| in_sector(me, control, dead.slot.0, stands_in_sector));
    let others = [in_sector(me, head, 0, stands_in_view), unless_moved(me, vec![head, control])];
    others.into_iter().chain(in_control).map(|witness| heed(me, witness)).collect()
}

/// For one who has the volume to itself. Nobody mounts while the view says so.
pub(crate) fn of_exclusive_hold(me: &Registrant) -> Witnesses {
    let (key, head) = (me.key, me.superblock.view_offset(0));
    let in_view = in_sector(me, head, 0, move |head: Head| head.exclusive == Some(key));
    [in_view, unless_moved(me, vec![head])].map(|witness| heed(me, witness)).into()
}

/// The superblock. A repair that moves one of the sectors at `offsets` fences everybody, and cannot say so there.
fn unless_moved(me: &Registrant, offsets: Vec<u64>) -> Witness {
    let volume = me.superblock.volume;
    let testify = move |sector: &Sector, _| match Superblock::decode(sector) {
        Ok(now) if now.volume != volume || now.moved_sectors().any(|at| offsets.contains(&at)) => {
            Testimony::Fenced
        }
        Ok(_) => Testimony::Unfenced,
        Err(_) => Testimony::Unclear,
    };
    plain(if me.superblock.is_moved() { Superblock::STAND_IN_OFFSET } else { 0 }, testify)
}

fn in_sector<T: InSector>(
    me: &Registrant,
    offset: u64,
    index: u16,
    stands: impl Fn(T) -> bool + 'static,
) -> Witness {
    let volume = me.superblock.volume;
    let testify = move |sector: &Sector, _| match T::decode(sector, volume, index).map(&stands) {
        Some(true) => Testimony::Unfenced,
        Some(false) => Testimony::Fenced,
        None if T::is_of_another_volume(sector, volume) => Testimony::Fenced,
        None => Testimony::Unclear,
    };
    plain(offset, testify)
}

fn plain(offset: u64, testify: impl Fn(&Sector, u64) -> Testimony + 'static) -> Witness {
    Witness {
        offset: offset.into(),
        testify: Box::new(testify),
        durable: Cell::new(0),
        precedes_preemption: false,
        may_be_slow: false,
    }
}

fn heed(me: &Registrant, witness: Witness) -> Rc<Witness> {
    let witness = Rc::new(witness);
    if !planted(Bug::NoFencing) {
        me.disk.heed(&witness);
    }
    witness
}
