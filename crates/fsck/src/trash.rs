//! The trash's records, held against the counts in the inodes.
//!
//! A repair drops a record whose file is missing, and counts the others anew. A file in the trash that is left with no record has
//! been deleted by its user, so it is listed as an orphan. The same goes for a bin that nothing leads to.

use crate::Problem;
use crate::census::{Census, FileNumber};

/// An item of a bin or of the trash file, or the root's pointer to that.
#[derive(Clone, Copy)]
pub(crate) struct Reference {
    pub from: FileNumber,
    pub to: FileNumber,
    pub is_to_bin: bool,
}

impl Census {
    /// Whether `file` is there, and is a bin or not as a reference says.
    pub fn suits_reference(&self, file: FileNumber, is_to_bin: bool) -> bool {
        self[file].kind.is_some() && self[file].is_bin == is_to_bin
    }

    /// Counts the sound references of a finished census, and notes what is wrong.
    pub fn judge_records(&mut self) {
        for Reference { from, to, is_to_bin } in std::mem::take(&mut self.references) {
            if self.suits_reference(to, is_to_bin) {
                self[to].references = self[to].references.saturating_add(1);
            } else {
                let id = self[to].id;
                self.blame(
                    from,
                    Problem::Trash,
                    format_args!("it keeps inode {id} for the trash, and that is lost"),
                );
            }
        }
        let miscounted = self.existing().filter(|(_, file, _)| file.records != file.references);
        for (number, stated, found) in
            Vec::from_iter(miscounted.map(|(number, it, _)| (number, it.records, it.references)))
        {
            self.blame(
                number,
                Problem::Trash,
                format_args!("it counts {stated} records in the trash and has {found}"),
            );
        }
    }
}
