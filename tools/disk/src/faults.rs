//! The faults that can be asked for, and the seeded dice that decide where they strike.
//!
//! Save for I/O errors, flipped bits, stray writes and the ways of LIO, each is something that a correct array may do.

use std::cell::RefCell;
use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::SECTOR;

/// How badly the disk behaves. A rate is a chance for each command, from 0 to 1; zero turns a fault off.
// Each fault but tearing is off, so that the disk is fit to try Allmend on and to measure with. One that is on
// gains a test of the code that survives it, so turn it on after changing that code. The bugs that each finds were
// not counted. See `journal/decisions/disk-fence.md`, and the entries named below.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Writes land in instalments, so that a death, a preemption or a crash leaves some of their sectors.
    pub torn_writes: bool,
    /// A write in flight when its connection ends may land up to this much later.
    pub late_writes_ms: u32,
    /// A write that has begun cannot be aborted. It lands even after its key is gone, and the preemption waits.
    // Off, since it slows every fence. Turn it on to test that a replay waits. See `journal/decisions/multipath.md`.
    pub unabortable_writes: bool,
    /// A controller that hangs also holds such writes, until it comes round. Otherwise only their answers wait.
    // Off, since calls then wait for as long as the controller hangs: 6.4 and 11.6 s in `torture`. Turn it on to
    // test a failover. See `journal/bugs/a-hung-controller-held-up-bystanders.md`.
    pub hangs_hold_writes: bool,
    /// Turns the volatile cache on. A FUA write is readable for up to this long before it is durable.
    pub write_cache_us: u32,
    /// Reads that are made in two instalments, a moment apart.
    pub torn_read_rate: f64,
    /// The disk begins no more commands than this in a second. The others queue, in the order in which they came.
    // Off, since it only slows the disk. Turn it on to measure an overload. See `journal/bugs/overload-collapsed-into-repeated-reads.md`.
    pub commands_per_s: u32,
    /// The disk has room for so many commands of all initiators. It answers a further one with TASK SET FULL, or with BUSY
    /// if its session has none there.
    // Off, since it only slows the disk. Turn it on to test an overload. See `journal/bugs/a-full-queue-turned-heartbeats-away.md`.
    pub queue_depth: u32,
    /// Each connection takes in no more bytes than this in a second. Whatever is sent behind them waits, a ping too.
    // Off, since it only slows the disk. Turn it on to test a full link. See `journal/bugs/a-full-link-saved-nothing.md`.
    pub link_bytes_per_s: u32,
    /// Added to every command.
    pub latency_us: u32,
    /// Up to this much more, at random, which also reorders commands.
    pub jitter_us: u32,
    /// Commands that are held for up to `spike_ms`.
    pub spike_rate: f64,
    /// The longest spike.
    pub spike_ms: u32,
    /// The whole disk stalls this often, for `stall_ms`.
    pub stall_every_ms: u32,
    /// How long each of those stalls lasts.
    pub stall_ms: u32,
    /// Where reads and writes are slow.
    pub slow_ranges: Vec<SlowRange>,
    /// Added to every UNMAP.
    pub unmap_delay_ms: u32,
    /// Where reads and writes fail every time.
    pub bad_ranges: Vec<BadRange>,
    /// Where writes are acknowledged, and land elsewhere or nowhere.
    pub stray_ranges: Vec<StrayRange>,
    /// Reads that fail.
    pub read_error_rate: f64,
    /// Writes that fail, having perhaps landed in part.
    pub write_error_rate: f64,
    /// Writes of which only the first half of the sectors land. They are answered GOOD, with the rest as their residual.
    pub short_write_rate: f64,
    /// The sense of failed reads and writes, in place of MEDIUM ERROR: key, code and qualifier. LIO's is 0x020800.
    pub error_sense: Option<u32>,
    /// The disk says that it has no FUA. A write that fails is acknowledged, and its session's next flush tells of it.
    // Off, since each write then costs a flush. Turn it on, before nodes connect, to test that. See
    // `journal/bugs/a-failed-flush-was-repeated-without-its-write.md`.
    pub lacks_fua: bool,
    /// Reads that return one wrong bit. The medium stays right.
    pub flip_rate: f64,
    /// Commands that take effect, and then lose their connection instead of being answered.
    pub lost_answer_rate: f64,
    /// A command that another initiator aborts gets no answer, as is usual on arrays.
    // Off, since such a command costs its sender a timeout. Turn it on to test fences and resets. See
    // `journal/decisions/multipath.md`.
    pub silent_aborts: bool,
    /// A LOGICAL UNIT RESET is answered with "not supported".
    // Off, since a recovery may then take 3 minutes. Turn it on to test that wait. See
    // `journal/bugs/refused-reset-stops-the-farm.md`.
    pub refuses_resets: bool,
    /// The disk does not say whether it has that. Nor does it whenever it says that it is LIO.
    // Off, since each lone mount then resets it. Turn it on to test that trial.
    pub lists_no_task_management: bool,
    /// PREEMPT AND ABORT is answered as a command that the disk does not have.
    // Off, since no node can then be fenced. Turn it on to test that such a disk is refused. See
    // `journal/bugs/mkfs-takes-disk-that-cannot-preempt.md`.
    pub refuses_preemptions: bool,
    /// The disk says that it is Linux's LIO, and like that answers PREEMPT AND ABORT without waiting for any write.
    // Off, since it weakens the fence. Turn it on to test what nodes do about that. See
    // `journal/bugs/lio-preempts-without-waiting.md`.
    pub preempts_like_lio: bool,
    /// Every portal has the portal group tag 1, as on SCST. Only their target ports' numbers tell them apart.
    // This and the following, down to `sector_bytes`, are ways of real arrays. Off, since most arrays have few of
    // them. Turn them on after changing how paths log in or are chosen. See `journal/decisions/ways-of-real-arrays.md`.
    pub one_portal_group: bool,
    /// So many portals in a row are in one ALUA group, as the ports of one controller are.
    pub portals_per_port_group: NonZeroU16,
    /// These controllers say that they serve another LUN.
    pub other_lun_at: Vec<usize>,
    /// A command waits until its connection's earlier HEAD OF QUEUE commands have ended, as on SCST.
    pub honours_head_of_queue: bool,
    /// CHAP challenges are written in base64.
    pub base64_challenges: bool,
    /// Every login is refused, as if its secret were wrong.
    pub refuses_secrets: bool,
    /// The disk proposes keys of its own in a login, and refuses an initiator that does not answer them.
    pub proposes_keys: bool,
    /// Only a discovery session is told of the portals.
    pub lists_portals_only_in_discovery: bool,
    /// Initiators are asked to wait this long before they log in again, if a connection breaks.
    pub time_to_wait_s: u16,
    /// That time is named in a message before the disk drops a connection on purpose, instead of at the login.
    pub announces_drops: bool,
    /// Reads and writes that take effect, and are answered with ABORTED COMMAND.
    pub aborted_command_rate: f64,
    /// The size of a sector, as READ CAPACITY gives it. The medium's stay as they are.
    pub sector_bytes: u32,
    /// There is room for this many registrations.
    pub registrations_max: u32,
    /// A login is refused for lack of resources while so many other sessions are connected.
    pub sessions_max: u32,
    /// A session that may not write may not read either.
    pub bars_strangers: bool,
    /// The disk names a vendor that no node knows, and answers PREEMPT AND ABORT without waiting for any write.
    // Off, since each failover then costs resets. Turn it on to test the proofs of a fence on a disk that nodes do not
    // know. See `journal/decisions/proving-a-fence.md`, for the next two as well.
    pub preempts_without_waiting: bool,
    /// A session's name and ISID are refused to another machine, as by an array that has a secret for each. On the
    /// loopback network, where an address tells nothing, they are refused while that session is connected.
    // Off, since `mkfs` refuses such a disk. Turn it on afterwards, to test a fence that cannot end a session.
    pub refuses_takeovers: bool,
    /// A session's name and ISID are refused to another address only, also on the loopback network.
    // Off, since a second machine's mount refuses such a disk. Turn it on to test that.
    pub ties_names_to_addresses: bool,
    /// The disk describes itself as LIO's `fileio` does, if targetcli has made it with its defaults.
    // Off, since `mkfs` and mounts refuse such a disk. Turn it on to test that. See
    // `journal/bugs/lio-confirmed-a-failed-write.md`.
    pub buffers_like_lio: bool,
    /// The disk says that it is FreeBSD's target.
    // Off, since `mkfs` and mounts refuse that with several portal groups. Turn it on to test that.
    pub claims_freebsd: bool,
    /// The disk says that its write cache is volatile. Otherwise it does not say.
    // Off, since `mkfs` refuses a thin disk that does. Turn it on to test that.
    pub declares_volatile_cache: bool,
    /// The disk says that it is LIO, and like that gives a saved registration back only when its name logs in. The
    /// reservation comes back with the registration that took it.
    // Off, since nodes then use one portal group. Turn it on to test restarts of the disk. See
    // `journal/bugs/a-reboot-of-lio-stopped-every-node.md`.
    pub restarts_like_lio: bool,
    /// A session that preempts the key which it had before gets that key back, as from an older copy of the registrations.
    // Off, since each failover then costs resets. Turn it on to test the mark of a drain. See
    // `journal/bugs/a-fence-missed-a-write-that-its-victim-was-draining.md`.
    pub restores_older_keys: bool,
    /// One COMPARE AND WRITE runs at a time, as on LIO, and one more at once for each that has been turned away, until the
    /// disk restarts. Nothing else makes it atomic. The disk's vendor stays as it is.
    // Off, since no correct array does that. Turn it on to test what nodes do about it. See
    // `journal/bugs/two-nodes-took-one-slot-on-lio.md`.
    pub swaps_like_lio: bool,
    /// A controller takes one login at a time, as LIO does: from its first request until the old session's writes have ended.
    // Off, since one silent initiator then keeps all others out for 15 s. Turn it on to test what nodes do about that. See
    // `journal/bugs/half-a-login-stopped-every-fence.md`.
    pub logs_in_like_lio: bool,
    /// The disk names a vendor that no node knows, and lays out its designators as LIO does.
    // Off, since nodes then take it for LIO. Turn it on, with LIO's other ways, to test an appliance. See
    // `journal/bugs/two-nodes-took-one-slot-on-lio.md`.
    pub renames_lio: bool,
}

/// A range in which every command is delayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowRange {
    /// Where it begins.
    pub offset: u64,
    /// How long it is.
    pub bytes: u64,
    /// What it adds to a command that touches it.
    pub delay_ms: u32,
}

/// A range in which commands fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BadRange {
    /// Where it begins.
    pub offset: u64,
    /// How long it is.
    pub bytes: u64,
    /// Whether reads fail.
    pub reads: bool,
    /// Whether writes fail.
    pub writes: bool,
}

/// A range whose writes go astray. That takes the whole of each command that touches it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StrayRange {
    /// Where it begins.
    pub offset: u64,
    /// How long it is.
    pub bytes: u64,
    /// Where such a write begins instead. Without this it is lost.
    pub to: Option<u64>,
}

impl Default for Faults {
    /// Only tearing.
    fn default() -> Faults {
        Faults {
            torn_writes: true,
            late_writes_ms: 0,
            unabortable_writes: false,
            hangs_hold_writes: false,
            write_cache_us: 0,
            torn_read_rate: 0.0,
            commands_per_s: 0,
            queue_depth: 0,
            link_bytes_per_s: 0,
            latency_us: 0,
            jitter_us: 0,
            spike_rate: 0.0,
            spike_ms: 0,
            stall_every_ms: 0,
            stall_ms: 0,
            slow_ranges: Vec::new(),
            unmap_delay_ms: 0,
            bad_ranges: Vec::new(),
            stray_ranges: Vec::new(),
            read_error_rate: 0.0,
            write_error_rate: 0.0,
            short_write_rate: 0.0,
            error_sense: None,
            lacks_fua: false,
            flip_rate: 0.0,
            lost_answer_rate: 0.0,
            silent_aborts: false,
            refuses_resets: false,
            lists_no_task_management: false,
            refuses_preemptions: false,
            preempts_like_lio: false,
            one_portal_group: false,
            portals_per_port_group: NonZeroU16::MIN,
            other_lun_at: Vec::new(),
            honours_head_of_queue: false,
            base64_challenges: false,
            refuses_secrets: false,
            proposes_keys: false,
            lists_portals_only_in_discovery: false,
            time_to_wait_s: 0,
            announces_drops: false,
            aborted_command_rate: 0.0,
            sector_bytes: SECTOR as u32,
            registrations_max: crate::reservations::REGISTRATIONS_MAX,
            sessions_max: u32::MAX,
            bars_strangers: false,
            preempts_without_waiting: false,
            refuses_takeovers: false,
            ties_names_to_addresses: false,
            buffers_like_lio: false,
            claims_freebsd: false,
            declares_volatile_cache: false,
            restarts_like_lio: false,
            restores_older_keys: false,
            swaps_like_lio: false,
            logs_in_like_lio: false,
            renames_lio: false,
        }
    }
}

impl Faults {
    /// A mix of what a correct array may do. None of it may cost a caller an error.
    pub fn nasty() -> Faults {
        Faults {
            late_writes_ms: 2000,
            write_cache_us: 500,
            torn_read_rate: 0.1,
            jitter_us: 500,
            spike_rate: 0.002,
            spike_ms: 50,
            lost_answer_rate: 0.0005,
            ..Faults::default()
        }
    }

    /// These faults, with some of the ways in which real arrays differ. The `seed` alone decides which.
    #[must_use]
    pub fn with_quirks(self, seed: u64) -> Faults {
        let dice = Dice::new(seed);
        Faults {
            one_portal_group: dice.chance(0.5),
            honours_head_of_queue: dice.chance(0.5),
            base64_challenges: dice.chance(0.5),
            proposes_keys: dice.chance(0.5),
            lists_portals_only_in_discovery: dice.chance(0.5),
            time_to_wait_s: dice.up_to(2) as u16,
            announces_drops: dice.chance(0.5),
            aborted_command_rate: dice.up_to(1) as f64 * 0.005,
            ..self
        }
    }

    /// These faults, with a weaker fence for three seeds in 32. The seed's number decides and no dice do, so that the
    /// other seeds play as they would without. Nodes learn the vendor as they connect, so set them before that.
    #[must_use]
    pub fn with_weak_fence(self, seed: u64, controllers: u16) -> Faults {
        match (seed % 32, controllers) {
            // With more, a failover would last for minutes.
            (7 | 9, 1) => Faults {
                preempts_like_lio: true,
                restarts_like_lio: true,
                swaps_like_lio: true,
                logs_in_like_lio: true,
                renames_lio: seed % 128 >= 96,
                ..self
            },
            (7, _) => Faults { restores_older_keys: true, ..self },
            (9 | 13, _) => {
                Faults { preempts_without_waiting: true, refuses_takeovers: seed % 64 >= 32, ..self }
            }
            _ => self,
        }
    }

    /// These faults, with the named fields replaced.
    pub fn changed(&self, changes: Map<String, Value>) -> serde_json::Result<Faults> {
        let mut fields: Map<String, Value> = serde_json::from_value(serde_json::to_value(self)?)?;
        fields.extend(changes);
        serde_json::from_value(fields.into())
    }

    pub(crate) fn is_lio(&self) -> bool {
        self.preempts_like_lio || self.restarts_like_lio || self.buffers_like_lio
    }

    pub(crate) fn vendor(&self) -> &'static [u8; 8] {
        match (self.is_lio(), self.preempts_without_waiting) {
            _ if self.claims_freebsd => b"FREEBSD ",
            _ if self.renames_lio => b"UNKNOWN ",
            (true, _) => b"LIO-ORG ",
            (false, true) => b"UNKNOWN ",
            (false, false) => b"ALLMEND ",
        }
    }

    pub(crate) fn slowness(&self, range: &Range<u64>) -> Duration {
        let touched = self.slow_ranges.iter().filter(|slow| overlaps(range, slow.offset, slow.bytes));
        Duration::from_millis(touched.map(|slow| slow.delay_ms).max().unwrap_or(0).into())
    }

    pub(crate) fn is_bad(&self, range: &Range<u64>, fails: impl Fn(&BadRange) -> bool) -> bool {
        self.bad_ranges.iter().any(|bad| fails(bad) && overlaps(range, bad.offset, bad.bytes))
    }

    pub(crate) fn stray(&self, range: &Range<u64>) -> Option<&StrayRange> {
        self.stray_ranges.iter().find(|stray| overlaps(range, stray.offset, stray.bytes))
    }

    /// Whether a disk that has been up this long is in one of its regular stalls.
    pub(crate) fn stalls_at(&self, uptime: Duration) -> bool {
        let every = u128::from(self.stall_every_ms);
        every > 0 && every - uptime.as_millis() % every <= self.stall_ms.into()
    }
}

fn overlaps(range: &Range<u64>, offset: u64, bytes: u64) -> bool {
    range.start.max(offset) < range.end.min(offset.saturating_add(bytes))
}

/// One connection's source of chance.
pub(crate) struct Dice(RefCell<SmallRng>);

/// The sectors of a transfer, dealt into two sets of runs. Offsets count from the transfer's start.
#[derive(Default)]
pub(crate) struct Halves {
    pub first: Vec<Range<usize>>,
    pub second: Vec<Range<usize>>,
}

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(RefCell::new(SmallRng::seed_from_u64(seed)))
    }

    pub fn chance(&self, rate: f64) -> bool {
        rate > 0.0 && self.0.borrow_mut().random::<f64>() < rate
    }

    pub fn up_to(&self, most: u64) -> u64 {
        if most == 0 { 0 } else { self.0.borrow_mut().random_range(0..=most) }
    }

    /// Cuts at a few random sectors and deals the runs out in turn. A lone sector goes either way.
    pub fn halve(&self, bytes: usize) -> Halves {
        const CUTS_MAX: u64 = 7;
        let sectors = bytes as u64 / SECTOR;
        let mut edges = vec![0, sectors];
        if sectors > 1 {
            edges.extend((0..=self.up_to(CUTS_MAX - 1)).map(|_| 1 + self.up_to(sectors - 2)));
        }
        edges.sort_unstable();
        edges.dedup();
        let mut halves = Halves::default();
        for (turn, edges) in (self.up_to(1)..).zip(edges.windows(2)) {
            let half = if turn % 2 == 0 { &mut halves.first } else { &mut halves.second };
            half.push((edges[0] * SECTOR) as usize..(edges[1] * SECTOR) as usize);
        }
        halves
    }
}
