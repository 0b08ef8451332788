//! Who last kept a partition of the lock table. The table itself lives only in the nodes' memory.
//!
//! The sector changes only by compare-and-write. One that is blank or damaged names nobody, and the
//! table is then rebuilt from what the members hold. Epochs are numbers of views, which is why even a
//! view that `fsck` rebuilds goes on from a higher number.

use serde::{Deserialize, Serialize};

use crate::{InSector, NodeId};

/// How many keepers a partition has, in a cluster that is large enough.
pub const KEEPERS_MAX: usize = 3;

/// The sector of one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperRecord {
    /// The number of the view in which these keepers took over.
    pub epoch: u64,
    /// Random, so that no two attempts to take over write the same bytes.
    pub attempt: u64,
    /// The keepers, all of which had the table before this was written.
    pub keepers: Vec<NodeId>,
    /// Orders the epochs of one view. It is zero, as is the padding of a sector without it, unless the volume has
    /// [`Feature::Racks`](crate::Feature::Racks).
    pub detour: u32,
}

impl InSector for KeeperRecord {
    const MAGIC: [u8; 4] = *b"AmKp";

    fn is_sound(&self) -> bool {
        self.keepers.len() <= KEEPERS_MAX
    }
}
