//! The bytes of a file. Everything written is a stretch of one table of noise, so a file of any size
//! is a short list of stretches, and no two writes look alike.

use std::fmt;
use std::ops::Range;
use std::sync::LazyLock;

use crate::dice;

const NOISE_BYTES: usize = 3 << 20;

/// It has no zeros, so a hole is never mistaken for data.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let next = |state: &u64| Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
    std::iter::successors(Some(1), next).map(|state| ((state >> 56) as u8).max(1)).take(NOISE_BYTES).collect()
});

/// Something to write.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Noise {
    pub from: u64,
    pub length: u64,
}

impl Noise {
    pub fn draw(length: u64) -> Self {
        Self { from: dice::between(0..=NOISE_BYTES as u64 - length), length }
    }

    pub fn bytes(self) -> &'static [u8] {
        &NOISE[self.from as usize..][..self.length as usize]
    }
}

/// What is written where, in order and with neighbours joined. All else is zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents(Vec<(u64, Noise)>);

impl Contents {
    pub fn of(offset: u64, noise: Noise) -> Self {
        Self(vec![(offset, noise)])
    }

    pub fn slice(&self, range: &Range<u64>) -> Self {
        Self(self.within(range.clone()).collect())
    }

    /// Makes `range` what it is in `source`.
    pub fn copy(&mut self, range: &Range<u64>, source: &Self) {
        let pieces = self
            .within(0..range.start)
            .chain(source.within(range.clone()))
            .chain(self.within(range.end..u64::MAX));
        let mut joined: Vec<(u64, Noise)> = Vec::with_capacity(self.0.len() + 2);
        for (offset, noise) in pieces {
            match joined.last_mut() {
                Some((at, last)) if (*at + last.length, last.from + last.length) == (offset, noise.from) => {
                    last.length += noise.length
                }
                _ => joined.push((offset, noise)),
            }
        }
        self.0 = joined;
    }

    pub fn is_zero(&self, range: Range<u64>) -> bool {
        self.within(range).next().is_none()
    }

    pub fn has(&self, start: u64, bytes: &[u8]) -> bool {
        let is_zero = |bytes: &[u8]| bytes.iter().fold(0, |bits, byte| bits | byte) == 0;
        let mut checked = 0;
        let agrees = self.within(start..start + bytes.len() as u64).all(|(offset, noise)| {
            let at = (offset - start) as usize;
            let hole = std::mem::replace(&mut checked, at + noise.length as usize)..at;
            is_zero(&bytes[hole]) && bytes[at..].starts_with(noise.bytes())
        });
        agrees && is_zero(&bytes[checked..])
    }

    fn within(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Noise)> {
        let first = self.0.partition_point(|(offset, noise)| offset + noise.length <= range.start);
        self.0[first..].iter().map_while(move |&(offset, noise)| {
            let (start, end) = (offset.max(range.start), range.end.min(offset + noise.length));
            (start < end).then(|| (start, Noise { from: noise.from + (start - offset), length: end - start }))
        })
    }
}

impl fmt::Debug for Noise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "noise {}+{}", self.from, self.length)
    }
}

/// What a read returned. It prints as the stretches of noise that it is made of.
#[derive(Clone)]
pub struct Seen(pub bytes::Bytes);

impl fmt::Debug for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const STRETCHES_MAX: usize = 8;
        let (mut list, mut rest) = (f.debug_list(), &self.0[..]);
        for _ in (0..STRETCHES_MAX).take(rest.len()) {
            let run = rest.iter().take_while(|byte| (**byte == 0) == (rest[0] == 0)).count();
            let start = &rest[..run.min(5)];
            let from =
                (rest[0] != 0).then(|| NOISE.windows(start.len()).position(|it| it == start)).flatten();
            let length =
                from.map_or(run, |from| rest.iter().zip(&NOISE[from..]).take_while(|(a, b)| a == b).count());
            match from {
                Some(from) => list.entry(&Noise { from: from as u64, length: length as u64 }),
                None => {
                    list.entry(&format_args!("{} {length}", if rest[0] == 0 { "zeros" } else { "other" }))
                }
            };
            rest = &rest[length..];
            if rest.is_empty() {
                break;
            }
        }
        list.entries((!rest.is_empty()).then_some(rest.len())).finish()
    }
}
