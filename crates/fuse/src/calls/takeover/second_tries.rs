//! Telling a successor whose renames have been sent back, since the kernel makes no third try (see `dentries::turns`).
//!
//! A thread that is listed wrongly costs only a short reservation of the turn.

use zerocopy::IntoBytes;

use crate::calls::Adapter;
use crate::tables::{Note, Tables};

impl Adapter {
    /// Must follow each change of those threads, before the reply.
    pub(in crate::calls) fn note_second_tries(&self) {
        let Some(succession) = self.succession.get() else { return };
        match self.turns.threads() {
            threads if threads.is_empty() => succession.tables.write_note(Note::SecondTries, &[]),
            threads => succession.tables.write_servers_note(Note::SecondTries, threads.as_bytes()),
        }
    }

    pub(super) fn inherit_second_tries(&self, tables: &Tables) {
        for thread in tables.servers_note(Note::SecondTries).as_chunks().0 {
            let thread = u32::from_ne_bytes(*thread);
            self.turns.inherit(thread);
            self.retries.inherit(thread);
        }
    }
}
