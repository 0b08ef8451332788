//! A change that its node has begun and not answered is made once, or fails if the volume cannot tell.

use super::rig::{Fault, Job, Rig};
use crate::common::{Farm, Setup, wait_until};

/// Each call, and what `look` then finds in the directories `d` and `e`.
const CALLS: [(&str, &str); 8] = [
    ("os.mkdir('d/sub')", "d/sub"),
    ("os.rmdir('d/sub')", ""),
    ("os.close(os.open('d/a', os.O_CREAT | os.O_EXCL))", "d/a"),
    ("os.rename('d/a', 'd/b')", "d/b"),
    ("os.link('d/b', 'd/c')", "d/b d/c"),
    ("os.unlink('d/b')", "d/c"),
    ("os.rename('d/c', 'e/c')", "e/c"),
    ("os.rename('e/c', 'd/c')", "d/c"),
];

fn look(rig: &Rig, node: usize) -> String {
    rig.shell(&format!("cd {node}; find d e -mindepth 1 | sort | xargs")).trim().into()
}

/// Kills node 0 when `call` has come to `step`.
fn interrupt(rig: &Rig, (before, call): (&str, &str), step: &str, meanwhile: &str) -> Job {
    let job = rig.job(&format!("{before}\npause(); attempt('call', lambda: {call})"));
    let hits =
        || rig.node(0).log().matches(&format!("failpoint {}\n", step.split(' ').next().unwrap())).count();
    let earlier = hits();
    rig.set_failpoints(step);
    job.go("half");
    wait_until(step, || hits() > earlier);
    rig.replace_node(Fault::Kill, || _ = rig.shell(meanwhile));
    job
}

#[test]
fn a_change_of_names_is_made_once_whether_or_not_its_commit_had_landed() {
    for step in ["journal.commit.before_write hold", "journal.commit.after_write hold"] {
        let rig = Rig::new(&[]);
        rig.shell("mkdir 0/d 0/e");
        for (call, names) in CALLS {
            interrupt(&rig, ("", call), step, "").expect(&["call: None"]);
            assert_eq!([look(&rig, 0), look(&rig, 1)], [names; 2], "{call} at {step}");
        }
        rig.finish();
    }
}

#[test]
fn an_append_is_made_once_whether_or_not_it_had_landed() {
    for step in ["journal.commit.before_write hold", "journal.commit.after_write hold"] {
        let rig = Rig::new(&[]);
        rig.put("log", "old");
        let open = "fd = os.open('log', os.O_WRONLY | os.O_APPEND | os.O_SYNC)";
        interrupt(&rig, (open, "os.write(fd, b'new')"), step, "").expect(&["call: 3"]);
        assert_eq!(rig.get("log"), "oldnew", "{step}");
        rig.finish();
    }
}

#[test]
fn so_is_one_that_comes_in_pieces() {
    let rig = Rig::new(&[]);
    rig.put("log", "old");
    let follower = std::fs::File::open(rig.path(1, "log")).unwrap();
    let open = "fd = os.open('log', os.O_WRONLY | os.O_APPEND); data = b'0123456' * 500000";
    interrupt(&rig, (open, "os.write(fd, data)"), "fuse.write.before_reply hold 1", "")
        .expect(&["call: 3500000"]);
    assert!(rig.get("log") == format!("old{}", "0123456".repeat(500_000)));
    drop(follower);
    rig.finish();
}

#[test]
fn a_change_of_a_file_is_repeated_unless_another_node_has_written_to_it_since() {
    let rig = Rig::new(&[]);
    let calls = [
        ("os.pwrite(fd, b'BAD', 0) and None", "fuse.write.before_reply hold", "BAD"),
        ("os.ftruncate(fd, 1)", "fuse.confirm.begin hold", "o"),
        ("os.posix_fallocate(fd, 0, 4)", "fuse.allocate.before_reply hold", "old\0"),
    ];
    for (call, step, contents) in calls {
        let script = ("fd = os.open('table', os.O_WRONLY)", call);
        rig.shell("printf old > 1/table");
        interrupt(&rig, script, step, "").expect(&["call: None"]);
        assert_eq!(rig.get("table"), contents);
        rig.shell("printf old > 1/table");
        interrupt(&rig, script, step, "printf newer > 1/table").expect(&["call: EIO"]);
        assert_eq!(rig.get("table"), "newer");
    }
    rig.finish();
}

#[test]
fn a_confirmed_change_is_not_lost_with_a_neighbours_that_came_after_it() {
    let rig = Rig::new(&["--confirm-within", "1h"]);
    rig.shell("mkdir 0/d 0/e");
    let neighbour = rig.job("os.chdir('e'); pause(); os.mkdir('sub')");
    let job = rig.job("pause(); os.mkdir('d/sub'); pause('made'); attempt('job', lambda: put('done'))");
    rig.set_failpoints("fuse.confirm.end hold");
    job.go("half");
    rig.node(0).wait_for_failpoint("fuse.confirm.end");
    rig.set_failpoints("fuse.confirm.end hold\njournal.commit.before_write hold");
    neighbour.go("half");
    rig.node(0).wait_for_failpoint("journal.commit.before_write");
    rig.set_failpoints("journal.commit.before_write hold");
    job.wait_for_log("at made");
    rig.replace_node(Fault::Kill, || {});
    job.go("made");
    job.expect(&["job: done"]);
    neighbour.expect(&[]);
    rig.finish();
}

#[test]
fn an_allocation_of_many_steps_is_finished() {
    let setup = Setup { mount_options: vec!["--rejoin"], size: "200T", ..Setup::default() };
    let rig = Rig(Farm::with(3, setup));
    let script = ("put('big'); fd = os.open('big', os.O_WRONLY)", "os.posix_fallocate(fd, 0, 10 << 30)");
    interrupt(&rig, script, "fuse.allocate.after_change hold", "").expect(&["call: None"]);
    assert_eq!(rig.path(1, "big").metadata().unwrap().len(), 10 << 30);
    rig.shell("rm 1/big");
    rig.finish();
}

#[test]
fn an_allocation_that_has_filled_the_volume_says_so() {
    let setup = Setup { mount_options: vec!["--rejoin"], size: "8G", ..Setup::default() };
    let rig = Rig(Farm::with(3, setup));
    let open = "put('ballast'); put('big'); os.posix_fallocate(os.open('ballast', os.O_WRONLY), 0, 2 << 30)
fd = os.open('big', os.O_WRONLY); volume = os.statvfs('.')";
    let call = "os.posix_fallocate(fd, 0, volume.f_blocks * volume.f_frsize - (1 << 30))";
    interrupt(&rig, (open, call), "fuse.allocate.after_change hold", "").expect(&["call: ENOSPC"]);
    rig.finish();
}

#[test]
fn an_attribute_or_an_unnamed_file_is_made_once_whether_or_not_it_had_landed() {
    for step in ["journal.commit.before_write hold", "journal.commit.after_write hold"] {
        let rig = Rig::new(&[]);
        rig.shell("touch 0/f");
        for (call, outcome) in [
            ("os.setxattr('f', 'user.a', b'x', os.XATTR_CREATE) or os.listxattr('f')", "call: ['user.a']"),
            ("os.removexattr('f', 'user.a') or os.listxattr('f')", "call: []"),
            ("os.write(os.open('.', os.O_TMPFILE | os.O_RDWR), b'new')", "call: 3"),
        ] {
            interrupt(&rig, ("", call), step, "").expect(&[outcome]);
        }
        rig.finish();
    }
}
