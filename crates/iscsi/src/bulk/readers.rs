//! *Readers*: further sessions for large reads of file data, each with a thread of its own.
//!
//! They never register and never write, so fencing knows nothing of them. Nor are they vetted. Instead each stands beside
//! one login of one carrier, and **its answers count only while that has been a carrier without a break.** So whatever makes
//! the node doubt its disk ends them too.
//!
//! No read depends on them. If the array refuses the login, bars a session without a key, or is slow to answer, the node's own
//! session reads instead, and none is started for a while. Half of the others end too, since the array may be short of
//! sessions, and another node may need one to mount or to log in again.
//!
//! LIO gets none. It admits one login at a time, so a node that stopped in the middle of one would hold up its own fence.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, reached, sleep, spawn, threads, timeout};
use bytes::Bytes;
use tokio::sync::{Notify, mpsc, oneshot};

use super::Demand;
use crate::aside::{Aside, Destination};
use crate::disk::read_parts;
use crate::path::Path;
use crate::queue::{Lane, Request};
use crate::session::Session;
use crate::vendor::Vendor;
use crate::wire::scsi::{Cdb, op};
use crate::{Error, Result};

/// A smaller read takes longer to hand over than to receive.
const BYTES_MIN: usize = 256 << 10;
/// Another reader is started when each has so many reads to do.
const BUSY_READS: usize = 2;
const ANSWER_MAX: Duration = Duration::from_secs(2);
/// How long none is started after one has failed. That doubles while they keep failing, since arrays log such things.
const REST_MIN: Duration = Duration::from_secs(10);
const REST_MAX: Duration = Duration::from_secs(640);

/// The commands of one read, and who waits for their bytes.
type Job = (Vec<Request>, oneshot::Sender<Result<Bytes>>);

/// A session's readers.
#[derive(Default)]
pub(crate) struct Readers {
    count_max: usize,
    all: RefCell<Vec<Rc<Reader>>>,
    demand: Demand,
    last_rest: Cell<Duration>,
    resting_until: Cell<Instant>,
}

struct Reader {
    /// Decides its ISID, so that an array which remembers sessions has few to remember.
    number: u8,
    beside: Rc<Path>,
    /// The session's, when it was started. That rises whenever a path stops being a carrier.
    epoch: u64,
    /// `None` until it is ready, and once it has ended.
    jobs: RefCell<Option<mpsc::UnboundedSender<Job>>>,
    reads: Cell<usize>,
    last_used: Cell<Instant>,
    failure: Cell<Option<Error>>,
    must_end: Notify,
}

/// Counts a read for as long as somebody waits for it.
struct Reading(Rc<Reader>);

impl Readers {
    pub fn new(count_max: usize) -> Rc<Self> {
        Rc::new(Self { count_max, ..Self::default() })
    }

    /// How many are logged in.
    pub fn count(&self) -> usize {
        self.all.borrow().iter().filter(|reader| reader.is_ready()).count()
    }

    /// The `len` bytes that `parts` ask for, or `None` if the `session` must read them itself.
    pub async fn read(
        self: &Rc<Self>,
        session: &Rc<Session>,
        len: usize,
        parts: impl Iterator<Item = Request>,
    ) -> Option<Bytes> {
        if len < BYTES_MIN || self.count_max == 0 || session.vendor.get() == Vendor::Lio {
            return None;
        }
        let (Reading(reader), (answer, answered)) = (&self.choose(session, len)?, oneshot::channel());
        reader.jobs.borrow().as_ref()?.send((parts.collect(), answer)).ok()?;
        let failure = match timeout(ANSWER_MAX, answered).await {
            Ok(Ok(Ok(data))) if data.len() == len => {
                reached("a reader answered");
                return reader.stands(session).then_some(data);
            }
            // The session will meet a bad sector too, and say so.
            Ok(Err(_) | Ok(Err(Error::Medium(_)))) => return None,
            Ok(Ok(Err(Error::Fenced))) => Error::Rejected("it bars a session without a key".into()),
            Ok(Ok(Err(error))) => error,
            Ok(Ok(Ok(_))) => Error::Protocol("a read returned too few bytes".into()),
            Err(_) => Error::Connect(format!("a read has taken {ANSWER_MAX:?}")),
        };
        reader.jobs.take();
        reader.failure.set(Some(failure));
        reader.must_end.notify_one();
        None
    }

    /// The one with the least to do, and of those the oldest, so that any that are not needed fall idle.
    fn choose(self: &Rc<Self>, session: &Rc<Session>, len: usize) -> Option<Reading> {
        let mut all = self.all.borrow_mut();
        let usable = all.iter().filter(|reader| reader.is_ready() && reader.stands(session));
        let chosen = usable.min_by_key(|reader| reader.reads.get()).cloned();
        if chosen.as_ref().is_none_or(|reader| reader.reads.get() >= BUSY_READS) {
            self.demand.note(len);
            let may_start = all.len() < self.count_max
                && all.iter().all(|reader| reader.is_ready())
                && now() >= self.resting_until.get();
            if may_start
                && self.demand.take_if_high()
                && let Some(reader) = Reader::next_after(&all, session)
            {
                all.push(reader.clone());
                spawn(self.clone().keep(session.clone(), reader));
            }
        }
        chosen.inspect(|reader| reader.reads.update(|reads| reads + 1)).map(Reading)
    }

    /// Sees a `reader` through its life.
    async fn keep(self: Rc<Self>, session: Rc<Session>, reader: Rc<Reader>) {
        let outcome = tokio::select! {
            biased;
            _ = session.until(|| !reader.stands(&session)) => Ok(()),
            () = reader.must_end.notified() => reader.failure.take().map_or(Ok(()), Err),
            outcome = reader.run(&session) => outcome,
        };
        reader.jobs.take();
        self.all.borrow_mut().retain(|other| !Rc::ptr_eq(other, &reader));
        if let Err(error) = outcome
            && now() >= self.resting_until.get()
        {
            self.rest_after(&error);
        }
    }

    fn rest_after(&self, error: &Error) {
        reached("a reader failed");
        let is_new = self.last_rest.get().is_zero() || self.resting_until.get().elapsed() >= REST_MAX;
        if is_new {
            tracing::info!("reading with fewer sessions for now, since the disk failed one: {error}");
        }
        self.last_rest.update(|last| if is_new { REST_MIN } else { REST_MAX.min(2 * last) });
        self.resting_until.set(now() + self.last_rest.get());
        let all = self.all.borrow();
        all[all.len() / 2..].iter().for_each(|reader| reader.must_end.notify_one());
    }
}

impl Reader {
    /// One that is to stand beside the carrier that has the fewest of `others`.
    fn next_after(others: &[Rc<Self>], session: &Session) -> Option<Rc<Self>> {
        let count = |path: &Rc<Path>| others.iter().filter(|other| Rc::ptr_eq(&other.beside, path)).count();
        let paths = session.paths.borrow();
        let beside = paths.iter().filter(|path| session.is_carrier(path)).min_by_key(|path| count(path))?;
        let number = (0..=u8::MAX).find(|&free| others.iter().all(|other| other.number != free))?;
        let (jobs, reads, failure, must_end) = Default::default();
        let (beside, epoch, last_used) = (beside.clone(), session.epoch.get(), now().into());
        Some(Rc::new(Self { number, beside, epoch, jobs, reads, last_used, failure, must_end }))
    }

    fn is_ready(&self) -> bool {
        self.jobs.borrow().is_some()
    }

    fn stands(&self, session: &Session) -> bool {
        session.epoch.get() == self.epoch && session.is_carrier(&self.beside)
    }

    /// Starts its thread, and returns when that has ended or been idle.
    async fn run(&self, session: &Session) -> Result<()> {
        let portal = self.beside.portal.for_reader(self.number);
        let destination = Destination::beside(session, &self.beside, portal).ok_or(Error::Closed)?;
        let ((jobs, queue), (logged_in, login)) = (mpsc::unbounded_channel(), oneshot::channel());
        threads::start_event_loop("read disk", async move || _ = serve(destination, logged_in, queue).await)
            .map_err(|error| Error::Connect(format!("no thread for it: {error}")))?;
        let login = timeout(2 * ANSWER_MAX, login).await;
        login
            .ok()
            .and_then(|login| login.ok())
            .ok_or_else(|| Error::Connect("it takes no more logins".into()))?;
        // The login may have reached a disk that has restarted, though the carrier has not noticed yet.
        if session.ask(&self.beside, test_unit_ready()).await.result.is_err() {
            return Ok(());
        }
        self.jobs.replace(Some(jobs.clone()));
        self.last_used.set(now());
        let idle = async {
            while self.reads.get() > 0 || self.last_used.get().elapsed() < threads::IDLE_MAX {
                sleep(threads::IDLE_MAX / 4).await;
            }
        };
        tokio::select! {
            biased;
            () = jobs.closed() => Err(Error::Connect("its connection has ended".into())),
            () = idle => Ok(()),
        }
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.reads.update(|reads| reads - 1);
        self.0.last_used.set(now());
    }
}

fn test_unit_ready() -> Request {
    Request::reading(Cdb::new(op::TEST_UNIT_READY, 0), 0)
}

/// A reader's thread. It logs in once, and reads until the `queue` is closed, the connection ends, or the disk is reset.
async fn serve(
    destination: Destination,
    logged_in: oneshot::Sender<()>,
    mut queue: mpsc::UnboundedReceiver<Job>,
) -> Option<()> {
    let aside = Rc::new(Aside::reach(destination).await?);
    let session = aside.session();
    session.on_trial_until.set(Instant::from_nanos(u64::MAX));
    // This takes the unit attention with which a disk greets a new session.
    timeout(ANSWER_MAX, aside.ask(test_unit_ready())).await.ok()?.result.ok()?;
    let epoch = session.epoch.get();
    logged_in.send(()).ok()?;
    let read = |(parts, answer): Job| {
        let aside = aside.clone();
        spawn(async move {
            let session = aside.session();
            let submit = |part| session.submit(session.lun(), Lane::BulkRead, part);
            let data = read_parts(parts.into_iter().map(submit)).await;
            if session.epoch.get() == epoch {
                _ = answer.send(data);
            }
        })
    };
    let take_jobs = async {
        while let Some(job) = queue.recv().await.filter(|_| session.epoch.get() == epoch) {
            read(job);
        }
    };
    tokio::select! {
        biased;
        _ = session.until(|| session.epoch.get() != epoch) => {}
        () = take_jobs => {}
    }
    session.close();
    // Time for the logout, which spares the array's log a complaint.
    timeout(ANSWER_MAX, aside.ended()).await.ok()
}
