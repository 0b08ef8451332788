//! When a directory gets an owner, and when the owner gives it up.

use allmend_disk::Faults;
use futures::future::join_all;

use super::owned_directory;
use crate::rig::*;

#[test]
fn a_node_that_makes_all_the_changes_gets_the_lock() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let flood = asker.run(async move |fs| {
            for number in 0..200 {
                create(fs, dir, &number.to_string()).await.unwrap();
            }
        });
        flood.await;
        let stats = owner.run(async |fs| serde_json::to_value(fs.stats()).unwrap()).await;
        assert!(matches!(stats["fs"]["changes_served"].as_u64(), Some(1..50)), "{}", stats["fs"]);
    });
}

#[test]
fn a_scratch_directory_on_a_slow_disk_gets_an_owner_and_keeps_it() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
        let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "scratch").await).await;
        rig.disk.set_faults(Faults { latency_us: 15_000, ..Faults::default() });
        let jobs = nodes.iter().enumerate().map(|(job, node)| {
            node.run(async move |fs| {
                for _ in 0..25 {
                    mkdir(fs, dir, &job.to_string()).await;
                    fs.rmdir(dir, job.to_string().as_bytes()).await.unwrap();
                }
            })
        });
        join_all(jobs).await;
        let served = nodes.iter().map(|node| {
            node.run(async |fs| serde_json::to_value(fs.stats()).unwrap()["fs"]["changes_served"].as_u64())
        });
        let served: u64 = join_all(served).await.into_iter().flatten().sum();
        assert!(served >= 100, "only {served} of the others' 150 changes went through an owner");
    });
}

#[test]
fn a_node_that_publishes_from_its_own_directory_into_two_leaves_each_its_owner() {
    on_volume(256 * MIB, async |rig| {
        let (first, publisher, one) = owned_directory(rig).await;
        let second = rig.mount().await;
        let other = publisher.run(async |fs| mkdir(fs, fs.root(), "other").await).await;
        for (owner, dir) in [(&first, one), (&second, other)] {
            owner.run(async move |fs| put(fs, dir, "latest", b"old").await.unwrap()).await;
        }
        let publish = publisher.run(async move |fs| {
            let own = mkdir(fs, fs.root(), "own").await;
            for dir in [one, other, one, other] {
                put(fs, own, "part", b"new").await.unwrap();
                // The first lookup finds the owner. The second hears that it has the file, so the rename is forwarded.
                find(fs, dir, "absent").await;
                find(fs, dir, "latest").await;
                fs.rename(own, b"part", dir, b"latest", allmend_fs::Rename::Replace).await.unwrap();
            }
        });
        publish.await;
        let served = |owner: &Node| serde_json::json!(owner.fs().stats())["fs"]["changes_served"].as_u64();
        assert_eq!([served(&first), served(&second)], [Some(2); 2]);
    });
}

#[test]
fn an_owner_gives_up_its_second_busy_directory() {
    on_volume(256 * MIB, async |rig| {
        let third = rig.mount().await;
        let (owner, asker, one) = owned_directory(rig).await;
        let other = asker.run(async |fs| mkdir(fs, fs.root(), "other").await).await;
        owner.run(async move |fs| drop(create(fs, other, "first").await.unwrap())).await;
        let churn = |(node, name): (&Node, &'static str)| {
            node.run(async move |fs| {
                let began = allmend_env::now();
                for dir in [one, other].into_iter().cycle().take_while(|_| began.elapsed().as_secs() < 1) {
                    drop(create(fs, dir, name).await.unwrap());
                    fs.unlink(dir, name.as_bytes()).await.unwrap();
                }
                serde_json::json!(fs.stats())["fs"]["changes_served"].as_u64().unwrap()
            })
        };
        let served = join_all([(&asker, "x"), (&third, "y")].map(churn)).await;
        assert!(served.iter().sum::<u64>() > 50, "{served:?}");
    });
}
