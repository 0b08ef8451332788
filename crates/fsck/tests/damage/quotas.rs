//! Damage to the quotas' counters, to their labels and to the file that records them.

use std::time::Duration;

use allmend_format::item::Mapping;
use allmend_format::quota::{Amount, QuotaId, QuotaState};
use allmend_fs::{Fs, LimitChange, NewLimit, QuotaReport};
use allmend_fsck::Problem::*;

use crate::*;

/// The root's quota, once it has been counted.
async fn quota(fs: &Fs) -> Option<QuotaReport> {
    loop {
        match fs.report_quotas(fs.root()).await.unwrap().pop() {
            Some(quota) if quota.state == QuotaState::Adding => {
                allmend_env::sleep(Duration::from_millis(10)).await
            }
            quota => return quota,
        }
    }
}

/// Sets a quota on the whole specimen, and has `plant` damage the volume, given the quota file. A node must still mount
/// and read it, a check must find `problems`, and a repair must mend them. Returns the quota as it was, and as it is.
fn mended_quota(
    problems: &[Problem],
    plant: impl FnOnce(&Specimen, FileId),
) -> (QuotaReport, Option<QuotaReport>) {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let fs = specimen.mount().await.unwrap();
        fs.set_quota(fs.root(), LimitChange { files: NewLimit::Set(1 << 20), ..Default::default() })
            .await
            .unwrap();
        let before = quota(&fs).await.unwrap();
        fs.unmount().await.unwrap();
        assert_clean(specimen).await;

        plant(specimen, specimen.block(specimen.inode("/")).inode().quota_file().unwrap());
        let found = specimen.check().await.unwrap();
        assert_eq!(kinds(&found), problems, "{found}");
        let fs = specimen.mount().await.unwrap();
        assert_unchanged(&read_tree(&fs).await.unwrap());
        fs.unmount().await.unwrap();
        assert!(specimen.repair().await.unwrap().is_sound());
        assert_unchanged(&contents(specimen).await);

        let fs = specimen.mount().await.unwrap();
        let after = quota(&fs).await;
        fs.unmount().await.unwrap();
        (before, after)
    })
}

/// The counters of the slot that set the quota.
fn first_page(specimen: &Specimen, file: FileId) -> BlockAddr {
    let block = specimen.block(file.block());
    let (key, value) = block.node().item(0);
    Mapping::decode(key, value, specimen.superblock()).unwrap().extent.start
}

#[test]
fn a_wrong_counter_is_counted_again() {
    let (before, after) = mended_quota(&[QuotaCount], |specimen, file| {
        let id = QuotaId::all().next().unwrap();
        specimen.edit(first_page(specimen, file), |page| {
            page.set_counter(id, page.counter(id) + Amount::of_blocks(1))
        });
    });
    assert_eq!(after, Some(before));
}

#[test]
fn a_damaged_page_of_counters_is_made_again() {
    let (before, after) = mended_quota(&[BadBlock, QuotaCount], |specimen, file| {
        specimen.flip_bit(first_page(specimen, file).offset() + 100);
    });
    assert_eq!(after, Some(before));
}

#[test]
fn a_directory_that_claims_a_quota_which_does_not_exist_loses_it() {
    let (before, after) = mended_quota(&[QuotaLabel], |specimen, _| {
        let dir = original().iter().find(|(path, seen)| *path != "/" && seen.file.is_directory()).unwrap().0;
        specimen.edit_inode(dir, |inode| inode.inner_quota = QuotaId::all().nth(5).into());
    });
    assert_eq!(after, Some(before));
}

#[test]
fn a_damaged_quota_file_costs_the_quotas_and_no_other_file() {
    let (_, after) = mended_quota(&[Totals, Leaked, QuotaFile, QuotaLabel], |specimen, file| {
        specimen.flip_bit(file.block().offset() + 100)
    });
    assert_eq!(after, None);
}

#[test]
fn a_subtree_that_was_never_labelled_is_given_to_its_quota() {
    let (before, after) = mended_quota(&[QuotaLabel, QuotaCount], |specimen, _| {
        let is_top = |path: &str| {
            path != "/"
                && original()
                    .iter()
                    .any(|(it, seen)| it.starts_with(&format!("{path}/")) && seen.file.is_directory())
        };
        let top = original().keys().find(|path| is_top(path)).unwrap();
        for path in original().keys().filter(|path| *path == top || path.starts_with(&format!("{top}/"))) {
            specimen.edit_inode(path, |inode| inode.quota = None.into());
        }
    });
    assert_eq!(after, Some(before));
}
