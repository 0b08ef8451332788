//! The jobs, and node 0, which changes their assets and reads back what they leave.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::{Task, sleep};
use allmend_fuse::Mappings;
use allmend_kernel_model::{Credentials, File, Process, Result};
use libc::{O_CREAT, O_RDONLY, O_RDWR, O_WRONLY};
use rustix::io::Errno;

use super::Seat;
use crate::dice::{self, one_in, pick};

pub struct Shop {
    witness: Rc<Seat>,
    /// What the files `clock` and `asset` hold at least. The first is changed in place, and the second replaced.
    time: Cell<u64>,
    jobs_begun: Cell<u32>,
    outcomes: Cell<[u32; 2]>,
    is_closed: Cell<bool>,
}

/// One job, and what it believes.
struct Job {
    process: Process,
    /// The files that it has left, and their bytes.
    left: Vec<(String, Vec<u8>)>,
    misled: Option<String>,
}

fn number(bytes: Vec<u8>) -> u64 {
    bytes.try_into().map_or(0, u64::from_le_bytes)
}

impl Job {
    fn on(seat: &Seat) -> Self {
        Self { process: seat.kernel.process(Credentials::default()), left: Vec::new(), misled: None }
    }

    async fn open(&self, path: &str, flags: i32) -> Result<File> {
        self.process.run(self.process.open(path.into(), flags, 0o644)).await
    }

    async fn put(&self, path: &str, bytes: &[u8]) -> Result<()> {
        let (process, file) = (&self.process, self.open(path, O_WRONLY | O_CREAT).await?);
        process.run(process.write(&file, 0, bytes)).await?;
        process.run(process.close(file)).await
    }

    async fn publish(&self, part: &str, path: &str, bytes: &[u8]) -> Result<()> {
        self.put(part, bytes).await?;
        self.process.run(self.process.rename(part.into(), path.into(), 0)).await
    }

    async fn get(&self, path: &str) -> Result<Vec<u8>> {
        let (process, file) = (&self.process, self.open(path, O_RDONLY).await?);
        let bytes = process.run(process.read(&file, 0, 1 << 16)).await?;
        process.run(process.close(file)).await.map(|()| bytes)
    }

    async fn work(&mut self, name: &str, time: &Cell<u64>, can_store: bool) -> Result<()> {
        let (process, mut left, mut misled) = (&self.process, Vec::new(), None);
        process.run(process.mkdir(name.into(), 0o755)).await?;
        let (log_name, mut logged) = (format!("{name}/log"), Vec::new());
        let log =
            self.open(&log_name, if one_in(4) && can_store { O_RDWR } else { O_WRONLY } | O_CREAT).await?;
        let (clock, asset) = (self.open("clock", O_RDONLY).await?, self.open("asset", O_RDONLY).await?);
        let version = process.run(process.read(&asset, 0, 8)).await?;
        let pages = process.run(process.mmap(&clock)).await?;
        let maps_clock = one_in(3);
        for frame in 0..dice::between(1..=4) {
            sleep(dice::up_to_ms(&[2, 400])).await;
            let due = time.get();
            let mut seen = vec![process.run(process.read(&clock, 0, 8)).await?, self.get("asset").await?];
            if maps_clock {
                sleep(dice::up_to_ms(&[2, 400])).await;
                let due = time.get();
                let loaded = number(process.run(process.load(&pages, 0, 8)).await.map_err(|_| Errno::FAULT)?);
                misled = misled.or((loaded < due).then(|| format!("loaded {loaded} when {due} was due")));
            }
            let seen = Vec::from_iter(seen.drain(..).map(number));
            if seen.iter().any(|seen| *seen < due)
                || process.run(process.read(&asset, 0, 8)).await? != version
            {
                misled = Some(format!("saw {seen:?} when {due} was due, or its open asset changed"));
            }
            let (path, bytes) = (
                format!("{}/{name}-{frame}", pick(&["hot", name])),
                name.repeat(pick(&[1, 999])).into_bytes(),
            );
            self.publish(&format!("{path}.part"), &path, &bytes).await?;
            left.push((path, bytes));
            process.run(process.write(&log, frame, &[1])).await?;
            logged.push(1);
        }
        if log.is_readable() {
            let own = process.run(process.mmap(&log)).await?;
            process.run(process.store(&own, 0, &[2])).await.map_err(|_| Errno::FAULT)?;
            logged[0] = 2;
            sleep(dice::up_to_ms(&[2, 400])).await;
            process.run(process.munmap(own)).await;
        }
        process.run(process.close(log)).await?;
        left.push((log_name, logged));
        (self.left, self.misled) = (left, misled);
        Ok(())
    }
}

impl Shop {
    pub async fn open(witness: Rc<Seat>) -> Rc<Self> {
        witness.await_service().await;
        let (time, jobs_begun, outcomes, is_closed) = Default::default();
        let shop = Rc::new(Self { witness, time, jobs_begun, outcomes, is_closed });
        let (programs, job) = (shop.witness.programs, Job::on(&shop.witness));
        let prepare = async move {
            job.process.run(job.process.mkdir("hot".into(), 0o755)).await?;
            job.put("clock", &[0; 8]).await.and(job.put("asset", &[0; 8]).await)
        };
        programs.spawn(prepare).await.expect("nothing has failed yet");
        programs.spawn(shop.clone().keep_changing());
        shop
    }

    async fn keep_changing(self: Rc<Self>) {
        let job = Job::on(&self.witness);
        while !self.is_closed.get() {
            let bytes = (self.time.get() + 1).to_le_bytes();
            let changed = job.put("clock", &bytes).await.and(job.publish("next", "asset", &bytes).await);
            changed.expect("a call on a node that nothing was done to has failed");
            self.time.update(|time| time + 1);
            sleep(dice::up_to_ms(&[50, 600])).await;
        }
    }

    pub fn keep_running_jobs(self: &Rc<Self>, seat: Rc<Seat>) -> Task<()> {
        let shop = self.clone();
        seat.programs.spawn(async move {
            seat.await_service().await;
            while !shop.is_closed.get() {
                shop.jobs_begun.update(|count| count + 1);
                let (name, mut job, rejoins) =
                    (format!("job{}", shop.jobs_begun.get()), Job::on(&seat), seat.rejoins.get());
                let outcome = job.work(&name, &shop.time, seat.mappings == Mappings::Writable).await;
                shop.outcomes.update(|[good, bad]| {
                    [good + u32::from(outcome.is_ok()), bad + u32::from(outcome.is_err())]
                });
                let is_excused = seat.rejoins.get() > rejoins || !seat.is_served.get();
                assert!(
                    outcome.is_ok() || is_excused,
                    "{name} on {} has failed for nothing: {outcome:?}",
                    seat.host.name()
                );
                assert_eq!(job.misled, None, "{name} has gone on");
                let (reader, left) = (Job::on(&shop.witness), job.left);
                let check = async move {
                    for (path, bytes) in left {
                        assert!(
                            reader.get(&path).await == Ok(bytes),
                            "{name} has succeeded, and has lost {path}"
                        );
                    }
                };
                shop.witness.programs.spawn(check).await;
            }
        })
    }

    pub fn close(&self) {
        self.is_closed.set(true);
    }

    pub fn outcomes(&self) -> [u32; 2] {
        self.outcomes.get()
    }
}
