//! The trials of the disk that a new mount makes, before it serves a program.
//!
//! A fencer logs in under its victim's name. An array that ties names to addresses allows that on one machine and refuses it
//! between two, so the newcomer has a member on another machine try it. Of two that join at once, one sees the other.

use std::time::Duration;

use allmend_device::{Decoy, Login, OtherMachine};
use allmend_env::timeout;
use allmend_format::slot::Tenant;
use async_trait::async_trait;
use futures::FutureExt;

use crate::admin::check_disk::conclude;
use crate::liveness::registrant::Registrant;
use crate::sectors::slots;
use crate::{Channel, Cluster, Result, Standing, Visit};

/// So many members are asked in turn, and each has this long. A mount must not hang on those that have just died.
const MEMBERS_ASKED: usize = 3;
const PATIENCE: Duration = Duration::from_secs(1);

/// Fails if two compare-and-writes of one sector both win. It must come before the claim of a slot, which is one of those.
/// Where nodes take turns, it matters only beside one that does not.
pub(crate) async fn try_swaps(me: &Registrant) -> Result<()> {
    let may_swap_out_of_turn = |tenant: &Tenant| !tenant.fenced && !tenant.protocols.take_turns();
    if me.disk.takes_turns()
        && !me
            .controls()
            .await?
            .iter()
            .filter_map(|(_, control)| control.tenant.as_ref())
            .any(may_swap_out_of_turn)
    {
        return Ok(());
    }
    conclude(&[me.disk.try_swaps(me.superblock.scratch_offset()).await?])
}

impl Cluster {
    /// Fails if two compare-and-writes of one sector both win. Every mount but a successor has passed that as it joined.
    pub async fn try_swaps(&self) -> Result<()> {
        self.0.me.unless_stopped(try_swaps(&self.0.me)).await?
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
