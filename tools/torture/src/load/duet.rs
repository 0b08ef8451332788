//! A file that two nodes take turns to change in every way, and that nobody else touches.
//!
//! Since nothing overlaps, its bytes are always known. After each turn the other node reads them through a
//! descriptor and a mapping that it has had all along. A crash would excuse a wrong answer, so answers are
//! recorded only once both nodes have proved, by an fsync, that they outlived them.

use std::fs::File;
use std::io;
use std::ops::Range;

use rand::Rng;
use rustix::fs::{AtFlags, FallocateFlags, OFlags, SeekFrom, fallocate};

use super::client::{Client, Step, Stop};
use super::mapping::{MAPPED_BYTES, Mapper, Mapping};
use super::posix::{ATOMIC_BYTES, open_at, read_once, write_once};
use super::{Errand, Mount};
use crate::history::{Answer, Call, Chore, MIXED, Stamp};
use crate::pattern::{Family, Pattern, WORD_BYTES};
use crate::promise::Promise;
use crate::timeline::Micros;

const LIMIT_BYTES: usize = MAPPED_BYTES;
const TURNS: usize = 30;
const PATTERN: Pattern = Pattern::new(Family::Duet, 0);

/// An answer that is not recorded yet.
type Finding = (Promise, (Micros, Micros), Result<(), String>);

/// One node's hold on the file.
struct Player<'a> {
    client: &'a mut Client,
    file: File,
    mapping: Mapping,
    /// What its syncs are recorded as.
    sync: Chore,
}

impl<'a> Player<'a> {
    fn new(client: &'a mut Client, (path, file): (&str, File), mapper: &Mapper, sync: Chore) -> Step<Self> {
        let reader = (!client.takes_stores).then(|| client.open(path, OFlags::RDONLY)).transpose()?;
        let mapping = client.chore(Chore::Map, || mapper.map(reader.as_ref().unwrap_or(&file)))?;
        Ok(Self { client, file, mapping, sync })
    }

    /// Some bytes below `end`: whole pages or not, few or many.
    fn range(&mut self, end: usize) -> Range<usize> {
        let rng = &mut self.client.rng;
        let (unit, longest) = ([1, 4096][rng.random_range(0..2)], 1 << rng.random_range(6..18));
        let start = rng.random_range(0..end) / unit * unit;
        start..end.min(start + rng.random_range(1..longest as usize).next_multiple_of(unit))
    }

    /// Makes one change to the file and to `due`, and says what it was.
    fn change(&mut self, due: &mut Vec<u8>) -> Step<String> {
        let kind = self.client.rng.random_range(usize::from(due.is_empty())..8);
        let range = self.range(if kind == 0 { due.len() } else { LIMIT_BYTES });
        let (offset, len, end) = (range.start as u64, range.len() as u64, due.len().max(range.end));
        let mut bytes = PATTERN.fill(self.client.load.stamp(), range.len() + WORD_BYTES);
        bytes.truncate(range.len());
        let Self { client, file, mapping, sync } = self;
        let takes_stores = client.takes_stores;
        let mut allocate = |mode| client.chore(Chore::Allocate, || fallocate(&*file, mode, offset, len));
        let what = match kind {
            0 if takes_stores => {
                client.chore(*sync, || mapping.store(range.start, &bytes))?;
                due[range.clone()].copy_from_slice(&bytes);
                "store and msync"
            }
            1 | 2 => {
                allocate(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE)?;
                due.iter_mut().take(range.end).skip(range.start).for_each(|byte| *byte = 0);
                "punch"
            }
            3 if len.is_multiple_of(3) => allocate(FallocateFlags::KEEP_SIZE).map(|()| "set aside")?,
            3 => {
                allocate(FallocateFlags::empty())?;
                due.resize(end, 0);
                "allocate"
            }
            4 => {
                client.chore(Chore::Allocate, || file.set_len(offset))?;
                due.resize(range.start, 0);
                "truncate to the start of"
            }
            _ => {
                client.call(client.chores, Call::Chore(Chore::Write), || write_once(file, &bytes, offset))?;
                due.resize(end, 0);
                due[range.clone()].copy_from_slice(&bytes);
                "write"
            }
        };
        Ok(format!("{what} {range:?}"))
    }

    /// Reads the file both ways. The mapping goes first, unless it has a new size to learn.
    fn look(&mut self, due: &[u8], resized: bool) -> Step<[Finding; 2]> {
        let Self { client, file, mapping, .. } = self;
        let mut ways: [(Promise, &dyn Fn() -> io::Result<_>); 2] = [
            (Promise::FreshMapping, &|| Ok(compare(&mapping.load(due.len())?, due))),
            (Promise::Sparse, &|| match rustix::fs::seek(&*file, SeekFrom::End(0))? {
                end if end == due.len() as u64 => Ok(compare(&read_once(file, LIMIT_BYTES + 1)?, due)),
                end => Ok(Err(format!("lseek finds the end at {end}, not {}", due.len()))),
            }),
        ];
        if resized {
            ways.reverse();
        }
        let first = client.hold_finding(ways[0].0, ways[0].1)?;
        // Past the end of a file that a crash has shortened, the mapping would give a SIGBUS.
        let second = if first.2.is_ok() { client.hold_finding(ways[1].0, ways[1].1)? } else { first.clone() };
        Ok([first, second])
    }
}

fn compare(got: &[u8], due: &[u8]) -> Result<(), String> {
    if got == due {
        return Ok(());
    }
    Err(match got.iter().zip(due).position(|(got, due)| got != due) {
        Some(at) => format!("byte {at} of {} is {:#04x}, not {:#04x}", due.len(), got[at], due[at]),
        None => format!("{} bytes, not {}", got.len(), due.len()),
    })
}

impl Client {
    /// Reads now, and holds the verdict back until no crash can excuse it.
    fn hold_finding(
        &mut self,
        promise: Promise,
        read: impl FnOnce() -> io::Result<Result<(), String>>,
    ) -> Step<Finding> {
        let start = self.load.clock.now();
        let chore = if promise == Promise::FreshMapping { Chore::Map } else { Chore::Read };
        let verdict = self.chore(chore, read)?;
        Ok((promise, (start, self.load.clock.now()), verdict))
    }

    /// Records a verdict that was held back. A wrong answer ends the visit.
    fn record_finding(&mut self, (promise, span, verdict): Finding, context: &str) -> Step {
        let answer =
            verdict.map_or_else(|what| Answer::Wrong(format!("{what}, {context}")), |()| Answer::Done);
        let is_right = self.record(self.chores, Call::Verify(promise), span, answer)? == Answer::Done;
        if is_right { Ok(()) } else { Err(Stop) }
    }

    /// Runs `play` on a new file, which is then removed.
    fn with_new_file(&mut self, play: impl FnOnce(&mut Self, &str, File) -> Step) -> Step {
        let path = format!("notes/{}/duet.{}", self.node, self.load.stamp());
        let file = self.open(&path, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)?;
        let played = self.sync(&file).and_then(|()| play(self, &path, file));
        self.remove_if_present(&path, AtFlags::empty()).and(played)
    }

    /// Takes turns with `partner`, with a call of `rest` after each.
    pub fn duet(&mut self, partner: &mut Client, mapper: &Mapper, rest: impl Fn()) -> Step {
        let sync = partner.sync_beside();
        self.with_new_file(|client, path, file| {
            let their_sync = client.sync_beside();
            let theirs = partner.open(path, OFlags::RDWR)?;
            let (mut writer, mut reader) = (
                Player::new(client, (path, file), mapper, sync)?,
                Player::new(partner, (path, theirs), mapper, their_sync)?,
            );
            let mut due = Vec::new();
            for _ in 0..TURNS {
                let (mut changes, mut resized) = (Vec::new(), false);
                for _ in 0..writer.client.rng.random_range(1..4) {
                    let len_bytes = due.len();
                    changes.push(writer.change(&mut due)?);
                    resized |= due.len() != len_bytes;
                }
                let findings = reader.look(&due, resized)?;
                writer.client.sync_as(writer.sync, &writer.file)?;
                reader.client.sync_as(reader.sync, &reader.file)?;
                let context =
                    format!("in {path}, after node{} did: {}", writer.client.node, changes.join("; "));
                findings
                    .into_iter()
                    .try_for_each(|finding| reader.client.record_finding(finding, &context))?;
                if writer.client.rng.random() {
                    std::mem::swap(&mut writer, &mut reader);
                }
                rest();
            }
            Ok(())
        })
    }

    /// Has both `rivals` overwrite a file at once with the longest atomic write, and reads it past the page
    /// cache meanwhile and afterwards. Each read must show one of their writes, and the last read a rival's last.
    pub fn race_long_writes(&mut self, rivals: [&Mount; 2]) -> Step {
        self.with_new_file(|client, path, _| {
            let root = client.root.clone();
            let file = client.chore(Chore::Open, || open_at(&root, path, OFlags::RDONLY | OFlags::DIRECT))?;
            let mut errands = rivals.map(|rival| {
                let path = path.to_owned();
                client.load.errand(rival, move |rival| rival.write_long(&path))
            });
            let (mut findings, mut authors, mut ended) = (Vec::new(), Vec::new(), false);
            while !ended {
                ended =
                    allmend_rig::until(super::roles::IDLE / 8, || errands.iter_mut().all(Errand::is_done));
                findings.push(client.hold_finding(Promise::WholeWrite, || {
                    let bytes = read_once(&file, ATOMIC_BYTES)?;
                    Ok(match (bytes.len(), PATTERN.author(&bytes)) {
                        (_, Ok(MIXED)) => Err("parts of two writes".into()),
                        (0, _) if !ended => Ok(()),
                        (ATOMIC_BYTES, author) => author.map(|author| authors.push(author)),
                        (len_bytes, _) => Err(format!("{len_bytes} of {ATOMIC_BYTES} bytes")),
                    })
                })?);
            }
            // A crash may tear an overwrite that was not closed.
            let [Some(ones), Some(others)] = errands.map(Errand::result) else { return Ok(()) };
            let is_theirs = |author| ones.contains(author) || others.contains(author);
            let ends_well = authors.last().is_some_and(|last| [ones[1], others[1]].contains(last));
            if let Some((.., verdict @ Ok(()))) = findings.last_mut()
                && !(ends_well && authors.iter().all(is_theirs))
            {
                authors.dedup();
                *verdict = Err(format!(
                    "the reads showed {authors:?}, and the rivals wrote {ones:?} and {others:?}"
                ));
            }
            findings.into_iter().try_for_each(|finding| client.record_finding(finding, &format!("in {path}")))
        })
    }

    /// Returns the stamps of its two writes.
    fn write_long(&mut self, path: &str) -> Step<[Stamp; 2]> {
        let (file, mut stamps) = (self.open(path, OFlags::WRONLY)?, [0; 2]);
        for stamp in &mut stamps {
            *stamp = self.load.stamp();
            let bytes = PATTERN.fill(*stamp, ATOMIC_BYTES);
            self.call(self.chores, Call::Chore(Chore::Write), || write_once(&file, &bytes, 0))?;
        }
        self.close(file).map(|()| stamps)
    }
}
