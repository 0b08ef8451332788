//! Listings of owned directories, which are kept and brought up to date by their changes.
//!
//! A copy is no lease: each listing begins with a question, which names the copy's version. The owner answers with
//! the entries that have changed since, if its log reaches back that far. The later calls of that listing go on in the
//! copy. That is as good as the directory, since names that come or go during a listing may or may not show.
//! Only its [`Bookmark`] makes a call a later one. A position says nothing of when its listing began, or on which node.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env as env;
use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_format::item::DirEntry;
use bytes::Bytes;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::data::{Consulted, Inquiry};
use crate::inode::tree::Tree;
use crate::inode::{Provisional, Shared};
use crate::names::list::list_locked;
use crate::{Fs, Listed, Result};

/// A larger directory is not copied, but sent in parts of about as much as `readdir` takes at a time.
const COPIED_ENTRIES_MAX: u64 = 8192;
const PART_BYTES: usize = 48 << 10;

/// The copies that were used longest ago are dropped when there are more, or when they take more room.
const COPIES_MAX: usize = 1024;
const COPIES_BYTES_MAX: usize = 32 << 20;

/// A listing asks again after this long, since a file server may keep one descriptor for all its clients.
const BOOKMARK_AGE_MAX: Duration = Duration::from_millis(100);

/// Where one listing has stopped, so that it can go on without asking the directory's owner again.
#[derive(Default)]
pub struct Bookmark(Cell<Option<Stop>>);

struct Stop {
    /// A copy that has been brought up to date during the listing, and when that was asked for.
    copy: Weak<RefCell<DirCopy>>,
    asked_at: env::Instant,
    position: u64,
}

impl Stop {
    fn leads_on(&self, copy: &Rc<RefCell<DirCopy>>, from: u64) -> bool {
        self.position == from
            && self.copy.as_ptr() == Rc::as_ptr(copy)
            && self.asked_at.elapsed() < BOOKMARK_AGE_MAX
    }
}

/// This node's copies.
pub struct Listings(RefCell<LruCache<FileId, Rc<RefCell<DirCopy>>, FxBuildHasher>>);

#[derive(Default)]
struct DirCopy {
    /// The directory's version, and all its names then. `None` until the first answer.
    names: Option<(u64, Bytes)>,
}

impl Default for Listings {
    fn default() -> Self {
        Self(RefCell::new(LruCache::with_hasher(COPIES_MAX, FxBuildHasher)))
    }
}

impl Listings {
    /// A listing that has not used the copy may have begun after it was made, and so must not go on in it.
    pub fn forget(&self, dir: FileId) {
        self.0.borrow_mut().remove(&dir);
    }

    /// Shows `take` the names that `dir` had when it was last listed here, if they are still known.
    pub fn recall(&self, dir: FileId, take: impl FnMut(Listed<'_>)) -> Option<()> {
        let (_, names) = self.0.borrow().peek(&dir)?.borrow().names.clone()?;
        unpack(&names).filter(|listed| DirEntry::is_name(listed.name)).for_each(take);
        Some(())
    }

    fn of(&self, dir: FileId) -> Rc<RefCell<DirCopy>> {
        let mut copies = self.0.borrow_mut();
        let copy = copies.get(&dir).cloned().unwrap_or_default();
        copies.insert(dir, copy.clone());
        copy
    }

    fn trim(&self) {
        let bytes_of = |copy: &Rc<RefCell<DirCopy>>| copy.borrow().names.as_ref().map_or(0, |it| it.1.len());
        let mut copies = self.0.borrow_mut();
        let mut bytes: usize = copies.iter().map(|(_, copy)| bytes_of(copy)).sum();
        while bytes > COPIES_BYTES_MAX
            && let Some((_, oldest)) = copies.remove_lru()
        {
            bytes -= bytes_of(&oldest);
        }
    }
}

/// Asks a directory's owner for the names from one position on, or for what a copy of that version lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct List {
    from: u64,
    version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Names {
    /// The directory's version, and all its names.
    All(u64, Bytes),
    /// Its version, and the entries that have changed. One that has gone has no name.
    Changes(u64, Bytes),
    /// The next names, and whether they reach the end.
    Part(Bytes, bool),
}

impl Inquiry for List {
    const CHANNEL: Channel = Channel::List;
    const READS_ALL_NAMES: bool = true;
    type Answer = Names;

    async fn is_in_doubt(&self, _: &Fs, dir: &Shared) -> Result<bool> {
        Ok(dir.is_prepared())
    }

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Names> {
        dir.expect_directory()?;
        fs.directories.shown.note_all(dir.id);
        let (mut names, version, entries) = (Vec::new(), dir.block().version(), dir.fields().size.get());
        let is_copied = entries <= COPIED_ENTRIES_MAX;
        let mut add = |listed: Listed<'_>| {
            fs.counters.entries_sent.update(|count| count + 1);
            pack(listed, &mut names);
            is_copied || names.len() < PART_BYTES
        };
        let changed =
            self.version.filter(|_| is_copied).and_then(|it| dir.ownership.log(|log| log.keys_since(it))?);
        let Some(keys) = changed else {
            list_locked(fs, dir, if is_copied { 0 } else { self.from }, add).await?;
            let is_last = names.len() < PART_BYTES;
            return Ok(if is_copied {
                Names::All(version, names.into())
            } else {
                Names::Part(names.into(), is_last)
            });
        };
        let tree = Tree::of(fs, dir);
        for key in keys {
            let visit = |_, value: &[u8]| {
                let DirEntry { file, kind, name } = DirEntry::decode(value)?;
                Ok(ControlFlow::Break(add(Listed { name, file, kind, next: key + 1 })))
            };
            if tree.scan(key..=key, visit).await?.is_none() {
                add(Listed { name: b"", file: dir.id, kind: FileKind::Directory, next: key + 1 });
            }
        }
        Ok(Names::Changes(version, names.into()))
    }
}

impl Fs {
    /// Shows `take` the names of `dir` from position `from` on, as long as another node owns it. If the lock turns
    /// out to be here, returns the directory and the position that has been reached.
    pub(crate) async fn list_owned(
        &self,
        provisional: &Provisional<'_>,
        dir: FileId,
        mut from: u64,
        bookmark: &Bookmark,
        mut take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Option<(Shared, u64)>> {
        let listings = &self.directories.listings;
        if from == 0 {
            self.directories.hushes.outlast(dir).await;
        }
        loop {
            if !self.is_owned_elsewhere(dir) {
                listings.forget(dir);
            }
            let copy = if self.is_owned_elsewhere(dir) { listings.of(dir) } else { Rc::default() };
            let old = copy.borrow().names.clone();
            let stop = bookmark.0.take().filter(|stop| stop.leads_on(&copy, from));
            let asked_at = stop.as_ref().map_or_else(env::now, |stop| stop.asked_at);
            let (version, names) = if let Some(old) = stop.and(old.clone()) {
                old
            } else {
                let question = List { from, version: old.as_ref().map(|old| old.0) };
                match self.consult(provisional, dir, &question).await? {
                    Consulted::Here(locked) => {
                        listings.forget(dir);
                        return Ok(Some((locked, from)));
                    }
                    Consulted::There(Names::All(version, names)) => (version, names),
                    Consulted::There(Names::Changes(version, changes)) => {
                        env::reached("a listing was brought up to date by its changes");
                        (version, merge(&old.clone().unwrap_or_default().1, &changes))
                    }
                    Consulted::There(Names::Part(names, is_last)) => {
                        listings.forget(dir);
                        if !unpack(&names).inspect(|listed| from = listed.next).all(&mut take) || is_last {
                            return Ok(None);
                        }
                        continue;
                    }
                }
            };
            if copy.borrow().names.as_ref().is_none_or(|(kept, _)| *kept < version) {
                copy.borrow_mut().names = Some((version, names.clone()));
            }
            let start = from;
            let mut rest = unpack(&names).skip_while(|listed| listed.next <= start);
            if !rest.all(|listed| take(listed).then(|| from = listed.next).is_some()) && from > 0 {
                bookmark.0.set(Some(Stop { copy: Rc::downgrade(&copy), asked_at, position: from }));
            }
            if old.is_none_or(|old| old.1.len().max(1).ilog2() < names.len().max(1).ilog2()) {
                listings.trim();
            }
            return Ok(None);
        }
    }
}

/// What precedes each name in a message or a copy.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Packed {
    next: U64,
    file: FileId,
    kind: u8,
    name_bytes: u8,
}

fn pack(Listed { name, file, kind, next }: Listed<'_>, names: &mut Vec<u8>) {
    let packed = Packed { next: next.into(), file, kind: kind as u8, name_bytes: name.len() as u8 };
    names.extend_from_slice(packed.as_bytes());
    names.extend_from_slice(name);
}

fn unpack(mut names: &[u8]) -> impl Iterator<Item = Listed<'_>> {
    std::iter::from_fn(move || {
        let (packed, rest) = Packed::ref_from_prefix(names).ok()?;
        let name;
        (name, names) = rest.split_at_checked(packed.name_bytes.into())?;
        let kind = FileKind::from_number(packed.kind)?;
        Some(Listed { name, file: packed.file, kind, next: packed.next.get() })
    })
}

/// Applies `changes` to the `old` names. Both are in the order of their positions.
fn merge(old: &Bytes, changes: &[u8]) -> Bytes {
    if changes.is_empty() {
        return old.clone();
    }
    let (mut names, mut old) = (Vec::with_capacity(old.len() + changes.len()), unpack(old).peekable());
    for change in unpack(changes) {
        while let Some(kept) = old.next_if(|listed| listed.next < change.next) {
            pack(kept, &mut names);
        }
        old.next_if(|listed| listed.next == change.next);
        if !change.name.is_empty() {
            pack(change, &mut names);
        }
    }
    old.for_each(|kept| pack(kept, &mut names));
    names.into()
}
