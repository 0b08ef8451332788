//! What one mount has done in each directory, which says what its death may fairly hold up.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::node::{DirId, unix_seconds};

/// A node that has left a directory alone for this long should hold nothing there but caches.
pub const LATELY_S: f64 = 3.0;

const STAMPS_PER_SECOND: f64 = 10.0;
const NEVER: u64 = 0;
const ONLY_READ: u64 = 1;

/// What a dead node had done in the directory that another node's call works in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Contact {
    Untouched,
    /// It had only read there, or made its last change over [`LATELY_S`] before its death.
    Cached,
    Changed,
}

/// For each directory: [`NEVER`], [`ONLY_READ`], or the Unix time of the last change in tenths of a second.
pub struct Footprint(Box<[AtomicU64]>);

impl Footprint {
    pub fn new(directories: usize) -> Footprint {
        Footprint((0..directories).map(|_| AtomicU64::new(NEVER)).collect())
    }

    pub fn copy(&self) -> Footprint {
        Footprint(self.0.iter().map(|cell| cell.load(Relaxed).into()).collect())
    }

    /// Notes a call in `directory`, and returns whether that is anything new.
    pub fn touch(&self, directory: DirId, changes: bool) -> bool {
        let stamp = if changes { (unix_seconds() * STAMPS_PER_SECOND).ceil() as u64 } else { ONLY_READ };
        self.0[directory].load(Relaxed) < stamp && self.0[directory].fetch_max(stamp, Relaxed) < stamp
    }

    /// Each directory's class, for a mount that ended at this Unix time.
    pub fn contacts(&self, ended_s: f64) -> Vec<Contact> {
        let contact = |cell: &AtomicU64| match cell.load(Relaxed) {
            NEVER => Contact::Untouched,
            stamp if (stamp as f64 / STAMPS_PER_SECOND) < ended_s - LATELY_S => Contact::Cached,
            _ => Contact::Changed,
        };
        self.0.iter().map(contact).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_counts_as_a_read_once_it_is_old() {
        let footprint = Footprint::new(3);
        footprint.touch(1, false);
        footprint.touch(2, true);
        footprint.touch(2, false);
        let now_s = unix_seconds();
        assert_eq!(footprint.contacts(now_s), [Contact::Untouched, Contact::Cached, Contact::Changed]);
        assert_eq!(footprint.contacts(now_s + LATELY_S + 1.0)[2], Contact::Cached);
    }
}
