//! What vouches for a block while it is overwritten, and has no [sum](crate::sums).
//!
//! A disk writes only sectors whole, so a crash may leave any of 256 mixes of the block's old and new sectors. A [`Mix`]
//! admits those, and nothing else.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::item::MIXES;
use crate::sums::{hash, padded, within_size};
use crate::{BLOCK_BYTES, Damage, SECTOR_BYTES};

/// How many blocks share an item. Eight such items cover one of sums.
const ITEM_BLOCKS: u64 = 31;

const SECTORS: usize = BLOCK_BYTES / SECTOR_BYTES;

/// Admits each mix of the sectors of two versions of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Mix {
    /// For each sector, the XOR of the hashes of its two versions. So either hash gives the other.
    differences: [U32; SECTORS],
    /// The hash of the lesser hash of each sector.
    sum: U32,
}

impl Mix {
    fn of(old: &[u8], new: &[u8]) -> Self {
        let [old, new] = [old, new].map(hash_sectors);
        let differences = std::array::from_fn(|sector| (old[sector] ^ new[sector]).into());
        Self { differences, sum: hash_lesser(old, differences) }
    }

    pub(crate) fn admits(&self, block: &[u8]) -> bool {
        hash_lesser(hash_sectors(block), self.differences) == self.sum
    }
}

fn hash_sectors(block: &[u8]) -> [u32; SECTORS] {
    let block = padded(block);
    std::array::from_fn(|sector| hash(&block[sector * SECTOR_BYTES..][..SECTOR_BYTES]))
}

fn hash_lesser(hashes: [u32; SECTORS], differences: [U32; SECTORS]) -> U32 {
    let lesser: [U32; SECTORS] =
        std::array::from_fn(|sector| hashes[sector].min(hashes[sector] ^ differences[sector].get()).into());
    hash(lesser.as_bytes()).into()
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Entry {
    /// The block's number among those of its item.
    place: u8,
    mix: Mix,
}

/// The mixes of some blocks of a file, by their numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mixes(pub(crate) BTreeMap<u64, Mix>);

impl Mixes {
    /// Those for replacing `old` by `new`, which lie from block `index` on in a file of `size` bytes.
    pub fn of(index: u64, old: &[u8], new: &[u8], size: u64) -> Self {
        let pairs = within_size(index, old, size).zip(within_size(index, new, size));
        Self((index..).zip(pairs.map(|(old, new)| Mix::of(old, new))).collect())
    }

    /// The blocks that have one.
    pub fn blocks(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    /// Whether no block has one.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes from `other` what it says of `blocks`, be it that they have none.
    pub fn set(&mut self, blocks: Range<u64>, other: &Self) {
        if !blocks.is_empty() {
            self.0.extract_if(blocks.clone(), |_, _| true).for_each(drop);
            self.0.extend(other.0.range(blocks));
        }
    }

    /// The keys of the items that have the mixes of `blocks`, of which there must be some.
    pub fn keys(blocks: &Range<u64>) -> RangeInclusive<u64> {
        let key = |block: u64| (MIXES.start() + block / ITEM_BLOCKS).min(*MIXES.end());
        key(blocks.start)..=key(blocks.end - 1)
    }

    /// The blocks whose mixes belong under `key`.
    pub fn blocks_under(key: u64) -> Range<u64> {
        let first = (key - MIXES.start()) * ITEM_BLOCKS;
        first..first + ITEM_BLOCKS
    }

    /// The value of an item. They must all belong under one key.
    pub fn encode(&self) -> Vec<u8> {
        let entries =
            self.0.iter().map(|(block, mix)| Entry { place: (block % ITEM_BLOCKS) as u8, mix: *mix });
        Vec::from_iter(entries).as_bytes().to_vec()
    }

    /// Reads an item.
    pub fn decode(key: u64, value: &[u8]) -> Result<Self, Damage> {
        let is_sound = |entries: &&[Entry]| {
            MIXES.contains(&key)
                && entries.is_sorted_by(|left, right| left.place < right.place)
                && entries.last().is_some_and(|last| u64::from(last.place) < ITEM_BLOCKS)
        };
        let entries = <[Entry]>::ref_from_bytes(value).ok().filter(is_sound);
        let entries = entries.ok_or(Damage::Malformed("it holds impossible checksums"))?;
        let first = Self::blocks_under(key).start;
        Ok(Self(entries.iter().map(|entry| (first + u64::from(entry.place), entry.mix)).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mix_of_sectors_is_admitted_and_none_with_a_flipped_bit() {
        let [old, new] =
            [3, 5].map(|step| Vec::from_iter((0..BLOCK_BYTES).map(|at| (at * step % 251) as u8)));
        let mix = Mix::of(&old, &new);
        for landed in 0..256 {
            let is_new = |at: usize| landed >> (at / SECTOR_BYTES) & 1 == 1;
            let mut torn =
                Vec::from_iter((0..BLOCK_BYTES).map(|at| if is_new(at) { new[at] } else { old[at] }));
            assert!(mix.admits(&torn));
            torn[landed * 16] ^= 1;
            assert!(!mix.admits(&torn));
        }
    }
}
