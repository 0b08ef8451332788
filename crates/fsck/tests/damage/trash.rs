//! Damage to the trash. It costs no file that has a name, and no more of the trash than it must.

use std::time::Duration;

use allmend_format::inode::Flag;
use allmend_format::trash::decode_bin;
use allmend_fs::{PolicyChange, Root, TrashAction, TrashJob, TrashQuery};
use allmend_fsck::Problem::*;

use crate::*;

/// Where the trash's structures lie.
struct Places {
    trash_file: BlockAddr,
    bin: BlockAddr,
    /// One of the files in the trash.
    file: BlockAddr,
}

/// How many files are put in the trash. Their bin is a tree, and a check reads it in several batches.
const FILES: usize = 300;

/// Has `plant` damage a volume with a trash. A check must find `problem`, as a repair does, and that must mend it. Returns
/// how many files can then be restored.
fn restorable_after(problem: Problem, plant: impl FnOnce(&Specimen, Places)) -> usize {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        fs.enable_trash(fs.root(), PolicyChange { keep_seconds: None, min_age_seconds: Some(0) })
            .await
            .unwrap();
        allmend_env::sleep(Duration::from_secs(5)).await;
        let mut file = fs.root();
        for name in (0..FILES).map(|number| format!("removed{number}")) {
            fs.make(fs.root(), name.as_bytes(), allmend_fs::NewFile::of(allmend_fs::FileKind::Fifo, 0))
                .await
                .unwrap();
            file = fs.unlink(fs.root(), name.as_bytes()).await.unwrap();
        }
        allmend_env::sleep(Duration::from_secs(5)).await;
        fs.unmount().await.unwrap();
        assert_clean(specimen).await;

        let trash_file = specimen.block(specimen.inode("/")).inode().trash_file().unwrap().block();
        let bin = decode_bin(specimen.block(trash_file).node().item(0).1).unwrap().block();
        plant(specimen, Places { trash_file, bin, file: file.block() });
        let (found, repaired) = (specimen.check().await.unwrap(), specimen.repair().await.unwrap());
        assert!(found.found.has(problem) && repaired.is_sound(), "{repaired}");
        assert_eq!(found.found.counts, repaired.found.counts);
        assert_unchanged(&contents(specimen).await);

        let fs = specimen.mount().await.unwrap();
        let query = TrashQuery {
            path: Vec::new(),
            since: None,
            trusts_clocks: false,
            before: None,
            action: TrashAction::Restore,
        };
        let restored = TrashJob::new(fs.root(), query).unwrap().finish(&fs, &Root).await.unwrap();
        fs.unmount().await.unwrap();
        assert_clean(specimen).await;
        restored.len()
    })
}

#[test]
fn a_wrong_count_of_records_or_a_lost_flag_costs_nothing() {
    for records in [0, 2] {
        let miscount = |specimen: &Specimen, at: Places| {
            specimen.edit(at.file, |it| it.inode_mut().records = records.into())
        };
        assert_eq!(restorable_after(Trash, miscount), FILES);
    }
    let unflag = |specimen: &Specimen, at: Places| {
        specimen.edit(at.file, |it| it.inode_mut().set(Flag::Trashed, false))
    };
    assert_eq!(restorable_after(UnlistedOrphan, unflag), FILES);
}

#[test]
fn a_damaged_file_loses_its_record() {
    assert_eq!(restorable_after(Trash, |specimen, at| specimen.flip_bit(at.file.offset() + 100)), FILES - 1);
}

#[test]
fn a_damaged_bin_or_trash_file_has_its_files_freed() {
    assert_eq!(restorable_after(UnlistedOrphan, |specimen, at| specimen.flip_bit(at.bin.offset() + 100)), 0);
    assert_eq!(restorable_after(Trash, |specimen, at| specimen.flip_bit(at.trash_file.offset() + 100)), 0);
}

#[test]
fn a_damaged_quota_file_and_its_repair_delete_nothing_for_good() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let (fs, pause) = (specimen.mount().await.unwrap(), || allmend_env::sleep(Duration::from_secs(5)));
        let (root, fifo) = (fs.root(), allmend_fs::NewFile::of(allmend_fs::FileKind::Fifo, 0));
        fs.enable_trash(root, PolicyChange { keep_seconds: None, min_age_seconds: Some(0) }).await.unwrap();
        pause().await;
        for name in [b"kept", b"live"] {
            fs.make(root, name, fifo).await.unwrap();
        }
        fs.unlink(root, b"kept").await.unwrap();
        pause().await;
        fs.unmount().await.unwrap();

        let quota_file = specimen.block(specimen.inode("/")).inode().quota_file().unwrap();
        specimen.flip_bit(quota_file.block().offset() + 100);
        let fs = specimen.mount().await.unwrap();
        assert!(fs.unlink(root, b"live").await.is_err());
        assert!(fs.make(root, b"uncounted", fifo).await.is_err());
        fs.unmount().await.unwrap();

        assert!(specimen.repair().await.unwrap().is_sound());
        let fs = specimen.mount().await.unwrap();
        fs.set_quota(root, Default::default()).await.unwrap();
        pause().await;
        let query = TrashQuery {
            path: Vec::new(),
            since: None,
            trusts_clocks: false,
            before: None,
            action: TrashAction::Restore,
        };
        TrashJob::new(root, query).unwrap().finish(&fs, &Root).await.unwrap();
        assert!(fs.resolve(root, b"kept").await.unwrap().0.is_some());
        fs.unmount().await.unwrap();
        assert_clean(specimen).await;
    });
}

#[test]
fn a_tree_is_not_called_labelled_while_a_part_of_it_cannot_be_read() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let (fs, pause) = (specimen.mount().await.unwrap(), || allmend_env::sleep(Duration::from_secs(20)));
        let new = |kind| allmend_fs::NewFile::of(kind, 0o755);
        let shot = fs.make(fs.root(), b"unread", new(allmend_fs::FileKind::Directory)).await.unwrap().file;
        fs.make(shot, b"scene", new(allmend_fs::FileKind::Fifo)).await.unwrap();
        fs.unmount().await.unwrap();

        specimen.flip_bit(shot.block().offset() + 100);
        let fs = specimen.mount().await.unwrap();
        let policy = PolicyChange { keep_seconds: None, min_age_seconds: Some(0) };
        fs.enable_trash(fs.root(), policy).await.unwrap();
        pause().await;
        assert!(fs.report_quotas(fs.root()).await.unwrap().iter().any(|it| it.failure.is_some()));
        specimen.flip_bit(shot.block().offset() + 100);
        fs.enable_trash(fs.root(), policy).await.unwrap();
        pause().await;
        fs.unlink(shot, b"scene").await.unwrap();
        let query = TrashQuery {
            path: Vec::new(),
            since: None,
            trusts_clocks: false,
            before: None,
            action: TrashAction::Restore,
        };
        TrashJob::new(shot, query).unwrap().finish(&fs, &Root).await.unwrap();
        assert!(fs.resolve(shot, b"scene").await.unwrap().0.is_some());
        fs.unmount().await.unwrap();
    });
}
