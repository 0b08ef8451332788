//! A member's task of recovering another node.
//!
//! A member that may hold a slot lock must not simply give up: while it lives, nobody takes the
//! lock over. So it tries until it succeeds or unmounts, and it unmounts only between attempts,
//! when it has no write in flight.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep};
use allmend_format::NodeId;
use tokio::sync::watch;

use crate::cluster::Node;
use crate::liveness::silence::Silence;
use crate::recovery::blockage::{self, BLOCKED_AFTER, Blockage};
use crate::recovery::{Recovered, recover};
use crate::{Error, Patience};

const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);

/// The recoveries that this member has taken on.
#[derive(Default)]
pub(crate) struct RecoveryTasks {
    /// The nodes that are being recovered from here.
    dead: watch::Sender<BTreeSet<NodeId>>,
    /// Set once this member is leaving, and takes on no more.
    is_closed: Cell<bool>,
    /// The error of a recovery that has failed so often that it is now tried only rarely.
    stuck: watch::Sender<Option<Error>>,
}

impl RecoveryTasks {
    /// Waits until a recovery has failed again and again, and says why.
    pub async fn stuck(&self) -> Error {
        let mut stuck = self.stuck.subscribe();
        let error = stuck.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.expect("the sender is our own")
    }

    /// Takes on no more, and waits for the attempts that are under way.
    pub async fn close(&self) {
        self.is_closed.set(true);
        let _ = self.dead.subscribe().wait_for(BTreeSet::is_empty).await;
    }
}

/// One recovery that this member has taken on. It counts as under way until this is dropped.
pub(crate) struct RecoveryTask {
    pub node: Rc<Node>,
    dead: NodeId,
}

impl RecoveryTask {
    /// Takes on the recovery of `dead`. `None` if that is already under way here, or if this member is
    /// leaving.
    pub fn take(node: &Rc<Node>, dead: NodeId) -> Option<Self> {
        let is_new = !node.recovery_tasks.is_closed.get()
            && node.recovery_tasks.dead.send_if_modified(|all| all.insert(dead));
        is_new.then(|| Self { node: node.clone(), dead })
    }

    /// Takes it on and fulfils it in the background. False if it was not to be taken on.
    pub fn start(node: &Rc<Node>, dead: NodeId, silence: &Silence) -> bool {
        let Some(task) = Self::take(node, dead) else { return false };
        node.me.spawn((task, silence.clone()), async |(task, silence)| task.fulfil(silence).await);
        true
    }

    /// Tries until the dead node is recovered, here or elsewhere, or until this member leaves.
    pub async fn fulfil(self, silence: Silence) {
        let (Node { me, replay, recovery_tasks, .. }, dead) = (&*self.node, self.dead);
        let (mut pause, mut patience) = (me.timing.beat, Patience::new(BLOCKED_AFTER));
        while !recovery_tasks.is_closed.get() {
            match recover(me, dead, silence.clone(), replay).await {
                Ok(Recovered::Here | Recovered::Elsewhere) => return,
                Ok(Recovered::NotYet) => {}
                Err(error) => {
                    reached("a recovery failed and was tried again");
                    sleep(pause).await;
                    // This is logged only after the pause. If the cause is that this node was itself
                    // fenced, it has said so and stopped by then.
                    tracing::error!("cannot recover node {dead}, so what it held stays locked: {error}");
                    pause = (pause * 2).min(RETRY_PAUSE_MAX);
                    let is_blocked = patience.is_spent();
                    if is_blocked {
                        blockage::report(&self.node, Blockage::Recovery(dead));
                    }
                    if pause == RETRY_PAUSE_MAX || is_blocked {
                        recovery_tasks.stuck.send_replace(Some(error));
                    }
                }
            }
        }
    }
}

impl Drop for RecoveryTask {
    fn drop(&mut self) {
        self.node.recovery_tasks.dead.send_if_modified(|all| all.remove(&self.dead));
    }
}
