//! The walk over all files that the `sieve` has not dealt with, and the few bytes that it remembers of each.
//!
//! It goes in waves: all inodes that are known and unread are sorted by address and read in merged
//! runs, and the directories among them make the next wave. Every inode is read once, so loops cost
//! nothing. Memory grows with files, names and extents, and not with the size of the volume.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use allmend_format::inode::{FileKind, Flag};
use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{Block, BlockAddr, BlockKind, Damage, FileId, Superblock};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;

use crate::claims::{Claim, Claimant};
use crate::contents::{Contents, Item};
use crate::data;
use crate::finding::Findings;
use crate::sieve::Sifted;
use crate::snapshots::History;
use crate::trash::Reference;
use crate::volume::{Fault, Fetched, READS_IN_FLIGHT, Volume, expect, runs};
use crate::{Problem, Result, tree};

/// A file's place in the census.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FileNumber(pub u32);

impl FileNumber {
    pub const ROOT: Self = Self(0);

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A file that something refers to.
pub(crate) struct File {
    pub id: FileId,
    /// `None` if there is no such inode.
    pub kind: Option<FileKind>,
    pub links: u32,
    pub trimming: bool,
    pub has_unfinished_hole: bool,
    /// Whether a ledger has it as an orphan.
    pub listed: bool,
    /// The quota that it is charged to, and the one whose top it is.
    pub quota: Option<QuotaId>,
    pub inner_quota: Option<QuotaId>,
    /// How many records of the trash it counts, and how many have been found.
    pub records: u32,
    pub references: u32,
    pub is_trashed: bool,
    pub is_bin: bool,
    pub has_notes: bool,
    /// Whether it says that it is the catalogue of snapshots, or a deadlist.
    pub is_history: bool,
}

impl File {
    /// Whether it needs neither a name nor a ledger's listing, because the trash has it.
    pub fn is_held_by_trash(&self) -> bool {
        (self.is_trashed || self.is_bin) && self.references > 0
    }
}

/// A directory entry, without its name.
#[derive(Clone, Copy)]
pub(crate) struct Name {
    pub directory: FileNumber,
    /// Enough of its hash to tell it from the file's other names in that directory.
    pub hash: u32,
    pub file: FileNumber,
    pub kind: FileKind,
}

/// All that has been learnt of the files so far.
#[derive(Default)]
pub(crate) struct Census {
    files: Vec<File>,
    numbers: FxHashMap<FileId, FileNumber>,
    /// The files from this one on have not been read.
    unread: usize,
    pub names: Vec<Name>,
    pub references: Vec<Reference>,
    pub claims: Vec<Claim>,
    /// What each directory takes for its parent.
    pub parents: FxHashMap<FileNumber, FileId>,
    /// For each file with a prepared link, where its name would be: its directory and its hash.
    pub prepared: FxHashMap<FileNumber, (FileId, u32)>,
    /// For each moving file, and each directory with a fallback: its partner, and the key of that fallback.
    pub moving: BTreeMap<FileNumber, (FileId, u64)>,
    /// The fallbacks that count as gone, because their moves have happened: directory, key and file.
    pub superseded: BTreeSet<(FileNumber, u64, FileId)>,
    /// The file that the root takes for the quota file.
    pub quota_file: Option<FileNumber>,
    pub history: History,
    /// What the inodes with each label own.
    pub charged: BTreeMap<QuotaId, Amount>,
    /// Why the files that do not exist do not.
    pub missing: FxHashMap<FileNumber, Fault>,
    /// The files that a repair must rewrite.
    pub flawed: BTreeSet<FileNumber>,
    pub findings: Findings,
    /// The files that are left out, since the sieve has found them plain.
    pub sifted: Sifted,
    /// For each directory that names such files, how many of them are directories.
    pub sifted_subdirectories: FxHashMap<FileNumber, u32>,
}

impl Census {
    pub fn with_root(superblock: &Superblock) -> Self {
        let mut census = Self::default();
        census.enrol(superblock.root());
        census
    }

    /// The number of `id`. A file that is new to the census is read by the next [`Census::read_all`].
    pub fn enrol(&mut self, id: FileId) -> FileNumber {
        *self.numbers.entry(id).or_insert_with(|| {
            self.files.push(File {
                id,
                kind: None,
                links: 0,
                trimming: false,
                has_unfinished_hole: false,
                listed: false,
                quota: None,
                inner_quota: None,
                records: 0,
                references: 0,
                is_trashed: false,
                is_bin: false,
                has_notes: false,
                is_history: false,
            });
            FileNumber(self.files.len() as u32 - 1)
        })
    }

    pub fn find(&self, id: FileId) -> Option<FileNumber> {
        self.numbers.get(&id).copied()
    }

    /// How many files are known, whether or not they exist.
    pub fn len(&self) -> usize {
        self.files.len()
    }

    /// The files that exist, with their kinds.
    pub fn existing(&self) -> impl Iterator<Item = (FileNumber, &File, FileKind)> {
        self.all().filter_map(|(number, file)| Some((number, file, file.kind?)))
    }

    /// Every file that something refers to.
    pub fn all(&self) -> impl Iterator<Item = (FileNumber, &File)> {
        (0..).map(FileNumber).zip(&self.files)
    }

    /// Whether `file` is the quota file, which has one link and needs no name for it.
    pub fn is_quota_file(&self, file: FileNumber) -> bool {
        self.quota_file == Some(file) && (self[file].kind, self[file].links) == (Some(FileKind::Regular), 1)
    }

    /// Records damage that rewriting `file` will mend.
    pub fn blame(&mut self, file: FileNumber, problem: Problem, detail: impl std::fmt::Display) {
        self.flawed.insert(file);
        self.findings.note(problem, self[file].id, detail);
    }

    /// Reads the enrolled files and all that they lead to, telling `on_read` of each batch.
    pub async fn read_all(&mut self, volume: &Volume, on_read: &impl Fn(u64)) -> Result<()> {
        while self.unread < self.files.len() {
            let wave = self.next_wave(volume);
            let census = &RefCell::new(&mut *self);
            let read_run = async |run: &[(BlockAddr, FileNumber)]| {
                let blocks = volume.fetch_run(run, |(addr, _)| *addr).await?;
                for (&(_, number), fetched) in run.iter().zip(blocks) {
                    examine(volume, census, number, fetched).await?;
                }
                on_read(run.len() as u64);
                Result::<()>::Ok(())
            };
            let reads = stream::iter(runs(&wave, |(addr, _)| *addr)).map(read_run);
            reads.buffer_unordered(READS_IN_FLIGHT).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// The files that are known and unread, in the order of their addresses.
    fn next_wave(&mut self, volume: &Volume) -> Vec<(BlockAddr, FileNumber)> {
        let mut wave = Vec::with_capacity(self.files.len() - self.unread);
        for number in (self.unread..self.files.len()).map(|index| FileNumber(index as u32)) {
            let addr = self[number].id.block();
            if number == FileNumber::ROOT || volume.superblock.group_of(addr.into()).is_some() {
                wave.push((addr, number));
            } else {
                self.missing.insert(number, Damage::Misplaced.into());
            }
        }
        self.unread = self.files.len();
        wave.sort_unstable();
        wave
    }

    /// Enters the attributes of a file that was just read. Returns its inode, if that is sound.
    fn record_inode(&mut self, number: FileNumber, fetched: Fetched) -> Option<Block> {
        let is_root = number == FileNumber::ROOT;
        let inode = expect(fetched, BlockKind::Inode, self[number].id).and_then(|block| {
            let fits = !is_root || block.inode().kind() == FileKind::Directory;
            fits.then_some(block).ok_or(Damage::Malformed("it is no directory").into())
        });
        let block = inode.map_err(|fault| self.missing.insert(number, fault)).ok()?;
        let (inode, file) = (block.inode(), &mut self[number]);
        (file.kind, file.links) = (Some(inode.kind()), inode.links.get());
        file.trimming = inode.has(Flag::Trimming);
        file.has_unfinished_hole = inode.unfinished_hole().is_some();
        (file.quota, file.inner_quota) = (inode.quota.get(), inode.inner_quota.get());
        file.records = inode.records.get();
        [file.is_trashed, file.is_bin, file.has_notes] =
            [Flag::Trashed, Flag::Bin, Flag::Noted].map(|it| inode.has(it));
        file.is_history = inode.has(Flag::History);
        self.history.heads.extend(inode.previous().map(|_| number));
        if let Some(id) = inode.quota.get() {
            *self.charged.entry(id).or_default() += Amount::of(inode);
        }
        if inode.kind() == FileKind::Directory {
            self.parents.insert(number, inode.parent);
        }
        if inode.has(Flag::PreparedLink) {
            self.prepared.insert(number, (inode.parent, hash_in(inode.prepared_key.get())));
            // A repair may move names, so it resolves every prepared link.
            self.flawed.insert(number);
        }
        if inode.has(Flag::Moving) {
            self.moving.insert(number, (inode.partner, inode.fallback_key.get()));
            self.flawed.insert(number);
        }
        if is_root {
            self.quota_file = inode.quota_file().map(|file| self.enrol(file));
            self.history.catalogue = inode.catalogue().map(|file| self.enrol(file));
            inode.trash_file().inspect(|file| self.refer(number, *file, true));
        } else {
            self.claims.push(Claim::new(block.addr().into(), Claimant::Metadata(number)));
        }
        Some(block)
    }

    fn refer(&mut self, from: FileNumber, to: FileId, is_to_bin: bool) {
        let to = self.enrol(to);
        self.references.push(Reference { from, to, is_to_bin });
    }

    fn record_item(&mut self, owner: FileNumber, item: Item<'_>) {
        match item {
            Item::Node(addr) => self.claims.push(Claim::new(addr.into(), Claimant::Metadata(owner))),
            Item::Mapping(mapping) => self.claims.push(Claim::new(mapping.extent, Claimant::Data(owner))),
            Item::Entry(entry, _) if self.sifted.has_counted(self[owner].id, entry.file) => {
                let count = self.sifted_subdirectories.entry(owner).or_default();
                *count = count.saturating_add((entry.kind == FileKind::Directory).into());
            }
            Item::Entry(entry, key) => {
                let file = self.enrol(entry.file);
                self.names.push(Name {
                    directory: owner,
                    hash: key.map_or(0, hash_in),
                    file,
                    kind: entry.kind,
                });
            }
            Item::Bytes(..) | Item::Sums(_) => {}
            Item::History(record) => self.record_history(owner, record),
            Item::Record(to, ..) if self.sifted.has_counted(self[owner].id, to.file) => {}
            Item::Record(to, ..) => self.refer(owner, to.file, to.is_bin),
        }
    }
}

/// The part of an entry's key that [`Name`] keeps.
pub(crate) fn hash_in(key: u64) -> u32 {
    (key >> 8) as u32
}

/// Enters one file in the census, with all that its tree holds.
async fn examine(
    volume: &Volume,
    census: &RefCell<&mut Census>,
    number: FileNumber,
    fetched: Fetched,
) -> Result<()> {
    let Some(block) = census.borrow_mut().record_inode(number, fetched) else { return Ok(()) };
    let record = |item: Item<'_>| census.borrow_mut().record_item(number, item);
    let mut contents = Contents::new(&volume.superblock, &block, record);
    tree::walk(volume, &block, &mut contents).await?;
    let findings = contents.finish();
    if !findings.is_empty() {
        let mut census = census.borrow_mut();
        census.flawed.insert(number);
        census.findings.absorb(findings);
    }
    let bad_data = data::check_all(volume, &block).await?;
    census.borrow_mut().findings.absorb(bad_data);
    Ok(())
}

impl Index<FileNumber> for Census {
    type Output = File;

    fn index(&self, number: FileNumber) -> &File {
        &self.files[number.index()]
    }
}

impl IndexMut<FileNumber> for Census {
    fn index_mut(&mut self, number: FileNumber) -> &mut File {
        &mut self.files[number.index()]
    }
}
