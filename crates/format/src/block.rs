//! The metadata block, which says what it is, where it belongs and whose it is.
//!
//! A [`Block`] is immutable once shared: changing a clone copies it. A transaction can therefore
//! be dropped without undoing anything, and a checkpoint can write an image that nobody disturbs.

use std::fmt;
use std::rc::Rc;

use bytes::Bytes;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{BLOCK_BYTES, BlockAddr, Owner, SEAL_BYTES, Seal, SealKey, VolumeId, inode, ledger, node};

const MAGIC: [u8; 4] = *b"AlMb";

/// The bytes of a block that follow its header.
pub(crate) const BODY_BYTES: usize = BLOCK_BYTES - size_of::<Header>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    /// Of all that follows it. Zero in memory; filled in on the way home.
    seal: Seal,
    magic: [u8; 4],
    kind: U16,
    reserved: [u8; 2],
    volume: VolumeId,
    addr: U64,
    owner: Owner,
    version: U64,
}

/// What a metadata block holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockKind {
    /// A file's attributes and the root of its tree.
    Inode = 1,
    /// Any other node of a file's tree.
    Node = 2,
    /// What is left of a deleted inode, so that an old id finds nothing.
    Tombstone = 3,
    /// The header of an allocation group.
    Group = 4,
    /// One of a group's bitmaps.
    Bitmap = 5,
    /// A page of a slot's ledger.
    Ledger = 6,
    /// A page of a slot's quota counters.
    Counters = 7,
    /// An inode as it was, for [snapshots](crate::snapshot).
    Copy = 8,
}

/// Why bytes from the disk were not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    /// The magic number is missing.
    #[error("it is not a metadata block")]
    Magic,
    /// The contents do not match their seal: they are damaged, forged, or of another volume.
    #[error("its checksum is wrong")]
    Checksum,
    /// A sound block, but of another address, owner, kind or version.
    #[error("it is not the block that belongs here")]
    Misplaced,
    /// The seal is right and the contents make no sense.
    #[error("{0}")]
    Malformed(&'static str),
}

/// One metadata block.
#[derive(Clone, PartialEq, Eq)]
#[allow(
    clippy::redundant_allocation,
    reason = "with the counts beside it, the allocator would round it up to 5 KiB"
)]
pub struct Block(Rc<Box<[u8; BLOCK_BYTES]>>);

impl Block {
    /// A block of version 0 with a body of zeros, which is an empty one of every kind.
    pub fn new(kind: BlockKind, volume: VolumeId, addr: BlockAddr, owner: Owner) -> Self {
        let mut block = Self(Rc::new(Box::new([0; BLOCK_BYTES])));
        *block.header_mut() = Header {
            seal: Seal::default(),
            magic: MAGIC,
            kind: (kind as u16).into(),
            reserved: [0; 2],
            volume,
            addr: addr.0.into(),
            owner,
            version: 0.into(),
        };
        block
    }

    /// Accepts `bytes` as the block at `addr` of the volume that has `key`, if seal, header and body all hold.
    pub fn verify(bytes: &[u8], key: SealKey, addr: BlockAddr) -> Result<Self, Damage> {
        let block = Self::verify_anywhere(bytes, key)?;
        if block.addr() == addr { Ok(block) } else { Err(Damage::Misplaced) }
    }

    /// Like [`Block::verify`], for a block that came from a peer and names its own address.
    pub fn verify_anywhere(bytes: &[u8], key: SealKey) -> Result<Self, Damage> {
        let mut block = Self::from_image(bytes.try_into().map_err(|_| Damage::Magic)?);
        if block.header().magic != MAGIC {
            return Err(Damage::Magic);
        }
        if block.header().seal != key.seal_of_rest(bytes) {
            return Err(Damage::Checksum);
        }
        block.header_mut().seal = Seal::default();
        match block.kind().ok_or(Damage::Malformed("its kind is unknown"))? {
            BlockKind::Inode | BlockKind::Copy => inode::verify(&block)?,
            BlockKind::Node => node::verify(block.node())?,
            BlockKind::Ledger => ledger::verify(&block)?,
            BlockKind::Tombstone | BlockKind::Group | BlockKind::Bitmap | BlockKind::Counters => {}
        }
        Ok(block)
    }

    /// Whether `bytes` begin like a block of `volume`, even if a few bits have flipped.
    pub fn resembles(bytes: &[u8], volume: VolumeId) -> bool {
        Header::ref_from_prefix(bytes)
            .is_ok_and(|(header, _)| header.magic == MAGIC || header.volume == volume)
    }

    /// Wraps an image unchecked. Only the header's accessors may be used on one from the disk.
    pub fn from_image(image: &[u8; BLOCK_BYTES]) -> Self {
        Self(Rc::new(Box::new(*image)))
    }

    /// The block as it is written home: with its seal.
    pub fn sealed(&self, key: SealKey) -> Bytes {
        let mut bytes = Vec::with_capacity(BLOCK_BYTES);
        self.seal_into(key, &mut bytes);
        bytes.into()
    }

    /// Appends [`Block::sealed`] to `buffer`.
    pub fn seal_into(&self, key: SealKey, buffer: &mut Vec<u8>) {
        let covered = &self.0[SEAL_BYTES..];
        buffer.extend_from_slice(&key.seal(covered));
        buffer.extend_from_slice(covered);
    }

    /// The whole image, without a seal.
    pub fn bytes(&self) -> &[u8; BLOCK_BYTES] {
        &self.0
    }

    /// The whole image, to change.
    pub fn bytes_mut(&mut self) -> &mut [u8; BLOCK_BYTES] {
        Rc::<Box<_>>::make_mut(&mut self.0)
    }

    /// What the block holds. Always `Some` for a verified block.
    pub fn kind(&self) -> Option<BlockKind> {
        use BlockKind::*;
        let kind = self.header().kind.get();
        [Inode, Node, Tombstone, Group, Bitmap, Ledger, Counters, Copy]
            .into_iter()
            .find(|known| *known as u16 == kind)
    }

    /// Whether this is a block of `kind` under the lock of `owner`.
    pub fn is(&self, kind: BlockKind, owner: impl Into<Owner>) -> bool {
        self.header().kind.get() == kind as u16 && self.owner() == owner.into()
    }

    /// The block's home.
    pub fn addr(&self) -> BlockAddr {
        BlockAddr(self.header().addr.get())
    }

    /// Whose lock covers the block.
    pub fn owner(&self) -> Owner {
        self.header().owner
    }

    /// Rises with every change. A tree node has the version that its inode got in the same change.
    pub fn version(&self) -> u64 {
        self.header().version.get()
    }

    /// The same contents, as a block of `kind` at `addr`.
    pub fn moved(&self, kind: BlockKind, addr: BlockAddr) -> Self {
        let mut block = self.clone();
        (block.header_mut().kind, block.header_mut().addr) = ((kind as u16).into(), addr.0.into());
        block
    }

    /// Sets the version.
    pub fn set_version(&mut self, version: u64) {
        self.header_mut().version = version.into();
    }

    pub(crate) fn body(&self) -> &[u8] {
        &self.0[size_of::<Header>()..]
    }

    pub(crate) fn body_mut(&mut self) -> &mut [u8] {
        &mut self.bytes_mut()[size_of::<Header>()..]
    }

    fn header(&self) -> &Header {
        view(&self.0[..])
    }

    fn header_mut(&mut self) -> &mut Header {
        view_mut(self.bytes_mut())
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Block({:?} at {}, version {})", self.kind(), self.addr(), self.version())
    }
}

/// The start of `bytes` as a `T`, where the layout guarantees the room.
pub(crate) fn view<T: FromBytes + Immutable + KnownLayout + Unaligned>(bytes: &[u8]) -> &T {
    T::ref_from_prefix(bytes).expect("the layout leaves room").0
}

/// [`view`], to change.
pub(crate) fn view_mut<T: FromBytes + IntoBytes + KnownLayout + Unaligned>(bytes: &mut [u8]) -> &mut T {
    T::mut_from_prefix(bytes).expect("the layout leaves room").0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GroupId;

    const VOLUME: VolumeId = VolumeId([7; 16]);
    const KEY: SealKey = SealKey([9; 16]);

    #[test]
    fn any_flipped_bit_is_noticed() {
        let block = Block::new(BlockKind::Bitmap, VOLUME, BlockAddr(9), GroupId(1).into());
        assert_eq!(Block::verify(&block.sealed(KEY), KEY, BlockAddr(9)), Ok(block.clone()));
        for bit in 0..BLOCK_BYTES * 8 {
            let mut bytes = block.sealed(KEY).to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(Block::verify(&bytes, KEY, BlockAddr(9)).is_err());
        }
    }

    #[test]
    fn a_block_from_elsewhere_is_refused() {
        let bytes = Block::new(BlockKind::Bitmap, VOLUME, BlockAddr(9), GroupId(1).into()).sealed(KEY);
        assert_eq!(Block::verify(&bytes, KEY, BlockAddr(8)), Err(Damage::Misplaced));
        assert_eq!(Block::verify(&bytes, SealKey([8; 16]), BlockAddr(9)), Err(Damage::Checksum));
    }
}
