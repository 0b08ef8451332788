//! Calls that meet the unfinished work of another node, or a fault in a layer below.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::Fault;
use allmend_fs::{Error, Rename, WriteAt};
use futures::future::join_all;

use crate::rig::*;

#[test]
fn an_fsync_covers_what_another_node_wrote() {
    on_volume(256 * MIB, async |rig| {
        let (writer, syncer) = (rig.mount().await, rig.mount().await);
        let file = writer.run(async |fs| put(fs, fs.root(), "log", b"old").await.unwrap()).await;
        let handle = syncer.run(async move |fs| fs.open(file).await.unwrap().0).await;
        let write = writer.run(async move |fs| {
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b" new").await.unwrap()
        });
        write.await;
        syncer.run(async move |fs| fs.fsync(&handle).await.unwrap()).await;
        rig.kill(&writer);
        assert_eq!(syncer.run(async move |fs| contents(fs, file).await).await, b"old new");
    });
}

#[test]
fn an_fsync_of_a_directory_covers_what_another_node_renamed() {
    on_volume(256 * MIB, async |rig| {
        let (renamer, syncer) = (rig.mount().await, rig.mount().await);
        let rename = renamer.run(async |fs| {
            put(fs, fs.root(), "a", b"a").await.unwrap();
            fs.rename(fs.root(), b"a", fs.root(), b"b", Rename::Replace).await.unwrap();
        });
        rename.await;
        syncer.run(async |fs| fs.fsync_directory(fs.root()).await.unwrap()).await;
        rig.kill(&renamer);
        assert!(syncer.run(async |fs| find(fs, fs.root(), "b").await).await.is_some());
    });
}

/// A program has looked the name up, and its `open` arrives between two transactions of the deletion.
#[test]
fn a_file_that_is_half_deleted_cannot_be_opened() {
    on_volume(256 * MIB, async |rig| {
        let (deleter, reader) = (rig.mount().await, rig.mount().await);
        let make = deleter.run(async |fs| {
            let handle = create(fs, fs.root(), "frame").await.unwrap();
            for piece in 0..1000 {
                fs.write(&handle, WriteAt::Offset(piece * 8192), b"data").await.unwrap();
            }
            fs.flush(&handle).await.unwrap();
        });
        make.await;
        let file = reader.run(async |fs| find(fs, fs.root(), "frame").await.unwrap()).await;

        let trap = Trap::set("fs.orphan.after_commit", Fault::Delay(Duration::from_millis(50)));
        deleter.run(async |fs| fs.unlink(fs.root(), b"frame").await.unwrap()).await;
        trap.sprung().await;
        let open = async move |fs: &allmend_fs::Fs| fs.open(file).await.map(|(_, attr)| attr.size);
        for opened in join_all([reader.run(open), deleter.run(open)]).await {
            assert!(matches!(opened, Err(Error::Stale)), "{opened:?}");
        }
    });
}

/// To be told that a file has gone is no harmless error: orphans and names in doubt are settled by it.
#[test]
fn bits_that_flip_on_the_way_make_no_file_look_deleted() {
    on_volume(256 * MIB, async |rig| {
        let writer = rig.mount().await;
        let make = writer.run(async |fs| {
            let mut files = Vec::new();
            for name in 0..500 {
                files.push(put(fs, fs.root(), &name.to_string(), b"").await.unwrap());
            }
            fs.unmount().await.unwrap();
            files
        });
        let files = make.await;
        rig.kill(&writer);
        let reader = rig.mount().await;
        rig.disk.set_faults(Faults { flip_rate: 0.25, ..Faults::default() });
        for file in files {
            reader.run(async move |fs| fs.getattr(file).await.unwrap()).await;
        }
        rig.disk.set_faults(Faults::default());
    });
}

#[test]
fn an_fsync_fails_once_for_a_write_that_another_node_lost_to_a_bad_sector() {
    on_volume(256 * MIB, async |rig| {
        let (writer, syncer) = (rig.mount().await, rig.mount().await);
        let old = noise(1, 16 * 4096);
        let sector = old[..512].to_vec();
        let file = writer.run(async move |fs| put(fs, fs.root(), "log", &old).await.unwrap()).await;
        let offset = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == sector).unwrap();
        rig.refuse_writes(offset, 512);
        rig.spoil_spares().await;

        let open = async move |fs: &allmend_fs::Fs| fs.open(file).await.unwrap().0;
        let early = syncer.run(open).await;
        let write = writer.run(async move |fs| {
            fs.write(&open(fs).await, WriteAt::Offset(0), b"new").await.unwrap();
        });
        write.await;
        let syncs = syncer.run(async move |fs| {
            let late = open(fs).await;
            for handle in [early, late] {
                assert_eq!(fs.fsync(&handle).await.map_err(|error| error.errno()), Err(libc::EIO));
                fs.fsync(&handle).await.expect("a loss is reported once to each handle");
            }
        });
        syncs.await;
        let goes_on = writer.run(async move |fs| {
            let handle = open(fs).await;
            fs.fsync(&handle).await.expect("the loss was reported before this handle was opened");
            fs.write(&handle, WriteAt::Offset(0), b"new").await.unwrap();
            fs.fsync(&handle).await.expect_err("the sector is still bad");
            fs.write(&handle, WriteAt::End, b"new").await.unwrap();
            fs.fsync(&handle).await.unwrap();
        });
        goes_on.await;
    });
}
