//! A restore brings back all that is listed, or names what it has left. A second run finishes the first.

use allmend_fs::{LimitChange, NewLimit};

use super::restoring::in_show;
use super::rights::{ANN, BOB, anns};
use super::*;

/// Makes `OPEN/SHOT/ANIM` with a file that has two names, for all to use. Returns the first and the last.
async fn shared_shot(fs: &Fs, top: FileId) -> (FileId, FileId) {
    let open = anns(fs, top, "OPEN", 0o777).await;
    let anim = anns(fs, anns(fs, open, "SHOT", 0o777).await, "ANIM", 0o777).await;
    fs.link(anns(fs, anim, "scene", 0o666).await, anim, b"link").await.unwrap();
    (open, anim)
}

#[test]
fn a_colleague_gets_the_whole_tree_though_the_restore_moves_it() {
    for is_remade in [true, false] {
        in_show(async move |fs, top| {
            let (open, anim) = shared_shot(fs, top).await;
            remove_tree(fs, open, "SHOT").await;
            sleep(SWEPT).await;
            anns(fs, open, if is_remade { "SHOT" } else { "RESCUE" }, 0o777).await;
            let elsewhere = TrashAction::RestoreTo(names("show/OPEN/RESCUE/SHOT"));
            let action = if is_remade { TrashAction::Restore } else { elsewhere };
            assert_eq!(obstacles(run(fs, &BOB, "show/OPEN/SHOT", action).await), []);
            assert_eq!(entries(fs, anim).await.unwrap().len(), 2);
        });
    }
}

#[test]
fn an_empty_directory_that_was_removed_later_does_not_hide_the_full_one() {
    in_show(async |fs, top| {
        let (open, _) = shared_shot(fs, top).await;
        remove_tree(fs, open, "SHOT").await;
        sleep(SWEPT).await;
        mkdir(fs, open, "SHOT").await;
        remove_tree(fs, open, "SHOT").await;
        assert_eq!(restore(fs, "show/OPEN/SHOT").await, 4);
    });
}

#[test]
fn a_directory_outside_the_period_comes_back_for_a_file_within_it() {
    in_show(async |fs, top| {
        let (open, anim) = shared_shot(fs, top).await;
        mkdir(fs, anim, "empty").await;
        fs.unlink(anim, b"scene").await.unwrap();
        sleep(SWEPT).await;
        let before = Some(allmend_env::wall_clock());
        remove_tree(fs, open, "SHOT").await;
        let query = TrashQuery {
            path: names("show"),
            since: None,
            trusts_clocks: false,
            before,
            action: TrashAction::Restore,
        };
        TrashJob::new(fs.root(), query).unwrap().finish(fs, &Root).await.unwrap();
        let paths = Vec::from_iter(describe(fs, open).await.into_keys());
        assert_eq!(paths, ["/SHOT", "/SHOT/ANIM", "/SHOT/ANIM/scene"]);
    });
}

#[test]
fn a_second_run_finishes_a_restore_that_a_quota_has_stopped() {
    for goes_elsewhere in [true, false] {
        in_show(async move |fs, top| {
            let open = anns(fs, top, "OPEN", 0o777).await;
            let shot = anns(fs, open, "SHOT", if goes_elsewhere { 0o777 } else { 0o755 }).await;
            for number in 0..10 {
                anns(fs, shot, &format!("frame{number}"), 0o644).await;
            }
            remove_tree(fs, open, "SHOT").await;
            sleep(SWEPT).await;
            let (tree, action) = match goes_elsewhere {
                true => {
                    (anns(fs, fs.root(), "RESCUE", 0o777).await, TrashAction::RestoreTo(names("RESCUE/SHOT")))
                }
                false => (top, TrashAction::Restore),
            };
            let mut told = 0;
            for files in [5, 50].map(NewLimit::Set) {
                fs.set_quota(tree, LimitChange { files, ..LimitChange::default() }).await.unwrap();
                until_relabelled(fs).await;
                let (path, action) = (names("show/OPEN/SHOT"), action.clone());
                let mut job = TrashJob::new(
                    fs.root(),
                    TrashQuery { path, since: None, trusts_clocks: false, before: None, action },
                )
                .unwrap();
                while !job.has_ended()
                    && let Ok(events) = job.step(fs, &BOB).await
                {
                    told += events.iter().filter(|it| matches!(it, TrashEvent::Restored(..))).count();
                }
            }
            assert_eq!((entries(fs, shot).await.unwrap().len(), told), (10, 11));
        });
    }
}

#[test]
fn a_restore_says_that_it_has_withheld_a_part_of_the_tree() {
    in_show(async |fs, top| {
        let (open, anim) = shared_shot(fs, top).await;
        fs.remove_for(anim, b"link", false, &ANN).await.unwrap();
        for permissions in [0o700, 0o777].map(Some) {
            fs.setattr(anim, SetAttr { permissions, ..SetAttr::default() }).await.unwrap();
            sleep(SWEPT).await;
        }
        remove_tree(fs, open, "SHOT").await;
        let events = run(fs, &BOB, "show/OPEN/SHOT", TrashAction::Restore).await;
        assert_eq!((obstacles(events).len(), find(fs, anim, "link").await), (1, None));
    });
}

#[test]
fn a_later_restore_into_a_directory_moves_its_time() {
    in_show(async |fs, top| {
        let (open, anim) = shared_shot(fs, top).await;
        let modified = async || fs.getattr(anim).await.unwrap().modified;
        let before = modified().await;
        sleep(SWEPT).await;
        remove_tree(fs, open, "SHOT").await;
        restore(fs, "show/OPEN/SHOT/ANIM/scene").await;
        assert_eq!(modified().await, before);
        restore(fs, "show/OPEN/SHOT").await;
        assert!(modified().await > before);
    });
}
