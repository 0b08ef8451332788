//! A silent owner, or one that was the owner, holds up no call that needs nothing of it.

use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{known_bug, sleep, timeout};
use allmend_fs::{Error, FileId, FileKind, Fs, NewFile, Rename, Root};

use super::owned_directory;
use crate::rig::*;

/// Well under the time that it takes to suspect a node.
const SOON: Duration = Duration::from_millis(900);

/// Has a bystander do `work` in the directory `project`, while `frame` moves between there and a directory whose owner
/// has committed the move and is silent. It does so for each direction.
fn beside_a_move(work: impl AsyncFn(&Fs, FileId) + Copy + 'static) {
    for is_leaving in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let bystander = rig.mount().await;
            let furnish = async |fs: &Fs| {
                let project = mkdir(fs, fs.root(), "project").await;
                put(fs, project, "texture", b"").await.unwrap();
                project
            };
            let project = bystander.run(furnish).await;
            sleep(Duration::from_secs(5)).await;
            let (owner, asker, dir) = owned_directory(rig).await;
            let [from, to] = if is_leaving { [project, dir] } else { [dir, project] };
            let write = async move |fs: &Fs| {
                put(fs, project, "log", b"").await.unwrap();
                put(fs, from, "frame", b"").await.unwrap()
            };
            let frame = asker.run(write).await;
            let trap = Trap::set("fs.update.owner_before_answer", Fault::Pause);
            let moved =
                asker.run(async move |fs| fs.rename(from, b"frame", to, b"frame", Rename::Replace).await);
            trap.sprung().await;
            let done = timeout(SOON, bystander.run(async move |fs| work(fs, project).await)).await;
            assert!(done.is_ok(), "the bystander waited for the silent node");

            // These need the outcome, which is that the file has moved.
            let found = bystander.run(async move |fs| find(fs, project, "frame").await);
            let fifo = NewFile::of(FileKind::Fifo, 0o644);
            let made =
                (!is_leaving).then(|| bystander.run(async move |fs| fs.make(project, b"frame", fifo).await));
            sleep(SOON).await;
            assert!(!found.is_finished() && made.iter().all(|made| !made.is_finished()));
            rig.kill(&owner);
            moved.await.unwrap();
            assert_eq!(found.await, (!is_leaving).then_some(frame));
            if let Some(made) = made {
                assert!(matches!(made.await, Err(Error::Exists)));
            }
        });
    }
}

#[test]
fn a_move_that_waits_for_a_silent_owner_holds_up_no_walk_through_the_other_directory() {
    beside_a_move(async |fs, project| {
        assert_eq!(find(fs, fs.root(), "project").await, Some(project));
        fs.getattr(project).await.unwrap();
        fs.lookup_for(project, b"texture", &Root).await.unwrap().unwrap();
        assert_eq!(find(fs, project, "absent").await, None);
        assert!(matches!(fs.getxattr(project, b"user.absent").await, Err(Error::NoAttribute)));
        fs.listxattr(project).await.unwrap();
    });
}

#[test]
fn a_move_that_waits_for_a_silent_owner_holds_up_no_change_of_other_names() {
    beside_a_move(async |fs, project| {
        let (file, below) = (put(fs, project, "new", b"").await.unwrap(), mkdir(fs, project, "below").await);
        fs.link(file, project, b"second").await.unwrap();
        fs.rename(project, b"new", project, b"texture", Rename::Replace).await.unwrap();
        fs.rename(project, b"second", below, b"second", Rename::Replace).await.unwrap();
        fs.unlink(below, b"second").await.unwrap();
        fs.rmdir(project, b"below").await.unwrap();
        fs.create_unnamed(project, NewFile::of(FileKind::Regular, 0o600), &Root).await.unwrap();
        fs.fsync_directory(project).await.unwrap();
    });
}

#[test]
fn a_move_that_waits_for_a_silent_owner_holds_up_no_listing_of_the_other_directory() {
    known_bug("silent-owner-freezes-another-directory", "the bystander waited", || {
        beside_a_move(async |fs, project| _ = fs.list(project, 0, |_| true).await.unwrap());
    });
}

/// The asker has last heard from the owner `ago`, and another node has taken the directory since.
fn beside_a_former_owner(ago: Duration, work: impl AsyncFnOnce(&Fs, FileId) + 'static) {
    on_volume(256 * MIB, async |rig| {
        let third = rig.mount().await;
        let (owner, asker, dir) = owned_directory(rig).await;
        asker.run(async move |fs| put(fs, dir, "c", b"").await.unwrap()).await;
        sleep(ago).await;
        third
            .run(async move |fs| {
                fs.setxattr(dir, b"user.x", b"", allmend_fs::SetXattr::Create).await.unwrap()
            })
            .await;
        owner.host.pause();
        let done = timeout(SOON, asker.run(async move |fs| work(fs, dir).await)).await;
        assert!(done.is_ok(), "the call waited for a node that has nothing of the directory");
        rig.kill(&owner);
    });
}

#[test]
fn a_lookup_does_not_wait_for_a_silent_node_that_owned_the_directory_once() {
    for ago in [Duration::from_secs(60), Duration::ZERO] {
        beside_a_former_owner(ago, async |fs, dir| assert_eq!(find(fs, dir, "absent").await, None));
    }
}

#[test]
fn a_change_does_not_wait_for_a_silent_node_that_owned_the_directory_long_ago() {
    beside_a_former_owner(Duration::from_secs(60), async |fs, dir| {
        // A name that is known without asking is no news of the owner.
        find(fs, dir, "c").await.unwrap();
        fs.make(dir, b"new", NewFile::of(FileKind::Fifo, 0o644)).await.unwrap();
    });
}
