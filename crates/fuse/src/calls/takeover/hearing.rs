//! Hearing from the disk before a change.
//!
//! A node that is cut off goes on answering until its lease ends, and nothing of that time will ever be durable. So no
//! change is begun, and none that is unconfirmed is shown, unless the disk has answered a moment ago.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, spawn};
use allmend_format::SECTOR_BYTES;
use allmend_fs::Fs;
use tokio::sync::Notify;

use super::Succession;

/// How lately the disk must have answered. Jobs that change something within this time after a cut are lost.
const HEARD_WITHIN: Duration = Duration::from_millis(4);

/// The read of one sector by which a node asks whether it still has its disk.
#[derive(Default)]
pub struct Hearing {
    heard_at: Cell<Instant>,
    is_asking: Cell<bool>,
    heard: Notify,
}

impl Hearing {
    pub fn has_heard_from_disk(&self, fs: &Fs) -> bool {
        self.has_fresh_answer(fs) && now() < fs.cluster().lease_end()
    }

    /// The answer to any command will do, so a node that keeps the disk busy need not ask.
    fn has_fresh_answer(&self, fs: &Fs) -> bool {
        self.heard_at.get().elapsed() < HEARD_WITHIN || fs.cluster().disk().since_served() < HEARD_WITHIN
    }
}

impl Succession {
    /// Returns once the disk has answered and the node has its lease, or has stopped.
    pub(super) async fn hear_from_disk(self: &Rc<Self>, fs: &Rc<Fs>) {
        loop {
            _ = fs.cluster().lease().await;
            if !self.hearing.has_fresh_answer(fs) {
                let heard = self.hearing.heard.notified();
                self.ask_disk(fs);
                heard.await;
            }
            if now() < fs.cluster().lease_end() || fs.cluster().why_stopped().is_some() {
                return;
            }
        }
    }

    fn ask_disk(self: &Rc<Self>, fs: &Rc<Fs>) {
        if self.hearing.is_asking.replace(true) {
            return;
        }
        let (this, disk) = (self.clone(), fs.cluster().disk().urgent());
        spawn(async move {
            // Even an error is an answer.
            _ = disk.read(0, SECTOR_BYTES).await;
            this.hearing.heard_at.set(now());
            this.hearing.is_asking.set(false);
            this.hearing.heard.notify_waiters();
        });
    }
}
