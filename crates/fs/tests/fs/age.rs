//! An old volume. Files are preallocated in the steps in which they would be written back, which spares the data.

use std::time::Duration;

use allmend_env as env;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, SealKey};
use allmend_fs::{Allocate, FileId, Fs, Plan, WriteAt};
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::rig::*;

const STEP_BYTES: u64 = 4 * MIB;

async fn grow_file(fs: &Fs, dir: FileId, name: &str, bytes: u64) -> FileId {
    let file = create(fs, dir, name).await.unwrap();
    for offset in (0..bytes).step_by(STEP_BYTES as usize) {
        let length = STEP_BYTES.min(bytes - offset);
        fs.allocate(&file, Allocate::Reserve { keep_size: false }, offset, length).await.unwrap();
        env::sleep(Duration::from_nanos(length)).await;
    }
    file.file()
}

/// Keeps `quota_bytes` in files of 4 KiB to 64 MiB until that has been written over `turns` times, and returns
/// those that are left, with their sizes. As on a farm, it is another node that deletes, at random.
async fn churn(fs: &Fs, janitor: Node, seed: u64, quota_bytes: u64, turns: u64) -> Vec<(FileId, u64)> {
    let (mut dice, dir) = (SmallRng::seed_from_u64(seed), mkdir(fs, fs.root(), &seed.to_string()).await);
    let (mut files, mut held, mut written) = (Vec::<(String, u64, FileId)>::new(), 0, 0);
    while written < quota_bytes * (1 + turns) {
        let least = if dice.random_bool(0.1) { MIB } else { 4096 };
        let bytes = (least as f64 * 64_f64.powf(dice.random())) as u64;
        while held + bytes > quota_bytes {
            let (name, freed, _) = files.swap_remove(dice.random_range(0..files.len()));
            janitor.run(async move |fs| fs.unlink(dir, name.as_bytes()).await.unwrap()).await;
            held -= freed;
        }
        // A fiftieth of the volume is written a second, so that two fifths of what seems free are still orphans.
        env::sleep(Duration::from_secs(50).mul_f64(bytes as f64 / quota_bytes as f64)).await;
        let file = grow_file(fs, dir, &written.to_string(), bytes).await;
        // Each file also has an inode, and ends in a block that is not full.
        files.push((written.to_string(), bytes + 6144, file));
        (held, written) = (held + bytes + 6144, written + bytes);
    }
    files.into_iter().map(|(_, bytes, file)| (file, bytes)).collect()
}

/// Counts the leaves' items in the tree at `addr`, as it is on the disk.
fn extents(rig: &Rig, key: SealKey, addr: BlockAddr) -> usize {
    let block = Block::verify(&rig.disk.peek(addr.offset(), BLOCK_BYTES), key, addr).unwrap();
    let node = block.node();
    match node.level() {
        0 => node.items(0).filter(|(key, _)| allmend_format::item::CONTENT.contains(key)).count(),
        _ => (0..node.len()).map(|index| extents(rig, key, node.child(index).addr())).sum(),
    }
}

/// Ages a volume at 95% full. Returns in how many extents each of its large files lies, for every 64 MiB, in order.
fn age(volume_bytes: u64, slots: u16, turns: u64) -> Vec<u64> {
    const WRITERS: u64 = 4;
    let mut counts = Vec::new();
    on_volume_with_slots(1, slots, volume_bytes, async |rig| {
        let janitor = rig.mount().await;
        let blocks = janitor.run(async |fs| fs.statfs().await.unwrap().blocks).await;
        let quota_bytes = blocks * BLOCK_BYTES as u64 * 95 / 100 / WRITERS;
        let write = async |seed| {
            let janitor = janitor.clone();
            rig.mount().await.run(async move |fs| churn(fs, janitor, seed, quota_bytes, turns).await).await
        };
        let files = join_all((0..WRITERS).map(write)).await.concat();
        // By then a checkpoint has sent every tree home.
        env::sleep(Duration::from_secs(2)).await;
        let key = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap().seal_key;
        let large = files.into_iter().filter(|(_, bytes)| *bytes >= 32 * MIB);
        counts.extend(large.map(|(file, bytes)| extents(rig, key, file.block()) as u64 * 64 * MIB / bytes));
    });
    counts.sort_unstable();
    let [median, ninth_tenth, most] = [50, 90, 100].map(|percent| counts[(counts.len() - 1) * percent / 100]);
    eprintln!("{} files: median {median}, nine in ten under {ninth_tenth}, at most {most}", counts.len());
    counts
}

#[test]
fn large_files_lie_in_few_extents_on_an_old_full_volume() {
    let counts = age(8 << 30, 6, 3);
    assert!(counts[counts.len() * 9 / 10] <= 64, "{counts:?}");
}

#[test]
fn streams_side_by_side_do_not_take_turns_at_the_same_free_space() {
    const BYTES: u64 = 16 * MIB;
    on_planned_volume(1, Plan { slots: Some(2), journal_bytes: Some(256 * MIB) }, 64 << 30, async |rig| {
        let node = rig.mount().await;
        let write = async |fs: &Fs, name: u64| {
            let file = create(fs, fs.root(), &name.to_string()).await.unwrap();
            for piece in noise(name, BYTES).chunks(300_000) {
                fs.write(&file, WriteAt::End, piece).await.unwrap();
                env::sleep(Duration::from_micros(100)).await;
            }
            fs.flush(&file).await.map(|()| file.file()).unwrap()
        };
        let files = node.run(async move |fs| join_all((0..3).map(|name| write(fs, name))).await).await;
        rig.unmount(&node).await;
        let key = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap().seal_key;
        let counts = Vec::from_iter(files.iter().map(|file| extents(rig, key, file.block()) as u64));
        assert!(counts.iter().all(|count| *count <= BYTES / STEP_BYTES + 1), "{counts:?}");
    });
}

#[test]
#[ignore = "takes a minute"]
fn they_still_do_after_ten_turns() {
    let counts = age(21 << 30, 16, 10);
    assert!(counts[counts.len() * 9 / 10] <= 64, "{counts:?}");
}
