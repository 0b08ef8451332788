//! Saying on the volume that this node is waiting for the writes of a lost path.
//!
//! A drain takes that path's registration, so no fencer's preemption waits for those writes. The keys tell a fencer so
//! (see `registrar`), but an array that restarts from an older copy of them can take that sign away. It cannot take
//! back a durable write. So **the mark is set before a drain sends its first command, and stays until nothing is in doubt.**
//!
//! It shares its sector with the fencers' note, and both are written by compare-and-write. Either the fencer sees the
//! mark, or this node sees the note and never begins the drain. `tools/models/paths.pml` checks that.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_device::{DrainMark, Elsewhere, Testimony};
use allmend_env::{Instant, now, reached};

use crate::path::Path;
use crate::probe::Durability;
use crate::queue::Request;
use crate::registrar::Standing;
use crate::session::Session;
use crate::wire::scsi::{Cdb, FUA, op};
use crate::{Error, Result, SECTOR_BYTES, Swap};

/// The pause before a sector is tried again that the disk has failed.
const FAILURE_PAUSE: Duration = Duration::from_millis(500);

/// One session's mark, if it keeps one.
#[derive(Default)]
pub(crate) struct Marker {
    mark: RefCell<Weak<DrainMark>>,
    /// Which of the volume's LUNs this is, and where the mark lies, unless that is here.
    elsewhere: RefCell<Option<(usize, Elsewhere)>>,
    durability: Cell<Durability>,
    /// What the sector durably says. `None` until a write has succeeded, and after one that has not.
    says_draining: Cell<Option<bool>>,
    /// When to try again, if the disk has failed the last attempt.
    pub retry_at: Cell<Option<Instant>>,
}

impl Marker {
    /// Whether the sector has yet to say that the node `is_draining`.
    pub fn must_say(&self, is_draining: bool) -> bool {
        self.mark.borrow().strong_count() > 0 && self.says_draining.get() != Some(is_draining)
    }

    /// Whether `path` could write the sector now. In standby it can preempt, but not write.
    pub fn can_use(&self, path: &Path) -> bool {
        path.access.get().is_active() && self.retry_at.get().is_none_or(|retry_at| retry_at <= now())
    }
}

impl Session {
    pub fn keep_mark(
        &self,
        mark: &Rc<DrainMark>,
        durability: Durability,
        elsewhere: Option<(usize, Elsewhere)>,
    ) {
        self.marker.elsewhere.replace(elsewhere);
        self.marker.mark.replace(Rc::downgrade(mark));
        self.marker.durability.set(durability);
        self.marker.says_draining.set(mark.is_clear.then_some(false));
        self.update();
    }

    /// Whether the mark is due to be taken away. A preemption that is in doubt could still take a registration.
    pub fn may_clear_mark(&self) -> bool {
        let is_settled = |path: &Rc<Path>| {
            let doubts = path.doubts.borrow();
            doubts.oldest.is_none() && !doubts.registration && !path.is_draining()
        };
        self.marker.must_say(false) && !self.has_given_up() && self.paths.borrow().iter().all(is_settled)
    }

    /// Writes the mark on `path`, or fences this session if the sector shows a fence. Only the registrar may call it.
    pub async fn write_mark(&self, path: &Path, is_draining: bool) -> Result<()> {
        let (marker, mark) = (&self.marker, self.marker.mark.borrow().clone());
        marker.says_draining.set(None);
        let written = self.swap_mark(path, &mark, is_draining).await;
        match &written {
            Ok(()) => {
                marker.says_draining.set(mark.ptr_eq(&marker.mark.borrow()).then_some(is_draining));
                marker.retry_at.set(None);
            }
            Err(Error::Fenced) => path.question_registration(true),
            Err(error @ (Error::Medium(_) | Error::NoSpace)) => {
                if marker.retry_at.replace(Some(now() + FAILURE_PAUSE)).is_none() {
                    tracing::warn!("cannot mark this node's control sector, as a failover needs: {error}");
                }
            }
            // The connection was lost, or the sector has changed since it was read.
            Err(_) => {}
        }
        written
    }

    async fn swap_mark(&self, path: &Path, mark: &Weak<DrainMark>, is_draining: bool) -> Result<()> {
        let (durability, login) = (self.marker.durability.get(), path.logins.get());
        let offset = mark.upgrade().ok_or(Error::Closed)?.offset;
        let (lun, place) = match self.marker.elsewhere.borrow().as_ref() {
            Some((lun, place)) => (*lun, Some(place().ok_or(Error::Closed)?)),
            None => (0, None),
        };
        let old = match &place {
            Some(place) => place.read(offset, SECTOR_BYTES).await?,
            None => self.read_sector(Some(path), offset).await?,
        };
        // Its owner drops it before freeing the slot, which would otherwise look like a fence.
        let (mark, old) = mark.upgrade().zip(old.first_chunk()).ok_or(Error::Closed)?;
        let new = match mark.say(lun, is_draining, old) {
            Ok(new) => new,
            Err(Testimony::Fenced) => {
                reached("a drain's mark met a fencer's note");
                self.standing.replace(Standing::Fenced);
                return Err(Error::Fenced);
            }
            Err(_) => return Err(Error::Medium("the sector reads as damaged".to_owned())),
        };
        drop(mark);
        if let Some(place) = place {
            let swap = place.compare_and_write(offset, old, &new).await;
            if swap == Err(Error::Fenced) {
                self.standing.replace(Standing::Fenced);
            }
            return if swap? == Swap::Done { Ok(()) } else { Err(Error::Closed) };
        }
        let force = if durability == Durability::Fua { FUA } else { 0 };
        let cdb = Cdb::on_sectors(op::COMPARE_AND_WRITE, force, offset / SECTOR_BYTES as u64, 1);
        let swap = Request::writing(cdb, [&old[..], &new].concat().into());
        let flush = Request::reading(Cdb::new(op::SYNCHRONIZE_CACHE_10, 0), 0);
        let losses = self.lost_writes.reports.get();
        for request in [Some(swap), (durability == Durability::Flush).then_some(flush)].into_iter().flatten()
        {
            // A later login has not been vetted, and its flush would not cover the write.
            if !path.is_in_login(login) || self.has_given_up() {
                return Err(Error::Closed);
            }
            self.ask(path, request).await.result?;
        }
        if self.lost_writes.reports.get() == losses { Ok(()) } else { Err(Error::Closed) }
    }
}
