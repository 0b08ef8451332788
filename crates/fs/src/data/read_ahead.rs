//! Read-ahead, for a handle that reads a file in order.
//!
//! The reads run with no lock, so what they bring may be anything. It is used only by a caller that has the lock, and
//! only if the lock has stayed on this node, and nobody here has taken it exclusively, since they were planned.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{self as env, Task, pool, reached};
use allmend_format::inode::Flag;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared as SharedFuture;

use super::{FileData, blocks_of};
use crate::Result;
use crate::inode::{Inode, Shared, Tree};

/// What a handle has not touched for this long, or up to twice that, is dropped.
const IDLE_MAX: Duration = Duration::from_secs(1);

/// How one handle has been reading.
#[derive(Default)]
pub(super) struct ReadAhead {
    /// The bytes that it has asked for in order, up to the last.
    streak: Cell<(u64, u64)>,
    window: RefCell<Option<Rc<Window>>>,
}

/// Consecutive chunks of one state of a file.
struct Window {
    inode: Weak<Inode>,
    exclusive_uses: u64,
    chunks: RefCell<VecDeque<Chunk>>,
    is_in_use: Cell<bool>,
}

#[derive(Clone)]
struct Chunk {
    bytes: Range<u64>,
    /// `None` if the read has failed. Whoever needs the bytes then reads them itself.
    data: SharedFuture<Task<Option<Bytes>>>,
    _share: Rc<Share>,
}

/// A part of the node's bound, which is held until a chunk has been both read and dropped.
struct Share {
    bytes: u64,
    node_bytes: Rc<Cell<u64>>,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.node_bytes.update(|sum| sum - self.bytes);
    }
}

impl Window {
    fn is_of(&self, locked: &Shared) -> bool {
        self.inode.as_ptr() == Rc::as_ptr(&locked.inode) && self.exclusive_uses == locked.exclusive_uses.get()
    }

    /// Takes the chunks that hold all of `bytes`, if they are there. The last stays if it holds more.
    fn take(&self, bytes: &Range<u64>) -> Option<Vec<Chunk>> {
        let mut chunks = self.chunks.borrow_mut();
        let touches = |chunk: &&Chunk| chunk.bytes.start < bytes.end && bytes.start < chunk.bytes.end;
        let found: Vec<_> = chunks.iter().filter(touches).cloned().collect();
        chunks.retain(|chunk| chunk.bytes.end > bytes.end);
        self.is_in_use.set(true);
        (found.first()?.bytes.start <= bytes.start && bytes.end <= found.last()?.bytes.end).then_some(found)
    }

    async fn drop_idle_chunks(this: Weak<Self>) {
        while this.upgrade().is_some_and(|window| window.is_in_use.replace(false)) {
            env::sleep(IDLE_MAX).await;
        }
        this.upgrade().inspect(|window| drop(window.chunks.take()));
    }
}

impl FileData {
    /// Notes a read of `bytes`, which lie within the size, and reads on if it is one of a stream. Returns them if
    /// they were read ahead.
    pub(super) async fn read_ahead(
        &self,
        state: &ReadAhead,
        locked: &Shared,
        bytes: Range<u64>,
    ) -> Result<Option<Bytes>> {
        let (start, end) = state.streak.get();
        let start = if end == bytes.start { start } else { bytes.start };
        state.streak.set((start, bytes.end));
        let window = state.window.take().filter(|window| window.is_of(locked) && start < bytes.start);
        // One read is no stream, and short ones have to go on for a while.
        let is_stream = start < bytes.start && bytes.end - start >= self.streaming.chunk_bytes();
        if !is_stream || locked.has_buffered() || locked.fields().has(Flag::Inline) {
            return Ok(None);
        }
        let window = window.filter(|window| !window.chunks.borrow().is_empty()).unwrap_or_else(|| {
            let (inode, exclusive_uses) = (Rc::downgrade(&locked.inode), locked.exclusive_uses.get());
            let window =
                Rc::new(Window { inode, exclusive_uses, chunks: RefCell::default(), is_in_use: true.into() });
            env::spawn(Window::drop_idle_chunks(Rc::downgrade(&window)));
            window
        });
        state.window.replace(Some(window.clone()));
        let found = window.take(&bytes);
        let reach = (2 * (bytes.end - start)).min(self.streaming.window_bytes / 2);
        Box::pin(self.extend(&window, locked, &bytes, reach)).await?;
        let Some(found) = found else { return Ok(None) };
        let Some(data) = gather(found, bytes).await else { return Ok(None) };
        reached("a read found its bytes read ahead");
        self.volume.cluster.lease().await?;
        self.volume.expect_not_void(locked.id)?;
        Ok(Some(data))
    }

    /// Starts reads until the window has `reach` bytes past the `last` read, or the node has no more room.
    async fn extend(&self, window: &Window, locked: &Shared, last: &Range<u64>, reach: u64) -> Result<()> {
        let (size, step) = (locked.size(), self.streaming.chunk_bytes());
        let next = || window.chunks.borrow().back().map_or(last.end, |chunk| chunk.bytes.end);
        // Chunks end where the reads to come are likely to, so that those need no copy.
        let phase = if last.end - last.start == step { last.end % step } else { 0 };
        while let start = next()
            && start < size.min(last.end + reach)
            && self.bytes_read_ahead.get() < self.streaming.node_bytes_max / 2
            && let Some(data) = self.this.upgrade()
        {
            let bytes = start..size.min(start + step - (start + step - phase) % step);
            let mappings = Tree::of(&self.volume, locked).mappings(blocks_of(bytes.clone())).await?;
            if next() != start {
                break;
            }
            let share = Rc::new(Share { bytes: step, node_bytes: self.bytes_read_ahead.clone() });
            self.bytes_read_ahead.update(|sum| sum + step);
            let (held, range) = (share.clone(), bytes.clone());
            let read = env::spawn(async move {
                let _held = held;
                data.read_mapped(mappings, range, size).await.ok()
            });
            window.chunks.borrow_mut().push_back(Chunk { bytes, data: read.shared(), _share: share });
        }
        Ok(())
    }
}

/// The `bytes` that the `chunks` hold between them.
async fn gather(chunks: Vec<Chunk>, bytes: Range<u64>) -> Option<Bytes> {
    let part = async |chunk: &Chunk| {
        let within = |at: u64| (at.clamp(chunk.bytes.start, chunk.bytes.end) - chunk.bytes.start) as usize;
        Some(chunk.data.clone().await?.slice(within(bytes.start)..within(bytes.end)))
    };
    if let [only] = &chunks[..] {
        return part(only).await;
    }
    let mut whole = pool::with_capacity((bytes.end - bytes.start) as usize);
    for chunk in &chunks {
        whole.extend_from_slice(&part(chunk).await?);
    }
    Some(whole.freeze())
}
