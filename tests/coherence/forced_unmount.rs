//! After `umount -f` the newest kernels take no notification. No program may go on loading from a mapping even so.

use rustix::mount::{UnmountFlags, unmount};

use crate::common::{Farm, wait_until};
use crate::rejoining::rig::{Job, Rig};

fn rig_with_a_file() -> Rig {
    let rig = Rig(Farm::new(1));
    rig.shell("echo old >0/file");
    rig
}

fn force_unmount(rig: &Rig) {
    _ = unmount(rig.node(0).root(), UnmountFlags::FORCE);
    rig.node(0).wait();
}

fn mapper_id(job: &Job) -> String {
    job.log().lines().find_map(|line| Some(line.strip_prefix("process ")?.to_owned())).unwrap()
}

/// Lets `job` go on, and waits until the process that has said its id has ended.
fn expect_no_load(job: &Job) {
    job.go("half");
    let id = mapper_id(job);
    let runs =
        || std::fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|it| !it.contains("zombie"));
    wait_until("the mapper to end", || !runs());
    assert!(!job.log().contains("loaded"), "the page is still there");
}

/// Has a job map a file, do something `then`, and load from it after `umount -f`.
fn load_after(then: &str) {
    let rig = rig_with_a_file();
    let job = mapper(&rig, then);
    force_unmount(&rig);
    expect_no_load(&job);
}

fn mapper(rig: &Rig, then: &str) -> Job {
    rig.job(&format!(
        "import ctypes, threading; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
def map():
    global fd, page; fd = os.open('file', os.O_RDONLY); page = libc.mmap(None, ctypes.c_size_t(3), 1, 2, fd, ctypes.c_long(0))
def leave_parent():
    parent = os.getpid()
    if os.fork(): os._exit(0)
    while os.getppid() == parent: time.sleep(0.005)
if os.fork(): time.sleep(9999)
os.setpgid(0, 0); {then}
assert ctypes.string_at(page, 3) == b'old'; say(f'process {{os.getpid()}}'); pause(); ctypes.string_at(page, 3); say('loaded')"
    ))
}

#[test]
fn no_job_loads_from_a_file_that_it_has_open() {
    load_after("map()");
}

#[test]
fn nor_from_one_that_it_has_closed() {
    load_after("map(); os.close(fd)");
}

#[test]
fn nor_from_one_that_a_thread_has_mapped_which_has_ended() {
    load_after(
        "thread = threading.Thread(target=lambda: (map(), os.close(fd))); thread.start(); thread.join()",
    );
}

#[test]
fn nor_does_a_child_that_has_outlived_the_mapper() {
    load_after("map(); os.close(fd); leave_parent()");
}

#[test]
fn nor_does_a_daemon_that_has_closed_the_descriptor_itself() {
    load_after("map(); leave_parent(); os.setsid(); leave_parent(); os.close(fd)");
}

/// The watchdog is stopped until the connection has ended, as if that had come at once.
#[test]
fn nor_does_a_job_whose_node_was_paused_or_killed_just_before() {
    for signal in ["STOP", "KILL"] {
        let rig = rig_with_a_file();
        let (job, node) = (mapper(&rig, "map(); os.close(fd)"), rig.node(0).pid());
        let watchdog = std::fs::read_to_string(format!("/proc/{node}/task/{node}/children")).unwrap();
        rig.shell(&format!("kill -STOP {watchdog}; kill -{signal} {node}"));
        _ = unmount(rig.node(0).root(), UnmountFlags::FORCE);
        rig.shell(&format!("kill -CONT {watchdog}"));
        let status =
            |name| std::fs::read_to_string(format!("/proc/{}/{name}", mapper_id(&job))).unwrap_or_default();
        let page = || {
            status("smaps")
                .split("/file\n")
                .nth(1)?
                .lines()
                .find(|it| it.starts_with("Rss:"))
                .map(|it| it.contains(" 4 kB"))
        };
        wait_until("the page or its mapper to go", || page() != Some(true));
        expect_no_load(&job);
    }
}

#[test]
fn nor_does_one_that_has_never_had_the_descriptor() {
    load_after("map(); os.close(fd); leave_parent(); os.setsid()");
}

#[test]
fn whoever_cannot_have_mapped_a_file_goes_on() {
    let rig = rig_with_a_file();
    rig.shell("cp /bin/sleep 0/program; echo other >0/other");
    let reader =
        rig.job("get('file'); fd = os.open('other', os.O_RDONLY); os.read(fd, 9); pause(); say('fine')");
    // Starts are known to within 10 ms.
    let script = rig.job(
        "time.sleep(0.05); step = subprocess.Popen(['./program', '999']); pause(); step.kill(); say('fine')",
    );
    // The release comes after the close has returned.
    wait_until("the release", || rig.node(0).counter("/fuse/open") == 2);
    force_unmount(&rig);
    [reader, script].iter().for_each(|job| job.expect(&["fine"]));
}
