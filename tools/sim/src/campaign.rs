//! Many seeds on many threads, and the sum of what they did.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::{Options, Run, run};

/// The rare paths that a campaign must reach to count, each with the number of seeds from which on
/// it is sure to.
const REQUIRED: &[(u64, &str)] = &[
    (200, "remount won the race"),
    (200, "remount lost the race"),
    (200, "a recoverer was replaced"),
    (200, "a suspect cleared itself"),
    (200, "a void node came back"),
    (200, "a writer waited for a void reader's pages"),
    (200, "a watermark freed a silent creator's key"),
    (200, "a suspected keeper was replaced"),
    (200, "all keepers of a partition were dead"),
    (200, "a writer backed off for space"),
    (200, "space was called in"),
    (200, "space was rationed"),
    (200, "the groups had no runs"),
    (200, "a call was told that the volume is full"),
    (200, "a prepared link was resolved by looking"),
    (200, "a ledger was adopted"),
    (200, "an orphan was still open"),
    (200, "a replay left a released block alone"),
    (200, "a dead node's kernel repeated an answer"),
    (200, "a paused node's kernel repeated an answer"),
    (200, "a file was prefetched for a walk"),
    (200, "a stream was written behind"),
    (200, "a write touched a block that had been written behind"),
    (200, "checksums were lifted for an overwrite"),
    (200, "a read was answered from the node's cache"),
    (200, "a directory's permissions were known without its owner"),
    (200, "a name was answered for by its file's lock"),
    (200, "a call was forwarded"),
    (200, "a move was prepared"),
    (200, "a listing was brought up to date by its changes"),
    (200, "a growth was finished"),
    (200, "a journal gave up some of its reserve"),
    (200, "a lost path was drained"),
    (5000, "a spare path was taken into use"),
    (5000, "a dead owner had left a receipt"),
    (5000, "a directory waited for a file that was moving"),
    (5000, "a move started again to wait for a directory above it"),
    (5000, "a call started again because its lock was void"),
    (5000, "a bad sector was replaced"),
    (5000, "a torn home block was rebuilt"),
    (5000, "a replay ended at a torn commit"),
    (5000, "an owner died between its commit and its answer"),
    (5000, "a node's advisory locks ended with it"),
    (5000, "a commit wrapped around the ring"),
    (5000, "the ledger was full of orphans"),
    (5000, "the ledger was full of extents"),
    (5000, "a survey ended in evictions"),
    (5000, "a fence was never recorded"),
    (5000, "a fence was proved by a reset"),
    (5000, "a drain needed a reset"),
    (5000, "a path had lost its registration"),
    (5000, "a write-back took several transactions"),
];

/// The same for a campaign of system calls.
const REQUIRED_OF_SYSCALLS: &[(u64, &str)] = &[
    (200, "a notification waited for a directory's lock"),
    (200, "the kernel followed a directory that had moved"),
    (200, "a recoverer was replaced"),
    (200, "a dirty page was written so that it could be dropped"),
    (200, "a page was locked when it was to be dropped"),
    (200, "a full volume refused a page of a file that was being recalled"),
    (200, "a node left in a famine"),
    (200, "the kernel discarded the attributes in a reply"),
    (200, "a check did not wait for a directory's owner"),
    (200, "a mapper read for another node"),
    (200, "a request waited for its thread's slice"),
    (5000, "a mapper's answer was overtaken"),
    (5000, "a mapper died before it answered"),
    (5000, "the kernel settled a rename by itself"),
];

/// The same when their programs are killed.
const REQUIRED_OF_KILLS: &[(u64, &str)] = &[
    (100, "a call was abandoned"),
    (100, "a change was withdrawn"),
    (100, "an owner asked for a confirmation"),
];

/// The same for a campaign with quotas, with a trash, and with scrubs.
const REQUIRED_OF_QUOTAS: &[(u64, &str)] = &[
    (200, "a poll did without a silent node"),
    (200, "a call relabelled the directories above it"),
    (5000, "a rename relabelled the tree that it moved"),
];
const REQUIRED_OF_TRASH: &[(u64, &str)] = &[
    (20, "a file was left in the trash"),
    (20, "a name came back from the trash"),
    (20, "a record in the trash expired"),
    (100, "a note for the trash needed space"),
    (200, "a note for the trash was withdrawn"),
    (200, "the trash gave way"),
];
const REQUIRED_OF_SNAPSHOTS: &[(u64, &str)] = &[
    (20, "a snapshot was read again"),
    (20, "an inode was copied for a snapshot"),
    (20, "a snapshot's blocks were freed"),
    (50, "a snapshot's tree node was copied"),
    (100, "an unfinished snapshot was dropped"),
    (5000, "a snapshot was taken during a move"),
];
const REQUIRED_OF_SCRUBS: &[(u64, &str)] = &[(20, "a scrub has ended"), (200, "a scrub read a file again")];

/// The sum of many runs.
#[derive(Debug, Default)]
pub struct Campaign {
    /// How many seeds were run.
    pub seeds: u64,
    /// The seeds that failed, and how.
    pub failures: BTreeMap<u64, String>,
    required: &'static [(u64, &'static str)],
    calls: u64,
    elapsed: Duration,
    /// How many seeds had up to so many nodes.
    sizes: BTreeMap<usize, u64>,
    faults: BTreeMap<&'static str, u64>,
    disk_faults: BTreeMap<&'static str, u64>,
    reached: BTreeMap<&'static str, u64>,
    /// The seeds that met each known issue.
    known_issues: BTreeMap<&'static str, BTreeSet<u64>>,
}

impl Campaign {
    /// Runs `seeds`, until they are done or `goes_on`, which is told of each, says no.
    pub fn run(
        seeds: Range<u64>,
        threads: usize,
        options: &Options,
        goes_on: impl Fn(u64, &Run, &Campaign) -> bool + Sync,
    ) -> Self {
        let required = match options {
            Options { kills: Some(_), .. } => REQUIRED_OF_KILLS,
            Options { syscalls: true, .. } => REQUIRED_OF_SYSCALLS,
            Options { snapshots: true, .. } => REQUIRED_OF_SNAPSHOTS,
            Options { trash: true, .. } => REQUIRED_OF_TRASH,
            Options { quotas: true, .. } => REQUIRED_OF_QUOTAS,
            Options { scrubs: true, .. } => REQUIRED_OF_SCRUBS,
            _ => REQUIRED,
        };
        let (next, campaign) =
            (AtomicU64::new(seeds.start), Mutex::new(Self { required, ..Self::default() }));
        let work = || {
            while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| seeds.contains(seed)) {
                let run = run(seed, options);
                let mut campaign = campaign.lock().expect("sums do not panic");
                campaign.add(seed, &run);
                if !goes_on(seed, &run, &campaign) {
                    next.store(seeds.end, Relaxed);
                }
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                let thread = std::thread::Builder::new().stack_size(64 << 20);
                thread.spawn_scoped(scope, work).expect("the machine has a thread to spare");
            }
        });
        campaign.into_inner().expect("sums do not panic")
    }

    /// The required rare paths that no seed reached.
    pub fn missed(&self) -> Vec<&'static str> {
        let required = self.required.iter().filter(|(seeds, _)| self.seeds >= *seeds);
        required.map(|(_, path)| *path).filter(|path| !self.reached.contains_key(path)).collect()
    }

    fn add(&mut self, seed: u64, run: &Run) {
        self.seeds += 1;
        self.calls += run.calls;
        self.elapsed += run.elapsed;
        *self.sizes.entry(run.nodes.next_power_of_two()).or_default() += 1;
        self.failures.extend(run.failure.clone().map(|failure| (seed, failure)));
        for issue in &run.known_issues {
            self.known_issues.entry(issue).or_default().insert(seed);
        }
        for (sums, counts) in [
            (&mut self.faults, &run.faults),
            (&mut self.disk_faults, &run.disk_faults),
            (&mut self.reached, &run.reached),
        ] {
            counts.iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
        }
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, counts) in [
            ("rare paths reached", &self.reached),
            ("faults of single disk commands", &self.disk_faults),
            ("faults of nodes, network and disk", &self.faults),
        ] {
            writeln!(f, "{} {title}", counts.values().sum::<u64>())?;
            counts.iter().try_for_each(|(name, count)| writeln!(f, "{count:>12}  {name}"))?;
        }
        let sizes: Vec<_> =
            self.sizes.iter().map(|(nodes, seeds)| format!("{seeds} with up to {nodes}")).collect();
        writeln!(f, "seeds by nodes: {}", sizes.join(", "))?;
        self.missed().iter().try_for_each(|path| writeln!(f, "never reached: {path}"))?;
        for (issue, seeds) in &self.known_issues {
            let first = Vec::from_iter(seeds.iter().take(3));
            writeln!(f, "known issue, in {} seeds such as {first:?}: {issue}", seeds.len())?;
        }
        let known = BTreeSet::from_iter(self.known_issues.values().flatten()).len();
        let (seeds, calls, hours) = (self.seeds, self.calls, self.elapsed.as_secs_f64() / 3600.0);
        write!(
            f,
            "{seeds} seeds, {calls} calls, {hours:.1} hours of virtual time, {known} met a known issue, {} failed",
            self.failures.len()
        )
    }
}
