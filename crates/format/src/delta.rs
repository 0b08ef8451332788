//! The difference between two images of a block, as a list of byte ranges.
//!
//! Each range is its offset (2 bytes), its length (2 bytes) and its new contents. Ranges are at least a
//! word apart, which pays for their headers: no delta is longer than [`DELTA_BYTES_MAX`].

use crate::BLOCK_BYTES;

const WORD_BYTES: usize = 8;
const WORDS: usize = BLOCK_BYTES / WORD_BYTES;
/// Most of a block is unchanged, and is skipped this many words at a time.
const STRIDE_WORDS: usize = 8;

/// The longest delta: one range over the whole block.
pub const DELTA_BYTES_MAX: usize = 4 + BLOCK_BYTES;

type Image = [u8; BLOCK_BYTES];

/// Appends to `delta` what turns `old` into `new`.
pub(crate) fn encode(old: &Image, new: &Image, delta: &mut Vec<u8>) {
    let (old_words, new_words) = (old.as_chunks::<WORD_BYTES>().0, new.as_chunks::<WORD_BYTES>().0);
    let change = |word: usize| u64::from_le_bytes(old_words[word]) ^ u64::from_le_bytes(new_words[word]);
    let mut word = 0;
    while word < WORDS {
        let stride = word..word + STRIDE_WORDS;
        if word % STRIDE_WORDS == 0 && old_words[stride.clone()] == new_words[stride] {
            word += STRIDE_WORDS;
        } else if change(word) == 0 {
            word += 1;
        } else {
            let start = word * WORD_BYTES + change(word).trailing_zeros() as usize / 8;
            word = (word..WORDS).find(|word| change(*word) == 0).unwrap_or(WORDS);
            let end = word * WORD_BYTES - change(word - 1).leading_zeros() as usize / 8;
            delta.extend_from_slice(&(start as u16).to_le_bytes());
            delta.extend_from_slice(&((end - start) as u16).to_le_bytes());
            delta.extend_from_slice(&new[start..end]);
        }
    }
}

/// A delta whose ranges are known to lie within a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delta<'a>(&'a [u8]);

impl<'a> Delta<'a> {
    pub(crate) fn verify(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        while !rest.is_empty() {
            next_range(&mut rest)?;
        }
        Some(Self(bytes))
    }

    /// Turns the old image into the new.
    pub fn apply(self, image: &mut Image) {
        let mut rest = self.0;
        while let Some((offset, contents)) = next_range(&mut rest) {
            image[offset..][..contents.len()].copy_from_slice(contents);
        }
    }
}

fn next_range<'a>(rest: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let &[a, b, c, d] = rest.split_off(..4)? else { return None };
    let (offset, length) = (usize::from(u16::from_le_bytes([a, b])), usize::from(u16::from_le_bytes([c, d])));
    Some((offset, rest.split_off(..length)?)).filter(|_| offset + length <= BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_delta_rebuilds_the_new_image(edits in vec((0..BLOCK_BYTES, 1..40usize, any::<u8>()), 0..600)) {
            let old: Image = std::array::from_fn(|index| (index % 3) as u8);
            let mut new = old;
            for (start, length, byte) in edits {
                new[start..(start + length).min(BLOCK_BYTES)].fill(byte);
            }
            let mut delta = Vec::new();
            encode(&old, &new, &mut delta);
            prop_assert!(delta.len() <= DELTA_BYTES_MAX);
            let mut rebuilt = old;
            Delta::verify(&delta).unwrap().apply(&mut rebuilt);
            prop_assert_eq!(rebuilt, new);
        }
    }

    #[test]
    fn a_range_past_the_end_is_refused() {
        assert!(Delta::verify(&[0xff, 0x0f, 1, 0, 7]).is_some());
        assert!(Delta::verify(&[0xff, 0x0f, 2, 0, 7, 7]).is_none());
    }
}
