//! The checksums of a file's data: 32 bits for each block, in items of the file's own tree.
//!
//! A sum covers its block as it reads, so the bytes past the file's size count as zeros. It is either right or
//! *unknown*, and only a written block has one.
//!
//! It is an XXH3, or a CRC32C if it is older than [`Feature::StrongSums`](crate::Feature). Nothing says which, so either passes.

use std::borrow::Cow;
use std::num::NonZeroU32;
use std::ops::{Range, RangeInclusive};

use twox_hash::XxHash3_64;

use crate::item::SUMS;
use crate::mixes::Mixes;
use crate::{BLOCK_BYTES, Damage, checksum};

/// How many blocks share an item. Four such items fill a leaf.
pub const ITEM_BLOCKS: u64 = 248;

/// One block's sum, if it is known. A hash of zero is kept as one.
pub type Sum = Option<NonZeroU32>;

/// The sums of consecutive blocks of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sums {
    index: u64,
    sums: Vec<Sum>,
    /// What stands in for unknown sums. These have items of their own.
    mixes: Mixes,
}

impl Sums {
    fn new(index: u64, sums: Vec<Sum>) -> Self {
        Self { index, sums, mixes: Mixes::default() }
    }

    /// Nothing is known of any of `blocks`.
    pub fn unknown(blocks: Range<u64>) -> Self {
        Self::new(blocks.start, vec![None; blocks.end.saturating_sub(blocks.start) as usize])
    }

    /// The sums of `data`, which lies from block `index` on in a file of `size` bytes.
    pub fn of(index: u64, data: &[u8], size: u64) -> Self {
        Self::new(index, within_size(index, data, size).map(|bytes| sum_of(bytes, hash)).collect())
    }

    /// The same, as a volume without [`Feature::StrongSums`](crate::Feature) has them.
    pub fn crcs_of(index: u64, data: &[u8], size: u64) -> Self {
        Self::new(index, within_size(index, data, size).map(|bytes| sum_of(bytes, checksum)).collect())
    }

    /// Has `mixes` stand in for the unknown sums among `blocks`.
    pub fn set_mixes(&mut self, blocks: Range<u64>, mixes: &Mixes) {
        self.mixes.set(blocks, mixes);
    }

    /// The blocks of `data` that fail their sums or mixes, each with the sum that it has. It begins where these do.
    pub fn mismatches<'a>(&'a self, data: &'a [u8], size: u64) -> impl Iterator<Item = (u64, Sum)> + 'a {
        let fails = |((block, sum), bytes): &((u64, Sum), &[u8])| match sum {
            Some(_) => *sum != sum_of(bytes, hash) && *sum != sum_of(bytes, checksum),
            None => self.mixes.0.get(block).is_some_and(|mix| !mix.admits(bytes)),
        };
        let blocks = self.iter().zip(within_size(self.index, data, size));
        blocks.filter(fails).map(|((block, _), bytes)| (block, sum_of(bytes, hash)))
    }

    /// Whether `block` has a sum or a mix.
    pub fn covers(&self, block: u64) -> bool {
        self.knows_any(block..block + 1) || self.mixes.0.contains_key(&block)
    }

    /// The blocks that they are about.
    pub fn blocks(&self) -> Range<u64> {
        self.index..self.index + self.sums.len() as u64
    }

    /// Each of those with its sum.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Sum)> {
        self.blocks().zip(self.sums.iter().copied())
    }

    /// Whether any of `blocks` has a sum.
    pub fn knows_any(&self, blocks: Range<u64>) -> bool {
        self.sums[self.places(blocks)].iter().any(Option::is_some)
    }

    /// Whether every block has one.
    pub fn knows_all(&self) -> bool {
        self.sums.iter().all(Option::is_some)
    }

    /// What these say of `blocks`, which may be fewer or more.
    #[must_use]
    pub fn over(&self, blocks: Range<u64>) -> Self {
        let mut other = Self::unknown(blocks);
        other.set(self);
        other
    }

    /// These, without the unknown ones at either end. `None` if none is known.
    pub fn trimmed(&self) -> Option<Self> {
        let first = self.sums.iter().position(Option::is_some)?;
        let last = self.sums.iter().rposition(Option::is_some)?;
        Some(Self::new(self.index + first as u64, self.sums[first..=last].to_vec()))
    }

    /// Takes from `other` what it says of these blocks, be it that nothing is known.
    pub fn set(&mut self, other: &Self) {
        let places = self.places(other.blocks());
        let theirs = &other.sums[other.places(self.blocks())];
        self.mixes.set(self.index + places.start as u64..self.index + places.end as u64, &other.mixes);
        self.sums[places].copy_from_slice(theirs);
    }

    /// Takes from `other` only the sums that it knows.
    pub fn learn(&mut self, other: &Self) {
        let places = self.places(other.blocks());
        let theirs = &other.sums[other.places(self.blocks())];
        self.sums[places].iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours = theirs.or(*ours));
    }

    /// Makes the sums of `blocks` unknown.
    pub fn forget(&mut self, blocks: Range<u64>) {
        self.mixes.set(blocks.clone(), &Mixes::default());
        let places = self.places(blocks);
        self.sums[places].fill(None);
    }

    /// The key of the item that has the sum of `block`.
    pub fn key(block: u64) -> u64 {
        (SUMS.start() + block / ITEM_BLOCKS).min(*SUMS.end())
    }

    /// The keys of the items that have the sums of `blocks`, of which there must be some.
    pub fn keys(blocks: &Range<u64>) -> RangeInclusive<u64> {
        Self::key(blocks.start)..=Self::key(blocks.end - 1)
    }

    /// The blocks whose sums belong under `key`.
    pub fn blocks_under(key: u64) -> Range<u64> {
        let first = (key - SUMS.start()) * ITEM_BLOCKS;
        first..first + ITEM_BLOCKS
    }

    /// The value of an item. They must all belong under one key.
    pub fn encode(&self) -> Vec<u8> {
        let skipped = self.index % ITEM_BLOCKS;
        assert!((1..=ITEM_BLOCKS - skipped).contains(&(self.sums.len() as u64)));
        let mut value = vec![skipped as u8; 1 + size_of_val(&self.sums[..])];
        for (bytes, sum) in value[1..].as_chunks_mut().0.iter_mut().zip(&self.sums) {
            *bytes = sum.map_or(0, NonZeroU32::get).to_le_bytes();
        }
        value
    }

    /// Reads an item.
    pub fn decode(key: u64, value: &[u8]) -> Result<Self, Damage> {
        let parse = || {
            let (skipped, rest) = value.split_first().filter(|_| SUMS.contains(&key))?;
            let (sums @ [_, ..], []) = rest.as_chunks() else { return None };
            let sums = Vec::from_iter(sums.iter().map(|bytes| NonZeroU32::new(u32::from_le_bytes(*bytes))));
            let under = Self::blocks_under(key);
            Some(Self::new(under.start + u64::from(*skipped), sums)).filter(|it| it.blocks().end <= under.end)
        };
        parse().ok_or(Damage::Malformed("it holds impossible checksums"))
    }

    /// Where those of `blocks` are in `sums`, as far as they are there.
    fn places(&self, blocks: Range<u64>) -> Range<usize> {
        let place = |block: u64| block.saturating_sub(self.index).min(self.sums.len() as u64) as usize;
        place(blocks.start)..place(blocks.end.max(blocks.start))
    }
}

/// Whether a block of `data` ends in its own CRC32C. All such blocks have one CRC32C, which so cannot tell them apart.
pub fn has_self_summed_block(data: &[u8]) -> bool {
    const RESIDUE: u32 = 0x4867_4bc7;
    data.chunks(BLOCK_BYTES).any(|block| checksum(block) == RESIDUE)
}

/// What each block of `data` has under the `size`.
pub(crate) fn within_size(index: u64, data: &[u8], size: u64) -> impl Iterator<Item = &[u8]> {
    let bytes = size.saturating_sub(index * BLOCK_BYTES as u64).min(data.len() as u64);
    data[..bytes as usize].chunks(BLOCK_BYTES)
}

/// The whole block that begins with `bytes`.
pub(crate) fn padded(bytes: &[u8]) -> Cow<'_, [u8]> {
    let mut block = Cow::Borrowed(bytes);
    if block.len() < BLOCK_BYTES {
        block.to_mut().resize(BLOCK_BYTES, 0);
    }
    block
}

/// Unlike a CRC it is not linear, so no checksum within the bytes cancels them out.
pub(crate) fn hash(bytes: &[u8]) -> u32 {
    XxHash3_64::oneshot(bytes) as u32
}

fn sum_of(bytes: &[u8], hash: fn(&[u8]) -> u32) -> Sum {
    NonZeroU32::new(hash(&padded(bytes)).max(1))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn only_the_bytes_under_the_size_count() {
        let (mut data, size) = (vec![7; 2 * BLOCK_BYTES], 6 * BLOCK_BYTES as u64 + 10);
        let sums = Sums::of(5, &data, size);
        data[BLOCK_BYTES + 10] ^= 1;
        assert_eq!(sums.mismatches(&data, size).count(), 0);
        data[BLOCK_BYTES + 9] ^= 1;
        assert!(sums.mismatches(&data, size).map(|(block, _)| block).eq([6]));
    }

    proptest! {
        #[test]
        fn whatever_decodes_is_encoded_the_same(key in SUMS, value in proptest::collection::vec(any::<u8>(), 0..40)) {
            if let Ok(sums) = Sums::decode(key, &value) {
                prop_assert_eq!((Sums::keys(&sums.blocks()), sums.encode()), (key..=key, value));
            }
        }
    }
}
