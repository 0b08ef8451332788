//! Writing home what can be saved of journals that have lost commits.
//!
//! The images that a loss leaves doubtful (see `allmend_journal::salvage`) are written only where they can do
//! no harm: not over a newer version, and not over a block that a file has for anything else. The home of a
//! reused block can hold any bytes, so only a walk of the whole volume tells the second case. Nor is an inode
//! written whose block is free elsewhere: another node has deleted that file, and its data blocks may have been anybody's since.
//!
//! The journals are closed afterwards, so a salvage that is cut short is repeated.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::item::{CONTENT, DirEntry, Mapping};
use allmend_format::{Block, BlockAddr, BlockKind, Extent, Owner, Slot};
use allmend_journal::salvage;

use crate::census::Census;
use crate::claims::{Claim, Claimant, union, within};
use crate::repair::write_homes;
use crate::survey::Survey;
use crate::volume::{Volume, expect};
use crate::{Findings, Options, Result, mark};

/// How many homes are compared at a time.
const BATCH_BLOCKS: usize = 1024;

/// Saves what it can of the journals of `slots`. Every other journal must have been replayed.
pub(crate) async fn write_what_is_safe(
    volume: &Volume,
    slots: &[Slot],
    options: &Options,
    found: &mut Findings,
) -> Result<()> {
    let Volume { disk, superblock, unreadable, .. } = volume;
    let mut salvages = Vec::new();
    for &slot in slots {
        let saved = salvage(disk.raw(), superblock, slot).await?;
        unreadable.need(&saved.unreadable);
        salvages.push((slot, saved));
    }
    mark::before_changing(volume, options, found).await?;

    let (mut census, mut doubtful) = (Census::with_root(superblock), BTreeMap::<BlockAddr, Block>::new());
    for (slot, mut saved) in salvages {
        if saved.has_gap {
            // The ledger may list, as free, the inodes of files that have lost their names. Without it those
            // blocks are leaks, which a repair searches.
            saved.certain.retain(|image| image.owner() != slot.into());
            saved.doubtful.retain(|image| image.owner() != slot.into());
            let head = superblock.ledger_page(slot, 0);
            saved.certain.push(Block::new(BlockKind::Ledger, superblock.volume, head, slot.into()));
        }
        write_homes(volume, &saved.certain).await?;
        saved.certain.iter().chain(&saved.doubtful).for_each(|image| enrol(&mut census, image));
        for image in saved.doubtful {
            if doubtful.get(&image.addr()).is_none_or(|rival| rank(rival) < rank(&image)) {
                doubtful.insert(image.addr(), image);
            }
        }
    }
    let (mut newer, outdated) = newer_than_home(volume, doubtful.into_values().collect()).await?;
    if newer.is_empty() {
        return Ok(());
    }
    let census = Survey::take_from(census, volume, options).await?.census;
    let deleted = deleted_elsewhere(volume, &census, slots, &outdated, &newer).await?;
    newer.retain(|image| !deleted.contains(&image.owner()));
    let uses = Uses::of(volume, &census, &outdated, &newer);
    newer.retain(|image| uses.allow(image));
    allmend_env::failpoint("fsck.salvage.before_doubtful").await;
    write_homes(volume, &newer).await
}

/// Orders the images of one block under one owner. A tombstone has no version, and comes last.
fn rank(block: &Block) -> (bool, u64) {
    (block.kind() == Some(BlockKind::Tombstone), block.version())
}

/// Those of `images` whose homes do not hold the same version or a later one, and the files whose inodes at
/// home are earlier versions. Such a file was never released, or its home would be current.
async fn newer_than_home(volume: &Volume, images: Vec<Block>) -> Result<(Vec<Block>, BTreeSet<Owner>)> {
    let (mut newer, mut outdated) = (Vec::new(), BTreeSet::new());
    for batch in images.chunks(BATCH_BLOCKS) {
        for (image, home) in batch.iter().zip(volume.fetch(batch.iter().map(Block::addr)).await?) {
            let home = home.ok().filter(|home| home.owner() == image.owner());
            if home.as_ref().is_none_or(|home| rank(home) < rank(image)) {
                outdated
                    .extend(home.filter(|home| home.kind() == Some(BlockKind::Inode)).map(|it| it.owner()));
                newer.push(image.clone());
            }
        }
    }
    Ok((newer, outdated))
}

/// The files among `images`, which are sorted, whose inodes' blocks are free in a group or in the pool of a sound journal.
async fn deleted_elsewhere(
    volume: &Volume,
    census: &Census,
    damaged: &[Slot],
    outdated: &BTreeSet<Owner>,
    images: &[Block],
) -> Result<BTreeSet<Owner>> {
    let superblock = &volume.superblock;
    let is_sound_pool =
        |claim: &&Claim| matches!(claim.by(), Claimant::Pool(slot) if !damaged.contains(&slot));
    let pools = union(census.claims.iter().filter(is_sound_pool).map(|claim| claim.extent()));
    let (mut deleted, mut bitmaps) = (BTreeSet::new(), BTreeMap::new());
    for inode in
        images.iter().filter(|it| it.kind() == Some(BlockKind::Inode) && !outdated.contains(&it.owner()))
    {
        let Some(group) = superblock.group_of(inode.addr().into()) else { continue };
        let number = inode.addr().0 - superblock.group_space(group).start.0;
        let (addr, bit) =
            (superblock.bitmap(group, (number / BITMAP_BLOCKS) as usize), number % BITMAP_BLOCKS);
        if let Entry::Vacant(entry) = bitmaps.entry(addr) {
            entry.insert(match images.binary_search_by_key(&addr, Block::addr) {
                Ok(index) => Some(images[index].clone()),
                Err(_) => expect(volume.fetch_one(addr).await?, BlockKind::Bitmap, group).ok(),
            });
        }
        let is_free =
            bitmaps[&addr].as_ref().is_some_and(|it| it.bit_runs(bit..bit + 1, false).next().is_some());
        if is_free || within(&pools, inode.addr().into()).next().is_some() {
            deleted.insert(inode.owner());
        }
    }
    Ok(deleted)
}

/// The contents that `image` holds, if it is a leaf of a file's tree.
fn items(image: &Block) -> impl Iterator<Item = (u64, &[u8])> {
    let node = matches!(image.kind(), Some(BlockKind::Inode | BlockKind::Node)).then(|| image.node());
    let leaf = node.filter(|node| node.level() == 0);
    leaf.into_iter().flat_map(|leaf| leaf.items(0)).filter(|(key, _)| CONTENT.contains(key))
}

/// Has the walk visit the files that `image` leads to. No name on the disk need lead to them yet.
fn enrol(census: &mut Census, image: &Block) {
    if image.kind() == Some(BlockKind::Inode) {
        census.enrol(image.owner().as_file());
    }
    if image.owner().as_file().is_directory() {
        for entry in items(image).filter_map(|(_, value)| DirEntry::decode(value).ok()) {
            census.enrol(entry.file);
        }
    }
}

/// What the files use the volume's blocks for.
struct Uses {
    /// A union of extents.
    data: Vec<Extent>,
    metadata: BTreeMap<BlockAddr, Owner>,
}

impl Uses {
    /// Goes by `census`, but not for the `outdated` files, and by the mappings in `images`.
    fn of(volume: &Volume, census: &Census, outdated: &BTreeSet<Owner>, images: &[Block]) -> Self {
        let (mut data, mut metadata) = (Vec::new(), BTreeMap::new());
        let current = |file| Some(Owner::from(census[file].id)).filter(|owner| !outdated.contains(owner));
        for claim in &census.claims {
            match claim.by() {
                Claimant::Data(file) => data.extend(current(file).map(|_| claim.extent())),
                Claimant::Metadata(file) => {
                    metadata.extend(current(file).map(|it| (claim.extent().start, it)))
                }
                Claimant::Snapshots(_) => data.push(claim.extent()),
                Claimant::Retired(_) | Claimant::Pool(_) => {}
            }
        }
        let of_files = images.iter().filter(|image| !image.owner().as_file().is_directory()).flat_map(items);
        let mappings =
            of_files.filter_map(|(key, value)| Mapping::decode(key, value, &volume.superblock).ok());
        data.extend(mappings.map(|mapping| mapping.extent));
        data.sort_unstable();
        Self { data: union(data.into_iter()), metadata }
    }

    fn allow(&self, image: &Block) -> bool {
        within(&self.data, image.addr().into()).next().is_none()
            && self.metadata.get(&image.addr()).is_none_or(|owner| *owner == image.owner())
    }
}
