//! A file's first contents, while it is not known whether they have reached the disk.
//!
//! They are written beside the commit that gives the file their blocks, so a crash can leave either without the
//! other. Taken as it stands, such an inode is an empty file with one unwritten extent, which shows nothing that
//! the blocks held before. Only data that matches the checksum makes it more.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::inode::{FileKind, Flag, Time};
use crate::item::{CONTENT, Mapping};
use crate::{BLOCK_BYTES, Block, Damage, Seal, SealKey, Superblock};

/// The largest such contents. The checksum of more would take about as long as the disk write that it saves.
pub const BYTES_MAX: u64 = 256 << 10;

/// What a file becomes if its data has landed. It is all zeros in any other inode.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Unconfirmed {
    /// The file's size.
    pub size: U32,
    checksum: Seal,
    modified: Time,
}

impl Unconfirmed {
    /// For a file of `size` bytes, whose whole blocks are `data`.
    pub fn new(data: &[u8], size: u64, modified: Time, key: SealKey) -> Self {
        assert!(
            (1..=BYTES_MAX).contains(&size) && data.len() as u64 == size.next_multiple_of(BLOCK_BYTES as u64)
        );
        Self { size: (size as u32).into(), checksum: key.seal(data), modified }
    }

    /// Whether there are such contents.
    pub fn is_pending(&self) -> bool {
        self.size != 0
    }

    /// Whether `data` is what was to be written.
    pub fn matches(&self, data: &[u8], key: SealKey) -> bool {
        key.seal(data) == self.checksum
    }
}

impl Block {
    /// Where this inode's unconfirmed contents lie, if it has any.
    pub fn unconfirmed_mapping(&self, superblock: &Superblock) -> Result<Option<Mapping>, Damage> {
        let (inode, root) = (self.inode(), self.node());
        if !inode.unconfirmed.is_pending() {
            return Ok(None);
        }
        let size = u64::from(inode.unconfirmed.size.get());
        let is_plain = inode.kind() == FileKind::Regular && !inode.has(Flag::Inline) && root.level() == 0;
        let mut contents = root.items(0).take_while(|(key, _)| CONTENT.contains(key));
        let only = contents.next().filter(|_| is_plain && size <= BYTES_MAX && contents.next().is_none());
        only.and_then(|(key, value)| Mapping::decode(key, value, superblock).ok())
            .filter(|mapping| (mapping.index, mapping.end()) == (0, size.div_ceil(BLOCK_BYTES as u64)))
            .ok_or(Damage::Malformed("its unconfirmed contents are not its one extent"))
            .map(Some)
    }

    /// Gives the file the `contents` that have landed in its one `mapping`.
    pub fn confirm(&mut self, contents: Unconfirmed, mapping: Mapping) {
        let version = self.version();
        self.node_mut().value_mut(0).copy_from_slice(&Mapping { written: true, ..mapping }.encode());
        let inode = self.inode_mut();
        (inode.size, inode.content_version) = (u64::from(contents.size.get()).into(), version.into());
        (inode.modified, inode.changed) = (contents.modified, contents.modified);
    }
}
