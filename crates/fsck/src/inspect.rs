//! Showing what the disk holds, for people.
//!
//! It only reads, takes no lock and is safe on a mounted volume. There it sees each block as it was
//! last written home, which may be behind a node's journal.

use std::fmt;
use std::io::{self, Write};

use allmend_device::Disk;
use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::inode::{Flag, Time};
use allmend_format::item::{CONTENT, DirEntry, MIXES, Mapping, RECEIPTS, Receipt, SUMS, XATTR_PLACE_KEYS};
use allmend_format::ledger::Entry;
use allmend_format::mixes::Mixes;
use allmend_format::quota::{Amount, PAGE_QUOTAS, QuotaId};
use allmend_format::record::Record;
use allmend_format::sums::Sums;
use allmend_format::trash::{NOTES, Removal, decode_bin};
use allmend_format::{
    BLOCK_BYTES, Block, BlockAddr, BlockKind, Features, FileId, GroupId, SEAL_BYTES, Slot, Superblock,
};

use crate::contents::Layout;
use crate::tree::{self, Visitor};
use crate::volume::{Volume, expect};
use crate::{Error, Problem, Result, Subject, superblock};

/// What to show.
#[derive(Clone, Debug)]
pub enum Target {
    /// The volume's geometry.
    Volume,
    /// The attributes and all items of the inode with this number.
    Inode(BlockAddr),
    /// The same, for the file at this path from the volume's root.
    Path(Vec<u8>),
    /// Any block: decoded if it is metadata, and otherwise in hexadecimal.
    Block(BlockAddr),
    /// The records that a replay of this slot would read.
    Journal(Slot),
}

/// Describes `target` to `out`.
#[allmend_env::boxed]
pub async fn inspect(disk: &Disk, target: Target, out: &mut dyn Write) -> Result<()> {
    let unreadable = std::rc::Rc::<crate::Unreadable>::default();
    let superblock = superblock::find(disk, None, &unreadable).await?.superblock;
    let volume = &Volume::new(disk, &superblock, unreadable);
    let (blocks, slots) = (volume.superblock.blocks, volume.superblock.slots);
    match target {
        Target::Inode(addr) | Target::Block(addr) if addr.0 >= blocks => {
            Err(Error::NotFound(format!("the volume's blocks are numbered 0 to {}", blocks - 1)))
        }
        Target::Journal(slot) if slot.0 >= slots => {
            Err(Error::NotFound(format!("the volume's slots are numbered 0 to {}", slots - 1)))
        }
        Target::Volume => Ok(geometry(&volume.superblock, out)?),
        Target::Inode(addr) => match volume.fetch_one(addr).await? {
            Ok(block) if block.kind() == Some(BlockKind::Inode) => file(volume, &block, out).await,
            _ => Err(Error::NotFound(format!("block {addr} is no sound inode; inspect it as a block"))),
        },
        Target::Path(path) => file(volume, &resolve(volume, &path).await?, out).await,
        Target::Block(addr) => {
            let bytes = volume.disk.read(addr.offset(), BLOCK_BYTES).await?;
            Ok(block(&volume.superblock, addr, &bytes, out)?)
        }
        Target::Journal(slot) => journal(volume, slot, out).await,
    }
}

fn geometry(superblock: &Superblock, out: &mut dyn Write) -> io::Result<()> {
    let Superblock { volume, blocks, slots, journal_blocks, ledger_pages, groups, group_blocks, .. } =
        superblock;
    writeln!(out, "volume {volume}: {blocks} blocks of {BLOCK_BYTES} bytes")?;
    writeln!(out, "{slots} slots, with journals of {journal_blocks} blocks and ledgers of {ledger_pages}")?;
    writeln!(
        out,
        "{groups} groups of {group_blocks} blocks, from block {}",
        superblock.bitmap(GroupId(0), 0)
    )?;
    let Superblock { slots_max, groups_max, open_slots, open_groups, .. } = superblock;
    writeln!(out, "{open_slots} slots and {open_groups} groups open; room for {slots_max} and {groups_max}")?;
    let Features { compatible, read_only, incompatible } = superblock.features;
    writeln!(
        out,
        "features: compatible {compatible:#x}, read-only {read_only:#x}, incompatible {incompatible:#x}"
    )?;
    writeln!(out, "ledgers from block {}", superblock.ledger_page(Slot(0), 0))?;
    writeln!(out, "group headers from block {}", superblock.group_header(GroupId(0)))?;
    writeln!(out, "root inode {}", superblock.root())
}

async fn resolve(volume: &Volume, path: &[u8]) -> Result<Block> {
    let load = async |file: FileId| {
        expect(volume.fetch_one(file.block()).await?, BlockKind::Inode, file)
            .map_err(|fault| Error::NotFound(format!("the path leads to inode {file}, and {fault}")))
    };
    let mut inode = load(volume.superblock.root()).await?;
    for name in path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()) {
        let mut search = Search { name, found: None };
        if Layout::of(inode.inode()) == Layout::Entries {
            tree::walk(volume, &inode, &mut search).await?;
        }
        let missing = || {
            let (name, addr) = (name.escape_ascii(), inode.addr());
            Error::NotFound(format!("inode {addr} has no entry \"{name}\"; paths start at the volume's root"))
        };
        inode = load(search.found.ok_or_else(missing)?).await?;
    }
    Ok(inode)
}

struct Search<'a> {
    name: &'a [u8],
    found: Option<FileId>,
}

impl Visitor for Search<'_> {
    fn item(&mut self, key: u64, value: &[u8]) {
        let entry =
            DirEntry::decode(value).ok().filter(|entry| CONTENT.contains(&key) && entry.name == self.name);
        self.found = self.found.or(entry.map(|entry| entry.file));
    }
}

async fn file(volume: &Volume, block: &Block, out: &mut dyn Write) -> Result<()> {
    attributes(block, out)?;
    let layout = Layout::of(block.inode());
    let mut listing = Listing { superblock: &volume.superblock, layout, out, outcome: Ok(()) };
    tree::walk(volume, block, &mut listing).await?;
    Ok(listing.outcome?)
}

fn attributes(block: &Block, out: &mut dyn Write) -> io::Result<()> {
    let (inode, file) = (block.inode(), block.owner().as_file());
    let flags: Vec<_> = [
        Flag::Inline,
        Flag::Sparse,
        Flag::Trimming,
        Flag::PreparedLink,
        Flag::Deleting,
        Flag::Moving,
        Flag::Described,
        Flag::KeepsSpace,
        Flag::Trashed,
        Flag::Noted,
        Flag::Bin,
        Flag::Restored,
    ]
    .into_iter()
    .filter(|flag| inode.has(*flag))
    .collect();
    writeln!(out, "inode {file:?}: {:?}, version {}, flags {flags:?}", inode.kind(), block.version())?;
    writeln!(
        out,
        "mode {:o}, uid {}, gid {}, links {}",
        inode.mode.get(),
        inode.uid,
        inode.gid,
        inode.links
    )?;
    writeln!(out, "size {}, blocks {}, device {}", inode.size, inode.blocks, inode.device)?;
    if inode.losses != 0 {
        writeln!(out, "failed write-backs {}, reported {}", inode.losses, inode.reported_losses)?;
    }
    if Layout::of(inode) == Layout::Entries {
        writeln!(out, "parent {:?}", inode.parent)?;
    }
    if let Some(id) = inode.quota.get() {
        writeln!(out, "charged to quota {id}")?;
    }
    if let Some(id) = inode.inner_quota.get() {
        writeln!(out, "top of quota {id}")?;
    }
    if let Some(file) = inode.quota_file() {
        writeln!(out, "quota file {file:?}")?;
    }
    if let Some(trash) = inode.trash_file().filter(|_| inode.parent == file) {
        writeln!(out, "trash file {trash:?}")?;
    }
    if inode.records != 0 {
        writeln!(out, "records in the trash {}", inode.records)?;
    }
    let time = |time: Time| format!("{}.{:09}", time.seconds(), time.nanos());
    let [born, accessed, modified, changed] =
        [inode.born, inode.accessed, inode.modified, inode.changed].map(time);
    writeln!(out, "born {born}, accessed {accessed}, modified {modified}, changed {changed}")
}

fn describe_removal(value: &[u8]) -> Option<String> {
    let Removal { file, dir, time, remover, name, is_adopted, .. } = Removal::decode(value).ok()?;
    Some(format!(
        "{file:?} was \"{}\" in {dir:?} until {}, removed by {remover}{}",
        name.escape_ascii(),
        time.seconds(),
        if is_adopted { ", adopted" } else { "" }
    ))
}

/// Prints a tree, a line for each item.
struct Listing<'a> {
    superblock: &'a Superblock,
    layout: Layout,
    out: &'a mut dyn Write,
    outcome: io::Result<()>,
}

impl Listing<'_> {
    fn line(&mut self, line: impl fmt::Display) {
        if self.outcome.is_ok() {
            self.outcome = writeln!(self.out, "{line}");
        }
    }

    fn describe(&self, key: u64, value: &[u8]) -> Option<String> {
        Some(match self.layout {
            Layout::Mappings if SUMS.contains(&key) => {
                let sums = Sums::decode(key, value).ok()?;
                let known = sums.iter().filter(|(_, sum)| sum.is_some()).count();
                format!(
                    "{known} checksums, among its blocks {}-{}",
                    sums.blocks().start,
                    sums.blocks().end - 1
                )
            }
            Layout::Mappings if MIXES.contains(&key) => {
                let blocks = Vec::from_iter(Mixes::decode(key, value).ok()?.blocks());
                format!("checksums for an overwrite of its blocks {blocks:?}")
            }
            _ if NOTES.contains(&key) => describe_removal(value)?,
            _ if RECEIPTS.contains(&key) => format!("{:?}", Receipt::decode(value).ok()?),
            _ if !CONTENT.contains(&key) && key.is_multiple_of(XATTR_PLACE_KEYS) => {
                format!("extended attribute \"{}\"", value.escape_ascii())
            }
            _ if !CONTENT.contains(&key) => format!("  {} bytes of its value", value.len()),
            Layout::Entries => {
                let DirEntry { file, kind, name } = DirEntry::decode(value).ok()?;
                format!("\"{}\" -> {file:?}, {kind:?}", name.escape_ascii())
            }
            Layout::Records => {
                describe_removal(value).or(decode_bin(value).ok().map(|bin| format!("bin {bin:?}")))?
            }
            Layout::Mappings => {
                let Mapping { index, extent, written, .. } =
                    Mapping::decode(key, value, self.superblock).ok()?;
                let state = if written { "written" } else { "set aside" };
                format!("from its block {index}: {}, {state}", Subject::Blocks(extent))
            }
            Layout::History => {
                format!("{:?}", allmend_format::snapshot::Item::decode(key, value, self.superblock).ok()?)
            }
            Layout::Chunks => {
                format!(
                    "chunk {key}: {} bytes, \"{}\"",
                    value.len(),
                    value[..value.len().min(64)].escape_ascii()
                )
            }
            Layout::Nothing => return None,
        })
    }
}

impl Visitor for Listing<'_> {
    fn node(&mut self, addr: BlockAddr) {
        self.line(format_args!("tree node {addr}"));
    }

    fn item(&mut self, key: u64, value: &[u8]) {
        match self.describe(key, value) {
            Some(item) => self.line(format_args!("  {item}")),
            None => self.line(format_args!("  damaged: {} bytes under key {key:#x}", value.len())),
        }
    }

    fn flaw(&mut self, _problem: Problem, detail: fmt::Arguments<'_>) {
        self.line(format_args!("damaged: {detail}"));
    }
}

fn block(superblock: &Superblock, addr: BlockAddr, bytes: &[u8], out: &mut dyn Write) -> io::Result<()> {
    // In hexadecimal, these two would show the volume's secrets.
    if addr == BlockAddr(0) || addr == superblock.copy_addr() {
        return geometry(superblock, out);
    }
    if superblock.resembles(bytes) {
        return writeln!(out, "block {addr} is like a superblock from before a growth, which holds secrets");
    }
    let block = match Block::verify(bytes, superblock.seal_key, addr) {
        Ok(block) => block,
        Err(damage) => {
            writeln!(out, "block {addr}: {damage}")?;
            // With its seal, a stale or slightly damaged block could be copied into a file, and be believed.
            let mut shown = bytes.to_vec();
            if Block::resembles(bytes, superblock.volume) {
                shown[..SEAL_BYTES].fill(0);
            }
            return hexadecimal(&shown, out);
        }
    };
    let Some(kind) = block.kind() else { return Ok(()) };
    writeln!(out, "block {addr}: {kind:?}, version {}", block.version())?;
    match kind {
        BlockKind::Inode | BlockKind::Copy => attributes(&block, out).and_then(|()| node(&block, out)),
        BlockKind::Node => {
            writeln!(out, "of inode {:?}", block.owner().as_file()).and_then(|()| node(&block, out))
        }
        BlockKind::Tombstone => writeln!(out, "of inode {:?}", block.owner().as_file()),
        BlockKind::Group => (block.group().taken.iter().enumerate().filter(|(_, taken)| **taken != 0))
            .try_for_each(|(index, taken)| writeln!(out, "  bitmap {index}: {taken} taken")),
        BlockKind::Bitmap => (block.bit_runs(0..BITMAP_BLOCKS, true))
            .try_for_each(|run| writeln!(out, "  bits {}-{} taken", run.start, run.end - 1)),
        BlockKind::Ledger => ledger(&block, out),
        // The page does not say which of its slot's pages it is.
        BlockKind::Counters => (QuotaId::all().take(PAGE_QUOTAS).map(|id| (id, block.counter(id))))
            .filter(|(_, amount)| *amount != Amount::ZERO)
            .try_for_each(|(id, it)| {
                writeln!(out, "  counter {id}: {} blocks, {} files", it.blocks, it.files)
            }),
    }
}

fn node(block: &Block, out: &mut dyn Write) -> io::Result<()> {
    let node = block.node();
    writeln!(out, "level {}, {} items, {} bytes free", node.level(), node.len(), node.free_bytes())?;
    node.items(0).enumerate().try_for_each(|(index, (key, value))| match node.level() {
        0 => writeln!(out, "  {key:#018x}: {} bytes", value.len()),
        _ => writeln!(
            out,
            "  {key:#018x}: node {}, version {}",
            node.child(index).addr(),
            node.child(index).version()
        ),
    })
}

fn ledger(block: &Block, out: &mut dyn Write) -> io::Result<()> {
    let (summary, cells) = (block.ledger().summary, &block.ledger().cells);
    writeln!(out, "used blocks {}, files {}", summary.used_blocks, summary.files)?;
    writeln!(out, "further pages {}, entries {}", summary.further_pages, summary.entries)?;
    cells
        .iter()
        .filter_map(|cell| cell.retired())
        .try_for_each(|block| writeln!(out, "  retired: block {block}"))?;
    cells.iter().filter_map(|cell| cell.get()).try_for_each(|entry| match entry {
        Entry::Space(extent) => writeln!(out, "  pool: {}", Subject::Blocks(extent)),
        Entry::Orphan(file) => writeln!(out, "  orphan: inode {file:?}"),
    })
}

/// Leaves out the rows that are all zeros.
fn hexadecimal(bytes: &[u8], out: &mut dyn Write) -> io::Result<()> {
    for (row, bytes) in bytes.chunks(16).enumerate().filter(|(_, bytes)| bytes.iter().any(|byte| *byte != 0))
    {
        let digits: Vec<_> = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        let text: String =
            bytes.iter().map(|byte| if byte.is_ascii_graphic() { *byte as char } else { '.' }).collect();
        writeln!(out, "{:04x}  {}  {text}", row * 16, digits.join(" "))?;
    }
    Ok(())
}

async fn journal(volume: &Volume, slot: Slot, out: &mut dyn Write) -> Result<()> {
    let mut outcome = Ok(());
    let show = |position, record: Record<'_>| {
        let line = match record {
            Record::Image { addr, .. } => format!("image of block {addr}"),
            Record::Delta { addr, .. } => format!("change to block {addr}"),
            Record::Forget { addr } => format!("block {addr} freed"),
            Record::Release { owner, before } => match owner.as_file() {
                file if file.block().0 != 0 => format!("inode {file:?} given away, as of {before}"),
                _ => format!("a group or ledger given away, as of {before}"),
            },
        };
        if outcome.is_ok() {
            outcome = writeln!(out, "{position:>12}  {line}");
        }
    };
    let summary = allmend_journal::scan(volume.disk.raw(), &volume.superblock, slot, show).await?;
    outcome?;
    match summary.writer {
        Some(node) => {
            writeln!(out, "journal {slot} is open by node {node}, with {} bytes in use", summary.used_bytes)?
        }
        None => writeln!(out, "journal {slot} is closed and holds nothing")?,
    }
    Ok(())
}
