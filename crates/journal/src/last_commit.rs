//! Noticing that the disk has been put back to a snapshot that lacks this node's last commit.
//!
//! Such a node must write nothing more, since its caches and its pool belong to a later state of the volume. Its
//! heartbeat shows most such snapshots, but not one that was taken since the last. So after each login the session
//! also reads the first sector of the last commit that the disk has confirmed, before it writes any block.

use std::cell::Cell;
use std::ops::Range;
use std::rc::{Rc, Weak};

use allmend_device::{Disk, Testimony, Witness};
use allmend_format::Sector;

/// Stands for the seal while there is no commit to look for.
const NONE: u64 = 0;
/// A seal with no more wrong bits than this is damaged, which proves nothing. Other contents differ in about 32.
const FLIPPED_BITS_MAX: u32 = 8;

/// The witness's `durable` is the seal with which that commit begins.
pub(crate) struct LastCommit(Rc<Witness>);

impl LastCommit {
    /// `offset` is any sector that can be read until there is a commit.
    pub fn new(offset: u64) -> Self {
        Self(Rc::new_cyclic(|witness: &Weak<Witness>| {
            let (witness, last_reading) = (witness.clone(), Cell::new(None));
            let testify = move |sector: &Sector, expected: u64| {
                let found = seal(sector);
                if expected == NONE || (found ^ expected).count_ones() <= FLIPPED_BITS_MAX {
                    return Testimony::Unfenced;
                }
                // Another path may have written there meanwhile, and a single read may be garbled.
                let is_current = witness.upgrade().is_some_and(|it| it.durable.get() == expected);
                if !is_current || last_reading.replace(Some((expected, found))) != Some((expected, found)) {
                    return Testimony::Unclear;
                }
                Testimony::RolledBack
            };
            let (offset, durable) = (Cell::new(offset), Cell::new(NONE));
            Witness {
                offset,
                testify: Box::new(testify),
                durable,
                precedes_preemption: false,
                may_be_slow: true,
            }
        }))
    }

    pub fn show_to(&self, disk: &Disk) {
        disk.heed(&self.0);
    }

    /// Notes that the disk has confirmed `commit`, which begins at `offset`.
    pub fn note(&self, offset: u64, commit: &[u8]) {
        self.0.offset.set(offset);
        self.0.durable.set(seal(commit));
    }

    /// Call it before `offsets` are written or unmapped, or left to another node.
    pub fn forget_within(&self, offsets: Range<u64>) {
        if offsets.contains(&self.0.offset.get()) {
            self.0.durable.set(NONE);
        }
    }
}

fn seal(commit: &[u8]) -> u64 {
    u64::from_le_bytes(*commit.first_chunk().expect("a commit has at least a sector"))
}
