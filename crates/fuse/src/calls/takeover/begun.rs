//! The changes that have begun and have not been answered, and how a successor finishes them.
//!
//! Each is marked before it has any effect, along with its [`Intent`]. The kernel sends its request again, and the file system
//! looks up its receipt. A change that may have been made says `EIO` if it fails, and never another error, which would claim
//! that nothing has happened.

use allmend_fs::Intent;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;

use super::Succession;
use super::admission::Admitted;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::Opcode;
use crate::protocol::request::Request;
use crate::tables::{Record, Slip, Tables};

#[derive(Clone, Copy)]
pub(super) struct Mark(Record, Slip);

impl Mark {
    pub fn remove(self, tables: &Tables) {
        tables.begun.remove(self.0);
        tables.remove_slip(self.1);
    }
}

impl Succession {
    /// Reads the marks of the requests that are `unanswered`, and takes the others out.
    pub(super) fn inherit_marks(&self, unanswered: &FxHashSet<u64>) {
        let (tables, mut slips) = (&self.tables, FxHashMap::from_iter(self.tables.slips()));
        for record in tables.begun.records() {
            let unique = record.get(0);
            let mark = Mark(record, slips.remove(&unique).unwrap_or_else(|| tables.add_slip(unique)));
            match unanswered.contains(&unique) {
                true => _ = self.half_made.borrow_mut().insert(unique, mark),
                false => mark.remove(tables),
            }
        }
        slips.into_values().for_each(|slip| tables.remove_slip(slip));
    }
}

impl Adapter {
    /// Carries out a change. It gets a `mark` if it has none from an earlier node.
    pub(super) async fn carry_out_marked(
        &self,
        admitted: &Admitted,
        opcode: Opcode,
        request: &mut Request,
    ) -> Answer {
        let (tables, unique, mark) =
            (self.succession().tables.clone(), admitted.unique, admitted.mark.clone());
        let inherited = mark.get();
        let intent = Intent::keep(move |notes| match mark.get() {
            Some(Mark(_, slip)) => slip.set(notes),
            None => {
                // In this order, since a mark with an empty slip leaves its call in doubt.
                let slip = tables.add_slip(unique);
                slip.set(notes);
                mark.set(Some(Mark(tables.begun.add(&[unique]), slip)));
            }
        });
        // A write that has been buffered may get its commit at any time until the reply.
        admitted.intent.set(Some(intent.clone()));
        // Nobody can have seen an unnamed file that an earlier node has made, and the sweep frees it.
        if let Some(Mark(_, slip)) = inherited.filter(|_| opcode != Opcode::Tmpfile) {
            self.fs.resume(&intent, &slip.get()).await.or(Err(Errno::IO))?;
        }
        let answer = match intent.copied_to().transpose().filter(|_| opcode == Opcode::Copy) {
            Some(end) => Box::pin(self.answer_copy_again(request, end.or(Err(Errno::IO))?)).await,
            None => self.carry_out(opcode, request).await,
        };
        answer.map_err(|errno| if intent.has_shown() { Errno::IO } else { errno })
    }
}
