//! Each kind of damage is planted, found, and mended without harm to anything else.

mod afterwards;
mod files;
mod interruptions;
mod names;
mod quotas;
mod read_errors;
mod salvage;
mod slots;
mod sound;
mod space;
mod thin;
mod trash;
mod write_errors;

use allmend_disk::{BadRange, Faults};
use allmend_format::inode::{FileKind, Inode};
use allmend_format::item::DirEntry;
use allmend_format::{Block, BlockAddr, FileId, Slot};
use allmend_fsck::{Problem, Report};
use allmend_specimen::{Image, Specimen, Tree, assert_agree, read_tree};

/// Damages the specimen, and requires that a check finds exactly `problems` and a repair mends them.
/// Returns what a mount sees then.
fn mended(problems: &[Problem], plant: impl FnOnce(&Specimen)) -> Tree {
    mended_from(Image::unmounted(), problems, plant)
}

fn mended_from(image: &'static Image, problems: &[Problem], plant: impl FnOnce(&Specimen)) -> Tree {
    Specimen::with(image, 0, async |specimen| {
        plant(specimen);
        let found = specimen.check().await.unwrap();
        let mut problems = problems.to_vec();
        problems.sort();
        assert_eq!(kinds(&found), problems, "{found}");
        assert!(!found.is_sound());
        let repaired = specimen.repair().await.unwrap();
        assert!(!repaired.is_clean() && repaired.is_sound(), "{repaired}");
        assert_agree(&found, &repaired);
        contents(specimen).await
    })
}

/// All files of a volume that must be clean, both before they are read and after.
async fn contents(specimen: &Specimen) -> Tree {
    assert_clean(specimen).await;
    let fs = specimen.mount().await.unwrap();
    let tree = read_tree(&fs).await.unwrap();
    fs.unmount().await.unwrap();
    assert_clean(specimen).await;
    tree
}

async fn assert_clean(specimen: &Specimen) -> Report {
    let report = specimen.check().await.unwrap();
    assert!(report.is_clean(), "{report}");
    report
}

fn kinds(report: &Report) -> Vec<Problem> {
    report.found.counts.keys().copied().collect()
}

fn original() -> &'static Tree {
    &Image::unmounted().tree
}

/// The paths whose files are new, gone or different.
fn changes(tree: &Tree) -> Vec<&str> {
    let gone = original().keys().filter(|path| !tree.contains_key(*path));
    let changed =
        tree.iter().filter(|(path, seen)| original().get(*path) != Some(seen)).map(|(path, _)| path);
    let mut paths: Vec<_> = gone.chain(changed).map(String::as_str).collect();
    paths.sort_unstable();
    paths
}

#[track_caller]
fn assert_unchanged(tree: &Tree) {
    assert_eq!(changes(tree), [""; 0]);
}

fn in_lost_found(path: &str) -> String {
    format!("/lost+found/#{}", original()[path].file)
}

#[derive(PartialEq)]
enum Failing {
    Reads,
    Writes,
}

/// Ways of reaching into the specimen.
trait Planting {
    fn inode(&self, path: &str) -> BlockAddr;
    fn edit_inode(&self, path: &str, change: impl FnOnce(&mut Inode));
    fn edit_ledger(&self, slot: u16, change: impl FnOnce(&mut Block));
    fn flip_bit(&self, offset: u64);
    fn fail_sector(&self, offset: u64, failing: Failing);
    /// Adds an entry to a small directory, `shift` keys from where it belongs, and counts it.
    fn add_entry(&self, dir: &str, name: &str, file: FileId, kind: FileKind, shift: u64);
    fn remove_entry(&self, dir: &str, name: &str);
}

impl Planting for Specimen {
    fn inode(&self, path: &str) -> BlockAddr {
        if path == "/" { self.superblock().root().block() } else { self.file(path).block() }
    }

    fn edit_inode(&self, path: &str, change: impl FnOnce(&mut Inode)) {
        self.edit(self.inode(path), |block| change(block.inode_mut()));
    }

    fn edit_ledger(&self, slot: u16, change: impl FnOnce(&mut Block)) {
        self.edit(self.superblock().ledger_page(Slot(slot), 0), change);
    }

    fn flip_bit(&self, offset: u64) {
        self.disk.poke(offset, &[self.disk.peek(offset, 1)[0] ^ 1]);
    }

    fn fail_sector(&self, offset: u64, failing: Failing) {
        let (reads, writes) = (failing == Failing::Reads, failing == Failing::Writes);
        let bad_ranges = vec![BadRange { offset, bytes: 512, reads, writes }];
        self.disk.set_faults(Faults { bad_ranges, ..self.disk.faults() });
    }

    fn add_entry(&self, dir: &str, name: &str, file: FileId, kind: FileKind, shift: u64) {
        let key = DirEntry::keys(name.as_bytes(), self.superblock()).start() + shift;
        self.edit(self.inode(dir), |block| {
            let index = block.node().search(key).unwrap_err();
            block.node_mut().insert(index, key, &DirEntry { file, kind, name: name.as_bytes() }.encode());
            block.inode_mut().size += 1;
        });
    }

    fn remove_entry(&self, dir: &str, name: &str) {
        let key = *DirEntry::keys(name.as_bytes(), self.superblock()).start();
        self.edit(self.inode(dir), |block| {
            let index = block.node().search(key).unwrap();
            block.node_mut().remove(index);
            block.inode_mut().size -= 1;
        });
    }
}
