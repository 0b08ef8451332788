//! Every fault at once, at random. The nodes check safety as they go; this checks that it all ends.

use std::rc::Rc;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault, Network, Sim};
use allmend_env::{random, sleep};

use crate::farm::{Farm, ms, pick, simulate, until};

fn strike(farm: &Rc<Farm>, nodes: usize) {
    let [index, other] = [(); 2].map(|()| random() as usize % nodes);
    let host = farm.host(index);
    match random() % 24 {
        0..=2 => host.kill(),
        3 => host.power_off(),
        4 | 5 => host.pause(),
        6..=9 => host.resume(),
        10 | 11 => farm.latest(index).begin_unmount(),
        12 if index != other => sim::cut(host, farm.host(other)),
        13 => sim::cut(host, farm.disk.host()),
        14..=16 => sim::mend_all(),
        17 | 18 => sim::break_connections(host, pick(&[farm.host(other), farm.disk.host()])),
        19 => farm.disk.restart(),
        20 => farm.disk.stall(ms(random() % 3000)),
        _ => farm.replay_time.set(ms(pick(&[0, 20, 2000]))),
    }
    restart_the_ended(farm, nodes, 3);
}

/// Mounts again, on one in so many of the machines whose mount has ended.
fn restart_the_ended(farm: &Rc<Farm>, nodes: usize, one_in: u64) {
    for index in (0..nodes).filter(|index| farm.latest(*index).has_ended() && random().is_multiple_of(one_in))
    {
        farm.host(index).kill();
        farm.mount(index);
    }
}

/// Makes something slow or lossy, or well again.
fn hamper(farm: &Farm, nodes: usize) {
    let [host, other] = [(); 2].map(|()| farm.host(random() as usize % nodes));
    match random() % 8 {
        0 => sim::set_link_delay(host, farm.disk.host(), ms(random() % 1500)),
        1 => farm.disk.set_faults(Faults { latency_us: random() as u32 % 900_000, ..farm.disk.faults() }),
        2 => farm.disk.set_faults(Faults { stall_every_ms: 4000, stall_ms: 2200, ..farm.disk.faults() }),
        3 if host != other => sim::drop_large_packets(host, other, 1500),
        4 | 5 => farm.disk.set_faults(Faults { latency_us: 0, stall_every_ms: 0, ..farm.disk.faults() }),
        _ => sim::set_link_delay(host, farm.disk.host(), ms(0)),
    }
}

async fn storm() {
    storm_with(|_, _| {}).await;
}

/// `besides` is done after each strike.
async fn storm_with(besides: fn(&Farm, usize)) {
    let nodes = 2 + random() as usize % 7;
    let farm = Farm::start((nodes as u64 + random() % 3) as u16, nodes).await;
    farm.chatter.set(Some(ms(50)));
    if random().is_multiple_of(2) {
        farm.disk.set_faults(Faults { lost_answer_rate: pick(&[0.0, 0.002]), ..Faults::nasty() });
        sim::set_network(Network { spike_one_in: 100, ..Network::default() });
    }
    sim::on_failpoint(|_, step| {
        let one_in = if step.starts_with("cluster.heartbeat") { 2000 } else { 20 };
        let faults =
            [Fault::Kill, Fault::PowerOff, Fault::PauseFor(ms(random() % 6000)), Fault::Delay(ms(500))];
        (step.starts_with("cluster.") && random().is_multiple_of(one_in)).then(|| pick(&faults))
    });
    for _ in 0..60 {
        sleep(ms(random() % pick(&[10, 300, 2000]))).await;
        strike(&farm, nodes);
        besides(&farm, nodes);
    }

    sim::on_failpoint(|_, _| None);
    sim::mend_all();
    farm.disk.set_faults(Faults::default());
    (0..nodes).for_each(|index| farm.host(index).resume());
    (0..nodes).for_each(|index| sim::set_link_delay(farm.host(index), farm.disk.host(), ms(0)));
    // Those who were fenced, or told to leave, have yet to end. After that, everyone gets in.
    sleep(ms(10_000)).await;
    mount_everywhere(&farm, nodes).await;
}

async fn mount_everywhere(farm: &Rc<Farm>, nodes: usize) {
    until("all have mounted again", || {
        restart_the_ended(farm, nodes, 1);
        (0..nodes).all(|index| farm.latest(index).is_member() && !farm.latest(index).is_told_to_leave())
    })
    .await;
    farm.check_nothing_leaks().await;
    assert_eq!(farm.members().len(), nodes);
}

#[test]
fn every_storm_of_faults_ends_in_a_whole_cluster() {
    let reached = simulate(150, storm);
    println!("{reached:#?}");
    for path in [
        "remount won the race",
        "remount lost the race",
        "a recoverer was replaced",
        "a recovery was left to a live recoverer",
        "another fencer was first",
        "a fence was never recorded",
        "a stray key was removed",
        "a suspect cleared itself",
        "a survey ended in evictions",
        "a message waited for its view",
    ] {
        assert!(reached.contains_key(path), "no seed reached: {path}");
    }
}

#[test]
fn so_does_every_storm_with_slow_nodes_a_slow_or_stuttering_disk_and_lost_large_packets() {
    simulate(100, async || storm_with(hamper).await);
}

/// More slots change than the view's head can hold, so its pages are rewritten amid the faults.
#[test]
fn a_crowd_agrees_on_the_view_through_torn_reads_and_restarts_of_the_disk() {
    let reached = simulate(6, async || {
        let (farm, nodes) = (Farm::format(200).await, 70);
        farm.chatter.set(None);
        farm.disk.set_faults(Faults { torn_read_rate: 0.2, lost_answer_rate: 0.002, ..Faults::nasty() });
        (0..nodes).for_each(|index| drop(farm.mount(index)));
        for _ in 0..40 {
            sleep(ms(random() % 100)).await;
            match random() % 10 {
                0 => farm.disk.restart(),
                1..=3 => farm.host(random() as usize % nodes).kill(),
                _ => (0..8).for_each(|_| farm.latest(random() as usize % nodes).begin_unmount()),
            }
            restart_the_ended(&farm, nodes, 2);
        }
        farm.disk.set_faults(Faults::default());
        mount_everywhere(&farm, nodes).await;
    });
    assert!(reached.contains_key("the view's pages were brought up to date"));
}

#[test]
fn one_seed_gives_one_trace() {
    let trace = || {
        let sim = Sim::new(3);
        sim.block_on(storm());
        sim.trace_hash()
    };
    assert_eq!(trace(), trace());
}
