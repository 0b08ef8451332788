//! Quotas among so many nodes that the treasurer polls for all.

use allmend_env::random;
use futures::future::join_all;

use super::*;

const NODES: u16 = 16;

fn in_a_crowd(seed: u64, limit: LimitChange, test: impl AsyncFnOnce(&Rig, &[Node], FileId)) {
    on_volume_with_slots(seed, NODES, 1024 * MIB, async |rig| {
        let mut nodes = join_all((0..NODES).map(|_| rig.mount())).await;
        nodes.sort_by_key(|node| node.fs().cluster().me());
        test(rig, &nodes, limited(&nodes[3], "show", limit).await).await;
    });
}

/// Has `node` make up to `count` files, and says how many were not refused.
fn make(node: &Node, top: FileId, count: u64) -> allmend_env::Task<u64> {
    node.run(async move |fs| {
        let prefix = random();
        for number in 0..count {
            match put(fs, top, &format!("{prefix}.{number}"), b"").await {
                Err(Error::OverQuota) => return number,
                made => drop(made.unwrap()),
            }
        }
        count
    })
}

async fn files_left(node: &Node, top: FileId) -> u64 {
    node.run(async move |fs| fs.statfs_at(top).await.unwrap().free_files).await
}

#[test]
fn raises_and_statfs_ask_only_the_nodes_that_use_the_quota() {
    in_a_crowd(1, files(100_000), async |_, nodes, top| {
        assert_eq!(files_left(&nodes[7], top).await, 100_000);
        // Those are `QUOTA_POLL` and `QUOTA_SHARE`.
        let of_node =
            |node: &Node| [145, 201].map(|it| node.fs().cluster().stats().channels.get(&it).copied());
        let asked = || nodes.iter().flat_map(of_node).flatten().sum::<u64>();
        for round in 1..=3 {
            let before = asked();
            assert_eq!(make(&nodes[4], top, 100).await, 100);
            sleep(Duration::from_millis(101)).await;
            assert_eq!(files_left(&nodes[7], top).await, 100_000 - round * 100);
            assert!((1..=5).contains(&(asked() - before)), "{}", asked() - before);
        }
    });
}

#[test]
fn a_crowd_gets_exactly_the_limit_while_its_treasurer_leaves_and_returns() {
    for seed in 0..6 {
        in_a_crowd(seed, files(1500), async |rig, nodes, top| {
            let jobs = Vec::from_iter(nodes[1..].iter().map(|node| make(node, top, u64::MAX)));
            sleep(Duration::from_millis(random() % 100)).await;
            rig.unmount(&nodes[0]).await;
            let treasurer = rig.mount().await;
            assert_eq!(join_all(jobs).await.into_iter().sum::<u64>(), 1500, "seed {seed}");

            let delete = nodes[9].run(async move |fs| {
                fs.unlink(top, entries(fs, top).await.unwrap()[0].0.as_bytes()).await.unwrap();
            });
            delete.await;
            assert_eq!(make(&treasurer, top, 2).await, 1, "seed {seed}");
        });
    }
}

#[test]
fn a_node_that_falls_silent_with_the_treasurer_still_counts_with_what_it_last_told() {
    in_a_crowd(1, files(2000), async |rig, nodes, top| {
        assert_eq!(make(&nodes[4], top, 500).await + make(&nodes[0], top, 500).await, 1000);
        [0, 4].iter().for_each(|node| nodes[*node].host.pause());
        sleep(Duration::from_millis(600)).await;
        // Each has an allowance of 32 files.
        let left = files_left(&nodes[7], top).await;
        assert!((1000..=1066).contains(&left), "{left}");
        [0, 4].iter().for_each(|node| rig.kill(&nodes[*node]));
    });
}
