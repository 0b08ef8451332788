//! What a seed draws, and what is recorded of each step.

use std::collections::BTreeMap;
use std::fmt;

use allmend_kernel_model::wire::{Attr, init};
use allmend_kernel_model::{Change, Credentials};
use libc::{O_APPEND, O_CREAT, O_DIRECTORY, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// How many files each of the two processes can have open.
pub const SLOTS: usize = 2;

const STEPS: usize = 80;

/// A path, and the slot of the open directory that it starts from, unless that is the root.
pub type At = (Option<usize>, &'static str);

#[derive(Clone, Copy, Debug)]
pub enum Call {
    Stat(At),
    Access(At, u32),
    Change(At, Change),
    Mkdir(At),
    Unlink(At),
    Rmdir(At),
    Link(At, At),
    Rename(At, At, u32),
    /// Does nothing if the slot is taken.
    Open(usize, At, i32),
    /// Does nothing if the slot is empty.
    On(usize, FileCall),
    Load(u64),
    Store(u64, u8),
    Msync,
    Munmap,
}

#[derive(Clone, Copy, Debug)]
pub enum FileCall {
    Close,
    Stat,
    Change(Change),
    SeekEnd,
    Read(u64, u64),
    ReadAsync(u64, u64),
    Splice(u64, u64),
    Write(u64, u64, u8),
    Fallocate(i32, u64, u64),
    Fsync,
    List,
    /// Does nothing if the process has a mapping.
    Mmap,
}

/// What another machine does. It names files by their paths.
#[derive(Clone, Copy, Debug)]
pub enum Elsewhere {
    Write(&'static str, u64, u64, u8),
    Change(&'static str, Change),
    Create(&'static str),
    Remove(&'static str),
    Rename(&'static str, &'static str),
}

#[derive(Clone, Copy, Debug)]
pub enum Notification {
    Inode(&'static str, i64, i64),
    Entry(&'static str, u32),
    Store(&'static str, u64, u32),
    /// A store whose byte cannot be read.
    RaiseSize(&'static str, u64),
    Prune(&'static str),
    Epoch,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Call(usize, Credentials, Call),
    Elsewhere(Elsewhere),
    Notify(Notification),
    /// The reply to a request of the next step, after so many others, is made but not sent.
    Hold(usize),
    Release,
}

#[derive(Clone, Copy, Debug)]
pub struct Mount {
    pub default_permissions: bool,
    pub features: u64,
}

pub struct Program {
    pub seed: u64,
    pub mount: Mount,
    pub steps: Vec<Step>,
}

/// What one step did.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Trace {
    pub requests: Vec<String>,
    /// These two have no fixed place among the requests.
    pub releases: Vec<u64>,
    pub forgets: BTreeMap<u64, u64>,
    /// Of each call or notification that ended.
    pub results: Vec<String>,
    /// How many have not ended, beside one whose reply is held.
    pub waiting: usize,
}

impl Trace {
    /// A program ends at such a step, since what follows is a race.
    pub fn is_blocked(&self) -> bool {
        self.waiting > 0
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.requests.iter().try_for_each(|request| writeln!(f, "      {request}"))?;
        let Self { releases, forgets, results, waiting, .. } = self;
        writeln!(f, "    = {results:?}, released {releases:?}, forgot {forgets:?}, {waiting} waiting")
    }
}

/// How both sides print what `stat` gave.
pub fn show_attr(Attr { ino, size, mode, nlink, uid, mtime, .. }: Attr) -> String {
    format!("ino {ino} size {size} mode {mode:o} links {nlink} uid {uid} mtime {mtime}")
}

/// Prints bytes as runs.
pub fn show_bytes(bytes: Vec<u8>) -> String {
    String::from_iter(bytes.chunk_by(u8::eq).map(|run| format!("{}x{} ", run.len(), run[0])))
}

impl Program {
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice { random: StdRng::seed_from_u64(seed), is_about_data: seed.is_multiple_of(2) };
        let default_permissions = dice.pick(&[true, false]);
        let optional =
            [init::AUTO_INVAL_DATA, init::ATOMIC_O_TRUNC, init::ASYNC_READ, init::ASYNC_DIO, init::POSIX_ACL];
        let mut features =
            init::PARALLEL_DIROPS | init::BIG_WRITES | init::HANDLE_KILLPRIV_V2 | init::INIT_EXT;
        features |= init::DIRECT_IO_ALLOW_MMAP;
        optional.into_iter().for_each(|feature| features |= dice.pick(&[0, feature, feature]));
        if features & init::AUTO_INVAL_DATA == 0 {
            features |= dice.pick(&[0, init::EXPLICIT_INVAL_DATA]);
        }
        let mut steps = Vec::new();
        while steps.len() < STEPS {
            let process = dice.pick(&[0, 1]);
            if steps.len() > STEPS / 4 && dice.random.random_ratio(1, 8) {
                steps.extend([Step::Hold(dice.pick(&[0, 0, 0, 1, 1, 2, 3])), dice.call(process)]);
                steps.extend((0..dice.pick(&[1, 2, 3])).map(|_| dice.step(1 - process)));
                steps.push(Step::Release);
            } else {
                steps.push(dice.step(process));
            }
        }
        Self { seed, mount: Mount { default_permissions, features }, steps }
    }
}

struct Dice {
    random: StdRng,
    is_about_data: bool,
}

impl Dice {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(0..choices.len())]
    }

    fn path(&mut self) -> &'static str {
        match self.is_about_data {
            true => self.pick(&["a", "a", "a", "a", "a", "a", "b"]),
            false => self.pick(&["a", "a", "b", "d", "d", "e", "d/a", "d/a", "d/b", "d/e", "e/a", "e/d"]),
        }
    }

    fn at(&mut self) -> At {
        let is_relative = !self.is_about_data && self.random.random_ratio(1, 8);
        (is_relative.then(|| self.pick(&[0, 1])), self.path())
    }

    fn offset(&mut self) -> u64 {
        self.pick(&[0, 0, 100, 4000, 4096, 4096, 5000, 8192, 9000, 12288])
    }

    fn length(&mut self) -> u64 {
        self.pick(&[10, 200, 4096, 4096, 5000, 9000])
    }

    fn change(&mut self) -> Change {
        let mode = Change::Mode(self.pick(&[0o777, 0o777, 0o755, 0o700, 0o1777, 0o444]));
        let (owner, size) = (Change::Owner(self.pick(&[0, 1, 2])), Change::Size(self.offset()));
        let modified = Change::Modified(self.random.random_range(1..100));
        self.pick(&[mode, owner, size, size, modified])
    }

    fn step(&mut self, process: usize) -> Step {
        let (path, offset, length, byte) = (self.path(), self.offset(), self.length(), self.random.random());
        match self.random.random_range(0..32) {
            0 => Step::Elsewhere(Elsewhere::Write(path, offset, length, byte)),
            1 => Step::Elsewhere(Elsewhere::Change(path, self.change())),
            2 if self.is_about_data => Step::Elsewhere(Elsewhere::Change(path, Change::Size(offset))),
            2 => Step::Elsewhere(self.pick(&[Elsewhere::Create(path), Elsewhere::Remove(path)])),
            3 if !self.is_about_data => Step::Elsewhere(Elsewhere::Rename(path, self.path())),
            4 => Step::Notify(Notification::Inode(path, -1, 0)),
            5 => Step::Notify(Notification::Inode(path, offset as i64, self.pick(&[0, length as i64]))),
            6 if self.is_about_data => {
                let store = Notification::Store(path, offset, self.pick(&[0, length as u32]));
                Step::Notify(self.pick(&[store, Notification::RaiseSize(path, offset + length)]))
            }
            6 => Step::Notify(Notification::Entry(path, self.pick(&[0, 1]))),
            7 => Step::Notify(self.pick(&[
                Notification::Prune(path),
                Notification::Entry(path, 0),
                Notification::Epoch,
            ])),
            _ => self.call(process),
        }
    }

    fn call(&mut self, process: usize) -> Step {
        let (at, slot, offset) = (self.at(), self.pick(&[0, 0, 1]), self.offset());
        let access = self.pick(&[O_RDONLY, O_RDWR, O_RDWR, O_RDWR, O_WRONLY | O_APPEND]);
        let flags = access | self.pick(&[0, 0, 0, 0, O_CREAT, O_TRUNC, O_CREAT | O_TRUNC, O_CREAT | O_EXCL]);
        let call = match (self.is_about_data, self.random.random_range(0..16)) {
            (_, 0 | 1) => Call::Open(slot, at, flags),
            (true, 2 | 3) => Call::Load(offset),
            (true, 4 | 5) => Call::Store(offset, self.random.random()),
            (true, 6) => self.pick(&[Call::Msync, Call::Munmap, Call::Stat(at), Call::Unlink(at)]),
            (true, _) => Call::On(slot, self.file_call()),
            (false, 2) => Call::Open(slot, at, O_DIRECTORY),
            (false, 3 | 4) => Call::Stat(at),
            (false, 5) => Call::Access(at, self.pick(&[1, 2, 4])),
            (false, 6) => Call::Change(at, self.change()),
            (false, 7) => Call::Mkdir(at),
            (false, 8) => self.pick(&[Call::Unlink(at), Call::Rmdir(at)]),
            (false, 9) => Call::Link(at, self.at()),
            (false, 10 | 11) => Call::Rename(at, self.at(), self.pick(&[0, 0, 1, 2])),
            (false, _) => {
                Call::On(slot, self.pick(&[FileCall::Close, FileCall::Stat, FileCall::List, FileCall::List]))
            }
        };
        let uid = self.pick(&[0, 1, 1, 2]);
        Step::Call(process, Credentials { uid, gid: 10 + uid }, call)
    }

    fn file_call(&mut self) -> FileCall {
        let (offset, length) = (self.offset(), self.length());
        let punch = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        match self.random.random_range(0..18) {
            0 => FileCall::Close,
            1 | 2 => FileCall::Stat,
            3 | 4 => FileCall::Change(self.change()),
            5 => FileCall::SeekEnd,
            6..=8 => FileCall::Read(offset, length),
            9 => FileCall::ReadAsync(offset, length),
            10 => FileCall::Splice(offset, length),
            11..=13 => FileCall::Write(offset, length, self.random.random()),
            14 => FileCall::Fallocate(self.pick(&[0, punch]), offset, length),
            15 => FileCall::Fsync,
            _ => FileCall::Mmap,
        }
    }
}
