//! A loss reaches whoever depends on it, however far from the thread that made the call, and nobody else.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use allmend_env::known_bug;

use super::jobs::loser;
use super::rig::{Fault, Job, NO_COMMITS, Rig, mounts, node_of};
use crate::common::{Farm, Setup, Signal, wait_for, wait_until};

#[test]
fn another_jobs_fsync_fails_once_for_a_write_that_is_lost() {
    let rig = Rig::buffering();
    rig.put("lost", "old");
    let syncer = rig.job(
        "fd = os.open('lost', os.O_WRONLY); pause()
for _ in range(2): attempt('fsync', lambda: os.fsync(fd))",
    );
    let closer =
        rig.job("fd = os.open('lost', os.O_WRONLY); pause(); attempt('close', lambda: os.close(fd))");
    let _writer = loser(&rig, "lose(); pause()");
    rig.replace_node(Fault::Kill, || {});
    rig.upgrade();
    assert!(File::open(rig.path(1, "lost")).unwrap().sync_all().is_err(), "nobody had been told yet");
    syncer.expect(&["fsync: EIO", "fsync: None"]);
    closer.expect(&["close: None"]);
    rig.finish();
}

#[test]
fn an_fsync_on_another_node_covers_the_changes_of_one_that_has_died() {
    for contents in ["new", "o"] {
        let farm = Farm::new(3);
        farm.shell("printf old > 1/table");
        let syncer = File::open(farm.path(1, "table")).unwrap();
        let writer = File::options().write(true).open(farm.path(0, "table")).unwrap();
        match contents {
            "new" => writer.write_all_at(b"new", 0).unwrap(),
            _ => writer.set_len(1).unwrap(),
        }
        farm.node(0).kill();
        syncer.sync_all().unwrap();
        assert_eq!(farm.shell("cat 1/table"), contents);
        drop((syncer, writer));
        farm.finish();
    }
}

#[test]
fn and_the_names_that_it_has_given_the_file() {
    let farm = Farm::new(3);
    farm.shell("printf old > 1/table");
    let syncer = File::open(farm.path(1, "table")).unwrap();
    std::fs::hard_link(farm.path(0, "table"), farm.path(0, "link")).unwrap();
    farm.node(0).kill();
    syncer.sync_all().unwrap();
    assert_eq!(farm.shell("cat 1/link"), "old");
    drop(syncer);
    farm.finish();
}

#[test]
fn a_close_confirms_the_file_that_its_open_for_reading_has_made() {
    use rustix::fs::{Mode, OFlags, open};
    let farm = Farm::new(3);
    farm.shell("mkdir 0/claims; sync 0/claims");
    drop(open(farm.path(0, "claims/frame"), OFlags::CREATE | OFlags::EXCL, Mode::RUSR).unwrap());
    farm.node(0).kill();
    assert_eq!(farm.shell("ls 1/claims"), "frame\n");
    farm.finish();
}

#[test]
fn a_node_that_wakes_fenced_confirms_no_unlock() {
    let rig = Rig(Farm::new(3));
    rig.put("lock", "x");
    let job = rig.job(
        "fd = os.open('lock', os.O_RDONLY); fcntl.flock(fd, fcntl.LOCK_SH); pause(); say('at call')
try: fcntl.flock(fd, fcntl.LOCK_UN)
except OSError: say('failed')",
    );
    rig.node(0).pause();
    rig.shell("flock 1/lock true");
    job.go_until_asleep_in(&["request_wait_answer", "fuse_"]);
    rig.node(0).resume();
    job.expect(&["failed"]);
    rig.node(0).wait();
    rig.finish();
}

#[test]
fn an_attribute_is_durable_though_another_job_has_the_file_open_for_writing() {
    let rig = Rig::new(&["--confirm-within", "1h", "--lazy-names"]);
    rig.put("f", "old");
    let look = || rig.shell("cd 1; stat -c '%a %s' f; getfattr -d f; lsattr f");
    let _logger = rig.job("os.open('f', os.O_WRONLY); pause()");
    for change in
        ["chmod 751 f", "truncate -s 1 f", "setfattr -n user.a -v b f", "chattr +a f", "chattr -a f"]
    {
        let before = look();
        rig.shell(&format!("cd 0; {change}"));
        rig.replace_node(Fault::Kill, || assert_ne!(look(), before, "{change}"));
    }
    rig.finish();
}

#[test]
fn whoever_has_inherited_a_lost_lock_or_mapping_fails() {
    let ways =
        [("fcntl.flock(fd, fcntl.LOCK_EX)", "None"), ("None", "(pages := mmap.mmap(fd, 0)).write(b'BAD')")];
    for (by_agent, by_job) in ways {
        let rig = Rig::with_writable_mappings(&[]);
        rig.shell("chmod 777 1; printf old > 1/file");
        let agent = rig.job(&format!(
            "fd = os.open('file', os.O_RDWR); {by_agent}
job = child(lambda: (os.setsid(), os.setuid(7001), {by_job}, park()))
os.close(fd); ending(job)"
        ));
        rig.lose_locks_of("file");
        agent.expect_parked_killed(1);
        agent.expect_killed(&[]);
        rig.finish();
    }
}

#[test]
fn so_does_a_daemon_that_has_the_file_only_as_one_of_many_mappings() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("file", "old");
    let starter = rig.job(
        "from ctypes import *; libc = CDLL(None); libc.mmap.restype = c_void_p
fd = os.open('file', os.O_RDWR); pages = libc.mmap(None, 3, 3, mmap.MAP_SHARED, fd, c_long(0)); os.close(fd)
others = [mmap.mmap(-1, 1 << 20) for _ in range(200)]
child(lambda: (os.setsid(), memmove(pages, b'BAD', 3), park()))",
    );
    starter.wait();
    rig.replace_node(Fault::Kill, || {});
    starter.expect_parked_killed(1);
    rig.finish();
}

#[test]
fn a_starter_sees_the_kill_of_a_step_in_another_group_and_goes_on() {
    for beginning in ["os.setpgid(0, 0)", "os.setsid()"] {
        let rig = Rig::buffering();
        let starter = loser(
            &rig,
            &format!(
                "say(ending(child(lambda: ({beginning}, lose(), pause()))))
ending(child(lambda: attempt('next', lambda: put('done'))))"
            ),
        );
        rig.replace_node(Fault::Kill, || {});
        starter.expect(&["-9", "next: done"]);
        rig.finish();
    }
}

#[test]
fn a_script_is_killed_whose_step_had_begun_to_exit_with_lost_stores() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("frame", "old");
    let script = rig.job(
        "step = child(lambda: (pages := mmap.mmap(os.open('frame', os.O_RDWR), 0), pages.write(b'new'), pause(), os._exit(0)))
while 'VmSize' in get(f'/proc/{step}/status'): time.sleep(0.005)
say('at exit'); say(ending(step))",
    );
    rig.replace_node(Fault::Kill, || {
        script.go("half");
        script.wait_for_log("at exit");
    });
    script.expect_killed(&[]);
    rig.finish();
}

#[test]
fn an_agents_log_serves_later_jobs_though_one_has_lost_a_line() {
    let rig = Rig::buffering();
    rig.put("log", "old");
    let agent = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_APPEND); pause()
def job(work): ending(child(lambda: (os.setsid(), work())))
job(lambda: (os.write(fd, b'BAD'), pause('written'), attempt('loser', lambda: os.write(fd, b'BAD'))))
job(lambda: attempt('later', lambda: (os.write(fd, b'new'), os.close(fd))))",
    );
    rig.set_failpoints(NO_COMMITS);
    agent.go("half");
    agent.wait_for_log("at written");
    rig.replace_node(Fault::Kill, || {});
    agent.go("written");
    agent.expect(&["later: (3, None)"]);
    assert_eq!(rig.get("log"), "oldnew");
    rig.finish();
}

#[test]
fn a_lost_lock_ends_neither_an_agent_that_has_closed_the_file_nor_a_job_that_only_reads_it() {
    let rig = Rig::new(&[]);
    rig.put("file", "old");
    let reader =
        rig.job("os.dup(os.open('file', os.O_RDONLY)); pause(); attempt('reader', lambda: put('read'))");
    let agent = rig.job(
        "fd = os.open('file', os.O_RDONLY)
job = child(lambda: (os.setsid(), fcntl.flock(fd, fcntl.LOCK_EX), pause(), attempt('job', lambda: put('job'))))
os.close(fd); say('at closed'); say(ending(job)); attempt('agent', lambda: put('agent'))",
    );
    agent.wait_for_log("at closed");
    rig.lose_locks_of("file");
    agent.expect(&["-9", "agent: done"]);
    reader.expect(&["reader: done"]);
    rig.finish();
}

#[test]
fn what_a_job_has_written_to_its_output_is_kept_though_it_makes_no_further_call() {
    let rig = Rig::new(&["--confirm-within", "1h"]);
    rig.put("source", "pixels");
    for (name, step) in ["printf pixels", "cat source", "printf pixels >&2"].iter().enumerate() {
        let (node, before) = (node_of(&rig.node(0)).as_raw_nonzero(), mounts(&rig.node(0)));
        rig.shell(&format!("cd 0; setsid -w sh -ec 'exec > {name} 2>&1; {step}; kill -9 {node}'"));
        wait_until("the successor", || mounts(&rig.node(0)) > before);
        assert_eq!(rig.get(&name.to_string()), "pixels", "{step}");
    }
    rig.finish();
}

#[test]
fn so_it_is_if_the_file_has_become_its_output_between_two_writes() {
    let rig = Rig::new(&["--confirm-within", "1h"]);
    let (node, before) = (node_of(&rig.node(0)).as_raw_nonzero(), mounts(&rig.node(0)));
    let script = format!(
        "fd = os.open('frame', os.O_WRONLY | os.O_CREAT); os.write(fd, b'pix')
os.dup2(fd, 1); os.close(fd); os.write(1, b'els'); os.kill({node}, 9)"
    );
    rig.start_job(0, &script).wait();
    wait_until("the successor", || mounts(&rig.node(0)) > before);
    assert_eq!(rig.get("frame"), "pixels");
    rig.finish();
}

#[test]
fn a_script_that_has_lost_its_lock_runs_no_step_as_another_user() {
    for step in ["{su}; exit $?", "exec {su}", "timeout 60 {su}"] {
        let rig = Rig::new(&[]);
        rig.shell("chmod 777 1; touch 1/lock");
        let step = step.replace("{su}", "su nobody -s /bin/sh -c \"mkdir done\" 9<&- 2> /dev/null");
        let starter = rig.job(&format!(
            "script = 'exec 9< lock; flock 9; echo; read go; {step}'
job = subprocess.Popen(['sh', '-c', script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
job.stdout.readline(); pause(); job.communicate(b'\\n'); say(f'{{job.returncode}} {{os.listdir()}}')"
        ));
        rig.lose_locks_of("lock");
        starter.expect(&["-9 ['lock']"]);
        rig.finish();
    }
}

#[test]
fn a_lock_that_was_let_go_through_another_descriptor_bars_nobody() {
    let rig = Rig::new(&[]);
    let jobs = [("a", "fcntl.lockf(second, fcntl.LOCK_UN)"), ("b", "os.close(second)")].map(|(name, end)| {
        rig.put(name, "old");
        rig.job(&format!(
            "first, second = (os.open('{name}', os.O_WRONLY) for _ in range(2))
fcntl.lockf(first, fcntl.LOCK_EX); {end}; pause(); attempt('job', lambda: put('{name}'))"
        ))
    });
    let rival = "for name in 'ab': fcntl.lockf(os.open(name, os.O_WRONLY), fcntl.LOCK_EX)";
    rig.replace_node(Fault::Kill, || rig.start_job(1, rival).expect(&[]));
    jobs.iter().for_each(|job| job.expect(&["job: done"]));
    rig.finish();
}

#[test]
fn an_upgrade_fails_no_close_for_a_loss_from_before_its_open() {
    let rig = Rig::buffering();
    let _writer = loser(&rig, "lose(); pause()");
    rig.replace_node(Fault::Kill, || {});
    let later = rig.job("fd = os.open('lost', os.O_WRONLY); pause(); attempt('close', lambda: os.close(fd))");
    rig.upgrade();
    later.expect(&["close: None"]);
    rig.finish();
}

#[test]
fn a_script_fails_whose_step_has_stored_to_a_mapping_and_ended_while_no_node_was_there() {
    store_and_end_while_away("os.setpgid(0, 0)", Job::expect_killed, &[]);
}

#[test]
fn but_an_agent_recovers_from_such_a_job() {
    store_and_end_while_away("os.setsid()", Job::expect, &["next: EIO", "later: done"]);
}

fn store_and_end_while_away(beginning: &str, expect: fn(&Job, &[&str]), lines: &[&str]) {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("frame", "old");
    let syncer = File::open(rig.path(1, "frame")).unwrap();
    let script = rig.job(&format!(
        "from ctypes import *; libc = CDLL(None); libc.mmap.restype = c_void_p
def step():
    {beginning}; fd = os.open('frame', os.O_RDWR); pages = libc.mmap(None, 3, 3, mmap.MAP_SHARED, fd, c_long(0))
    os.close(fd); string_at(pages, 3); pause(); memmove(pages, b'new', 3); pause('stored')
ending(child(step)); pause('ended')
for name in 'next', 'later': ending(child(lambda: ({beginning}, attempt(name, lambda: put(name)))))"
    ));
    rig.node(0).hold_write_backs();
    script.go("half");
    script.wait_for_log("at stored");
    rig.replace_node(Fault::Kill, || script.go("stored"));
    script.go("ended");
    expect(&script, lines);
    assert!(syncer.sync_all().is_err());
    drop(syncer);
    rig.finish();
}

#[test]
fn a_retry_that_empties_the_file_hears_nothing_of_its_lost_write() {
    let rig = Rig::buffering();
    let earlier =
        rig.job("fd = os.open('lost', os.O_CREAT); pause(); attempt('fsync', lambda: os.fsync(fd))");
    let _writer = loser(&rig, "lose(); pause()");
    rig.replace_node(Fault::Kill, || {});
    rig.shell("printf new | dd of=1/lost conv=fsync status=none; sync 2/lost");
    earlier.expect(&["fsync: EIO"]);
    rig.finish();
}

#[test]
fn a_last_step_that_leaves_the_close_to_its_exit_fails_if_it_has_lost_a_write() {
    known_bug("a-script-outlived-its-steps-loss", "it has ended with 0", || {
        let rig = Rig::buffering();
        let job = loser(&rig, "lose(); pause()");
        rig.replace_node(Fault::Kill, || job.go("half"));
        assert!(!job.wait().success() || rig.get("lost") != "old", "it has ended with 0");
        rig.finish();
    });
}

#[test]
fn an_fsync_on_another_node_covers_the_stores_of_one_that_has_died() {
    let rig = Rig(Farm::with_writable_mappings(3));
    rig.put("table", "old");
    let syncer = File::open(rig.path(1, "table")).unwrap();
    rig.node(0).hold_write_backs();
    let _job = rig.job("pages = mmap.mmap(os.open('table', os.O_RDWR), 0); pages.write(b'new'); pause()");
    rig.node(0).kill();
    rig.shell("sync 2/table");
    assert!(syncer.sync_all().is_err() || rig.get("table") == "new", "a lost store is confirmed");
    syncer.sync_all().unwrap();
    drop(syncer);
    rig.finish();
}

#[test]
fn but_does_not_fail_for_a_mapper_that_had_given_up_its_pages() {
    for way in ["lock", "close", "leave"] {
        let rig = Rig(Farm::with_writable_mappings(3));
        rig.put("table", "old");
        let syncer = File::open(rig.path(1, "table")).unwrap();
        let job = rig.job(
            "pages = mmap.mmap(os.open('table', os.O_RDWR), 0); pages.write(b'new'); pages.flush(); pause()",
        );
        match way {
            "lock" => syncer.sync_all().unwrap(),
            "close" => {
                rig.set_failpoints("fs.unmapped.done sleep:1");
                job.expect(&[]);
                rig.node(0).wait_for_failpoint("fs.unmapped.done");
            }
            _ => rig.node(0).leave(),
        }
        if way != "leave" {
            rig.node(0).kill();
        }
        assert!(syncer.sync_all().is_ok(), "{way}");
        assert_eq!(rig.get("table"), "new");
        drop(syncer);
        rig.finish();
    }
}

/// Opens a database. `add` commits a key, and returns how many there are.
const LMDB: &str = "from ctypes import *
lib, env, txn, table = CDLL('liblmdb.so.0'), c_void_p(), c_void_p(), c_uint()
def call(name, *arguments): assert getattr(lib, 'mdb_' + name)(*arguments) == 0, name
def add(key):
    item, stat = (c_size_t * 2)(len(key), cast(key, c_void_p).value), (c_size_t * 5)()
    call('txn_begin', env, None, 0, byref(txn)); call('dbi_open', txn, None, 0, byref(table))
    call('put', txn, table, item, item, 0); call('stat', txn, table, stat); call('txn_commit', txn)
    return stat[4]
call('env_create', byref(env)); call('env_open', env, b'.', 0, 0o644); pause()";

/// Kills node 0 right after the `last_act` of a user of LMDB there. Returns one on node 1, which then adds a key.
fn survivor_of_lmdb(rig: &Rig, last_act: &str) -> Job {
    let script = "try: keys = add(b'second')
except AssertionError: keys = add(b'second')  # Its first sync may report the death.
say(f'keys: {keys}')";
    let survivor = rig.start_job(1, &format!("{LMDB}\n{script}"));
    survivor.wait_for_log("at half");
    let victim = rig.job(&format!("{LMDB}; {last_act}; pause('done')"));
    rig.node(0).hold_background_saves("");
    victim.go("half");
    victim.wait_for_log("at done");
    rig.node(0).kill();
    survivor.go("half");
    survivor
}

/// Returns whether `job` has ended, or else once it sleeps on a mutex.
fn ends_without_waiting(job: &Job) -> bool {
    wait_for("it to end or to sleep", || {
        let call = std::fs::read_to_string(format!("/proc/{}/syscall", job.pid())).unwrap_or_default();
        let sleeps = call.starts_with(&format!("{} ", libc::SYS_futex));
        job.exit_status().map(|_| true).or(sleeps.then_some(false))
    })
}

#[test]
fn lmdb_keeps_the_last_commit_of_a_node_that_has_died() {
    let rig = Rig(Farm::with_writable_mappings(3));
    let survivor = survivor_of_lmdb(&rig, "add(b'first')");
    // That it may wait is the next test's bug.
    let has_added = ends_without_waiting(&survivor);
    match has_added {
        true => survivor.expect(&["keys: 2"]),
        false => survivor.signal(Signal::KILL),
    }
    survivor.wait();
    let newcomer = rig.start_job(1, &format!("{LMDB}; say(add(b'third'))"));
    newcomer.expect(&[if has_added { "3" } else { "2" }]);
    rig.finish();
}

#[test]
fn lmdb_gets_the_mutex_of_a_node_that_has_died() {
    known_bug("a-futex-was-woken-on-one-node-only", "it waits for the dead", || {
        let rig = Rig(Farm::with_writable_mappings(3));
        let last_act = "call('txn_begin', env, None, 0, byref(txn)); call('env_sync', env, 1)";
        let survivor = survivor_of_lmdb(&rig, last_act);
        let ends =
            ends_without_waiting(&survivor) || survivor.wait_for_exit(Duration::from_secs(2)).is_some();
        assert!(ends, "it waits for the dead");
        survivor.expect(&["keys: 1"]);
        rig.finish();
    });
}

#[test]
fn a_sync_saves_its_callers_stores_to_memory_that_it_shares_with_another_node() {
    let rig = Rig(Farm::with_writable_mappings(3));
    rig.put("memory", "old");
    let sharer = File::open(rig.path(1, "memory")).unwrap();
    rig.node(0).hold_background_saves("");
    let _job = rig.job(&format!("{SHARER}; os.fsync(os.open('data', os.O_CREAT)); pause()"));
    rig.node(0).kill();
    assert_eq!(rig.get("memory"), "new");
    drop(sharer);
    rig.finish();
}

const SHARER: &str = "fd = os.open('memory', os.O_RDWR); pages = mmap.mmap(fd, 0)
fcntl.lockf(fd, fcntl.LOCK_SH); pages.write(b'new')";

#[test]
fn but_waits_for_no_other_jobs_memory() {
    let rig = Rig(Farm::with_writable_mappings(3));
    rig.put("memory", "old");
    let sharer = File::open(rig.path(1, "memory")).unwrap();
    rig.node(0).hold_write_backs();
    let job = rig.job(&format!("{SHARER}; pause()"));
    let stranger = rig.job("os.fsync(os.open('data', os.O_CREAT)); pause()");
    rig.set_failpoints("");
    [job, stranger].iter().for_each(|job| job.expect(&[]));
    drop(sharer);
    rig.finish();
}

#[test]
fn a_script_fails_whose_step_has_ignored_a_gap_in_its_output() {
    let rig = Rig::new(&[]);
    rig.shell("seq 2000 > 1/frame");
    let script = rig.job(
        "frame = os.open('frame', os.O_WRONLY); pause()
subprocess.run(['sh', '-c', 'echo 1; echo 2; true'], stdout=frame, stderr=subprocess.DEVNULL, check=True)
ending(child(lambda: attempt('next', lambda: put('done'))))",
    );
    rig.set_failpoints(super::rig::AFTER_OVERWRITE_IN_PLACE);
    script.go("half");
    rig.node(0).wait_for_failpoint("fs.write_back.before_map");
    rig.replace_node(Fault::Kill, || rig.put("frame", "new"));
    script.expect_killed(&[]);
    rig.finish();
}

#[test]
fn a_takeover_fails_no_close_for_a_loss_on_another_machine() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.put("table", "old");
    let closer = rig
        .start_job(2, "fd = os.open('table', os.O_WRONLY); pause(); attempt('close', lambda: os.close(fd))");
    closer.wait_for_log("at half");
    let _mapper = rig.job("pages = mmap.mmap(os.open('table', os.O_RDWR), 0); pages[0]; pause()");
    rig.replace_node(Fault::Kill, || {});
    rig.shell(&format!("kill -9 {}", node_of(&rig.node(2)).as_raw_nonzero()));
    wait_until("the successor", || mounts(&rig.node(2)) > 1);
    closer.expect(&["close: None"]);
    rig.finish();
}

#[test]
fn a_job_does_not_append_again_what_a_short_count_has_hidden() {
    for has_receipt in [true, false] {
        let rig = Rig::new(&[]);
        rig.put("log", "old");
        let follower = File::open(rig.path(1, "log")).unwrap();
        let job = rig.job(
            "fd = os.open('log', os.O_WRONLY | os.O_APPEND); data = bytes(30 << 20); pause()
count = os.write(fd, data); attempt('rest', lambda: os.write(fd, data[count:]))",
        );
        if !has_receipt {
            [1, 2]
                .into_iter()
                .for_each(|node| rig.node(node).set_failpoints("journal.replay.leave_end skip"));
        }
        rig.set_failpoints("fuse.write.before_reply hold 1");
        job.go("half");
        rig.node(0).wait_for_log("failpoint fuse.write.before_reply");
        rig.replace_node(Fault::Kill, || _ = rig.shell("touch 1/log"));
        if has_receipt {
            job.expect(&["rest: 0"]);
            assert_eq!(rig.path(1, "log").metadata().unwrap().len(), 3 + (30 << 20));
        } else {
            job.expect_killed(&[]);
        }
        drop(follower);
        rig.finish();
    }
}

#[test]
fn a_failed_job_passes_nothing_on_though_its_agent_is_slow_to_wait_for_it() {
    let rig = Rig::buffering();
    let agent = loser(
        &rig,
        "job = child(lambda: (os.setpgid(0, 0), lose(), pause(), os._exit(1)))
os.waitid(os.P_PID, job, os.WEXITED | os.WNOWAIT); attempt('agent', lambda: put('done'))",
    );
    rig.replace_node(Fault::Kill, || {});
    agent.expect(&["agent: done"]);
    rig.finish();
}

#[test]
fn a_last_step_that_leaves_the_close_to_its_exit_loses_nothing() {
    let rig = Rig::new(&[]);
    rig.put("source", "pixels");
    let steps = [
        ("None", ""),
        ("os.write(fd, b'pixels')", "pixels"),
        ("os.copy_file_range(os.open('source', os.O_RDONLY), fd, 6)", "pixels"),
    ];
    for (name, (step, contents)) in steps.iter().enumerate() {
        let (node, before) = (node_of(&rig.node(0)).as_raw_nonzero(), mounts(&rig.node(0)));
        rig.set_failpoints("journal.commit.before_write sleep:50");
        let script = format!("fd = os.open('{name}', os.O_WRONLY | os.O_CREAT); {step}; os.kill({node}, 9)");
        assert!(rig.start_job(0, &script).wait().success());
        wait_until("the successor", || mounts(&rig.node(0)) > before);
        assert_eq!(rig.get(&name.to_string()), *contents, "{step}");
    }
    rig.finish();
}

/// A commit takes so long here that the kill comes first, unless the call has waited for it.
#[test]
fn an_fsync_through_a_later_descriptor_covers_the_changes_of_a_node_that_has_died() {
    let changes = [
        ("os.mkdir('shot/new')", "shot"),
        ("os.open('shot/new', os.O_WRONLY | os.O_CREAT)", "shot"),
        ("os.rename('shot/frame', 'shot/new')", "shot"),
        ("os.unlink('shot/frame')", "shot"),
        ("os.write(os.open('shot/frame', os.O_WRONLY), b'longer')", "shot/frame"),
        ("os.chmod('shot/frame', 0o600)", "shot/frame"),
    ];
    for (change, synced) in changes {
        let rig = Rig(Farm::with(3, Setup { buffered: false, ..Setup::default() }));
        let look = || rig.shell("find 1/shot -mindepth 1 -printf '%f %s %m '");
        rig.shell("mkdir 1/shot; printf old > 1/shot/frame");
        let before = look();
        rig.set_failpoints("journal.commit.before_write sleep:200");
        let _job = rig.job(&format!("{change}; pause()"));
        rig.node(0).kill();
        File::open(rig.path(1, synced)).unwrap().sync_all().unwrap();
        assert_ne!(look(), before, "{change} is lost, and confirmed");
        rig.finish();
    }
}

#[test]
fn an_fsync_of_a_directory_covers_the_buffered_names_of_a_node_that_has_died() {
    known_bug("fsync-confirmed-a-write-that-died-with-its-node", "a lost name is confirmed", || {
        let rig = Rig(Farm::new(3));
        rig.shell("mkdir 0/shots 0/shots/first; sync 0/shots");
        rig.set_failpoints(NO_COMMITS);
        rig.shell("mkdir 0/shots/second");
        rig.node(0).kill();
        let synced = File::open(rig.path(1, "shots")).unwrap().sync_all();
        assert!(synced.is_err() || rig.path(1, "shots/second").exists(), "a lost name is confirmed");
        rig.finish();
    });
}
