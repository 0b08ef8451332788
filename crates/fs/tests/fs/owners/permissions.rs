//! Permissions hold as well when a directory's lock is with another node.

use std::time::Duration;

use allmend_env::sleep;
use allmend_fs::{Error, Rename, User};

use super::{BEFORE, owned_directory, state};
use crate::rig::*;

#[test]
fn a_caller_without_the_right_takes_no_name_through_an_owner() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let attempts = asker.run(async move |fs| {
            fs.permissions(dir).await.unwrap();
            let stranger = &User { uid: 7, gid: 7 };
            assert!(matches!(fs.remove_for(dir, b"a", false, stranger).await, Err(Error::Denied)));
            let renamed = fs.rename_for([(dir, b"a"), (dir, b"b")], Rename::Replace, stranger).await;
            assert!(matches!(renamed, Err(Error::Denied)));
            assert!(!fs.take_busy_owners().is_empty());
        });
        attempts.await;
        assert_eq!(state(&owner, dir).await, BEFORE);
    });
}

#[test]
fn a_directorys_permissions_are_not_remembered_once_it_is_freed() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let remember = asker.run(async move |fs| {
            while fs.remembered_permissions(dir).is_none() {
                fs.permissions(dir).await.unwrap();
            }
        });
        remember.await;
        let remove = owner.run(async move |fs| {
            fs.unlink(dir, b"a").await.unwrap();
            fs.unlink(dir, b"b").await.unwrap();
            fs.rmdir(fs.root(), b"hot").await.unwrap();
            while !matches!(fs.getattr(dir).await, Err(Error::Stale)) {
                sleep(Duration::from_millis(10)).await;
            }
        });
        remove.await;
        assert!(asker.run(async move |fs| fs.remembered_permissions(dir)).await.is_none());
    });
}
