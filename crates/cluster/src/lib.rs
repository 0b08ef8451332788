//! Who is a member, who may write, and what happens when a member dies.
//!
//! The shared disk is the only authority. Whatever needs one agreed order is a compare-and-write
//! on one sector, and whoever must stop writing loses its reservation key. The network carries
//! messages and raises suspicion, and decides nothing.
//!
//! Start with `recovery`, then `recovery::fence` and `liveness::lease`, which it rests on, and
//! `detection::watch`, which decides when it runs. `docs/recovery.md` argues why it is right.

mod admin;
mod cluster;
mod config;
mod detection;
mod error;
mod liveness;
mod membership;
mod peers;
mod recovery;
mod remap;
mod stats;
mod view;

pub use admin::exclusive::Exclusive;
pub use admin::mend::Mended;
pub use admin::mkfs::{check_can_fence, check_nobody_beats, format_disk};
pub use admin::status::{SlotState, SlotStatus, Status, status};
pub use cluster::Cluster;
pub use config::{Config, Timing};
pub use error::{Error, Gone, Stopped};
pub use membership::slots::damaged_slots;
pub use peers::{Channel, Visit, fuzz_peer_bytes};
pub use recovery::Replay;
pub use recovery::fence::{Fenced, fence_by_order};
pub use remap::RemappedDisk;
pub use stats::Stats;
pub use view::{Member, Standing, View};

type Result<T, E = Error> = std::result::Result<T, E>;
