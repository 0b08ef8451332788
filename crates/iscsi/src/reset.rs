//! LOGICAL UNIT RESET: the proof that a fenced path's commands have ended, when no preemption has given one.
//!
//! It ends every command that the disk has accepted, from all nodes, which then log in again and resend
//! theirs. So it is kept for the rare case, and callers that come together share one.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{now, sleep};
use tokio::sync::Mutex;

use crate::queue::{Lane, Reply, Request};
use crate::session::Session;
use crate::{Error, Result};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// One session's resets.
#[derive(Default)]
pub(crate) struct Resets {
    /// See [`Options::command_timeout`](crate::Options::command_timeout).
    pub command_timeout: Cell<Duration>,
    begun: Cell<u64>,
    /// The number of the last that succeeded. Locked while one is under way.
    completed: Mutex<u64>,
}

impl Session {
    /// Returns once no command that the disk had accepted before this call can still take effect.
    pub async fn reset_unit(&self, send: impl AsyncFn() -> Reply) -> Result<()> {
        tracing::warn!("resetting the logical unit, to be sure that a fenced path's writes have ended");
        let (began, bound) = (now(), self.resets.command_timeout.get());
        // An array may refuse only while it fails over, or is being reset by another node.
        for attempt in 0.. {
            match send().await.result {
                Ok(_) => {
                    self.stats.borrow_mut().resets += 1;
                    break;
                }
                Err(Error::Rejected(_)) if began.elapsed() >= bound => break,
                Err(Error::Rejected(why)) if attempt == 0 => {
                    tracing::warn!(
                        "the disk refuses the reset ({why}); waiting up to {bound:?} for those writes"
                    );
                }
                Err(Error::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// The same, by any carrier. A reset that another caller begins after this call will do.
    pub async fn share_reset(&self) -> Result<()> {
        let too_early = self.resets.begun.get();
        let mut completed = self.resets.completed.lock().await;
        if *completed <= too_early {
            self.resets.begun.update(|begun| begun + 1);
            self.reset_unit(async || self.submit(self.lun(), Lane::Urgent, Request::reset()).await).await?;
            *completed = self.resets.begun.get();
        }
        Ok(())
    }
}
