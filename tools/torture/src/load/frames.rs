//! Files that are written once and closed, read later by whoever comes, and at last removed.
//!
//! Some are in a directory made just before, which nobody syncs: the close must cover the names that lead to
//! the file. None is removed before it has been read back.
//!
//! A *large* frame is written in two bursts of long writes, and stays open in between, so most faults find one half done.

use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags};
use serde::{Deserialize, Serialize};

use super::Load;
use super::client::{Client, Step};
use super::names::HOT_DIRS;
use super::posix::{absent_as_none, open_at, read_whole};
use crate::history::{Answer, Call, Chore, NOTHING, Object, Stamp, Via};
use crate::pattern::{Family, Pattern};
use crate::promise::Promise;

const SIZES_BYTES: [usize; 5] = [512, 4096, 20_480, 65_536, 262_144];
const WRITE_BYTES: usize = 65_536;
const LARGE_SIZES_BYTES: [usize; 5] = [2 << 20, 3_000_000, 6 << 20, 9_999_000, 16 << 20];
const LARGE_WRITES_BYTES: [usize; 3] = [1 << 20, 600_000, 4 << 20];
const PATTERN: Pattern = Pattern::new(Family::Frame, 0);
/// How many frames are kept for each node.
const KEPT_PER_NODE: usize = 100;

/// A frame that is waiting to be read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Frame {
    stamp: Stamp,
    node: usize,
    /// Whether its close returned. If not, any prefix of it may exist.
    closed: bool,
    is_large: bool,
}

impl Frame {
    /// A small frame that `node` may have begun.
    pub fn begun(stamp: Stamp, node: usize) -> Self {
        Self { stamp, node, closed: false, is_large: false }
    }

    fn is_nested(self) -> bool {
        self.stamp % 4 == 1
    }

    fn dir(self) -> String {
        match self.stamp % 4 {
            0 => format!("hot.{}", self.stamp % HOT_DIRS),
            1 => format!("frames/{}/{}", self.node, self.stamp),
            _ => format!("frames/{}", self.node),
        }
    }

    fn path(self) -> String {
        format!("{}/frame.{}", self.dir(), self.stamp)
    }

    fn size_bytes(self) -> usize {
        let sizes = if self.is_large { LARGE_SIZES_BYTES } else { SIZES_BYTES };
        sizes[self.stamp as usize % sizes.len()]
    }

    fn write_bytes(self) -> usize {
        if self.is_large {
            LARGE_WRITES_BYTES[self.stamp as usize % LARGE_WRITES_BYTES.len()]
        } else {
            WRITE_BYTES
        }
    }
}

impl Load {
    /// Takes one of the frames that are waiting, and says whether there are too many.
    pub fn take_frame(&self, rng: &mut impl Rng) -> Option<(Frame, bool)> {
        let mut frames = self.frames();
        let count = frames.len();
        (count > 0)
            .then(|| (frames.swap_remove(rng.random_range(0..count)), count > KEPT_PER_NODE * self.nodes()))
    }

    /// The size of all the frames that were closed and have not been removed.
    pub fn frame_bytes(&self) -> u64 {
        self.frames().iter().filter(|frame| frame.closed).map(|frame| frame.size_bytes() as u64).sum()
    }
}

impl Client {
    pub fn write_frame(&mut self) -> Step {
        self.write_frame_of(false, || {})
    }

    /// Writes a large frame, with a `rest` in its middle. Then reads and removes the oldest that is waiting, if
    /// there are more than nodes.
    pub fn render(&mut self, rest: impl Fn()) -> Step {
        self.write_frame_of(true, rest)?;
        let mut frames = self.load.frames();
        let large: Vec<_> = (0..frames.len()).filter(|&index| frames[index].is_large).collect();
        let oldest = large.iter().min_by_key(|&&index| frames[index].stamp);
        let frame =
            oldest.filter(|_| large.len() > self.load.nodes()).map(|&index| frames.swap_remove(index));
        drop(frames);
        frame.map_or(Ok(()), |frame| self.read_and_prune(frame, true))
    }

    fn write_frame_of(&mut self, is_large: bool, rest: impl Fn()) -> Step {
        let mut frame = Frame { is_large, ..Frame::begun(self.load.stamp(), self.node) };
        let start = self.load.clock.now();
        frame.closed = self.write_and_close(frame, rest).is_ok();
        if frame.closed {
            let span = (start, self.load.clock.now() + 1);
            self.record(Object::Frame(frame.stamp), Call::Set(frame.stamp), span, Answer::Done)?;
            self.confirm();
        }
        self.load.frames().push(frame);
        Ok(())
    }

    fn write_and_close(&mut self, frame: Frame, rest: impl Fn()) -> Step {
        if frame.is_nested() {
            self.mkdir(&frame.dir())?;
        }
        let file = self.create(&frame.path())?;
        let (bytes, step) = (PATTERN.fill(frame.stamp, frame.size_bytes()), frame.write_bytes());
        for (index, chunk) in bytes.chunks(step).enumerate() {
            self.chore(Chore::Write, || file.write_all_at(chunk, (index * step) as u64))?;
            if index == bytes.len() / 2 / step {
                rest();
            }
        }
        self.close(file)
    }

    /// Reads a frame back, and removes it if there are too many.
    pub fn read_and_prune_frame(&mut self) -> Step {
        let Some((frame, crowded)) = self.load.take_frame(&mut self.rng) else { return Ok(()) };
        self.read_and_prune(frame, crowded)
    }

    /// The same, for a frame that has been taken.
    pub fn read_and_prune(&mut self, frame: Frame, crowded: bool) -> Step {
        let read = self.read_frame(frame);
        if !matches!(read, Ok(found) if crowded || !found) {
            self.load.frames().push(frame);
            return read.map(drop);
        }
        self.remove_if_present(&frame.path(), AtFlags::empty())?;
        if frame.is_nested() {
            self.remove_if_present(&frame.dir(), AtFlags::REMOVEDIR)?;
        }
        Ok(())
    }

    /// Checks a frame's bytes, and returns whether it may exist.
    pub fn read_frame(&mut self, frame: Frame) -> Step<bool> {
        let (root, stamp) = (self.root.clone(), frame.stamp);
        let open = || open_at(&root, &frame.path(), OFlags::RDONLY);
        let read = || absent_as_none(open().and_then(|file| read_whole(&file, frame.size_bytes(), PATTERN)));
        if !frame.closed {
            let is_prefix =
                |bytes: Vec<u8>| PATTERN.verify(&bytes, stamp, bytes.len().min(frame.size_bytes()));
            let named = |what| format!("{}: {what}", frame.path());
            return self
                .verify(Promise::NoUnwritten, || Ok(read()?.map_or(Ok(()), is_prefix).map_err(named)))
                .map(|()| true);
        }
        let answer = self.call(Object::Frame(stamp), Call::Get(Via::Open), || {
            let bytes = read()?.unwrap_or_default();
            // A frame that is absent or cut short has been lost. One with other bytes is corrupt.
            Ok(match PATTERN.verify(&bytes, stamp, bytes.len().min(frame.size_bytes())) {
                Ok(()) => Answer::Value(if bytes.len() == frame.size_bytes() { stamp } else { NOTHING }),
                Err(what) => Answer::Wrong(what),
            })
        })?;
        Ok(answer != Answer::Value(NOTHING))
    }
}
