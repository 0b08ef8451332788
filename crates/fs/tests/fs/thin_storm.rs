//! A thin disk fills again and again while nodes work and die. No use of a reserve may cost a file that was synced.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::Error as DiskError;
use allmend_disk::Faults;
use allmend_env::{random, sim, sleep, timeout};
use allmend_fs::{Error, Fs, Plan, Result, WriteAt};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);

/// What the jobs on all nodes share.
#[derive(Default)]
struct Jobs {
    /// The number and length of each file that was synced, and that nobody has set out to delete.
    synced: RefCell<BTreeMap<u64, u64>>,
    next_number: Cell<u64>,
    is_over: Cell<bool>,
}

impl Jobs {
    fn start_on(self: &Rc<Self>, node: &Node) {
        let jobs = self.clone();
        node.run(async move |fs| tokio::join!(jobs.work(fs), jobs.work(fs), jobs.work(fs)));
    }

    async fn work(&self, fs: &Fs) {
        while !self.is_over.get() {
            let doomed = pick(&[true, false, false]).then(|| self.synced.borrow_mut().pop_first()).flatten();
            match doomed {
                Some((number, _)) => _ = fs.unlink(fs.root(), number.to_string().as_bytes()).await.unwrap(),
                None => match self.save(fs).await {
                    Err(Error::Disk(DiskError::NoSpace)) => sleep(SECOND / 50).await,
                    saved => saved.unwrap(),
                },
            }
        }
    }

    async fn save(&self, fs: &Fs) -> Result<()> {
        let (number, bytes) = (self.next_number.get(), pick(&[0, 100, 3000, 9000, 70_000]));
        self.next_number.set(number + 1);
        let file = create(fs, fs.root(), &number.to_string()).await?;
        fs.write(&file, WriteAt::End, &noise(number, bytes)).await?;
        fs.flush(&file).await?;
        fs.sync().await?;
        fs.fsync_directory(fs.root()).await?;
        self.synced.borrow_mut().insert(number, bytes);
        Ok(())
    }
}

fn pick<T: Copy>(choices: &[T]) -> T {
    choices[random() as usize % choices.len()]
}

#[test]
fn no_synced_file_is_lost_to_an_unmap_of_a_reserve() {
    for (seed, unmap_delay_ms) in [(1, 0), (2, 80)] {
        let plan = Plan { slots: Some(6), journal_bytes: Some(4 * MIB) };
        on_planned_volume(seed, plan, 4 << 30, async |rig| {
            let (jobs, mut nodes) = (Rc::new(Jobs::default()), Vec::new());
            let faults =
                Faults { torn_writes: true, late_writes_ms: 300, jitter_us: 2000, ..Faults::default() };
            rig.disk.set_faults(Faults { unmap_delay_ms, ..faults });
            for _ in 0..6 {
                rig.disk.set_backing_bytes(u64::MAX);
                while nodes.len() < 3 {
                    nodes.push(rig.mount().await);
                    jobs.start_on(&nodes[nodes.len() - 1]);
                }
                sleep(SECOND).await;
                rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + pick(&[0, 100_000]));
                sleep(Duration::from_millis(random() % 200)).await;
                rig.kill(&nodes.remove(pick(&[0, 1, 2])));
                sleep(SECOND).await;
            }
            rig.disk.set_backing_bytes(u64::MAX);
            jobs.is_over.set(true);
            let idle = async {
                while Rc::strong_count(&jobs) > 1 {
                    sleep(SECOND / 10).await;
                }
            };
            timeout(60 * SECOND, idle).await.expect("every call ends");
            assert!(sim::reached_counts().contains_key("a journal gave up some of its reserve"));
            let check = async move |fs: &Fs| {
                for (number, bytes) in jobs.synced.take() {
                    let file = find(fs, fs.root(), &number.to_string()).await.expect("it was synced");
                    assert!(contents(fs, file).await == noise(number, bytes), "file {number}");
                }
            };
            nodes[0].run(check).await;
        });
    }
}
