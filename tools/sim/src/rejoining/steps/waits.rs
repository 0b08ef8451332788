//! What one change waits for when the disk is far away, and whom it puts at risk when its commit never comes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault, Sim};
use allmend_env::{Task, sleep, timeout};
use allmend_kernel_model::{Change, Result};
use futures::future::join_all;

use super::{BYSTANDER, Call, Case, Local, PATIENCE, RIVAL, Scene, Step, Trial, VICTIM};
use crate::rejoining::Hall;

/// To the disk and back. Messages between nodes take next to nothing beside it.
const ROUND_TRIP: Duration = Duration::from_millis(12);

/// The call is made so often. A heartbeat or a checkpoint gets in the way of some.
const TRIALS: usize = 9;

/// Long enough for the disk's last answer to count no more, and well within the lease.
const PAUSE: Duration = Duration::from_millis(25);

/// How long a call is left waiting before its node ends.
const LINGERING: Duration = Duration::from_millis(300);

/// How often a neighbour looks at its file.
const LOOK_PERIOD: Duration = Duration::from_millis(3);

/// Has `work` done on three mounts that confirm every change at once. No thread is preempted, which would pass for a round trip.
fn in_hall<T>(work: impl AsyncFnOnce(&Hall) -> T) -> T {
    Sim::new(1).block_on(async {
        let hall = Hall::with_preemption(3, &[0], &[0]).await;
        join_all(hall.seats.iter().map(|seat| seat.await_service())).await;
        let outcome = work(&hall).await;
        hall.close().await;
        outcome
    })
}

fn trial<'a>(hall: &'a Hall, number: usize, case: &'a Case, scene: Scene) -> Trial<'a> {
    Trial {
        seats: &hall.seats,
        top: format!("trial{number}"),
        case,
        scene,
        step: Step::Never,
        has_rival: false,
    }
}

/// How many round trips to the disk the call of `case` waits for in a row, in the median. Meanwhile so many `neighbours` on its
/// node keep changing files of their own. It follows another change at once, so the disk has just answered.
pub fn round_trips(case: &Case, scene: Scene, neighbours: usize) -> u32 {
    in_hall(async |hall| {
        for seat in &hall.seats {
            sim::set_link_delay(seat.host, hall.disk_host, ROUND_TRIP / 2);
            sim::set_link_delay(hall.disk_host, seat.host, ROUND_TRIP / 2);
        }
        let mut times = Vec::new();
        for number in 0..TRIALS {
            let (trial, is_over) = (trial(hall, number, case, scene), Rc::new(Cell::new(false)));
            trial.set_scene().await;
            let work = Vec::from_iter((0..neighbours).map(|it| trial.keep_changing(it, is_over.clone())));
            // This brings the locks of the paths here.
            trial.view(VICTIM).await;
            trial.make(VICTIM, &Call::Write("b/.before", 0..1, 1)).await.expect("nothing has failed");
            let began = sim::elapsed();
            trial.make(VICTIM, &case.call).await.expect("nothing has failed");
            times.push(sim::elapsed() - began);
            is_over.set(true);
            join_all(work).await;
        }
        times.sort_unstable();
        times[TRIALS / 2].div_duration_f64(ROUND_TRIP).round() as u32
    })
}

/// Asks for the change of `case` on a node that has just lost its disk. Panics unless it is left to the successor.
pub fn after_a_cut(case: &Case, scene: Scene) {
    in_hall(async |hall| {
        let (trial, seat) = (trial(hall, 0, case, scene), &hall.seats[VICTIM]);
        let local = trial.set_scene().await;
        sim::cut(seat.host, hall.disk_host);
        sleep(PAUSE).await;
        let answer = trial.make(VICTIM, &case.call);
        sleep(LINGERING).await;
        seat.is_held.set(true);
        seat.host.power_off();
        sim::mend(seat.host, hall.disk_host);
        assert_eq!(trial.view(RIVAL).await, local.view(), "{trial}: the change was begun");
        seat.is_held.set(false);
        trial.expect_made_once(answer, local).await;
    });
}

/// Ends a node while the change of `case` waits for its commit, and a neighbour keeps looking at `path`. Panics if that costs a job.
pub fn beside_an_onlooker(case: &Case, scene: Scene, path: &'static str) {
    in_hall(async |hall| {
        let (trial, seat, is_over) =
            (trial(hall, 0, case, scene), &hall.seats[VICTIM], Rc::new(Cell::new(false)));
        let local = trial.set_scene().await;
        let (neighbour, victim) = (trial.keep_looking(path, is_over.clone()), seat.host);
        sleep(PAUSE).await;
        sim::on_failpoint(move |host, name| {
            (host == victim && name == "journal.commit.before_write").then_some(Fault::Delay(2 * LINGERING))
        });
        let answer = trial.make(VICTIM, &case.call);
        sleep(LINGERING).await;
        victim.power_off();
        sim::on_failpoint(|_, _| None);
        trial.expect_made_once(answer, local).await;
        is_over.set(true);
        neighbour.await;
    });
}

/// Has one thread read these `pieces` of a file in order, with a `pause` after each. Another node begins to write after the first.
/// Returns how many had been read when that write returned.
pub fn amid_a_long_read(pieces: &[u64], pause: Duration) -> usize {
    in_hall(async |hall| {
        let call = Call::Write("a/f", 0..9, 2);
        let case = Case {
            setup: vec![Call::Write("a/f", 0..9, 1)],
            rival: call.clone(),
            call,
            outage: Duration::ZERO,
            last_step: None,
            may_lose_its_file: false,
        };
        let trial = trial(hall, 0, &case, Scene { shared: &[], is_owner: false, is_maker: true });
        trial.set_scene().await;
        let longer = Call::Set("a/f", Change::Size(2 * pieces.iter().sum::<u64>()));
        trial.make(VICTIM, &longer).await.expect("nothing has failed");
        let (count, pieces) = (Rc::new(Cell::new(0)), pieces.to_vec());
        let counter = count.clone();
        // Either descriptor bypasses the page cache, and allows no stores.
        let access = match hall.seats[VICTIM].mappings {
            allmend_fuse::Mappings::Writable => libc::O_RDONLY,
            _ => libc::O_RDWR,
        };
        let reader = trial.start(VICTIM, async move |caller| {
            let (file, mut offset) = (caller.open("a/f", access).await?, 0);
            for length in pieces {
                offset += caller.process.read(&file, offset, length).await?.len() as u64;
                counter.update(|count| count + 1);
                sleep(pause).await;
            }
            caller.process.close(file).await
        });
        while count.get() == 0 {
            sleep(LOOK_PERIOD).await;
        }
        trial.make(RIVAL, &case.rival).await.expect("nothing has failed");
        let seen = count.get();
        reader.await.map(|()| seen).expect("nothing has failed")
    })
}

impl Trial<'_> {
    /// Has the neighbour with this `number` change a file that no view shows.
    fn keep_changing(&self, number: usize, is_over: Rc<Cell<bool>>) -> Task<()> {
        self.start(VICTIM, async move |caller| {
            let file =
                caller.open(&format!("b/.{number}"), libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND).await;
            let file = file.expect("nothing has failed");
            while !is_over.get() {
                caller.process.write(&file, 0, b"-").await.expect("nothing has failed");
                sleep(crate::dice::up_to_ms(&[3])).await;
            }
            caller.process.close(file).await.expect("nothing has failed");
        })
    }

    fn keep_looking(&self, path: &'static str, is_over: Rc<Cell<bool>>) -> Task<()> {
        self.start(VICTIM, async move |caller| {
            while !is_over.get() {
                _ = caller.process.stat((&*caller.path(path)).into()).await;
                sleep(LOOK_PERIOD).await;
            }
        })
    }

    /// Waits for the successor's `answer` to the call, which found the state `local`.
    async fn expect_made_once(&self, answer: Task<Result<()>>, mut local: Local) {
        let answer = timeout(PATIENCE, answer).await.unwrap_or_else(|_| panic!("{self}: the call hangs"));
        self.seats[VICTIM].await_service().await;
        assert!(self.seats[VICTIM].barred.borrow().is_empty(), "{self}: a job was barred");
        assert_eq!(answer, local.make(self.case.call.clone()), "{self}: the answer");
        for node in [VICTIM, RIVAL, BYSTANDER] {
            assert_eq!(self.view(node).await, local.view(), "{self}: what node {node} shows");
        }
    }
}
