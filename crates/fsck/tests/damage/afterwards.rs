//! A repaired volume works. Each kind of block of a volume with nested quotas and a trash is damaged, and once it is mended,
//! the quotas and the trash must do what the tree that is left implies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allmend_env::sim::set_time_limit;
use allmend_env::sleep;
use allmend_format::quota::QuotaState;
use allmend_format::trash::decode_bin;
use allmend_format::{BLOCK_BYTES, BlockKind};
use allmend_fs::{
    Error, Fs, LimitChange, NewFile, NewLimit, PolicyChange, QuotaReport, Rename, Result, Root, TrashAction,
    TrashEvent, TrashJob, TrashQuery,
};
use allmend_specimen::write_file;

use crate::*;

/// Long enough for removals to be filed and orphans to be swept.
const SETTLING: Duration = Duration::from_secs(10);

const DIRECTORIES: [&str; 8] = [
    "/show",
    "/show/shots",
    "/show/shots/010",
    "/show/sim",
    "/show/sim/water",
    "/show/sim/water/cache",
    "/other",
    "/other/scenes",
];

/// The limits on files. No inner one is reached before those around it.
const QUOTAS: [(&str, u64); 3] = [("/show", 60), ("/show/sim", 70), ("/show/sim/water/cache", 80)];
const TRASHES: [&str; 3] = ["/show", "/show/sim/water", "/other/scenes"];

/// So many files are removed from each directory in a trash. Their bin is then a tree.
const REMOVED_EACH: usize = 40;

async fn at(fs: &Fs, path: &str) -> FileId {
    let mut file = fs.root();
    for name in path.split('/').filter(|name| !name.is_empty()) {
        file = fs.resolve(file, name.as_bytes()).await.unwrap().0.unwrap_or_else(|| panic!("no {path}"));
    }
    file
}

async fn make(fs: &Fs, dir: FileId, name: &str, kind: FileKind) -> Result<FileId> {
    Ok(fs.make(dir, name.as_bytes(), NewFile::of(kind, 0o755)).await?.file)
}

/// All quotas that have a directory, by its path, once none is being counted.
async fn quotas(fs: &Fs) -> BTreeMap<String, QuotaReport> {
    loop {
        sleep(SETTLING).await;
        let reports = fs.report_quotas(fs.root()).await.unwrap();
        if reports.iter().all(|quota| quota.state != QuotaState::Adding) {
            return reports.into_iter().filter_map(|quota| Some((quota.path.clone()?, quota))).collect();
        }
    }
}

async fn limit_files(fs: &Fs, path: &str, files: u64) {
    let change = LimitChange { files: NewLimit::Set(files), ..Default::default() };
    fs.set_quota(at(fs, path).await, change).await.unwrap();
    quotas(fs).await;
}

async fn enable_trash(fs: &Fs, path: &str) {
    let keep_all = PolicyChange { keep_seconds: None, min_age_seconds: Some(0) };
    fs.enable_trash(at(fs, path).await, keep_all).await.unwrap();
    quotas(fs).await;
}

async fn ask_trash(fs: &Fs, dir: FileId, path: &[&str], action: TrashAction) -> Vec<TrashEvent> {
    let path = path.iter().map(|name| name.as_bytes().to_vec()).collect();
    let query = TrashQuery { path, since: None, trusts_clocks: false, before: None, action };
    TrashJob::new(dir, query).unwrap().finish(fs, &Root).await.unwrap()
}

async fn make_and_remove(fs: &Fs, dir: FileId, count: usize) -> Result<()> {
    for name in (0..count).map(|number| format!("removed{number}")) {
        make(fs, dir, &name, FileKind::Fifo).await?;
        fs.unlink(dir, name.as_bytes()).await?;
    }
    sleep(SETTLING).await;
    Ok(())
}

fn lies_in(path: &str, top: &str) -> bool {
    path.strip_prefix(top.trim_end_matches('/')).is_some_and(|rest| rest.starts_with('/'))
}

async fn studio(fs: &Fs) -> Result<()> {
    for path in DIRECTORIES {
        let (parent, name) = path.rsplit_once('/').unwrap();
        let dir = make(fs, at(fs, parent).await, name, FileKind::Directory).await?;
        write_file(fs, dir, "scene", 2 * BLOCK_BYTES).await?;
    }
    for (path, files) in QUOTAS {
        limit_files(fs, path, files).await;
    }
    for path in TRASHES {
        enable_trash(fs, path).await;
    }
    for path in DIRECTORIES.into_iter().filter(|path| *path != "/other") {
        let dir = at(fs, path).await;
        make_and_remove(fs, dir, REMOVED_EACH).await?;
        make_and_remove(fs, make(fs, dir, "old", FileKind::Directory).await?, 2).await?;
        fs.rmdir(dir, b"old").await?;
    }
    sleep(SETTLING).await;
    Ok(())
}

/// The metadata blocks of `image`. Of the many files in the trash, `seed` picks a few.
fn targets(image: &Image, seed: usize) -> Vec<(BlockAddr, String)> {
    let paths = BTreeMap::from_iter(image.tree.iter().map(|(path, seen)| (seen.file.block(), path)));
    let (mut targets, mut removed) = (Vec::new(), seed);
    for (addr, bytes) in &image.blocks {
        let Ok(block) = Block::verify(bytes, image.superblock.seal_key, *addr) else { continue };
        let kind = block.kind().unwrap();
        if kind == BlockKind::Inode && block.inode().kind() == FileKind::Fifo {
            removed += 1;
            if !removed.is_multiple_of(100) {
                continue;
            }
        }
        // Most of these are for slots that the volume does not have yet.
        if kind != BlockKind::Counters
            || targets.iter().all(|(_, it): &(_, String)| !it.starts_with("Counters"))
        {
            targets.push((*addr, format!("{kind:?} {addr} {}", paths.get(addr).map_or("", |it| it))));
        }
    }
    targets
}

/// Each quota counts exactly the files below it, binds in every directory there, and every trash keeps what is removed below it.
async fn expect_quotas_and_trashes_to_work(fs: &Fs) {
    let (set, tree) = (quotas(fs).await, read_tree(fs).await.unwrap());
    let used = |top: &str| tree.keys().filter(|path| lies_in(path, top)).count() as u64;
    for (top, quota) in &set {
        assert_eq!(quota.files(), used(top), "the count of {top}");
    }
    for (path, seen) in tree.iter().filter(|(_, seen)| seen.file.is_directory()) {
        let around = Vec::from_iter(set.iter().filter(|(top, _)| lies_in(&format!("{path}/new"), top)));
        let room = around.iter().filter_map(|(top, it)| Some(it.limits.files? - used(top))).min();
        let names = Vec::from_iter((0..room.unwrap_or(100)).map(|number| format!("new{number}")));
        for name in &names {
            make(fs, seen.file, name, FileKind::Fifo)
                .await
                .unwrap_or_else(|it| panic!("{path}/{name}: {it}"));
        }
        if room.is_some() {
            let refusal = make(fs, seen.file, "excess", FileKind::Fifo).await;
            assert!(matches!(refusal, Err(Error::OverQuota)), "{path} passes a limit: {refusal:?}");
        }
        for name in &names {
            fs.unlink(seen.file, name.as_bytes()).await.unwrap();
        }
        sleep(SETTLING).await;
        if around.iter().any(|(_, quota)| quota.trash.is_some()) {
            let events = ask_trash(fs, seen.file, &["new0"], TrashAction::Restore).await;
            assert!(fs.unlink(seen.file, b"new0").await.is_ok(), "{path} has no trash: {events:?}");
            sleep(SETTLING).await;
        }
    }
}

/// What an operator does next: he gathers the lost files in a new tree, and gives that a quota and a trash.
async fn put_lost_files_back(fs: &Fs, tree: &Tree) {
    let saved = make(fs, fs.root(), "saved", FileKind::Directory).await.unwrap();
    let lost = tree.keys().filter_map(|path| path.strip_prefix("/lost+found/"));
    for name in lost.filter(|name| !name.contains('/')).map(str::as_bytes) {
        fs.rename(at(fs, "/lost+found").await, name, saved, name, Rename::NoReplace).await.unwrap();
    }
    limit_files(fs, "/saved", 40).await;
    enable_trash(fs, "/saved").await;
}

async fn files_in_trash(fs: &Fs) -> BTreeSet<FileId> {
    let file = |event| if let TrashEvent::Listed(item) = event { Some(item.file) } else { None };
    ask_trash(fs, fs.root(), &[], TrashAction::List).await.into_iter().filter_map(file).collect()
}

/// Damages every third block, from the `first`.
fn every_repair_leaves_a_volume_that_works(first: usize) {
    let image = Image::of(3, studio);
    let targets = targets(image, first);
    for kind in ["Inode", "Node", "Group", "Bitmap", "Ledger", "Counters"] {
        assert!(targets.iter().any(|(_, what)| what.starts_with(kind)), "{kind}");
    }
    for (seed, (addr, what)) in targets.into_iter().enumerate().skip(first).step_by(3) {
        println!("{what}");
        Specimen::with(image, seed as u64, async |specimen| {
            set_time_limit(Duration::from_secs(3600));
            match seed / 3 % 3 {
                0 => specimen.flip_bit(addr.offset() + 100),
                1 => specimen.disk.poke(addr.offset(), &[0; BLOCK_BYTES]),
                _ => specimen.fail_sector(addr.offset(), Failing::Reads),
            }
            let repaired = specimen.repair().await.unwrap();
            assert!(repaired.is_sound(), "{repaired}");
            let tree = contents(specimen).await;
            let left = BTreeSet::from_iter(tree.values().map(|seen| seen.file));
            for (path, seen) in image.tree.iter().filter(|(_, seen)| seen.file.block() != addr) {
                assert!(left.contains(&seen.file), "{path} is gone");
            }
            let kept = assert_clean(specimen).await.usage.in_trash;

            let fs = specimen.mount().await.unwrap();
            // The bin and the trash file count too.
            assert_eq!(files_in_trash(&fs).await.len() as u64, kept.saturating_sub(2), "root's listing");
            put_lost_files_back(&fs, &tree).await;
            expect_quotas_and_trashes_to_work(&fs).await;
            fs.unmount().await.unwrap();
            assert_clean(specimen).await;
        });
    }
}

#[test]
fn quotas_and_trashes_work_after_the_repair_of_any_block() {
    every_repair_leaves_a_volume_that_works(0);
}

#[test]
fn and_of_the_second_third_of_them() {
    every_repair_leaves_a_volume_that_works(1);
}

#[test]
fn and_of_the_last_third() {
    every_repair_leaves_a_volume_that_works(2);
}

#[test]
fn a_repair_lists_no_more_orphans_than_a_node_can_work_with() {
    const FILES: usize = 13_000;
    let image = Image::of(1, async |fs: &Fs| {
        enable_trash(fs, "/").await;
        make_and_remove(fs, fs.root(), FILES).await
    });
    Specimen::with(image, 0, async |specimen| {
        set_time_limit(Duration::from_secs(600));
        let cells = specimen.superblock().ledger_pages as usize * allmend_format::ledger::PAGE_CELLS;
        assert!(cells < FILES);
        let trash_file = specimen.block(specimen.inode("/")).inode().trash_file().unwrap().block();
        let bin = decode_bin(specimen.block(trash_file).node().item(0).1).unwrap().block();
        specimen.flip_bit(bin.offset() + 100);
        let repaired = specimen.repair().await.unwrap();
        assert!(repaired.is_sound(), "{repaired}");
        assert_eq!(assert_clean(specimen).await.usage.orphans, cells as u64 / 2);

        let fs = specimen.mount().await.unwrap();
        write_file(&fs, fs.root(), "frame", BLOCK_BYTES).await.unwrap();
        sleep(10 * SETTLING).await;
        fs.unmount().await.unwrap();
        assert_eq!(assert_clean(specimen).await.usage.orphans, 0);
    });
}
