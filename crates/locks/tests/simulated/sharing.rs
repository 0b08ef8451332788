//! How locks move between healthy nodes, and what that costs in messages.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env::{sleep, timeout, yield_now};
use allmend_locks::Key;
use allmend_locks::Mode::{Exclusive, Shared};
use futures::FutureExt;
use futures::future::join_all;

use crate::farm::{Farm, Node, key, messages, ms, story, until};

fn born(node: &Node, serial: u32) -> Key {
    Key { space: 1, id: 7, serial, born: Some(node.id) }
}

fn sent(nodes: &[Rc<Node>], kind: &str) -> u64 {
    nodes.iter().map(|node| node.sent(kind)).sum()
}

/// Lets the audits that follow a takeover pass.
async fn calm() {
    sleep(ms(3000)).await;
}

#[test]
fn a_cached_lock_and_an_idle_cluster_send_nothing() {
    story(4, async |_, nodes| {
        nodes[0].touch(key(1), Exclusive).await;
        calm().await;
        let before = messages(nodes);
        let at_once = nodes[0].run(async |node| node.locks.lock(key(1), Shared).now_or_never().is_some());
        assert!(at_once.await);
        calm().await;
        assert_eq!(messages(nodes), before);
    });
}

#[test]
fn a_born_key_that_nobody_asks_for_lives_and_dies_without_a_message() {
    story(4, async |_, nodes| {
        calm().await;
        let (before, file) = (messages(nodes), born(&nodes[0], 1));
        let pin = nodes[0].run(async move |node| node.enter(node.locks.create(file)).guard.pin()).await;
        nodes[0].locks.forget(file);
        until(|| nodes[0].locks.holds(file).is_none()).await;
        drop(pin);
        calm().await;
        assert_eq!((messages(nodes), nodes[0].locks.stats().entries), (before, 0));
    });
}

#[test]
fn a_writer_asked_back_by_a_reader_keeps_reading_and_sends_its_value_along() {
    story(4, async |_, nodes| {
        let file = born(&nodes[0], 1);
        nodes[0].run(async move |node| drop(node.enter(node.locks.create(file)))).await;
        for reader in &nodes[1..] {
            reader.touch(file, Shared).await;
            assert_eq!(reader.locks.stats().values, 1);
        }
        assert_eq!(*nodes[0].calls.borrow(), [(file, Some(Shared))]);
    });
}

#[test]
fn a_writer_that_downgrades_unasked_leaves_its_value_with_the_keeper() {
    story(4, async |farm, nodes| {
        farm.downgrades.set(true);
        nodes[0].touch(key(1), Exclusive).await;
        calm().await;
        nodes[1].touch(key(1), Shared).await;
        assert_eq!((sent(nodes, "recall"), nodes[1].locks.stats().values), (0, 1));
    });
}

#[test]
fn a_value_that_nobody_has_left_is_got_from_the_second_reader_and_a_lone_one_sends_nothing() {
    story(6, async |_, nodes| {
        calm().await;
        for (place, reader) in nodes.iter().enumerate() {
            reader.touch(key(1), Shared).await;
            sleep(ms(200)).await;
            assert_eq!(
                (reader.sent("release"), reader.locks.stats().values),
                ((place == 1).into(), (place > 1).into())
            );
        }
    });
}

#[test]
fn a_creator_is_recalled_once_for_the_idle_keys_that_it_made_in_a_row() {
    story(4, async |farm, nodes| {
        farm.downgrades.set(true);
        let file = |serial| born(&nodes[0], serial);
        for key in (0..100).map(file) {
            nodes[0].run(async move |node| drop(node.enter(node.locks.create(key)))).await;
        }
        calm().await;
        for serial in 0..100 {
            nodes[1].touch(file(serial), Shared).await;
            sleep(ms(200)).await;
        }
        assert_eq!((sent(nodes, "recall"), nodes[1].locks.stats().values), (1, 100));
        nodes[2].touch(file(50), Exclusive).await;
        assert_eq!([0, 1].map(|it| nodes[it].locks.holds(file(50))), [None; 2]);
    });
}

#[test]
fn readers_recall_a_creator_only_for_what_it_may_still_have_and_writers_for_everything() {
    story(3, async |farm, nodes| {
        farm.cached_max.set(64);
        let creator = farm.mount(Farm::host(3)).await.unwrap();
        let all = [nodes, std::slice::from_ref(&creator)].concat();
        farm.settle(&all).await;
        let file = |serial| born(&creator, serial);
        for key in (0..400).map(file) {
            creator.run(async move |node| drop(node.enter(node.locks.create(key)))).await;
            if key == file(300) {
                nodes[0].touch(key, Shared).await;
                nodes[0].locks.forget(key);
            } else if key > file(300) {
                creator.touch(file(300), Shared).await;
            }
        }
        calm().await;
        let before = sent(&all, "recall");
        for serial in 0..=300 {
            nodes[1].touch(file(serial), Shared).await;
        }
        assert!(sent(&all, "recall") - before <= all.len() as u64);
        nodes[1].touch(file(399), Shared).await;
        assert_eq!((nodes[1].locks.stats().values > 0, creator.locks.holds(file(399))), (true, Some(Shared)));

        assert_eq!(creator.locks.holds(file(300)), Some(Shared));
        nodes[1].touch(file(300), Exclusive).await;
        assert_eq!(creator.locks.holds(file(300)), None);

        (0..400).for_each(|serial| nodes[1].locks.forget(file(serial)));
        (301..400).for_each(|serial| creator.locks.forget(file(serial)));
        calm().await;
        assert_eq!(all.iter().map(|node| node.locks.stats().kept).sum::<usize>(), 0);
    });
}

#[test]
fn readers_that_all_try_a_new_key_at_once_all_get_it_for_one_recall() {
    story(8, async |_, nodes| {
        let file = born(&nodes[0], 1);
        nodes[0].run(async move |node| drop(node.enter(node.locks.create(file)))).await;
        assert_eq!(join_all(nodes[1..].iter().map(|node| node.can_try(file, Shared))).await, [true; 7]);
        assert_eq!(sent(nodes, "recall"), 1);
    });
}

#[test]
fn an_upgrade_without_a_rival_downconverts_nothing() {
    story(3, async |_, nodes| {
        join_all(nodes.iter().map(|node| node.touch(key(1), Shared))).await;
        nodes[0].touch(key(1), Exclusive).await;
        assert!(nodes[0].calls.borrow().is_empty());
        assert_eq!(nodes[1].locks.holds(key(1)), None);
    });
}

#[test]
fn writers_are_served_in_order_and_readers_together() {
    story(7, async |_, nodes| {
        calm().await;
        let first = nodes[0].lock(key(1), Exclusive).await;
        let (served, mut turns) = (Rc::new(RefCell::new(Vec::new())), Vec::new());
        for (index, mode) in (1..).zip([Exclusive, Shared, Exclusive, Shared, Exclusive, Shared]) {
            let served = served.clone();
            turns.push(nodes[index].run(async move |node| {
                let _held = node.enter(node.locks.lock(key(1), mode).await.unwrap());
                served.borrow_mut().push((mode == Exclusive).then_some(index));
            }));
            sleep(ms(5)).await;
        }
        let copies_before = sent(nodes, "copy_grant");
        drop(first);
        join_all(turns).await;
        assert_eq!(*served.borrow(), [Some(1), None, None, None, Some(3), Some(5)]);
        assert_eq!(sent(nodes, "copy_grant") - copies_before, 4 * 2, "four rounds, past two more keepers");
        assert_eq!(sent(nodes, "recall"), 2, "only the first two writers were asked separately");
    });
}

#[test]
fn a_node_that_never_lets_go_of_its_own_accord_starves_nobody() {
    story(3, async |_, nodes| {
        for _ in 0..3 {
            nodes[0].run::<()>(async |node| {
                loop {
                    let _held = node.enter(node.locks.lock(key(1), Shared).await.unwrap());
                    sleep(ms(7)).await;
                }
            });
            sleep(ms(2)).await;
        }
        nodes[1].touch(key(1), Exclusive).await;
        nodes[0].touch(key(1), Exclusive).await;
    });
}

#[test]
fn try_lock_takes_from_the_idle_and_leaves_the_busy_alone() {
    story(3, async |_, nodes| {
        let busy = nodes[0].lock(key(1), Exclusive).await;
        assert!(!nodes[1].can_try(key(1), Shared).await);
        assert!(!nodes[0].can_try(key(1), Shared).await);
        drop(busy);
        sleep(ms(100)).await;
        assert!(nodes[0].calls.borrow().is_empty());
        assert!(nodes[1].can_try(key(1), Exclusive).await);
    });
}

#[test]
fn a_cancelled_wait_holds_nobody_up() {
    story(3, async |_, nodes| {
        let held = nodes[0].lock(key(1), Exclusive).await;
        let impatient =
            nodes[1].run(async |node| timeout(ms(10), node.locks.lock(key(1), Exclusive)).await.is_err());
        assert!(impatient.await);
        drop(held);
        nodes[2].touch(key(1), Exclusive).await;
    });
}

#[test]
fn a_pin_outlives_its_lock() {
    story(4, async |_, nodes| {
        let is_pinned = |node: &Rc<Node>| {
            node.run(async |node| {
                let held = node.enter(node.locks.lock(key(1), Exclusive).await.unwrap());
                node.locks.pinned_elsewhere(&held.guard).await.unwrap()
            })
        };
        let pin = nodes[0].lock(key(1), Shared).await.guard.pin();
        assert!(is_pinned(&nodes[1]).await);
        drop(pin);
        while is_pinned(&nodes[1]).await {
            yield_now().await;
        }
        assert!(!is_pinned(&nodes[2]).await);
        assert_eq!(nodes[2].sent("pins"), 0, "the grant had said so");
    });
}

#[test]
fn a_sticky_lock_names_its_holder_until_it_is_really_wanted() {
    story(5, async |_, nodes| {
        let ask = |node: &Rc<Node>| {
            node.run(async |node| {
                let taken = node.locks.lock_or_holder(key(1), Exclusive).await.unwrap();
                taken.map(|guard| node.enter(guard).guard.set_sticky(true)).err().unwrap_or(node.id)
            })
        };
        let first = nodes[0].lock(key(1), Exclusive).await;
        let queued = join_all(nodes[1..].iter().map(ask));
        sleep(ms(10)).await;
        drop(first);
        let holders = queued.await;
        assert!(holders.iter().all(|holder| *holder == holders[0]), "{holders:?}");
        assert_eq!(ask(&nodes[0]).await, holders[0]);

        nodes[0].touch(key(1), Exclusive).await;
        assert_eq!(ask(&nodes[1]).await, nodes[1].id, "the mark did not move with the lock");
        assert_eq!(ask(&nodes[2]).await, nodes[1].id);
        nodes[1].lock(key(1), Shared).await.guard.set_sticky(false);
        sleep(ms(10)).await;
        assert_eq!(ask(&nodes[2]).await, nodes[2].id);
    });
}

#[test]
fn a_walk_stays_within_bounds_and_spares_what_is_in_use() {
    story(3, async |farm, nodes| {
        farm.cached_max.set(64);
        let walker = farm.mount(Farm::host(3)).await.unwrap();
        for id in 1..2000 {
            walker.touch(key(0), Shared).await;
            walker.touch(key(id), Shared).await;
        }
        sleep(ms(200)).await;
        let kept: usize = nodes.iter().chain([&walker]).map(|node| node.locks.stats().kept).sum();
        assert!(walker.locks.stats().entries <= 64 && kept <= 3 * 64, "{kept}");
        assert!(walker.calls.borrow().iter().all(|(given_up, _)| *given_up != key(0)));
    });
}

#[test]
fn locks_that_were_fetched_ahead_outlast_those_that_a_walk_has_left_behind() {
    story(3, async |farm, _| {
        farm.cached_max.set(64);
        let walker = farm.mount(Farm::host(3)).await.unwrap();
        for id in 0..400 {
            assert!(walker.can_try(key(id), Shared).await);
            walker.touch(key(id.saturating_sub(16)), Shared).await;
        }
        assert_eq!(walker.locks.stats().grants, 400);
    });
}

#[test]
fn a_long_wait_names_its_cause() {
    story(3, async |_, nodes| {
        let held = nodes[0].lock(key(1), Exclusive).await;
        let waiting = nodes[1].lock(key(1), Shared);
        sleep(ms(1000)).await;
        let waits = nodes[1].host.enter(|| nodes[1].locks.waits());
        assert_eq!(
            Vec::from_iter(waits.iter().map(|wait| (wait.key, wait.on))),
            [(key(1), Some(nodes[0].id))]
        );
        drop(held);
        waiting.await;
        assert_eq!(nodes[0].locks.take_hottest()[0].key, key(1));
    });
}
