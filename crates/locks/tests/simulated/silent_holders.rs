//! Void locks, idle downgrades, and the watermark of new keys.

use std::rc::Rc;

use allmend_env::{sim, sleep, timeout};
use allmend_locks::Key;
use allmend_locks::Mode::{Exclusive, Shared};

use crate::farm::{Farm, Node, key, messages, ms, story, until};

fn born(node: &Node, serial: u32) -> Key {
    Key { space: 1, id: 0, serial, born: Some(node.id) }
}

async fn create(node: &Rc<Node>, key: Key) {
    node.run(async move |node| drop(node.enter(node.locks.create(key)))).await;
}

#[test]
fn a_void_lock_counts_as_a_pin_and_is_downconverted_before_it_is_used_again() {
    story(4, async |_, nodes| {
        nodes[0].touch(key(1), Shared).await;
        nodes[0].host.pause();
        let writer = timeout(ms(900), nodes[1].lock(key(1), Exclusive)).await.unwrap();
        assert!(writer.guard.has_void_readers());
        let is_pinned = nodes[1].run(async move |node| node.locks.pinned_elsewhere(&writer.guard).await);
        assert!(is_pinned.await.unwrap());

        let outlasted = nodes[1].run(async |node| node.locks.outlast_void_readers(key(1)).await.unwrap());
        sleep(ms(1000)).await;
        assert!(!outlasted.is_finished());
        nodes[0].host.resume();
        outlasted.await;
        assert_eq!(*nodes[0].calls.borrow(), [(key(1), None)]);
        assert!(!nodes[1].lock(key(1), Exclusive).await.guard.has_void_readers());
        nodes[0].touch(key(1), Shared).await;
    });
}

#[test]
fn a_guard_that_is_out_becomes_void_but_an_exclusive_one_stands() {
    story(4, async |_, nodes| {
        let (reader, writer) = (nodes[0].lock(key(1), Shared).await, nodes[0].lock(key(2), Exclusive).await);
        nodes[0].host.pause();
        let withheld = nodes[1].lock(key(2), Shared);
        nodes[1].touch(key(1), Exclusive).await;
        nodes[0].host.resume();
        nodes[0].run(async |node| node.cluster.lease().await.unwrap()).await;
        assert!(reader.guard.is_void() && !writer.guard.is_void() && !withheld.is_finished());
        nodes[0].host.enter(|| drop((reader, writer)));
        withheld.await;
    });
}

#[test]
fn new_keys_that_lie_idle_are_downgraded_without_a_message_and_then_end_with_the_lease() {
    story(4, async |farm, nodes| {
        farm.downgrades.set(true);
        sleep(ms(2000)).await;
        let before = messages(nodes);
        for serial in 0..300 {
            create(&nodes[0], born(&nodes[0], serial)).await;
        }
        sleep(ms(3000)).await;
        assert_eq!((messages(nodes), nodes[0].locks.holds(born(&nodes[0], 7))), (before, Some(Shared)));

        create(&nodes[0], born(&nodes[0], 300)).await;
        sleep(ms(200)).await;
        nodes[0].host.pause();
        let withheld = nodes[1].lock(born(&nodes[0], 300), Shared);
        timeout(ms(500), nodes[1].touch(born(&nodes[0], 299), Shared)).await.unwrap();
        timeout(ms(600), nodes[1].touch(born(&nodes[0], 7), Exclusive)).await.unwrap();
        assert!(!withheld.is_finished());
        nodes[0].host.resume();
        withheld.await;
    });
}

#[test]
fn the_watermark_passes_a_key_that_stays_in_use_but_not_one_that_is_yet_to_be_created() {
    story(4, async |farm, nodes| {
        farm.downgrades.set(true);
        let [busy, idle, late, later] = [0, 1, 2, 3].map(|serial| born(&nodes[0], serial));
        let expected = nodes[0].host.enter(|| nodes[0].locks.expect_birth(late));
        for key in [busy, idle, later] {
            create(&nodes[0], key).await;
        }
        for _ in 0..30 {
            nodes[0].touch(busy, Exclusive).await;
            sleep(ms(100)).await;
        }
        create(&nodes[0], late).await;
        nodes[0].host.enter(|| drop(expected));
        nodes[0].host.pause();
        let withheld = [busy, late].map(|key| nodes[1].lock(key, Shared));
        timeout(ms(900), nodes[1].touch(idle, Exclusive)).await.unwrap();
        sleep(ms(1000)).await;
        assert!(withheld.iter().all(|wait| !wait.is_finished()));
        nodes[0].host.resume();
        until(|| withheld.iter().all(|wait| wait.is_finished())).await;
    });
}

async fn keep_reading(node: Rc<Node>) {
    while let Ok(guard) = node.locks.lock(key(1), Shared).await {
        drop(node.enter(guard));
        sleep(ms(20)).await;
    }
}

#[test]
fn a_writer_gets_its_turn_though_some_reader_is_always_dead() {
    story(16, async |farm, nodes| {
        nodes.iter().for_each(|node| drop(node.run(keep_reading)));
        sleep(ms(100)).await;
        let replace_for_ever = async {
            for host in nodes[1..].iter().map(|node| node.host).cycle() {
                host.kill();
                let mount = farm.mount(host);
                host.spawn(async move { keep_reading(mount.await.unwrap()).await });
                sleep(ms(230)).await;
            }
        };
        let write = async {
            sleep(ms(300)).await;
            timeout(ms(5000), nodes[0].lock(key(1), Exclusive)).await
        };
        tokio::select! {
            biased;
            () = replace_for_ever => {}
            writer = write => assert!(writer.is_ok(), "it has starved"),
        }
    });
}

#[test]
fn a_dead_reader_leaves_no_row_of_a_creator_that_had_let_go() {
    story(8, async |farm, nodes| {
        farm.downgrades.set(true);
        farm.cached_max.set(16);
        let creator = farm.mount(Farm::host(8)).await.unwrap();
        for serial in 0..1100 {
            create(&creator, born(&creator, serial)).await;
        }
        sleep(ms(4000)).await;
        for serial in 0..1000 {
            nodes[0].touch(born(&creator, serial), Shared).await;
        }
        assert!(allmend_env::sim::reached_counts()["a creator that had let go was listed unasked"] > 500);
        nodes[0].host.kill();
        sleep(ms(5000)).await;
        assert_eq!(nodes[1..].iter().map(|node| node.locks.stats().kept).sum::<usize>(), 0);
    });
}

#[test]
fn a_creator_is_recalled_though_some_keepers_remember_a_dead_reader_and_others_do_not() {
    story(5, async |farm, nodes| {
        farm.downgrades.set(true);
        farm.rejoins.set(true);
        let [creator, reader, writer, ..] = nodes else { unreachable!() };
        let doomed = farm.mount(Farm::host(5)).await.unwrap();
        let keys = Vec::from_iter((0..60).map(|run| born(creator, run * 128)));
        for key in keys.clone() {
            create(creator, key).await;
            doomed.touch(key, Shared).await;
            reader.touch(key, Shared).await;
        }
        doomed.host.kill();
        farm.settle(nodes).await;
        until(|| creator.cluster.view().retained.is_empty() && creator.cluster.view().lingering.is_empty())
            .await;

        // It has not seen that death, so its copies have no row of the dead.
        let newcomer = farm.mount(Farm::host(6)).await.unwrap();
        farm.settle(&[nodes, std::slice::from_ref(&newcomer)].concat()).await;
        keys.iter().for_each(|key| reader.locks.forget(*key));
        sleep(ms(2000)).await;
        newcomer.run(async |node| node.leave().await).await;
        farm.settle(nodes).await;

        for key in keys {
            writer.touch(key, Exclusive).await;
            assert_eq!(creator.locks.holds(key), None);
        }
    });
}

/// It beats often enough for every other rule.
#[test]
fn a_starved_holder_that_cannot_hand_over_gives_way() {
    story(4, async |_, nodes| {
        let (holder, host) = (&nodes[1], nodes[1].host);
        holder.touch(key(1), Exclusive).await;
        sim::on_failpoint(move |at, step| {
            (at == host && step == "locks.handoff.before_surrender").then_some(sim::Fault::Delay(ms(60_000)))
        });
        allmend_env::spawn(async move {
            loop {
                host.pause();
                sleep(ms(400)).await;
                host.resume();
                sleep(ms(200)).await;
            }
        });
        let began = sim::elapsed();
        nodes[0].touch(key(1), Exclusive).await;
        assert!(sim::elapsed() - began < ms(17_000), "it took {:?}", sim::elapsed() - began);
        assert_eq!(holder.cluster.why_stopped(), Some(allmend_cluster::Stopped::Starved));
    });
}
