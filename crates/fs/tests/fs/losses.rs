//! Who hears of writes that had returned, and that the disk then refused.

use allmend_fs::WriteAt;

use crate::rig::*;

/// The kernel reports each close of a copy of a descriptor, such as a child's at `exec`, like the last.
#[test]
fn every_close_reports_a_lost_write_until_a_sync_has() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let old = noise(1, 16 * 4096);
        let sector = old[..512].to_vec();
        let file = node.run(async move |fs| put(fs, fs.root(), "log", &old).await.unwrap()).await;
        let offset = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == sector).unwrap();
        rig.refuse_writes(offset, 512);
        rig.spoil_spares().await;

        let calls = node.run(async move |fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            let confirmation = fs.confirmation(&handle);
            fs.write(&handle, WriteAt::Offset(0), b"new").await.unwrap();
            fs.flush(&handle).await.expect_err("the sector is bad");
            confirmation.await.expect_err("its own write is lost");
            fs.confirmation(&handle).await.expect("a later write is not charged with that");
            fs.flush(&handle).await.expect_err("the first close may have been a child's");
            fs.fsync(&handle).await.expect_err("and so may the second");
            fs.fsync(&handle).await.unwrap();
            fs.flush(&handle).await.unwrap();
        });
        calls.await;
    });
}

#[test]
fn the_sync_of_a_directory_does_not_fail_for_another_files_lost_write() {
    on_volume(256 * MIB, async |rig| {
        let (node, old) = (rig.mount().await, noise(1, 16 * 4096));
        let sector = old[..512].to_vec();
        let file = node.run(async move |fs| put(fs, fs.root(), "log", &old).await.unwrap()).await;
        let offset = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == sector).unwrap();
        rig.refuse_writes(offset, 512);
        rig.spoil_spares().await;
        let synced = node.run(async move |fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            fs.write(&handle, WriteAt::Offset(0), b"new").await.unwrap();
            (fs.fsync_directory(fs.root()).await.is_ok(), fs.fsync(&handle).await.is_ok())
        });
        assert_eq!(synced.await, (true, false), "the directory is sound, and the file is not");
    });
}
