//! A split ends, and costs no healthy node its place, though its judge, its members or its links change meanwhile.

use std::rc::Rc;

use allmend_cluster::{Standing, Timing};
use allmend_env::sim::{self, Host};
use allmend_env::{random, sleep};

use crate::early_fences::{split, start, time_until_gone};
use crate::farm::{Farm, ms, pick, simulate, until};

fn by_slot(farm: &Farm) -> Vec<usize> {
    let mut members = farm.members();
    members.sort_by_key(|index| farm.node(*index).me());
    members
}

pub fn mend(farm: &Farm, a: usize, b: usize) {
    sim::mend(farm.host(a), farm.host(b));
    sim::mend(farm.host(b), farm.host(a));
}

async fn start_with(nodes: usize, timing: Timing) -> Rc<Farm> {
    let farm = Farm::format(8).await;
    farm.rejoins.set(true);
    farm.timing.set(timing);
    farm.mount_all(0..nodes).await;
    sleep(ms(2000)).await;
    farm
}

#[test]
fn a_split_ends_though_its_judge_keeps_being_suspected() {
    simulate(16, async || {
        let farm = Farm::start(8, 5).await;
        let [slow, .., lonely] = by_slot(&farm)[..] else { unreachable!() };
        sim::set_link_delay(farm.host(slow), farm.disk.host(), ms(pick(&[330, 400, 450])));
        sleep(ms(3000)).await;
        split(&farm, 5, &[lonely]);
        let took = time_until_gone(&farm, &[lonely]).await;
        assert!(took < ms(15_000), "it took {took:?}");
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn of_a_links_two_ends_the_one_goes_whose_other_answers_were_late() {
    simulate(32, async || {
        let nodes = pick(&[3, 6]);
        let farm = Farm::start(8, nodes).await;
        let lossy = by_slot(&farm)[pick(&[0, 1])];
        let unlucky = by_slot(&farm)[nodes - 1];
        split(&farm, nodes, &[lossy]);
        sleep(ms(1500)).await;
        (0..nodes).filter(|other| *other != unlucky).for_each(|other| mend(&farm, lossy, other));
        until("one has gone", || farm.members().len() < nodes).await;
        assert!(!farm.members().contains(&lossy), "the healthy end has gone");
    });
}

#[test]
fn even_if_that_was_in_an_earlier_survey_under_another_judge() {
    simulate(16, async || {
        let farm = Farm::start(8, 6).await;
        let [lossy, unlucky, ..] = by_slot(&farm)[..] else { unreachable!() };
        split(&farm, 6, &[lossy]);
        sleep(ms(1500)).await;
        sim::mend_all();
        sleep(ms(3000)).await;
        sim::cut(farm.host(lossy), farm.host(unlucky));
        until("one has gone", || farm.members().len() < 6).await;
        assert!(!farm.members().contains(&lossy), "the healthy end has gone");
    });
}

#[test]
fn a_node_without_its_disk_counts_for_the_side_that_it_answers() {
    simulate(32, async || {
        let farm = Farm::format_array(8, 2).await;
        farm.rejoins.set(pick(&[false, true]));
        farm.mount_all(0..3).await;
        sleep(ms(2000)).await;
        let [lonely, diskless, healthy] = by_slot(&farm)[..] else { unreachable!() };
        sim::cut(farm.host(diskless), farm.disk.host());
        sleep(ms(400)).await;
        split(&farm, 3, &[lonely]);
        sleep(ms(pick(&[1200, 10_000]))).await;
        sim::mend_all();
        sleep(ms(3000)).await;
        assert!(farm.members().contains(&healthy), "the healthy node has gone");
    });
}

#[test]
fn a_blip_of_the_whole_network_evicts_nobody_though_its_links_return_one_by_one() {
    simulate(48, async || {
        let nodes = pick(&[2, 3, 3, 4]);
        let farm = start(nodes, 1).await;
        (0..nodes).for_each(|index| split(&farm, nodes, &[index]));
        sleep(ms(450 + random() % 300)).await;
        (1..nodes).for_each(|a| (1..a).for_each(|b| mend(&farm, a, b)));
        sleep(ms(800)).await;
        sim::mend_all();
        sleep(ms(5000)).await;
        assert_eq!(farm.members().len(), nodes);
    });
}

#[test]
fn a_cut_of_milliseconds_costs_a_joining_node_nothing() {
    simulate(48, async || {
        let nodes = pick(&[2, 3, 7]);
        let farm = start(nodes, 1).await;
        farm.mount(nodes);
        sleep(ms(random() % 20)).await;
        split(&farm, nodes, &[nodes]);
        sleep(ms(pick(&[10, 30, 90]))).await;
        sim::mend_all();
        sleep(ms(5000)).await;
        assert_eq!(farm.members().len(), nodes + 1);
    });
}

#[test]
fn a_node_that_rejoins_gets_all_of_a_raised_partition_after() {
    simulate(4, async || {
        let farm = start_with(4, Timing { partition_after: ms(30_000), ..Timing::default() }).await;
        split(&farm, 4, &[3]);
        sleep(ms(29_000)).await;
        assert_eq!(farm.members().len(), 4);
        time_until_gone(&farm, &[3]).await;
    });
}

#[test]
fn and_all_of_a_fence_after_that_no_heartbeat_can_state() {
    simulate(2, async || {
        let (fence_after, fence_early_after) = (ms(120_000), ms(120_000));
        let farm = start_with(3, Timing { fence_after, fence_early_after, ..Timing::default() }).await;
        farm.host(2).pause();
        sleep(ms(115_000)).await;
        assert!(farm.replays.borrow().is_empty(), "it has been fenced");
        time_until_gone(&farm, &[2]).await;
    });
}

#[test]
fn nodes_that_have_only_just_joined_count_for_their_side() {
    simulate(16, async || {
        let farm = Farm::start(8, 6).await;
        split(&farm, 6, &[0, 1]);
        // Its report never comes, which draws the survey out.
        sleep(ms(1000)).await;
        farm.host(5).power_off();
        sleep(ms(3800)).await;
        for index in [3, 4] {
            farm.host(index).kill();
            farm.mount(index);
        }
        sleep(ms(20_000)).await;
        assert_eq!(farm.members(), [2, 3, 4]);
    });
}

#[test]
fn the_smaller_side_goes_on_as_soon_as_the_larger_has_died() {
    simulate(8, async || {
        let farm = start_with(5, Timing { partition_after: ms(30_000), ..Timing::default() }).await;
        let few = pick(&[&[0][..], &[0, 1]]);
        split(&farm, 5, few);
        sleep(ms(3000)).await;
        let many = Vec::from_iter(few.len()..5);
        many.iter().for_each(|index| pick(&[Host::kill, Host::power_off])(farm.host(*index)));
        let took = time_until_gone(&farm, &many).await;
        assert!(took < ms(8000), "it took {took:?}");
        assert_eq!(farm.members(), few);
    });
}

#[test]
fn a_node_with_two_cut_links_goes_though_only_one_of_them_is_in_use() {
    simulate(8, async || {
        let nodes = 64;
        let farm = Farm::format(nodes as u16).await;
        farm.chatter.set(None);
        farm.mount_all(0..nodes).await;
        sleep(ms(10_000)).await;
        let [bad, a, b] = [0, 20, 40].map(|first| by_slot(&farm)[first + random() as usize % 20]);
        for healthy in [a, b] {
            sim::cut(farm.host(healthy), farm.host(bad));
        }
        farm.host(a).enter(|| farm.node(a).suspect(farm.node(bad).me()));
        until("one has gone", || farm.members().len() < nodes).await;
        sleep(ms(1000)).await;
        assert!(farm.members().into_iter().eq((0..nodes).filter(|index| *index != bad)));
    });
}

#[test]
fn no_deaths_and_returns_of_the_others_cost_a_surveying_node_its_place() {
    simulate(200, async || {
        let nodes = pick(&[3, 4, 5]);
        let farm = Farm::format(nodes as u16 + pick(&[0, 1])).await;
        farm.rejoins.set(pick(&[false, true]));
        farm.mount_all(0..nodes).await;
        sleep(ms(1000)).await;
        sim::cut(farm.host(1), farm.host(2));
        sleep(ms(700)).await;
        for _ in 0..12 {
            let index = 1 + random() as usize % (nodes - 1);
            pick(&[Host::kill, Host::kill, Host::power_off])(farm.host(index));
            sleep(ms(random() % pick(&[5, 300]))).await;
            sim::mend_all();
            farm.mount(index);
            sleep(ms(random() % pick(&[5, 900]))).await;
        }
        sleep(ms(15_000)).await;
        assert!(farm.latest(0).is_member(), "{:?}", farm.node(0).why_stopped());
    });
}

#[test]
fn the_reports_of_the_dead_do_not_evict_the_first_mount_after_them() {
    simulate(48, async || {
        let farm = start_with(5, Timing::default()).await;
        sim::cut(farm.host(1), farm.host(2));
        sleep(ms(400 + random() % 500)).await;
        let fault = pick(&[Host::kill, Host::power_off]);
        (0..5).for_each(|index| fault(farm.host(index)));
        farm.mount(5);
        sleep(ms(10_000)).await;
        assert_eq!(farm.members(), [5]);
    });
}

#[test]
fn a_short_pause_behind_a_firewall_that_rejects_costs_no_mount() {
    simulate(16, async || {
        let farm = Farm::start(8, 4).await;
        sleep(ms(1000)).await;
        (0..4).for_each(|index| sim::reject_connections(farm.host(index)));
        (0..3).for_each(|index| sim::break_connections(farm.host(index), farm.host(3)));
        sleep(ms(700)).await;
        farm.host(3).pause();
        sleep(ms(1100)).await;
        farm.host(3).resume();
        sim::mend_all();
        sleep(ms(10_000)).await;
        assert_eq!(farm.members().len(), 4);
    });
}

/// With so many members, those that a node calls late outnumber those that it has heard.
#[test]
fn one_cut_link_makes_no_bystander_a_suspect() {
    simulate(4, async || {
        let nodes = pick(&[40, 60]);
        let farm = Farm::format(64).await;
        farm.rejoins.set(pick(&[false, true]));
        farm.chatter.set(None);
        farm.mount_all(0..nodes).await;
        sleep(ms(10_000)).await;
        let (ends, before) = ([farm.node(0), farm.node(1)], farm.node(0).view().number);
        sim::cut(farm.host(0), farm.host(1));
        sim::cut(farm.host(1), farm.host(0));
        let (caller, called) = (ends[0].clone(), ends[1].me());
        farm.host(0).spawn(async move { caller.suspect(called) });
        let took = until("one has gone", || farm.members().len() < nodes).await;
        farm.settle().await;
        for member in farm.views.borrow().range(before..).flat_map(|(_, members)| members) {
            let is_an_end = ends.iter().any(|end| end.me() == member.node);
            assert!(is_an_end || member.standing == Standing::Active, "node {} was a suspect", member.node);
        }
        assert_eq!(farm.members().len(), nodes - 1);
        assert!(took < ms(5000), "it took {took:?}");
    });
}

/// Twelve nodes whose links to each other pass `kbit` a second, and up to 165 more. The disk's stay wide.
async fn farm_on_narrow_links(kbit: u64) -> Rc<Farm> {
    let farm = Farm::format(16).await;
    farm.rejoins.set(pick(&[false, true]));
    farm.chatter.set(Some(ms(500)));
    farm.mount_all(0..12).await;
    (0..12).for_each(|index| sim::narrow(farm.host(index), kbit + 15 * index as u64, farm.disk.host()));
    sleep(ms(3000 + random() % 1000)).await;
    farm
}

/// Has half of the ports fail for a moment, which opens a survey. Its calls fill the links for far longer than it usually lasts.
async fn open_a_survey(farm: &Farm) {
    for (from, to) in (0..12).flat_map(|from| (0..6).map(move |to| (from, to))) {
        sim::cut(farm.host(from), farm.host(to));
    }
    sleep(ms(900)).await;
    sim::mend_all();
}

#[test]
fn a_survey_on_narrow_links_evicts_nobody() {
    for kbit in [500, 250] {
        simulate(4, async || {
            let farm = farm_on_narrow_links(kbit).await;
            open_a_survey(&farm).await;
            sleep(ms(50_000)).await;
            assert_eq!(farm.members().len(), 12);
        });
    }
}

/// The narrowest there are nearly three times as slow as the widest, and may go.
#[test]
fn on_still_narrower_ones_most_nodes_stay() {
    simulate(4, async || {
        let farm = farm_on_narrow_links(100).await;
        open_a_survey(&farm).await;
        sleep(ms(50_000)).await;
        assert!(farm.members().len() >= 9);
    });
}

#[test]
fn a_node_that_is_cut_off_goes_though_the_other_links_are_narrow() {
    simulate(4, async || {
        let farm = farm_on_narrow_links(250).await;
        for other in (1..12).map(|other| farm.host(other)) {
            sim::cut(farm.host(0), other);
            sim::cut(other, farm.host(0));
        }
        time_until_gone(&farm, &[0]).await;
        sleep(ms(20_000)).await;
        assert_eq!(farm.members().len(), 11);
    });
}
