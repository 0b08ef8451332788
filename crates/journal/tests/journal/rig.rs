//! A formatted volume with 4 MiB journals on a simulated disk, and small tools.

use std::cell::Cell;
use std::time::Duration;

use allmend_cluster::{Fenced, RemappedDisk};
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::Host;
use allmend_env::{random, sleep};
use allmend_format::remap::RemapTable;
use allmend_format::{
    BLOCK_BYTES, Block, BlockAddr, BlockKind, Damage, Feature, GroupId, InSector, NodeId, Owner, Plan,
    Superblock,
};
use allmend_iscsi::{Disk, Options};
use allmend_journal::{Config, Journal, Replayed, Result};

const DISK_BYTES: u64 = 256 << 20;
const HEADER_BYTES: usize = 64;

pub fn below(limit: u64) -> u64 {
    random() % limit
}

pub fn one_in(times: u64) -> bool {
    below(times) == 0
}

pub fn pick<T: Clone>(choices: &[T]) -> T {
    choices[below(choices.len() as u64) as usize].clone()
}

pub fn owner(number: u64) -> Owner {
    GroupId(number as u32).into()
}

pub fn key_of(node: NodeId) -> u64 {
    u64::from(node.slot.0) << 32 | u64::from(node.generation) << 1
}

/// Overwrites `bytes` of the block's body, somewhere.
pub fn scribble(block: &mut Block, bytes: usize) {
    let start = HEADER_BYTES + below((BLOCK_BYTES - HEADER_BYTES - bytes + 1) as u64) as usize;
    block.bytes_mut()[start..][..bytes].fill(random() as u8);
    block.set_version(random());
}

pub struct Rig {
    pub target: SimDisk,
    pub superblock: Superblock,
    /// The test's own session, which holds the reservation.
    pub disk: Disk,
    hosts: Cell<u8>,
}

impl Rig {
    pub async fn new() -> Self {
        let target = SimDisk::start(Host::new("disk", [10, 0, 1, 1].into()), DISK_BYTES);
        sleep(Duration::from_millis(1)).await;
        let plan = Plan { slots: Some(3), journal_bytes: Some(4 << 20) };
        let superblock = Superblock::plan(DISK_BYTES, plan, random).unwrap();
        assert!(Feature::ALL.iter().all(|feature| superblock.features.is_active(*feature)));
        let disk = allmend_iscsi::connect(&target.url(), Options::default()).await.unwrap();
        disk.register(1).await.unwrap();
        disk.reserve().await.unwrap();
        let table = RemapTable::default().encode(superblock.volume, 0).to_vec();
        for offset in [
            superblock.remap_table_offset(),
            superblock.remap_copy_offset(),
            superblock.remap_second_copy_offset(),
        ] {
            disk.write(offset, table.clone().into()).await.unwrap();
        }
        allmend_journal::format_disk(&disk, &superblock).await.unwrap();
        Self { target, superblock, disk, hosts: Cell::new(0) }
    }

    pub fn host(&self) -> Host {
        self.hosts.update(|hosts| hosts + 1);
        Host::new(format!("host{}", self.hosts.get()), [10, 0, 0, self.hosts.get()].into())
    }

    /// A new session, registered under `key`. Only a session's first login is not retried for us.
    pub async fn connect(&self, key: u64) -> Disk {
        loop {
            if let Ok(disk) = allmend_iscsi::connect(&self.target.url(), Options::default()).await {
                disk.register(key).await.unwrap();
                return disk;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    pub async fn open(&self, disk: &Disk, node: NodeId, config: Config) -> Journal {
        let disk = RemappedDisk::private(disk, &self.superblock);
        Journal::open(disk, self.superblock.clone(), node, config).await.unwrap()
    }

    /// Fences `key`. If its host was only paused, that now runs on and does its worst.
    pub async fn fence(&self, key: u64, host: Host) {
        self.disk.preempt_and_abort(key).await.map(drop).unwrap();
        host.resume();
    }

    pub async fn replay(&self, disk: &Disk, node: NodeId) -> Result<Replayed> {
        allmend_journal::replay(disk, &self.superblock, &Fenced::for_testing(node)).await
    }

    pub async fn crash_disk(&self) {
        self.target.crash();
        sleep(Duration::from_micros(below(2000))).await;
        self.target.restart();
    }

    pub fn addr(&self, number: u64) -> BlockAddr {
        self.superblock.group_space(GroupId(0)).start + number
    }

    /// A bitmap, because any body will do for one.
    pub fn block(&self, addr: BlockAddr, owner: Owner) -> Block {
        Block::new(BlockKind::Bitmap, self.superblock.volume, addr, owner)
    }

    pub async fn read_home(&self, disk: &Disk, addr: BlockAddr) -> Result<Block, Damage> {
        Block::verify(&disk.read(addr.offset(), BLOCK_BYTES).await.unwrap(), self.superblock.seal_key, addr)
    }

    pub async fn check_home(&self, disk: &Disk, expected: &Block) {
        assert_eq!(self.read_home(disk, expected.addr()).await.as_ref(), Ok(expected), "at its home");
    }
}
