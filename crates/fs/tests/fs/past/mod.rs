//! Snapshots of the volume. The simulator's `--snapshots` has them under random calls and faults.

mod crashes;
mod damage;
mod space;

use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::sleep;
use allmend_format::Feature;
use allmend_fs::{
    Allocate, Error, FileId, FileKind, Fs, Result, Root, SetAttr, SetXattr, SnapshotFile, WriteAt,
};

use crate::rig::*;

/// What each path holds.
type Tree = BTreeMap<String, Vec<u8>>;

async fn mount_with_snapshots(rig: &Rig) -> Node {
    let node = rig.mount().await;
    node.run(async |fs| fs.enable_features(&[Feature::Snapshots]).await.unwrap()).await;
    node
}

async fn root_of(fs: &Fs, name: &str) -> SnapshotFile {
    fs.snapshot_root(fs.snapshots().await.unwrap().iter().find(|it| it.name == name).unwrap().epoch)
}

/// The regular files of the snapshot `name`.
async fn read_snapshot(fs: &Fs, name: &str) -> Result<Tree> {
    let (mut tree, mut dirs) = (Tree::new(), vec![(String::new(), root_of(fs, name).await)]);
    while let Some((above, dir)) = dirs.pop() {
        let mut entries = Vec::new();
        let collect = |it: allmend_fs::Listed<'_>| {
            entries.push((String::from_utf8_lossy(it.name).into_owned(), it.kind));
            true
        };
        fs.snapshot_list(dir, 2, collect).await?;
        for (name, kind) in entries {
            let (path, file) =
                (format!("{above}/{name}"), fs.snapshot_lookup(dir, name.as_bytes()).await?.unwrap());
            match kind {
                FileKind::Directory => dirs.push((path, file)),
                _ => _ = tree.insert(path, fs.snapshot_read(file, 0, 1 << 30).await?.into()),
            }
        }
    }
    Ok(tree)
}

async fn expect_snapshot(node: &Node, name: &'static str, expected: &Tree) {
    let found = node.run(async move |fs| read_snapshot(fs, name).await.unwrap()).await;
    let differs = expected.keys().chain(found.keys()).find(|path| expected.get(*path) != found.get(*path));
    assert_eq!(differs, None, "in {name}");
}

/// A directory with a tree of its own, and files of every size.
async fn lay_out(fs: &Fs) -> Tree {
    let (dir, mut tree) = (mkdir(fs, fs.root(), "shot").await, Tree::new());
    for (number, bytes) in (0..).zip([5 * MIB, 9000, 3000, 0].into_iter().chain([10; 60])) {
        let (name, data) = (format!("{number:_<100}"), noise(number, bytes));
        put(fs, dir, &name, &data).await.unwrap();
        tree.insert(format!("/shot/{name}"), data);
    }
    tree
}

/// Overwrites a part of each file of that, and removes every other.
async fn churn(fs: &Fs, tree: &mut Tree, seed: u64) {
    let dir = find(fs, fs.root(), "shot").await.unwrap();
    for (index, path) in Vec::from_iter(tree.keys().cloned()).into_iter().enumerate() {
        let name = path.strip_prefix("/shot/").unwrap();
        if index % 2 == 1 {
            fs.remove_for(dir, name.as_bytes(), false, &Root).await.unwrap();
            tree.remove(&path);
            continue;
        }
        let (handle, bytes) =
            (fs.open(find(fs, dir, name).await.unwrap()).await.unwrap().0, tree.get_mut(&path).unwrap());
        let (at, new) = (bytes.len() / 3, noise(seed, bytes.len() as u64 / 2));
        fs.write(&handle, WriteAt::Offset(at as u64), &new).await.unwrap();
        fs.flush(&handle).await.unwrap();
        bytes[at..][..new.len()].copy_from_slice(&new);
    }
    fs.sync().await.unwrap();
}

async fn kept_blocks(fs: &Fs) -> u64 {
    fs.list_snapshots().await.unwrap().kept_blocks
}

/// Deletes all snapshots, and waits for their blocks.
async fn delete_all(fs: &Fs) {
    for snapshot in fs.snapshots().await.unwrap() {
        fs.delete_snapshot(&snapshot.name).await.unwrap();
    }
    for _ in 0..600 {
        if kept_blocks(fs).await == 0 {
            return;
        }
        sleep(Duration::from_millis(50)).await;
    }
    panic!("{} blocks are never freed", kept_blocks(fs).await);
}

#[test]
fn snapshots_can_be_deleted_in_any_order_and_the_others_stay_as_they_are() {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0], [2, 1, 0]] {
        let report = on_volume(256 * MIB, async |rig| {
            let nodes = [mount_with_snapshots(rig).await, rig.mount().await, rig.mount().await];
            let (mut live, mut trees) = (nodes[0].run(lay_out).await, BTreeMap::new());
            for (number, (name, node)) in NAMES.into_iter().zip(&nodes).enumerate() {
                trees.insert(name, live.clone());
                let change = async move |fs: &Fs| {
                    fs.create_snapshot(name).await.unwrap();
                    churn(fs, &mut live, 100 + number as u64).await;
                    live
                };
                live = node.run(change).await;
            }
            // Its deadlist is left to the others.
            rig.unmount(&nodes[1]).await;
            for name in order.map(|index| NAMES[index]) {
                for (name, tree) in &trees {
                    expect_snapshot(&nodes[2], name, tree).await;
                }
                let before = nodes[0].run(kept_blocks).await;
                nodes[0].run(async move |fs| fs.delete_snapshot(name).await.unwrap()).await;
                trees.remove(name);
                sleep(Duration::from_secs(5)).await;
                assert!(nodes[0].run(kept_blocks).await < before - 500, "{name} has freed too little");
                // Whatever was freed is written over.
                nodes[0]
                    .run(async move |fs| put(fs, fs.root(), name, &noise(7, 20 * MIB)).await.unwrap())
                    .await;
            }
        });
        assert_eq!(report.usage.snapshot_blocks, 0);
    }
}

#[test]
fn a_snapshot_has_what_other_nodes_had_only_buffered_and_nothing_written_afterwards() {
    on_volume(256 * MIB, async |rig| {
        let (taker, writer) = (mount_with_snapshots(rig).await, rig.mount().await);
        let write = async |fs: &Fs| {
            let handle = fs.open(put(fs, fs.root(), "scene", &[1; 9000]).await.unwrap()).await.unwrap().0;
            fs.write(&handle, WriteAt::Offset(0), &[2; 9000]).await.unwrap();
            handle
        };
        let handle = writer.run(write).await;
        taker.run(async |fs| fs.create_snapshot("a").await.unwrap()).await;
        writer
            .run(async move |fs| {
                (
                    fs.write(&handle, WriteAt::Offset(1), &[3; 9000]).await.unwrap(),
                    fs.flush(&handle).await.unwrap(),
                )
            })
            .await;
        rig.kill(&writer);
        expect_snapshot(&taker, "a", &Tree::from([("/scene".into(), vec![2; 9000])])).await;
    });
}

#[test]
fn a_file_in_thousands_of_pieces_is_kept_through_overwrites_holes_truncation_and_removal() {
    const PIECES: u64 = 3000;
    let report = on_volume(512 * MIB, async |rig| {
        let node = mount_with_snapshots(rig).await;
        node.run(async |fs| {
            let (handle, mut live, mut past) =
                (create(fs, fs.root(), "f").await.unwrap(), Vec::new(), Vec::new());
            for step in 0..5_u64 {
                match step {
                    0 | 1 => {
                        for at in (0..PIECES).map(|piece| (piece * 8192 + step * 100) as usize) {
                            let piece = noise(at as u64, 4096);
                            fs.write(&handle, WriteAt::Offset(at as u64), &piece).await.unwrap();
                            live.resize(live.len().max(at + piece.len()), 0);
                            live[at..][..piece.len()].copy_from_slice(&piece);
                        }
                    }
                    2 => {
                        fs.allocate(&handle, Allocate::Punch, 1000, 8 * MIB).await.unwrap();
                        live[1000..][..8 * MIB as usize].fill(0);
                    }
                    _ => {
                        // What lies past the first size in its last block comes back as zeros.
                        let size = if step == 3 { 10 * MIB + 7 } else { 11 * MIB };
                        fs.setattr(handle.file(), SetAttr { size: Some(size), ..SetAttr::default() })
                            .await
                            .unwrap();
                        live.resize(size as usize, 0);
                    }
                }
                fs.setxattr(handle.file(), b"user.a", &noise(step, 65536), SetXattr::Either).await.unwrap();
                fs.create_snapshot(&step.to_string()).await.unwrap();
                past.push(live.clone());
            }
            assert!(contents(fs, handle.file()).await == live);
            drop(handle);
            fs.remove_for(fs.root(), b"f", false, &Root).await.unwrap();
            sleep(Duration::from_secs(10)).await;
            for (step, bytes) in past.iter().enumerate() {
                let file =
                    fs.snapshot_lookup(root_of(fs, &step.to_string()).await, b"f").await.unwrap().unwrap();
                assert!(fs.snapshot_read(file, 0, 1 << 30).await.unwrap() == bytes[..], "step {step}");
                assert!(fs.snapshot_xattr(file, b"user.a").await.unwrap() == noise(step as u64, 65536));
            }
            delete_all(fs).await;
        })
        .await;
    });
    assert_eq!(report.usage.used_blocks, report.usage.snapshot_files);
}

#[test]
fn a_reader_that_was_paused_while_its_snapshot_was_deleted_gets_no_other_files_bytes() {
    on_volume(256 * MIB, async |rig| {
        let (other, reader) = (mount_with_snapshots(rig).await, rig.mount().await);
        let prepare = async |fs: &Fs| {
            put(fs, fs.root(), "f", &noise(1, 8 * MIB)).await.unwrap();
            fs.create_snapshot("a").await.unwrap();
            fs.remove_for(fs.root(), b"f", false, &Root).await.unwrap();
        };
        other.run(prepare).await;
        let file = reader
            .run(async |fs| fs.snapshot_lookup(root_of(fs, "a").await, b"f").await.unwrap().unwrap())
            .await;
        reader.run(async move |fs| fs.snapshot_attr(file).await.unwrap()).await;
        let trap = Trap::set_for(&reader, "fs.snapshot.before_reading", allmend_env::sim::Fault::Pause);
        let read =
            reader.run(async move |fs| fs.snapshot_read(file, 0, 1 << 30).await.map(|bytes| bytes.len()));
        trap.sprung().await;
        other
            .run(async |fs| {
                (delete_all(fs).await, put(fs, fs.root(), "g", &noise(2, 200 * MIB)).await.unwrap())
            })
            .await;
        reader.host.resume();
        let read = read.await;
        assert!(matches!(read, Err(Error::Stale | Error::Stopped | Error::Disk(_))), "{read:?}");
        rig.kill(&reader);
    });
}

#[test]
fn to_go_through_a_directory_of_a_snapshot_takes_about_as_long_as_through_the_live_one() {
    on_volume(256 * MIB, async |rig| {
        let (maker, live, past) = (mount_with_snapshots(rig).await, rig.mount().await, rig.mount().await);
        let prepare = async |fs: &Fs| {
            for number in 0..2000 {
                put(fs, fs.root(), &number.to_string(), b"frame").await.unwrap();
            }
            fs.create_snapshot("a").await.unwrap();
        };
        maker.run(prepare).await;
        rig.unmount(&maker).await;
        let began = allmend_env::sim::elapsed();
        past.run(async |fs| read_snapshot(fs, "a").await.unwrap().len()).await;
        let of_snapshot = allmend_env::sim::elapsed() - began;
        rig.unmount(&past).await;
        let began = allmend_env::sim::elapsed();
        live.run(async |fs| {
            let mut names = Vec::new();
            fs.list(fs.root(), 2, |it| {
                names.push(String::from_utf8_lossy(it.name).into_owned());
                true
            })
            .await
            .unwrap();
            for name in names {
                contents(fs, find(fs, fs.root(), &name).await.unwrap()).await;
            }
        })
        .await;
        let of_live = allmend_env::sim::elapsed() - began;
        assert!(of_snapshot < of_live * 3 / 2, "{of_snapshot:?} against {of_live:?}");
    });
}

/// The id of a file that [`lay_out`] has made.
async fn laid_out(fs: &Fs, number: u64) -> FileId {
    find(fs, find(fs, fs.root(), "shot").await.unwrap(), &format!("{number:_<100}")).await.unwrap()
}
