//! What each observation of a file needs, and which changes spoil that or can bring it about.
//!
//! With these the search sees at once that a write has covered bytes which somebody has yet to read. Without them it
//! would find out at that read, and try every order of the calls in between before it doubted the write.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Outcome;
use super::contents::Noise;
use super::file::{Op, SECTOR};

/// So many bytes tell one write from another.
const PROBE_BYTES: u64 = 8;

/// One thing that must hold when a call takes effect. Calls are named by their indexes.
pub struct Need {
    pub of: usize,
    /// The changes after which it does not hold.
    pub spoilers: Vec<usize>,
    /// Those that can make it hold again.
    pub sources: Vec<usize>,
}

impl Need {
    /// `effect` says whether a change is a source or a spoiler, if it is either.
    fn new(of: usize, ops: &[(&Op, &Outcome)], effect: impl Fn(&Op) -> Option<bool>) -> Self {
        let effects = Vec::from_iter(ops.iter().map(|(op, _)| effect(op)));
        let those =
            |kind| (0..).zip(&effects).filter_map(move |(index, it)| (*it == Some(kind)).then_some(index));
        // A change that was refused may have been made in part.
        let is_whole = |index: &usize| !matches!(ops[*index].1, Outcome::Refused(_));
        Self { of, spoilers: those(false).filter(is_whole).collect(), sources: those(true).collect() }
    }
}

/// The needs of all the calls on one file: bounds on its size, and a few bytes from wherever a change begins or ends.
pub fn of_file(ops: &[(&Op, &Outcome)]) -> Vec<Need> {
    let mut edges =
        Vec::from_iter(ops.iter().flat_map(|(op, _)| replaced(op)).flat_map(|it| [it.start, it.end]));
    edges.sort_unstable();
    edges.dedup();
    let mut needs = Vec::new();
    for (index, (op, _)) in ops.iter().enumerate() {
        let (least, most) = match op {
            Op::SeesSize(sizes) => (*sizes.start(), *sizes.end()),
            Op::SeesBytes { offset, seen, .. } if !seen.0.is_empty() => {
                (offset + seen.0.len() as u64, u64::MAX)
            }
            Op::Store(offset, _) => (offset + 1, u64::MAX),
            _ => (0, u64::MAX),
        };
        needs.push(Need::new(index, ops, |change| reaches(change, least)));
        needs.push(Need::new(index, ops, |change| stays_within(change, most)));
        let (Op::SeesBytes { offset, seen, .. } | Op::SeesMapped(offset, seen)) = op else { continue };
        for stretch in edges.windows(2) {
            let start = stretch[0].max(*offset);
            let end = stretch[1].min(offset + seen.0.len() as u64).min(start + PROBE_BYTES);
            if start < end {
                let probe = &seen.0[(start - offset) as usize..(end - offset) as usize];
                needs.push(Need::new(index, ops, |change| leaves(change, start, probe)));
            }
        }
    }
    needs
}

/// `ops`, with each append at the offset where its bytes were read, if that is clear. `None` if none has moved.
pub fn with_appends_placed(ops: &[&Op]) -> Option<Vec<Op>> {
    let mut places = BTreeMap::<&[u8], BTreeSet<u64>>::new();
    for op in ops {
        if let Op::SeesBytes { offset, seen, .. } | Op::SeesMapped(offset, seen) = op {
            probes(&seen.0)
                .for_each(|(skipped, probe)| _ = places.entry(probe).or_default().insert(offset + skipped));
        }
    }
    let placed = |op: &Op| {
        let Op::Append(None, noise) = op else { return None };
        let found = probes(noise.bytes()).flat_map(|(skipped, probe)| {
            places.get(probe).into_iter().flatten().filter_map(move |at| at.checked_sub(skipped))
        });
        let mut starts = BTreeSet::from_iter(found);
        starts.pop_first().filter(|_| starts.is_empty()).map(|start| Op::Append(Some(start), *noise))
    };
    let has_moved = ops.iter().any(|op| placed(op).is_some());
    has_moved.then(|| ops.iter().map(|op| placed(op).unwrap_or_else(|| Op::clone(op))).collect())
}

/// The first bytes of each sector, with their offsets.
fn probes(bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let sectors = (0..).step_by(SECTOR as usize).zip(bytes.chunks(SECTOR as usize));
    sectors.filter_map(|(offset, sector)| Some((offset, sector.get(..PROBE_BYTES as usize)?)))
}

fn replaced(change: &Op) -> Option<Range<u64>> {
    match change {
        Op::Write(offset, noise) | Op::Store(offset, noise) | Op::Append(Some(offset), noise) => {
            Some(*offset..offset + noise.length)
        }
        Op::Punch(range) => Some(range.clone()),
        Op::Truncate(size) => Some(*size..u64::MAX),
        _ => None,
    }
}

/// Whether `change` leaves `probe` at `offset`. `None` if it leaves what was there.
fn leaves(change: &Op, offset: u64, probe: &[u8]) -> Option<bool> {
    if let Op::Append(None, noise) = change {
        // It may have gone anywhere, and so may begin or end within the probe.
        let (bytes, agree) =
            (noise.bytes(), |one: &[u8], other: &[u8]| one.iter().zip(other).all(|(a, b)| a == b));
        let fits = (0..bytes.len()).any(|skipped| agree(&bytes[skipped..], probe))
            || (0..probe.len()).any(|skipped| agree(bytes, &probe[skipped..]));
        return fits.then_some(true);
    }
    let range = replaced(change).filter(|range| range.contains(&offset))?;
    let has_probe = |noise: &Noise| noise.bytes()[(offset - range.start) as usize..].starts_with(probe);
    match change {
        Op::Write(_, noise) | Op::Append(_, noise) | Op::Store(_, noise) => Some(has_probe(noise)),
        _ => Some(probe.iter().all(|byte| *byte == 0)),
    }
}

fn reaches(change: &Op, least: u64) -> Option<bool> {
    match change {
        Op::Truncate(size) => Some(*size >= least),
        Op::Append(..) => Some(true),
        _ => (extends_to(change)? >= least).then_some(true),
    }
}

fn stays_within(change: &Op, most: u64) -> Option<bool> {
    match change {
        Op::Truncate(size) => Some(*size <= most),
        _ => (extends_to(change)? > most).then_some(false),
    }
}

/// The least size that `change` leaves, if it may extend the file.
fn extends_to(change: &Op) -> Option<u64> {
    match change {
        Op::Write(offset, noise) => Some(offset + noise.length),
        Op::Append(offset, noise) => Some(offset.unwrap_or(0) + noise.length),
        Op::Reserve(size) => Some(*size),
        _ => None,
    }
}
