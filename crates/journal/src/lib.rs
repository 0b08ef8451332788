//! A node's redo journal. It knows blocks and whose locks cover them, and nothing of files.
//!
//! A change goes into memory (`dirty`), from there into the ring in a group commit (`commit`), and later
//! to its block's home (`home`), after which the ring's tail moves on (`checkpoint`). Before a lock is
//! given away, its blocks go home and a record says so (`release`). If the node dies, another reads the
//! ring (`reader`) and finishes the job (`replay`), and leaves word of how far the commits went (`ticket`).
//!
//! These rules make a replay exact, however often it is repeated:
//!
//! 1. A block's records form *chains*: one whole image, then deltas. A chain ends when the block is
//!    taken to be written home. So a replay never relies on a home, which may be torn.
//! 2. Nothing goes home before its record is durable, and no two writes to one home overlap in time.
//! 3. The tail passes a chain's image only when the chain is home, or its block is durably forgotten.
//! 4. A release is logged only after the chains that it voids are home.
//!
//! Failpoints, all beginning `journal.`: `open.{before,after}_head`, `commit.{before,after}_write`,
//! `home.{before,after}_write`, `checkpoint.{begin,before_tail,after_tail}`,
//! `release.{before_home,before_record,after_record}`,
//! `replay.{begin,after_read,before_write,after_write,leave_end,before_close,after_close}`.

mod checkpoint;
mod commit;
mod config;
mod dirty;
mod error;
mod home;
mod images;
mod journal;
mod last_commit;
mod onlooker;
mod reader;
mod release;
mod replay;
mod reserve;
mod ring;
mod salvage;
mod scan;
mod state;
mod ticket;
mod unmap;

pub use config::Config;
pub use error::{Error, Result};
pub use images::fuzz_records;
pub use journal::{Change, Journal, Lsn, Room};
pub use onlooker::Onlooker;
pub use replay::{Replayed, replay, replay_offline};
pub use reserve::{Cover, Promise};
pub use ring::{discard, format_disk, format_slots, unmap_if_closed};
pub use salvage::{Salvage, salvage};
pub use scan::{Summary, scan};
pub use state::Stats;
pub use ticket::{Ticket, look_up};

/// The most blocks that one transaction may create or write.
pub const MAX_TRANSACTION_BLOCKS: usize = 120;

/// The most blocks that one transaction may forget.
pub const MAX_TRANSACTION_FORGETS: usize = 1024;
