//! Measures the locks alone, in real time: one thread for each node, over loopback.
//!
//!     cargo run --release -p allmend-locks --example measure -- [NODES] [LOCKS_EACH]

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use allmend_cluster::{Cluster, Replay, format_disk};
use allmend_disk::{Server, Settings};
use allmend_env::{block_on, random, sleep, spawn};
use allmend_format::{Plan, Superblock};
use allmend_iscsi::{Options, Url};
use allmend_locks::{Config, Holder, Key, Locks, Mode};
use bytes::Bytes;
use futures::future::{LocalBoxFuture, join_all};
use tokio::sync::{mpsc, oneshot};

const DISK_BYTES: u64 = 1 << 40;
const PHASE: Duration = Duration::from_secs(4);

/// Has nothing to make durable.
struct Nobody;

impl Holder for Nobody {
    fn downconvert(
        self: Rc<Self>,
        _: Key,
        _: Mode,
        _: Option<Mode>,
    ) -> LocalBoxFuture<'static, Option<Bytes>> {
        Box::pin(async { None })
    }
}

type PendingRequest = Box<dyn FnOnce(Cluster, Locks) + Send>;

/// A node's thread, which ends when this is dropped.
struct Node(mpsc::UnboundedSender<PendingRequest>);

impl Node {
    fn mount(url: Url, superblock: Superblock, cached_max: usize) -> Self {
        let (sender, mut pending_requests) = mpsc::unbounded_channel::<PendingRequest>();
        std::thread::spawn(move || {
            block_on(async {
                let disk = allmend_iscsi::connect(&url, Options::default()).await.unwrap();
                let replay: Replay = Rc::new(|_| Box::pin(async { Ok(()) }));
                let cluster = Cluster::join(disk, superblock, Default::default(), replay).await.unwrap();
                let holder: Rc<dyn Holder> = Rc::new(Nobody);
                let locks = Locks::start(cluster.clone(), Config { cached_max }, Rc::downgrade(&holder));
                while let Some(pending_request) = pending_requests.recv().await {
                    pending_request(cluster.clone(), locks.clone());
                }
            });
        });
        Self(sender)
    }

    fn run<T: Send + 'static>(
        &self,
        work: impl AsyncFnOnce(Cluster, Locks) -> T + Send + 'static,
    ) -> LocalBoxFuture<'static, T> {
        let (sender, result) = oneshot::channel();
        let pending_request =
            |cluster, locks| drop(spawn(async { drop(sender.send(work(cluster, locks).await)) }));
        self.0.send(Box::new(pending_request)).unwrap();
        Box::pin(async { result.await.unwrap() })
    }
}

fn key(id: u64) -> Key {
    Key { space: 0, id, serial: 0, born: None }
}

async fn messages(nodes: &[Node]) -> u64 {
    let sent = |node: &Node| node.run(async |_, locks| locks.stats().messages.values().sum::<u64>());
    join_all(nodes.iter().map(sent)).await.into_iter().sum()
}

/// Has every node take one lock over and over, exclusively once in `writes_one_in` times.
async fn contend(nodes: &[Node], writes_one_in: u64) {
    let (id, before) = (random(), messages(nodes).await);
    let contend = |node: &Node| {
        node.run(async move |_, locks| {
            let (began, before) = (Instant::now(), locks.stats().grants);
            while began.elapsed() < PHASE {
                let mode =
                    if random().is_multiple_of(writes_one_in) { Mode::Exclusive } else { Mode::Shared };
                drop(locks.lock(key(id), mode).await.unwrap());
                allmend_env::yield_now().await;
            }
            locks.stats().grants - before
        })
    };
    let grants: u64 = join_all(nodes.iter().map(contend)).await.into_iter().sum();
    let each = (messages(nodes).await - before) as f64 / grants as f64;
    println!(
        "one lock, 1 write in {writes_one_in}: {} grants/s, {each:.1} messages each",
        grants / PHASE.as_secs()
    );
}

async fn fill(locks: Locks, count: usize) {
    let left = Cell::new(count);
    let fill = async |_| {
        while left.replace(left.get().saturating_sub(1)) > 0 {
            drop(locks.lock(key(random()), Mode::Shared).await.unwrap());
        }
    };
    join_all((0..256).map(fill)).await;
}

/// Asks for a new lock every quarter of a millisecond, and notes the longest wait in microseconds.
async fn probe(locks: Locks, longest: Arc<AtomicU64>) {
    loop {
        for _ in 0..4 {
            let (locks, longest, began) = (locks.clone(), longest.clone(), Instant::now());
            spawn(async move {
                drop(locks.lock(key(random()), Mode::Exclusive).await);
                longest.fetch_max(began.elapsed().as_micros() as u64, Relaxed);
            });
        }
        sleep(Duration::from_micros(1)).await;
    }
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|number| number.parse::<usize>().expect("a number"));
    let (size, locks_each) = (numbers.next().unwrap_or(8).max(4), numbers.next().unwrap_or(100_000));
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let server = Server::start(Settings::new(dir.path(), DISK_BYTES)).unwrap();
    let superblock = Superblock::plan(DISK_BYTES, Plan::default(), random).unwrap();
    let mount = || Node::mount(server.url(), superblock.clone(), locks_each);
    block_on(async {
        format_disk(&allmend_iscsi::connect(&server.url(), Options::default()).await.unwrap(), &superblock)
            .await
            .unwrap();
        let mut nodes: Vec<_> = (0..size).map(|_| mount()).collect();
        messages(&nodes).await;
        sleep(PHASE).await;
        contend(&nodes, 1).await;
        contend(&nodes, 10).await;

        let began = Instant::now();
        join_all(nodes.iter().map(|node| node.run(async move |_, locks| fill(locks, locks_each).await)))
            .await;
        println!("first grants: {:.0}/s", (size * locks_each) as f64 / began.elapsed().as_secs_f64());
        let hits = nodes[0].run(async |_, locks| {
            let began = Instant::now();
            for _ in 0..1_000_000 {
                drop(locks.lock(key(1), Mode::Shared).await);
            }
            began.elapsed() / 1_000_000
        });
        println!("a cached lock, taken and dropped: {:?}", hits.await);

        let longest = Arc::new(AtomicU64::new(0));
        let noted = longest.clone();
        drop(nodes[0].run(async |_, locks| probe(locks, noted).await));
        let report = async |event: &str| {
            sleep(PHASE).await;
            println!("longest wait, {event}: {:.1} ms", longest.swap(0, Relaxed) as f64 / 1000.0);
        };
        report("nothing happening").await;
        let _newcomer = mount();
        report("a node joining").await;
        let leave = async |cluster: Cluster, locks: Locks| {
            locks.leave().await;
            cluster.leave().await;
        };
        nodes.remove(1).run(leave).await;
        report("a node leaving").await;
        nodes.drain(1..3);
        report("two nodes dying").await;
    });
}
