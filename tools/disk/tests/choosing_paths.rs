//! Which LUN and which paths a session takes, and how it changes paths.

mod simulation;

use std::net::SocketAddr;
use std::rc::Rc;

use allmend_device::{Testimony, Witness};
use allmend_disk::ControllerState::{Dead, Hung, NonOptimized, Optimized, Standby, Transitioning};
use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::Host;
use allmend_env::{random, sleep, timeout};
use allmend_iscsi::{Disk, Error, Options, Url};
use simulation::array::*;
use simulation::{filled, host, simulate};

/// Two controllers with two portals each: 0 and 1, and 2 and 3.
fn four_portals(faults: Faults) -> SimDisk {
    new_array(4, Faults { portals_per_port_group: 2.try_into().unwrap(), ..faults })
}

fn lio(faults: Faults) -> Faults {
    Faults { preempts_like_lio: true, unabortable_writes: true, ..faults }
}

async fn node(array: &SimDisk, key: u64) -> Disk {
    registered_with(array, key, Options::default()).await
}

/// The portals at which `key` is registered.
fn portals_of(array: &SimDisk, key: u64) -> Vec<usize> {
    let initiators = array.report().initiators.into_iter();
    let mut portals =
        Vec::from_iter(initiators.filter(|it| it.registered && it.key == key).map(|it| it.controller));
    portals.sort_unstable();
    portals
}

/// With a witness, as a mount has, a path can drain another only after it has read the volume.
fn give_witness(disk: &Disk) -> Rc<Witness> {
    let witness = Rc::new(Witness {
        offset: 0.into(),
        testify: Box::new(|_, _| Testimony::Unfenced),
        durable: 0.into(),
        precedes_preemption: false,
        may_be_slow: false,
    });
    disk.heed(&witness);
    witness
}

async fn assert_leaves_soon(array: &SimDisk, disk: &Disk) {
    timeout(ms(20_000), disk.unregister()).await.expect("it has not left").unwrap();
    let mut left = array.report().initiators;
    // A key's variants differ from it only in the top byte.
    left.retain(|it| it.registered && it.key << 8 == WRITER << 8);
    assert!(left.is_empty(), "it has left a key behind: {left:x?}");
}

async fn assert_writes_soon(disk: &Disk) {
    timeout(ms(4000), disk.write(1 << 20, filled(1, 512))).await.expect("no path has taken over").unwrap();
}

#[test]
fn portals_that_lead_to_different_luns_are_refused_with_both_names() {
    simulate(16, async || {
        let array = new_array(3, Faults { other_lun_at: vec![pick(&[0, 1, 2])], ..Faults::default() });
        let refusal =
            allmend_iscsi::connect(&array.url(), Options::default()).await.err().unwrap().to_string();
        assert!(refusal.contains("different LUNs") && refusal.matches("has naa.").count() >= 2, "{refusal}");
    });
}

#[test]
fn so_they_are_if_one_of_them_is_slow_to_say_what_it_is() {
    simulate(16, async || {
        let (disk, slow) = (new_array(1, Faults::default()), SimDisk::start(host(9), 1 << 30));
        slow.stall(ms(3000));
        let url = Url::from_iter([disk.address(), slow.address()]);
        let refusal = allmend_iscsi::connect(&url, Options::default()).await.err().unwrap().to_string();
        assert!(refusal.contains("different LUNs"), "{refusal}");
    });
}

#[test]
fn another_lun_behind_a_portal_that_comes_late_or_is_only_discovered_is_never_used() {
    simulate(8, async || {
        let array = new_array(3, Faults { other_lun_at: vec![1, 2], ..Faults::default() });
        array.set_controller(1, pick(&[Dead, Hung]));
        let second = SocketAddr::new(array.address().ip(), array.address().port() + 1);
        let url = Url::from_iter([array.address(), second]);
        let disk = allmend_iscsi::connect(&url, Options::default()).await.unwrap();
        disk.register(WRITER).await.unwrap();
        array.set_controller(1, Optimized);
        sleep(ms(20_000)).await;
        assert_eq!(portals_of(&array, WRITER), [0]);
    });
}

#[test]
fn controllers_that_share_a_portal_group_tag_take_over_from_each_other() {
    simulate(24, async || {
        let array = new_array(2, Faults { one_portal_group: true, ..Faults::default() });
        let url = if pick(&[false, true]) { array.url() } else { array.address().into() };
        let disk = allmend_iscsi::connect(&url, Options::default()).await.unwrap();
        disk.register(WRITER).await.and(disk.reserve().await).unwrap();
        assert_eq!(portals_of(&array, WRITER), [0, 1]);
        array.set_controller(pick(&[0, 1]), pick(&[Dead, Hung, Standby]));
        assert_writes_soon(&disk).await;
    });
}

#[test]
fn a_farm_takes_two_registrations_a_node_on_different_controllers_and_spreads_over_the_portals() {
    simulate(2, async || {
        let array = four_portals(Faults { registrations_max: 128, ..Faults::default() });
        let mut nodes_at = [0; 4];
        for key in 1..=64 {
            node(&array, key).await;
            let portals = portals_of(&array, key);
            assert!(matches!(portals[..], [0 | 1, 2 | 3]), "{portals:?}");
            portals.into_iter().for_each(|portal| nodes_at[portal] += 1);
        }
        assert!(nodes_at.iter().all(|&nodes| nodes >= 16), "{nodes_at:?}");
    });
}

#[test]
fn the_path_that_the_array_prefers_is_among_the_two() {
    simulate(16, async || {
        let array = new_array(4, Faults::default());
        (0..3).for_each(|number| array.set_controller(number, pick(&[NonOptimized, Standby])));
        node(&array, WRITER).await;
        assert!(matches!(portals_of(&array, WRITER)[..], [_, 3]));
    });
}

#[test]
fn a_controllers_restart_changes_no_choice() {
    simulate(8, async || {
        let array = four_portals(Faults::default());
        let _disk = node(&array, WRITER).await;
        let before = portals_of(&array, WRITER);
        (0..2).for_each(|portal| array.set_controller(portal, Dead));
        sleep(ms(60_000)).await;
        assert_eq!(portals_of(&array, WRITER), before);
    });
}

#[test]
fn spares_take_over_when_both_paths_are_lost_and_the_old_registrations_go() {
    simulate(32, async || {
        let array = four_portals(Faults::default());
        let disk = node(&array, WRITER).await;
        let (load, lost) = (Load::start(&array, &disk, Host::current()), portals_of(&array, WRITER));
        lost.iter().for_each(|&portal| array.set_controller(portal, pick(&[Dead, Hung])));
        assert_writes_soon(&disk).await;
        until("it has moved", || portals_of(&array, WRITER) == [lost[0] ^ 1, lost[1] ^ 1]).await;
        until("it has two paths", || disk.stats().paths.len() == 2).await;
        load.assert_running();
    });
}

#[test]
fn a_node_that_began_on_one_controller_moves_a_path_to_the_other_when_that_comes() {
    simulate(8, async || {
        let array = four_portals(Faults::default());
        (2..4).for_each(|portal| array.set_controller(portal, Dead));
        let disk = node(&array, WRITER).await;
        let load = Load::start(&array, &disk, Host::current());
        (2..4).for_each(|portal| array.set_controller(portal, Optimized));
        until("it has moved", || matches!(portals_of(&array, WRITER)[..], [0 | 1, 2 | 3])).await;
        assert!(load.longest_wait.get() < ms(100) && disk.stats().resets == 0);
        load.assert_running();
    });
}

#[test]
fn no_write_lands_on_a_later_one_while_paths_are_exchanged() {
    simulate(48, async || {
        let array = new_array(4, late_writes(2000).with_quirks(random()));
        let disk =
            registered_with(&array, WRITER, Options { paths: pick(&[1, 2]), ..Options::default() }).await;
        let load = Load::start(&array, &disk, Host::current());
        for _ in 0..6 {
            let spared = random() as usize % 4;
            let others = (0..4).filter(|&number| number != spared);
            futures::future::join_all(others.map(|number| restart_controller(&array, number))).await;
        }
        sleep(ms(3000)).await;
        assert_writes_soon(&disk).await;
        load.assert_running();
    });
}

#[test]
fn a_node_leaves_through_a_spare_if_one_path_is_dead_and_the_other_comes_back_in_standby() {
    simulate(16, async || {
        let array = new_array(4, Faults::default());
        let (_stayer, leaver) = (node(&array, FENCER).await, node(&array, WRITER).await);
        let (_witness, used) = (give_witness(&leaver), portals_of(&array, WRITER));
        for state in [Dead, Standby] {
            array.set_controller(used[0], state);
            sleep(ms(2000)).await;
        }
        array.set_controller(used[1], Dead);
        assert_leaves_soon(&array, &leaver).await;
    });
}

#[test]
fn a_node_leaves_though_its_last_registered_path_becomes_unavailable() {
    simulate(16, async || {
        let array = new_array(2, Faults { latency_us: 20_000, ..Faults::default() });
        let (_stayer, leaver) = (node(&array, FENCER).await, node(&array, WRITER).await);
        let _witness = give_witness(&leaver);
        // The node is to learn of it from a read, while it unregisters the other path.
        sleep(ms(500)).await;
        array.set_controller(pick(&[0, 1]), Transitioning);
        let reads = futures::future::join_all([leaver.read(0, 512), leaver.read(0, 512)]);
        futures::future::join(reads, assert_leaves_soon(&array, &leaver)).await;
    });
}

#[test]
fn a_node_leaves_whatever_becomes_of_the_other_controllers_while_one_serves() {
    simulate(300, async || {
        let array = new_array(4, Faults { latency_us: pick(&[0, 20_000]), ..Faults::default() });
        let (_stayer, leaver) = (node(&array, FENCER).await, node(&array, WRITER).await);
        let (_witness, spared) = (give_witness(&leaver), random() as usize % 4);
        let upset = async || {
            for _ in 0..6 {
                let state = pick(&[Dead, Dead, Hung, Standby, Standby, Transitioning, NonOptimized]);
                array.set_controller((spared + pick(&[1, 2, 3])) % 4, state);
                sleep(ms(random() % pick(&[5, 100, 1000]))).await;
            }
        };
        upset().await;
        futures::future::join(upset(), assert_leaves_soon(&array, &leaver)).await;
    });
}

#[test]
fn a_fenced_node_does_not_get_back_in_through_a_spare() {
    simulate(16, async || {
        let array = four_portals(Faults::default());
        let (fencer, victim) = (node(&array, FENCER).await, node(&array, WRITER).await);
        let used = portals_of(&array, WRITER);
        used.into_iter().for_each(|portal| array.set_controller(portal, Dead));
        sleep(ms(random() % 300)).await;
        let _ = fencer.preempt_and_abort(WRITER).await.unwrap();
        assert_eq!(victim.write(0, filled(1, 512)).await, Err(Error::Fenced));
        assert_eq!(array.peek(0, 512), [0; 512]);
    });
}

#[test]
fn a_fencer_ends_its_victims_sessions_at_portals_that_it_does_not_use_itself() {
    simulate(16, async || {
        let array = four_portals(Faults::default());
        let (fencer, machine, its_array) = (node(&array, FENCER).await, host(1), array.clone());
        let _victim = machine.spawn(async move { node(&its_array, WRITER).await }).await;
        machine.pause();
        let _ = fencer.preempt_and_abort(WRITER).await.unwrap();
        let is_connected = || array.report().initiators.iter().any(|it| it.key == WRITER && it.connected);
        until("its sessions have ended", || !is_connected()).await;
    });
}

#[test]
fn on_lio_every_node_uses_the_first_portal_group_that_serves_and_follows_a_planned_handover_at_once() {
    simulate(8, async || {
        let array = new_array(3, lio(Faults::default()));
        array.set_controller(0, Standby);
        let disk = registered(&array, WRITER).await;
        assert_eq!(portals_of(&array, WRITER), [1]);
        array.set_controller(1, Standby);
        assert_writes_soon(&disk).await;
        until("it has moved", || portals_of(&array, WRITER) == [2]).await;
    });
}

#[test]
fn on_lio_no_write_lands_on_a_later_one_however_portal_groups_come_and_go() {
    simulate(32, async || {
        let array = new_array(2, lio(Faults { hangs_hold_writes: false, ..late_writes(1500) }));
        let options = Options { command_timeout: ms(2000), ..Options::default() };
        let disk = registered_with(&array, WRITER, options).await;
        let load = Load::start(&array, &disk, Host::current());
        for _ in 0..12 {
            restart_controller(&array, pick(&[0, 1])).await;
        }
        assert_writes_soon(&disk).await;
        load.assert_running();
    });
}

#[test]
fn nor_does_one_that_a_hung_portal_group_holds_for_longer_than_the_command_timeout() {
    simulate(4, async || {
        let array = new_array(2, lio(Faults { hangs_hold_writes: true, ..late_writes(1500) }));
        let options = Options { command_timeout: ms(2000), ..Options::default() };
        let disk = registered_with(&array, WRITER, options).await;
        let load = Load::start(&array, &disk, Host::current());
        for state in [Optimized, Hung, Optimized] {
            array.set_controller(0, state);
            sleep(ms(10_000)).await;
        }
        assert_writes_soon(&disk).await;
        load.assert_running();
    });
}
