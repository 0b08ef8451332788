//! One node, the *treasurer*, adds up the totals for all (see `usage`), so that a `statfs` is one question.
//!
//! It asks only the nodes whose totals are changing. A node that has been quiet for a second tells the treasurer its
//! totals, and promises to say when they next change. So a steady load sends nothing, and neither does a steady rest.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, random};
use allmend_format::NodeId;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use super::Allocator;
use super::usage::Totals;
use crate::peers::{Channel, encode};

/// A node's totals have settled once they have stood still for this long, and for up to as long again. The random part
/// keeps all from calling a new treasurer at once.
const QUIET: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Promises {
    /// Whether this node has one to keep.
    is_made: Cell<bool>,
    stirred: Notify,
    /// The nodes that have made this one theirs.
    pub settled: RefCell<FxHashSet<NodeId>>,
}

impl Allocator {
    /// To be called whenever this node's totals may have changed.
    pub(crate) fn note_usage_change(&self) {
        if self.census.promises.is_made.get() {
            self.census.promises.stirred.notify_one();
        }
    }

    /// The member that does for all what one can do for all.
    pub(crate) fn first_member(&self) -> Option<NodeId> {
        self.cluster.view().active().next()
    }

    /// Makes this node's promises and keeps them. Runs for as long as the node does.
    pub(crate) async fn report_totals(self: Rc<Self>) {
        let (promises, mut views) = (&self.census.promises, self.cluster.views());
        let state = || (self.first_member().filter(|it| *it != self.cluster.me()), self.own_totals());
        loop {
            let before = state();
            env::sleep(QUIET + QUIET * (random() % 1024) as u32 / 1024).await;
            if state() != before {
                continue;
            }
            let tell = |totals: Option<Totals>| {
                if let Some(treasurer) = before.0 {
                    self.cluster.send(treasurer, Channel::Settled, encode(&totals));
                }
            };
            tell(before.1);
            promises.is_made.set(true);
            while state() == before {
                tokio::select! {
                    biased;
                    () = promises.stirred.notified() => {}
                    changed = views.changed() => if changed.is_err() { return },
                }
            }
            promises.is_made.set(false);
            tell(None);
        }
    }

    pub(super) fn hear_promises(&self) {
        let this = self.this.clone();
        self.cluster.on_message(Channel::Settled, move |from, news| {
            let Some(this) = this.upgrade() else { return };
            let (census, totals) =
                (&this.census, postcard::from_bytes::<Option<Totals>>(&news).ok().flatten());
            match totals {
                Some(totals) => {
                    census.totals.borrow_mut().insert(from.slot, (totals, env::now()));
                    census.promises.settled.borrow_mut().insert(from);
                }
                None => _ = census.promises.settled.borrow_mut().remove(&from),
            }
        });
    }
}
