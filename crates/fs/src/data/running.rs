//! Keeping a program's writers and those who run it apart, as a kernel does on one machine (`ETXTBSY`).
//!
//! A running program has its file open, so its node is among those that the exclusive lock shows to have a pin. The
//! writer asks them.
//!
//! Any number of nodes start a program at once, so they must neither take that lock nor ask each other. But a writer has
//! had it, and before it goes, the writer's node pins the file's [`Lock::Presence`]. A starter asks only the nodes that
//! have that pin. If there is no writer, none can come while the starter keeps its lock.
//!
//! Only the writers of programs register, and those who may store to a mapping. So whoever gives a file its first execute bit has those that it has do so first.
//! A program can outlive its last execute bit. So the loss of that leaves [`Flag::WasProgram`], until a writer finds no runner.

use std::time::Duration;

use allmend_env::{now, sleep};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_locks::Mode;
use futures::future::{join_all, try_join_all};

use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Inode, Shared, is_program, may_be_running};
use crate::volume::unless_gone;
use crate::{Attr, Error, FileKind, Fs, Lock, Presence, Result, peers};

/// A `close` does not wait for its `RELEASE`, which the kernel may hold back behind a read-ahead.
const CLOSING_MAX: Duration = Duration::from_millis(250);
const CLOSING_POLL: Duration = Duration::from_millis(5);

impl Inode {
    pub(crate) fn is_program(&self) -> bool {
        is_program(&self.fields())
    }

    pub(crate) fn may_be_running(&self) -> bool {
        may_be_running(&self.fields())
    }
}

impl Fs {
    /// Fails if another node runs `file`, which is being opened for writing. Returns its attributes.
    pub(crate) async fn admit_writer(&self, file: FileId) -> Result<Attr> {
        self.with_space(async |space| {
            let locked = self.exclusive(file).await?;
            self.expect_not_running(&locked).await?;
            let runs_here = self.kernel_cache().is_some_and(|kernel| kernel.is_running(file));
            if locked.fields().has(Flag::WasProgram) && !locked.has_unwritten() && !runs_here {
                let mut edit = Edit::new(self, &locked, space);
                edit.fields().set(Flag::WasProgram, false);
                self.commit([edit]).await?;
            }
            Ok(self.attr(&locked))
        })
        .await
    }

    /// Fails if another node runs `file`. Those that are asked need no lock for their answer.
    pub(crate) async fn expect_not_running(&self, file: &Exclusive) -> Result<()> {
        // A silent node keeps the lock here for seconds, and with it the buffer. A loss is told to the file's writers.
        _ = Box::pin(self.write_back(file)).await;
        let nodes = self.locks.pinners(file.guard()).await?;
        let runs = async |node| unless_gone(self.ask(node, peers::RUNS, &file.id).await);
        let answers = try_join_all(nodes.into_iter().map(runs));
        tokio::select! {
            biased;
            answers = answers => if answers?.contains(&Some(true)) { Err(Error::Running) } else { Ok(()) },
            stopped = self.cluster.stopped() => Err(stopped.into()),
        }
    }

    /// Fails if another node has `file` open for writing. Those that are asked need no lock for their answer.
    pub(crate) async fn expect_no_writer(&self, file: &Shared) -> Result<()> {
        if self.locks.is_unheard_of(Lock::File(file.id).key()) {
            return Ok(());
        }
        // The caller has just emptied the buffer, so there is a writer here. Its data must not wait for an answer.
        if file.has_unwritten() {
            return Err(Error::Running);
        }
        let nodes = self.locks.holders(Lock::Presence(file.id.block()).key()).await?;
        let writes = async |node| {
            let answer = async { unless_gone(self.ask(node, peers::WRITES, &file.id).await) };
            matches!(self.unless_unrecoverable(node, answer).await, Ok(Ok(Some(true)) | Err(_)))
        };
        let answers = tokio::select! {
            biased;
            answers = join_all(nodes.into_iter().map(writes)) => answers,
            stopped = self.cluster.stopped() => return Err(stopped.into()),
        };
        file.lacks_writers.set(!answers.contains(&true));
        if file.lacks_writers.get() { Ok(()) } else { Err(Error::Running) }
    }

    /// Must come before `file` gets these `permissions`. Those that are asked need no lock of it for their answer.
    pub(crate) async fn have_writers_register(&self, file: &Exclusive, permissions: u32) -> Result<()> {
        if permissions & 0o111 == 0 || file.kind() != FileKind::Regular || file.is_program() {
            return Ok(());
        }
        file.lacks_writers.set(false);
        let nodes = self.other_openers(file).await?;
        let tell = async |node| {
            let answer = self.ask(node, peers::NEW_PROGRAM, &file.id);
            unless_gone(self.unless_unrecoverable(node, answer).await?)
        };
        tokio::select! {
            biased;
            answers = try_join_all(nodes.into_iter().map(tell)) => answers.map(drop),
            stopped = self.cluster.stopped() => Err(stopped.into()),
        }
    }

    /// Must come before the exclusive lock of a `program` goes, and before a page of any file is filled for stores.
    pub(crate) async fn register_if_writing(&self, program: FileId) {
        let is_due = || {
            self.is_being_written(program)
                && self.open_file(program).is_some_and(|open| open.writing.borrow().is_none())
        };
        if is_due()
            && let Some(_turn) = self.background_turn()
            && let Ok(guard) = self.take_lock(Lock::Presence(program.block()).key(), Mode::Shared).await
        {
            let presence = Presence::new(self, guard.pin());
            self.open_file(program).inspect(|open| drop(open.writing.replace(Some(presence))));
        }
    }

    fn is_being_written(&self, file: FileId) -> bool {
        self.kernel_cache().is_some_and(|kernel| kernel.is_being_written(file))
    }

    pub(crate) fn serve_writers_of_programs(&self) {
        self.serve(peers::WRITES, async |fs, _, file: FileId| {
            let give_up = now() + CLOSING_MAX;
            while let Some(kernel) = fs.kernel_cache().filter(|kernel| kernel.is_being_written(file)) {
                if now() > give_up {
                    kernel.ends_heard(file).await;
                    return kernel.is_being_written(file);
                }
                sleep(CLOSING_POLL).await;
            }
            fs.open_file(file).inspect(|open| drop(open.writing.take()));
            false
        });
        self.serve(peers::NEW_PROGRAM, async |fs, _, file: FileId| fs.register_if_writing(file).await);
        self.serve(peers::RUNS, async |fs, _, file: FileId| {
            let Some(kernel) = fs.kernel_cache().filter(|kernel| kernel.is_running(file)) else {
                return fs.runs_in_trust(file);
            };
            kernel.ends_heard(file).await;
            kernel.is_running(file) || fs.runs_in_trust(file)
        });
    }
}
