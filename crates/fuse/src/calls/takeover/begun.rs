//! The changes that have begun and have not been answered, and how a successor finishes them.
//!
//! Each is marked before it has any effect, along with its [deed](allmend_fs::keep_deeds). The kernel sends its request again,
//! and the file system finds out how far it had come. If that stays in doubt the call says `EIO`, and never another error,
//! which would claim that nothing has happened.

use std::cell::Cell;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;

use super::Succession;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::{FallocateIn, Opcode};
use crate::protocol::request::Request;
use crate::tables::{Deed, Record, Tables};

#[derive(Clone, Copy)]
pub(super) struct Mark(Record, Deed);

impl Mark {
    pub fn remove(self, tables: &Tables) {
        tables.begun.remove(self.0);
        tables.remove_deed(self.1);
    }
}

impl Succession {
    /// Reads the marks of the requests that are `unanswered`, and takes the others out.
    pub(super) fn inherit_marks(&self, unanswered: &FxHashSet<u64>) {
        let (tables, mut deeds) = (&self.tables, FxHashMap::from_iter(self.tables.deeds()));
        for record in tables.begun.records() {
            let unique = record.get(0);
            let mark = Mark(record, deeds.remove(&unique).unwrap_or_else(|| tables.add_deed(unique)));
            match unanswered.contains(&unique) {
                true => _ = self.half_made.borrow_mut().insert(unique, mark),
                false => mark.remove(tables),
            }
        }
        deeds.into_values().for_each(|deed| tables.remove_deed(deed));
    }
}

impl Adapter {
    /// Carries out a change. It gets a `mark` if it has none from an earlier node.
    pub(super) async fn carry_out_marked(
        &self,
        (unique, mark): (u64, Rc<Cell<Option<Mark>>>),
        opcode: Opcode,
        request: &mut Request,
    ) -> Answer {
        let (tables, inherited) = (self.succession().tables.clone(), mark.get());
        allmend_fs::keep_deeds(move |deed| {
            let own =
                mark.get().unwrap_or_else(|| Mark(tables.begun.add(&[unique]), tables.add_deed(unique)));
            own.1.set(deed);
            mark.set(Some(own));
        });
        let mut may_be_made = false;
        // Nobody can have seen an unnamed file that an earlier node has made, and the sweep frees it.
        if let Some(Mark(_, deed)) = inherited.filter(|_| opcode != Opcode::Tmpfile) {
            may_be_made = Box::pin(self.fs.resume(&deed.get())).await.or(Err(Errno::IO))?;
        }
        let only_reserves = opcode == Opcode::Fallocate
            && request.peek().is_ok_and(|it: FallocateIn| it.mode & !libc::FALLOC_FL_KEEP_SIZE == 0);
        self.carry_out(opcode, request).await.map_err(|errno| match errno {
            // These may always leave a part reserved.
            Errno::NOSPC | Errno::DQUOT if only_reserves => errno,
            _ if may_be_made => Errno::IO,
            _ => errno,
        })
    }
}
