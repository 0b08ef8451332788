//! What a disk already holds, so that a mistyped address does not cost somebody else's data.
//!
//! Only marks that other software is known to leave count. A new LUN need not read as zeros.

use allmend_device::Disk;
use allmend_format::{BLOCK_BYTES, Superblock, SuperblockError};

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

/// What `disk` holds, in words, if anything.
pub async fn find(disk: &Disk) -> Result<Option<&'static str>, allmend_device::Error> {
    let start = disk.read(0, MARKED_BYTES).await?;
    let is_ours = |block: &[u8]| Superblock::decode(block) != Err(SuperblockError::NotAllmend);
    if is_ours(&start) {
        return Ok(Some("an Allmend volume"));
    }
    if let Some((what, ..)) = MARKS.iter().find(|(_, offset, mark)| start[*offset..].starts_with(mark)) {
        return Ok(Some(what));
    }
    let last_block = disk.capacity_bytes() / BLOCK_BYTES as u64 - 1;
    let copy = disk.read(last_block * BLOCK_BYTES as u64, BLOCK_BYTES).await?;
    Ok(is_ours(&copy)
        .then_some("an Allmend volume that has lost its first block, which `allmend fsck` can mend"))
}
