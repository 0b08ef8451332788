//! The reads that other threads may answer from the node's cache, without the event loop.
//!
//! Once the adapter has answered a direct read by the usual way, it may *offer* that descriptor. An answer from an offer is
//! right because it is fixed at one moment after its request was read, at which the lease held, and the file's lock was here
//! with no change begun (`Fs::cached_reader`). Its bytes never change afterwards. So an offer is withdrawn without waiting for
//! anybody, and a thread that stands still with an answer in hand harms nobody else.
//!
//! Each offer lapses with the lease under which it was made. The next read then takes the usual way, which renews it.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, RwLock, RwLockWriteGuard};

use allmend_env::now;
use allmend_fs::{CachedReader, Fs};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use zerocopy::FromBytes;

use crate::calls::Adapter;
use crate::calls::compat::io_uring::Asked;
use crate::calls::dispatch::busiest::Demand;
use crate::calls::dispatch::leaving::Stage;
use crate::calls::dispatch::meters::bytes_in;
use crate::calls::long_reads::Cuts;
use crate::protocol::abi::{InHeader, NodeId, Opcode, TRANSFER_LOCK_OWNER, TransferIn};

const TALLIED_MAX: usize = 4096;

/// What the adapter shares with the threads that answer cached reads.
#[derive(Default)]
pub struct Offers {
    are_wanted: AtomicBool,
    are_watched: AtomicBool,
    lease_end_nanos: AtomicU64,
    /// By the kernel's number for the descriptor.
    readers: RwLock<FxHashMap<u64, Offered>>,
    tallies: [Tally; Self::THREADS_MAX],
}

/// One descriptor's offer. It holds only for reads like those that have been found to be no ring's (`compat/io_uring`).
struct Offered {
    reader: CachedReader,
    file_flags: u32,
    /// A read that may go on has to keep the lock.
    cuts: Cuts,
    /// `None` if any will do.
    threads: Option<FxHashSet<u32>>,
}

impl Offered {
    fn read(&self, thread: u32, read: TransferIn) -> Option<Vec<Bytes>> {
        let holds = self.file_flags == read.file_flags
            && !self.cuts.may_follow(read.size.into())
            && self.threads.as_ref().is_none_or(|it| it.contains(&thread));
        holds.then(|| self.reader.read(read.offset, read.size as usize))?
    }
}

/// The reads that one thread has answered, by user, and by caller and inode too while jobs are watched.
/// It has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
struct Tally(Mutex<FxHashMap<(u32, u32, u64), Demand>>);

/// Withdraws a descriptor's offer when it is dropped.
pub struct Offer(Arc<Offers>, u64);

impl Offers {
    /// How many threads can answer at once. More would only wait for the locks of the kernel's queue.
    pub const THREADS_MAX: usize = 4;

    pub(in crate::calls) fn under_lease_of(fs: &Fs) -> Arc<Self> {
        let offers = Arc::<Self>::default();
        let told = Arc::downgrade(&offers);
        // A lease can end sooner than it was going to.
        fs.cluster().on_lease_end(move |end, _| {
            told.upgrade().inspect(|offers| offers.lease_end_nanos.store(end.as_nanos(), SeqCst));
        });
        offers
    }

    /// Says whether there are threads to take up offers. Otherwise no read pays for making one.
    pub fn want(&self, are_wanted: bool) {
        self.are_wanted.store(are_wanted, Relaxed);
    }

    pub(in crate::calls) fn watch(&self, are_watched: bool) {
        // Every request comes here, and a store would take the cache line from the responders.
        if self.are_watched.load(Relaxed) != are_watched {
            self.are_watched.store(are_watched, Relaxed);
        }
    }

    /// The answer to `request`, unless the adapter must have it. `thread` counts from zero.
    pub fn answer(&self, thread: usize, request: &[u8]) -> Option<Vec<Bytes>> {
        let (header, arguments) = InHeader::read_from_prefix(request).ok()?;
        let (read, _) = TransferIn::read_from_prefix(arguments).ok()?;
        if header.opcode != Opcode::Read as u32
            || read.flags & TRANSFER_LOCK_OWNER == 0
            || now().as_nanos() >= self.lease_end_nanos.load(SeqCst)
        {
            return None;
        }
        let pieces = self.readers.read().ok()?.get(&read.handle)?.read(header.thread, read)?;
        let mut tally = self.tallies[thread].0.lock().expect("a panic stops the node");
        let is_watched = self.are_watched.load(Relaxed) && tally.len() < TALLIED_MAX;
        let key = if is_watched { (header.uid, header.thread, header.node) } else { (header.uid, 0, 0) };
        *tally.entry(key).or_default() += Demand { calls: 1, bytes: bytes_in(&pieces) };
        Some(pieces)
    }

    /// No request that is read from now on is answered from an offer that has been made so far.
    pub fn withdraw_all(&self) {
        self.readers().clear();
    }

    fn readers(&self) -> RwLockWriteGuard<'_, FxHashMap<u64, Offered>> {
        self.readers.write().expect("a panic stops the node")
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        self.0.readers().remove(&self.1);
    }
}

impl Adapter {
    /// For the threads that are to answer cached reads.
    pub fn offers(&self) -> &Arc<Offers> {
        &self.offers
    }

    /// Offers the descriptor through which a read was `asked`, if its reads need nothing but the file's bytes.
    pub(in crate::calls) fn offer(&self, asked: Asked<'_>) {
        let Asked { open, thread, transfer: TransferIn { handle: number, file_flags, .. }, .. } = asked;
        if self.offers.are_wanted.load(Relaxed)
            && self.stage.get() == Stage::Serving
            && !self.pins.may_be_any()
            && !self.long_reads.go_on_through(number)
            && !self.must_guard(asked)
            && self.may_skip_admission(open.file().id)
            && let Some(reader) = self.fs.cached_reader(&open.handle)
        {
            open.offer.set(open.offer.take().or_else(|| Some(Offer(self.offers.clone(), number))));
            let mut readers = self.offers.readers();
            let threads = self.may_lose_position(file_flags).then(|| {
                let mut threads = readers.remove(&number).and_then(|it| it.threads).unwrap_or_default();
                threads.insert(thread);
                threads
            });
            readers.insert(number, Offered { reader, file_flags, cuts: self.cuts(), threads });
        }
    }

    /// Adds what other threads have answered to the counters.
    pub(in crate::calls) fn count_answers_from_offers(&self) {
        for Tally(tally) in &self.offers.tallies {
            for ((uid, thread, inode), demand) in
                std::mem::take(&mut *tally.lock().expect("a panic stops the node"))
            {
                self.counts[Opcode::Read as usize].update(|count| count + demand.calls);
                self.reads_from_offers.update(|count| count + demand.calls);
                self.meters.count_demand(uid, demand);
                self.count_for_job(thread, NodeId(inode), demand);
            }
        }
    }
}
