//! The session outlives its connections: it logs in again for ever, and decides which answers are final.
//!
//! A command is reissued only after its last attempt has been answered, or after a new login has made the
//! target drop it. So once a caller has its answer, no copy of the command is left anywhere.
//!
//! A disk that has lost its reservation takes anybody's writes, even those of a node that was fenced. So a
//! session that relies on the reservation looks for it at each login, before any command may follow, and
//! logs in again whenever it may have missed the loss.

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, oneshot};

use crate::connection::Connection;
use crate::login::{Link, Portal};
use crate::queue::{Command, Lane, Queue, Reply, Request};
use crate::wire::scsi::{Sense, sense_key, status};
use crate::{Error, Stats, probe, reservations};

const RECONNECT_PAUSE_MIN: Duration = Duration::from_millis(5);
/// Short, because the others wait only so long for a node's heartbeat once the disk is back.
const RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(100);
const BUSY_PAUSE: Duration = Duration::from_millis(5);
const NOT_READY_PAUSE: Duration = Duration::from_millis(100);
/// An I/O error is final after this many attempts, which take about an eighth of a second.
const FAILURES_MAX: u32 = 7;

/// What the reservation is to a session.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Fence {
    #[default]
    Unneeded,
    ReliedOn,
    /// It was relied on, and found missing. Nothing is sent again, even if it comes back.
    Lost,
}

/// What the handles on a disk share with its connection.
#[derive(Default)]
pub(crate) struct Session {
    pub queue: RefCell<Queue>,
    /// Tells the connection to look at the queue, and at `closed`.
    pub work: Notify,
    pub closed: Cell<bool>,
    /// Rises whenever the disk may have lost its cache.
    pub epoch: Cell<u64>,
    /// The LUN and its serial number, which is empty if it has none.
    pub identity: OnceCell<(u64, Bytes)>,
    pub fence: Cell<Fence>,
    pub stats: RefCell<Stats>,
}

impl Session {
    /// Queues the command at once. The future only waits for its end.
    pub fn submit(&self, lun: u64, lane: Lane, request: Request) -> impl Future<Output = Reply> + use<> {
        let (caller, reply) = oneshot::channel();
        if !self.closed.get() {
            self.stats.borrow_mut().commands += 1;
            self.queue.borrow_mut().push(Command {
                request,
                lun,
                lane,
                reissued: false,
                failures: 0,
                caller,
            });
            self.work.notify_one();
        }
        async {
            reply.await.unwrap_or(Reply { result: Err(Error::Closed), reissued: false, sense: Sense::NONE })
        }
    }

    pub fn close(&self) {
        self.closed.set(true);
        // Dropping a command tells its caller that the session is closed.
        self.queue.borrow_mut().drain().for_each(drop);
        self.work.notify_one();
    }

    /// Puts a command back at the front of the queue.
    pub fn reissue(&self, command: Command) {
        if !self.closed.get() {
            self.stats.borrow_mut().retries += 1;
            self.queue.borrow_mut().push_front(command);
            self.work.notify_one();
        }
    }

    /// Hands the target's answer to the caller, or tries again.
    pub fn conclude(self: &Rc<Self>, mut command: Command, status: u8, sense: Sense, data: Bytes) {
        let pause = match (status, sense.key) {
            (status::GOOD, _) | (status::CHECK_CONDITION, sense_key::RECOVERED_ERROR) => {
                return command.finish(Ok(data));
            }
            (status::RESERVATION_CONFLICT, _) => return command.finish(Err(Error::Fenced)),
            (status::BUSY | status::TASK_SET_FULL, _) => BUSY_PAUSE,
            (status::TASK_ABORTED, _) | (_, sense_key::ABORTED_COMMAND) => {
                command.reissued = true;
                BUSY_PAUSE
            }
            (_, sense_key::UNIT_ATTENTION) => {
                self.epoch.set(self.epoch.get() + u64::from(sense.is_reset()));
                return self.reissue(command);
            }
            (_, sense_key::NOT_READY) => NOT_READY_PAUSE,
            _ if sense == Sense::NO_SPACE => return command.finish(Err(Error::NoSpace)),
            (_, sense_key::ILLEGAL_REQUEST | sense_key::DATA_PROTECT | sense_key::MISCOMPARE) => {
                return command.reject(sense);
            }
            _ if command.failures + 1 == FAILURES_MAX => {
                return command.finish(Err(Error::Medium(sense.to_string())));
            }
            _ => {
                command.reissued = true;
                command.failures += 1;
                Duration::from_millis(1 << command.failures)
            }
        };
        let session = self.clone();
        allmend_env::spawn(async move {
            allmend_env::sleep(pause).await;
            session.reissue(command);
        });
    }

    /// Serves the queue until the session is closed.
    pub async fn run(self: Rc<Self>, portal: Portal, mut link: Link) {
        while let Err(error) = Connection::serve(&self, link).await {
            tracing::warn!("lost the connection to the disk: {error}; reconnecting");
            self.epoch.set(self.epoch.get() + 1);
            let lost = allmend_env::now();
            let Some(next) = self.reconnect(&portal).await else { return };
            if self.fence.get() == Fence::Lost {
                drop(next);
                return self.refuse_everything().await;
            }
            tracing::info!("the disk is back after {:.1?}", lost.elapsed());
            // Once more, so that a number read during the outage is not mistaken for the new session's.
            self.epoch.set(self.epoch.get() + 1);
            self.stats.borrow_mut().reconnects += 1;
            link = next;
        }
    }

    /// Logs in, and makes sure that it is still the same disk. Another one at the same address has no fence
    /// against us, and must not get our writes.
    async fn log_in_again(&self, portal: &Portal) -> io::Result<Link> {
        let mut link = portal.log_in().await?;
        let Some((lun, serial)) = self.identity.get() else { return Ok(link) };
        if !serial.is_empty() && link.ask(*lun, &probe::serial_request()).await? != serial {
            return Err(io::Error::other(
                "what is served there now is not the same disk; bring that one back",
            ));
        }
        // While the reservation stands, the disk itself knows whether this session may write.
        if self.fence.get() == Fence::ReliedOn {
            let answer = link.ask(*lun, &reservations::reservation_request()).await?;
            if !reservations::is_fence(&answer) {
                self.fence.set(Fence::Lost);
            }
        }
        Ok(link)
    }

    /// Takes the place of the fence that the disk has lost, until the session is closed.
    async fn refuse_everything(&self) {
        while !self.closed.get() {
            self.queue.borrow_mut().drain().for_each(|command| command.finish(Err(Error::Fenced)));
            self.work.notified().await;
        }
    }

    /// Tries to log in until that succeeds. `None` if the session is closed first.
    async fn reconnect(&self, portal: &Portal) -> Option<Link> {
        let (mut pause, mut reported) = (RECONNECT_PAUSE_MIN, String::new());
        loop {
            // At random, so that a farm does not knock in step.
            allmend_env::sleep(pause / 2 + pause * (allmend_env::random() % 512) as u32 / 1024).await;
            if self.closed.get() {
                return None;
            }
            match self.log_in_again(portal).await.map_err(|error| error.to_string()) {
                Ok(link) => return Some(link),
                Err(error) if error == reported => {}
                Err(error) => {
                    tracing::warn!("still waiting for the disk: {error}");
                    reported = error;
                }
            }
            pause = (pause * 2).min(RECONNECT_PAUSE_MAX);
        }
    }
}
