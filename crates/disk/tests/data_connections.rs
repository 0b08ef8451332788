//! A node's data connections: they come and go with the load, and are under its one fence.

mod simulation;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::ControllerState::{Dead, Hung, Optimized, Transitioning};
use allmend_disk::simulated::SimDisk;
use allmend_disk::{Faults, InitiatorReport, SlowRange};
use allmend_env::sim::{self, Fault, Host};
use allmend_env::{Task, random, sleep, spawn};
use allmend_iscsi::{DataConnections, Disk, Error, Options, Preempt};
use simulation::{filled, host, simulate};

const CONNECTIONS: usize = 3;
const LANES: u64 = 8;
const LANE_BYTES: usize = 4096;
/// After the lanes comes one of small writes, which stay on the paths themselves.
const AREA_BYTES: usize = (LANES as usize + 1) * LANE_BYTES;
const IDLE: Duration = ms(500);
const FENCER: u64 = 1;
const WRITER: u64 = 2;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn pick<T: Copy>(choices: &[T]) -> T {
    choices[random() as usize % choices.len()]
}

fn new_array(controllers: u16, faults: Faults) -> SimDisk {
    let array = SimDisk::with_controllers(Host::new("disk", [10, 0, 0, 200].into()), 1 << 30, controllers);
    array.set_faults(faults);
    array
}

fn nasty() -> Faults {
    Faults {
        latency_us: 2000,
        unabortable_writes: pick(&[false, true]),
        silent_aborts: pick(&[false, true]),
        binds_initiators: pick(&[false, true]),
        ..Faults::nasty()
    }
}

async fn registered(array: &SimDisk, key: u64, on: Host) -> Disk {
    let url = array.url();
    let register = async move {
        let data_connections = DataConnections {
            count_max: CONNECTIONS,
            busy_bytes: LANE_BYTES,
            idle_max: IDLE,
            registrations_max: 16,
        };
        let disk = allmend_iscsi::connect(&url, Options { data_connections, ..Options::default() }).await?;
        disk.register(key).await?;
        disk.reserve().await?;
        disk.rely_on_reservation();
        Ok::<_, Error>(disk)
    };
    on.spawn(register).await.unwrap()
}

async fn until(what: &str, is_so: impl Fn() -> bool) {
    let began = sim::elapsed();
    while !is_so() {
        assert!(sim::elapsed() - began < ms(120_000), "waited in vain until {what}");
        sleep(ms(1)).await;
    }
}

fn sessions(array: &SimDisk) -> Vec<InitiatorReport> {
    array.report().initiators.into_iter().filter(|it| it.key == WRITER && it.registered).collect()
}

/// Lanes that each keep overwriting their own place, and check that it holds what they wrote last.
struct Load {
    lanes: Vec<Task<Result<(), Error>>>,
    is_over: Rc<Cell<bool>>,
}

impl Load {
    fn start(array: &SimDisk, disk: &Disk, on: Host) -> Load {
        let is_over = Rc::new(Cell::new(false));
        let lane = |number: u64| {
            let disk = if number < LANES { disk.for_data() } else { disk.clone() };
            let (array, is_over) = (array.clone(), is_over.clone());
            let (offset, bytes) = (number * LANE_BYTES as u64, if number < LANES { LANE_BYTES } else { 512 });
            on.spawn(async move {
                for round in (1u64..).take_while(|_| !is_over.get()) {
                    let new = round.to_le_bytes().repeat(bytes / 8);
                    disk.write(offset, new.clone().into()).await?;
                    assert!(array.peek(offset, bytes) == new, "an old write has landed on a later one");
                }
                Ok(())
            })
        };
        Load { lanes: (0..=LANES).map(lane).collect(), is_over }
    }

    async fn finish(self) {
        self.is_over.set(true);
        for lane in self.lanes {
            lane.await.unwrap();
        }
    }

    async fn expect_fenced(self) {
        for lane in self.lanes {
            assert_eq!(lane.await, Err(Error::Fenced));
        }
    }
}

async fn fence(fencer: &Disk) {
    if fencer.preempt_and_abort(WRITER).await.unwrap() == Preempt::Conflict {
        fencer.drain().await.unwrap();
    }
}

#[test]
fn they_are_opened_under_load_and_leave_no_registration_when_it_ends() {
    simulate(16, async || {
        let controllers = pick(&[1, 2]);
        let array = new_array(controllers, Faults { latency_us: 2000, ..Faults::default() });
        let disk = registered(&array, WRITER, Host::current()).await;
        let session = disk.session();
        for _ in 0..2 {
            let load = Load::start(&array, &disk, Host::current());
            until("all are open", || disk.stats().data_connections == CONNECTIONS).await;
            sleep(4 * IDLE).await;
            assert_eq!(sessions(&array).len(), usize::from(controllers) + CONNECTIONS);
            assert!(sessions(&array).iter().all(|it| it.counters.writes > 100), "each has its share");
            assert_eq!(disk.read_paths().await.unwrap(), vec![WRITER; controllers.into()]);
            load.finish().await;
            sleep(3 * IDLE).await;
            assert_eq!(disk.read_keys().await.unwrap(), vec![WRITER; controllers.into()]);
            let connected = array.report().initiators.into_iter().filter(|it| it.connected).count();
            assert_eq!(connected, usize::from(controllers));
        }
        assert_eq!((disk.session(), disk.stats().retries, disk.stats().failovers), (session, 0, 0));
    });
}

#[test]
fn a_node_that_is_stopped_with_writes_in_flight_on_every_connection_and_fenced_changes_no_byte() {
    simulate(1000, async || {
        let array = new_array(pick(&[1, 1, 2]), Faults { lost_answer_rate: 0.0, ..nasty() });
        let (fencer, victim) = (registered(&array, FENCER, Host::current()).await, host(2));
        let disk = registered(&array, WRITER, victim).await;
        let load = Load::start(&array, &disk, victim);
        until("all are open", || disk.stats().data_connections == CONNECTIONS).await;
        let slow = SlowRange { offset: 0, bytes: AREA_BYTES as u64, delay_ms: 300 };
        array.set_faults(Faults { slow_ranges: vec![slow], ..array.faults() });
        let holding = || sessions(&array).iter().filter(|it| it.counters.slowed > 0).count();
        until("each holds a write, and so does a path", || holding() > CONNECTIONS).await;
        victim.pause();
        match random() % 3 {
            0 => sim::cut(victim, array.host()),
            1 => sim::break_connections(victim, array.host()),
            _ => {}
        }
        fence(&fencer).await;
        fencer.flush().await.unwrap();
        let fenced = array.peek(0, AREA_BYTES);
        sleep(ms(pick(&[0, 100, 2500]))).await;
        sim::mend_all();
        victim.resume();
        load.expect_fenced().await;
        sleep(ms(4000)).await;
        assert!(array.peek(0, AREA_BYTES) == fenced, "it has written");
    });
}

#[test]
fn one_that_is_being_opened_when_its_node_is_fenced_carries_no_write() {
    simulate(150, async || {
        let array = new_array(pick(&[1, 2]), nasty());
        let (fencer, victim) = (registered(&array, FENCER, Host::current()).await, host(2));
        let disk = registered(&array, WRITER, victim).await;
        let step =
            pick(&["iscsi.admit.before_register", "iscsi.admit.after_register", "iscsi.admit.after_proof"]);
        let is_held = Rc::new(Cell::new(false));
        let (hold, fault) = (is_held.clone(), pick(&[Fault::Pause, Fault::Delay(ms(random() % 20))]));
        sim::on_failpoint(move |host, name| {
            (host == victim && name == step && !hold.replace(true)).then_some(fault)
        });
        let load = Load::start(&array, &disk, victim);
        until("it is at its step", || is_held.get()).await;
        fence(&fencer).await;
        let fenced = array.peek(0, AREA_BYTES);
        victim.resume();
        load.expect_fenced().await;
        sleep(ms(4000)).await;
        assert!(array.peek(0, AREA_BYTES) == fenced, "it has written");
    });
}

#[test]
fn what_their_threads_hold_over_a_pause_does_not_land_if_the_reservation_is_gone_by_then() {
    simulate(300, async || {
        let array = new_array(1, Faults { latency_us: 300, binds_initiators: true, ..Faults::default() });
        let (fencer, victim) = (registered(&array, FENCER, Host::current()).await, host(2));
        let disk = registered(&array, WRITER, victim).await;
        let load = Load::start(&array, &disk, victim);
        until("all are open", || disk.stats().data_connections == CONNECTIONS).await;
        sim::on_failpoint(|_, name| (name == "iscsi.pump.before_send").then_some(Fault::Pause));
        sleep(ms(3000)).await;
        sim::on_failpoint(|_, _| None);
        fence(&fencer).await;
        array.drop_reservation();
        let fenced = array.peek(0, AREA_BYTES);
        victim.resume();
        load.expect_fenced().await;
        assert!(array.peek(0, AREA_BYTES) == fenced, "it has written");
    });
}

#[test]
fn no_write_is_lost_or_lands_late_while_connections_break_and_controllers_come_and_go() {
    simulate(60, async || {
        let controllers = pick(&[1, 2, 3]);
        let (array, node) = (new_array(controllers, nasty()), host(2));
        let disk = registered(&array, WRITER, node).await;
        let (load, troubled) = (Load::start(&array, &disk, node), array.clone());
        let trouble = spawn(async move {
            for _ in 0..6 {
                sleep(ms(random() % pick(&[20, 300]))).await;
                let number = random() as usize % usize::from(controllers);
                match random() % 4 {
                    0 => sim::break_connections(node, troubled.host()),
                    1 => troubled.restart(),
                    _ => troubled.set_controller(number, pick(&[Dead, Hung, Transitioning])),
                }
                sleep(ms(random() % pick(&[20, 300, 3000]))).await;
                troubled.set_controller(number, Optimized);
            }
        });
        trouble.await;
        load.finish().await;
        let last = array.peek(0, AREA_BYTES);
        sleep(ms(5000)).await;
        assert!(array.peek(0, AREA_BYTES) == last, "an old write has landed");
        until("all are closed", || sessions(&array).len() == usize::from(controllers)).await;
    });
}

#[test]
fn a_node_that_leaves_takes_their_registrations_with_it() {
    simulate(64, async || {
        let (array, node) = (new_array(pick(&[1, 2]), nasty()), host(2));
        let stayer = registered(&array, FENCER, Host::current()).await;
        let leaver = registered(&array, WRITER, node).await;
        let load = Load::start(&array, &leaver, node);
        sleep(ms(random() % 60)).await;
        load.finish().await;
        if pick(&[false, true]) {
            sim::break_connections(node, array.host());
        }
        node.spawn(async move { leaver.unregister().await }).await.unwrap();
        assert!(!stayer.read_keys().await.unwrap().contains(&WRITER));
    });
}

#[test]
fn an_array_that_has_less_room_than_was_said_gets_a_quarter_of_it_back() {
    simulate(4, async || {
        let array = new_array(1, Faults { latency_us: 2000, registrations_max: 3, ..Faults::default() });
        let disk = registered(&array, WRITER, Host::current()).await;
        let load = Load::start(&array, &disk, Host::current());
        sleep(ms(3000)).await;
        assert_eq!(disk.stats().data_connections, 1);
        assert!(array.counters().logins < 8, "it has logged in {} times", array.counters().logins);
        load.finish().await;
        disk.for_data().write(0, filled(1, LANE_BYTES)).await.unwrap();
    });
}

#[test]
fn they_leave_a_quarter_of_the_arrays_registrations_to_nodes_that_mount() {
    simulate(4, async || {
        let array = new_array(1, Faults { latency_us: 2000, registrations_max: 16, ..Faults::default() });
        let disk = registered(&array, WRITER, Host::current()).await;
        let load = Load::start(&array, &disk, Host::current());
        until("all are open", || disk.stats().data_connections == CONNECTIONS).await;
        let mut others = Vec::new();
        for key in 11..=25 {
            others.push(registered(&array, key, Host::current()).await);
            sleep(IDLE).await;
        }
        others.drain(10..).for_each(|other| drop(spawn(async move { other.unregister().await })));
        sleep(ms(12_000)).await;
        assert_eq!((disk.stats().data_connections, disk.read_keys().await.unwrap().len()), (1, 12));
        load.finish().await;
    });
}
