//! A race for a name has one winner, and the others get an error that a local file system could give.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Barrier;
use std::time::Duration;

use allmend_torture::calls::{has_io_uring, rename_by_io_uring};
use rustix::fs::{Access, CWD, OFlags, RenameFlags, renameat_with};
use rustix::io::{Errno, Result};

use super::rig::{become_user, beside, judge, judge_users, set_mode, stagger, tries};
use crate::common::in_parallel;

/// Three nodes claim each frame by the same rename. A frame is a file, a file with a second name, a symbolic link or
/// a directory.
fn claim_frames(rename: fn(&Path, &Path) -> Result<()>) {
    const NODES: usize = 3;
    judge_users(NODES, |rig| {
        let frames = tries(240, 20_000);
        ["todo", "taken", "spare"].iter().for_each(|dir| fs::create_dir(rig.path(0, dir)).unwrap());
        for frame in 0..frames {
            let path = rig.path(0, format!("todo/{frame}"));
            match frame % 8 {
                0 => fs::create_dir(path).unwrap(),
                1 => std::os::unix::fs::symlink("nowhere", path).unwrap(),
                2 => {
                    File::create(&path).unwrap();
                    fs::hard_link(path, rig.path(0, format!("spare/{frame}"))).unwrap();
                }
                _ => drop(File::create(path).unwrap()),
            }
        }
        let start = Barrier::new(NODES);
        let outcomes = in_parallel(NODES, |node| {
            let claim = |frame| {
                let [from, to] = ["todo", "taken"].map(|dir| rig.path(node, format!("{dir}/{frame}")));
                if frame % 3 == 0 {
                    let _ = fs::symlink_metadata(&from);
                }
                start.wait();
                stagger(frame * node, Duration::from_micros(600));
                rename(&from, &to)
            };
            (0..frames).map(claim).collect::<Vec<_>>()
        });
        for frame in 0..frames {
            let mut found: Vec<_> = outcomes.iter().map(|outcomes| outcomes[frame]).collect();
            found.sort_by_key(|outcome| outcome.err().map(Errno::raw_os_error));
            rig.check_eq(&found[..], &[Ok(()), Err(Errno::NOENT), Err(Errno::NOENT)], "a race");
        }
        let count = |dir| fs::read_dir(rig.path(1, dir)).unwrap().count();
        rig.check_eq([count("todo"), count("taken")], [0, frames], "the names at the end");
    });
}

#[test]
fn the_same_rename_on_several_nodes_has_one_winner() {
    claim_frames(|from, to| rustix::fs::rename(from, to));
}

#[test]
fn the_same_rename_through_io_uring_has_one_winner() {
    if !has_io_uring() {
        return allmend_env::skipped("this machine does not allow io_uring");
    }
    claim_frames(|from, to| rename_by_io_uring(CWD, from, to));
}

#[test]
fn the_same_rename_that_must_not_replace_has_one_winner() {
    // POSIX allows either error when the source has gone and the target has come.
    claim_frames(|from, to| match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        Err(Errno::EXIST) => Err(Errno::NOENT),
        outcome => outcome,
    });
}

#[test]
fn users_who_race_to_create_a_name_get_the_file_or_are_refused_it() {
    const NODES: usize = 4;
    judge_users(NODES, |rig| {
        fs::create_dir(rig.path(0, "spool")).unwrap();
        set_mode(&rig.path(0, "spool"), 0o777);
        in_parallel(NODES, |node| {
            let (path, user) = (rig.path(node, "spool/lock"), 7000 + node as u32);
            become_user(user, &[]);
            for _ in 0..tries(400, 10_000) {
                match rustix::fs::open(&path, OFlags::CREATE | OFlags::RDWR, 0o600.into()) {
                    Ok(file) => {
                        let owner = rustix::fs::fstat(file).map(|stat| stat.st_uid);
                        rig.check_eq(owner, Ok(user), "the owner of a private file that was opened");
                    }
                    Err(error) => rig.check_eq(error, Errno::ACCESS, "open"),
                }
                let removed = rustix::fs::unlink(&path);
                rig.check(matches!(removed, Ok(()) | Err(Errno::NOENT)), || format!("unlink: {removed:?}"));
            }
        });
    });
}

/// Nodes 0 and 1 keep replacing `name` with what `make` makes, while node 2 looks at it.
fn look_while_replacing(make: fn(&Path)) {
    judge(3, |rig| {
        make(&rig.path(0, "name"));
        let path = rig.path(2, "name");
        let look = |thread| match thread {
            0 | 1 => rig.check_eq(rustix::fs::stat(&path).err(), None, "stat"),
            2 => rig.check_eq(rustix::fs::open(&path, OFlags::RDONLY, 0.into()).err(), None, "open"),
            _ => rig.check_eq(rustix::fs::access(&path, Access::READ_OK).err(), None, "access"),
        };
        let replace = |node| {
            let new = rig.path(node, format!("new{node}"));
            for _ in 0..tries(400, 30_000) {
                make(&new);
                rig.check_eq(rustix::fs::rename(&new, rig.path(node, "name")), Ok(()), "rename");
            }
        };
        beside(4, look, || in_parallel(2, replace));
    });
}

#[test]
fn a_file_that_is_being_replaced_is_always_found() {
    look_while_replacing(|path| fs::write(path, "pixels").unwrap());
}

#[test]
fn a_directory_that_is_being_replaced_is_always_found() {
    look_while_replacing(|path| fs::create_dir(path).unwrap());
}

#[test]
fn a_symbolic_link_that_is_being_replaced_is_always_followed() {
    look_while_replacing(|path| std::os::unix::fs::symlink("/dev/null", path).unwrap());
}
