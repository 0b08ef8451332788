//! One whole walk of a volume whose journals are empty. It only reads.

use std::cell::Cell;

use allmend_format::inode::FileKind;
use allmend_format::{Block, BlockKind, Extent};
use futures::{StreamExt, TryStreamExt, stream};

use crate::claims::{Claimant, MultiplyClaimed};
use crate::inode_map::InodeMap;
use crate::namespace::Namespace;
use crate::quotas::Quotas;
use crate::slot_lists::Totals;
use crate::volume::{READS_IN_FLIGHT, Volume, pieces};
use crate::{Options, Problem, Result, Stage, Subject, Usage, bitmaps, slot_lists};

/// All that a walk learnt, which is all that a repair needs.
pub(crate) struct Scan {
    pub inodes: InodeMap,
    pub namespace: Namespace,
    /// By file, and then by address.
    pub multiply_claimed: Vec<MultiplyClaimed>,
    pub quotas: Quotas,
    pub usage: Usage,
}

impl Scan {
    pub async fn take(volume: &Volume, options: &Options) -> Result<Self> {
        Self::take_from(InodeMap::with_root(&volume.superblock), volume, options).await
    }

    /// A walk that also visits the files which `inodes` has discovered.
    pub async fn take_from(mut inodes: InodeMap, volume: &Volume, options: &Options) -> Result<Self> {
        let totals = slot_lists::read_all(volume, &mut inodes).await?;

        let read = Cell::new(0);
        let on_read = |files| {
            read.set(read.get() + files);
            options.tell(Stage::Files, read.get(), totals.files.max(0) as u64);
        };
        inodes.read_all(volume, &on_read).await?;

        options.tell(Stage::Space, 0, 1);
        let mut comparison = bitmaps::compare(volume, &inodes.claimed()).await?;
        if discover_lost(volume, &mut inodes, &comparison.unexplained, options).await? {
            inodes.read_all(volume, &on_read).await?;
            comparison = bitmaps::compare(volume, &inodes.claimed()).await?;
        }

        let multiply_claimed = inodes.find_multiply_claimed();
        let namespace = Namespace::check(&mut inodes);
        let quotas = Quotas::check(volume, &mut inodes, &namespace, &multiply_claimed).await?;
        inodes.findings.absorb(comparison.findings);
        let usage = add_up(volume, &inodes);
        if totals != usage.totals() {
            let (Totals { files, used_blocks }, found) = (totals, usage.totals());
            let detail = format_args!(
                "the slot lists count {files} files in {used_blocks} blocks, and there are {} in {}",
                found.files, found.used_blocks
            );
            inodes.findings.note(Problem::Totals, Subject::Volume, detail);
        }
        Ok(Self { inodes, namespace, multiply_claimed, quotas, usage })
    }
}

impl Usage {
    /// What the slot lists should add up to.
    pub(crate) fn totals(&self) -> Totals {
        Totals { used_blocks: self.used_blocks as i64, files: self.files as i64 }
    }
}

/// Discovers the inodes that lie in `unexplained`, and says whether there were any.
///
/// There is no table of inodes to search. But the block of a live inode is marked as taken, so a lost one
/// must be among these, and a deleted one has been overwritten, so it is not mistaken for one.
async fn discover_lost(
    volume: &Volume,
    inodes: &mut InodeMap,
    unexplained: &[Extent],
    options: &Options,
) -> Result<bool> {
    let (known, total) = (inodes.len(), unexplained.iter().map(|extent| extent.blocks).sum());
    let reads = unexplained.iter().flat_map(|extent| pieces(*extent)).map(|piece| volume.fetch_extent(piece));
    let mut reads = stream::iter(reads).buffered(READS_IN_FLIGHT);
    let mut done = 0;
    while let Some(blocks) = reads.try_next().await? {
        done += blocks.len() as u64;
        options.tell(Stage::Search, done, total);
        let is_inode = |block: &Block| block.kind() == Some(BlockKind::Inode);
        for inode in blocks.into_iter().flatten().filter(is_inode) {
            inodes.discover(inode.owner().as_file());
        }
    }
    Ok(inodes.len() > known)
}

fn add_up(volume: &Volume, inodes: &InodeMap) -> Usage {
    let mut usage = Usage { space_blocks: volume.superblock.space_blocks(), ..Usage::default() };
    for (_, file, kind) in inodes.existing().filter(|(_, file, _)| file.id != volume.superblock.root()) {
        usage.files += 1;
        usage.directories += u64::from(kind == FileKind::Directory);
        usage.orphans += u64::from(file.links == 0 || file.trimming);
    }
    for claim in &inodes.claims {
        match claim.by() {
            Claimant::LocalAlloc(_) => usage.local_alloc_blocks += claim.extent().blocks,
            Claimant::Metadata(_) | Claimant::Data(_) => usage.used_blocks += claim.extent().blocks,
        }
    }
    usage
}
