//! Fencing: making sure that a node's writes have ended for good.
//!
//! Only a PREEMPT AND ABORT that returns GOOD proves it. That a key is missing from the list does
//! not, because the disk may still be draining the commands sent under it. So the fencer who gets
//! GOOD writes that into the victim's slot, and the others go by the record. If none comes, the
//! winner has died too, and they wait out the longest that a command can take.

use std::time::Duration;

use allmend_device::{Disk, Preempt};
use allmend_env::{Bug, failpoint, planted, reached, sleep};
use allmend_format::slot::{Control, ReservationKey};
use allmend_format::view::State;
use allmend_format::{NodeId, Slot, Superblock};

use crate::registrant::Registrant;
use crate::slots::{self, Reading};
use crate::{Error, Result, Timing};

/// How soon a fencer that came second looks again for the first one's record. Each pause doubles the last.
const RECORD_POLL: Duration = Duration::from_millis(10);
/// The pause must grow, since one node may be waiting for the records of a whole farm. If its connection is
/// breaking, each command can cost it another reconnection, which holds the watch clock. Eager polling
/// would then keep the wait from ever ending.
const RECORD_POLL_MAX: Duration = Duration::from_millis(400);

/// Proof that an incarnation will never write again. No journal is replayed without one.
#[derive(Clone, Debug)]
pub struct Fenced {
    node: NodeId,
    key: ReservationKey,
}

impl Fenced {
    /// The incarnation that was fenced.
    pub fn node(&self) -> NodeId {
        self.node
    }

    pub(crate) fn key(&self) -> ReservationKey {
        self.key
    }

    /// A proof that proves nothing, for a test that has stopped `node` by other means.
    #[cfg(feature = "testing")]
    pub fn for_testing(node: NodeId) -> Self {
        Self { node, key: ReservationKey(0) }
    }
}

/// Fences `node` and records that in its slot. `None` if the incarnation is already over.
pub(crate) async fn fence(me: &Registrant, node: NodeId) -> Result<Option<Fenced>> {
    let control = me.control(node.slot, Reading::Durable).await?;
    let Some(tenant) = control.tenant_if(node) else { return Ok(None) };
    if !tenant.fenced {
        let is_recorded = async || {
            let control = me.control(node.slot, Reading::Hint).await?;
            Ok(control.tenant_if(node).is_none_or(|tenant| tenant.fenced))
        };
        fence_key(me, tenant.key, is_recorded).await?;
        failpoint("cluster.fence.before_record").await;
        let record = |control: &mut Control| match &mut control.tenant {
            Some(tenant) if control.generation == node.generation => tenant.fenced = true,
            _ => {}
        };
        me.edit_control(node.slot, record).await?;
    }
    Ok(Some(Fenced { node, key: tenant.key }))
}

/// Returns once no write under `key` can land any more. `is_recorded` tells whether another fencer
/// has left word on the disk that it had the proof.
pub(crate) async fn fence_key(
    me: &Registrant,
    key: ReservationKey,
    is_recorded: impl AsyncFn() -> Result<bool>,
) -> Result<()> {
    if planted(Bug::NoFencing) {
        return Ok(());
    }
    loop {
        if me.disk.preempt_and_abort(key.0).await? == Preempt::Done {
            me.count(|stats| stats.fences += 1);
            return Ok(());
        }
        let keys = me.disk.read_keys().await?;
        if !keys.contains(&me.key.0) {
            reached("a fencer found itself fenced");
            return Err(allmend_device::Error::Fenced.into());
        }
        if !keys.contains(&key.0) {
            break;
        }
        sleep(RECORD_POLL).await;
    }
    reached("another fencer was first");
    let (missed, mut pause) = (me.clock.now(), RECORD_POLL);
    while !is_recorded().await? {
        if me.clock.since(missed) >= me.disk.command_timeout() {
            reached("a fence was never recorded");
            break;
        }
        sleep(pause).await;
        pause = (pause * 2).min(RECORD_POLL_MAX);
    }
    Ok(())
}

/// Fences a node on an administrator's order, alive or not, and gives its incarnation and name.
///
/// `target` is a node's name, a slot's number, or an incarnation such as `3.7`. The members then
/// recover it at once; if there are none, the next mount does.
pub async fn fence_by_order(disk: &Disk, superblock: &Superblock, target: &str) -> Result<(NodeId, String)> {
    let (node, name) = find(slots::read_all(disk, superblock).await?, target)?;
    let me = Registrant::register(disk, superblock, "administrator", Timing::default()).await?;
    let order = async {
        fence(&me, node).await?;
        me.views.refresh().await?;
        me.views.edit(|roster| roster.shift(node, &State::EVICTABLE, State::Evicted)).await
    };
    let outcome = me.unless_stopped(order).await;
    me.unregister().await?;
    outcome??;
    Ok((node, name))
}

/// The one tenant that `target` names.
fn find(controls: Vec<(Slot, Option<Control>)>, target: &str) -> Result<(NodeId, String)> {
    let tenants = controls.into_iter().filter_map(|(slot, control)| {
        let control = control.filter(|control| control.tenant.is_some())?;
        Some((control.node_in(slot), control.name))
    });
    let mut found: Vec<_> = tenants
        .filter(|(node, name)| {
            [name, &node.slot.to_string(), &node.to_string()].iter().any(|it| *it == target)
        })
        .collect();
    match found.len() {
        0 => Err(Error::NoSuchNode(format!("no node is called `{target}`"))),
        1 => Ok(found.remove(0)),
        count => Err(Error::NoSuchNode(format!(
            "`{target}` fits {count} nodes, so give one as slot.generation, such as {}",
            found[0].0
        ))),
    }
}
