//! The handle through which a node reads and writes.
//!
//! Commands in flight together have no order among themselves. Dropping a future does not recall its
//! command: only an answer, a later session or a fence proves that it can no longer land.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::Device;
use allmend_env::Instant;
use allmend_env::critical_path::{Step, Waiting};
use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Notify;

use crate::bulk::Readers;
use crate::lost_writes::Attempts;
use crate::probe::{Durability, Unit};
use crate::queue::{Lane, Reply, Request};
use crate::read_back::EarlyReads;
use crate::session::Session;
use crate::wire::put_number;
use crate::wire::scsi::{Cdb, FUA, op, sense_key};
use crate::{Disk, Error, Options, Result, SECTOR_BYTES, Stats, Swap, Url};

const SECTOR: u64 = SECTOR_BYTES as u64;

/// A read that keeps failing is logged once in this time, and so many different ones at most.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(60);
const COMPLAINTS_MAX: usize = 100;

/// For how long a flush that finds a thin disk full is repeated, and how often.
const FLUSH_PATIENCE: Duration = Duration::from_secs(3);
const FLUSH_PAUSE: Duration = Duration::from_millis(50);

/// A handle on a session. Clones share it, and the last one closes it.
#[derive(Clone)]
pub(crate) struct Initiator {
    pub shared: Rc<Shared>,
    pub urgent: bool,
}

pub(crate) struct Shared {
    pub session: Owned,
    pub unit: Unit,
    pub url: Url,
    pub local_ip: IpAddr,
    /// Set by the one attempt to register, and never cleared.
    pub key: Cell<Option<u64>>,
    /// The reads that have lately failed and been logged, by offset and length.
    pub complaints: RefCell<BTreeMap<(u64, usize), Instant>>,
    /// Signalled each time that a flush waits for room.
    pub flush_lacks_room: Notify,
    pub early_reads: EarlyReads,
    pub readers: Rc<Readers>,
    /// How to open another session. `None` if the disk would take that for this one.
    pub again: Option<(Url, Options)>,
}

/// Closes the session when dropped, which ends its tasks.
pub(crate) struct Owned(pub Rc<Session>);

impl Drop for Owned {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[async_trait(?Send)]
impl Device for Initiator {
    fn identity(&self) -> String {
        let lun =
            self.shared.session.0.identity.get().map(|(number, name)| format!("{name} as LUN {number}"));
        let mut portals = Vec::from_iter(self.stats().paths.into_iter().map(|path| path.portal));
        portals.sort();
        portals.dedup();
        format!("{} at {}", lun.unwrap_or_default(), portals.join(","))
    }

    fn url(&self) -> String {
        self.shared.url.to_string()
    }

    fn names(&self) -> Vec<String> {
        self.shared.session.0.identity.get().map(|(_, lun)| lun.names.clone()).unwrap_or_default()
    }

    async fn another_session(&self) -> Result<Disk> {
        let is_alone = || Error::Invalid("this disk cannot tell two sessions of one name apart".to_owned());
        let (url, options) = self.shared.again.as_ref().ok_or_else(is_alone)?;
        let other = crate::connect::open(url, options.for_another_session()).await?;
        match [self, &other].map(|it| it.shared.session.0.identity.get()) {
            [Some((_, ours)), Some((_, found))] if ours.is_same_lun(found) => Ok(Rc::new(other)),
            _ => Err(Error::Connect(format!("{url}: it is not the same disk as was first reached"))),
        }
    }

    fn capacity_bytes(&self) -> u64 {
        self.shared.unit.capacity_bytes.get()
    }

    async fn refresh_capacity(&self) -> Result<()> {
        let Shared { session, unit, .. } = &*self.shared;
        let bytes = crate::probe::read_capacity(&session.0, unit.lun).await?;
        unit.capacity_bytes.update(|known| known.max(bytes));
        Ok(())
    }

    fn can_fail_over(&self) -> bool {
        self.shared.session.0.has_several_paths()
    }

    fn failover_delay(&self) -> Duration {
        self.shared.session.0.failover_delay()
    }

    fn times_heard(&self) -> u64 {
        self.shared.session.0.paths.borrow().iter().map(|path| path.portal.times_heard.get()).sum()
    }

    fn since_served(&self) -> Duration {
        self.shared.session.0.served_at.get().elapsed()
    }

    fn local_ip(&self) -> IpAddr {
        self.shared.local_ip
    }

    fn urgent(&self) -> Disk {
        Rc::new(self.hurried())
    }

    fn session(&self) -> u64 {
        self.shared.session.0.epoch.get()
    }

    fn close(&self) {
        self.shared.session.0.close();
    }

    fn stats(&self) -> Stats {
        let session = &self.shared.session.0;
        let paths = session.paths.borrow().iter().map(|path| path.status(session)).collect();
        Stats { paths, read_sessions: self.shared.readers.count() as u64, ..session.stats.borrow().clone() }
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.check_range(offset, len as u64)?;
        let _step = Waiting::on(Step::DiskRead);
        self.count_read(len);
        let began = allmend_env::now();
        let data = read_parts(self.parts_of_read(offset, len).map(|part| self.submit(part))).await;
        self.count(|stats| stats.read_latency.add(len, began.elapsed()));
        let data = data.map_err(|error| self.complain_of_read(offset, len, error))?;
        if data.len() != len {
            return Err(Error::Protocol(format!("a read of {len} bytes returned {}", data.len())));
        }
        Ok(data)
    }

    async fn read_data(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.check_range(offset, len as u64)?;
        let (Shared { readers, session, .. }, step) = (&*self.shared, Waiting::on(Step::DiskRead));
        let Some(data) = readers.read(&session.0, len, self.parts_of_read(offset, len)).await else {
            drop(step);
            return self.read(offset, len).await;
        };
        self.count_read(len);
        self.count(|stats| stats.read_bytes_aside += len as u64);
        Ok(data)
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        self.check_range(offset, data.len() as u64)?;
        let _step = Waiting::on(Step::DiskWrite);
        let (step, began) = (self.shared.unit.transfer_bytes_max, allmend_env::now());
        let part = |start: usize| {
            let data = data.slice(start..data.len().min(start + step));
            self.submit(self.counted_write(offset + start as u64, data))
        };
        let mut attempts = Attempts::begin(&self.shared.session.0.lost_writes);
        loop {
            let session = self.session();
            match data.len() {
                1.. if data.len() <= step => drop(part(0).await.result?),
                len => drop(all((0..len).step_by(step).map(part)).await?),
            }
            if self.settle(session).await? {
                self.count(|stats| stats.write_latency.add(data.len(), began.elapsed()));
                return Ok(());
            }
            Box::pin(attempts.again()).await?;
        }
    }

    async fn write_and_look(&self, offset: u64, data: Bytes) -> Result<bool> {
        if !self.wants_early_read(data.len()) {
            return self.write(offset, data).await.map(|()| false);
        }
        self.check_range(offset, data.len() as u64)?;
        let _step = Waiting::on(Step::DiskWrite);
        self.write_with_read(offset, data).await
    }

    async fn flush(&self) -> Result<()> {
        let began = allmend_env::now();
        loop {
            match self.flush_once().await {
                Err(Error::NoSpace) if began.elapsed() < FLUSH_PATIENCE => {}
                flushed => return flushed,
            }
            self.shared.flush_lacks_room.notify_one();
            allmend_env::sleep(FLUSH_PAUSE).await;
        }
    }

    async fn flush_lacks_room(&self) {
        self.shared.flush_lacks_room.notified().await;
    }

    async fn unmap(&self, offset: u64, len: u64) -> Result<()> {
        self.check_range(offset, len)?;
        let step = self.shared.unit.unmap_bytes_max;
        if step == 0 {
            return Ok(());
        }
        for start in (0..len).step_by(step as usize) {
            let mut list = vec![0; 24];
            put_number(&mut list, 0, 2, 22);
            put_number(&mut list, 2, 2, 16);
            put_number(&mut list, 8, 8, (offset + start) / SECTOR);
            put_number(&mut list, 16, 4, step.min(len - start) / SECTOR);
            self.submit(Request::writing(Cdb::new(op::UNMAP, 0).with(7, 2, 24), list.into())).await.result?;
        }
        Ok(())
    }

    async fn compare_and_write(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
    ) -> Result<Swap> {
        let needs_turn = self.shared.session.0.needs_turn().await?;
        self.swap(offset, expected, new, self.shared.key.get().filter(|_| needs_turn)).await
    }

    fn takes_turns(&self) -> bool {
        self.shared.session.0.has_turns()
    }

    fn assume_all_take_turns(&self) {
        self.shared.session.0.all_take_turns.set(true);
    }

    async fn compare_and_write_out_of_turn(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
    ) -> Result<Swap> {
        self.shared.session.0.vet_after(offset, self.swap(offset, expected, new, None)).await
    }
}

impl Initiator {
    /// A compare-and-write. Given this handle's key, it waits for a turn.
    async fn swap(
        &self,
        offset: u64,
        expected: &[u8; SECTOR_BYTES],
        new: &[u8; SECTOR_BYTES],
        key: Option<u64>,
    ) -> Result<Swap> {
        self.check_range(offset, SECTOR)?;
        self.count(|stats| stats.compare_and_writes += 1);
        let _step = Waiting::on(Step::DiskWrite);
        let cdb = Cdb::on_sectors(op::COMPARE_AND_WRITE, self.force(), offset / SECTOR, 1);
        let swap = async |old: &[u8]| {
            let request = Request::writing(cdb, [old, new].concat().into());
            match key {
                Some(key) => self.shared.session.0.swap_in_turn(key, request).await,
                // A session that cannot take turns has nothing but the disk's own lock.
                None if !self.shared.session.0.takes_turns() => self.submit(request).await,
                None => self.shared.session.0.carry_out(request, async |it| self.submit(it).await).await,
            }
        };
        let (mut attempts, mut was_made) = (Attempts::begin(&self.shared.session.0.lost_writes), false);
        let (mut may_be_made, began) = (false, allmend_env::now());
        loop {
            let session = self.session();
            let mut reply = swap(expected).await;
            if may_be_made && reply.sense.key == sense_key::MISCOMPARE {
                // A cache may go on showing what it has failed to write out.
                reply = swap(new).await;
            } else {
                was_made |= reply.result.is_ok();
            }
            may_be_made |= was_made || reply.reissued;
            let (outcome, is_durable) = match reply.result {
                Ok(_) => (if was_made { Swap::Done } else { Swap::Miscompare }, self.settle(session).await?),
                Err(error) if reply.sense.key != sense_key::MISCOMPARE => return Err(error),
                // An earlier attempt may be readable and not durable, and the caller is about to trust it.
                Err(_) if may_be_made => {
                    self.flush_and_listen().await?;
                    (Swap::Miscompare, !attempts.has_met_a_loss())
                }
                Err(_) => (Swap::Miscompare, true),
            };
            if is_durable {
                self.count(|stats| stats.write_latency.add(SECTOR_BYTES, began.elapsed()));
                return Ok(outcome);
            }
            Box::pin(attempts.again()).await?;
        }
    }

    pub(crate) fn counted_write(&self, offset: u64, data: Bytes) -> Request {
        let bytes = data.len() as u64;
        self.count(|stats| {
            stats.writes += 1;
            stats.written_bytes += bytes;
        });
        Request::writing(Cdb::on_sectors(op::WRITE_16, self.force(), offset / SECTOR, bytes / SECTOR), data)
    }

    pub(crate) fn parts_of_read(&self, offset: u64, len: usize) -> impl Iterator<Item = Request> {
        let step = self.shared.unit.transfer_bytes_max;
        (0..len).step_by(step).map(move |start| {
            let (first, bytes) = ((offset + start as u64) / SECTOR, step.min(len - start));
            Request::reading(Cdb::on_sectors(op::READ_16, 0, first, bytes as u64 / SECTOR), bytes)
        })
    }

    pub(crate) fn count_read(&self, len: usize) {
        self.count(|stats| {
            stats.reads += len.div_ceil(self.shared.unit.transfer_bytes_max) as u64;
            stats.read_bytes += len as u64;
        });
    }

    /// Logs a read that the disk has failed, and has the error say where.
    fn complain_of_read(&self, offset: u64, len: usize, error: Error) -> Error {
        let Error::Medium(cause) = error else { return error };
        let place = match (offset / SECTOR, len as u64 / SECTOR) {
            (sector, 1) => format!("sector {sector}"),
            (first, count) => format!("sectors {first}-{}", first + count - 1),
        };
        let mut complaints = self.shared.complaints.borrow_mut();
        complaints.retain(|_, logged| logged.elapsed() < COMPLAINT_PERIOD);
        if complaints.len() < COMPLAINTS_MAX && !complaints.contains_key(&(offset, len)) {
            complaints.insert((offset, len), allmend_env::now());
            tracing::error!("the disk has failed a read of {place} ({cause}); check the array's own log");
        }
        Error::Medium(format!("{cause}, reading {place}"))
    }

    /// The same session, for commands that overtake all that wait.
    pub fn hurried(&self) -> Initiator {
        Initiator { shared: self.shared.clone(), urgent: true }
    }

    /// The bit that makes a write durable, if the disk takes it.
    fn force(&self) -> u8 {
        if self.shared.unit.durability == Durability::Fua { FUA } else { 0 }
    }

    async fn flush_once(&self) -> Result<()> {
        self.count(|stats| stats.flushes += 1);
        let _step = Waiting::on(Step::DiskWrite);
        self.shared.session.0.outlast_rests().await;
        let _unanswered = self.shared.session.0.lost_writes.list_flush();
        // On every carrier, so that a controller which served a read and has died since cannot go unnoticed.
        let request = Request::reading(Cdb::new(op::SYNCHRONIZE_CACHE_10, 0), 0);
        let copies = self.shared.session.0.submit_to_all(self.shared.unit.lun, self.lane(&request), &request);
        all(copies.into_iter()).await.map(drop)
    }

    /// Flushes, if the disk needs that to make an acknowledged change durable. False if the change may have
    /// been lost first, because the disk has left the `session` in which it was sent.
    async fn settle(&self, session: u64) -> Result<bool> {
        if self.shared.unit.durability != Durability::Flush {
            return Ok(true);
        }
        self.flush_and_listen().await?;
        Ok(self.session() == session)
    }

    /// Flushes, and waits for the flushes beside this one, any of which may have drawn the report of a lost write.
    async fn flush_and_listen(&self) -> Result<()> {
        Box::pin(self.flush_once()).await?;
        if self.shared.unit.durability == Durability::Flush {
            Box::pin(self.shared.session.0.lost_writes.outlast_flushes()).await;
        }
        Ok(())
    }

    pub(crate) fn submit(&self, request: Request) -> impl Future<Output = Reply> + use<> {
        self.shared.session.0.submit(self.shared.unit.lun, self.lane(&request), request)
    }

    fn lane(&self, request: &Request) -> Lane {
        if self.urgent { Lane::Urgent } else { Lane::ordinary(request) }
    }

    pub(crate) fn count(&self, update: impl FnOnce(&mut Stats)) {
        update(&mut self.shared.session.0.stats.borrow_mut());
    }

    fn check_range(&self, offset: u64, len: u64) -> Result<()> {
        let inside = offset.checked_add(len).is_some_and(|end| end <= self.capacity_bytes());
        if inside && offset.is_multiple_of(SECTOR) && len.is_multiple_of(SECTOR) {
            return Ok(());
        }
        Err(Error::Invalid(format!("{len} bytes at {offset} are not whole sectors within the disk")))
    }
}

/// The bytes of all the `parts` of a read. Those of a single one are not copied.
pub(crate) async fn read_parts(
    mut parts: impl Iterator<Item = impl Future<Output = Reply>>,
) -> Result<Bytes> {
    match (parts.next(), parts.next()) {
        (Some(only), None) => only.await.result,
        (first, second) => Ok(all(first.into_iter().chain(second).chain(parts)).await?.concat().into()),
    }
}

/// Sends every part, and waits for all of them even if one fails: none may land after the caller is told.
async fn all(parts: impl Iterator<Item = impl Future<Output = Reply>>) -> Result<Vec<Bytes>> {
    let mut results = Vec::new();
    for part in parts.collect::<Vec<_>>() {
        results.push(part.await.result);
    }
    results.into_iter().collect()
}
