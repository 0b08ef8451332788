//! Calling a successor that waits outside the cluster, since it may be only its own calls that do not get through.
//!
//! It leaves a *card* in the lobby (see `doorstep`). The first member finds that, and asks the members that it names to call.

use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::net::{self, Stream};
use allmend_env::{pause_for, reached};
use allmend_format::slot::{Heartbeat, ReservationKey, Writer};
use allmend_format::{NodeId, Protocols, Slot, Superblock};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::visitor::{self, VISITOR};
use super::{Channel, Peers, Visit, handshake};

/// The version of the protocol that has brought this.
const SINCE: u16 = 12;

/// Tells a card from the note of a member that is leaving by way of the lobby.
const CARD_TAG: &[u8] = b"Card";

const CALL_TIME: Duration = Duration::from_secs(2);

/// Where a successor can be called, and by whom it wants to be.
#[derive(Serialize, Deserialize)]
pub(crate) struct Card {
    pub address: SocketAddr,
    pub missed: Vec<Slot>,
}

impl Card {
    /// So many slots fit in a heartbeat's note.
    pub const MISSED_MAX: usize = 16;

    pub fn to_note(&self) -> Vec<u8> {
        [CARD_TAG, &encode(self)].concat()
    }

    pub fn in_heartbeat(heartbeat: &Heartbeat) -> Option<Self> {
        postcard::from_bytes(heartbeat.note.strip_prefix(CARD_TAG)?).ok()
    }
}

/// Calls the successor that has `key`, in the name of a member or else of another successor. Gives its answer.
pub(crate) async fn call_successor(
    volume: &Superblock,
    (key, address): (ReservationKey, SocketAddr),
    (caller, source): (Option<NodeId>, IpAddr),
) -> Option<Bytes> {
    let stream = net::connect(address, Some(source).filter(|ip| ip.is_ipv4() == address.is_ipv4())).await;
    let mut visit = Visit::begin(stream.ok()?, volume, VISITOR).await.ok()?;
    visit.ask(Channel::CallBack, &encode(&(key, caller))).await.ok()
}

/// The other end of [`call_successor`].
pub(crate) async fn answer_as_successor(
    mut stream: Stream,
    (volume, key): (&Superblock, ReservationKey),
    answer: impl Fn(Option<NodeId>) -> Bytes,
) {
    let serve = async |_, question: Bytes| {
        let (called, caller): (ReservationKey, _) = postcard::from_bytes(&question).ok()?;
        (called == key).then(|| answer(caller))
    };
    let converse = async {
        let hello = handshake::Hello { node: VISITOR, protocols: Protocols::SPOKEN };
        handshake::answer(&mut stream, volume, hello, key).await.ok()?;
        visitor::receive(stream, serve).await.ok()
    };
    pause_for(CALL_TIME, converse).await;
}

impl Peers {
    pub(super) fn take_requests_to_call(self: &Rc<Self>) {
        let peers = Rc::downgrade(self);
        let call = move |_, request: Bytes| {
            let Some((peers, successor)) = peers.upgrade().zip(postcard::from_bytes(&request).ok()) else {
                return;
            };
            peers.me.spawn(peers.clone(), async move |peers| {
                let call = call_successor(&peers.me.superblock, successor, (Some(peers.id), peers.ip));
                pause_for(CALL_TIME, call).await;
            });
        };
        self.router.on_message(Channel::CallBack, Rc::new(call));
    }

    /// Passes on the card that the owner of `key` has left in the lobby, if it has.
    pub async fn pass_on_card(self: &Rc<Self>, key: ReservationKey) {
        let pulse = self.me.pulse(Writer { key, node: None }).await.ok().flatten();
        let Some(card) = pulse.filter(|it| it.key == key).as_ref().and_then(Card::in_heartbeat) else {
            return;
        };
        for (member, _) in self.me.views.roster().members().filter(|(it, _)| card.missed.contains(&it.slot)) {
            if self.protocol_with(member).is_none_or(|version| version >= SINCE) {
                reached("a member was asked to call a successor");
                self.send(member, Channel::CallBack, encode(&(key, card.address)).into());
            }
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("a vector takes any number of bytes")
}
