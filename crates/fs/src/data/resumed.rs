//! A write whose node ended while it was changing bytes in place (see [`Overwrite`]).

use allmend_format::item::Mapping;

use super::BLOCK;
use crate::inode::Exclusive;
use crate::intent::{Contents, Due, Overwrite};
use crate::{Error, Fs, Result};

impl Fs {
    /// The result must end just before the writes of `dues` can show in these `mappings`, if their commit is yet to come. It waits
    /// only for the commit that their data waits for.
    pub(super) fn note_overwrites(
        &self,
        locked: &Exclusive,
        dues: &[Due],
        mappings: Vec<Mapping>,
    ) -> impl Future<Output = ()> + use<> {
        let fields = locked.fields();
        let stored = |it: Mapping| it.index * BLOCK..fields.size.get().min(it.end() * BLOCK);
        let stretches = Vec::from_iter(mappings.into_iter().filter(|_| !dues.is_empty()).map(stored));
        let dues = if stretches.is_empty() { Vec::new() } else { dues.to_vec() };
        let (journal, first, contents) =
            (self.journal.clone(), locked.shortened.get(), Contents::of(&fields));
        async move {
            if !dues.is_empty() && journal.durable(first.unwrap_or_default()).await.is_ok() {
                dues.iter().for_each(|due| due.note_overwrite(contents, &stretches));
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
