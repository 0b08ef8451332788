//! Snapshots: the whole volume as it was at one moment. `allmend_format::snapshot` has the terms.
//!
//! | Step | Where |
//! |---|---|
//! | A snapshot is entered in the catalogue, and every member passes through its epoch. | `taking` |
//! | A write goes to new blocks where the old ones are a snapshot's. | `data::write_back` |
//! | A commit copies the metadata that a snapshot has, and lists all such blocks instead of freeing them. | `inode::txn::keeping` |
//! | A file of a snapshot is found by following its inode's copies. | `reading` |
//! | A deletion takes it out of the catalogue. | `catalogue` |
//! | Each node frees what it has listed, and no snapshot has any more. | `pruning` |
//!
//! **The catalogue's lock comes before those of files.** Readers hold it, so that nothing is freed under them. No change
//! of a file waits for it.

mod catalogue;
mod inventory;
mod prefetch;
mod pruning;
mod reading;
mod taking;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use allmend_format::snapshot::NAME_BYTES_MAX;
pub use allmend_format::snapshot::Snapshot;
use allmend_format::{Feature, FileId};
use serde::{Deserialize, Serialize};

pub use self::catalogue::SnapshotList;
pub use self::inventory::{DeadlistPlace, Inventory};
pub use self::reading::SnapshotFile;
use crate::Error;

/// The name in the root under which snapshots are shown.
pub const SNAPSHOTS_DIRECTORY: &str = ".snapshots";
/// How many snapshots a volume can have. A list of them then fits into an extended attribute.
const SNAPSHOTS_MAX: usize = 256;

/// What a node keeps in memory for snapshots, besides its `History`.
#[derive(Default)]
pub(crate) struct Snapshots {
    /// The catalogue's file, once it is known. It is never replaced.
    file: Cell<Option<FileId>>,
    /// What it held at its last reading, and its version then.
    catalogue: RefCell<Option<(u64, Rc<catalogue::Catalogue>)>>,
    found: reading::Found,
    prefetch: prefetch::Prefetch,
}

/// Why a snapshot could not be taken, deleted, held or released.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SnapshotError {
    #[error(
        "a snapshot's name has 1 to {NAME_BYTES_MAX} bytes, no slash and no control character, and is not `.` or `..`"
    )]
    BadName,
    #[error("there is one of that name already; delete it, or choose another name")]
    Exists,
    #[error("there is none of that name; `allmend snapshot list` shows them")]
    Missing,
    #[error("it is held; `allmend snapshot release` allows it to be deleted")]
    Held,
    #[error("the volume has {SNAPSHOTS_MAX} snapshots, which is the limit; delete one first")]
    TooMany,
    #[error("the volume has had all the four million snapshots that it can")]
    Exhausted,
    #[error(
        "the volume's root has a file or directory called {SNAPSHOTS_DIRECTORY}, which would hide them; rename it"
    )]
    Hidden,
    #[error(
        "the volume lacks the feature; upgrade every node, and run `allmend features enable URL snapshots`"
    )]
    FeatureOff,
    #[error("{0}")]
    Failed(String),
}

impl From<Error> for SnapshotError {
    fn from(error: Error) -> Self {
        match error {
            Error::FeatureOff(Feature::Snapshots) => Self::FeatureOff,
            other => Self::Failed(other.to_string()),
        }
    }
}
