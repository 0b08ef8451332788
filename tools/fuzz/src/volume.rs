//! Whole damaged volumes, given to a mount and to `fsck`.
//!
//! A hang shows as the simulator's time limit, or as nothing being left to wake anyone.

use std::time::Duration;

use allmend_cluster::Error as ClusterError;
use allmend_env::sim::set_time_limit;
use allmend_format::Slot;
use allmend_fs::{Error, VolumeError};
use allmend_fsck::{Error as FsckError, Problem, Subject, Target, inspect};
use allmend_specimen::{Image, Specimen, assert_agree, exercise};

use crate::damage;

const TIME_LIMIT: Duration = Duration::from_secs(300);

/// A mount may fail any call on a damaged volume. It may refuse the volume or stop only if `fsck` finds damage,
/// and give up on a slot only if `fsck` finds that very slot damaged. It may not panic or hang.
pub(crate) fn mount(input: &[u8]) {
    let Some(Err(excuse)) = with_damage(input, use_volume) else { return };
    // This is checked on a new copy, so that damage done by the mount itself cannot excuse it.
    with_damage(input, async |specimen| confirm(specimen, &excuse).await);
}

async fn use_volume(specimen: &Specimen) -> Result<(), VolumeError> {
    let fs = specimen.mount().await?;
    let work = async {
        exercise(&fs).await;
        let _ = fs.unmount().await;
    };
    tokio::select! {
        biased;
        () = work => Ok(()),
        reason = fs.stopped() => Err(ClusterError::Stopped(reason).into()),
    }
}

fn blamed_slot(error: &ClusterError) -> Option<Slot> {
    match error {
        ClusterError::Replay { node, .. } => Some(node.slot),
        ClusterError::DamagedControl(slot) => Some(*slot),
        _ => None,
    }
}

/// Fails unless `fsck` finds the damage that a mount gave as its reason.
async fn confirm(specimen: &Specimen, excuse: &VolumeError) {
    // A mere check stops at the first sector that keeps it out, which may be another.
    let report = match (specimen.repair().await, excuse) {
        (Err(FsckError::NoSuperblock | FsckError::Superblock(_)), VolumeError::Superblock(_)) => return,
        (report, _) => report.unwrap_or_else(|error| panic!("the mount said: {excuse}\nand fsck: {error}")),
    };
    let is_confirmed = match excuse {
        VolumeError::Cluster(error) if let Some(slot) = blamed_slot(error) => {
            report.found.described.iter().any(|finding| finding.subject == Subject::Slot(slot))
        }
        // A repair that rebuilds a slot or the view takes the reservation on the way.
        VolumeError::Cluster(ClusterError::NoReservation) => {
            report.reserved_again || report.found.has(Problem::Slot)
        }
        _ => !report.is_clean(),
    };
    assert!(is_confirmed, "the mount said: {excuse}\nand fsck: {report}");
}

/// A repair mends all that a check finds, and a volume that passes the check gives a mount no trouble.
pub(crate) fn repair(input: &[u8]) {
    with_damage(input, async |specimen| {
        let disk = specimen.connect().await;
        for path in ["/docs", "/frames/first", "/frames/patchy", "/deep/deeper"] {
            let _ = inspect(&disk, Target::Path(path.into()), &mut std::io::sink()).await;
        }

        let checked = specimen.check().await;
        let report = match specimen.repair().await {
            Err(FsckError::NoSuperblock | FsckError::Superblock(_)) => return,
            report => report.expect("the repair runs"),
        };
        assert_agree(&checked.expect("the check runs"), &report);
        assert!(report.is_sound(), "{report}");
        // No repair mends data. But a read may fail for that only if the check finds it in that file.
        let found = specimen.check_data().await.expect("the check runs").found.described;
        let has_bad_data =
            |file| found.iter().any(|it| it.problem == Problem::BadData && it.subject == Subject::from(file));

        let fs = specimen.mount().await.unwrap_or_else(|error| panic!("{error}\nafter: {report}"));
        for (file, error) in exercise(&fs).await {
            // A repair may leave a file with the largest size, or with a malformed access control list.
            assert!(
                matches!(error, Error::TooLarge | Error::Invalid)
                    || file.is_some_and(has_bad_data) && matches!(error, Error::BadSum { .. }),
                "{error}\nafter: {report}"
            );
        }
        fs.unmount().await.unwrap_or_else(|error| panic!("{error}\nafter: {report}"));
        let again = specimen.check().await.expect("the check runs");
        assert!(again.is_clean(), "{again}\nafter: {report}");
    });
}

fn with_damage<T>(input: &[u8], test: impl AsyncFnOnce(&Specimen) -> T) -> Option<T> {
    let (&choice, edits) = input.split_first()?;
    let image = if choice % 4 == 0 { Image::crashed() } else { Image::unmounted() };
    Specimen::with(image, choice.into(), async |specimen| {
        set_time_limit(TIME_LIMIT);
        damage::apply(specimen, edits);
        Some(test(specimen).await)
    })
}
