//! Telling the quotas which holes a mapping may store to. See `quota/stores.rs`.

use std::ops::Range;

use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::quota::QuotaId;

use super::blocks_of;
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::{Fs, Result};

impl Fs {
    /// Must come before a cache that may change them gets these `bytes`.
    pub(super) async fn hand_out_holes(
        &self,
        locked: &Exclusive,
        bytes: Range<u64>,
        is_for_writer: bool,
    ) -> Result<()> {
        let (quotas, bytes) =
            (self.quotas.limiting(locked.fields().quota.get()), bytes.start..bytes.end.min(locked.size()));
        let is_inline = locked.fields().has(Flag::Inline) && bytes.end <= locked.fields().size.get();
        if quotas.is_empty() || bytes.is_empty() || is_inline {
            return Ok(());
        }
        let (holes, ..) =
            self.cost_of(locked, &Tree::of(self, locked), blocks_of(bytes), &self.pledge()).await?;
        self.quotas.hand_out_holes(&quotas, locked.id, holes, is_for_writer)
    }

    /// The files of which a cache has more holes than `quota` has room for. It is to drop their pages.
    pub fn holes_to_take_back(&self, quota: QuotaId) -> Vec<FileId> {
        self.quotas.holes_to_take_back(quota, |file| self.is_open_or_in_trust(file))
    }

    /// For a caller to whom [`Fs::read_for_cache`] has said `NoAllowance` in `quota`, and who has written back its dirty pages
    /// since. It may then try again.
    #[allmend_env::boxed]
    pub async fn settle_stores(&self, quota: QuotaId, file: FileId, is_for_writer: bool) -> Result<()> {
        self.quotas.settle(quota, file, is_for_writer).await
    }
}
