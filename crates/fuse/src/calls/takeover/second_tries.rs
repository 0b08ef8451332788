//! Telling a successor whose renames have been sent back, since the kernel makes no third try (see `dentries::turns`).
//!
//! A thread that is listed wrongly costs only a short reservation of the turn.

use rustc_hash::FxHashMap;
use zerocopy::IntoBytes;

use crate::calls::Adapter;
use crate::tables::{Note, Tables};

impl Adapter {
    /// Must follow each change of those threads, before the reply.
    pub(in crate::calls) fn note_second_tries(&self) {
        let Some(succession) = self.succession.get() else { return };
        let threads = self.turns.threads();
        let targets = Vec::from_iter(
            threads.iter().filter_map(|it| Some([(*it).into(), self.retries.ending_for(*it)?])),
        );
        for (note, bytes) in
            [(Note::SecondTargets, targets.as_bytes()), (Note::SecondTries, threads.as_bytes())]
        {
            match bytes {
                [] => succession.tables.write_note(note, &[]),
                bytes => succession.tables.write_servers_note(note, bytes),
            }
        }
    }

    pub(super) fn inherit_second_tries(&self, tables: &Tables) {
        let noted = tables.servers_note(Note::SecondTargets);
        let targets =
            noted.as_chunks::<16>().0.iter().map(|pair| -> [u64; 2] { zerocopy::transmute!(*pair) });
        let endings = FxHashMap::from_iter(targets.map(|[thread, ending]| (thread as u32, ending)));
        for thread in tables.servers_note(Note::SecondTries).as_chunks().0 {
            let thread = u32::from_ne_bytes(*thread);
            self.turns.inherit(thread);
            self.retries.inherit(thread, endings.get(&thread).copied());
        }
    }
}
