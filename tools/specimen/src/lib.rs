//! A small volume with one of everything, on a simulated disk, for tests and fuzzers to damage.
//!
//! The real file system writes it once in each process. Every use then starts from a copy.

mod image;
mod populate;
mod visit;

use std::collections::BTreeSet;
use std::rc::Rc;

use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{Host, Sim};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, FileId, SECTOR_BYTES, Superblock};
use allmend_fs::{Fs, VolumeError};
use allmend_fsck::{Options, Problem, Report, Sectors};
use allmend_iscsi::Disk;
pub use image::Image;
pub use populate::write_file;
pub use visit::{Tree, exercise, read_tree};

const DISK_BYTES: u64 = 256 << 20;

/// One copy of an [`Image`].
#[derive(Clone)]
pub struct Specimen {
    /// The disk that holds the copy.
    pub disk: SimDisk,
    /// The image that it was copied from.
    pub image: &'static Image,
}

impl Specimen {
    /// Runs `test` on a new copy of `image`, in a simulation of its own.
    pub fn with<T>(image: &'static Image, seed: u64, test: impl AsyncFnOnce(&Self) -> T) -> T {
        Sim::new(seed).block_on(async {
            let disk = blank_disk();
            image.restore(&disk).await;
            test(&Self { disk, image }).await
        })
    }

    /// The geometry.
    pub fn superblock(&self) -> &'static Superblock {
        &self.image.superblock
    }

    /// The file that the image has at `path`.
    pub fn file(&self, path: &str) -> FileId {
        self.image.tree[path].file
    }

    /// The metadata block at `addr`, which must be sound.
    pub fn block(&self, addr: BlockAddr) -> Block {
        let bytes = self.disk.peek(addr.offset(), BLOCK_BYTES);
        Block::verify(&bytes, self.superblock().seal_key, addr).expect("the block is sound")
    }

    /// Changes the metadata block at `addr`, and gives it the right seal.
    pub fn edit<T>(&self, addr: BlockAddr, change: impl FnOnce(&mut Block) -> T) -> T {
        let mut block = self.block(addr);
        let result = change(&mut block);
        self.disk.poke(addr.offset(), &block.sealed(self.superblock().seal_key));
        result
    }

    /// Opens a new session.
    #[allmend_env::boxed]
    pub async fn connect(&self) -> Disk {
        connect(&self.disk).await
    }

    /// Runs `fsck`.
    #[allmend_env::boxed]
    pub async fn check(&self) -> allmend_fsck::Result<Report> {
        allmend_fsck::check(&self.connect().await, Options::default()).await
    }

    /// Runs `fsck --data`.
    #[allmend_env::boxed]
    pub async fn check_data(&self) -> allmend_fsck::Result<Report> {
        allmend_fsck::check(&self.connect().await, Options { data: true, ..Options::default() }).await
    }

    /// Runs `fsck --repair`, and gives up as lost the sectors that the disk is now set to fail.
    #[allmend_env::boxed]
    pub async fn repair(&self) -> allmend_fsck::Result<Report> {
        let (bad, sector) = (self.disk.faults().bad_ranges, SECTOR_BYTES as u64);
        let lost = bad.iter().map(|bad| bad.offset / sector..=(bad.offset + bad.bytes - 1) / sector);
        self.repair_losing(Sectors(lost.collect())).await
    }

    /// Runs `fsck --repair --lost-sectors`.
    #[allmend_env::boxed]
    pub async fn repair_losing(&self, lost_sectors: Sectors) -> allmend_fsck::Result<Report> {
        let options = Options { repair: true, lost_sectors, ..Options::default() };
        allmend_fsck::check(&self.connect().await, options).await
    }

    /// Mounts it on the caller's host.
    #[allmend_env::boxed]
    pub async fn mount(&self) -> Result<Rc<Fs>, VolumeError> {
        mount(&self.disk).await
    }
}

/// Panics unless a check has found the same as the repair that followed it, which remembers every file.
#[track_caller]
pub fn assert_agree(checked: &Report, repaired: &Report) {
    // Of several names in a loop, either may be blamed, so the subjects of those are not compared.
    let subjects = |report: &Report| {
        let described = report.found.described.iter().filter(|it| it.problem != Problem::DirectoryLoop);
        BTreeSet::from_iter(described.map(|it| (it.problem, it.subject.to_string())))
    };
    // A repair mends these before it looks at the files, and that can change them.
    let comes_first = [Problem::Superblock, Problem::Slot, Problem::UnfinishedRepair];
    if checked.walked && !comes_first.into_iter().any(|problem| checked.found.has(problem)) {
        assert_eq!(checked.found.counts, repaired.found.counts, "{checked}\nand then: {repaired}");
        if checked.found.described.len() as u64 == checked.found.total() {
            assert_eq!(subjects(checked), subjects(repaired), "{checked}\nand then: {repaired}");
        }
        assert!(!checked.is_clean() || checked.usage == repaired.usage, "{checked}\nand then: {repaired}");
    }
}

fn blank_disk() -> SimDisk {
    SimDisk::start(Host::new("disk", [10, 9, 0, 1].into()), DISK_BYTES)
}

async fn connect(disk: &SimDisk) -> Disk {
    allmend_iscsi::connect(&disk.url(), Default::default()).await.expect("the disk is up")
}

async fn mount(disk: &SimDisk) -> Result<Rc<Fs>, VolumeError> {
    Fs::mount(connect(disk).await, Default::default()).await
}
