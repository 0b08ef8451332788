//! The sectors that show a registrant its own fence, even if the array has given it its key back.
//!
//! The session reads them before it trusts a new login. Each is heeded until it is dropped, which its owner must
//! do before it changes that sector itself.

use std::rc::Rc;

use allmend_device::{Testimony, Witness};
use allmend_env::{Bug, planted};
use allmend_format::slot::{Control, Fencers};
use allmend_format::view::Head;
use allmend_format::{InSector, NodeId, Sector};

use crate::registrant::Registrant;

/// For the tenant of a slot. A fencer leaves its note there before it touches the key, so no fence is missed.
pub(crate) fn of_tenancy(me: &Registrant, node: NodeId) -> Rc<Witness> {
    let witness =
        in_sector(me, me.superblock.control_offset(node.slot), node.slot.0, move |control: Control| {
            control.tenant_if(node).is_some_and(|tenant| !tenant.fenced && tenant.fencers == Fencers::None)
        });
    heed(me, Witness { precedes_preemption: true, ..witness })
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
    let testify = move |sector: &Sector| match T::decode(sector, volume, index).map(&stands) {
        Some(true) => Testimony::Unfenced,
        Some(false) => Testimony::Fenced,
        None if T::is_of_another_volume(sector, volume) => Testimony::Fenced,
        None => Testimony::Unclear,
    };
    Witness { offset, testify: Box::new(testify), precedes_preemption: false }
}

fn heed(me: &Registrant, witness: Witness) -> Rc<Witness> {
    let witness = Rc::new(witness);
    if !planted(Bug::NoFencing) {
        me.disk.heed(&witness);
    }
    witness
}
