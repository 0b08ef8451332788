//! Keeping writers from a program that runs on another node, as a kernel does for its own (`ETXTBSY`).
//!
//! A running program has its file open, so its node is among those that the exclusive lock shows to have a pin. The
//! writer asks them. To start a program asks nobody, since any number of nodes do that at once.

use allmend_format::{FileId, Protocols};
use futures::future::join_all;

use crate::inode::{Exclusive, Inode};
use crate::{Error, FileKind, Fs, Result, peers};

impl Inode {
    pub(crate) fn is_program(&self) -> bool {
        self.kind() == FileKind::Regular && self.fields().mode.get() & 0o111 != 0
    }
}

impl Fs {
    /// Fails if another node runs `file`. Those that are asked need no lock for their answer.
    pub(crate) async fn expect_not_running(&self, file: &Exclusive) -> Result<()> {
        let mut nodes = self.locks.pinners(file.guard()).await?;
        nodes.retain(|node| self.cluster.protocol_with(*node).is_none_or(|it| it >= Protocols::PROGRAMS));
        let answers = join_all(nodes.into_iter().map(|node| self.ask::<bool>(node, peers::RUNS, &file.id)));
        tokio::select! {
            biased;
            answers = answers => if answers.contains(&Some(true)) { Err(Error::Running) } else { Ok(()) },
            stopped = self.cluster.stopped() => Err(stopped.into()),
        }
    }

    pub(crate) fn serve_writers_of_programs(&self) {
        self.serve(peers::RUNS, async |fs, _, file: FileId| {
            let Some(kernel) = fs.kernel_cache().filter(|kernel| kernel.is_running(file)) else {
                return false;
            };
            kernel.closes_heard().await;
            kernel.is_running(file)
        });
    }
}
