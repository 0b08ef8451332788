//! Space that was set aside past a file's size can be written on a full volume.

use allmend_fs::{Allocate, Fs, WriteAt};

use crate::rig::*;

const BLOCK: u64 = 4096;
const KEEP_SIZE: Allocate = Allocate::Reserve { keep_size: true };

async fn fill(fs: &Fs) {
    let mut count = 0;
    for bytes in [MIB, 5000, 0] {
        while put(fs, fs.root(), &count.to_string(), &noise(0, bytes)).await.is_ok() {
            count += 1;
        }
        count += 1;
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
fn space_set_aside_in_as_many_extents_as_a_leaf_holds_can_be_written_on_a_full_volume() {
    allmend_env::known_bug("bug-keep-size-space-says-enospc", "NoSpace", || {
        on_volume(256 * MIB, async |rig| {
            let write = rig.mount().await.run(async |fs| {
                let probe = create(fs, fs.root(), "probe").await.unwrap();
                let file = create(fs, fs.root(), "scattered").await.unwrap();
                for number in 0.. {
                    fs.allocate(&probe, KEEP_SIZE, 4 * number * BLOCK, 3 * BLOCK).await.unwrap();
                    if fs.getattr(probe.file()).await.unwrap().blocks > 3 * (number + 1) {
                        break;
                    }
                    fs.allocate(&file, KEEP_SIZE, 4 * number * BLOCK, 3 * BLOCK).await.unwrap();
                }
                let (rest, mut size) = (create(fs, fs.root(), "rest").await.unwrap(), 0);
                fill(fs).await;
                while fs.allocate(&rest, KEEP_SIZE, size, BLOCK).await.is_ok() {
                    size += BLOCK;
                }
                fs.write(&file, WriteAt::Offset(0), b"pixels").await
            });
            write.await.unwrap();
        });
    });
}
