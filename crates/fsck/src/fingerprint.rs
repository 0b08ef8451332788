//! Whether claims cover exactly the blocks that are taken, told from a few megabytes of sums.
//!
//! The volume is cut into *cells*. An extent from `a` to `b` adds `H(b) - H(a)` to its cell's sum, so extents that
//! adjoin add up to the same as one that spans them. Once the taken blocks are subtracted, a cell that is covered
//! exactly has the sum zero. Any other has it with a chance of one in 2^61, since `H` has a fresh key in each run.
//!
//! The sums are taken modulo a prime, so that one can divide: a file with `n` links counts `1/n` for each name that is
//! met, and no list of such files is needed.

use std::hash::{BuildHasher, RandomState};
use std::ops::{Add, AddAssign, Mul, Neg};

use allmend_format::{BlockAddr, Extent, Superblock};

use crate::claims::union;

const PRIME: u64 = (1 << 61) - 1;

/// There are at most 2 to this power of cells. Their sums then take 8 MiB.
const CELLS_BITS: u32 = 20;

/// A cell has at least 2 to this power of blocks.
const CELL_BITS_MIN: u32 = 3;

/// A number modulo [`PRIME`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Residue(u64);

impl Residue {
    pub const ONE: Self = Self(1);

    pub fn new(number: u64) -> Self {
        Self(number % PRIME)
    }

    /// What `parts` of add up to one.
    pub fn share(parts: u32) -> Self {
        if parts == 1 {
            return Self::ONE;
        }
        // By Fermat's little theorem.
        let (base, bits) = (Self::new(parts.into()), (0..61).rev().map(|bit| (PRIME - 2) >> bit & 1 == 1));
        bits.fold(Self::ONE, |power, is_set| if is_set { power * power * base } else { power * power })
    }

    /// Its value, which is the true sum if all shares have added up.
    pub fn get(self) -> u64 {
        self.0
    }
}

impl Add for Residue {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::new(self.0 + other.0)
    }
}

impl AddAssign for Residue {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for Residue {
    type Output = Self;

    fn neg(self) -> Self {
        Self::new(PRIME - self.0)
    }
}

impl Mul for Residue {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self((u128::from(self.0) * u128::from(other.0) % u128::from(PRIME)) as u64)
    }
}

/// The volume's cells, and which of them are *suspect*: those need every claim on them to be remembered.
pub(crate) struct Cells {
    cell_bits: u32,
    is_suspect: Vec<bool>,
    key: RandomState,
}

/// The sum of each cell that is not suspect.
#[derive(Clone, Default)]
pub(crate) struct Sums(Vec<Residue>);

impl Cells {
    /// None is suspect yet.
    pub fn of(superblock: &Superblock) -> Self {
        let end = superblock.all_groups().last().map_or(0, |group| superblock.group_space(group).end().0);
        let cell_bits = (u64::BITS - end.leading_zeros()).saturating_sub(CELLS_BITS).max(CELL_BITS_MIN);
        Self { cell_bits, is_suspect: vec![false; (end >> cell_bits) as usize + 1], key: RandomState::new() }
    }

    /// One cell that is suspect, and holds any volume.
    pub fn all_suspect() -> Self {
        Self { cell_bits: 63, is_suspect: vec![true], key: RandomState::new() }
    }

    /// Adds `weight` times `extent`, which lies in a group. Says whether it keeps clear of the suspect cells.
    pub fn add(&self, sums: &mut Sums, extent: Extent, weight: Residue) -> bool {
        sums.0.resize(self.is_suspect.len(), Residue::default());
        let hash = |addr: BlockAddr| Residue::new(self.key.hash_one(addr));
        let mut is_clear = true;
        for cell in self.under(extent) {
            if self.is_suspect[cell] {
                is_clear = false;
            } else {
                let part = extent.intersect(self.blocks_of(cell));
                sums.0[cell] += weight * (hash(part.end()) + -hash(part.start));
            }
        }
        is_clear
    }

    /// Suspects the cells whose sums are not zero, and those under `doubtful`. Says whether any is new.
    pub fn suspect(&mut self, sums: &Sums, doubtful: &[Extent]) -> bool {
        let uneven = (0..sums.0.len()).filter(|cell| sums.0[*cell] != Residue::default());
        let doubtful: Vec<_> = doubtful.iter().map(|extent| self.under(*extent)).collect();
        let mut is_new = false;
        for cell in uneven.chain(doubtful.into_iter().flatten()) {
            is_new |= !std::mem::replace(&mut self.is_suspect[cell], true);
        }
        is_new
    }

    /// The [`union`] of the suspect cells.
    pub fn suspects(&self) -> Vec<Extent> {
        let cells = (0..self.is_suspect.len()).filter(|cell| self.is_suspect[*cell]);
        union(cells.map(|cell| self.blocks_of(cell)))
    }

    fn under(&self, extent: Extent) -> std::ops::Range<usize> {
        (extent.start.0 >> self.cell_bits) as usize..extent.end().0.div_ceil(1 << self.cell_bits) as usize
    }

    fn blocks_of(&self, cell: usize) -> Extent {
        Extent { start: BlockAddr((cell as u64) << self.cell_bits), blocks: 1 << self.cell_bits }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn suspects_after(claims: &[(u64, u64, Residue)], taken: (u64, u64)) -> Vec<(u64, u64)> {
        let mut cells = Cells { cell_bits: 3, is_suspect: vec![false; 8], key: RandomState::new() };
        let mut sums = Sums::default();
        for (start, end, weight) in claims.iter().copied().chain([(taken.0, taken.1, -Residue::ONE)]) {
            cells.add(&mut sums, Extent::between(BlockAddr(start), BlockAddr(end)), weight);
        }
        cells.suspect(&sums, &[]);
        cells.suspects().iter().map(|extent| (extent.start.0, extent.end().0)).collect()
    }

    #[test]
    fn only_the_cells_of_a_gap_or_an_overlap_are_suspect() {
        let one = Residue::ONE;
        assert_eq!(suspects_after(&[(20, 50, one), (3, 20, one)], (3, 50)), []);
        assert_eq!(suspects_after(&[(21, 50, one), (3, 20, one)], (3, 50)), [(16, 24)]);
        assert_eq!(suspects_after(&[(10, 50, one), (3, 30, one)], (3, 50)), [(8, 32)]);
    }

    #[test]
    fn a_file_counts_once_only_if_it_has_as_many_names_as_links() {
        let name = (9, 12, Residue::share(3));
        assert_eq!(suspects_after(&[name; 3], (9, 12)), []);
        assert_eq!(suspects_after(&[name; 2], (9, 12)), [(8, 16)]);
        assert_eq!(suspects_after(&[name; 4], (9, 12)), [(8, 16)]);
    }
}
