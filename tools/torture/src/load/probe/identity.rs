//! A file has one inode number on every node and under every name, and a replaced name gives the new file's.

use std::fs::File;
use std::io;

use rustix::fs::{AtFlags, Dir, OFlags, linkat, readlinkat, renameat, symlinkat};

use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::{open_at, stat_at};

const ALIAS: &str = "alias";
const NEXT: &str = "next";

pub fn play(probe: &mut Probe) -> Played {
    let first = probe.call(0, "stat", |dir| stat_at(dir, FILE))?.st_ino;
    agree(probe, 1, FILE, first)?;
    probe.call(1, "link", |dir| linkat(dir, FILE, dir, ALIAS, AtFlags::empty()))?;
    for turn in 0..TURNS {
        let (maker, looker) = probe.draw_sides();
        let target = (turn % 2 == 1).then(|| format!("target.{turn}"));
        probe.call(maker, "make the next", |dir| match &target {
            Some(target) => Ok(symlinkat(target, dir, NEXT)?),
            None => open_at(dir, NEXT, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL).map(drop),
        })?;
        let number = probe.call(maker, "stat it", |dir| stat_at(dir, NEXT))?.st_ino;
        probe.call(maker, "rename it over the file", |dir| renameat(dir, NEXT, dir, FILE))?;
        agree(probe, looker, FILE, number)?;
        agree(probe, looker, ALIAS, first)?;
        if let Some(target) = target {
            let read = |dir: &File| readlinkat(dir, FILE, []).map(|read| read.to_string_lossy().into_owned());
            probe.expect(looker, "readlink", Ok(target), read)?;
        }
    }
    Ok(())
}

fn agree(probe: &mut Probe, side: usize, name: &str, number: u64) -> Played {
    probe.expect(side, &format!("stat {name}"), Ok(number), |dir| stat_at(dir, name).map(|is| is.st_ino))?;
    probe.expect(side, &format!("list {name}"), Ok(vec![number]), |dir| listed(dir, name))
}

/// The numbers that a listing gives for `name`.
fn listed(dir: &File, name: &str) -> io::Result<Vec<u64>> {
    let entries = Dir::read_from(dir)?.collect::<Result<Vec<_>, _>>()?;
    let named = entries.iter().filter(|entry| entry.file_name().to_bytes() == name.as_bytes());
    Ok(named.map(|entry| entry.ino()).collect())
}
