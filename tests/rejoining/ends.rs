//! What another node does to a file while its reader's mount has no node.

use std::time::{Duration, Instant};

use allmend_env::known_bug;
use rustix::process::kill_process;

use super::rig::{Fault, Job, Rig, mounts, node_of};
use crate::common::{Signal, wait_until};

/// The faults that keep a successor away for as long as a test likes.
const AWAY: [Fault; 2] = [Fault::Kill, Fault::Cut];

/// Where a read waits for the gate.
const GATE: &[&str] = &["notify"];

/// A job that has the file of this `name` open in this `mode`, and then copies what lies past its third byte, twice. First it says
/// the size that the kernel has.
fn copier(rig: &Rig, name: &str, mode: &str) -> Job {
    rig.put(name, "old");
    rig.job(&format!(
        "import ctypes; status = (ctypes.c_uint64 * 32)(); fd = os.open('{name}', os.{mode})
copy = os.open(f'copy{{os.getpid()}}', os.O_WRONLY | os.O_CREAT); os.fsync(copy); pause()
ctypes.CDLL(None).statx(fd, b'', 0x5000, 0x200, status); say(status[5]); say('at call')
attempt('copied', lambda: os.copy_file_range(fd, copy, 99, 3)); os.fstat(fd)
attempt('copied', lambda: os.copy_file_range(fd, copy, 99, 3))"
    ))
}

const FAILS_ONCE: &[&str] = &["3", "copied: EPERM", "copied: 4"];

#[test]
fn a_copy_that_waits_for_a_late_successor_fails_only_if_its_file_has_grown() {
    for fault in AWAY {
        let rig = Rig::new(&[]);
        let grown = [copier(&rig, "read", "O_RDONLY"), copier(&rig, "written", "O_RDWR")];
        let same = copier(&rig, "same", "O_RDONLY");
        rig.replace_node(fault, || {
            rig.shell("printf more >> 1/read; printf more >> 1/written; printf new 1<> 1/same");
            grown.iter().chain([&same]).for_each(|job| job.go_until_asleep_in(GATE));
        });
        grown.iter().for_each(|job| job.expect(FAILS_ONCE));
        same.expect(&["3", "copied: 0", "copied: 0"]);
        rig.finish();
    }
}

/// One log is open for reading only, and was old then. The other has a writer on the same machine.
#[test]
fn the_writers_of_a_followed_log_wait_for_a_prompt_successor_and_its_readers_go_on() {
    let rig = Rig::new(&[]);
    rig.shell("cd 1; printf a | tee old shared unread; touch -d 2020-01-01 old");
    [1, 2].iter().for_each(|node| rig.node(*node).set_failpoints("cluster.retention.before_end hold"));
    let follow = |name, mode| {
        rig.job(&format!(
            "fd = os.open('{name}', os.{mode}); os.read(fd, 9); pause()
for round in range({}): pause(f'r{{round}}'); say('at call'); say(os.pread(fd, 1, 2 + round))",
            AWAY.len()
        ))
    };
    let followers = [follow("old", "O_RDONLY | os.O_DIRECT"), follow("shared", "O_RDWR | os.O_APPEND")];
    let _writer = rig.job("fd = os.open('unread', os.O_WRONLY | os.O_APPEND); pause()");
    rig.shell("printf b | tee -a 1/old 1/shared");
    let waits = || rig.node(1).log().matches("which was reading it").count();
    let heard = || rig.node(0).log().matches("failpoint fs.growth.heard").count();
    for (round, fault) in AWAY.into_iter().enumerate() {
        wait_until("the pins", || rig.node(0).counter("/fuse/tails") == 2);
        let (before, heard_before) = (waits(), heard());
        // A later append would wait before it is made.
        rig.set_failpoints("fs.growth.heard hold");
        let append = |name| format!("os.write(os.open('{name}', os.O_WRONLY | os.O_APPEND), b'{round}')");
        let appenders = ["old", "shared"].map(|name| rig.start_job(1, &append(name)));
        wait_until("the appends", || heard() >= heard_before + 2);
        rig.replace_node(fault, || {
            wait_until("the appenders to wait", || waits() >= before + 2);
            rig.shell("printf more >> 1/unread");
            for job in &followers {
                job.go(&format!("r{round}"));
                job.go("half");
                wait_until("its call", || job.log().matches("at call").count() > round);
                job.go_until_asleep_in(GATE);
            }
        });
        appenders.iter().for_each(|job| job.expect(&[]));
    }
    followers.iter().for_each(|job| job.expect(&["b'0'", "b'1'"]));
    [1, 2].iter().for_each(|node| rig.node(*node).clear_failpoints());
}

/// The first successor has given the kernel the size, so the second sees no difference.
#[test]
fn it_fails_though_the_successor_that_found_the_growth_has_died() {
    let rig = Rig::new(&[]);
    let (job, mount) = (copier(&rig, "growing", "O_RDWR"), rig.node(0));
    rig.end_node(Fault::Kill, || {
        rig.shell("printf more >> 1/growing");
        job.go_until_asleep_in(GATE);
        mount.set_later_failpoints("fuse.takeover.renewed hold");
    });
    mount.wait_for_failpoint("fuse.takeover.renewed");
    mount.set_later_failpoints("");
    kill_process(node_of(&mount), Signal::KILL).unwrap();
    job.expect(FAILS_ONCE);
    rig.finish();
}

#[test]
fn a_load_past_the_old_end_does_not_fail_between_two_nodes() {
    known_bug("a-false-end-between-two-nodes", "the load has failed", || {
        let rig = Rig::new(&[]);
        rig.shell("head -c 4096 /dev/zero > 1/growing");
        let job = rig.job(
            "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
view = libc.mmap(None, ctypes.c_size_t(8192), 1, 1, os.open('growing', os.O_RDONLY), ctypes.c_long(0)); pause()
say('at call'); say(ctypes.string_at(view + 4096, 4))",
        );
        rig.replace_node(Fault::Kill, || {
            rig.shell("printf more >> 1/growing");
            // Its exit has to wait too, for the close.
            job.go_until_asleep_in(&["request_wait_answer", "fuse_"]);
        });
        job.wait();
        rig.finish();
        assert!(job.log().contains("b'more'"), "the load has failed");
    });
}

/// Runs `meanwhile` when node 0 has left for an upgrade, and its successor has not joined.
pub fn during_an_upgrade(rig: &Rig, meanwhile: impl FnOnce()) {
    let mount = rig.node(0);
    mount.set_later_failpoints("mount.heir.before_join hold");
    mount.signal(Signal::HUP);
    mount.wait_for_failpoint("mount.heir.before_join");
    meanwhile();
    mount.set_failpoints("");
    wait_until("the upgrade", || mounts(&mount) == 2);
}

/// Its trustees keep an extender waiting for 5 s.
#[test]
fn in_an_upgrade_it_fails_only_if_the_extender_has_given_up_on_the_successor() {
    [false, true].into_iter().for_each(append_during_an_upgrade);
}

fn append_during_an_upgrade(is_slow: bool) {
    let rig = Rig::new(&[]);
    let job = copier(&rig, "growing", "O_RDONLY");
    if is_slow {
        // The appender's node is then the only trustee.
        rig.node(2).leave();
    }
    let append = "fd = os.open('growing', os.O_WRONLY | os.O_APPEND); pause(); os.write(fd, b'more')";
    let (appender, began) = (rig.start_job(1, append), Instant::now());
    appender.wait_for_log("at half");
    during_an_upgrade(&rig, || {
        appender.go("half");
        if is_slow {
            appender.expect(&[]);
        } else {
            wait_until("the append", || std::fs::metadata(rig.path(2, "growing")).unwrap().len() == 7);
        }
        job.go_until_asleep_in(GATE);
    });
    let was_prompt = began.elapsed() < Duration::from_millis(4500);
    appender.expect(&[]);
    job.wait();
    match is_slow || !was_prompt && job.log().contains("EPERM") {
        true => job.expect(FAILS_ONCE),
        // The append had not returned.
        false => job.expect(&["3", "copied: 0", "copied: 4"]),
    }
    rig.finish();
}

/// Mounts node 3, and returns a node that will be no trustee. The two highest are, and would put off their leave.
fn add_node_to_spare(rig: &Rig) -> usize {
    rig.mount(3);
    let id = |node: &usize| {
        rig.node(*node).wait_for_log("joined as node").split("joined as node").nth(1).map(String::from)
    };
    [1, 2].into_iter().min_by_key(id).unwrap()
}

#[test]
fn nor_does_it_fail_because_a_bystander_leaves_meanwhile() {
    let rig = Rig::new(&[]);
    let bystander = add_node_to_spare(&rig);
    let job = copier(&rig, "growing", "O_RDONLY");
    let append = "fd = os.open('growing', os.O_WRONLY | os.O_APPEND); pause(); os.write(fd, b'more')";
    let appender = rig.start_job(3, append);
    appender.wait_for_log("at half");
    let began = Instant::now();
    during_an_upgrade(&rig, || {
        rig.node(bystander).leave();
        appender.go("half");
        wait_until("the append", || {
            std::fs::metadata(rig.path(3 - bystander, "growing")).unwrap().len() == 7
        });
        job.go_until_asleep_in(GATE);
    });
    // A successor that is later than this may have been given up on.
    let was_prompt = began.elapsed() < Duration::from_millis(4500);
    appender.expect(&[]);
    job.wait();
    assert!(!(was_prompt && job.log().contains("EPERM")), "{}", job.log());
    rig.finish();
}

/// Its call has ended, and another node has been shown its size.
#[test]
fn a_copy_finds_no_old_end_in_an_upgrade_though_the_extender_is_killed() {
    copy_after_a_killed_extender(false);
}

#[test]
fn nor_if_the_extenders_node_then_leaves() {
    copy_after_a_killed_extender(true);
}

fn copy_after_a_killed_extender(does_its_node_leave: bool) {
    let rig = Rig::new(&[]);
    let node = if does_its_node_leave { add_node_to_spare(&rig) } else { 1 };
    let job = copier(&rig, "growing", "O_RDONLY");
    let append = "fd = os.open('growing', os.O_WRONLY | os.O_APPEND); pause(); os.write(fd, b'more')";
    let appender = rig.start_job(node, append);
    appender.wait_for_log("at half");
    during_an_upgrade(&rig, || {
        appender.go("half");
        wait_until("the append", || std::fs::metadata(rig.path(3 - node, "growing")).unwrap().len() == 7);
        appender.signal(Signal::KILL);
        appender.wait();
        does_its_node_leave.then(|| rig.node(node).leave());
        job.go_until_asleep_in(GATE);
    });
    job.wait();
    rig.finish();
    assert!(!job.log().contains("copied: 0"), "it has found the old end");
}

#[test]
fn getcwd_has_the_new_path_when_a_rename_returns_during_an_upgrade() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir -p 1/old/shot 1/new");
    let job = rig.job("os.chdir('old/shot'); pause()");
    let (cwd, [from, to]) =
        (format!("/proc/{}/cwd", job.pid()), ["old/shot", "new/shot"].map(|it| rig.path(1, it)));
    let mut mover = None;
    during_an_upgrade(&rig, || {
        let rename = move || std::fs::rename(from, to).and_then(|()| std::fs::read_link(cwd));
        let (mover, began) = (mover.insert(std::thread::spawn(rename)), Instant::now());
        wait_until("its end", || mover.is_finished() || began.elapsed() > Duration::from_secs(1));
    });
    assert_eq!(mover.unwrap().join().unwrap().unwrap(), rig.path(0, "new/shot"));
    job.expect(&[]);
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
