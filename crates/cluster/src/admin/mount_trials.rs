//! The trials of the disk that a new mount makes, before it serves a program.
//!
//! A fencer logs in under its victim's name. An array that ties names to addresses allows that on one machine and refuses it
//! between two, so the newcomer has a member on another machine try it. Of two that join at once, one sees the other.

use std::net::SocketAddr;
use std::time::Duration;

use allmend_device::{Decoy, Login, OtherMachine};
use allmend_env::{reached, timeout};
use allmend_format::slot::{Control, ReservationKey, Writer};
use allmend_format::{NodeId, Slot};
use async_trait::async_trait;
use futures::FutureExt;
use futures::future::try_join_all;

use crate::admin::check_disk::conclude;
use crate::detection::unwatched::find_dead;
use crate::liveness::registrant::Registrant;
use crate::recovery::fence::fence;
use crate::sectors::slots;
use crate::{Channel, Cluster, Error, Result, Standing, Visit};

/// So many members are asked in turn, and each has this long. A mount must not hang on those that have just died.
const MEMBERS_ASKED: usize = 3;
const PATIENCE: Duration = Duration::from_secs(1);

/// Fails if two compare-and-writes of one sector both win. It must come before the claim of a slot, which is one of those.
///
/// Where nodes take turns, that matters only beside one that does not. Those that are dead are fenced here, since there may be
/// no member to do it. The newcomer listens on `address`.
pub(crate) async fn try_swaps_as_newcomer(me: &Registrant, address: SocketAddr) -> Result<()> {
    loop {
        let old = old_tenants(me).await?;
        let refusal = match try_swaps(me, &old).await {
            Err(refusal @ Error::CannotFence { .. }) if !old.is_empty() => refusal,
            outcome => return outcome,
        };
        let refuse_if_alive = async |(node, key): &(NodeId, ReservationKey)| {
            let silence = find_dead(me, Writer { key: *key, node: Some(*node) }, Some(address)).await?;
            silence.ok_or_else(|| refusal.clone())
        };
        try_join_all(old.iter().map(refuse_if_alive)).await?;
        reached("a newcomer fenced the dead that took no turns");
        tracing::info!("fencing {} dead nodes of an earlier release", old.len());
        try_join_all(old.iter().map(|(node, _)| fence(me, *node))).await?;
    }
}

async fn try_swaps(me: &Registrant, old_tenants: &[(NodeId, ReservationKey)]) -> Result<()> {
    conclude(&[me.disk.try_swaps(me.superblock.scratch_offset(), !old_tenants.is_empty()).await?])
}

/// The tenants that are not fenced and take no turns, on a disk that has those.
async fn old_tenants(me: &Registrant) -> Result<Vec<(NodeId, ReservationKey)>> {
    if !me.disk.takes_turns() || me.features.get().admit_only_turns() {
        return Ok(Vec::new());
    }
    let old = |(slot, control): (Slot, Control)| {
        let tenant = control.tenant.as_ref().filter(|it| !it.fenced && !it.protocols.take_turns())?;
        Some((control.node_in(slot), tenant.key))
    };
    Ok(me.controls().await?.into_iter().filter_map(old).collect())
}

impl Cluster {
    /// Fails if two compare-and-writes of one sector both win. Every mount but a successor has passed that as it joined.
    pub async fn try_swaps(&self) -> Result<()> {
        let me = &self.0.me;
        me.unless_stopped(async { try_swaps(me, &old_tenants(me).await?).await }).await?
    }

    /// Fails, saying what is missing, if a trial shows that this node could not be fenced.
    pub async fn try_disk(&self) -> Result<()> {
        let trials = self.disk().try_beside_nodes(self, self.view().members.len() == 1);
        conclude(&self.0.me.unless_stopped(trials).await??)
    }

    pub(crate) fn serve_decoys(&self) {
        let disk = self.disk().clone();
        self.serve_visitors(Channel::Decoys, move |question| {
            let disk = disk.clone();
            async move {
                let login = match postcard::from_bytes(&question) {
                    Ok(decoy) => disk.log_in_as(&decoy).await,
                    Err(_) => Login::NotTried,
                };
                postcard::to_allocvec(&login).unwrap_or_default().into()
            }
            .boxed_local()
        });
    }
}

#[async_trait(?Send)]
impl OtherMachine for Cluster {
    async fn log_in_as(&self, decoy: &Decoy) -> Login {
        let controls =
            slots::read_all(self.disk(), self.superblock(), Duration::ZERO).await.unwrap_or_default();
        let view = self.view();
        let members = view.members.iter().filter(|it| it.standing == Standing::Active).filter_map(|member| {
            let tenant = controls.get(usize::from(member.node.slot.0))?.1.as_ref()?.tenant.as_ref()?;
            (tenant.address.ip() != self.ip()).then_some((member.node, tenant.address))
        });
        let members = Vec::from_iter(members.take(MEMBERS_ASKED));
        for (node, address) in &members {
            let ask = async {
                let mut visit = Visit::open(self.superblock(), *node, *address).await.ok()?;
                postcard::from_bytes(
                    &visit.ask(Channel::Decoys, &postcard::to_allocvec(decoy).ok()?).await.ok()?,
                )
                .ok()
            };
            match timeout(PATIENCE, ask).await {
                Ok(Some(Login::NotTried) | None) | Err(_) => {}
                Ok(Some(login)) => return login,
            }
        }
        if !members.is_empty() {
            tracing::info!(
                "no other machine could try whether it may end this node's sessions; the next mount tries again"
            );
        }
        Login::NotTried
    }
}
