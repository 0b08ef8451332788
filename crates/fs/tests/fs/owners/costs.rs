//! What the calls in an owned directory cost, counted in requests and messages.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sim, sleep};
use allmend_fs::{FileId, Fs, Rename};
use futures::future::join_all;

use super::owned_directory;
use crate::rig::*;

async fn counter(node: &Node, path: &'static str) -> u64 {
    let stats = node.run(async |fs| serde_json::to_value(fs.stats()).unwrap()).await;
    stats.pointer(path).and_then(|count| count.as_u64()).unwrap()
}

/// By how much a counter of `node` rises during `work`.
async fn rise(node: &Node, path: &'static str, work: impl Future<Output = ()>) -> u64 {
    let before = counter(node, path).await;
    work.await;
    counter(node, path).await - before
}

async fn names(fs: &Fs, dir: FileId) -> Vec<Vec<u8>> {
    let mut names = Vec::new();
    let listing = fs.list(dir, 0, |listed| {
        names.push(listed.name.to_vec());
        true
    });
    listing.await.unwrap();
    names
}

#[test]
fn no_kind_of_change_takes_the_directory_from_its_owner() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let changes = asker.run(async move |fs| {
            let own = mkdir(fs, fs.root(), "own").await;
            let file = put(fs, own, "file", b"file").await.unwrap();
            mkdir(fs, own, "tree").await;
            mkdir(fs, dir, "empty").await;
            fs.link(file, dir, b"link").await.unwrap();
            for (from_dir, from, to_dir, to, rule) in [
                (own, "file", dir, "in", Rename::NoReplace),
                (dir, "in", dir, "a", Rename::Replace),
                (dir, "a", dir, "b", Rename::Exchange),
                (dir, "a", own, "out", Rename::NoReplace),
                (dir, "link", own, "out", Rename::Replace),
                (own, "out", dir, "in", Rename::Replace),
                (own, "tree", dir, "empty", Rename::Replace),
                (dir, "empty", dir, "renamed", Rename::Replace),
            ] {
                fs.rename(from_dir, from.as_bytes(), to_dir, to.as_bytes(), rule).await.unwrap();
            }
            fs.rmdir(dir, b"renamed").await.unwrap();
            fs.unlink(dir, b"b").await.unwrap();
        });
        assert_eq!(rise(&owner, "/fs/changes_served", changes).await, 12);
    });
}

#[test]
fn a_publish_is_two_requests_besides_the_lookups() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let publish = |frame: &'static str| {
            asker.run(async move |fs| {
                find(fs, dir, "part").await;
                put(fs, dir, "part", b"frame").await.unwrap();
                find(fs, dir, "part").await;
                find(fs, dir, frame).await;
                fs.rename(dir, b"part", dir, frame.as_bytes(), Rename::Replace).await.unwrap();
            })
        };
        // The asker has just mounted, and its last calls about locks would be counted.
        sleep(Duration::from_millis(20)).await;
        publish("first").await;
        // Two of the three lookups are questions. The asker knows the name that it has just given.
        assert_eq!(rise(&owner, "/cluster/messages_received", publish("second")).await, 2 + 2);
    });
}

#[test]
fn a_publish_whose_new_names_are_presumed_absent_is_two_requests_in_all() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let publish = |frame: &'static [u8]| {
            asker.run(async move |fs| {
                fs.presume_absent(dir, b"part");
                put(fs, dir, "part", b"frame").await.unwrap();
                fs.presume_absent(dir, frame);
                fs.rename(dir, b"part", dir, frame, Rename::Replace).await.unwrap();
            })
        };
        // The asker has just mounted, and its last calls about locks would be counted.
        sleep(Duration::from_millis(20)).await;
        publish(b"first").await;
        assert_eq!(rise(&owner, "/cluster/messages_received", publish(b"second")).await, 2);
    });
}

#[test]
fn pollers_do_not_make_the_changes_of_a_directory_wait_for_each_other() {
    on_volume_with_slots(1, 16, 512 * MIB, async |rig| {
        let (nodes, dir) = crowd(rig).await;
        let publish = |node: &Node, part: usize| {
            node.run(async move |fs| {
                let (part, began) = (part.to_string(), sim::elapsed());
                for _ in 0..20 {
                    put(fs, dir, &part, b"frame").await.unwrap();
                    fs.unlink(dir, part.as_bytes()).await.unwrap();
                }
                sim::elapsed() - began
            })
        };
        let all =
            async || join_all((1..12).map(|it| publish(&nodes[it], it))).await.into_iter().max().unwrap();
        let (alone, is_over) = (all().await, Rc::new(Cell::new(false)));
        let poll = |node: &Node| {
            let is_over = is_over.clone();
            node.run(async move |fs| {
                while !is_over.get() {
                    names(fs, dir).await;
                }
            })
        };
        let (polled, _) = tokio::join!(
            async { (all().await, is_over.set(true)).0 },
            join_all(nodes[12..].iter().map(poll))
        );
        assert!(polled < alone * 3 / 2, "{polled:?} against {alone:?}");
    });
}

/// Sixteen nodes, a millisecond from the first, and a directory that that owns.
async fn crowd(rig: &Rig) -> (Vec<Node>, FileId) {
    let mut nodes = Vec::new();
    for _ in 0..14 {
        nodes.push(rig.mount().await);
    }
    let (owner, asker, dir) = owned_directory(rig).await;
    nodes.push(asker);
    for node in &nodes {
        sim::set_link_delay(node.host, owner.host, Duration::from_millis(1));
        sim::set_link_delay(owner.host, node.host, Duration::from_millis(1));
    }
    nodes.insert(0, owner);
    (nodes, dir)
}

#[test]
fn a_walk_through_a_busy_directory_to_a_quiet_child_asks_nothing() {
    on_volume(256 * MIB, async |rig| {
        let walker = rig.mount().await;
        let (owner, asker, dir) = owned_directory(rig).await;
        let child = asker.run(async move |fs| mkdir(fs, dir, "child").await).await;
        let walk = || {
            walker.run(async move |fs| {
                assert_eq!(find(fs, dir, "child").await, Some(child));
                assert!(find(fs, dir, "a").await.is_some());
            })
        };
        // The first walk fetches the locks, and the second learns the names under them.
        walk().await;
        sleep(Duration::from_millis(1)).await;
        walk().await;
        for round in 0..10 {
            asker.run(async move |fs| mkdir(fs, dir, &round.to_string()).await).await;
            assert_eq!(rise(&owner, "/fs/questions_answered", walk()).await, 0, "{round}");
        }
        asker
            .run(async move |fs| fs.rename(dir, b"child", dir, b"moved", Rename::Replace).await)
            .await
            .unwrap();
        assert_eq!(walker.run(async move |fs| find(fs, dir, "child").await).await, None);
    });
}

#[test]
fn a_poller_is_sent_only_what_has_changed() {
    on_volume(256 * MIB, async |rig| {
        let (owner, poller, dir) = owned_directory(rig).await;
        let fill = owner.run(async move |fs| {
            for number in 0..2000 {
                create(fs, dir, &format!("frame{number:04}.exr")).await.unwrap();
            }
        });
        fill.await;
        poller.run(async move |fs| (find(fs, dir, "a").await, names(fs, dir).await)).await;
        let change = owner.run(async move |fs| {
            fs.unlink(dir, b"frame0007.exr").await.unwrap();
            fs.rename(dir, b"frame0008.exr", dir, b"last", Rename::Replace).await.unwrap();
            names(fs, dir).await
        });
        let truth = change.await;
        let poll = poller.run(async move |fs| assert_eq!(names(fs, dir).await, truth));
        assert_eq!(rise(&owner, "/fs/entries_sent", poll).await, 3);
    });
}

#[test]
fn renames_of_all_nodes_onto_one_name_do_not_queue_for_each_others_files() {
    on_volume_with_slots(1, 16, 512 * MIB, async |rig| {
        let mut nodes = Vec::new();
        for _ in 0..16 {
            nodes.push(rig.mount().await);
        }
        let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
        let publish = |node: &Node, part: usize| {
            node.run(async move |fs| {
                let (part, began) = (part.to_string(), sim::elapsed());
                for _ in 0..20 {
                    put(fs, dir, &part, b"frame").await.unwrap();
                    find(fs, dir, "latest").await;
                    fs.rename(dir, part.as_bytes(), dir, b"latest", Rename::Replace).await.unwrap();
                }
                sim::elapsed() - began
            })
        };
        let together = join_all(nodes.iter().zip(0..).map(|(node, part)| publish(node, part))).await;
        let in_pairs = join_all([publish(&nodes[1], 1), publish(&nodes[2], 2)]).await;
        // This is virtual time, so it counts the round trips that were waited for.
        let [together, in_pairs] = [together, in_pairs].map(|times| times.into_iter().max().unwrap());
        assert!(together < 3 * in_pairs, "{together:?} against {in_pairs:?}");
    });
}

#[test]
fn renames_onto_one_name_are_confirmed_side_by_side() {
    on_volume_with_slots(1, 16, 512 * MIB, async |rig| {
        let (nodes, dir) = crowd(rig).await;
        let publish = |part: usize| {
            nodes[part].run(async move |fs| {
                let part = part.to_string();
                for _ in 0..20 {
                    put(fs, dir, &part, b"frame").await.unwrap();
                    fs.find_target(dir, b"latest").await;
                    fs.rename(dir, part.as_bytes(), dir, b"latest", Rename::Replace).await.unwrap();
                }
            })
        };
        let began = sim::elapsed();
        join_all((1..16).map(publish)).await;
        let (each, round_trip) = ((sim::elapsed() - began) / (15 * 20), Duration::from_millis(2));
        assert!(each < round_trip * 2 / 3, "{each:?}");
    });
}

#[test]
fn a_node_that_keeps_replacing_its_own_file_does_not_keep_others_from_that_name() {
    for seed in 0..8 {
        on_volume_with_slots(seed, 16, 512 * MIB, async |rig| {
            let (nodes, dir) = crowd(rig).await;
            let publish = |part: usize, times| {
                nodes[part].run(async move |fs| {
                    let (part, began) = (part.to_string(), sim::elapsed());
                    for _ in 0..times {
                        put(fs, dir, &part, b"frame").await.unwrap();
                        fs.find_target(dir, b"latest").await;
                        fs.rename(dir, part.as_bytes(), dir, b"latest", Rename::Replace).await.unwrap();
                    }
                    sim::elapsed() - began
                })
            };
            let others = async {
                sleep(Duration::from_millis(20)).await;
                join_all((2..6).map(|part| publish(part, 1))).await
            };
            let waits = tokio::join!(publish(1, 50), others).1;
            assert!(waits.iter().all(|wait| *wait < Duration::from_millis(60)), "seed {seed}: {waits:?}");
        });
    }
}

#[test]
fn an_idle_owner_lets_readers_have_a_copy_each() {
    on_volume(256 * MIB, async |rig| {
        let (owner, reader, dir) = owned_directory(rig).await;
        let miss = || reader.run(async move |fs| assert_eq!(find(fs, dir, "absent").await, None));
        assert!(rise(&owner, "/fs/questions_answered", miss()).await > 0);
        sleep(Duration::from_millis(2100)).await;
        assert_eq!(rise(&owner, "/fs/questions_answered", miss()).await, 0);
    });
}
