//! What a scrub needs in order to check what only snapshots have.

use allmend_format::snapshot::{DEATHS, DeadKind, Epoch};
use allmend_format::{Block, FileId, Slot};
use serde::{Deserialize, Serialize};

use crate::silent::restart_if_void;
use crate::{Fs, Result};

/// Where a walk over all deadlists goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadlistPlace {
    slot: u16,
    key: u64,
}

/// What some items of the deadlists lead to.
#[derive(Default)]
pub struct Inventory {
    /// The catalogue or the deadlist at which the walk has arrived.
    pub file: Option<FileId>,
    /// The files that have a copy, each with the first snapshot that has that.
    pub copies: Vec<(FileId, Epoch, String)>,
    /// Where to go on.
    pub next: Option<DeadlistPlace>,
}

impl Fs {
    /// Whether the volume has ever had a snapshot.
    pub fn has_had_snapshots(&self) -> bool {
        self.snapshots.file.get().is_some()
    }

    /// Goes through up to `count` items of the deadlists, `from` some place on.
    #[allmend_env::boxed]
    pub async fn inventory_of_snapshots(&self, from: DeadlistPlace, count: usize) -> Result<Inventory> {
        let catalogue = self.catalogue().await?;
        let Some((&Slot(slot), &deadlist)) = catalogue.deadlists.range(Slot(from.slot)..).next() else {
            return Ok(Inventory { file: self.snapshots.file.get(), ..Inventory::default() });
        };
        // A deadlist comes by itself, so that its damage is told even if it cannot be listed.
        if from.key == 0 {
            let next = Some(DeadlistPlace { slot, key: *DEATHS.start() });
            return Ok(Inventory { file: Some(deadlist), copies: Vec::new(), next });
        }
        let deaths = match self.deaths(deadlist, from.key, count).await {
            Err(error) if error.is_damage() => Vec::new(),
            deaths => deaths?,
        };
        let mut copies = Vec::new();
        for death in &deaths {
            let span =
                death.dead.iter().find(|dead| dead.kind == DeadKind::Copy).map(|dead| death.span(dead));
            let first = span.and_then(|span| catalogue.ready().find(|it| span.contains(&it.epoch)));
            copies.extend(first.map(|snapshot| (death.file, snapshot.epoch, snapshot.name.clone())));
        }
        let next = deaths
            .last()
            .map_or(DeadlistPlace { slot: slot + 1, key: 0 }, |it| DeadlistPlace { slot, key: it.key() + 1 });
        Ok(Inventory { file: None, copies, next: Some(next) })
    }

    /// The inode that `file` had in the snapshot of `epoch`, with all its blocks at home, and the first epoch that no earlier
    /// snapshot has. `None` once that snapshot is deleted.
    #[allmend_env::boxed]
    pub async fn copy_at_rest(&self, file: FileId, epoch: Epoch) -> Result<Option<(Block, Epoch)>> {
        restart_if_void(async || {
            let Some((locked, catalogue)) = self.lock_catalogue().await? else { return Ok(None) };
            if catalogue.ready().all(|snapshot| snapshot.epoch != epoch) {
                return Ok(None);
            }
            let copy = self.past_inode(epoch, file).await;
            self.journal.write_home(file.into()).await?;
            self.cluster.lease().await?;
            self.expect_not_void(locked.id)?;
            let earlier = catalogue.ready().take_while(|snapshot| snapshot.epoch < epoch).last();
            Ok(Some((copy?.block(), earlier.map_or(Epoch::default(), |it| it.epoch.next()))))
        })
        .await
    }
}
