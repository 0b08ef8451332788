//! Telling the members that something cannot go on until somebody has seen to the disk.
//!
//! A recovery, or the takeover of a part of the lock table, is tried for ever, since the disk may come back. But a
//! call that needs it must not wait for ever. So whoever has long tried in vain says so at each further failure,
//! and such calls then fail. Nothing here bears on safety: no lock is given to anybody.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, sleep};
use allmend_format::NodeId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::cluster::Node;
use crate::latest::Latest;
use crate::{Channel, Cluster};

/// For how long something must have failed to count as blocked. A recovery is promised within this time.
pub const BLOCKED_AFTER: Duration = Duration::from_secs(30);

/// A takeover that is not reported again within this time has succeeded.
const PARTITION_NOTICE: Duration = Duration::from_secs(3);

/// How often a waiting call looks whether it is behind a blockage, while there is one.
const LOOK: Duration = Duration::from_millis(200);

/// What cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Blockage {
    /// The recovery of this node.
    Recovery(NodeId),
    /// The takeover of this partition of the lock table.
    Partition(u16),
}

/// When each blockage was last reported.
pub(crate) type Blockages = Latest<BTreeMap<Blockage, Instant>>;

pub(crate) fn listen_for_blockages(node: &Rc<Node>) {
    let weak = Rc::downgrade(node);
    let note = move |_, notice: Bytes| {
        if let Some((node, blockage)) = weak.upgrade().zip(postcard::from_bytes(&notice).ok()) {
            node.blockages.send_modify(|all| _ = all.insert(blockage, now()));
        }
    };
    node.peers.router.on_message(Channel::Blocked, Rc::new(note));
}

pub(crate) fn report(node: &Node, blockage: Blockage) {
    let notice = Bytes::from(postcard::to_stdvec(&blockage).expect("it is plain data"));
    for (member, state) in node.me.views.roster().members() {
        if state.is_trusted() {
            node.peers.send(member, Channel::Blocked, notice.clone());
        }
    }
}

impl Cluster {
    /// Tells every member of `blockage`. Repeat it for as long as that lasts.
    pub fn report_blockage(&self, blockage: Blockage) {
        report(&self.0, blockage);
    }

    /// Whether `blockage` has been reported, and stands.
    pub fn is_blocked(&self, blockage: Blockage) -> bool {
        self.0.blockages.borrow().get(&blockage).is_some_and(|reported| match blockage {
            // A node that could not be fenced may have come back.
            Blockage::Recovery(dead) => {
                self.0.me.views.roster().state(dead).is_some_and(|it| !it.is_trusted())
            }
            Blockage::Partition(_) => reported.elapsed() < PARTITION_NOTICE,
        })
    }

    /// Returns once there is a blockage, and the caller `is_behind` it. While there is none, it costs nothing.
    pub async fn until_blocked(&self, is_behind: impl Fn() -> bool) {
        let mut blockages = self.0.blockages.subscribe();
        loop {
            while !self.0.blockages.borrow().keys().any(|blockage| self.is_blocked(*blockage)) {
                let _ = blockages.changed().await;
            }
            sleep(LOOK).await;
            if is_behind() {
                return;
            }
        }
    }
}
