//! Hot directories: one that is split into ranges still looks like one directory.

use allmend_fs::{Error, FileId, Rename};

use crate::rig::*;

const FILES: usize = 40;

/// Two nodes that have taken turns at making files in `hot`, until the second of them split it.
async fn split_directory(rig: &Rig) -> ([Node; 2], FileId) {
    let nodes = [rig.mount().await, rig.mount().await];
    let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
    nodes[0].run(async move |fs| mkdir(fs, dir, "early").await).await;
    for index in 0..FILES {
        nodes[index % 2].run(async move |fs| put(fs, dir, &format!("f{index}"), b"x").await.unwrap()).await;
    }
    let first = nodes[0].run(async move |fs| fs.stats().fs.splits()).await;
    assert_eq!((first, nodes[1].run(async |fs| fs.stats().fs.splits()).await), (0, 1));
    (nodes, dir)
}

/// Lists three names at a time.
async fn names(node: &Node, dir: FileId) -> Vec<String> {
    let listing = node.run(async move |fs| {
        let (mut names, mut from) = (Vec::new(), 0);
        loop {
            let (before, start) = (names.len(), from);
            let take = |listed: allmend_fs::Listed<'_>| {
                names.push(String::from_utf8(listed.name.into()).unwrap());
                from = listed.next;
                names.len() % 3 != 0
            };
            fs.list(dir, start, take).await.unwrap();
            if names.len() == before {
                return names;
            }
        }
    });
    listing.await
}

#[test]
fn a_listing_shows_every_name_once_and_no_range() {
    on_volume(256 * MIB, async |rig| {
        let (nodes, dir) = split_directory(rig).await;
        let mut expected: Vec<_> = (0..FILES).map(|index| format!("f{index}")).collect();
        expected.extend([".", "..", "early"].map(String::from));
        let mut listed = names(&nodes[0], dir).await;
        listed.sort();
        expected.sort();
        assert_eq!(listed, expected);
    });
}

#[test]
fn times_and_links_follow_every_change_even_once_the_splitter_is_dead() {
    on_volume(256 * MIB, async |rig| {
        let (nodes, dir) = split_directory(rig).await;
        let reader = rig.mount().await;
        let mut before = reader.run(async move |fs| fs.getattr(dir).await.unwrap()).await;
        assert_eq!(before.links, 3);
        for index in 0..8 {
            if index == 4 {
                rig.kill(&nodes[1]);
            }
            nodes[0].run(async move |fs| mkdir(fs, dir, &format!("d{index}")).await).await;
            let after = reader.run(async move |fs| fs.getattr(dir).await.unwrap()).await;
            assert!(after.modified > before.modified && after.links == before.links + 1);
            before = after;
        }
    });
}

#[test]
fn it_can_be_removed_once_it_is_empty() {
    on_volume(256 * MIB, async |rig| {
        let (nodes, dir) = split_directory(rig).await;
        let empty = nodes[0].run(async move |fs| {
            fs.rename(dir, b"early", fs.root(), b"late", Rename::NoReplace).await.unwrap();
            for index in 0..FILES {
                assert!(matches!(fs.rmdir(fs.root(), b"hot").await, Err(Error::NotEmpty)));
                fs.rename(dir, format!("f{index}").as_bytes(), dir, b"gone", Rename::NoReplace)
                    .await
                    .unwrap();
                fs.unlink(dir, b"gone").await.unwrap();
            }
            fs.rmdir(fs.root(), b"hot").await.unwrap();
        });
        empty.await;
        let late = nodes[1].run(async move |fs| create(fs, dir, "late").await.map(drop)).await;
        assert!(matches!(late, Err(Error::NotFound | Error::Stale)));
    });
}
