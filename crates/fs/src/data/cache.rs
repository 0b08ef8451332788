//! The bytes that this node has read, and reading ahead.
//!
//! A file's [`Contents`] lie in its inode, so they go with its lock, and they are dropped as soon as anybody here may
//! write (`Exclusive::new`). The reads that fill them hold no lock, and no recall waits for one: its bytes can be reached
//! only through the contents for which it was begun, and so only if the lock has stayed and nobody has written.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_env::{self as env, Part, reached, uses};
use allmend_format::Extent;
use allmend_format::inode::Flag;
use allmend_locks::Mode;
use bytes::Bytes;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;
use tokio::sync::Notify;

use super::{BLOCK, blocks_of};
use crate::inode::Shared;
use crate::tree::Tree;
use crate::{Fs, Result};

/// A miss reads at least this many blocks, aligned.
const TILE_BLOCKS: u64 = 16;
/// No run crosses a multiple of this.
const RUN_BLOCKS: u64 = 256;
/// How far one stream is read ahead, and how much may be on its way before none is.
const AHEAD_BLOCKS_MAX: u64 = 2048;
const AWAITED_BLOCKS_MAX: u64 = 16 * 1024;
/// A stream that is longer leaves nothing behind, unless another has been there before.
const KEPT_STREAM_BYTES: u64 = 1 << 20;

static ZEROS: [u8; (TILE_BLOCKS * BLOCK) as usize] = [0; _];

/// What all files have cached.
pub(crate) struct DataCache {
    blocks_max: u64,
    blocks: Cell<u64>,
    awaited_blocks: Cell<u64>,
    last_id: Cell<u64>,
    /// Where each run is, the longest unused first.
    by_use: RefCell<LinkedHashMap<u64, (Weak<Contents>, u64), FxBuildHasher>>,
}

/// What one file has cached since it was last locked for a change.
pub(crate) struct Contents {
    cache: Rc<DataCache>,
    /// By their first blocks. They do not overlap.
    runs: RefCell<BTreeMap<u64, Rc<Run>>>,
    /// The block up to which a stream has dropped what it had read.
    streamed_to: Cell<u64>,
}

/// The outcome of one disk read, or a piece of a hole.
struct Run {
    id: u64,
    blocks: Range<u64>,
    /// `None` if the read has failed.
    bytes: OnceCell<Option<Bytes>>,
    arrival: Notify,
}

/// Where one handle's last read has ended, and how many bytes it had read in order by then.
#[derive(Default)]
pub(crate) struct Stream(Cell<(u64, u64)>);

impl Stream {
    /// Returns the length of the stream that `bytes` go on with, or zero.
    fn advance(&self, bytes: &Range<u64>) -> u64 {
        let (next, before) = self.0.get();
        let length = if next == bytes.start { before + bytes.end - bytes.start } else { 0 };
        self.0.set((bytes.end, length));
        length
    }
}

impl DataCache {
    pub fn new(bytes_max: usize) -> Rc<Self> {
        let (blocks, awaited_blocks, last_id, by_use) = Default::default();
        Rc::new(Self { blocks_max: bytes_max as u64 / BLOCK, blocks, awaited_blocks, last_id, by_use })
    }

    fn forget(&self, run: &Run) {
        self.by_use.borrow_mut().remove(&run.id);
        self.blocks.update(|sum| sum - (run.blocks.end - run.blocks.start));
    }

    fn shrink(&self) {
        while self.blocks.get() > self.blocks_max {
            let (contents, start) =
                self.by_use.borrow().front().expect("some run has those blocks").1.clone();
            contents.upgrade().expect("contents take their runs along").remove(start);
        }
    }
}

impl Contents {
    fn run_at(&self, block: u64) -> Option<Rc<Run>> {
        let runs = self.runs.borrow();
        runs.range(..=block).next_back().map(|(_, run)| run.clone()).filter(|run| block < run.blocks.end)
    }

    /// The first stretch of `blocks` that no run covers.
    fn first_gap(&self, mut blocks: Range<u64>) -> Option<Range<u64>> {
        while let Some(run) = self.run_at(blocks.start).filter(|_| !blocks.is_empty()) {
            blocks.start = run.blocks.end;
        }
        let next = self.runs.borrow().range(blocks.start..).next().map_or(u64::MAX, |(start, _)| *start);
        (!blocks.is_empty()).then(|| blocks.start..blocks.end.min(next))
    }

    fn add(self: &Rc<Self>, blocks: Range<u64>) -> Rc<Run> {
        let cache = &self.cache;
        cache.last_id.update(|id| id + 1);
        cache.blocks.update(|sum| sum + (blocks.end - blocks.start));
        cache.by_use.borrow_mut().insert(cache.last_id.get(), (Rc::downgrade(self), blocks.start));
        let run =
            Rc::new(Run { id: cache.last_id.get(), blocks, bytes: OnceCell::new(), arrival: Notify::new() });
        self.runs.borrow_mut().insert(run.blocks.start, run.clone());
        run
    }

    fn remove(&self, start: u64) {
        self.runs.borrow_mut().remove(&start).inspect(|run| self.cache.forget(run));
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        self.runs.get_mut().values().for_each(|run| self.cache.forget(run));
    }
}

impl Fs {
    /// `bytes` of the file, which has them all. `None` if they are to be read without the cache. That includes every
    /// failure, which may concern only bytes that the caller has not asked for.
    pub(super) async fn read_cached(
        &self,
        locked: &Shared,
        stream: &Stream,
        bytes: Range<u64>,
    ) -> Result<Option<Vec<Bytes>>> {
        let fields = locked.fields();
        let may_change = locked.guard().mode() == Mode::Exclusive || locked.has_unwritten();
        if !uses(Part::Cache) || may_change || fields.has(Flag::Inline) || fields.unfinished_hole().is_some()
        {
            return Ok(None);
        }
        let new = || Contents { cache: self.data.clone(), runs: RefCell::default(), streamed_to: 0.into() };
        let contents = locked.contents.borrow_mut().get_or_insert_with(|| new().into()).clone();
        let (blocks, streamed) = (blocks_of(bytes.clone()), stream.advance(&bytes));
        let wanted = self.widen(blocks.clone(), streamed);
        if let Some(gap) = contents.first_gap(wanted.start..wanted.end.min(locked.size().div_ceil(BLOCK))) {
            let missing = gap.start..wanted.end.min(locked.size().div_ceil(BLOCK));
            if Box::pin(self.start_reads(locked, &contents, missing)).await.is_err() {
                return Ok(None);
            }
        }
        let next = |run: &Rc<Run>| contents.run_at(run.blocks.end).filter(|_| run.blocks.end < blocks.end);
        let runs: Vec<_> = std::iter::successors(contents.run_at(blocks.start), next).collect();
        runs.iter().for_each(|run| _ = self.data.by_use.borrow_mut().to_back(&run.id));
        self.data.shrink();
        if runs.last().is_none_or(|run| run.blocks.end < blocks.end) {
            return Ok(None);
        }
        let (mut pieces, mut has_waited) = (Vec::with_capacity(runs.len()), false);
        for run in runs {
            while run.bytes.get().is_none() {
                has_waited = true;
                run.arrival.notified().await;
            }
            let Some(Some(whole)) = run.bytes.get() else {
                contents.remove(run.blocks.start);
                return Ok(None);
            };
            let within =
                |at: u64| at.saturating_sub(run.blocks.start * BLOCK).min(whole.len() as u64) as usize;
            pieces.push(whole.slice(within(bytes.start)..within(bytes.end)));
            let is_passed = (run.blocks.end * BLOCK).min(locked.size()) <= bytes.end;
            if streamed > KEPT_STREAM_BYTES && is_passed && contents.streamed_to.get() < run.blocks.end {
                contents.streamed_to.set(run.blocks.end);
                contents.remove(run.blocks.start);
            }
        }
        if has_waited {
            self.cluster.lease().await?;
        } else {
            reached("a read was answered from the node's cache");
        }
        self.expect_not_void(locked.id)?;
        Ok(Some(pieces))
    }

    /// What to have cached for a read of `blocks`, with which a stream has come to this length.
    fn widen(&self, blocks: Range<u64>, streamed_bytes: u64) -> Range<u64> {
        let reads_ahead = uses(Part::Ahead) && self.data.awaited_blocks.get() < AWAITED_BLOCKS_MAX;
        let ahead = if reads_ahead { (4 * streamed_bytes / BLOCK).min(AHEAD_BLOCKS_MAX) } else { 0 };
        let ahead = ahead.min(self.data.blocks_max / 16);
        let step = (ahead / 4).next_power_of_two().clamp(TILE_BLOCKS, RUN_BLOCKS);
        blocks.start / TILE_BLOCKS * TILE_BLOCKS..(blocks.end + ahead).next_multiple_of(step)
    }

    /// Gives `contents` a run for each of `blocks` that has none.
    async fn start_reads(&self, locked: &Shared, contents: &Rc<Contents>, blocks: Range<u64>) -> Result<()> {
        let mut mappings = Tree::of(self, locked).mappings(blocks.clone()).await?;
        mappings.retain(|mapping| mapping.written);
        let mut rest = blocks;
        while let Some(gap) = contents.first_gap(rest.clone()) {
            let end = gap.end.min((gap.start + 1).next_multiple_of(RUN_BLOCKS));
            let next = mappings.get(mappings.partition_point(|mapping| mapping.end() <= gap.start));
            rest.start = match next.and_then(|mapping| mapping.clip(gap.start, end)) {
                Some(mapping) if mapping.index == gap.start => {
                    self.start_read(contents.add(gap.start..mapping.end()), mapping.extent);
                    mapping.end()
                }
                later => {
                    let end = later.map_or(end, |mapping| mapping.index).min(gap.start + TILE_BLOCKS);
                    let zeros = Bytes::from_static(&ZEROS[..((end - gap.start) * BLOCK) as usize]);
                    _ = contents.add(gap.start..end).bytes.set(Some(zeros));
                    end
                }
            };
        }
        Ok(())
    }

    fn start_read(&self, run: Rc<Run>, extent: Extent) {
        let fs = self.this.upgrade().expect("a call is running on it");
        self.data.awaited_blocks.update(|sum| sum + extent.blocks);
        env::spawn(async move {
            _ = run.bytes.set(fs.read_data(extent).await.ok());
            fs.data.awaited_blocks.update(|sum| sum - extent.blocks);
            run.arrival.notify_waiters();
        });
    }
}
