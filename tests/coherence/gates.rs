//! The names, absences and ACLs that a kernel uses without asking, and how each is taken back.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, OFlags, XattrFlags, fgetxattr, setxattr, statat};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

use crate::common::{Farm, Node, Setup, keeps_absences, wait_until};
use crate::exactness::rig::as_user;

const ACL: &str = "system.posix_acl_access";

fn requests(node: &Node, kinds: &[&str]) -> u64 {
    let stats = node.stats();
    kinds.iter().map(|kind| stats["fuse"]["calls"][kind].as_u64().unwrap()).sum()
}

/// Repeats `call` until the kernel of `node` answers it by itself.
fn cache(node: &Node, call: impl Fn()) {
    wait_until("a call that sends no request", || {
        call();
        let before = requests(node, &["lookup", "getattr"]);
        call();
        requests(node, &["lookup", "getattr"]) == before
    });
}

pub(super) fn cache_path(node: &Node, path: &str) {
    cache(node, || _ = node.path(path).metadata());
}

fn cache_absence(node: &Node, path: &str) {
    match keeps_absences() {
        true => cache_path(node, path),
        false => assert!(!node.path(path).exists()),
    }
}

/// Repeats `call` until the kernel of `node` has attributes for it that outlast a short timeout.
fn cache_for_long(node: &Node, call: impl Fn()) {
    wait_until("a long timeout", || {
        cache(node, &call);
        let before = requests(node, &["getattr"]);
        thread::sleep(Duration::from_millis(60));
        call();
        requests(node, &["getattr"]) == before
    });
}

/// Gives `dir` an ACL that denies user 1001 everything.
fn shut_out_stranger(dir: &Path) {
    let entries =
        [(1u32, 7, u32::MAX), (2, 0, 1001), (4, 5, u32::MAX), (0x10, 5, u32::MAX), (0x20, 5, u32::MAX)];
    let words =
        [2].into_iter().chain(entries.into_iter().flat_map(|(tag, rights, id)| [tag | rights << 16, id]));
    setxattr(dir, ACL, &Vec::from_iter(words.flat_map(u32::to_le_bytes)), XattrFlags::empty()).unwrap();
}

fn acl_of(dir: &File) -> Result<usize, Errno> {
    fgetxattr(dir, ACL, &mut [0; 256])
}

/// Opens a directory whose ACL, or the lack of one, the kernel of `node` has.
fn open_with_acl(node: &Node, name: &str) -> File {
    let dir = File::open(node.path(name)).unwrap();
    wait_until("the ACL to be kept", || {
        _ = (dir.metadata(), acl_of(&dir));
        let before = requests(node, &["getxattr"]);
        assert_eq!(acl_of(&dir), Err(Errno::NODATA));
        // The counters are read by one too.
        requests(node, &["getxattr"]) == before + 1
    });
    dir
}

fn farms() -> impl Iterator<Item = Farm> {
    let options = [vec![], vec!["--oldest-kernel"]];
    options.into_iter().map(|mount_options| Farm::with(2, Setup { mount_options, ..Setup::default() }))
}

#[test]
fn a_strangers_stat_of_a_deep_path_sends_no_request() {
    for farm in farms() {
        farm.shell("mkdir -p 0/top/a/b/c/d/e; touch 0/top/a/b/c/d/e/file");
        let (node, top) = (farm.node(1), File::open(farm.path(1, "top")).unwrap());
        let stat = || {
            as_user(1001, &[], || {
                (0..100).for_each(|_| _ = statat(&top, "a/b/c/d/e/file", AtFlags::empty()).unwrap())
            })
        };
        wait_until("a hundred stats without a request", || {
            stat();
            let before = requests(&node, &["lookup", "getattr", "getxattr"]);
            stat();
            requests(&node, &["lookup", "getattr", "getxattr"]) == before + 1
        });
        drop(top);
        farm.finish();
    }
}

#[test]
fn trusted_names_follow_changes_elsewhere() {
    for farm in farms() {
        farm.shell(
            "cd 0; mkdir -p top/{moved,removed,kept}; cd top; echo old >replaced; touch unlinked renamed",
        );
        let node = farm.node(1);
        for name in ["moved", "removed", "kept", "replaced", "unlinked", "renamed"] {
            cache_path(&node, &format!("top/{name}"));
        }
        farm.shell("cd 0/top; mv moved kept; rmdir removed; rm unlinked; mv renamed kept; echo new >part; mv part replaced");
        for name in ["moved", "removed", "unlinked", "renamed"] {
            assert!(!node.path("top").join(name).exists(), "{name}");
        }
        assert_eq!(
            farm.shell("cd 1/top; cat replaced; ls -d kept/{moved,renamed}"),
            "new\nkept/moved\nkept/renamed\n"
        );
        farm.finish();
    }
}

#[test]
fn a_name_that_was_trusted_before_a_rename_here_follows_changes_elsewhere() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 1/from/dir 1/to; touch 1/from/file");
    let node = farm.node(1);
    for name in ["dir", "file"] {
        cache_path(&node, &format!("from/{name}"));
        farm.shell(&format!("mv 1/from/{name} 1/to; mv 0/to/{name} 0/from"));
        assert!(!node.path("to").join(name).exists() && node.path("from").join(name).exists());
    }
    farm.finish();
}

#[test]
fn a_name_is_expired_while_its_directory_is_locked_and_keeps_what_is_mounted_on_it() {
    for farm in farms() {
        farm.shell(
            "mkdir -p 1/top/dir/inner; mount -t tmpfs none 1/top/dir/inner; touch 1/top/dir/inner/mark",
        );
        let node = farm.node(1);
        cache_path(&node, "top/dir");
        node.set_failpoints("fuse.make.begin hold");
        thread::scope(|scope| {
            scope.spawn(|| fs::create_dir(node.path("top/other")).unwrap());
            node.wait_for_failpoint("fuse.make.begin");
            let expired = node.counter("/fuse/names_expired");
            farm.shell("chmod 700 0/top/dir");
            let seen = (
                node.path("top/dir").metadata().map(|it| it.mode() & 0o777),
                node.path("top/dir/inner/mark").exists(),
            );
            node.set_failpoints("");
            assert_eq!((seen.0.unwrap(), seen.1), (0o700, true));
            assert!(node.counter("/fuse/names_expired") > expired);
        });
        farm.shell("umount 1/top/dir/inner");
        farm.finish();
    }
}

#[test]
fn a_new_owner_may_use_a_name_that_was_trusted() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/top/dir; touch 0/top/file");
    for name in ["top/dir", "top/file"] {
        cache_path(&farm.node(1), name);
        chown(farm.path(0, name), Some(1001), None).unwrap();
        as_user(1001, &[], || fs::set_permissions(farm.path(1, name), Permissions::from_mode(0o700)))
            .unwrap();
    }
    farm.finish();
}

#[test]
fn a_quiet_directory_is_closed_at_once_by_a_mode_or_an_acl_from_elsewhere() {
    let farm = Farm::new(2);
    let (node, mut round) = (farm.node(1), 0);
    let changes: [fn(&Path); 2] =
        [|dir| fs::set_permissions(dir, Permissions::from_mode(0o700)).unwrap(), shut_out_stranger];
    for (change, is_acl) in changes.into_iter().zip([false, true]) {
        // On a busy machine the timeout may have run out before the change.
        wait_until("a long timeout to be ended", || {
            round += 1;
            farm.shell(&format!("mkdir -p 0/{round}/inner"));
            let enter = || as_user(1001, &[], || node.path(format!("{round}/inner")).metadata().map(drop));
            cache_for_long(&node, || enter().unwrap());
            cache_absence(&node, &format!("{round}/absent"));
            let ended = node.counter("/fuse/timeouts_ended");
            change(&farm.path(0, round.to_string()));
            assert_eq!(enter().unwrap_err().raw_os_error(), Some(libc::EACCES));
            farm.shell(&format!("setfacl -b 0/{round}; chmod 755 0/{round}"));
            // A directory that has lost an ACL is asked about in each check.
            if is_acl {
                enter().unwrap();
            } else {
                cache(&node, || enter().unwrap());
            }
            node.counter("/fuse/timeouts_ended") > ended
        });
    }
    farm.finish();
}

#[test]
fn a_name_that_was_known_to_be_absent_is_found_once_it_is_made() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/{elsewhere,here}; touch 0/file");
    let node = farm.node(1);
    for (path, change) in [("elsewhere/new", "touch 0/elsewhere/new"), ("here/new", "mv 1/file 1/here/new")] {
        cache_absence(&node, path);
        farm.shell(change);
        assert!(node.path(path).exists(), "{path}");
    }
    farm.finish();
}

#[test]
fn a_caller_that_has_its_directory_locked_passes_absences_that_cannot_be_expired() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/dir");
    let node = farm.node(1);
    cache_absence(&node, "dir/absent");
    node.set_failpoints("fuse.lookup.begin hold");
    thread::scope(|scope| {
        // It checks the directory once more after this lookup.
        let make = scope.spawn(|| fs::create_dir(node.path("dir/made")));
        node.wait_for_failpoint("fuse.lookup.begin");
        farm.shell("touch 0/dir/absent");
        node.set_failpoints("");
        make.join().unwrap().unwrap();
    });
    assert!(node.path("dir/absent").exists());
    farm.finish();
}

#[test]
fn nobody_waits_out_the_absence_of_a_name_that_this_node_has_made() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/dir; touch 0/source");
    let node = farm.node(1);
    let paths = ["file", "dir", "link", "moved"].map(|name| node.path("dir").join(name));
    if keeps_absences() {
        cache(&node, || assert!(!paths.iter().any(|path| path.exists())));
    }
    File::create(&paths[0]).unwrap();
    fs::create_dir(&paths[1]).unwrap();
    fs::hard_link(node.path("source"), &paths[2]).unwrap();
    fs::rename(node.path("source"), &paths[3]).unwrap();
    node.set_failpoints("fuse.lookup.begin hold");
    thread::scope(|scope| {
        // It checks the directory once more after this lookup, and keeps it locked.
        let make = scope.spawn(|| fs::create_dir(node.path("dir/later")));
        node.wait_for_failpoint("fuse.lookup.begin");
        fs::create_dir(farm.node(0).path("dir/elsewhere")).unwrap();
        node.set_failpoints("");
        make.join().unwrap().unwrap();
    });
    assert_eq!(node.counter("/fuse/absences_waited_out"), 0);
    farm.finish();
}

#[test]
fn a_paused_node_shows_no_old_name_and_no_old_acl() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/top/{dir,gone}");
    let node = farm.node(1);
    farm.shell("ls 1/top/dir 1/top/gone");
    cache_path(&node, "top/gone");
    let dir = open_with_acl(&node, "top/dir");
    node.pause();
    node.wait_until_paused();
    farm.shell("rmdir 0/top/gone; setfacl -m u:1001:r 0/top/dir");
    thread::scope(|scope| {
        let (acl, gone) = (scope.spawn(|| acl_of(&dir)), scope.spawn(|| node.path("top/gone").metadata()));
        thread::sleep(Duration::from_millis(100));
        node.resume();
        assert_ne!(acl.join().unwrap(), Err(Errno::NODATA));
        assert!(gone.join().unwrap().is_err());
    });
}

#[test]
fn a_mount_that_has_lost_its_node_shows_no_old_name_and_no_old_acl() {
    let ends: [fn(&Node); 2] = [|node| node.kill(), |node| _ = unmount(node.root(), UnmountFlags::FORCE)];
    for end in ends {
        let farm = Farm::new(2);
        farm.shell("mkdir -p 0/dir/gone");
        let (node, dir) = (farm.node(1), open_with_acl(&farm.node(1), "dir"));
        cache_for_long(&node, || _ = (statat(&dir, "gone", AtFlags::empty()), acl_of(&dir)));
        end(&node);
        farm.shell("rmdir 0/dir/gone; setfacl -m u:1001:r 0/dir");
        assert!(rustix::fs::openat(&dir, "gone", OFlags::PATH, 0.into()).is_err());
        assert_ne!(acl_of(&dir), Err(Errno::NODATA));
    }
}

#[test]
fn names_are_expired_on_a_mount_that_no_path_leads_to() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/top/{gone,moved}");
    let (node, top) = (farm.node(1), File::open(farm.path(1, "top")).unwrap());
    ["top/gone", "top/moved"].into_iter().for_each(|path| cache_path(&node, path));
    unmount(node.root(), UnmountFlags::DETACH).unwrap();
    farm.shell("rmdir 0/top/gone");
    let look = |name: &str| statat(&top, Path::new(name), AtFlags::empty()).map(drop);
    assert_eq!(look("gone"), Err(Errno::NOENT));
    rustix::fs::renameat(&top, "moved", &top, "gone").unwrap();
    farm.shell("rmdir 0/top/gone");
    assert_eq!(look("gone"), Err(Errno::NOENT));
}
