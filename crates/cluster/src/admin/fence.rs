//! Fencing a node by hand.

use std::time::Duration;

use allmend_device::Disk;
use allmend_format::slot::Control;
use allmend_format::view::State;
use allmend_format::{NodeId, Slot, Superblock};

use crate::membership::register::register;
use crate::recovery::fence::fence;
use crate::sectors::slots::{self};
use crate::{Error, Result, Timing};

/// Fences a node on an administrator's order, alive or not, and gives its incarnation and name.
///
/// `target` is a node's name, a slot's number, or an incarnation such as `3.7`. The members then
/// recover it at once; if there are none, the next mount does.
#[allmend_env::boxed]
pub async fn fence_by_order(disk: &Disk, superblock: &Superblock, target: &str) -> Result<(NodeId, String)> {
    let (node, name) = find(slots::read_all(disk, superblock, Duration::ZERO).await?, target)?;
    let me = register(disk, superblock, "administrator", Timing::default()).await?;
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
