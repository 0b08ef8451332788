//! What snapshots take, and a volume that they have filled.

use allmend_fs::SnapshotError;

use super::*;

#[test]
fn a_file_that_is_made_and_removed_between_two_snapshots_costs_nothing() {
    on_volume(256 * MIB, async |rig| {
        let work = async |fs: &Fs| {
            fs.create_snapshot("a").await.unwrap();
            for round in 0..3 {
                let file = put(fs, fs.root(), "scratch", &noise(round, 5 * MIB)).await.unwrap();
                fs.write(&fs.open(file).await.unwrap().0, WriteAt::Offset(5), &noise(9, MIB)).await.unwrap();
                fs.sync().await.unwrap();
                fs.remove_for(fs.root(), b"scratch", false, &Root).await.unwrap();
                sleep(Duration::from_secs(3)).await;
            }
            assert_eq!(kept_blocks(fs).await, 1, "only the root has a copy");
        };
        mount_with_snapshots(rig).await.run(work).await;
    });
}

#[test]
fn a_thin_disk_without_storage_refuses_overwrites_and_still_lets_a_snapshot_be_read_and_deleted() {
    let report = on_volume(64 << 30, async |rig| {
        let (first, second) = (mount_with_snapshots(rig).await, rig.mount().await);
        let tree = first.run(async |fs| (lay_out(fs).await, fs.create_snapshot("a").await.unwrap()).0).await;
        let mut live = tree.clone();
        second.run(async move |fs| churn(fs, &mut live, 8).await).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 24 * MIB);
        let fill = async |fs: &Fs| {
            let ballast = create(fs, fs.root(), "ballast").await.unwrap();
            while fs.write(&ballast, WriteAt::End, &noise(1, MIB)).await.is_ok() {}
            fs.flush(&ballast).await.unwrap();
        };
        first.run(fill).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        let overwrite = async |fs: &Fs| {
            let file = laid_out(fs, 0).await;
            let (before, handle) = (contents(fs, file).await, fs.open(file).await.unwrap().0);
            let written = fs.write(&handle, WriteAt::Offset(0), &noise(2, MIB)).await;
            assert_eq!(written.map_err(|error| error.errno()), Err(libc::ENOSPC));
            fs.flush(&handle).await.unwrap();
            assert!(contents(fs, file).await == before);
        };
        first.run(overwrite).await;
        expect_snapshot(&second, "a", &tree).await;
        first.run(delete_all).await;
        rig.disk.set_backing_bytes(u64::MAX);
    });
    assert_eq!(report.usage.snapshot_blocks, 0);
}

#[test]
fn on_a_full_volume_calls_are_refused_and_lose_nothing_and_a_deletion_makes_room() {
    let report = on_volume(256 * MIB, async |rig| {
        let (first, second) = (mount_with_snapshots(rig).await, rig.mount().await);
        let prepare = async |fs: &Fs| {
            let (mut tree, aside) = (lay_out(fs).await, create(fs, fs.root(), "aside").await.unwrap());
            fs.allocate(&aside, Allocate::Reserve { keep_size: false }, 0, MIB).await.unwrap();
            tree.insert("/aside".into(), vec![0; MIB as usize]);
            fs.create_snapshot("a").await.unwrap();
            let ballast = create(fs, fs.root(), "ballast").await.unwrap();
            for bytes in [MIB, 4096] {
                while fs.write(&ballast, WriteAt::End, &noise(1, bytes)).await.is_ok() {}
            }
            fs.flush(&ballast).await.unwrap();
            tree
        };
        let tree = first.run(prepare).await;
        let overwrite = async |fs: &Fs| {
            let handle = fs.open(laid_out(fs, 0).await).await.unwrap().0;
            let written = fs.write(&handle, WriteAt::Offset(0), &noise(2, 4 * MIB)).await;
            fs.flush(&handle).await.unwrap();
            written.map(drop)
        };
        let refused = async move |fs: &Fs| {
            assert!(matches!(overwrite(fs).await, Err(Error::NoSpace)));
            assert!(contents(fs, laid_out(fs, 0).await).await == noise(0, 5 * MIB));
            // No snapshot has the bytes of space that was only set aside.
            let aside = fs.open(find(fs, fs.root(), "aside").await.unwrap()).await.unwrap().0;
            fs.write(&aside, WriteAt::Offset(0), &noise(3, MIB)).await.unwrap();
            // Each removal takes a copy, until the reserve has none to spare.
            let (dir, mut refusals) = (find(fs, fs.root(), "shot").await.unwrap(), 0);
            for number in 4..64 {
                let name = format!("{number:_<100}");
                let removed = fs.remove_for(dir, name.as_bytes(), false, &Root).await;
                assert!(matches!(removed, Ok(_) | Err(Error::NoSpace)));
                assert_eq!(find(fs, dir, &name).await.is_some(), removed.is_err());
                refusals += u32::from(removed.is_err());
            }
            assert!((1..50).contains(&refusals), "{refusals}");
        };
        second.run(refused).await;
        // It finds no space for its reserve.
        rig.mount().await;
        assert_eq!(
            first.run(async |fs| fs.create_snapshot("b").await).await,
            Err(SnapshotError::from(Error::NoSpace))
        );
        expect_snapshot(&first, "a", &tree).await;
        second.run(async move |fs| (delete_all(fs).await, overwrite(fs).await.unwrap())).await;
    });
    assert_eq!(report.usage.snapshot_blocks, 0);
}
