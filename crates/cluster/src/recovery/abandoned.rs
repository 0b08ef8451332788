//! Recovering the volume from an `fsck` or `mkfs` that died while it had it to itself.

use allmend_env::reached;
use allmend_format::slot::Writer;

use crate::detection::unwatched::find_dead;
use crate::liveness::registrant::Registrant;
use crate::recovery::fence::fence_key;
use crate::{Error, Result};

/// Fails if someone else has the volume to itself and lives. If it has died, it is fenced. A reload is waited for.
pub(crate) async fn clear_if_abandoned(me: &Registrant) -> Result<()> {
    while let Some(key) = me.views.roster().head.exclusive.filter(|key| !me.is_awaited_by(*key)) {
        if key.is_for_a_successor() {
            me.outwait_succession(key).await?;
            continue;
        }
        let is_dead = tokio::select! {
            biased;
            () = me.views.wait_for(|roster| roster.head.exclusive != Some(key)) => continue,
            silence = find_dead(me, Writer { key, node: None }, None) => silence?.is_some(),
        };
        if !is_dead {
            return Err(Error::Exclusive);
        }
        tracing::warn!("an `fsck` or `mkfs` died while it had the volume; fencing it");
        reached("an abandoned exclusive hold was cleared");
        fence_key(&me.disk, key).await?;
        me.views.edit(|roster| _ = roster.head.exclusive.take_if(|holder| *holder == key)).await?;
    }
    Ok(())
}
