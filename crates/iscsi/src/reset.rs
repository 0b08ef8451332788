//! LOGICAL UNIT RESET: the proof that a fenced path's commands have ended, when no preemption has given one.
//!
//! It ends every command that the disk has accepted, from all nodes, which then log in again and resend
//! theirs. So it is kept for the rare case, and callers that come together share one.
//!
//! Its answer waits for every write that the array holds, and the connection that sent it can carry nothing
//! meanwhile. So it is sent on a session of its own, and this node's heartbeats go on like everybody else's.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use allmend_env::{now, reached, sleep};
use tokio::sync::Mutex;

use crate::alua::Access;
use crate::aside::Aside;
use crate::queue::Request;
use crate::session::{Fence, Session};
use crate::wire::scsi::{Cdb, op};
use crate::{Error, Result};

/// The pause after a refusal, and that after a lost connection.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const RESEND_PAUSE: Duration = Duration::from_millis(20);

/// The usual [`Options::command_timeout`](crate::Options::command_timeout).
pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(180);

/// One session's resets.
#[derive(Default)]
pub(crate) struct Resets {
    /// See [`Options::command_timeout`](crate::Options::command_timeout).
    pub command_timeout: Cell<Duration>,
    /// The ISIDs of other nodes' sessions for which that time has been waited out, or their keys if the disk did not name them.
    pub outwaited: RefCell<BTreeSet<u64>>,
    begun: Cell<u64>,
    /// The number of the last that succeeded. Locked while one is under way.
    completed: Mutex<u64>,
}

impl Resets {
    /// For how long a fenced path's writes are waited out, where nothing can end them. One process's setting must not put
    /// what the others have saved at risk, so it can only lengthen that.
    pub fn write_lifetime(&self) -> Duration {
        self.command_timeout.get().max(COMMAND_TIMEOUT)
    }
}

impl Session {
    /// Returns once no command that the disk had accepted before this call can still take effect.
    ///
    /// If the disk refuses the reset, it returns as soon as the caller `has_other_proof`, or the writes have been waited out.
    /// Only time in which the array is at work counts for that: a controller that hangs neither ends nor drops a write.
    pub async fn reset_unit(&self, has_other_proof: impl AsyncFn() -> bool) -> Result<()> {
        tracing::warn!("resetting the logical unit, to be sure that a fenced path's writes have ended");
        let (mut waited, bound) = (Duration::ZERO, self.resets.write_lifetime());
        // An array may refuse only while it fails over, or is being reset by another node.
        for attempt in 0.. {
            let asked = now();
            match self.send_reset().await {
                Ok(()) => {
                    self.stats.borrow_mut().resets += 1;
                    break;
                }
                Err(Error::Rejected(_)) if waited >= bound => break,
                Err(Error::Rejected(_)) if has_other_proof().await => {
                    reached("a refused reset was not needed");
                    break;
                }
                Err(Error::Rejected(why)) if attempt == 0 => {
                    tracing::warn!(
                        "the disk refuses the reset ({why}); waiting up to {bound:?} for those writes"
                    );
                }
                Err(Error::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_PAUSE).await;
            if !self.all_paths().iter().any(|path| path.portal.is_holding_login.get()) {
                waited += asked.elapsed().min(RETRY_PAUSE * 2);
            }
        }
        Ok(())
    }

    /// Sends a reset to the best controller that is up, until one answers.
    pub async fn send_reset(&self) -> Result<()> {
        let best = || {
            let paths = self.paths.borrow();
            let ready = paths.iter().filter(|path| path.is_up() && path.access.get() != Access::Unavailable);
            ready.min_by_key(|path| (!self.is_carrier(path), path.access.get())).cloned()
        };
        while self.until(|| best().is_some() || self.fence.get() == Fence::Lost).await {
            let path = best().filter(|_| self.fence.get() != Fence::Lost).ok_or(Error::Fenced)?;
            let reply = match Aside::open(self, &path, path.portal.twin()).await {
                Some(aside) => aside.ask(Request::reset()).await,
                // The array may have no room for another session.
                None => self.ask(&path, Request::reset()).await,
            };
            match reply.result {
                Err(Error::Closed) => sleep(RESEND_PAUSE).await,
                Err(error) => return Err(error),
                Ok(_) => {
                    // Our own commands were aborted with the rest, perhaps in silence. Only a new one is told.
                    for path in self.paths.borrow().iter() {
                        drop(self.ask(path, Request::reading(Cdb::new(op::TEST_UNIT_READY, 0), 0)));
                    }
                    return Ok(());
                }
            }
        }
        Err(Error::Closed)
    }

    /// Like [`Self::reset_unit`], but a reset that another caller begins after this call will do.
    pub async fn share_reset(&self) -> Result<()> {
        let Resets { begun, completed, .. } = &self.resets;
        let too_early = begun.get();
        let mut completed = completed.lock().await;
        if *completed <= too_early {
            begun.update(|begun| begun + 1);
            self.reset_unit(async || false).await?;
            *completed = begun.get();
        }
        Ok(())
    }
}
