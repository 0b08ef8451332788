//! Both sides of `ETXTBSY`, across a change of hands.
//!
//! Other nodes keep a running program from writers, and one that is being written from starters, but only for a while
//! (`allmend_fs`, `data/running.rs`). **So a successor gives such a descriptor back only if nobody has the other side, and a
//! running program has the contents with which it was started.** Otherwise every call through it fails.

use allmend_env::{failpoint, sleep, spawn};
use allmend_fs::{EXECUTE, Error, READ, WRITE};

use super::descriptors::Descriptor;
use crate::cache::inodes::Inode;
use crate::cache::tails::OPEN_MIN;
use crate::cache::to_wire;
use crate::calls::Adapter;
use crate::calls::handles::rights_for;
use crate::protocol::abi::Attr;

impl Adapter {
    /// For a descriptor that has just been opened with these `flags`, and has this `number`. If it stays open, starters will wait
    /// for this node's successor.
    pub(in crate::calls) fn announce_if_writing_program(&self, inode: &Inode, number: u64, flags: u32) {
        let writes_program = rights_for(flags) & WRITE != 0 && inode.attributes.told().mode & 0o111 != 0;
        if !(writes_program && inode.record.is_some() && self.fs.cluster().retains()) {
            return;
        }
        let (this, file) = (self.this.clone(), inode.file.id);
        spawn(async move {
            sleep(OPEN_MIN).await;
            if let Some(this) = this.upgrade().filter(|it| it.is_serving() && it.handle(number).is_ok()) {
                this.fs.register_if_writing(file).await;
                failpoint("fuse.program.announced").await;
            }
        });
    }

    /// For a `descriptor` that has been opened again and counted, so that nobody can take the other side from now on.
    pub(super) async fn readmit(
        &self,
        inode: &Inode,
        descriptor: Descriptor,
        attr: &Attr,
    ) -> Result<(), Error> {
        let (succession, rights) = (self.succession(), rights_for(descriptor.flags()));
        if rights == READ {
            return Ok(());
        }
        let here = self.keep_writers_from_programs(inode, rights).await;
        let reason = match here.map_err(|_| Error::Running).and(self.fs.readmit(inode.file.id, rights).await)
        {
            Err(Error::Running) if rights == EXECUTE => "a running program has been opened for writing",
            Err(Error::Running) => "a program that is open for writing has been started",
            Err(error) => return Err(error),
            Ok(_) if rights != EXECUTE => return Ok(()),
            Ok(version) if succession.is_same_program(descriptor, attr, version) => {
                succession.note_version(descriptor, version);
                return Ok(());
            }
            Ok(_) => "a running program has been written to",
        };
        tracing::warn!("while this mount had no node, {}", self.with_path(reason, inode.id));
        Err(Error::Stale)
    }

    /// For the sake of a successor of an older release. It does nothing if the descriptor with this `number` is no running program's.
    pub(super) async fn note_time_of_program(&self, number: u64) {
        let program =
            self.handle(number).ok().filter(|it| rights_for(it.flags) == EXECUTE).map(|it| it.handle.file());
        if let Some(program) = program
            && let Ok(attr) = self.fs.getattr(program).await
        {
            self.succession()
                .descriptors
                .borrow()
                .get(&number)
                .inspect(|it| it.set_modified(&to_wire(&attr)));
        }
    }
}
