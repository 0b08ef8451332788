//! The attributes through which `allmend trash` reaches the node. See [`TRASH_ATTRIBUTE`].
//!
//! A job is set up by a `setxattr`, which the kernel refuses on a read-only mount, and does its work in `getxattr`s. For
//! those the kernel locks no directory, and a command that is killed makes no more of them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use allmend_env::{Instant, Pace, now, sleep, spawn};
use allmend_fs::{FileId, TrashJob};
use rustix::io::Errno;

use crate::calls::{Adapter, errno};
use crate::protocol::request::Request;
use crate::{TRASH_ATTRIBUTE, TRASH_FROM_ABOVE};

/// How many jobs one user may have. A further one ends that which has been idle longest.
const JOBS_PER_USER_MAX: usize = 64;

/// A job that has been idle for this long is ended.
const IDLE_MAX: Duration = Duration::from_secs(120);

/// The jobs that are between two steps.
#[derive(Default)]
pub struct TrashJobs {
    /// By user and number.
    waiting: RefCell<BTreeMap<(u32, u64), Waiting>>,
    /// Whether a task is there to end the idle ones.
    are_watched: Cell<bool>,
}

struct Waiting {
    job: TrashJob,
    /// The events that have not been read yet.
    unread: VecDeque<u8>,
    since: Instant,
}

impl Waiting {
    fn abandon(self) {
        spawn(self.job.abandon());
    }
}

/// The number of the job that the attribute `name` stands for, if it stands for one.
pub fn trash_job(name: &[u8]) -> Option<u64> {
    str::from_utf8(name.strip_prefix(TRASH_ATTRIBUTE.as_bytes())?.strip_prefix(b".")?).ok()?.parse().ok()
}

impl Adapter {
    pub(in crate::calls) async fn enable_trash(
        &self,
        dir: FileId,
        value: &[u8],
        request: &Request,
    ) -> Result<(), Errno> {
        self.expect_administrator(request)?;
        let change = serde_json::from_slice(value).map_err(|_| Errno::INVAL)?;
        self.fs.enable_trash(dir, change).await.map_err(errno)
    }

    pub(in crate::calls) async fn disable_trash(&self, dir: FileId, request: &Request) -> Result<(), Errno> {
        self.expect_administrator(request)?;
        self.fs.disable_trash(dir).await.map_err(errno)
    }

    pub(in crate::calls) fn begin_trash_job(
        &self,
        dir: FileId,
        number: u64,
        value: &[u8],
        request: &Request,
    ) -> Result<(), Errno> {
        let value = value.strip_prefix(TRASH_FROM_ABOVE).unwrap_or(value);
        let query = serde_json::from_slice(value).map_err(|_| Errno::INVAL)?;
        let job = TrashJob::new(dir, query).map_err(errno)?;
        let (uid, mut jobs) = (request.header.uid, self.trash_jobs.waiting.borrow_mut());
        let own = jobs.range((uid, 0)..=(uid, u64::MAX));
        if own.clone().count() >= JOBS_PER_USER_MAX
            && let Some((&idlest, _)) = own.min_by_key(|(_, waiting)| waiting.since)
        {
            jobs.remove(&idlest).into_iter().for_each(Waiting::abandon);
        }
        drop(jobs);
        self.park_trash_job((uid, number), job, VecDeque::new());
        Ok(())
    }

    /// The next bytes of a job's events, and no more than `room`. There may be none yet.
    pub(in crate::calls) async fn continue_trash_job(
        &self,
        dir: FileId,
        number: u64,
        room: u32,
        request: &Request,
    ) -> Result<Vec<u8>, Errno> {
        let key = (request.header.uid, number);
        let Waiting { mut job, mut unread, .. } =
            self.trash_jobs.waiting.borrow_mut().remove(&key).ok_or(Errno::NODATA)?;
        job.start_at(dir);
        if unread.is_empty() {
            let (mut stream, pace) = (Vec::new(), Pace::default());
            let events = match job.step(&self.fs, &self.sender(request)).await {
                Ok(events) => events,
                Err(error) => {
                    spawn(job.abandon());
                    return Err(errno(error));
                }
            };
            for event in events {
                pace.step().await;
                event.encode(&mut stream);
            }
            unread = stream.into();
        }
        let piece = unread.drain(..unread.len().min(room as usize)).collect();
        if !job.has_ended() || !unread.is_empty() {
            self.park_trash_job(key, job, unread);
        }
        Ok(piece)
    }

    fn park_trash_job(&self, key: (u32, u64), job: TrashJob, unread: VecDeque<u8>) {
        self.trash_jobs.waiting.borrow_mut().insert(key, Waiting { job, unread, since: now() });
        if self.trash_jobs.are_watched.replace(true) {
            return;
        }
        let adapter = self.this.clone();
        spawn(async move {
            loop {
                sleep(IDLE_MAX / 4).await;
                let Some(adapter) = adapter.upgrade() else { return };
                let mut jobs = adapter.trash_jobs.waiting.borrow_mut();
                jobs.extract_if(.., |_, it| it.since.elapsed() >= IDLE_MAX).for_each(|(_, it)| it.abandon());
                if jobs.is_empty() {
                    return adapter.trash_jobs.are_watched.set(false);
                }
            }
        });
    }
}
