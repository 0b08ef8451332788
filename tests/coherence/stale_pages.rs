//! A mapping and a `splice` heed no timeout, so a node that others may pass over must leave its kernel no pages.

use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, Instant};

use crate::common::{Farm, Mapping, Setup, Signal, wait_until};
use allmend_disk::control::Control;
use allmend_env::known_race;
use rustix::fs::{Advice, fadvise, sendfile};
use rustix::io::Errno;

/// Maps a file on node 0 for reading and another for writing, and has `fate` strike. Both must lose their pages.
fn expect_pages_to_go(farm: &Farm, fate: impl FnOnce(), sequel: impl FnOnce([&Mapping; 2])) {
    expect_these_to_go(farm, [false, true], fate, sequel);
}

fn expect_these_to_go<const N: usize>(
    farm: &Farm,
    are_writable: [bool; N],
    fate: impl FnOnce(),
    sequel: impl FnOnce([&Mapping; N]),
) {
    let mappings = are_writable.map(|writes| {
        let path = farm.path(0, format!("file-{writes}"));
        fs::write(&path, "old").unwrap();
        let mapping = Mapping::new(&File::options().read(true).write(writes).open(path).unwrap(), 3, writes);
        assert_eq!(mapping.get(0), b'o');
        mapping
    });
    fate();
    wait_until("the pages to go", || !mappings.iter().any(|mapping| mapping.is_cached(0)));
    sequel(mappings.each_ref());
}

#[test]
fn a_killed_node_leaves_no_pages() {
    let farm = Farm::with_writable_mappings(2);
    expect_pages_to_go(&farm, || farm.node(0).kill(), |_| {});
}

#[test]
fn a_node_that_has_left_leaves_no_pages() {
    let farm = Farm::with_writable_mappings(1);
    expect_pages_to_go(&farm, || farm.node(0).leave(), |_| {});
    farm.finish();
}

#[test]
fn a_paused_node_loses_its_pages_and_fills_them_again() {
    let farm = Farm::with_writable_mappings(1);
    let resume = |mappings: [&Mapping; 2]| {
        farm.node(0).resume();
        assert_eq!(mappings.map(|mapping| mapping.get(0)), [b'o'; 2]);
    };
    expect_pages_to_go(&farm, || farm.node(0).pause(), resume);
    farm.finish();
}

#[test]
fn a_node_without_its_disk_loses_its_pages_and_fills_them_again() {
    let farm = Farm::with_writable_mappings(1);
    let disk = Control::new(farm.dir().join("disk"));
    let resume = |mappings: [&Mapping; 2]| {
        disk.stall(Duration::ZERO).unwrap();
        assert_eq!(mappings.map(|mapping| mapping.get(0)), [b'o'; 2]);
    };
    expect_pages_to_go(&farm, || disk.stall(Duration::from_secs(600)).map(drop).unwrap(), resume);
    farm.finish();
}

#[test]
fn so_do_all_four_without_writable_mappings() {
    let farm = Farm::new(1);
    let (node, disk) = (farm.node(0), Control::new(farm.dir().join("disk")));
    let refill = |end: &dyn Fn(), [mapping]: [&Mapping; 1]| {
        end();
        assert_eq!(mapping.get(0), b'o');
    };
    let stall = |seconds| disk.stall(Duration::from_secs(seconds)).map(drop).unwrap();
    expect_these_to_go(&farm, [false], || node.pause(), |it| refill(&|| node.resume(), it));
    expect_these_to_go(&farm, [false], || stall(600), |it| refill(&|| stall(0), it));
    expect_these_to_go(&farm, [false], || node.leave(), |_| {});
    let node = farm.mount(0);
    expect_these_to_go(&farm, [false], || node.kill(), |_| {});
}

fn delay_disk(farm: &Farm, microseconds: u32) {
    let faults = [("latency_us".to_owned(), microseconds.into())];
    Control::new(farm.dir().join("disk")).change_faults(faults.into_iter().collect()).unwrap();
}

#[test]
fn on_a_slow_disk_pages_are_filled_again_under_a_longer_lease() {
    let farm = Farm::with_writable_mappings(1);
    let fault = |mappings: [&Mapping; 2]| {
        // A page that was filled without a lease would go at the next heartbeat.
        wait_until("a page to stay", || {
            assert_eq!(mappings[0].get(0), b'o');
            let beats = farm.node(0).counter("/cluster/heartbeats");
            wait_until("more heartbeats", || farm.node(0).counter("/cluster/heartbeats") > beats + 2);
            mappings[0].is_cached(0)
        });
        delay_disk(&farm, 0);
    };
    expect_pages_to_go(&farm, || delay_disk(&farm, 600_000), fault);
    farm.finish();
}

/// The others could pass over it at any moment, and change the file under its page.
#[test]
fn a_node_that_cannot_lengthen_its_lease_fills_no_page_however_long_the_disk_is_slow() {
    let mount_options = vec!["--fence-after", "300ms", "--rejoin"];
    let farm = Farm::with(1, Setup { mount_options, ..Setup::with_writable_mappings() });
    // Only a successor writes to a volume without features.
    let node = farm.node(0);
    farm.clear_features();
    node.signal_node(rustix::process::Signal::KILL);
    node.wait_for_log("lacks features");
    let fault = |mappings: [&Mapping; 2]| {
        std::thread::scope(|scope| {
            let (load, beats) = (scope.spawn(|| mappings[0].get(0)), node.counter("/cluster/heartbeats"));
            assert_eq!(fs::read(node.path("file-false")).unwrap(), b"old");
            wait_until("many heartbeats", || node.counter("/cluster/heartbeats") > beats + 20);
            let was_filled = load.is_finished();
            delay_disk(&farm, 0);
            assert!(!was_filled, "a page was filled without a lease");
            assert_eq!(load.join().unwrap(), b'o');
        });
    };
    expect_pages_to_go(&farm, || delay_disk(&farm, 600_000), fault);
    farm.finish();
}

#[test]
fn on_a_dead_mount_sendfile_fails_as_read_does_and_finds_no_old_end() {
    let farm = Farm::new(2);
    let file = File::create_new(farm.path(0, "file")).and_then(|_| File::open(farm.path(0, "file"))).unwrap();
    farm.node(0).kill();
    fs::write(farm.path(1, "file"), "pixels").unwrap();
    let (_outlet, inlet) = std::io::pipe().unwrap();
    let error = super::error_of_a_dead_fill();
    wait_until("sendfile to fail", || sendfile(&inlet, &file, Some(&mut 0), 6) == Err(error));
    assert_eq!(rustix::io::read(&file, &mut [0; 6]), Err(Errno::NOTCONN));
    farm.finish();
}

/// `FIONREAD` goes by the kernel's size without a request, as an append does for its offset and for `RLIMIT_FSIZE`.
#[test]
fn a_pause_leaves_the_size_of_an_open_file_alone() {
    let farm = Farm::new(1);
    farm.shell("echo first >0/log");
    let log = File::open(farm.path(0, "log")).unwrap();
    wait_until("the writer to have gone", || farm.node(0).counter("/fuse/open") == 1);
    farm.node(0).pause();
    // By then the watchdog has acted.
    std::thread::sleep(Duration::from_millis(1200));
    let left = rustix::io::ioctl_fionread(&log);
    farm.node(0).resume();
    assert_eq!(left, Ok(6));
    drop(log);
    farm.finish();
}

#[test]
fn after_a_node_has_left_sendfile_fails_and_finds_no_old_end() {
    let farm = Farm::new(2);
    farm.shell("echo first >>1/log");
    let log = File::open(farm.path(0, "log")).unwrap();
    let (_outlet, inlet) = std::io::pipe().unwrap();
    assert_eq!(sendfile(&inlet, &log, None, 4096), Ok(6));
    farm.node(0).leave();
    farm.shell("echo second >>1/log");
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(sendfile(&inlet, &log, None, 4096), Err(Errno::NOTCONN));
    farm.finish();
}

/// With several appenders the log can be longer each time that the kernel has taken its size.
#[test]
fn a_node_leaves_though_a_job_follows_a_growing_log_by_sendfile() {
    const APPENDERS: usize = 3;
    const FOLLOWERS: usize = 8;
    let farm = Farm::with(APPENDERS + FOLLOWERS, Setup { slots: 16, ..Setup::default() });
    File::create(farm.path(0, "log")).unwrap();
    let start = |node, setup: &str, step: &str| {
        let mut command = Command::new("python3");
        let program =
            format!("import os, sys, time\n{setup}\nprint('under way', flush=True)\nwhile True: {step}");
        command.args(["-c", &program]).arg(farm.path(node, "log"));
        let job = farm.start(command);
        job.wait_for_log("under way");
        job
    };
    let append = |node| {
        let setup = "log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)";
        start(node, setup, "os.write(log, bytes(64)); time.sleep(0.005)")
    };
    let appenders: Vec<_> = (0..APPENDERS).map(append).collect();
    for node in APPENDERS..APPENDERS + FOLLOWERS {
        let setup = "log, sink = os.open(sys.argv[1], 0), os.memfd_create('')";
        let _follower = start(node, setup, "os.sendfile(sink, log, None, 1 << 20); time.sleep(0.001)");
        std::thread::sleep(Duration::from_secs(1));
        let began = Instant::now();
        farm.node(node).leave();
        assert!(began.elapsed() < Duration::from_secs(20), "it took {:?} to leave", began.elapsed());
    }
    drop(appenders);
    farm.finish();
}

#[test]
fn while_a_node_leaves_sendfile_finds_no_old_end() {
    let farm = Farm::new(2);
    let (node, mut log) = (farm.node(0), File::create(farm.path(1, "log")).unwrap());
    let follower = File::open(node.path("log")).unwrap();
    let copy = rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    node.signal(Signal::TERM);
    for mut end in 0.. {
        let has_left = node.exit_status().is_some();
        std::io::Write::write_all(&mut log, b"x").unwrap();
        assert_ne!(sendfile(&copy, &follower, Some(&mut end), 1), Ok(0), "an append was missed");
        if has_left {
            break;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    drop(log);
    farm.finish();
}

const FAR: usize = 30 << 20;

#[test]
fn a_paused_node_loses_the_pages_that_lie_behind_and_between_unanswered_reads() {
    let farm = Farm::new(1);
    let node = farm.node(0);
    File::create(node.path("file")).unwrap().set_len(4 * FAR as u64).unwrap();
    let file = File::open(node.path("file")).unwrap();
    let mapping = Mapping::new(&file, 4 * FAR, false);
    let places = [FAR, 3 * FAR];
    assert_eq!(places.map(|place| mapping.get(place)), [0; 2]);
    node.pause();
    for offset in [0, 2 * FAR] {
        fadvise(&file, offset as u64, (64 << 10).try_into().ok(), Advice::WillNeed).unwrap();
    }
    wait_until("the pages to go", || !places.iter().any(|place| mapping.is_cached(*place)));
    node.resume();
    assert_eq!(mapping.get(FAR), 0);
    farm.finish();
}

#[test]
fn a_node_without_its_disk_loses_the_pages_that_lie_behind_a_dirty_one_and_keeps_the_store() {
    let farm = Farm::with_writable_mappings(1);
    let (node, disk) = (farm.node(0), Control::new(farm.dir().join("disk")));
    let file = File::options().read(true).write(true).create_new(true).open(node.path("file")).unwrap();
    file.set_len(2 * FAR as u64).unwrap();
    let mapping = Mapping::new(&file, 2 * FAR, true);
    // So the page is still dirty when the lease ends, and its drop blocks.
    node.hold_write_backs();
    mapping.get(FAR);
    mapping.set(0, 1);
    disk.stall(Duration::from_secs(600)).unwrap();
    node.wait_for_failpoint("fuse.write_mapped.before_write");
    wait_until("the page to go", || !mapping.is_cached(FAR));
    disk.stall(Duration::ZERO).unwrap();
    node.clear_failpoints();
    mapping.sync();
    assert_eq!(fs::read(node.path("file")).unwrap()[0], 1);
    farm.finish();
}

#[test]
fn a_paused_node_loses_a_page_that_lies_among_thousands_of_dirty_ones() {
    known_race("pages-stay-behind-a-busy-one", "the page is still there", || {
        let (farm, page) = (Farm::with_writable_mappings(1), rustix::param::page_size());
        let node = farm.node(0);
        let file = File::options().read(true).write(true).create_new(true).open(node.path("file")).unwrap();
        file.set_len(2000 * page as u64).unwrap();
        let mapping = Mapping::new(&file, 2000 * page, true);
        (0..2000).for_each(|index| _ = mapping.get(index * page));
        (0..2000).filter(|index| *index != 1).for_each(|index| mapping.set(index * page, 1));
        node.pause();
        std::thread::sleep(Duration::from_secs(5));
        let is_cached = mapping.is_cached(page);
        node.resume();
        assert!(!is_cached, "the page is still there");
    });
}

#[test]
fn a_forced_unmount_leaves_no_pages_of_a_file_that_has_a_descriptor() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    fs::write(node.path("file"), "old").unwrap();
    let file = File::open(node.path("file")).unwrap();
    let mapping = Mapping::new(&file, 3, false);
    assert_eq!(mapping.get(0), b'o');
    _ = rustix::mount::unmount(node.root(), rustix::mount::UnmountFlags::FORCE);
    node.wait();
    assert!(!mapping.can_be_read(), "the page is still there");
    let (_outlet, inlet) = std::io::pipe().unwrap();
    assert!(sendfile(&inlet, &file, Some(&mut 0), 3).is_err());
}

/// Nobody waits for a read-ahead, so nobody asks for its page again when it fails.
#[test]
fn a_node_that_is_killed_along_with_its_watchdog_exits_though_a_notification_waits_for_a_read_ahead() {
    let farm = Farm::new(2);
    let node = farm.node(0);
    // It goes first. After a stall of the node, it would leave a child that waits for the page, with the device open.
    farm.kill_watchdog(0);
    fs::write(node.path("file"), "old").unwrap();
    let file = File::open(node.path("file")).unwrap();
    node.set_failpoints("fuse.read.begin hold");
    wait_until("a read-ahead", || {
        // It would pass over the empty page that the raising of a size leaves.
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        fadvise(&file, 0, 4096.try_into().ok(), Advice::WillNeed).unwrap();
        node.log().contains("failpoint fuse.read.begin")
    });
    // The notification of the new size waits for that page.
    farm.shell("echo more >>1/file");
    node.kill_and_expect_exit();
}

/// When the first read fails, another reader gets the page before the notification does, and nobody reads its request.
#[test]
fn a_node_that_is_killed_in_a_notification_along_with_its_watchdog_really_exits() {
    known_race("killed-node-waited-for-its-own-reply", "it is still there", || {
        let farm = Farm::new(2);
        let (node, pid) = (farm.node(0), farm.node(0).pid());
        fs::write(node.path("file"), "old").unwrap();
        let file = File::open(node.path("file")).unwrap();
        node.set_failpoints("fuse.read.begin hold");
        for _ in 0..16 {
            // A `sendfile` holds its pipe's lock, so each needs a pipe of its own.
            let (file, (outlet, inlet)) = (file.try_clone().unwrap(), std::io::pipe().unwrap());
            std::thread::spawn(move || (sendfile(&inlet, &file, Some(&mut 0), 3), outlet));
        }
        node.wait_for_failpoint("fuse.read.begin");
        // The notification of the new size waits for that page.
        farm.shell(&format!("echo more >>1/file; kill -9 $(cat /proc/{pid}/task/{pid}/children)"));
        node.signal(Signal::KILL);
        std::thread::sleep(Duration::from_secs(3));
        let has_ended = node.exit_status().is_some();
        _ = rustix::mount::unmount(node.root(), rustix::mount::UnmountFlags::FORCE);
        assert!(has_ended, "it is still there");
    });
}

/// The seekers share one processor with a spinner, so each reads the size long after it has been answered.
#[test]
fn while_a_node_leaves_no_seek_finds_the_size_that_hides_the_end() {
    let farm = Farm::new(2);
    farm.shell("echo first >1/log");
    let mut writer = Command::new("sh");
    writer.args(["-c", "while echo more >>$0; do :; done"]).arg(farm.path(1, "log"));
    let writer = farm.start(writer);
    let seeking = "
import os, sys
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
log, parent = os.open(sys.argv[1], 0), os.getpid()
if os.fork() == 0:
    os.close(log)
    while os.getppid() == parent: pass
    os._exit(0)
seekers = []
for _ in range(16):
    seekers.append(os.fork())
    if seekers[-1] == 0:
        log = os.open(sys.argv[1], 0)
        os.write(1, b'under way\\n')
        os.nice(19)
        try:
            while os.lseek(log, 0, os.SEEK_END) < 1 << 40: pass
        except OSError: os._exit(0)
        os._exit(1)
sys.exit(any([os.waitpid(seeker, 0)[1] for seeker in seekers]))";
    for _ in 0..4 {
        let mut seekers = Command::new("python3");
        seekers.args(["-c", seeking]).arg(farm.path(0, "log"));
        let seekers = farm.start(seekers);
        wait_until("every seeker to have the file open", || seekers.log().matches("under way").count() == 16);
        std::thread::sleep(Duration::from_millis(500));
        farm.node(0).leave();
        assert!(seekers.wait().success(), "a seek found an end that the file never had");
        farm.mount(0);
    }
    writer.kill();
    farm.finish();
}

/// Ends node 0 by `signal` while a seek could be about to read a file's size, which must stay. Returns that file.
///
/// No test can stop a seek that needs no request. A write whose buffer is slow to come keeps the same lock in its place.
fn end_node_beside_a_seek(farm: &Farm, signal: Signal) -> File {
    farm.shell("echo first >0/log; echo buffer >1/buffer");
    let log = File::open(farm.path(0, "log")).unwrap();
    let mut writer = Command::new("python3");
    let job = "import mmap, os
os.write(os.open('0/log', os.O_WRONLY), mmap.mmap(os.open('1/buffer', 0), 0, mmap.MAP_PRIVATE, mmap.PROT_READ))";
    writer.args(["-c", job]).current_dir(farm.dir().join("mnt"));
    farm.node(1).set_failpoints("fuse.read.begin hold");
    let writer = farm.start(writer);
    farm.node(1).wait_for_failpoint("fuse.read.begin");
    farm.node(0).signal(signal);
    std::thread::sleep(Duration::from_secs(1));
    let size_meanwhile = cached_size(&log);
    farm.node(1).clear_failpoints();
    assert!(!writer.wait().success());
    assert_eq!(size_meanwhile, 6, "the size was raised under the lock");
    log
}

fn cached_size(file: &File) -> u64 {
    let flags = rustix::fs::AtFlags::EMPTY_PATH | rustix::fs::AtFlags::STATX_DONT_SYNC;
    rustix::fs::statx(file, "", flags, rustix::fs::StatxFlags::SIZE).unwrap().stx_size
}

/// Two nodes, of which node 0 has this C `source` in front of the C library.
pub fn compile_preload(farm: &Farm, source: &str) -> std::path::PathBuf {
    let library = farm.dir().join("preload");
    fs::write(library.with_extension("c"), source).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "preload.c", "-o", "preload"]).current_dir(farm.dir());
    assert!(compiler.status().unwrap().success());
    library
}

/// A library whose `fanotify_init` fails with `errno`.
fn without_fanotify(errno: &str) -> String {
    format!("#include <errno.h>\nint fanotify_init(void) {{ errno = {errno}; return -1; }}")
}

#[test]
fn a_node_does_not_mount_on_a_kernel_that_has_no_gate_for_reads() {
    let farm = Farm::new(0);
    let library = compile_preload(&farm, &without_fanotify("EINVAL"));
    let node = farm.spawn(0, |mount| _ = mount.env("LD_PRELOAD", &library));
    assert!(!node.wait().success());
    assert!(node.log().contains("use a kernel with CONFIG_FANOTIFY_ACCESS_PERMISSIONS"), "{}", node.log());
    farm.mount(0);
    farm.finish();
}

/// Starts node 0, for which no group of fanotify is free until the farm's folder has a file `free`.
fn spawn_without_group(farm: &Farm) -> std::sync::Arc<crate::common::Node> {
    let source = format!(
        "#include <errno.h>\n#include <sys/syscall.h>\n#include <unistd.h>
int fanotify_init(unsigned flags, unsigned how) {{
    return access({:?}, F_OK) ? errno = EMFILE, -1 : syscall(SYS_fanotify_init, flags, how);
}}",
        farm.dir().join("free")
    );
    let library = compile_preload(farm, &source);
    let node = farm.spawn(0, |mount| _ = mount.env("LD_PRELOAD", &library));
    node.wait_for_log("fanotify");
    node
}

#[test]
fn nor_while_all_groups_of_fanotify_are_in_use() {
    let farm = Farm::new(0);
    let node = spawn_without_group(&farm);
    wait_until("its end", || node.exit_status().is_some() || node.log().contains(allmend_rig::MOUNTED));
    assert!(node.exit_status().is_some_and(|it| !it.success()), "it serves: {}", node.log());
    assert!(node.log().contains("raise fs.fanotify.max_user_groups"), "{}", node.log());
}

#[test]
fn it_mounts_with_its_gate_once_a_group_is_free() {
    let farm = Farm::new(0);
    let node = spawn_without_group(&farm);
    fs::write(farm.dir().join("free"), "").unwrap();
    node.wait_until_mounted();
    farm.shell("echo first >0/log");
    let log = File::open(farm.path(0, "log")).unwrap();
    // No size can be raised after this, so only a gate can fail a read at the end.
    _ = rustix::mount::unmount(node.root(), rustix::mount::UnmountFlags::FORCE);
    node.wait();
    let (_outlet, inlet) = std::io::pipe().unwrap();
    assert!(sendfile(&inlet, &log, Some(&mut 6), 7).is_err(), "it found the old end");
}

fn farm_with_preload(source: &str) -> Farm {
    let farm = Farm::new(0);
    let library = compile_preload(&farm, source);
    farm.spawn(0, |mount| _ = mount.env("LD_PRELOAD", &library)).wait_until_mounted();
    farm.mount(1);
    farm
}

#[test]
fn no_end_is_hidden_while_a_seek_could_be_about_to_read_it() {
    for signal in [Signal::KILL, Signal::TERM] {
        let farm = Farm::new(2);
        let log = end_node_beside_a_seek(&farm, signal);
        wait_until("the end to be hidden", || cached_size(&log) > 6);
    }
}

#[test]
fn nor_on_a_node_that_has_no_read_gate() {
    let farm = Farm::new(0);
    let library = compile_preload(&farm, &without_fanotify("EMFILE"));
    farm.spawn(0, |mount| _ = mount.arg("--allow-no-read-gate").env("LD_PRELOAD", &library))
        .wait_until_mounted();
    farm.mount(1);
    farm.node(0).wait_for_log("without fanotify");
    let log = end_node_beside_a_seek(&farm, Signal::KILL);
    wait_until("the end to be hidden", || cached_size(&log) > 6);
}

#[test]
fn where_no_seek_can_be_waited_for_the_end_stays_and_sendfile_fails() {
    // As on such a kernel, the notification for the name "-" returns at once.
    let kernel = "#include <errno.h>\n#include <sys/syscall.h>\n#include <sys/uio.h>\n#include <unistd.h>
ssize_t writev(int fd, const struct iovec *parts, int count) {
    const char *first = parts->iov_base;
    if (count == 2 && parts->iov_len == 34 && first[4] == 3 && first[32] == '-') return errno = ENOTDIR, -1;
    return syscall(SYS_writev, fd, parts, count);
}";
    for signal in [Signal::KILL, Signal::TERM] {
        let farm = farm_with_preload(kernel);
        let log = end_node_beside_a_seek(&farm, signal);
        farm.node(0).wait();
        farm.shell("echo second >>1/log");
        let (_outlet, inlet) = std::io::pipe().unwrap();
        assert!(sendfile(&inlet, &log, Some(&mut 6), 7).is_err(), "it found the old end");
        assert_eq!(cached_size(&log), 6);
    }
}

#[test]
fn a_seek_that_waits_for_a_new_mode_finds_no_end_that_a_crash_takes_back() {
    let farm = Farm::new(2);
    farm.shell("echo first >1/log; sync 1/log");
    let (node, log) = (farm.node(0), File::open(farm.path(0, "log")).unwrap());
    let mut appender = File::options().append(true).open(farm.path(1, "log")).unwrap();
    farm.shell("chmod 600 1/log; sync 1/log");
    node.set_failpoints("fuse.rights.before_store hold");
    let end = std::thread::scope(|scope| {
        let seeker = scope.spawn(|| rustix::fs::seek(&log, rustix::fs::SeekFrom::End(0)).unwrap());
        node.wait_for_failpoint("fuse.rights.before_store");
        // The seek stays held while a `stat` stores the mode. Else its own `stat` would put the size right.
        node.set_failpoints("fuse.rights.before_store hold 1000000");
        farm.shell("stat 0/log");
        std::io::Write::write_all(&mut appender, b"second\n").unwrap();
        farm.node(1).kill();
        node.clear_failpoints();
        seeker.join().unwrap()
    });
    let size = fs::read(node.path("log")).unwrap().len() as u64;
    assert!(end <= size, "the seek found an end at {end}, in a file of {size} bytes");
    drop((log, appender));
    farm.finish();
}

/// The seekers share a processor with a spinner. Each writes first, so that its seek has to ask the node.
#[test]
fn as_a_node_is_killed_no_seek_finds_the_size_that_hides_the_end() {
    let farm = Farm::new(1);
    let seeking = "
import os, sys
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
parent, seekers = os.getpid(), []
if os.fork() == 0:
    while os.getppid() == parent: pass
    os._exit(0)
for number in range(16):
    seekers.append(os.fork())
    if seekers[-1] == 0:
        log = os.open(f'{sys.argv[1]}{number}', os.O_WRONLY | os.O_CREAT)
        os.write(1, b'under way\\n')
        os.nice(10)
        try:
            while os.write(log, b'x') and os.lseek(log, 0, os.SEEK_END) < 1 << 40: pass
        except OSError: os._exit(0)
        os._exit(1)
sys.exit(any([os.waitpid(seeker, 0)[1] for seeker in seekers]))";
    for _ in 0..4 {
        let mut seekers = Command::new("python3");
        seekers.args(["-c", seeking]).arg(farm.path(0, "log"));
        let seekers = farm.start(seekers);
        wait_until("every seeker to have its file open", || seekers.log().matches("under way").count() == 16);
        let log = File::open(farm.path(0, "log0")).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        farm.node(0).kill();
        assert!(seekers.wait().success(), "a seek found an end that the file never had");
        let (_outlet, inlet) = std::io::pipe().unwrap();
        let is_hidden = || sendfile(&inlet, &log, Some(&mut (1 << 30)), 1) == Err(Errno::NOTCONN);
        wait_until("the end to be hidden after all", is_hidden);
        drop(log);
        farm.mount(0);
    }
    farm.finish();
}

/// The node's own `stat` lowers the size, and then sleeps on the page of a `sendfile` whose fill needs the lock.
#[test]
fn a_lock_that_has_gone_void_is_given_up_though_a_truncator_sleeps_on_a_page() {
    let farm = Farm::with(2, Setup { mount_options: vec!["--fence-after", "60s"], ..Setup::default() });
    farm.shell("echo first >1/file; sync 1/file");
    let (node, file) = (farm.node(0), File::open(farm.path(0, "file")).unwrap());
    let other = File::options().write(true).open(farm.path(1, "file")).unwrap();
    // The news is late, so the fill finds the old size.
    node.set_failpoints("fs.shrinking.heard hold\nfuse.fill.after_size hold");
    let (_outlet, inlet) = std::io::pipe().unwrap();
    let took = std::thread::scope(|scope| {
        let cut = scope.spawn(|| other.set_len(0).unwrap());
        node.wait_for_failpoint("fs.shrinking.heard");
        let sender = scope.spawn(|| sendfile(&inlet, &file, Some(&mut 0), 6));
        node.wait_for_failpoint("fuse.fill.after_size");
        // A starved node may have put that off until the fill's next try.
        let held = Instant::now();
        wait_until("the size to be lowered", || {
            rustix::io::ioctl_fionread(&file) == Ok(0) || held.elapsed() > Duration::from_secs(5)
        });
        node.pause();
        cut.join().unwrap();
        let change = scope.spawn(|| other.set_len(3).unwrap());
        std::thread::sleep(Duration::from_secs(3));
        node.resume();
        let began = Instant::now();
        std::thread::sleep(Duration::from_secs(1));
        node.clear_failpoints();
        change.join().unwrap();
        assert!(matches!(sender.join().unwrap(), Ok(0 | 3)));
        began.elapsed()
    });
    assert!(took < Duration::from_secs(20), "the file stopped for {took:?}");
    drop((file, other));
    farm.finish();
}
