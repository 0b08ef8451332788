//! Permissions hold as well when a directory's lock is with another node.

use std::time::Duration;

use allmend_env::sleep;
use allmend_fs::{Caller, Capability, Error, FileId, Rename, SetAttr, User};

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
fn a_caller_takes_a_name_only_from_the_file_that_it_means_although_the_directory_has_an_owner() {
    struct Particular([FileId; 1]);

    impl Caller for Particular {
        fn uid(&self) -> u32 {
            0
        }

        fn is_in_group(&self, _: u32) -> Option<bool> {
            Some(true)
        }

        fn is_capable(&self, _: Capability, _: u32, _: u32) -> bool {
            true
        }

        fn means(&self) -> Option<&[FileId]> {
            Some(&self.0)
        }
    }

    for renames in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let take = async |name: &'static [u8]| {
                let call = asker.run(async move |fs| {
                    let caller = &Particular([find(fs, dir, "b").await.unwrap()]);
                    match renames {
                        true => {
                            fs.rename_for([(dir, name), (dir, b"c")], Rename::Replace, caller).await.map(drop)
                        }
                        false => fs.remove_for(dir, name, false, caller).await.map(drop),
                    }
                });
                call.await
            };
            assert!(matches!(take(b"a").await, Err(Error::OtherFile)));
            assert_eq!(state(&owner, dir).await, BEFORE);
            take(b"b").await.unwrap();
            assert_eq!(state(&owner, dir).await, if renames { "a=a c=b" } else { "a=a" });
        });
    }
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

#[test]
fn a_forwarded_call_is_judged_by_its_own_callers_groups_and_capabilities() {
    /// A member of group 20, which may or may not act as any file's owner.
    struct Member(bool);

    impl Caller for Member {
        fn uid(&self) -> u32 {
            7
        }

        fn is_in_group(&self, gid: u32) -> Option<bool> {
            Some(gid == 20)
        }

        fn is_capable(&self, capability: Capability, _: u32, _: u32) -> bool {
            self.0 && capability == Capability::Fowner
        }
    }

    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let sticky = SetAttr { permissions: Some(0o1770), gid: Some(20), ..SetAttr::default() };
        owner.run(async move |fs| fs.setattr(dir, sticky).await.unwrap()).await;
        let attempts = asker.run(async move |fs| {
            let exchange =
                async |caller| fs.rename_for([(dir, b"a"), (dir, b"b")], Rename::Exchange, caller).await;
            assert!(matches!(exchange(&User { uid: 7, gid: 7 }).await, Err(Error::Denied)));
            assert!(matches!(exchange(&Member(false)).await, Err(Error::NotPermitted)));
            exchange(&Member(true)).await.unwrap();
        });
        attempts.await;
        let stats = owner.run(async |fs| serde_json::to_value(fs.stats()).unwrap()).await;
        assert_eq!(stats["fs"]["changes_served"], 1);
        assert_eq!(state(&owner, dir).await, "a=b b=a");
    });
}
