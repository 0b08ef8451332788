//! What each client sent and got back, and the files in which that is kept.
//!
//! All calls on one object land in one shard, so a history far larger than memory is checked a shard at a
//! time. All times come from one monotonic clock, and are rounded outwards.

use std::fmt;
use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::promise::Promise;
use crate::timeline::{LifeId, Micros, Seconds};

/// How many files a history is spread over.
pub const SHARDS: usize = 256;

/// Names one write. No two writes of a run share a stamp.
pub type Stamp = u32;
/// An absent name, or a hole.
pub const NOTHING: Stamp = 0;
/// A name that carries no stamp: an empty file or a directory.
pub const BLANK: Stamp = 1;
/// A piece of a file that is partly one write and partly another, or a hole.
pub const MIXED: Stamp = Stamp::MAX;
/// The last piece of a read, when only the beginning of its write was returned.
pub const SHORT: Stamp = MIXED - 1;
/// How many names an [`Object::Names`] has. The first half are in one directory, the rest in another.
pub const NAMES: u8 = 4;

/// A part of the file system whose history can be checked by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Object {
    /// The first word of a file that is overwritten in place.
    Head(u32),
    /// The last word of that file. A crash may tear an overwrite, so the ends are judged apart.
    Tail(u32),
    /// One attribute of a file.
    Attribute(u32),
    /// A file of equal pieces that is appended to, extended and truncated.
    Grown(u32),
    /// A few names that are created, removed and renamed over each other.
    Names(u32),
    /// A file that is written once, and later removed.
    Frame(Stamp),
    /// A directory that only one client ever touches.
    Private(u32),
    /// A client's calls that need only succeed.
    Chores(u32),
    /// An advisory lock, which is held while its name 0 exists.
    Lock(u32),
    /// A file that is written once, and not closed.
    Note(Stamp),
    /// A directory's mode, owner or ACL, as one word. A stranger may pass through it when that is odd.
    Gate(u32),
    /// A few names of directories, in the middle of deep paths.
    Directories(u32),
    /// A few names that each add to one link count.
    Links(u32),
    /// The names of one asset in the library.
    Asset(u32),
}

/// How a client reached what it read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Via {
    Open,
    Descriptor,
    Stat,
    /// As the first two, by a descriptor that may use the page cache: one that is read-only, without `O_DIRECT`.
    CachedOpen,
    CachedDescriptor,
}

impl Via {
    pub fn is_cached(self) -> bool {
        matches!(self, Self::CachedOpen | Self::CachedDescriptor)
    }

    /// The promise that a stale answer breaks.
    pub fn promise(self) -> Promise {
        match self {
            Self::Open | Self::CachedOpen => Promise::FreshOpen,
            Self::Descriptor | Self::CachedDescriptor => Promise::FreshDescriptor,
            Self::Stat => Promise::FreshStat,
        }
    }
}

/// What a rename does to a target that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Onto {
    Replace,
    Refuse,
    Exchange,
}

/// A call that prepares or follows those that are checked against a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Chore {
    Open,
    Create,
    Write,
    Close,
    Sync,
    SetTimes,
    Stat,
    List,
    Mkdir,
    Rename,
    Remove,
    Allocate,
    Read,
    /// Making a mapping or loading from one, or another read that the kernel may answer without any timeout.
    Map,
    SetMode,
    /// A step of a probe, which judges the answer itself.
    Probe(Line),
    /// An `fsync` or `msync` of a file that another node has mapped for writing.
    SyncBeside {
        mapper: LifeId,
        /// When the open of its descriptor began, which tells that from the client's others.
        opened: Micros,
    },
}

/// Where a step stands in the scripts: the first letters of its file, and its line.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Line([u8; 4], u16);

impl Line {
    #[track_caller]
    pub fn of_caller() -> Self {
        let place = std::panic::Location::caller();
        let file = place.file().rsplit('/').next().and_then(|name| name.as_bytes().first_chunk());
        Self(*file.expect("it ends in .rs"), place.line() as u16)
    }
}

impl std::fmt::Debug for Line {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}*:{}", self.0.escape_ascii(), self.1)
    }
}

/// What a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Call {
    Set(Stamp),
    Get(Via),
    Append(Stamp),
    Put {
        piece: u32,
        stamp: Stamp,
    },
    Truncate {
        pieces: u32,
    },
    Size(Via),
    Read(Via),
    Create {
        name: u8,
        stamp: Stamp,
    },
    Publish {
        name: u8,
        stamp: Stamp,
    },
    Remove {
        name: u8,
    },
    Rename {
        from: u8,
        to: u8,
        onto: Onto,
    },
    Lookup {
        name: u8,
    },
    Listed {
        name: u8,
    },
    Chore(Chore),
    /// A read whose one right answer the client knows without any history.
    Verify(Promise),
    /// Walks through a gate as a stranger.
    Pass,
    /// Asks a link count how many of the names exist.
    Count,
    /// The part of a read that was returned before its mount died.
    ReadFirst {
        via: Via,
        pieces: u32,
    },
    /// A read of an overwritten file that showed several writes. Its answer is their stamps.
    Mixed(Via),
    /// The verdict of a script that was played with this partner. It counts if neither node had been struck by its end.
    VerifyWith(Promise, LifeId),
}

impl Call {
    /// Whether the call changes its object if it succeeds.
    pub fn mutates(self) -> bool {
        use Call::*;
        !matches!(
            self,
            Get(_)
                | Size(_)
                | Read(_)
                | Lookup { .. }
                | Listed { .. }
                | Chore(_)
                | Verify(_)
                | VerifyWith(..)
                | Pass
                | Count
                | ReadFirst { .. }
                | Mixed(_)
        )
    }
}

/// What a client got back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Exists,
    Missing,
    Value(u32),
    Pieces(Vec<Stamp>),
    /// An errno that is no answer to the question. A change that failed may yet have happened.
    Failed(i32),
    /// Something that no history could explain, such as bytes that nobody wrote.
    Wrong(String),
    Denied,
}

/// One call and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Op {
    pub object: Object,
    pub life: LifeId,
    pub start: Micros,
    pub end: Micros,
    pub call: Call,
    pub answer: Answer,
    /// Whether a close or fsync that covers this change returned success.
    pub confirmed: bool,
}

impl Op {
    /// Whether the call ended in an error.
    pub fn failed(&self) -> bool {
        matches!(self.answer, Answer::Failed(_))
    }

    /// Whether the call changed its object, or may have.
    pub fn changes(&self) -> bool {
        self.call.mutates() && matches!(self.answer, Answer::Done | Answer::Failed(_))
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}  {:?} -> ", Seconds(self.start), Seconds(self.end), self.call)?;
        match &self.answer {
            Answer::Failed(errno) => write!(f, "{}", std::io::Error::from_raw_os_error(*errno))?,
            Answer::Wrong(what) => write!(f, "{what}")?,
            answer => write!(f, "{answer:?}")?,
        }
        f.write_str(if self.confirmed { ", then closed or synced" } else { "" })
    }
}

fn shard_path(dir: &Path, shard: usize) -> PathBuf {
    dir.join(format!("history/{shard:03}"))
}

/// Writes calls under `dir` as they come.
pub fn record(dir: &Path, ops: impl IntoIterator<Item = Op>) -> Result<()> {
    fs::create_dir_all(dir.join("history"))?;
    let mut shards = (0..SHARDS)
        .map(|shard| File::create(shard_path(dir, shard)).map(BufWriter::new))
        .collect::<Result<Vec<_>, _>>()?;
    for op in ops {
        let shard = FxBuildHasher.hash_one(op.object) as usize % SHARDS;
        postcard::to_io(&op, &mut shards[shard]).context("cannot write the history; is its disk full?")?;
    }
    Ok(shards.iter_mut().try_for_each(Write::flush)?)
}

/// Reads one shard, sorted by object and then by starting time.
pub fn read_shard(dir: &Path, shard: usize) -> Result<Vec<Op>> {
    let path = shard_path(dir, shard);
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let (mut ops, mut rest) = (Vec::<Op>::new(), &bytes[..]);
    while !rest.is_empty() {
        let op;
        (op, rest) =
            postcard::take_from_bytes(rest).with_context(|| format!("{} is damaged", path.display()))?;
        ops.push(op);
    }
    ops.sort_unstable_by_key(|op| (op.object, op.start));
    Ok(ops)
}
