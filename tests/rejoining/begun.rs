//! A change that its node has begun and not answered is made once, whatever other nodes have done since.

use super::rig::{AFTER_OVERWRITE_IN_PLACE, Fault, Job, Rig};
use crate::common::{Farm, Setup, options_for_cut_writes, wait_until};

const BEFORE_COMMIT: &str = "journal.commit.before_write hold";
const AFTER_COMMIT: &str = "journal.commit.after_write hold";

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
    for step in [BEFORE_COMMIT, AFTER_COMMIT] {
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
fn open_files_have_their_new_paths_after_an_exchange_that_a_successor_has_finished() {
    let rig = Rig::new(&[]);
    rig.shell("touch 0/x 0/y");
    let open = "import ctypes; files = [os.open(it, os.O_RDONLY) for it in 'xy']
def exchange():
    assert ctypes.CDLL(None).renameat2(-100, b'x', -100, b'y', 2) == 0
    os.stat('x'), os.stat('y')
    return ' '.join(os.path.basename(os.readlink(f'/proc/self/fd/{it}')) for it in files)";
    interrupt(&rig, (open, "exchange()"), "fuse.rename.made hold", "").expect(&["call: y x"]);
    rig.finish();
}

#[test]
fn an_append_is_made_once_whether_or_not_it_had_landed() {
    for step in [BEFORE_COMMIT, AFTER_COMMIT] {
        let rig = Rig::new(&[]);
        rig.put("log", "old");
        let open = "fd = os.open('log', os.O_WRONLY | os.O_APPEND | os.O_SYNC)";
        interrupt(&rig, (open, "os.write(fd, b'new')"), step, "").expect(&["call: 3"]);
        assert_eq!(rig.get("log"), "oldnew", "{step}");
        rig.finish();
    }
}

#[test]
fn so_is_one_to_a_log_that_another_node_has_added_to_since() {
    for (step, log) in [(BEFORE_COMMIT, "old theirs ours"), (AFTER_COMMIT, "old ours theirs")] {
        let rig = Rig::new(&[]);
        rig.put("log", "old");
        let script =
            ("fd = os.open('log', os.O_WRONLY | os.O_APPEND); os.fsync(fd)", "os.write(fd, b' ours')");
        interrupt(&rig, script, step, "printf ' theirs' >> 1/log").expect(&["call: 5"]);
        assert_eq!(rig.get("log"), log, "{step}");
        rig.finish();
    }
}

#[test]
fn so_is_a_copy_whose_source_has_changed_since() {
    for (step, contents) in [(BEFORE_COMMIT, "new"), (AFTER_COMMIT, "old")] {
        let rig = Rig::new(&[]);
        rig.put("source", "old");
        let open =
            "put('copy', b''); source, fd = os.open('source', os.O_RDONLY), os.open('copy', os.O_WRONLY)";
        interrupt(&rig, (open, "os.copy_file_range(source, fd, 3)"), step, "printf new 1<> 1/source")
            .expect(&["call: 3"]);
        assert_eq!(rig.get("copy"), contents, "{step}");
        rig.finish();
    }
}

#[test]
fn so_is_an_append_that_comes_in_pieces() {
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

/// Its first piece writes it all. Without a record of that, as where `/proc` counts no writes, the last one needs a receipt.
#[test]
fn so_is_the_end_of_a_write_that_is_one_page_too_long_for_a_request() {
    let rig = Rig::new(&options_for_cut_writes());
    let data = "data = memoryview(mmap.mmap(-1, 2 << 20))[9:][:1 << 20]; data[:] = b'j' * len(data)";
    let rival = "head -c 1048576 /dev/zero | tr '\\0' r 1<> 1/cache";
    for record in ["", "\nfuse.write.record_ahead skip"] {
        for (flags, rival, byte) in [("os.O_APPEND", "", "j"), ("0", rival, "r")] {
            rig.shell(": > 1/cache");
            let open = format!("{data}; fd = os.open('cache', os.O_WRONLY | {flags})");
            let step = format!("fuse.write.before_reply hold 1{record}");
            interrupt(&rig, (&open, "os.write(fd, data)"), &step, rival).expect(&["call: 1048576"]);
            assert!(rig.get("cache") == byte.repeat(1 << 20), "with {flags}{record}");
        }
    }
    rig.finish();
}

#[test]
fn a_change_of_a_file_comes_before_another_nodes_if_it_had_landed_and_otherwise_after() {
    // What the file holds if nobody else writes, and if the call comes before and after one who does.
    let calls = [
        ("os.pwrite(fd, b'BAD', 0) and None", ["BAD", "n", "BAD"]),
        ("os.ftruncate(fd, 2)", ["ol", "n", "n\0"]),
        ("os.ftruncate(fd, 4)", ["old\0", "n", "n\0\0\0"]),
    ];
    let rivals = [
        (BEFORE_COMMIT, "", 0),
        (AFTER_COMMIT, "", 0),
        (AFTER_COMMIT, "printf n > 1/table", 1),
        (BEFORE_COMMIT, "printf n > 1/table", 2),
    ];
    for (call, contents) in calls {
        let rig = Rig::new(&[]);
        for (step, rival, outcome) in rivals {
            rig.shell("printf old > 1/table");
            interrupt(&rig, ("fd = os.open('table', os.O_WRONLY)", call), step, rival)
                .expect(&["call: None"]);
            assert_eq!(rig.get("table"), contents[outcome], "{call} at {step}");
        }
        rig.finish();
    }
}

#[test]
fn nor_is_an_allocation_made_again_after_a_truncate() {
    let rig = Rig::new(&[]);
    for (rival, contents) in [("", "old\0"), ("printf n > 1/table", "n")] {
        rig.shell("printf old > 1/table");
        let script = ("fd = os.open('table', os.O_WRONLY)", "os.posix_fallocate(fd, 0, 4)");
        interrupt(&rig, script, "fuse.allocate.before_reply hold", rival).expect(&["call: None"]);
        assert_eq!(rig.get("table"), contents);
    }
    rig.finish();
}

#[test]
fn an_overwrite_shows_only_with_its_commit() {
    let rig = Rig::new(&[]);
    rig.shell("seq 2000 > 1/table");
    let script = ("fd = os.open('table', os.O_WRONLY)", "os.pwrite(fd, b'job', 0)");
    let rival = "seq 2000 | cmp - 1/table && printf rival 1<> 1/table";
    interrupt(&rig, script, "fs.write_back.before_map hold", rival).expect(&["call: 3"]);
    assert!(rig.get("table").starts_with("jobal"));
    rig.finish();
}

#[test]
fn one_in_place_fails_only_if_it_had_shown_and_has_been_written_over() {
    let rig = Rig::new(&[]);
    for (rival, outcome, start) in
        [("printf end >> 1/table", "call: 3", "BAD"), ("printf new 1<> 1/table", "call: EIO", "new")]
    {
        rig.shell("seq 2000 > 1/table");
        let script = ("fd = os.open('table', os.O_WRONLY)", "os.pwrite(fd, b'BAD', 0)");
        interrupt(&rig, script, AFTER_OVERWRITE_IN_PLACE, rival).expect(&[outcome]);
        assert!(rig.get("table").starts_with(start));
    }
    let line = rig.node(0).wait_for_log("may or may not have made");
    assert!(["(user 0, \"python3\")", "table\")"].iter().all(|it| line.contains(it)), "{line}");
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

/// The line is in the buffer, or in a commit that has not been answered.
#[test]
fn jobs_that_use_a_neighbours_log_go_on_though_a_line_was_under_way() {
    let looks = [
        ("os.pread(fd, 3, 0)", "b'old'"),
        ("os.pread(direct, 3, 0)", "b'old'"),
        ("os.fstat(fd).st_size in (3, 7)", "True"),
        ("os.stat('log').st_size in (3, 7)", "True"),
        ("get('log') in ('old', 'old new')", "True"),
        ("os.close(os.open('log', os.O_WRONLY | os.O_APPEND))", "None"),
    ];
    for step in ["fs.write_back.before_map", "journal.commit.after_write"] {
        let rig = Rig::new(&[]);
        rig.shell("head -c 9000 /dev/zero > 1/log; printf old > 1/log; fallocate -n -l 9000 1/log");
        let follow = |(look, _)| {
            rig.job(&format!(
                "fd, direct = os.open('log', os.O_RDONLY), os.open('log', os.O_RDONLY | os.O_DIRECT); pause()
say('at call'); say({look}); pause('end')"
            ))
        };
        let followers = looks.map(follow);
        let writer =
            rig.job("fd = os.open('log', os.O_WRONLY | os.O_APPEND); pause(); os.write(fd, b' new')");
        rig.set_failpoints(&format!("{step} hold"));
        writer.go("half");
        rig.node(0).wait_for_failpoint(step);
        for job in &followers {
            job.go("half");
            job.wait_for_log("at call");
            let function = || std::fs::read_to_string(format!("/proc/{}/wchan", job.pid())).unwrap();
            let waits =
                || ["request_wait", "fuse_", "folio", "page"].iter().any(|it| function().contains(it));
            wait_until("its look to end or wait", || job.log().contains("at end") || waits());
        }
        rig.replace_node(Fault::Kill, || {});
        writer.expect(&[]);
        for (job, (_, seen)) in followers.iter().zip(looks) {
            job.go("end");
            job.expect(&[seen]);
            assert!(job.wait().success(), "{}", rig.node(0).log());
        }
        assert_eq!(rig.get("log"), "old new");
        rig.finish();
    }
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
fn an_unnamed_file_that_has_had_a_name_gets_no_other_after_a_takeover() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "fd, here = os.open('.', os.O_TMPFILE | os.O_RDWR), os.open('.', os.O_RDONLY)
link = lambda name: os.link(f'/proc/self/fd/{fd}', name, dst_dir_fd=here, follow_symlinks=True)
link('first'); pause(); attempt('link', lambda: link('second'))",
    );
    rig.shell("rm 1/first");
    rig.replace_node(Fault::Kill, || {});
    job.go("half");
    job.expect(&["link: ENOENT"]);
    rig.finish();
}

#[test]
fn an_attribute_or_an_unnamed_file_is_made_once_whether_or_not_it_had_landed() {
    for step in [BEFORE_COMMIT, AFTER_COMMIT] {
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
