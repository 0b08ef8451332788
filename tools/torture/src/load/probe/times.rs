//! After any change, both nodes give the same `stat` to the nanosecond. Writing moves the modification time,
//! and reading does not move the access time.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use rand::Rng;
use rustix::fs::{AtFlags, Gid, Mode, Stat, Timespec, Timestamps, fchmod, fchown, fstat, futimens, linkat};

use super::race::Racer;
use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::{read_once, stat_at, times};

/// A modification time that no clock gives any more.
const LONG_AGO: Timespec = Timespec { tv_sec: 1_000_000, tv_nsec: 123_456_789 };
/// An access time so late that not even `relatime` moves it.
const FAR_AHEAD: Timespec = Timespec { tv_sec: 1 << 33, tv_nsec: 987_654_321 };

/// What must be the same on all nodes.
#[derive(Clone, Debug, PartialEq)]
struct Seen {
    mode: u32,
    group: u32,
    links: u64,
    size_bytes: i64,
    accessed: Timespec,
    modified: Timespec,
    changed: Timespec,
}

impl From<Stat> for Seen {
    fn from(stat: Stat) -> Self {
        let time = |tv_sec, nanos| Timespec { tv_sec, tv_nsec: nanos as _ };
        Self {
            mode: stat.st_mode,
            group: stat.st_gid,
            links: stat.st_nlink as _,
            size_bytes: stat.st_size,
            accessed: time(stat.st_atime, stat.st_atime_nsec),
            modified: time(stat.st_mtime, stat.st_mtime_nsec),
            changed: time(stat.st_ctime, stat.st_ctime_nsec),
        }
    }
}

pub fn play(probe: &mut Probe) -> Played {
    let files = probe.open_both()?;
    for turn in 1..=TURNS as u32 {
        let ((changer, looker), way) = (probe.draw_sides(), probe.rng().random_range(0..5));
        let times = Timestamps { last_access: FAR_AHEAD, last_modification: LONG_AGO };
        probe.call(looker, "set the times", |_| futimens(&files[looker], &times))?;
        let file = &files[changer];
        let change = |dir: &File| -> io::Result<()> {
            match way {
                0 => file.write_all_at(b"x", turn.into()),
                1 => file.set_len(1000 + u64::from(turn)),
                2 => Ok(fchmod(file, Mode::from_raw_mode(0o600 | turn))?),
                3 => Ok(fchown(file, None, Some(Gid::from_raw(turn)))?),
                _ => Ok(linkat(dir, FILE, dir, format!("link.{turn}"), AtFlags::empty())?),
            }
        };
        probe.call(changer, ["write", "truncate", "chmod", "chgrp", "link"][way], change)?;
        // Either node may be the first to look.
        let (first, second) = probe.draw_sides();
        let seen = Seen::from(probe.call(first, "fstat", |_| fstat(&files[first]))?);
        let kept = (seen.accessed == FAR_AHEAD, seen.modified == LONG_AGO);
        probe.judge(kept == (true, way >= 2), || format!("{seen:?}"))?;
        probe.call(second, "read", |_| read_once(&files[second], 1))?;
        probe.expect(second, "stat", Ok(seen), |dir| stat_at(dir, FILE).map(Seen::from))?;
    }
    Ok(())
}

/// One side keeps setting the mtime, while three threads of the other ask for it.
pub fn race(probe: &mut Probe) -> Played {
    const VERSIONS: u32 = 4 * TURNS as u32;
    let (files, (setter, looker)) = (probe.open_both()?, probe.draw_sides());
    probe.call(setter, "set the mtime to 1", |_| futimens(&files[setter], &times(1)))?;
    let confirmed = AtomicU32::new(1);
    let raise = |racer: &mut Racer, version| {
        racer.call("futimens", |_| futimens(&files[setter], &times(version)))?;
        confirmed.store(version, SeqCst);
        Ok(())
    };
    let find_wrong = |dir: &File, is_by_name: bool| {
        let oldest = confirmed.load(SeqCst);
        let seen = if is_by_name { stat_at(dir, FILE)? } else { fstat(&files[looker])? }.st_mtime;
        let is_right = (oldest.into()..=i64::from(confirmed.load(SeqCst)) + 1).contains(&seen);
        Ok((!is_right).then(|| format!("an mtime of {seen}, after {oldest} was set")))
    };
    let work = |racer: &mut Racer| match racer.index {
        0 => (2..=VERSIONS).try_for_each(|version| raise(racer, version)),
        index => racer.watch(|| confirmed.load(SeqCst) == VERSIONS, |dir| find_wrong(dir, index == 1)),
    };
    probe.race("raise the mtime, stat, stat, stat", &[setter, looker, looker, looker], work)?;
    probe.expect(looker, "fstat", Ok(VERSIONS.into()), |_| fstat(&files[looker]).map(|is| is.st_mtime))
}
