//! In a directory that another node owns, a new name is presumed absent. No call may show that.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, symlink};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, rename, renameat_with};
use rustix::io::Errno;

use crate::common::{Farm, wait_until};
use crate::exactness::rig::as_user;

/// Runs `test` while node 0 owns `hot`, and keeps changing it.
fn with_hot_directory(test: impl FnOnce(&Farm)) {
    let farm = Farm::new(2);
    farm.shell("mkdir 1/hot");
    thread::scope(|scope| {
        let (farm, (_running, ended)) = (&farm, channel::<()>());
        scope.spawn(move || {
            while ended.recv_timeout(Duration::from_millis(2)) == Err(RecvTimeoutError::Timeout) {
                File::create(farm.path(0, "hot/busy")).unwrap();
                fs::remove_file(farm.path(0, "hot/busy")).unwrap();
            }
        });
        wait_until("an owner", || {
            let has_owner = farm.node(0).counter("/fs/ownerships") > 0;
            has_owner || !farm.shell("touch 1/hot").is_empty()
        });
        test(farm);
    });
    farm.finish();
}

/// Has node 1 publish until it presumes both new names.
fn gain_confidence(farm: &Farm) {
    let presumed = || farm.node(1).counter("/fuse/absences_presumed");
    wait_until("a publish without a lookup at the owner", || {
        let before = presumed();
        File::create_new(farm.path(1, "hot/part")).unwrap();
        fs::rename(farm.path(1, "hot/part"), farm.path(1, "hot/frame")).unwrap();
        fs::remove_file(farm.path(1, "hot/frame")).unwrap();
        presumed() == before + 2
    });
}

#[test]
fn a_create_meets_the_name_that_was_presumed_absent() {
    with_hot_directory(|farm| {
        farm.shell("cd 0/hot; echo kept | tee a b c; mkdir d e");
        let create = |path: &str| File::create_new(farm.path(1, path)).map(drop).map_err(|it| it.kind());
        gain_confidence(farm);
        assert_eq!(create("hot/a"), Err(ErrorKind::AlreadyExists));
        gain_confidence(farm);
        assert_eq!(as_user(1001, &[], || create("hot/b")), Err(ErrorKind::AlreadyExists));
        let opened = File::options().append(true).create(true).open(farm.path(1, "hot/c")).unwrap();
        assert_eq!(opened.metadata().unwrap().len(), 5);
        // These walks check the directory twice in a row too, and look up a name that is like their last.
        assert_eq!(create("hot/./d/d"), Ok(()));
        symlink(farm.path(1, "hot/./e"), farm.dir().join("link")).unwrap();
        File::create_new(farm.dir().join("link/e")).unwrap();
        assert_eq!(farm.shell("cd 0/hot; cat a b d/d e/e"), "kept\nkept\n");
    });
}

#[test]
fn a_rename_meets_the_name_that_was_presumed_absent() {
    with_hot_directory(|farm| {
        farm.shell(
            "cd 0/hot; for name in a b c d e f g h; do echo $name > $name; done; mkdir dir; ln h link",
        );
        let attempt = |from: &str, to: &str, flags| {
            gain_confidence(farm);
            renameat_with(CWD, farm.path(1, "hot").join(from), CWD, farm.path(1, "hot").join(to), flags)
        };
        assert_eq!(attempt("a", "b", RenameFlags::empty()), Ok(()));
        assert_eq!(attempt("c", "d", RenameFlags::EXCHANGE), Ok(()));
        assert_eq!(attempt("e", "f", RenameFlags::NOREPLACE), Err(Errno::EXIST));
        assert_eq!(attempt("g", "dir", RenameFlags::empty()), Err(Errno::ISDIR));
        assert_eq!(attempt("h", "link", RenameFlags::empty()), Ok(()));
        for node in ["0", "1"] {
            let found = farm.shell(&format!("cd {node}/hot; test ! -e a; cat b c d e f g h link"));
            assert_eq!(found.replace('\n', ""), "adcefghh");
        }
    });
}

#[test]
fn no_other_call_misses_a_name_that_a_rename_has_presumed_absent() {
    with_hot_directory(|farm| {
        farm.shell("echo old > 0/hot/latest; echo new > 1/hot/next");
        gain_confidence(farm);
        let (node, latest) = (farm.node(1), farm.path(1, "hot/latest"));
        node.set_failpoints("fuse.rename.begin hold");
        thread::scope(|scope| {
            scope.spawn(|| rename(farm.path(1, "hot/next"), &latest).unwrap());
            node.wait_for_failpoint("fuse.rename.begin");
            let ((tell, told), latest) = (channel(), &latest);
            let reader = scope.spawn(move || {
                tell.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
                fs::read_to_string(latest)
            });
            let thread = told.recv().unwrap();
            wait_until("the reader to come", || {
                reader.is_finished() || crate::common::waits_for_lock(thread)
            });
            node.clear_failpoints();
            assert_eq!(reader.join().unwrap().unwrap(), "new\n");
        });
    });
}

#[test]
fn a_stat_of_a_hot_directory_shows_each_change_between_two_checks() {
    with_hot_directory(|farm| {
        for links in 3..10 {
            gain_confidence(farm);
            fs::create_dir(farm.path(0, format!("hot/{links}"))).unwrap();
            assert_eq!(farm.path(1, "hot").metadata().unwrap().nlink(), links);
        }
    });
}

/// The node is only shown the sign of SELinux.
#[test]
fn under_selinux_the_kernel_sees_what_a_rename_replaces() {
    with_hot_directory(|farm| {
        gain_confidence(farm);
        farm.shell("touch 1/hot/0; mount -t tmpfs none /sys/fs; mkdir /sys/fs/selinux; touch /sys/fs/selinux/enforce");
        let presumed = || farm.node(1).counter("/fuse/absences_presumed");
        let before = presumed();
        for number in 0..20 {
            fs::rename(farm.path(1, format!("hot/{number}")), farm.path(1, format!("hot/{}", number + 1)))
                .unwrap();
        }
        farm.shell("umount /sys/fs");
        assert_eq!(presumed(), before);
    });
}

#[test]
fn an_overlay_that_a_user_has_mounted_copies_a_hot_directory_up_with_its_latest_times() {
    with_hot_directory(|farm| {
        farm.shell(
            r#"mkdir -m 777 0/hot/sub; chmod 777 0/hot; caps=+sys_admin,+dac_override,+fowner,+chown,+mknod
            for round in {1..10}; do mkdir -p ../$round/{upper,work,merged}; done
            setpriv --reuid 1000 --regid 1000 --clear-groups --inh-caps $caps --ambient-caps $caps /usr/bin/python3 - <<'END'
import ctypes, os, time
libc = ctypes.CDLL(None)
for top in [f"../{round}" for round in range(1, 11)]:
    merged, options = f"{top}/merged".encode(), f"lowerdir=1,upperdir={top}/upper,workdir={top}/work,index=off"
    assert libc.mount(b"none", merged, b"overlay", 0, options.encode()) == 0
    time.sleep(0.02)
    for _ in range(10):
        os.mknod("1/hot/part"), os.unlink("1/hot/part")
    changed = os.stat("0/hot").st_mtime_ns
    os.mkdir(merged + b"/hot/sub/new")
    assert libc.umount(merged) == 0
    assert os.stat(f"{top}/upper/hot").st_mtime_ns >= changed
END"#,
        );
    });
}
