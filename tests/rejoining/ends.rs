//! What another node does to a file while its reader's mount has no node.

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::rig::{Fault, Job, Rig, mounts};
use crate::common::{Signal, wait_until};

/// Jobs that look at the second page of `growing`, which it has yet to get, in the ways that go by the kernel's size.
fn lookers(rig: &Rig) -> [Job; 2] {
    rig.shell("head -c 4096 /dev/zero > 1/growing");
    let start = "import ctypes, termios; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
os.dup2(os.open('growing', os.O_RDONLY), 9); view = libc.mmap(None, ctypes.c_size_t(8192), 1, 1, 9, ctypes.c_long(0))
copy = os.open(f'copy{os.getpid()}', os.O_WRONLY | os.O_CREAT); os.fsync(copy); pause()
say(int.from_bytes(fcntl.ioctl(9, termios.FIONREAD, bytes(4)), sys.byteorder) in (4096, 4100)); say('at call')";
    ["say(ctypes.string_at(view + 4096, 4) == b'more')", "say(os.copy_file_range(9, copy, 99, 4096) == 4)"]
        .map(|look| rig.job(&format!("{start}; {look}; say(os.lseek(9, 0, os.SEEK_END))")))
}

fn let_look(job: &Job) {
    job.go("half");
    job.wait_for_log("at call");
    let status = || std::fs::read_to_string(format!("/proc/{}/status", job.pid())).unwrap_or_default();
    wait_until("its call", || !status().contains("(running)"));
}

#[test]
fn no_job_finds_a_false_end_after_a_fence() {
    for fault in [Fault::Kill, Fault::Pause] {
        let rig = Rig::new(&[]);
        let jobs = lookers(&rig);
        rig.replace_node(fault, || {
            rig.shell("printf more >> 1/growing");
            // A starved watchdog is not waited for.
            let path = format!("/proc/{}/fd/9", jobs[0].pid());
            let size = || statx(CWD, &path, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap().stx_size;
            wait_until("the old end to go", || size() > 4096);
            jobs.iter().for_each(let_look);
        });
        jobs.iter().for_each(|job| job.expect(&["True", "True", "4100"]));
        rig.finish();
    }
}

/// Runs `meanwhile` when node 0 has left for an upgrade, and its successor has not joined.
fn during_an_upgrade(rig: &Rig, meanwhile: impl FnOnce()) {
    let mount = rig.node(0);
    mount.set_later_failpoints("mount.heir.before_join hold");
    mount.signal(Signal::HUP);
    mount.wait_for_failpoint("mount.heir.before_join");
    meanwhile();
    mount.set_failpoints("");
    wait_until("the upgrade", || mounts(&mount) == 2);
}

#[test]
fn nor_during_an_upgrade() {
    [false, true].into_iter().for_each(append_during_an_upgrade);
}

fn append_during_an_upgrade(is_slow: bool) {
    let rig = Rig::new(&[]);
    let jobs = lookers(&rig);
    if is_slow {
        // The appender's node is then the only trustee.
        rig.node(2).leave();
    }
    let append = "fd = os.open('growing', os.O_WRONLY | os.O_APPEND); pause(); os.write(fd, b'more')";
    let appender = rig.start_job(1, append);
    appender.wait_for_log("at half");
    during_an_upgrade(&rig, || {
        appender.go("half");
        if is_slow {
            appender.expect(&[]);
            jobs.iter().for_each(let_look);
        } else {
            wait_until("the append", || std::fs::metadata(rig.path(2, "growing")).unwrap().len() == 4100);
        }
    });
    appender.expect(&[]);
    jobs.iter().for_each(|job| job.expect(&["True", "True", "4100"]));
    rig.finish();
}

#[test]
fn a_running_program_cannot_be_written_to_during_an_upgrade() {
    let rig = Rig::new(&[]);
    rig.shell("cp /bin/cat 1/program");
    let job = rig.job("cat = subprocess.Popen(['cat'], executable='./program', stdin=-1); pause(); cat.stdin.close(); say(cat.wait())");
    during_an_upgrade(&rig, || {
        let write = "attempt('open', lambda: os.open('program', os.O_WRONLY | os.O_TRUNC))";
        [1, 2].iter().for_each(|node| rig.start_job(*node, write).expect(&["open: ETXTBSY"]));
    });
    job.expect(&["0"]);
    rig.finish();
}

#[test]
fn nor_in_a_file_that_has_a_writer_on_that_machine() {
    allmend_env::known_bug("a-false-end-between-two-nodes", "copied: 0", || {
        let rig = Rig::new(&[]);
        rig.put("growing", "old");
        let job = rig.job(
            "fd = os.open('growing', os.O_RDWR); pause(); attempt('copied', lambda: os.copy_file_range(fd, fd, 4, 3, 99))",
        );
        rig.replace_node(Fault::Kill, || {
            rig.shell("printf more >> 1/growing");
            job.go("half");
            let function =
                || std::fs::read_to_string(format!("/proc/{}/wchan", job.pid())).unwrap_or_default();
            let is_held = || ["notify", "request_wait", "fuse"].iter().any(|it| function().contains(it));
            wait_until("the copy", || job.log().contains("copied") || is_held());
        });
        job.expect(&["copied: 4"]);
        rig.finish();
    });
}
