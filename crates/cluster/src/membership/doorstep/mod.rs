//! Waiting outside the cluster until the network would let a node stay in it.
//!
//! A node that was evicted for a cut, and joined again at once, would hold up the others and be evicted again. So **a successor
//! joins only once the members answer or have stopped beating** (`calls`). Nobody waits for it, and nothing here bears on safety.
//!
//! The fault may be the members', and no length of waiting shows that. So one that is kept out leaves its address on the disk
//! (`porch`). A member that takes no calls then calls it. And successors that reach each other evict a smaller side.

mod calls;
mod porch;

use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{now, reached, sleep};
use allmend_format::Superblock;

use self::calls::Calls;
use self::porch::Porch;
use crate::{Config, Result};

/// Most waits are over by then, and are spared a registration.
const PORCH_AFTER: Duration = Duration::from_secs(3);

/// Those who are waiting already get so long to find that the last member has gone. If its successor came first, it would keep
/// them out again.
const HEAD_START: Duration = Duration::from_secs(3);

/// Returns once no member that it calls goes on beating and fails to answer: at once if all answer, or if there are none.
///
/// `disk` need not be registered, and stays as it is. The calls come from the address that `config` would listen on, and it fails if the
/// machine loses that.
#[allmend_env::boxed]
pub async fn wait_for_peers(disk: &Disk, superblock: &Superblock, config: &Config) -> Result<()> {
    let source =
        config.listen.map(|own| own.ip()).filter(|ip| !ip.is_unspecified()).unwrap_or(disk.local_ip());
    let mut calls = Calls::new(disk, superblock, config.timing, source);
    let (mut porch, mut porch_at, mut has_waited) = (None::<Porch>, now() + PORCH_AFTER, false);
    let outcome = loop {
        let round =
            match calls.round(|member| porch.as_ref().is_some_and(|it| it.was_called_by(member))).await {
                Ok(round) => round,
                Err(error) => break Err(error),
            };
        let is_first = !std::mem::replace(&mut has_waited, true);
        let Some((node, address)) = round.cut_off.first() else {
            if is_first && round.answers == 0 && !porch::cards(disk, superblock).await.is_empty() {
                reached("a successor let those go first who had waited");
                sleep(HEAD_START).await;
                continue;
            }
            break Ok(());
        };
        reached("a successor waited until it reached its peers");
        if is_first {
            tracing::warn!(
                "node {node} at {address} cannot be reached; waiting for the network before joining"
            );
        }
        porch.take_if(|porch| porch.is_lost());
        match &mut porch {
            Some(porch) => porch.act_on(&round).await,
            None if now() >= porch_at => {
                porch = Porch::open(disk, superblock, config, source).await;
                porch_at = now() + PORCH_AFTER;
            }
            None => {}
        }
    };
    if let Some(porch) = porch {
        porch.close().await;
    }
    outcome
}
