//! Fills a 256 MiB journal on the real target, over loopback, and times its replay.
//!
//! `cargo run --release -p allmend-journal --example replay`

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::{Server, Settings};
use allmend_env::{now, spawn, yield_now};
use allmend_format::{Block, BlockKind, GroupId, NodeId, Plan, Slot, Superblock};
use allmend_iscsi::{Disk, Options};
use allmend_journal::{Change, Config, Journal};

const DISK_BYTES: u64 = 8 << 30;
const JOURNAL_BYTES: u64 = 256 << 20;
const NODE: NodeId = NodeId { slot: Slot(0), generation: 1 };

struct Shape {
    name: &'static str,
    journal_bytes: u64,
    /// How many blocks take turns to change, and how far apart their homes are.
    blocks: u64,
    spacing: u64,
    bytes_a_change: usize,
    changes_a_commit: u64,
}

const FULL: u64 = JOURNAL_BYTES - (2 << 20);

#[rustfmt::skip]
const SHAPES: [Shape; 6] = [
    Shape { name: "almost empty", journal_bytes: 4096, blocks: 4, spacing: 2, bytes_a_change: 100, changes_a_commit: 4 },
    Shape { name: "full, one-sector commits", journal_bytes: FULL, blocks: 8192, spacing: 2, bytes_a_change: 100, changes_a_commit: 3 },
    Shape { name: "full, tiny deltas", journal_bytes: FULL, blocks: 8192, spacing: 2, bytes_a_change: 24, changes_a_commit: 90 },
    Shape { name: "full, whole blocks", journal_bytes: FULL, blocks: 8192, spacing: 2, bytes_a_change: 4000, changes_a_commit: 90 },
    Shape { name: "full, all dirty, adjacent", journal_bytes: FULL, blocks: 65000, spacing: 1, bytes_a_change: 4000, changes_a_commit: 90 },
    Shape { name: "full, all dirty, scattered", journal_bytes: FULL, blocks: 65000, spacing: 2, bytes_a_change: 4000, changes_a_commit: 90 },
];

async fn fill(disk: &Disk, superblock: &Superblock, shape: &Shape) {
    let config = Config::put_off_checkpoints();
    let journal = Journal::open(
        allmend_cluster::RemappedDisk::private(disk, superblock),
        superblock.clone(),
        NODE,
        config,
    )
    .await
    .unwrap();
    let first = superblock.group_space(GroupId(0)).start;
    let mut turn = 0;
    while journal.stats().used_bytes < shape.journal_bytes {
        let change = |turn: u64| {
            let (number, round) = (turn % shape.blocks, turn / shape.blocks);
            let (addr, owner) = (first + number * shape.spacing, GroupId(number as u32).into());
            let mut block = Block::new(BlockKind::Bitmap, superblock.volume, addr, owner);
            block.bytes_mut()[64..][..shape.bytes_a_change].fill((round % 255) as u8 + 1);
            Change::Write(block)
        };
        let changes = (turn..turn + shape.changes_a_commit).map(change).collect();
        turn += shape.changes_a_commit;
        journal.durable(journal.append(journal.room().await.unwrap(), changes)).await.unwrap();
    }
    assert_eq!(journal.stats().checkpoints, 0);
}

/// Also says for how long, at most, the rest of the node was kept waiting.
async fn replay(disk: &Disk, superblock: &Superblock, name: &str) {
    let longest_turn = Rc::new(Cell::new(Duration::ZERO));
    let longest = longest_turn.clone();
    let watcher = spawn(async move {
        loop {
            let start = now();
            yield_now().await;
            longest.set(longest.get().max(start.elapsed()));
        }
    });
    let start = now();
    let replayed = allmend_journal::replay_offline(disk, superblock, NODE.slot).await.unwrap();
    watcher.abort();
    println!(
        "{name:28} {:7} KiB {:6} blocks {:8.1} ms, longest turn {:.1} ms",
        replayed.journal_bytes >> 10,
        replayed.blocks,
        start.elapsed().as_secs_f64() * 1e3,
        longest_turn.get().as_secs_f64() * 1e3,
    );
}

fn main() {
    for shape in &SHAPES {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let server = Server::start(Settings::new(dir.path(), DISK_BYTES)).unwrap();
        allmend_env::block_on(async {
            let disk = allmend_iscsi::connect(&server.url(), Options::default()).await.unwrap();
            let plan = Plan { slots: Some(1), journal_bytes: Some(JOURNAL_BYTES) };
            let superblock = Superblock::plan(DISK_BYTES, plan, allmend_env::random).unwrap();
            fill(&disk, &superblock, shape).await;
            replay(&disk, &superblock, shape.name).await;
        });
    }
}
