//! Reading a file whose pages another node, its *mapper*, has in a writable mapping.
//!
//! To take the lock would make the mapper's kernel drop those pages, even one that it has pinned and is about to copy
//! into (`invalidate_inode_pages2_range`). So the mapper marks the lock sticky, and other nodes send it their questions, as
//! they do to a directory's owner. It has the dirty pages written back, which leaves them in place, and answers with
//! what is durable.
//!
//! A mapper may always decline, and one that has died or is held up says nothing. The asker then takes the lock.

use std::ops::Range;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::{failpoint, reached, sleep};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::data::{Consulted, Inquiry, joined};
use crate::inode::Shared;
use crate::{Error, Fs, Lock, Result};

/// How often a question is put, or worked on, before the lock is left to settle it.
const TRIES_MAX: u32 = 8;

/// After waiting this long for a mapper, a node checks that it has the lock still.
const PATIENCE: Duration = Duration::from_millis(100);

/// After this long it takes the lock, so that it waits where `allmend status` shows it, and for no more than a recall would.
const ANSWER_MAX: Duration = Duration::from_secs(5);

/// The most that a mapper reads for one question.
const READ_BYTES_MAX: usize = 16 << 20;

/// Asks a mapper for some of the file's bytes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub offset: u64,
    pub length: usize,
}

impl Inquiry for Read {
    const CHANNEL: Channel = Channel::Read;
    type Answer = Bytes;

    async fn answer(&self, fs: &Fs, file: &Shared) -> Result<Bytes> {
        if self.length > READ_BYTES_MAX {
            return Err(Error::TooLarge);
        }
        reached("a mapper read for another node");
        fs.read_locked(file, self.offset, self.length, None).await.map(joined)
    }

    fn shows_stores_to(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length as u64)
    }
}

impl Fs {
    /// Locks `file` to read it, unless it has a mapper that answers `question` instead.
    pub(crate) async fn consult_mapper<Q: Inquiry>(
        &self,
        file: FileId,
        question: &Q,
    ) -> Result<Consulted<Q::Answer>> {
        match self.locks.lock_cached(Lock::File(file).key(), Mode::Shared) {
            Some(guard) => self.shared_with(file, guard).await.map(Consulted::Here),
            None => Box::pin(self.lock_or_ask(file, question)).await,
        }
    }

    async fn lock_or_ask<Q: Inquiry>(&self, file: FileId, question: &Q) -> Result<Consulted<Q::Answer>> {
        for _ in 0..TRIES_MAX {
            let mapper = match self.lock_or_mapper(file).await? {
                Ok(guard) => return self.shared_with(file, guard).await.map(Consulted::Here),
                Err(mapper) => mapper,
            };
            let is_overtaken = self.unanswered.add(file);
            let answer = tokio::select! {
                biased;
                answer = self.ask_owner(mapper, file, question) => answer,
                outcome = self.outlast_mapper(file, mapper) => outcome.map(|()| None)?,
                () = sleep(ANSWER_MAX) => None,
            };
            match answer {
                Some(answer) if !is_overtaken.get() => return Ok(Consulted::There(answer)),
                Some(_) => reached("a mapper's answer was overtaken"),
                None if self.cluster.view().standing(mapper).is_some() => break,
                None => reached("a mapper died before it answered"),
            }
        }
        self.shared(file).await.map(Consulted::Here)
    }

    async fn lock_or_mapper(&self, file: FileId) -> Result<Result<Guard, NodeId>> {
        let key = Lock::File(file).key();
        self.unless_blocked(&[(key, Mode::Shared)], self.locks.lock_or_holder(key, Mode::Shared)).await
    }

    /// Returns once the lock has left `mapper`. If that is silent, this is a wait for the lock like any other.
    async fn outlast_mapper(&self, file: FileId, mapper: NodeId) -> Result<()> {
        sleep(PATIENCE).await;
        while self.lock_or_mapper(file).await?.err() == Some(mapper) {
            sleep(PATIENCE).await;
        }
        Ok(())
    }

    /// `None` unless this node is the mapper of `file`, and after an error, which the asker then meets for itself.
    pub(crate) async fn answer_as_mapper<Q: Inquiry>(&self, file: FileId, question: &Q) -> Option<Q::Answer> {
        let _turn = self.background_turn()?;
        let locked = self.with_stores(file, question.shows_stores_to()).await?;
        let (answer, last_change) = (question.answer(self, &locked).await.ok()?, locked.last_change.get());
        drop(locked);
        failpoint("fs.mapper.before_commit").await;
        self.journal.durable(last_change).await.ok()?;
        self.expect_unfenced().ok()?;
        failpoint("fs.mapper.before_answer").await;
        Some(answer)
    }

    /// Locks a file of which this node is the mapper, once all its writes and the stores to `bytes` are in transactions.
    async fn with_stores(&self, file: FileId, bytes: Range<u64>) -> Option<Shared> {
        let kernel = self.kernel_cache()?;
        let expect_lock = || self.locks.is_sticky(Lock::File(file).key()).then_some(());
        for _ in 0..TRIES_MAX {
            expect_lock()?;
            let changes = kernel.changes_beside_stores(file);
            // The write-backs need the lock, so no guard is held yet.
            kernel.write_back(file, bytes.clone()).await.then_some(())?;
            expect_lock()?;
            let locked = self.shared_without_buffer(file).await.ok()?;
            if !kernel.is_mapped(file) {
                return None;
            }
            // Otherwise the answer could show such a change, and not a store that came before it.
            if kernel.changes_beside_stores(file) == changes {
                return Some(locked);
            }
        }
        None
    }
}
