//! Hot directories, whose lock stays with an owner that makes the other nodes' changes for them.

mod bystanders;
mod convoys;
mod costs;
mod deaths;
mod durability;
mod jams;
mod killing;
mod listings;
mod ownership;
mod passing;
mod permissions;
mod races;
mod resumed;
mod ring;
mod steps;
mod terms;
mod unresolved;

use allmend_fs::{FileId, Fs, Rename};

use crate::rig::*;

/// What [`state`] finds before a [`change`], and after one of each kind.
const BEFORE: &str = "a=a b=b";
const AFTER: [&str; 4] = ["a=a b=b c=", "b=b", "b=b c=a", "b=a"];

/// Two nodes, and a directory with the files `a` and `b` that the first of them holds.
pub async fn owned_directory(rig: &Rig) -> (Node, Node, FileId) {
    directory_owned_by(rig.mount().await, rig).await
}

async fn directory_owned_by(owner: Node, rig: &Rig) -> (Node, Node, FileId) {
    let asker = rig.mount().await;
    let dir = asker.run(async |fs| {
        let dir = mkdir(fs, fs.root(), "hot").await;
        put(fs, dir, "a", b"a").await.unwrap();
        dir
    });
    let dir = dir.await;
    owner.run(async move |fs| put(fs, dir, "b", b"b").await.unwrap()).await;
    (owner, asker, dir)
}

/// Creates, unlinks, renames or replaces, as `kind` is 0 to 3.
async fn change(fs: &Fs, dir: FileId, kind: usize) {
    match kind {
        0 => _ = create(fs, dir, "c").await.unwrap(),
        1 => _ = fs.unlink(dir, b"a").await.unwrap(),
        2 => _ = fs.rename(dir, b"a", dir, b"c", Rename::NoReplace).await.unwrap(),
        _ => _ = fs.rename(dir, b"a", dir, b"b", Rename::Replace).await.unwrap(),
    }
}

/// Each name in `dir`, with its contents.
async fn state(node: &Node, dir: FileId) -> String {
    let read = node.run(async move |fs| {
        let mut found = Vec::new();
        for name in ["a", "b", "c"] {
            if let Some(file) = find(fs, dir, name).await {
                assert_eq!(fs.getattr(file).await.unwrap().links, 1);
                found.push(format!("{name}={}", String::from_utf8(contents(fs, file).await).unwrap()));
            }
        }
        found.join(" ")
    });
    read.await
}
