//! A ledger that is asked to list more than it has cells for. With the smallest journal it has 12,000.

use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_fs::{Allocate, Error, FileId, FileKind, Fs, Handle, NewFile, Plan, Rename, SetAttr, User};
use futures::future::join_all;

use crate::owners::owned_directory;
use crate::rig::*;

const OPEN_ORPHANS_MAX: usize = 3000;

async fn reserve(fs: &Fs, file: &Handle, block: u64, blocks: u64) -> allmend_fs::Result<()> {
    fs.allocate(file, Allocate::Reserve { keep_size: false }, block * 4096, blocks * 4096).await
}

async fn truncate(fs: &Fs, file: &Handle) {
    fs.setattr(file.file(), SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap();
}

/// Has a crowd of truncations all choose what to free before the first commits.
fn delay_truncations() {
    sim::on_failpoint(|_, name| {
        (name == "fs.truncate.before_commit").then_some(Fault::Delay(Duration::from_millis(50)))
    });
}

/// Makes `count` files with blocks 1 to 127, no two of which are neighbours on the disk.
async fn scattered_files(fs: &Fs, count: u64) -> Vec<Handle> {
    let (spacer, mut files) = (create(fs, fs.root(), "spacer").await.unwrap(), Vec::new());
    for number in 0..count {
        let file = create(fs, fs.root(), &number.to_string()).await.unwrap();
        for block in 1..128 {
            reserve(fs, &file, block, 1).await.unwrap();
            reserve(fs, &spacer, number * 128 + block, 1).await.unwrap();
        }
        files.push(file);
    }
    files
}

/// Opens and unlinks files until there are `count`, or one is refused.
async fn hoard(fs: &Fs, prefix: &str, count: usize) -> Vec<Handle> {
    let mut hoard = Vec::new();
    while hoard.len() < count {
        let name = format!("{prefix}-{}", hoard.len());
        let file = create(fs, fs.root(), &name).await.unwrap();
        match fs.unlink(fs.root(), name.as_bytes()).await {
            Ok(_) => hoard.push(file),
            Err(Error::NoSpace) => break,
            Err(error) => panic!("{error}"),
        }
    }
    hoard
}

/// Every sort of call that lists an orphan, or might, on files that nobody has open.
async fn delete_in_every_way(fs: &Fs) {
    let root = fs.root();
    for _ in 0..1000 {
        put(fs, root, "part", b"data").await.unwrap();
        fs.rename(root, b"part", root, b"whole", Rename::Replace).await.unwrap();
    }
    fs.unlink(root, b"whole").await.unwrap();
    mkdir(fs, root, "dir").await;
    fs.rmdir(root, b"dir").await.unwrap();
    for open in scattered_files(fs, 1).await {
        reserve(fs, &open, 200, 200).await.unwrap();
        truncate(fs, &open).await;
        fs.link(open.file(), root, b"second").await.unwrap();
        fs.unlink(root, b"second").await.unwrap();
    }
}

#[test]
fn a_crowd_of_truncations_that_all_found_room_does_not_overflow_the_ledger_of_a_full_volume() {
    on_volume(256 * MIB, async |rig| {
        let crowd = rig.mount().await.run(async |fs| {
            let files = scattered_files(fs, 120).await;
            let ballast = create(fs, fs.root(), "ballast").await.unwrap();
            let mut blocks = 0;
            while reserve(fs, &ballast, blocks, 16).await.is_ok() {
                blocks += 16;
            }
            delay_truncations();
            let renew = async |file: &Handle| {
                truncate(fs, file).await;
                // This needs the space that was just freed, and keeps it from being given back.
                reserve(fs, file, 0, 64).await.unwrap();
            };
            join_all(files.iter().map(renew)).await;
        });
        crowd.await;
    });
}

/// The blocks of one file lie each between those of two others, whose cells come to be all over the ledger.
#[test]
fn a_truncation_that_waited_while_the_ledger_grew_still_fits_in_a_transaction() {
    on_planned_volume(1, Plan { slots: Some(1), journal_bytes: Some(64 * MIB) }, 1024 * MIB, async |rig| {
        let crowd = rig.mount().await.run(async |fs| {
            let mut files = scattered_files(fs, 256).await;
            let wedged = create(fs, fs.root(), "wedged").await.unwrap();
            let gaps = create(fs, fs.root(), "gaps").await.unwrap();
            for (block, pair) in (0..).zip(files[..128].iter().zip(&files[128..])) {
                for (file, block) in [(pair.0, 0), (&wedged, block), (pair.1, 0), (&gaps, block)] {
                    reserve(fs, file, block, 1).await.unwrap();
                }
            }
            files.push(wedged);
            delay_truncations();
            join_all(files.iter().map(|file| truncate(fs, file))).await;
        });
        crowd.await;
    });
}

#[test]
fn thousands_of_deleted_files_that_are_open_stop_only_the_deleting_of_more_open_files() {
    on_volume(256 * MIB, async |rig| {
        let deletions = rig.mount().await.run(async |fs| {
            let mut open = hoard(fs, "open", 2 * OPEN_ORPHANS_MAX).await;
            delete_in_every_way(fs).await;
            assert_eq!(open.len(), OPEN_ORPHANS_MAX);
            open.truncate(OPEN_ORPHANS_MAX - 5);
            assert_eq!(hoard(fs, "more", 10).await.len(), 5);
        });
        deletions.await;
    });
}

#[test]
fn a_node_that_has_adopted_more_open_orphans_than_it_would_list_can_still_delete() {
    on_volume(256 * MIB, async |rig| {
        let (heir, victim) = (rig.mount().await, rig.mount().await);
        let open = heir.run(async |fs| {
            let mut open = hoard(fs, "own", 2500).await;
            for number in 0..2500 {
                open.push(create(fs, fs.root(), &format!("other-{number}")).await.unwrap());
            }
            open
        });
        let open = open.await;
        let unlinks = victim.run(async |fs| {
            for number in 0..2500 {
                fs.unlink(fs.root(), format!("other-{number}").as_bytes()).await.unwrap();
            }
            fs.sync().await.unwrap();
        });
        unlinks.await;
        rig.kill(&victim);
        allmend_env::sleep(Duration::from_secs(10)).await;
        let deletions = heir.run(async move |fs| {
            delete_in_every_way(fs).await;
            drop(open);
        });
        deletions.await;
    });
}

/// Has `remover` delete files in `dir` and `opener` open each just afterwards, more often than the ledger has cells.
async fn open_late(remover: &Node, opener: &Node, dir: FileId) {
    let mut open = Vec::new();
    for _ in 0..4 * OPEN_ORPHANS_MAX {
        let remove = remover.run(async move |fs| {
            put(fs, dir, "late", b"").await.unwrap();
            fs.unlink(dir, b"late").await.unwrap()
        });
        let file = remove.await;
        match opener.run(async move |fs| fs.open(file).await).await {
            Ok((handle, _)) => open.push(handle),
            Err(error) => assert!(matches!(error, Error::Stale), "{error}"),
        }
    }
    assert_eq!(open.len(), OPEN_ORPHANS_MAX);
    remover.run(async |fs| delete_in_every_way(fs).await).await;
    opener.run(async move |_| drop(open)).await;
}

#[test]
fn files_that_are_opened_just_as_they_lose_their_names_do_not_stop_the_deleting_of_others() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        open_late(&node, &node, node.fs().root()).await;
    });
}

#[test]
fn files_that_another_node_opens_just_as_they_lose_their_names_do_not_stop_deleting() {
    on_volume(256 * MIB, async |rig| {
        let (remover, opener) = (rig.mount().await, rig.mount().await);
        open_late(&remover, &opener, remover.fs().root()).await;
    });
}

/// Each remover stays under its own limit, and the node that adopts from them can take only half a ledger.
#[test]
fn a_full_volume_says_so_while_some_open_orphans_cannot_be_adopted_and_frees_those_that_are_closed() {
    on_volume(256 * MIB, async |rig| {
        let (reader, mut open) = (rig.mount().await, Vec::new());
        for round in 0..3 {
            let remover = rig.mount().await;
            let names = move || (0..2500).map(move |number| format!("{round}-{number}"));
            let make = reader.run(async move |fs| {
                join_all(names().map(async |name| create(fs, fs.root(), &name).await.unwrap())).await
            });
            open.push(make.await);
            let remove = remover.run(async move |fs| {
                for name in names() {
                    fs.unlink(fs.root(), name.as_bytes()).await.unwrap();
                }
            });
            remove.await;
            rig.unmount(&remover).await;
            allmend_env::sleep(Duration::from_secs(5)).await;
        }
        let fill = reader.run(async |fs| {
            let (file, free_blocks) =
                (create(fs, fs.root(), "ballast").await.unwrap(), fs.statfs().await.unwrap().free_blocks);
            let outcome = reserve(fs, &file, 0, free_blocks + 100).await;
            assert!(matches!(outcome, Err(Error::NoSpace)), "{outcome:?}");
            // Each inode is a block. Most of these were not adopted.
            drop(open.pop());
            reserve(fs, &file, 0, free_blocks + 2400).await.unwrap();
            drop(open);
        });
        allmend_env::timeout(Duration::from_secs(60), fill).await.expect("both calls are answered");
    });
}

/// Makes files without a name for user `uid`, until one is refused.
async fn hoard_as(fs: &Fs, dir: FileId, uid: u32) -> Vec<Handle> {
    let (new, mut hoard) = (NewFile { uid, ..NewFile::of(FileKind::Regular, 0o600) }, Vec::new());
    loop {
        match fs.create_unnamed(dir, new, &User { uid, gid: uid }).await {
            Ok((_, handle)) => hoard.push(handle),
            Err(Error::NoSpace) => return hoard,
            Err(error) => panic!("{error}"),
        }
    }
}

async fn open_to_all(fs: &Fs, dir: FileId) {
    fs.setattr(dir, SetAttr { permissions: Some(0o777), ..SetAttr::default() }).await.unwrap();
}

#[test]
fn users_who_hoard_deleted_files_leave_room_for_those_of_the_next() {
    on_volume(256 * MIB, async |rig| {
        let work = rig.mount().await.run(async |fs| {
            let (root, victim, mut hoards) = (fs.root(), User { uid: 8000, gid: 8000 }, Vec::new());
            open_to_all(fs, root).await;
            for uid in 7000..7006 {
                hoards.push(hoard_as(fs, root, uid).await);
                let _open = (create(fs, root, "a").await.unwrap(), create(fs, root, "b").await.unwrap());
                fs.rename_for([(root, b"a"), (root, b"b")], Rename::Replace, &victim).await.unwrap();
                fs.remove_for(root, b"b", false, &victim).await.unwrap();
            }
            assert_eq!(hoards[0].len(), OPEN_ORPHANS_MAX);
            delete_in_every_way(fs).await;
            hoards.clear();
            assert_eq!(hoard_as(fs, root, 7005).await.len(), OPEN_ORPHANS_MAX);
        });
        work.await;
    });
}

#[test]
fn deleting_open_files_through_an_owner_takes_only_the_callers_share_there() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        owner.run(async move |fs| open_to_all(fs, dir).await).await;
        let mut open = Vec::new();
        // They take turns, or the asker would be given the directory.
        for name in (0..OPEN_ORPHANS_MAX).map(|number| number.to_string()) {
            let made = name.clone();
            open.push(owner.run(async move |fs| create(fs, dir, &made).await.unwrap()).await);
            let unlink = asker.run(async move |fs| {
                find(fs, dir, &name).await;
                fs.remove_for(dir, name.as_bytes(), false, &User { uid: 7000, gid: 7000 }).await.unwrap();
            });
            unlink.await;
        }
        assert!(sim::reached_counts()["a call was forwarded"] > OPEN_ORPHANS_MAX as u64 / 2);
        let other_user = owner.run(async move |fs| {
            assert!(hoard_as(fs, dir, 7001).await.len() > OPEN_ORPHANS_MAX / 2);
            drop(open);
        });
        other_user.await;
    });
}

/// Deletes more files than may be open and deleted, while a node that has only looked at them is paused, for good or
/// until the remover is at its limit.
fn delete_beside_a_paused_reader(wakes: bool) {
    on_volume(256 * MIB, async |rig| {
        let (remover, reader, _third) = (rig.mount().await, rig.mount().await, rig.mount().await);
        let names = || (0..OPEN_ORPHANS_MAX + 500).map(|number| number.to_string());
        let make = remover.run(async move |fs| {
            let (dir, mut files) = (mkdir(fs, fs.root(), "cache").await, Vec::new());
            for name in names() {
                files.push(put(fs, dir, &name, b"").await.unwrap());
            }
            (dir, files)
        });
        let (dir, files) = make.await;
        let look = reader.run(async move |fs| {
            for file in files {
                fs.getattr(file).await.unwrap();
            }
        });
        look.await;
        allmend_env::sleep(Duration::from_secs(1)).await;
        reader.host.pause();
        let remove = remover.run(async move |fs| {
            let names = Vec::from_iter(names());
            for batch in names.chunks(50) {
                let unlink = async |name: &String| fs.unlink(dir, name.as_bytes()).await.unwrap();
                join_all(batch.iter().map(unlink)).await;
            }
        });
        while !sim::reached_counts().contains_key("the ledger was full of orphans") {
            allmend_env::sleep(Duration::from_millis(1)).await;
        }
        if wakes {
            reader.host.resume();
        }
        allmend_env::timeout(Duration::from_secs(30), remove).await.expect("only the fence is waited for");
        if !wakes {
            rig.kill(&reader);
        }
    });
}

#[test]
fn files_that_a_paused_node_had_only_looked_at_do_not_count_as_open() {
    delete_beside_a_paused_reader(false);
}

#[test]
fn files_that_a_node_had_only_looked_at_do_not_count_as_open_as_it_wakes() {
    delete_beside_a_paused_reader(true);
}

#[test]
fn an_open_directory_is_left_to_its_owner_and_is_kept_once_that_has_removed_it() {
    on_volume(256 * MIB, async |rig| {
        let (owner, asker, dir) = owned_directory(rig).await;
        let look = asker.run(async move |fs| {
            for _ in 0..3 {
                assert!(fs.try_to_keep_directory(dir).await.unwrap().is_none());
            }
            assert!(fs.remembered_permissions(dir).is_some(), "the owner has lost the lock");
        });
        look.await;
        let remove = owner.run(async move |fs| {
            fs.unlink(dir, b"a").await.and(fs.unlink(dir, b"b").await).unwrap();
            fs.rmdir(fs.root(), b"hot").await.unwrap();
        });
        remove.await;
        let keep = asker.run(async move |fs| {
            let handle = fs.try_to_keep_directory(dir).await.unwrap().expect("it has been removed");
            allmend_env::sleep(Duration::from_secs(10)).await;
            fs.setattr(dir, SetAttr { permissions: Some(0o700), ..SetAttr::default() }).await.unwrap();
            drop(handle);
            allmend_env::sleep(Duration::from_secs(10)).await;
            assert!(matches!(fs.getattr(dir).await, Err(Error::Stale)));
        });
        keep.await;
    });
}

#[test]
fn dozens_of_users_who_hoard_deleted_files_leave_room_for_a_few_of_anothers() {
    on_volume(256 * MIB, async |rig| {
        let work = rig.mount().await.run(async |fs| {
            let mut hoards = Vec::new();
            open_to_all(fs, fs.root()).await;
            for uid in 7000..7030 {
                hoards.push(hoard_as(fs, fs.root(), uid).await);
                assert!(!hoards.last().unwrap().is_empty(), "{uid}");
            }
            delete_in_every_way(fs).await;
        });
        work.await;
    });
}
