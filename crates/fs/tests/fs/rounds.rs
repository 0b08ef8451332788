//! What it costs a large cluster to learn that nobody holds its removed files. `ALLMEND_NODES` sets the size.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::sim::{self, Fault};
use allmend_env::{now, sleep, sleep_until, timeout};
use allmend_fs::{Error, FileId, Fs, KernelCache, Recall};
use futures::future::{LocalBoxFuture, join_all};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);
const FILES_EACH: u32 = 10;

fn on_farm(test: impl AsyncFnOnce(&[Node])) {
    let count = std::env::var("ALLMEND_NODES").map_or(64, |it| it.parse().unwrap());
    on_volume_with_slots(1, count, u64::from(count) * 256 * MIB, async |rig| {
        let mut nodes = join_all((0..count).map(|_| rig.mount())).await;
        nodes.sort_by_key(|node| node.fs().cluster().me());
        test(&nodes).await;
    });
}

fn sent(node: &Node, channels: &[Channel]) -> u64 {
    let counts = node.fs().cluster().stats().channels;
    channels.iter().filter_map(|it| counts.get(&(*it as u8))).sum()
}

/// What the sweeps have cost.
#[derive(Debug)]
struct Cost {
    questions_per_file: f64,
    /// The nodes that have asked others on anybody's behalf. No others need more than one connection for sweeps.
    askers: usize,
}

/// Each node removes a file a second that its neighbour has seen. All must be freed `within` so long of the last.
async fn remove_files(nodes: &[Node], begin: impl FnOnce(), within: Duration) -> Cost {
    let make = async |(number, node): (usize, &Node)| {
        let make = node.run(async move |fs| {
            let dir = mkdir(fs, fs.root(), &number.to_string()).await;
            let make = async |it: u32| put(fs, dir, &it.to_string(), b"").await.unwrap();
            (dir, join_all((0..FILES_EACH).map(make)).await)
        });
        let (dir, files) = make.await;
        let seen = files.clone();
        let look = async move |fs: &Fs| _ = join_all(seen.iter().map(|it| fs.getattr(*it))).await;
        nodes[(number + 1) % nodes.len()].run(look).await;
        (dir, files)
    };
    let made = join_all(nodes.iter().enumerate().map(make)).await;
    sleep(5 * SECOND).await;
    begin();
    let (began, count) = (now(), nodes.len() as u32);
    let remove = async |((node, (dir, files)), number): ((&Node, (FileId, Vec<FileId>)), u32)| {
        for name in 0..FILES_EACH {
            sleep_until(began + SECOND * name + SECOND * number / count).await;
            node.run(async move |fs| fs.unlink(dir, name.to_string().as_bytes()).await.unwrap()).await;
        }
        sleep(within).await;
        for file in files {
            assert!(matches!(node.run(async move |fs| fs.getattr(file).await).await, Err(Error::Stale)));
        }
    };
    join_all(nodes.iter().zip(made).zip(0..).map(remove)).await;
    let all = [Channel::Held, Channel::RelayHeld, Channel::GatherHeld];
    let cost = Cost {
        questions_per_file: nodes.iter().map(|it| sent(it, &all)).sum::<u64>() as f64
            / f64::from(count * FILES_EACH),
        askers: nodes.iter().filter(|it| sent(it, &all[..2]) > 0).count(),
    };
    println!("{count} nodes: {cost:?}");
    cost
}

#[test]
fn a_removed_file_costs_a_few_questions_however_many_nodes_there_are() {
    on_farm(async |nodes| {
        let cost = remove_files(nodes, || {}, 5 * SECOND).await;
        assert!(cost.questions_per_file < 3.0 && cost.askers <= nodes.len().div_ceil(32));
    });
}

#[test]
fn slow_gatherers_do_not_make_every_node_ask_every_other() {
    on_farm(async |nodes| {
        let slow = [nodes[0].host, nodes[1].host];
        let slow_down = || {
            let until = now() + 20 * SECOND;
            sim::on_failpoint(move |host, step| {
                (step == "fs.held.handed_in" && slow.contains(&host))
                    .then(|| Fault::Delay(until.saturating_duration_since(now())))
            });
        };
        let cost = remove_files(nodes, slow_down, 25 * SECOND).await;
        assert!(cost.questions_per_file < 3.0 && cost.askers <= nodes.len().div_ceil(32) + 2);
    });
}

/// A kernel whose programs hold every file, or none.
#[derive(Default)]
struct Kernel {
    holds: Cell<bool>,
}

impl KernelCache for Kernel {
    fn recall(&self, _: FileId, _: Recall) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn held_among(&self, mut files: Vec<FileId>) -> LocalBoxFuture<'static, Vec<FileId>> {
        files.retain(|_| self.holds.get());
        Box::pin(async { files })
    }
}

/// Removes a file that fills most of a volume, and writes another once the ordinary round is held up by a third node's `delay`.
/// Says what the write gave, and whether the file was freed in the end.
fn write_during_a_round(delay: Duration, is_held_by_then: bool) -> (Result<FileId, Error>, bool) {
    let mut outcome = None;
    on_volume_with_slots(1, 10, 320 * MIB, async |rig| {
        let mut nodes = join_all((0..10).map(|_| rig.mount())).await;
        nodes.sort_by_key(|node| node.fs().cluster().me());
        let (writer, reader, kernel) = (&nodes[5], &nodes[6], Rc::new(Kernel::default()));
        reader.fs().set_kernel_cache(kernel.clone());
        let write = async |fs: &Fs| put(fs, fs.root(), "cache", &vec![1; 160 * MIB as usize]).await;
        let file = writer.run(write).await.unwrap();
        reader.run(async move |fs| fs.getattr(file).await.unwrap()).await;
        writer.run(async |fs| fs.unlink(fs.root(), b"cache").await.unwrap()).await;
        Trap::set_for(&nodes[7], "fs.held.asked", Fault::Delay(delay)).sprung().await;
        sleep(SECOND / 10).await;
        kernel.holds.set(is_held_by_then);
        let written = timeout(2 * SECOND, writer.run(write)).await.expect("the write waits for the round");
        sleep(15 * SECOND).await;
        let attr = writer.run(async move |fs| fs.getattr(file).await).await;
        outcome = Some((written, matches!(attr, Err(Error::Stale))));
    });
    outcome.unwrap()
}

#[test]
fn a_write_that_needs_a_removed_files_room_waits_for_no_ordinary_round() {
    assert!(matches!(write_during_a_round(4 * SECOND, false), (Ok(_), true)));
}

#[test]
fn the_late_answers_of_an_ordinary_round_do_not_undo_newer_ones() {
    // They could do so only if they come when the file is due again.
    for delay in [2500, 4000, 4900].map(Duration::from_millis) {
        assert!(matches!(write_during_a_round(delay, true), (Err(Error::NoSpace), false)));
    }
}
