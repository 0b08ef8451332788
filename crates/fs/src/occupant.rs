//! What a disk already holds, so that a mistyped address does not cost somebody else's data.
//!
//! Only marks that other software is known to leave count. A new LUN need not read as zeros.

use allmend_device::Disk;
use allmend_format::slot::Control;
use allmend_format::{
    BLOCK_BYTES, Block, InSector, SECTOR_BYTES, Slot, Superblock, SuperblockError, TABLE_SLOTS, VolumeId,
};

const KIB: usize = 1024;

/// What leaves which bytes at which offset.
const MARKS: [(&str, usize, &[u8]); 13] = [
    ("an XFS file system", 0, b"XFSB"),
    ("an ext2, ext3 or ext4 file system", KIB + 56, b"\x53\xef"),
    ("a Btrfs file system", 64 * KIB + 64, b"_BHRfS_M"),
    ("an OCFS2 file system", 8 * KIB, b"OCFSV2"),
    ("a GFS2 file system", 64 * KIB, b"\x01\x16\x19\x70"),
    ("a VMFS volume", 1024 * KIB, b"\x0d\xd0\x01\xc0"),
    ("a Ceph OSD", 0, b"bluestore block device"),
    ("an LVM volume", 512, b"LABELONE"),
    ("an encrypted volume", 0, b"LUKS\xba\xbe"),
    ("part of a RAID set", 0, b"\xfc\x4e\x2b\xa9"),
    ("part of a RAID set", 4 * KIB, b"\xfc\x4e\x2b\xa9"),
    ("swap space", 4 * KIB - 10, b"SWAPSPACE2"),
    ("a partition table or a boot sector", 510, b"\x55\xaa"),
];

/// All the marks lie within this much of the disk's start.
const MARKED_BYTES: usize = 1024 * KIB + BLOCK_BYTES;

/// What `disk` holds, in words, if anything. `layout` is that of any volume.
#[allmend_env::boxed]
pub async fn find(disk: &Disk, layout: &Superblock) -> Result<Option<&'static str>, allmend_device::Error> {
    let start = disk.read(0, MARKED_BYTES).await?;
    let is_ours = |block: &[u8]| Superblock::decode(block) != Err(SuperblockError::NotAllmend);
    if allmend_luns::read_label(disk).await?.is_some() {
        return Ok(Some("a LUN of an Allmend volume"));
    }
    if is_ours(&start) {
        return Ok(Some("an Allmend volume"));
    }
    if let Some((what, ..)) = MARKS.iter().find(|(_, offset, mark)| start[*offset..].starts_with(mark)) {
        return Ok(Some(what));
    }
    let last_block = disk.capacity_bytes() / BLOCK_BYTES as u64 - 1;
    let copy = disk.read(last_block * BLOCK_BYTES as u64, BLOCK_BYTES).await?;
    if is_ours(&copy) {
        return Ok(Some("an Allmend volume that has lost its first block, which `allmend fsck` can mend"));
    }
    Ok(was_mounted(disk, layout, &start).await?.then_some(
        "an Allmend volume that has lost its first block, which `allmend fsck --old-size` can mend if the disk has been enlarged",
    ))
}

/// Whether a node has used a control sector or the first ledger, which have the same places on every volume. A `mkfs`
/// that was cut short leaves them unused.
async fn was_mounted(disk: &Disk, layout: &Superblock, start: &[u8]) -> Result<bool, allmend_device::Error> {
    let (controls, _) = start[layout.control_offset(Slot(0)) as usize..].as_chunks::<SECTOR_BYTES>();
    let has_used_slot = (0..TABLE_SLOTS)
        .zip(controls)
        .filter_map(|(slot, sector)| Control::decode(sector, VolumeId::of_sector(sector), slot))
        .any(|control| control.generation > 1 || control.tenant.is_some());
    let ledger = match disk.read(layout.ledger_page(Slot(0), 0).offset(), BLOCK_BYTES).await {
        Err(allmend_device::Error::Medium(_)) => return Ok(has_used_slot),
        read => read?,
    };
    let is_used = |image: &[u8; BLOCK_BYTES]| {
        Block::resembles(image, layout.volume) && Block::from_image(image).version() > 0
    };
    Ok(has_used_slot || ledger.first_chunk().is_some_and(is_used))
}
