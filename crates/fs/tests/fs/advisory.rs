//! `flock` and `fcntl` locks: never two holders, whoever is killed, paused or cut off, and never a lost waiter.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Cluster;
use allmend_env::{now, random, sim, sleep, timeout};
use allmend_fs::{Claim, Error, FileId, Fs, LOCKS_PER_USER_MAX, Locker, Mode};

use crate::rig::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn range(owner: u64, mode: Mode, bytes: Range<u64>) -> Claim {
    Claim { locker: Locker::Fcntl(owner), mode, bytes, pid: 77, uid: 7000 }
}

fn flock(owner: u64, mode: Mode) -> Claim {
    Claim { locker: Locker::Flock(owner), mode, bytes: Claim::WHOLE_FILE, pid: 77, uid: 7000 }
}

async fn two_nodes(rig: &Rig) -> (Node, Node, FileId) {
    let (one, other) = (rig.mount().await, rig.mount().await);
    let file = one.run(async |fs| put(fs, fs.root(), "file", b"").await.unwrap()).await;
    (one, other, file)
}

async fn hold(node: &Node, file: FileId, claim: Claim) -> allmend_fs::Handle {
    let hold = node.run(async move |fs| {
        let (handle, _) = fs.open(file).await.unwrap();
        fs.lock(&handle, &claim).await.unwrap();
        handle
    });
    hold.await
}

async fn obstacle(node: &Node, file: FileId, claim: Claim) -> Option<Claim> {
    node.run(async move |fs| fs.test_lock(&fs.open(file).await.unwrap().0, &claim).await.unwrap()).await
}

#[test]
fn a_lock_is_in_the_way_on_other_nodes_until_its_handle_goes() {
    on_volume(256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let held = range(1, Mode::Shared, 10..20);
        let handle = hold(&one, file, held.clone()).await;
        // The same owner number on another node is another owner.
        let writer = range(1, Mode::Exclusive, 19..30);
        assert_eq!(obstacle(&other, file, writer.clone()).await, Some(Claim { pid: 0, ..held.clone() }));
        assert_eq!(obstacle(&one, file, writer.clone()).await, None);
        assert_eq!(obstacle(&one, file, range(2, Mode::Exclusive, 0..11)).await, Some(held));
        for harmless in
            [range(1, Mode::Exclusive, 20..30), range(1, Mode::Shared, 0..30), flock(1, Mode::Exclusive)]
        {
            assert_eq!(obstacle(&other, file, harmless).await, None);
        }
        one.run(async move |_| drop(handle)).await;
        assert_eq!(obstacle(&other, file, writer).await, None);
    });
}

/// SQLite takes an index that it finds read-locked for up to date, so `F_GETLK` must show a write lock.
#[test]
fn the_lock_that_marks_a_wal_index_as_in_use_is_shared_only_within_a_node_even_if_its_path_is_unknown() {
    on_volume(256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let in_use = |owner| range(owner, Mode::Shared, 128..129);
        let handles = (hold(&one, file, flock(1, Mode::Shared)).await, hold(&one, file, in_use(1)).await);
        assert_eq!(obstacle(&one, file, in_use(2)).await, None);
        assert_eq!(obstacle(&other, file, in_use(2)).await.map(|held| held.mode), Some(Mode::Exclusive));
        let mut waiter = std::pin::pin!(hold(&other, file, in_use(2)));
        assert!(timeout(1000 * MILLISECOND, &mut waiter).await.is_err());
        one.run(async move |_| drop(handles)).await;
        let handle = waiter.await;
        other.run(async move |_| drop(handle)).await;
    });
}

#[test]
fn a_node_that_is_alone_with_a_file_sends_nothing_to_lock_it() {
    on_volume(256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let handle = hold(&other, file, flock(1, Mode::Shared)).await;
        let ours = hold(&one, file, flock(1, Mode::Shared)).await;
        other.run(async move |_| drop(handle)).await;
        sleep(1000 * MILLISECOND).await;
        let alone = one.run(async move |fs| {
            fs.lock(&ours, &flock(1, Mode::Exclusive)).await.unwrap();
            let began = now();
            for owner in 0..100 {
                fs.unlock(&ours, Locker::Flock(1), Claim::WHOLE_FILE).unwrap();
                assert!(fs.try_lock(&ours, &range(owner, Mode::Shared, 0..1)).await.unwrap());
                assert!(fs.try_lock(&ours, &flock(1, Mode::Exclusive)).await.unwrap());
            }
            assert_eq!(now(), began, "any message takes simulated time");
        });
        alone.await;
    });
}

#[test]
fn a_holder_that_locks_again_at_once_does_not_starve_a_waiter_elsewhere() {
    on_volume(256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let handle = hold(&one, file, flock(1, Mode::Exclusive)).await;
        let served = Rc::new(Cell::new(false));
        let seen = served.clone();
        let greedy = one.run(async move |fs| {
            for _ in 0..20 {
                sleep(20 * MILLISECOND).await;
                fs.unlock(&handle, Locker::Flock(1), Claim::WHOLE_FILE).unwrap();
                fs.lock(&handle, &flock(1, Mode::Exclusive)).await.unwrap();
            }
            assert!(seen.get());
        });
        let handle = hold(&other, file, flock(1, Mode::Exclusive)).await;
        served.set(true);
        other.run(async move |_| drop(handle)).await;
        greedy.await;
    });
}

#[test]
fn a_waiter_is_not_overtaken_by_programs_that_take_turns_on_other_nodes() {
    const PROGRAMS: u64 = 4;
    for seed in 0..24 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (one, other, file) = two_nodes(rig).await;
            let (nodes, busy) = ([one, other, rig.mount().await], 1 + seed % 2);
            let claim = move |owner| match seed % 4 {
                0 | 1 => flock(owner, Mode::Exclusive),
                _ => range(owner, Mode::Exclusive, owner..100),
            };
            let (turns, done) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
            let programs = (0..PROGRAMS * busy).map(|owner| {
                let (turns, done) = (turns.clone(), done.clone());
                nodes[(owner % busy) as usize].run(async move |fs| {
                    let (handle, claim) = (fs.open(file).await.unwrap().0, claim(owner));
                    while !done.get() {
                        fs.lock(&handle, &claim).await.unwrap();
                        turns.update(|turns| turns + 1);
                        sleep(100 * MILLISECOND).await;
                        fs.unlock(&handle, claim.locker, Claim::WHOLE_FILE).unwrap();
                        sleep(10 * MILLISECOND).await;
                    }
                })
            });
            let programs: Vec<_> = programs.collect();
            for _ in 0..5 {
                sleep(1030 * MILLISECOND).await;
                let before = turns.get();
                let handle = timeout(Duration::from_secs(30), hold(&nodes[2], file, claim(99))).await;
                let others = turns.get() - before;
                assert!(
                    others <= PROGRAMS * busy,
                    "seed {seed}: {others} turns were taken before the waiter's"
                );
                nodes[2].run(async move |_| drop(handle)).await;
            }
            done.set(true);
            futures::future::join_all(programs).await;
        });
    }
}

#[test]
fn a_waiter_holds_back_neither_the_holder_that_it_waits_for_nor_anybody_once_it_has_given_up() {
    on_volume(256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let handle = hold(&one, file, range(1, Mode::Exclusive, 0..1)).await;
        let waiter = other.run(async move |fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            timeout(1000 * MILLISECOND, fs.lock(&handle, &range(1, Mode::Exclusive, 0..2)))
                .await
                .unwrap_err();
        });
        let holder = one.run(async move |fs| {
            for (pause_ms, bytes) in [(500, 1..2), (1000, 0..2)] {
                sleep(pause_ms * MILLISECOND).await;
                let (began, claim) = (now(), range(1, Mode::Exclusive, bytes));
                fs.unlock(&handle, claim.locker, claim.bytes.clone()).unwrap();
                fs.lock(&handle, &claim).await.unwrap();
                assert!(began.elapsed() < 100 * MILLISECOND);
            }
        });
        tokio::join!(waiter, holder);
    });
}

#[test]
fn a_dead_node_holds_up_no_lock_on_a_file_that_it_never_locked() {
    on_volume(256 * MIB, async |rig| {
        let (dead, other, _) = two_nodes(rig).await;
        let _more = (rig.mount().await, rig.mount().await);
        let file = other.run(async |fs| put(fs, fs.root(), "other", b"").await.unwrap()).await;
        dead.host.power_off();
        rig.kill(&dead);
        let members = other.run(async move |fs| {
            fs.lock(&fs.open(file).await.unwrap().0, &flock(1, Mode::Exclusive)).await.unwrap();
            fs.cluster().view().members.len()
        });
        assert_eq!(members.await, 4, "it waited for the recovery");
    });
}

/// What the programs on all nodes believe that they hold.
#[derive(Default)]
struct Truth {
    held: RefCell<Vec<(Cluster, u64, Claim)>>,
    grants: Cell<usize>,
}

impl Truth {
    /// A rival's belief is harmless once its lease is out, since none of its calls succeeds again.
    fn enter(&self, fs: &Fs, program: u64, claim: &Claim, written_off: &RefCell<Vec<Cluster>>) {
        for (rival, _, held) in self.held.borrow().iter() {
            let same_kind =
                matches!(held.locker, Locker::Flock(_)) == matches!(claim.locker, Locker::Flock(_));
            let overlap = held.bytes.start < claim.bytes.end && claim.bytes.start < held.bytes.end;
            if same_kind && overlap && held.mode.max(claim.mode) == Mode::Exclusive {
                assert!(
                    rival.lease_end() <= now(),
                    "{claim:?} was granted beside {held:?} of {}",
                    rival.me()
                );
                written_off.borrow_mut().push(rival.clone());
            }
        }
        self.held.borrow_mut().push((fs.cluster().clone(), program, claim.clone()));
        self.grants.update(|grants| grants + 1);
    }
}

async fn lock_at_random(
    fs: &Fs,
    file: FileId,
    truth: &Truth,
    written_off: &RefCell<Vec<Cluster>>,
) -> Result<(), Error> {
    let program = random();
    let (handle, _) = fs.open(file).await?;
    let mode = if random().is_multiple_of(3) { Mode::Shared } else { Mode::Exclusive };
    let start = random() % 6;
    let claim = match random() % 3 {
        0 => flock(program, mode),
        _ => range(program, mode, start..start + 1 + random() % 4),
    };
    let granted = match random() % 4 {
        0 => fs.try_lock(&handle, &claim).await?,
        1 => timeout(Duration::from_micros(random() % 3000), fs.lock(&handle, &claim))
            .await
            .ok()
            .transpose()?
            .is_some(),
        _ => fs.lock(&handle, &claim).await.map(|()| true)?,
    };
    if granted {
        truth.enter(fs, program, &claim, written_off);
        sleep((random() % 80) as u32 * MILLISECOND).await;
        truth.held.borrow_mut().retain(|held| held.1 != program);
        if random().is_multiple_of(2) {
            fs.unlock(&handle, claim.locker, Claim::WHOLE_FILE).unwrap();
        }
    }
    Ok(())
}

#[test]
fn no_two_hold_a_lock_at_once_while_nodes_are_killed_paused_and_cut_off() {
    let seeds = std::env::var("ALLMEND_SEEDS").map_or(40, |count| count.parse().unwrap());
    let taken_over = Cell::new(0);
    for seed in 0..seeds {
        println!("seed {seed}");
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (one, other, file) = two_nodes(rig).await;
            let nodes = [one, other, rig.mount().await, rig.mount().await];
            let (truth, written_off) = (Rc::new(Truth::default()), Rc::new(RefCell::default()));
            let done = Rc::new(Cell::new(false));
            let programs = [0, 0, 1, 1, 2, 2, 3, 3].map(|index| {
                let (truth, written_off, done) = (truth.clone(), written_off.clone(), done.clone());
                let work = nodes[index].run(async move |fs| {
                    fs.lookup(fs.root(), b"file").await?;
                    while !done.get() {
                        lock_at_random(fs, file, &truth, &written_off).await?;
                    }
                    Ok::<_, Error>(())
                });
                (index, work)
            });
            sleep((200 + random() % 500) as u32 * MILLISECOND).await;
            let (victim, fault) = (&nodes[seed as usize / 4 % 4], seed % 4);
            let peers = || nodes.iter().map(|node| node.host).filter(|&host| host != victim.host);
            match fault {
                0 => victim.host.kill(),
                1 => victim.host.power_off(),
                2 => victim.host.pause(),
                _ => peers().chain([rig.disk.host()]).for_each(|peer| sim::cut(victim.host, peer)),
            }
            sleep(Duration::from_secs(20)).await;
            match fault {
                2 => victim.host.resume(),
                3 => peers().chain([rig.disk.host()]).for_each(|peer| sim::mend(victim.host, peer)),
                _ => {}
            }
            let before = truth.grants.get();
            sleep(Duration::from_secs(2)).await;
            assert!(truth.grants.get() > before, "the survivors are stuck");
            done.set(true);
            for (index, work) in programs {
                match nodes[index].host == victim.host {
                    false => work.await.unwrap(),
                    true if fault >= 2 => _ = work.await.expect_err("a fenced node took a lock"),
                    true => {}
                }
            }
            for rival in written_off.take() {
                assert!(fault < 2 || rival.why_stopped().is_some(), "{} lost a lock and lives", rival.me());
                taken_over.update(|count| count + 1);
            }
            rig.kill(victim);
        });
    }
    assert!(taken_over.get() > 0, "no victim ever held a lock");
}

#[test]
fn a_user_can_hold_only_so_many_locks_and_takes_none_from_another() {
    on_volume(256 * MIB, async |rig| {
        let work = async |fs: &Fs| {
            let [ours, more] = [create(fs, fs.root(), "a").await, create(fs, fs.root(), "b").await];
            let (ours, more) = (ours.unwrap(), more.unwrap());
            for start in (0..).step_by(4).take(LOCKS_PER_USER_MAX) {
                assert!(fs.try_lock(&ours, &range(1, Mode::Shared, start..start + 3)).await.unwrap());
            }
            let another = range(2, Mode::Shared, 0..1);
            assert!(matches!(fs.try_lock(&more, &another).await, Err(Error::TooManyLocks)));
            assert!(matches!(fs.unlock(&ours, Locker::Fcntl(1), 1..2), Err(Error::TooManyLocks)));
            assert!(fs.try_lock(&ours, &range(1, Mode::Exclusive, 0..3)).await.unwrap());
            assert!(fs.try_lock(&more, &Claim { uid: 7001, ..range(3, Mode::Shared, 0..1) }).await.unwrap());
            drop(ours);
            assert!(fs.try_lock(&more, &another).await.unwrap());
        };
        rig.mount().await.run(work).await;
    });
}

#[test]
fn no_lock_is_granted_while_its_holder_gives_answers_that_make_no_sense() {
    const OBSTACLE: allmend_cluster::Channel = allmend_cluster::Channel::Obstacle;
    on_volume(256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let handle = hold(&one, file, flock(1, Mode::Exclusive)).await;
        one.run(async |fs| {
            fs.cluster().stop_serving(OBSTACLE);
            fs.cluster().serve(OBSTACLE, |_, _| Box::pin(async { bytes::Bytes::new() }));
        })
        .await;
        let take =
            async move |fs: &Fs| fs.try_lock(&fs.open(file).await?.0, &flock(1, Mode::Exclusive)).await;
        assert!(matches!(other.run(take).await, Err(Error::Unanswered)));
        one.run(async move |_| drop(handle)).await;
    });
}

#[test]
fn nor_is_a_file_handle_called_stale_while_its_creator_gives_such_answers() {
    const JOURNALED_INODE: allmend_cluster::Channel = allmend_cluster::Channel::JournaledInode;
    on_volume(256 * MIB, async |rig| {
        let (one, other) = (rig.mount().await, rig.mount().await);
        let make = async |fs: &Fs| {
            fs.cluster().stop_serving(JOURNALED_INODE);
            fs.cluster().serve(JOURNALED_INODE, |_, _| Box::pin(async { bytes::Bytes::new() }));
            put(fs, fs.root(), "new", b"bytes").await.unwrap()
        };
        let id = allmend_fs::FileHandles::node_id(one.run(make).await, 0);
        let found = other.run(async move |fs| fs.find_by_node_id(id, None).await).await;
        assert!(matches!(found, Err(Error::Unanswered)), "{found:?}");
    });
}

#[test]
fn waiters_on_four_nodes_keep_their_places_however_briefly_each_holds_the_lock() {
    (0..8).for_each(|seed| waiters_keep_their_places(seed, Duration::from_micros(50 << seed)));
}

#[test]
fn also_if_each_lock_ends_while_the_next_waiter_is_on_his_way_to_its_line() {
    (0..64).for_each(|seed| waiters_keep_their_places(seed, Duration::from_micros(400)));
}

fn waiters_keep_their_places(seed: u64, held: Duration) {
    const WAITERS: u64 = 48;
    on_seeded_volume(seed, 256 * MIB, async |rig| {
        let (one, other, file) = two_nodes(rig).await;
        let nodes = [one, other, rig.mount().await, rig.mount().await];
        let first = hold(&nodes[0], file, flock(99, Mode::Exclusive)).await;
        let (order, mut waiters) = (Rc::new(RefCell::new(Vec::new())), Vec::new());
        for rank in 0..WAITERS {
            let order = order.clone();
            waiters.push(nodes[rank as usize % 4].run(async move |fs| {
                let handle = fs.open(file).await.unwrap().0;
                fs.lock(&handle, &flock(rank, Mode::Exclusive)).await.unwrap();
                order.borrow_mut().push(rank);
                sleep(held).await;
            }));
            sleep(40 * MILLISECOND).await;
        }
        nodes[0].run(async move |_| drop(first)).await;
        futures::future::join_all(waiters).await;
        // One who is on his way between two lines can still be passed.
        let order = order.take();
        assert!(
            order.iter().zip(0..).all(|(rank, place)| rank.abs_diff(place) <= 2),
            "seed {seed}: {order:?}"
        );
    });
}
