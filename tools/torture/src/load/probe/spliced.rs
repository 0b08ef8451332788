//! `sendfile` gives what another node has just written, and after an `fstat` also what it has appended.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;

use rand::Rng;
use rustix::fs::{MemfdFlags, OFlags, fstat, memfd_create, sendfile};

use super::{FILE, Played, Probe, TURNS};
use crate::load::posix::open_at;

const STEP_BYTES: usize = 10_000;

pub fn play(probe: &mut Probe) -> Played {
    let writers = probe.open_both()?;
    let mut open = |side| probe.call(side, "open to read", |dir| open_at(dir, FILE, OFlags::RDONLY));
    let (readers, mut due) = ([open(0)?, open(1)?], Vec::new());
    let mut known_bytes = [0; 2];
    for turn in 1..=2 * TURNS as u8 {
        let ((writer, reader), rng) = (probe.draw_sides(), probe.rng());
        let start = rng.random_range(0..=due.len());
        let end = start + rng.random_range(1..STEP_BYTES);
        due.resize(due.len().max(end), 0);
        due[start..end].fill(turn);
        let write = |_: &_| writers[writer].write_all_at(&due[start..end], start as u64);
        probe.call(writer, &format!("write {start}..{end}"), write)?;
        if std::mem::replace(&mut known_bytes[reader], due.len()) != due.len() {
            probe.call(reader, "fstat", |_| fstat(&readers[reader]))?;
        }
        let send = |_: &_| send(&readers[reader]).map(|got| (got.len(), got == due));
        probe.expect(reader, "sendfile and compare", Ok((due.len(), true)), send)?;
    }
    Ok(())
}

fn send(file: &File) -> io::Result<Vec<u8>> {
    let (mut sink, mut offset, mut bytes) =
        (File::from(memfd_create("sink", MemfdFlags::CLOEXEC)?), 0, Vec::new());
    while sendfile(&sink, file, Some(&mut offset), 1 << 20)? > 0 {}
    sink.rewind()?;
    sink.read_to_end(&mut bytes).map(|_| bytes)
}
