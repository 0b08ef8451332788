//! The sectors that show a registrant its own fence, even if the array has given it its key back, and that show a
//! node that its disk has been put back to a snapshot.
//!
//! The session reads them before it trusts a new login. Each is heeded until it is dropped, which its owner must
//! do before it changes that sector itself.

use std::cell::Cell;
use std::rc::Rc;

use allmend_device::{Testimony, Witness};
use allmend_env::{Bug, planted, reached};
use allmend_format::slot::{Control, Heartbeat};
use allmend_format::view::Head;
use allmend_format::{InSector, NodeId, Sector};

use crate::Stopped;
use crate::liveness::registrant::Registrant;

/// For the tenant of a slot. A fencer leaves its note there before it touches the key, so no fence is missed.
pub(crate) fn of_tenancy(me: &Registrant, node: NodeId) -> Rc<Witness> {
    let witness =
        in_sector(me, me.superblock.control_offset(node.slot), node.slot.0, move |control: Control| {
            control.is_unfenced(node)
        });
    heed(me, Witness { precedes_preemption: true, ..witness })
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
pub(crate) fn of_slot_lock(me: &Registrant, dead: NodeId) -> Rc<Witness> {
    let key = me.key;
    let witness =
        in_sector(me, me.superblock.control_offset(dead.slot), dead.slot.0, move |control: Control| {
            control
                .tenant_if(dead)
                .and_then(|tenant| tenant.recoverer)
                .is_some_and(|holder| holder.key == key)
        });
    heed(me, witness)
}

/// For one who has the volume to itself. Nobody mounts while the view says so.
pub(crate) fn of_exclusive_hold(me: &Registrant) -> Rc<Witness> {
    let key = me.key;
    heed(me, in_sector(me, me.superblock.view_offset(0), 0, move |head: Head| head.exclusive == Some(key)))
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
