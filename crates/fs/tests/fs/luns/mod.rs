//! A volume on several LUNs, each of which is an array of its own. `ALLMEND_SEEDS=100` runs each case with more seeds.

mod adding;
mod faults;
mod moving;
mod refusals;

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{Host, Sim};
use allmend_env::{self as env, sleep};
use allmend_fs::{Config, Fs, Plan, VolumeError};
use allmend_iscsi::Disk;
use allmend_luns::{Connect, Luns};
use futures::future::LocalBoxFuture;

use crate::rig::*;

const LUN_BYTES: u64 = 256 * MIB;
const PLAN: Plan = Plan { slots: Some(4), journal_bytes: Some(4 * MIB) };
const FRAME_BYTES: u64 = 700_000;

/// Some arrays, the volume on the first few, and the files that have been closed there.
#[derive(Clone)]
struct Site {
    arrays: Rc<[SimDisk]>,
    url: Rc<RefCell<String>>,
    nodes: Rc<RefCell<Vec<Node>>>,
    frames: Rc<RefCell<Vec<u64>>>,
}

fn connector() -> Connect {
    Rc::new(|_, url| Box::pin(async move { allmend_iscsi::connect(&url.parse()?, Default::default()).await }))
}

fn machine() -> Host {
    let number = env::random() as u16;
    Host::new(format!("machine{number}"), Ipv4Addr::from_bits(0x0a01_0000 | u32::from(number)).into())
}

async fn until(what: &str, is_so: impl Fn() -> bool) {
    let began = env::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(120), "waited in vain until {what}");
        sleep(Duration::from_millis(1)).await;
    }
}

/// Runs `test` with five arrays and a volume on so many `luns`. Afterwards every file must be there, and `fsck` content.
fn on_luns(case: impl std::fmt::Debug, luns: usize, test: impl AsyncFn(&Site)) {
    on_controllers(case, luns, 1, test);
}

fn on_controllers(case: impl std::fmt::Debug, luns: usize, controllers: u16, test: impl AsyncFn(&Site)) {
    for seed in 0..std::env::var("ALLMEND_SEEDS").map_or(1, |seeds| seeds.parse().unwrap()) {
        println!("{case:?}, seed {seed}");
        let site = |luns| async move { Site::start(luns, controllers).await };
        play(
            seed,
            Box::pin(async {
                let site = site(luns).await;
                test(&site).await;
                site.finish().await;
            }),
        );
    }
}

fn play(seed: u64, test: LocalBoxFuture<'_, ()>) {
    let mut sim = Sim::new(seed);
    std::env::var("ALLMEND_LOG").iter().for_each(|filter| sim.print_log(filter));
    sim.block_on(test);
}

impl Site {
    async fn start(luns: usize, controllers: u16) -> Self {
        let array = |number: u8| {
            let host = Host::new(format!("array{number}"), Ipv4Addr::new(10, 0, 1, 1 + number).into());
            SimDisk::with_controllers(host, LUN_BYTES, controllers)
        };
        let arrays: Rc<[_]> = (0..5).map(array).collect();
        let url = Rc::new(RefCell::new(arrays[0].url().to_string()));
        let site = Self { arrays, url, nodes: Rc::default(), frames: Rc::default() };
        match luns {
            1 => allmend_fs::mkfs(&connect(&site.arrays[0]).await, PLAN, false).await.unwrap(),
            _ => site.mkfs(&Vec::from_iter(0..luns), false).await.unwrap(),
        };
        site
    }

    fn url_of(&self, array: usize) -> String {
        self.arrays[array].url().to_string()
    }

    async fn mkfs(&self, arrays: &[usize], force: bool) -> Result<allmend_format::Superblock, VolumeError> {
        let urls = Vec::from_iter(arrays.iter().map(|array| self.url_of(*array)));
        allmend_fs::mkfs_on(connector(), &urls, PLAN, (force, false), (0, 0)).await
    }

    fn make_nasty(&self) {
        self.arrays.iter().for_each(|array| array.set_faults(Faults::nasty()));
    }

    async fn open(&self) -> Result<Disk, VolumeError> {
        let url = self.url.borrow().clone();
        Ok(Luns::open(connector()(0, url).await?, connector()).await?.disk())
    }

    async fn try_mount_on(&self, host: Host) -> Result<Node, VolumeError> {
        let site = self.clone();
        let fs = host.spawn(async move { Fs::mount(site.open().await?, Config::default()).await }).await?;
        self.nodes.borrow_mut().push(Node::new(host, fs.clone()));
        Ok(Node::new(host, fs))
    }

    async fn mount(&self) -> Node {
        self.try_mount_on(machine()).await.unwrap()
    }

    /// Has each node leave that still can.
    async fn unmount_all(&self) {
        for node in self.nodes.take() {
            if node.host.is_running() && node.fs().cluster().why_stopped().is_none() {
                node.run(async |fs| fs.unmount().await.unwrap()).await;
            }
            node.host.kill();
        }
    }

    /// Starts to write a file, which counts once it has been closed.
    fn start_frame(&self, node: &Node) -> env::Task<bool> {
        let (number, frames) = (env::random(), self.frames.clone());
        node.run(async move |fs| {
            let write = async {
                let handle = create(fs, fs.root(), &number.to_string()).await?;
                fs.write(&handle, allmend_fs::WriteAt::End, &noise(number, FRAME_BYTES)).await?;
                fs.flush(&handle).await
            };
            write.await.map(|()| frames.borrow_mut().push(number)).is_ok()
        })
    }

    async fn write_frames(&self, node: &Node, count: usize) {
        for _ in 0..count {
            assert!(self.start_frame(node).await);
        }
    }

    /// Has `node` write a file every so often, until it fails or the result is dropped.
    fn keep_writing(&self, node: &Node) -> Rc<()> {
        let (site, node, wanted) = (self.clone(), node.clone(), Rc::new(()));
        let is_wanted = Rc::downgrade(&wanted);
        node.host.spawn(async move {
            for _ in 0..40 {
                if is_wanted.strong_count() == 0 || !site.start_frame(&node).await {
                    break;
                }
                sleep(Duration::from_millis(50)).await;
            }
        });
        wanted
    }

    async fn read_frames(&self, node: &Node) {
        let numbers = self.frames.borrow().clone();
        let read = node.run(async move |fs| {
            for number in numbers {
                let file = find(fs, fs.root(), &number.to_string()).await.expect("it was closed");
                assert!(contents(fs, file).await == noise(number, FRAME_BYTES));
            }
        });
        read.await;
    }

    async fn fsck(&self, options: allmend_fsck::Options) -> Result<allmend_fsck::Report, String> {
        let disk = self.open().await.map_err(|error| error.to_string())?;
        allmend_fsck::check(&disk, options).await.map_err(|error| error.to_string())
    }

    async fn finish(&self) {
        allmend_env::sim::on_failpoint(|_, _| None);
        self.read_frames(&self.mount().await).await;
        self.unmount_all().await;
        let report = self.fsck(allmend_fsck::Options { data: true, ..Default::default() }).await.unwrap();
        assert!(report.is_clean(), "{report}");
    }

    fn snapshot(&self, array: usize) -> Vec<u8> {
        self.arrays[array].peek(0, LUN_BYTES as usize)
    }

    /// Has `array` hold `snapshot`, and tells nobody.
    fn restore(&self, array: usize, snapshot: &[u8]) {
        for (offset, bytes) in (0..).step_by(MIB as usize).zip(snapshot.chunks(MIB as usize)) {
            if self.arrays[array].peek(offset, bytes.len()) != bytes {
                self.arrays[array].poke(offset, bytes);
            }
        }
    }

    fn written_bytes(&self) -> Vec<u64> {
        self.arrays.iter().map(|array| array.counters().written_bytes).collect()
    }

    /// A mount and `fsck` must both refuse with each of `words`, and write nothing.
    async fn expect_refusal(&self, words: &[&str]) {
        let before = self.written_bytes();
        let of_mount = self.try_mount_on(machine()).await.err().expect("it has mounted").to_string();
        let repair = allmend_fsck::Options { repair: true, ..Default::default() };
        for refusal in [of_mount, self.fsck(repair).await.expect_err("fsck has run")] {
            assert!(words.iter().all(|word| refusal.contains(word)), "{refusal}");
        }
        assert_eq!(self.written_bytes(), before);
    }

    /// What `allmend lun add` does while a node is mounted.
    async fn add(&self, array: usize, slots: Option<u16>) -> Result<(), VolumeError> {
        let disk = self.open().await?;
        let newcomer = allmend_fs::prepare_lun(&disk, &self.url_of(array), slots, false, false).await?;
        assert!(allmend_fs::order_lun(&disk, &newcomer, slots).await?);
        Ok(())
    }
}
