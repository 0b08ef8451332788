//! The trash: in the trees that ask for it, a removed name can be put back.
//!
//! Nothing is moved or copied. A file stays the inode that it was, and each of these steps is one transaction:
//!
//! | Step | Where | What keeps the file afterwards |
//! |---|---|---|
//! | It loses a name, which is *noted* in its own tree. | `note` | its note, and its remover's ledger lists it |
//! | The note is filed as a *record* in the slot's *bin*. | `filing` | its record |
//! | With no name and closed everywhere, it is *trashed*: it loads as `Stale`, and no quota counts it. | `sweep` | its record |
//! | The record expires, and a ledger lists the file again. | `expiry` | nothing, if that was its last |
//! | Or the record becomes a name again. | `names::relink` | that name |
//!
//! So a removal takes no further lock, and after a crash replay and the ledger's adoption are the whole recovery.
//! Records name their directories by id, and removed directories are kept like files. From that, `search` rebuilds paths,
//! however many nodes have had a part in the removal, and a `job` lists or `restore`s them.
//!
//! **A bin's lock comes after all others,** and its holder waits for no other.

mod adopted;
mod bins;
mod clocks;
mod expiry;
mod filing;
mod job;
mod keeping;
mod latest;
mod note;
mod openings;
mod pending;
mod restore;
mod room;
mod search;
mod share;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use allmend_env::Instant;
use allmend_format::FileId;
use tokio::sync::Notify;

pub use self::bins::TrashPlace;
pub use self::job::{Obstacle, TrashAction, TrashEvent, TrashItem, TrashJob, TrashQuery};
use crate::Error;

/// What a node keeps in memory for the trash.
#[derive(Default)]
pub(crate) struct Trash {
    /// The trash file and this slot's bin, once they are known. Neither is ever replaced.
    file: Cell<Option<FileId>>,
    own_bin: Cell<Option<FileId>>,
    /// Why that bin did not take the last note. Nothing that it would have to keep is removed meanwhile.
    bin_damage: RefCell<Option<Error>>,
    clocks: clocks::Clocks,
    latest: latest::Latest,
    vacated: keeping::Vacated,
    /// The files that may have notes to be filed.
    unfiled: RefCell<Vec<FileId>>,
    own_notes: adopted::OwnNotes,
    noted: Notify,
    /// How many blocks of expired files some sweep is about to free, and when the last of them expired.
    being_freed: Cell<Option<(u64, Instant)>>,
    /// Until when the volume may hold deleted files that were spared for a successor.
    spared_until: Cell<Instant>,
    /// When all bins were last found empty, unless a record has been seen since.
    found_empty_at: Cell<Option<Instant>>,
    /// How many blocks a full thin disk was last given, and when. It is locked while the disk is given more.
    last_portion: tokio::sync::Mutex<Option<(u64, Instant)>>,
    memory: Rc<share::Memory>,
    /// When the log was last told that the trash is emptied early.
    warned_at: Cell<Option<Instant>>,
    /// Signalled when the superblock has changed, and may now say that there is a trash.
    pub may_have_begun: Notify,
}
