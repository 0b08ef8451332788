//! `SEEK_DATA` and `SEEK_HOLE` find what another node has just written, punched or only set aside.

use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use super::{Played, Probe, TURNS};

/// Whole blocks are changed, since no file system keeps smaller holes.
const UNIT_BYTES: u64 = 16 << 10;
const UNITS: u64 = 5;

pub fn play(probe: &mut Probe) -> Played {
    let files = probe.open_both()?;
    probe.call(0, "extend", |_| files[0].set_len(UNITS * UNIT_BYTES))?;
    let (mut has_data, mut was_set_aside) = ([false; UNITS as usize], [false; UNITS as usize]);
    for _ in 0..TURNS {
        let ((changer, looker), unit) = (probe.draw_sides(), probe.rng().random_range(0..UNITS));
        let (file, offset) = (&files[changer], unit * UNIT_BYTES);
        let allocate = |mode| fallocate(file, mode | FallocateFlags::KEEP_SIZE, offset, UNIT_BYTES);
        match probe.rng().random_range(0..4) {
            // On tmpfs, where these scripts are tested, setting space aside twice makes it data.
            0 if !std::mem::replace(&mut was_set_aside[unit as usize], true) => {
                probe
                    .call(changer, &format!("set aside at {offset}"), |_| allocate(FallocateFlags::empty()))?
            }
            1 => {
                probe
                    .call(changer, &format!("punch at {offset}"), |_| allocate(FallocateFlags::PUNCH_HOLE))?;
                has_data[unit as usize] = false;
            }
            _ => {
                let write = |_: &_| file.write_all_at(&[1; UNIT_BYTES as usize], offset);
                probe.call(changer, &format!("write at {offset}"), write)?;
                has_data[unit as usize] = true;
            }
        }
        let from = probe.rng().random_range(0..=unit);
        let next =
            |data| (from..UNITS).find(|&unit| has_data[unit as usize] == data).map(|at| at * UNIT_BYTES);
        for (whence, due) in [
            (SeekFrom::Data(from * UNIT_BYTES), next(true).ok_or(Errno::NXIO)),
            (SeekFrom::Hole(from * UNIT_BYTES), Ok(next(false).unwrap_or(UNITS * UNIT_BYTES))),
        ] {
            probe.expect(looker, &format!("seek {whence:?}"), due, |_| seek(&files[looker], whence))?;
        }
    }
    Ok(())
}
