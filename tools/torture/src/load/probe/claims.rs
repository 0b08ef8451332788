//! A race for a name has one winner, and the others get an error that a local file system could give.

use std::fs::File;

use rand::Rng;
use rustix::fs::{AtFlags, Mode, OFlags, fchmod, fstat, mkdirat, renameat, unlinkat};
use rustix::io::Errno;

use super::{FILE, Played, Probe, TURNS};
use crate::calls::{has_io_uring, rename_by_io_uring};
use crate::load::gate::STRANGER;
use crate::load::posix::{open_at, stat_at};
use crate::sys;

/// Both sides claim the same file or directory by the same rename.
pub fn rename(probe: &mut Probe) -> Played {
    let mut from = FILE.to_owned();
    if probe.rng().random_ratio(1, 3) {
        from = "dir".into();
        probe.call(0, "mkdir", |dir| mkdirat(dir, &from, Mode::RWXU))?;
    }
    for turn in 0..2 * TURNS {
        let (to, by_io_uring) = (format!("taken.{turn}"), probe.rng().random() && has_io_uring());
        let claim = |dir: &File| match by_io_uring {
            true => rename_by_io_uring(dir, from.as_ref(), to.as_ref()),
            false => renameat(dir, &from, dir, &to),
        };
        let what = format!("rename {from} {to}{}", if by_io_uring { " through io_uring" } else { "" });
        let outcomes = probe.race(&what, &[0, 1], |racer| racer.attempt(claim))?;
        let has_one_winner = outcomes.contains(&Ok(())) && outcomes.contains(&Err(Errno::NOENT));
        probe.judge(has_one_winner, || format!("{outcomes:?}"))?;
        from = to;
    }
    let side = probe.rng().random_range(0..2);
    probe.call(side, "stat", |dir| stat_at(dir, &from))?;
    probe.call(1 - side, "stat", |dir| stat_at(dir, &from)).map(drop)
}

/// Two users fight over a private lock file, while one side keeps replacing a file that the other looks for.
pub fn contest(probe: &mut Probe) -> Played {
    const LOCK: &str = "lock";
    probe.call(0, "chmod 777", |dir| fchmod(dir, Mode::from_raw_mode(0o777)))?;
    probe.race("create and unlink as two users; replace; stat", &[0, 1, 0, 1], |racer| {
        let user = STRANGER - racer.index as u32;
        let take = |dir: &File| {
            let file = sys::as_user(user, || open_at(dir, LOCK, OFlags::RDWR | OFlags::CREATE))?;
            std::io::Result::Ok(fstat(file)?.st_uid)
        };
        (0..2 * TURNS).try_for_each(|_| match racer.index {
            0 | 1 => match racer.attempt(take)? {
                owner if owner == Ok(user) || owner == Err(Errno::ACCESS) => {
                    racer.attempt(|dir| unlinkat(dir, LOCK, AtFlags::empty())).map(drop)
                }
                owner => Err(racer.wrong(format!("user {user} opens it, and its owner is {owner:?}"))),
            },
            2 => {
                racer.call("create", |dir| open_at(dir, "new", OFlags::WRONLY | OFlags::CREATE).map(drop))?;
                racer.call("rename", |dir| renameat(dir, "new", dir, FILE))
            }
            _ => (0..4).try_for_each(|_| racer.call("stat", |dir| stat_at(dir, FILE)).map(drop)),
        })
    })?;
    let inode = |dir: &File| stat_at(dir, FILE).map(|stat| stat.st_ino);
    let due = probe.call(0, "stat", inode)?;
    probe.expect(1, "stat", Ok(due), inode)
}
