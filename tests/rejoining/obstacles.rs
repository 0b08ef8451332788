//! What stands in a successor's way for a while ends no mount, and fails no job.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, symlink};

use allmend_format::{Slot, Superblock};
use rustix::process::{Pid, kill_process};

use super::rig::{Fault, Rig, mounts, node_of};
use crate::common::{Farm, Mapping, Setup, Signal, use_release, wait_for, wait_until};
use crate::formats::{lun, set_fault};

const READER: &str =
    "put('file'); fd = os.open('file', os.O_RDONLY); pause(); attempt('read', lambda: os.read(fd, 9))";
const LOCKER: &str =
    "put('lock'); fcntl.flock(os.open('lock', os.O_RDONLY), fcntl.LOCK_EX); pause(); say(put('after'))";

#[test]
fn a_successor_waits_for_a_check_to_end() {
    let rig = Rig::new(&[]);
    [1, 2].iter().for_each(|index| rig.node(*index).leave());
    let (job, mount) = (rig.job(READER), rig.node(0));
    let mut check = None;
    rig.end_node(Fault::Kill, || {
        let table = rig.dir().join("failpoints-of-fsck");
        fs::write(&table, "cluster.exclusive.after_mark hold").unwrap();
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_allmend"));
        command.args(["fsck", &rig.url()]).env("ALLMEND_FAILPOINTS", &table);
        check.insert((rig.start(command), table)).0.wait_for_log("failpoint cluster.exclusive.after_mark");
    });
    mount.wait_for_log("has the volume to itself");
    let (check, table) = check.unwrap();
    fs::write(table, "").unwrap();
    check.signal(Signal::USR1);
    assert!(check.wait().success(), "{}", check.log());
    job.expect(&["read: b'job'"]);
    rig.finish();
}

#[test]
fn a_successor_waits_for_a_free_slot() {
    let rig = Rig(Farm::with(3, Setup { mount_options: vec!["--rejoin"], slots: 3, ..Setup::default() }));
    let job = rig.job(READER);
    rig.end_node(Fault::Kill, || drop(rig.mount(3)));
    rig.node(0).wait_for_log("slots belong to running nodes");
    rig.node(3).leave();
    job.expect(&["read: b'job'"]);
    rig.finish();
}

/// Kills a lone node, and has the disk fail the reads of `place` until the successor has logged its `complaint`.
fn outlast_unreadable(place: impl Fn(&Superblock) -> Range<u64>, complaint: &str) {
    let rig = Rig(Farm::with(1, Setup { mount_options: vec!["--rejoin"], ..Setup::default() }));
    rig.shell(&format!("qemu-img dd -O raw bs=4k count=1 if={} of=../first", lun(&rig)));
    let place = place(&Superblock::decode(&fs::read(rig.dir().join("first")).unwrap()).unwrap());
    let (offset, bytes) = (place.start, place.end - place.start);
    let range = format!(r#"{{"offset":{offset},"bytes":{bytes},"reads":true,"writes":false}}"#);
    let job = rig.job(READER);
    rig.end_node(Fault::Kill, || set_fault(&rig, &format!("bad_ranges=[{range}]")));
    rig.node(0).wait_for_log(&format!("again: {complaint}"));
    set_fault(&rig, "bad_ranges=[]");
    job.expect(&["read: b'job'"]);
    rig.finish();
}

#[test]
fn a_successor_waits_until_its_old_journal_can_be_read() {
    outlast_unreadable(|layout| layout.journal_area(Slot(0)), "cannot replay the journal");
}

#[test]
fn a_successor_waits_until_the_view_can_be_read() {
    outlast_unreadable(|layout| layout.view_area(), "the disk cannot read sector");
}

#[test]
fn a_descriptor_works_again_once_its_inode_can_be_read() {
    let rig = Rig::new(&[]);
    rig.put("file", "bytes");
    [1, 2].iter().for_each(|index| rig.node(*index).leave());
    let job = rig.job(
        "fd = os.open('file', os.O_RDONLY); pause()
while True:
    try: say(os.read(fd, 9)); break
    except OSError as error: assert error.errno in (errno.EIO, errno.EPERM), error",
    );
    let offset = fs::metadata(rig.path(0, "file")).unwrap().ino() * 4096;
    let set_bad = |ranges: &str| set_fault(&rig, &format!("bad_ranges=[{ranges}]"));
    set_bad(&format!(r#"{{"offset":{offset},"bytes":4096,"reads":true,"writes":false}}"#));
    rig.upgrade();
    set_bad("");
    job.expect(&["b'bytes'"]);
    rig.finish();
}

#[test]
fn a_reload_follows_a_symbolic_link_that_has_been_switched() {
    let rig = Rig::new(&[]);
    let [link, old, new] = ["allmend", "old", "new"].map(|name| rig.dir().join(name));
    [&old, &new].iter().for_each(|copy| _ = fs::copy(env!("CARGO_BIN_EXE_allmend"), copy).unwrap());
    symlink(&old, &link).unwrap();
    rig.node(0).leave();
    let mount = rig.spawn(0, |command| use_release(command, &link));
    mount.wait_until_mounted();
    fs::remove_file(&link).unwrap();
    symlink(&new, &link).unwrap();
    rig.must(["mount", &rig.url(), mount.root().to_str().unwrap(), "--rejoin", "--reload"]);
    assert_eq!(fs::read_link(format!("/proc/{}/exe", node_of(&mount).as_raw_pid())).unwrap(), new);
    rig.finish();
}

#[test]
fn an_upgrade_onto_a_busy_port_for_metrics_loses_no_lock() {
    let rig = Rig::new(&[]);
    let job = rig.job(&format!("import socket; port = socket.create_server(('127.0.0.1', 9477)); {LOCKER}"));
    rig.spawn(0, |command| _ = command.args(["--metrics", "127.0.0.1:9477"])).wait_until_mounted();
    job.expect(&["done"]);
    rig.finish();
}

fn watchdog_of(node: Pid) -> Pid {
    wait_for("the watchdog", || {
        let parent = format!("PPid:\t{}\n", node.as_raw_pid());
        let is_it = |status: String| status.contains("fuse-watchdog") && status.contains(&parent);
        let mut all = fs::read_dir("/proc").unwrap().flatten();
        let found = all.find(|it| fs::read_to_string(it.path().join("status")).is_ok_and(is_it))?;
        Pid::from_raw(found.file_name().to_str()?.parse().ok()?)
    })
}

#[test]
fn a_watchdog_that_is_killed_is_replaced() {
    let rig = Rig::new(&[]);
    let job = rig.job(LOCKER);
    kill_process(watchdog_of(node_of(&rig.node(0))), Signal::KILL).unwrap();
    rig.node(0).wait_for_log("another has been started");
    rig.upgrade();
    job.expect(&["done"]);
    rig.finish();
}

#[test]
fn a_node_that_is_stopped_and_fenced_gets_a_successor_without_being_continued() {
    let rig = Rig::new(&[]);
    rig.put("scene", "old");
    let (job, mount) =
        (rig.job("fd = os.open('scene', os.O_RDONLY); pause(); say(os.read(fd, 9))"), rig.node(0));
    kill_process(node_of(&mount), Signal::STOP).unwrap();
    rig.put("scene", "new");
    wait_until("the successor", || mounts(&mount) == 2);
    job.expect(&["b'new'"]);
    rig.finish();
}

#[test]
fn so_does_a_lone_node_that_is_stopped_as_it_leaves_in_a_reload() {
    let rig = Rig(Farm::with(1, Setup { mount_options: vec!["--rejoin"], ..Setup::default() }));
    let (job, mount) = (rig.job(READER), rig.node(0));
    let node = node_of(&mount);
    rig.set_failpoints("cluster.leave.before_unregister hang");
    mount.set_later_failpoints("");
    mount.signal(Signal::HUP);
    wait_until("the leave", || mounts(&mount) == 2 || mount.log().contains("failpoint cluster.leave"));
    _ = kill_process(node, Signal::STOP);
    wait_until("the successor", || mounts(&mount) == 2);
    job.expect(&["read: b'job'"]);
    rig.finish();
}

#[test]
fn a_lone_node_is_taken_over_under_another_name_and_keeps_its_locks() {
    let rig = Rig(Farm::with(1, Setup { mount_options: vec!["--rejoin"], ..Setup::default() }));
    let (job, old) = (rig.job(LOCKER), rig.node(0));
    rig.spawn_as(0, "renamed", "", |_| {}).wait_until_mounted();
    assert!(old.wait().success());
    job.expect(&["done"]);
    assert!(!rig.mount(1).log().contains("to be reloaded") && !rig.node(0).log().contains("to be reloaded"));
    rig.finish();
}

#[test]
fn the_fence_of_a_nodes_copy_in_a_snapshot_of_the_disk_does_not_cost_it_its_life() {
    let setup = || Setup { mount_options: vec!["--rejoin"], ..Setup::default() };
    let (rig, backup) = (Rig(Farm::with(1, setup())), Farm::unformatted(setup()));
    let mount = rig.node(0);
    let after_heartbeats = || {
        let before = mount.counter("/cluster/heartbeats");
        wait_until("some heartbeats", || mount.counter("/cluster/heartbeats") >= before + 4);
    };
    rig.shell("echo pixels >0/texture");
    after_heartbeats();
    backup.disk().terminate();
    rig.disk().pause();
    rig.shell(&format!(
        "cd ..; cp --sparse=always disk/stripe-* disk/reservations {}/disk",
        backup.dir().display()
    ));
    rig.disk().resume();
    backup.start_disk();
    backup.mount(1).leave();
    after_heartbeats();

    let (node, pages) =
        (node_of(&mount), Mapping::new(&fs::File::open(rig.path(0, "texture")).unwrap(), 1, false));
    wait_until("a page", || pages.get(0) == b'p' && pages.is_cached(0));
    kill_process(node, Signal::STOP).unwrap();
    wait_until("the watchdog's work", || !pages.is_cached(0));
    std::thread::sleep(std::time::Duration::from_millis(200));
    _ = kill_process(node, Signal::CONT);
    drop(pages);
    assert_eq!((rig.shell("cat 0/texture"), mounts(&mount)), ("pixels\n".into(), 1));
    rig.finish();
}

#[test]
fn a_node_that_is_killed_with_its_watchdog_gets_a_successor() {
    let rig = Rig::new(&[]);
    rig.put("scene", "old");
    let map = "pages = mmap.mmap(os.open('scene', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[0]; pause(); say(pages[:])";
    let (job, mount) = (rig.job(map), rig.node(0));
    let node = node_of(&mount);
    kill_process(node, Signal::STOP).unwrap();
    [watchdog_of(node), node].into_iter().for_each(|it| kill_process(it, Signal::KILL).unwrap());
    wait_until("the successor", || mounts(&mount) == 2);
    rig.put("scene", "new");
    job.expect(&["b'new'"]);
    rig.finish();
}

#[test]
fn a_running_program_that_was_touched_outlives_its_node() {
    let rig = Rig::new(&[]);
    rig.shell("cp /bin/cat 1/program");
    let job = rig.job("cat = subprocess.Popen(['cat'], executable='./program', stdin=-1); pause(); cat.stdin.close(); say(cat.wait())");
    rig.start_job(1, "os.utime('program')").expect(&[]);
    rig.renew(Fault::Kill);
    job.expect(&["0"]);
    rig.finish();
}

#[test]
fn changes_can_be_confirmed_within_no_time() {
    let rig = Rig::new(&["--confirm-within", "0s"]);
    rig.shell("for line in $(seq 200); do echo $line; done > 0/log");
    assert!(rig.get("log").ends_with("200\n"));
    rig.finish();
}
