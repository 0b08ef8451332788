//! Keeping a running program's record up to date with its file's `mtime`.
//!
//! Nobody can write to the file while this node has it running, but anybody may once the node is fenced. A successor tells
//! that by the `mtime`, which a mere `touch` changes too.

use std::time::Duration;

use allmend_env::{sleep, spawn};
use allmend_fs::EXECUTE;

use super::Phase;
use crate::cache::to_wire;
use crate::calls::Adapter;
use crate::calls::handles::rights_for;

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Adapter {
    /// For a descriptor that has just been opened with these `flags`, and has this `number`.
    pub(in crate::calls) fn follow_if_program(&self, number: u64, flags: u32) {
        if self.succession.get().is_none() || rights_for(flags) != EXECUTE {
            return;
        }
        let this = self.this.clone();
        spawn(async move {
            loop {
                sleep(LOOK_EVERY).await;
                let Some(this) = this.upgrade().filter(|it| it.is_serving() && it.handle(number).is_ok())
                else {
                    return;
                };
                if this.succession().phase.get() == Phase::Serving {
                    this.note_time_of_program(number).await;
                    allmend_env::failpoint("fuse.program.noted").await;
                }
            }
        });
    }

    /// It does nothing if the descriptor with this `number` is no running program's.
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
