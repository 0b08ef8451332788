//! A read error is retried, and costs only what needs its sector. One that lasts is mended by a repair.

use std::collections::BTreeSet;
use std::time::Duration;

use allmend_disk::{BadRange, Faults};
use allmend_env::{random, sleep, spawn, timeout};
use allmend_format::{BLOCK_BYTES, GroupId, Slot, Superblock};
use allmend_fs::{Claim, Error, FileId, Fs, Locker, Mode, Plan, Rename};
use allmend_fsck::{Options, Sectors};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);

/// Three nodes that each have a frame in a directory of their own. The last is the one to die.
struct Farm {
    superblock: Superblock,
    nodes: Vec<Node>,
    frames: Vec<FileId>,
}

impl Farm {
    async fn start(rig: &Rig) -> Self {
        let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
        let mut farm = Self { superblock, nodes: Vec::new(), frames: Vec::new() };
        for index in 0..3 {
            let node = rig.mount().await;
            let work = async move |fs: &Fs| {
                let dir = mkdir(fs, fs.root(), &index.to_string()).await;
                put(fs, dir, "frame", &noise(index, 10_000)).await.unwrap()
            };
            farm.frames.push(node.run(work).await);
            farm.nodes.push(node);
        }
        farm
    }

    /// The sectors through which nodes coordinate, or that no file needs. Slot 2 is the dying node's, and 4 is unused.
    fn tables(&self) -> Vec<(&'static str, u64)> {
        let sb = &self.superblock;
        vec![
            ("the view's head", sb.view_offset(0)),
            ("the view's page", sb.view_offset(1)),
            ("a living node's control sector", sb.control_offset(Slot(0))),
            ("the dead node's control sector", sb.control_offset(Slot(2))),
            ("an unused control sector", sb.control_offset(Slot(4))),
            ("the dead node's journal head", sb.journal_head_offset(Slot(2))),
            ("an unused journal head", sb.journal_head_offset(Slot(4))),
            ("a keepers' record", sb.keepers_offset(random() as u16 % sb.partitions())),
            ("the table of bad sectors", sb.remap_table_offset()),
            ("the dead node's ledger", sb.ledger_page(Slot(2), 0).offset()),
            ("an unused ledger", sb.ledger_page(Slot(4), 0).offset()),
            ("a group's header", sb.group_header(GroupId(0)).offset()),
            ("a bitmap", sb.bitmap(GroupId(0), 0).offset()),
        ]
    }

    /// Those, and the sectors that hold what there is no copy of.
    fn all_kinds(&self) -> Vec<(&'static str, u64)> {
        let sb = &self.superblock;
        let others = [
            ("the superblock", 0),
            ("the dead node's heartbeat", sb.heartbeat_offset(Slot(2))),
            ("the dead node's journal", sb.journal_area(Slot(2)).start),
            ("the next node's ledger", sb.ledger_page(Slot(3), 0).offset()),
            ("the root", sb.root().block().offset()),
            ("an inode", self.frames[2].block().offset()),
        ];
        self.tables().into_iter().chain(others).collect()
    }

    async fn assert_frames_are_whole(&self, node: &Node) {
        for (index, frame) in (0..).zip(self.frames.clone()) {
            assert!(node.run(async move |fs| contents(fs, frame).await).await == noise(index, 10_000));
        }
    }
}

fn fail_reads(rig: &Rig, offset: u64) {
    let bad_ranges = vec![BadRange { offset, bytes: 512, reads: true, writes: false }];
    rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
}

fn fail_reads_for_a_while(rig: &Rig, offset: u64) {
    fail_reads(rig, offset);
    let disk = rig.disk.clone();
    spawn(async move {
        sleep(Duration::from_millis(1000 + random() % 4000)).await;
        disk.set_faults(Faults::default());
    });
}

async fn repair(rig: &Rig, lost_sectors: Sectors) -> allmend_fsck::Report {
    let options = Options { repair: true, lost_sectors, ..Options::default() };
    allmend_fsck::check(&connect(&rig.disk).await, options).await.unwrap()
}

/// Runs `test` for each of the `count` sectors that `list` gives.
fn for_each_sector(
    count: usize,
    list: fn(&Farm) -> Vec<(&'static str, u64)>,
    test: impl AsyncFn(&Rig, &Farm, u64),
) {
    let seeds = std::env::var("ALLMEND_SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    for (seed, index) in (0..seeds).flat_map(|seed| (0..count).map(move |index| (seed, index))) {
        on_volume_with_slots(seed, 5, 256 * MIB, async |rig| {
            let farm = Farm::start(rig).await;
            let sectors = list(&farm);
            assert_eq!(sectors.len(), count);
            println!("seed {seed}: {}", sectors[index].0);
            test(rig, &farm, sectors[index].1).await;
        });
    }
}

#[test]
fn a_passing_read_error_during_a_recovery_costs_nothing() {
    for_each_sector(19, Farm::all_kinds, async |rig, farm, offset| {
        fail_reads_for_a_while(rig, offset);
        rig.kill(&farm.nodes[2]);
        for (name, node) in ["a", "b"].into_iter().zip(&farm.nodes) {
            node.run(async move |fs| put(fs, fs.root(), name, &noise(0, 4 * MIB)).await.unwrap()).await;
            farm.assert_frames_are_whole(node).await;
        }
        sleep(10 * SECOND).await;
    });
}

/// Kills a node, and has the disk stall for a minute while the others work. If it `fails` a sector, it does so for a
/// few seconds on either side.
async fn work_through_an_outage(rig: &Rig, farm: &Farm, fails: Option<u64>) {
    fails.into_iter().for_each(|offset| fail_reads(rig, offset));
    rig.kill(&farm.nodes[2]);
    let outage = async {
        sleep(Duration::from_millis(1500 + random() % 1000)).await;
        rig.disk.stall(60 * SECOND);
        sleep(62 * SECOND).await;
        rig.disk.set_faults(Faults::default());
    };
    let work = async |name, node: &Node| {
        farm.assert_frames_are_whole(node).await;
        node.run(async move |fs| put(fs, fs.root(), name, &noise(0, 4 * MIB)).await.unwrap()).await;
    };
    tokio::join!(outage, work("a", &farm.nodes[0]), work("b", &farm.nodes[1]));
    sleep(10 * SECOND).await;
    farm.assert_frames_are_whole(&farm.nodes[0]).await;
}

#[test]
fn an_outage_during_a_recovery_fails_no_call() {
    for seed in 0..4 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            work_through_an_outage(rig, &Farm::start(rig).await, None).await;
        });
    }
}

#[test]
fn an_outage_does_not_make_a_passing_read_error_a_lasting_one() {
    for_each_sector(19, Farm::all_kinds, async |rig, farm, offset| {
        work_through_an_outage(rig, farm, Some(offset)).await;
    });
}

#[test]
fn a_passing_read_error_during_a_mount_costs_nothing() {
    for_each_sector(19, Farm::all_kinds, async |rig, farm, offset| {
        if random().is_multiple_of(2) {
            farm.nodes.iter().for_each(|node| rig.kill(node));
        }
        fail_reads_for_a_while(rig, offset);
        farm.assert_frames_are_whole(&rig.mount().await).await;
        sleep(10 * SECOND).await;
    });
}

#[test]
fn a_passing_read_error_during_a_repair_costs_nothing() {
    for_each_sector(19, Farm::all_kinds, async |rig, farm, offset| {
        farm.nodes.iter().for_each(|node| rig.kill(node));
        fail_reads_for_a_while(rig, offset);
        let report = repair(rig, Sectors::default()).await;
        assert!(report.is_sound(), "{report}");
        sleep(10 * SECOND).await;
        farm.assert_frames_are_whole(&rig.mount().await).await;
    });
}

/// The sector stays unreadable to the end, even once it has been written.
#[test]
fn a_lasting_read_error_in_a_table_hangs_no_call_and_a_repair_gets_all_back() {
    for_each_sector(13, Farm::tables, async |rig, farm, offset| {
        fail_reads(rig, offset);
        rig.kill(&farm.nodes[2]);
        let frame = farm.frames[2];
        let calls = farm.nodes[0].run(async move |fs| fs.getattr(frame).await.is_ok());
        timeout(60 * SECOND, calls).await.expect("a call still waits after a minute");
        farm.nodes.iter().for_each(|node| rig.kill(node));

        let is_only_copy = offset == farm.superblock.remap_table_offset();
        let lost = Sectors(Vec::from_iter(is_only_copy.then_some(offset / 512..=offset / 512)));
        let report = repair(rig, lost).await;
        assert!(report.is_sound(), "{report}");
        let (first, second) = (rig.mount().await, rig.mount().await);
        first.run(async |fs| put(fs, fs.root(), "later", b"pixels").await.unwrap()).await;
        rig.kill(&first);
        farm.assert_frames_are_whole(&second).await;
    });
}

#[test]
fn a_sector_that_nothing_needs_costs_nothing() {
    let unused = |farm: &Farm| {
        let (sb, last) = (&farm.superblock, GroupId(farm.superblock.groups - 1));
        vec![
            ("a control sector", sb.control_offset(Slot(4))),
            ("a ledger", sb.ledger_page(Slot(4), 0).offset()),
            ("a group's header", sb.group_header(last).offset()),
        ]
    };
    for_each_sector(3, unused, async |rig, _, offset| {
        fail_reads(rig, offset);
        let work = async |fs: &Fs| {
            put(fs, fs.root(), "large", &noise(0, 30 * MIB)).await.unwrap();
            fs.statfs().await.unwrap();
        };
        rig.mount().await.run(work).await;
        rig.disk.set_faults(Faults::default());
    });
}

#[test]
fn a_member_whose_control_sector_is_unreadable_keeps_its_key() {
    for_each_sector(
        1,
        |farm| vec![("its own", farm.superblock.control_offset(Slot(1)))],
        async |rig, farm, offset| {
            fail_reads(rig, offset);
            // A stray key has the first member look for its owner.
            connect(&rig.disk).await.register(0xa1 << 56 | 7).await.unwrap();
            sleep(60 * SECOND).await;
            farm.assert_frames_are_whole(&farm.nodes[1]).await;
            rig.disk.set_faults(Faults::default());
        },
    );
}

#[test]
fn only_the_calls_that_need_an_unrecoverable_node_fail_and_only_until_it_is_recovered() {
    let needed = |farm: &Farm| {
        let sb = &farm.superblock;
        vec![("its slot", sb.control_offset(Slot(2))), ("its journal", sb.journal_area(Slot(2)).start)]
    };
    for_each_sector(2, needed, async |rig, farm, offset| {
        let (own, frame) = (farm.frames[1], farm.frames[2]);
        fail_reads(rig, offset);
        rig.kill(&farm.nodes[2]);
        for node in &farm.nodes[..2] {
            let call = timeout(60 * SECOND, node.run(async move |fs| fs.getattr(frame).await)).await;
            assert!(matches!(call, Ok(Err(Error::Blocked))), "{call:?}");
            node.run(async move |fs| fs.getattr(own).await.unwrap()).await;
        }
        rig.disk.set_faults(Faults::default());
        sleep(20 * SECOND).await;
        farm.assert_frames_are_whole(&farm.nodes[0]).await;
    });
}

#[test]
fn changes_behind_an_unrecoverable_node_end_and_leave_the_volume_sound() {
    let journal = |farm: &Farm| vec![("its journal", farm.superblock.journal_area(Slot(2)).start)];
    for_each_sector(1, journal, async |rig, farm, offset| {
        let node = &farm.nodes[0];
        let dirs = async |fs: &Fs| (find(fs, fs.root(), "0").await, find(fs, fs.root(), "2").await);
        let (Some(own), Some(dead)) = node.run(dirs).await else { panic!("a directory is missing") };
        farm.nodes[2].run(async move |fs| put(fs, dead, "last", b"pixels").await.unwrap()).await;
        fail_reads(rig, offset);
        rig.kill(&farm.nodes[2]);
        async fn fails<T>(what: &str, call: impl Future<Output = Result<T, Error>>) {
            let outcome = timeout(60 * SECOND, call).await.unwrap_or_else(|_| panic!("{what} still waits"));
            assert!(matches!(outcome, Err(Error::Blocked)), "{what}: {:?}", outcome.err());
        }
        let changes = async move |fs: &Fs| {
            fails("a create", create(fs, dead, "new")).await;
            fails("an unlink", fs.unlink(dead, b"frame")).await;
            fails("a move in", fs.rename(own, b"frame", dead, b"moved", Rename::Replace)).await;
            fails("a move out", fs.rename(dead, b"frame", own, b"moved", Rename::Replace)).await;
            put(fs, own, "more", &noise(0, 30 * MIB)).await.unwrap();
            fails("a write that needs its pool", put(fs, own, "much", &vec![7; 256 * MIB as usize])).await;
            fs.unlink(own, b"much").await.unwrap();
        };
        timeout(300 * SECOND, node.run(changes)).await.expect("a call still waits");
        rig.disk.set_faults(Faults::default());
        sleep(20 * SECOND).await;
        farm.assert_frames_are_whole(node).await;
    });
}

/// Has a node die with a `flock`, and another ask for it while the sector of `list` cannot be read.
fn lock_behind_an_unrecoverable_node(list: fn(&Farm) -> Vec<(&'static str, u64)>) {
    for_each_sector(1, list, async |rig, farm, offset| {
        let (file, bytes) = (farm.frames[0], Claim::WHOLE_FILE);
        let claim = Claim { locker: Locker::Flock(1), mode: Mode::Exclusive, bytes, pid: 1, uid: 0 };
        let try_lock = async move |fs: &Fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            let outcome = fs.try_lock(&handle, &claim).await;
            if matches!(outcome, Ok(true)) {
                std::mem::forget(handle);
            }
            outcome
        };
        assert!(farm.nodes[2].run(try_lock.clone()).await.unwrap());
        // This takes the file's turn, so that only the question is left to wait for.
        assert!(!farm.nodes[0].run(try_lock.clone()).await.unwrap());
        fail_reads(rig, offset);
        rig.kill(&farm.nodes[2]);
        let outcome =
            timeout(300 * SECOND, farm.nodes[0].run(try_lock)).await.expect("the request still waits");
        assert!(matches!(outcome, Ok(true) | Err(Error::Blocked)), "{outcome:?}");
        rig.disk.set_faults(Faults::default());
        sleep(20 * SECOND).await;
    });
}

#[test]
fn a_request_for_a_dead_nodes_advisory_lock_ends_though_its_journal_cannot_be_read() {
    lock_behind_an_unrecoverable_node(|farm| {
        vec![("its journal", farm.superblock.journal_area(Slot(2)).start)]
    });
}

#[test]
fn a_request_for_a_dead_nodes_advisory_lock_ends_though_its_slot_cannot_be_read() {
    lock_behind_an_unrecoverable_node(|farm| vec![("its slot", farm.superblock.control_offset(Slot(2)))]);
}

#[test]
fn a_waiter_in_a_dead_nodes_line_is_answered_though_its_slot_cannot_be_read() {
    on_volume(256 * MIB, async |rig| {
        let farm = Farm::start(rig).await;
        let (file, bytes) = (farm.frames[0], Claim::WHOLE_FILE);
        let claim = Claim { locker: Locker::Flock(1), mode: Mode::Exclusive, bytes, pid: 1, uid: 0 };
        let lock = async move |fs: &Fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            fs.lock(&handle, &claim).await.map(|()| std::mem::forget(handle))
        };
        farm.nodes[2].run(lock.clone()).await.unwrap();
        let waiter = farm.nodes[0].run(lock);
        sleep(SECOND).await;
        fail_reads(rig, farm.superblock.control_offset(Slot(2)));
        rig.kill(&farm.nodes[2]);
        let outcome = timeout(300 * SECOND, waiter).await.expect("the request still waits");
        assert!(matches!(outcome, Err(Error::Blocked)), "{outcome:?}");
        rig.disk.set_faults(Faults::default());
        sleep(20 * SECOND).await;
    });
}

#[test]
fn calls_that_need_a_lock_partition_fail_while_it_cannot_be_taken_over() {
    on_volume(256 * MIB, async |rig| {
        let farm = Farm::start(rig).await;
        let (offset, bytes) =
            (farm.superblock.keepers_offset(0), u64::from(farm.superblock.partitions()) * 512);
        let bad_ranges = vec![BadRange { offset, bytes, reads: true, writes: false }];
        rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        farm.nodes[1..].iter().for_each(|node| rig.kill(node));
        let frame = farm.frames[2];
        let call = timeout(60 * SECOND, farm.nodes[0].run(async move |fs| fs.getattr(frame).await)).await;
        assert!(matches!(call, Ok(Err(Error::Blocked))), "{call:?}");
        rig.disk.set_faults(Faults::default());
        sleep(5 * SECOND).await;
        farm.assert_frames_are_whole(&farm.nodes[0]).await;
    });
}

#[test]
fn blocks_that_a_corrupt_group_cannot_take_back_hang_no_call() {
    let plan = Plan { slots: Some(2), journal_bytes: Some(4 * MIB) };
    on_planned_volume(1, plan, 64 << 30, async |rig| {
        let node = rig.mount().await;
        let fill = async |fs: &Fs| {
            let (dir, mut groups) = (mkdir(fs, fs.root(), "old").await, BTreeSet::new());
            for number in 0..20_000 {
                let file = create(fs, dir, &number.to_string()).await.unwrap().file();
                groups.extend(fs.cluster().superblock().group_of(file.block().into()));
            }
            (dir, groups)
        };
        let (dir, groups) = node.run(fill).await;
        sleep(5 * SECOND).await;
        let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
        for group in groups {
            rig.disk.poke(superblock.group_header(group).offset() + 100, b"rot");
        }
        let work = async move |fs: &Fs| {
            for number in (0..20_000).step_by(2) {
                fs.unlink(dir, number.to_string().as_bytes()).await.unwrap();
            }
            sleep(5 * SECOND).await;
            put(fs, fs.root(), "new", &[7; 2 * BLOCK_BYTES]).await.unwrap();
        };
        timeout(120 * SECOND, node.run(work)).await.expect("a call hangs");
        rig.unmount(&node).await;
        assert!(repair(rig, Sectors::default()).await.is_sound());
    });
}

#[test]
fn a_call_ends_though_a_dead_nodes_journal_cannot_be_read() {
    on_volume(256 * MIB, async |rig| {
        let (node, heir) = (rig.mount().await, rig.mount().await);
        let (file, slot) = node
            .run(async |fs| (put(fs, fs.root(), "file", b"pixels").await.unwrap(), fs.cluster().me().slot))
            .await;
        let journal =
            allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap().journal_area(slot);
        let bad = BadRange {
            offset: journal.start,
            bytes: journal.end - journal.start,
            reads: true,
            writes: false,
        };
        rig.disk.set_faults(Faults { bad_ranges: vec![bad], ..Faults::default() });
        rig.kill(&node);
        let call = heir.run(async move |fs| fs.getattr(file).await);
        sleep(60 * SECOND).await;
        assert!(call.is_finished(), "a survivor still waits after a minute");
        rig.disk.set_faults(Faults::default());
    });
}
