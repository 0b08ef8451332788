//! Closing the connections that lie idle, in a cluster so large that all pairs would be too many.
//!
//! A broken connection is normally made again at once. One that has been idle for a while is not, and it is closed only
//! after a longer while, so the other end takes that quietly too. If it does not, the cost is a handshake: the link and
//! its numbering stay, and the next message calls again.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep};

use super::link::Link;
use super::{EVERYONE_MAX, Peers};

const SWEEP: Duration = Duration::from_secs(10);

/// After so many sweeps without a use a link is left broken, and after so many its connections are closed.
const SWEEPS_TO_LEAVE: u8 = 2;
const SWEEPS_TO_CLOSE: u8 = 4;

impl Peers {
    pub(super) async fn close_idle_connections(self: Rc<Self>) {
        loop {
            sleep(SWEEP).await;
            let is_large = self.me.views.view().members.len() > EVERYONE_MAX;
            let ring = self.ring();
            for (peer, link) in self.links.borrow().iter() {
                let link = &mut *link.borrow_mut();
                let is_needed = ring.watchers.contains(peer) || ring.watched.contains(peer);
                let may_close = is_large && !is_needed;
                link.idle_sweeps =
                    if may_close && link.is_at_rest() { link.idle_sweeps.saturating_add(1) } else { 0 };
                if link.idle_sweeps >= SWEEPS_TO_CLOSE && link.is_connected() {
                    reached("an idle connection was closed");
                    link.hang_up();
                }
            }
        }
    }
}

impl Link {
    fn is_at_rest(&self) -> bool {
        self.sequence.is_acknowledged() && !self.sequence.owes_acknowledgement() && self.calls.is_empty()
    }

    /// Whether its connection, which has broken, need not be made again before there is something to say.
    pub(super) fn may_stay_broken(&self) -> bool {
        self.idle_sweeps >= SWEEPS_TO_LEAVE && self.is_at_rest()
    }
}
