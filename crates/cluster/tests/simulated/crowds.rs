//! A thousand nodes on slow processors and a slow disk. Overload may cost time, but no healthy node its place.
//!
//! `ALLMEND_NODES` and `ALLMEND_STEP_US` try other sizes and speeds, and `--nocapture` shows the figures.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Standing, Stopped};
use allmend_disk::Faults;
use allmend_env::sim::{self, Host, Processor};
use allmend_env::sleep;

use crate::farm::{Farm, ms, pick, simulate};

/// So many nodes share a processor.
const NODES_PER_PROCESSOR: usize = 32;
const RACK: usize = 64;
/// A short rest gives a crowd less time to settle, and a long one more time to fence a healthy node.
const SHORT_REST: Duration = Duration::from_secs(8);
const LONG_REST: Duration = Duration::from_secs(10);

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect(name))
}

struct Crowd {
    farm: Rc<Farm>,
    nodes: usize,
    processors: Vec<Processor>,
    /// What each takes for a step, as a rule.
    step: Duration,
    /// The number of the view, and the resets of the disk, when the last figures were given.
    counted: Cell<(u64, u64)>,
}

impl Crowd {
    /// Nothing is mounted yet. A step takes about twice as long as on a real processor.
    async fn new(nodes: u64, rejoins: bool, faults: Faults) -> Self {
        let (nodes, step_us) = (setting("ALLMEND_NODES", nodes) as usize, setting("ALLMEND_STEP_US", 50));
        let farm = Farm::format(nodes as u16).await;
        farm.rejoins.set(rejoins);
        farm.chatter.set(None);
        farm.keepers_called.set(3);
        farm.disk.set_faults(Faults { latency_us: 2000, jitter_us: 2000, ..faults });
        Processor::new(Duration::from_nanos(step_us * 40 * 1024 / nodes as u64)).carry(farm.disk.host());
        let step = Duration::from_micros(step_us);
        let processors =
            Vec::from_iter((0..nodes.div_ceil(NODES_PER_PROCESSOR)).map(|_| Processor::new(step)));
        (0..nodes).for_each(|index| processors[index / NODES_PER_PROCESSOR].carry(farm.host(index)));
        Self { farm, nodes, processors, step, counted: Cell::default() }
    }

    /// Starts these nodes at once, and gives the time until all are members in good standing.
    async fn start(&self, indexes: Range<usize>) -> Duration {
        let mounts = Vec::from_iter(indexes.map(|index| self.farm.mount(index)));
        let is_whole = || {
            assert!(mounts.iter().all(|mount| !mount.has_ended()), "a healthy node was fenced");
            mounts.iter().all(|mount| mount.is_member()) && self.is_down_to(self.nodes)
        };
        self.until("all have mounted", is_whole).await
    }

    /// Whether node 0 sees just so many members, and all are active.
    fn is_down_to(&self, count: usize) -> bool {
        let view = self.farm.node(0).view();
        view.members.len() == count && view.members.iter().all(|member| member.standing == Standing::Active)
    }

    async fn until(&self, what: &str, condition: impl Fn() -> bool) -> Duration {
        let began = sim::elapsed();
        while !condition() {
            assert!(sim::elapsed() - began < Duration::from_secs(60), "waited in vain until {what}");
            sleep(ms(20)).await;
        }
        let took = sim::elapsed() - began;
        let now = (self.farm.node(0).view().number, self.farm.disk.counters().resets);
        let (views, resets) = self.counted.replace(now);
        let members = self.farm.members().into_iter().map(|index| self.farm.node(index).stats());
        let (wrong, connections) =
            members.fold((0, 0), |sum, it| (sum.0 + it.suspicions_cleared, sum.1 + it.connections));
        println!(
            "{what} after {took:.2?}, {} views and {} resets; so far {wrong} wrong suspicions and {} connections",
            now.0 - views,
            now.1 - resets,
            connections / 2
        );
        took
    }

    /// Lets things calm down, and checks that just `count` nodes still have their places.
    async fn rest(&self, count: usize) {
        self.rest_for(LONG_REST, count).await;
    }

    async fn rest_for(&self, time: Duration, count: usize) {
        sleep(time).await;
        assert_eq!(self.farm.members().len(), count, "a healthy node was fenced");
    }

    fn last_rack(&self) -> Range<usize> {
        self.nodes - RACK..self.nodes
    }
}

/// Starts all at once, and has `fault` befall a rack after a `rest`. Gives the time until that is recovered.
async fn lose_a_rack(crowd: &Crowd, rest: Duration, fault: fn(Host)) -> Duration {
    assert!(crowd.start(0..crowd.nodes).await < ms(30_000));
    crowd.rest_for(rest, crowd.nodes).await;
    crowd.last_rack().for_each(|index| fault(crowd.farm.host(index)));
    crowd.until("the rack is gone", || crowd.is_down_to(crowd.nodes - RACK)).await
}

/// Kills all and starts them again. Gives the number of the disk's resets.
async fn black_out(crowd: &Crowd) -> u64 {
    (0..crowd.nodes).for_each(|index| crowd.farm.host(index).kill());
    assert!(crowd.start(0..crowd.nodes).await < ms(30_000));
    crowd.rest(crowd.nodes).await;
    crowd.farm.disk.counters().resets
}

#[test]
fn a_thousand_start_at_once_lose_a_rack_and_come_back_from_a_blackout() {
    simulate(1, async || {
        let crowd = Crowd::new(1024, true, Faults::default()).await;
        let took = lose_a_rack(&crowd, SHORT_REST, Host::pause).await;
        assert!(took < ms(1000), "it took {took:?}");
        assert_eq!(black_out(&crowd).await, 0);
    });
}

#[test]
fn so_do_nodes_that_cannot_rejoin_on_a_disk_whose_only_proof_is_a_reset() {
    simulate(1, async || {
        let faults = Faults { preempts_without_waiting: true, refuses_takeovers: true, ..Faults::default() };
        let crowd = Crowd::new(256, false, faults).await;
        let took = lose_a_rack(&crowd, SHORT_REST, Host::power_off).await;
        assert!(took < ms(10_000), "it took {took:?}");
        let resets = black_out(&crowd).await;
        assert!(resets <= 32, "{resets} resets");
    });
}

#[test]
fn processors_that_cannot_keep_up_for_a_while_get_nobody_fenced() {
    simulate(2, async || {
        let crowd = Crowd::new(256, true, Faults::default()).await;
        // Some are overloaded a little, some a lot, and all of them by the views that follow.
        let slow_down = |by: u32| {
            (1..).zip(&crowd.processors).for_each(|(rank, it)| it.set_step(crowd.step * (1 + by * rank / 8)));
        };
        slow_down(6);
        crowd.start(0..crowd.nodes).await;
        for by in [10, 20, 30, 0] {
            slow_down(by);
            crowd.rest(crowd.nodes).await;
        }
        crowd.until("all are trusted", || crowd.is_down_to(crowd.nodes)).await;
    });
}

#[test]
fn a_nearly_even_split_leaves_the_larger_side_whole() {
    split(2, 256, &[true, false]);
}

#[test]
fn so_does_a_split_of_a_thousand() {
    split(1, 1024, &[false]);
}

fn split(seeds: u64, nodes: u64, rejoins: &[bool]) {
    simulate(seeds, async || {
        let crowd = Crowd::new(nodes, pick(rejoins), Faults::default()).await;
        crowd.start(0..crowd.nodes).await;
        crowd.rest(crowd.nodes).await;
        let many = crowd.nodes / 2 + 1;
        for (a, b) in (0..many).flat_map(|a| (many..crowd.nodes).map(move |b| (a, b))) {
            sim::cut(crowd.farm.host(a), crowd.farm.host(b));
        }
        crowd.until("the smaller side is gone", || crowd.is_down_to(many)).await;
        crowd.rest(many).await;
        assert!(crowd.farm.members().into_iter().eq(0..many));
    });
}

#[test]
fn a_thousand_that_cannot_rejoin_lose_a_rack_and_get_it_back() {
    lose_a_rack_and_get_it_back(false, Host::power_off, ms(4000));
}

#[test]
fn a_thousand_that_rejoin_lose_a_rack_and_get_it_back() {
    lose_a_rack_and_get_it_back(true, Host::pause, ms(1000));
}

fn lose_a_rack_and_get_it_back(rejoins: bool, fault: fn(Host), bound: Duration) {
    simulate(1, async || {
        let crowd = Crowd::new(1024, rejoins, Faults::default()).await;
        let took = lose_a_rack(&crowd, LONG_REST, fault).await;
        assert!(took < bound, "it took {took:?}");
        crowd.last_rack().for_each(|index| crowd.farm.host(index).kill());
        crowd.start(crowd.last_rack()).await;
        crowd.rest(crowd.nodes).await;
    });
}

#[test]
fn a_thousand_come_back_from_a_blackout_on_a_disk_of_an_unknown_vendor() {
    simulate(1, async || {
        let crowd =
            Crowd::new(1024, true, Faults { preempts_without_waiting: true, ..Faults::default() }).await;
        crowd.start(0..crowd.nodes).await;
        let resets = black_out(&crowd).await;
        assert!(resets <= 32, "{resets} resets");
    });
}

#[test]
fn a_thousand_leave_at_once_and_none_is_suspected_for_it() {
    simulate(1, async || {
        let crowd = Crowd::new(1024, true, Faults::default()).await;
        crowd.start(0..crowd.nodes).await;
        crowd.rest(crowd.nodes).await;
        let nodes = Vec::from_iter((0..crowd.nodes).map(|index| crowd.farm.node(index)));
        let suspicions = || nodes.iter().map(|node| node.stats().suspicions_raised).sum::<u64>();
        let before = suspicions();
        (0..crowd.nodes).for_each(|index| crowd.farm.latest(index).begin_unmount());
        let took = crowd.until("all have left", || crowd.farm.members().is_empty()).await;
        assert!(nodes.iter().all(|node| node.why_stopped() == Some(Stopped::Left)), "a leaver was fenced");
        assert_eq!(suspicions() - before, 0);
        assert!(took < ms(10_000), "it took {took:?}");
    });
}
