//! What a program asked of its kernel, and what it was told. Nothing here is interpreted yet.

use allmend_format::FileId;
use allmend_kernel_model::Change;
use allmend_kernel_model::wire::Attr;
use rustix::io::Errno;

use crate::history::Moment;
use crate::model::Ident;
use crate::model::contents::{Noise, Seen};

pub struct Record {
    pub mount: usize,
    pub uid: u32,
    pub plot: usize,
    pub call: Call,
    pub began: Moment,
    pub ended: Moment,
    /// The steps of each of its paths, as far as it got.
    pub walks: [Vec<Step>; 2],
    /// Whether one of those starts from an open directory.
    pub is_relative: bool,
    /// The open file that it was made on.
    pub file: Option<FileId>,
    /// Whether the request that makes its change was sent.
    pub sent_change: bool,
    /// Whether it is sure that its kernel has sent no such request.
    pub is_unasked: bool,
    /// Whether its kernel can map a descriptor that bypasses the page cache.
    pub can_map: bool,
    /// Whether the node had its lease when the call began, and when it ended.
    pub had_lease: bool,
    /// Whether it is a sync that has said `EIO` after the death of a node that could have stored to its file.
    pub may_lack_stores: bool,
    /// Whether the node had stopped when the call ended.
    pub has_stopped: bool,
    /// Whether it began or ended while a node was still finishing a killed process's change of its open file.
    pub follows_kill: bool,
    /// Whether its process had been killed by then.
    pub was_killed: bool,
    pub result: Result<Answer, Errno>,
}

impl Record {
    /// Whether its process was let go without the true answer. By then the call had happened, or never would.
    pub fn was_cut_short(&self) -> bool {
        self.was_killed && matches!(self.result, Err(Errno::INTR))
    }
}

#[derive(Clone, Debug)]
pub enum Call {
    Stat,
    Access(u32),
    Change(Change),
    Mkdir(Ident),
    Link,
    Unlink,
    Rmdir,
    Rename(u32),
    /// With the flags, and the file that it would make.
    Open(i32, Option<Ident>),
    List,
    Read(Reading, u64, u64),
    Write(u64, Noise),
    Append(Noise),
    Extend(u64),
    Punch(u64, u64),
    SeekEnd,
    Mmap,
    Load(u64),
    Store(u64, Noise),
    Msync,
    Munmap,
    Fsync,
    /// Of a descriptor that is writable or not.
    Close(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    Plain,
    Async,
    Splice,
}

#[derive(Clone, Debug)]
pub enum Answer {
    Done,
    Attr(Attr),
    Bytes(Seen),
    Number(u64),
    /// The numbers of the plot's names in a listing.
    Names(Vec<u8>),
    BusError,
}

/// The lookup of one name.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub directory: FileId,
    /// The number of a name of the plot. Other names never change.
    pub number: Option<u8>,
    /// Whether the path ends with it.
    pub is_last: bool,
    /// `None` if the lookup failed.
    pub found: Option<Option<FileId>>,
}
