//! A descriptor that is already open goes by the file's true size, however it is read.

use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::OFlags;

use super::race::Racer;
use super::{FILE, Played, Probe, TURNS};
use crate::calls::Way;
use crate::history::Chore;
use crate::load::posix::{open_at, read_once};

const PAGE_BYTES: usize = 4096;
const SAVE_BYTES_LIMIT: usize = 100_000;

/// One side makes the file a page longer or shorter, and the other reads that page with no call in between.
pub fn follow(probe: &mut Probe) -> Played {
    let (writer, reader) = probe.draw_sides();
    let access = [OFlags::RDONLY, OFlags::RDWR][probe.rng().random_range(0..2)];
    let scratch =
        probe.call(reader, "create", |dir| open_at(dir, "scratch", OFlags::RDWR | OFlags::CREATE))?;
    let input = probe.call(reader, &format!("open {access:?}"), |dir| open_at(dir, FILE, access))?;
    let output = probe.call(writer, "open", |dir| open_at(dir, FILE, OFlags::WRONLY | OFlags::APPEND))?;
    let ways: Vec<_> = Way::all().into_iter().filter(|way| *way != Way::Mapping).collect();
    let mut pages = 0;
    for turn in 1..=2 * TURNS as u8 {
        let (change, way) =
            (probe.rng().random_range(0..4), *ways.choose(probe.rng()).expect("there is pread"));
        let due = match change {
            0 if pages > 0 => Vec::new(),
            1 => vec![0; PAGE_BYTES],
            _ => vec![turn; PAGE_BYTES],
        };
        pages -= usize::from(due.is_empty());
        let offset = (pages * PAGE_BYTES) as u64;
        pages += usize::from(!due.is_empty());
        if due.first() == Some(&turn) {
            probe.call(writer, "append a page", |_| (&output).write_all(&due))?;
        } else {
            probe.call(writer, &format!("truncate to {pages} pages"), |_| {
                output.set_len((pages * PAGE_BYTES) as u64)
            })?;
        }
        let got = if access == probe.sides[reader].0.access_to_map()
            && !due.is_empty()
            && probe.rng().random_ratio(1, 4)
        {
            let mapping = probe.map(reader, &input)?;
            probe.load(reader, &mapping, pages * PAGE_BYTES)?.into_iter().skip(offset as usize).collect()
        } else {
            // Only `pread` always asks. The other ways may go by what a dead node has left in its kernel.
            let (client, chore) = (
                &mut probe.sides[reader].0,
                if way == Way::Pread { Chore::Probe(crate::history::Line::of_caller()) } else { Chore::Map },
            );
            probe.story.push(format!("node{}: {way:?} at {offset}", client.node));
            client.chore(chore, || way.read_page(&input, offset, &scratch))?
        };
        probe.judge(got == due, || format!("{} bytes, from {:?}", got.len(), got.first()))?;
    }
    Ok(())
}

/// One side saves over the file again and again, as editors do, while the other reads it, with and without
/// `O_DIRECT`. No read has zeros.
pub fn save_over(probe: &mut Probe) -> Played {
    let (writer, reader) = probe.draw_sides();
    let mut open = |flags| probe.call(reader, &format!("open {flags:?}"), |dir| open_at(dir, FILE, flags));
    let (cached, direct) = (open(OFlags::RDONLY)?, open(OFlags::DIRECT)?);
    let is_over = AtomicBool::new(false);
    let save = |racer: &mut Racer, turn| {
        let bytes = vec![turn; racer.client.rng.random_range(1..SAVE_BYTES_LIMIT)];
        racer.call("save", |dir| open_at(dir, FILE, OFlags::WRONLY | OFlags::TRUNC)?.write_all_at(&bytes, 0))
    };
    let find_zeros = |is_cached: bool| {
        let bytes = read_once(if is_cached { &cached } else { &direct }, SAVE_BYTES_LIMIT)?;
        let Some(first) = bytes.iter().position(|byte| *byte == 0) else { return Ok(None) };
        Ok(Some(format!("a read of {} bytes has zeros from {first} (cached: {is_cached})", bytes.len())))
    };
    probe.race(
        "save with O_TRUNC, and three readers",
        &[writer, reader, reader, reader],
        |racer| match racer.index {
            0 => {
                let saved = (1..=2 * TURNS as u8).try_for_each(|turn| save(racer, turn));
                is_over.store(true, SeqCst);
                saved
            }
            index => racer.watch(|| is_over.load(SeqCst), |_| find_zeros(index < 3)),
        },
    )?;
    probe.expect(reader, "read", Ok(vec![2 * TURNS as u8]), |_| read_once(&cached, 1))?;
    probe.expect(reader, "look for zeros", Ok(None), |_| find_zeros(true))?;
    Ok(())
}
