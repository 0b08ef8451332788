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

/// No mount can make room on a volume that an earlier repair has marked.
#[test]
fn an_unfinished_repair_stays_marked_without_storage_and_takes_that_of_the_journals() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        plant(specimen);
        let mut marked = specimen.superblock().clone();
        marked.features.set_unfinished_repair(true);
        for (offset, bytes) in marked.writes() {
            specimen.disk.poke(offset, &bytes);
        }
        specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes() + 8 * BLOCK);
        specimen.repair().await.unwrap_err();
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
    allmend_env::known_bug("a-repair-on-a-full-thin-disk-locked-the-volume", "UnfinishedRepair", || {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            plant(specimen);
            specimen.flip_bit(specimen.superblock().control_offset(Slot(0)) + 30);
            specimen.disk.set_backing_bytes(specimen.disk.mapped_bytes() + 8 * BLOCK);
            specimen.repair().await.unwrap_err();
            specimen.disk.set_backing_bytes(1 << 40);
            specimen.mount().await.unwrap().unmount().await.unwrap();
        });
    });
}
