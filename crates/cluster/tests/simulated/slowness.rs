//! A slow node, a slow disk and a disk that stutters. Each may cost time, but every wait must end.

use std::rc::Rc;

use allmend_cluster::Standing::{Active, Void};
use allmend_cluster::{Channel, Stopped};
use allmend_disk::Faults;
use allmend_env::sim::{self, Host};
use allmend_env::{now, random, sleep, spawn};
use bytes::Bytes;
use futures::FutureExt;

use crate::farm::{Farm, ms, pick, simulate, until};
use crate::key_comes_back::DATA;

async fn start(controllers: u16, nodes: usize) -> Rc<Farm> {
    let farm = Farm::format_array(8, controllers).await;
    farm.chatter.set(Some(ms(100)));
    farm.mount_all(0..nodes).await;
    sleep(ms(random() % 500)).await;
    farm
}

fn slow_disk(farm: &Farm, latency_ms: u32) {
    let jitter_us = pick(&[0, latency_ms * 200]);
    farm.disk.set_faults(Faults { latency_us: latency_ms * 1000, jitter_us, ..Faults::default() });
}

/// Waits until a call on that machine may be answered.
async fn answer(farm: &Farm, index: usize) {
    let node = farm.node(index);
    let call = farm.host(index).spawn(async move { node.lease().await });
    until("a call is answered", || call.is_finished()).await;
    call.await.unwrap();
}

#[test]
fn a_disk_that_is_slower_than_a_lease_answers_every_call_and_gets_nobody_fenced() {
    simulate(12, async || {
        let farm = start(pick(&[1, 2]), 4).await;
        slow_disk(&farm, pick(&[300, 600, 900, 2000]));
        for _ in 0..30 {
            sleep(ms(3000)).await;
            answer(&farm, random() as usize % 4).await;
        }
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_suspect_clears_itself_however_slow_the_disk() {
    simulate(12, async || {
        let farm = start(1, 3).await;
        let (sleeper, latency_ms) = (farm.node(2).me(), pick(&[300, 600, 900]));
        slow_disk(&farm, latency_ms);
        sleep(ms(3000)).await;
        farm.host(2).pause();
        until("it is suspected", || !farm.all_see(sleeper, Some(Active))).await;
        sleep(ms(random() % (6 * u64::from(latency_ms)))).await;
        farm.host(2).resume();
        until("it is back", || farm.all_see(sleeper, Some(Active))).await;
        answer(&farm, 2).await;
        assert_eq!(farm.members().len(), 3);
    });
}

#[test]
fn a_void_node_answers_no_call_until_it_has_cleared_itself_though_it_beats() {
    simulate(8, async || {
        let farm = start(1, 3).await;
        let sleeper = farm.node(2);
        farm.host(2).pause();
        until("it is void", || farm.all_see(sleeper.me(), Some(Void))).await;
        let void_in = farm.node(0).view().number.min(farm.node(1).view().number);
        slow_disk(&farm, pick(&[0, 300, 600]));
        let call = farm.host(2).spawn(async move { sleeper.lease().await.map(|()| sleeper.view().number) });
        farm.host(2).resume();
        until("a call is answered", || call.is_finished()).await;
        assert!(call.await.unwrap() > void_in);
    });
}

#[test]
fn a_node_that_stays_too_slow_for_a_lease_is_fenced_and_takes_nobody_with_it() {
    simulate(16, async || {
        let farm = start(pick(&[1, 2]), 4).await;
        let index = random() as usize % 4;
        let (slow, witness) = (farm.node(index).me(), farm.node((index + 1) % 4));
        sim::set_link_delay(farm.host(index), farm.disk.host(), ms(pick(&[600, 800, 1500])));
        until("it is gone", || witness.view().standing(slow).is_none()).await;
        sim::set_link_delay(farm.host(index), farm.disk.host(), ms(0));
        sleep(ms(20_000)).await;
        assert_eq!(farm.members().len(), 3);
    });
}

#[test]
fn a_node_that_is_slow_only_for_a_while_or_only_a_little_keeps_its_mount() {
    simulate(12, async || {
        let farm = start(1, 4).await;
        let (delay_ms, spell_ms) = pick(&[(600, 8000), (300, 30_000)]);
        for _ in 0..3 {
            sim::set_link_delay(farm.host(1), farm.disk.host(), ms(delay_ms));
            sleep(ms(spell_ms)).await;
            sim::set_link_delay(farm.host(1), farm.disk.host(), ms(0));
            sleep(ms(2000)).await;
        }
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_slow_node_that_is_cut_off_from_its_peers_is_fenced() {
    simulate(32, async || {
        let farm = start(1, 4).await;
        let index = random() as usize % 4;
        let (slow, witness) = (farm.node(index).me(), farm.node((index + 1) % 4));
        sim::set_link_delay(farm.host(index), farm.disk.host(), ms(pick(&[200, 350, 450, 490, 600])));
        for other in (0..4).filter(|other| *other != index).map(|other| farm.host(other)) {
            sim::cut(farm.host(index), other);
            sim::cut(other, farm.host(index));
        }
        until("it is gone", || witness.view().standing(slow).is_none()).await;
        sim::set_link_delay(farm.host(index), farm.disk.host(), ms(0));
        sleep(ms(10_000)).await;
        assert_eq!(farm.members().len(), 3);
    });
}

#[test]
fn a_dead_node_is_recovered_within_thirty_seconds_of_a_stuttering_disks_work() {
    simulate(12, async || {
        let farm = start(1, 4).await;
        let (stall_every_ms, stall_ms) = pick(&[(4000, 2200), (5000, 3000), (3000, 2100)]);
        farm.disk.set_faults(Faults { stall_every_ms, stall_ms, ..Faults::default() });
        sleep(ms(pick(&[0, 6000, 60_000]))).await;
        let dead = farm.node(0).me();
        pick(&[Host::kill, Host::pause, Host::power_off])(farm.host(0));
        sleep(ms(30_000) * stall_every_ms / (stall_every_ms - stall_ms)).await;
        assert!(farm.all_see(dead, None), "it has not been recovered");
        assert!((1..4).all(|index| farm.latest(index).is_member()));
    });
}

/// Without the whole grace, the others' patience would end before it is back.
#[test]
fn a_second_outage_leaves_a_node_as_long_to_reconnect_as_the_first() {
    simulate(8, async || {
        let farm = start(1, 4).await;
        farm.disk.stall(ms(4000));
        sleep(ms(4500)).await;
        farm.disk.crash();
        sleep(ms(4000)).await;
        sim::cut(farm.host(0), farm.disk.host());
        farm.disk.restart();
        sleep(ms(7200)).await;
        sim::mend_all();
        sleep(ms(10_000)).await;
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_node_that_is_a_little_slow_and_answers_its_peers_is_left_in_peace() {
    simulate(24, async || {
        let farm = Farm::format(8).await;
        farm.rejoins.set(pick(&[false, true]));
        farm.chatter.set(pick(&[None, Some(ms(100))]));
        farm.mount_all(0..4).await;
        let (slow, disk) = (farm.host(1), farm.disk.host());
        let (from, to) = pick(&[(slow, disk), (disk, slow)]);
        sim::set_link_delay(from, to, ms(pick(&[260, 330, 400, 450])));
        sleep(ms(15_000)).await;
        let view = farm.node(0).view().number;
        for _ in 0..300 {
            assert!(farm.node(1).lease_end() > slow.now(), "its calls wait for a lease");
            sleep(ms(100)).await;
        }
        assert_eq!(farm.node(0).view().number, view, "it has been suspected");
    });
}

#[test]
fn an_overloaded_disk_that_serves_one_node_worse_than_the_rest_gets_nobody_fenced() {
    simulate(12, async || {
        let farm = start(1, 4).await;
        slow_disk(&farm, 200);
        sleep(ms(5000)).await;
        // Its commands queue behind its own reads, or it needs that long for a new login.
        let (node, disk) = (farm.host(1), farm.disk.host());
        if pick(&[true, false]) {
            sim::set_link_delay(node, disk, ms(1200));
            sleep(ms(60_000)).await;
        } else {
            sim::cut(node, disk);
            sleep(ms(17_000)).await;
            sim::mend_all();
            sleep(ms(10_000)).await;
        }
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_queue_that_others_keep_full_costs_no_idle_node_its_lease() {
    simulate(2, async || {
        let farm = Farm::start(8, 8).await;
        farm.chatter.set(None);
        farm.disk.set_faults(Faults {
            queue_depth: 16,
            latency_us: 15_000,
            jitter_us: 10_000,
            ..Faults::default()
        });
        for lane in 0..64 {
            // As commits do.
            let disk = farm.node(lane % 4).disk().urgent();
            farm.host(lane % 4).spawn(async move {
                while disk.write((1 << 39) + lane as u64 * 4096, vec![1; 4096].into()).await.is_ok() {}
            });
        }
        let view = farm.node(0).view().number;
        sleep(ms(20_000)).await;
        let lapses: u64 = (4..8).map(|index| farm.node(index).stats().lease_lapses).sum();
        assert_eq!((lapses, farm.node(0).view().number), (0, view));
    });
}

/// Has these machines lose two thirds of their time from now on, in stalls that grow to about `still_ms`.
fn starve(farm: &Farm, indexes: impl IntoIterator<Item = usize>, still_ms: u64) {
    for host in indexes.into_iter().map(|index| farm.host(index)) {
        spawn(async move {
            for turn in 1.. {
                let still_ms = still_ms.min(turn * 50);
                sleep(ms(still_ms / 4 + random() % (still_ms / 2))).await;
                host.pause();
                sleep(ms(still_ms / 2 + random() % still_ms)).await;
                host.resume();
            }
        });
    }
}

/// Has machine `index` take a minute over a call from the next one.
fn keep_waiting(farm: &Farm, index: usize, channel: Channel) {
    let (server, caller) = (farm.node(index), (index + 1) % farm.members().len());
    server.serve(channel, |_, _| sleep(ms(60_000)).map(|()| Bytes::new()).boxed_local());
    let node = farm.node(caller);
    farm.host(caller).spawn(async move { node.call(server.me(), channel, Bytes::new()).await });
}

#[test]
fn a_starved_node_that_keeps_another_waiting_gives_way() {
    simulate(24, async || {
        let (farm, nodes) = (Farm::format(8).await, pick(&[2, 3, 8]));
        farm.rejoins.set(pick(&[false, true]));
        farm.mount_all(0..nodes).await;
        let starved = farm.node(1);
        starve(&farm, [1], pick(&[300, 600]));
        sleep(ms(10_000)).await;
        keep_waiting(&farm, 1, Channel::Update);
        let took = until("it is gone", || farm.node(0).view().standing(starved.me()).is_none()).await;
        assert!(took < ms(20_000), "it took {took:?}");
        sleep(ms(10_000)).await;
        assert_eq!(farm.members().len(), nodes - 1);
    });
}

/// It hands over within a second each time, and is at once asked again.
#[test]
fn so_does_one_that_hardly_runs_and_is_always_owing_something() {
    simulate(12, async || {
        let farm = start(1, pick(&[3, 4])).await;
        let (host, starved) = (farm.host(1), farm.node(1));
        let node = starved.clone();
        host.spawn(async move {
            loop {
                let debt = node.owe(now());
                sleep(ms(800)).await;
                drop(debt);
                sleep(ms(100)).await;
            }
        });
        spawn(async move {
            loop {
                host.pause();
                sleep(ms(200 + random() % 100)).await;
                host.resume();
                sleep(ms(4)).await;
            }
        });
        until("it is gone", || farm.node(0).view().standing(starved.me()).is_none()).await;
        assert_eq!(starved.why_stopped(), Some(Stopped::Starved));
    });
}

#[test]
fn so_do_the_nodes_of_a_starved_machine_among_many_that_are_punctual() {
    simulate(8, async || {
        let (farm, starved) = (Farm::start(16, 16).await, pick(&[3, 4]));
        starve(&farm, 0..starved, pick(&[300, 600]));
        sleep(ms(10_000)).await;
        (0..starved).for_each(|index| keep_waiting(&farm, index, Channel::Update));
        until("they are gone", || farm.members() == Vec::from_iter(starved..16)).await;
    });
}

#[test]
fn but_not_if_nobody_waits_or_only_for_an_advisory_lock() {
    simulate(8, async || {
        let farm = start(1, 4).await;
        starve(&farm, [1], 600);
        keep_waiting(&farm, 1, Channel::JoinLine);
        sleep(ms(50_000)).await;
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn nor_if_others_are_starved_too() {
    simulate(24, async || {
        let (nodes, starved) = pick(&[(2, 2), (3, 2), (3, 3), (8, 3), (8, 4), (8, 8)]);
        let farm = start(1, nodes).await;
        starve(&farm, 0..starved, pick(&[300, 600]));
        (0..nodes).for_each(|index| keep_waiting(&farm, index, Channel::Update));
        sleep(ms(55_000)).await;
        assert_eq!(farm.members().len(), nodes);
    });
}

#[test]
fn nor_if_the_disk_is_the_slow_part() {
    simulate(12, async || {
        let farm = start(1, 4).await;
        slow_disk(&farm, pick(&[0, 100, 300]));
        sim::set_link_delay(farm.host(1), farm.disk.host(), ms(300));
        (0..4).for_each(|index| keep_waiting(&farm, index, Channel::Update));
        sleep(ms(55_000)).await;
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn nor_if_a_dead_node_may_be_the_cause() {
    simulate(8, async || {
        let farm = start(1, 4).await;
        farm.replay_time.set(ms(60_000));
        farm.host(3).kill();
        starve(&farm, [1], 300);
        let node = farm.node(1);
        let _debt = farm.host(1).spawn(async move { node.owe(now()) }).await;
        sleep(ms(40_000)).await;
        assert_ne!(farm.node(1).why_stopped(), Some(Stopped::Starved));
    });
}

/// Neither fault lasts long enough to cost it its place.
#[test]
fn a_machine_that_talked_without_the_disk_is_dark_only_from_when_it_fell_silent() {
    simulate(16, async || {
        let farm = start(1, 4).await;
        keep_waiting(&farm, 1, Channel::Update);
        sim::cut(farm.host(1), farm.disk.host());
        sleep(ms(1200)).await;
        for other in [0, 2, 3].map(|other| farm.host(other)) {
            sim::cut(farm.host(1), other);
            sim::cut(other, farm.host(1));
        }
        sleep(ms(800)).await;
        sim::mend_all();
        sleep(ms(10_000)).await;
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_stall_in_the_middle_of_a_login_does_not_make_it_begin_again() {
    simulate(4, async || {
        let farm = start(1, 1).await;
        let (host, node) = (farm.host(0), farm.node(0));
        sim::set_link_delay(host, farm.disk.host(), ms(100));
        let mut logins = Vec::new();
        for stalls in [1, 2] {
            let before = farm.disk.counters().logins;
            for stall in 0..stalls {
                host.pause();
                if stall == 0 {
                    farm.disk.crash();
                    farm.disk.restart();
                }
                sleep(ms(3000)).await;
                host.resume();
                sleep(ms(350)).await;
            }
            sleep(ms(10_000)).await;
            assert!(node.lease_end() > host.now());
            logins.push(farm.disk.counters().logins - before);
        }
        assert_eq!(logins, [1, 1]);
    });
}

/// Between two stalls there is time for a heartbeat and a write, but not for a login.
#[test]
fn nodes_that_keep_standing_still_for_seconds_keep_their_paths_and_their_places() {
    simulate(12, async || {
        let farm = start(pick(&[1, 2]), 6).await;
        for index in 3..6 {
            let (host, disk) = (farm.host(index), farm.node(index).disk().clone());
            sim::set_link_delay(host, farm.disk.host(), ms(40));
            spawn(async move {
                for turn in 1.. {
                    host.pause();
                    sleep(ms((turn * 400).min(2000 + random() % 2000))).await;
                    let disk = disk.clone();
                    host.spawn(async move {
                        disk.write(DATA + index as u64 * 512, vec![turn as u8; 512].into()).await
                    });
                    host.resume();
                    sleep(ms(100)).await;
                }
            });
        }
        sleep(ms(60_000)).await;
        assert_eq!((farm.members().len(), farm.replays.borrow().len()), (6, 0));
        assert!((0..6).all(|index| farm.node(index).disk().stats().reconnects == 0));
        assert!(
            (3..6).all(|index| farm.disk.peek(DATA + index * 512, 512)[0] >= 15),
            "their writes have stopped"
        );
    });
}
