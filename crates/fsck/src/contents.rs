//! What one file's items must be, judged without looking at any other file.
//!
//! The check and the repair both pass a file through here, so that what the repair keeps is exactly
//! what the check accepts. It relies on items arriving in rising order of keys.

use std::fmt;
use std::ops::Range;

use allmend_format::inode::{FileKind, Flag, Inode};
use allmend_format::item::{
    CHUNK_BYTES, CONTENT, DirEntry, MIXES, Mapping, NAME_BYTES_MAX, RECEIPTS, Receipt, SUMS, XATTR_BYTES_MAX,
    XATTR_PLACE_KEYS, XATTRS, xattr_keys,
};
use allmend_format::mixes::Mixes;
use allmend_format::sums::Sums;
use allmend_format::trash::{NOTES, Removal, Stamp, decode_bin};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, FileId, Superblock, snapshot};

use crate::Problem;
use crate::finding::Findings;
use crate::tree::Visitor;

/// What an item turned out to be.
pub(crate) enum Item<'a> {
    /// A node of the tree, which is no item but belongs to the file as they do.
    Node(BlockAddr),
    Mapping(Mapping),
    /// Checksums, which are all of written blocks.
    Sums(Sums),
    /// An entry, and its key unless it needs another key or another name.
    Entry(DirEntry<'a>, Option<u64>),
    /// An item of a bin or of the trash file, with its key and value.
    Record(Referent, u64, &'a [u8]),
    /// An item of the catalogue of snapshots, or of a deadlist.
    History(snapshot::Item),
    /// A chunk of inline bytes, a part of an extended attribute, a receipt or a note.
    Bytes(u64, &'a [u8]),
}

/// The file that an [`Item::Record`] keeps.
#[derive(Clone, Copy)]
pub(crate) struct Referent {
    pub file: FileId,
    pub is_bin: bool,
}

impl Referent {
    pub fn of(key: u64, value: &[u8]) -> Option<Self> {
        if key <= u16::MAX.into() {
            return decode_bin(value).ok().map(|file| Self { file, is_bin: true });
        }
        let removal = Removal::decode(value).ok().filter(|it| Stamp::in_key(key).key(it.tree) == key)?;
        Some(Self { file: removal.file, is_bin: false })
    }
}

/// How a file keeps its contents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Layout {
    Mappings,
    Chunks,
    Entries,
    Records,
    History,
    Nothing,
}

impl Layout {
    pub fn of(inode: &Inode) -> Self {
        match inode.kind() {
            FileKind::Directory => Self::Entries,
            FileKind::Symlink => Self::Chunks,
            FileKind::Regular if inode.has(Flag::Bin) => Self::Records,
            FileKind::Regular if inode.has(Flag::History) => Self::History,
            FileKind::Regular if inode.has(Flag::Inline) => Self::Chunks,
            FileKind::Regular => Self::Mappings,
            _ => Self::Nothing,
        }
    }
}

/// Passes the usable items of a file to `keep`, and notes what is wrong with the rest.
pub(crate) struct Contents<'a, Keep> {
    superblock: &'a Superblock,
    block: &'a Block,
    layout: Layout,
    keep: Keep,
    findings: Findings,
    /// The blocks counted so far: data and tree nodes.
    blocks: u64,
    /// The entries, or the inline bytes, counted so far.
    size: u64,
    /// The lowest block of the file that the next mapping may have.
    mapped_end: u64,
    /// The written blocks, in stretches that do not touch.
    written: Vec<Range<u64>>,
    /// The last hash of a name, and the names seen under it.
    bucket: (u64, Vec<Vec<u8>>),
    /// The key that continues the current run of chunks, and how many more bytes it may have.
    next_chunk: Option<(u64, usize)>,
}

impl<'a, Keep: FnMut(Item<'_>)> Contents<'a, Keep> {
    pub fn new(superblock: &'a Superblock, block: &'a Block, keep: Keep) -> Self {
        Self {
            superblock,
            block,
            layout: Layout::of(block.inode()),
            keep,
            findings: Findings::default(),
            blocks: 0,
            size: 0,
            mapped_end: 0,
            written: Vec::new(),
            bucket: (0, Vec::new()),
            next_chunk: Some((0, BLOCK_BYTES)),
        }
    }

    /// Holds the inode against its items, and returns all that is wrong with the file.
    pub fn finish(mut self) -> Findings {
        let inode = self.block.inode();
        let (size, blocks, counted) = (inode.size.get(), inode.blocks.get(), self.blocks);
        if blocks != counted {
            self.flaw(Problem::BlockCount, format_args!("it counts {blocks} blocks and has {counted}"));
        }
        if inode.has(Flag::Inline) != (self.layout == Layout::Chunks)
            || (inode.has(Flag::Trimming) && self.layout != Layout::Mappings)
            || (inode.has(Flag::Deleting) && inode.links != 0)
            || (inode.has(Flag::Trashed) && inode.links != 0)
            || (inode.has(Flag::Bin) && (inode.links != 0 || self.layout != Layout::Records))
            || (inode.has(Flag::History) && (inode.links != 0 || self.layout != Layout::History))
            || (inode.has(Flag::PreparedLink) && !self.could_have_a_name_in(inode.parent))
        {
            self.flaw(Problem::BadItem, format_args!("it has a flag that does not suit it"));
        }
        if self.block.version() > VERSION_MAX || inode.content_version.get() > self.block.version() {
            self.flaw(Problem::TreeVersion, format_args!("its version is impossible"));
        }
        if self.layout == Layout::Mappings {
            self.check_coverage(inode);
        } else if let counted = self.size
            && size != counted
        {
            self.flaw(Problem::Size, format_args!("its size is {size} and should be {counted}"));
        }
        self.findings
    }

    /// Whether this file could have a prepared link in `directory`. That may be long gone, so only its id
    /// is judged.
    fn could_have_a_name_in(&self, directory: FileId) -> bool {
        let is_an_id = directory.creator().is_some() || directory == FileId::offline(directory.block());
        let has_a_place = directory == self.superblock.root()
            || self.superblock.group_of(directory.block().into()).is_some();
        (self.layout != Layout::Entries || self.size == 0)
            && is_an_id
            && has_a_place
            && directory.is_directory()
            && directory != self.file()
    }

    /// Checks that the written blocks cover the size, and go no further, unless a flag allows it.
    fn check_coverage(&mut self, inode: &Inode) {
        let size = inode.size.get();
        let size_blocks = size.div_ceil(BLOCK_BYTES as u64);
        let gap = self.written.first().filter(|first| first.start == 0).map_or(0, |first| first.end);
        if gap < size_blocks && !inode.has(Flag::Sparse) {
            let detail = format_args!("its size of {size} covers its block {gap}, which is not written");
            self.flaw(Problem::SizeOverUnwritten, detail);
        }
        if self.written.last().is_some_and(|last| last.end > size_blocks) && !inode.has(Flag::Trimming) {
            self.flaw(Problem::DataPastSize, format_args!("it has written blocks past its size of {size}"));
        }
    }

    fn mapping(&mut self, key: u64, value: &[u8]) -> Option<Item<'static>> {
        let mapping = Mapping::decode(key, value, self.superblock).ok()?;
        if mapping.index < self.mapped_end {
            return None;
        }
        self.mapped_end = mapping.end();
        self.blocks += mapping.extent.blocks;
        if mapping.written {
            let before = self.written.pop_if(|last| last.end == mapping.index);
            self.written.push(before.map_or(mapping.index, |before| before.start)..mapping.end());
        }
        Some(Item::Mapping(mapping))
    }

    /// A sum that has outlived its block would fail the next bytes in that place, if those come without one.
    fn sums(&mut self, key: u64, value: &[u8]) -> Option<Item<'static>> {
        let stored = Sums::decode(key, value).ok()?;
        let (blocks, inode) = (stored.blocks(), self.block.inode());
        let mut kept = Sums::unknown(blocks.clone());
        let first = self.written.partition_point(|written| written.end <= blocks.start);
        for written in self.written[first..].iter().take_while(|written| written.start < blocks.end) {
            kept.set(&stored.over(written.start.max(blocks.start)..written.end.min(blocks.end)));
        }
        if kept != stored && !inode.has(Flag::Trimming) && inode.unfinished_hole().is_none() {
            let detail =
                format_args!("from its block {} on, it has checksums of what is not written", blocks.start);
            self.flaw(Problem::BadItem, detail);
        }
        Some(Item::Sums(kept))
    }

    /// So would a mix.
    fn mixes<'v>(&self, key: u64, value: &'v [u8]) -> Option<Item<'v>> {
        let (mixes, inode) = (Mixes::decode(key, value).ok()?, self.block.inode());
        let is_written = |block| {
            let next = self.written.get(self.written.partition_point(|written| written.end <= block));
            next.is_some_and(|written| written.start <= block)
        };
        let is_sound =
            mixes.blocks().all(is_written) || inode.has(Flag::Trimming) || inode.unfinished_hole().is_some();
        is_sound.then_some(Item::Bytes(key, value))
    }

    fn entry<'v>(&mut self, key: u64, value: &'v [u8]) -> Option<Item<'v>> {
        let entry = DirEntry::decode(value).ok()?;
        self.size += 1;
        let keys = DirEntry::keys(entry.name, self.superblock);
        let name = entry.name.escape_ascii();
        if !keys.contains(&key) {
            self.flaw(Problem::MisfiledName, format_args!("\"{name}\" is filed where no lookup finds it"));
        } else if !self.is_first_use(*keys.start(), entry.name) {
            self.flaw(Problem::DuplicateName, format_args!("it has the name \"{name}\" twice"));
        } else {
            return Some(Item::Entry(entry, Some(key)));
        }
        Some(Item::Entry(entry, None))
    }

    fn history(&mut self, key: u64, value: &[u8]) -> Option<Item<'static>> {
        let record = snapshot::Item::decode(key, value, self.superblock).ok()?;
        if let snapshot::Item::Death(death) = &record {
            self.size += death.blocks();
        }
        Some(Item::History(record))
    }

    fn xattr<'v>(&mut self, key: u64, value: &'v [u8]) -> Option<Item<'v>> {
        if !key.is_multiple_of(XATTR_PLACE_KEYS) {
            return self.chunk(key, value);
        }
        let keys = xattr_keys(value, self.superblock);
        let sound = (1..=NAME_BYTES_MAX).contains(&value.len())
            && keys.contains(&key)
            && self.is_first_use(*keys.start(), value);
        self.next_chunk = sound.then_some((key + 1, XATTR_BYTES_MAX));
        sound.then_some(Item::Bytes(key, value))
    }

    fn chunk<'v>(&mut self, key: u64, value: &'v [u8]) -> Option<Item<'v>> {
        let (_, room) = self.next_chunk.filter(|(next, _)| *next == key && !value.is_empty())?;
        let room = room.checked_sub(value.len())?;
        self.next_chunk = (value.len() == CHUNK_BYTES).then_some((key + 1, room));
        Some(Item::Bytes(key, value))
    }

    /// Notes `name`, and says whether it is new among the names that share its `hash`.
    fn is_first_use(&mut self, hash: u64, name: &[u8]) -> bool {
        let (last_hash, names) = &mut self.bucket;
        if std::mem::replace(last_hash, hash) != hash {
            names.clear();
        }
        let first = !names.iter().any(|seen| seen == name);
        names.push(name.to_vec());
        first
    }

    fn file(&self) -> FileId {
        self.block.owner().as_file()
    }
}

/// No file lives through this many changes, and one that claims to is about to run out of versions.
pub(crate) const VERSION_MAX: u64 = 1 << 62;

impl<Keep: FnMut(Item<'_>)> Visitor for Contents<'_, Keep> {
    fn node(&mut self, addr: BlockAddr) {
        self.blocks += 1;
        (self.keep)(Item::Node(addr));
    }

    fn item(&mut self, key: u64, value: &[u8]) {
        let item = match self.layout {
            _ if XATTRS.contains(&key) => self.xattr(key, value),
            _ if NOTES.contains(&key) => Removal::decode(value).ok().map(|_| Item::Bytes(key, value)),
            Layout::Entries if RECEIPTS.contains(&key) => {
                Receipt::decode(value).ok().map(|_| Item::Bytes(key, value))
            }
            Layout::Mappings if SUMS.contains(&key) => self.sums(key, value),
            Layout::Mappings if MIXES.contains(&key) => self.mixes(key, value),
            _ if !CONTENT.contains(&key) => None,
            Layout::Mappings => self.mapping(key, value),
            Layout::Entries => self.entry(key, value),
            Layout::Chunks => self.chunk(key, value).inspect(|_| self.size += value.len() as u64),
            Layout::Records => Referent::of(key, value).map(|to| Item::Record(to, key, value)),
            Layout::History => self.history(key, value),
            Layout::Nothing => None,
        };
        match item {
            Some(item) => (self.keep)(item),
            None => self.flaw(Problem::BadItem, format_args!("its item under key {key:#x} makes no sense")),
        }
    }

    fn flaw(&mut self, problem: Problem, detail: fmt::Arguments<'_>) {
        self.findings.note(problem, self.file(), detail);
    }
}
