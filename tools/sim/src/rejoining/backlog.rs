//! A node that has more callers than it can serve within a lease.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Sim};
use allmend_env::sleep;
use allmend_kernel_model::{Credentials, Process};
use futures::future::join_all;

use super::{Hall, Seat};
use crate::dice;
use crate::syscalls::Speed;

const REQUESTS_PER_MS: u32 = 10;
const DIRECTORIES: usize = 200;

/// Long enough for what has been made to count as quiet.
const SETTLING: Duration = Duration::from_secs(40);
const WARM_UP: Duration = Duration::from_secs(2);
const LENGTH: Duration = Duration::from_secs(4);

/// How many files a second so many `threads` get through, if each takes one after the other, looks at it twice and opens it.
pub fn files_per_second(threads: usize) -> f64 {
    Sim::new(1).block_on(async {
        sim::set_time_limit(Duration::from_secs(300));
        let hall = Hall::open(1, &[0]).await;
        let seat = &hall.seats[0];
        seat.speed.set(Some(Speed::Limited(REQUESTS_PER_MS)));
        seat.await_service().await;
        run_as(seat, 0, make_files).await;
        sleep(SETTLING).await;
        let (start, done) = (sim::elapsed() + WARM_UP, Rc::new(Cell::new(0)));
        let read = |done: Rc<Cell<u32>>| {
            run_as(seat, 1000, async move |process| {
                while sim::elapsed() < start + LENGTH {
                    read_file(process, &path_of(dice::below(DIRECTORIES))).await;
                    done.update(|done| done + u32::from((start..start + LENGTH).contains(&sim::elapsed())));
                }
            })
        };
        join_all((0..threads).map(|_| read(done.clone()))).await;
        f64::from(done.get()) / LENGTH.as_secs_f64()
    })
}

pub(super) async fn run_as(seat: &Seat, uid: u32, work: impl AsyncFnOnce(&Process) + 'static) {
    let process = seat.kernel.process(Credentials { uid, gid: uid });
    seat.programs.spawn(async move { process.run(Box::pin(work(&process))).await }).await;
}

fn path_of(number: usize) -> String {
    format!("assets/set{}/item{number}/latest/file", number % 10)
}

async fn make_files(process: &Process) {
    for path in (0..DIRECTORIES).map(path_of) {
        for (end, _) in path.match_indices('/') {
            _ = process.mkdir(path[..end].into(), 0o755).await;
        }
        let file = process.open((&*path).into(), libc::O_CREAT | libc::O_WRONLY, 0o644).await;
        process.close(file.expect("it is new")).await.expect("nothing fails");
    }
}

async fn read_file(process: &Process, path: &str) {
    for _ in 0..2 {
        process.stat(path.into()).await.expect("it exists");
    }
    let file = process.open(path.into(), libc::O_RDONLY, 0).await.expect("anybody may read it");
    process.close(file).await.expect("nothing fails");
}
