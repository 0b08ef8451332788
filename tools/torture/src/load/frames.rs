//! Files that are written once and closed, read later by whoever comes, and at last removed.
//!
//! Some are in a directory made just before, which nobody syncs: the close must cover the names that lead to
//! the file. None is removed before it has been read back.

use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags};

use super::Load;
use super::client::{Client, Step};
use super::names::HOT_DIRS;
use super::posix::{absent_as_none, open_at, read_whole};
use crate::history::{Answer, Call, Chore, NOTHING, Object, Stamp, Via};
use crate::pattern::{Family, Pattern};
use crate::promise::Promise;

const SIZES_BYTES: [usize; 5] = [512, 4096, 20_480, 65_536, 262_144];
const WRITE_BYTES: usize = 65_536;
const PATTERN: Pattern = Pattern::new(Family::Frame, 0);
/// How many frames are kept for each node.
const KEPT_PER_NODE: usize = 100;

/// A frame that is waiting to be read.
#[derive(Clone, Copy)]
pub struct Frame {
    stamp: Stamp,
    node: usize,
    /// Whether its close returned. If not, any prefix of it may exist.
    closed: bool,
}

impl Frame {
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
        SIZES_BYTES[self.stamp as usize % SIZES_BYTES.len()]
    }
}

impl Load {
    /// The size of all the frames that were closed and have not been removed.
    pub fn frame_bytes(&self) -> u64 {
        self.frames().iter().filter(|frame| frame.closed).map(|frame| frame.size_bytes() as u64).sum()
    }
}

impl Client {
    pub fn write_frame(&mut self) -> Step {
        let mut frame = Frame { stamp: self.load.stamp(), node: self.node, closed: false };
        let start = self.load.clock.now();
        frame.closed = self.write_and_close(frame).is_ok();
        if frame.closed {
            let span = (start, self.load.clock.now() + 1);
            self.record(Object::Frame(frame.stamp), Call::Set(frame.stamp), span, Answer::Done)?;
            self.confirm();
        }
        self.load.frames().push(frame);
        Ok(())
    }

    fn write_and_close(&mut self, frame: Frame) -> Step {
        if frame.is_nested() {
            self.mkdir(&frame.dir())?;
        }
        let file = self.create(&frame.path())?;
        for (index, chunk) in PATTERN.fill(frame.stamp, frame.size_bytes()).chunks(WRITE_BYTES).enumerate() {
            self.chore(Chore::Write, || file.write_all_at(chunk, (index * WRITE_BYTES) as u64))?;
        }
        self.close(file)
    }

    /// Reads a frame back, and removes it if there are too many.
    pub fn read_and_prune_frame(&mut self) -> Step {
        let (frame, crowded) = {
            let mut frames = self.load.frames();
            let count = frames.len();
            if count == 0 {
                return Ok(());
            }
            (frames.swap_remove(self.rng.random_range(0..count)), count > KEPT_PER_NODE * self.load.nodes())
        };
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
