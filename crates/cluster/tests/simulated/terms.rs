//! What a heartbeat states is waited out: a longer lease, and the time to drop pages.
//!
//! Every member also checks all the while that nobody is void or expires within its lease.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Standing::{Expired, Void};
use allmend_cluster::{Readiness, Timing, notice_of_fence, question_of_pages};
use allmend_disk::Faults;
use allmend_env::net::Listener;
use allmend_env::sim::{self, Host};
use allmend_env::{random, sleep, timeout};
use allmend_format::NodeId;
use allmend_format::slot::WatchdogContact;
use allmend_format::view::LINGERING_MAX;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::farm::{Farm, ms, pick, simulate, until};

/// Has that node reckon with so long a drop `time`, and state that.
async fn map_pages(farm: &Farm, index: usize, time: Duration) -> NodeId {
    let node = farm.node(index);
    node.set_drop_time(time);
    until("it is stated", || node.is_drop_time_stated()).await;
    node.me()
}

fn lingers(farm: &Farm, node: NodeId) -> bool {
    farm.members().into_iter().all(|index| farm.node(index).view().lingering.contains(&node))
}

async fn slow_farm(latency_ms: u32) -> Rc<Farm> {
    let farm = Farm::start(8, 3).await;
    farm.disk.set_faults(Faults { latency_us: latency_ms * 1000, ..Faults::default() });
    sleep(ms(10_000 + random() % 2000)).await;
    farm
}

#[test]
fn on_a_slow_disk_a_node_comes_to_have_a_lease_without_a_gap() {
    simulate(8, async || {
        let farm = slow_farm(pick(&[300, 600, 2000])).await;
        for _ in 0..200 {
            assert!(farm.node(0).lease_end() > farm.host(0).now());
            sleep(ms(50)).await;
        }
    });
}

#[test]
fn a_long_lease_is_waited_out_though_the_disk_has_become_fast_again() {
    simulate(24, async || {
        let farm = slow_farm(pick(&[600, 2000])).await;
        let silent = farm.node(2).me();
        farm.disk.set_faults(Faults::default());
        sleep(ms(random() % 4000)).await;
        pick(&[Host::kill, Host::pause, Host::power_off])(farm.host(2));
        until("it is gone", || farm.node(0).view().standing(silent).is_none()).await;
    });
}

#[test]
fn a_silent_node_is_void_as_soon_as_ever_once_a_slow_spell_has_passed() {
    simulate(4, async || {
        let farm = slow_farm(2000).await;
        let silent = farm.node(2).me();
        farm.disk.set_faults(Faults::default());
        sleep(ms(15_000)).await;
        farm.host(2).pause();
        assert!(until("it is void", || farm.all_see(silent, Some(Void))).await < ms(1000));
    });
}

#[test]
fn stalls_of_the_disk_leave_no_longer_lease_for_a_recovery_to_wait_out() {
    simulate(4, async || {
        let farm = Farm::start(8, 3).await;
        for _ in 0..2 {
            farm.disk.set_faults(Faults { latency_us: 2_000_000, ..Faults::default() });
            sleep(ms(200)).await;
            farm.disk.set_faults(Faults::default());
            sleep(ms(2200)).await;
        }
        assert!(farm.node(2).lease_end() <= farm.host(2).now() + Timing::LEASE);
    });
}

#[test]
fn a_node_with_many_pages_is_recovered_at_once_and_lingers_for_as_long_as_it_has_stated() {
    simulate(8, async || {
        let farm = Farm::start(3, 3).await;
        let (dead, began) = (map_pages(&farm, 2, ms(8000) / Timing::DROP_SLACK).await, sim::elapsed());
        farm.host(2).kill();
        assert!(until("it is gone", || farm.all_see(dead, None)).await < ms(1000));
        assert_eq!(farm.mount(2).joined().await.unwrap().me().slot, dead.slot);
        until("its pages are gone", || !lingers(&farm, dead)).await;
        assert!((ms(8500)..ms(10_000)).contains(&(sim::elapsed() - began)));
    });
}

#[test]
fn a_node_that_has_few_pages_left_does_not_linger() {
    simulate(4, async || {
        let farm = Farm::start(3, 3).await;
        map_pages(&farm, 2, ms(8000) / Timing::DROP_SLACK).await;
        let dead = map_pages(&farm, 2, Timing::DROP_TIME_FREE).await;
        sleep(ms(200)).await;
        farm.host(2).kill();
        until("it is gone", || farm.all_see(dead, None)).await;
        assert_eq!(farm.node(0).view().lingering, []);
    });
}

#[test]
fn only_the_word_of_its_own_watchdog_ends_the_lingering_sooner() {
    simulate(4, async || {
        let farm = Farm::start(3, 3).await;
        let contact = WatchdogContact { address: SocketAddr::new(farm.node(2).ip(), 99), token: [7; _] };
        farm.node(2).set_watchdog(contact);
        let (dead, began) = (map_pages(&farm, 2, ms(15_000)).await, sim::elapsed());
        farm.host(2).kill();
        until("it lingers", || lingers(&farm, dead)).await;
        farm.host(2).spawn(async move {
            let listener = Listener::bind(contact.address).await.unwrap();
            loop {
                let (mut asker, _) = listener.accept().await;
                let word = if sim::elapsed() < began + ms(3000) { [0; _] } else { contact.token };
                _ = asker.write_all(&word).await;
            }
        });
        until("its pages are gone", || !lingers(&farm, dead)).await;
        assert!((ms(3000)..ms(3200)).contains(&(sim::elapsed() - began)));
    });
}

/// Kills node 2, which has stated a drop `time`. Its watchdog `takes` so long, and answers the notice of the fence `meanwhile` so.
/// It misses the second half of every second. Returns the node, and when the pages go.
async fn die_slowly(
    farm: &Farm,
    time: Duration,
    takes: Duration,
    meanwhile: Readiness,
) -> (NodeId, Duration) {
    let contact = WatchdogContact { address: SocketAddr::new(farm.node(2).ip(), 99), token: [7; _] };
    farm.node(2).set_watchdog(contact);
    sleep(ms(300)).await;
    let (dead, began) = (map_pages(farm, 2, time).await, sim::elapsed());
    farm.host(2).kill();
    farm.host(2).spawn(async move {
        let listener = Listener::bind(contact.address).await.unwrap();
        loop {
            let ((mut asker, _), mut words) = (listener.accept().await, [0; 16]);
            _ = timeout(ms(5), asker.read_exact(&mut words)).await;
            let since = sim::elapsed() - began;
            if since > ms(1000) && since.subsec_millis() >= 500 {
                sleep(ms(500)).await;
            }
            let are_gone = sim::elapsed() >= began + takes;
            _ = if words == notice_of_fence(contact.token) {
                asker.write_all(&[if are_gone { Readiness::Ready } else { meanwhile } as u8]).await
            } else if words == question_of_pages(contact.token) {
                asker.write_all(&[(!are_gone).into()]).await
            } else {
                asker.write_all(if are_gone { &contact.token } else { &[] }).await
            };
        }
    });
    (dead, began + takes)
}

#[test]
fn a_node_keeps_its_locks_for_as_long_as_its_watchdog_is_dropping_pages_without_a_pin() {
    simulate(4, async || {
        let farm = Farm::start(3, 3).await;
        let (dead, gone_at) = die_slowly(&farm, Duration::ZERO, ms(15_000), Readiness::Dropping).await;
        until("it expires", || farm.node(0).view().standing(dead).is_none_or(|it| it == Expired)).await;
        assert!((gone_at..gone_at + ms(1000)).contains(&sim::elapsed()));
    });
}

#[test]
fn a_node_lingers_for_as_long_as_its_watchdog_is_dropping_pinned_pages() {
    // The second is recovered only when the time that it has stated is over.
    for meanwhile in [Readiness::Ready, Readiness::AtWork] {
        simulate(4, async || {
            let farm = Farm::start(3, 3).await;
            let (dead, gone_at) = die_slowly(&farm, ms(60), ms(25_000), meanwhile).await;
            assert!(until("it is gone", || farm.all_see(dead, None)).await < ms(2500));
            until("its pages are gone", || !lingers(&farm, dead)).await;
            assert!((gone_at..gone_at + ms(1000)).contains(&sim::elapsed()));
        });
    }
}

#[test]
fn a_watchdog_that_takes_the_call_and_is_slow_to_answer_is_waited_for() {
    for (delay, expiry) in [(ms(1200), ms(5000)..ms(8000)), (ms(600_000), ms(2000)..ms(3000))] {
        simulate(4, async || {
            let farm = Farm::start(3, 3).await;
            let contact = WatchdogContact { address: SocketAddr::new(farm.node(2).ip(), 99), token: [7; _] };
            farm.node(2).set_watchdog(contact);
            sleep(ms(300)).await;
            let (dead, gone_at) = (farm.node(2).me(), sim::elapsed() + ms(5000));
            farm.host(2).kill();
            farm.host(2).spawn(async move {
                let listener = Listener::bind(contact.address).await.unwrap();
                loop {
                    let (mut asker, _) = listener.accept().await;
                    sleep(delay).await;
                    let word = if sim::elapsed() < gone_at { Readiness::Dropping } else { Readiness::Ready };
                    _ = asker.read_exact(&mut [0; 16]).await;
                    _ = asker.write_all(&[word as u8]).await;
                }
            });
            let has_expired = || farm.node(0).view().standing(dead).is_none_or(|it| it == Expired);
            assert!(expiry.contains(&until("it expires", has_expired).await));
        });
    }
}

#[test]
fn a_watchdog_that_falls_silent_at_its_work_is_not_waited_for() {
    for (time, meanwhile) in [(Duration::ZERO, Readiness::Dropping), (ms(60), Readiness::Ready)] {
        simulate(4, async || {
            let farm = Farm::start(3, 3).await;
            let (dead, _) = die_slowly(&farm, time, Duration::from_secs(600), meanwhile).await;
            sleep(ms(5000)).await;
            farm.host(2).power_off();
            assert!(
                until("it is gone", || farm.all_see(dead, None) && !lingers(&farm, dead)).await < ms(3000)
            );
        });
    }
}

#[test]
fn the_lingering_outlasts_its_recoverer_and_still_ends() {
    simulate(4, async || {
        let farm = Farm::start(3, 2).await;
        let (dead, began) = (map_pages(&farm, 1, ms(8000) / Timing::DROP_SLACK).await, sim::elapsed());
        farm.host(1).kill();
        until("it is gone", || farm.all_see(dead, None)).await;
        farm.host(0).kill();
        farm.mount(2).joined().await.unwrap();
        until("its pages are gone", || !lingers(&farm, dead)).await;
        assert!(sim::elapsed() - began > ms(8500));
    });
}

#[test]
fn a_node_that_finds_no_room_among_the_lingering_does_not_expire_before_its_pages_are_gone() {
    const DEAD: usize = LINGERING_MAX + 2;
    simulate(1, async || {
        let farm = Farm::format(64).await;
        farm.chatter.set(None);
        farm.mount_all(0..=DEAD).await;
        let dead = futures::future::join_all(
            (0..DEAD).map(|index| map_pages(&farm, index, ms(8000) / Timing::DROP_SLACK)),
        )
        .await;
        let began = sim::elapsed();
        (0..DEAD).for_each(|index| farm.host(index).kill());
        sleep(ms(8000)).await;
        let view = farm.node(DEAD).view();
        assert_eq!((view.lingering.len(), view.members.len()), (LINGERING_MAX, 3));
        assert!(view.members.iter().all(|member| member.standing != allmend_cluster::Standing::Expired));
        until("all are gone", || dead.iter().all(|it| farm.all_see(*it, None) && !lingers(&farm, *it))).await;
        assert!(sim::elapsed() - began < ms(12_000));
    });
}
