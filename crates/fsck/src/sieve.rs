//! A walk from the root that remembers only the files which need a closer look. Its memory does not grow with the rest.
//!
//! A file is *plain* if nothing can be wrong with it unless a sum shows that (see `fingerprint`): it is sound by
//! itself, it is what its entry says, no work on it is unfinished, it is no quota's top, it has no copy for snapshots, and it has no block in a suspect cell. A directory
//! must also have the parent that names it. Plain files are only added up. The others are *kept*, with the
//! directories above them, and left to the census.
//!
//! The trash is walked likewise. Its bins are always kept, and a record counts as one of its file's names.
//!
//! It ends on any input: a plain directory is entered only from its parent, and a kept one only once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{Block, BlockKind, Extent, FileId};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashSet;

use crate::Result;
use crate::contents::{Contents, Item, Layout, Referent};
use crate::data;
use crate::fingerprint::{Cells, Residue, Sums};
use crate::tree::{self, Visitor};
use crate::volume::{Fetched, READS_IN_FLIGHT, Volume, expect, runs};

/// How many entries are sorted by address and read together. The walk needs 80 bytes for each, and 32 more at each
/// level of the tree at worst.
const BATCH_ENTRIES: u64 = if cfg!(debug_assertions) { 1 << 7 } else { 1 << 17 };

/// How many directories are listed side by side.
const LISTINGS_MAX: usize = 1024;

/// What a walk has left to the census, and the sum of all else.
#[derive(Default)]
pub(crate) struct Sifted {
    kept: FxHashSet<FileId>,
    /// The kept directories whose entries the walk has seen.
    entered: FxHashSet<FileId>,
    pub sums: Sums,
    pub files: Residue,
    pub directories: Residue,
    pub in_trash: Residue,
    pub blocks: Residue,
    /// The files and the blocks with each label.
    pub charged: BTreeMap<QuotaId, [Residue; 2]>,
    /// The labels of the directories that do not have what their parents hand down.
    pub stray_labels: BTreeSet<Option<QuotaId>>,
}

impl Sifted {
    /// Walks the volume, and keeps at least the files in `kept`. Those must include the root.
    pub async fn take(
        volume: &Volume,
        cells: &Cells,
        mut kept: FxHashSet<FileId>,
        on_read: &impl Fn(u64),
    ) -> Result<Self> {
        loop {
            let sifted = Self { kept, ..Self::default() };
            let sieve = Sieve { volume, cells, state: State { sifted, ..State::default() }.into() };
            sieve.run(on_read).await?;
            match sieve.state.into_inner() {
                State { sifted, met_stray_name: false, .. } => return Ok(sifted),
                State { sifted, .. } => kept = sifted.kept,
            }
        }
    }

    /// Whether the entry for `file` in `directory` has been added up, with all that it leads to.
    pub fn has_counted(&self, directory: FileId, file: FileId) -> bool {
        self.entered.contains(&directory) && !self.kept.contains(&file)
    }
}

#[derive(Clone, Copy)]
struct Entry {
    directory: FileId,
    file: FileId,
    /// `None` for a record, whose `directory` is its bin.
    kind: Option<FileKind>,
    is_of_bin: bool,
    /// What the directory hands down.
    label: Option<QuotaId>,
}

/// What is still to be listed of a directory.
struct Listing {
    directory: FileId,
    label: Option<QuotaId>,
    from_key: u64,
    /// How many entries that is, if the directory tells the truth.
    entries: u64,
}

#[derive(Default)]
struct State {
    sifted: Sifted,
    /// A stack, so the walk is depth first and this stays short.
    unlisted: Vec<Listing>,
    /// The directories that name a kept file.
    holders: FxHashSet<FileId>,
    /// Whether a file was kept for the way in which it is named. It may have been added up under another name before.
    met_stray_name: bool,
}

struct Sieve<'a> {
    volume: &'a Volume,
    cells: &'a Cells,
    state: RefCell<State>,
}

impl Sieve<'_> {
    async fn run(&self, on_read: &impl Fn(u64)) -> Result<()> {
        let root = self.volume.superblock.root();
        if let Ok(block) = expect(self.volume.fetch_one(root.block()).await?, BlockKind::Inode, root) {
            self.enter_kept(&block);
            let has_place = |file: &FileId| self.volume.superblock.group_of(file.block().into()).is_some();
            if let Some(file) = block.inode().trash_file().filter(has_place) {
                let entry = Entry { directory: root, file, kind: None, is_of_bin: true, label: None };
                self.examine(entry, self.volume.fetch_one(file.block()).await?).await?;
            }
        }
        while !self.state.borrow().unlisted.is_empty() {
            let batch = self.next_batch().await?;
            let read_run = async |run: &[Entry]| {
                let blocks = self.volume.fetch_run(run, |entry| entry.file.block()).await?;
                for (entry, fetched) in run.iter().zip(blocks) {
                    self.examine(*entry, fetched).await?;
                }
                on_read(run.len() as u64);
                Result::<()>::Ok(())
            };
            let reads = stream::iter(runs(&batch, |entry| entry.file.block())).map(read_run);
            reads.buffer_unordered(READS_IN_FLIGHT).try_collect::<()>().await?;
        }
        self.keep_holders().await
    }

    /// The next entries whose inodes can be read, in the order of their addresses.
    async fn next_batch(&self) -> Result<Vec<Entry>> {
        let batch = RefCell::new(Vec::new());
        let room = || BATCH_ENTRIES.saturating_sub(batch.borrow().len() as u64);
        while let listings = self.take_listings(room())
            && !listings.is_empty()
        {
            let blocks = self.volume.fetch(listings.iter().map(|listing| listing.directory.block())).await?;
            let lists = listings.into_iter().zip(blocks).map(|(listing, it)| self.list(listing, it, &batch));
            stream::iter(lists).buffer_unordered(READS_IN_FLIGHT).try_collect::<()>().await?;
        }
        let (mut batch, state) = (batch.into_inner(), &mut *self.state.borrow_mut());
        batch.retain(|entry| {
            let has_place = self.volume.superblock.group_of(entry.file.block().into()).is_some();
            if !has_place {
                state.keep(*entry);
            }
            has_place
        });
        batch.sort_unstable_by_key(|entry| (entry.file.block(), entry.file, entry.kind.is_none()));
        // A chain of directories that each name the next twice would double the work at every level.
        for pair in
            batch.windows(2).filter(|it| it[0].file == it[1].file && it[0].kind == Some(FileKind::Directory))
        {
            state.met_stray_name |= state.sifted.kept.insert(pair[0].file);
        }
        Ok(batch)
    }

    /// The next listings, as far as they fit into `room` entries. Only one that exceeds a whole batch is cut.
    fn take_listings(&self, mut room: u64) -> Vec<Listing> {
        let unlisted = &mut self.state.borrow_mut().unlisted;
        let mut fits = |listing: &mut Listing| {
            room.checked_sub(listing.entries.clamp(1, BATCH_ENTRIES)).map(|left| room = left).is_some()
        };
        std::iter::from_fn(|| unlisted.pop_if(&mut fits)).take(LISTINGS_MAX).collect()
    }

    async fn list(&self, listing: Listing, fetched: Fetched, batch: &RefCell<Vec<Entry>>) -> Result<()> {
        let block = match expect(fetched, BlockKind::Inode, listing.directory) {
            Ok(block) => block,
            Err(_) => self.volume.fetch_known(listing.directory).await?,
        };
        let room = listing.entries.clamp(1, BATCH_ENTRIES);
        let mut lister = Lister { listing, layout: Layout::of(block.inode()), room, batch, is_cut: false };
        tree::walk(self.volume, &block, &mut lister).await?;
        if lister.is_cut {
            let entries = lister.listing.entries.checked_sub(room).filter(|left| *left > 0);
            let rest = Listing { entries: entries.unwrap_or(BATCH_ENTRIES), ..lister.listing };
            self.state.borrow_mut().unlisted.push(rest);
        }
        Ok(())
    }

    async fn examine(&self, entry: Entry, fetched: Fetched) -> Result<()> {
        let Ok(block) = expect(fetched, BlockKind::Inode, entry.file) else {
            self.state.borrow_mut().keep(entry);
            return Ok(());
        };
        let inode = block.inode();
        let is_kept = self.state.borrow().sifted.kept.contains(&entry.file);
        let is_directory = inode.kind() == FileKind::Directory;
        let is_stray = match entry.kind {
            Some(kind) => {
                inode.kind() != kind
                    || inode.has(Flag::Trashed)
                    || is_directory && inode.parent != entry.directory
            }
            None => inode.records == 0 || entry.is_of_bin != inode.has(Flag::Bin),
        };
        if entry.kind == Some(FileKind::Directory) && inode.quota.get() != entry.label {
            self.state.borrow_mut().sifted.stray_labels.insert(inode.quota.get());
        }
        let has_its_place = match inode.links.get() {
            0 => inode.has(Flag::Trashed) && !(is_directory && inode.size != 0),
            _ => !(is_directory && inode.records != 0),
        };
        let is_settled = has_its_place
            && inode.inner_quota.get().is_none()
            && inode.previous().is_none()
            && ![Flag::Trimming, Flag::PreparedLink, Flag::Moving, Flag::Bin, Flag::History]
                .into_iter()
                .any(|flag| inode.has(flag));
        if !is_kept && !is_stray && is_settled && data::check_all(self.volume, &block).await?.is_empty() {
            if self.add_up(&block, Residue::ONE).await? {
                self.state.borrow_mut().enter(&block);
                return Ok(());
            }
            self.add_up(&block, -Residue::ONE).await?;
        }
        self.state.borrow_mut().met_stray_name |= is_stray && !is_kept;
        self.state.borrow_mut().keep(entry);
        self.enter_kept(&block);
        Ok(())
    }

    /// Adds one name's share of a file to the sums, times `sign`. Says whether the file is plain by itself.
    async fn add_up(&self, block: &Block, sign: Residue) -> Result<bool> {
        let (links, is_directory) = (block.inode().links.get(), block.inode().kind() == FileKind::Directory);
        let names = if is_directory { links.min(1) } else { links };
        let weight = sign * Residue::share(names.saturating_add(block.inode().records.get()));
        let (mut is_clear, mut subdirectories) = (true, 0_u64);
        let mut claim = |extent: Extent| {
            let sifted = &mut self.state.borrow_mut().sifted;
            sifted.blocks += weight * Residue::new(extent.blocks);
            is_clear &= self.cells.add(&mut sifted.sums, extent, weight);
        };
        claim(block.addr().into());
        let mut contents = Contents::new(&self.volume.superblock, block, |item| match item {
            Item::Node(addr) => claim(addr.into()),
            Item::Mapping(mapping) => claim(mapping.extent),
            Item::Entry(entry, _) => subdirectories += u64::from(entry.kind == FileKind::Directory),
            Item::Bytes(..) | Item::Sums(_) | Item::Record(..) | Item::History(_) => {}
        });
        tree::walk(self.volume, block, &mut contents).await?;
        let is_sound = contents.finish().is_empty();
        let sifted = &mut self.state.borrow_mut().sifted;
        sifted.files += weight;
        if let Some(label) = block.inode().quota.get() {
            let [files, blocks] = sifted.charged.entry(label).or_default();
            *files += weight;
            *blocks += weight * Residue::new(Amount::of(block.inode()).blocks as u64);
        }
        sifted.directories += weight * Residue::new(is_directory.into());
        sifted.in_trash += weight * Residue::new((links == 0).into());
        Ok(is_sound && is_clear && (!is_directory || links == 0 || u64::from(links) == 2 + subdirectories))
    }

    fn enter_kept(&self, block: &Block) {
        let state = &mut *self.state.borrow_mut();
        if leads_further(block) && state.sifted.entered.insert(block.owner().as_file()) {
            state.enter(block);
        }
    }

    /// Keeps the directories between the root and each kept file, and takes them out of the sums.
    async fn keep_holders(&self) -> Result<()> {
        let holders = std::mem::take(&mut self.state.borrow_mut().holders);
        let climb = async |mut directory| {
            while self.state.borrow_mut().sifted.kept.insert(directory) {
                self.state.borrow_mut().sifted.entered.insert(directory);
                let block = self.volume.fetch_known(directory).await?;
                self.add_up(&block, -Residue::ONE).await?;
                directory = block.inode().parent;
            }
            Ok(())
        };
        stream::iter(holders).map(climb).buffer_unordered(READS_IN_FLIGHT).try_collect().await
    }
}

impl State {
    fn keep(&mut self, entry: Entry) {
        self.sifted.kept.insert(entry.file);
        self.holders.insert(entry.directory);
    }

    /// Has the file listed, if it is a directory or a bin that may have entries.
    fn enter(&mut self, block: &Block) {
        if leads_further(block) && !block.node().is_empty() {
            let (directory, inode) = (block.owner().as_file(), block.inode());
            let entries = if inode.has(Flag::Bin) { BATCH_ENTRIES } else { inode.size.get() };
            self.unlisted.push(Listing { directory, label: inode.handed_down(), from_key: 0, entries });
        }
    }
}

fn leads_further(block: &Block) -> bool {
    matches!(Layout::of(block.inode()), Layout::Entries | Layout::Records)
}

/// Adds up to `room` of a listing's entries to a batch.
struct Lister<'a> {
    listing: Listing,
    layout: Layout,
    room: u64,
    batch: &'a RefCell<Vec<Entry>>,
    is_cut: bool,
}

impl Visitor for Lister<'_> {
    fn wants(&self, keys: &RangeInclusive<u64>) -> bool {
        !self.is_cut && *keys.end() >= self.listing.from_key && CONTENT.contains(keys.start())
    }

    fn item(&mut self, key: u64, value: &[u8]) {
        let Listing { directory, label, .. } = self.listing;
        let entry = || match self.layout {
            Layout::Records => Referent::of(key, value).map(|to| Entry {
                directory,
                file: to.file,
                kind: None,
                is_of_bin: to.is_bin,
                label,
            }),
            _ => DirEntry::decode(value).ok().map(|it| Entry {
                directory,
                file: it.file,
                kind: Some(it.kind),
                is_of_bin: false,
                label,
            }),
        };
        if self.wants(&(key..=key))
            && let Some(entry) = entry()
        {
            self.is_cut = self.room == 0;
            if !self.is_cut {
                self.batch.borrow_mut().push(entry);
                (self.room, self.listing.from_key) = (self.room - 1, key + 1);
            }
        }
    }
}
