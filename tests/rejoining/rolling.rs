//! The nodes of an earlier release are reloaded one at a time, beside those that have not been yet.

use std::fs;
use std::path::{Path, PathBuf};

use super::rig::{Fault, Job, Rig, mounts, node_of};
use super::upgrades::busy_jobs_lose_nothing_in;
use crate::common::releases::{OLDEST, PREVIOUS, release};
use crate::common::{Farm, Setup, Signal, use_release, wait_until};

const NODES: [usize; 3] = [0, 1, 2];

/// Each node has a program of its own, as each machine has.
fn program_of(rig: &Rig, node: usize) -> PathBuf {
    rig.dir().join(format!("allmend-{node}"))
}

fn install(rig: &Rig, node: usize, from: &Path) {
    rig.shell(&format!("install {} {}", from.display(), program_of(rig, node).display()));
}

/// Nodes of an earlier `commit`. None is given `--writable-mappings`, which those did not need.
fn farm_of(commit: &str) -> Option<Rig> {
    let old = release(commit)?;
    let setup =
        Setup { mount_options: vec!["--rejoin"], first_release: Some(old.clone()), ..Setup::default() };
    let rig = Rig(Farm::with(0, setup));
    fs::create_dir_all(rig.dir().join("mnt")).unwrap();
    for node in NODES {
        install(&rig, node, &old);
        rig.spawn(node, |command| use_release(command, &program_of(&rig, node))).wait_until_mounted();
    }
    Some(rig)
}

fn reload_as(rig: &Rig, node: usize, program: &Path) {
    install(rig, node, program);
    let mount = rig.node(node);
    rig.must(["mount", &rig.url(), mount.root().to_str().unwrap(), "--rejoin", "--reload"]);
    let running = fs::read_link(format!("/proc/{}/exe", node_of(&mount).as_raw_pid())).unwrap();
    assert_eq!(running, program_of(rig, node));
}

fn reload(rig: &Rig, node: usize) {
    reload_as(rig, node, env!("CARGO_BIN_EXE_allmend").as_ref());
}

/// Starts a job on `node` that has `NODE`, and returns when it is half way.
fn job_on(rig: &Rig, node: usize, script: &str) -> Job {
    let job = rig.start_job(node, &format!("NODE = {node}\n{script}"));
    job.wait_for_log("at half");
    job
}

/// Appends to a file that all nodes append to. It reads that only up to its size, since the others may keep the end out of reach.
const APPENDER: &str = "fd = os.open('shared', os.O_WRONLY | os.O_CREAT | os.O_APPEND); say('at half'); n = 0
while not os.path.exists(f'{GO}.half'): n += os.write(fd, b'%d' % NODE)
os.close(fd); say(open('shared', 'rb').read(os.stat('shared').st_size).count(b'%d' % NODE) == n)";

/// Counts in a page that all nodes have mapped.
const COUNTER: &str = "pages = mmap.mmap(os.open('counters', os.O_RDWR), 0); counters = memoryview(pages).cast('Q'); say('at half'); n = 0
while not os.path.exists(f'{GO}.half'): counters[NODE] += 1; n += 1; time.sleep(0.01)
pages.flush(); say(counters[NODE] == n == memoryview(open('counters', 'rb').read()).cast('Q')[NODE])";

/// Stores to a new mapping, and reads that through another node.
const MAPPER: &str =
    "put(f'fresh{NODE}', b'old'); pages = mmap.mmap(os.open(f'fresh{NODE}', os.O_RDWR), 0); pause()
pages[:] = b'new'; say(get(f'../{(NODE + 1) % 3}/fresh{NODE}') == 'new')";

/// Holds a lock of each kind, and a file that has no name.
const HOLDER: &str = "put(f'whole{NODE}'); put(f'nameless{NODE}', b'pixels' * 9999); put('ranges')
fcntl.flock(os.open(f'whole{NODE}', os.O_RDONLY), fcntl.LOCK_EX); fcntl.lockf(os.open('ranges', os.O_RDWR), fcntl.LOCK_EX, 1, NODE)
fd = os.open(f'nameless{NODE}', os.O_RDONLY); os.unlink(f'nameless{NODE}'); pause(); say(os.read(fd, 99999) == b'pixels' * 9999)";

/// Requires that a new job on each node finds the locks of these `holders` taken, and no others.
#[track_caller]
fn expect_locks_of(rig: &Rig, holders: &[usize]) {
    let script = "def is_taken(lock, name, *bytes):
    fd = os.open(name, os.O_RDWR)
    try: lock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, *bytes); return False
    except BlockingIOError: return True
    finally: os.close(fd)
say([it for it in range(3) if is_taken(fcntl.flock, f'whole{it}')]); say([it for it in range(3) if is_taken(fcntl.lockf, 'ranges', 1, it)])";
    let due = format!("{holders:?}");
    NODES.into_iter().for_each(|node| rig.start_job(node, script).expect(&[&due, &due]));
}

fn jobs_lose_nothing_in_a_rolling_reload_from(commit: &str) {
    let Some(rig) = farm_of(commit) else { return };
    busy_jobs_lose_nothing_in(rig, true, |rig| {
        rig.shell("head -c 4096 /dev/zero > 0/counters");
        let jobs = [APPENDER, COUNTER, HOLDER].map(|script| NODES.map(|node| job_on(rig, node, script)));
        // The last reload is of a mount that has come from the old release, by a node of this one.
        for node in [1, 0, 2, 0] {
            reload(rig, node);
            expect_locks_of(rig, &NODES);
        }
        jobs.iter().flatten().for_each(|job| job.expect(&["True"]));
        // A running mount keeps its mode, for new mappings too.
        NODES.into_iter().for_each(|node| job_on(rig, node, MAPPER).expect(&["True"]));
    });
}

#[test]
fn jobs_keep_their_files_locks_and_mappings_in_a_rolling_reload_from_the_previous_release() {
    jobs_lose_nothing_in_a_rolling_reload_from(PREVIOUS);
}

#[test]
fn so_do_they_from_the_oldest_release() {
    jobs_lose_nothing_in_a_rolling_reload_from(OLDEST);
}

#[test]
fn a_new_supervisor_takes_such_jobs_over_from_the_previous_release_too() {
    let Some(rig) = farm_of(PREVIOUS) else { return };
    rig.shell("head -c 4096 /dev/zero > 0/counters");
    let jobs = [APPENDER, COUNTER, HOLDER].map(|script| NODES.map(|node| job_on(&rig, node, script)));
    rig.upgrade();
    expect_locks_of(&rig, &NODES);
    jobs.iter().flatten().for_each(|job| job.expect(&["True"]));
    job_on(&rig, 0, MAPPER).expect(&["True"]);
    rig.finish();
}

#[test]
fn a_reloaded_node_can_go_back_to_the_previous_release() {
    let (Some(rig), Some(old)) = (farm_of(PREVIOUS), release(PREVIOUS)) else { return };
    rig.shell("head -c 4096 /dev/zero > 0/counters");
    let jobs = [APPENDER, COUNTER, HOLDER].map(|script| NODES.map(|node| job_on(&rig, node, script)));
    reload(&rig, 0);
    reload_as(&rig, 0, &old);
    expect_locks_of(&rig, &NODES);
    jobs.iter().flatten().for_each(|job| job.expect(&["True"]));
    rig.finish();
}

#[test]
fn the_previous_release_refuses_a_mount_that_this_one_has_begun_and_its_mappings_go_on() {
    let (Some(rig), Some(old)) = (farm_of(PREVIOUS), release(PREVIOUS)) else { return };
    rig.node(0).leave();
    install(&rig, 0, env!("CARGO_BIN_EXE_allmend").as_ref());
    let mount = rig.spawn(0, |command| use_release(command, &program_of(&rig, 0)));
    mount.wait_until_mounted();
    install(&rig, 0, &old);
    rig.run(["mount", &rig.url(), mount.root().to_str().unwrap(), "--rejoin", "--reload"])
        .expect_refusal("did not start");
    assert!(mount.log().contains("unmount it first"));
    let script = "put('texture'); say(mmap.mmap(os.open('texture', os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)[:])";
    rig.start_job(0, script).expect(&["b'job'"]);
    rig.finish();
}

/// Kills the process of `node`, and waits for its successor.
fn kill(rig: &Rig, node: usize) {
    let mount = rig.node(node);
    let before = mounts(&mount);
    mount.signal_node(Signal::KILL);
    wait_until("the successor", || mounts(&mount) > before);
}

#[test]
fn jobs_go_on_when_an_old_and_a_new_node_are_killed_half_way_through_a_rolling_reload() {
    let Some(rig) = farm_of(PREVIOUS) else { return };
    const READER: &str =
        "put(f'read{NODE}', b'pixels' * 9999); fd = os.open(f'read{NODE}', os.O_RDONLY); pause()
say(os.read(fd, 99999) == b'pixels' * 9999)";
    const WRITER: &str =
        "fd = os.open(f'log{NODE}', os.O_WRONLY | os.O_CREAT); os.write(fd, b'one'); os.fsync(fd); pause()
os.write(fd, b'two'); os.close(fd); say(get(f'../{(NODE + 1) % 3}/log{NODE}') == 'onetwo')";
    rig.shell("touch 0/whole{0,1}");
    let jobs = [READER, WRITER].map(|script| NODES.map(|node| job_on(&rig, node, script)));
    let bystanders = [APPENDER, HOLDER].map(|script| job_on(&rig, 2, script));
    rig.shell("rm 2/read?; sync 0 1 2");

    reload(&rig, 0);
    [0, 1].into_iter().for_each(|node| kill(&rig, node));
    // This one is killed between the install and the reload, so that the new program takes over from a dead old one.
    install(&rig, 1, env!("CARGO_BIN_EXE_allmend").as_ref());
    kill(&rig, 1);
    expect_locks_of(&rig, &[2]);
    [1, 2].into_iter().for_each(|node| reload(&rig, node));
    expect_locks_of(&rig, &[2]);
    jobs.iter().flatten().chain(&bystanders).for_each(|job| job.expect(&["True"]));
    rig.finish();
}

#[test]
fn an_orphan_of_a_job_that_the_old_release_has_barred_stays_barred() {
    let Some(rig) = farm_of(PREVIOUS) else { return };
    let job = rig.job(
        "put('result', b'first'); fcntl.flock(os.open('result', os.O_RDONLY), fcntl.LOCK_EX); pause()
step = lambda name: (os.closerange(3, 99), pause(name), attempt(name, lambda: put(ROOT + 'result', b'stale')))
child(lambda: step('member')); child(lambda: (os.setsid(), step('daemon')))",
    );
    rig.replace_node(Fault::Kill, || _ = rig.shell("flock 1/result sh -c 'printf later >1/result'"));
    job.go("half");
    wait_until("its steps", || ["at member", "at daemon"].iter().all(|line| job.log().contains(line)));
    job.wait();
    reload(&rig, 0);
    for name in ["member", "daemon"] {
        job.go(name);
        wait_until("its try", || job.log().contains(&format!("{name}: ")));
        assert!(job.log().contains(&format!("{name}: EIO")), "{}", job.log());
    }
    assert_eq!(rig.get("result"), "later");
    rig.finish();
}

#[test]
fn a_script_publishes_nothing_that_its_step_has_lost_under_the_old_release() {
    let Some(rig) = farm_of(PREVIOUS) else { return };
    let script = rig.job(
        "put('frame.part', b'------')
def render():
    os.setpgid(0, 0); pages = mmap.mmap(os.open('frame.part', os.O_RDWR), 0); pages[:] = b'pixels'; pause()
if ending(child(render)) == 0: os.rename('frame.part', 'frame')",
    );
    rig.replace_node(Fault::Kill, || {});
    reload(&rig, 0);
    script.go("half");
    script.wait();
    // The store may have been saved in time.
    assert!(fs::read(rig.path(1, "frame")).ok().is_none_or(|it| it == b"pixels"));
    rig.finish();
}

#[test]
fn a_reader_of_a_growing_log_goes_on_through_the_last_old_nodes_reload() {
    let Some(rig) = farm_of(PREVIOUS) else { return };
    [1, 2].iter().for_each(|node| reload(&rig, *node));
    rig.put("log", "old");
    let reader = rig.job(
        "fd = os.open('log', os.O_RDONLY); os.read(fd, 9); pause(); say('at call'); attempt('read', lambda: os.pread(fd, 3, 0))",
    );
    let (appender, mount) = (
        job_on(&rig, 1, "fd = os.open('log', os.O_WRONLY | os.O_APPEND); pause(); os.write(fd, b'more')"),
        rig.node(0),
    );
    install(&rig, 0, env!("CARGO_BIN_EXE_allmend").as_ref());
    let began = std::time::Instant::now();
    super::ends::during_an_upgrade(&rig, || {
        appender.go("half");
        wait_until("the append", || fs::metadata(rig.path(2, "log")).unwrap().len() == 7);
        reader.go_until_asleep_in(&["notify"]);
    });
    // A successor that is later than this may have been given up on.
    let was_prompt = began.elapsed() < std::time::Duration::from_millis(4500);
    appender.expect(&[]);
    reader.wait();
    assert!(!was_prompt || reader.log().contains("read: b'old'"), "{}{}", reader.log(), mount.log());
    rig.finish();
}
