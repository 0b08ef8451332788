//! Cuts between nodes that all still reach the disk.

use std::rc::Rc;

use allmend_cluster::{Channel, Standing};
use allmend_env::sim;
use allmend_env::{random, sleep};
use bytes::Bytes;

use crate::farm::{Farm, ms, pick, simulate, until};

/// A farm, busy or idle, with the wire from `a` to `b` cut wherever `is_cut(a, b)`.
async fn cut(nodes: usize, is_cut: impl Fn(usize, usize) -> bool) -> Rc<Farm> {
    let farm = Farm::start(nodes as u16 + 1, nodes).await;
    farm.chatter.set(pick(&[None, Some(ms(20))]));
    sleep(ms(500)).await;
    for (a, b) in
        (0..nodes).flat_map(|a| (0..nodes).map(move |b| (a, b))).filter(|(a, b)| a != b && is_cut(*a, *b))
    {
        sim::cut(farm.host(a), farm.host(b));
    }
    farm
}

/// Those who are left once the cluster has shrunk to `count`, and has stayed so for a while.
async fn survivors(farm: &Farm, count: usize) -> Vec<usize> {
    let took = until("the cluster has shrunk", || farm.members().len() <= count).await + farm.settle().await;
    println!("the partition ended after {took:?}");
    farm.chatter.set(Some(ms(20)));
    sleep(ms(8000)).await;
    farm.check_nothing_leaks().await;
    farm.members()
}

#[test]
fn the_largest_side_goes_on() {
    simulate(8, async || {
        let farm = cut(7, |a, b| (a < 3) != (b < 3)).await;
        assert_eq!(survivors(&farm, 4).await, [3, 4, 5, 6]);
    });
}

#[test]
fn the_largest_of_three_sides_goes_on_without_a_majority() {
    simulate(8, async || {
        let farm = cut(7, |a, b| a.min(4) / 2 != b.min(4) / 2).await;
        assert_eq!(survivors(&farm, 3).await, [4, 5, 6]);
    });
}

#[test]
fn a_narrow_majority_of_a_whole_farm_goes_on() {
    simulate(1, async || {
        let farm = cut(64, |a, b| (a < 31) != (b < 31)).await;
        assert_eq!(survivors(&farm, 33).await, (31..64).collect::<Vec<_>>());
    });
}

/// What the deaf side says still arrives, and with it the acknowledgements of messages from before the cut.
#[test]
fn acknowledgements_of_what_was_sent_before_a_one_way_cut_cost_the_winning_side_nobody() {
    simulate(24, async || {
        let (nodes, few) = pick(&[(64, 32), (64, 31), (9, 4)]);
        let farm = cut(nodes, |_, _| false).await;
        farm.chatter.set(None);
        let pairs = || (0..nodes).flat_map(|a| (0..nodes).map(move |b| (a, b))).filter(|(a, b)| a != b);
        let send = |(from, to): (usize, usize)| {
            farm.host(from).enter(|| farm.node(from).send(farm.node(to).me(), Channel::Grown, Bytes::new()));
        };
        pairs().for_each(send);
        sleep(ms(6000)).await;
        let (few_are_deaf, percent) = (pick(&[true, false]), pick(&[3, 10, 50, 100]));
        let is_cut = |(a, b): &(usize, usize)| (*a < few) != few_are_deaf && (*b < few) == few_are_deaf;
        pairs().filter(|pair| is_cut(pair) && random() % 100 < percent).for_each(send);
        sleep(ms(20)).await;
        pairs().filter(is_cut).for_each(|(a, b)| sim::cut(farm.host(a), farm.host(b)));

        let left = survivors(&farm, nodes - few).await;
        let is_even = nodes == 2 * few;
        assert!(
            left.iter().copied().eq(few..nodes) || is_even && left.iter().copied().eq(0..few),
            "{left:?}"
        );
    });
}

#[test]
fn of_two_equal_sides_one_goes_on() {
    for nodes in [2, 6] {
        simulate(6, async || {
            let farm = cut(nodes, |a, b| a % 2 != b % 2).await;
            let left = survivors(&farm, nodes / 2).await;
            assert!(left.len() == nodes / 2 && left.iter().all(|index| index % 2 == left[0] % 2));
        });
    }
}

#[test]
fn one_node_that_is_deaf_mute_or_both_never_fences_the_farm() {
    simulate(18, async || {
        let (is_deaf, is_mute) = pick(&[(true, false), (false, true), (true, true)]);
        let farm = cut(5, |a, b| (is_mute && a == 0) || (is_deaf && b == 0)).await;
        assert_eq!(survivors(&farm, 4).await, [1, 2, 3, 4]);
    });
}

#[test]
fn a_cut_between_two_nodes_costs_one_of_them() {
    simulate(8, async || {
        let farm = cut(6, |a, b| (a, b) == (1, 4)).await;
        farm.chatter.set(Some(ms(20)));
        let left = survivors(&farm, 5).await;
        assert!(left == [0, 1, 2, 3, 5] || left == [0, 2, 3, 4, 5]);
    });
}

#[test]
fn one_message_that_asks_for_no_answer_is_enough_to_find_a_cut_in_either_direction() {
    simulate(16, async || {
        let farm = cut(12, |_, _| false).await;
        farm.chatter.set(None);
        let (from, to) = (0, 1 + random() as usize % 11);
        let (sender, receiver) = (farm.node(from), farm.node(to).me());
        let send = || farm.host(from).enter(|| sender.send(receiver, Channel::Grown, Bytes::new()));
        send();
        sleep(ms(pick(&[1000, 8000]))).await;
        let (view, (a, b)) = (sender.view().number, pick(&[(from, to), (to, from)]));
        sim::cut(farm.host(a), farm.host(b));
        send();
        let took = until("a survey is open", || sender.view().number > view).await;
        assert!(took < ms(1200), "the cut was found after {took:?}");
        assert_eq!(survivors(&farm, 11).await.len(), 11);
    });
}

#[test]
fn a_partition_that_heals_soon_fences_nobody() {
    simulate(8, async || {
        let farm = cut(5, |a, b| (a < 2) != (b < 2)).await;
        sleep(ms(1800)).await;
        sim::mend_all();
        assert_eq!(survivors(&farm, 5).await.len(), 5);
    });
}

#[test]
fn a_partition_ends_even_if_a_node_dies_during_the_survey() {
    simulate(14, async || {
        let farm = cut(7, |a, b| (a < 2) != (b < 2)).await;
        sleep(ms(1500)).await;
        let victim = pick(&[2, 3, 4, 5, 6]);
        farm.host(victim).power_off();
        assert_eq!(survivors(&farm, 4).await, (2..7).filter(|index| *index != victim).collect::<Vec<_>>());
    });
}

#[test]
fn the_smaller_side_goes_on_if_the_larger_dies_before_the_verdict() {
    simulate(8, async || {
        let farm = cut(5, |a, b| (a < 2) != (b < 2)).await;
        let is_suspect =
            |index| farm.node(0).view().standing(farm.node(index).me()) == Some(Standing::Suspect);
        until("the smaller side has stepped back", || is_suspect(0) && is_suspect(1)).await;
        (2..5).for_each(|index| farm.host(index).power_off());
        assert_eq!(survivors(&farm, 2).await, [0, 1]);
    });
}

#[test]
fn a_cut_that_widens_during_a_survey_costs_the_largest_side_nobody() {
    for widens_after in [2000, 1500, 1000] {
        simulate(8, async || {
            let farm = cut(7, |a, b| (a.min(b), a.max(b)) == (0, 3)).await;
            farm.chatter.set(Some(ms(20)));
            sleep(ms(widens_after)).await;
            for (a, b) in (0..3).flat_map(|a| (3..7).flat_map(move |b| [(a, b), (b, a)])) {
                sim::cut(farm.host(a), farm.host(b));
            }
            assert_eq!(survivors(&farm, 4).await, [3, 4, 5, 6], "the largest side lost a node");
        });
    }
}

#[test]
fn a_node_whose_large_packets_are_lost_goes_alone_whichever_way_they_are_lost() {
    simulate(48, async || {
        let farm = cut(6, |_, _| false).await;
        let (faulty, ways) = (random() as usize % 6, pick(&[[true, false], [false, true], [true, true]]));
        let healthy: Vec<_> = (0..6).filter(|index| *index != faulty).collect();
        for other in &healthy {
            for ((from, to), _) in
                [(faulty, *other), (*other, faulty)].into_iter().zip(ways).filter(|it| it.1)
            {
                sim::drop_large_packets(farm.host(from), farm.host(to), pick(&[1500, 8000]));
            }
        }
        let other = pick(&healthy);
        let (from, to) = if ways[0] { (faulty, other) } else { (other, faulty) };
        let large = Bytes::from(vec![0; 100_000]);
        farm.host(from).enter(|| farm.node(from).send(farm.node(to).me(), Channel::Grown, large));
        assert_eq!(survivors(&farm, 5).await, healthy);
    });
}
