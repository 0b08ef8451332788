//! A walk leaves the kernel with the names of files, which it otherwise asks for at each use.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};

use crate::ROUNDS;
use crate::common::{Farm, wait_until};

const DIRECTORIES: usize = 4;
const FILES_EACH: usize = 20;
const FILES: u64 = (DIRECTORIES * FILES_EACH) as u64;

fn make_tree(farm: &Farm, node: usize) {
    for directory in (0..DIRECTORIES).map(|number| farm.path(node, format!("tree/{number}"))) {
        fs::create_dir_all(&directory).unwrap();
        (0..FILES_EACH).for_each(|file| fs::write(directory.join(file.to_string()), "old").unwrap());
    }
}

/// Does what `du` does. Returns the last file that it has met, as a path from the root.
fn walk(farm: &Farm, node: usize) -> String {
    let mut last = None;
    for directory in fs::read_dir(farm.path(node, "tree")).unwrap() {
        for file in Vec::from_iter(fs::read_dir(directory.unwrap().path()).unwrap().map(Result::unwrap)) {
            file.metadata().unwrap();
            last = Some(file.path());
        }
    }
    last.unwrap().strip_prefix(farm.path(node, "")).unwrap().to_str().unwrap().into()
}

/// Walks until most files cost no request. Returns one whose name the kernel has just used without asking.
fn trusted_file(farm: &Farm, node: usize) -> String {
    let asked = || farm.node(node).counter("/fuse/calls/lookup");
    let mut file = String::new();
    wait_until("a walk that asks for few names", || {
        let before = asked();
        file = walk(farm, node);
        let after = asked();
        farm.path(node, &file).exists() && asked() == after && after - before < FILES / 2
    });
    file
}

#[test]
fn what_a_walk_has_just_seen_hides_no_change() {
    for changer in [0, 1] {
        let farm = Farm::new(2);
        make_tree(&farm, 1);
        for round in 0..ROUNDS / 4 {
            let file = trusted_file(&farm, 1);
            let (seen, changed) = (farm.path(1, &file), farm.path(changer, &file));
            match round % 5 {
                0 => {
                    fs::remove_file(&changed).unwrap();
                    assert!(!seen.exists());
                }
                1 => {
                    fs::rename(&changed, changed.with_extension("moved")).unwrap();
                    assert!(!seen.exists() && seen.with_extension("moved").exists());
                }
                2 => {
                    fs::write(farm.path(changer, "new"), "replaced").unwrap();
                    fs::rename(farm.path(changer, "new"), &changed).unwrap();
                    assert_eq!(fs::read(&seen).unwrap(), b"replaced");
                }
                3 => {
                    File::options().write(true).open(&changed).unwrap().set_len(100 + round as u64).unwrap();
                    assert_eq!(fs::metadata(&seen).unwrap().len(), 100 + round as u64);
                }
                _ => {
                    chown(&changed, Some(round as u32), None).unwrap();
                    assert_eq!(fs::metadata(&seen).unwrap().uid(), round as u32);
                }
            }
        }
        farm.finish();
    }
}
