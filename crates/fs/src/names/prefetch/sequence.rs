//! Prefetching for a program that counts through numbered names, such as the frames of a shot.
//!
//! Such a program lists nothing, so it is no walk. But once it has used three numbers in a row, and has had to wait
//! for one of those files, the next names can be worked out. That holds in a directory of any size, and in one that
//! another node owns.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use allmend_env as env;
use allmend_format::FileId;
use allmend_locks::Mode;
use futures::future::join_all;
use rustc_hash::FxBuildHasher;

use super::walk::Intent;
use crate::Lock;
use crate::names::Directories;

/// So many numbers in a row make a sequence.
const LENGTH_MIN: u64 = 3;

/// The prefetcher stays ahead by up to four times what the program has used, and by no more than this.
const LEAD_MAX: u64 = 48;

/// How long a directory's lock or its owner is waited for.
const PATIENCE: Duration = Duration::from_millis(100);

/// The latest run of numbers for some patterns, each in the place that its hash gives it.
pub(crate) struct Sequences([Cell<Run>; 64]);

#[derive(Clone, Copy, Default)]
struct Run {
    /// Of the directory, the name without its number, and what is done to the files.
    pattern: u64,
    first: u64,
    last: u64,
    /// The highest number that has been prefetched.
    fetched: u64,
    /// Whether a file has had to be fetched since the run began, or since the prefetcher came to an absent name.
    has_waited: bool,
}

/// A name, split around its last number.
struct Numbered<'a> {
    head: &'a [u8],
    number: u64,
    digits: usize,
    tail: &'a [u8],
}

impl<'a> Numbered<'a> {
    fn parse(name: &'a [u8]) -> Option<Self> {
        let end = name.iter().rposition(u8::is_ascii_digit)? + 1;
        let digits = name[..end].iter().rev().take(9).take_while(|byte| byte.is_ascii_digit()).count();
        let number = name[end - digits..end].iter().fold(0, |sum, digit| 10 * sum + u64::from(digit - b'0'));
        Some(Self { head: &name[..end - digits], number, digits, tail: &name[end..] })
    }

    /// The name that has the higher `number` instead.
    fn with(&self, number: u64) -> Vec<u8> {
        [self.head, format!("{number:0digits$}", digits = self.digits).as_bytes(), self.tail].concat()
    }
}

impl Default for Sequences {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Cell::default()))
    }
}

impl Sequences {
    fn place(&self, pattern: u64) -> &Cell<Run> {
        &self.0[pattern as usize % self.0.len()]
    }

    /// Notes that `number` has been used, and returns the numbers that are due to be prefetched.
    fn step(&self, pattern: u64, number: u64, waits: bool) -> Option<RangeInclusive<u64>> {
        let mut run = self.place(pattern).get();
        if run.pattern != pattern || !(run.last..=run.last + 1).contains(&number) {
            run = Run { pattern, first: number, ..Run::default() };
        }
        (run.last, run.fetched, run.has_waited) = (number, run.fetched.max(number), run.has_waited || waits);
        let length = number - run.first + 1;
        let lead = LEAD_MAX.min(4 * length);
        let is_due = run.has_waited && length >= LENGTH_MIN && run.fetched - number <= lead / 2;
        let due = is_due.then(|| std::mem::replace(&mut run.fetched, number + lead) + 1..=number + lead);
        self.place(pattern).set(run);
        due
    }

    fn note_end(&self, pattern: u64) {
        self.place(pattern).update(|run| Run { has_waited: run.has_waited && run.pattern != pattern, ..run });
    }
}

impl Directories {
    /// Notes that `file`, which has `name` in `dir`, is about to be used, and prefetches those that may follow it.
    pub(in crate::names) fn follow_sequence(&self, dir: FileId, name: &[u8], file: FileId, intent: Intent) {
        let Some(name) = Numbered::parse(name).filter(|_| !file.is_directory()) else { return };
        let pattern = FxBuildHasher.hash_one((dir, name.head, name.tail, intent as u8));
        let waits = match intent {
            Intent::Remove => self.volume.locks.holds(Lock::File(file).key()) != Some(Mode::Exclusive),
            _ => !self.inodes.is_loaded(file),
        };
        let Some(due) = self.sequences.step(pattern, name.number, waits) else { return };
        let (dirs, names) = (self.strong(), due.map(|number| name.with(number)).collect::<Vec<_>>());
        env::spawn(async move {
            let Some(_turn) = dirs.volume.background_turn() else { return };
            let find_all = join_all(names.iter().map(|name| dirs.find(dir, name)));
            let found = env::timeout(PATIENCE, find_all).await.unwrap_or_default();
            let files = found.into_iter().filter_map(|found| Some(found.ok()?.0?.target.file));
            let files: Vec<_> = files.filter(|file| !file.is_directory()).collect();
            if files.len() < names.len() {
                dirs.sequences.note_end(pattern);
            }
            env::reached("numbered files were prefetched");
            dirs.prefetch(files, intent, false).await;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_name_keeps_its_padding_and_outgrows_it() {
        let next = |name: &str| Numbered::parse(name.as_bytes()).map(|it| it.with(it.number + 1));
        assert_eq!(next("shot7.0099.exr").unwrap(), b"shot7.0100.exr");
        assert_eq!(next("file.9").unwrap(), b"file.10");
        assert_eq!(next("20270105120000").unwrap(), b"20270105120001");
        assert_eq!(next("latest"), None);
    }
}
