//! The questions that are on their way to mappers (`data/mapper.rs`).
//!
//! The kernel's size and owner of an open file follow the notices of other nodes, and this node's own changes. An answer
//! that one of those has overtaken would undo it, and so is not used.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use allmend_format::FileId;

/// Each question's file, and whether its answer has been overtaken.
#[derive(Default)]
pub(crate) struct Unanswered(RefCell<Vec<(FileId, Weak<Cell<bool>>)>>);

impl Unanswered {
    /// The result says whether the answer has been overtaken.
    pub fn add(&self, file: FileId) -> Rc<Cell<bool>> {
        let (mut all, is_overtaken) = (self.0.borrow_mut(), Rc::default());
        all.retain(|(_, flag)| flag.strong_count() > 0);
        all.push((file, Rc::downgrade(&is_overtaken)));
        is_overtaken
    }

    /// Notes that this node is learning about `file` in another way.
    pub fn overtake(&self, file: FileId) {
        for (_, flag) in self.0.borrow().iter().filter(|(other, _)| *other == file) {
            flag.upgrade().inspect(|is_overtaken| is_overtaken.set(true));
        }
    }
}
