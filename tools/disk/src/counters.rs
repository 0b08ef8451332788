//! What the disk has done for each initiator, and proof that each fault really happened.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

/// One live counter.
#[derive(Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }
}

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Totals since the disk started.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
        }

        /// The live counters of one initiator, so that counting shares no memory between threads.
        #[derive(Default)]
        pub(crate) struct Tally {
            $(pub $name: Count,)*
        }

        impl Tally {
            pub fn read(&self) -> Counters {
                Counters { $($name: self.$name.0.load(Relaxed),)* }
            }
        }

        impl std::ops::AddAssign<&Counters> for Counters {
            fn add_assign(&mut self, other: &Counters) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

counters! {
    /// Successful logins.
    logins,
    /// SCSI commands of every kind.
    commands,
    /// Reads that succeeded.
    reads,
    /// Bytes that they returned.
    read_bytes,
    /// Writes that landed whole.
    writes,
    /// Bytes that they carried.
    written_bytes,
    /// SYNCHRONIZE CACHE commands.
    flushes,
    /// Bytes unmapped.
    unmapped_bytes,
    /// COMPARE AND WRITE commands that got as far as comparing.
    compare_and_writes,
    /// Those that found something else.
    miscompares,
    /// Commands that a reservation refused.
    conflicts,
    /// Times that the fence let it at the medium: once for each write, swap or unmap, or instalment of one.
    admitted,
    /// Times that this initiator was preempted.
    preempted,
    /// Resets of the whole unit that it asked for.
    resets,
    /// Commands cut short by a preemption, a reset or a new login.
    aborted,
    /// Commands that failed because the host's own storage did.
    host_errors,
    /// Writes of which some sectors landed and others never did.
    torn_writes,
    /// Writes that landed after their connection was gone.
    late_writes,
    /// Reads that mixed older sectors with newer.
    torn_reads,
    /// Sectors that were readable before they were durable.
    cached_sectors,
    /// Commands that queued behind others, at the cap on commands a second.
    queued,
    /// Commands given added latency.
    delayed,
    /// Commands that met a spike of latency.
    spikes,
    /// Commands held by a stall.
    stalled,
    /// Commands that touched a slow range.
    slowed,
    /// I/O errors injected.
    io_errors,
    /// Bits flipped in what a read returned.
    flipped_bits,
    /// Writes that were acknowledged, and lost or misplaced.
    stray_writes,
    /// Connections dropped between a command and its answer.
    lost_answers,
}

/// The state of the disk at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The disk's size.
    pub capacity_bytes: u64,
    /// How many sectors a crash would lose now.
    pub volatile_sectors: u64,
    /// What each controller is doing.
    pub controllers: Vec<crate::ControllerState>,
    /// Connections ended for breaking the protocol, or for not reading.
    pub protocol_errors: u64,
    /// The sum over all initiators.
    pub total: Counters,
    /// Every initiator that has logged in, by name and ISID.
    pub initiators: Vec<InitiatorReport>,
}

/// One initiator port: for a node, one path of one mount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InitiatorReport {
    /// Its iSCSI name.
    pub name: String,
    /// Its half of the session's name.
    pub isid: u64,
    /// The controller that it logs in to, counted from 0.
    pub controller: usize,
    /// Where it last logged in from, on the machine from which it first did.
    pub address: String,
    /// Whether it is logged in.
    pub connected: bool,
    /// The key that it has, or last had. Zero if it never had one.
    pub key: u64,
    /// Whether it has that key now.
    pub registered: bool,
    /// What was done for it, and to it.
    pub counters: Counters,
}
