//! File contents that say who wrote them. Each word holds its write's stamp and a hash of that stamp, its
//! file and its place, so a stale, misplaced or foreign word is known by itself.

use crate::history::{MIXED, NOTHING, Stamp};

/// The size of a word, of which every length and offset is a multiple.
pub const WORD_BYTES: usize = 8;

/// The kinds of file that hold patterns. Each hashes its words differently.
#[derive(Clone, Copy)]
pub enum Family {
    Overwritten = 1,
    Grown = 2,
    Stamped = 3,
    Frame = 4,
    Filler = 5,
    Note = 6,
    Duet = 7,
}

/// Tells one file's words from another's.
#[derive(Clone, Copy)]
pub struct Pattern(u64);

impl Pattern {
    /// The pattern of the file at `index` in its family. Files that their stamps tell apart share index 0.
    pub const fn new(family: Family, index: u32) -> Self {
        Self((family as u64) << 32 | index as u64)
    }

    fn word(self, stamp: Stamp, index: usize) -> u64 {
        let place = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ (u64::from(stamp) << 32 | index as u64);
        let hash = (place ^ place >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32;
        u64::from(stamp) << 32 | hash
    }

    /// The bytes of one write.
    pub fn fill(self, stamp: Stamp, len_bytes: usize) -> Vec<u8> {
        (0..len_bytes / WORD_BYTES).flat_map(|index| self.word(stamp, index).to_le_bytes()).collect()
    }

    /// Who wrote `bytes`: one stamp, [`NOTHING`] for zeros, or [`MIXED`]. Fails on a word that nobody wrote here.
    pub fn author(self, bytes: &[u8]) -> Result<Stamp, String> {
        let (words, rest) = bytes.as_chunks::<WORD_BYTES>();
        if !rest.is_empty() {
            return Err(format!("a length of {} bytes, which no write left", bytes.len()));
        }
        let mut author = None;
        for (index, word) in words.iter().enumerate() {
            let (stamp, word) = (stamp_of(word), u64::from_le_bytes(*word));
            if word != 0 && word != self.word(stamp, index) {
                return Err(format!("{word:#018x} at byte {}, which nobody wrote there", index * WORD_BYTES));
            }
            author = Some(if author.is_none_or(|author| author == stamp) { stamp } else { MIXED });
        }
        Ok(author.unwrap_or(NOTHING))
    }

    /// Checks that `bytes` are the first `len_bytes` that `stamp` wrote.
    pub fn verify(self, bytes: &[u8], stamp: Stamp, len_bytes: usize) -> Result<(), String> {
        if bytes.len() != len_bytes {
            return Err(format!("{} bytes of write {stamp}, not {len_bytes}", bytes.len()));
        }
        match self.author(bytes)? {
            author if author == stamp || bytes.is_empty() => Ok(()),
            NOTHING => Err(format!("{len_bytes} zeros in place of write {stamp}")),
            MIXED => Err(format!("zeros or older bytes among the {len_bytes} of write {stamp}")),
            other => Err(format!("write {other} in place of write {stamp}")),
        }
    }
}

/// The stamp in a word.
pub fn stamp_of(word: &[u8; WORD_BYTES]) -> Stamp {
    (u64::from_le_bytes(*word) >> 32) as Stamp
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn foreign_shifted_and_half_written_bytes_are_told_apart() {
        let mut bytes = Pattern(1).fill(7, 64);
        assert_eq!(Pattern(1).author(&bytes), Ok(7));
        assert!(Pattern(2).author(&bytes).is_err());
        assert!(Pattern(1).author(&bytes[8..]).is_err());
        bytes[32..].fill(0);
        assert_eq!(Pattern(1).author(&bytes), Ok(MIXED));
        assert_eq!(Pattern(1).author(&bytes[32..]), Ok(NOTHING));
        assert!(Pattern(1).verify(&bytes, 7, 64).is_err());
    }
}
