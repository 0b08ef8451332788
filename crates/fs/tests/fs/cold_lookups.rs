//! What a node's first walk down a quiet tree waits for, once other nodes have been there.

use std::time::Duration;

use allmend_env::sleep;
use allmend_fs::{FileId, Fs, SetAttr};
use futures::future::join_all;

use crate::rig::*;

const ITEMS: [&str; 3] = ["chair", "lamp", "table"];
const REST: Duration = Duration::from_secs(6);

fn path(item: &str) -> [&str; 4] {
    ["kit", item, "publish", "v001"]
}

/// Makes a tree, with a pause after each item.
async fn make_kit(fs: &Fs, pause: Duration) {
    let kit = mkdir(fs, fs.root(), "kit").await;
    for item in ITEMS {
        let mut dir = kit;
        for name in &path(item)[1..] {
            dir = mkdir(fs, dir, name).await;
        }
        put(fs, dir, "mesh", item.as_bytes()).await.unwrap();
        sleep(pause).await;
    }
}

#[derive(Debug, PartialEq)]
struct Cost {
    /// The lookups that had to ask for locks.
    rounds: usize,
    /// The inodes that did not come with their locks.
    reads: u64,
}

async fn visit(node: &Node, item: &'static str) -> (FileId, Cost) {
    let visit = node.run(async move |fs| {
        fs.getattr(fs.root()).await.unwrap();
        let without_value = || fs.stats().locks.grants - fs.stats().locks.values;
        let requests = || fs.stats().locks.requests.values().flatten().sum::<u64>();
        let (before, mut at, mut rounds) = (without_value(), fs.root(), 0);
        for name in path(item).into_iter().chain(["mesh"]) {
            let asked = requests();
            at = find(fs, at, name).await.unwrap();
            rounds += usize::from(requests() > asked);
        }
        assert_eq!(contents(fs, at).await, item.as_bytes());
        (at, Cost { rounds, reads: without_value() - before })
    });
    let outcome = visit.await;
    sleep(Duration::from_secs(1)).await;
    outcome
}

fn on_nodes(test: impl AsyncFnOnce(&Rig, &[Node])) {
    on_volume_with_slots(1, 8, 512 * MIB, async |rig| {
        test(rig, &join_all((0..7).map(|_| rig.mount())).await).await;
    });
}

#[test]
fn a_directory_that_was_slow_to_fill_still_brings_its_inode_and_its_trails() {
    on_nodes(async |_, nodes| {
        nodes[0].run(async |fs| make_kit(fs, Duration::from_millis(1500)).await).await;
        sleep(REST).await;
        for (node, item) in nodes[1..].iter().zip(ITEMS) {
            assert_eq!(visit(node, item).await.1, Cost { rounds: 3, reads: 0 });
        }
    });
}

#[test]
fn the_inodes_of_a_node_that_has_left_are_read_by_two_nodes_and_never_hide_a_change() {
    on_nodes(async |rig, nodes| {
        nodes[0].run(async |fs| make_kit(fs, Duration::ZERO).await).await;
        rig.unmount(&nodes[0]).await;
        sleep(REST).await;
        for node in &nodes[1..3] {
            assert_eq!(visit(node, "lamp").await.1.reads, 5);
        }
        let (mesh, cost) = visit(&nodes[3], "lamp").await;
        assert_eq!(cost, Cost { rounds: 3, reads: 0 });
        // Nobody has been down this one.
        assert_eq!(visit(&nodes[6], "table").await.1, Cost { rounds: 3, reads: 4 });

        let chmod = SetAttr { permissions: Some(0o600), ..SetAttr::default() };
        nodes[4].run(async move |fs| fs.setattr(mesh, chmod).await.unwrap()).await;
        rig.unmount(&nodes[4]).await;
        assert_eq!(nodes[5].run(async move |fs| fs.getattr(mesh).await.unwrap().permissions).await, 0o600);
    });
}
