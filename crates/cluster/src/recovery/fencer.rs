//! The note that a fencer leaves in its victim's slot, from which a second fencer can tell whether the first still lives.
//!
//! To take over from a fencer costs a reset of the disk, which slows every other fence and so brings more of them. Hence
//! one that is merely slow is waited for. The note is a number that no other attempt has:
//!
//! | bits     |                                                                     |
//! |----------|---------------------------------------------------------------------|
//! | 63       | set if the fencer beats in the lobby                                |
//! | 52 to 62 | its slot, or its sector of the lobby                                |
//! | 32 to 51 | the low bits of its key                                             |
//! | 0 to 31  | a count of its attempts, from a random start                        |

use allmend_format::slot::{ReservationKey, Writer};
use allmend_format::view::lobby_sector;
use allmend_format::{NodeId, Slot};

use crate::Result;
use crate::liveness::registrant::Registrant;

const IN_LOBBY: u64 = 1 << 63;
const PLACE_SHIFT: u32 = 52;
const KEY_SHIFT: u32 = 32;
const KEY_MASK: u64 = (1 << (PLACE_SHIFT - KEY_SHIFT)) - 1;

/// The note for a new attempt.
pub(super) fn draw_note(me: &Registrant) -> u64 {
    let sector = |key| lobby_sector(&me.superblock, key).0;
    let place = match me.node.get() {
        Some(node) => u64::from(node.slot.0) << PLACE_SHIFT,
        None => IN_LOBBY | u64::from(sector(me.key) - sector(ReservationKey(0))) << PLACE_SHIFT,
    };
    me.fence_attempts.update(|count| count.wrapping_add(1));
    place | (me.key.0 & KEY_MASK) << KEY_SHIFT | u64::from(me.fence_attempts.get())
}

/// A value that keeps changing while another writer, who has left `note`, lives.
pub(super) async fn sign_of_life(me: &Registrant, note: u64) -> Result<Option<(ReservationKey, u64)>> {
    let (place, is_in_lobby) = ((note & !IN_LOBBY) >> PLACE_SHIFT, note & IN_LOBBY != 0);
    let has_left_it = |key: ReservationKey| key.0 & KEY_MASK == note >> KEY_SHIFT & KEY_MASK;
    if has_left_it(me.key) || (!is_in_lobby && place >= me.superblock.slots_max.into()) {
        return Ok(None);
    }
    let node = (!is_in_lobby).then_some(NodeId { slot: Slot(place as u16), generation: 0 });
    let pulse = me.pulse(Writer { key: ReservationKey(place), node }).await?;
    // In a crowded lobby its heartbeat is mostly hidden by those of others.
    Ok(pulse.filter(|it| is_in_lobby || has_left_it(it.key)).map(|it| (it.key, it.count)))
}
