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
//!
//! While a mount changes hands, its trustees answer for both sides (`advisory::trust`). After a death, a writer waits for the
//! successor of a node that has the program pinned as a tail, and a starter for that of a registered writer. Both of those can
//! lapse, so **a successor asks again before it gives either side its descriptor back.**

use std::time::Duration;

use allmend_env::{failpoint, now, sleep};
use allmend_format::inode::Flag;
use allmend_format::{FileId, NodeId};
use allmend_locks::Mode;
use futures::future::{join_all, try_join_all};

use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Inode, Shared, is_program, may_be_running};
use crate::silent::restart_if_void;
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
        loop {
            match self.admit_writer_unless_retained(file).await? {
                Some(attr) => return Ok(attr),
                None => self.outlast_retained_tails(file).await?,
            }
        }
    }

    /// `None` if only a successor may be able to tell.
    async fn admit_writer_unless_retained(&self, file: FileId) -> Result<Option<Attr>> {
        self.with_space(async |space| {
            let locked = self.exclusive(file).await?;
            self.expect_not_running(&locked).await?;
            // Nothing runs from an empty file. Many a lock file is one, and has execute bits by accident.
            if self.attr(&locked).size > 0 && self.may_have_retained_tail(file) {
                return Ok(None);
            }
            let runs_here = self.kernel_cache().is_some_and(|kernel| kernel.is_running(file));
            if locked.fields().has(Flag::WasProgram) && !locked.has_unwritten() && !runs_here {
                let mut edit = Edit::new(self, &locked, space);
                edit.fields().set(Flag::WasProgram, false);
                self.commit([edit]).await?;
            }
            Ok(Some(self.attr(&locked)))
        })
        .await
    }

    /// Fails if another node has `file` open for writing. Returns the retained nodes that may have had it so.
    pub(crate) async fn admit_runner(&self, file: &Shared) -> Result<Vec<NodeId>> {
        if self.locks.is_unheard_of(Lock::File(file.id).key()) {
            return Ok(Vec::new());
        }
        self.expect_no_writer(file).await?;
        let retained = self.locks.retained_holders(Lock::Presence(file.id.block()).key()).await?;
        file.lacks_writers.set(retained.is_empty());
        Ok(retained)
    }

    /// Waits until none of these `nodes` is retained. Their successors need the lock of the `program`.
    pub(crate) async fn outlast_retained_writers(&self, program: FileId, nodes: &[NodeId]) -> Result<()> {
        let name = self.describe_lock(Lock::File(program));
        tracing::info!(
            "a start of {name} waits for the successor of node {}, which was writing it",
            nodes[0]
        );
        self.outlast_retained(nodes).await
    }

    /// For a successor that has just counted a descriptor with these `rights`, which runs `file` or writes to it. Fails if another
    /// node has the other side by now. Returns the version of the contents. It waits for no other successor, since that asks too.
    #[allmend_env::boxed]
    pub async fn readmit(&self, file: FileId, rights: u32) -> Result<u64> {
        let (version, may_be_running) = restart_if_void(async || {
            let locked = self.shared(file).await?;
            if rights == crate::EXECUTE {
                self.expect_no_writer(&locked).await?;
            }
            let version = locked.fields().content_version.get();
            Ok((version, locked.may_be_running()))
        })
        .await?;
        if may_be_running && rights & crate::WRITE != 0 {
            // Whoever takes this lock to start it then learns that it has a writer here.
            self.expect_not_running(&self.exclusive(file).await?).await?;
        }
        Ok(version)
    }

    /// Fails if another node runs `file`. Those that are asked need no lock for their answer.
    pub(crate) async fn expect_not_running(&self, file: &Exclusive) -> Result<()> {
        // A silent node keeps the lock here for seconds, and with it the buffer. A loss is told to the file's writers.
        _ = Box::pin(self.write_back(file)).await;
        if self.runs_in_trust(file.id) {
            return Err(Error::Running);
        }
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
    async fn expect_no_writer(&self, file: &Shared) -> Result<()> {
        // The caller has just emptied the buffer, so there is a writer here. Its data must not wait for an answer.
        if file.has_unwritten() {
            return Err(Error::Running);
        }
        let writes = async |node| {
            failpoint("fs.running.before_asking").await;
            let answer = async { unless_gone(self.ask(node, peers::WRITES, &file.id).await) };
            matches!(self.unless_unrecoverable(node, answer).await, Ok(Ok(Some(true)) | Err(_)))
        };
        // A node that says no, or has gone, may have left its writer with trustees since it was listed.
        let mut asked = Vec::new();
        loop {
            let mut nodes = self.locks.holders(Lock::Presence(file.id.block()).key()).await?;
            nodes.retain(|node| !asked.contains(node));
            if self.is_written_in_trust(file.id) {
                return Err(Error::Running);
            } else if nodes.is_empty() {
                return Ok(());
            }
            asked.extend_from_slice(&nodes);
            let answers = tokio::select! {
                biased;
                answers = join_all(nodes.into_iter().map(writes)) => answers,
                stopped = self.cluster.stopped() => return Err(stopped.into()),
            };
            if answers.contains(&true) {
                return Err(Error::Running);
            }
        }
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
    pub async fn register_if_writing(&self, program: FileId) {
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
                if fs.is_bequeathing() {
                    // No close is heard now, and a trustee's question keeps every program here waiting.
                    return true;
                } else if now() > give_up {
                    kernel.ends_heard(file).await;
                    return kernel.is_being_written(file) || fs.is_written_in_trust(file);
                }
                sleep(CLOSING_POLL).await;
            }
            fs.open_file(file).inspect(|open| drop(open.writing.take()));
            fs.is_written_in_trust(file)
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
