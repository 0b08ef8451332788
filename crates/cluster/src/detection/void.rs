//! Declaring a silent node's lease void, without fencing it.
//!
//! While the view shows a node as void, that node has no lease, and it gets none until it has seen that
//! view. So others may pass over whatever it has merely cached. The guardian's side is here; the node's is
//! in `heartbeat` and `lease`.
//!
//! The guardian *marks* the node's heartbeat, between learning of view *n* and writing view *n* + 1. A
//! heartbeat before the mark has been counted out. The first one after it miscompares, and then the node
//! needs a view later than *n* that trusts it. Either it writes *n* + 1 itself, or it finds itself void. So
//! a guardian may pause at any line. On a disk at which nodes take turns the mark is only a look, and the node goes by its clock.

use std::cell::Cell;

use allmend_env::{failpoint, now, reached, sleep_until};
use allmend_format::NodeId;
use allmend_format::view::{Roster, State};

use crate::Result;
use crate::cluster::Node;
use crate::liveness::registrant::Registrant;
use crate::liveness::silence::Silence;

/// Declares `ward` void once its lease is out, unless it beats again or stops being a suspect.
pub(crate) async fn declare_void(me: &Registrant, ward: NodeId, silence: &Silence) -> Result<()> {
    sleep_until(silence.lease_out_at()).await;
    while me.views.roster().state(ward) == Some(State::Suspect) {
        let view_before_mark = me.views.number();
        failpoint("cluster.void.before_mark").await;
        if !me.mark_heartbeat(ward, silence).await? {
            reached("a suspect beat again before its heartbeat was marked");
            break;
        }
        failpoint("cluster.void.before_view").await;
        let declare = |roster: &mut Roster| {
            if roster.head.number == view_before_mark {
                roster.shift(ward, &[State::Suspect], State::Void);
            }
        };
        if me.views.edit(declare).await? {
            tracing::info!("node {ward} is still silent, and its lease is void");
            reached("a lease was declared void");
        }
    }
    Ok(())
}

/// Has the view trust this node again, which is beating.
///
/// This is the only way back from being void, and the layers above have been told before it is taken.
pub(crate) async fn clear_self(node: &Node) -> Result<()> {
    let Node { me, id, is_leaving, on_void, .. } = node;
    me.terms.note_suspicion();
    let was_void = Cell::new(false);
    let clear = |roster: &mut Roster| {
        if roster.state(*id) == Some(State::Void) {
            was_void.set(true);
            // If some is left, this machine's clock has stood still, and no mark has said so.
            if me.disk.takes_turns() && me.lease.end() > now() {
                me.lease.doubt();
                me.lease.cut_short();
            }
            on_void.borrow().iter().for_each(|tell| tell());
        }
        let state = if is_leaving.get() { State::Leaving } else { State::Active };
        roster.shift(*id, &[State::Suspect, State::Void], state);
    };
    if me.views.edit(clear).await? {
        tracing::info!("this node was suspected, and has cleared itself");
        reached("a suspect cleared itself");
        me.count(|stats| stats.suspicions_cleared += 1);
        me.ask_for_time_if_shaky();
    }
    if was_void.get() {
        tracing::warn!("this node was silent for longer than its lease, and drops what it had only read");
        reached("a void node came back");
        me.count(|stats| stats.leases_voided += 1);
    }
    Ok(())
}
