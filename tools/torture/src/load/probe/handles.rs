//! A file handle, as an NFS server hands out, opens the same file on every node until that file is deleted, and
//! never another file.

use std::fs::File;
use std::io::{self, Write};

use rand::Rng;
use rustix::fs::{AtFlags, Mode, OFlags, fstatvfs, mkdirat, renameat, unlinkat};
use rustix::io::Errno;

use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::{open_at, read_once, stat_at};
use crate::sys::FileHandle;

/// What the file holds, or `None` if its handle is stale.
fn read(handle: &FileHandle, dir: &File) -> io::Result<Option<Vec<u8>>> {
    match handle.open(dir) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::STALE) => {
            // The kernel says the same of any error in its lookup, a dead mount's included.
            Ok(fstatvfs(dir).map(|_| None)?)
        }
        file => read_once(&file?, 100).map(Some),
    }
}

pub fn play(probe: &mut Probe) -> Played {
    probe.call(0, "mkdir", |dir| mkdirat(dir, "below", Mode::RWXU))?;
    let mut deleted = Vec::new();
    for turn in 0..TURNS as u8 {
        // The other side has never heard of this file when it first meets the handle.
        let (mut path, maker, mut due) = (format!("{FILE}.{turn}"), probe.draw_sides().0, vec![turn]);
        let append = |dir: &File, path: &str, flags| {
            open_at(dir, path, OFlags::WRONLY | OFlags::APPEND | flags)?.write_all(&[turn])
        };
        probe.call(maker, &format!("create {path}"), |dir| append(dir, &path, OFlags::CREATE))?;
        let handle = probe.call(maker, "take its handle", |dir| FileHandle::of(dir, &path))?;
        for step in 0..3 {
            let (changer, looker) = probe.draw_sides();
            probe.expect(looker, "read by the handle", Ok(Some(due.clone())), |dir| read(&handle, dir))?;
            if probe.rng().random() {
                probe.call(changer, "append", |dir| append(dir, &path, OFlags::empty()))?;
                due.push(turn);
            } else {
                let to = format!("{}moved.{turn}.{step}", ["", "below/"][step % 2]);
                probe.call(changer, &format!("rename it to {to}"), |dir| renameat(dir, &path, dir, &to))?;
                path = to;
            }
        }
        let (remover, looker) = probe.draw_sides();
        probe.expect(looker, "read by the handle", Ok(Some(due)), |dir| read(&handle, dir))?;
        if probe.rng().random() {
            probe.call(looker, "stat", |dir| stat_at(dir, &path))?;
        }
        probe.call(remover, "unlink", |dir| unlinkat(dir, &path, AtFlags::empty()))?;
        deleted.push(handle);
        let (side, which) = (probe.draw_sides().0, probe.rng().random_range(0..deleted.len()));
        let what = format!("read by the handle of deleted file {which}");
        probe.expect(side, &what, Ok(None), |dir| read(&deleted[which], dir))?;
    }
    Ok(())
}
