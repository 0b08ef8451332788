//! Nodes that will rejoin are fenced early: when they are silent, and only then.

use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Config, question_of_life, question_of_work, wait_for_peers};
use allmend_disk::{ControllerState, Faults};
use allmend_env::net::Listener;
use allmend_env::sim::{self, Host};
use allmend_env::{random, sleep};
use allmend_format::slot::{Heartbeat, WatchdogContact};
use allmend_format::{InSector, SECTOR_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::farm::{Farm, ms, pick, simulate, until};

/// A farm of such nodes, busy or idle, that has calmed down after its start.
pub async fn start(nodes: usize, controllers: u16) -> Rc<Farm> {
    let farm = Farm::format_array(nodes as u16 + 2, controllers).await;
    farm.rejoins.set(true);
    farm.chatter.set(pick(&[None, Some(ms(20))]));
    farm.mount_all(0..nodes).await;
    sleep(ms(2000 + random() % 100)).await;
    farm
}

/// How long it takes until a member that stays has none of the `victims` in its view.
pub async fn time_until_gone(farm: &Farm, victims: &[usize]) -> Duration {
    let witness = farm.node(farm.members().into_iter().find(|index| !victims.contains(index)).unwrap());
    let victims = Vec::from_iter(victims.iter().map(|index| farm.node(*index).me()));
    until("they are gone", || victims.iter().all(|node| witness.view().standing(*node).is_none())).await
}

pub fn split(farm: &Farm, nodes: usize, few: &[usize]) {
    for (a, b) in few.iter().flat_map(|a| (0..nodes).filter(|b| !few.contains(b)).map(move |b| (*a, b))) {
        sim::cut(farm.host(a), farm.host(b));
        sim::cut(farm.host(b), farm.host(a));
    }
}

#[test]
fn two_deaths_of_any_kind_cost_half_a_second() {
    simulate(24, async || {
        let nodes = pick(&[3, 8, 8, 64]);
        let farm = start(nodes, pick(&[1, 2])).await;
        let first = random() as usize % nodes;
        let victims = [first, (first + 1 + random() as usize % (nodes - 1)) % nodes];
        victims.iter().for_each(|index| pick(&[Host::kill, Host::pause, Host::power_off])(farm.host(*index)));
        let took = time_until_gone(&farm, &victims).await;
        assert!(took < ms(500), "it took {took:?}");
        assert_eq!(farm.members().iter().filter(|index| !victims.contains(index)).count(), nodes - 2);
    });
}

#[test]
fn a_node_that_cannot_rejoin_keeps_all_its_patience_among_those_that_can() {
    simulate(8, async || {
        let farm = start(4, 1).await;
        farm.rejoins.set(false);
        farm.mount_all([4]).await;
        farm.host(4).pause();
        sleep(ms(2500)).await;
        farm.host(4).resume();
        sleep(ms(1000)).await;
        split(&farm, 5, &[4]);
        sleep(ms(1800)).await;
        sim::mend_all();
        sleep(ms(5000)).await;
        assert_eq!(farm.members().len(), 5);
    });
}

#[test]
fn a_split_costs_a_second_and_the_larger_side_nobody() {
    simulate(32, async || {
        let (nodes, count) = pick(&[(3, 1), (8, 1), (8, 3), (64, 1), (64, 2), (64, 31)]);
        let farm = start(nodes, 1).await;
        let first = random() as usize % nodes;
        let few = Vec::from_iter((0..count).map(|step| (first + step * 5) % nodes));
        split(&farm, nodes, &few);
        let took = time_until_gone(&farm, &few).await;
        assert!(took < ms(1000), "it took {took:?}");
        sleep(ms(4000)).await;
        assert_eq!(farm.members(), Vec::from_iter((0..nodes).filter(|index| !few.contains(index))));
    });
}

#[test]
fn a_short_failure_of_the_whole_network_or_of_one_link_costs_nobody_its_place() {
    simulate(16, async || {
        let farm = start(6, 1).await;
        farm.chatter.set(Some(ms(20)));
        match pick(&[true, false]) {
            true => (0..6).for_each(|index| split(&farm, 6, &[index])),
            false => sim::cut(farm.host(1), farm.host(4)),
        }
        sleep(ms(1200)).await;
        sim::mend_all();
        sleep(ms(6000)).await;
        assert_eq!(farm.members().len(), 6);
    });
}

#[test]
fn no_trouble_of_the_disk_gets_one_fenced() {
    simulate(64, async || {
        let farm = start(6, 2).await;
        for _ in 0..4 {
            let length = ms(pick(&[200, 400, 900, 1900, 5000]));
            match random() % 6 {
                0 => farm.disk.stall(length),
                1 => farm.disk.stall_unevenly(length, length),
                2 => farm.disk.crash(),
                3 => farm.disk.set_controller(pick(&[0, 1]), ControllerState::Hung),
                4 => farm.disk.set_faults(Faults { spike_rate: 0.2, spike_ms: 800, ..Faults::default() }),
                _ => sim::cut(farm.host(random() as usize % 6), farm.disk.host()),
            }
            sleep(length).await;
            if !farm.disk.host().is_running() {
                farm.disk.restart();
            }
            (0..2).for_each(|number| farm.disk.set_controller(number, ControllerState::Optimized));
            farm.disk.set_faults(Faults::default());
            sim::mend_all();
            sleep(ms(pick(&[3000, 15_000]))).await;
        }
        assert_eq!(farm.members().len(), 6);
    });
}

#[test]
fn a_node_that_is_starved_more_and_more_asks_for_more_time() {
    simulate(8, async || {
        let farm = start(4, 1).await;
        for pause_ms in [200, 200, 350, 350, 600, 900, 1500, 2000] {
            farm.host(2).pause();
            sleep(ms(pause_ms)).await;
            farm.host(2).resume();
            sleep(ms(300)).await;
        }
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_machine_that_has_stalled_by_itself_has_the_usual_patience_for_five_minutes() {
    simulate(8, async || {
        let farm = start(pick(&[2, 4]), 1).await;
        let stall = async |time| {
            farm.host(1).pause();
            sleep(time).await;
            farm.host(1).resume();
        };
        let (node, witness) = (farm.node(1), farm.node(0));
        farm.host(1).pause();
        until("it is suspected", || witness.view().active().all(|it| it != node.me())).await;
        farm.host(1).resume();
        for rest in [18, 240] {
            sleep(Duration::from_secs(rest)).await;
            stall(ms(2000)).await;
        }
        sleep(Duration::from_secs(305)).await;
        assert!(farm.latest(1).is_member());
        farm.host(1).pause();
        assert!(time_until_gone(&farm, &[1]).await < ms(500));
    });
}

#[test]
fn one_wave_of_early_fences_starts_no_second() {
    simulate(8, async || {
        let (farm, half) = (start(12, 1).await, Vec::from_iter(6..12));
        half.iter().for_each(|index| farm.host(*index).pause());
        assert!(time_until_gone(&farm, &half).await < ms(1000));
        half.iter().for_each(|index| farm.host(*index).kill());
        farm.mount_all(half.clone()).await;
        for pause_ms in [2000, 3000, 5000] {
            sleep(ms(700)).await;
            half.iter().for_each(|index| farm.host(*index).pause());
            sleep(ms(pause_ms)).await;
            half.iter().for_each(|index| farm.host(*index).resume());
        }
        sleep(ms(15_000)).await;
        assert_eq!(farm.members().len(), 12);
        farm.host(7).pause();
        assert!(time_until_gone(&farm, &[7]).await < ms(500));
    });
}

/// Gives a node a watchdog that says this of it after 60 ms, or says nothing.
fn start_watchdog(farm: &Farm, index: usize, says_it_lives: Option<bool>) {
    let host = Host::new("watchdog", [10, 9, 9, 9].into());
    let contact = WatchdogContact { address: (host.ip(), 99).into(), token: [7; _] };
    farm.node(index).set_watchdog(contact);
    host.spawn(async move {
        let listener = Listener::bind(contact.address).await.unwrap();
        while let Some(lives) = says_it_lives {
            let ((mut asker, _), mut words) = (listener.accept().await, [0; _]);
            let is_of_life =
                asker.read_exact(&mut words).await.is_ok() && words == question_of_life(contact.token);
            sleep(ms(60 * u64::from(is_of_life))).await;
            _ = asker.write_all(&[u8::from(lives || !is_of_life)]).await;
        }
        std::future::pending::<()>().await;
    });
}

#[test]
fn one_that_is_starved_without_warning_has_the_usual_patience_if_its_watchdog_vouches_for_it() {
    simulate(24, async || {
        let (farm, says_it_lives) = (start(4, 1).await, pick(&[Some(true), Some(false), None]));
        start_watchdog(&farm, 2, says_it_lives);
        sleep(ms(200)).await;
        farm.host(2).pause();
        let took = time_until_gone(&farm, &[2]).await;
        let bounds = if says_it_lives == Some(true) { ms(2900)..ms(3400) } else { ms(0)..ms(500) };
        assert!(bounds.contains(&took), "it took {took:?} after {says_it_lives:?}");
    });
}

/// Holds a node's thread, which has this `share` of a processor meanwhile, as its watchdog says.
async fn hold_thread(farm: &Farm, index: usize, share: f64) {
    let host = Host::new("watchdog", [10, 9, 9, 9].into());
    let contact = WatchdogContact { address: (host.ip(), 99).into(), token: [7; _] };
    farm.node(index).set_watchdog(contact);
    host.spawn(async move {
        let listener = Listener::bind(contact.address).await.unwrap();
        loop {
            let ((mut asker, _), mut words) = (listener.accept().await, [0; _]);
            _ = asker.read_exact(&mut words).await;
            let worked = (sim::elapsed().mul_f64(share).as_millis() as u64).to_le_bytes();
            _ = asker.write_all(if words == question_of_work(contact.token) { &worked } else { &[1] }).await;
        }
    });
    sleep(ms(200)).await;
    farm.host(index).pause();
}

#[test]
fn long_work_costs_no_node_its_place_but_a_deadlock_or_an_endless_loop_does() {
    simulate(24, async || {
        let farm = start(4, 1).await;
        farm.rejoins.set(pick(&[true, false]));
        farm.mount_all([4]).await;
        let share = pick(&[0.0, 0.03, 0.3, 1.0]);
        hold_thread(&farm, 4, share).await;
        if share > 0.1 {
            sleep(ms(18_000)).await;
            farm.host(4).resume();
            sleep(ms(5000)).await;
            assert_eq!(farm.members().len(), 5);
            farm.host(4).pause();
        }
        let took = time_until_gone(&farm, &[4]).await;
        let bounds = if share > 0.1 { ms(19_500)..ms(21_000) } else { ms(2800)..ms(3400) };
        assert!(bounds.contains(&took), "it took {took:?} with a share of {share}");
    });
}

#[test]
fn a_successor_waits_for_those_that_it_cannot_reach_but_not_for_the_dead() {
    simulate(8, async || {
        let farm = start(5, 1).await;
        split(&farm, 5, &[4]);
        time_until_gone(&farm, &[4]).await;
        let its_farm = farm.clone();
        let wait = farm.host(4).spawn(async move {
            wait_for_peers(&its_farm.connect().await, &its_farm.superblock, &Config::default()).await
        });
        sleep(ms(5000)).await;
        assert!(!wait.is_finished());
        match pick(&[true, false]) {
            true => sim::mend_all(),
            false => (0..4).for_each(|index| farm.host(index).power_off()),
        }
        assert!(until("it goes ahead", || wait.is_finished()).await < ms(1000));
        wait.await.unwrap();
    });
}

#[test]
fn on_a_volume_without_the_feature_nothing_is_early_and_every_member_is_called() {
    let reached = simulate(4, async || {
        let farm = Farm::format_with(24, 1, |volume| volume.features = Default::default()).await;
        farm.rejoins.set(true);
        farm.mount_all(0..24).await;
        farm.host(0).pause();
        sleep(ms(2500)).await;
        farm.host(0).resume();
        sleep(ms(1000)).await;
        let few = Vec::from_iter(0..11);
        split(&farm, 24, &few);
        sleep(ms(1800)).await;
        let slot = farm.node(20).me().slot;
        let sector = farm.disk.peek(farm.superblock.heartbeat_offset(slot), SECTOR_BYTES);
        let heartbeat =
            Heartbeat::decode(&sector.try_into().unwrap(), farm.superblock.volume, slot.0).unwrap();
        assert_eq!(
            (heartbeat.terms, heartbeat.sample),
            Default::default(),
            "an older release could not read this"
        );
        assert_eq!(heartbeat.reach.unwrap().answered.count(), 12);
        time_until_gone(&farm, &few).await;
        assert!(farm.members().into_iter().eq(11..24));
    });
    assert!(!reached.contains_key("nodes that will rejoin were evicted early"));
}

#[test]
fn a_rack_of_a_large_farm_costs_few_views_even_if_the_clerk_is_in_it() {
    let reached = simulate(4, async || {
        let farm = start(160, 1).await;
        sleep(ms(2000)).await;
        let mut by_slot = Vec::from_iter(0..160);
        by_slot.sort_by_key(|index| farm.node(*index).me());
        let victims = &by_slot[pick(&[0, 100])..][..32];
        let views = farm.views.borrow().len();
        let fault = pick(&[Host::kill, Host::pause]);
        victims.iter().for_each(|index| fault(farm.host(*index)));
        let took = time_until_gone(&farm, victims).await;
        let views = farm.views.borrow().len() - views;
        assert!(took < ms(1000) && views < 64, "it took {took:?}, and {views} views");
    });
    assert!(reached.contains_key("the clerk wrote a view for others"));
}

#[test]
fn a_node_that_is_about_to_block_or_is_leaving_gets_the_usual_patience() {
    simulate(8, async || {
        let farm = start(4, 1).await;
        let (blocker, leaver) = (farm.node(1), farm.node(2));
        let hold = farm.host(1).spawn(async move { blocker.ask_for_patience().await }).await;
        farm.host(2).spawn(async move { leaver.begin_leaving().await }).await;
        sleep(ms(110)).await;
        [1, 2].into_iter().for_each(|index| farm.host(index).pause());
        sleep(ms(2500)).await;
        [1, 2].into_iter().for_each(|index| farm.host(index).resume());
        drop(hold);
        sleep(ms(15_000)).await;
        assert_eq!(farm.members().len(), 4);
        farm.host(1).pause();
        assert!(time_until_gone(&farm, &[1]).await < ms(500));
    });
}

#[test]
fn one_that_falls_silent_just_after_it_has_mounted_is_fenced_early() {
    simulate(16, async || {
        let farm = start(3, 1).await;
        let node = farm.node(1);
        farm.host(1).spawn(async move { drop(node.ask_for_patience().await) }).await;
        sleep(ms(2)).await;
        farm.host(1).pause();
        // The longer lease that it has just had must run out.
        assert!(time_until_gone(&farm, &[1]).await < ms(750));
    });
}
