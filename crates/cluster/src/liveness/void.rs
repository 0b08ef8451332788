//! Declaring a silent node's lease void, without fencing it.
//!
//! While the view shows a node as void, that node has no lease, and it gets none until it has seen that
//! view. So others may pass over whatever it has merely cached. The recoverer's side is here; the node's is
//! in `heartbeat` and `lease`.
//!
//! The recoverer *marks* the node's heartbeat, between learning of view *n* and writing view *n* + 1. A
//! heartbeat before the mark has been counted out. The first one after it miscompares, and then the node
//! needs a view later than *n* that trusts it. Either it writes *n* + 1 itself, or it finds itself void. So
//! a recoverer may pause at any line.

use std::cell::Cell;

use allmend_env::{failpoint, reached};
use allmend_format::NodeId;
use allmend_format::view::{MemberState, Roster};

use crate::Result;
use crate::cluster::LocalNode;
use crate::detection::silence::Silence;
use crate::liveness::lease::count_out;
use crate::membership::registrant::Registrant;

/// Declares `suspect` void once its lease is out, unless it beats again or is no longer suspected.
pub(crate) async fn declare_void(me: &Registrant, suspect: NodeId, silence: &Silence) -> Result<()> {
    let counted_out = count_out(silence).await;
    while me.views.roster().state(suspect) == Some(MemberState::Suspect) {
        let view_before_mark = me.views.number();
        failpoint("cluster.void.before_mark").await;
        if !me.mark_heartbeat(suspect, &counted_out).await? {
            reached("a suspect beat again before its heartbeat was marked");
            break;
        }
        failpoint("cluster.void.before_view").await;
        let declare = |roster: &mut Roster| {
            if roster.head.number == view_before_mark {
                roster.shift(suspect, &[MemberState::Suspect], MemberState::Void);
            }
        };
        if me.views.edit(declare).await? {
            tracing::info!("node {suspect} is still silent, and its lease is void");
            reached("a lease was declared void");
        }
    }
    Ok(())
}

/// Has the view trust this node again, which is beating.
///
/// This is the only way back from being void, and the layers above have been told before it is taken.
pub(crate) async fn clear_self(node: &LocalNode) -> Result<()> {
    let LocalNode { me, id, is_leaving, on_void, .. } = node;
    let was_void = Cell::new(false);
    let clear = |roster: &mut Roster| {
        if roster.state(*id) == Some(MemberState::Void) {
            was_void.set(true);
            on_void.borrow().iter().for_each(|tell| tell());
        }
        let state = if is_leaving.get() { MemberState::Leaving } else { MemberState::Active };
        roster.shift(*id, &[MemberState::Suspect, MemberState::Void], state);
    };
    if me.views.edit(clear).await? {
        tracing::info!("this node was suspected, and has cleared itself");
        reached("a suspect cleared itself");
        me.count(|stats| stats.suspicions_cleared += 1);
    }
    if was_void.get() {
        tracing::warn!("this node was silent for longer than its lease, and drops what it had only read");
        reached("a void node came back");
        me.count(|stats| stats.leases_voided += 1);
    }
    Ok(())
}
