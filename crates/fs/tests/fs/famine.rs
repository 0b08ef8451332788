//! A whole farm that starves at once. Times are the simulator's, with every disk command taking a millisecond.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env as env;
use allmend_fs::{Allocate, Error, Fs, Handle, WriteAt};
use futures::future::join_all;

use crate::rig::*;

const WRITERS_PER_NODE: usize = 4;
const WRITE_BYTES: u64 = 64 << 10;

/// What the writers of all nodes have seen.
#[derive(Default)]
struct Tally {
    longest_wait: Cell<Duration>,
    written_bytes: Cell<u64>,
    refusals: Cell<u64>,
    /// Once this is set, each writer stops at its next refusal.
    is_over: Cell<bool>,
}

impl Tally {
    async fn write_until_over(&self, fs: &Fs, file: &Handle) {
        loop {
            let began = env::now();
            let written = fs.write(file, WriteAt::End, &[1; WRITE_BYTES as usize]).await;
            self.longest_wait.update(|longest| longest.max(began.elapsed()));
            match written {
                Ok(_) => self.written_bytes.update(|sum| sum + WRITE_BYTES),
                Err(Error::NoSpace) if self.is_over.get() => return fs.flush(file).await.unwrap(),
                Err(Error::NoSpace) => self.refusals.update(|count| count + 1),
                Err(error) => panic!("{error}"),
            }
        }
    }
}

async fn preallocate(fs: &Fs, name: &str, bytes: u64) -> Handle {
    let file = create(fs, fs.root(), name).await.unwrap();
    fs.allocate(&file, Allocate::Reserve { keep_size: false }, 0, bytes).await.unwrap();
    file
}

/// Fills a volume from all nodes but three. Two of those die holding orphans, and the third frees a
/// little all the while, so that the volume is never quite full for long.
fn starve(nodes: usize) {
    const HOARD_BYTES: u64 = 8 * MIB;
    const CRUMBS: u64 = 200;
    on_volume_with_slots(1, nodes as u16, (768 + 4 * nodes as u64) * MIB, async |rig| {
        let mut writers = join_all((0..nodes).map(|_| rig.mount())).await;
        let (victims, janitor) = (writers.split_off(nodes - 2), writers.pop().unwrap());
        for victim in &victims {
            let hoard = victim.run(async |fs| {
                let file = preallocate(fs, "hoard", HOARD_BYTES).await;
                fs.unlink(fs.root(), b"hoard").await.unwrap();
                fs.sync().await.unwrap();
                env::spawn(async move {
                    std::future::pending::<()>().await;
                    drop(file)
                });
            });
            hoard.await;
        }
        let mut files = Vec::new();
        for (number, node) in writers.iter().flat_map(|node| [node; WRITERS_PER_NODE]).enumerate() {
            let file = node.run(async move |fs| create(fs, fs.root(), &number.to_string()).await.unwrap());
            files.push((node, file.await));
        }
        let crumbs = janitor.run(async move |fs| {
            let crumbs = preallocate(fs, "crumbs", CRUMBS * WRITE_BYTES).await;
            env::sleep(Duration::from_secs(1)).await;
            let free_bytes = fs.statfs().await.unwrap().free_blocks * 4096;
            preallocate(fs, "ballast", free_bytes - nodes as u64 * MIB).await;
            crumbs
        });
        let crumbs = crumbs.await;

        rig.disk.set_faults(Faults { latency_us: 1000, ..rig.disk.faults() });
        let tally = Rc::new(Tally::default());
        let write = |(node, file): (&Node, Handle)| {
            let tally = tally.clone();
            node.run(async move |fs| tally.write_until_over(fs, &file).await)
        };
        let writing: Vec<_> = files.into_iter().map(write).collect();
        let freeing = janitor.run(async move |fs| {
            for crumb in 0..CRUMBS {
                env::sleep(Duration::from_millis(25)).await;
                fs.allocate(&crumbs, Allocate::Punch, crumb * WRITE_BYTES, WRITE_BYTES).await.unwrap();
            }
        });
        while tally.refusals.get() == 0 {
            env::sleep(Duration::from_millis(10)).await;
        }
        victims.iter().for_each(|victim| rig.kill(victim));
        freeing.await;
        tally.is_over.set(true);
        join_all(writing).await;

        let (longest, written_bytes) = (tally.longest_wait.get(), tally.written_bytes.get());
        eprintln!("{nodes} nodes: waited at most {longest:?}; {} refusals", tally.refusals.get());
        assert!(longest < Duration::from_secs(2), "a write waited for {longest:?}");
        let offered_bytes = nodes as u64 * MIB + 2 * HOARD_BYTES + CRUMBS * WRITE_BYTES;
        assert!(
            written_bytes + 2 * MIB > offered_bytes,
            "{written_bytes} of {offered_bytes} bytes were written"
        );
        env::sleep(Duration::from_millis(200)).await;
        let free_blocks = janitor.run(async |fs| fs.statfs().await.unwrap().free_blocks).await;
        assert!(free_blocks < 64, "the last writer was refused with {free_blocks} blocks free");
    });
}

#[test]
fn sixteen_starving_nodes_are_answered_promptly_though_two_die() {
    starve(16);
}

#[test]
fn sixty_four_starving_nodes_are_answered_promptly_though_two_die() {
    starve(64);
}
