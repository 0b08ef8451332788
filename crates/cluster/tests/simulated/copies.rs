//! A copy of the disk has the volume's secret, its keys and its nodes' addresses, and is still another disk.

use std::net::IpAddr;
use std::ops::Range;
use std::rc::Rc;

use allmend_cluster::{Cluster, Config, Standing};
use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Host};
use allmend_env::{random, sleep};
use allmend_format::{SECTOR_BYTES, Slot};
use futures::FutureExt;

use crate::farm::{Farm, ms, pick, simulate, until};

/// The sectors through which the nodes coordinate, and the reservations, at one moment.
struct Snapshot {
    pieces: Vec<(u64, Vec<u8>)>,
    reservations: Vec<u8>,
}

impl Snapshot {
    fn of(farm: &Farm) -> Self {
        let volume = &farm.superblock;
        let table =
            |start: u64| start..start + u64::from(volume.slots_max) * allmend_format::SECTOR_BYTES as u64;
        let areas = [
            volume.view_area(),
            table(volume.control_offset(Slot(0))),
            table(volume.heartbeat_offset(Slot(0))),
        ];
        let read =
            |area: Range<u64>| (area.start, farm.disk.peek(area.start, (area.end - area.start) as usize));
        Self { pieces: areas.map(read).into(), reservations: farm.disk.saved_reservations() }
    }

    fn put_on(&self, disk: &SimDisk) {
        self.pieces.iter().for_each(|(offset, bytes)| disk.poke(*offset, bytes));
    }

    fn restart_from(&self, disk: &SimDisk) {
        disk.crash();
        self.put_on(disk);
        disk.restart_with_reservations(&self.reservations);
    }
}

/// Serves a copy of the farm's disk as it is now.
fn serve_copy(farm: &Farm) -> SimDisk {
    let copy = SimDisk::start(Host::new("copy", IpAddr::from([10, 9, 0, 2])), 1 << 40);
    Snapshot::of(farm).restart_from(&copy);
    copy
}

async fn join_copy(farm: &Farm, copy: &SimDisk, host: Host, config: Config) -> Cluster {
    let (url, superblock) = (copy.url(), farm.superblock.clone());
    let join = async move {
        let disk = allmend_iscsi::connect(&url, Default::default()).await.unwrap();
        Cluster::join(disk, superblock, config, Rc::new(|_| async { Ok(()) }.boxed_local())).await.unwrap()
    };
    host.spawn(join).await
}

#[test]
fn a_node_on_a_copy_recovers_the_originals_nodes_there_and_disturbs_none_of_them() {
    simulate(8, async || {
        let farm = Farm::start(8, 3).await;
        let stranger = join_copy(&farm, &serve_copy(&farm), farm.host(9), Config::default()).await;
        sleep(ms(pick(&[0, 1000]))).await;
        farm.mount_all([3]).await;
        assert_eq!(farm.node(3).me(), stranger.me());
        until("it has the copy to itself", || stranger.view().members.len() == 1).await;
        assert_eq!(stranger.stats().messages_received, 0);
        farm.check_nothing_leaks().await;
        assert_eq!(farm.members().len(), 4);
    });
}

#[test]
fn a_node_on_a_copy_is_not_taken_for_the_one_that_had_its_id_and_its_address() {
    simulate(8, async || {
        let farm = Farm::start(8, 1).await;
        let copy = serve_copy(&farm);
        farm.mount_all([1]).await;
        let dead = farm.node(1).me();
        let listen = Some(farm.control(dead.slot).tenant.unwrap().address);
        farm.host(0).pause();
        farm.host(1).kill();
        let connections = farm.node(0).stats().connections;
        let stranger = join_copy(&farm, &copy, farm.host(1), Config { listen, ..Config::default() }).await;
        assert_eq!(stranger.me(), dead);
        farm.host(0).resume();
        until("the dead node is recovered", || farm.all_see(dead, None)).await;
        assert_eq!(farm.node(0).stats().connections, connections);
    });
}

#[test]
fn a_node_without_its_disk_still_shows_a_new_member_that_it_lives() {
    simulate(8, async || {
        let farm = Farm::format_array(4, 2).await;
        farm.mount_all([0]).await;
        sim::cut(farm.host(0), farm.disk.host());
        farm.mount(1).joined().await.unwrap();
        sleep(ms(10_000)).await;
        sim::mend_all();
        farm.settle().await;
        until("it is back", || farm.all_see(farm.node(0).me(), Some(Standing::Active))).await;
        assert_eq!(farm.members(), [0, 1]);
    });
}

/// A place that nothing else writes.
const DATA: u64 = 1 << 39;

#[test]
fn a_node_writes_nothing_to_a_disk_that_was_put_back_to_a_snapshot() {
    simulate(16, async || {
        let farm = Farm::format_array(4, pick(&[1, 2])).await;
        farm.mount_all([0]).await;
        let (node, snapshot) = (farm.node(0), Snapshot::of(&farm));
        sleep(ms(pick(&[250, 5000]))).await;
        farm.disk.crash();
        let disk = node.disk().clone();
        let write = farm.host(0).spawn(async move { disk.write(DATA, vec![1; SECTOR_BYTES].into()).await });
        snapshot.restart_from(&farm.disk);
        assert_eq!(write.await, Err(allmend_iscsi::Error::Fenced));
        assert_eq!(farm.disk.peek(DATA, SECTOR_BYTES), [0; SECTOR_BYTES]);
        assert!(node.why_stopped().unwrap().to_string().contains("snapshot"));
        farm.mount_all([0]).await;
    });
}

#[test]
fn if_no_connection_breaks_it_stops_at_its_next_heartbeat() {
    simulate(8, async || {
        let farm = Farm::start(4, 1).await;
        let (node, snapshot) = (farm.node(0), Snapshot::of(&farm));
        sleep(ms(1000)).await;
        snapshot.put_on(&farm.disk);
        assert!(until("it has stopped", || node.why_stopped().is_some()).await < ms(200));
        assert!(node.why_stopped().unwrap().to_string().contains("snapshot"));
    });
}

/// Reads are slower than heartbeats here, so one path's reading is often overtaken by a heartbeat on the other.
#[test]
fn nothing_that_a_correct_disk_does_is_taken_for_that() {
    simulate(32, async || {
        let farm = Farm::format_array(4, 2).await;
        farm.chatter.set(None);
        farm.mount_all([0]).await;
        let faults = Faults { write_cache_us: 50_000, late_writes_ms: 300, ..Faults::nasty() };
        farm.disk.set_faults(Faults { lost_answer_rate: 0.05, spike_rate: 0.1, spike_ms: 300, ..faults });
        for _ in 0..30 {
            sleep(ms(random() % 1000)).await;
            match random() % 3 {
                0 => farm.disk.restart(),
                1 => sim::break_connections(farm.host(0), farm.disk.host()),
                _ => {
                    farm.host(0).pause();
                    sleep(ms(600)).await;
                    farm.host(0).resume();
                }
            }
        }
        assert_eq!(farm.node(0).why_stopped(), None);
    });
}

#[test]
fn a_node_stops_even_if_the_snapshot_has_its_last_heartbeat() {
    allmend_env::known_bug("a-disk-was-put-back-under-a-live-node", "it goes on", || {
        let has_stopped = sim::Sim::new(0).block_on(async {
            let farm = Farm::start(4, 1).await;
            let (node, beats) = (farm.node(0), farm.node(0).stats().heartbeats);
            until("it has just beaten", || node.stats().heartbeats > beats).await;
            let (snapshot, disk) = (Snapshot::of(&farm), node.disk().clone());
            farm.host(0)
                .spawn(async move { disk.write(DATA, vec![1; SECTOR_BYTES].into()).await })
                .await
                .unwrap();
            farm.disk.poke(DATA, &[0; SECTOR_BYTES]);
            snapshot.restart_from(&farm.disk);
            sleep(ms(5000)).await;
            node.why_stopped().is_some()
        });
        assert!(has_stopped, "it goes on");
    });
}
