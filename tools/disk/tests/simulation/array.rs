//! An array with several controllers, and a load that notices a write which lands late.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::PathState;
use allmend_disk::ControllerState::{self, Dead, Hung, NonOptimized, Optimized, Transitioning};
use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Host};
use allmend_env::{Task, random, sleep};
use allmend_iscsi::{Disk, Error, Options, PATHS_MAX};

pub const LANES: u64 = 4;
pub const LANE_BYTES: usize = 4096;
pub const AREA_BYTES: usize = LANES as usize * LANE_BYTES;
pub const FENCER: u64 = 1;
pub const WRITER: u64 = 2;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn pick<T: Copy>(choices: &[T]) -> T {
    choices[random() as usize % choices.len()]
}

pub fn new_array(controllers: u16, faults: Faults) -> SimDisk {
    let array = SimDisk::with_controllers(Host::new("disk", [10, 0, 0, 200].into()), 1 << 30, controllers);
    array.set_faults(faults);
    array
}

/// Writes are slow enough to be in flight, and those of a dead controller land for up to `late_ms`.
pub fn late_writes(late_ms: u32) -> Faults {
    Faults {
        latency_us: 2000,
        late_writes_ms: late_ms,
        unabortable_writes: pick(&[false, true]),
        hangs_hold_writes: true,
        ..Faults::nasty()
    }
}

pub async fn registered(array: &SimDisk, key: u64) -> Disk {
    registered_with(array, key, Options { paths: PATHS_MAX, ..Options::default() }).await
}

pub async fn registered_with(array: &SimDisk, key: u64, options: Options) -> Disk {
    let disk = allmend_iscsi::connect(&array.url(), options).await.unwrap();
    disk.register(key).await.unwrap();
    disk.reserve().await.unwrap();
    disk.rely_on_reservation();
    disk
}

pub fn states(disk: &Disk) -> Vec<PathState> {
    let mut paths = disk.stats().paths;
    paths.sort_by(|left, right| left.portal.cmp(&right.portal));
    paths.iter().map(|path| path.state).collect()
}

pub async fn until(what: &str, is_so: impl Fn() -> bool) {
    let began = sim::elapsed();
    while !is_so() {
        assert!(sim::elapsed() - began < ms(120_000), "waited in vain until {what}");
        sleep(ms(10)).await;
    }
}

/// Lanes that each keep overwriting their own place, and check that it holds what they wrote last.
pub struct Load {
    pub lanes: Vec<Task<Error>>,
    pub longest_wait: Rc<Cell<Duration>>,
}

impl Load {
    pub fn start(array: &SimDisk, disk: &Disk, on: Host) -> Load {
        Load::start_in(0, array, disk, on)
    }

    pub fn start_in(area: u64, array: &SimDisk, disk: &Disk, on: Host) -> Load {
        let longest_wait = Rc::new(Cell::new(Duration::ZERO));
        let lane = |number: u64| {
            let (array, disk, longest_wait) = (array.clone(), disk.clone(), longest_wait.clone());
            let offset = (area * LANES + number) * LANE_BYTES as u64;
            on.spawn(async move {
                for round in 1u64.. {
                    let (began, new) = (sim::elapsed(), round.to_le_bytes().repeat(LANE_BYTES / 8));
                    if let Err(error) = disk.write(offset, new.clone().into()).await {
                        return error;
                    }
                    longest_wait.update(|longest| longest.max(sim::elapsed() - began));
                    sleep(ms(pick(&[0, 0, 0, 30]))).await;
                    assert!(array.peek(offset, LANE_BYTES) == new, "an old write has landed on a later one");
                }
                unreachable!()
            })
        };
        Load { lanes: (0..LANES).map(lane).collect(), longest_wait }
    }

    pub fn assert_running(&self) {
        assert!(!self.lanes.iter().any(Task::is_finished), "a write has failed");
    }
}

/// Takes a controller away in some way, brings it back, and leaves no time for the nodes to catch up.
pub async fn restart_controller(array: &SimDisk, number: usize) {
    array.set_controller(number, pick(&[Dead, Dead, Hung, Transitioning, ControllerState::Standby]));
    sleep(ms(random() % pick(&[20, 300, 3000]))).await;
    array.set_controller(number, pick(&[Optimized, Optimized, NonOptimized]));
    sleep(ms(random() % pick(&[20, 300, 1500]))).await;
}
