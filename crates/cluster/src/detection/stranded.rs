//! Telling a node that has lost every way to the disk from one that the array is holding in a failover.
//!
//! Both answer their peers, and neither beats. But an array that holds a node's commands still answers its pings,
//! or at least the first step of its logins. A node that hears nothing at all from any portal, while the disk takes
//! the observer's heartbeats, is *stranded*. It is fenced without the patience that a failover needs.
//!
//! It is asked as a visitor would ask, since a message would wait for a view that it cannot read. Nothing here
//! bears on safety.

use std::cell::Cell;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, net, now, reached, timeout};
use allmend_format::NodeId;
use bytes::Bytes;
use futures::FutureExt;

use crate::liveness::registrant::Registrant;
use crate::liveness::silence::Silence;
use crate::sectors::slots::Reading;
use crate::{Channel, Cluster, Visit};

/// How often it is asked, and how long it has for each answer.
const PERIOD: Duration = Duration::from_secs(1);
/// A node is stranded when it has heard nothing for this many times [`Timing::fence_after`](crate::Timing).
const PATIENCE: u32 = 5;
/// But for no less than this, since a login whose last step the array holds is begun anew only every 5 s.
const PATIENCE_MIN: Duration = Duration::from_secs(15);

pub(crate) fn answer_observers(cluster: &Cluster) {
    let disk = cluster.disk().clone();
    cluster.serve_visitors(Channel::Heard, move |_| {
        std::future::ready(Bytes::copy_from_slice(&disk.times_heard().to_le_bytes())).boxed_local()
    });
}

/// One observer's record of what one node hears from the disk.
#[derive(Default)]
pub(crate) struct Stranding {
    /// The count that it gave last, and when it first gave that, on the watch clock.
    last: Cell<Option<(u64, Duration)>>,
    /// For how long that count is known to have stood.
    length: Cell<Duration>,
    next_question: Cell<Instant>,
}

impl Stranding {
    /// Whether it is time to [`ask`](Self::ask) a node that answers its peers, and whose heartbeat has this `silence`.
    pub fn is_due(&self, me: &Registrant, silence: &Silence) -> bool {
        let is_due = me.disk.can_fail_over()
            && silence.length() >= me.timing.fence_after
            && self.next_question.get() <= now();
        if is_due {
            self.next_question.set(now() + PERIOD);
        }
        is_due
    }

    /// Asks `node`, from the address `source`. No answer adds nothing.
    pub async fn ask(self: Rc<Self>, me: &Registrant, node: NodeId, source: Option<IpAddr>) {
        let began = me.clock.now();
        let question = async {
            let address = me.control(node.slot, Reading::Hint).await.ok()?.tenant_if(node)?.address;
            let stream = net::connect(address, source.filter(|ip| ip.is_ipv4() == address.is_ipv4())).await;
            let mut visit = Visit::begin(stream.ok()?, &me.superblock, node).await.ok()?;
            Some(u64::from_le_bytes(*visit.ask(Channel::Heard, &[]).await.ok()?.first_chunk()?))
        };
        let Ok(Some(count)) = timeout(PERIOD, question).await else { return };
        let since = self.last.get().filter(|(last, _)| *last == count).map_or(me.clock.now(), |(_, at)| at);
        self.last.set(Some((count, since)));
        self.length.set(began.saturating_sub(since));
    }

    pub fn is_hopeless(&self, me: &Registrant) -> bool {
        let patience = (me.timing.fence_after * PATIENCE).max(PATIENCE_MIN) + me.disk.failover_delay();
        let is_hopeless = self.length.get() >= patience;
        if is_hopeless {
            reached("a node that no portal answered was given up");
        }
        is_hopeless
    }
}
