//! Who is a member, who may write, and what happens when a member dies.
//!
//! The shared disk is the only authority. Whatever needs one agreed order is a compare-and-write
//! on one sector, and whoever must stop writing loses its reservation key. The network carries
//! messages and raises suspicion, and decides nothing.
//!
//! Each folder imports only from those before it: `sectors`, `view`, `liveness`, `peers`, `detection`, `recovery`,
//! `membership`, `admin`.
//!
//! Start with `recovery`, then `fence` and `lease`, which it rests on, and `watch` and `verdict`, which decide
//! when it runs. `crates/cluster/README.md` argues why it is right.

mod admin;
mod cluster;
mod config;
mod detection;
mod error;
mod latest;
mod liveness;
mod membership;
mod peers;
mod recovery;
mod sectors;
mod stats;
mod view;

pub use admin::check_disk::{Room, check_can_fence, prove_can_fence, read_claims, run_trials};
pub use admin::exclusive::Exclusive;
pub use admin::fence::fence_by_order;
pub use admin::mend::{Mended, Mending};
pub use admin::mkfs::{check_nobody_beats, format_disk, take_blank_disk};
pub use admin::mounted::{check_all_have_ended, check_nobody_lives};
pub use admin::status::{SlotState, SlotStatus, Status, status};
pub use cluster::Cluster;
pub use config::{Config, Timing};
pub use detection::vouching::{question_of_life, question_of_work};
pub use error::{Error, Gone, Stopped};
pub use latest::{Ended, Follower};
pub use liveness::debts::Debt;
pub use liveness::last_beat::LastBeat;
pub use liveness::lingering::question_of_pages;
pub use liveness::registrant::register_key;
pub use membership::doorstep::wait_for_peers;
pub use peers::{Channel, Class, UNSERVED, Visit, fuzz_peer_bytes};
pub use recovery::Replay;
pub use recovery::blockage::{BLOCKED_AFTER, Blockage};
pub use recovery::fence::Fenced;
pub use recovery::notice::{Readiness, notice_of_fence};
pub use sectors::read_errors::{
    Patience, READ_PATIENCE, READ_PAUSE, Stretch, read_around_errors, read_sectors, read_steadily,
};
pub use sectors::remap::RemappedDisk;
pub use sectors::slots::damaged_slots;
pub use sectors::write_errors::unwritable_sectors;
pub use stats::Stats;
pub use view::history::{Aftermath, History};
pub use view::{Member, Standing, View};

type Result<T, E = Error> = std::result::Result<T, E>;
