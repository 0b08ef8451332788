//! Lookups and listings.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;

use super::{ROUNDS, put_back_times, race};
use crate::common::{Farm, wait_until};

fn list(path: &Path) -> Vec<String> {
    let names = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut names: Vec<_> = names.collect();
    names.sort();
    names
}

#[test]
fn names_that_come_go_and_change_show_in_lookups_and_listings() {
    let farm = Farm::new(2);
    for round in 0..ROUNDS {
        let path = |node, name: &str| farm.path(node, format!("{round}/{name}"));
        let maker = round % 2;
        fs::create_dir_all(path(maker, "inner")).unwrap();
        for name in ["removed", "replaced", "spare", "kept"] {
            fs::write(path(maker, name), name).unwrap();
        }
        put_back_times(&path(maker, ""));
        let kept = File::open(path(1, "kept")).unwrap();
        assert!(!path(1, "new").exists() && path(1, "removed").exists() && path(1, "inner").exists());
        assert_eq!(fs::read(path(1, "replaced")).unwrap(), b"replaced");
        assert_eq!(list(&path(1, "")), ["inner", "kept", "removed", "replaced", "spare"]);

        fs::write(path(0, "new"), "").unwrap();
        fs::hard_link(path(0, "replaced"), path(0, "old")).unwrap();
        fs::rename(path(0, "spare"), path(0, "replaced")).unwrap();
        fs::rename(path(0, "removed"), path(0, "inner/removed")).unwrap();
        fs::rename(path(0, "inner"), path(0, "moved")).unwrap();
        put_back_times(&path(0, ""));

        assert_eq!(list(&path(1, "")), ["kept", "moved", "new", "old", "replaced"]);
        assert!(path(1, "new").exists() && !path(1, "removed").exists() && !path(1, "inner").exists());
        assert_eq!(fs::read(path(1, "replaced")).unwrap(), b"spare");
        let link = fs::read_link(format!("/proc/self/fd/{}", kept.as_raw_fd())).unwrap();
        assert_eq!(link, path(1, "kept"), "a name that did not change must not be dropped");
    }
    farm.finish();
}

#[test]
fn a_name_made_or_moved_here_follows_changes_elsewhere() {
    let farm = Farm::new(2);
    for round in 0..ROUNDS {
        let path = |node, name: &str| farm.path(node, format!("{round}/{name}"));
        fs::create_dir_all(path(0, "from/dir")).unwrap();
        fs::create_dir(path(0, "to")).unwrap();
        fs::write(path(0, "from/file"), "").unwrap();
        fs::hard_link(path(0, "from/file"), path(0, "to/link")).unwrap();
        for name in ["file", "dir"] {
            fs::rename(path(0, &format!("from/{name}")), path(0, &format!("to/{name}"))).unwrap();
        }
        for name in ["to/file", "to/dir", "to/link"] {
            assert!(path(0, name).exists());
            fs::rename(path(1, name), path(1, &format!("{name}.moved"))).unwrap();
            assert!(!path(0, name).exists(), "{name} in round {round}");
        }
    }
    farm.finish();
}

#[test]
fn the_owner_of_a_hot_directory_sees_the_changes_that_it_makes_for_others() {
    let farm = Farm::new(3);
    let served = || (0..3).map(|node| farm.node(node).counter("/fs/changes_served")).sum::<u64>();
    let mut dirs = 0..;
    wait_until("owners to have made many changes", || {
        let dir = dirs.next().unwrap();
        let path = |node, name: &str| farm.path(node, format!("{dir}/{name}"));
        fs::create_dir(path(0, "")).unwrap();
        // Node 1 is new to the directory, and becomes its owner by changing it just after node 0.
        for node in [0, 1] {
            File::create(path(node, &node.to_string())).unwrap();
        }
        assert!(!path(1, "name").exists());
        File::create(path(2, "name")).unwrap();
        assert!(path(1, "name").exists());
        fs::remove_file(path(2, "1")).unwrap();
        assert!(!path(1, "1").exists());
        assert_eq!(list(&path(1, "")), ["0", "name"]);
        served() >= ROUNDS as u64
    });
    farm.finish();
}

#[test]
fn a_walk_asks_for_no_directory_on_its_way_until_that_is_moved() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 1/top/name");
    let walk = || rustix::fs::open(farm.path(1, "top/name"), rustix::fs::OFlags::PATH, 0.into()).map(drop);
    let before = farm.node(1).counter("/fuse/calls/lookup");
    (0..1000).for_each(|_| walk().unwrap());
    assert!(farm.node(1).counter("/fuse/calls/lookup") < before + 10);
    farm.shell("mv 0/top/name 0/top/moved");
    assert_eq!(walk(), Err(rustix::io::Errno::NOENT));
    farm.finish();
}

#[test]
fn a_name_is_moved_by_another_node_while_a_caller_here_has_its_directory_locked() {
    // The look meets the old dentry, and asks about it.
    move_a_name_in_a_locked_directory("fuse.make.begin hold\nfs.moved.begin hold", 2);
    // The node has heard of the move and dropped the dentry, so the look waits for the lock.
    move_a_name_in_a_locked_directory("fuse.make.begin hold", 1);
}

fn move_a_name_in_a_locked_directory(failpoints: &str, questions: u64) {
    let farm = Farm::new(2);
    let node = farm.node(1);
    let (here, there) = (node.path("dir"), farm.path(0, "dir"));
    farm.shell("mkdir -p 1/dir/name; stat 1/dir/name");
    super::moving::pass_over_others(&farm);
    node.set_failpoints(failpoints);
    let is_found = std::thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(here.join("made")).unwrap());
        node.wait_for_failpoint("fuse.make.begin");
        fs::rename(there.join("name"), there.join("moved")).unwrap();
        let lookups = node.counter("/fuse/calls/lookup");
        let look = scope.spawn(|| here.join("name").exists());
        wait_until("the look to end or ask", || {
            look.is_finished() || node.counter("/fuse/calls/lookup") >= lookups + questions
        });
        node.set_failpoints("");
        look.join().unwrap()
    });
    assert!(!is_found && here.join("moved").exists() && there.join("made").exists());
    farm.finish();
}

#[test]
fn a_directory_that_was_moved_here_follows_a_move_elsewhere() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 1/from/name 1/to; stat 1/from/name");
    fs::rename(farm.path(1, "from/name"), farm.path(1, "to/name")).unwrap();
    fs::rename(farm.path(0, "to/name"), farm.path(0, "to/moved")).unwrap();
    assert!(!farm.path(1, "to/name").exists() && farm.path(1, "to/moved").exists());
    farm.finish();
}

#[test]
fn a_name_being_replaced_is_never_missing_or_old() {
    let farm = Farm::new(3);
    fs::write(farm.path(0, "asset"), "0").unwrap();
    race(
        1000,
        |version| {
            fs::write(farm.path(0, "asset.part"), version.to_string()).unwrap();
            fs::rename(farm.path(0, "asset.part"), farm.path(0, "asset")).unwrap();
        },
        |version| {
            let path = farm.path(version as usize % 3, "asset");
            fs::metadata(&path).unwrap();
            let seen: u64 = fs::read_to_string(&path).unwrap().parse().unwrap();
            assert!(seen >= version, "read {seen} after {version} was confirmed");
        },
    );
    farm.finish();
}

/// The kernel would start it whenever the caller runs, on an inode that nobody could have expired.
#[test]
fn a_lookup_gives_attributes_no_timeout() {
    let farm = Farm::new(2);
    farm.shell("touch 1/{1..200}");
    let asked = || farm.node(0).counter("/fuse/calls/getattr");
    let before = asked();
    for name in 1..=200 {
        fs::metadata(farm.path(0, name.to_string())).unwrap();
    }
    assert!(asked() >= before + 200);
    farm.finish();
}
