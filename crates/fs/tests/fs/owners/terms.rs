//! A busy directory stays with its owner through bursts and delays, and one that has moved is not fetched back.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault};
use allmend_env::sleep;
use allmend_fs::{FileId, Rename, SetXattr};
use futures::future::join_all;

use super::owned_directory;
use crate::rig::*;

const MS: Duration = Duration::from_millis(1);

async fn count(node: &Node, name: &'static str) -> u64 {
    node.run(async move |fs| serde_json::json!(fs.stats())["fs"][name].as_u64().unwrap()).await
}

/// As [`owned_directory`], on a disk that has always taken 20 ms.
async fn on_a_slow_disk(rig: &Rig) -> (Node, Node, FileId) {
    rig.disk.set_faults(Faults { latency_us: 20_000, ..Faults::default() });
    let (owner, asker) = (rig.mount().await, rig.mount().await);
    let dir = asker.run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
    sleep(MS * 2000).await;
    asker.run(async move |fs| drop(create(fs, dir, "a").await.unwrap())).await;
    owner.run(async move |fs| drop(create(fs, dir, "b").await.unwrap())).await;
    (owner, asker, dir)
}

#[test]
fn the_lookups_that_precede_many_changes_do_not_end_a_term() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = on_a_slow_disk(rig).await;
        let rush = asker.run(async move |fs| {
            let job = async |job: usize| {
                for probe in 0..40 {
                    assert_eq!(find(fs, dir, &format!("{job}.{probe}")).await, None);
                }
                drop(create(fs, dir, &job.to_string()).await.unwrap());
            };
            join_all((0..16).map(job)).await;
        });
        rush.await;
        assert_eq!(count(&owner, "changes_served").await, 16);
    });
}

#[test]
fn nor_does_one_nodes_burst_of_changes() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = on_a_slow_disk(rig).await;
        let burst = asker.run(async move |fs| {
            join_all((0..64).map(async |job: usize| drop(create(fs, dir, &job.to_string()).await.unwrap())))
                .await;
        });
        burst.await;
        assert_eq!(count(&owner, "changes_served").await, 64);
    });
}

#[test]
fn the_calls_that_have_waited_for_one_grant_begin_one_term() {
    on_volume(256 * MIB, async |rig| {
        let (first, second) = (rig.mount().await, rig.mount().await);
        let dir = first.run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
        let burst = second.run(async move |fs| {
            join_all((0..8).map(async |job: usize| drop(create(fs, dir, &job.to_string()).await.unwrap())))
                .await;
        });
        burst.await;
        assert_eq!(count(&second, "ownerships").await, 1);
    });
}

#[test]
fn an_asker_that_was_slow_to_confirm_asks_again_and_leaves_the_lock() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let trap = Trap::set("fs.update.owner_before_decision", Fault::Delay(MS * 2));
        let removal = asker.run(async move |fs| {
            find(fs, dir, "absent").await;
            find(fs, dir, "b").await;
            fs.unlink(dir, b"b").await.unwrap();
        });
        trap.sprung().await;
        sim::set_link_delay(asker.host, owner.host, MS * 250);
        sleep(MS * 20).await;
        sim::set_link_delay(asker.host, owner.host, Duration::ZERO);
        removal.await;
        assert_eq!([count(&owner, "confirmations").await, count(&owner, "changes_served").await], [2, 1]);
    });
}

#[test]
fn an_owner_waits_for_confirmations_for_as_long_as_they_keep_coming() {
    on_volume(256 * MIB, async |rig| {
        let far = rig.mount().await;
        let (owner, near, dir) = owned_directory(rig).await;
        let askers = [(&near, "one", MS * 130), (&far, "two", MS * 260)];
        for (asker, name, _) in askers {
            owner.run(async move |fs| put(fs, dir, name, b"").await.unwrap()).await;
            asker.run(async move |fs| (find(fs, dir, "absent").await, find(fs, dir, name).await)).await;
        }
        // A change of the owner's own keeps the directory, so that both calls meet in one batch.
        let trap = Trap::set("fs.create.before_commit", Fault::Delay(MS * 40));
        let _own = owner.run(async move |fs| drop(create(fs, dir, "own").await.unwrap()));
        for (asker, ..) in askers {
            asker.run(async move |fs| fs.permissions(dir).await.map(drop).unwrap()).await;
        }
        let removals =
            askers.map(|(asker, name, _)| asker.run(async move |fs| fs.unlink(dir, name.as_bytes()).await));
        trap.sprung().await;
        sleep(MS * 20).await;
        askers.iter().for_each(|(asker, _, delay)| sim::set_link_delay(asker.host, owner.host, *delay));
        sleep(MS * 40).await;
        askers.iter().for_each(|(asker, ..)| sim::set_link_delay(asker.host, owner.host, Duration::ZERO));
        assert!(join_all(removals).await.iter().all(Result::is_ok));
        assert_eq!([count(&owner, "confirmations").await, count(&owner, "changes_served").await], [2, 2]);
    });
}

/// The call waits for the file that it is to remove or replace, and meanwhile another node becomes the owner.
#[test]
fn a_call_follows_a_directory_that_has_left_while_it_fetched_its_file() {
    for (is_forwarded, is_rename) in [(false, false), (false, true), (true, false), (true, true)] {
        on_volume(256 * MIB, async |rig| {
            let (reader, heir) = (rig.mount().await, rig.mount().await);
            let (owner, asker, dir) = owned_directory(rig).await;
            let caller = if is_forwarded { &asker } else { &owner };
            let look = caller.run(async move |fs| {
                find(fs, dir, "a").await;
                find(fs, dir, "b").await.unwrap()
            });
            let file = look.await;
            reader.run(async move |fs| contents(fs, file).await).await;
            let trap = Trap::set_for(&reader, "locks.handoff.before_surrender", Fault::Delay(MS * 100));
            let call = caller.run(async move |fs| match is_rename {
                true => fs.rename(dir, b"a", dir, b"b", Rename::Replace).await.map(drop),
                false => fs.unlink(dir, b"b").await.map(drop),
            });
            trap.sprung().await;
            let take = heir.run(async move |fs| fs.setxattr(dir, b"user.x", b"", SetXattr::Create).await);
            take.await.unwrap();
            reader.run(async move |fs| drop(create(fs, dir, "c").await.unwrap())).await;
            call.await.unwrap();
            assert_eq!(count(&reader, "changes_served").await, 1, "{is_forwarded} {is_rename}");
        });
    }
}
