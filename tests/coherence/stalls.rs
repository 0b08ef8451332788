//! While a node is held up, callers wait or fail, and are told nothing that is out of date.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags, open, statx};

use super::open_cached;
use crate::common::{Farm, in_parallel, wait_until};

#[test]
fn a_withheld_file_holds_up_only_its_own_callers_and_gets_no_made_up_answer() {
    let farm = Farm::new(3);
    farm.shell(
        "mkdir 0/dir; echo other > 0/dir/other; echo old > 0/dir/held; chmod 604 0/dir/held; ls 1/dir",
    );
    let held = File::options().append(true).open(farm.path(2, "dir/held")).unwrap();
    (&held).write_all(b"and new\n").unwrap();
    farm.node(2).set_failpoints("fs.handoff.before_write_back hold");

    let as_guest = |script: &str| {
        let mut command = Command::new("setpriv");
        command.args(["--reuid=7000", "--regid=7000", "--clear-groups", "sh", "-c", script]);
        command.current_dir(farm.dir());
        farm.start(command)
    };
    let asked = farm.node(1).counter("/fuse/calls/lookup");
    let scripts = ["cat mnt/1/dir/held", "stat -c '%s %a %u' mnt/1/dir/held", "chmod 666 mnt/1/dir/held"];
    let [cat, stat, chmod] = scripts.map(as_guest);
    wait_until("all to be past their lookups", || {
        let node = farm.node(1);
        node.counter("/fuse/calls/lookup") >= asked + 3 && node.counter("/fuse/unanswered") == 3
    });
    // Making a name takes the directory's lock in the kernel, which a waiting lookup would hold.
    fs::write(farm.path(1, "dir/made"), fs::read(farm.path(1, "dir/other")).unwrap()).unwrap();

    farm.node(2).set_failpoints("");
    assert!(cat.wait().success() && stat.wait().success() && !chmod.wait().success());
    assert_eq!((cat.log().as_str(), stat.log().as_str()), ("old\nand new\n", "12 604 0\n"));
    drop(held);
    farm.finish();
}

#[test]
fn a_paused_node_answers_nothing_stale_from_the_kernel() {
    let farm = Farm::new(3);
    fs::write(farm.path(0, "file"), "old").unwrap();
    let reader = open_cached(&farm, 1, "file");
    assert!(!farm.path(1, "absent").exists());
    farm.node(1).pause();

    fs::write(farm.path(0, "file"), "new!").unwrap();
    fs::write(farm.path(0, "absent"), "").unwrap();
    let asking = AtomicU64::new(0);
    in_parallel(4, |thread| {
        asking.fetch_add(1, SeqCst);
        match thread {
            0 => {
                let mut bytes = [0; 4];
                assert!(reader.read_at(&mut bytes, 0).is_err() || &bytes == b"new!", "{bytes:?}");
            }
            1 => assert!(reader.metadata().map_or(true, |metadata| metadata.len() == 4)),
            2 => assert_ne!(
                fs::metadata(farm.path(1, "absent")).err().map(|e| e.kind()),
                Some(ErrorKind::NotFound)
            ),
            _ => {
                wait_until("the others to ask", || asking.load(SeqCst) == 4);
                // A kernel that still trusts its caches answers long before this is done.
                farm.must(["status", &farm.url()]);
                farm.node(1).resume();
            }
        }
    });
}

/// A `stat` can read the kernel's inode while another thread is storing a reply in it.
#[test]
fn a_lookup_that_gives_up_on_a_withheld_file_leaves_no_made_up_times_in_the_kernel() {
    let farm = Farm::new(2);
    farm.shell("touch -d @1000000 0/file");
    let path = farm.path(1, "file");
    let pin = open(&path, OFlags::PATH, 0.into()).unwrap();
    let kept =
        || statx(&pin, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).unwrap();
    statx(CWD, &path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS).unwrap();
    farm.shell("ln 0/file 0/other; ls -f --color=never 1");
    farm.node(0).set_failpoints("fs.handoff.before_write_back hold");
    let other = open(farm.path(1, "other"), OFlags::PATH, 0.into()).unwrap();
    let guessed = kept();
    farm.node(0).set_failpoints("");
    assert_eq!((guessed.stx_nlink, guessed.stx_mtime.tv_sec), (1, 1_000_000));
    let truth = rustix::fs::fstat(&other).unwrap();
    assert_eq!((truth.st_nlink, truth.st_mtime), (2, 1_000_000));
    drop((pin, other));
    farm.finish();
}
