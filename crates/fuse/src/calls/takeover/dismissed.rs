//! The calls of killed programs that are failed while no node serves. The kernel sends none of them again.
//!
//! So what they mean is left in the tables: a close ends its process's `fcntl` locks, which the successor takes up, and an
//! open has made no descriptor, though the last node may have recorded one.

use zerocopy::{FromBytes, IntoBytes};

use super::descriptors::Descriptor;
use super::{Phase, RESENT, Succession};
use crate::calls::Adapter;
use crate::protocol::abi::{FlushIn, Opcode};
use crate::protocol::request::Request;
use crate::tables::{Note, Tables};

/// For a successor that has not joined yet, and is about to fail `request`.
pub fn note_dismissal(tables: &Tables, request: &Request) {
    match request.opcode() {
        Some(Opcode::Flush) => request.peek().iter().for_each(|flush| note_close(tables, flush)),
        Some(Opcode::Open | Opcode::Opendir | Opcode::Create | Opcode::Tmpfile) => {
            let unique = request.header.unique & !RESENT;
            let made = tables.handles.records().filter(|it| Descriptor(*it).request() == unique);
            made.for_each(|record| tables.handles.remove(record));
        }
        _ => {}
    }
}

fn note_close(tables: &Tables, flush: &FlushIn) {
    let (earlier, close) = (tables.servers_note(Note::Closes), [flush.handle, flush.lock_owner]);
    tables.write_servers_note(Note::Closes, &[&earlier, close.as_bytes()].concat());
}

impl Adapter {
    /// Notes that the request with this number has been failed, though its call runs on.
    pub(in crate::calls) fn abandon_on_record(&self, unique: u64, flush: Option<&FlushIn>) {
        let Some(succession) = self.succession.get() else { return };
        if let Some(flush) = flush.filter(|_| succession.phase.get() != Phase::Serving) {
            note_close(&succession.tables, flush);
        }
        succession.tables.write_note(Note::Request(unique & !RESENT), &[]);
    }

    /// For a successor that has taken the locks back.
    pub(super) fn end_locks_of_dismissed(&self, succession: &Succession) {
        for close in succession.tables.servers_note(Note::Closes).chunks(size_of::<[u64; 2]>()) {
            let [handle, lock_owner] = <[u64; 2]>::read_from_bytes(close).expect("a note is whole");
            self.end_locks(&FlushIn { handle, lock_owner, ..Default::default() });
        }
    }
}
