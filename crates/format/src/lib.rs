//! Every structure that Allmend keeps on disk. Nothing here does I/O.
//!
//! The mount, `mkfs` and `fsck` share this crate and nothing else of each other. Whatever comes
//! from the disk enters through a verifier, after which no accessor can panic. All integers are
//! little-endian. `crates/format/README.md` draws the layouts.

mod block;
pub mod bypass;
mod delta;
mod features;
mod geometry;
pub mod group;
mod growth;
mod ids;
pub mod inode;
pub mod item;
pub mod keepers;
pub mod ledger;
pub mod luns;
pub mod mixes;
mod moved;
pub mod node;
mod plan;
mod protocol;
pub mod quota;
pub mod record;
pub mod remap;
mod seal;
mod sector;
pub mod slot;
pub mod snapshot;
pub mod sums;
mod superblock;
mod traits;
pub mod trash;
pub mod view;

pub use block::{Block, BlockKind, Damage};
pub use features::{Feature, Features};
pub use geometry::by_table;
pub use growth::GrowthError;
pub use ids::{BlockAddr, Extent, FileId, GroupId, NodeId, Owner, Slot, VolumeId};
pub use plan::{Plan, PlanError};
pub use protocol::Protocols;
pub use seal::{SEAL_BYTES, Seal, SealKey};
pub use sector::{InSector, Sector};
pub use superblock::{Superblock, SuperblockError};
pub use traits::{Rack, Traits};

/// The unit of allocation, and the size of every metadata block.
pub const BLOCK_BYTES: usize = 4096;

/// The most that the disk writes whole or not at all.
pub const SECTOR_BYTES: usize = 512;

/// The most nodes that can mount one volume.
pub const SLOTS_MAX: u16 = 2048;

/// How many slots one table of sectors has. A volume that can have more is *wide*, and has a second table of each kind.
pub const TABLE_SLOTS: u16 = 1024;

/// The CRC32C of `bytes`. It is only for sectors in places that never hold a user's bytes: see [`SealKey`].
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
