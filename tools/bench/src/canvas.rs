//! A file whose tiles are overwritten in place while others read them.
//!
//! A tile has one writer at a time. Each byte that a read returns must be that of a version which has been started, and is
//! no older than the last whose `write` had returned when the read began. So a read that overlaps a write may be a mix, as
//! it is on ext4. If that version's writer has died before its close, the tile may have fallen back to the last closed one.

use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use rustix::fs::{OFlags, SeekFrom};

use crate::call::Call;
use crate::client::{Client, Outcome};
use crate::content;
use crate::ledger::Version;
use crate::node::Incarnation;
use crate::random::mix;

pub const TILE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
struct Tile {
    started: Version,
    written: Version,
    closed: Version,
    writer: Incarnation,
    is_busy: bool,
}

pub struct Canvas {
    path: String,
    key: u64,
    tiles: Vec<Mutex<Tile>>,
}

impl Canvas {
    pub fn new(path: String, key: u64, tiles: usize) -> Canvas {
        let tile = Tile { started: 0, written: 0, closed: 0, writer: Incarnation::NONE, is_busy: false };
        Canvas { path, key, tiles: (0..tiles).map(|_| tile.into()).collect() }
    }

    pub fn create(&self, client: &mut Client) -> Outcome {
        let file = client.create(&self.path)?;
        (0..self.tiles.len()).try_for_each(|tile| self.write(client, &file, tile, 0))?;
        client.close(Call::CloseLarge, &self.path, file)
    }

    pub fn open(&self, client: &mut Client) -> Outcome<OwnedFd> {
        client.open(&self.path, OFlags::RDONLY)?.ok_or_else(|| client.missing(&self.path))
    }

    fn write(&self, client: &mut Client, file: &OwnedFd, tile: usize, version: Version) -> Outcome {
        let offset = (tile * TILE_BYTES) as u64;
        rustix::fs::seek(file, SeekFrom::Start(offset)).expect("this asks no file system");
        content::fill(mix(self.key, version.into()), offset, client.buffer(TILE_BYTES));
        client.write(&self.path, file, TILE_BYTES)
    }

    /// Overwrites a tile with its next version, unless somebody else is doing so.
    pub fn paint(&self, client: &mut Client, index: usize) -> Outcome {
        let tile = &self.tiles[index];
        if std::mem::replace(&mut tile.lock().is_busy, true) {
            return Ok(());
        }
        let mut paint = || {
            let file = client.open(&self.path, OFlags::WRONLY)?.ok_or_else(|| client.missing(&self.path))?;
            let version = tile.lock().started + 1;
            tile.lock().started = version;
            self.write(client, &file, index, version)?;
            let mut state = tile.lock();
            (state.written, state.writer) = (version, client.me());
            drop(state);
            client.close(Call::CloseWritten, &self.path, file).map(|()| tile.lock().closed = version)
        };
        let outcome = paint();
        tile.lock().is_busy = false;
        outcome
    }

    /// Reads and checks `length` bytes, which lie within one tile.
    pub fn read(&self, client: &mut Client, file: &OwnedFd, offset: u64, length: usize) -> Outcome {
        let tile = &self.tiles[offset as usize / TILE_BYTES];
        let before = *tile.lock();
        let bytes = client.read(&self.path, file, offset, length)?;
        let started = tile.lock().started;
        let shows = |floor| bytes.len() == length && is_mix_of(self.key, floor..=started, offset, bytes);
        if shows(before.written) {
            return Ok(());
        }
        let (is_closed_version, version) = (shows(before.closed), before.written);
        let what = format_args!("does not show version {version} in the {length} bytes at {offset}");
        match is_closed_version {
            true => client.lacks(before.writer, &self.path, what),
            false => Err(client.wrong(&self.path, what)),
        }
    }

    /// Reads every tile that the run changed, each on another node than its last writer's.
    pub fn audit(&self, client: &mut Client) {
        for (index, tile) in self.tiles.iter().enumerate() {
            let Tile { written, writer, .. } = *tile.lock();
            if written > 0
                && client.move_past(writer).is_ok()
                && let Ok(file) = self.open(client)
            {
                let _counted = self.read(client, &file, (index * TILE_BYTES) as u64, TILE_BYTES);
            }
        }
    }
}

/// Whether each of `bytes` is that of one of these `versions`.
fn is_mix_of(key: u64, versions: RangeInclusive<Version>, offset: u64, bytes: &[u8]) -> bool {
    let keys = versions.map(|version| mix(key, version.into()));
    if keys.clone().any(|key| content::matches(key, offset, bytes)) {
        return true;
    }
    let (mut is_explained, mut expected) = (vec![false; bytes.len()], vec![0; bytes.len()]);
    for key in keys {
        content::fill(key, offset, &mut expected);
        is_explained.iter_mut().zip(bytes.iter().zip(&expected)).for_each(|(it, (a, b))| *it |= a == b);
    }
    !is_explained.contains(&false)
}
