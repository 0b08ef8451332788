//! Rebuilding one file from the items of it that are sound.
//!
//! No byte that might be the user's is thrown away. Blocks past a file's size raise the size, a gap
//! becomes a hole, blocks that two files share are copied, and a name that is taken gets a suffix.
//! A file that may be left with another's bytes, where no checksum would show it, is given to root.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use allmend_format::inode::{FileKind, Flag, Inode, PERMISSION_BITS, SIZE_MAX};
use allmend_format::item::{ACCESS_ACL, CONTENT, DirEntry, MIXES, Mapping, NAME_BYTES_MAX, xattr_keys};
use allmend_format::node::{Child, item_bytes};
use allmend_format::snapshot::{self, DEATHS};
use allmend_format::sums::Sums;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, Extent, FileId};
use rustc_hash::FxHashSet;
use zerocopy::IntoBytes;

use super::allocator::Allocator;
use super::lost_found::empty_directory;
use super::writer::write_homes;
use crate::census::FileNumber;
use crate::claims::{Fate, gaps, union, within};
use crate::contents::{Contents, Item, Layout, VERSION_MAX};
use crate::survey::Survey;
use crate::volume::{RUN_BLOCKS_MAX, Volume};
use crate::{Problem, Result, tree};

/// A name that has yet to get a key.
pub(super) struct NewEntry {
    pub file: FileId,
    pub kind: FileKind,
    pub name: Vec<u8>,
}

/// Rebuilds file `number`, with `additions` to its entries. Writes its new tree, and returns its new inode
/// for the caller to write. `None` if there is no room for the tree.
pub(super) async fn rebuild(
    volume: &Volume,
    survey: &Survey,
    allocator: &mut Allocator<'_>,
    number: FileNumber,
    additions: Vec<NewEntry>,
) -> Result<Option<Block>> {
    let file = &survey.census[number];
    let mut block = match file.kind {
        Some(_) => volume.fetch_known(file.id).await?,
        None => empty_directory(&volume.superblock, file.id, 0o755),
    };
    let mut draft = Draft::new(volume, survey, number);
    let mut contents = Contents::new(&volume.superblock, &block, |item| draft.keep(item));
    tree::walk(volume, &block, &mut contents).await?;
    let flaws = contents.finish();
    let of_tree = [Problem::BadBlock, Problem::TreeOrder, Problem::TreeVersion, Problem::BadItem];
    draft.changed |= of_tree.iter().any(|problem| flaws.has(*problem));
    let mut outdated = Outdated::default();
    if flaws.has(Problem::TreeVersion) {
        tree::walk(volume, &block, &mut outdated).await?;
        // An old sum would fail bytes that are right. But an old mapping may lead to another file's, and only sums show that.
        if !outdated.0.iter().any(|keys| CONTENT.contains(keys.start())) {
            draft
                .sums
                .retain(|sums| !outdated.0.iter().any(|keys| keys.contains(&Sums::key(sums.blocks().start))));
        }
    }

    for entry in std::mem::take(&mut draft.unfiled).into_iter().chain(additions) {
        draft.file_entry(entry);
    }
    if draft.may_show_anothers_bytes(&outdated) {
        draft.give_to_root(block.inode_mut());
    }
    draft.give_up_contested(allocator).await?;

    let version = if block.version() < VERSION_MAX { block.version() + 1 } else { 1 };
    block.set_version(version);
    block.inode_mut().set_content_version(version);
    draft.set_counts(block.inode_mut());
    survey.quotas.mend(file.id, block.inode_mut());
    if draft.changed {
        let Some(nodes) = draft.build_tree(&mut block, allocator) else { return Ok(None) };
        write_homes(volume, &nodes).await?;
        draft.nodes = nodes.len() as u64;
    }
    let data_blocks: u64 = draft.mappings.iter().map(|mapping| mapping.extent.blocks).sum();
    block.inode_mut().blocks = (draft.nodes + data_blocks).into();
    Ok(Some(block))
}

/// The keys of those nodes of a tree whose last write was lost.
#[derive(Default)]
struct Outdated(Vec<RangeInclusive<u64>>);

impl tree::Visitor for Outdated {
    fn outdated(&mut self, keys: &RangeInclusive<u64>) {
        self.0.push(keys.clone());
    }

    fn item(&mut self, _key: u64, _value: &[u8]) {}
}

/// A file's items, in memory.
struct Draft<'a> {
    volume: &'a Volume,
    survey: &'a Survey,
    number: FileNumber,
    /// All but the mappings and the checksums.
    items: BTreeMap<u64, Vec<u8>>,
    mappings: Vec<Mapping>,
    sums: Vec<Sums>,
    unfiled: Vec<NewEntry>,
    subdirectories: FxHashSet<FileNumber>,
    nodes: u64,
    /// Whether the tree on the disk has to be replaced.
    changed: bool,
}

impl<'a> Draft<'a> {
    fn new(volume: &'a Volume, survey: &'a Survey, number: FileNumber) -> Self {
        let (items, mappings, sums, unfiled, subdirectories) = Default::default();
        Self {
            volume,
            survey,
            number,
            items,
            mappings,
            sums,
            unfiled,
            subdirectories,
            nodes: 0,
            changed: false,
        }
    }

    fn keep(&mut self, item: Item<'_>) {
        match item {
            Item::Node(_) => self.nodes += 1,
            Item::Mapping(mapping) => self.mappings.push(mapping),
            Item::Sums(sums) => self.sums.push(sums),
            // A new tree has no mixes, so none can outlive a block that the repair takes away.
            Item::Bytes(key, _) if MIXES.contains(&key) => {}
            Item::Bytes(key, value) => {
                let mended = self.survey.quotas.mended_record(self.survey.census[self.number].id, key, value);
                self.changed |= mended.is_some();
                self.items.insert(key, mended.unwrap_or_else(|| value.to_vec()));
            }
            Item::Record(to, key, value)
                if self.stays_a_bin() && self.suits_reference(to.file, to.is_bin) =>
            {
                self.items.insert(key, value.to_vec());
            }
            Item::Record(..) => self.changed = true,
            Item::History(record) if self.stays_history() => {
                drop(self.items.insert(record.key(), record.encode()))
            }
            Item::History(_) => self.changed = true,
            Item::Entry(entry, Some(key))
                if self.survey.census.superseded.contains(&(self.number, key, entry.file)) =>
            {
                self.changed = true;
            }
            Item::Entry(entry, key) => {
                let kind = self.kind_if_rightly_named(entry.file);
                self.changed |= kind != Some(entry.kind);
                match (kind, key) {
                    (Some(kind), Some(key)) => {
                        drop(self.items.insert(key, DirEntry { kind, ..entry }.encode()))
                    }
                    (Some(kind), None) => {
                        self.unfiled.push(NewEntry { file: entry.file, kind, name: entry.name.to_vec() });
                    }
                    (None, _) => {}
                }
            }
        }
    }

    fn stays_history(&self) -> bool {
        self.survey.census.history.holds(self.number) && !self.survey.census.history.is_lost
    }

    fn stays_a_bin(&self) -> bool {
        let file = &self.survey.census[self.number];
        file.is_bin
            && (file.kind, file.links) == (Some(FileKind::Regular), 0)
            && file.is_held_by_trash()
            && self.survey.namespace.holder(self.number).is_none()
    }

    fn suits_reference(&self, file: FileId, is_to_bin: bool) -> bool {
        let census = &self.survey.census;
        census.find(file).is_some_and(|file| census.suits_reference(file, is_to_bin))
    }

    /// The kind of `file`, if this directory may keep a name for it: it exists and, if it is a directory,
    /// belongs here and has no name yet.
    fn kind_if_rightly_named(&mut self, file: FileId) -> Option<FileKind> {
        let child = self.survey.census.find(file)?;
        self.survey.census[child].kind.filter(|kind| {
            *kind != FileKind::Directory
                || (self.survey.namespace.holder(child) == Some(self.number)
                    && self.subdirectories.insert(child))
        })
    }

    /// Files `entry` under its name or, if another file has that, under the name with a number.
    fn file_entry(&mut self, entry: NewEntry) {
        self.changed = true;
        let mut name = entry.name.clone();
        for attempt in 1u64.. {
            let mut keys = DirEntry::keys(&name, &self.volume.superblock);
            let namesake = (self.items.range(keys.clone()))
                .filter_map(|(_, value)| DirEntry::decode(value).ok())
                .find(|other| other.name == name);
            match (namesake, keys.find(|key| !self.items.contains_key(key))) {
                (Some(other), _) if other.file == entry.file => return,
                (None, Some(key)) => {
                    let value = DirEntry { file: entry.file, kind: entry.kind, name: &name }.encode();
                    self.items.insert(key, value);
                    return;
                }
                _ => {
                    let suffix = format!("~{attempt}");
                    let stem = &entry.name[..entry.name.len().min(NAME_BYTES_MAX - suffix.len())];
                    name = [stem, suffix.as_bytes()].concat();
                }
            }
        }
    }

    /// The contested blocks of this file that have one of `fates`.
    fn contested(&self, fates: &[Fate]) -> Vec<Extent> {
        let all = &self.survey.contested;
        let first = all.partition_point(|it| it.file < self.number);
        let ours = all[first..].iter().take_while(|it| it.file == self.number);
        union(ours.filter(|it| fates.contains(&it.fate)).map(|it| it.extent))
    }

    /// Whether it maps a block that may hold another file's bytes, and has no checksum that would fail then.
    fn may_show_anothers_bytes(&self, outdated: &Outdated) -> bool {
        let shared = self.contested(&[Fate::Kept, Fate::Copied]);
        let has_sum = |index| {
            let at = self.sums.partition_point(|sums| sums.blocks().end <= index);
            self.sums.get(at).is_some_and(|sums| sums.knows_any(index..index + 1))
        };
        self.mappings.iter().filter(|mapping| mapping.written).any(|mapping| {
            let is_outdated = outdated.0.iter().any(|keys| keys.contains(&mapping.key()));
            let doubtful = if is_outdated { std::slice::from_ref(&mapping.extent) } else { &shared[..] };
            within(doubtful, mapping.extent).any(|part| {
                let first = mapping.index + (part.start.0 - mapping.extent.start.0);
                !(first..first + part.blocks).all(has_sum)
            })
        })
    }

    /// Leaves it to root to see whose the bytes are.
    fn give_to_root(&mut self, inode: &mut Inode) {
        tracing::warn!(
            "inode {} may have another file's bytes, so only root may read it now; it was user {}'s, with mode {:o}",
            self.survey.census[self.number].id,
            inode.uid,
            inode.mode.get() & PERMISSION_BITS
        );
        (inode.uid, inode.mode) = (0.into(), (FileKind::Regular.mode_bits() | 0o600).into());
        let acl = xattr_keys(ACCESS_ACL, &self.volume.superblock);
        self.changed |= self.items.range(acl.clone()).next().is_some();
        self.items.retain(|key, _| !acl.contains(key));
    }

    /// Unmaps the blocks that another has the better claim to, and maps copies where those make sense.
    async fn give_up_contested(&mut self, allocator: &mut Allocator<'_>) -> Result<()> {
        let (lost, to_copy) = (self.contested(&[Fate::Copied, Fate::Lost]), self.contested(&[Fate::Copied]));
        self.changed |= !lost.is_empty();
        for mapping in std::mem::take(&mut self.mappings) {
            let part = |extent: Extent| Mapping {
                index: mapping.index + (extent.start.0 - mapping.extent.start.0),
                extent,
                ..mapping
            };
            self.mappings.extend(gaps(&lost, mapping.extent).map(part));
            for shared in within(&to_copy, mapping.extent).filter(|_| mapping.written) {
                self.copy(part(shared), allocator).await?;
            }
        }
        Ok(())
    }

    /// Maps a copy of `from`. What cannot be read, or finds no room, becomes a hole.
    async fn copy(&mut self, from: Mapping, allocator: &mut Allocator<'_>) -> Result<()> {
        let mut done = 0;
        while done < from.extent.blocks
            && let Some(extent) = allocator.take(RUN_BLOCKS_MAX.min(from.extent.blocks - done))
        {
            let (source, index) = (from.extent.start + done, from.index + done);
            if !self.copy_run(source, Mapping::new(index, extent, true)).await? {
                for skip in 0..extent.blocks {
                    let one = Mapping::new(index + skip, (extent.start + skip).into(), true);
                    self.copy_run(source + skip, one).await?;
                }
            }
            done += extent.blocks;
        }
        Ok(())
    }

    /// Fills `to` from the blocks at `source`, and maps it. False if the disk cannot read them all.
    async fn copy_run(&mut self, source: BlockAddr, to: Mapping) -> Result<bool> {
        // These may be another file's bytes, which no checksum here fits. So only a second read shows that the first was not garbled.
        let first =
            self.volume.read(source.offset(), to.extent.blocks as usize * BLOCK_BYTES, |_| true).await?;
        let read = self.volume.read(source.offset(), first.bytes.len(), |bytes| bytes == first.bytes).await?;
        if !read.unreadable.is_empty() {
            self.volume.unreadable.need(&read.unreadable);
            return Ok(false);
        }
        self.volume.disk.write(to.extent.start.offset(), read.bytes).await?;
        self.mappings.push(to);
        Ok(true)
    }

    /// Makes the inode's size, flags, links and parent agree with its items and its names.
    fn set_counts(&mut self, inode: &mut Inode) {
        let (census, namespace) = (&self.survey.census, &self.survey.namespace);
        inode.set(Flag::Bin, self.stays_a_bin());
        inode.set(Flag::History, self.stays_history());
        // Its copies may share the nodes that a new tree leaves behind.
        if self.changed || census.history.cut.contains(&self.number) {
            inode.set_previous(None);
        }
        let layout = Layout::of(inode);
        let content = self.items.range(CONTENT).map(|(_, value)| value.len() as u64);
        inode.set(Flag::Inline, layout == Layout::Chunks);
        inode.set(Flag::Trimming, inode.has(Flag::Trimming) && layout == Layout::Mappings);
        inode.size = match layout {
            Layout::Entries => content.count() as u64,
            Layout::Chunks | Layout::Nothing => content.sum(),
            Layout::Records => 0,
            Layout::History => {
                self.items.range(DEATHS).filter_map(|(key, value)| self.blocks_listed(*key, value)).sum()
            }
            Layout::Mappings => self.fit_size(inode),
        }
        .into();
        inode.set(Flag::PreparedLink, false);
        inode.set(Flag::Moving, false);
        inode.links = census[self.number].links.into();
        inode.set(Flag::Deleting, inode.has(Flag::Deleting) && inode.links == 0);
        let holder =
            if self.number == FileNumber::ROOT { Some(self.number) } else { namespace.holder(self.number) };
        if let Some(holder) = holder {
            inode.links = namespace.links(self.number).into();
            if layout == Layout::Entries {
                inode.parent = census[holder].id;
            }
        }
        inode.records = census[self.number].references.into();
        inode.set(Flag::Trashed, inode.has(Flag::Trashed) && inode.links == 0 && inode.records != 0);
        if self.number == FileNumber::ROOT {
            inode.set_catalogue(inode.catalogue().filter(|_| !census.history.is_lost));
            inode.set_trash_file(inode.trash_file().filter(|file| self.suits_reference(*file, true)));
        }
    }

    /// How many blocks an item of a deadlist lists.
    fn blocks_listed(&self, key: u64, value: &[u8]) -> Option<u64> {
        match snapshot::Item::decode(key, value, &self.volume.superblock) {
            Ok(snapshot::Item::Death(death)) => Some(death.blocks()),
            _ => None,
        }
    }

    /// The size that covers all written blocks. Flags the file if that leaves it a hole.
    fn fit_size(&mut self, inode: &mut Inode) -> u64 {
        self.mappings.sort_unstable_by_key(|mapping| mapping.index);
        let written = self.mappings.iter().filter(|mapping| mapping.written);
        let written_end = written.clone().next_back().map_or(0, |last| last.end());
        let solid_end =
            written.fold(0, |end, mapping| if mapping.index == end { mapping.end() } else { end });
        let mut size = inode.size.get();
        if written_end > size.div_ceil(BLOCK_BYTES as u64) && !inode.has(Flag::Trimming) {
            // The sum of the last block left out what lay past the old size.
            let last = size / BLOCK_BYTES as u64;
            self.changed |= !self.sums.is_empty();
            self.sums.iter_mut().for_each(|sums| sums.forget(last..u64::MAX));
            size = SIZE_MAX.min(written_end * BLOCK_BYTES as u64);
        }
        if solid_end < size.div_ceil(BLOCK_BYTES as u64) {
            inode.set(Flag::Sparse, true);
        }
        size
    }

    /// Packs the items into new nodes, level by level, until what is left fits in `inode`.
    fn build_tree(&mut self, inode: &mut Block, allocator: &mut Allocator<'_>) -> Option<Vec<Block>> {
        self.items.extend(self.mappings.iter().map(|mapping| (mapping.key(), mapping.encode().to_vec())));
        let sums = self.sums.iter().filter_map(Sums::trimmed);
        self.items.extend(sums.map(|sums| (Sums::key(sums.blocks().start), sums.encode())));
        let mut items: Vec<_> = std::mem::take(&mut self.items).into_iter().collect();
        let mut nodes: Vec<Block> = Vec::new();
        for level in 0.. {
            inode.node_mut().reset(level);
            if items.iter().map(|(_, value)| item_bytes(value.len())).sum::<usize>()
                <= inode.node().free_bytes()
            {
                break;
            }
            let first = nodes.len();
            for (key, value) in &items {
                if nodes[first..].last().is_none_or(|last| last.node().free_bytes() < item_bytes(value.len()))
                {
                    let addr = allocator.take(1)?.start;
                    let mut node =
                        Block::new(BlockKind::Node, self.volume.superblock.volume, addr, inode.owner());
                    node.set_version(inode.version());
                    node.node_mut().reset(level);
                    nodes.push(node);
                }
                nodes.last_mut()?.node_mut().push(*key, value);
            }
            let pointer = |node: &Block| (node.node().item(0).0, Child::of(node).as_bytes().to_vec());
            items = nodes[first..].iter().map(pointer).collect();
        }
        items.iter().for_each(|(key, value)| inode.node_mut().push(*key, value));
        Some(nodes)
    }
}
