//! No job goes on that may have lost something, and no other job is killed with it.

use super::rig::{FAULTS, Fault, Job, NO_COMMITS, Rig};
use crate::common::wait_until;

/// Opens `lost`, and writes to it once the test has seen to it that this is lost.
const LOSE: &str = "def lose():
    fd = os.open(ROOT + 'lost', os.O_WRONLY); pause('open'); os.write(fd, b'BAD'); return fd
";

/// Starts a job in which one process calls `lose`, and returns when it has and is at its next pause.
pub fn loser(rig: &Rig, script: &str) -> Job {
    rig.put("lost", "old");
    let job = rig.start_job(0, &format!("{LOSE}{script}"));
    job.wait_for_log("at open");
    rig.set_failpoints(NO_COMMITS);
    job.go("open");
    job.wait_for_log("at half");
    job
}

#[test]
fn a_job_that_has_lost_a_write_fails_and_the_write_never_lands() {
    for fault in FAULTS {
        let rig = Rig::buffering();
        let neighbour = rig.job("pause(); attempt('put', lambda: put('other'))");
        let job = loser(
            &rig,
            "fd = lose(); pause(); attempt('put', lambda: put('done')); attempt('close', lambda: os.close(fd))",
        );
        rig.replace_node(fault, || rig.put("lost", "new"));
        job.expect_killed(&[]);
        neighbour.expect(&["put: done"]);
        assert_eq!(rig.shell("cat 0/lost 1/lost; ls 1"), "newnewlost\nother\n");
        rig.finish();
    }
}

#[test]
fn so_does_one_that_has_only_read_that_write() {
    let rig = Rig::buffering();
    rig.put("other", "fine");
    let prepare =
        "fd = os.open('lost', os.O_RDONLY); pages = mmap.mmap(fd, 0, prot=mmap.PROT_READ); pause();";
    let finish = "pause('seen'); attempt('put', lambda: put('done'))";
    rig.put("lost", "old");
    let looks = ["os.pread(fd, 9, 0)", "pages[:]"];
    let witnesses = looks.map(|look| rig.job(&format!("{prepare} say({look}); {finish}")));
    let bystander =
        rig.job(&format!("fd = os.open('other', os.O_RDONLY); pause(); say(os.pread(fd, 9, 0)); {finish}"));
    let _writer = loser(&rig, "lose(); pause()");
    for job in witnesses.iter().chain([&bystander]) {
        job.go("half");
        job.wait_for_log("at seen");
    }
    rig.replace_node(Fault::Kill, || {});
    witnesses.iter().chain([&bystander]).for_each(|job| job.go("seen"));
    witnesses.iter().for_each(|job| job.expect_killed(&["b'BAD'"]));
    bystander.expect(&["b'fine'", "put: done"]);
    rig.finish();
}

#[test]
fn so_does_one_that_held_a_lock_but_not_one_that_had_let_go() {
    let rig = Rig::new(&[]);
    let locks = [
        "fcntl.flock(fd, fcntl.LOCK_EX)",
        "fcntl.lockf(fd, fcntl.LOCK_SH, 1, 7)",
        "fcntl.lockf(fd, fcntl.LOCK_EX, 1); fcntl.lockf(fd, fcntl.LOCK_UN, 1)",
    ];
    let script = |(index, lock)| {
        rig.put(&format!("lock{index}"), "x");
        rig.job(&format!(
            "fd = os.open('lock{index}', os.O_RDWR); {lock}; pause(); attempt('put', lambda: put('guarded'))"
        ))
    };
    let jobs = Vec::from_iter(locks.iter().enumerate().map(script));
    rig.replace_node(Fault::Pause, || {
        rig.shell("flock 1/lock0 true");
        rig.start_job(1, "fcntl.lockf(os.open('lock1', os.O_WRONLY), fcntl.LOCK_EX); fcntl.lockf(os.open('lock2', os.O_WRONLY), fcntl.LOCK_EX)").expect(&[]);
    });
    jobs[..2].iter().for_each(|job| job.expect_killed(&[]));
    jobs[2].expect(&["put: done"]);
    let log = rig.node(0).log();
    assert!(log.lines().any(|it| it.contains(r#"(user 0, "python3") has lost an advisory lock"#) && it.contains("lock0")), "{log}");
    rig.finish();
}

#[test]
fn a_job_takes_in_its_group_and_all_descendants_whatever_their_session_or_user() {
    let rig = Rig::buffering();
    let job = loser(
        &rig,
        "def script():
    os.setsid()
    child(lambda: park('step'))
    child(lambda: (os.setsid(), os.setuid(7001), child(lambda: (os.setsid(), park('grandchild'))), park('child')))
    ending(child(lambda: child(lambda: (os.setpgid(0, 0), park('orphan')))))
    ending(child(lambda: (lose(), park()))); say('the script goes on')
say(ending(child(script)))",
    );
    ["step", "child", "grandchild", "orphan"]
        .iter()
        .for_each(|name| _ = job.wait_for_log(&format!("at {name}")));
    rig.replace_node(Fault::Kill, || {});
    job.expect_parked_killed(5);
    job.expect(&["-9"]);
    rig.finish();
}

/// `su` and `sudo` stop themselves when their child stops, and nobody would wake them.
#[test]
fn a_losers_starter_sees_it_die_and_never_stop() {
    let rig = Rig::new(&[]);
    rig.put("lock", "x");
    let starter = rig.job(
        "step = child(lambda: (os.setsid(), fcntl.flock(os.open('lock', os.O_RDONLY), fcntl.LOCK_EX), park()))
status = os.waitpid(step, os.WUNTRACED)[1]; say('stopped' if os.WIFSTOPPED(status) else os.WTERMSIG(status))",
    );
    rig.lose_locks_of("lock");
    starter.expect(&["9"]);
    rig.finish();
}

pub const CHILD_WITH_ID: &str = "import ctypes, struct
def child_with_id(id, work):
    ids = ctypes.c_int(id); arguments = struct.pack('11Q', 0, 0, 0, 0, 17, 0, 0, 0, ctypes.addressof(ids), 1, 0)
    CLONE3 = 435; pid = ctypes.PyDLL(None).syscall(CLONE3, arguments, ctypes.c_long(len(arguments)))
    if pid == 0: work(); os._exit(0)
    assert pid == id
";

#[test]
fn a_stranger_is_not_killed_that_has_been_given_a_losers_id() {
    let rig = Rig::buffering();
    let _writer = loser(&rig, "lose(); pause()");
    let agent = rig.job(&format!(
        "{CHILD_WITH_ID}first = child(lambda: (os.setsid(), os.stat('lost'), pause()))
say(ending(first)); time.sleep(0.05)  # Linux counts a start in hundredths of a second.
child_with_id(first, lambda: (os.setsid(), pause('stranger'))); say(ending(first))"
    ));
    rig.replace_node(Fault::Kill, || {
        agent.go("half");
        agent.wait_for_log("at stranger");
    });
    assert!(rig.node(0).log().contains("so every call of that group fails"));
    agent.go("stranger");
    agent.expect(&["0", "0"]);
    rig.finish();
}

/// Its later step would do what `before_step` says, and then write over the next holder's frame.
fn lose_a_scripts_lock(rig: &Rig, before_step: &str) {
    let starter = rig.job(&format!(
        "script = 'echo; read go; bash -ec \"$0\"; true'
job = subprocess.Popen(['flock', 'lock', 'bash', '-ec', script, '{before_step}; echo stale > frame'], stdin=-1, stdout=-1, start_new_session=True)
job.stdout.readline(); pause(); job.communicate(b'\\n'); say(job.returncode)"
    ));
    rig.replace_node(Fault::Kill, || {
        _ = rig.shell("flock 1/lock sh -c 'printf newer > 1/frame; sync 1/frame'")
    });
    starter.expect(&["-9"]);
    assert_eq!(rig.get("frame"), "newer");
}

#[test]
fn no_step_outlives_its_scripts_lock() {
    let rig = Rig::new(&[]);
    lose_a_scripts_lock(&rig, "true");
    rig.finish();
}

#[test]
fn no_step_outlives_its_scripts_lock_in_another_control_group() {
    if std::env::var_os("ALLMEND_TEST_GUEST").is_none() {
        return allmend_env::skipped("it makes a control group, so it runs only in a guest");
    }
    let rig = Rig::new(&[]);
    rig.shell("mkdir ../groups; mount -t cgroup2 none ../groups; mkdir ../groups/allmend-step");
    lose_a_scripts_lock(&rig, &format!("echo $$ > {}/groups/allmend-step/cgroup.procs", rig.dir().display()));
    rig.shell("rmdir ../groups/allmend-step; umount ../groups");
    rig.finish();
}

#[test]
fn a_mount_outlives_the_job_that_has_started_it() {
    let rig = Rig::new(&[]);
    rig.put("lock", "x");
    rig.node(0).leave();
    let script = rig.spawn(0, |command| {
        let mut shell = std::process::Command::new("sh");
        let text =
            r#""$@" & until [ -e $0 ]; do sleep 0.05; done; flock $0 sh -c "echo locked $!; sleep 999"; echo status $?; wait"#;
        shell.args(["-c", text]).arg(rig.path(0, "lock")).arg(command.get_program()).args(command.get_args());
        shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        std::os::unix::process::CommandExt::process_group(&mut shell, 0);
        *command = shell;
    });
    script.wait_for_log("locked ");
    let supervisor = script.log().lines().find_map(|it| it.strip_prefix("locked ")?.parse().ok()).unwrap();
    let node = allmend_rig::child_of(rustix::process::Pid::from_raw(supervisor).unwrap()).unwrap();
    rig.shell(&format!(
        "kill -STOP {supervisor}; kill -9 {node}; flock 1/lock true; kill -CONT {supervisor}"
    ));
    script.wait_for_log("status 137");
    assert_eq!(rig.shell("cat 0/lock"), "x");
    rig.shell(&format!("kill {supervisor}"));
    script.wait();
    rig.finish();
}

#[test]
fn a_change_of_a_name_or_an_attribute_is_durable_when_it_returns() {
    let rig = Rig::new(&["--confirm-within", "1h"]);
    let changes = [
        "mkdir d",
        "ln -s f s",
        "ln f g",
        "mv g h",
        "chmod 751 f",
        "setfattr -n user.a -v b f",
        "rm s",
        "rmdir d",
    ];
    rig.shell("mkdir 0/own; touch 0/own/f");
    let look = |node| rig.shell(&format!("cd {node}/own; ls; stat -c %a f; getfattr -d f"));
    for change in changes {
        // The node would commit it by itself after 400 ms.
        let before = rig.shell(&format!("cd 0/own; {change}; ls; stat -c %a f; getfattr -d f"));
        rig.replace_node(Fault::Kill, || assert_eq!(look(1), before, "{change}"));
    }
    rig.finish();
}

#[test]
fn an_agent_and_its_other_jobs_go_on_though_they_share_the_losers_session() {
    let rig = Rig::buffering();
    let agent = loser(
        &rig,
        "def job(work): return child(lambda: (os.setpgid(0, 0), work()))
other = job(lambda: (pause('other'), attempt('other', lambda: put('other'))))
say(ending(job(lambda: (lose(), pause(), attempt('loser', lambda: put('loser'))))))
open(GO + '.other', 'w'); ending(other)
ending(job(lambda: attempt('later', lambda: put('later')))); attempt('agent', lambda: put('agent'))",
    );
    rig.replace_node(Fault::Kill, || {});
    agent.expect(&["-9", "other: done", "later: done", "agent: done"]);
    rig.finish();
}

/// It is one process for many clients, and takes on each one's user for a call.
#[test]
fn a_gateway_fails_for_all_its_clients_until_it_is_started_again() {
    let rig = Rig::buffering();
    rig.shell("chmod 777 1");
    let gateway = loser(
        &rig,
        "import threading
def serve(work): thread = threading.Thread(target=work); thread.start(); thread.join()
serve(lose); pause(); os.seteuid(7001); serve(lambda: attempt('client', lambda: put('client')))",
    );
    rig.replace_node(Fault::Kill, || {});
    gateway.expect_killed(&[]);
    rig.job("pause(); os.seteuid(7001); attempt('client', lambda: put('client'))").expect(&["client: done"]);
    rig.finish();
}

#[test]
fn the_close_of_a_descriptor_whose_write_is_lost_fails_in_any_process() {
    let rig = Rig::buffering();
    rig.put("lost", "old");
    let agent = rig.job(
        "fd = os.open('lost', os.O_WRONLY); pause()
say(ending(child(lambda: (os.setpgid(0, 0), os.write(fd, b'BAD'), pause('written'), attempt('job', lambda: put('job'))))))
attempt('close', lambda: os.close(fd)); attempt('agent', lambda: put('agent'))",
    );
    rig.set_failpoints(NO_COMMITS);
    agent.go("half");
    agent.wait_for_log("at written");
    rig.replace_node(Fault::Kill, || {});
    agent.go("written");
    agent.expect(&["-9", "close: EIO", "agent: done"]);
    rig.finish();
}

#[test]
fn a_dirty_page_is_never_written_over_a_newer_file() {
    for fault in FAULTS {
        let rig = Rig::with_writable_mappings(&[]);
        rig.put("mapped", "old");
        let job = rig.job(
            "pages = mmap.mmap(os.open('mapped', os.O_RDWR), 0); pages[:3] = b'BAD'
def store():
    while True: pages[:3] = b'BAD'
storer = child(store); pause(); say(ending(storer)); attempt('put', lambda: put('done'))",
        );
        rig.replace_node(fault, || rig.put("mapped", "new"));
        job.expect_killed(&[]);
        assert_eq!(rig.shell("sync 0; cat 0/mapped 1/mapped"), "newnew");
        rig.finish();
    }
}

/// Its mapping has no page at the time of the fence, and its descriptor may be another job's.
#[test]
fn a_loser_cannot_store_to_pages_that_a_neighbour_has_filled_again() {
    let rig = Rig::with_writable_mappings(&["--confirm-within", "5ms"]);
    ["own", "inherited"].iter().for_each(|name| rig.put(name, "old"));
    let job = loser(
        &rig,
        "inherited = os.open('inherited', os.O_RDWR)
def job():
    os.setpgid(0, 0); maps = [mmap.mmap(fd, 0) for fd in (os.open('own', os.O_RDWR), inherited)]; lose(); pause()
    for pages in maps: say(ending(child(lambda: pages.write(b'BAD'))))
say(ending(child(job)))",
    );
    rig.replace_node(Fault::Kill, || {});
    let neighbour = rig.job(
        "maps = [mmap.mmap(os.open(name, os.O_RDWR), 0) for name in ('own', 'inherited')]; [pages[:] for pages in maps]; pause()
say([pages[:] for pages in maps])",
    );
    job.expect(&["-9"]);
    neighbour.expect(&["[b'old', b'old']"]);
    assert_eq!(rig.get("own") + &rig.get("inherited"), "oldold");
    rig.finish();
}

/// The watchdog is paused too, so the pages stay while the other node changes one of the files.
#[test]
fn a_job_fails_that_may_have_seen_an_old_page_but_not_if_its_file_is_unchanged() {
    use rustix::process::{Signal, kill_process};
    let rig = Rig::new(&[]);
    let [changed, same] = ["changed", "same"].map(|name| {
        rig.put(name, "old");
        rig.job(&format!(
            "pages = mmap.mmap(os.open('{name}', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[:]; pause(); attempt('put', lambda: put('done'))"
        ))
    });
    let watchdog = allmend_rig::child_of(super::rig::node_of(&rig.node(0))).unwrap();
    kill_process(watchdog, Signal::STOP).unwrap();
    rig.replace_node(Fault::Pause, || {
        rig.put("changed", "new");
        std::thread::sleep(allmend_cluster::Timing::LEASE_MARGIN);
        kill_process(watchdog, Signal::CONT).unwrap();
    });
    changed.expect_killed(&[]);
    same.expect(&["put: done"]);
    rig.finish();
}

/// All three of the mount's processes stand still. One of the files has long been quiet.
#[test]
fn nor_if_its_successor_is_prompt_since_every_change_waits_for_that() {
    use rustix::process::{Signal, kill_process};
    const CHANGES: [(&str, &str, &str); 4] = [
        ("appended", "os.pwrite(fd, b'er', 3)", "older"),
        ("overwritten", "os.write(fd, b'new')", "new"),
        ("quiet", "os.write(fd, b'new')", "new"),
        ("emptied", "os.ftruncate(fd, 0)", ""),
    ];
    let rig = Rig::new(&[]);
    CHANGES.iter().for_each(|(name, ..)| rig.put(name, "old"));
    rig.shell("touch -d 2020-01-01 1/quiet");
    [1, 2].iter().for_each(|node| rig.node(*node).set_failpoints("cluster.retention.before_end hold"));
    let readers = CHANGES.map(|(name, ..)| {
        rig.job(&format!(
            "fd = os.open('{name}', os.O_RDONLY); os.read(fd, 9); pause(); say(os.pread(fd, 9, 0))"
        ))
    });
    wait_until("the pins", || rig.node(0).counter("/fuse/tails") == 4);
    let watchdog = allmend_rig::child_of(super::rig::node_of(&rig.node(0))).unwrap();
    kill_process(watchdog, Signal::STOP).unwrap();
    let mut writers = Vec::new();
    rig.replace_node(Fault::Pause, || {
        let change = |(name, call, _)| format!("fd = os.open('{name}', os.O_WRONLY); {call}");
        writers.extend(CHANGES.map(|it| rig.start_job(1, &change(it))));
        wait_until("the changes to wait", || rig.node(1).log().matches("which was reading it").count() >= 4);
        assert_eq!(rig.shell("cd 2; cat appended overwritten quiet emptied"), "old".repeat(4));
        std::thread::sleep(allmend_cluster::Timing::LEASE_MARGIN);
        kill_process(watchdog, Signal::CONT).unwrap();
    });
    writers.iter().for_each(|job| job.expect(&[]));
    readers.iter().zip(CHANGES).for_each(|(job, (.., new))| job.expect(&[&format!("b'{new}'")]));
    [1, 2].iter().for_each(|node| rig.node(*node).clear_failpoints());
    rig.finish();
}

#[test]
fn nor_if_its_pages_went_in_time_while_a_neighbours_dirty_page_could_not() {
    let rig = Rig::with_writable_mappings(&[]);
    ["texture", "cache"].iter().for_each(|name| rig.put(name, "old"));
    let reader = rig.job(
        "pages = mmap.mmap(os.open('texture', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[0]; pause(); say(pages[:])",
    );
    let storer = rig.job(
        "pages = mmap.mmap(os.open('cache', os.O_RDWR), 0); pages[0]; say('at half')
while True: pages[0] = 1; time.sleep(0.001)",
    );
    rig.replace_node(Fault::Pause, || rig.put("texture", "new"));
    reader.expect(&["b'new'"]);
    assert!(!storer.wait().success());
    rig.finish();
}

#[test]
fn nor_if_its_node_hears_only_later_that_its_last_heartbeat_had_landed() {
    let rig = Rig::new(&[]);
    rig.put("texture", "old");
    let reader = rig.job(
        "pages = mmap.mmap(os.open('texture', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[0]; pause(); say(pages[:])",
    );
    rig.set_failpoints("cluster.heartbeat.after_write stop");
    rig.node(0).wait_for_failpoint("cluster.heartbeat.after_write");
    rig.replace_node(Fault::Cut, || {
        rig.put("texture", "new");
        rig.node(0).signal_node(crate::common::Signal::CONT);
        // For the watchdog to look at the lease again.
        std::thread::sleep(allmend_cluster::Timing::LEASE_MARGIN);
    });
    reader.expect(&["b'new'"]);
    rig.finish();
}

#[test]
fn the_mount_dies_if_a_loser_cannot_be_kept_from_it() {
    let rig = Rig::new(&[]);
    rig.put("lost", "old");
    // The node gets a PID namespace of its own, whose `init` takes the lock.
    rig.node(0).leave();
    let mount = rig.spawn(0, |command| {
        let mut inside = std::process::Command::new("unshare");
        let init = r#"import fcntl, os, subprocess, sys, time
mount = subprocess.Popen(sys.argv[2:])
while not os.path.exists(sys.argv[1]): time.sleep(0.005)
fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_EX); print('init has locked'); print('exit', mount.wait())"#;
        inside.args(["--pid", "--kill-child", "--mount-proc", "python3", "-uc", init]).arg(rig.path(0, "lost"));
        inside.arg(command.get_program()).args(command.get_args());
        inside.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        *command = inside;
    });
    mount.wait_until_mounted();
    let shell = allmend_rig::child_of(rustix::process::Pid::from_raw(mount.pid() as i32).unwrap()).unwrap();
    mount.wait_for_log("init has locked");
    let node = allmend_rig::child_of(shell).and_then(allmend_rig::child_of).unwrap();
    let supervisor = allmend_rig::child_of(shell).unwrap();
    rig.shell(&format!(
        "kill -STOP {supervisor}; kill -9 {node}; flock 1/lost true; kill -CONT {supervisor}"
    ));
    mount.wait_for_log("cannot be kept from the mount");
    mount.wait_for_log("exit 1");
    mount.wait();
    rig.finish();
}

#[test]
fn a_daemon_fails_that_has_kept_the_lock_of_a_job_that_has_ended() {
    let rig = Rig::new(&[]);
    rig.put("lock", "x");
    let starter = rig.job(
        "fcntl.flock(os.open('lock', os.O_RDONLY), fcntl.LOCK_EX)
child(lambda: (os.setsid(), park()))",
    );
    starter.wait();
    rig.lose_locks_of("lock");
    starter.expect_parked_killed(1);
    rig.finish();
}

/// The node reads the unlock when it wakes, before it has heard of its fence.
#[test]
fn a_job_fails_that_lets_go_of_a_lock_after_it_was_lost() {
    let rig = Rig::new(&[]);
    rig.put("lock", "x");
    let job = rig.job(
        "fd = os.open('lock', os.O_RDONLY); fcntl.flock(fd, fcntl.LOCK_EX); pause(); say('at unlock')
attempt('unlock', lambda: fcntl.flock(fd, fcntl.LOCK_UN)); attempt('put', lambda: put('done'))",
    );
    rig.replace_node(Fault::Pause, || {
        rig.shell("flock 1/lock true");
        job.go("half");
        job.wait_for_log("at unlock");
    });
    job.expect_killed(&[]);
    rig.finish();
}

#[test]
fn a_job_fails_that_has_loaded_a_lost_store_and_closed_the_file() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("mapped", "old");
    let storer = rig.job("pages = mmap.mmap(os.open('mapped', os.O_RDWR), 0); pages[:]; pause(); pages[:] = b'BAD'; pause('stored')");
    let witness = rig.job(
        "from ctypes import *; libc = CDLL(None); libc.mmap.restype = c_void_p
# A close would have the store written back, and so it comes first.
fd = os.open('mapped', os.O_RDONLY); pages = libc.mmap(None, 3, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, c_long(0)); os.close(fd); pause()
while string_at(pages, 3) != b'BAD': pass
say(string_at(pages, 3)); libc.munmap(c_void_p(pages), 3); pause('closed'); attempt('put', lambda: put('done'))",
    );
    // No write-back gets as far as to be entered.
    rig.node(0).hold_write_backs();
    [&witness, &storer].iter().for_each(|job| job.go("half"));
    witness.wait_for_log("at closed");
    crate::common::wait_until("the release", || rig.node(0).counter("/fuse/open") == 1);
    rig.replace_node(Fault::Kill, || {});
    witness.go("closed");
    witness.expect_killed(&["b'BAD'"]);
    rig.finish();
}

#[test]
fn a_running_program_that_is_written_to_meanwhile_gets_none_of_the_new_bytes() {
    let rig = Rig::new(&[]);
    rig.shell("cp /bin/cat 1/cat");
    let job = rig.job(
        "program = subprocess.Popen(['./cat'], stdin=-1, stdout=-1); program.stdin.write(b'x'); program.stdin.flush(); program.stdout.read(1)
pause(); program.stdin.close(); say(program.wait())",
    );
    rig.replace_node(Fault::Kill, || _ = rig.shell("cat /bin/true 1<> 1/cat"));
    job.expect(&["-7"]);
    rig.finish();
}

#[test]
fn a_job_fails_whose_copy_is_lost() {
    let rig = Rig::buffering();
    [("from", "BAD"), ("to", "old")].iter().for_each(|(name, contents)| rig.put(name, contents));
    let job = rig.job(
        "ends = os.open('from', os.O_RDONLY), os.open('to', os.O_WRONLY); pause()
os.copy_file_range(*ends, 3); pause('copied'); attempt('close', lambda: os.close(ends[1]))",
    );
    rig.set_failpoints(NO_COMMITS);
    job.go("half");
    job.wait_for_log("at copied");
    rig.replace_node(Fault::Kill, || {});
    job.go("copied");
    job.expect_killed(&[]);
    rig.finish();
}

/// The read gate must open the file of each read that it has held up, though the successor has disowned this one.
#[test]
fn a_loser_ends_though_its_read_waits_at_the_gate() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("cache", "old");
    let job = rig.job(
        "fd = os.open('cache', os.O_RDWR); pages = mmap.mmap(fd, 0); pages[0]; pause(); say('at call')
attempt('read', lambda: os.pread(fd, 9, 0))",
    );
    rig.replace_node(Fault::Kill, || {
        // The gate stays open until the lease would have ended, which the recovery outlasts.
        wait_until("the recovery", || (1..3).any(|node| rig.node(node).log().contains("is recovered")));
        job.go_until_asleep_in(&["fanotify"]);
    });
    job.expect_killed(&[]);
    rig.finish();
}
