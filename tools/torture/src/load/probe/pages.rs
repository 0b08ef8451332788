//! A store to a shared mapping is a write like any other, through either of a file's two names.
//!
//! Side 0 allows writable mappings. Side 1 may not, and then only loads from its own.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{AtFlags, OFlags, linkat};

use super::{FILE, Played, Probe, TURNS};
use crate::history::Chore;
use crate::load::mapping::Mapping;
use crate::load::posix::{open_at, read_once};

const NAMES: [&str; 2] = [FILE, "link"];
/// Each racer owns every third of these bytes.
const CONTESTED_BYTES: usize = 60;

/// The file, open for writing and mapped, on one side and by one name.
struct Hold {
    side: usize,
    file: File,
    mapping: Mapping,
    /// What its syncs are recorded as.
    sync: Chore,
}

impl Probe<'_> {
    /// Writes the whole file, so that no store needs space, and gives it its second name.
    fn fill_and_link(&mut self) -> Played {
        let len_bytes = [CONTESTED_BYTES, 10_000][self.rng().random_range(0..2)];
        let file = self.call(0, "open", |dir| open_at(dir, FILE, OFlags::WRONLY))?;
        self.call(0, "write zeros", |_| file.write_all_at(&vec![0; len_bytes], 0))?;
        self.call(0, "link", |dir| linkat(dir, NAMES[0], dir, NAMES[1], AtFlags::empty()))
    }

    pub(super) fn map(&mut self, side: usize, file: &File) -> Played<Mapping> {
        let mapper = self.mapper.expect("a repertoire that maps files has a mapper");
        Ok(self.sides[side].0.chore(Chore::Map, || mapper.map(file))?)
    }

    /// A `SIGBUS` gives no bytes. That is a wrong answer, unless a crash has shortened the file or ended the mount.
    pub(super) fn load(&mut self, side: usize, mapping: &Mapping, len_bytes: usize) -> Played<Vec<u8>> {
        let client = &mut self.sides[side].0;
        self.story.push(format!("node{}: load {len_bytes} bytes", client.node));
        let unless_bus_error = |error: io::Error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Ok(Vec::new()),
            _ => Err(error),
        };
        Ok(client.chore(Chore::Map, || mapping.load(len_bytes).or_else(unless_bus_error))?)
    }

    fn hold(&mut self, side: usize) -> Played<Hold> {
        let name = NAMES[self.rng().random_range(0..2)];
        let sync = self.sides[1 - side].0.sync_beside();
        let file =
            self.call(side, &format!("open and map {name}"), |dir| open_at(dir, name, OFlags::RDWR))?;
        let reader = match self.sides[side].0.takes_stores {
            true => None,
            false => Some(self.call(side, "open to read", |dir| open_at(dir, name, OFlags::RDONLY))?),
        };
        Ok(Hold { side, mapping: self.map(side, reader.as_ref().unwrap_or(&file))?, file, sync })
    }
}

/// A mapper, a writer, and a third who is either or only reads, each fill in their own bytes of one page.
pub fn share(probe: &mut Probe) -> Played {
    const READS: u8 = 0;
    const WRITES: u8 = 1;
    const STORES: u8 = 2;
    probe.fill_and_link()?;
    let sides = [0, probe.rng().random_range(0..2), 1];
    let most = if probe.sides[1].0.takes_stores { STORES } else { WRITES };
    let roles = [STORES, WRITES, probe.rng().random_range(READS..=most)];
    let holds = [probe.hold(sides[0])?, probe.hold(sides[1])?, probe.hold(sides[2])?];
    probe.race(&format!("each sets its bytes to its role, of {roles:?}"), &sides, |racer| {
        let (Hold { file, mapping, sync, .. }, role) = (&holds[racer.index], roles[racer.index]);
        for offset in (racer.index..CONTESTED_BYTES).step_by(3) {
            let syncs = racer.client.rng.random_ratio(1, 4);
            match role {
                READS => drop(racer.call("read", |dir| read_once(&open_at(dir, FILE, OFlags::RDONLY)?, 1))?),
                WRITES => racer.call("write", |_| file.write_all_at(&[role], offset as u64))?,
                _ if syncs => racer.client.chore(*sync, || mapping.store(offset, &[role]))?,
                _ => racer.client.chore(Chore::Map, || mapping.store_unsynced(offset, &[role]))?,
            }
        }
        Ok(())
    })?;
    drop(holds);
    let read = |dir: &File| read_once(&open_at(dir, FILE, OFlags::RDONLY)?, CONTESTED_BYTES);
    (0..2).try_for_each(|side| probe.expect(side, "read", Ok(roles.repeat(CONTESTED_BYTES / 3)), read))
}

/// One of three holders stores, and another looks.
pub fn take_turns(probe: &mut Probe) -> Played {
    probe.fill_and_link()?;
    let holds = [probe.hold(0)?, probe.hold(0)?, probe.hold(1)?];
    let storers = 2 + usize::from(probe.sides[1].0.takes_stores);
    for turn in 1..=2 * TURNS as u8 {
        let rng = probe.rng();
        let (storer, way) = (rng.random_range(0..storers), rng.random_range(0..3));
        let (storer, looker) = (&holds[storer], &holds[(storer + rng.random_range(1..3)) % 3]);
        let client = &mut probe.sides[storer.side].0;
        probe.story.push(format!("node{}: store {turn}", client.node));
        client.chore(Chore::Map, || storer.mapping.store_unsynced(0, &[turn]))?;
        let seen = match way {
            0 => probe.load(looker.side, &looker.mapping, 1)?,
            1 => probe.call(looker.side, "read", |_| read_once(&looker.file, 1))?,
            _ => probe.call(looker.side, "open and read", |dir| {
                read_once(&open_at(dir, FILE, OFlags::RDONLY)?, 1)
            })?,
        };
        probe.judge(seen == [turn], || format!("{seen:?}"))?;
    }
    Ok(())
}
