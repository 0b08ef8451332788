//! What a journal holds: a head sector, and a ring of commits made of records.
//!
//! A *position* counts the bytes that an incarnation has written to its ring, and so never repeats.
//! A commit starts on a sector, is padded to whole sectors and counts only if both its seals hold,
//! its [`Stamp`] is the head's and it is at the position that it names. Nothing stale can pass for
//! one, so a ring is never zeroed.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use crate::delta::Delta;
use crate::delta::{self, DELTA_BYTES_MAX};
use crate::{
    Block, BlockAddr, BlockKind, NodeId, Owner, SECTOR_BYTES, Seal, SealKey, Slot, VolumeId, checksum,
};

const HEAD_MAGIC: [u8; 4] = *b"AlJh";
const COMMIT_MAGIC: [u8; 4] = *b"AlJc";
/// Far beyond any real position, and far from overflow.
const POSITION_MAX: u64 = 1 << 62;

const IMAGE: u8 = 1;
const DELTA: u8 = 2;
const FORGET: u8 = 3;
const RELEASE: u8 = 4;

/// The longest commit, header and padding included.
pub const COMMIT_BYTES_MAX: usize = 1 << 20;
/// What a commit takes besides its records, at most.
pub const COMMIT_OVERHEAD_BYTES: usize = size_of::<RawCommit>() + SECTOR_BYTES;
/// The longest [`Record::Image`] or [`Record::Delta`].
pub const BLOCK_RECORD_BYTES_MAX: usize = 1 + 8 + 16 + 2 + DELTA_BYTES_MAX;
/// The length of a [`Record::Forget`].
pub const FORGET_BYTES: usize = 1 + 8;
/// The length of a [`Record::Release`].
pub const RELEASE_BYTES: usize = 1 + 16 + 8;

/// Says whose journal something belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Stamp {
    volume: VolumeId,
    slot: U16,
    generation: U32,
    /// Tells this journal from an earlier one even if a repair has had to guess the generation.
    nonce: U64,
}

impl Stamp {
    /// The stamp of `node`, which has drawn `nonce` at random.
    pub fn new(volume: VolumeId, node: NodeId, nonce: u64) -> Self {
        Self { volume, slot: node.slot.0.into(), generation: node.generation.into(), nonce: nonce.into() }
    }

    /// The incarnation that wrote the journal.
    pub fn node(self) -> NodeId {
        NodeId { slot: Slot(self.slot.get()), generation: self.generation.get() }
    }

    /// What tells the journal from all others.
    pub fn nonce(self) -> u64 {
        self.nonce.get()
    }
}

/// Where the replays of a slot's last journals ended, newest first. Each is a journal's nonce and a position, or zeros.
///
/// It needs no feature flag. A program that does not know it writes zeros, which say nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct Ends([[U64; 2]; Ends::KEPT]);

impl Default for Ends {
    fn default() -> Self {
        Self::new_zeroed()
    }
}

impl Ends {
    /// How many there is room for.
    pub const KEPT: usize = 29;

    /// These, after the replay of the journal `stamp` has found its `end`.
    pub fn with(mut self, stamp: Stamp, end: u64) -> Self {
        self.0.rotate_right(1);
        self.0[0] = [stamp.nonce, end.into()];
        self
    }

    /// The end of the journal with this `nonce`, if it is among them.
    pub fn of(&self, nonce: u64) -> Option<u64> {
        self.0.iter().find(|[it, _]| *it == nonce && nonce != 0).map(|[_, end]| end.get())
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawHead {
    checksum: U32,
    magic: [u8; 4],
    stamp: Stamp,
    open: U16,
    tail: U64,
    ends: Ends,
}

const _: () = assert!(size_of::<RawHead>() == SECTOR_BYTES);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawCommit {
    /// Of the rest of this header.
    seal: Seal,
    magic: [u8; 4],
    stamp: Stamp,
    position: U64,
    acknowledged: U64,
    records_bytes: U32,
    records_seal: Seal,
}

/// A head begins with the checksum of what follows it.
fn checksum_of(raw: &RawHead) -> U32 {
    checksum(&raw.as_bytes()[size_of::<U32>()..]).into()
}

/// The sector that says where a journal begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// Whose journal it is.
    pub stamp: Stamp,
    /// The position of the oldest commit that a replay needs; `None` once closed or replayed.
    pub tail: Option<u64>,
    /// What has become of the slot's earlier journals.
    pub ends: Ends,
}

impl Head {
    /// The head of a journal that holds nothing and that nobody has open.
    pub fn unused(volume: VolumeId, slot: Slot) -> Self {
        Self {
            stamp: Stamp::new(volume, NodeId { slot, generation: 0 }, 0),
            tail: None,
            ends: Ends::default(),
        }
    }

    /// Accepts `sector` as the head of `slot`, unless it is damaged or from elsewhere.
    pub fn decode(sector: &[u8], volume: VolumeId, slot: Slot) -> Option<Self> {
        let raw = RawHead::ref_from_bytes(sector).ok()?;
        let tail = raw.tail.get();
        let sound = raw.magic == HEAD_MAGIC
            && raw.checksum == checksum_of(raw)
            && (raw.stamp.volume, raw.stamp.node().slot) == (volume, slot)
            && tail.is_multiple_of(SECTOR_BYTES as u64)
            && tail < POSITION_MAX;
        sound.then_some(Self { stamp: raw.stamp, tail: (raw.open != 0).then_some(tail), ends: raw.ends })
    }

    /// The head as a sector.
    pub fn encode(&self) -> [u8; SECTOR_BYTES] {
        let mut raw = RawHead {
            checksum: 0.into(),
            magic: HEAD_MAGIC,
            stamp: self.stamp,
            open: u16::from(self.tail.is_some()).into(),
            tail: self.tail.unwrap_or(0).into(),
            ends: self.ends,
        };
        raw.checksum = checksum_of(&raw);
        zerocopy::transmute!(raw)
    }
}

/// The start of a commit.
#[derive(Clone, Copy, Debug)]
pub struct CommitHeader {
    /// When the commit was sent, the disk had acknowledged all before this position. So if one of those
    /// is unreadable, it is damage and not merely the end.
    pub acknowledged: u64,
    records_bytes: usize,
    records_seal: Seal,
    key: SealKey,
}

impl CommitHeader {
    /// The header at the start of `sector`, if that begins the commit at `position` of the journal `stamp`.
    pub fn decode(sector: &[u8], key: SealKey, stamp: Stamp, position: u64) -> Option<Self> {
        let (raw, _) = RawCommit::ref_from_prefix(sector).ok()?;
        let records_bytes = raw.records_bytes.get() as usize;
        let sound = (raw.magic, raw.stamp, raw.position.get()) == (COMMIT_MAGIC, stamp, position)
            && raw.seal == key.seal_of_rest(raw.as_bytes())
            && records_bytes <= COMMIT_BYTES_MAX - size_of::<RawCommit>();
        let (acknowledged, records_seal) = (raw.acknowledged.get(), raw.records_seal);
        sound.then_some(Self { acknowledged, records_bytes, records_seal, key })
    }

    /// The length of the whole commit.
    pub fn commit_bytes(&self) -> usize {
        (size_of::<RawCommit>() + self.records_bytes).next_multiple_of(SECTOR_BYTES)
    }

    /// The records of `commit`, which starts with this header, unless it is torn.
    pub fn records<'a>(&self, commit: &'a [u8]) -> Option<Records<'a>> {
        let records = commit.get(size_of::<RawCommit>()..)?.get(..self.records_bytes)?;
        (self.key.seal(records) == self.records_seal).then_some(Records::new(records))
    }
}

/// One step of a replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Record<'a> {
    /// The whole of a block, whatever its home holds: `delta` applied to [`blank`].
    Image { addr: BlockAddr, owner: Owner, delta: Delta<'a> },
    /// A change to a block since its last record, which is in the commit that `previous` names.
    Delta { addr: BlockAddr, previous: Link, delta: Delta<'a> },
    /// The block was freed. Its earlier records are void.
    Forget { addr: BlockAddr },
    /// The blocks of `owner` are home and given away. Its images at positions below `before` are void,
    /// with their deltas.
    Release { owner: Owner, before: u64 },
}

/// Tells a commit from all others in the ring. With it a salvage knows whether a chain has lost a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link(u32);

impl Link {
    /// Names the commit at `position`.
    pub fn to(position: u64) -> Self {
        Self((position / SECTOR_BYTES as u64) as u32)
    }
}

/// What a [`Record::Image`] starts from: zeros under a header, which need then not be logged.
pub fn blank(volume: VolumeId, addr: BlockAddr, owner: Owner) -> Block {
    Block::new(BlockKind::Inode, volume, addr, owner)
}

/// Bytes with a right seal that are not records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

/// The records of one commit, in order. It ends after the first that is malformed.
#[derive(Clone, Debug)]
pub struct Records<'a>(&'a [u8]);

impl<'a> Records<'a> {
    /// Parses `bytes`, which may be anything.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn number(&mut self) -> Option<u64> {
        self.take().map(u64::from_le_bytes)
    }

    fn delta(&mut self) -> Option<Delta<'a>> {
        let length = usize::from(u16::from_le_bytes(self.take()?));
        Delta::verify(self.0.split_off(..length)?)
    }

    fn record(&mut self, tag: u8) -> Option<Record<'a>> {
        Some(match tag {
            IMAGE => Record::Image {
                addr: BlockAddr(self.number()?),
                owner: Owner(self.take()?),
                delta: self.delta()?,
            },
            DELTA => Record::Delta {
                addr: BlockAddr(self.number()?),
                previous: Link(u32::from_le_bytes(self.take()?)),
                delta: self.delta()?,
            },
            FORGET => Record::Forget { addr: BlockAddr(self.number()?) },
            RELEASE => Record::Release { owner: Owner(self.take()?), before: self.number()? },
            _ => return None,
        })
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        let [tag] = self.take()?;
        Some(self.record(tag).ok_or(Malformed).inspect_err(|_| self.0 = &[]))
    }
}

/// Builds one commit.
pub struct CommitBuilder {
    stamp: Stamp,
    bytes: Vec<u8>,
}

impl CommitBuilder {
    /// Starts a commit for the journal `stamp`.
    pub fn new(stamp: Stamp) -> Self {
        let mut bytes = Vec::with_capacity(2 * SECTOR_BYTES);
        bytes.resize(size_of::<RawCommit>(), 0);
        Self { stamp, bytes }
    }

    /// Adds a [`Record::Image`].
    pub fn image(&mut self, block: &Block) {
        self.begin(IMAGE, block.addr());
        self.bytes.extend_from_slice(&block.owner().0);
        self.difference(&blank(self.stamp.volume, block.addr(), block.owner()), block);
    }

    /// Adds a [`Record::Delta`] to `old`, which was last logged in the commit `previous`.
    pub fn delta(&mut self, old: &Block, previous: Link, new: &Block) {
        self.begin(DELTA, new.addr());
        self.bytes.extend_from_slice(&previous.0.to_le_bytes());
        self.difference(old, new);
    }

    /// Adds a [`Record::Forget`].
    pub fn forget(&mut self, addr: BlockAddr) {
        self.begin(FORGET, addr);
    }

    /// Adds a [`Record::Release`].
    pub fn release(&mut self, owner: Owner, before: u64) {
        self.bytes.push(RELEASE);
        self.bytes.extend_from_slice(&owner.0);
        self.bytes.extend_from_slice(&before.to_le_bytes());
    }

    fn begin(&mut self, tag: u8, addr: BlockAddr) {
        self.bytes.push(tag);
        self.bytes.extend_from_slice(&addr.0.to_le_bytes());
    }

    fn difference(&mut self, old: &Block, new: &Block) {
        self.bytes.extend_from_slice(&[0; 2]);
        let start = self.bytes.len();
        delta::encode(old.bytes(), new.bytes(), &mut self.bytes);
        let length = (self.bytes.len() - start) as u16;
        self.bytes[start - 2..start].copy_from_slice(&length.to_le_bytes());
    }

    /// The commit as it is written at `position`. See [`CommitHeader::acknowledged`].
    pub fn finish(mut self, key: SealKey, position: u64, acknowledged: u64) -> Vec<u8> {
        let (header, records) = self.bytes.split_at_mut(size_of::<RawCommit>());
        let mut raw = RawCommit {
            seal: Seal::default(),
            magic: COMMIT_MAGIC,
            stamp: self.stamp,
            position: position.into(),
            acknowledged: acknowledged.into(),
            records_bytes: (records.len() as u32).into(),
            records_seal: key.seal(records),
        };
        raw.seal = key.seal_of_rest(raw.as_bytes());
        header.copy_from_slice(raw.as_bytes());
        self.bytes.resize(self.bytes.len().next_multiple_of(SECTOR_BYTES), 0);
        assert!(self.bytes.len() <= COMMIT_BYTES_MAX, "a replay would not accept this commit");
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId([7; 16]);
    const KEY: SealKey = SealKey([9; 16]);
    const NODE: NodeId = NodeId { slot: Slot(2), generation: 5 };

    fn records(commit: &[u8], stamp: Stamp, position: u64) -> Option<Vec<Record<'_>>> {
        CommitHeader::decode(commit, KEY, stamp, position)?.records(commit)?.collect::<Result<_, _>>().ok()
    }

    #[test]
    fn a_commit_counts_only_whole_and_in_its_own_place() {
        let (stamp, owner) = (Stamp::new(VOLUME, NODE, 9), Owner([3; 16]));
        let mut builder = CommitBuilder::new(stamp);
        builder.forget(BlockAddr(40));
        builder.release(owner, 513);
        let commit = builder.finish(KEY, 1024, 512);
        let expected = vec![Record::Forget { addr: BlockAddr(40) }, Record::Release { owner, before: 513 }];
        assert_eq!(records(&commit, stamp, 1024), Some(expected));
        assert_eq!(records(&commit, stamp, 1024 + (4 << 20)), None);
        assert_eq!(records(&commit, Stamp::new(VOLUME, NODE, 10), 1024), None);
        for bit in 0..(size_of::<RawCommit>() + FORGET_BYTES + RELEASE_BYTES) * 8 {
            let mut damaged = commit.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(records(&damaged, stamp, 1024), None);
        }
    }

    #[test]
    fn a_commit_cannot_be_forged_by_one_who_knows_all_but_the_key() {
        let stamp = Stamp::new(VOLUME, NODE, 9);
        let mut builder = CommitBuilder::new(stamp);
        builder.forget(BlockAddr(40));
        assert!(CommitHeader::decode(&builder.finish(SealKey([0; 16]), 0, 0), KEY, stamp, 0).is_none());
    }

    /// After a torn write, a true header may be followed by what a user left in the ring a lap earlier.
    #[test]
    fn a_true_header_does_not_vouch_for_other_records_with_the_same_crc() {
        const CRC_POLYNOMIAL: u64 = 0x1_05ec_76f1;
        let stamp = Stamp::new(VOLUME, NODE, 9);
        let mut builder = CommitBuilder::new(stamp);
        builder.forget(BlockAddr(40));
        let commit = builder.finish(KEY, 0, 0);
        let (mut forged, start) = (commit.clone(), size_of::<RawCommit>());
        forged[start + 1..][..8].copy_from_slice(&(40 ^ CRC_POLYNOMIAL).to_le_bytes());
        assert_eq!(checksum(&forged[start..][..FORGET_BYTES]), checksum(&commit[start..][..FORGET_BYTES]));
        assert_eq!(records(&forged, stamp, 0), None);
    }

    #[test]
    fn a_head_reads_back_only_in_its_own_slot() {
        let ends = Ends::default().with(Stamp::new(VOLUME, NODE, 8), 512);
        let head = Head { stamp: Stamp::new(VOLUME, NODE, 9), tail: Some(4096), ends };
        assert_eq!(Head::decode(&head.encode(), VOLUME, NODE.slot), Some(head));
        assert_eq!(Head::decode(&head.encode(), VOLUME, Slot(3)), None);
    }
}
