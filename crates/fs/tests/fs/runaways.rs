//! No call of a user's goes on for ever, or gathers without bound.

use std::time::Duration;

use allmend_env::{now, sleep};
use allmend_fs::{Allocate, Error, Fs, Interrupt, LINKS_MAX, Rename, SetXattr, WriteAt};

use crate::rig::{MIB, contents, create, mkdir, on_volume, put};

#[test]
fn an_interrupted_preallocation_ends_at_once_and_leaves_the_volume_sound() {
    on_volume(200 << 40, async |rig| {
        let work = async |fs: &Fs| {
            let (handle, interrupt) = (create(fs, fs.root(), "hog").await.unwrap(), Interrupt::default());
            let hog = fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, 199 << 40);
            let kill = async {
                sleep(Duration::from_millis(100)).await;
                interrupt.raise();
                now()
            };
            let (outcome, killed) = tokio::join!(interrupt.scope(hog), kill);
            assert!(matches!(outcome, Err(Error::Interrupted)), "{outcome:?}");
            assert!(killed.elapsed() < Duration::from_secs(1));
        };
        rig.mount().await.run(work).await;
    });
}

#[test]
fn a_write_that_was_interrupted_while_the_disk_was_away_does_not_land_later() {
    on_volume(256 * MIB, async |rig| {
        let (node, other, disk) = (rig.mount().await, rig.mount().await, rig.disk.clone());
        let handle = node.run(async |fs| create(fs, fs.root(), "frame").await.unwrap()).await;
        let file = handle.file();
        let write = async move |fs: &Fs| {
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"sound").await.unwrap()
        };
        other.run(write).await;
        let work = async move |fs: &Fs| {
            disk.stall(Duration::from_secs(2));
            let interrupt = Interrupt::default();
            let kill = async {
                sleep(Duration::from_secs(1)).await;
                interrupt.raise();
            };
            let (outcome, ()) = tokio::join!(interrupt.scope(fs.write(&handle, WriteAt::End, b"!")), kill);
            assert!(matches!(outcome, Err(Error::Interrupted)), "{outcome:?}");
            assert_eq!(contents(fs, file).await, b"sound");
        };
        node.run(work).await;
    });
}

#[test]
fn attributes_are_listed_only_as_far_as_the_kernel_would_pass_them_on() {
    on_volume(256 * MIB, async |rig| {
        let work = async |fs: &Fs| {
            let file = put(fs, fs.root(), "file", b"").await.unwrap();
            for count in 1..=257 {
                let name = format!("user.{count:0250}");
                fs.setxattr(file, name.as_bytes(), b"", SetXattr::Create).await.unwrap();
                match fs.listxattr(file).await {
                    Ok(names) => assert!(names.len() == count && count <= 256),
                    Err(error) => assert!(matches!(error, Error::TooManyAttributes) && count > 256),
                }
            }
        };
        rig.mount().await.run(work).await;
    });
}

#[test]
fn a_move_does_not_hold_an_endless_line_of_ancestors() {
    on_volume(1024 * MIB, async |rig| {
        let work = async |fs: &Fs| {
            let mut deepest = fs.root();
            for _ in 0..33_000 {
                deepest = mkdir(fs, deepest, "down").await;
            }
            mkdir(fs, fs.root(), "moved").await;
            let moved = fs.rename(fs.root(), b"moved", deepest, b"moved", Rename::Replace).await;
            assert!(matches!(moved, Err(Error::TooDeep)), "{moved:?}");
        };
        rig.mount().await.run(work).await;
    });
}

#[test]
fn a_file_gets_only_so_many_links_and_can_still_be_moved() {
    on_volume(256 * MIB, async |rig| {
        let work = async |fs: &Fs| {
            let (root, other) = (fs.root(), mkdir(fs, fs.root(), "other").await);
            let file = put(fs, root, "0", b"").await.unwrap();
            for number in 1..LINKS_MAX {
                fs.link(file, root, number.to_string().as_bytes()).await.unwrap();
            }
            assert!(matches!(fs.link(file, other, b"more").await, Err(Error::TooManyLinks)));
            fs.rename(root, b"0", other, b"0", Rename::Replace).await.unwrap();
            fs.unlink(other, b"0").await.unwrap();
            fs.link(file, other, b"more").await.unwrap();
        };
        rig.mount().await.run(work).await;
    });
}
