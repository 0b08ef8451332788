//! Jobs that only make changes, in a log and a directory that they all share. Each change must succeed, and be made once.
//!
//! They run on the nodes that confirm every change at once, so that no takeover has a reason to fail them.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::{Task, sleep};
use allmend_kernel_model::{Credentials, Result};
use libc::{O_APPEND, O_CREAT, O_EXCL, O_RDONLY, O_WRONLY, RENAME_NOREPLACE};

use super::Seat;
use crate::dice;

/// A line is its scribe's number, and then its own.
type Line = [u8; 4];

pub struct Scribes {
    witness: Rc<Seat>,
    is_stopped: Rc<Cell<bool>>,
    /// Each gives its number, and how many lines it has written.
    tasks: Vec<Task<(u16, u16)>>,
}

impl Scribes {
    pub async fn start(seats: &[Rc<Seat>]) -> Self {
        let (witness, is_stopped) = (seats[0].clone(), Rc::<Cell<bool>>::default());
        let start = |(seat, number): (&Rc<Seat>, u16)| {
            let (seat, is_stopped) = (seat.clone(), is_stopped.clone());
            seat.programs.spawn(async move {
                seat.await_service().await;
                let lines = write(&seat, number, &is_stopped).await;
                (
                    number,
                    lines.unwrap_or_else(|errno| panic!("the scribe on node {number} has failed: {errno}")),
                )
            })
        };
        let careful = seats.iter().zip(0..).filter(|(seat, _)| seat.precautions.confirm_within.is_zero());
        let tasks = careful.map(start).collect();
        Self { witness, is_stopped, tasks }
    }

    pub async fn stop_and_check(self) {
        self.is_stopped.set(true);
        let counts = futures::future::join_all(self.tasks).await;
        let reader = self.witness.kernel.process(Credentials::default());
        let read = async move {
            let file = reader.run(reader.open("journal".into(), O_RDONLY | O_CREAT, 0o644)).await?;
            let bytes = reader.run(reader.read(&file, 0, 1 << 20)).await?;
            reader.run(reader.close(file)).await.map(|()| bytes)
        };
        let log = self.witness.programs.spawn(read).await.expect("nothing was done to this node");
        assert_eq!(
            log.len(),
            counts.iter().map(|(_, count)| usize::from(*count) * size_of::<Line>()).sum::<usize>()
        );
        for (number, count) in counts {
            let own = log.chunks(size_of::<Line>()).filter(|it| it[..2] == number.to_be_bytes());
            assert!(
                own.eq((0..count).map(|it| line(number, it))),
                "scribe {number} has lost or doubled a line"
            );
        }
    }
}

fn line(scribe: u16, number: u16) -> Line {
    (u32::from(scribe) << 16 | u32::from(number)).to_be_bytes()
}

/// Each change of names fails if it is made twice, and the next one if it was not made.
async fn write(seat: &Seat, scribe: u16, is_stopped: &Cell<bool>) -> Result<u16> {
    let process = seat.kernel.process(Credentials::default());
    let log = process.run(process.open("journal".into(), O_WRONLY | O_CREAT | O_APPEND, 0o644)).await?;
    let [first, second, third] = ["a", "b", "c"].map(|name| format!("hot/scribe{scribe}{name}"));
    let mut count = 0;
    while !is_stopped.get() {
        process.run(process.write(&log, 0, &line(scribe, count))).await?;
        count += 1;
        let made = process.run(process.open((&*first).into(), O_WRONLY | O_CREAT | O_EXCL, 0o644)).await?;
        process.run(process.close(made)).await?;
        process.run(process.rename((&*first).into(), (&*second).into(), RENAME_NOREPLACE)).await?;
        process.run(process.link((&*second).into(), (&*third).into())).await?;
        for name in [&*second, &*third] {
            process.run(process.unlink(name.into())).await?;
        }
        process.run(process.mkdir((&*first).into(), 0o755)).await?;
        process.run(process.rmdir((&*first).into())).await?;
        sleep(dice::up_to_ms(&[2, 100])).await;
    }
    process.run(process.close(log)).await.map(|()| count)
}
