//! Growing: whoever dies or dawdles at whichever step, no file is lost and no node meets what it does not know.
//!
//! Each slot starts in groups of its own, so a node in a new slot puts its files in new groups.
//! `ALLMEND_SEEDS=100` runs each case with more seeds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{self as env, sleep};
use allmend_format::{SECTOR_BYTES, Superblock};
use allmend_iscsi::Disk;

use crate::rig::*;

const SLOTS: u16 = 6;
const DISK_BYTES: u64 = 1024 * MIB;

/// Each with how often it has been passed before, in a growth that two nodes hear of.
const STEPS: [(&str, u32); 11] = [
    ("fs.grow.before_format", 0),
    ("fs.grow.before_layout", 0),
    ("fs.superblock.after_copy", 0),
    ("fs.grow.before_telling", 0),
    ("fs.grow.before_learning", 0),
    ("fs.grow.before_learning", 1),
    ("fs.grow.before_opening", 0),
    ("fs.superblock.after_copy", 1),
    ("fs.grow.before_telling", 1),
    ("fs.grow.before_learning", 2),
    ("fs.grow.before_learning", 3),
];

/// Runs `test` on a small volume whose disk is nasty and has just been enlarged.
fn on_enlarged_disk(case: impl std::fmt::Debug, test: impl AsyncFn(&Rig)) {
    for seed in 0..std::env::var("ALLMEND_SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        println!("{case:?}, seed {seed}");
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            rig.disk.set_faults(Faults::nasty());
            test(rig).await;
        });
    }
}

/// Has `fault` strike whoever passes `step` after `passes` others have. The future gives that host.
pub fn strike_at((step, passes): (&'static str, u32), fault: Fault) -> impl Future<Output = Host> {
    let (left, (struck, victim)) = (Cell::new(passes), tokio::sync::oneshot::channel());
    let struck = RefCell::new(Some(struck));
    sim::on_failpoint(move |host, name| {
        if name != step || left.replace(left.get().saturating_sub(1)) > 0 {
            return None;
        }
        struck.take()?.send(host).ok().map(|()| fault)
    });
    async { victim.await.unwrap() }
}

fn start_growing(rig: &Rig, node: &Node) -> env::Task<bool> {
    rig.disk.enlarge(DISK_BYTES);
    node.run(async |fs| fs.grow(Some(SLOTS)).await.is_ok())
}

pub fn superblock(rig: &Rig) -> Superblock {
    Superblock::decode(&rig.disk.peek(0, SECTOR_BYTES)).unwrap()
}

/// The files that have been closed, by number.
#[derive(Clone, Default)]
struct Frames(Rc<RefCell<Vec<u64>>>);

impl Frames {
    /// Returns the block of the new file's inode.
    async fn add(&self, node: &Node) -> u64 {
        let number = env::random();
        let made =
            node.run(async move |fs| put(fs, fs.root(), &number.to_string(), &noise(number, 20_000)).await);
        let file = made.await.unwrap();
        self.0.borrow_mut().push(number);
        file.block().0
    }

    /// Has `node` read and then delete every file, which takes their groups' bitmaps too.
    async fn consume(&self, node: &Node) {
        let numbers = self.0.take();
        let consumed = node.run(async move |fs| {
            for number in numbers {
                let file = find(fs, fs.root(), &number.to_string()).await.expect("it was closed");
                assert!(contents(fs, file).await == noise(number, 20_000));
                fs.unlink(fs.root(), number.to_string().as_bytes()).await.unwrap();
            }
            assert!(fs.statfs().await.unwrap().blocks > DISK_BYTES / 4096 * 9 / 10);
        });
        consumed.await;
    }

    /// Mounts until a node in a new slot has put a file in a new group. The last in the list is that one.
    async fn add_from_a_new_slot(&self, rig: &Rig) -> Vec<Node> {
        let mut nodes = Vec::new();
        loop {
            let node = rig.mount().await;
            let (block, slot) = (self.add(&node).await, node.run(async |fs| fs.cluster().me().slot).await);
            nodes.push(node);
            if slot.0 >= 4 {
                assert!(block > 256 * MIB / 4096);
                return nodes;
            }
        }
    }
}

/// Grows again, and has `survivor` recover a node in a new slot and read everything.
async fn finish_and_use(rig: &Rig, survivor: &Node, frames: &Frames) {
    assert!(start_growing(rig, survivor).await);
    rig.kill(frames.add_from_a_new_slot(rig).await.last().unwrap());
    frames.consume(survivor).await;
}

async fn two_nodes_with_files(rig: &Rig) -> ([Node; 2], Frames) {
    let (nodes, frames) = ([rig.mount().await, rig.mount().await], Frames::default());
    for node in &nodes {
        frames.add(node).await;
    }
    (nodes, frames)
}

pub fn victim_and_survivor(nodes: &[Node; 2], victim: Host) -> (&Node, &Node) {
    if nodes[0].host == victim { (&nodes[0], &nodes[1]) } else { (&nodes[1], &nodes[0]) }
}

#[test]
fn a_survivor_finishes_a_growth_whoever_dies_at_whichever_step() {
    for (step, fault) in STEPS.into_iter().flat_map(|step| [(step, Fault::Kill), (step, Fault::PowerOff)]) {
        on_enlarged_disk((step, fault), async |rig| {
            let (nodes, frames) = two_nodes_with_files(rig).await;
            let victim = strike_at(step, fault);
            start_growing(rig, &nodes[0]);
            let (victim, survivor) = victim_and_survivor(&nodes, victim.await);
            rig.kill(victim);
            finish_and_use(rig, survivor, &frames).await;
        });
    }
}

#[test]
fn a_grower_that_wakes_after_another_has_finished_changes_nothing() {
    for step in STEPS {
        on_enlarged_disk(step, async |rig| {
            let (nodes, frames) = two_nodes_with_files(rig).await;
            let victim = strike_at(step, Fault::Pause);
            start_growing(rig, &nodes[0]);
            let (victim, survivor) = victim_and_survivor(&nodes, victim.await);
            assert!(start_growing(rig, survivor).await);
            frames.add_from_a_new_slot(rig).await;
            victim.host.resume();
            victim.run(async |fs| fs.stopped().await).await;
            rig.kill(victim);
            frames.consume(survivor).await;
        });
    }
}

#[test]
fn two_growers_take_turns_however_slow_the_first_is() {
    for step in STEPS {
        on_enlarged_disk(step, async |rig| {
            let (nodes, frames) = two_nodes_with_files(rig).await;
            let held = strike_at(step, Fault::Delay(Duration::from_secs(10)));
            let first = start_growing(rig, &nodes[0]);
            held.await;
            assert!(start_growing(rig, &nodes[1]).await);
            frames.add_from_a_new_slot(rig).await;
            assert!(first.await);
            frames.consume(&nodes[0]).await;
        });
    }
}

#[test]
fn nothing_opens_while_a_member_has_yet_to_learn_of_it() {
    on_enlarged_disk((), async |rig| {
        let (nodes, frames) = two_nodes_with_files(rig).await;
        let held = strike_at(("fs.grow.before_learning", 1), Fault::Delay(Duration::from_secs(20)));
        let growth = start_growing(rig, &nodes[0]);
        held.await;
        // These two read the new layout as they mount.
        for late in [rig.mount().await, rig.mount().await] {
            assert!(frames.add(&late).await < 256 * MIB / 4096);
        }
        let fifth = allmend_fs::Fs::mount(connect(rig).await, Default::default()).await;
        assert!(fifth.is_err_and(|error| error.to_string().contains("all 4 slots")));
        assert!(superblock(rig).slots == SLOTS && superblock(rig).open_slots == 4);
        assert!(growth.await);
        frames.consume(&nodes[1]).await;
    });
}

async fn connect(rig: &Rig) -> Disk {
    allmend_iscsi::connect(&rig.disk.url(), Default::default()).await.unwrap()
}

#[test]
fn a_power_cut_at_any_moment_leaves_a_volume_that_is_clean_and_can_be_grown() {
    for (step, spoil) in STEPS.into_iter().flat_map(|step| [(step, false), (step, true)]) {
        on_enlarged_disk((step, spoil), async |rig| {
            let (nodes, frames) = two_nodes_with_files(rig).await;
            let reached = strike_at(step, Fault::Delay(Duration::ZERO));
            start_growing(rig, &nodes[0]);
            reached.await;
            sleep(Duration::from_micros(env::random() % 2000)).await;
            nodes.iter().for_each(|node| rig.kill(node));
            rig.disk.restart();

            let has_copy = Superblock::decode(&rig.disk.peek(DISK_BYTES - 4096, SECTOR_BYTES)).is_ok();
            if spoil && has_copy {
                rig.disk.poke(100, b"damage");
                let repair = allmend_fsck::Options { repair: true, ..Default::default() };
                allmend_fsck::check(&connect(rig).await, repair).await.unwrap();
            }
            let report = allmend_fsck::check(&connect(rig).await, Default::default()).await.unwrap();
            assert!(report.is_clean(), "{report}");
            finish_and_use(rig, &rig.mount().await, &frames).await;
        });
    }
}

#[test]
fn the_superblock_is_mended_from_the_disks_old_end_only_until_the_volume_has_grown() {
    on_volume(256 * MIB, async |rig| {
        let repair = async |old_disk_bytes| {
            let options = allmend_fsck::Options { repair: true, old_disk_bytes, ..Default::default() };
            allmend_fsck::check(&connect(rig).await, options).await
        };
        rig.disk.enlarge(DISK_BYTES);
        rig.disk.poke(100, b"damage");
        assert!(matches!(repair(None).await, Err(allmend_fsck::Error::NoSuperblock)));
        assert!(repair(Some(256 * MIB)).await.unwrap().is_sound());

        let node = rig.mount().await;
        node.run(async |fs| fs.grow(None).await.unwrap()).await;
        rig.kill(&node);
        rig.disk.poke(100, b"damage");
        assert!(matches!(repair(Some(256 * MIB)).await, Err(allmend_fsck::Error::OutdatedCopy)));
        assert!(repair(None).await.unwrap().is_sound());
    });
}

async fn repair_from_the_old_end(rig: &Rig) -> allmend_fsck::Result<allmend_fsck::Report> {
    let options =
        allmend_fsck::Options { repair: true, old_disk_bytes: Some(256 * MIB), ..Default::default() };
    allmend_fsck::check(&connect(rig).await, options).await
}

#[test]
fn the_superblock_is_mended_from_the_disks_old_end_after_a_growth_that_wrote_no_copy() {
    on_enlarged_disk((), async |rig| {
        let (nodes, frames) = two_nodes_with_files(rig).await;
        let killed = strike_at(("fs.grow.before_layout", 0), Fault::Kill);
        start_growing(rig, &nodes[0]);
        killed.await;
        nodes.iter().for_each(|node| rig.kill(node));
        rig.disk.poke(100, b"damage");
        assert!(repair_from_the_old_end(rig).await.unwrap().is_sound());
        finish_and_use(rig, &rig.mount().await, &frames).await;
    });
}

/// The disk is enlarged once more, so that the later copy is not found. After a kill, only a journal knows of the use.
#[test]
fn the_old_copy_of_the_superblock_is_refused_once_anything_new_has_been_used() {
    for (slots, is_killed) in [(None, false), (None, true), (Some(SLOTS), false), (Some(SLOTS), true)] {
        on_volume(256 * MIB, async |rig| {
            let mut config = allmend_fs::Config::default();
            (config.journal.checkpoint_at_percent, config.journal.checkpoint_after) =
                (100, Duration::from_secs(3600));
            let mut nodes = vec![rig.mount_with(config).await];
            rig.disk.enlarge(DISK_BYTES);
            nodes[0].run(async move |fs| fs.grow(slots).await.unwrap()).await;
            if slots.is_some() {
                nodes.extend(Frames::default().add_from_a_new_slot(rig).await);
            } else {
                let allocate = async |fs: &allmend_fs::Fs| {
                    let file = create(fs, fs.root(), "large").await.unwrap();
                    fs.allocate(&file, allmend_fs::Allocate::Reserve { keep_size: false }, 0, 300 * MIB)
                        .await
                        .unwrap();
                    fs.sync().await.unwrap();
                };
                nodes[0].run(allocate).await;
            }
            for node in &nodes {
                if is_killed { rig.kill(node) } else { rig.unmount(node).await }
            }
            let sound = rig.disk.peek(0, SECTOR_BYTES);
            rig.disk.enlarge(2 * DISK_BYTES);
            rig.disk.poke(100, b"damage");
            let refusal = repair_from_the_old_end(rig).await;
            assert!(matches!(refusal, Err(allmend_fsck::Error::OutdatedCopy)), "{refusal:?}");
            rig.disk.poke(0, &sound);
        });
    }
}

#[test]
fn a_copy_of_the_superblock_that_is_a_step_ahead_is_no_damage() {
    on_enlarged_disk((), async |rig| {
        let node = rig.mount().await;
        let killed = strike_at(("fs.superblock.after_copy", 1), Fault::Kill);
        start_growing(rig, &node);
        killed.await;
        rig.kill(&node);
        assert!(rig.disk.peek(0, SECTOR_BYTES) != rig.disk.peek(DISK_BYTES - 4096, SECTOR_BYTES));
    });
}

#[test]
fn a_growth_rides_out_a_crash_of_the_disk_at_any_moment() {
    for step in STEPS {
        on_enlarged_disk(step, async |rig| {
            let (nodes, frames) = two_nodes_with_files(rig).await;
            let reached = strike_at(step, Fault::Delay(Duration::ZERO));
            let growth = start_growing(rig, &nodes[0]);
            reached.await;
            sleep(Duration::from_micros(env::random() % 2000)).await;
            rig.disk.restart();
            frames.add(&nodes[1]).await;
            assert!(growth.await);
            frames.add_from_a_new_slot(rig).await;
            frames.consume(&nodes[1]).await;
        });
    }
}

#[test]
fn a_node_that_began_to_mount_before_a_growth_can_recover_and_read_what_came_after() {
    for step in ["cluster.join.after_register", "cluster.join.before_view"] {
        on_enlarged_disk(step, async |rig| {
            let (nodes, frames) = two_nodes_with_files(rig).await;
            let held = strike_at((step, 0), Fault::Delay(Duration::from_secs(20)));
            let others = async {
                held.await;
                let began = sim::elapsed();
                assert!(start_growing(rig, &nodes[0]).await);
                let newer = frames.add_from_a_new_slot(rig).await;
                nodes.iter().chain(&newer).for_each(|node| rig.kill(node));
                assert!(sim::elapsed() - began < Duration::from_secs(20), "the latecomer is still held");
            };
            let (latecomer, ()) = futures::future::join(rig.mount(), others).await;
            frames.consume(&latecomer).await;
        });
    }
}

#[test]
fn a_visitor_can_order_a_growth_and_one_without_the_secret_is_not_heard() {
    on_enlarged_disk((), async |rig| {
        let (nodes, frames) = two_nodes_with_files(rig).await;
        let (disk, mut forged) = (connect(rig).await, superblock(rig));
        let address = allmend_cluster::status(&disk, &forged).await.unwrap().slots[0].address.unwrap();
        let node = nodes[0].run(async |fs| fs.cluster().me()).await;
        assert!(allmend_cluster::Visit::open(&forged, node, address).await.is_ok());
        forged.secret[0] ^= 1;
        assert!(allmend_cluster::Visit::open(&forged, node, address).await.is_err());

        rig.disk.enlarge(DISK_BYTES);
        assert!(allmend_fs::order_growth(&disk, Some(SLOTS)).await.unwrap());
        frames.add_from_a_new_slot(rig).await;
        frames.consume(&nodes[1]).await;
    });
}

#[test]
fn an_order_waits_for_a_paused_node_as_long_as_that_was_mounted_with() {
    on_enlarged_disk((), async |rig| {
        let mut config = allmend_fs::Config::default();
        config.cluster.timing.fence_after = Duration::from_secs(60);
        let node = rig.mount_with(config).await;
        rig.disk.enlarge(DISK_BYTES);
        node.host.pause();
        let waking = async {
            sleep(Duration::from_secs(20)).await;
            node.host.resume();
        };
        let disk = connect(rig).await;
        assert!(tokio::join!(allmend_fs::order_growth(&disk, Some(SLOTS)), waking).0.unwrap());
        assert_eq!(superblock(rig).open_slots, SLOTS);
    });
}

#[test]
fn an_order_that_reaches_nobody_leaves_the_work_to_its_caller_only_once_all_are_dead() {
    on_enlarged_disk((), async |rig| {
        let (node, disk) = (rig.mount().await, connect(rig).await);
        sim::cut(Host::current(), node.host);
        let refusal = allmend_fs::order_growth(&disk, None).await.unwrap_err();
        assert!(refusal.to_string().contains("reach the nodes"), "{refusal}");
        rig.kill(&node);
        assert!(!allmend_fs::order_growth(&disk, None).await.unwrap());
    });
}

#[test]
fn a_node_in_a_new_slot_is_recovered_although_the_superblock_is_damaged() {
    on_enlarged_disk("a damaged superblock", async |rig| {
        let ([survivor, _], frames) = two_nodes_with_files(rig).await;
        assert!(start_growing(rig, &survivor).await);
        let nodes = frames.add_from_a_new_slot(rig).await;
        let sound = rig.disk.peek(0, SECTOR_BYTES);
        rig.disk.poke(0, &[0; SECTOR_BYTES]);
        rig.kill(nodes.last().unwrap());
        let consumed = env::timeout(Duration::from_secs(30), frames.consume(&survivor)).await;
        consumed.expect("the dead node's locks come back");
        rig.disk.poke(0, &sound);
    });
}
