//! Giving sums to written blocks that have none, for a scrub. It takes on trust what the disk has.

use std::ops::Range;

use allmend_env::{failpoint, reached};
use allmend_format::inode::Flag;
use allmend_format::item::Mapping;
use allmend_format::sums::Sums;
use allmend_format::{Feature, FileId};
use allmend_locks::Mode;
use futures::future::try_join_all;

use crate::data::{BLOCK, blocks_of};
use crate::inode::Exclusive;
use crate::inode::txn::Edit;
use crate::space::Reservation;
use crate::{Error, Fs, Lock, Result};

/// What an attempt to fill in sums has come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Filled {
    /// How many blocks were read.
    pub blocks_read: u64,
    /// Why some are still without.
    pub obstacle: Option<&'static str>,
}

impl Filled {
    fn hindered(obstacle: &'static str) -> Self {
        Self { obstacle: Some(obstacle), ..Self::default() }
    }
}

impl Fs {
    /// Fills in the unknown sums among `blocks` of `file`, and of those that share their items. The file is locked for
    /// one item at a time.
    #[allmend_env::boxed]
    pub async fn fill_in_sums(&self, file: FileId, blocks: Range<u64>) -> Result<Filled> {
        let mut all = Filled::default();
        if self.cluster.has_feature(Feature::Checksums) && !blocks.is_empty() {
            let was_in_use = self.is_loaded(file);
            for key in Sums::keys(&blocks) {
                let Filled { blocks_read, obstacle } = self.fill_in_item(file, key).await?;
                all = Filled { blocks_read: all.blocks_read + blocks_read, obstacle };
                if obstacle.is_some() {
                    break;
                }
            }
            if !was_in_use {
                self.end_visit(file);
            }
        }
        Ok(all)
    }

    /// Locks `file`, which may be in the trash, with nothing left in its buffer.
    async fn lock_for_filling(&self, file: FileId) -> Result<Exclusive> {
        let locked = match self.exclusive(file).await {
            Err(Error::Stale) if self.superblock.features.may_have_trash() => {
                self.load_orphan(file, self.take_lock(Lock::File(file).key(), Mode::Exclusive).await?).await?
            }
            locked => locked?,
        };
        if locked.fields().has(Flag::Deleting) {
            return Err(Error::Stale);
        }
        locked.expect_regular()?;
        self.write_back(&locked).await?;
        Ok(locked)
    }

    /// Gives what `read` finds, once that is durable: a write that has failed may have left bytes that can be read, and
    /// that the disk could still lose. `None` if it may have lost them meanwhile.
    pub(super) async fn read_for_good<T>(&self, read: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        let session = self.disk.raw().session();
        let found = read.await?;
        self.disk.raw().flush().await?;
        Ok((self.disk.raw().session() == session).then_some(found))
    }

    async fn fill_in_item(&self, file: FileId, key: u64) -> Result<Filled> {
        let locked = self.lock_for_filling(file).await?;
        let fields = locked.fields();
        if fields.has(Flag::Trimming) || fields.has(Flag::PreparedLink) || fields.unfinished_hole().is_some()
        {
            return Ok(Filled::hindered("a change to it is unfinished"));
        }
        let (space, size, under) =
            (Reservation::empty(&self.pool), fields.size.get(), Sums::blocks_under(key));
        let mut edit = Edit::new(self, &locked, &space).owed();
        let stored = edit.tree.sums_or_mixes(under.clone()).await?;
        let mut mappings = edit.tree.mappings(under.start..under.end.min(blocks_of(0..size).end)).await?;
        mappings.retain(|mapping| mapping.written && !stored.over(mapping.index..mapping.end()).knows_all());
        if mappings.is_empty() {
            return Ok(Filled::default());
        }
        let sum = async |mapping: &Mapping| {
            let mut data = self.read_sound_blocks(&locked, *mapping, &stored, size).await?.into_bytes();
            let last = data.split_off(data.len() - BLOCK as usize);
            Result::<_>::Ok([
                self.start_summing(mapping.index, &data).await,
                self.summer()(mapping.key(), &last, size),
            ])
        };
        let Some(found) = self.read_for_good(try_join_all(mappings.iter().map(sum))).await? else {
            return Ok(Filled::hindered("the disk was restarting"));
        };
        let mut all = Sums::unknown(under.clone());
        found.iter().flatten().chain([&stored]).for_each(|sums| all.learn(sums));
        edit.add_sums(&all).await?;
        let kept = edit.tree.sums(under.clone()).await?;
        if kept == all {
            edit.drop_mixes(&under).await?;
        }
        reached("a scrub filled in checksums");
        failpoint("fs.sums.before_filling").await;
        // As in `settle_sums_durably`.
        self.journal.durable(self.commit([edit]).await?).await?;
        Ok(Filled {
            blocks_read: mappings.iter().map(|mapping| 2 * mapping.extent.blocks).sum(),
            obstacle: (kept != all).then_some("there is no room for them"),
        })
    }
}
