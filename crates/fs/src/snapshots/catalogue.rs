//! The catalogue: finding, making, reading and changing it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::CONTENT;
use allmend_format::snapshot::{Epoch, Item, Snapshot};
use allmend_format::{Damage, Feature, FileId, Slot};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::SnapshotError;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Shared, now};
use crate::peers::SNAPSHOT_DELETED;
use crate::silent::restart_if_void;
use crate::space::Reservation;
use crate::{Error, Fs, Result};

/// What the catalogue holds.
#[derive(Default)]
pub(super) struct Catalogue {
    /// The view has been in this epoch.
    pub epoch: Epoch,
    pub deadlists: BTreeMap<Slot, FileId>,
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
}

/// The snapshots of a volume.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SnapshotList {
    /// Those that are ready, oldest first.
    pub snapshots: Vec<Snapshot>,
    /// How many blocks no live file has, and would be free without snapshots. It falls for a while after a deletion.
    pub kept_blocks: u64,
}

impl Catalogue {
    pub fn ready(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|snapshot| snapshot.is_ready)
    }

    /// The deadlist of `slot`. One that a growth has added shares another's until the next snapshot is taken.
    fn deadlist_of(&self, slot: Slot) -> Option<FileId> {
        let shared = || self.deadlists.values().nth(usize::from(slot.0).checked_rem(self.deadlists.len())?);
        self.deadlists.get(&slot).or_else(shared).copied()
    }
}

impl Fs {
    /// The snapshots that are ready, oldest first.
    #[allmend_env::boxed]
    pub async fn snapshots(&self) -> Result<Vec<Snapshot>> {
        Ok(self.catalogue().await?.ready().cloned().collect())
    }

    /// The same, with the space that they take.
    #[allmend_env::boxed]
    pub async fn list_snapshots(&self) -> Result<SnapshotList, SnapshotError> {
        self.expect_snapshots()?;
        let catalogue = self.catalogue().await?;
        let blocks = async |file: &FileId| {
            restart_if_void(async || Ok(self.read_history_file(*file).await?.fields().size.get())).await
        };
        let kept_blocks = try_join_all(catalogue.deadlists.values().map(blocks)).await?.into_iter().sum();
        Ok(SnapshotList { snapshots: catalogue.ready().cloned().collect(), kept_blocks })
    }

    /// Deletes a snapshot, which needs no space. Its blocks are freed afterwards.
    #[allmend_env::boxed]
    pub async fn delete_snapshot(&self, name: &str) -> Result<(), SnapshotError> {
        self.change_snapshot(name, |it| if it.is_held { Err(SnapshotError::Held) } else { Ok(None) }).await?;
        failpoint("fs.snapshot.before_telling").await;
        self.tell_of_deletion();
        tracing::info!("the snapshot {name:?} has been deleted");
        Ok(())
    }

    /// Forbids deleting a snapshot, or allows it again.
    #[allmend_env::boxed]
    pub async fn hold_snapshot(&self, name: &str, is_held: bool) -> Result<(), SnapshotError> {
        self.change_snapshot(name, |it| Ok(Some(Snapshot { is_held, ..it.clone() }))).await
    }

    /// Replaces the snapshot `name` with what `change` makes of it.
    async fn change_snapshot(
        &self,
        name: &str,
        change: impl Fn(&Snapshot) -> Result<Option<Snapshot>, SnapshotError>,
    ) -> Result<(), SnapshotError> {
        self.expect_snapshots()?;
        self.find_catalogue().await?.ok_or(SnapshotError::Missing)?;
        let attempt = async |edit: &mut Edit<'_>, catalogue: &Catalogue| {
            let Some(old) = catalogue.ready().find(|it| it.name == name) else {
                return Ok(Err(SnapshotError::Missing));
            };
            match change(old) {
                Ok(Some(new)) => edit.replace_item(Item::Snapshot(new)).await.map(Ok),
                Ok(None) => edit.remove(Item::Snapshot(old.clone()).key()).await.map(Ok),
                Err(refusal) => Ok(Err(refusal)),
            }
        };
        self.change_catalogue(attempt).await?
    }

    /// A member that misses this hears of the deletion when the deleter leaves the view.
    pub(super) fn tell_of_deletion(&self) {
        self.members().into_iter().for_each(|node| self.notify(node, SNAPSHOT_DELETED, &()));
    }

    pub(super) fn expect_snapshots(&self) -> Result<()> {
        let is_on = self.superblock.features.is_active(Feature::Snapshots);
        if is_on { Ok(()) } else { Err(Error::FeatureOff(Feature::Snapshots)) }
    }

    /// The catalogue as it is now.
    pub(super) async fn catalogue(&self) -> Result<Rc<Catalogue>> {
        restart_if_void(async || Ok(self.lock_catalogue().await?.map(|(_, it)| it).unwrap_or_default())).await
    }

    /// The same, with its lock. `None` if the volume has none.
    pub(super) async fn lock_catalogue(&self) -> Result<Option<(Shared, Rc<Catalogue>)>> {
        let epoch = self.epoch();
        let Some(file) = self.find_catalogue().await? else {
            if self.history.deadlist.get().is_none() {
                self.history.learn(epoch, Vec::new());
            }
            return Ok(None);
        };
        let locked = self.read_history_file(file).await?;
        let catalogue = self.read_catalogue(&locked).await?;
        Ok(Some((locked, catalogue)))
    }

    /// Commits what `change` does to the catalogue, which must exist, and makes that durable.
    pub(super) async fn change_catalogue<T>(
        &self,
        change: impl AsyncFn(&mut Edit<'_>, &Catalogue) -> Result<T>,
    ) -> Result<T> {
        let file = self.snapshots.file.get().expect("it has been found");
        self.with_space(async |space| {
            let locked = self.lock_history_file(file).await?;
            let (old, mut edit) = (self.read_catalogue(&locked).await?, Edit::new(self, &locked, space));
            let outcome = change(&mut edit, &old).await?;
            self.commit([edit]).await?;
            self.read_catalogue(&locked).await.map(|_| outcome)
        })
        .await
    }

    /// Reads the catalogue that is `locked`, and has this node go by it.
    async fn read_catalogue(&self, locked: &Shared) -> Result<Rc<Catalogue>> {
        // A snapshot is entered before the view reaches its epoch, so none up to this one is still to come.
        let (epoch, version) = (self.epoch(), locked.block().version());
        let cached = self.snapshots.catalogue.borrow().clone().filter(|(known, _)| *known == version);
        let catalogue = match cached {
            Some((_, catalogue)) => catalogue,
            None => Rc::new(self.decode_catalogue(locked).await?),
        };
        // Until a deletion is durable, nothing that the snapshot had may be overwritten.
        self.journal.durable(locked.last_change.get()).await?;
        self.cluster.lease().await?;
        self.expect_not_void(locked.id)?;
        self.snapshots.catalogue.replace(Some((version, catalogue.clone())));
        self.history.deadlist.set(catalogue.deadlist_of(self.cluster.me().slot));
        self.history.learn(epoch, catalogue.snapshots.iter().map(|snapshot| snapshot.epoch).collect());
        Ok(catalogue)
    }

    async fn decode_catalogue(&self, locked: &Shared) -> Result<Catalogue> {
        let mut catalogue = Catalogue::default();
        let visit = |key, value: &[u8]| {
            match Item::decode(key, value, &self.superblock)? {
                Item::Epoch(epoch) => catalogue.epoch = epoch,
                Item::Deadlist(slot, file) => _ = catalogue.deadlists.insert(slot, file),
                Item::Snapshot(snapshot) => catalogue.snapshots.push(snapshot),
                Item::Death(_) => return Err(Damage::Malformed("it is no catalogue of snapshots")),
            }
            Ok(ControlFlow::<()>::Continue(()))
        };
        Tree::of(self, locked).scan(CONTENT, visit).await?;
        Ok(catalogue)
    }

    /// Locks the catalogue or a deadlist for reading.
    pub(super) async fn read_history_file(&self, file: FileId) -> Result<Shared> {
        match self.shared(file).await {
            Ok(locked) if locked.fields().has(Flag::History) => Ok(locked),
            Ok(_) | Err(Error::Stale) => Err(self.diagnose(file).await),
            Err(error) => Err(error),
        }
    }

    /// The catalogue's file. A volume without the feature is not asked.
    pub(super) async fn find_catalogue(&self) -> Result<Option<FileId>> {
        if self.snapshots.file.get().is_none() && self.superblock.features.is_announced(Feature::Snapshots) {
            let file = self.fields(self.root()).await?.catalogue();
            if file.is_some_and(|file| file.is_directory() || !self.is_plausible(file)) {
                return Err(Error::corrupt(
                    self.root().block(),
                    Damage::Malformed("its snapshots cannot be there"),
                ));
            }
            self.snapshots.file.set(file.or(self.snapshots.file.get()));
        }
        Ok(self.snapshots.file.get())
    }

    /// Makes the catalogue and every slot's deadlist, where they are missing. The caller has the turn to take a snapshot.
    pub(super) async fn make_history_files(&self) -> Result<()> {
        if self.find_catalogue().await?.is_none() {
            let make = async |space: &Reservation| {
                let root = self.exclusive(self.root()).await?;
                let mut edits = [self.blank_history_file(space)?, Edit::new(self, &root, space)];
                let file = edits[0].file();
                edits[0].insert_item(Item::Epoch(self.epoch())).await?;
                edits[1].fields().set_catalogue(Some(file));
                self.commit(edits).await.map(|_| self.newborn(file).id)
            };
            self.snapshots.file.set(Some(self.with_space(make).await?));
        }
        let (catalogue, file) =
            (self.catalogue().await?, self.snapshots.file.get().expect("it has been made"));
        for slot in self.superblock.all_slots().filter(|slot| !catalogue.deadlists.contains_key(slot)) {
            let make = async |space: &Reservation| {
                let locked = self.lock_history_file(file).await?;
                let mut edits = [self.blank_history_file(space)?, Edit::new(self, &locked, space)];
                let deadlist = edits[0].file();
                edits[1].insert_item(Item::Deadlist(slot, deadlist)).await?;
                self.commit(edits).await.map(|_| drop(self.newborn(deadlist)))
            };
            self.with_space(make).await?;
        }
        Ok(())
    }

    fn blank_history_file<'a>(&'a self, space: &'a Reservation) -> Result<Edit<'a>> {
        let mut edit = self.blank_inode(FileKind::Regular, 0, space)?;
        edit.fields().born = now();
        edit.fields().set(Flag::History, true);
        Ok(edit)
    }
}

impl Edit<'_> {
    pub(super) async fn insert_item(&mut self, item: Item) -> Result<()> {
        self.insert(item.key(), &item.encode()).await
    }

    /// Puts `item` in the place of one that is no shorter. This needs no space.
    pub(super) async fn replace_item(&mut self, item: Item) -> Result<()> {
        self.rewrite(item.key(), item.key(), &item.encode()).await
    }
}
