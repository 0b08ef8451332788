//! The value that goes along with a file's lock, and spares the next holder its reads and questions.

use std::ops::ControlFlow;
use std::rc::Rc;

use allmend_env as env;
use allmend_format::inode::{FileKind, Time};
use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::{BLOCK_BYTES, Block, BlockKind, FileId, SealKey};
use allmend_locks::VALUE_BYTES_MAX;
use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::load::CONTENDED;
use super::tree::Tree;
use super::{Inode, InodeCache, Name, age};
use crate::{Lock, peers};

/// How many directories of a trail are fetched ahead.
const TRAIL_MAX: usize = 8;

/// A directory with up to so many entries tells of their trails.
const BRANCHES_MAX: u64 = 32;

/// Comes between the blocks and the branches. No block has such a gap, so a release that knows no branches stops there.
const END_OF_BLOCKS: [u8; 4] = [1, 0, 0, 0];

/// A subdirectory that has a trail, as it was when its parent's value was packed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Branch {
    dir: FileId,
    changed: (i64, u32),
    trail: Vec<FileId>,
}

impl Branch {
    fn new(inode: &Block, trail: Vec<FileId>) -> Self {
        let changed = inode.inode().changed;
        Self { dir: inode.owner().as_file(), changed: (changed.seconds(), changed.nanos()), trail }
    }
}

impl Inode {
    /// The trail of the subdirectory `dir`, if that has come with this directory's lock, and `dir` was not changing. It is told once.
    pub(crate) fn take_trail_of(&self, dir: FileId) -> Option<Vec<FileId>> {
        let branch = self.branches.borrow_mut().extract_if(.., |it| it.dir == dir).next()?;
        (age(Time::new(branch.changed.0, branch.changed.1)) >= CONTENDED).then_some(branch.trail)
    }
}

/// A directory's trail, the names that a file is known to have, and whether its size has been announced.
pub(super) type Notes = (Vec<FileId>, Vec<Name>, bool);

impl InodeCache {
    /// Packs the [`Notes`], the inode, the tree nodes that changed last, and a directory's branches.
    pub(crate) fn pack(&self, inode: &Inode) -> Bytes {
        let notes: Notes = (self.trail(inode.block()), inode.names.all(), inode.was_announced.get());
        let mut value = peers::encode(&notes).to_vec();
        let key = self.superblock.seal_key;
        append_without_gap(&inode.block(), key, &mut value);
        inode.recent_nodes.borrow().iter().for_each(|node| append_without_gap(node, key, &mut value));
        if let Some(branches) = self.branches(inode).map(|it| peers::encode(&it))
            && value.len() + END_OF_BLOCKS.len() + branches.len() <= VALUE_BYTES_MAX
        {
            value.extend(END_OF_BLOCKS.into_iter().chain(branches));
        }
        value.shrink_to_fit();
        value.into()
    }

    /// Caches the tree nodes that came with the lock of `file`, and returns its inode and the rest.
    pub(crate) fn unpack(&self, file: FileId, value: &[u8]) -> Option<(Block, Notes, Vec<Branch>)> {
        let (notes, mut value) = postcard::take_from_bytes(value).ok()?;
        let mut image = [0; BLOCK_BYTES];
        let mut blocks = std::iter::from_fn(|| {
            value = read_with_gap(value, &mut image)?;
            Some(Block::verify_anywhere(&image, self.superblock.seal_key))
        });
        let inode = blocks.next()?.ok().filter(|block| block.is(BlockKind::Inode, file))?;
        for node in blocks.flatten().filter(|node| node.is(BlockKind::Node, file) && !node.node().is_empty())
        {
            self.cache_node(node);
        }
        let branches = value.strip_prefix(&END_OF_BLOCKS).and_then(|it| postcard::from_bytes(it).ok());
        Some((inode, notes, branches.unwrap_or_default()))
    }

    /// The branches of the small directory `dir`, if this node has any in memory, or has been told of them.
    fn branches(&self, dir: &Inode) -> Option<Vec<Branch>> {
        let branch = |file: FileId| {
            let block = self.inodes.borrow().get(&file).map(|inode| inode.block());
            let here = block.map(|block| Branch::new(&block, self.trail(block.clone())));
            let told = dir.branches.borrow().iter().find(|it| it.dir == file).cloned();
            told.into_iter().chain(here).max_by_key(|it| it.trail.len()).filter(|it| !it.trail.is_empty())
        };
        let branches = Vec::from_iter(self.subdirectories(dir.block())?.into_iter().filter_map(branch));
        Some(branches).filter(|branches| !branches.is_empty())
    }

    /// Finds the branches of `dir` on the disk, for the value that its keeper has asked for. They are only hints, so this takes no
    /// lock, and no change of a directory that the node never uses can wait for it.
    pub(super) fn scout_branches(&self, dir: &Rc<Inode>) {
        let Some(subdirectories) = self.subdirectories(dir.block()) else { return };
        let (cache, dir) = (self.namespace(), dir.clone());
        env::spawn(async move {
            let Some(_turn) = cache.background_turn() else { return };
            let (mut branches, mut ends) = (Vec::new(), Vec::new());
            for block in cache.peek_at(&subdirectories).await.into_iter().flatten() {
                branches.push(Branch::new(&block, Vec::new()));
                ends.push(Some(block));
            }
            for _ in 0..TRAIL_MAX {
                // A key's creator must be known to whoever asks for it, and only `dir` has been read under a lock.
                let step = |(end, branch): (Option<Block>, &Branch)| {
                    cache.only_subdirectory(end?).filter(|next| next.creator() == branch.dir.creator())
                };
                let steps = Vec::from_iter(ends.into_iter().zip(&branches).map(step));
                branches.iter_mut().zip(&steps).for_each(|(branch, step)| branch.trail.extend(*step));
                ends = cache.peek_at(&steps).await;
            }
            branches.retain(|branch| !branch.trail.is_empty());
            if !branches.is_empty() {
                env::reached("a directory's branches were found on the disk");
                dir.branches.replace(branches);
                cache.locks.offer_value(Lock::File(dir.id).key());
            }
        });
    }

    /// The inodes of those `files` that are given, as the disk has them. Any may be stale.
    async fn peek_at(&self, files: &[impl Copy + Into<Option<FileId>>]) -> Vec<Option<Block>> {
        let files = || files.iter().map(|file| (*file).into().filter(|file| self.is_plausible(*file)));
        let blocks = self.read_scattered(files().flatten().map(FileId::block).collect()).await;
        let inode =
            |file: FileId| blocks.get(&file.block()).filter(|it| it.is(BlockKind::Inode, file)).cloned();
        files().map(|file| inode(file?)).collect()
    }

    /// The subdirectories of the directory whose inode is `block`, if it is small and has some among other entries.
    fn subdirectories(&self, block: Block) -> Option<Vec<FileId>> {
        let fields = block.inode();
        if fields.kind() != FileKind::Directory
            || !(2..=BRANCHES_MAX).contains(&fields.size.get())
            || fields.links.get() <= 2
            || block.node().level() > 0
        {
            return None;
        }
        let mut subdirectories = Vec::new();
        let add = |_, value: &[u8]| {
            subdirectories.extend(Some(DirEntry::decode(value)?.file).filter(|file| file.is_directory()));
            Ok(ControlFlow::<()>::Continue(()))
        };
        Tree::new(self, block).scan(CONTENT, add).now_or_never()?.ok()?;
        Some(subdirectories)
    }

    /// The trail below the directory whose inode is `block`, as far as this node has it in memory.
    pub(super) fn trail(&self, block: Block) -> Vec<FileId> {
        let next = |dir: &FileId| self.only_subdirectory(self.inodes.borrow().get(dir)?.block());
        std::iter::successors(self.only_subdirectory(block), next).take(TRAIL_MAX).collect()
    }

    /// The one entry of the directory whose inode is `block`, if it has just one and that is a directory.
    fn only_subdirectory(&self, block: Block) -> Option<FileId> {
        let fields = block.inode();
        if fields.kind() != FileKind::Directory
            || (fields.size.get(), fields.links.get()) != (1, 3)
            || block.node().level() > 0
        {
            return None;
        }
        let first = |_, value: &[u8]| Ok(ControlFlow::Break(DirEntry::decode(value)?.file));
        Tree::new(self, block).scan(CONTENT, first).now_or_never()?.ok()?
    }
}

/// Appends `block` without the gap in the middle of its node, which is most of most inodes.
fn append_without_gap(block: &Block, key: SealKey, value: &mut Vec<u8>) {
    let (sealed, gap) = (block.sealed(key), block.node_gap());
    [gap.start, gap.end].into_iter().for_each(|at| value.extend((at as u16).to_le_bytes()));
    value.extend_from_slice(&sealed[..gap.start]);
    value.extend_from_slice(&sealed[gap.end..]);
}

/// Undoes [`append_without_gap`] into `image`, and returns the rest of `value`.
fn read_with_gap<'a>(value: &'a [u8], image: &mut [u8; BLOCK_BYTES]) -> Option<&'a [u8]> {
    let ([a, b, c, d], value) = value.split_first_chunk()?;
    let [start, end] = [[*a, *b], [*c, *d]].map(|at| usize::from(u16::from_le_bytes(at)));
    image.get_mut(start..end)?.fill(0);
    let (front, value) = value.split_at_checked(start)?;
    let (back, value) = value.split_at_checked(BLOCK_BYTES - end)?;
    image[..start].copy_from_slice(front);
    image[end..].copy_from_slice(back);
    Some(value)
}
