//! One whole walk of a volume whose journals are empty. It only reads.

use std::cell::Cell;

use allmend_format::inode::FileKind;
use allmend_format::{Block, BlockKind, Extent};
use futures::{StreamExt, TryStreamExt, stream};

use crate::census::Census;
use crate::claims::{Claimant, Contested};
use crate::ledgers::Totals;
use crate::namespace::Namespace;
use crate::volume::{READS_IN_FLIGHT, Volume, pieces};
use crate::{Options, Problem, Result, Stage, Subject, Usage, bitmaps, ledgers};

/// All that a walk learnt, which is all that a repair needs.
pub(crate) struct Survey {
    pub census: Census,
    pub namespace: Namespace,
    /// By file, and then by address.
    pub contested: Vec<Contested>,
    pub usage: Usage,
}

impl Survey {
    pub async fn take(volume: &Volume, options: &Options) -> Result<Self> {
        Self::take_from(Census::with_root(&volume.superblock), volume, options).await
    }

    /// A walk that also visits the files which `census` has enrolled.
    pub async fn take_from(mut census: Census, volume: &Volume, options: &Options) -> Result<Self> {
        let totals = ledgers::read_all(volume, &mut census).await?;

        let read = Cell::new(0);
        let on_read = |files| {
            read.set(read.get() + files);
            options.tell(Stage::Files, read.get(), totals.files.max(0) as u64);
        };
        census.read_all(volume, &on_read).await?;

        options.tell(Stage::Space, 0, 1);
        let mut comparison = bitmaps::compare(volume, &census.claimed()).await?;
        if enrol_lost(volume, &mut census, &comparison.unexplained, options).await? {
            census.read_all(volume, &on_read).await?;
            comparison = bitmaps::compare(volume, &census.claimed()).await?;
        }

        let contested = census.settle_rivals();
        let namespace = Namespace::judge(&mut census);
        census.findings.absorb(comparison.findings);
        let usage = add_up(volume, &census);
        if totals != usage.totals() {
            let (Totals { files, used_blocks }, found) = (totals, usage.totals());
            let detail = format_args!(
                "the ledgers count {files} files in {used_blocks} blocks, and there are {} in {}",
                found.files, found.used_blocks
            );
            census.findings.note(Problem::Totals, Subject::Volume, detail);
        }
        Ok(Self { census, namespace, contested, usage })
    }
}

impl Usage {
    /// What the ledgers should add up to.
    pub(crate) fn totals(&self) -> Totals {
        Totals { used_blocks: self.used_blocks as i64, files: self.files as i64 }
    }
}

/// Enrols the inodes that lie in `unexplained`, and says whether there were any.
///
/// There is no table of inodes to search. But the block of a live inode is marked as taken, so a lost one
/// must be among these, and a deleted one has been overwritten, so it is not mistaken for one.
async fn enrol_lost(
    volume: &Volume,
    census: &mut Census,
    unexplained: &[Extent],
    options: &Options,
) -> Result<bool> {
    let (known, total) = (census.len(), unexplained.iter().map(|extent| extent.blocks).sum());
    let reads = unexplained.iter().flat_map(|extent| pieces(*extent)).map(|piece| volume.fetch_extent(piece));
    let mut reads = stream::iter(reads).buffered(READS_IN_FLIGHT);
    let mut done = 0;
    while let Some(blocks) = reads.try_next().await? {
        done += blocks.len() as u64;
        options.tell(Stage::Search, done, total);
        let is_inode = |block: &Block| block.kind() == Some(BlockKind::Inode);
        for inode in blocks.into_iter().flatten().filter(is_inode) {
            census.enrol(inode.owner().as_file());
        }
    }
    Ok(census.len() > known)
}

fn add_up(volume: &Volume, census: &Census) -> Usage {
    let mut usage = Usage { space_blocks: volume.superblock.space_blocks(), ..Usage::default() };
    for (_, file, kind) in census.existing().filter(|(_, file, _)| file.id != volume.superblock.root()) {
        usage.files += 1;
        usage.directories += u64::from(kind == FileKind::Directory);
        usage.orphans += u64::from(file.links == 0 || file.trimming);
    }
    for claim in &census.claims {
        match claim.by() {
            Claimant::Pool(_) => usage.pooled_blocks += claim.extent().blocks,
            Claimant::Retired(_) => {
                usage.retired_blocks += 1;
                usage.used_blocks += 1;
            }
            Claimant::Metadata(_) | Claimant::Data(_) => usage.used_blocks += claim.extent().blocks,
        }
    }
    usage
}
