//! A split ends, and costs no healthy node its place, though its judge, its members or its links change meanwhile.

use std::rc::Rc;

use allmend_cluster::{Config, Timing, wait_for_peers};
use allmend_env::{Task, random, sim, sleep};

use crate::early_fences::{split, start, time_until_gone};
use crate::farm::{Farm, ms, pick, simulate, until};

fn by_slot(farm: &Farm) -> Vec<usize> {
    let mut members = farm.members();
    members.sort_by_key(|index| farm.node(*index).me());
    members
}

fn mend(farm: &Farm, a: usize, b: usize) {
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

/// Has machine `index` wait as a successor does, and then mount.
fn succeed(farm: &Rc<Farm>, index: usize) -> Task<()> {
    let farm = farm.clone();
    farm.host(index).spawn(async move {
        wait_for_peers(&farm.connect().await, &farm.superblock, &Config::default()).await.unwrap();
        farm.mount(index);
    })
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
fn one_member_that_a_successor_cannot_call_does_not_keep_it_out_for_ever() {
    simulate(4, async || {
        let farm = start(4, 1).await;
        sim::cut(farm.host(4), farm.host(1));
        let successor = succeed(&farm, 4);
        assert!(until("it goes ahead", || successor.is_finished()).await < ms(12_000));
    });
}

#[test]
fn successors_that_outnumber_the_members_do_not_wait_for_those() {
    simulate(16, async || {
        let farm = start(5, 1).await;
        (0..5).for_each(|index| split(&farm, 5, &[index]));
        until("one is left", || farm.members().len() == 1).await;
        let lone = farm.members()[0];
        let rest = Vec::from_iter((0..5).filter(|index| *index != lone));
        let _successors = Vec::from_iter(rest.iter().map(|index| succeed(&farm, *index)));
        sleep(ms(3000)).await;
        rest.iter().for_each(|a| rest.iter().for_each(|b| mend(&farm, *a, *b)));
        until("the larger side goes on", || farm.members() == rest).await;
    });
}

#[test]
fn but_those_of_the_smaller_side_do() {
    simulate(4, async || {
        let (nodes, few) = pick(&[(2, &[0][..]), (5, &[0, 1])]);
        let farm = start(nodes, 1).await;
        split(&farm, nodes, few);
        until("the split has ended", || farm.members().len() == nodes - few.len()).await;
        let gone = (0..nodes).filter(|index| !farm.members().contains(index));
        let successors = Vec::from_iter(gone.map(|index| succeed(&farm, index)));
        sleep(ms(40_000)).await;
        assert!(!successors.iter().any(Task::is_finished));
    });
}
