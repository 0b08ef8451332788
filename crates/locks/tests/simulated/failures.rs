//! What a join, a leave or a death may and may not hold up.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_cluster::Standing;
use allmend_env::sim::{self, Fault};
use allmend_env::sleep;
use allmend_format::keepers::KeeperRecord;
use allmend_format::{InSector, NodeId, SECTOR_BYTES};
use allmend_locks::Key;
use allmend_locks::Mode::{self, Exclusive, Shared};
use futures::future::join_all;

use crate::farm::{Farm, Node, key, ms, story, until};

/// Enough keys to have some in every partition.
async fn touch_many(node: &Rc<Node>, from: u64, mode: Mode) {
    join_all((from..from + 300).map(|id| node.touch(key(id), mode))).await;
}

fn standing(observer: &Node, of: &Node) -> Option<Standing> {
    observer.cluster.view().standing(of.id)
}

fn keepers(farm: &Farm, partition: u16) -> Vec<NodeId> {
    let sector = farm.disk.peek(farm.superblock.keepers_offset(partition), SECTOR_BYTES);
    KeeperRecord::decode(&sector.try_into().unwrap(), farm.superblock.volume, partition).unwrap().keepers
}

fn rebuilds(nodes: &[Rc<Node>]) -> u64 {
    nodes.iter().map(|node| node.locks.stats().rebuilds).sum()
}

#[test]
fn two_deaths_withhold_exactly_what_the_dead_held() {
    story(5, async |farm, nodes| {
        touch_many(&nodes[0], 0, Exclusive).await;
        touch_many(&nodes[1], 1000, Shared).await;
        touch_many(&nodes[2], 2000, Exclusive).await;
        farm.replays_held.set(true);
        nodes[0].host.kill();
        nodes[1].host.power_off();

        let withheld: Vec<_> =
            (0..300).map(|id| nodes[3].run(async move |node| node.touch(key(id), Shared).await)).collect();
        touch_many(&nodes[3], 2000, Exclusive).await;
        touch_many(&nodes[3], 3000, Exclusive).await;
        touch_many(&nodes[3], 1000, Shared).await;
        assert!(!nodes[4].can_try(key(0), Shared).await);
        touch_many(&nodes[4], 1000, Exclusive).await;
        assert_eq!(standing(&nodes[4], &nodes[1]), Some(Standing::Void), "shared locks end with the lease");

        sleep(ms(20_000)).await;
        assert_eq!(standing(&nodes[4], &nodes[1]), Some(Standing::Expired));
        assert!(withheld.iter().all(|wait| !wait.is_finished()));
        farm.replays_held.set(false);
        join_all(withheld).await;
    });
}

#[test]
fn a_dead_creator_keeps_only_the_keys_that_it_had_not_handed_on() {
    story(4, async |farm, nodes| {
        let [kept, shared] = [1, 2].map(|serial| Key { space: 1, id: 0, serial, born: Some(nodes[0].id) });
        nodes[0]
            .run(async move |node| drop([kept, shared].map(|key| node.enter(node.locks.create(key)))))
            .await;
        nodes[1].touch(shared, Shared).await;
        farm.replays_held.set(true);
        nodes[0].host.kill();
        let withheld = nodes[2].lock(kept, Shared);
        nodes[2].touch(shared, Exclusive).await;
        assert!(!withheld.is_finished());
        farm.replays_held.set(false);
        withheld.await;
    });
}

#[test]
fn readers_pass_a_writer_that_waits_on_a_suspect() {
    story(5, async |_, nodes| {
        nodes[0].touch(key(1), Shared).await;
        nodes[0].host.pause();
        let writer = nodes[1].lock(key(1), Exclusive);
        sleep(ms(10)).await;
        nodes[2].touch(key(1), Shared).await;
        nodes[1].touch(key(1), Shared).await;
        assert_eq!(standing(&nodes[1], &nodes[0]), Some(Standing::Suspect));
        assert!(!writer.is_finished() && nodes[2].calls.borrow().is_empty());
        nodes[0].host.resume();
        writer.await;
    });
}

#[test]
fn a_refused_try_for_a_suspects_born_key_leaves_nothing_behind() {
    story(4, async |_, nodes| {
        let file = Key { space: 1, id: 0, serial: 0, born: Some(nodes[0].id) };
        // This keeps the watermark from passing them, which would let the tries succeed.
        let _unborn = nodes[0].host.enter(|| nodes[0].locks.expect_birth(Key { id: 99, ..file }));
        // Several keys, so that one lies in a partition which the suspect's return does not move.
        let files = Vec::from_iter((0..40).map(|id| Key { id, ..file }));
        for &file in &files {
            nodes[0].run(async move |node| drop(node.enter(node.locks.create(file)))).await;
            nodes[0].locks.forget(file);
        }
        sleep(ms(3000)).await;
        nodes[0].host.pause();
        until(|| standing(&nodes[1], &nodes[0]) == Some(Standing::Suspect)).await;
        sleep(ms(1500)).await;
        for file in files {
            assert!(!nodes[1].can_try(file, Shared).await);
        }
        nodes[0].host.resume();
        until(|| nodes.iter().all(|node| node.locks.stats().kept == 0)).await;
    });
}

#[test]
fn nobody_holds_one_lock_while_waiting_on_the_dead_for_another() {
    story(4, async |farm, nodes| {
        nodes[0].touch(key(2), Exclusive).await;
        farm.replays_held.set(true);
        nodes[0].host.kill();
        let both =
            nodes[1].run(async |node| node.locks.lock_all(&[(key(2), Shared), (key(1), Exclusive)]).await);
        until(|| nodes[1].locks.holds(key(1)).is_some()).await;
        nodes[2].touch(key(1), Exclusive).await;
        farm.replays_held.set(false);
        assert_eq!(Vec::from_iter(both.await.unwrap().iter().map(|guard| guard.key())), [key(2), key(1)]);
    });
}

#[test]
fn a_partition_whose_keepers_all_died_is_rebuilt_after_their_replays() {
    story(6, async |farm, nodes| {
        let doomed = keepers(farm, 0);
        let (dead, alive): (Vec<_>, Vec<_>) =
            nodes.iter().cloned().partition(|node| doomed.contains(&node.id));
        touch_many(&dead[0], 0, Exclusive).await;
        touch_many(&alive[0], 1000, Exclusive).await;
        let before = rebuilds(&alive);
        farm.replays_held.set(true);
        dead.iter().for_each(|node| node.host.kill());
        let all = alive[1]
            .run(async |node| join_all([0, 1000].map(|from| touch_many(&node, from, Exclusive))).await);
        sleep(ms(10_000)).await;
        assert_eq!(rebuilds(&alive), before);
        farm.replays_held.set(false);
        all.await;
        assert!(rebuilds(&alive) > before);
    });
}

#[test]
fn the_table_outlives_all_who_ever_kept_it() {
    story(3, async |farm, nodes| {
        let (mut nodes, mut newcomers) = (nodes.to_vec(), Vec::new());
        for index in 3..9 {
            let newcomer = farm.mount(Farm::host(index)).await.unwrap();
            touch_many(&newcomer, 0, Exclusive).await;
            nodes.remove(0).run(async |node| node.leave().await).await;
            nodes.push(newcomer.clone());
            newcomers.push(newcomer);
        }
        assert_eq!(rebuilds(&newcomers), 0);
    });
}

#[test]
fn everyone_can_leave_at_once_and_start_again() {
    story(6, async |farm, nodes| {
        touch_many(&nodes[0], 0, Exclusive).await;
        join_all(nodes.iter().map(|node| node.run(async |node| node.leave().await))).await;
        touch_many(&farm.mount(Farm::host(6)).await.unwrap(), 0, Exclusive).await;
    });
}

#[test]
fn a_successor_may_die_at_any_step_of_its_takeover() {
    for step in ["before_seal", "after_seal", "after_install", "after_record"] {
        story(4, async |farm, nodes| {
            touch_many(&nodes[0], 0, Exclusive).await;
            let (host, before) = (Farm::host(4), rebuilds(nodes));
            sim::on_failpoint(move |at, name| (at == host && name.ends_with(step)).then_some(Fault::Kill));
            farm.replays_held.set(true);
            farm.mount(host);
            until(|| !host.is_running()).await;
            touch_many(&nodes[1], 0, Exclusive).await;
            assert_eq!(rebuilds(nodes), before);
        });
    }
}

#[test]
fn a_holder_may_die_at_any_step_of_a_handoff() {
    for step in ["before_surrender", "after_surrender"] {
        story(4, async |_, nodes| {
            nodes[0].touch(key(1), Exclusive).await;
            let host = nodes[0].host;
            sim::on_failpoint(move |at, name| (at == host && name.ends_with(step)).then_some(Fault::Kill));
            nodes[1].touch(key(1), Exclusive).await;
            assert!(!host.is_running());
        });
    }
}

#[test]
fn a_wait_ends_when_its_own_node_stops() {
    story(2, async |_, nodes| {
        let _held = nodes[0].lock(key(1), Exclusive).await;
        let waiting = nodes[1].run(async |node| node.locks.lock(key(1), Shared).await.is_err());
        sleep(ms(10)).await;
        nodes[1].host.enter(|| nodes[1].cluster.stop("for the test"));
        assert!(waiting.await);
    });
}

#[test]
fn many_nodes_can_join_at_once() {
    story(48, async |_, nodes| {
        join_all(nodes.iter().map(|node| node.touch(key(1), Exclusive))).await;
    });
}

#[test]
fn the_death_of_three_keepers_holds_up_no_lock_that_they_never_held() {
    allmend_env::known_bug("three-dead-keepers-stall-untouched-locks", "untouched locks wait", || {
        story(6, async |farm, nodes| {
            let doomed = keepers(farm, 0);
            let (dead, alive): (Vec<_>, Vec<_>) =
                nodes.iter().cloned().partition(|node| doomed.contains(&node.id));
            touch_many(&alive[0], 0, Exclusive).await;
            farm.replays_held.set(true);
            dead.iter().for_each(|node| node.host.kill());
            let handoffs = alive[1].run(async |node| touch_many(&node, 0, Exclusive).await);
            sleep(ms(10_000)).await;
            assert!(handoffs.is_finished(), "untouched locks wait for the replays");
        });
    });
}

#[test]
fn a_queue_keeps_its_order_while_its_first_keeper_stays() {
    story(8, async |_, nodes| {
        let (holder, leaver) = (&nodes[0], &nodes[7]);
        let mut queues = Vec::new();
        for id in 0..30 {
            let (held, before) = (holder.lock(key(id), Exclusive).await, leaver.locks.stats().queues);
            let served = Rc::new(RefCell::new(Vec::new()));
            let mut waiters = Vec::new();
            for place in 0..6 {
                let served = served.clone();
                waiters.push(nodes[1 + (place + id as usize) % 6].run(async move |node| {
                    let _guard = node.locks.lock(key(id), Exclusive).await.unwrap();
                    served.borrow_mut().push(place);
                }));
                sleep(ms(20)).await;
            }
            queues.push((held, waiters, served, leaver.locks.stats().queues == before));
        }
        leaver.leave().await;
        sleep(ms(1000)).await;
        for (held, waiters, served, has_stayed) in queues {
            holder.host.enter(|| drop(held));
            join_all(waiters).await;
            assert!(!has_stayed || served.borrow().is_sorted(), "{served:?}");
        }
    });
}
