//! Whole damaged volumes, given to a mount and to `fsck`.
//!
//! A hang shows as the simulator's time limit, or as nothing being left to wake anyone.

use std::time::Duration;

use allmend_env::sim::set_time_limit;
use allmend_fs::Error;
use allmend_fsck::{Target, inspect};
use allmend_specimen::{Image, Specimen, exercise};

use crate::damage;

const TIME_LIMIT: Duration = Duration::from_secs(300);

/// A mount may refuse a damaged volume, fail any call on it, or stop. It may not panic or hang.
pub(crate) fn mount(input: &[u8]) {
    with_damage(input, async |specimen| {
        let Ok(fs) = specimen.mount().await else { return };
        let work = async {
            exercise(&fs).await;
            let _ = fs.unmount().await;
        };
        tokio::select! {
            biased;
            () = work => {}
            _ = fs.stopped() => {}
            // What a node held that cannot be recovered stays locked, and the log says so.
            _ = fs.cluster().recovery_stuck() => {}
        }
    });
}

/// A repair mends all that a check finds, and a volume that passes the check gives a mount no trouble.
pub(crate) fn repair(input: &[u8]) {
    with_damage(input, async |specimen| {
        let disk = specimen.connect().await;
        for path in ["/docs", "/frames/first", "/frames/patchy", "/deep/deeper"] {
            let _ = inspect(&disk, Target::Path(path.into()), &mut std::io::sink()).await;
        }

        let report = match specimen.repair().await {
            Err(allmend_fsck::Error::NoSuperblock | allmend_fsck::Error::Superblock(_)) => return,
            report => report.expect("the repair runs"),
        };
        assert!(report.is_sound(), "{report}");

        let fs = specimen.mount().await.unwrap_or_else(|error| panic!("{error}\nafter: {report}"));
        for error in exercise(&fs).await {
            // A file may be left with the largest size, or with an access control list that is none.
            assert!(matches!(error, Error::TooLarge | Error::Invalid), "{error}\nafter: {report}");
        }
        fs.unmount().await.unwrap_or_else(|error| panic!("{error}\nafter: {report}"));
        let again = specimen.check().await.expect("the check runs");
        assert!(again.is_clean(), "{again}\nafter: {report}");
    });
}

fn with_damage(input: &[u8], test: impl AsyncFnOnce(&Specimen)) {
    let Some((&choice, edits)) = input.split_first() else { return };
    let image = if choice % 4 == 0 { Image::crashed() } else { Image::unmounted() };
    Specimen::with(image, choice.into(), async |specimen| {
        set_time_limit(TIME_LIMIT);
        damage::apply(specimen, edits);
        test(specimen).await;
    });
}
