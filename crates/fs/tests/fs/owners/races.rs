//! Calls that meet one another in a held directory.

use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_fs::{Allocate, Error, FileId, Fs, Lock, Rename, Result};
use futures::future::join_all;

use super::owned_directory;
use crate::rig::*;

#[test]
fn of_nodes_that_claim_one_name_by_rename_one_wins() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
        let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
        for round in 0..200 {
            nodes[round % 4].run(async move |fs| put(fs, dir, "todo", b"frame").await.unwrap()).await;
            let claims = nodes.iter().map(|node| {
                node.run(async move |fs| fs.rename(dir, b"todo", dir, b"taken", Rename::Replace).await)
            });
            let outcomes = join_all(claims).await;
            assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1);
            assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::NotFound))).count(), 3);
        }
        assert!(sim::reached_counts().contains_key("a directory got an owner"));
    });
}

#[test]
fn of_an_owner_and_an_asker_that_remove_one_directory_one_wins() {
    for asker_made_it in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let (owner, asker, dir) = owned_directory(rig).await;
            let maker = if asker_made_it { &asker } else { &owner };
            maker.run(async move |fs| mkdir(fs, dir, "d").await).await;
            let trap = Trap::set("fs.update.before_request", Fault::Delay(Duration::from_millis(50)));
            let remove = async move |fs: &Fs| {
                find(fs, dir, "d").await;
                fs.rmdir(dir, b"d").await.is_ok()
            };
            let asked = asker.run(remove);
            trap.sprung().await;
            owner.run(async move |fs| fs.resolve(dir, b"d").await.unwrap()).await;
            assert_ne!(owner.run(async move |fs| fs.rmdir(dir, b"d").await.is_ok()).await, asked.await);
        });
    }
}

#[test]
fn the_space_of_a_file_is_to_be_had_once_its_name_has_gone_though_the_asker_has_not_heard() {
    async fn reserve(fs: &Fs, dir: FileId, name: &str) -> Result<()> {
        let handle = create(fs, dir, name).await?;
        fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, 150 * MIB).await
    }
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        asker.run(async move |fs| reserve(fs, dir, "large").await.unwrap()).await;
        let trap = Trap::set("fs.update.owner_before_answer", Fault::Delay(Duration::from_secs(2)));
        asker.run(async move |fs| fs.unlink(dir, b"large").await.unwrap());
        trap.sprung().await;
        assert_eq!(owner.run(async move |fs| find(fs, dir, "large").await).await, None);
        owner.run(async move |fs| reserve(fs, dir, "next").await).await.expect("there is room");
    });
}

#[test]
fn the_name_of_an_owned_directory_in_an_owned_parent_is_known_until_it_changes() {
    on_volume(256 * MIB, async |rig| {
        let walker = rig.mount().await;
        let (owner, asker, dir) = owned_directory(rig).await;
        let child = owner.run(async move |fs| mkdir(fs, dir, "child").await).await;
        asker.run(async move |fs| mkdir(fs, child, "owned").await).await;
        let walk = walker.run(async move |fs| {
            while !sim::reached_counts().contains_key("a name was answered for by its file's lock") {
                assert_eq!(find(fs, dir, "child").await, Some(child));
                fs.permissions(child).await.unwrap();
            }
            assert_eq!(fs.locks().holds(Lock::File(child).key()), None);
        });
        walk.await;
        owner
            .run(async move |fs| fs.rename(dir, b"child", dir, b"moved", Rename::Replace).await)
            .await
            .unwrap();
        assert_eq!(walker.run(async move |fs| find(fs, dir, "child").await).await, None);
    });
}
