//! The questions that one node's file system asks another's. [`Channel`] has each in words. One whose types are private to
//! a module is declared there.

use std::marker::PhantomData;
use std::time::SystemTime;

pub(crate) use allmend_cluster::Channel;
use allmend_format::snapshot::Epoch;
use allmend_format::{FileId, Protocols};
use bytes::Bytes;
use serde::Serialize;

use crate::{Claim, Place};

/// A `Q` that is sent on a channel, and answered with an `A`.
pub(crate) struct Question<Q, A> {
    pub channel: Channel,
    /// The first version of the protocol that has it.
    pub since: u16,
    types: PhantomData<fn(Q) -> A>,
}

impl<Q, A> Question<Q, A> {
    /// One that every member knows.
    pub const fn new(channel: Channel) -> Self {
        Self { channel, since: Protocols::SPOKEN.oldest, types: PhantomData }
    }

    pub const fn since(self, version: u16) -> Self {
        Self { since: version, ..self }
    }
}

impl<Q, A> Clone for Question<Q, A> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<Q, A> Copy for Question<Q, A> {}

/// What the receiver reads as a `Q`: that itself, or a form of it that borrows its parts.
pub(crate) trait SentAs<Q>: Serialize {}

impl<Q: Serialize> SentAs<Q> for Q {}

impl<Q: Serialize> SentAs<(FileId, Q)> for (FileId, &Q) {}

pub const LOST_COPIES: Question<FileId, bool> = Question::new(Channel::LostCopies).since(12);
pub const SERIES: Question<(FileId, FileId), Vec<FileId>> = Question::new(Channel::Series);
pub const QUOTAS_CHANGED: Question<(), bool> = Question::new(Channel::QuotasChanged);
pub const FILE_NOTES: Question<(), bool> = Question::new(Channel::FileNotes);
pub const CLOCK: Question<(), (SystemTime, SystemTime)> = Question::new(Channel::Clock).since(12);
pub const LATEST_TIME: Question<bool, Option<SystemTime>> = Question::new(Channel::LatestTime).since(12);
pub const EXTENDED: Question<(FileId, u64), bool> = Question::new(Channel::Extended);
pub const RAISE: Question<(FileId, u64), ()> = Question::new(Channel::Raise).since(13);
/// Whether to answer for all members, and not only for the one that is asked.
pub const CATCH_UP: Question<bool, bool> = Question::new(Channel::CatchUp).since(13);
pub const SHRINKING: Question<FileId, ()> = Question::new(Channel::Shrinking).since(13);
pub const SHRUNK: Question<(FileId, u64), ()> = Question::new(Channel::Shrunk);
pub const MOVED: Question<Place, bool> = Question::new(Channel::Moved);
pub const MOVING: Question<FileId, bool> = Question::new(Channel::Moving);
pub const ENTERING: Question<FileId, bool> = Question::new(Channel::Entering).since(13);
pub const CHOWN_NOTICE: Question<FileId, ()> = Question::new(Channel::ChownNotice);
pub const HELD: Question<Vec<FileId>, Vec<FileId>> = Question::new(Channel::Held).since(12);
pub const FREED: Question<FileId, Option<Bytes>> = Question::new(Channel::Freed);
pub const JOURNALED_INODE: Question<u64, Option<FileId>> = Question::new(Channel::JournaledInode);
pub const RUNS: Question<FileId, bool> = Question::new(Channel::Runs);
pub const WRITES: Question<FileId, bool> = Question::new(Channel::Writes);
pub const NEW_PROGRAM: Question<FileId, ()> = Question::new(Channel::NewProgram);
pub const SPREAD: Question<Vec<FileId>, ()> = Question::new(Channel::Spread);
pub const NEW_USERS: Question<Vec<FileId>, ()> = Question::new(Channel::NewUsers);
pub const ENTER_EPOCH: Question<Epoch, bool> = Question::new(Channel::EnterEpoch).since(13);
pub const EXPECT_SNAPSHOT: Question<(), Option<bool>> = Question::new(Channel::ExpectSnapshot).since(13);
pub const SNAPSHOT_DELETED: Question<(), ()> = Question::new(Channel::SnapshotDeleted).since(13);
pub const GROWN: Question<(), Result<(), String>> = Question::new(Channel::Grown);
pub const OBSTACLE: Question<(FileId, Claim), Option<Claim>> = Question::new(Channel::Obstacle);

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("messages are plain data").into()
}
