//! A successor joins only once the members answer or have stopped beating, and no member keeps a larger side out.

use std::rc::Rc;

use allmend_cluster::{Config, wait_for_peers};
use allmend_env::{Task, random, sim, sleep};

use crate::early_fences::{split, start, time_until_gone};
use crate::farm::{Farm, ms, pick, simulate, until};
use crate::surveys::mend;

/// Has machine `index` wait as a successor does, and then mount.
fn succeed(farm: &Rc<Farm>, index: usize) -> Task<()> {
    let farm = farm.clone();
    farm.host(index).spawn(async move {
        wait_for_peers(&farm.connect().await, &farm.superblock, &Config::default()).await.unwrap();
        farm.mount(index);
    })
}

/// Fails the whole network of five. Gives the one that stays, and the others with their successors.
async fn scatter() -> (Rc<Farm>, usize, Vec<usize>, Vec<Task<()>>) {
    let farm = start(5, 1).await;
    (0..5).for_each(|index| split(&farm, 5, &[index]));
    until("one is left", || farm.members().len() == 1).await;
    let lone = farm.members()[0];
    let rest = Vec::from_iter((0..5).filter(|index| *index != lone));
    let successors = Vec::from_iter(rest.iter().map(|index| succeed(&farm, *index)));
    (farm, lone, rest, successors)
}

#[test]
fn a_member_whose_port_is_closed_calls_the_successor() {
    simulate(12, async || {
        let nodes = pick(&[1, 4]);
        let farm = start(nodes, pick(&[1, 2])).await;
        sim::close_ports(farm.host(random() as usize % nodes));
        let successor = succeed(&farm, nodes);
        assert!(until("it goes ahead", || successor.is_finished()).await < ms(12_000));
        farm.latest(nodes).joined().await.unwrap();
        farm.check_nothing_leaks().await;
        assert_eq!(farm.members().len(), nodes + 1);
    });
}

#[test]
fn a_successor_stays_out_for_as_long_as_one_of_its_links_is_cut() {
    simulate(8, async || {
        let farm = start(4, 1).await;
        sim::cut(farm.host(4), farm.host(random() as usize % 4));
        let successor = succeed(&farm, 4);
        sleep(ms(60_000)).await;
        assert!(!successor.is_finished());
        assert_eq!(farm.members().len(), 4);
        sim::mend_all();
        assert!(until("it goes ahead", || successor.is_finished()).await < ms(1000));
    });
}

#[test]
fn or_the_whole_network_is_down_and_its_return_link_by_link_costs_nobody() {
    simulate(8, async || {
        let (farm, lone, rest, successors) = scatter().await;
        let survivor = farm.node(lone);
        sleep(ms(60_000)).await;
        assert!(!successors.iter().any(Task::is_finished));
        rest.iter().for_each(|a| rest.iter().for_each(|b| mend(&farm, *a, *b)));
        sleep(ms(1900)).await;
        sim::mend_all();
        until("all are back", || farm.members().len() == 5).await;
        assert_eq!(survivor.why_stopped(), None);
    });
}

#[test]
fn a_member_that_is_slow_or_waits_for_the_disk_does_not_pass_for_dead() {
    simulate(16, async || {
        let farm = start(1, 1).await;
        split(&farm, 2, &[1]);
        sim::set_link_delay(farm.host(0), farm.disk.host(), ms(pick(&[0, 700])));
        sleep(ms(3000)).await;
        let successor = succeed(&farm, 1);
        sleep(ms(1000 + random() % 400)).await;
        farm.disk.stall(ms(10_000));
        sleep(ms(20_000)).await;
        assert!(!successor.is_finished());
    });
}

#[test]
fn successors_that_outnumber_the_members_do_not_wait_for_those() {
    simulate(16, async || {
        let (farm, _, rest, _successors) = scatter().await;
        sleep(ms(3000)).await;
        rest.iter().for_each(|a| rest.iter().for_each(|b| mend(&farm, *a, *b)));
        until("the larger side goes on", || farm.members() == rest).await;
        farm.check_nothing_leaks().await;
    });
}

#[test]
fn but_those_of_the_smaller_side_do() {
    simulate(8, async || {
        let (nodes, few) = pick(&[(2, &[0][..]), (4, &[0, 1]), (5, &[0, 1])]);
        let farm = start(nodes, 1).await;
        split(&farm, nodes, few);
        until("the split has ended", || farm.members().len() == nodes - few.len()).await;
        let gone = (0..nodes).filter(|index| !farm.members().contains(index));
        let successors = Vec::from_iter(gone.map(|index| succeed(&farm, index)));
        sleep(ms(40_000)).await;
        assert!(!successors.iter().any(Task::is_finished));
    });
}

#[test]
fn a_successor_that_dies_while_it_waits_leaves_no_key() {
    simulate(4, async || {
        let farm = start(3, 1).await;
        split(&farm, 3, &[2]);
        time_until_gone(&farm, &[2]).await;
        let _successor = succeed(&farm, 2);
        sleep(ms(5000)).await;
        farm.host(2).kill();
        farm.check_nothing_leaks().await;
    });
}
