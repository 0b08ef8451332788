//! Splitting a directory into ranges, and joining them again to remove it. Each is one transaction.

use std::ops::ControlFlow;

use allmend_format::FileId;
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::{CONTENT, DirEntry};
use allmend_journal::MAX_TRANSACTION_BLOCKS;
use allmend_locks::Mode;

use super::entries::Target;
use super::make::Heritage;
use super::ranges::range_of;
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::tree::Tree;
use crate::txn::Edit;
use crate::{Fs, Lock, NewFile, Result};

/// What a split leaves of its transaction for the directory's inode and the ledger.
const SPARE_BLOCKS: usize = 24;

impl Fs {
    /// For a node that had to fetch the lock of `home` to change it. Says whether it is split now.
    pub(super) async fn split_if_in_demand(
        &self,
        dir: FileId,
        home: &Exclusive,
        space: &Reservation,
    ) -> Result<bool> {
        let rules = self.ranges.rules;
        let blocks_max = MAX_TRANSACTION_BLOCKS - SPARE_BLOCKS;
        let is_in_demand = home.guard().is_wanted() || home.unchanged_for() < rules.within;
        let could_fit = home.fields().blocks.get() < blocks_max as u64;
        if rules.ranges == 0 || home.id != dir || dir == self.root() || !could_fit || !is_in_demand {
            return Ok(false);
        }
        let demand = self.ranges.demand.borrow_mut().remove(&dir).unwrap_or(0) + 1;
        if demand < rules.after {
            self.ranges.demand.borrow_mut().insert(dir, demand);
            return Ok(false);
        }
        Box::pin(self.split(home, blocks_max, space)).await
    }

    async fn split(&self, dir: &Exclusive, blocks_max: usize, space: &Reservation) -> Result<bool> {
        let mut entries = Vec::new();
        let collect = |key: u64, value: &[u8]| {
            entries.push((key, DirEntry::decode(value)?.kind, value.to_vec()));
            Ok(ControlFlow::<()>::Continue(()))
        };
        Tree::of(self, dir).scan(CONTENT, collect).await?;

        let (count, mut edits) = (usize::from(self.ranges.rules.ranges), Vec::new());
        let (heritage, new) = (Heritage::default(), NewFile::of(FileKind::Directory, 0));
        for _ in 0..count {
            edits.push(self.new_inode(dir.id, &heritage, new, space).await?);
        }
        let mut whole = Edit::new(self, dir, space);
        for (key, kind, value) in entries {
            whole.remove(key).await?;
            let range = &mut edits[range_of(key, count)];
            range.insert(key, &value).await?;
            range.fields().size += 1;
            range.fields().links += u32::from(kind == FileKind::Directory);
        }
        if edits.iter().map(|edit| 1 + edit.tree.changed.len()).sum::<usize>() > blocks_max {
            return Ok(false);
        }
        (whole.fields().size, whole.fields().links) = (0.into(), 2.into());
        whole.fields().set(Flag::Split, true);
        let (time, ranges) = (now(), edits.iter().map(Edit::file).collect::<Vec<_>>());
        for (index, file) in ranges.iter().enumerate() {
            let range = Target { file: *file, kind: FileKind::Directory };
            whole.set_entry(index.to_string().as_bytes(), Some(range), time).await?;
        }
        edits.push(whole);
        self.commit(edits).await?;
        self.open_tally(&ranges.iter().map(|range| self.newborn(*range)).collect::<Vec<_>>());
        self.counters.splits.update(|count| count + 1);
        self.learn_ranges(dir).await?;
        // What the kernel knows rests on the directory's lock, which no longer covers it.
        self.recall_directory(dir).await;
        Ok(true)
    }

    /// If `name` in `parent` is a split directory without names, makes it a plain one, which can be removed.
    pub(super) async fn join_if_empty(&self, parent: FileId, name: &[u8]) -> Result<()> {
        let dir = match self.hints.guess(parent, name) {
            Some(target) => Some(target.file),
            None => self.resolve(parent, name).await?.0,
        };
        let Some(dir) = dir.filter(|dir| Lock::is_directory(*dir)) else { return Ok(()) };
        let ranges = match self.shared(dir).await {
            Ok(locked) if locked.is_split() => self.learn_ranges(&locked).await?,
            _ => return Ok(()),
        };
        let files: Vec<_> = std::iter::once(dir).chain(ranges.iter().copied()).collect();
        let keys: Vec<_> = files.iter().map(|file| (Lock::File(*file).key(), Mode::Exclusive)).collect();
        let mut locked = Vec::new();
        for (file, guard) in files.into_iter().zip(self.locks.lock_all(&keys).await?) {
            match self.load_exclusive(file, guard).await {
                Ok(inode) if inode.fields().links != 0 && (file == dir || inode.fields().size == 0) => {
                    locked.push(inode)
                }
                _ => return Ok(()),
            }
        }
        let (time, space) = (now(), Reservation::empty(&self.pool));
        let mut edits: Vec<_> = locked.iter().map(|inode| Edit::new(self, inode, &space)).collect();
        edits[0].fields().set(Flag::Split, false);
        for index in 0..ranges.len() {
            edits[0].set_entry(index.to_string().as_bytes(), None, time).await?;
            edits[1 + index].lose_name(time)?;
        }
        self.commit(edits).await.map(drop)
    }
}
