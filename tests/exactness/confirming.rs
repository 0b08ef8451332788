//! What a kill may not undo, even on a mount with `--buffered`.

use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::unix::fs::MetadataExt;

use crate::common::Farm;

#[test]
fn the_path_by_which_a_file_was_read_and_closed_survives_its_node() {
    let new_paths: [fn(&Farm) -> std::io::Result<()>; 2] = [
        |farm| fs::rename(farm.path(0, "shot"), farm.path(0, "done")),
        |farm| std::os::unix::fs::symlink("shot", farm.path(0, "done")),
    ];
    for make_path in new_paths {
        let farm = Farm::new(2);
        farm.shell("mkdir -p 0/shot/take; echo pixels > 0/shot/take/frame");
        make_path(&farm).unwrap();
        fs::read(farm.path(0, "done/take/frame")).unwrap();
        farm.node(0).kill();
        assert!(farm.path(1, "done/take/frame").exists());
        farm.finish();
    }
}

#[test]
fn so_does_the_change_of_a_name_whose_file_another_node_has_open() {
    // The old name and the new, if that is no removal, and the names that are left.
    let changes =
        [("open", None, "other"), ("open", Some("new"), "new other"), ("other", Some("open"), "open")];
    for (old, new, left) in changes {
        let farm = Farm::new(2);
        farm.shell("touch 0/open 0/other");
        let open = File::open(farm.path(1, "open")).unwrap();
        match new {
            Some(new) => fs::rename(farm.path(0, old), farm.path(0, new)).unwrap(),
            None => fs::remove_file(farm.path(0, old)).unwrap(),
        }
        farm.node(0).kill();
        assert_eq!(farm.shell("ls 1 | xargs").trim(), left);
        assert_eq!(open.metadata().unwrap().nlink(), u64::from(new == Some("new")));
        drop(open);
        farm.finish();
    }
}

#[test]
fn so_does_the_truncate_of_such_a_file_by_a_create_that_has_lost_the_race_for_its_name() {
    let farm = Farm::new(2);
    farm.node(0).set_failpoints("fuse.create.begin hold");
    let winner = std::thread::scope(|scope| {
        // To close it would confirm it.
        scope.spawn(|| ManuallyDrop::new(File::create(farm.path(0, "frame")).unwrap()));
        farm.node(0).wait_for_failpoint("fuse.create.begin");
        // Were it not empty, the other node would fetch its new size, and that takes a commit too.
        farm.shell("touch -d @7 1/frame");
        let winner = File::open(farm.path(1, "frame")).unwrap();
        farm.node(0).clear_failpoints();
        winner
    });
    farm.node(0).kill();
    assert_ne!(winner.metadata().unwrap().mtime(), 7);
    drop(winner);
    farm.finish();
}
