//! What the drivers of one run tell each other, outside the file system that they are testing.
//!
//! A driver announces each change once its calls have returned, so any call that another driver begins
//! after hearing of it must show that change or a later one. An answer that shows anything else is sent
//! to the writer's driver to be judged, since only that one knows what came later and whether its node
//! crashed. No clocks are compared. News goes by UDP: what is lost is a check not made, never a false one.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use crate::config::{Config, Part};
use crate::handover::Parcel;
use crate::ledger::{Change, Seen};
use crate::node::{DirId, Incarnation};
use crate::random::mix;
use crate::site::meet;

/// Announcements wait this long for each driver that they go to, which bounds what they cost.
const PAUSE_PER_DRIVER: Duration = Duration::from_millis(1);
const HEARTBEAT: Duration = Duration::from_millis(250);
const SILENCE: Duration = Duration::from_secs(2);

/// Few enough for an Ethernet frame.
const ITEMS_PER_DATAGRAM: usize = 50;
pub const DATAGRAM_BYTES_MAX: usize = 4096;

#[derive(Serialize, Deserialize)]
pub enum Item {
    /// To all.
    Changed { directory: DirId, name: usize, change: Change },
    /// To all.
    Appended { log: u64, end: u64, writer: Incarnation },
    /// To the writer: a call that began after `change` was heard of showed something else.
    Doubt { directory: DirId, name: usize, change: Change, seen: Seen, in_listing: bool, reader: Incarnation },
    /// To the writer: this answer is wrong unless that mount has crashed.
    Lacks { writer: Incarnation, answer: String },
    /// To the taker.
    Parcel { taker: usize, parcel: Parcel },
    /// To the witnesses, before the call. They outlive a machine that loses its power.
    Touch { node: usize, directory: DirId, changes: bool },
    /// To all, again and again once the audit is over.
    Finished,
    /// To all, again and again once the load is over.
    Rested,
}

pub struct News {
    socket: UdpSocket,
    /// Tells this run's datagrams from strays.
    key: u64,
    part: Part,
    nodes_each: usize,
    drivers: Vec<Driver>,
    last_listened: Mutex<Instant>,
    announcements: Mutex<Vec<Item>>,
    has_announcements: Condvar,
}

struct Driver {
    address: SocketAddr,
    last_heard: Mutex<Option<Instant>>,
    /// How long this driver has listened for it since. A stall of this one's is no silence of the other's.
    unheard_for: Mutex<Duration>,
    rested: AtomicBool,
    finished: AtomicBool,
}

impl Driver {
    fn at(address: SocketAddr) -> Driver {
        let (last_heard, unheard_for, rested, finished) = Default::default();
        Driver { address, last_heard, unheard_for, rested, finished }
    }
}

impl News {
    /// Meets the other drivers in the run's directory, and learns their addresses.
    pub fn open(config: &Config) -> Result<News> {
        let resolve = |text: &str| {
            let address = text.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
            address.with_context(|| format!("cannot resolve {text}: give each driver its --host"))
        };
        let own = resolve(&format!("{}:{}", config.host, config.port))?;
        // A machine's name often leads to its loopback on that machine alone, and is then no guide.
        let is_literal = config.host.trim_matches(['[', ']']).parse::<std::net::IpAddr>().is_ok();
        let own = if is_literal { own } else { ([0, 0, 0, 0], config.port).into() };
        let socket =
            UdpSocket::bind(own).with_context(|| format!("cannot listen at {own} for the other parts"))?;
        socket.set_read_timeout(Some(HEARTBEAT))?;
        let addresses = meet(config, "address", &format!("{}:{}", config.host, socket.local_addr()?.port()))?;
        let driver = |text: &String| resolve(text).map(Driver::at);
        Ok(News {
            socket,
            key: addresses.concat().bytes().fold(config.seed, |key, byte| mix(key, byte.into())),
            part: config.part,
            nodes_each: config.mounts.len(),
            drivers: addresses.iter().map(driver).collect::<Result<_>>()?,
            last_listened: Instant::now().into(),
            announcements: Mutex::default(),
            has_announcements: Condvar::new(),
        })
    }

    pub fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.part.count).filter(|&driver| driver != self.part.index)
    }

    pub fn driver_of(&self, node: usize) -> usize {
        node / self.nodes_each
    }

    /// Whether this driver is the one that reads back, in its audit, what `writer` wrote.
    pub fn audits(&self, writer: Incarnation) -> bool {
        (self.driver_of(writer.node.into()) + 1) % self.part.count == self.part.index
    }

    pub fn announce(&self, item: Item) {
        self.announcements.lock().push(item);
        self.has_announcements.notify_one();
    }

    /// Sends at once to the driver of `node`.
    pub fn tell(&self, node: usize, item: Item) {
        self.send([self.driver_of(node)].into_iter(), &[item]);
    }

    /// Sends at once to two drivers that are unlikely to die together with this one.
    pub fn tell_witnesses(&self, item: Item) {
        let Part { index, count } = self.part;
        self.send([1, count.div_ceil(2)].into_iter().map(|hop| (index + hop) % count), &[item]);
    }

    fn send(&self, drivers: impl Iterator<Item = usize>, items: &[Item]) {
        let datagram =
            postcard::to_stdvec(&(self.key, self.part.index, items)).expect("items are plain data");
        for driver in drivers.filter_map(|driver| self.drivers.get(driver)) {
            let _may_be_lost = self.socket.send_to(&datagram, driver.address);
        }
    }

    /// Waits for announcements and sends them. If none come in time, it sends a sign of life.
    pub fn broadcast(&self) {
        let mut waiting = self.announcements.lock();
        self.has_announcements.wait_while_for(&mut waiting, |waiting| waiting.is_empty(), HEARTBEAT);
        let mut items = std::mem::take(&mut *waiting);
        drop(waiting);
        items.extend(self.has_rested(self.part.index).then_some(Item::Rested));
        items.extend(self.has_finished(self.part.index).then_some(Item::Finished));
        let mut batches = items.chunks(ITEMS_PER_DATAGRAM);
        self.send(self.others(), batches.next().unwrap_or_default());
        batches.for_each(|batch| self.send(self.others(), batch));
        std::thread::sleep(PAUSE_PER_DRIVER * self.part.count as u32);
    }

    /// Waits a little for the next datagram, and returns its items.
    pub fn receive(&self, buffer: &mut [u8]) -> Option<Vec<Item>> {
        let length = self.socket.recv(buffer);
        let now = Instant::now();
        let listened = HEARTBEAT.min(now - std::mem::replace(&mut *self.last_listened.lock(), now));
        self.drivers.iter().for_each(|driver| *driver.unheard_for.lock() += listened);
        let (key, from, items): (u64, usize, Vec<Item>) =
            postcard::from_bytes(&buffer[..length.ok()?]).ok()?;
        let driver = self.drivers.get(from).filter(|_| key == self.key)?;
        *driver.unheard_for.lock() = Duration::ZERO;
        *driver.last_heard.lock() = Some(now);
        driver.rested.fetch_or(matches!(items.last(), Some(Item::Rested | Item::Finished)), Relaxed);
        driver.finished.fetch_or(matches!(items.last(), Some(Item::Finished)), Relaxed);
        Some(items)
    }

    /// Says that this driver changes no more files.
    pub fn rest(&self) {
        self.drivers[self.part.index].rested.store(true, Relaxed);
        self.announce(Item::Rested);
    }

    pub fn has_rested(&self, driver: usize) -> bool {
        self.drivers[driver].rested.load(Relaxed)
    }

    pub fn finish(&self) {
        self.drivers[self.part.index].finished.store(true, Relaxed);
        self.send(self.others(), &[Item::Finished]);
    }

    pub fn has_finished(&self, driver: usize) -> bool {
        self.drivers[driver].finished.load(Relaxed)
    }

    pub fn has_heard(&self, driver: usize) -> bool {
        self.drivers[driver].last_heard.lock().is_some()
    }

    /// When another driver was last heard, if it has fallen silent without finishing.
    pub fn silent_since(&self, driver: usize) -> Option<Instant> {
        let last_heard = *self.drivers[driver].last_heard.lock();
        last_heard
            .filter(|_| *self.drivers[driver].unheard_for.lock() >= SILENCE && !self.has_finished(driver))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_driver_that_has_stalled_takes_no_other_for_silent_until_it_has_listened() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(HEARTBEAT)).unwrap();
        let news = News {
            drivers: vec![Driver::at(socket.local_addr().unwrap())],
            socket,
            key: 0,
            part: Part { index: 0, count: 1 },
            nodes_each: 1,
            last_listened: Instant::now().into(),
            announcements: Mutex::default(),
            has_announcements: Condvar::new(),
        };
        let listen = || news.receive(&mut [0; DATAGRAM_BYTES_MAX]);
        news.tell(0, Item::Rested);
        while listen().is_none() {}
        std::thread::sleep(SILENCE);
        listen();
        assert_eq!(news.silent_since(0), None);
        let falls_silent = (0..100).any(|_| listen().is_none() && news.silent_since(0).is_some());
        assert!(falls_silent);
    }
}
