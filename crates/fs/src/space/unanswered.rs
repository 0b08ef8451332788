//! Orphans that a program may hold without having opened them, on a node that has not said whether it does (see `held`).
//!
//! Such a file stays until that node answers or has been fenced. No call may wait or fail on that account, so a shortage of
//! ledger, quota or space gives the file up. A program that did hold it then gets `ESTALE`.

use std::cell::RefCell;

use allmend_env::reached;
use allmend_format::FileId;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Kept,
    GivenUp,
}

#[derive(Default)]
pub(crate) struct Unanswered(RefCell<FxHashMap<FileId, Fate>>);

impl Unanswered {
    /// Notes whether all nodes have answered the latest question about `file`.
    pub(crate) fn note(&self, file: FileId, is_answered: bool) {
        match is_answered {
            true => self.forget(file),
            false => _ = self.0.borrow_mut().entry(file).or_insert(Fate::Kept),
        }
    }

    pub(crate) fn keeps(&self, file: FileId) -> bool {
        self.0.borrow().get(&file) == Some(&Fate::Kept)
    }

    pub(super) fn forget(&self, file: FileId) {
        self.0.borrow_mut().remove(&file);
    }

    pub(super) fn give_up(&self, file: FileId) {
        self.0.borrow_mut().entry(file).and_modify(give_up);
    }

    /// Gives up all that are `wanted`. False if none of those was being kept.
    pub(super) fn give_up_all(&self, wanted: impl Fn(FileId) -> bool) -> bool {
        let mut files = self.0.borrow_mut();
        let kept = files.iter_mut().filter(|(file, fate)| **fate == Fate::Kept && wanted(**file));
        kept.map(|(_, fate)| give_up(fate)).count() > 0
    }
}

fn give_up(fate: &mut Fate) {
    reached("a shortage took a file that a silent node may hold");
    *fate = Fate::GivenUp;
}
