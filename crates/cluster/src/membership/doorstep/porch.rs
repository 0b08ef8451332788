//! A waiting successor's way to be found: a session of its own that beats in the lobby, with a card (see `call_back`).
//!
//! Successors that reach no member call each other by those cards. If they prove to be more than the members, they are the
//! larger side of a split, and evict those.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use allmend_device::Disk;
use allmend_env::net::Listener;
use allmend_env::{Instant, Lobby, Task, now, pause_for, random, reached, spawn, timeout};
use allmend_format::slot::{Heartbeat, ReservationKey};
use allmend_format::view::{Roster, State, lobby_sector};
use allmend_format::{InSector, NodeId, SECTOR_BYTES, SLOTS_MAX, Superblock};
use bytes::Bytes;
use futures::future::join_all;

use super::calls::{CALL_TIME, Round, SAMPLED};
use crate::Config;
use crate::liveness::registrant::{Registrant, Running, our_keys, register_key};
use crate::peers::call_back::{Card, answer_as_successor, call_successor};

/// A member that can call does so within this time, again and again.
const CALL_BACK_TIME: Duration = Duration::from_secs(6);

/// The answer of a successor that reaches no member.
const IS_SHUT_OUT: &[u8] = &[1];

pub(super) struct Porch {
    me: Running,
    address: SocketAddr,
    door: Rc<Door>,
    answering: Task<()>,
    /// Since when this node has been on the larger side without a break, on the watch clock.
    is_larger_since: Option<Duration>,
}

#[derive(Default)]
struct Door {
    /// When each member has last called.
    callers: RefCell<BTreeMap<NodeId, Instant>>,
    is_shut_out: Cell<bool>,
    /// How many others have said the same of themselves, when they were last called.
    fellows: Cell<usize>,
}

impl Porch {
    /// `None` if the disk or the machine has no room for one.
    pub async fn open(disk: &Disk, superblock: &Superblock, config: &Config, ip: IpAddr) -> Option<Self> {
        // A firewall may let through only the port that the node will have.
        let listener = match Listener::bind((ip, config.listen.map_or(0, |own| own.port())).into()).await {
            Ok(listener) => listener,
            Err(_) => Listener::bind((ip, 0).into()).await.ok()?,
        };
        let disk = disk.another_session().await.ok()?;
        let key = register_key(&disk, config.timing).await.ok()?;
        disk.rely_on_reservation();
        let me = Registrant::start(&disk, superblock, &config.name, config.timing, key).await.ok()?;
        let (address, door) = (listener.local_addr(), Rc::<Door>::default());
        let (registrant, answer) = (Rc::clone(&me), door.clone().answer(Rc::clone(&me), listener));
        let answering = spawn(async move { drop(registrant.unless_stopped(answer).await) });
        Some(Self { me, address, door, answering, is_larger_since: None })
    }

    /// Whether its key has been taken away.
    pub fn is_lost(&self) -> bool {
        self.me.why_stopped().is_some()
    }

    pub fn was_called_by(&self, member: NodeId) -> bool {
        self.door.callers.borrow().get(&member).is_some_and(|at| at.elapsed() < CALL_BACK_TIME)
    }

    /// Asks for the calls that `round` lacks, and evicts the members once they have proved to be the smaller side.
    pub async fn act_on(&mut self, round: &Round) {
        let Self { me, address, door, is_larger_since, .. } = self;
        let missed = round.cut_off.iter().take(Card::MISSED_MAX).map(|(node, _)| node.slot).collect();
        me.note.replace(Card { address: *address, missed }.to_note());

        let living = round.members.len() - round.dead;
        door.is_shut_out.set(round.answers == 0);
        if door.is_shut_out.get() {
            me.spawn((door.clone(), Rc::clone(me), address.ip()), async move |(door, me, source)| {
                door.fellows.set(count_fellows(&me, source, living).await);
            });
        }
        let is_larger = door.is_shut_out.get() && 1 + door.fellows.get() > living;
        *is_larger_since = is_larger.then(|| is_larger_since.unwrap_or(me.clock.now()));
        let patience = me.timing.partition_after + CALL_BACK_TIME;
        if is_larger_since.is_some_and(|since| me.clock.since(since) >= patience) {
            self.evict(round).await;
        }
    }

    async fn evict(&self, round: &Round) {
        let evict = |roster: &mut Roster| {
            // Whoever has joined since has not been counted.
            if roster.members().all(|(node, state)| !state.is_trusted() || round.members.contains(&node)) {
                round.members.iter().for_each(|node| roster.shift(*node, &State::EVICTABLE, State::Evicted));
            }
        };
        if let Ok(Ok(true)) = self.me.unless_stopped(self.me.views.edit(evict)).await {
            reached("successors evicted a smaller side");
            let names = Vec::from_iter(round.members.iter().map(NodeId::to_string)).join(", ");
            tracing::warn!("the network is split; the largest side goes on without node {names}");
        }
    }

    /// Gives up the key and the port. If the disk does not answer, the members clear up.
    pub async fn close(self) {
        pause_for(CALL_BACK_TIME, self.me.unless_stopped(self.me.unregister())).await;
        drop(self.me);
        self.answering.await;
    }
}

impl Door {
    async fn answer(self: Rc<Self>, me: Rc<Registrant>, listener: Listener) {
        let mut callers = Lobby::new(SLOTS_MAX.into());
        loop {
            let ((stream, _), door, me) = (listener.accept().await, self.clone(), me.clone());
            let answer = move |member: Option<NodeId>| {
                door.callers.borrow_mut().extend(member.map(|member| (member, now())));
                Bytes::from_static(if door.is_shut_out.get() { IS_SHUT_OUT } else { &[] })
            };
            callers.admit(async move { answer_as_successor(stream, (&me.superblock, me.key), answer).await });
        }
    }
}

/// How many other successors answer that they are shut out. None is called unless as many are waiting as are `needed`.
async fn count_fellows(me: &Registrant, source: IpAddr, needed: usize) -> usize {
    let mut others = cards(&me.disk, &me.superblock).await;
    others.retain(|(key, _)| *key != me.key);
    others.sort_by_cached_key(|_| random());
    others.truncate(if others.len() < needed { 0 } else { needed * 2 + SAMPLED });
    let call = |other| timeout(CALL_TIME, call_successor(&me.superblock, other, (None, source)));
    let answers = join_all(others.into_iter().map(call)).await;
    answers.into_iter().flatten().flatten().filter(|answer| answer == IS_SHUT_OUT).count()
}

/// The keys and addresses of the successors that are waiting, as far as the lobby shows them just now.
pub(super) async fn cards(disk: &Disk, superblock: &Superblock) -> Vec<(ReservationKey, SocketAddr)> {
    let keys = our_keys(disk).await.unwrap_or_default();
    let places = BTreeSet::from_iter(keys.iter().map(|key| lobby_sector(superblock, *key)));
    let Some((&(_, first), &(_, last))) = places.first().zip(places.last()) else { return Vec::new() };
    let bytes = disk.read(first, (last - first) as usize + SECTOR_BYTES).await.unwrap_or_default();
    let card_at = |(index, offset): (u16, u64)| {
        let sector = bytes.get((offset - first) as usize..)?.first_chunk()?;
        let heartbeat =
            Heartbeat::decode(sector, superblock.volume, index).filter(|it| keys.contains(&it.key))?;
        Some((heartbeat.key, Card::in_heartbeat(&heartbeat)?.address))
    };
    places.into_iter().filter_map(card_at).collect()
}
