//! File contents that follow from a key and an offset.
//!
//! Every 8-byte word differs with both, so a block from another file, version or offset is caught.
//! A word costs an add, a shift and an xor, which the compiler vectorises: the farm reads
//! gigabytes a second and all of it is checked.

use crate::random::{GOLDEN_RATIO, mix};

pub const WORD_BYTES: usize = 8;

fn words(key: u64, offset: u64) -> impl FnMut() -> u64 {
    let stride = mix(key, GOLDEN_RATIO) | 1;
    let mut state = key.wrapping_add(stride.wrapping_mul(offset / WORD_BYTES as u64));
    move || {
        state = state.wrapping_add(stride);
        state ^ (state >> 29)
    }
}

/// Fills `bytes` with the contents of `key` from `offset` on. The offset and the length must be whole
/// words.
pub fn fill(key: u64, offset: u64, bytes: &mut [u8]) {
    let mut next = words(key, offset);
    for word in bytes.as_chunks_mut().0 {
        *word = next().to_le_bytes();
    }
}

/// Whether `bytes` are what [`fill`] would give.
pub fn matches(key: u64, offset: u64, bytes: &[u8]) -> bool {
    let mut next = words(key, offset);
    let (whole, rest) = bytes.as_chunks();
    rest.is_empty() && whole.iter().fold(0, |wrong, word| wrong | (u64::from_le_bytes(*word) ^ next())) == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_match_only_their_own_key_and_offset() {
        let mut bytes = [0; 4096];
        fill(7, 8192, &mut bytes);
        assert!(matches(7, 8192, &bytes) && matches(7, 8200, &bytes[8..]));
        assert!(!matches(8, 8192, &bytes) && !matches(7, 4096, &bytes));
        bytes[4095] ^= 1;
        assert!(!matches(7, 8192, &bytes));
    }
}
