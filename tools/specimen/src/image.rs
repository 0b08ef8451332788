//! The specimen's blocks and reservations, kept outside any simulation.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{Host, Sim};
use allmend_format::{BLOCK_BYTES, BlockAddr, Plan, Slot, Superblock};
use allmend_fs::{Fs, Result};

use crate::populate::{leave_work_undone, populate};
use crate::{DISK_BYTES, Tree, blank_disk, connect, mount, read_tree};

/// A volume at rest.
pub struct Image {
    /// The geometry.
    pub superblock: Superblock,
    /// The blocks that are not all zeros. Journals are left out, unless the image is of a crash.
    pub blocks: BTreeMap<BlockAddr, Vec<u8>>,
    /// What a mount should find.
    pub tree: Tree,
    keys: Vec<u64>,
}

impl Image {
    /// The volume after a clean unmount.
    pub fn unmounted() -> &'static Self {
        static IMAGE: LazyLock<Image> =
            LazyLock::new(|| Sim::new(1).block_on(Image::make(3, populate, false)));
        &IMAGE
    }

    /// The volume after its only node has died, with records in its journal, space in its pool and an
    /// orphan.
    pub fn crashed() -> &'static Self {
        static IMAGE: LazyLock<Image> =
            LazyLock::new(|| Sim::new(1).block_on(Image::make(3, populate, true)));
        &IMAGE
    }

    /// A volume of so many `slots` that `fill` has written, after a clean unmount.
    pub fn of(slots: u16, fill: impl AsyncFnOnce(&Fs) -> Result<()> + 'static) -> &'static Self {
        Box::leak(Sim::new(1).block_on(Self::make(slots, fill, false)).into())
    }

    async fn make(slots: u16, fill: impl AsyncFnOnce(&Fs) -> Result<()> + 'static, crash: bool) -> Self {
        let (disk, node) = (blank_disk(), Host::new("maker", [10, 9, 0, 2].into()));
        let plan = Plan { slots: Some(slots), journal_bytes: Some(4 << 20) };
        let superblock = allmend_fs::mkfs(&connect(&disk).await, plan, false).await.expect("mkfs works");
        let work = {
            let disk = disk.clone();
            async move {
                let fs = mount(&disk).await.expect("a new volume mounts");
                fill(&fs).await.expect("the volume has room");
                let tree = read_tree(&fs).await;
                fs.unmount().await.expect("it unmounts");
                if !crash {
                    return (tree, None);
                }
                let fs = mount(&disk).await.expect("it mounts again");
                let open = leave_work_undone(&fs).await.expect("the volume has room");
                (read_tree(&fs).await, Some((fs, open)))
            }
        };
        let (tree, _mounted) = node.spawn(work).await;
        node.kill();
        let blocks = written_blocks(&disk, &superblock, crash);
        let keys = connect(&disk).await.read_keys().await.expect("the disk answers");
        Self { superblock, blocks, tree: tree.expect("the volume is sound"), keys }
    }

    pub(crate) async fn restore(&self, disk: &SimDisk) {
        self.blocks.iter().for_each(|(addr, bytes)| disk.poke(addr.offset(), bytes));
        for key in &self.keys {
            let session = connect(disk).await;
            session.register(*key).await.expect("a new session registers");
            session.reserve().await.expect("all registrants may reserve");
        }
    }
}

fn written_blocks(
    disk: &SimDisk,
    superblock: &Superblock,
    with_journals: bool,
) -> BTreeMap<BlockAddr, Vec<u8>> {
    let journals: Vec<_> = (0..superblock.slots).map(|slot| superblock.journal_area(Slot(slot))).collect();
    (0..DISK_BYTES / BLOCK_BYTES as u64)
        .map(BlockAddr)
        .filter(|addr| with_journals || !journals.iter().any(|journal| journal.contains(&addr.offset())))
        .map(|addr| (addr, disk.peek(addr.offset(), BLOCK_BYTES)))
        .filter(|(_, bytes)| bytes[..] != [0; BLOCK_BYTES])
        .collect()
}
