//! Calling the members as a visitor, and telling those that are cut off from those that are dead. This only reads the disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{net, now, random, timeout};
use allmend_format::slot::Heartbeat;
use allmend_format::{InSector, NodeId, SECTOR_BYTES, Superblock};
use futures::future::join_all;

use crate::liveness::terms::{lateness_of, patience_for};
use crate::sectors::slots;
use crate::{Error, Result, Timing, Visit};

/// Of up to so many members, all are called.
const ALL_MAX: usize = 96;
/// Of more, so many are. A cut from one in ten is then found nearly always.
pub(super) const SAMPLED: usize = 32;

/// How long each has to answer. One that lives writes several heartbeats in this time, unless it or the disk is slow.
pub(super) const CALL_TIME: Duration = Duration::from_millis(400);

/// What one call to each member has found.
pub(super) struct Round {
    /// All that nobody has set out to fence, called or not.
    pub members: Vec<NodeId>,
    pub answers: usize,
    pub dead: usize,
    /// Those that do not answer, and may be beating.
    pub cut_off: Vec<(NodeId, SocketAddr)>,
}

enum Found {
    Answers,
    CutOff,
    Dead,
}

pub(super) struct Calls<'a> {
    disk: &'a Disk,
    superblock: &'a Superblock,
    timing: Timing,
    source: IpAddr,
    /// The members that have not answered their last call.
    missed: RefCell<BTreeMap<NodeId, Standstill>>,
    /// Whether a call has found that this machine does not have the source.
    is_astray: Cell<bool>,
}

/// For how long a heartbeat has stood still, and for how long it must.
#[derive(Default)]
struct Standstill {
    length: Duration,
    needed: Duration,
}

impl<'a> Calls<'a> {
    pub fn new(disk: &'a Disk, superblock: &'a Superblock, timing: Timing, source: IpAddr) -> Self {
        Self { disk, superblock, timing, source, missed: RefCell::default(), is_astray: Cell::new(false) }
    }

    /// Calls the members, but for any that `has_called` itself. It fails if they cannot be called from this address.
    pub async fn round(&mut self, has_called: impl Fn(NodeId) -> bool) -> Result<Round> {
        let controls = slots::read_all(self.disk, self.superblock, Duration::ZERO).await?;
        let mut called = Vec::from_iter(controls.into_iter().filter_map(|(slot, control)| {
            let control = control?;
            let tenant = control.tenant.as_ref().filter(|_| control.is_unfenced(control.node_in(slot)))?;
            Some((control.node_in(slot), tenant.address))
        }));
        let members = Vec::from_iter(called.iter().map(|(node, _)| *node));
        self.missed.get_mut().retain(|node, _| members.contains(node));
        if called.len() > ALL_MAX {
            called.sort_by_cached_key(|(node, _)| (!self.missed.borrow().contains_key(node), random()));
            called.truncate(SAMPLED);
        }
        let find = async |&(node, address): &_| match has_called(node) {
            true => Found::Answers,
            false => self.call(node, address).await,
        };
        let found = join_all(called.iter().map(find)).await;
        if self.is_astray.take() {
            let cause = "this machine does not have that address".to_owned();
            return Err(Error::Listen { address: SocketAddr::new(self.source, 0), cause });
        }
        let mut round = Round { members, answers: 0, dead: 0, cut_off: Vec::new() };
        for (member, found) in called.into_iter().zip(found) {
            match found {
                Found::Answers => round.answers += 1,
                Found::Dead => round.dead += 1,
                Found::CutOff => round.cut_off.push(member),
            }
        }
        Ok(round)
    }

    /// Calls `node`. Unless it answers or has plainly ended, that takes [`CALL_TIME`].
    async fn call(&self, node: NodeId, address: SocketAddr) -> Found {
        let Self { disk, superblock, source, timing, .. } = *self;
        let heartbeat = async || {
            let bytes = disk.read(superblock.heartbeat_offset(node.slot), SECTOR_BYTES).await.ok()?;
            Heartbeat::decode(bytes.first_chunk()?, superblock.volume, node.slot.0)
        };
        let (began, before) = (now(), heartbeat().await);
        let call = async {
            let stream = net::connect(address, Some(source).filter(|ip| ip.is_ipv4() == address.is_ipv4()));
            let found = match stream.await {
                Ok(stream) => Visit::begin(stream, superblock, node).await.ok().map(|_| Found::Answers),
                Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
                    self.is_astray.set(true);
                    None
                }
                // From another machine that may be a firewall's word. On this one, it is the predecessor, which has ended.
                Err(error) => (error.kind() == ErrorKind::ConnectionRefused && address.ip() == source)
                    .then_some(Found::Dead),
            };
            let Some(found) = found else { return std::future::pending().await };
            found
        };
        if let Ok(found) = timeout(CALL_TIME, call).await {
            self.missed.borrow_mut().remove(&node);
            return found;
        }
        let heartbeats = before.zip(heartbeat().await);
        let mut missed = self.missed.borrow_mut();
        let still = missed.entry(node).or_default();
        let late = match heartbeats {
            Some((before, after)) if after.key == before.key && after.count > before.count => {
                *still = Standstill::default();
                return Found::CutOff;
            }
            // What has held up these reads may have held up its heartbeat.
            Some((_, after)) => lateness_of(after.terms).max(began.elapsed().saturating_sub(CALL_TIME)),
            None => Timing::default().fence_after,
        };
        still.length += CALL_TIME;
        still.needed = still.needed.max(patience_for(&timing, late).min(Timing::default().fence_after));
        if still.length >= still.needed { Found::Dead } else { Found::CutOff }
    }
}
