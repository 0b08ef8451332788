//! Making volumes, mounting them and leaving them; and what bad input is told.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use crate::common::{Farm, Process, Setup, Signal, allmend, contents, wait_until};
use rustix::io::Errno;

fn is_mounted(path: &Path) -> bool {
    allmend_mount::MountTable::read().unwrap().iter().any(|mount| mount.dir() == path)
}

fn flip(farm: &Farm, offset: u64, bit: u8) {
    let disk = farm.dir().join("disk");
    farm.must(["disk", "flip", "--dir", disk.to_str().unwrap(), &offset.to_string(), &bit.to_string()]);
}

#[track_caller]
fn expect_mount_refused(farm: &Farm, url: &str, text: &str) {
    let dir = farm.dir().join("mnt/spare");
    fs::create_dir_all(&dir).unwrap();
    farm.run(["mount", url, dir.to_str().unwrap()]).expect_refusal(text);
    assert!(!is_mounted(&dir));
}

#[test]
fn sigterm_and_umount_leave_cleanly_with_everything_written() {
    let farm = Farm::new(2);
    let unclosed = File::create(farm.path(0, "unclosed")).unwrap();
    unclosed.write_all_at(b"data", 0).unwrap();
    fs::create_dir(farm.path(1, "dir")).unwrap();

    farm.node(0).leave();
    assert!(unclosed.write_all_at(b"late", 0).is_err());
    // Any program on the machine may copy the mounts like this, at any time.
    let mut stranger = Command::new("unshare");
    stranger.args(["--mount", "sh", "-c", "echo copied; exec sleep infinity"]);
    let stranger = farm.start(stranger);
    stranger.wait_for_log("copied");
    farm.node(1).unmount();
    assert!(farm.node(1).wait().success());
    drop(stranger);
    assert!(!is_mounted(farm.node(0).root()));

    let node = farm.mount(0);
    assert_eq!(fs::read(node.path("unclosed")).unwrap(), b"data");
    assert!(node.path("dir").is_dir());
    assert_eq!(node.counter("/cluster/fences"), 0, "a clean exit left something to recover");
    farm.finish();
}

#[test]
fn a_job_that_outlives_its_nodes_leave_saves_nothing_in_the_bare_directory() {
    let farm = Farm::new(1);
    let root = farm.node(0).root().to_owned();
    let leave_beside_a_job = || {
        let job = File::open(&root).unwrap();
        farm.node(0).leave();
        assert!(fs::write(root.join("frame"), "pixels").is_err(), "a closed frame lies beside the volume");
        assert!(fs::create_dir(root.join("shot")).is_err());
        job
    };
    let first = leave_beside_a_job();
    farm.mount(0);
    // The end of the first job must not open the directory to the second.
    let second = leave_beside_a_job();
    drop(first);
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert!(fs::create_dir(root.join("shot")).is_err());
    drop(second);
    // Where the directory cannot be made immutable, the mount has stayed.
    _ = rustix::mount::unmount(&root, rustix::mount::UnmountFlags::DETACH);
    // Another test's mount namespace may have a copy of the mount, and would keep the seal.
    farm.mount(0).leave();
    fs::remove_dir(&root).unwrap();
    farm.finish();
}

#[test]
fn the_bare_directory_can_be_removed_once_the_jobs_of_a_node_that_has_left_have_ended() {
    let farm = Farm::new(0);
    let script = format!(
        "mkdir spare; {} mount {} spare 2>spare.log & until grep -q ' mounted ' spare.log; do sleep 0.05; done
        exec 3<spare; kill $!; wait $!
        if mkdir spare/shot; then exit 1; fi
        exec 3<&-; until rmdir spare; do umount spare || sleep 0.05; done",
        env!("CARGO_BIN_EXE_allmend"),
        farm.url()
    );
    // In a namespace of its own, so that nobody copies the mount.
    let mut command = Command::new("unshare");
    command.args(["--mount", "timeout", "60", "bash", "-ec", &script]).current_dir(farm.dir());
    farm.run_command(command).expect_success();
    farm.finish();
}

/// Runs `script` where `leave_beside_a_job` mounts on the directory `spare`, opens that, and has the node leave.
fn with_a_spare_directory(script: &str) {
    let farm = Farm::new(0);
    let script = format!(
        "mkdir spare; trap 'umount -l spare || true; chattr -i spare || true' EXIT
        up() {{ : >spare.log; {} mount {} spare 2>spare.log & until grep -q ' mounted ' spare.log; do sleep 0.05; done; }}
        leave_beside_a_job() {{ up; exec 3<spare; kill $!; wait $!; }}
        {script}",
        env!("CARGO_BIN_EXE_allmend"),
        farm.url()
    );
    let mut command = Command::new("unshare");
    command.args(["--mount", "timeout", "60", "bash", "-ec", &script]).current_dir(farm.dir());
    farm.run_command(command).expect_success();
    farm.finish();
}

#[test]
fn a_job_that_outlives_a_leave_saves_nothing_in_another_mount_that_lay_beneath() {
    with_a_spare_directory(
        "mount -t tmpfs beneath spare; leave_beside_a_job; if mkdir spare/shot; then exit 1; fi",
    );
}

#[test]
fn a_mount_keeps_the_immutable_flag_that_an_administrator_has_set_since_the_last_leave() {
    // The node allows a second for its own setting of the flag. Where it cannot set any, there is nothing to test.
    with_a_spare_directory(
        "leave_beside_a_job; sleep 1.1; chattr -i spare && chattr +i spare || exit 0
        up; exec 3<&-; kill $!; wait $!; if mkdir spare/shot; then exit 1; fi",
    );
}

#[test]
fn a_job_that_has_nothing_open_saves_nothing_in_the_bare_directory() {
    let farm = Farm::with(1, Setup { mount_options: vec!["--seal"], ..Setup::default() });
    let frame = farm.path(0, "frame");
    farm.node(0).leave();
    assert!(fs::write(frame, "pixels").is_err(), "a closed frame lies beside the volume");
    farm.finish();
}

#[test]
fn a_killed_nodes_mount_fails_calls_until_it_is_mounted_over() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "file"), "closed").unwrap();
    farm.node(0).kill();
    assert_eq!(rustix::fs::mkdir(farm.path(0, "dir"), 0o777.into()), Err(Errno::NOTCONN));
    farm.mount(0);
    assert_eq!(fs::read(farm.path(0, "file")).unwrap(), b"closed");
    farm.finish();
    assert!(!is_mounted(farm.node(0).root()), "the dead mount is still underneath");
}

#[test]
fn a_dead_mount_stays_when_the_next_attempt_fails() {
    let farm = Farm::new(1);
    farm.node(0).kill();
    farm.run(["mount", "iscsi://127.0.0.1:1", farm.node(0).root().to_str().unwrap()])
        .expect_refusal("127.0.0.1:1");
    assert_eq!(rustix::fs::mkdir(farm.path(0, "dir"), 0o777.into()), Err(Errno::NOTCONN));
    farm.mount(0);
    farm.finish();
}

#[test]
fn no_call_finds_the_bare_directory_while_a_node_is_killed_and_mounted_again() {
    let farm = Farm::new(1);
    let (root, file) = (farm.node(0).root().to_owned(), farm.path(0, "file"));
    File::create(&file).unwrap().sync_all().unwrap();
    if !crate::common::has_linux([6, 5]) {
        allmend_env::skipped("a mount beneath another takes Linux 6.5");
        return farm.finish();
    }
    std::thread::scope(|scope| {
        let remounts = scope.spawn(|| {
            for _ in 0..3 {
                farm.node(0).kill();
                farm.mount(0);
            }
        });
        while !remounts.is_finished() {
            assert_ne!(rustix::fs::statfs(&file).err(), Some(Errno::NOENT));
        }
    });
    farm.finish();
    assert!(!is_mounted(&root), "a dead mount is still underneath");
}

#[test]
fn a_fenced_node_fails_every_call_and_exits() {
    let farm = Farm::new(2);
    farm.must(["fence", &farm.url(), "node1"]);
    assert_eq!(farm.node(1).wait().code(), Some(1));
    farm.node(1).wait_for_log("fenced");
    assert_eq!(rustix::fs::mkdir(farm.path(1, "dir"), 0o777.into()), Err(Errno::NOTCONN));
    farm.finish();
}

/// A recall waits to drop a page that a read has locked, and the read is never answered.
#[test]
fn a_node_killed_in_the_middle_of_an_invalidation_really_exits() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    fs::write(farm.path(0, "file"), contents(1, 32 << 20)).unwrap();
    let reader = File::open(node.path("file")).unwrap();
    let (_outlet, inlet) = std::io::pipe().unwrap();
    let read_cached = |mut offset| rustix::fs::sendfile(&inlet, &reader, Some(&mut offset), 1);
    read_cached(0).unwrap();

    node.set_failpoints("fuse.read.begin hold");
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(read_cached(30 << 20).is_err()));
        node.wait_for_failpoint("fuse.read.begin");
        scope.spawn(|| fs::write(farm.path(0, "file"), "new").unwrap());
        wait_until("an invalidation to block", || has_blocked_thread(&node));
        node.kill();
    });
    farm.finish();
}

#[test]
fn a_directory_that_an_unanswered_call_has_locked_holds_up_no_other_node_and_no_exit() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    farm.shell("mkdir -p 1/dir/name; stat 1/dir/name");
    node.set_failpoints("fuse.make.begin hold");
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(fs::create_dir(node.path("dir/locker")).is_err()));
        node.wait_for_failpoint("fuse.make.begin");
        fs::remove_dir(farm.path(0, "dir/name")).unwrap();
        node.kill();
    });
    farm.finish();
}

/// Some kernels end the connection of a killed process by themselves, and pass the two tests above unaided.
#[test]
fn the_watchdog_can_end_the_connection_and_goes_with_its_node() {
    let farm = Farm::new(2);
    let watchdog = |node| {
        let children = format!("/proc/{0}/task/{0}/children", farm.node(node).pid());
        fs::read_to_string(children).unwrap().trim().to_owned()
    };
    farm.node(0).pause();
    farm.shell(&format!("kill -RTMAX {}", watchdog(0)));
    assert!(matches!(rustix::fs::statfs(farm.node(0).root()), Err(Errno::NOTCONN | Errno::CONNABORTED)));

    let stat = format!("/proc/{}/stat", watchdog(1));
    farm.node(1).kill();
    wait_until("the watchdog to exit", || {
        fs::read_to_string(&stat).ok().is_none_or(|stat| stat.contains(") Z "))
    });
}

fn has_blocked_thread(process: &Process) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", process.pid())).unwrap().flatten();
    threads
        .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
        .any(|stat| stat.contains("(invalidate) D"))
}

#[test]
fn a_wrong_url_or_directory_is_explained() {
    let farm = Farm::unformatted(Setup::default());
    expect_mount_refused(&farm, "http://example.org", "iscsi://");
    expect_mount_refused(&farm, "iscsi://127.0.0.1:1", "127.0.0.1:1");
    expect_mount_refused(&farm, &farm.url(), "allmend mkfs");
    farm.run(["mount", &farm.url(), "/no/such/directory"]).expect_refusal("make it first");
}

#[test]
fn a_volume_in_use_is_not_formatted_checked_or_oversubscribed() {
    let farm = Farm::with(2, Setup { slots: 2, ..Setup::default() });
    fs::write(farm.path(0, "file"), "precious").unwrap();
    expect_mount_refused(&farm, &farm.url(), "slots");
    farm.run(["mount", &farm.url(), farm.node(0).root().to_str().unwrap()]).expect_refusal("already");
    farm.run(["mkfs", &farm.url()]).expect_refusal("--force");
    farm.run(["mkfs", &farm.url(), "--force"]).expect_refusal("mounted");
    farm.run(["fsck", &farm.url()]).expect_refusal("mounted");
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), b"precious");
    farm.finish();

    farm.must(["mkfs", &farm.url(), "--force"]);
    assert!(!farm.mount(0).path("file").exists());
    farm.finish();
}

#[test]
fn a_newer_format_is_refused() {
    const VERSION_OFFSET: u64 = 8;
    let farm = Farm::new(0);
    flip(&farm, VERSION_OFFSET, 6);
    expect_mount_refused(&farm, &farm.url(), "upgrade");
    farm.run(["mkfs", &farm.url()]).expect_refusal("--force");
}

#[test]
fn a_corrupt_inode_gives_eio_for_its_file_and_a_line_in_the_log() {
    let farm = Farm::new(1);
    farm.shell("echo bad > 0/bad; echo good > 0/good");
    let block = fs::metadata(farm.path(0, "bad")).unwrap().ino();
    farm.unmount_all();
    flip(&farm, block * 4096 + 2000, 0);

    let node = farm.mount(0);
    assert_eq!(fs::read(node.path("bad")).unwrap_err().raw_os_error(), Some(Errno::IO.raw_os_error()));
    node.wait_for_log(&format!("{block} is corrupt"));
    assert_eq!(fs::read(node.path("good")).unwrap(), b"good\n");
    assert_eq!(fs::read_dir(node.root()).unwrap().count(), 2);
    node.leave();
    farm.run(["fsck", &farm.url()]).expect_refusal(&block.to_string());
}

#[test]
fn up_cleans_up_after_itself_and_finds_the_same_data_again() {
    let farm = Farm::empty(Setup::default());
    let dir = farm.dir().to_str().unwrap();
    let up = || {
        let up = farm.start(allmend(["up", "--nodes", "3", "--dir", dir]));
        up.wait_for_log("Ctrl-C");
        up
    };
    let first = up();
    fs::write(farm.path(0, "greeting"), "hello").unwrap();
    assert_eq!(farm.shell("kill -9 $(cat ../pid/node0); cat 2/greeting"), "hello");
    farm.run(["up", "--dir", dir]).expect_refusal("already");
    first.signal(Signal::INT);
    assert!(first.wait().success());
    assert!((0..3).all(|node| !is_mounted(&farm.dir().join(format!("mnt/{node}")))));
    assert_eq!(fs::read_dir(farm.dir().join("pid")).unwrap().count(), 0);

    let second = up();
    fs::write(farm.path(1, "farewell"), "bye").unwrap();
    second.kill();

    let third = up();
    assert_eq!(farm.shell("cat 0/greeting 0/farewell"), "hellobye");
    assert!(third.terminate().success());
}

/// Starts `allmend up`, kills its first node, and mounts that again by hand, as its welcome suggests.
fn up_with_a_guest(farm: &Farm) -> [Process; 2] {
    let up = farm.start(allmend(["up", "--nodes", "2", "--dir", farm.dir().to_str().unwrap()]));
    up.wait_for_log("Ctrl-C");
    farm.shell("kill -9 $(cat ../pid/node0)");
    up.wait_for_log("node0 has ended");
    let guest = farm.start(allmend(up.wait_for_log("allmend mount").split_whitespace().skip(1)));
    guest.wait_for_log(allmend_rig::MOUNTED);
    [up, guest]
}

#[test]
fn up_has_a_node_that_was_mounted_by_hand_leave_before_its_disk_goes() {
    let farm = Farm::empty(Setup::default());
    let [up, guest] = up_with_a_guest(&farm);
    fs::create_dir(farm.path(0, "late")).unwrap();
    up.signal(Signal::INT);
    assert!(up.wait().success());
    assert!(guest.wait().success(), "{}", guest.log());
    assert!(!is_mounted(&farm.dir().join("mnt/0")));

    let again = farm.start(allmend(["up", "--dir", farm.dir().to_str().unwrap()]));
    again.wait_for_log("Ctrl-C");
    assert!(farm.path(1, "late").is_dir());
    assert!(again.terminate().success());
}

#[test]
fn up_names_a_node_that_has_outlived_its_disk_and_does_not_wait_for_it() {
    let farm = Farm::empty(Setup::default());
    let [up, guest] = up_with_a_guest(&farm);
    up.kill();
    farm.run(["up", "--dir", farm.dir().to_str().unwrap()])
        .expect_refusal(&format!("kill -9 {}`", guest.pid()));
}

#[test]
fn up_does_not_format_a_volume_that_has_lost_its_start_on_a_disk_that_it_enlarges() {
    for wiped_bytes in [512, 1 << 20] {
        let farm = Farm::empty(Setup::default());
        let up =
            |size| allmend(["up", "--nodes", "1", "--size", size, "--dir", farm.dir().to_str().unwrap()]);
        let first = farm.start(up("1G"));
        first.wait_for_log("Ctrl-C");
        fs::write(farm.path(0, "frame"), "kept").unwrap();
        assert!(first.terminate().success());
        let data = farm.dir().join("disk");
        let serve = ["disk", "serve", "--listen", "127.0.0.1:0", "--dir", data.to_str().unwrap()];
        let disk = farm.start(allmend(serve));
        let line = disk.wait_for_log("iscsi://");
        let url = line.split_whitespace().find(|word| word.starts_with("iscsi://")).unwrap();
        allmend_env::block_on(async {
            let disk = allmend_iscsi::connect(&url.parse().unwrap(), Default::default()).await.unwrap();
            disk.register(7).await.unwrap();
            disk.write(0, vec![0; wiped_bytes].into()).await.unwrap();
            disk.unregister().await.unwrap();
        });
        disk.terminate();

        let second = farm.start(up("2G"));
        wait_until("a refusal", || {
            assert!(!second.log().contains("Ctrl-C"), "it has made a new volume");
            second.exit_status().is_some()
        });
        assert!(second.log().contains("--old-size"), "{}", second.log());
    }
}

#[test]
fn up_fails_if_it_has_to_kill_a_node() {
    let farm = Farm::empty(Setup::default());
    let up = farm.start(allmend(["up", "--nodes", "1", "--dir", farm.dir().to_str().unwrap()]));
    up.wait_for_log("Ctrl-C");
    farm.shell("kill -9 $(cat ../pid/disk)");
    up.wait_for_log("disk has ended");
    assert!(!up.terminate().success());
    assert!(up.log().contains("had to kill node0"), "{}", up.log());
}

#[test]
fn a_mount_waits_for_the_port_of_a_node_that_is_still_leaving() {
    let farm = Farm::new(0);
    // No other process has this address, so none can take the port.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    for option in ["--listen", "--metrics"] {
        let address = format!("127.{}.{middle}.{low}:7260", high + 1);
        let start = || farm.spawn(0, |command| _ = command.args([option, &address]));
        let old = start();
        old.wait_until_mounted();
        old.set_failpoints("fs.unmount.before_leave hold");
        old.unmount();
        old.wait_for_failpoint("fs.unmount.before_leave");
        let new = start();
        wait_until("the new node to find the port taken", || {
            assert_eq!(new.exit_status(), None, "{}", new.log());
            new.log().contains("waiting for")
        });
        old.clear_failpoints();
        new.wait_until_mounted();
        new.leave();
    }
    farm.finish();
}

/// The kernel gives a new mount the lowest free device number, which is the old mount's unless others mount meanwhile.
#[test]
fn a_node_that_is_slow_to_leave_does_not_unmount_its_successor() {
    let farm = Farm::new(1);
    for round in 0..4 {
        let old = farm.node(0);
        old.set_failpoints("fs.unmount.before_leave hold");
        old.unmount();
        old.wait_for_failpoint("fs.unmount.before_leave");
        let new = farm.spawn_as(0, &format!("successor{round}"), "", |_| {});
        new.wait_until_mounted();
        old.clear_failpoints();
        assert!(old.wait().success());
        assert!(is_mounted(new.root()), "the old node has unmounted the new one");
    }
    farm.finish();
}

#[test]
fn a_node_that_cannot_write_its_log_serves_and_recovers_another() {
    let farm = Farm::new(1);
    let dir = farm.dir().join("mnt/mute");
    fs::create_dir(&dir).unwrap();
    let node = allmend(["mount", &farm.url(), "--name", "mute", dir.to_str().unwrap()]);
    let mut command = Command::new("sh");
    command.args(["-c", "exec \"$@\" 2>/dev/full", "sh"]).arg(node.get_program()).args(node.get_args());
    let mute = farm.start(command);
    wait_until("the mount", || {
        assert_eq!(mute.exit_status(), None);
        is_mounted(&dir)
    });
    farm.shell("ls mute; echo done > 0/frame");
    farm.node(0).kill();
    assert_eq!(farm.shell("cat mute/frame"), "done\n");
    assert!(mute.terminate().success());
    farm.finish();
}

#[test]
fn up_starts_even_if_only_warnings_are_logged() {
    let farm = Farm::empty(Setup::default());
    let mut command = allmend(["up", "--nodes", "1", "--dir", farm.dir().to_str().unwrap()]);
    command.env("ALLMEND_LOG", "warn");
    let up = farm.start(command);
    up.wait_for_log("Ctrl-C");
    assert!(up.terminate().success());
}

#[test]
fn the_kernel_does_not_hoard_files_whose_locks_have_gone() {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version: Vec<u32> = release.split(['.', '-']).take(2).filter_map(|part| part.parse().ok()).collect();
    if version < vec![6, 18] {
        return allmend_env::skipped(&format!("Linux {} cannot be asked to drop inodes", release.trim()));
    }
    let farm = Farm::with(1, Setup { mount_options: vec!["--cache-size", "16M"], ..Setup::default() });
    // A command's limit is there for hangs, and all of this takes a busy machine as long.
    for first in (1..=50_000).step_by(10_000) {
        farm.shell(&format!("cd 0 && seq {first} {} | xargs mkdir", first + 9_999));
    }
    wait_until("the kernel to forget files", || farm.node(0).counter("/fuse/inodes") < 40_000);
    farm.finish();
}

/// Each works for all of a machine's jobs, and would fall seconds behind with the share of one.
#[test]
fn a_node_and_the_disk_run_ahead_of_ordinary_programs() {
    let farm = Farm::new(1);
    if farm.shell("nice -n -1 nice 2>&1").trim() != "-1" {
        return allmend_env::skipped("the tests have a priority of their own, or may raise none");
    }
    for pid in [farm.node(0).pid(), farm.disk().pid()] {
        let pid = rustix::process::Pid::from_raw(pid as i32);
        assert_eq!(rustix::process::getpriority_process(pid), Ok(-10));
    }
    farm.finish();
}

#[test]
fn a_mount_that_waits_for_its_port_gives_up_once_another_has_its_directory() {
    let farm = Farm::new(0);
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    let late = farm.spawn(0, |command| _ = command.args(["--listen", &address]));
    late.wait_for_log("waiting for");
    farm.mount(0);
    assert!(!late.wait().success());
    assert!(late.log().contains("a running mount is there already"), "{}", late.log());
    farm.finish();
}

#[test]
fn up_does_not_format_a_disk_that_its_nodes_have_used_however_much_of_it_is_wiped() {
    let farm = Farm::empty(Setup::default());
    let up = |size| allmend(["up", "--nodes", "1", "--size", size, "--dir", farm.dir().to_str().unwrap()]);
    let first = farm.start(up("1G"));
    first.wait_for_log("Ctrl-C");
    assert!(first.terminate().success());
    // The disk deals its bytes out to these files, 1 MiB at a time.
    for stripe in 0..4 {
        let file = File::options().write(true).open(farm.dir().join(format!("disk/stripe-{stripe:04}")));
        file.unwrap().write_all_at(&vec![0; 1 << 20], 0).unwrap();
    }
    let second = farm.start(up("2G"));
    wait_until("a refusal", || {
        assert!(!second.log().contains("Ctrl-C"), "it has made a new volume");
        second.exit_status().is_some()
    });
    assert!(second.log().contains("--old-size"), "{}", second.log());

    fs::remove_dir_all(farm.dir().join("disk")).unwrap();
    let third = farm.start(up("1G"));
    third.wait_for_log("Ctrl-C");
    assert!(third.terminate().success());
}

#[test]
fn up_fails_if_a_node_dies_while_it_leaves() {
    let farm = Farm::empty(Setup::default());
    let table = farm.dir().join("failpoints");
    fs::write(&table, "fs.unmount.before_leave kill").unwrap();
    let mut command = allmend(["up", "--nodes", "1", "--dir", farm.dir().to_str().unwrap()]);
    command.env("ALLMEND_FAILPOINTS", &table);
    let up = farm.start(command);
    up.wait_for_log("Ctrl-C");
    assert!(!up.terminate().success());
    assert!(up.log().contains("node0 did not stop cleanly"), "{}", up.log());
}
