//! What a seed draws before it starts: the cluster, the volume, the work and the faults.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::Network;
use allmend_fs::Unmapping;

use crate::client::{self, Activity};
use crate::dice::{between, one_in, pick, skewed, weighted};
use crate::faults::Blow;
use crate::syscalls::Workload;

pub const MIB: u64 = 1 << 20;
pub const BLOCK: u64 = 4096;

const FOCUSES: &[&str] = &[
    "nothing",
    "cluster.recover.",
    "cluster.leave.",
    "iscsi.",
    "journal.replay.",
    "journal.home.",
    "journal.checkpoint.",
    "locks.takeover.",
    "fs.adopt.",
    "fs.orphan.",
    "fs.write_back.",
];

/// How much may go wrong. The milder the weather, the more is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// The disk stalls and restarts, and connections break. Nobody may be fenced.
    Outages,
    /// Nodes die suddenly and nothing is slow. Changes are durable within a second.
    Deaths,
    /// Anything.
    Storm,
}

#[derive(Debug)]
pub struct Scenario {
    pub nodes: usize,
    pub slots: u16,
    pub clients_per_node: usize,
    pub volume_bytes: u64,
    /// If set, the volume is filled beforehand until about this many blocks are left.
    pub free_blocks: Option<u64>,
    /// How many times the disk is enlarged, each time in a rush, and a node told to grow the volume.
    pub growths: u64,
    /// On how many LUNs the volume ends, if it is opened as a mount opens it. The first growth adds the last of them.
    pub luns: Option<u8>,
    /// Whether quotas are added and removed meanwhile, and whether the volume is scrubbed.
    pub has_quotas: bool,
    pub has_scrubs: bool,
    /// Whether what is removed goes to a trash.
    pub has_trash: bool,
    /// Whether snapshots are taken, read and deleted meanwhile.
    pub has_snapshots: bool,
    pub journal: allmend_journal::Config,
    pub cache_bytes: usize,
    pub unmapping: Unmapping,
    /// The nodes say that they will rejoin, and so have short leases and are fenced early.
    pub rejoins: bool,

    /// How many directories all plots share. With one, every name operation contends for it.
    pub commons: usize,
    /// A plot is a set of names that no call spans, and so is checked alone.
    pub plots: usize,
    /// How many names a plot has in each directory.
    pub names_per_dir: u8,
    pub name_bytes: usize,
    /// How many names that never change each common directory has, to give its tree some depth.
    pub fixed_names: usize,
    pub activities: Vec<(u64, Activity)>,
    /// If set, programs make system calls in the clients' place.
    pub workload: Option<Workload>,
    /// Clients work in rushes, all at once. This many start before the faults end.
    pub rushes: u64,
    /// How many things a client does in one, on average.
    pub rush_length: u64,
    pub rest_ms: u64,

    pub weather: Weather,
    pub blows: Vec<(u64, Blow)>,
    /// The chance of a fault at the first pass of a failpoint is one in this; at the nth, n times less.
    pub failpoint_one_in: Option<u64>,
    /// The failpoints that begin with this are struck ten times as often.
    pub focus: &'static str,
    pub controllers: u16,
    /// How many of them a node uses at a time.
    pub paths: u8,
    pub disk: Faults,
    /// What is left of those before the storm, and after it.
    pub calm_disk: Faults,
    /// Whether sectors go bad for good.
    pub wears: bool,
    pub network: Network,
    pub drift_ppm_max: u64,
}

impl Scenario {
    /// The races at the kernel's edge need few nodes, few names and room on the volume. Half of the seeds have mild
    /// weather, since a node that is recovering races nobody.
    pub fn draw_for_syscalls(seed: u64, kills: Option<crate::Kills>) -> Self {
        let is_hot = crate::syscalls::is_asked("hot");
        let (is_about_names, is_mild) = (one_in(2) && !is_hot, one_in(2) || is_hot);
        let suits = |it: &Self| {
            it.nodes <= 4 && it.free_blocks.is_none() && (!is_mild || it.weather == Weather::Outages)
        };
        let scenario = std::iter::repeat_with(|| Self::draw(seed)).find(suits).expect("the draws never end");
        Self {
            workload: Some(Workload::draw(is_about_names, kills)),
            clients_per_node: pick(&[1, 2, 2, 3]),
            growths: 0,
            wears: false,
            commons: if is_about_names { pick(&[1, 2]) } else { 1 },
            plots: pick(&[1, 1, 1, 2]),
            names_per_dir: if is_about_names { pick(&[2, 2, 3]) } else { pick(&[1, 1, 2]) },
            fixed_names: 0,
            ..scenario
        }
    }

    /// The name with this `number` in `plot`.
    pub fn spell(&self, plot: usize, number: u8) -> Vec<u8> {
        let mut name = format!("{plot}.{number}").into_bytes();
        name.resize(self.name_bytes, b'_');
        name
    }

    pub fn kills_programs(&self) -> bool {
        self.workload.as_ref().is_some_and(|workload| workload.kills.is_some())
    }

    pub fn draw(seed: u64) -> Self {
        let sizes = [(300, 2..=2), (380, 3..=3), (270, 4..=5), (40, 6..=9), (8, 10..=20), (2, 21..=64)];
        let nodes = between(weighted(&sizes)).max(if one_in(5000) { 64 } else { 0 }) as usize;
        let slots = nodes as u16 + pick(&[0, 0, 1, 3]);
        let clients_per_node = if nodes > 9 { 1 } else { pick(&[1, 2, 2, 3]) };
        let weather = weighted(&[(1, Weather::Outages), (3, Weather::Deaths), (8, Weather::Storm)]);
        let free_blocks =
            weighted(&[(6, None), (2, Some(between(10..=400))), (2, Some(between(8000..=30_000)))]);
        let (is_hot, controllers) = (one_in(2), pick(&[1, 1, 1, 2, 2, 3]));
        // By the seed's number and not by the dice, so that the seeds which tests name keep their draws.
        let is_quirky = matches!(seed % 8, 4 | 5);
        let controllers = if is_quirky && controllers == 2 && seed % 32 < 16 { 4 } else { controllers };
        Self {
            nodes,
            slots,
            clients_per_node,
            volume_bytes: u64::from(slots) * 5 * MIB
                + if free_blocks.is_none() && one_in(4) { 8192 } else { 256 } * MIB,
            free_blocks,
            growths: weighted(&[(10, 0), (1, 1), (1, 2)]),
            luns: None,
            has_quotas: false,
            has_scrubs: false,
            has_trash: false,
            has_snapshots: false,
            journal: draw_journal(),
            // A run lasts a few seconds. But zeros in all free space would hide a file that shows old bytes.
            rejoins: seed % 5 == 3,
            unmapping: Unmapping { period: Duration::from_millis(150), bytes_per_second: (seed % 2) << 33 },
            cache_bytes: pick(&[0, 0, 200 << 10, 512 << 20, 512 << 20]),
            commons: if is_hot { pick(&[1, 1, 2]) } else { pick(&[1, 2, 3]) },
            plots: (nodes * clients_per_node).div_ceil(pick(&[2, 4, 8])),
            names_per_dir: pick(&[1, 2, 3, 3, 5]),
            name_bytes: pick(&[8, 8, 120, 255]),
            fixed_names: weighted(&[(12, 0), (4, 12), (1, 60)]),
            activities: client::draw_activities(is_hot, free_blocks),
            workload: None,
            rushes: between(4..=if nodes > 9 { 8 } else { 20 }),
            rush_length: pick(&[3, 6, 12]),
            rest_ms: pick(&[30, 600, 600, 1500]),
            weather,
            blows: draw_blows(weather, controllers, seed % 16 == 5),
            failpoint_one_in: pick(&[None, Some(150), Some(60), Some(25)])
                .filter(|_| weather != Weather::Outages),
            focus: if is_hot && !one_in(3) { "fs.update." } else { pick(FOCUSES) },
            controllers,
            paths: if is_quirky { 2 } else { 3 },
            disk: match (Faults { hangs_hold_writes: seed.is_multiple_of(2), ..draw_disk(weather) }) {
                faults if is_quirky => faults.with_quirks(seed),
                faults => faults,
            }
            .with_weak_fence(seed, controllers),
            calm_disk: Faults::default().with_weak_fence(seed, controllers),
            wears: weather == Weather::Storm && seed % 16 >= 14,
            network: Network {
                latency_max: Duration::from_micros(pick(&[30, 120, 1000])),
                spike_one_in: if weather == Weather::Storm { pick(&[0, 0, 100, 1000]) } else { 0 },
                spike_max: Duration::from_millis(pick(&[5, 60])),
                last_bytes_delay_max: Duration::from_millis(pick(&[5, 5, 2000])),
                ..Network::default()
            },
            // Two clocks may differ by 2%.
            drift_ppm_max: pick(&[0, 100, 10_000]),
        }
    }
}

/// The ring is always the smallest that there is; these make it turn over, or leave many seconds' work to replay.
fn draw_journal() -> allmend_journal::Config {
    let default = allmend_journal::Config::default();
    allmend_journal::Config {
        dirty_bytes_max: pick(&[16 << 10, 512 << 10, default.dirty_bytes_max]),
        checkpoint_at_percent: pick(&[1, 50, 100]),
        checkpoint_after: pick(&[
            Duration::from_millis(2),
            Duration::from_millis(700),
            default.checkpoint_after,
            Duration::from_secs(15),
        ]),
        commit_after: pick(&[Duration::from_millis(1), default.commit_after, default.commit_after]),
        commits_in_flight: pick(&[1, 2, 2, 4]),
    }
}

fn draw_blows(weather: Weather, controllers: u16, is_sluggish: bool) -> Vec<(u64, Blow)> {
    let outages = [(4, Blow::BreakConnections), (2, Blow::RestartDisk), (2, Blow::StallDisk)];
    let deaths = [(6, Blow::Kill), (1, Blow::PowerOff), (1, Blow::KillTwo), (3, Blow::Unmount)];
    let others = [(4, Blow::Pause), (2, Blow::Partition), (1, Blow::CutLink), (2, Blow::CutFromDisk)];
    let mut blows = skewed(&match weather {
        Weather::Outages => [&outages[..], &[(2, Blow::Unmount)]].concat(),
        Weather::Deaths => [&deaths[..], &[(2, Blow::BreakConnections), (1, Blow::KillAll)]].concat(),
        Weather::Storm => {
            [&outages[..], &deaths, &others, &[(1, Blow::KillAll), (1, Blow::StepClock), (1, Blow::Replace)]]
                .concat()
        }
    });
    blows.push((1, if weather == Weather::Outages { Blow::BreakConnections } else { Blow::Kill }));
    if controllers > 1 && weather != Weather::Deaths {
        blows.push((blows.iter().map(|(weight, _)| weight).sum::<u64>().div_ceil(2), Blow::Failover));
    }
    if is_sluggish && weather == Weather::Storm {
        let weight = blows.iter().map(|(weight, _)| weight).sum::<u64>().div_ceil(6);
        let kinds = [Blow::SlowNode, Blow::SlowDisk, Blow::StutterDisk, Blow::LoseLargePackets];
        blows.extend(kinds.map(|blow| (weight, blow)));
    }
    blows
}

fn draw_disk(weather: Weather) -> Faults {
    match weather {
        _ if one_in(4) => Faults::default(),
        Weather::Deaths => Faults { spike_rate: 0.0, lost_answer_rate: 0.0, ..Faults::nasty() },
        Weather::Outages | Weather::Storm => Faults {
            unabortable_writes: one_in(2),
            silent_aborts: one_in(2),
            jitter_us: pick(&[50, 500, 3000]),
            write_cache_us: pick(&[0, 500, 5000]),
            lost_answer_rate: pick(&[0.0, 0.0005, 0.003]),
            read_error_rate: pick(&[0.0, 0.0, 0.005]),
            write_error_rate: pick(&[0.0, 0.0, 0.005]),
            ..Faults::nasty()
        },
    }
}
