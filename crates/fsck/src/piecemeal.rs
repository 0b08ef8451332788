//! The checks that need no more than one file or one group, for a scrub of a mounted volume.
//!
//! They only read, past every cache, and take no lock. So what they find is damage only if its file or group was at
//! rest meanwhile, which the caller must see to.

use std::ops::Range;

use allmend_cluster::RemappedDisk;
use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::snapshot::Epoch;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, Extent, FileId, GroupId, Slot, Superblock};

use crate::claims::union;
use crate::contents::{Contents, Item};
use crate::data::{self, Data};
use crate::quotas::Quotas;
use crate::volume::{Volume, expect};
use crate::{Findings, Problem, Result, Subject, bitmaps, coordination, slot_pages, superblock, tree};

/// Reads and judges parts of a volume.
pub struct Checker(Volume);

/// What the check of a file's metadata has shown.
#[derive(Default)]
pub struct Metadata {
    /// What is wrong with it.
    pub findings: Findings,
    /// The blocks that it has, in order, none touching the next.
    pub extents: Vec<Extent>,
    /// How many blocks were read.
    pub blocks_read: u64,
}

impl Checker {
    /// It waits only once for each sector that the disk cannot read, so it should not live long.
    pub fn new(disk: &RemappedDisk, superblock: &Superblock) -> Self {
        Self(Volume {
            disk: disk.clone(),
            superblock: superblock.clone(),
            unreadable: Default::default(),
            reads_data: false,
        })
    }

    /// The inode of `file` as the disk has it, or what is wrong with that.
    #[allmend_env::boxed]
    pub async fn inode(&self, file: FileId) -> Result<Result<Block, Findings>> {
        let mut findings = Findings::default();
        if file != self.0.superblock.root() && self.0.superblock.group_of(file.block().into()).is_none() {
            findings.note(Problem::DanglingName, file, "its inode would lie outside the volume");
            return Ok(Err(findings));
        }
        Ok(expect(self.0.fetch_one(file.block()).await?, BlockKind::Inode, file).map_err(|fault| {
            findings.note(Problem::BadBlock, file, format_args!("its inode: {fault}"));
            findings
        }))
    }

    /// Whether the block of `file` cannot be read, or looks like metadata and is none. A deletion leaves neither.
    #[allmend_env::boxed]
    pub async fn has_spoilt_inode(&self, file: FileId) -> Result<bool> {
        let (addr, superblock) = (file.block(), &self.0.superblock);
        if superblock.group_of(addr.into()).is_none() {
            return Ok(false);
        }
        let is_sound = |bytes: &[u8]| {
            !Block::resembles(bytes, superblock.volume)
                || Block::verify(bytes, superblock.seal_key, addr).is_ok()
        };
        let read = self.0.read(addr.offset(), BLOCK_BYTES, is_sound).await?;
        Ok(!read.unreadable.is_empty() || !is_sound(&read.bytes))
    }

    /// Checks that the disk has `inode`, and that the tree below it is sound and agrees with it.
    #[allmend_env::boxed]
    pub async fn metadata(&self, inode: &Block) -> Result<Metadata> {
        let (file, superblock) = (inode.owner().as_file(), &self.0.superblock);
        let mut findings = match self.inode(file).await? {
            Ok(home) if home.version() == inode.version() => Findings::default(),
            Ok(home) => {
                let (found, wanted, mut findings) = (home.version(), inode.version(), Findings::default());
                let detail = format_args!("the disk has version {found} of its inode, not {wanted}");
                findings.note(Problem::TreeVersion, file, detail);
                findings
            }
            Err(findings) => findings,
        };
        let mut extents = Vec::from_iter((file != superblock.root()).then(|| Extent::from(inode.addr())));
        let mut blocks_read = 1;
        let mut contents = Contents::new(superblock, inode, |item| match item {
            Item::Node(addr) => {
                blocks_read += 1;
                extents.push(addr.into());
            }
            Item::Mapping(mapping) => extents.push(mapping.extent),
            Item::Entry(..) | Item::Bytes(..) | Item::Sums(_) | Item::Record(..) | Item::History(_) => {}
        });
        tree::walk(&self.0, inode, &mut contents).await?;
        findings.absorb(contents.finish());
        extents.sort_unstable();
        Ok(Metadata { findings, extents: union(extents.into_iter()), blocks_read })
    }

    /// The first run within `extents`, which are in order, that a sound bitmap has as free.
    #[allmend_env::boxed]
    pub async fn first_marked_free(&self, extents: &[Extent]) -> Result<Option<Extent>> {
        let superblock = &self.0.superblock;
        let mut last = None;
        for mut rest in extents.iter().copied() {
            while let Some(group) = superblock.group_of(rest.start.into()).filter(|_| rest.blocks > 0) {
                let index = ((rest.start.0 - superblock.group_space(group).start.0) / BITMAP_BLOCKS) as usize;
                let (addr, space) = (superblock.bitmap(group, index), superblock.bitmap_space(group, index));
                if last.as_ref().is_none_or(|(read, _)| *read != addr) {
                    last = Some((addr, expect(self.0.fetch_one(addr).await?, BlockKind::Bitmap, group)));
                }
                if let Some((_, Ok(bitmap))) = &last
                    && let Some(free) = bitmaps::runs(bitmap, space, rest.intersect(space), false).next()
                {
                    return Ok(Some(free));
                }
                rest = Extent::between(space.end(), rest.end());
            }
        }
        Ok(None)
    }

    /// Reads up to `blocks` of the written blocks of a file, from its block number `from` on.
    #[allmend_env::boxed]
    pub async fn data(&self, inode: &Block, from: u64, blocks: u64) -> Result<Data> {
        data::check_part(&self.0, inode, Epoch::default(), from, blocks, data::Reader::Scrub).await
    }

    /// Reads again the `stretches` of a file that have [failed](Data::failed), wherever they lie now.
    #[allmend_env::boxed]
    pub async fn stretches(&self, inode: &Block, stretches: &[Range<u64>]) -> Result<Data> {
        data::check_stretches(&self.0, inode, stretches).await
    }

    /// As [`Self::data`], for a `copy` that a snapshot has, and the blocks written `since` that epoch.
    /// The first part checks its tree too.
    #[allmend_env::boxed]
    pub async fn copy(&self, copy: &Block, since: Epoch, from: u64, blocks: u64) -> Result<Data> {
        let mut data = data::check_part(&self.0, copy, since, from, blocks, data::Reader::Scrub).await?;
        if from == 0 {
            data.findings.absorb(crate::snapshots::check_copy(&self.0, copy).await?.0);
        }
        Ok(data)
    }

    /// Checks a group's header against its bitmaps. Also says how many blocks that read.
    #[allmend_env::boxed]
    pub async fn group(&self, id: GroupId) -> Result<(Findings, u64)> {
        let header = self.0.fetch_one(self.0.superblock.group_header(id)).await?;
        let group = bitmaps::read_group(&self.0, &[], id, header).await?;
        let mut comparison = bitmaps::Comparison::default();
        comparison.add_group(&self.0.superblock, &[], &[], &group, &mut |_| {});
        Ok((comparison.findings, 1 + group.bitmaps.len() as u64))
    }

    /// Checks that the records of the quota file with this `inode` make sense.
    #[allmend_env::boxed]
    pub async fn quota_records(&self, inode: &Block) -> Result<Findings> {
        let mut findings = Findings::default();
        if Quotas::read(&self.0, inode).await?.is_none() {
            findings.note(Problem::QuotaFile, inode.owner().as_file(), "its records make no sense");
        }
        Ok(findings)
    }

    /// For each page of counters in the quota file with this `inode`, where it lies, by slot.
    #[allmend_env::boxed]
    pub async fn counter_pages(&self, inode: &Block) -> Result<Vec<Vec<BlockAddr>>> {
        Ok(Quotas::read(&self.0, inode).await?.unwrap_or_default().pages)
    }

    /// Checks the ledger of `slot`, and its `counters`. Its tenant need not be at rest. `None` if it cannot be told yet.
    #[allmend_env::boxed]
    pub async fn slot(&self, slot: Slot, counters: &[BlockAddr]) -> Result<Option<Findings>> {
        slot_pages::check(&self.0, slot, counters).await
    }

    /// Checks the view, the table of bad sectors, the keepers' records, and each slot's control sector and journal head.
    #[allmend_env::boxed]
    pub async fn coordination(&self) -> Result<Findings> {
        coordination::check(&self.0).await
    }

    /// Checks that the superblock and its copy can be read, and agree.
    #[allmend_env::boxed]
    pub async fn superblock(&self) -> Result<Findings> {
        let mut findings = Findings::default();
        // Another node may have grown the volume since this one last asked.
        self.0.disk.raw().refresh_capacity().await?;
        let end = Some(BlockAddr(self.0.superblock.blocks).offset());
        match superblock::find(self.0.disk.raw(), end, &self.0.unreadable).await {
            Ok(found) => found.note_spoilt(&mut findings),
            Err(error @ crate::Error::Disk(_)) => return Err(error),
            Err(error) => findings.note(Problem::Superblock, Subject::Volume, error),
        }
        superblock::check_luns(self.0.disk.raw(), &mut findings).await?;
        Ok(findings)
    }
}
