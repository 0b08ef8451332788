//! Keeping the pollers of a busy directory from overtaking its changes again and again.
//!
//! A listing or a `stat` makes the owner confirm every update that is on its way (`pending_request`), and a second one would
//! void those confirmations. So such readers wait for them, and for a little longer the more there have been. They are then
//! answered together, and cost as much as one. Nothing here bears on what a call answers.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{Instant, now, pause_for, reached, sleep_until};
use allmend_format::FileId;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

/// The longest that readers are kept waiting.
const HUSH_MAX: Duration = Duration::from_millis(20);

/// The directories whose readers are to wait.
#[derive(Default)]
pub struct Hushes {
    all: RefCell<FxHashMap<FileId, Hush>>,
    confirmed: Notify,
}

#[derive(Clone, Copy)]
struct Hush {
    began: Instant,
    /// The confirmations that are under way.
    awaited: u32,
    /// When it ends, once there are none.
    until: Instant,
}

impl Hush {
    fn end(&self) -> Instant {
        if self.awaited > 0 { self.began + HUSH_MAX } else { self.until.min(self.began + HUSH_MAX) }
    }
}

impl Hushes {
    /// Has the readers of `dir` wait for a `confirmation`, and for a share of its length afterwards.
    pub(super) async fn during<F: Future>(&self, dir: FileId, confirmation: F) -> F::Output {
        let asked = now();
        self.all.borrow_mut().retain(|_, hush| asked < hush.end());
        let began = {
            let mut all = self.all.borrow_mut();
            let hush = all.entry(dir).or_insert(Hush { began: asked, awaited: 0, until: asked });
            hush.awaited += 1;
            hush.began
        };
        let outcome = confirmation.await;
        if let Some(hush) = self.all.borrow_mut().get_mut(&dir).filter(|hush| hush.began == began) {
            hush.awaited -= 1;
            hush.until = hush.until.max(now()) + asked.elapsed() / 2;
            if hush.awaited == 0 {
                self.confirmed.notify_waiters();
            }
        }
        outcome
    }

    /// For a call that is about to read all the names of `dir`, or its times. It holds no lock.
    pub async fn outlast(&self, dir: FileId) {
        let began = self.all.borrow().get(&dir).filter(|hush| now() < hush.end()).map(|hush| hush.began);
        if let Some(began) = began {
            reached("a poller waited for confirmations");
            Box::pin(self.outlast_slowly(dir, began)).await;
        }
    }

    async fn outlast_slowly(&self, dir: FileId, began: Instant) {
        let running =
            || self.all.borrow().get(&dir).copied().filter(|hush| hush.began == began && now() < hush.end());
        while let Some(hush) = running() {
            match hush.awaited {
                0 => sleep_until(hush.end()).await,
                _ => pause_for(hush.end().saturating_duration_since(now()), self.confirmed.notified()).await,
            }
        }
    }
}
