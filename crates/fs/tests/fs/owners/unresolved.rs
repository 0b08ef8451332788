//! An asker's call returns with the owner's commit, and leaves the resolving of its link to a later one.

use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::sleep;
use allmend_fs::{Error, Fs, Interrupt, Rename};

use super::{AFTER, change, owned_directory, state};
use crate::rig::*;

#[test]
fn a_change_that_has_returned_outlasts_the_loss_of_its_resolving() {
    for (kind, kills_owner) in (0..AFTER.len()).flat_map(|kind| [(kind, false), (kind, true)]) {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let call = async move |fs: &Fs| {
                let files = [find(fs, dir, "a").await.unwrap(), find(fs, dir, "b").await.unwrap()];
                change(fs, dir, kind).await;
                fs.commit_change(&files).await.unwrap();
                fs.open_commit().is_some()
            };
            let is_unresolved = asker.run(async move |fs| Interrupt::default().scope(call(fs)).await).await;
            // The file of a plain rename keeps its link, and the owner has the one that is replaced.
            assert!(is_unresolved || kind >= 2, "the test needs a resolving that is lost");
            rig.kill(&asker);
            kills_owner.then(|| rig.kill(&owner));
            assert_eq!(state(&rig.mount().await, dir).await, AFTER[kind]);
        });
    }
}

#[test]
fn a_new_file_is_not_renamed_before_the_resolving_of_its_link_is_durable() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        asker.run(async move |fs| create(fs, dir, "new").await.map(drop).unwrap()).await;
        let victim = asker.host;
        sim::on_failpoint(move |host, name| match name {
            "journal.commit.before_write" if host == victim => Some(Fault::Delay(Duration::from_millis(100))),
            "fs.update.after_answer" if host == victim => Some(Fault::Kill),
            _ => None,
        });
        asker.run(async move |fs| fs.rename(dir, b"new", dir, b"c", Rename::Replace).await);
        sleep(Duration::from_secs(1)).await;
        assert!(!victim.is_running());
        rig.kill(&asker);
        assert_eq!(state(&owner, dir).await, AFTER[0]);
    });
}

#[test]
fn the_ctime_of_a_rename_is_durable_when_it_returns() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        sim::set_link_delay(asker.host, rig.disk.host(), Duration::from_millis(5));
        let rename = asker.run(async move |fs| {
            let before = fs.getattr(find(fs, dir, "a").await.unwrap()).await.unwrap();
            sleep(Duration::from_millis(20)).await;
            fs.rename(dir, b"a", dir, b"c", Rename::Replace).await.unwrap();
            (before, fs.getattr(before.file).await.unwrap().changed)
        });
        let (before, changed) = rename.await;
        rig.kill(&asker);
        assert_ne!(changed, before.changed);
        assert_eq!(owner.run(async move |fs| fs.getattr(before.file).await.unwrap().changed).await, changed);
    });
}

#[test]
fn a_rename_that_the_owner_refuses_leaves_the_ctime() {
    on_volume(256 * MIB, async |rig| {
        let (_owner, asker, dir) = owned_directory(rig).await;
        let refused = asker.run(async move |fs| {
            let before = fs.getattr(find(fs, dir, "a").await.unwrap()).await.unwrap();
            sleep(Duration::from_millis(20)).await;
            fs.presume_absent(dir, b"b");
            let outcome = fs.rename(dir, b"a", dir, b"b", Rename::NoReplace).await;
            assert!(matches!(outcome, Err(Error::Exists)));
            assert_eq!(fs.getattr(before.file).await.unwrap().changed, before.changed);
        });
        refused.await;
    });
}

#[test]
fn the_sweep_of_a_link_that_another_has_resolved_leaves_nothing_of_its_file_unconfirmed() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        asker.run(async move |fs| change(fs, dir, 0).await).await;
        rig.kill(&asker);
        assert_eq!(state(&owner, dir).await, AFTER[0]);
        let watch = owner.run(async move |fs| {
            let file = find(fs, dir, "c").await.unwrap();
            fs.commit_all().await.unwrap();
            let mut has_swept = false;
            // This node adopts the dead one's ledger meanwhile.
            for _ in 0..1000 {
                sleep(Duration::from_millis(10)).await;
                assert_eq!(fs.unconfirmed(file), None);
                has_swept |= fs.open_commit().is_some();
            }
            assert!(has_swept);
        });
        watch.await;
    });
}
