//! A walk through a tree leaves the kernel with names and attributes that nobody has asked for. They hide no change.

use std::fs::File;
use std::io::{self, Write};

use rand::Rng;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, chmodat, mkdirat, mknodat, renameat, unlinkat};
use rustix::io::Errno;

use super::{Played, Probe};
use crate::load::client::OPEN_TO_ALL;
use crate::load::posix::{list, open_at, stat_at};

const TREES: usize = 3;
const FILES_EACH: usize = 6;

pub fn play(probe: &mut Probe) -> Played {
    for tree in (0..TREES).map(|number| format!("tree.{number}")) {
        // A tree that another node has just made would count as contended, and nothing of it would be kept.
        let (walker, other) = probe.draw_sides();
        probe.call(walker, &format!("make {tree}"), |dir| make(dir, &tree))?;
        let (changer, way) =
            ([walker, other, other][probe.rng().random_range(0..3)], probe.rng().random_range(0..4));
        let path = &probe.call(walker, "walk through it", |dir| walk(dir, &tree))?;
        let due = match way {
            0 => {
                probe
                    .call(changer, &format!("unlink {path}"), |dir| unlinkat(dir, path, AtFlags::empty()))?;
                Err(Errno::NOENT)
            }
            1 => {
                probe.call(changer, &format!("move {path} away"), |dir| renameat(dir, path, dir, "moved"))?;
                Err(Errno::NOENT)
            }
            2 => {
                let chmod = |dir: &File| chmodat(dir, path, Mode::from(0o400), AtFlags::empty());
                probe.call(changer, &format!("chmod {path}"), chmod)?;
                Ok((0, 0o400))
            }
            _ => {
                let write = |dir: &File| open_at(dir, path, OFlags::WRONLY)?.write_all(b"longer");
                probe.call(changer, &format!("write to {path}"), write)?;
                Ok((6, 0o600))
            }
        };
        let stat = |dir: &File| stat_at(dir, path).map(|is| (is.st_size, is.st_mode & 0o777));
        probe.expect(walker, "stat it", due, stat)?;
    }
    Ok(())
}

fn make(dir: &File, tree: &str) -> io::Result<()> {
    mkdirat(dir, tree, OPEN_TO_ALL)?;
    for branch in ["one", "other"].map(|name| format!("{tree}/{name}")) {
        mkdirat(dir, &branch, OPEN_TO_ALL)?;
        for number in 0..FILES_EACH {
            mknodat(dir, format!("{branch}/{number}"), FileType::RegularFile, Mode::from(0o600), 0)?;
        }
    }
    Ok(())
}

/// Does what `du` does, and returns the path of the last file.
fn walk(dir: &File, tree: &str) -> io::Result<String> {
    let mut last = String::new();
    for branch in list(dir, tree)? {
        for name in list(dir, &format!("{tree}/{branch}"))? {
            last = format!("{tree}/{branch}/{name}");
            stat_at(dir, &last)?;
        }
    }
    Ok(last)
}
