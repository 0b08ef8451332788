//! The sums of blocks that are written back.
//!
//! An overwrite may be torn, so it first *lifts* its blocks' sums out of the tree and waits for that commit. The commit
//! that ends the write-back has the new ones. So a crash leaves without sums only blocks whose overwrite it has cut short.

use std::collections::BTreeMap;
use std::ops::Range;

use allmend_env::{Bug, failpoint, planted, reached};
use allmend_format::Feature;
use allmend_format::sums::Sums;

use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Shared};
use crate::space::Reservation;
use crate::{Fs, Result};

impl Fs {
    /// The sums that `blocks` must have.
    pub(in crate::data) async fn expected_sums(&self, locked: &Shared, blocks: Range<u64>) -> Result<Sums> {
        if blocks.is_empty() {
            return Ok(Sums::unknown(blocks));
        }
        Tree::of(self, locked).sums(blocks).await
    }

    /// Makes the sums of the `overwritten` blocks unknown. The file's next data waits until that is durable.
    pub(in crate::data) async fn lift_sums(
        &self,
        locked: &Exclusive,
        overwritten: &[Range<u64>],
    ) -> Result<()> {
        if overwritten.is_empty() {
            return Ok(());
        }
        let space = Reservation::empty(&self.pool);
        let begin = || Edit::new(self, locked, &space).owed();
        let (mut edit, mut is_needed) = (begin(), false);
        for blocks in overwritten {
            for key in Sums::keys(blocks) {
                edit.tree.read_ahead_on_miss(key).await?;
                if let Some(mut stored) =
                    edit.tree.sums_under(key).await?.filter(|it| it.knows_any(blocks.clone()))
                {
                    if edit.is_full() {
                        self.commit([edit]).await?;
                        edit = begin();
                    }
                    stored.forget(blocks.clone());
                    edit.rewrite(key, key, &stored.encode()).await?;
                    is_needed = true;
                }
            }
        }
        if is_needed {
            reached("checksums were lifted for an overwrite");
            self.commit([edit]).await?;
            failpoint("fs.sums.lifted").await;
        }
        // A sum that was unknown already may not be so durably.
        if self.cluster.features().is_announced(Feature::Checksums) && !planted(Bug::OverwriteBeforeLift) {
            locked.shortened.set(Some(locked.last_change.get()));
        }
        Ok(())
    }

    /// Commits `edit`, which ends a write-back, with the `sums` of what that has written.
    pub(in crate::data) async fn commit_with_sums<'a>(
        &'a self,
        mut edit: Edit<'a>,
        locked: &'a Exclusive,
        sums: &[Sums],
    ) -> Result<allmend_journal::Lsn> {
        let (mut items, space) = (BTreeMap::new(), edit.space);
        for sums in sums {
            for key in Sums::keys(&sums.blocks()) {
                items.entry(key).or_insert_with(|| Sums::unknown(Sums::blocks_under(key))).set(sums);
            }
        }
        for item in items.values().filter(|item| item.knows_any(item.blocks())) {
            if edit.is_full() {
                self.commit([edit]).await?;
                edit = Edit::new(self, locked, space).owed();
            }
            edit.add_sums(item).await?;
        }
        self.commit([edit]).await
    }
}
