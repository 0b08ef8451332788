//! An owner keeps another node's change from its own callers until no crash can undo it.

use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{sleep, yield_now};
use allmend_fs::{FileId, Fs, Lookup, Rename, SetAttr};

use super::{AFTER, BEFORE, change, owned_directory, state};
use crate::rig::*;

/// Has `asker` start a [`change`], and returns when the owner has made it in memory only.
async fn begin_update(asker: &Node, dir: FileId, kind: usize) {
    let trap = Trap::set("fs.update.owner_before_durable", Fault::Delay(Duration::from_secs(1)));
    asker.run(async move |fs| change(fs, dir, kind).await);
    while !trap.is_sprung() {
        yield_now().await;
    }
}

#[test]
fn an_owners_own_callers_see_no_change_of_anothers_that_a_crash_can_undo() {
    for kind in 0..AFTER.len() {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            begin_update(&asker, dir, kind).await;
            let names = async move |fs: &Fs| {
                [fs.resolve(dir, b"a").await.unwrap().0, fs.resolve(dir, b"c").await.unwrap().0]
            };
            let seen = owner.run(names).await;
            [owner, asker].iter().for_each(|node| rig.kill(node));
            assert_eq!(rig.mount().await.run(names).await, seen);
        });
    }
}

#[test]
fn an_owners_lookup_of_its_directory_shows_no_change_of_anothers_that_a_crash_can_undo() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let modified = async |fs: &Fs| match fs.lookup(fs.root(), b"hot").await.unwrap() {
            Lookup::Found(entry) => entry.attr.unwrap().modified,
            Lookup::Absent { .. } => panic!("the directory has gone"),
        };
        owner.run(async move |fs| (modified(fs).await, fs.sync().await.unwrap())).await;
        begin_update(&asker, dir, 1).await;
        let seen = owner.run(modified).await;
        [owner, asker].iter().for_each(|node| rig.kill(node));
        assert_eq!(rig.mount().await.run(modified).await, seen);
    });
}

#[test]
fn an_owners_touch_of_its_directory_shows_no_change_of_anothers_that_a_crash_can_undo() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        owner.run(async |fs| fs.sync().await.unwrap()).await;
        begin_update(&asker, dir, 1).await;
        let touch = SetAttr { accessed: Some(Default::default()), ..SetAttr::default() };
        let seen = owner.run(async move |fs| fs.setattr(dir, touch).await.unwrap().modified).await;
        [owner, asker].iter().for_each(|node| rig.kill(node));
        assert_eq!(
            rig.mount().await.run(async move |fs| fs.getattr(dir).await.unwrap().modified).await,
            seen
        );
    });
}

#[test]
fn an_owners_rename_to_a_name_that_another_vacated_shows_only_once_no_crash_can_undo_that() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let prepare = owner.run(async |fs| {
            put(fs, fs.root(), "new", b"new").await.unwrap();
            fs.sync().await.unwrap();
        });
        prepare.await;
        begin_update(&asker, dir, 1).await;
        owner.run(async move |fs| fs.rename(fs.root(), b"new", dir, b"a", Rename::NoReplace).await);
        let see_it_go = owner.run(async |fs| {
            while fs.resolve(fs.root(), b"new").await.unwrap().0.is_some() {
                sleep(Duration::from_micros(10)).await;
            }
        });
        see_it_go.await;
        [owner, asker].iter().for_each(|node| rig.kill(node));
        assert_ne!(state(&rig.mount().await, dir).await, BEFORE);
    });
}

#[test]
fn a_create_whose_node_became_the_owner_under_it_shows_no_unlink_that_a_crash_can_undo() {
    on_volume(256 * MIB, async |rig| {
        let (old_owner, new_owner, dir) = owned_directory(rig).await;
        let unlinked = new_owner.run(async move |fs| find(fs, dir, "a").await).await;
        let trap = Trap::set("fs.update.before_request", Fault::Delay(Duration::from_millis(100)));
        let creating = new_owner.run(async move |fs| create(fs, dir, "a").await.map(drop));
        trap.sprung().await;

        let take_over = new_owner.run(async move |fs| {
            for number in 0..50 {
                create(fs, dir, &number.to_string()).await.unwrap();
            }
        });
        take_over.await;
        let trap = Trap::set("fs.update.owner_before_durable", Fault::Delay(Duration::from_secs(1)));
        old_owner.run(async move |fs| fs.unlink(dir, b"a").await);
        trap.sprung().await;

        creating.await.expect("the unlink came first");
        [old_owner, new_owner].iter().for_each(|node| rig.kill(node));
        assert_ne!(rig.mount().await.run(async move |fs| find(fs, dir, "a").await).await, unlinked);
    });
}
