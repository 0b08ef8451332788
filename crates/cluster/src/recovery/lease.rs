//! Counting out a fenced node's lease, from when its last heartbeat was first seen. `liveness::lease` says why that is
//! long enough.

use allmend_env::{Bug, planted, reached, sleep_until};
use allmend_format::Feature;
use allmend_format::slot::{Terms, Writer};
use allmend_format::view::State;

use crate::liveness::lingering;
use crate::liveness::registrant::Registrant;
use crate::liveness::silence::Silence;
use crate::liveness::terms::{LONGEST, lease_of, patience_of, with_margin};
use crate::{Fenced, Result};

/// Waits until a fenced node can no longer answer from any cache. If its kernel may still show pages then, the view
/// says so. This node's copy of the view must be from after the fence.
pub(crate) async fn wait_out(me: &Registrant, fenced: &Fenced, mut silence: Silence) -> Result<()> {
    if planted(Bug::NoLease) {
        return Ok(());
    }
    let writer = Writer { key: fenced.key(), node: Some(fenced.node()) };
    let pulse = me.pulse(writer).await?;
    if pulse.is_none() {
        silence = Silence::new(me);
    } else if silence.observe(me, &pulse) {
        reached("a heartbeat landed just before the fence");
    }
    let may_have_stated = me.features.get().is_announced(Feature::StatedLeases)
        && me.views.roster().state(fenced.node()) != Some(State::Absent);
    let terms = match pulse {
        Some(last) if last.key == fenced.key() => last.terms,
        None if may_have_stated => LONGEST,
        _ => Terms::default(),
    };
    let lease_out = silence.first_seen() + with_margin(lease_of(terms));
    let mut is_heard = false;
    let count_out = async {
        if let Some(watchdog) = terms.watchdog {
            is_heard = super::notice::tell(me, watchdog, lease_out, patience_of(terms).is_some()).await;
        }
        sleep_until(lease_out).await;
    };
    tokio::select! {
        biased;
        // Someone who began to watch earlier has counted it out already.
        () = me.views.wait_for(|roster| roster.is_over(fenced.node())) => {}
        () = count_out => {}
    }
    lingering::begin(me, fenced.node(), terms, silence.first_seen(), is_heard).await
}
