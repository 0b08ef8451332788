//! A reader that goes through a large file in order sees what has changed ahead of it, though the file system may
//! have read that part already.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{FallocateFlags, OFlags, fallocate};

use super::{FILE, Played, Probe};
use crate::load::posix::open_at;

const FILE_BYTES: usize = 3 << 20;
const READ_BYTES_LIMIT: usize = 256 << 10;
const CHANGE_BYTES_LIMIT: usize = 600 << 10;
const SECTOR_BYTES: usize = 512;

/// Gives each sector of `range` a byte that depends on its place and on `turn`, and is never zero.
fn paint(due: &mut Vec<u8>, range: Range<usize>, turn: usize) {
    due.resize(due.len().max(range.end), 0);
    for (index, sector) in due[range].chunks_mut(SECTOR_BYTES).enumerate() {
        sector.fill(1 + ((index + 37 * turn) % 251) as u8);
    }
}

/// Writes, punches or cuts the file somewhere not far from `reached`, and does the same to `due`.
fn change(probe: &mut Probe, files: &[File; 2], due: &mut Vec<u8>, reached: usize, turn: usize) -> Played {
    let (side, rng) = (probe.draw_sides().0, probe.rng());
    let start = (reached + rng.random_range(0..2 * CHANGE_BYTES_LIMIT)).min(due.len());
    let limit = [100, 20_000, CHANGE_BYTES_LIMIT][rng.random_range(0..3)];
    let (file, end) = (&files[side], start + rng.random_range(1..limit));
    match rng.random_range(0..6) {
        0 => {
            let (mode, bytes) =
                (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, (end - start) as u64);
            probe.call(side, &format!("punch {start}..{end}"), |_| {
                fallocate(file, mode, start as u64, bytes)
            })?;
            let end = end.min(due.len());
            due[start..end].fill(0);
        }
        1 => {
            for size in [start, due.len()] {
                probe.call(side, &format!("truncate to {size}"), |_| file.set_len(size as u64))?;
                due.resize(size, 0);
            }
        }
        _ => {
            paint(due, start..end, turn);
            let write = |_: &_| file.write_all_at(&due[start..end], start as u64);
            probe.call(side, &format!("write {start}..{end}"), write)?;
        }
    }
    if probe.rng().random_ratio(1, 3) {
        probe.call(side, "fdatasync", |_| file.sync_data())?;
    }
    Ok(())
}

/// Reads `range` with one call. Returns how many bytes came, and the offset of the first that is not as `due`.
fn compare(file: &File, range: Range<usize>, due: &[u8]) -> io::Result<(usize, Option<usize>)> {
    let mut bytes = vec![0; range.len()];
    let got = file.read_at(&mut bytes, range.start as u64)?;
    let (bytes, due) = (&bytes[..got], &due[range.start..]);
    let first_wrong = || range.start + bytes.iter().zip(due).take_while(|(got, due)| got == due).count();
    Ok((got, (!due.starts_with(bytes)).then(first_wrong)))
}

pub fn play(probe: &mut Probe) -> Played {
    let (files, (writer, reader), mut due) = (probe.open_both()?, probe.draw_sides(), Vec::new());
    paint(&mut due, 0..FILE_BYTES, 0);
    probe.call(writer, "write it all", |_| files[writer].write_all_at(&due, 0))?;
    let access = [OFlags::RDONLY, OFlags::RDWR][probe.rng().random_range(0..2)];
    let input = probe.call(reader, &format!("open {access:?}"), |dir| open_at(dir, FILE, access))?;
    let (mut reached, read_bytes) = (0, probe.rng().random_range(READ_BYTES_LIMIT / 4..READ_BYTES_LIMIT));
    for turn in 1..=FILE_BYTES / read_bytes + 1 {
        if probe.rng().random_ratio(1, 4) {
            change(probe, &files, &mut due, reached, turn)?;
        }
        let (range, bytes) = (reached..reached + read_bytes, read_bytes.min(due.len() - reached));
        let what = format!("read {range:?} and compare");
        probe.expect(reader, &what, Ok((bytes, None)), |_| compare(&input, range, &due))?;
        reached += bytes;
    }
    Ok(())
}
