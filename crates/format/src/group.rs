//! Allocation groups: a header, and bitmaps that are first written when first used.
//!
//! A set bit means that the block has left the group, for a file or for a slot's pool. A bitmap
//! that the header counts as wholly free is never read, so it need never have been written.

use std::ops::Range;

use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::Block;
use crate::block::{BODY_BYTES, view, view_mut};

/// How many blocks one bitmap stands for.
pub const BITMAP_BLOCKS: u64 = BODY_BYTES as u64 * 8;

/// The most bitmaps that a group can have.
pub const BITMAPS_MAX: usize = BODY_BYTES / (size_of::<U16>() + size_of::<u8>());

/// The body of a group's header.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct GroupHeader {
    /// How many bits are set in each bitmap.
    pub taken: [U16; BITMAPS_MAX],
    /// For each bitmap, zero if a thin disk has been told of all its free blocks.
    pub unmap_marks: [u8; BITMAPS_MAX],
}

impl GroupHeader {
    /// Notes that blocks have been returned to bitmap number `index`. The mark changes even if it was set.
    pub fn mark_for_unmap(&mut self, index: usize) {
        self.unmap_marks[index] = self.unmap_marks[index] % u8::MAX + 1;
    }

    /// How many blocks have left the group.
    pub fn taken_blocks(&self) -> u64 {
        self.taken.iter().map(|taken| u64::from(taken.get())).sum()
    }
}

impl Block {
    /// The body of a group's header.
    pub fn group(&self) -> &GroupHeader {
        view(self.body())
    }

    /// The body of a group's header, to change.
    pub fn group_mut(&mut self) -> &mut GroupHeader {
        view_mut(self.body_mut())
    }

    /// The runs of bits within `bits` of a bitmap that are all `taken`, or all not.
    pub fn bit_runs(&self, bits: Range<u64>, taken: bool) -> impl Iterator<Item = Range<u64>> {
        let mut at = bits.start;
        std::iter::from_fn(move || {
            let start = self.find_bit(at..bits.end, taken);
            at = self.find_bit(start..bits.end, !taken);
            (start < at).then_some(start..at)
        })
    }

    /// Sets or clears `bits` of a bitmap.
    pub fn set_bits(&mut self, bits: Range<u64>, taken: bool) {
        let body = self.body_mut();
        let mut at = bits.start;
        while at < bits.end {
            let count = (8 - at % 8).min(bits.end - at);
            let mask = (0xff_u8 >> (8 - count)) << (at % 8);
            let byte = &mut body[(at / 8) as usize];
            *byte = if taken { *byte | mask } else { *byte & !mask };
            at += count;
        }
    }

    /// The first of `bits` that is `taken`, or the end of the range.
    fn find_bit(&self, bits: Range<u64>, taken: bool) -> u64 {
        let mut at = bits.start;
        while at < bits.end {
            let byte = self.body()[(at / 8) as usize];
            match (if taken { byte } else { !byte }) >> (at % 8) {
                0 => at += 8 - at % 8,
                rest => return bits.end.min(at + u64::from(rest.trailing_zeros())),
            }
        }
        bits.end
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::{Block, BlockAddr, BlockKind, GroupId, VolumeId};

    proptest! {
        #[test]
        fn runs_are_the_bits_that_were_set(changes: Vec<(u8, u8, bool)>) {
            let mut bitmap = Block::new(BlockKind::Bitmap, VolumeId([0; 16]), BlockAddr(1), GroupId(0).into());
            let mut model = [false; 512];
            for (start, count, taken) in changes {
                let (start, end) = (usize::from(start), usize::from(start) + usize::from(count));
                bitmap.set_bits(start as u64..end as u64, taken);
                model[start..end].fill(taken);
            }
            for taken in [false, true] {
                let expected = (3..500).filter(|bit| model[*bit as usize] == taken);
                prop_assert!(bitmap.bit_runs(3..500, taken).flatten().eq(expected));
            }
        }
    }
}
