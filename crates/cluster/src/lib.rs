//! Who is a member, who may write, and what happens when a member dies.
//!
//! The shared disk is the only authority. Whatever needs one agreed order is a compare-and-write
//! on one sector, and whoever must stop writing loses its reservation key. The network carries
//! messages and raises suspicion, and decides nothing.
//!
//! Start with `recovery`, then `fence` and `lease`, which it rests on, and `watch`, which decides
//! when it runs. `docs/recovery.md` argues why it is right.

mod blockage;
mod clock;
mod cluster;
mod config;
mod dark;
mod duty;
mod error;
mod exclusive;
mod fence;
mod full_table;
mod heartbeat;
mod join;
mod lag;
mod latest;
mod lease;
mod mend;
mod mkfs;
mod mounted;
mod partition;
mod peers;
mod read_errors;
mod recovery;
mod registrant;
mod remap;
mod resign;
mod ring;
mod silence;
mod slot_lock;
mod slots;
mod stats;
mod status;
mod stranded;
mod strays;
mod unrest;
mod view;
mod view_batch;
mod view_store;
mod void;
mod watch;
mod witness;

pub use blockage::{BLOCKED_AFTER, Blockage};
pub use cluster::Cluster;
pub use config::{Config, Timing};
pub use error::{Error, Gone, Stopped};
pub use exclusive::Exclusive;
pub use fence::{Fenced, fence_by_order};
pub use latest::Follower;
pub use mend::{Mended, Mending, unwritable_sectors};
pub use mkfs::{check_can_fence, format_disk, take_blank_disk};
pub use mounted::check_nobody_lives;
pub use peers::{Channel, Visit, fuzz_peer_bytes};
pub use read_errors::{
    Patience, READ_PATIENCE, READ_PAUSE, Stretch, read_around_errors, read_sectors, read_steadily,
};
pub use recovery::Replay;
pub use remap::RemappedDisk;
pub use slots::damaged_slots;
pub use stats::Stats;
pub use status::{SlotState, SlotStatus, Status, status};
pub use view::{Member, Standing, View};

type Result<T, E = Error> = std::result::Result<T, E>;
