//! An upgrade fails no job, and one that cannot be made changes nothing.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::rig::{Rig, mounts, node_of};
use crate::common::{Farm, Setup, Signal, use_release, wait_until};

fn busy_jobs_lose_nothing(options: &[&'static str], maps_shared: bool) {
    busy_jobs_lose_nothing_in(Rig::with_writable_mappings(options), maps_shared, |rig| {
        (0..3).for_each(|_| rig.upgrade())
    });
}

pub fn busy_jobs_lose_nothing_in(rig: Rig, maps_shared: bool, upgrades: impl FnOnce(&Rig)) {
    rig.shell("cd 1; head -c 8192 /dev/zero > mapped; cp /bin/sleep .");
    let until = "say('at half'); n = 0\nwhile not os.path.exists(f'{GO}.half'):\n    n += 1;";
    let mut jobs = vec![
        rig.job(&format!("fd = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND); {until} os.write(fd, b'%d,' % n)
os.close(fd); say(get('log') == ''.join(f'{{it + 1}},' for it in range(n)))")),
        rig.job(&format!("os.mkdir('shot'); os.chdir('shot'); {until} put('part', b'%d' % n); os.rename('part', str(n)); n > 1 and os.unlink(str(n - 1))
say(os.listdir('.') == [get(str(n))])")),
        rig.job(&format!("fd = os.open('.', os.O_TMPFILE | os.O_RDWR); {until} os.pwrite(fd, b'%9d' % n * 99999, 0); assert int(os.pread(fd, 9, 9000)) == n
os.link(f'/proc/self/fd/{{fd}}', 'named', src_dir_fd=fd, follow_symlinks=True); say(int(get('named')[:9]) == n)")),
        rig.job(&format!("{until} subprocess.run(['./sleep', '0'], check=True)\nsay(True)")),
    ];
    if maps_shared {
        jobs.push(rig.job(&format!("pages = mmap.mmap(os.open('mapped', os.O_RDWR), 0); counter = memoryview(pages).cast('Q'); {until} counter[600] += 1
pages.flush(); say(counter[600] == n)")));
    }
    upgrades(&rig);
    jobs.iter().for_each(|job| job.expect(&["True"]));
    assert!(!rig.node(1).log().contains("is fenced") && !rig.node(2).log().contains("is fenced"));
    rig.finish();
}

#[test]
fn busy_jobs_lose_nothing_in_an_upgrade() {
    busy_jobs_lose_nothing(&[], true);
}

#[test]
fn nor_without_writable_mappings() {
    busy_jobs_lose_nothing_in(Rig::new(&[]), false, |rig| (0..3).for_each(|_| rig.upgrade()));
}

#[test]
fn nor_on_the_oldest_kernel() {
    busy_jobs_lose_nothing(&["--oldest-kernel"], false);
}

/// The hand-over drops the pages that a waiting read has pinned.
#[test]
fn a_read_into_a_shared_mapping_reaches_its_file() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.shell("cd 1; head -c 4096 /dev/zero > mapped; seq 100000 > source");
    let job = rig.job(
        "pages = mmap.mmap(os.open('mapped', os.O_RDWR), 0); fd = os.open('source', os.O_RDONLY); source = get('source').encode()
say('at half'); n = lost = 0
while not os.path.exists(f'{GO}.half'):
    n = (n + 1) % 9999; os.preadv(fd, [pages], n); lost += pages[:] != source[n:n + 4096]
say(lost)",
    );
    (0..8).for_each(|_| rig.upgrade());
    job.expect(&["0"]);
    rig.finish();
}

#[test]
fn a_job_that_has_slept_on_a_mapped_semaphore_since_before_the_upgrade_is_woken_from_another_node() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.shell("head -c 4096 /dev/zero > 1/locks");
    let map = "import ctypes; c, pages = ctypes.CDLL(None), mmap.mmap(os.open('locks', os.O_RDWR), 0)
semaphore = ctypes.byref(ctypes.c_int.from_buffer(pages))";
    let waiter =
        rig.job(&format!("{map}; c.sem_init(semaphore, 1, 0); say('at half'); say(c.sem_wait(semaphore))"));
    rig.upgrade();
    rig.start_job(1, &format!("{map}; c.sem_post(semaphore)")).expect(&[]);
    waiter.expect(&["0"]);
    rig.finish();
}

#[test]
fn a_lock_stays_with_its_job_while_others_wait_for_it() {
    let rig = Rig::new(&[]);
    ["whole", "range", "theirs"].iter().for_each(|name| rig.put(name, "x"));
    let take = |name: &str| match name {
        "range" => "fcntl.lockf(os.open('range', os.O_RDWR), fcntl.LOCK_EX, 4, 2)".to_owned(),
        _ => format!("fcntl.flock(os.open('{name}', os.O_RDONLY), fcntl.LOCK_EX)"),
    };
    let wait =
        |node, name| rig.start_job(node, &format!("say('at half'); {}; say(get('state'))", take(name)));
    let holder = rig.job(&format!("{}; {}; pause(); put('state', b'after')", take("whole"), take("range")));
    let theirs = rig.start_job(1, &format!("{}; pause()", take("theirs")));
    theirs.wait_for_log("at half");
    rig.put("state", "while");
    let waiters = [wait(1, "whole"), wait(2, "range"), wait(0, "whole"), wait(0, "theirs")];
    let interrupted = wait(0, "theirs");
    for (node, count) in [(0, 3), (1, 1), (2, 1)] {
        wait_until("the waits", || rig.node(node).counter("/fuse/unanswered") == count);
    }
    (0..2).for_each(|_| rig.upgrade());
    interrupted.kill();
    holder.expect(&[]);
    theirs.expect(&[]);
    waiters.iter().for_each(|waiter| waiter.expect(&["after"]));
    rig.finish();
}

const LOCKER: &str = "put('lock'); fcntl.flock(os.open('lock', os.O_RDONLY), fcntl.LOCK_EX)";

/// Has the supervisor of node 0 start an upgrade, in which the old node has these `failpoints`.
fn begin_reload(rig: &Rig, failpoints: &str) {
    rig.set_failpoints(failpoints);
    rig.node(0).set_later_failpoints("");
    rig.node(0).signal(Signal::HUP);
}

/// To give the kernel the smaller size would take the page of that fault, which only the successor will fill.
#[test]
fn a_page_fault_that_waits_for_the_successor_holds_up_no_save_on_another_node() {
    let rig = Rig::new(&[]);
    rig.put("scene", "longer");
    let job = rig.job(&format!(
        "{LOCKER}; pages = mmap.mmap(os.open('scene', os.O_RDONLY), 0, prot=mmap.PROT_READ); pause()
say('at call'); say(pages[:]); say(put('done'))"
    ));
    begin_reload(&rig, "fuse.handover.bequeathed hold");
    rig.node(0).wait_for_failpoint("fuse.handover.bequeathed");
    job.go_until_asleep_in(&["request_wait", "folio", "page"]);
    let saver = rig.start_job(1, "os.truncate('scene', 2)");
    wait_until("the cut", || fs::metadata(rig.node(2).path("scene")).unwrap().len() == 2);
    rig.shell("cd 2; printf cals >> scene");
    rig.set_failpoints("");
    job.expect(&["b'locals'", "done"]);
    saver.expect(&[]);
    rig.finish();
}

/// The kernel answers `FIONREAD` without asking. The cut comes before the node leaves, between two nodes, and in the takeover.
#[test]
fn a_truncate_waits_until_a_node_that_is_being_upgraded_has_the_size() {
    let rig = Rig::new(&[]);
    for (round, (old, new)) in
        [("fuse.handover.bequeathed", ""), ("", "mount.heir.before_join"), ("", "fuse.takeover.judged")]
            .into_iter()
            .enumerate()
    {
        rig.put("log", "longer");
        let (reader, cutter) = (fs::File::open(rig.node(0).path("log")).unwrap(), rig.node(1).path("log"));
        let hold = |name: &str| if name.is_empty() { String::new() } else { format!("{name} hold") };
        rig.set_failpoints(&hold(old));
        rig.node(0).set_later_failpoints(&hold(new));
        rig.node(0).signal(Signal::HUP);
        rig.node(0).wait_for_failpoint(&format!("{old}{new}"));
        std::thread::scope(|scope| {
            let cut = scope.spawn(|| {
                fs::File::options().write(true).open(&cutter).unwrap().set_len(2).unwrap();
                rustix::io::ioctl_fionread(&reader)
            });
            let has_waited = || rig.node(1).log().matches("failpoint fs.shrinking.slow").count();
            let before = has_waited();
            rig.node(1).set_failpoints("fs.shrinking.slow sleep:0");
            wait_until("the truncate to wait", || cut.is_finished() || has_waited() >= before + 2);
            rig.node(1).set_failpoints("");
            rig.set_failpoints("");
            rig.node(0).set_later_failpoints("");
            assert_eq!(cut.join().unwrap(), Ok(2), "at {old}{new}");
        });
        wait_until("the upgrade", || mounts(&rig.node(0)) == round + 2);
    }
    rig.finish();
}

#[test]
fn jobs_go_on_while_the_trustees_are_slow_and_the_upgrade_is_made_all_the_same() {
    let rig = Rig::new(&[]);
    let job = rig.job(&format!("{LOCKER}; pause(); put('during'); pause('end'); say(put('after'))"));
    let set_trustees = |failpoints| [1, 2].map(|node| rig.node(node).set_failpoints(failpoints));
    set_trustees("fs.trust.after_pins hold");
    begin_reload(&rig, "");
    rig.node(1).wait_for_failpoint("fs.trust.after_pins");
    job.go("half");
    job.wait_for_log("at end");
    set_trustees("");
    wait_until("the upgrade", || mounts(&rig.node(0)) == 2);
    job.go("end");
    job.expect(&["done"]);
    rig.finish();
}

#[test]
fn a_node_that_has_handed_over_and_cannot_leave_ends_while_its_locks_are_still_kept() {
    let rig = Rig::new(&[]);
    let job = rig.job(&format!("{LOCKER}; pause(); say(put('after'))"));
    begin_reload(&rig, "fs.unmount.before_leave hold");
    wait_until("the upgrade", || mounts(&rig.node(0)) == 2);
    job.expect(&["done"]);
    rig.finish();
}

#[test]
fn a_reload_runs_the_program_that_is_installed_and_keeps_the_old_one_if_that_fails() {
    let rig = Rig::new(&[]);
    let (program, next) = (rig.dir().join("allmend"), rig.dir().join("next"));
    let install = |script: Option<&str>| {
        match script {
            Some(script) => fs::write(&next, script).unwrap(),
            None => _ = fs::copy(env!("CARGO_BIN_EXE_allmend"), &next).unwrap(),
        }
        fs::set_permissions(&next, fs::Permissions::from_mode(0o755)).unwrap();
        fs::rename(&next, &program).unwrap();
    };
    install(None);
    rig.node(0).leave();
    let mount = rig.spawn(0, |command| use_release(command, &program));
    mount.wait_until_mounted();
    let job = rig.job(
        "put('lock'); fcntl.flock(os.open('lock', os.O_RDONLY), fcntl.LOCK_EX); pause(); say(put('done'))",
    );
    let reload = || rig.run(["mount", &rig.url(), mount.root().to_str().unwrap(), "--rejoin", "--reload"]);
    let running = || fs::read_link(format!("/proc/{}/exe", node_of(&mount).as_raw_pid())).unwrap();

    install(Some("#!/bin/sh\nexit 3"));
    let first = node_of(&mount);
    reload().expect_refusal("did not start");
    assert_eq!(node_of(&mount), first);

    // This one fails only when the old node has gone.
    install(Some(&format!("#!/bin/sh\nexec {} \"$@\" --protocols 99-99", env!("CARGO_BIN_EXE_allmend"))));
    reload().expect_refusal("could not take over");
    wait_until("the old program", || mounts(&mount) == 2);
    assert!(running().to_str().unwrap().ends_with("allmend (deleted)"));

    install(None);
    reload().expect_success();
    assert_eq!(running(), program);
    mount.signal(Signal::HUP);
    wait_until("the upgrade", || mounts(&mount) == 4);
    job.expect(&["done"]);
    rig.finish();
}

#[test]
fn a_command_that_does_not_fit_the_mount_leaves_it_alone() {
    let (rig, other) = (Rig::new(&[]), crate::common::Farm::new(0));
    let (mount, node) = (rig.node(0), node_of(&rig.node(0)));
    let dir = mount.root().to_str().unwrap();
    rig.run(["mount", &rig.url(), dir, "--rejoin", "--read-only"])
        .expect_refusal("change only with an unmount");
    rig.run(["mount", "iscsi://127.0.0.1:9", dir, "--rejoin"]).expect_refusal("did not start");
    rig.run(["mount", &rig.url(), dir]).expect_refusal("a running mount is there already");
    // Its supervisor cannot be reached from another network.
    other.run(["mount", &other.url(), dir, "--rejoin"]).expect_refusal("a running mount is there already");
    assert_eq!(node_of(&mount), node);
    rig.shell("echo fine > 0/file");
    rig.finish();
}

#[test]
fn the_old_supervisor_goes_on_if_the_new_one_is_killed_half_way() {
    let rig = Rig::new(&[]);
    let old = rig.node(0);
    let job = rig.job("fd = os.open('log', os.O_WRONLY | os.O_CREAT); os.write(fd, b'one'); pause(); os.write(fd, b'two'); os.close(fd)");
    let new = rig.spawn_as(0, "node0", "fuse.takeover.judged hold", |_| {});
    new.wait_for_failpoint("fuse.takeover.judged");
    new.kill();
    wait_until("the old program", || mounts(&old) == 2);
    job.expect(&[]);
    assert_eq!(rig.get("log"), "onetwo");
    rig.finish();
}

#[test]
fn a_mount_can_be_upgraded_as_soon_as_it_is_there_however_slow_its_supervisor_is() {
    let rig = Rig::new(&[]);
    rig.node(0).leave();
    rig.spawn_as(0, "node0", "mount.supervisor.keep sleep:2000", |_| {}).wait_until_mounted();
    rig.upgrade();
    rig.finish();
}

#[test]
fn busy_jobs_lose_nothing_while_a_lun_is_added_and_each_successor_finds_it() {
    let further = Farm::unformatted(Setup::default());
    let rig = Rig(Farm::with(3, Setup { mount_options: vec!["--rejoin"], ..Setup::default() }));
    busy_jobs_lose_nothing_in(rig, false, |rig| {
        rig.must(["lun", "add", &rig.url(), &further.url()]);
        (0..2).for_each(|_| rig.upgrade());
    });
}
