//! No job goes on that may have lost something, and no other job is barred with it.

use super::rig::{FAULTS, Fault, Job, NO_COMMITS, Rig};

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
        job.expect(&["put: EIO", "close: EIO"]);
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
    witnesses.iter().for_each(|job| job.expect(&["b'BAD'", "put: EIO"]));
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
    rig.replace_node(Fault::Pause, || _ = rig.shell("flock 1/lock0 true"));
    jobs.iter().zip(["put: EIO", "put: EIO", "put: done"]).for_each(|(job, outcome)| job.expect(&[outcome]));
    rig.finish();
}

#[test]
fn a_job_takes_in_its_other_steps_and_children_that_have_left_its_session() {
    let rig = Rig::buffering();
    let job = loser(
        &rig,
        "def detached(name, wait): os.setsid(); wait and pause('child'); attempt(name, lambda: put(name))
early = child(lambda: detached('early', True))
lose(); pause()
ending(child(lambda: detached('late', False))); ending(child(lambda: attempt('step', lambda: put('step'))))
open(GO + '.child', 'w'); ending(early)",
    );
    job.wait_for_log("at child");
    rig.replace_node(Fault::Kill, || {});
    // The list must outlive the node that made it.
    rig.upgrade();
    job.expect(&["late: EIO", "step: EIO", "early: EIO"]);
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
ending(job(lambda: (lose(), pause(), attempt('loser', lambda: put('loser')))))
open(GO + '.other', 'w'); ending(other)
ending(job(lambda: attempt('later', lambda: put('later')))); attempt('agent', lambda: put('agent'))",
    );
    rig.replace_node(Fault::Kill, || {});
    agent.expect(&["loser: EIO", "other: done", "later: done", "agent: done"]);
    rig.finish();
}

#[test]
fn an_agent_that_keeps_its_jobs_in_its_own_group_starts_good_ones_once_the_loser_has_failed() {
    let rig = Rig::buffering();
    let agent = loser(
        &rig,
        "first = child(lambda: (lose(), pause('fail'), attempt('loser', lambda: put('loser'))))
while not os.path.exists(GO + '.open'): time.sleep(0.005)
pause(); ending(child(lambda: attempt('too soon', lambda: put('soon'))))
open(GO + '.fail', 'w'); ending(first)
ending(child(lambda: ending(child(lambda: attempt('later', lambda: put('later'))))))",
    );
    agent.wait_for_log("at fail");
    rig.replace_node(Fault::Kill, || {});
    agent.expect(&["too soon: EIO", "loser: EIO", "later: done"]);
    rig.finish();
}

#[test]
fn an_agent_that_has_itself_lost_something_still_launches_jobs_as_their_users() {
    let rig = Rig::buffering();
    rig.shell("chmod 777 1");
    let agent = loser(
        &rig,
        "lose(); pause(); attempt('agent', lambda: put('agent'))
ending(child(lambda: (os.setsid(), os.setuid(7001), attempt('job', lambda: put('job')))))",
    );
    rig.replace_node(Fault::Kill, || {});
    agent.expect(&["agent: EIO", "job: done"]);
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
    gateway.expect(&["client: EIO"]);
    rig.job("pause(); os.seteuid(7001); attempt('client', lambda: put('client'))").expect(&["client: done"]);
    rig.finish();
}

#[test]
fn the_close_of_a_descriptor_whose_write_is_lost_fails_in_any_process() {
    let rig = Rig::buffering();
    rig.put("lost", "old");
    let agent = rig.job(
        "fd = os.open('lost', os.O_WRONLY); pause()
ending(child(lambda: (os.setpgid(0, 0), os.write(fd, b'BAD'), pause('written'), attempt('job', lambda: put('job')))))
attempt('close', lambda: os.close(fd)); attempt('agent', lambda: put('agent'))",
    );
    rig.set_failpoints(NO_COMMITS);
    agent.go("half");
    agent.wait_for_log("at written");
    rig.replace_node(Fault::Kill, || {});
    agent.go("written");
    agent.expect(&["job: EIO", "close: EIO", "agent: done"]);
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
        job.expect(&["-7", "put: EIO"]);
        assert_eq!(rig.shell("sync 0; cat 0/mapped 1/mapped"), "newnew");
        rig.finish();
    }
}

/// Its mapping has no page at the time of the fence, and its descriptor may be another job's.
#[test]
fn a_barred_job_cannot_store_to_pages_that_a_neighbour_has_filled_again() {
    let rig = Rig::with_writable_mappings(&["--confirm-within", "5ms"]);
    ["own", "inherited"].iter().for_each(|name| rig.put(name, "old"));
    let job = loser(
        &rig,
        "inherited = os.open('inherited', os.O_RDWR)
def job():
    os.setpgid(0, 0); maps = [mmap.mmap(fd, 0) for fd in (os.open('own', os.O_RDWR), inherited)]; lose(); pause()
    for pages in maps: say(ending(child(lambda: pages.write(b'BAD'))))
ending(child(job))",
    );
    rig.replace_node(Fault::Kill, || {});
    let neighbour = rig.job(
        "maps = [mmap.mmap(os.open(name, os.O_RDWR), 0) for name in ('own', 'inherited')]; [pages[:] for pages in maps]; pause()
say([pages[:] for pages in maps])",
    );
    job.expect(&["-7", "-7"]);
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
    changed.expect(&["put: EIO"]);
    same.expect(&["put: done"]);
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
    rustix::process::kill_process(node, crate::common::Signal::KILL).unwrap();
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
child(lambda: (os.setsid(), pause(), attempt('daemon', lambda: put('guarded'))))",
    );
    starter.wait();
    rig.replace_node(Fault::Kill, || {});
    starter.go("half");
    crate::common::wait_until("the daemon", || starter.log().contains("daemon: "));
    starter.expect(&["daemon: EIO"]);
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
    job.expect(&["unlock: EIO", "put: EIO"]);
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
    rig.set_failpoints("fuse.write_mapped.before_write hold");
    [&witness, &storer].iter().for_each(|job| job.go("half"));
    witness.wait_for_log("at closed");
    crate::common::wait_until("the release", || rig.node(0).counter("/fuse/open") == 1);
    rig.replace_node(Fault::Kill, || {});
    witness.go("closed");
    witness.expect(&["b'BAD'", "put: EIO"]);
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
    job.expect(&["close: EIO"]);
    rig.finish();
}

/// The read gate must open the file of each read that it has held up, though the successor has disowned this one.
#[test]
fn a_barred_jobs_read_that_has_waited_at_the_gate_says_eio() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("cache", "old");
    let job = rig.job(
        "fd = os.open('cache', os.O_RDWR); pages = mmap.mmap(fd, 0); pages[0]; pause(); say('at call')
attempt('read', lambda: os.pread(fd, 9, 0))",
    );
    rig.replace_node(Fault::Kill, || job.go_until_asleep_in(&["fanotify"]));
    job.expect(&["read: EIO"]);
    rig.finish();
}
