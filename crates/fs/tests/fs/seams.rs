//! Calls that meet the unfinished work of another node, or a fault in a layer below.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault};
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
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b" new", false).await.unwrap()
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
                fs.write(&handle, WriteAt::Offset(piece * 8192), b"data", false).await.unwrap();
            }
            fs.flush(&handle).await.unwrap();
        });
        make.await;
        let file = reader.run(async |fs| find(fs, fs.root(), "frame").await.unwrap()).await;

        let has_begun = Rc::new(Cell::new(false));
        let flag = has_begun.clone();
        sim::on_failpoint(move |_, name| {
            (name == "fs.orphan.after_commit" && !flag.replace(true))
                .then_some(Fault::Delay(Duration::from_millis(50)))
        });
        deleter.run(async |fs| fs.unlink(fs.root(), b"frame").await.unwrap()).await;
        while !has_begun.get() {
            allmend_env::sleep(Duration::from_millis(1)).await;
        }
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
