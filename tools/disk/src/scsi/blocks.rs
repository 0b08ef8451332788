//! The commands that touch the medium, and every way in which they may be unkind.
//!
//! A delayed write lands in two instalments, one on each side of its delay. Whatever falls between them
//! finds it torn: a read, a crash, a preemption, or the death of its initiator.

use std::ops::Range;
use std::time::Duration;

use allmend_iscsi::SECTOR_BYTES;
use allmend_iscsi::wire::framing::SEGMENT_BYTES_MAX;
use allmend_iscsi::wire::number;
use allmend_iscsi::wire::scsi::{FUA, Sense, op};
use bytes::Bytes;
use tokio::sync::SemaphorePermit;

use super::{Done, Failure, Outcome, Task, movers, pause};
use crate::SECTOR;
use crate::faults::Halves;
use crate::medium::{Depth, Medium, first_difference};
use crate::reservations::Access;
use crate::store::{CHUNK_BYTES, pieces};

pub(super) const UNMAP_SECTORS_MAX: u64 = 1 << 20;
pub(super) const UNMAP_RANGES_MAX: u64 = 256;
/// This share of the writes that meet no delay is split all the same, with one turn of the event loop
/// between the halves.
const SPLIT_RATE: f64 = 1.0 / 64.0;
const TORN_READ_GAP_US: u64 = 1000;
/// The least time between the comparison and the write of a swap that is not one step.
const SWAP_GAP_MIN: Duration = Duration::from_micros(200);

impl Task {
    pub(super) async fn read(&self) -> Outcome {
        let range =
            self.transfer_range(if self.faults.bars_strangers { Access::Write } else { Access::Read })?;
        let (faults, dice, tally) = (&self.faults, &self.session.dice, self.tally());
        // Some of the delay comes afterwards, so that an answer can be out of date when it arrives.
        let delay = self.delay(&range);
        let afterwards = if dice.chance(0.5) { delay } else { Duration::ZERO };
        pause(delay - afterwards).await;
        if dice.chance(faults.read_error_rate) || faults.is_bad(&range, |bad| bad.reads) {
            tally.io_errors.add(1);
            return Err(self.io_error(Sense::READ_ERROR));
        }
        let read =
            || self.medium().read(range.clone()).map_err(|error| Failure::host(&error, Sense::READ_ERROR));
        let mut data = read()?;
        if data.len() > SECTOR_BYTES && dice.chance(faults.torn_read_rate) {
            pause(Duration::from_micros(1 + dice.up_to(TORN_READ_GAP_US))).await;
            let (newer, halves) = (read()?, dice.halve(data.len()));
            let differs =
                |runs: &[Range<usize>]| runs.iter().any(|run| data[run.clone()] != newer[run.clone()]);
            tally.torn_reads.add((differs(&halves.first) && differs(&halves.second)).into());
            halves.second.into_iter().for_each(|run| data[run.clone()].copy_from_slice(&newer[run]));
        }
        if !data.is_empty() && dice.chance(faults.flip_rate) {
            let byte = dice.up_to(data.len() as u64 - 1) as usize;
            data[byte] ^= 1 << dice.up_to(7);
            tally.flipped_bits.add(1);
        }
        if self.is_forced() {
            self.persist(range).await?;
        }
        pause(afterwards).await;
        tally.reads.add(1);
        tally.read_bytes.add(data.len() as u64);
        Ok(Done::giving(data, u64::MAX))
    }

    pub(super) async fn write(&self, data: Bytes) -> Outcome {
        let range = self.transfer_range(Access::Write)?;
        let mut wanted_bytes = (range.end - range.start) as usize;
        if self.session.dice.chance(self.faults.short_write_rate) {
            wanted_bytes = wanted_bytes / SECTOR_BYTES / 2 * SECTOR_BYTES;
        }
        let data = &data.slice_ref(whole_sectors(&data, wanted_bytes));
        if self.fails_writing(&range) {
            self.tear(data);
            return self.fail_write(wanted_bytes);
        }
        let (delay, dice) = (self.delay(&range), &self.session.dice);
        if let Some(stray) = self.faults.stray(&range) {
            self.hold(delay).await?;
            if let Some(to) = stray.to.and_then(|to| self.range(to / SECTOR, data.len() as u64 / SECTOR).ok())
            {
                self.change_medium(|| self.medium().write(to.start, data, Depth::Store))?;
            }
            self.tally().stray_writes.add(1);
        } else if self.faults.torn_writes
            && data.len() > SECTOR_BYTES
            && (!delay.is_zero() || dice.chance(SPLIT_RATE))
        {
            let Halves { first, second } = dice.halve(data.len());
            self.land_aside(range.start, data, &first).await?;
            if delay.is_zero() {
                allmend_env::yield_now().await;
            }
            let rest = async {
                self.hold(delay).await?;
                self.land_aside(range.start, data, &second).await
            };
            rest.await.inspect_err(|_| self.tally().torn_writes.add(1))?;
        } else {
            self.hold(delay).await?;
            self.land_aside(range.start, data, std::slice::from_ref(&(0..data.len()))).await?;
        }
        self.tally().writes.add(1);
        self.tally().written_bytes.add(data.len() as u64);
        self.finish_writing(range).await?;
        Ok(Done::took(wanted_bytes))
    }

    /// Lands some of what has arrived of a write that will never be finished.
    pub fn tear(&self, data: &[u8]) {
        let is_write = matches!(self.cdb.op(), op::WRITE_10 | op::WRITE_16) && self.lun == 0;
        if let Ok(range) = self.transfer_range(Access::Write)
            && is_write
            && self.faults.torn_writes
        {
            let wanted_bytes = (range.end - range.start) as usize;
            let data = whole_sectors(data, wanted_bytes);
            let some = self.session.dice.halve(data.len()).first;
            if !some.is_empty() && self.land(range.start, data, &some).is_ok() && wanted_bytes > SECTOR_BYTES
            {
                self.tally().torn_writes.add(1);
            }
        }
    }

    pub(super) async fn compare_and_write(&self, data: &[u8]) -> Outcome {
        self.check(Access::Write)?;
        let sectors = self.cdb.field(13, 1);
        if sectors > 1 || data.len() as u64 != 2 * sectors * SECTOR || self.asks_for_protection() {
            return Err(Sense::INVALID_FIELD.into());
        }
        let range = self.range(self.cdb.field(2, 8), sectors)?;
        let Some((expected, new)) = data.split_at_checked(SECTOR_BYTES) else { return Ok(Done::default()) };
        let mut delay = self.delay(&range);
        let mut early = None;
        if self.faults.swaps_like_lio {
            early = Some(Box::pin(self.compare_early(range.clone(), expected)).await?);
            delay = delay.max(SWAP_GAP_MIN);
        }
        self.hold(delay).await?;
        if self.fails_writing(&range) {
            return self.fail_write(data.len());
        }
        let depth = if self.faults.write_cache_us > 0 { Depth::Cache } else { Depth::Store };
        let swap = || match &early {
            None => self.medium().swap(range.start, expected, new, depth),
            Some((_, None)) => self.medium().write(range.start, new, depth).map(|()| None),
            Some((_, difference)) => Ok(*difference),
        };
        let difference = self.change_medium(swap)?;
        self.tally().compare_and_writes.add(1);
        if let Some(offset) = difference {
            self.tally().miscompares.add(1);
            return Err(Failure::Check(Sense::MISCOMPARE, Some(offset as u16)));
        }
        self.tally().cached_sectors.add((depth == Depth::Cache).into());
        self.finish_writing(range).await?;
        Ok(Done::took(data.len()))
    }

    /// Waits for a turn, and tells where the sector then differs from `expected`. Nothing looks again before the write.
    async fn compare_early(
        &self,
        range: Range<u64>,
        expected: &[u8],
    ) -> Result<(SemaphorePermit<'_>, Option<usize>), Failure> {
        self.hold(Duration::ZERO).await?;
        let turn = self.session.target.swaps_at_once.acquire().await.map_err(|_| Failure::Aborted)?;
        let present = self.medium().read(range).map_err(|error| Failure::host(&error, Sense::READ_ERROR))?;
        Ok((turn, first_difference(&present, expected)))
    }

    pub(super) async fn flush(&self) -> Outcome {
        self.check(Access::Write)?;
        self.named_range()?;
        let has_lost_a_write = self.session.has_lost_a_write.take();
        pause(self.delay(&(0..0))).await;
        if has_lost_a_write {
            return Err(self.io_error(Sense::WRITE_ERROR));
        }
        self.persist(0..self.medium().store.capacity_bytes()).await?;
        self.tally().flushes.add(1);
        Ok(Done::default())
    }

    pub(super) async fn unmap(&self, data: &[u8]) -> Outcome {
        self.check(Access::Write)?;
        let list_bytes = self.cdb.field(7, 2) as usize;
        if self.cdb.0[1] != 0 {
            return Err(Sense::INVALID_FIELD.into());
        }
        let list = match data.get(8..list_bytes) {
            Some(list) => &list[..list.len().min(number(data, 2, 2) as usize)],
            None if list_bytes == 0 => &[],
            None => return Err(Sense::PARAMETER_LENGTH.into()),
        };
        let ranges = list.chunks_exact(16).map(|entry| self.range(number(entry, 0, 8), number(entry, 8, 4)));
        let ranges = ranges.collect::<Result<Vec<_>, _>>()?;
        let sectors: u128 = ranges.iter().map(|range| u128::from((range.end - range.start) / SECTOR)).sum();
        if ranges.len() as u64 > UNMAP_RANGES_MAX || sectors > UNMAP_SECTORS_MAX.into() {
            return Err(Sense::INVALID_PARAMETER.into());
        }
        self.hold(self.delay(&(0..0)) + Duration::from_millis(self.faults.unmap_delay_ms.into())).await?;
        for piece in ranges.iter().flat_map(|range| pieces(range.clone(), CHUNK_BYTES)) {
            self.change_medium(|| self.medium().unmap(piece.clone()))?;
            self.tally().unmapped_bytes.add(piece.end - piece.start);
            // A long unmap must not keep this initiator's heartbeat waiting.
            allmend_env::yield_now().await;
        }
        for range in ranges {
            self.persist(range).await?;
        }
        Ok(Done::took(list_bytes))
    }

    fn medium(&self) -> &Medium {
        &self.session.target.medium
    }

    fn is_forced(&self) -> bool {
        self.cdb.0[1] & FUA != 0
    }

    fn asks_for_protection(&self) -> bool {
        self.cdb.0[1] >> 5 != 0
    }

    fn range(&self, first: u64, sectors: u64) -> Result<Range<u64>, Sense> {
        match first.checked_add(sectors) {
            Some(end) if end <= self.medium().store.capacity_bytes() / SECTOR => {
                Ok(first * SECTOR..end * SECTOR)
            }
            _ => Err(Sense::OUT_OF_RANGE),
        }
    }

    /// The range in a command of 10 or 16 bytes.
    fn named_range(&self) -> Result<Range<u64>, Sense> {
        match self.cdb.op() {
            ..0x80 => self.range(self.cdb.field(2, 4), self.cdb.field(7, 2)),
            _ => self.range(self.cdb.field(2, 8), self.cdb.field(10, 4)),
        }
    }

    fn transfer_range(&self, needed: Access) -> Result<Range<u64>, Failure> {
        self.check(needed)?;
        let range = self.named_range()?;
        if self.asks_for_protection() || range.end - range.start > SEGMENT_BYTES_MAX as u64 {
            return Err(Sense::INVALID_FIELD.into());
        }
        Ok(range)
    }

    fn fails_writing(&self, range: &Range<u64>) -> bool {
        let faults = &self.faults;
        let fails =
            self.session.dice.chance(faults.write_error_rate) || faults.is_bad(range, |bad| bad.writes);
        self.tally().io_errors.add(fails.into());
        fails
    }

    fn fail_write(&self, wanted_bytes: usize) -> Outcome {
        if !self.faults.lacks_fua {
            return Err(self.io_error(Sense::WRITE_ERROR));
        }
        self.session.has_lost_a_write.set(true);
        Ok(Done::took(wanted_bytes))
    }

    fn io_error(&self, usual: Sense) -> Failure {
        self.faults
            .error_sense
            .map_or(usual, |sense| Sense { key: (sense >> 16) as u8, code: sense as u16 })
            .into()
    }

    /// Delays a change. If its connection has ended meanwhile, the change is dropped or lands late.
    async fn hold(&self, delay: Duration) -> Result<(), Failure> {
        if self.faults.unabortable_writes && self.accepted.get().is_none() {
            // In this order, a preemption either finds the write in the back end, or has it refused here.
            let accepted = self.session.target.backend.accept(&self.session.nexus.port);
            self.check(Access::Write)?;
            let _ = self.accepted.set(accepted);
        }
        pause(delay).await;
        if self.session.ended.get() {
            let (late_ms, dice) = (self.faults.late_writes_ms, &self.session.dice);
            if late_ms == 0 || dice.chance(0.25) {
                return Err(Failure::Aborted);
            }
            // Short waits are the likelier, so that many get in just ahead of the fence.
            pause(Duration::from_millis(dice.up_to(dice.up_to(late_ms.into())))).await;
        }
        Ok(())
    }

    fn change_medium<T>(&self, change: impl FnOnce() -> std::io::Result<T>) -> Result<T, Failure> {
        let Some(accepted) = self.accepted.get() else { return self.session.nexus.land(self.ticket, change) };
        let changed = accepted.land(change).ok_or(Failure::Aborted)?;
        self.tally().admitted.add(1);
        changed.map_err(|error| Failure::host(&error, Sense::WRITE_ERROR))
    }

    /// [`Self::land`], on another thread if the write is large and meets no fault there.
    async fn land_aside(&self, offset: u64, data: &Bytes, runs: &[Range<usize>]) -> Result<(), Failure> {
        if data.len() < movers::BYTES_MIN || self.faults.write_cache_us > 0 || self.accepted.get().is_some() {
            return self.land(offset, data, runs);
        }
        let (target, nexus, ticket) = (self.session.target.clone(), self.session.nexus.clone(), self.ticket);
        let (data, runs) = (data.clone(), runs.to_vec());
        let write =
            move |run: Range<usize>| target.medium.write(offset + run.start as u64, &data[run], Depth::Store);
        Box::pin(movers::run(move || nexus.land(ticket, || runs.into_iter().try_for_each(write)))).await
    }

    /// Lands runs of a write's data. With the cache on, some of their sectors reach only the cache.
    fn land(&self, offset: u64, data: &[u8], runs: &[Range<usize>]) -> Result<(), Failure> {
        let write =
            |run: Range<usize>, depth| self.medium().write(offset + run.start as u64, &data[run], depth);
        self.change_medium(|| {
            for run in runs {
                if self.faults.write_cache_us == 0 {
                    write(run.clone(), Depth::Store)?;
                    continue;
                }
                let Halves { first, second } = self.session.dice.halve(run.len());
                self.tally().cached_sectors.add(second.iter().map(|part| part.len() as u64 / SECTOR).sum());
                for (parts, depth) in [(first, Depth::Store), (second, Depth::Cache)] {
                    parts
                        .iter()
                        .try_for_each(|part| write(run.start + part.start..run.start + part.end, depth))?;
                }
            }
            Ok(())
        })
    }

    /// What follows a change that has landed whole: with FUA, making it durable.
    async fn finish_writing(&self, range: Range<u64>) -> Result<(), Failure> {
        if self.session.ended.get() {
            self.tally().late_writes.add(1);
        }
        if !self.is_forced() {
            return Ok(());
        }
        pause(Duration::from_micros(self.session.dice.up_to(self.faults.write_cache_us.into()))).await;
        // Nobody will hear that a dead initiator's write is durable, so it need not be. It stays readable
        // and volatile until someone flushes: the trap for a recoverer that forgets to.
        if self.session.ended.get() {
            return Err(Failure::Aborted);
        }
        self.persist(range).await
    }

    async fn persist(&self, range: Range<u64>) -> Result<(), Failure> {
        self.medium().persist(range).await.map_err(|error| Failure::host(&error, Sense::WRITE_ERROR))
    }
}

/// As much of `data` as the command calls for, in whole sectors.
fn whole_sectors(data: &[u8], wanted_bytes: usize) -> &[u8] {
    &data[..wanted_bytes.min(data.len() - data.len() % SECTOR_BYTES)]
}
