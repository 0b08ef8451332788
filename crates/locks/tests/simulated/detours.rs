//! A slow keeper holds up nobody for long, and busy ones cause few takeovers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Sim};
use allmend_env::{now, random, sleep, spawn};
use allmend_locks::Mode::{Exclusive, Shared};
use allmend_locks::Stats;
use futures::future::join_all;

use crate::farm::{Farm, Node, key, ms, story};

fn sum(nodes: &[Rc<Node>], counter: fn(Stats) -> u64) -> u64 {
    nodes.iter().map(|node| counter(node.locks.stats())).sum()
}

/// Has `nodes` pass 500 locks around for `time`, each taking one every 2 ms or so. Returns the longest wait.
async fn longest_wait(nodes: &[Rc<Node>], time: Duration) -> Duration {
    let (longest, end) = (Rc::new(Cell::new(Duration::ZERO)), sim::elapsed() + time);
    let work = |node: &Rc<Node>| {
        let longest = longest.clone();
        node.run(async move |node| {
            let mut calls = Vec::new();
            while sim::elapsed() < end {
                sleep(Duration::from_micros(random() % 4000)).await;
                let (node, longest, since) = (node.clone(), longest.clone(), now());
                calls.push(spawn(async move {
                    node.touch(key(random() % 500), Exclusive).await;
                    longest.set(longest.get().max(since.elapsed()));
                }));
            }
            join_all(calls).await;
        })
    };
    join_all(nodes.iter().map(work)).await;
    longest.get()
}

#[test]
fn two_keepers_that_are_paused_without_power_or_cut_off_cost_50_ms() {
    for fault in 0..3 {
        story(12, async |_, nodes| {
            let (victims, healthy) = nodes.split_at(2);
            let fail = async {
                sleep(ms(200)).await;
                for victim in victims {
                    match fault {
                        0 => victim.host.pause(),
                        1 => victim.host.power_off(),
                        _ => healthy.iter().for_each(|node| sim::cut(node.host, victim.host)),
                    }
                }
            };
            let (longest, ()) = futures::future::join(longest_wait(healthy, ms(4500)), fail).await;
            println!("fault {fault}: {longest:?}, {} takeovers", sum(healthy, |it| it.takeovers));
            assert!(longest < ms(50), "{longest:?} after fault {fault}");
        });
    }
}

#[test]
fn a_detour_changes_no_view_and_its_keepers_know_what_was_held() {
    story(6, async |farm, nodes| {
        let pins = join_all((0..200).map(|id| nodes[1].lock(key(id), Shared))).await;
        let view = nodes[2].cluster.view().number;
        nodes[0].host.pause();
        let ask = |id| nodes[2].run(async move |node| node.locks.holders(key(id)).await.unwrap());
        let since = sim::elapsed();
        assert!(join_all((0..200).map(ask)).await.iter().all(|holders| *holders == [nodes[1].id]));
        assert!(sim::elapsed() - since < ms(50) && nodes[2].locks.stats().detours > 0);
        let later = join_all((200..400).map(|id| nodes[2].lock(key(id), Shared))).await;
        nodes[0].host.resume();

        // These two have heard of few detours, or of none.
        for asker in [&nodes[0], &nodes[5]] {
            let ask = |id| asker.run(async move |node| node.locks.holders(key(id)).await.unwrap());
            assert!(join_all((200..400).map(ask)).await.iter().all(|holders| *holders == [nodes[2].id]));
        }
        drop((pins, later));
        assert!(longest_wait(nodes, ms(500)).await < ms(20));
        farm.settle(nodes).await;
        assert_eq!(nodes[2].cluster.view().number, view);
    });
}

#[test]
fn nodes_that_are_merely_busy_soon_cause_hardly_any_takeovers() {
    for stall_max in [20, 50, 100] {
        Sim::new(stall_max).block_on(async {
            let farm = Farm::new(16).await;
            let nodes = join_all((0..12).map(|index| farm.mount(Farm::host(index)))).await;
            let nodes = Vec::from_iter(nodes.into_iter().flatten());
            farm.settle(&nodes).await;
            for host in nodes.iter().map(|node| node.host) {
                spawn(async move {
                    loop {
                        sleep(ms(random() % 1000)).await;
                        host.pause();
                        sleep(ms(random() % stall_max)).await;
                        host.resume();
                    }
                });
            }
            let mut takeovers = vec![sum(&nodes, |it| it.takeovers)];
            for seconds in [2, 8] {
                longest_wait(&nodes, Duration::from_secs(seconds)).await;
                takeovers.push(sum(&nodes, |it| it.takeovers));
            }
            let calls: u64 = nodes.iter().map(|node| node.sent("roll_call")).sum();
            println!(
                "stalls of {stall_max} ms: {takeovers:?}, {calls} calls, {} grants",
                sum(&nodes, |it| it.grants)
            );
            assert!(
                takeovers[2] - takeovers[1] < 8 * 12,
                "more than one a second for each node: {takeovers:?}"
            );
        });
    }
}

#[test]
fn nodes_that_disagree_on_who_is_slow_do_not_take_a_partition_from_each_other_for_ever() {
    story(8, async |_, nodes| {
        let before = sum(nodes, |it| it.takeovers);
        (0..4).for_each(|index| sim::set_link_delay(nodes[index].host, nodes[index + 4].host, ms(150)));
        longest_wait(nodes, ms(1000)).await;
        let takeovers = sum(nodes, |it| it.takeovers) - before;
        println!("{takeovers} takeovers");
        assert!(takeovers < 36 * 10, "{takeovers} takeovers of 36 partitions");
    });
}

#[test]
fn the_loss_of_a_whole_rack_holds_up_nothing_that_it_did_not_hold() {
    for (seed, racks) in [3, 3, 4, 6].into_iter().enumerate() {
        Sim::new(seed as u64).block_on(async {
            let farm = Farm::new(32).await;
            farm.racks.set(racks);
            let nodes = join_all((0..24).map(|index| farm.mount(Farm::host(index)))).await;
            let nodes = Vec::from_iter(nodes.into_iter().flatten());
            farm.settle(&nodes).await;
            let is_lost = |node: &Rc<Node>| farm.rack_of(node.host).unwrap() == "rack0";
            let (lost, healthy): (Vec<_>, Vec<_>) = nodes.into_iter().partition(is_lost);
            farm.replays_held.set(true);
            lost.iter().for_each(|node| node.host.power_off());
            let longest = longest_wait(&healthy, ms(2000)).await;
            println!("{racks} racks: {longest:?}");
            assert!(longest < ms(150), "{longest:?} with {racks} racks");
        });
    }
}

/// Has each of `nodes` begin walks for `time`, up to `gap_max` apart. A walk takes four free locks in a row. Returns their times.
async fn walks(nodes: &[Rc<Node>], gap_max: Duration, time: Duration) -> Vec<Duration> {
    let end = sim::elapsed() + time;
    let work = |node: &Rc<Node>| {
        node.run(async move |node| {
            let mut walks = Vec::new();
            while sim::elapsed() < end {
                sleep(Duration::from_micros(random() % gap_max.as_micros() as u64)).await;
                let (node, since) = (node.clone(), now());
                walks.push(spawn(async move {
                    for _ in 0..4 {
                        node.touch(key(random()), Shared).await;
                    }
                    since.elapsed()
                }));
            }
            join_all(walks).await
        })
    };
    join_all(nodes.iter().map(work)).await.concat()
}

#[test]
fn a_busy_spell_that_is_over_does_not_slow_the_detours_round_the_dead() {
    story(12, async |_, nodes| {
        let (victims, healthy) = nodes.split_at(2);
        let stall = async |node: &Rc<Node>| {
            for _ in 0..5 {
                sleep(ms(random() % 1000)).await;
                node.host.pause();
                sleep(ms(random() % 100)).await;
                node.host.resume();
            }
        };
        futures::join!(join_all(nodes.iter().map(stall)), walks(healthy, ms(20), ms(3000)));
        walks(healthy, ms(100), ms(12_000)).await;
        victims.iter().for_each(|it| it.host.pause());
        let longest = walks(healthy, ms(20), ms(600)).await.into_iter().max().unwrap();
        println!("{longest:?}");
        assert!(longest < ms(80), "{longest:?}");
    });
}
