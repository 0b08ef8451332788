//! Space that was set aside past a file's size can be written on a full volume.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{random, sleep};
use allmend_format::inode::Flag;
use allmend_format::item::Mapping;
use allmend_format::node::item_bytes;
use allmend_format::{BLOCK_BYTES, Block, Superblock};
use allmend_fs::{Allocate, Error, Fs, Handle, Result, SetAttr, SetXattr, WriteAt};

use crate::rig::*;

const BLOCK: u64 = 4096;
const SECOND: Duration = Duration::from_secs(1);
const KEEP_SIZE: Allocate = Allocate::Reserve { keep_size: true };

pub async fn fill(fs: &Fs) {
    let (rest, mut count) = (create(fs, fs.root(), "rest").await.unwrap(), 0);
    for bytes in [MIB, 5000, 0] {
        while put(fs, fs.root(), &count.to_string(), &noise(0, bytes)).await.is_ok() {
            count += 1;
        }
        count += 1;
    }
    let mut size = 0;
    while fs.allocate(&rest, KEEP_SIZE, size, BLOCK).await.is_ok() {
        size += BLOCK;
    }
}

#[test]
fn space_set_aside_past_the_size_can_be_written_in_any_order_on_a_full_volume() {
    on_volume(256 * MIB, async |rig| {
        let write = rig.mount().await.run(async |fs| {
            let file = create(fs, fs.root(), "scattered").await.unwrap();
            fs.allocate(&file, KEEP_SIZE, 0, 8 * MIB).await.unwrap();
            fill(fs).await;
            let mut expected = Vec::new();
            for offset in (0..8 * MIB).step_by(3 * BLOCK as usize) {
                fs.write(&file, WriteAt::Offset(offset), b"pixels").await.unwrap();
                expected.resize(offset as usize, 0);
                expected.extend(b"pixels");
            }
            fs.flush(&file).await.unwrap();
            assert!(contents(fs, file.file()).await == expected);
        });
        write.await;
    });
}

#[test]
fn space_set_aside_in_more_extents_than_a_leaf_holds_can_be_written_on_a_full_volume() {
    on_volume(256 * MIB, async |rig| {
        let write = rig.mount().await.run(async |fs| {
            let file = create(fs, fs.root(), "scattered").await.unwrap();
            for number in 0..600 {
                fs.allocate(&file, KEEP_SIZE, 4 * number * BLOCK, 3 * BLOCK).await.unwrap();
            }
            fill(fs).await;
            for number in 0..600 {
                fs.write(&file, WriteAt::Offset((4 * number + 1) * BLOCK), b"pixels").await.unwrap();
            }
        });
        write.await;
    });
}

/// Gives `file` empty attributes until one is refused.
async fn label(fs: &Fs, file: &Handle) {
    for name in (0..400).map(|number| format!("user.{number}")) {
        if fs.setxattr(file.file(), name.as_bytes(), b"", SetXattr::Create).await.is_err() {
            break;
        }
    }
}

#[test]
fn space_set_aside_can_be_written_on_a_full_volume_though_attributes_have_filled_the_inode() {
    on_volume(256 * MIB, async |rig| {
        let write = rig.mount().await.run(async |fs| {
            let file = create(fs, fs.root(), "labelled").await.unwrap();
            fs.allocate(&file, KEEP_SIZE, 0, 3 * BLOCK).await.unwrap();
            fill(fs).await;
            label(fs, &file).await;
            fs.write(&file, WriteAt::Offset(BLOCK), b"pixels").await
        });
        write.await.unwrap();
    });
}

/// Each hole keeps two pieces from being joined, and another file takes the block that it frees.
#[test]
fn space_set_aside_can_be_written_on_a_full_volume_though_holes_are_punched_between_the_writes() {
    on_volume(256 * MIB, async |rig| {
        let write = rig.mount().await.run(async |fs| {
            let file = create(fs, fs.root(), "punched").await.unwrap();
            let (rival, mut taken) = (create(fs, fs.root(), "rival").await.unwrap(), 0);
            fs.allocate(&rival, KEEP_SIZE, 0, BLOCK).await.unwrap();
            fs.allocate(&file, KEEP_SIZE, 0, 2000 * BLOCK).await.unwrap();
            fill(fs).await;
            label(fs, &file).await;
            for block in (1..100).step_by(4) {
                fs.write(&file, WriteAt::Offset(block * BLOCK), b"pixels").await.unwrap();
                match fs.allocate(&file, Allocate::Punch, (block + 1) * BLOCK, BLOCK).await {
                    Err(Error::NoSpace) if block > 1 => {}
                    punched => punched.unwrap(),
                }
                while fs.allocate(&rival, KEEP_SIZE, taken * BLOCK, BLOCK).await.is_ok() {
                    taken += 1;
                }
            }
        });
        write.await;
    });
}

#[test]
fn space_set_aside_can_be_written_on_a_full_volume_however_many_extents_were_written_before_it() {
    for extents in 148..=152 {
        on_volume(256 * MIB, async |rig| {
            let write = rig.mount().await.run(async move |fs| {
                let file = create(fs, fs.root(), "sparse").await.unwrap();
                fs.allocate(&file, KEEP_SIZE, 1000 * BLOCK, 3 * BLOCK).await.unwrap();
                for number in 0..extents {
                    fs.write(&file, WriteAt::Offset(2 * number * BLOCK), b"pixels").await.unwrap();
                    fs.flush(&file).await.unwrap();
                }
                fill(fs).await;
                fs.write(&file, WriteAt::Offset(1001 * BLOCK), b"pixels").await
            });
            write.await.unwrap();
        });
    }
}

/// Whether a call that may be refused for want of space has succeeded.
fn had_space<T>(outcome: Result<T>) -> bool {
    !matches!(outcome, Err(Error::NoSpace)) && outcome.map(|_| true).unwrap()
}

/// Makes random changes to a file on a volume that a rival keeps full. No write to a block that the file has is refused.
async fn change_at_random(fs: &Fs) {
    const BLOCKS: u64 = 1500;
    let up_to = |most: u64| random() % most;
    let (file, mut owned) = (create(fs, fs.root(), "file").await.unwrap(), BTreeSet::new());
    let (rival, mut taken) = (create(fs, fs.root(), "rival").await.unwrap(), 0);
    let (stride, mut model) = ([5, 10, 100, BLOCKS][up_to(4) as usize], Vec::new());
    for first in (0..BLOCKS).step_by(stride as usize) {
        fs.allocate(&file, KEEP_SIZE, first * BLOCK, (stride - 1) * BLOCK).await.unwrap();
        owned.extend(first..first + stride - 1);
    }
    fill(fs).await;
    label(fs, &file).await;
    for _ in 0..600 {
        let size = model.len() as u64;
        let offset =
            (size + up_to(8 * BLOCK)).saturating_sub(up_to([1, 8 * BLOCK, size + 1][up_to(3) as usize]));
        let (length, name) = (1 + up_to(3 * BLOCK), format!("user.{}", up_to(400)));
        let (end, blocks) = (offset + length, offset / BLOCK..(offset + length).div_ceil(BLOCK));
        let erase = |model: &mut Vec<u8>| {
            model.iter_mut().take(end as usize).skip(offset as usize).for_each(|it| *it = 0)
        };
        match up_to(12) {
            0 => {
                _ = had_space(
                    fs.setxattr(file.file(), name.as_bytes(), &noise(0, up_to(40)), SetXattr::Either).await,
                )
            }
            1 => assert!(matches!(
                fs.removexattr(file.file(), name.as_bytes()).await,
                Ok(()) | Err(Error::NoAttribute)
            )),
            2 | 3 if had_space(fs.allocate(&file, Allocate::Punch, offset, length).await) => {
                erase(&mut model);
                owned.retain(|block| !(offset.div_ceil(BLOCK)..end / BLOCK).contains(block));
            }
            4 if had_space(fs.allocate(&file, KEEP_SIZE, offset, length).await) => {
                owned.extend(blocks);
            }
            5 if end > size => {
                fs.setattr(file.file(), SetAttr { size: Some(end), ..SetAttr::default() }).await.unwrap();
                model.resize(end as usize, 0);
            }
            2..=5 => {}
            _ => {
                let data = noise(offset, length);
                if had_space(fs.write(&file, WriteAt::Offset(offset), &data).await) {
                    model.resize(size.max(end) as usize, 0);
                    model[offset as usize..end as usize].copy_from_slice(&data);
                    owned.extend(blocks);
                } else {
                    assert!(
                        blocks.clone().any(|block| !owned.contains(&block)),
                        "blocks {blocks:?} were refused"
                    );
                }
            }
        }
        while had_space(fs.allocate(&rival, KEEP_SIZE, taken * BLOCK, BLOCK).await) {
            taken += 1;
        }
    }
    fs.flush(&file).await.unwrap();
    assert!(contents(fs, file.file()).await == model);
}

#[test]
fn space_set_aside_can_be_written_on_a_full_volume_whatever_else_is_done_to_its_file() {
    for seed in 0..4 {
        on_seeded_volume(seed, 256 * MIB, async |rig| rig.mount().await.run(change_at_random).await);
    }
}

/// Has a node write the blocks of `writes` and die between two transactions of their write-back, in a file of `old_blocks`
/// with `set_aside` after them. The file must keep its size, its bytes and that space, and show none of the writes as it grows.
fn tear_write_back(old_blocks: u64, set_aside: &'static [Range<u64>], writes: Vec<u64>, grows_at_once: bool) {
    on_volume(256 * MIB, async |rig| {
        let (writer, survivor) = (rig.mount().await, rig.mount().await);
        let prepare = writer.run(async move |fs| {
            let file = create(fs, fs.root(), "file").await.unwrap();
            fs.write(&file, WriteAt::Offset((old_blocks - 1) * BLOCK), &noise(1, BLOCK)).await.unwrap();
            fs.flush(&file).await.unwrap();
            for blocks in set_aside {
                let bytes = (blocks.end - blocks.start) * BLOCK;
                fs.allocate(&file, KEEP_SIZE, blocks.start * BLOCK, bytes).await.unwrap();
            }
            fs.sync().await.unwrap();
            for block in writes {
                fs.write(&file, WriteAt::Offset(block * BLOCK), &noise(2, BLOCK)).await.unwrap();
            }
            file
        });
        let handle = prepare.await;
        let (file, commits) = (handle.file(), Rc::new(Cell::new(0)));
        let counted = commits.clone();
        sim::on_failpoint(move |_, name| {
            assert_ne!(name, "fs.trimming.cut", "that takes room, which a full volume may not have");
            counted.update(|count| count + u32::from(name == "fs.commit.before"));
            (name == "fs.commit.before" && counted.get() == 2).then_some(Fault::Delay(10 * SECOND))
        });
        writer.run(async move |fs| fs.flush(&handle).await);
        sleep(3 * SECOND).await;
        assert_eq!(commits.get(), 2, "the write-back stands between two transactions");
        rig.kill(&writer);

        let check = survivor.run(async move |fs| {
            let (handle, attr) = fs.open(file).await.unwrap();
            assert_eq!(attr.size, old_blocks * BLOCK);
            if !grows_at_once {
                sleep(10 * SECOND).await;
            }
            let end = set_aside.last().unwrap().end;
            fs.setattr(file, SetAttr { size: Some(end * BLOCK), ..SetAttr::default() }).await.unwrap();
            let mut expected = noise(1, BLOCK);
            expected.resize(((end - old_blocks + 1) * BLOCK) as usize, 0);
            assert!(contents(fs, file).await[(old_blocks - 1) as usize * BLOCK as usize..] == expected);
            let blocks = fs.getattr(file).await.unwrap().blocks;
            for blocks in set_aside {
                let bytes = (blocks.end - blocks.start) * BLOCK;
                fs.allocate(&handle, KEEP_SIZE, blocks.start * BLOCK, bytes).await.unwrap();
            }
            assert_eq!(fs.getattr(file).await.unwrap().blocks, blocks, "nothing had to be set aside again");
        });
        check.await;
    });
}

#[test]
fn a_crash_while_holes_are_filled_leaves_the_space_set_aside_past_the_size() {
    tear_write_back(1000, &[1000..2000, 2100..2200], Vec::from_iter((0..600).step_by(2)), false);
}

/// The first write continues the file's last extent, which must not come to reach past the size.
#[test]
fn a_crash_undoes_an_extension_and_leaves_the_space_that_was_set_aside_for_it() {
    for at_once in [false, true] {
        let writes = (1..50).chain((100..400).step_by(2)).collect();
        tear_write_back(1, &[1..80, 1000..2000], writes, at_once);
    }
}

/// One run of writes continues the last extent, and then passes through so many others that a transaction ends in it.
#[test]
fn a_crash_within_the_run_at_the_old_end_leaves_no_extent_to_cut() {
    let set_aside = Vec::from_iter(std::iter::once(1..10).chain((11..600).step_by(2).map(|at| at..at + 1)));
    tear_write_back(1, set_aside.leak(), Vec::from_iter(1..250), false);
}

/// The inode is edited to be as a crash of `4eb8f01` could leave it: with a written extent across its size.
#[test]
fn a_file_whose_extent_cannot_be_cut_at_its_size_stays_writable_and_shows_no_old_bytes() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let make = async |fs: &Fs| {
            let file = create(fs, fs.root(), "file").await.unwrap();
            fs.write(&file, WriteAt::Offset(1000 * BLOCK), &noise(1, 80 * BLOCK)).await.unwrap();
            fs.flush(&file).await.map(|()| file.file()).unwrap()
        };
        let file = node.run(make).await;
        rig.unmount(&node).await;
        let key = Superblock::decode(&rig.disk.peek(0, BLOCK_BYTES)).unwrap().seal_key;
        let offset = file.block().offset();
        let read = || Block::verify(&rig.disk.peek(offset, BLOCK_BYTES), key, file.block()).unwrap();

        let pieces = (read().node().free_bytes() / item_bytes(Mapping::BYTES)) as u64;
        let node = rig.mount().await;
        let fill_leaf = async move |fs: &Fs| {
            let handle = fs.open(file).await.unwrap().0;
            for piece in 0..pieces {
                fs.allocate(&handle, KEEP_SIZE, 2 * piece * BLOCK, BLOCK).await.unwrap();
            }
        };
        node.run(fill_leaf).await;
        rig.unmount(&node).await;
        let mut inode = read();
        inode.inode_mut().size = (1001 * BLOCK).into();
        inode.inode_mut().set(Flag::Trimming, true);
        inode.inode_mut().set(Flag::KeepsSpace, true);
        rig.disk.poke(offset, &Vec::<u8>::from(inode.sealed(key)));

        let write = async move |fs: &Fs| {
            fill(fs).await;
            let (handle, _) = fs.open(file).await.unwrap();
            fs.write(&handle, WriteAt::Offset(1000 * BLOCK), b"x").await.unwrap();
            fs.setattr(file, SetAttr { size: Some(1002 * BLOCK), ..SetAttr::default() }).await.unwrap();
            assert!(fs.read(&handle, 1001 * BLOCK, BLOCK_BYTES).await.unwrap()[..] == [0; BLOCK_BYTES]);
        };
        rig.mount().await.run(write).await;
    });
}
