//! Files that never change once written, and say by their bytes, size and mtime which write made them.
//!
//! So a stat or a read of a name tells which file it led to, and anything but a whole file is a wrong answer.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::OFlags;

use super::client::{Client, Step};
use super::posix::{Excuse, death_after, name_answer, open_at, read_once, stat_at, times};
use crate::history::{Answer, BLANK, Call, Chore, Stamp};
use crate::pattern::{Family, Pattern, stamp_of};
use crate::promise::Promise;

const SIZES_BYTES: [usize; 5] = [64, 2000, 4096, 9000, 40_000];
const READ_LIMIT_BYTES: usize = 48_000;
const PATTERN: Pattern = Pattern::new(Family::Stamped, 0);

fn size_bytes(stamp: Stamp) -> usize {
    SIZES_BYTES[stamp as usize % SIZES_BYTES.len()]
}

/// Which write made the file that holds `bytes`.
fn identify(bytes: &[u8]) -> Result<Stamp, String> {
    let Some(stamp) = bytes.first_chunk().map(stamp_of) else {
        return PATTERN.verify(bytes, BLANK, 0).map(|()| BLANK);
    };
    PATTERN.verify(bytes, stamp, size_bytes(stamp)).map(|()| stamp)
}

/// Which write made `file`, if `bytes` are its beginning and its mount died before the rest was read.
fn cut_short(file: &File, bytes: &[u8], excuse: &mut Excuse) -> Option<Stamp> {
    let stamp = stamp_of(bytes.first_chunk()?);
    let is_prefix = stamp > BLANK && bytes.len() < size_bytes(stamp) && PATTERN.author(bytes) == Ok(stamp);
    *excuse = if is_prefix { death_after(file, bytes.len()) } else { None };
    excuse.is_some().then_some(stamp)
}

/// Which write made what a path leads to, or why none did.
type Found = io::Result<Result<Stamp, String>>;

pub fn read_stamp(root: &File, path: &str, excuse: &mut Excuse) -> Found {
    let file = open_at(root, path, OFlags::RDONLY)?;
    // The read gate has an error that no lookup may give, so this step is judged by itself.
    let bytes = read_once(&file, READ_LIMIT_BYTES)
        .inspect_err(|error| *excuse = error.raw_os_error().map(io::Error::from_raw_os_error))?;
    Ok(identify(&bytes).or_else(|wrong| cut_short(&file, &bytes, excuse).ok_or(wrong)))
}

pub fn stat_stamp(root: &File, path: &str) -> Found {
    stat_at(root, path).map(|stat| match (stat.st_mtime as Stamp, stat.st_size as usize) {
        (stamp, size) if size == size_bytes(stamp) => Ok(stamp),
        (_, 0) => Ok(BLANK),
        (stamp, size) => Err(format!("a size of {size} with an mtime of {stamp}")),
    })
}

pub fn to_answer(found: Found) -> io::Result<Answer> {
    name_answer(found.map(|found| found.map_or_else(Answer::Wrong, Answer::Value)))
}

impl Client {
    /// Makes and closes a file whose bytes, size and mtime all tell of `stamp`.
    pub fn write_stamped(&mut self, path: &str, stamp: Stamp) -> Step {
        let file = self.create(path)?;
        self.chore(Chore::Write, || file.write_all_at(&PATTERN.fill(stamp, size_bytes(stamp)), 0))?;
        self.chore(Chore::SetTimes, || rustix::fs::futimens(&file, &times(stamp)))?;
        self.close(file)
    }

    /// Checks that a file from [`Client::pin`] is still whole.
    pub fn unpin(&mut self, file: File) -> Step {
        let stat = self.chore(Chore::Stat, || rustix::fs::fstat(&file))?;
        let stamp = if stat.st_size == 0 { BLANK } else { stat.st_mtime as Stamp };
        let promise = if stat.st_nlink == 0 { Promise::UnlinkedOpen } else { Promise::NoUnwritten };
        self.call_reading(self.chores, Call::Verify(promise), |excuse| {
            let bytes = read_once(&file, READ_LIMIT_BYTES)?;
            let verdict = PATTERN.verify(&bytes, stamp, if stamp == BLANK { 0 } else { size_bytes(stamp) });
            Ok(match verdict {
                Err(wrong) if cut_short(&file, &bytes, excuse) != Some(stamp) => Answer::Wrong(wrong),
                _ => Answer::Done,
            })
        })?;
        self.close(file)
    }
}
