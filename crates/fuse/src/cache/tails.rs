//! Which files this mount's programs may be following as they change, as `tail -f` does.
//!
//! Should the node die, the writers of those wait for its successor, so that no read has to fail (`calls/takeover/ends.rs`), and no
//! page is old. They are the files that stay open for reading, and the programs that keep running.
//! One that is left out costs an error, and never a wrong answer.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use allmend_env::{Instant, now, sleep, wall_clock};
use allmend_fs::{Fs, ListPin};
use futures::{StreamExt, stream};
use tokio::sync::Notify;

use super::Cache;
use super::inodes::Inode;
use crate::protocol::abi::NodeId;
use crate::tables::inodes::InodeRecord;

/// A file that is just opened, read and closed costs no message.
pub const OPEN_MIN: Duration = Duration::from_millis(100);

/// A file is quiet if it had not changed for so long when it was opened, until it grows.
const QUIET_MIN: Duration = Duration::from_secs(600);

const PINS_MAX: usize = 4096;

/// A quiet file gets no pin once there are so many.
const PINS_FOR_QUIET_MAX: usize = PINS_MAX / 2;

const AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Tails {
    candidates: RefCell<Vec<NodeId>>,
    has_candidates: Notify,
    pins: Rc<Cell<usize>>,
}

/// What an inode is in this regard, since it last had no reader.
#[derive(Default)]
pub enum Tail {
    #[default]
    No,
    Candidate {
        since: Instant,
        pins_max: usize,
    },
    Pinned(#[allow(dead_code, reason = "it is kept for its drop")] Box<Pinned>),
}

/// A pin, of which the successor knows.
pub struct Pinned {
    record: InodeRecord,
    id: NodeId,
    count: Rc<Cell<usize>>,
    _pin: ListPin,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        // The record of a forgotten inode may be another's by now.
        if self.record.id() == self.id {
            self.record.set_tailed(false);
        }
        self.count.update(|count| count - 1);
    }
}

impl Inode {
    /// Whether it has a reader, or a program runs from it.
    pub fn may_be_followed(&self) -> bool {
        self.readers.get() > 0 || self.executions.get() > 0
    }
}

impl Cache {
    /// For an `inode` that has been opened, and whose file has this `mtime`.
    pub fn consider_tail(&self, inode: &Inode, mtime: i64) {
        if inode.record.is_some() {
            let long_ago = (wall_clock() - QUIET_MIN).duration_since(UNIX_EPOCH).unwrap_or_default();
            let is_quiet = mtime < long_ago.as_secs() as i64;
            self.nominate(inode, if is_quiet { PINS_FOR_QUIET_MAX } else { PINS_MAX });
        }
    }

    pub(super) fn note_growth(&self, inode: &Inode) {
        self.nominate(inode, PINS_MAX);
    }

    fn nominate(&self, inode: &Inode, pins_max: usize) {
        let mut tail = inode.tail.borrow_mut();
        let is_news = match *tail {
            Tail::No => true,
            Tail::Candidate { pins_max: former, .. } => former < pins_max,
            Tail::Pinned(_) => false,
        };
        if inode.record.is_some() && inode.may_be_followed() && is_news {
            *tail = Tail::Candidate { since: now(), pins_max };
            self.tails.candidates.borrow_mut().push(inode.id);
            self.tails.has_candidates.notify_one();
        }
    }

    /// Waits for candidates, and pins those that stay open.
    pub async fn pin_tails(&self, fs: &Fs) {
        self.tails.has_candidates.notified().await;
        let candidates = self.tails.candidates.take();
        sleep(OPEN_MIN).await;
        let is_due = |it: &Inode, pins| match *it.tail.borrow() {
            Tail::Candidate { since, pins_max } => since.elapsed() >= OPEN_MIN && pins < pins_max,
            _ => false,
        };
        let pin = async |id| {
            let count = self.tails.pins.clone();
            let inode = self.inode(id).filter(|it| is_due(it, count.get()) && fs.cluster().retains())?;
            let _pin = fs.pin_tail(inode.file.id).await.ok()?;
            let record = inode.record.filter(|_| is_due(&inode, 0) && !inode.is_forgotten())?;
            record.set_tailed(true);
            count.update(|count| count + 1);
            Some(inode.tail.replace(Tail::Pinned(Box::new(Pinned { record, id, count, _pin }))))
        };
        stream::iter(candidates).for_each_concurrent(AT_ONCE, async |id| _ = pin(id).await).await;
    }

    /// How many are pinned.
    pub fn tails_pinned(&self) -> usize {
        self.tails.pins.get()
    }
}
