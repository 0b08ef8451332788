//! Listing a directory. A position is an entry's key, so it is good on any node and after any change.

use std::ops::ControlFlow;

use allmend_cluster::Channel;
use allmend_env::Instant;
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_format::item::{CONTENT, DirEntry};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::owner::{Consulted, Question};
use crate::inode::{Provisional, Shared};
use crate::tree::Tree;
use crate::{Fs, Listed, Result, peers};

/// An owner sends about as much as `readdir` takes at a time.
const BATCH_BYTES: usize = 48 << 10;

impl Fs {
    /// Shows `take` the names in `dir` from position `from` on, until it returns false, and says how
    /// long the listing may be repeated. A name that is there throughout a listing shows exactly once.
    pub async fn list(
        &self,
        dir: FileId,
        from: u64,
        take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        self.provisionally(async |provisional| self.list_from(provisional, dir, from, take).await).await
    }

    async fn list_from(
        &self,
        provisional: &Provisional<'_>,
        dir: FileId,
        mut from: u64,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        let mut is_whole = true;
        loop {
            let (batch, is_last) = match self.consult(provisional, dir, &List { from }).await? {
                Consulted::There(answer) => answer,
                Consulted::Here(locked) => {
                    if from == 0 {
                        self.note_listing(&locked);
                    }
                    list_locked(self, &locked, from, take).await?;
                    return Ok(if is_whole { self.valid_until(&locked) } else { Instant::ZERO });
                }
            };
            if !unpack(&batch).inspect(|listed| from = listed.next).all(&mut take) || is_last {
                return Ok(Instant::ZERO);
            }
            is_whole = false;
        }
    }
}

/// Shows `take` the names from position `from` on, of a directory that is locked here.
async fn list_locked(
    fs: &Fs,
    dir: &Shared,
    from: u64,
    mut take: impl FnMut(Listed<'_>) -> bool,
) -> Result<()> {
    dir.expect_directory()?;
    let dots = [(&b"."[..], dir.id, 1), (b"..", dir.fields().parent, 2)];
    let mut dots = dots.into_iter().filter(|(_, _, next)| from < *next);
    if dots.all(|(name, file, next)| take(Listed { name, file, kind: FileKind::Directory, next })) {
        let tree = Tree::of(fs, dir);
        tree.read_ahead(from).await?;
        let visit = |key: u64, value: &[u8]| {
            let DirEntry { file, kind, name } = DirEntry::decode(value)?;
            let wants_more = take(Listed { name, file, kind, next: key + 1 });
            Ok(if wants_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        };
        tree.scan(from..=*CONTENT.end(), visit).await?;
    }
    Ok(())
}

/// Asks a directory's owner for the names from one position on.
#[derive(Serialize, Deserialize)]
pub(super) struct List {
    from: u64,
}

/// What precedes each name in a batch.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Packed {
    next: U64,
    file: FileId,
    kind: u8,
    name_bytes: u8,
}

impl Question for List {
    const CHANNEL: Channel = peers::LIST;
    /// A batch, and whether it reaches the end.
    type Answer = (Bytes, bool);

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Self::Answer> {
        let mut batch = Vec::new();
        let pack = |Listed { name, file, kind, next }: Listed<'_>| {
            let packed = Packed { next: next.into(), file, kind: kind as u8, name_bytes: name.len() as u8 };
            batch.extend_from_slice(packed.as_bytes());
            batch.extend_from_slice(name);
            batch.len() < BATCH_BYTES
        };
        list_locked(fs, dir, self.from, pack).await?;
        let is_last = batch.len() < BATCH_BYTES;
        Ok((batch.into(), is_last))
    }
}

fn unpack(mut batch: &[u8]) -> impl Iterator<Item = Listed<'_>> {
    std::iter::from_fn(move || {
        let (packed, rest) = Packed::ref_from_prefix(batch).ok()?;
        let name;
        (name, batch) = rest.split_at_checked(packed.name_bytes.into())?;
        let kind = FileKind::from_number(packed.kind)?;
        Some(Listed { name, file: packed.file, kind, next: packed.next.get() })
    })
}
