//! A write whose node ended when a part of it may have shown (see [`Overwrite`]).

use std::ops::Range;

use allmend_format::item::Mapping;

use super::{BLOCK, blocks_of};
use crate::inode::{Exclusive, Piece};
use crate::intent::{Contents, Due, Overwrite};
use crate::{Error, Fs, Result};

/// The bytes within the size that `mappings` hold.
fn stored_in(locked: &Exclusive, mappings: impl IntoIterator<Item = Mapping>) -> Vec<Range<u64>> {
    let size = locked.fields().size.get();
    mappings.into_iter().map(|it| it.index * BLOCK..size.min(it.end() * BLOCK)).collect()
}

/// What the writes of `dues` have come to with a transaction that adds these `mappings`, and is not their last.
pub(super) fn shown_in_part(locked: &Exclusive, dues: &[Due], mappings: Vec<Mapping>) -> Vec<Due> {
    let (contents, stretches) = (Contents::of(&locked.fields()), stored_in(locked, mappings));
    dues.iter().filter_map(|due| due.in_part(contents, &stretches)).collect()
}

impl Fs {
    /// The result must end just before those `pieces` are sent that stay in place, and change bytes before `overwrites_to`. It
    /// waits only for the commit that their data waits for.
    pub(super) fn note_overwrites(
        &self,
        locked: &Exclusive,
        dues: &[Due],
        pieces: &[Piece],
        overwrites_to: u64,
    ) -> impl Future<Output = ()> + use<> {
        let in_place = pieces.iter().map(|it| it.mapping).filter(|it| it.written && !dues.is_empty());
        let changed = in_place.filter_map(|it| it.clip(0, blocks_of(0..overwrites_to).end));
        let dues = shown_in_part(locked, dues, changed.collect());
        let (journal, first) = (self.journal.clone(), locked.shortened.get());
        async move {
            if !dues.is_empty() && journal.durable(first.unwrap_or_default()).await.is_ok() {
                dues.iter().for_each(Due::note_in_place);
            }
        }
    }

    /// Fails if to write `data` again could undo what somebody has written since an earlier node's `overwrite`.
    pub(super) async fn expect_repeatable(
        &self,
        locked: &Exclusive,
        overwrite: &Overwrite,
        data: &[u8],
    ) -> Result<()> {
        self.write_back(locked).await?;
        let is_untouched = overwrite.contents == Contents::of(&locked.fields());
        for stretch in &overwrite.stretches {
            let place = |offset: u64| offset.wrapping_sub(overwrite.start) as usize;
            let own = data.get(place(stretch.start)..place(stretch.end)).ok_or(Error::InDoubt)?;
            if !is_untouched
                && (stretch.end > locked.size() || self.read_stored(locked, stretch.clone()).await? != own)
            {
                return Err(Error::InDoubt);
            }
        }
        Ok(())
    }
}
