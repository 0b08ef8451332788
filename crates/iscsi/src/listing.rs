//! READ FULL STATUS, from which a fencer learns the names of its victim's sessions.
//!
//! One answer holds about 700 registrations. The rest are left out, and LIO then states only the length that
//! it has sent (`core_scsi3_pri_read_full_status`). So **the list counts only for a key that it names as often as READ KEYS
//! does,** which holds ten times as many. Where only a login proves a fence, nobody stays registered whom it does not name.

use std::time::Duration;

use allmend_env::{now, reached, sleep};
use bytes::Bytes;

use crate::disk::Initiator;
use crate::queue::Request;
use crate::vendor::Vendor;
use crate::wire::number;
use crate::wire::scsi::action;
use crate::{Result, keys};

/// An allocation length could ask for 31 bytes more. But LIO may write 32 past it, which must stay within its 64 KiB.
const STATUS_BYTES: usize = 0xffe0;
const DESCRIPTOR_HEAD_BYTES: usize = 24;
/// What the descriptor of a flag takes at most (see `turns`).
const FLAG_BYTES_MAX: usize = 104;
/// Two lists may differ because a registration came or went between them.
const READINGS: usize = 3;
const READING_PAUSE: Duration = Duration::from_secs(1);

/// One registration, as READ FULL STATUS describes it.
#[derive(Clone)]
pub(crate) struct ListedNexus {
    pub key: u64,
    pub relative_target_port: u64,
    pub initiator_name: String,
    pub isid: u64,
}

/// An answer to READ FULL STATUS, for a fencer.
pub(crate) struct Listing {
    pub status: Bytes,
    /// Whether it names each of the victim's registrations.
    pub names_all: bool,
}

impl Initiator {
    /// Lists the registrations, for the fence of `victim`. Where only a login or time ends the writes of a session that is
    /// closing, those of a victim that it does not name are first waited out, once.
    pub(crate) async fn list_for_fence(&self, victim: u64) -> Result<Listing> {
        let (session, began) = (&self.shared.session.0, now());
        let mut has_warned = false;
        loop {
            let listing = self.list_in_search_of(victim).await?;
            if listing.names_all
                || !session.vendor.get().waits_only_in_logins()
                || session.resets.outwaited.borrow().contains(&victim)
            {
                return Ok(listing);
            }
            let bound = session.resets.write_lifetime();
            if began.elapsed() >= bound {
                session.resets.outwaited.borrow_mut().insert(victim);
                return Ok(listing);
            }
            if !std::mem::replace(&mut has_warned, true) {
                reached("the disk's list did not name a fence's victim");
                tracing::warn!(
                    "the disk has too many registrations to name a fenced node's session; waiting up to {bound:?} for its writes"
                );
            }
            sleep(READING_PAUSE).await;
        }
    }

    async fn list_in_search_of(&self, family: u64) -> Result<Listing> {
        let mut readings = 0;
        loop {
            let status = self.read_status().await;
            let named = parse(&status).iter().filter(|nexus| keys::family(nexus.key) == family).count();
            let names_all = self.shared.session.0.vendor.get() == Vendor::Allmend
                || self.list_keys().await?.into_iter().filter(|key| keys::family(*key) == family).count()
                    <= named;
            readings += 1;
            if names_all || readings == READINGS {
                return Ok(Listing { status, names_all });
            }
        }
    }

    /// Whether the list is so long that a fencer could not learn the names of `own_key` or of its flag, and would need them.
    pub(crate) async fn is_past_the_list(&self, own_key: u64) -> Result<bool> {
        let session = &self.shared.session.0;
        if !session.vendor.get().waits_only_in_logins() {
            return Ok(false);
        }
        // A disk that names nobody lacks something else, which its trials say.
        let Listing { status, names_all } = self.list_in_search_of(own_key).await?;
        let lacks_room_for_a_flag = session.has_turns() && status.len() + FLAG_BYTES_MAX > STATUS_BYTES;
        Ok((!names_all && !parse(&status).is_empty()) || lacks_room_for_a_flag)
    }

    /// The answer to READ FULL STATUS. It is empty if there is none.
    pub(crate) async fn read_status(&self) -> Bytes {
        self.send(read_full_status()).await.result.unwrap_or_default()
    }
}

pub(crate) fn read_full_status() -> Request {
    keys::reserve_in(action::READ_FULL_STATUS, STATUS_BYTES)
}

/// The whole descriptors in `status` that name an iSCSI initiator port.
pub(crate) fn parse(status: &[u8]) -> Vec<ListedNexus> {
    let mut rest = status.get(8..).unwrap_or_default();
    let descriptor = move || rest.split_off(..DESCRIPTOR_HEAD_BYTES + number(rest, 20, 4) as usize);
    std::iter::from_fn(descriptor).filter_map(parse_descriptor).collect()
}

fn parse_descriptor(descriptor: &[u8]) -> Option<ListedNexus> {
    let port_name = str::from_utf8(descriptor.get(DESCRIPTOR_HEAD_BYTES + 4..)?).ok()?;
    let (initiator_name, isid) = port_name.split('\0').next()?.rsplit_once(",i,0x")?;
    Some(ListedNexus {
        key: number(descriptor, 0, 8),
        relative_target_port: number(descriptor, 18, 2),
        initiator_name: initiator_name.to_owned(),
        isid: u64::from_str_radix(isid, 16).ok()?,
    })
}
