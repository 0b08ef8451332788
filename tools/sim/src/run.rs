//! One seed, from `mkfs` to `fsck`.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Sim};
use allmend_env::{Bug, sleep, spawn};
use allmend_fs::Plan;

use crate::client::Client;
use crate::dice::{one_in, pick, pick_any};
use crate::farm::Farm;
use crate::scenario::{MIB, Scenario};
use crate::syscalls::{end_famine, fill_volume, starve};
use crate::{mount, quotas, setup, snapshots, thin, trash};

/// What may be left over when a preallocation of one block is refused: room for its tree to grow.
const FULL_SLACK_BLOCKS: u64 = 8;

/// The calls in which programs are killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kills {
    /// Those that look up or change names and rights.
    Names,
    /// Those on a file's contents too. Each leaves a change in doubt, and a few seeds have too many for the search.
    All,
}

/// How to run a seed.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// A mistake for the nodes to make.
    pub plant: Option<Bug>,
    /// Whether programs make system calls, through a model of the kernel and the real FUSE adapter.
    pub syscalls: bool,
    /// In which calls those programs are killed, if in any.
    pub kills: Option<Kills>,
    /// Whether quotas are added and removed amid the calls.
    pub quotas: bool,
    /// Whether the volume is scrubbed amid the calls.
    pub scrubs: bool,
    /// Whether the volume has a trash, from which one tree is restored amid the calls.
    pub trash: bool,
    /// Whether snapshots are taken, read and deleted amid the calls.
    pub snapshots: bool,
    /// Whether the volume lies on up to three LUNs, of which one may be added amid the calls.
    pub luns: bool,
    /// Prints what passes this `tracing` filter, with virtual time and host.
    pub log: Option<String>,
}

/// What happened in one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Run {
    /// The first broken promise.
    pub failure: Option<String>,
    /// A digest of which task ran when, and of every answer.
    pub trace: u64,
    /// The size of the cluster.
    pub nodes: usize,
    /// How many calls were answered.
    pub calls: u64,
    /// The virtual time that it took.
    pub elapsed: Duration,
    /// What was done to nodes, network and disk, by kind.
    pub faults: BTreeMap<&'static str, u64>,
    /// What the disk did to single commands, by kind.
    pub disk_faults: BTreeMap<&'static str, u64>,
    /// How often each rare path was taken.
    pub reached: BTreeMap<&'static str, u64>,
    /// The known issues that it met, which do not fail it.
    pub known_issues: Vec<&'static str>,
}

/// Runs one seed on this thread. The same seed and options always give the same run.
pub fn run(seed: u64, options: &Options) -> Run {
    let mut sim = Sim::new(seed);
    options.plant.into_iter().for_each(sim::plant);
    options.log.iter().for_each(|filter| sim.print_log(filter));
    let mut scenario = if options.syscalls {
        Scenario::draw_for_syscalls(seed, options.kills)
    } else {
        Scenario::draw(seed)
    };
    (scenario.has_quotas, scenario.has_scrubs) = (options.quotas, options.scrubs);
    if options.quotas && one_in(2) {
        scenario.focus = "fs.quota.";
    }
    scenario.has_trash = options.trash;
    if options.trash && one_in(2) {
        scenario.focus = "fs.trash.";
    }
    scenario.has_snapshots = options.snapshots;
    if options.snapshots && one_in(2) {
        scenario.focus = "fs.snapshot.";
    }
    if options.luns {
        (scenario.luns, scenario.wears) = (Some(pick(&[1, 2, 3, 3, 3])), false);
        scenario.growths = scenario.growths.max(u64::from(!options.syscalls && one_in(2)));
        scenario.focus = pick(&[scenario.focus, scenario.focus, "luns.", "fs.luns."]);
    }
    let farm = Farm::new(scenario);
    tracing::info!("{:?}", farm.scenario);
    let ended = catch_unwind(AssertUnwindSafe(|| sim.block_on(live(&farm)))).map_err(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        format!("{} (at {:.6?})", text.unwrap_or("a panic"), sim::elapsed())
    });
    let disk = farm.disk.counters();
    let run = Run {
        failure: ended.and_then(|()| farm.check_history()).err(),
        trace: sim.trace_hash(),
        nodes: farm.scenario.nodes,
        calls: farm.calls.get(),
        elapsed: sim::elapsed(),
        faults: farm.faults.take(),
        disk_faults: BTreeMap::from([
            ("torn write", disk.torn_writes),
            ("late write", disk.late_writes),
            ("sector lost from the cache", farm.disk.lost_sectors()),
            ("torn read", disk.torn_reads),
            ("I/O error", disk.io_errors),
            ("lost answer", disk.lost_answers),
        ]),
        reached: sim.reached_counts(),
        known_issues: sim
            .reached_counts()
            .into_keys()
            .filter_map(|it| it.strip_prefix("known issue: "))
            .collect(),
    };
    // What a panic left half done may panic again as it is dropped.
    _ = catch_unwind(AssertUnwindSafe(|| drop((farm, sim))));
    run
}

async fn live(farm: &Rc<Farm>) {
    let plan = Plan { slots: Some(farm.scenario.slots), journal_bytes: Some(4 * MIB) };
    farm.make_volume(plan).await;
    farm.disks().for_each(|disk| disk.set_faults(farm.scenario.calm_disk.clone()));
    if farm.scenario.calm_disk.swaps_like_lio {
        // Each that is turned away lets one more run at once.
        let stranger = farm.connect_in_calm("iqn.2027-01.sim:stranger").await;
        for _ in 0..4 {
            stranger.compare_and_write(512, &[1; 512], &[1; 512]).await.expect_err("it has no key");
        }
    }
    for host in &farm.hosts {
        spawn(mount::supervise(farm.clone(), *host));
    }
    spawn(farm.clone().keep_watch());
    on_any_node(farm, "the volume is laid out", async |farm, _, fs| {
        farm.layout.set(setup::lay_out(&farm, &fs).await.expect("the setup failed")).ok()
    })
    .await;

    if farm.scenario.wears {
        spawn(farm.clone().wear_out_sectors());
    }
    farm.storm().await;
    tracing::info!("the faults end");
    farm.calm();
    let is_idle = |mount: &&Rc<mount::Mount>| {
        let sees_no_dead = |fs: Rc<allmend_fs::Fs>| fs.cluster().view().members.len() == farm.hosts.len();
        mount.is_member() && mount.clients.get() == 0 && mount.fs().is_some_and(sees_no_dead)
    };
    let all_are_idle = || {
        let mounts = farm.mounts.borrow();
        let living = || mounts.iter().filter(|mount| !mount.has_ended());
        // A kernel outlives its node, and a call is recorded only when its thread has run again.
        let has_calls = |mount: &Rc<mount::Mount>| {
            farm.scenario.workload.is_some() && !mount.calls_under_way.borrow().is_empty()
        };
        living().count() == farm.hosts.len()
            && living().all(|mount| is_idle(&mount))
            && !mounts.iter().any(has_calls)
    };
    farm.until("every node is mounted, the dead are recovered and every call has ended", all_are_idle).await;

    if farm.scenario.growths > 0 {
        on_any_node(farm, "the growth is finished", async |farm, _, fs| farm.grow(&fs, None).await.ok())
            .await;
    }
    let mut files = on_any_node(farm, "everything is read back", async |farm, mount, fs| {
        let Some(machine) = mount.machine.borrow().clone() else {
            return Client::new(&farm, &mount, &fs).read_everything().await;
        };
        let files = machine.read_everything(&farm).await?;
        fs.sync().await.ok().map(|()| farm.layout().files + files)
    })
    .await;
    let keeps_snapshots = farm.scenario.has_snapshots && one_in(2);
    if farm.scenario.has_snapshots {
        on_any_node(farm, "the snapshots are read", async |farm, _, fs| farm.read_snapshots(&fs).await).await;
        if !keeps_snapshots {
            on_any_node(farm, "the snapshots' blocks are free", async |_, _, fs| {
                snapshots::delete_all(&fs).await
            })
            .await;
        }
    }
    if farm.scenario.has_trash {
        files += on_any_node(farm, "the attic is restored", async |farm, mount, fs| {
            trash::check_attic(&farm, &mount, &fs).await
        })
        .await;
    }
    if farm.scenario.has_quotas {
        let counted =
            on_any_node(farm, "the quotas are at rest", async |_, _, fs| quotas::count_at_rest(&fs).await)
                .await;
        assert!(
            counted.is_none_or(|counted| counted >= files),
            "{files} files have names, and the quota has {counted:?}"
        );
    }
    if farm.scenario.workload.is_some() && one_in(4) {
        on_any_node(farm, "the volume is nearly full", async |farm, _, fs| fill_volume(&farm, &fs).await)
            .await;
        starve(farm).await;
        farm.until("every node is mounted again", all_are_idle).await;
        on_any_node(farm, "the famine's files are removed", async |farm, _, fs| end_famine(&farm, &fs).await)
            .await;
    }
    let exhausts = !keeps_snapshots
        && farm.scenario.workload.is_none()
        && farm.scenario.volume_bytes < 1024 * MIB
        && (farm.scenario.free_blocks.is_some() || one_in(4));
    if exhausts {
        // Or the last crash might undo what took the space.
        for mount in farm.running() {
            let fs = mount.fs().expect("it is running");
            mount.host.spawn(async move { fs.sync().await });
        }
        sleep(Duration::from_millis(20)).await;
        on_any_node(farm, "the volume is full", async |farm, mount, fs| {
            Client::new(&farm, &mount, &fs).exhaust(farm.layout().ballast).await
        })
        .await;
    }
    // The reserves of one LUN are of no use to another.
    let is_one_pool = farm.further.is_empty();
    if farm.scenario.free_blocks.is_none()
        && farm.scenario.workload.is_none()
        && !exhausts
        && is_one_pool
        && !keeps_snapshots
        && one_in(4)
    {
        thin::fill_disk(farm).await;
        farm.until("every node is mounted on the full disk", all_are_idle).await;
        on_any_node(farm, "the files that filled the disk are deleted", async |farm, _, fs| {
            thin::empty_disk(&farm, &fs).await
        })
        .await;
    }
    let usage = check_volume(farm, files, exhausts).await;
    assert!(
        keeps_snapshots || usage.snapshot_blocks == 0,
        "deleted snapshots keep {} blocks",
        usage.snapshot_blocks
    );
}

/// Has a node do `work`; and another if that comes to nothing, for a partition's verdict may yet fall.
async fn on_any_node<T: 'static>(
    farm: &Rc<Farm>,
    what: &str,
    work: impl AsyncFn(Rc<Farm>, Rc<mount::Mount>, Rc<allmend_fs::Fs>) -> Option<T> + Copy + 'static,
) -> T {
    const TRIES: usize = 20;
    for _ in 0..TRIES {
        let members = || farm.running().into_iter().filter(|mount| mount.is_member());
        farm.until("a node is mounted", || members().next().is_some()).await;
        let mount = pick_any(members()).expect("one is");
        let (done, fs) = (Rc::new(std::cell::OnceCell::new()), mount.fs().expect("it is a member"));
        let (farm_there, mount_there, outcome) = (farm.clone(), mount.clone(), done.clone());
        mount.host.spawn(async move { drop(outcome.set(work(farm_there, mount_there, fs).await)) });
        farm.until(what, || Rc::strong_count(&done) == 1).await;
        if let Some(outcome) = Rc::into_inner(done).and_then(|done| done.into_inner()).flatten() {
            return outcome;
        }
    }
    panic!("stuck: {TRIES} tries were not enough until {what}");
}

/// Ends every node, cleanly or not, and has `fsck` agree with what the clients saw.
async fn check_volume(farm: &Farm, named_files: u64, is_full: bool) -> allmend_fsck::Usage {
    farm.is_closing.set(true);
    if !one_in(4) {
        farm.running().iter().for_each(|mount| mount.tell_to_leave(farm));
        farm.until("every node has left", || farm.running().iter().all(|mount| !mount.is_leaving())).await;
    }
    farm.hosts.iter().for_each(|host| host.kill());
    farm.check_fences();
    // A heartbeat that is still on its way would pass for a living node's.
    sleep(Duration::from_millis(10)).await;
    let disk = farm.connect_in_calm("iqn.2027-01.sim:fsck").await;
    let report = allmend_fsck::check(&disk, allmend_fsck::Options { data: true, ..Default::default() })
        .await
        .unwrap_or_else(|error| panic!("fsck: {error}"));
    assert!(report.is_clean(), "fsck: {report}");
    let usage = report.usage;
    let counts = named_files
        ..=named_files + usage.orphans + u64::from(farm.scenario.has_quotas || farm.scenario.has_trash);
    assert!(
        counts.contains(&(usage.files - usage.in_trash - usage.snapshot_files)),
        "fsck: {named_files} files have names, but: {report}"
    );
    let has_space = usage.orphans > 0 || usage.used_blocks + FULL_SLACK_BLOCKS < usage.space_blocks;
    let has_space = has_space || usage.in_trash > 1 + u64::from(farm.scenario.slots) + farm.scenario.growths;
    assert!(!(is_full && has_space), "false ENOSPC: there was space to be had at the end: {report}");
    usage
}
