//! Folds records into the final image of each block that a replay must write. No I/O.
//!
//! Memory is bounded. When there are too many blocks, those with the highest addresses are dropped and
//! left for another pass over the ring. Unless checkpoints were put off on purpose, one pass is enough.

use std::collections::BTreeSet;

use allmend_env::{Bug, planted, reached};
use allmend_format::record::{Link, Record, Records, blank};
use allmend_format::{Block, BlockAddr, Owner, SealKey, VolumeId};
use rustc_hash::FxHashMap;

/// The records of one block so far, added up.
struct Chain {
    image: Block,
    owner: Owner,
    /// The position of the commit with its first record.
    start: u64,
    /// The position of the commit with its last record.
    last: u64,
}

/// The blocks of one pass over the ring.
pub(crate) struct Images {
    volume: VolumeId,
    blocks_max: usize,
    /// This pass covers the addresses from `first`, and below `rest` if there is one.
    first: BlockAddr,
    rest: Option<BlockAddr>,
    chains: FxHashMap<BlockAddr, Chain>,
    by_owner: BTreeSet<(Owner, BlockAddr)>,
}

impl Images {
    pub fn new(volume: VolumeId, first: BlockAddr, blocks_max: usize) -> Self {
        Self {
            volume,
            blocks_max,
            first,
            rest: None,
            chains: FxHashMap::default(),
            by_owner: BTreeSet::new(),
        }
    }

    /// For one pass that covers every address.
    pub fn unbounded(volume: VolumeId) -> Self {
        Self::new(volume, BlockAddr(0), usize::MAX)
    }

    /// Takes in the next record, from the commit at `position`.
    pub fn apply(&mut self, position: u64, record: Record<'_>) {
        match record {
            Record::Image { addr, .. } if addr < self.first || self.rest.is_some_and(|rest| addr >= rest) => {
            }
            Record::Image { addr, owner, delta } => {
                let mut image = blank(self.volume, addr, owner);
                delta.apply(image.bytes_mut());
                self.insert(addr, Chain { image, owner, start: position, last: position });
            }
            // If its image lies before the tail, the whole chain is home. A link fails only in a salvage.
            Record::Delta { addr, previous, delta } => {
                if let Some(chain) =
                    self.chains.get_mut(&addr).filter(|chain| Link::to(chain.last) == previous)
                {
                    delta.apply(chain.image.bytes_mut());
                    chain.last = position;
                }
            }
            Record::Forget { addr } => self.remove(addr),
            Record::Release { .. } if planted(Bug::ReplayOverReleased) => {}
            Record::Release { owner, before } => {
                let owned = self.by_owner.range((owner, BlockAddr(0))..=(owner, BlockAddr(u64::MAX)));
                let addrs = owned.map(|(_, addr)| *addr).filter(|addr| self.chains[addr].start < before);
                for addr in addrs.collect::<Vec<_>>() {
                    reached("a replay left a released block alone");
                    self.remove(addr);
                }
            }
        }
    }

    /// The images of one owner's blocks so far.
    pub fn of(&self, owner: Owner) -> impl Iterator<Item = &Block> {
        let owned = self.by_owner.range((owner, BlockAddr(0))..=(owner, BlockAddr(u64::MAX)));
        owned.map(|(_, addr)| &self.chains[addr].image)
    }

    fn insert(&mut self, addr: BlockAddr, chain: Chain) {
        self.remove(addr);
        self.by_owner.insert((chain.owner, addr));
        self.chains.insert(addr, chain);
        if self.chains.len() > self.blocks_max {
            let mut addrs: Vec<_> = self.chains.keys().copied().collect();
            let (_, &mut rest, higher) = addrs.select_nth_unstable(self.blocks_max - self.blocks_max / 8);
            higher.iter().chain([&rest]).for_each(|addr| self.remove(*addr));
            self.rest = Some(rest);
        }
    }

    fn remove(&mut self, addr: BlockAddr) {
        if let Some(chain) = self.chains.remove(&addr) {
            self.by_owner.remove(&(chain.owner, addr));
        }
    }

    /// The images in the order of their homes, and where the next pass must begin. `None` if an image does
    /// not belong at the address that it was logged for.
    pub fn finish(self) -> Option<(Vec<Block>, Option<BlockAddr>)> {
        let rest = self.rest;
        let images = self.into_chains().map(|(addr, image, _)| (image.addr() == addr).then_some(image));
        Some((images.collect::<Option<_>>()?, rest))
    }

    /// Each address in order, with its image and the position of its last record.
    pub fn into_chains(self) -> impl Iterator<Item = (BlockAddr, Block, u64)> {
        let mut chains: Vec<_> = self.chains.into_iter().collect();
        chains.sort_unstable_by_key(|(addr, _)| *addr);
        chains.into_iter().map(|(addr, chain)| (addr, chain.image, chain.last))
    }
}

/// For fuzzers: treats `bytes` as a head, as a commit and, since no fuzzer guesses a checksum, as the
/// records of a sound commit, which it replays in memory. It must never panic.
pub fn fuzz_records(bytes: &[u8]) {
    use allmend_format::record::{CommitHeader, Head};
    use allmend_format::{SECTOR_BYTES, Slot};
    const BLOCKS_MAX: usize = 8;

    let (volume, slot) = (VolumeId([0; 16]), Slot(0));
    let head = bytes.get(..SECTOR_BYTES).and_then(|sector| Head::decode(sector, volume, slot));
    let stamp = head.unwrap_or(Head::unused(volume, slot)).stamp;
    let records =
        CommitHeader::decode(bytes, SealKey([0; 16]), stamp, 0).and_then(|header| header.records(bytes));
    let mut images = Images::new(volume, BlockAddr(0), BLOCKS_MAX);
    for (position, record) in (0..).zip(records.unwrap_or(Records::new(bytes)).flatten()) {
        images.apply(position, record);
        assert!(images.chains.len() <= BLOCKS_MAX && images.chains.len() == images.by_owner.len());
    }
    images.finish();
}

#[cfg(test)]
mod tests {
    use allmend_format::Slot;
    use allmend_format::record::{CommitBuilder, CommitHeader, Head};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const KEY: SealKey = SealKey([0; 16]);
    const VOLUME: VolumeId = VolumeId([0; 16]);

    /// A commit of steps, each being a kind of record and an address.
    fn commit(steps: &[(u8, u64)]) -> Vec<u8> {
        let mut commit = CommitBuilder::new(Head::unused(VOLUME, Slot(0)).stamp);
        for (index, &(kind, addr)) in steps.iter().enumerate() {
            let old = blank(VOLUME, BlockAddr(addr), Owner([addr as u8 % 7; 16]));
            let mut new = old.clone();
            new.bytes_mut()[100 + index] = 1;
            match kind {
                0 => commit.forget(old.addr()),
                1 => commit.release(old.owner(), 1),
                2..6 => commit.delta(&old, Link::to(0), &new),
                _ => commit.image(&new),
            }
        }
        commit.finish(KEY, 0, 0)
    }

    fn fold(commit: &[u8], blocks_max: usize) -> Vec<Block> {
        let header = CommitHeader::decode(commit, KEY, Head::unused(VOLUME, Slot(0)).stamp, 0).unwrap();
        let (mut blocks, mut next) = (Vec::new(), Some(BlockAddr(0)));
        while let Some(first) = next {
            let mut images = Images::new(VOLUME, first, blocks_max);
            header.records(commit).unwrap().for_each(|record| images.apply(0, record.unwrap()));
            let (pass, rest) = images.finish().unwrap();
            blocks.extend(pass);
            next = rest;
        }
        blocks
    }

    proptest! {
        #[test]
        fn many_small_passes_equal_one_large(steps in vec((0..12u8, 0..60u64), 0..200), blocks_max in 1..20usize) {
            let commit = commit(&steps);
            prop_assert_eq!(fold(&commit, blocks_max), fold(&commit, 1000));
        }

        #[test]
        fn mangled_records_cause_no_panic(
            steps in vec((0..12u8, 0..60u64), 0..40), edits in vec(any::<(usize, u8)>(), 0..4),
        ) {
            let mut bytes = commit(&steps);
            for (index, byte) in edits {
                let length = bytes.len();
                bytes[index % length] = byte;
            }
            (0..80).for_each(|start| fuzz_records(&bytes[start..]));
        }
    }
}
