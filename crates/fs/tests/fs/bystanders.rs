//! A call sends nothing to nodes that have nothing of its files, so its cost does not grow with the cluster.

use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::sleep;
use allmend_fs::{Error, FileId, Fs, Place, Rename, SetAttr};
use futures::future::join_all;

use crate::rig::*;

const NODES: u16 = 24;
const REST: Duration = Duration::from_secs(6);

fn on_many_nodes(test: impl AsyncFnOnce(&Rig, &[Node])) {
    on_volume_with_slots(1, NODES, 1024 * MIB, async |rig| {
        let mut nodes = join_all((0..NODES).map(|_| rig.mount())).await;
        nodes.sort_by_key(|node| node.fs().cluster().me());
        test(rig, &nodes).await;
    });
}

/// What `work` gives, and how many messages all nodes send until it is over, once they have come to rest.
async fn cost<T>(nodes: &[Node], work: impl AsyncFnOnce() -> T) -> (T, u64) {
    let sent = || nodes.iter().map(|node| node.fs().cluster().stats().messages_sent).sum::<u64>();
    sleep(REST).await;
    let (before, outcome) = (sent(), work().await);
    sleep(Duration::from_millis(300)).await;
    println!("{} messages", sent() - before);
    (outcome, sent() - before)
}

async fn used_blocks(node: &Node) -> u64 {
    node.run(async |fs| fs.statfs().await.map(|it| it.blocks - it.free_blocks).unwrap()).await
}

async fn make(node: &Node, name: &'static str, bytes: u64) -> FileId {
    node.run(async move |fs| put(fs, fs.root(), name, &noise(1, bytes)).await.unwrap()).await
}

#[test]
fn statfs_asks_one_node_and_still_shows_a_change_within_a_tenth_of_a_second() {
    on_many_nodes(async |rig, nodes| {
        let (before, messages) = cost(nodes, async || used_blocks(&nodes[5]).await).await;
        assert_eq!(messages, 2);
        make(&nodes[9], "frame", 4 * MIB).await;
        sleep(Duration::from_millis(101)).await;
        let after = used_blocks(&nodes[5]).await;
        assert!(after >= before + 1024);

        // The treasurer falls silent, and then another takes its place.
        sleep(REST).await;
        nodes[0].host.pause();
        assert_eq!(used_blocks(&nodes[6]).await, after);
        rig.kill(&nodes[0]);
        assert_eq!(cost(&nodes[1..], async || used_blocks(&nodes[5]).await).await, (after, 2));
    });
}

#[test]
fn the_move_of_a_directory_and_its_chown_reach_only_those_who_are_present() {
    on_many_nodes(async |_, nodes| {
        let dir = nodes[3].run(async |fs| mkdir(fs, fs.root(), "shot").await).await;
        let presence = nodes[4].run(async move |fs| (fs.getattr(dir).await.unwrap(), fs.be_present_in(dir)));
        let presence = presence.await;
        let rename = nodes[3]
            .run(async |fs| fs.rename(fs.root(), b"shot", fs.root(), b"old", Rename::NoReplace).await);
        rename.await.unwrap();
        let announce = || {
            nodes[3].run(async move |fs| {
                fs.intend_moves(&[dir], false).await;
                fs.announce_move(&Place { dir, parent: fs.root(), name: b"old".into() }, None).await
            })
        };
        let (is_confirmed, messages) = cost(nodes, async || announce().await).await;
        assert!(is_confirmed && (4..=16).contains(&messages));
        let chown = SetAttr { uid: Some(7), ..SetAttr::default() };
        let chown = async || nodes[3].run(async move |fs| fs.setattr(dir, chown).await.unwrap()).await;
        assert!(cost(nodes, chown).await.1 <= 16);
        nodes[4].run(async |_| drop(presence)).await;
    });
}

#[test]
fn a_node_with_a_directorys_lock_is_present_for_nothing_and_registered_by_the_time_that_it_has_moved() {
    on_many_nodes(async |_, nodes| {
        let dir = nodes[3].run(async |fs| mkdir(fs, fs.root(), "shot").await).await;
        nodes[4].run(async move |fs| fs.getattr(dir).await.unwrap()).await;
        let enter = async || nodes[4].run(async move |fs| fs.be_present_in(dir)).await;
        let (presence, messages) = cost(nodes, enter).await;
        assert_eq!(messages, 0);
        let told = nodes[3].run(async move |fs| {
            fs.rename(fs.root(), b"shot", fs.root(), b"old", Rename::NoReplace).await.unwrap();
            assert!(fs.announce_move(&Place { dir, parent: fs.root(), name: b"old".into() }, None).await);
            // That is `MOVED`.
            fs.cluster().stats().channels.get(&52).copied()
        });
        assert_eq!(told.await, Some(1));
        nodes[4].run(async |_| drop(presence)).await;
    });
}

#[test]
fn the_last_attributes_of_a_freed_file_come_from_the_node_that_freed_it() {
    on_many_nodes(async |_, nodes| {
        let file = make(&nodes[3], "frame", 9000).await;
        nodes[4].run(async |fs| fs.unlink(fs.root(), b"frame").await.unwrap()).await;
        let ask = async || nodes[5].run(async move |fs| fs.last_attr(file).await).await;
        let (attr, messages) = cost(nodes, ask).await;
        assert!(attr.unwrap().size == 9000 && messages <= 4);
    });
}

/// How many questions all nodes have sent about the holders of removed files.
fn questions_of_sweeps(nodes: &[Node]) -> u64 {
    let channels = [Channel::Held, Channel::GatherHeld, Channel::RelayHeld].map(|it| it as u8);
    let sent = nodes.iter().flat_map(|node| node.fs().cluster().stats().channels);
    sent.filter(|(channel, _)| channels.contains(channel)).map(|(_, count)| count).sum()
}

#[test]
fn the_sweeps_of_all_nodes_share_their_questions() {
    on_many_nodes(async |_, nodes| {
        let mut files = Vec::new();
        for number in 0..nodes.len() {
            let make = async move |fs: &Fs| put(fs, fs.root(), &format!("{number}"), b"").await.unwrap();
            files.push(nodes[(number + 1) % nodes.len()].run(make).await);
        }
        let remove = |(number, node): (usize, &Node)| {
            node.run(async move |fs| fs.unlink(fs.root(), format!("{number}").as_bytes()).await.unwrap())
        };
        join_all(nodes.iter().enumerate().map(remove)).await;
        sleep(REST).await;
        for file in files {
            assert!(matches!(nodes[0].run(async move |fs| fs.getattr(file).await).await, Err(Error::Stale)));
        }
        let questions = questions_of_sweeps(nodes);
        assert!((1..=6 * u64::from(NODES)).contains(&questions), "{questions}");
    });
}

#[test]
fn nobody_is_asked_about_a_file_unless_another_node_can_have_read_its_name() {
    on_many_nodes(async |_, nodes| {
        let dir = nodes[3].run(async |fs| mkdir(fs, fs.root(), "scratch").await).await;
        for is_read in [false, true] {
            sleep(Duration::from_millis(10)).await;
            let file = nodes[3].run(async move |fs| put(fs, dir, "tile", b"pixels").await.unwrap()).await;
            if is_read {
                nodes[4].run(async move |fs| fs.resolve(dir, b"tile").await.unwrap()).await;
            }
            let remove = nodes[3].run(async move |fs| {
                fs.lookup(dir, b"tile").await.unwrap();
                fs.unlink(dir, b"tile").await.unwrap();
                sleep(REST).await;
                fs.getattr(file).await
            });
            assert!(matches!(remove.await, Err(Error::Stale)));
            assert_eq!(questions_of_sweeps(nodes) > 0, is_read);
        }
    });
}

#[test]
fn the_news_of_many_chowns_travels_together() {
    on_many_nodes(async |_, nodes| {
        let make = nodes[3].run(async |fs| {
            join_all((0..200).map(async |it| put(fs, fs.root(), &format!("{it}"), b"").await.unwrap())).await
        });
        let files = make.await;
        let chown = nodes[4].run(async move |fs| {
            for file in files {
                fs.setattr(file, SetAttr { uid: Some(7), ..SetAttr::default() }).await.unwrap();
            }
        });
        let heard = || nodes[9].fs().cluster().stats().messages_received;
        let (before, announced) = (heard(), || nodes[0].fs().cluster().stats().channels.get(&140).copied());
        chown.await;
        sleep(Duration::from_millis(300)).await;
        assert!(announced().is_some() && heard() - before < 100, "{}", heard() - before);
    });
}
