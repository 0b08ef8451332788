//! Messages between members. Every simulated node also checks their order all the time.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use allmend_cluster::{Channel, Gone};
use allmend_env::{net, random, sim, sleep};
use allmend_format::Protocols;
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::farm::{Farm, ms, pick, simulate, until};

const CHANNEL: Channel = Channel::Grown;

#[test]
fn messages_of_any_size_survive_broken_connections_and_a_late_listener() {
    let reached = simulate(12, async || {
        let farm = Farm::start(4, 2).await;
        let (from, receiver) = (farm.node(0), pick(&[0, 1, 1, 1]));
        let (to, arrived) = (farm.node(receiver), Rc::new(RefCell::new(Vec::new())));
        let sent: Vec<Bytes> =
            (0..200).map(|count| vec![count; pick(&[0, 30, 5000, 300_000])].into()).collect();
        for (count, payload) in sent.iter().enumerate() {
            farm.host(0).enter(|| from.send(to.me(), CHANNEL, payload.clone()));
            if count == 50 {
                let arrived = arrived.clone();
                to.on_message(CHANNEL, move |_, payload| arrived.borrow_mut().push(payload));
            }
            sleep(ms(random() % 3)).await;
            if random().is_multiple_of(10) {
                sim::break_connections(farm.host(0), farm.host(1));
            }
        }
        until("all have arrived", || arrived.borrow().len() >= sent.len()).await;
        assert!(*arrived.borrow() == sent);
    });
    assert!(reached.contains_key("a message arrived twice"));
}

#[test]
fn a_burst_of_messages_shares_one_write() {
    simulate(2, async || {
        let farm = Farm::start(4, 2).await;
        farm.chatter.set(None);
        sleep(ms(500)).await;
        let (from, to) = (farm.node(0), farm.node(1));
        let (writes, received) = (from.stats().socket_writes, to.stats().messages_received);
        farm.host(0)
            .enter(|| (0..100).for_each(|_| from.send(to.me(), CHANNEL, Bytes::from_static(b"hello"))));
        until("all have arrived", || to.stats().messages_received == received + 100).await;
        assert!(from.stats().socket_writes - writes <= 2, "one, and perhaps a sign of life");
    });
}

#[test]
fn a_message_that_has_arrived_is_not_soon_followed_by_a_probe() {
    simulate(2, async || {
        let farm = Farm::start(20, 20).await;
        farm.chatter.set(None);
        let from = farm.node(0);
        let tell_all = || (1..20).for_each(|index| from.send(farm.node(index).me(), CHANNEL, Bytes::new()));
        let writes_in_3_s = async |is_telling: bool| {
            sleep(ms(8000)).await;
            let before = from.stats().socket_writes;
            if is_telling {
                farm.host(0).enter(tell_all);
            }
            sleep(ms(3000)).await;
            from.stats().socket_writes - before
        };
        farm.host(0).enter(tell_all);
        let (idle, telling) = (writes_in_3_s(false).await, writes_in_3_s(true).await);
        assert!(telling <= idle + 19 + 4, "{telling} writes, and {idle} when idle");
    });
}

#[test]
fn a_call_to_a_dead_node_fails_only_once_it_has_expired() {
    simulate(4, async || {
        let farm = Farm::start(4, 3).await;
        let (caller, dead) = (farm.node(0), farm.node(1).me());
        farm.host(1).pause();
        let call = async move {
            assert_eq!(caller.call(dead, CHANNEL, Bytes::new()).await, Err(Gone));
            assert_eq!(caller.call(dead, CHANNEL, Bytes::new()).await, Err(Gone));
        };
        farm.host(0).spawn(call).await;
        assert!(farm.control(dead.slot).tenant_if(dead).is_none_or(|tenant| tenant.fenced));
    });
}

#[test]
fn a_caller_of_another_version_is_told_ours_and_nothing_more() {
    simulate(4, async || {
        let farm = Farm::start(4, 1).await;
        let address = farm.control(farm.node(0).me().slot).tenant.unwrap().address;
        let (mut stream, mut answer) = (net::connect(address, None).await.unwrap(), Vec::new());
        stream.write_all(&[&b"AllmendP\xff\xff\xff\xff"[..], &[0; 22]].concat()).await.unwrap();
        stream.read_to_end(&mut answer).await.unwrap();
        assert!(answer.starts_with(b"AllmendP") && answer.len() == 34, "{answer:?}");
    });
}

#[test]
fn a_stranger_is_dropped_and_changes_nothing() {
    simulate(4, async || {
        let farm = Farm::start(4, 2).await;
        let (node, impersonated) = (farm.node(0), farm.node(1).me());
        let view = node.view().number;
        let greeting = |version: u16| {
            let (slot, generation) =
                (impersonated.slot.0.to_le_bytes(), impersonated.generation.to_le_bytes());
            [&b"AllmendP"[..], &version.to_le_bytes().repeat(2), &slot, &generation, &[7; 200]].concat()
        };
        for attempt in [b"GET / HTTP/1.1\r\n".repeat(9), greeting(1), greeting(Protocols::SPOKEN.newest)] {
            let address = farm.control(node.me().slot).tenant.unwrap().address;
            let mut stream = net::connect(address, None).await.unwrap();
            let _ = stream.write_all(&attempt).await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
        sleep(ms(1000)).await;
        assert_eq!((node.stats().strangers, node.view().number), (3, view));
    });
}

#[test]
fn silent_callers_are_turned_out_oldest_first_and_leave_room_for_a_whole_cluster() {
    simulate(1, async || {
        let farm = Farm::start(4, 1).await;
        let address = farm.control(farm.node(0).me().slot).tenant.unwrap().address;
        let nodes = usize::from(allmend_format::SLOTS_MAX);
        let waiting = Rc::new([Cell::new(0), Cell::new(0)]);
        for (wave, callers) in [2 * nodes, nodes].into_iter().enumerate() {
            for _ in 0..callers {
                let waiting = waiting.clone();
                allmend_env::spawn(async move {
                    let mut stream = net::connect(address, None).await.unwrap();
                    waiting[wave].update(|count| count + 1);
                    let _ = stream.read_to_end(&mut Vec::new()).await;
                    waiting[wave].update(|count| count - 1);
                });
            }
            sleep(ms(500)).await;
        }
        assert!(waiting[0].get() < nodes / 2, "{} of the first wave still wait", waiting[0].get());
        assert_eq!(waiting[1].get(), nodes);
    });
}

#[test]
fn a_large_cluster_closes_idle_connections_and_loses_no_message_by_that() {
    simulate(1, async || {
        const SIZE: usize = 140;
        let farm = Farm::format(SIZE as _).await;
        farm.chatter.set(None);
        farm.mount_all(0..SIZE).await;
        let (from, arrived) = (farm.node(0), Rc::new(Cell::new(0)));
        let others = Vec::from_iter((1..SIZE).map(|index| farm.node(index)));
        for other in &others {
            let arrived = arrived.clone();
            other.on_message(CHANNEL, move |_, _| arrived.update(|count| count + 1));
        }
        let connected = || others.iter().filter(|other| from.is_connected_to(other.me())).count();
        for round in 1..=2 {
            farm.host(0).enter(|| others.iter().for_each(|to| from.send(to.me(), CHANNEL, Bytes::new())));
            sleep(ms(1000)).await;
            assert_eq!((arrived.get(), connected()), (round * others.len(), others.len()));
            if round == 1 {
                sleep(ms(55_000)).await;
                assert!(connected() <= 8, "{} are still open", connected());
            }
        }
        assert_eq!(from.view().active().count(), SIZE);
    });
}
