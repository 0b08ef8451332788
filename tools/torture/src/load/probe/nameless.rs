//! A file that has lost its last name can still be written, cut and read by every node that has it open.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags, fstat, renameat, unlinkat};

use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::{open_at, read_once, stat_at};

const LIMIT_BYTES: usize = 40_000;
const SUCCESSOR: &str = "successor";

pub fn play(probe: &mut Probe) -> Played {
    let (files, (remover, _), is_replaced) = (probe.open_both()?, probe.draw_sides(), probe.rng().random());
    if is_replaced {
        let create = |dir: &File| open_at(dir, SUCCESSOR, OFlags::WRONLY | OFlags::CREATE).map(drop);
        probe.call(remover, "make a successor", create)?;
        probe.call(remover, "rename it over the file", |dir| renameat(dir, SUCCESSOR, dir, FILE))?;
    } else {
        probe.call(remover, "unlink", |dir| unlinkat(dir, FILE, AtFlags::empty()))?;
    }
    let mut due = Vec::new();
    for turn in 1..=TURNS as u8 {
        let ((changer, looker), rng) = (probe.draw_sides(), probe.rng());
        let (start, end) =
            (rng.random_range(0..LIMIT_BYTES / 2), rng.random_range(LIMIT_BYTES / 2..LIMIT_BYTES));
        if rng.random_ratio(1, 4) {
            probe.call(changer, &format!("truncate to {start}"), |_| files[changer].set_len(start as u64))?;
            due.resize(start, 0);
        } else {
            due.resize(due.len().max(end), 0);
            due[start..end].fill(turn);
            let write = |_: &_| files[changer].write_all_at(&due[start..end], start as u64);
            probe.call(changer, &format!("write {start}..{end}"), write)?;
        }
        let read = |_: &_| read_once(&files[looker], LIMIT_BYTES).map(|got| (got.len(), got == due));
        probe.expect(looker, "read and compare", Ok((due.len(), true)), read)?;
        probe.expect(looker, "count its links", Ok(0), |_| fstat(&files[looker]).map(|is| is.st_nlink))?;
        if is_replaced {
            probe
                .expect(looker, "stat the successor", Ok(0), |dir| stat_at(dir, FILE).map(|is| is.st_size))?;
        }
    }
    Ok(())
}
