//! Space that was set aside past a file's size can be written on a full volume.

use allmend_fs::{Allocate, Fs, SetXattr, WriteAt};

use crate::rig::*;

const BLOCK: u64 = 4096;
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

#[test]
fn space_set_aside_can_be_written_on_a_full_volume_though_attributes_have_filled_the_inode() {
    allmend_env::known_bug("bug-keep-size-space-says-enospc", "NoSpace", || {
        on_volume(256 * MIB, async |rig| {
            let write = rig.mount().await.run(async |fs| {
                let file = create(fs, fs.root(), "labelled").await.unwrap();
                fs.allocate(&file, KEEP_SIZE, 0, 3 * BLOCK).await.unwrap();
                fill(fs).await;
                for name in (0..400).map(|number| format!("user.{number}")) {
                    if fs.setxattr(file.file(), name.as_bytes(), b"", SetXattr::Create).await.is_err() {
                        break;
                    }
                }
                fs.write(&file, WriteAt::Offset(BLOCK), b"pixels").await
            });
            write.await.unwrap();
        });
    });
}
