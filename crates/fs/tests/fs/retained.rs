//! A dead node's advisory locks wait for its successor, for a while, and nothing else does.

use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{Task, now, random, sleep};
use allmend_format::{Feature, Features, NodeId};
use allmend_fs::{Claim, FileId, Handle, LockedFile, Mode};

use crate::rig::*;
use crate::successors::{NUMBER, flock, make, open, rejoining};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A lock of a node that is about to die, as its successor will find it recorded.
#[derive(Clone, Copy)]
struct Record {
    holder: NodeId,
    file: FileId,
    mode: Mode,
}

fn claim(mode: Mode) -> Claim {
    Claim { mode, ..flock() }
}

/// Runs `test` with a node that rejoins, and so many `others`.
fn on_farm(seed: u64, others: usize, test: impl AsyncFnOnce(&Rig, &Node, &[Node])) {
    on_volume_with_slots(seed, 8, 256 * MIB, async |rig| {
        let mut nodes = Vec::new();
        for _ in 0..=others {
            nodes.push(rig.mount_with(rejoining(false)).await);
        }
        test(rig, &nodes[0], &nodes[1..]).await;
    });
}

async fn hold(node: &Node, name: &'static str, mode: Mode) -> Record {
    let file = make(node, name, 0).await;
    let handle = open(node, file).await.unwrap();
    node.run(async move |fs| {
        fs.lock(&handle, &claim(mode)).await.map(|()| std::mem::forget(handle)).unwrap()
    })
    .await;
    sleep(ms(3000)).await;
    Record { holder: node.fs().cluster().me(), file, mode }
}

fn power_off(rig: &Rig, node: &Node) {
    node.host.power_off();
    rig.kill(node);
}

/// Whether `node` gets a lock without blocking, and how long that takes.
fn try_lock(node: &Node, file: FileId, mode: Mode) -> Task<(bool, Duration)> {
    node.run(async move |fs| {
        let began = now();
        (fs.try_lock(&fs.open(file).await.unwrap().0, &claim(mode)).await.unwrap(), began.elapsed())
    })
}

/// The handle through which `heir` has the lock again, if it has.
async fn take_back(heir: &Node, Record { holder, file, mode }: Record) -> Option<Handle> {
    let handle = open(heir, file).await.unwrap();
    let reclaim = heir.run(async move |fs| {
        let locked = [LockedFile { file, is_wal_index: false, claims: vec![(NUMBER, claim(mode))] }];
        fs.reopened();
        let lost = fs.reclaim(holder, &[], &locked, |_| Some(&handle)).await.unwrap();
        fs.cluster().release(vec![holder]);
        lost.is_empty().then_some(handle)
    });
    reclaim.await
}

async fn succeed(rig: &Rig, record: Record) -> (Node, Option<Handle>) {
    let heir = rig.mount_with(rejoining(true)).await;
    let handle = take_back(&heir, record).await;
    (heir, handle)
}

#[test]
fn only_those_who_may_conflict_wait_and_no_longer_than_a_plain_mounts_fence_would_take() {
    on_farm(1, 2, async |rig, victim, others| {
        let [read, written] =
            [hold(victim, "read", Mode::Shared).await, hold(victim, "written", Mode::Exclusive).await];
        let idle = make(&others[0], "idle", 0).await;
        power_off(rig, victim);
        let cases = [(idle, Mode::Exclusive), (read.file, Mode::Shared), (written.file, Mode::Shared)];
        let [idle, beside_reader, beside_writer] = cases.map(|(file, mode)| try_lock(&others[1], file, mode));
        for (wait, bounds) in [(idle, 0..500), (beside_reader, 0..500), (beside_writer, 3000..3500)] {
            let (is_free, waited) = wait.await;
            assert!(is_free && bounds.contains(&waited.as_millis()), "{waited:?} for {bounds:?}");
        }
    });
}

#[test]
fn a_plain_mount_is_not_retained_nor_is_any_on_a_volume_without_the_feature() {
    for is_plain in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let mut features = Features::default();
            for feature in Feature::ALL.iter().filter(|it| is_plain || **it != Feature::RetainedLocks) {
                features.announce(*feature);
                features.activate(*feature);
            }
            crate::upgrades::set_features(rig, features);
            let config = if is_plain { Default::default() } else { rejoining(false) };
            let (victim, other) = (rig.mount_with(config).await, rig.mount().await);
            let record = hold(&victim, "queue", Mode::Exclusive).await;
            rig.kill(&victim);
            assert!(
                matches!(try_lock(&other, record.file, Mode::Exclusive).await, (true, wait) if wait < ms(1000))
            );
        });
    }
}

/// The keepers are whichever three, so some seeds lose one of them, and some a whole table. Testimony would not do here.
#[test]
fn a_lock_outlasts_its_keepers_and_newcomers_heed_it() {
    for seed in 0..24 {
        on_farm(seed, 4, async |rig, victim, others| {
            let record = hold(victim, "queue", [Mode::Shared, Mode::Exclusive][seed as usize % 2]).await;
            rig.kill(victim);
            sleep(ms(seed % 3 * 350)).await;
            others[..=seed as usize / 6].iter().for_each(|node| rig.kill(node));
            let newcomer = rig.mount().await;
            let rival = try_lock(&newcomer, record.file, Mode::Exclusive);
            sleep(ms(600)).await;
            let (_heir, handle) = succeed(rig, record).await;
            assert!(handle.is_some() && !rival.await.0, "seed {seed}");
        });
    }
}

#[test]
fn of_a_late_successor_and_a_rival_exactly_one_gets_the_lock() {
    let mut kept = 0;
    for seed in 0..60 {
        on_farm(seed, 2, async |rig, victim, others| {
            let record = hold(victim, "queue", Mode::Exclusive).await;
            // It has a slot of its own, so its coming prolongs nothing.
            let heir = rig.mount_with(rejoining(true)).await;
            rig.kill(victim);
            let rival = try_lock(&others[0], record.file, Mode::Exclusive);
            let ending = Trap::set("cluster.retention.before_end", Fault::Delay(ms(5)));
            ending.sprung().await;
            sleep(Duration::from_micros(random() % 10_000)).await;
            let handle = take_back(&heir, record).await;
            assert_ne!(handle.is_some(), rival.await.0, "seed {seed}");
            kept += u32::from(handle.is_some());
        });
    }
    assert!((5..55).contains(&kept), "{kept}");
}

#[test]
fn a_successor_that_has_joined_gets_more_time_and_passes_the_lock_on_if_it_dies() {
    on_farm(1, 2, async |rig, victim, others| {
        let record = hold(victim, "queue", Mode::Exclusive).await;
        rig.kill(victim);
        let rival = try_lock(&others[0], record.file, Mode::Shared);
        sleep(ms(2500)).await;
        let heir = rig.mount_with(rejoining(true)).await;
        assert_eq!(heir.fs().cluster().me().slot, record.holder.slot);
        sleep(ms(2500)).await;
        std::mem::forget(take_back(&heir, record).await.unwrap());
        assert!(matches!(rival.await, (false, wait) if wait < ms(5300)));

        let record = Record { holder: heir.fs().cluster().me(), ..record };
        rig.kill(&heir);
        let rival = try_lock(&others[1], record.file, Mode::Shared);
        sleep(ms(2000)).await;
        let (_heir, handle) = succeed(rig, record).await;
        assert!(handle.is_some() && !rival.await.0);
    });
}

#[test]
fn neither_a_stall_of_the_disk_nor_a_slow_replay_counts() {
    for is_stall in [false, true] {
        on_farm(1, 2, async |rig, victim, others| {
            let record = hold(victim, "queue", Mode::Exclusive).await;
            let _slow =
                (!is_stall).then(|| Trap::set("cluster.recover.before_replay", Fault::Delay(ms(10_000))));
            rig.kill(victim);
            let rival = try_lock(&others[0], record.file, Mode::Exclusive);
            sleep(ms(1000)).await;
            is_stall.then(|| rig.disk.stall(ms(10_000)));
            sleep(ms(11_000)).await;
            let (_heir, handle) = succeed(rig, record).await;
            assert!(handle.is_some() && !rival.await.0);
        });
    }
}

#[test]
fn the_retention_ends_though_the_recoverer_has_died() {
    on_farm(1, 3, async |rig, victim, others| {
        let record = hold(victim, "queue", Mode::Exclusive).await;
        let death = Trap::set("cluster.retention.before_end", Fault::Kill);
        rig.kill(victim);
        death.sprung().await;
        others.iter().filter(|it| !it.host.is_running()).for_each(|node| rig.kill(node));
        let survivor = others.iter().find(|it| it.host.is_running()).unwrap();
        let (is_free, waited) = try_lock(survivor, record.file, Mode::Exclusive).await;
        assert!(is_free && (ms(3000)..ms(4500)).contains(&waited), "{waited:?}");
    });
}
