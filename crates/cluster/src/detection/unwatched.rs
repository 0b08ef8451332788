//! Finding out whether a writer lives, where the members' `watch` does not.
//!
//! Nothing here bears on safety: fencing a live node costs that node its mount, never a wrong answer.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::rc::Rc;

use allmend_env::{net, timeout};
use allmend_format::NodeId;
use allmend_format::slot::Writer;

use crate::detection::stranded::Stranding;
use crate::detection::verdict::Evidence;
use crate::liveness::registrant::Registrant;
use crate::liveness::silence::{Port, Silence};
use crate::sectors::slots::Reading;
use crate::{Result, Visit};

/// How often a heartbeat must change to show life. Once is not enough: a dead node's last write may land
/// late.
pub(super) const BEATS_OF_THE_LIVING: u32 = 3;

/// Watches `writer` until it is plain whether it lives. Returns its silence if it is dead.
///
/// This is for writers that no member watches, and for watchers that are not members. `own_address` is
/// where the caller listens: a node that used to listen there must have ended.
pub(crate) async fn find_dead(
    me: &Registrant,
    writer: Writer,
    own_address: Option<SocketAddr>,
) -> Result<Option<Silence>> {
    let (mut silence, mut beats, mut answered) = (Silence::new(me), 0, None);
    let stranding = Rc::new(Stranding::default());
    while beats < BEATS_OF_THE_LIVING {
        let began = me.clock.moment();
        match me.pulse(writer).await? {
            Some(other) if writer.node.is_none() && other.key != writer.key => {}
            pulse => beats += u32::from(silence.observe(me, &pulse)),
        }
        silence.lasted_until(began);

        let mut port = Port::Silent;
        if let Some(node) = writer.node {
            let control = me.control(node.slot, Reading::Hint).await?;
            let Some(tenant) = control.tenant_if(node).filter(|tenant| !tenant.fenced) else {
                return Ok(Some(silence));
            };
            if silence.length() >= Port::Refuses.patience(me, &silence) {
                port = knock(me, node, tenant.address, own_address).await;
            }
            // One late answer must not cost a node all the patience that a failover needs.
            match port {
                Port::Answers => answered = Some(me.clock.now()),
                Port::Silent if answered.is_some_and(|at| me.clock.since(at) < me.timing.fence_after) => {
                    port = Port::Answers;
                }
                _ => {}
            }
            if port == Port::Answers && stranding.is_due(me, &silence) {
                stranding.clone().ask(me, node, own_address.map(|own| own.ip())).await;
            }
        }
        if port != Port::Refuses && silence.length() >= me.timing.fence_after / 3 {
            me.look_for_strain().await?;
        }
        if Evidence::new(me, &silence, port).time_left().is_zero() || stranding.is_hopeless(me) {
            return Ok(Some(silence));
        }
        me.next_tick().await;
    }
    Ok(None)
}

/// Calls `node` at `address`, only to see whether it is there.
pub(crate) async fn knock(
    me: &Registrant,
    node: NodeId,
    address: SocketAddr,
    own_address: Option<SocketAddr>,
) -> Port {
    if own_address == Some(address) {
        return Port::Refuses;
    }
    let call = async {
        let stream = net::connect(address, own_address.map(|own| own.ip())).await?;
        Visit::begin(stream, &me.superblock, node).await
    };
    match timeout(me.timing.beat, call).await {
        Ok(Ok(_)) => Port::Answers,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Port::Refuses,
        _ => Port::Silent,
    }
}
