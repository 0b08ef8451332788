//! Transactions that a user has made as large as he can, by spreading their cells over the ledger.

use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::sleep;
use allmend_format::ledger::PAGE_CELLS;
use allmend_fs::{Error, FileId, FileKind, Fs, Handle, NewFile, Plan, Root, SetXattr};

use crate::rig::*;
use crate::set_aside::fill as fill_volume;

const NAME: &[u8] = b"user.big";
const VALUE_BYTES: usize = 65536;

async fn unnamed(fs: &Fs, count: usize) -> Vec<Handle> {
    let mut files = Vec::new();
    for _ in 0..count {
        files.push(
            fs.create_unnamed(fs.root(), NewFile::of(FileKind::Regular, 0o600), &Root).await.unwrap().1,
        );
    }
    files
}

/// Gives `victim` a long attribute in about `nodes` tree nodes. Each lies between two free blocks, and those, the
/// next blocks to be taken and the next cells to be filled are each in a ledger page of their own. It stays so
/// while the result is kept.
async fn spread(fs: &Fs, victim: FileId, nodes: usize) -> Vec<Handle> {
    let (root, mut names) = (fs.root(), BTreeMap::new());
    for name in (0..2000).map(|number| number.to_string()) {
        names.insert(put(fs, root, &name, b"").await.unwrap().block().0, name);
    }
    let is_inside =
        |block: &u64| block.is_multiple_of(4) && (block - 2..block + 3).all(|it| names.contains_key(&it));
    let spaced: Vec<_> = names.keys().copied().filter(is_inside).collect();
    let (crumbs, homes) = (&spaced[..nodes + 1], &spaced[spaced.len() - nodes..]);
    for home in homes {
        fs.unlink(root, names[home].as_bytes()).await.unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    fs.setxattr(victim, NAME, &[1; VALUE_BYTES], SetXattr::Create).await.unwrap();

    let (mut held, mut to_link, mut to_close) = (Vec::new(), Vec::new(), Vec::new());
    for _ in crumbs {
        held.extend(unnamed(fs, PAGE_CELLS).await);
        to_link.push(held.last().unwrap().file());
    }
    for block in homes.iter().flat_map(|home| [home - 1, home + 1]).chain(crumbs.iter().copied()) {
        to_close.push(fs.open(find(fs, root, &names[&block]).await.unwrap()).await.unwrap().0);
        fs.unlink(root, names[&block].as_bytes()).await.unwrap();
        held.extend(unnamed(fs, PAGE_CELLS).await);
    }
    drop(to_close);
    sleep(Duration::from_secs(6)).await;
    for file in to_link {
        fs.link(file, root, file.to_string().as_bytes()).await.unwrap();
    }
    sleep(Duration::from_secs(6)).await;
    held
}

fn on_large_ledger(test: impl AsyncFnOnce(&Fs) + 'static) {
    let plan = Plan { slots: Some(1), journal_bytes: Some(128 * MIB) };
    on_planned_volume(1, plan, 16 << 30, async |rig| rig.mount().await.run(test).await);
}

/// A file in which another attribute follows the long one, and so is in the way of each split.
async fn file_with_follower(fs: &Fs) -> FileId {
    let file = put(fs, fs.root(), "victim", b"").await.unwrap();
    for follower in (0..).map(|number| format!("user.{number}")) {
        fs.setxattr(file, follower.as_bytes(), &[0; 1000], SetXattr::Create).await.unwrap();
        fs.setxattr(file, NAME, b"", SetXattr::Create).await.unwrap();
        let follows = fs.listxattr(file).await.unwrap()[0] == NAME;
        fs.removexattr(file, NAME).await.unwrap();
        if follows {
            break;
        }
        fs.removexattr(file, follower.as_bytes()).await.unwrap();
    }
    file
}

#[test]
fn the_longest_attribute_can_be_replaced_in_a_scattered_ledger() {
    on_large_ledger(async |fs| {
        let victim = put(fs, fs.root(), "victim", b"").await.unwrap();
        let _held = spread(fs, victim, 19).await;
        fs.setxattr(victim, NAME, &[2; VALUE_BYTES], SetXattr::Replace).await.unwrap();
    });
}

#[test]
fn a_change_that_is_too_large_for_the_journal_is_refused_whole_and_its_file_can_still_be_deleted() {
    on_large_ledger(async |fs| {
        let victim = file_with_follower(fs).await;
        let _held = spread(fs, victim, 28).await;
        let byte = match fs.setxattr(victim, NAME, &[2; VALUE_BYTES], SetXattr::Replace).await {
            Ok(()) => 2,
            Err(Error::NoSpace) => 1,
            Err(error) => panic!("{error}"),
        };
        assert_eq!(fs.getxattr(victim, NAME).await.unwrap(), [byte; VALUE_BYTES]);
        fs.unlink(fs.root(), b"victim").await.unwrap();
        sleep(Duration::from_secs(6)).await;
        assert!(matches!(fs.getattr(victim).await, Err(Error::Stale)));
    });
}

#[test]
fn an_attribute_that_another_follows_can_be_replaced_in_a_scattered_ledger() {
    on_large_ledger(async |fs| {
        let victim = file_with_follower(fs).await;
        let _held = spread(fs, victim, 28).await;
        fs.setxattr(victim, NAME, &[2; VALUE_BYTES], SetXattr::Replace).await.unwrap();
    });
}

/// The two reasons why no way of scattering the ledger makes the longest attribute too large for a transaction.
#[test]
fn a_long_attribute_fills_its_nodes_and_its_next_value_takes_the_same_blocks() {
    on_volume(256 * MIB, async |rig| {
        let replace = rig.mount().await.run(async |fs| {
            let victim = file_with_follower(fs).await;
            fs.setxattr(victim, NAME, &[1; VALUE_BYTES], SetXattr::Create).await.unwrap();
            let nodes = fs.getattr(victim).await.unwrap().blocks;
            assert!(nodes <= 21, "it takes {nodes} nodes");
            fill_volume(fs).await;
            fs.setxattr(victim, NAME, &[2; VALUE_BYTES], SetXattr::Replace).await.unwrap();
            assert_eq!(fs.getxattr(victim, NAME).await.unwrap(), [2; VALUE_BYTES]);
        });
        replace.await;
    });
}
