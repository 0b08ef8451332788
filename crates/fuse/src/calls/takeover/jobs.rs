//! What a node asks of its machine about jobs.

use allmend_env::Instant;
use futures::future::LocalBoxFuture;

use crate::protocol::abi::TransferIn;

/// A thread, and the process group that it was in when it called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    /// Zero if it is outside the node's PID namespace.
    pub thread: u32,
    /// The same.
    pub group: u32,
}

impl Member {
    pub(super) fn to_word(self) -> u64 {
        u64::from(self.group) << 32 | u64::from(self.thread)
    }

    pub(super) fn from_word(word: u64) -> Self {
        Self { thread: word as u32, group: (word >> 32) as u32 }
    }
}

/// What a job may have lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Loss {
    /// Perhaps nothing, since it cannot be looked at.
    Unknown,
    /// Only a lock, which does no harm unless the job uses the mount again.
    Lock,
    /// Something that it has written or read, so its success would be false.
    Work,
    /// The work of a child in another session, which has ended and may seem to have succeeded.
    Child,
}

/// A thread whose job may have lost something.
#[derive(Clone, Debug)]
pub struct Loser {
    /// Its ids, which may have been used again since.
    pub member: Member,
    /// A moment at which they had not.
    pub known_at: Instant,
    /// What it has lost.
    pub loss: Loss,
    /// The same in words, with the file.
    pub reason: String,
}

/// A process that has files of the mount.
#[derive(Clone, Debug)]
pub struct Holder {
    /// Its first thread.
    pub member: Member,
    /// One for each `open` that it has the result of. `None` if it cannot be looked at, and so may have any.
    pub files: Option<Vec<Held>>,
}

/// A file that is open or mapped.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    /// Its `st_ino`.
    pub number: u64,
    /// Whether its pages can be dirtied that way.
    pub can_store: bool,
}

/// Which processes belong together, and which of them are barred. What it knows must outlive the node too.
pub trait Jobs {
    /// Who `thread` is. This is asked for each open and each change, and must be cheap.
    fn member(&self, thread: u32) -> Member;

    /// For the log: the process of `thread`, with its user and its command if it is still there.
    fn describe(&self, thread: u32) -> String {
        format!("thread {thread}")
    }

    /// The job of which the process group of `member` is a step, if it is not a job of its own, and what that loses with it.
    fn starter_of(&self, _member: Member) -> Option<(Member, Loss)> {
        None
    }

    /// Whether `heir` may have inherited what `opener` has opened.
    fn may_descend_from(&self, _heir: Member, _opener: Member) -> bool {
        true
    }

    /// Whether no process is left of this `group`.
    fn has_ended(&self, _group: u32) -> bool {
        false
    }

    /// Kills and bars the jobs of the `losers`. It fails, with the reason, if one of them cannot be kept from the mount.
    fn end(&self, losers: Vec<Loser>) -> LocalBoxFuture<'_, Result<(), String>>;

    /// Notes which processes exist, now that a write has been lost.
    fn note_elders(&self) -> LocalBoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    /// Whether `thread` may be of one of those.
    fn is_elder(&self, _thread: u32) -> bool {
        true
    }

    /// Whether an error is not enough for a call of `thread` that may or may not have been carried out.
    fn cannot_bear_doubt(&self, _thread: u32, _write: Option<TransferIn>) -> bool {
        false
    }

    /// Whether any job is barred.
    fn is_any_barred(&self) -> bool;

    /// Whether the job of `member` is.
    fn is_barred(&self, member: Member) -> bool;

    /// The same for a `thread` that is about to be refused if it is, and whose program `must_hear` of that.
    fn refuses(&self, thread: u32, must_hear: bool) -> bool;

    /// Who has files of the mount open or mapped just now.
    fn holders(&self) -> LocalBoxFuture<'_, Result<Vec<Holder>, String>>;

    /// The numbers of the directories in which processes work. `None` if they cannot be told.
    fn working_directories(&self) -> LocalBoxFuture<'_, Option<Vec<u64>>> {
        Box::pin(async { None })
    }
}
