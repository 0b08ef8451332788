//! Finding, making and reading the bins. They are ordinary files under ordinary locks, so any node can use any of them.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use allmend_env::failpoint;
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::CONTENT;
use allmend_format::quota::QuotaId;
use allmend_format::trash::{Record, Removal, Stamp, decode_bin};
use allmend_format::{Damage, FileId, Slot};
use allmend_locks::Mode;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::certainty::Partial;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Shared, now};
use crate::silent::restart_if_void;
use crate::space::Reservation;
use crate::{Error, Fs, Lock, Result};

/// Where a walk over the whole trash goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashPlace {
    slot: u16,
    key: u64,
}

impl Fs {
    /// Up to `count` of the trash's files and bins `from` some place on, each with its last name, and the next place.
    #[allmend_env::boxed]
    pub async fn files_in_trash(
        &self,
        from: TrashPlace,
        count: usize,
    ) -> Result<(Partial<Vec<(FileId, Vec<u8>)>>, Option<TrashPlace>)> {
        let Some((slot, bin)) = self.bins().await?.into_iter().find(|(slot, _)| slot.0 >= from.slot) else {
            return Ok((Partial::default(), None));
        };
        // The bin comes by itself, so that its damage is told even if it cannot be listed. No record has the key 0.
        if from.key == 0 {
            let name = format!("the records of slot {slot}").into();
            return Ok((
                Partial { found: vec![(bin, name)], gap: None },
                Some(TrashPlace { slot: slot.0, key: 1 }),
            ));
        }
        let mut files = Partial::default();
        let records = files.unless_damaged(self.records(bin, from.key..=*CONTENT.end(), count).await)?;
        let next = match records.last() {
            Some(last) => Some(TrashPlace { slot: slot.0, key: last.key + 1 }),
            None => slot.0.checked_add(1).map(|slot| TrashPlace { slot, key: 0 }),
        };
        files.found = records.into_iter().map(|it| (it.removal.file, it.removal.name)).collect();
        Ok((files, next))
    }

    /// Each slot that has a bin, and that bin.
    pub(super) async fn bins(&self) -> Result<Vec<(Slot, FileId)>> {
        restart_if_void(async || {
            let Some(file) = self.find_trash_file().await? else { return Ok(Vec::new()) };
            let mut bins = Vec::new();
            let collect = |slot, value: &[u8]| {
                bins.push((Slot(slot as u16), decode_bin(value)?));
                Ok(ControlFlow::<()>::Continue(()))
            };
            Tree::of(self, &self.read_bin(file).await?).scan(0..=u16::MAX.into(), collect).await?;
            Ok(bins)
        })
        .await
    }

    /// The first records of `bin` within `keys`, and no more than `count`.
    #[allmend_env::boxed]
    pub(super) async fn records(
        &self,
        bin: FileId,
        keys: RangeInclusive<u64>,
        count: usize,
    ) -> Result<Vec<Record>> {
        restart_if_void(async || {
            let (locked, mut records) = (self.read_bin(bin).await?, Vec::new());
            let collect = |key, value: &[u8]| {
                let removal = Removal::decode(value)?;
                if !self.is_plausible(removal.file) || removal.file == bin {
                    return Err(Damage::Malformed("it records a file that cannot be there"));
                }
                records.push(Record { bin, key, removal });
                Ok(if records.len() < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            Tree::of(self, &locked).scan(keys.clone(), collect).await?;
            Ok(records)
        })
        .await
    }

    /// The oldest record of each tree that has any in `bin`.
    pub(super) async fn first_records(&self, bin: FileId) -> Result<Partial<Vec<Record>>> {
        let (mut firsts, mut from, pace) = (Partial::<Vec<_>>::default(), 0, allmend_env::Pace::default());
        while let Some(first) =
            firsts.unless_damaged(self.records(bin, from..=*CONTENT.end(), 1).await)?.pop()
        {
            from = Stamp::last_key_beside(first.key) + 1;
            firsts.found.push(first);
            pace.step().await;
        }
        Ok(firsts)
    }

    /// The same for all bins.
    pub(super) async fn all_first_records(&self) -> Result<Partial<Vec<Record>>> {
        let mut all = Partial::<Vec<_>>::default();
        let bins = all.unless_damaged(self.bins().await)?;
        for firsts in join_all(bins.iter().map(|(_, bin)| self.first_records(*bin))).await {
            let Partial { found, gap } = firsts?;
            all.found.extend(found);
            all.gap = all.gap.or(gap);
        }
        Ok(all)
    }

    /// The trees that have records. A repair may have taken some of them out of the quota file.
    pub(crate) async fn trees_with_records(&self) -> Result<Partial<BTreeSet<QuotaId>>> {
        let Partial { found, gap } = self.all_first_records().await?;
        Ok(Partial { found: found.iter().map(|first| first.removal.tree).collect(), gap })
    }

    /// Brings the lock of `bin` here, so that no file is held while a silent node is waited for.
    pub(crate) async fn fetch_bin(&self, bin: FileId) -> Result<()> {
        match self.locks.holds(Lock::File(bin).key()) {
            Some(Mode::Exclusive) => Ok(()),
            _ => self.lock_bin(bin).await.map(drop),
        }
    }

    /// Locks a bin, or the trash file, for changing.
    pub(crate) async fn lock_bin(&self, bin: FileId) -> Result<Exclusive> {
        match self.exclusive(bin).await {
            Ok(locked) if locked.fields().has(Flag::Bin) => Ok(locked),
            Ok(_) | Err(Error::Stale) => Err(self.diagnose(bin).await),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn read_bin(&self, bin: FileId) -> Result<Shared> {
        match self.shared(bin).await {
            Ok(locked) if locked.fields().has(Flag::Bin) => Ok(locked),
            Ok(_) | Err(Error::Stale) => Err(self.diagnose(bin).await),
            Err(error) => Err(error),
        }
    }

    /// This slot's bin, which is made if there is none. The caller holds no lock.
    pub(super) async fn own_bin(&self) -> Result<FileId> {
        if let Some(bin) = self.trash.own_bin.get() {
            return Ok(bin);
        }
        let (file, key) = (self.make_trash_file().await?, self.cluster.me().slot.0.into());
        let find_or_make = async |space: &Reservation| {
            let list = self.lock_bin(file).await?;
            let found = |_, value: &[u8]| decode_bin(value).map(ControlFlow::Break);
            if let Some(bin) = Tree::of(self, &list).scan(key..=key, found).await? {
                return Ok(bin);
            }
            let mut edits = [self.blank_bin(space)?, Edit::new(self, &list, space)];
            let bin = edits[0].file();
            edits[1].insert(key, bin.as_bytes()).await?;
            failpoint("fs.trash.before_making_bin").await;
            self.commit(edits).await?;
            Ok(self.newborn(bin).id)
        };
        let bin = self.with_space(find_or_make).await?;
        self.trash.own_bin.set(Some(bin));
        Ok(bin)
    }

    /// The trash file, which is made if there is none.
    pub(crate) async fn make_trash_file(&self) -> Result<FileId> {
        if let Some(file) = self.find_trash_file().await? {
            return Ok(file);
        }
        self.with_space(async |space| {
            let root = self.exclusive(self.root()).await?;
            if let Some(file) = root.fields().trash_file() {
                return Ok(file);
            }
            let mut edits = [self.blank_bin(space)?, Edit::new(self, &root, space)];
            let file = edits[0].file();
            edits[1].fields().set_trash_file(Some(file));
            failpoint("fs.trash.before_making_file").await;
            self.commit(edits).await?;
            Ok(self.newborn(file).id)
        })
        .await
    }

    async fn find_trash_file(&self) -> Result<Option<FileId>> {
        if self.trash.file.get().is_none() && self.superblock.features.may_have_trash() {
            let file = self.fields(self.root()).await?.trash_file();
            if file.is_some_and(|file| file.is_directory() || !self.is_plausible(file)) {
                return Err(Error::corrupt(
                    self.root().block(),
                    Damage::Malformed("its trash file cannot be there"),
                ));
            }
            self.trash.file.set(file.or(self.trash.file.get()));
        }
        Ok(self.trash.file.get())
    }

    fn blank_bin<'a>(&'a self, space: &'a Reservation) -> Result<Edit<'a>> {
        let mut edit = self.blank_inode(FileKind::Regular, 0, space)?;
        let fields = edit.fields();
        (fields.records, fields.born) = (1.into(), now());
        fields.set(Flag::Bin, true);
        Ok(edit)
    }
}

impl Edit<'_> {
    /// Takes `record` out of this bin. False if it has expired or been restored since it was read.
    pub async fn take_record(&mut self, record: &Record) -> Result<bool> {
        let Removal { file, time, .. } = record.removal;
        let is_same = |_, value: &[u8]| {
            Removal::decode(value).map(|it| ControlFlow::Break((it.file, it.time) == (file, time)))
        };
        let is_there = self.tree.scan(record.key..=record.key, is_same).await? == Some(true);
        if is_there {
            self.remove(record.key).await?;
        }
        Ok(is_there)
    }

    /// Changes the number of records that refer to this file.
    pub fn add_records(&mut self, count: i32) {
        let records = &mut self.fields().records;
        *records = records.get().saturating_add_signed(count).into();
    }
}
