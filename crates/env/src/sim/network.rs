//! The wires between hosts: TCP as a program sees it.
//!
//! Bytes arrive in order or not at all. A cut link holds them back until it is mended, as retransmission
//! would, and never times a connection out: noticing silence is the program's job.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::host::Host;
use super::world::{Event, World, with};
use crate::time::nanos;

/// What a packet has besides its data.
const HEADER_BYTES: usize = 66;

/// How the network behaves.
#[derive(Clone, Debug)]
pub struct Network {
    /// The least one-way latency.
    pub latency_min: Duration,
    /// The greatest, spikes aside.
    pub latency_max: Duration,
    /// One write in so many meets a spike; zero for none.
    pub spike_one_in: u64,
    /// The most that a spike adds.
    pub spike_max: Duration,
    /// One write or read in so many is cut short; zero for none.
    pub short_one_in: u64,
    /// How much a connection holds, each way, that has been written but not read.
    pub buffer_bytes: usize,
    /// The longest that a dead process's last bytes may be held up.
    pub last_bytes_delay_max: Duration,
    /// The longest that a connection takes to get going again once its link is mended.
    pub retransmit_max: Duration,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            latency_min: Duration::from_micros(20),
            latency_max: Duration::from_micros(120),
            spike_one_in: 0,
            spike_max: Duration::from_millis(20),
            short_one_in: 50,
            buffer_bytes: 1 << 20,
            last_bytes_delay_max: Duration::from_millis(5),
            retransmit_max: Duration::from_millis(20),
        }
    }
}

/// One end of a connection. The two ends differ in the lowest bit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct EndId(u64);

impl EndId {
    pub(super) fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

pub(super) enum Segment {
    Data(Vec<u8>),
    Finish,
    Reset,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    Open,
    /// The program still has the socket, but every call fails.
    Reset,
    /// The program has closed it, or is dead.
    Gone,
}

pub(super) struct End {
    host: Host,
    pub(super) addr: SocketAddr,
    pub(super) state: State,
    /// Sent from here and not yet arrived, each with its earliest time of arrival.
    in_flight: VecDeque<(u64, Segment)>,
    /// Whether an event or the stalled list will see to `in_flight`.
    delivering: bool,
    /// Sent from here and not yet read.
    pub(super) unread_bytes: usize,
    pub(super) finish_sent: bool,
    pub(super) received: VecDeque<u8>,
    pub(super) finish_received: bool,
    pub(super) reader: Option<Waker>,
    pub(super) writer: Option<Waker>,
}

impl End {
    fn new(host: Host, addr: SocketAddr) -> Self {
        Self {
            host,
            addr,
            state: State::Open,
            in_flight: VecDeque::new(),
            delivering: false,
            unread_bytes: 0,
            finish_sent: false,
            received: VecDeque::new(),
            finish_received: false,
            reader: None,
            writer: None,
        }
    }

    fn reset(&mut self) {
        if self.state == State::Open {
            self.state = State::Reset;
        }
        wake(&mut self.reader);
        wake(&mut self.writer);
    }
}

pub(super) fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

pub(super) struct Port {
    pub(super) host: Host,
    /// Tells this listener from a successor on the same address.
    pub(super) serial: u64,
    pub(super) backlog: VecDeque<EndId>,
    pub(super) acceptors: Vec<Waker>,
}

/// One queue for all that comes to a host.
struct Narrows {
    ns_per_byte: u64,
    /// Whose packets pass it by.
    spared: Host,
    empty_at: u64,
}

#[derive(Default)]
pub(super) struct Wires {
    pub(super) settings: Network,
    pub(super) ends: FxHashMap<EndId, End>,
    pub(super) ports: BTreeMap<SocketAddr, Port>,
    pub(super) ports_used: u16,
    cuts: FxHashSet<(Host, Host)>,
    /// The hosts that take no new connection.
    pub(super) closed: FxHashSet<Host>,
    /// Those that refuse them, as if nothing listened.
    pub(super) rejecting: FxHashSet<Host>,
    delays_ns: FxHashMap<(Host, Host), u64>,
    narrows: FxHashMap<Host, Narrows>,
    /// The largest write that gets through, on the links that have such a limit.
    write_bytes_max: FxHashMap<(Host, Host), usize>,
    /// Ends whose next segment met a cut or a machine that is off.
    stalled: Vec<EndId>,
}

impl World {
    pub(super) fn reaches(&self, from: Host, to: Host) -> bool {
        self.machines[to.index()].powered && !self.wires.cuts.contains(&(from, to))
    }

    pub(super) fn latency_ns(&mut self, from: Host, to: Host) -> u64 {
        let settings = &self.wires.settings;
        let (min, max) = (nanos(settings.latency_min), nanos(settings.latency_max));
        let mut latency = min + self.random.up_to(max.saturating_sub(min));
        if self.random.one_in(settings.spike_one_in) {
            latency += self.random.up_to(nanos(settings.spike_max));
        }
        latency + self.wires.delays_ns.get(&(from, to)).unwrap_or(&0) + self.queue(from, to, 0)
    }

    /// Puts so many `bytes` into the queue before `to`, if it has one, and says how long that takes to empty.
    fn queue(&mut self, from: Host, to: Host, bytes: usize) -> u64 {
        let Some(narrows) = self.wires.narrows.get_mut(&to).filter(|it| it.spared != from) else { return 0 };
        narrows.empty_at = narrows.empty_at.max(self.now) + bytes as u64 * narrows.ns_per_byte;
        narrows.empty_at - self.now
    }

    /// Makes a connection, and returns the client's end.
    pub(super) fn join(&mut self, client: (Host, SocketAddr), server: (Host, SocketAddr)) -> EndId {
        let id = EndId(self.next_serial() << 1);
        self.wires.ends.insert(id, End::new(client.0, client.1));
        self.wires.ends.insert(id.peer(), End::new(server.0, server.1));
        id
    }

    /// Both ends of a connection exist until both are gone.
    pub(super) fn end(&mut self, id: EndId) -> &mut End {
        self.wires.ends.get_mut(&id).expect("the connection exists")
    }

    pub(super) fn send(&mut self, id: EndId, segment: Segment) {
        let (from, to) = (self.end(id).host, self.end(id.peer()).host);
        let bytes = if let Segment::Data(data) = &segment { data.len() } else { 0 };
        self.record(id.0 ^ (bytes as u64) << 32);
        self.queue(from, to, bytes + HEADER_BYTES);
        // A byte a nanosecond is about what 10 Gbit/s carries.
        let arrival = self.now + self.latency_ns(from, to) + bytes as u64;
        let end = self.end(id);
        end.unread_bytes += bytes;
        end.in_flight.push_back((arrival, segment));
        if !std::mem::replace(&mut end.delivering, true) {
            self.schedule(arrival, Event::Deliver(id));
        }
    }

    /// Hands over all that is due of what `id` has sent.
    pub(super) fn deliver(&mut self, id: EndId) {
        let Some(from) = self.wires.ends.get(&id).map(|end| end.host) else { return };
        let (now, to) = (self.now, self.end(id.peer()).host);
        if !self.reaches(from, to) {
            return self.wires.stalled.push(id);
        }
        let bytes_max = self.wires.write_bytes_max.get(&(from, to)).copied().unwrap_or(usize::MAX);
        while let Some((arrival, segment)) =
            self.end(id).in_flight.pop_front_if(|(arrival, _)| *arrival <= now)
        {
            if matches!(&segment, Segment::Data(data) if data.len() > bytes_max) {
                self.end(id).in_flight.push_front((arrival, segment));
                return self.wires.stalled.push(id);
            }
            let receiver = self.end(id.peer());
            match (segment, receiver.state) {
                (Segment::Data(data), State::Open) => receiver.received.extend(&data),
                (Segment::Data(_), _) => self.send(id.peer(), Segment::Reset),
                (Segment::Finish, _) => receiver.finish_received = true,
                (Segment::Reset, _) => receiver.reset(),
            }
            wake(&mut self.end(id.peer()).reader);
        }
        match self.end(id).in_flight.front() {
            Some(&(arrival, _)) => drop(self.schedule(arrival, Event::Deliver(id))),
            None => self.end(id).delivering = false,
        }
    }

    /// Whether all that `id` has sent has arrived, and word of that can come back.
    pub(super) fn is_delivered(&mut self, id: EndId) -> bool {
        let (from, to) = (self.end(id).host, self.end(id.peer()).host);
        self.end(id).in_flight.is_empty() && self.reaches(to, from)
    }

    /// Has every stalled connection try again.
    pub(super) fn retransmit(&mut self) {
        for id in std::mem::take(&mut self.wires.stalled) {
            let delay = self.random.up_to(nanos(self.wires.settings.retransmit_max));
            self.schedule(self.now + delay, Event::Deliver(id));
        }
    }

    /// The program lets go of its end. `farewell` is what its kernel tells the peer.
    pub(super) fn close(&mut self, id: EndId, farewell: Option<Segment>) {
        let Some(end) = self.wires.ends.get_mut(&id).filter(|end| end.state != State::Gone) else { return };
        (end.state, end.received) = (State::Gone, VecDeque::new());
        if self.end(id.peer()).state == State::Gone {
            self.wires.ends.remove(&id);
            self.wires.ends.remove(&id.peer());
        } else if let Some(segment) = farewell {
            self.send(id, segment);
        }
    }

    /// Loses what `id` has in flight from some byte on.
    fn truncate(&mut self, id: EndId) {
        let segments = self.end(id).in_flight.len() as u64;
        let (kept, cut) = (self.random.up_to(segments) as usize, self.random.next() as usize);
        let in_flight = &mut self.end(id).in_flight;
        in_flight.truncate(kept);
        if let Some((_, Segment::Data(data))) = in_flight.back_mut() {
            data.truncate(1 + cut % data.len());
        }
    }

    fn ends_where(&self, wanted: impl Fn(Host, Host) -> bool) -> Vec<EndId> {
        let ends = &self.wires.ends;
        let mut ids: Vec<_> =
            ends.keys().copied().filter(|id| wanted(ends[id].host, ends[&id.peer()].host)).collect();
        ids.sort_unstable();
        ids
    }

    /// The process on `host` is dead.
    pub(super) fn abandon_sockets(&mut self, host: Host) {
        self.wires.ports.retain(|_, port| port.host != host);
        let powered = self.machine(host).powered;
        for id in self.ends_where(|here, _| here == host) {
            if self.wires.ends.get(&id).is_none_or(|end| end.state == State::Gone) {
                continue;
            }
            if self.random.one_in(2) {
                self.truncate(id);
            }
            if self.random.one_in(2) {
                let delay = self.random.up_to(nanos(self.wires.settings.last_bytes_delay_max));
                self.end(id).in_flight.iter_mut().for_each(|(arrival, _)| *arrival += delay);
            }
            let farewell = if self.random.one_in(2) { Segment::Finish } else { Segment::Reset };
            self.close(id, powered.then_some(farewell));
        }
    }
}

/// Changes how the network behaves from now on.
pub fn set_network(settings: Network) {
    with(|world| world.wires.settings = settings);
}

/// Adds `delay` to all that `from` sends to `to`, in place of any earlier delay.
pub fn set_link_delay(from: Host, to: Host, delay: Duration) {
    with(|world| world.wires.delays_ns.insert((from, to), nanos(delay)));
}

/// Has all that comes to `host`, but from the `spared` one, wait in one queue that passes so many bits a second.
pub fn narrow(host: Host, kbit_per_s: u64, spared: Host) {
    let narrows = Narrows { ns_per_byte: 8_000_000 / kbit_per_s, spared, empty_at: 0 };
    with(|world| world.wires.narrows.insert(host, narrows));
}

/// Lets nothing through from `from` to `to`. The other direction is not affected.
pub fn cut(from: Host, to: Host) {
    with(|world| world.wires.cuts.insert((from, to)));
}

/// Holds up each connection from `from` to `to` at its first write of more than `bytes`, as a wrong MTU does.
pub fn drop_large_packets(from: Host, to: Host, bytes: usize) {
    with(|world| world.wires.write_bytes_max.insert((from, to), bytes));
}

/// Has `host` ignore new connections, as a firewall does. It can still make its own.
pub fn close_ports(host: Host) {
    with(|world| world.wires.closed.insert(host));
}

/// Has `host` refuse new connections until [`mend_all`], as a firewall does that rejects them.
pub fn reject_connections(host: Host) {
    with(|world| world.wires.rejecting.insert(host));
}

/// Whether all packets pass between two hosts, both ways and with no added delay.
pub fn is_sound(a: Host, b: Host) -> bool {
    with(|World { wires, .. }| {
        [(a, b), (b, a)].iter().all(|link| {
            !wires.cuts.contains(link)
                && !wires.write_bytes_max.contains_key(link)
                && wires.delays_ns.get(link).is_none_or(|delay| *delay == 0)
        })
    })
}

/// Undoes [`cut`] and [`drop_large_packets`]. What was held back arrives.
pub fn mend(from: Host, to: Host) {
    with(|world| {
        world.wires.cuts.remove(&(from, to));
        world.wires.write_bytes_max.remove(&(from, to));
        world.retransmit();
    });
}

/// Mends every link.
pub fn mend_all() {
    with(|world| {
        world.wires.cuts.clear();
        world.wires.rejecting.clear();
        world.wires.write_bytes_max.clear();
        world.retransmit();
    });
}

/// Resets every connection between two hosts. Some of what was in flight arrives first, so one end may
/// learn of it, and reconnect, while the other is still receiving.
pub fn break_connections(a: Host, b: Host) {
    with(|world| {
        for id in world.ends_where(|here, there| (here, there) == (a, b) || (here, there) == (b, a)) {
            world.truncate(id);
            world.send(id, Segment::Reset);
        }
    });
}
