//! A repair on a thin disk whose storage is full.

use allmend_format::{BLOCK_BYTES, SuperblockError};
use allmend_fs::VolumeError;

use crate::*;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Damage that takes new tree nodes, a copy of data and `lost+found` to mend.
fn plant(specimen: &Specimen) {
    specimen.remove_entry("/", "deep");
    space::remap(specimen, "/frames/first", space::data_of(specimen, "/frames/second"));
    let leaf = specimen.block(specimen.inode("/wide")).node().child(0).addr();
    specimen.edit(leaf, |node| node.set_version(0));
}

/// `mkfs` does so, but an image keeps no block of zeros.
fn map_coordinating_sectors(specimen: &Specimen) {
    specimen.disk.poke(0, &specimen.disk.peek(0, specimen.superblock().spare_area().start as usize));
}

#[test]
fn a_repair_that_runs_out_of_storage_at_any_point_leaves_a_volume_that_mounts() {
    let expected = Specimen::with(Image::unmounted(), 0, async |specimen| {
        plant(specimen);
        specimen.repair().await.unwrap();
        contents(specimen).await
    });
    let mut outcomes = Vec::new();
    for room_blocks in [8, 64].into_iter().chain((128..224).step_by(4)).chain([1024]) {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            plant(specimen);
            specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes() + room_blocks * BLOCK);
            outcomes.push(specimen.repair().await.is_ok());
            specimen.disk.set_backing_bytes(1 << 40);
            let fs = specimen.mount().await.unwrap_or_else(|error| panic!("with {room_blocks}: {error}"));
            fs.unmount().await.unwrap();
            assert!(specimen.repair().await.unwrap().is_sound());
            let tree = contents(specimen).await;
            for (path, seen) in expected.iter().filter(|(path, _)| *path != "/lost+found") {
                assert_eq!(tree.get(path), Some(seen), "{path}, with {room_blocks}");
            }
        });
    }
    assert!(!outcomes[0] && outcomes[outcomes.len() - 1], "{outcomes:?}");
}

#[test]
fn a_repair_that_runs_out_of_storage_gives_back_what_it_took() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        plant(specimen);
        specimen.check().await.unwrap();
        let mapped_bytes = specimen.disk.mapped_bytes();
        specimen.disk.set_backing_bytes(mapped_bytes + 128 * BLOCK);
        specimen.repair().await.unwrap_err();
        assert!(specimen.disk.mapped_bytes() <= mapped_bytes);
    });
}

/// Two of its files share blocks, so no node may mount it to make room.
#[test]
fn an_unfinished_repair_stays_marked_without_storage_and_takes_that_of_the_journals() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        plant(specimen);
        map_coordinating_sectors(specimen);
        let mut marked = specimen.superblock().clone();
        marked.features.set_unfinished_repair(true);
        for (offset, bytes) in marked.writes() {
            specimen.disk.poke(offset, &bytes);
        }
        specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes() - 64 * BLOCK);
        assert!(matches!(specimen.repair().await, Err(allmend_fsck::Error::NoStorageToSeparate)));
        let refusal = specimen.mount().await.err();
        assert!(matches!(refusal, Some(VolumeError::Superblock(SuperblockError::UnfinishedRepair))));

        specimen.disk.set_backing_bytes(1 << 40);
        specimen.disk.poke(marked.journal_area(Slot(1)).start, &vec![1; 2 << 20]);
        specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes());
        assert!(specimen.repair().await.unwrap().is_sound());
    });
}

#[test]
fn a_repair_that_had_to_mend_a_slot_and_then_runs_out_of_storage_leaves_a_volume_that_mounts() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        plant(specimen);
        specimen.flip_bit(specimen.superblock().control_offset(Slot(0)) + 30);
        specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes() + 8 * BLOCK);
        specimen.repair().await.unwrap_err();
        specimen.disk.set_backing_bytes(1 << 40);
        specimen.mount().await.unwrap().unmount().await.unwrap();
    });
}

/// Repairs with more and more storage. Each outcome must mount, and offer no file's blocks as free. Returns the least
/// number of blocks with which the repair ended.
fn mounts_however_short(image: &'static Image, plant: impl AsyncFn(&Specimen)) -> u64 {
    let expected = Specimen::with(image, 0, async |specimen| {
        plant(specimen).await;
        specimen.repair().await.unwrap();
        contents(specimen).await
    });
    let has_ended = |room_blocks: &u64| {
        Specimen::with(image, 0, async |specimen| {
            plant(specimen).await;
            map_coordinating_sectors(specimen);
            specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes() + room_blocks * BLOCK);
            let outcome = specimen.repair().await;
            specimen.disk.set_backing_bytes(1 << 40);
            let left = kinds(&specimen.check().await.unwrap());
            for unsafe_to_mount in [Problem::UnfinishedRepair, Problem::MarkedFree, Problem::OwnedTwice] {
                assert!(
                    !left.contains(&unsafe_to_mount),
                    "with {room_blocks}: {left:?} after {:?}",
                    outcome.err()
                );
            }
            specimen.mount().await.unwrap().unmount().await.unwrap();
            assert!(specimen.repair().await.unwrap().is_sound());
            let tree = contents(specimen).await;
            for (path, seen) in expected.iter().filter(|(path, _)| *path != "/lost+found") {
                assert_eq!(tree.get(path), Some(seen), "{path}, with {room_blocks}");
            }
            outcome.is_ok()
        })
    };
    let rooms = [0, 2, 8, 32, 64].into_iter().chain((128..140).step_by(2)).chain([1024]);
    rooms.filter(has_ended).min().expect("the most is enough")
}

#[test]
fn an_unfinished_repair_without_storage_makes_the_files_safe_and_lets_nodes_mount() {
    let least = mounts_however_short(Image::unmounted(), async |specimen| {
        specimen.remove_entry("/", "deep");
        let leaf = specimen.block(specimen.inode("/wide")).node().child(0).addr();
        specimen.edit(leaf, |node| node.set_version(0));
        space::mark(specimen, space::data_of(specimen, "/frames/first"), false);
        let mut marked = specimen.superblock().clone();
        marked.features.set_unfinished_repair(true);
        marked.writes().for_each(|(offset, bytes)| specimen.disk.poke(offset, &bytes));
    });
    assert!((1..128).contains(&least), "{least}");
}

#[test]
fn so_does_one_that_had_to_salvage_a_journal() {
    mounts_however_short(Image::crashed(), async |specimen| {
        let (superblock, (slot, tail)) = (specimen.superblock(), slots::open_journal(specimen));
        specimen.flip_bit(superblock.journal_area(slot).start + tail + 70);
        // The least reserve, of a node that has left.
        let closed = superblock.all_slots().last().unwrap();
        specimen.disk.poke(superblock.journal_area(closed).start, &vec![1; 192 << 10]);
    });
}

#[test]
fn and_one_on_an_array_that_needs_storage_for_overwrites() {
    mounts_however_short(Image::unmounted(), async |specimen| {
        for path in ["/frames/first", "/frames/second", "/docs", "/wide"] {
            specimen.edit(specimen.inode(path), |inode| inode.inode_mut().links = 77.into());
        }
        let superblock = specimen.superblock();
        specimen.disk.share_with_snapshot(superblock.spare_area().end..superblock.copy_addr().offset());
    });
}
