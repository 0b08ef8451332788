//! Jobs that have lost nothing go on, and see all that other nodes did meanwhile.

use std::fs;

use super::rig::{FAULTS, Fault, NO_COMMITS, Rig};
use crate::common::{Signal, wait_until};

fn jobs_go_on(fault: Fault, options: &[&'static str]) {
    let rig = Rig::new(options);
    rig.shell("cd 1; mkdir -p shot/a other; for f in asset texture replaced spliced gone; do printf old > $f; done; cp /bin/sleep .");
    let reader = rig.job(
        "fd = os.open('asset', os.O_RDONLY); os.pread(fd, 9, 0); os.fstat(fd); pause()
attempt('read', lambda: (os.fstat(fd).st_size, os.pread(fd, 9, 0), os.lseek(fd, 0, os.SEEK_END)))",
    );
    let mapper = rig.job(
        "pages = mmap.mmap(os.open('texture', os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ); pages[:3]; pause()
say(pages[:3])",
    );
    let splicer = rig.job(
        "fd, (out, into) = os.open('spliced', os.O_RDONLY), os.pipe(); os.sendfile(into, fd, 0, 9); pause()
attempt('rest', lambda: (os.sendfile(into, fd, 3, 9), os.read(out, 9)[3:]))",
    );
    let resident = rig.job(
        "os.chdir('shot/a'); listing = os.open('.', os.O_RDONLY); pause()
put('frame.part'); os.rename('frame.part', 'frame'); say(os.listdir(listing)); say(get('../beside'))
say(os.getcwd().removeprefix(ROOT))",
    );
    let writer = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(fd, b'one,'); os.fsync(fd); pause()
os.write(fd, b'three'); os.close(fd); say(get('log'))",
    );
    let keeper = rig.job(
        "put('scratch'); own, asset = os.open('scratch', os.O_RDONLY), os.open('replaced', os.O_RDONLY); os.unlink('scratch'); pause()
say((os.pread(own, 9, 0), os.pread(asset, 9, 0), get('replaced')))",
    );
    let looker = rig.job(
        "for _ in range(99): os.path.exists('gone'), os.path.exists('made'), os.stat('asset')
pause(); say((os.path.exists('gone'), os.path.exists('made'), oct(os.stat('asset').st_mode)))",
    );
    let runner = rig.job(
        "program = subprocess.Popen(['./sleep', '600']); pause()
say(os.readlink(f'/proc/{program.pid}/exe').removeprefix(ROOT)); attempt('write', lambda: put('sleep')); program.kill()",
    );
    rig.replace_node(fault, || {
        [("asset", "newer"), ("texture", "new"), ("spliced", "oldest")].iter().for_each(|(it, new)| rig.put(it, new));
        rig.shell("cd 1; printf two, >> log; printf new > next; mv next replaced; mv gone made; chmod 600 asset");
        rig.shell("cd 1; mv shot/a other/b; printf here > other/beside; for n in {1..50}; do printf BAD > reuse$n; done");
    });
    reader.expect(&["read: (5, b'newer', 5)"]);
    mapper.expect(&["b'new'"]);
    splicer.expect(&["rest: (3, b'est')"]);
    resident.expect(&["['frame']", "here", "other/b"]);
    writer.expect(&["one,two,three"]);
    keeper.expect(&["(b'job', b'old', 'new')"]);
    looker.expect(&["(False, True, '0o100600')"]);
    runner.expect(&["sleep", "write: ETXTBSY"]);
    rig.finish();
}

#[test]
fn jobs_outlive_a_kill() {
    jobs_go_on(Fault::Kill, &[]);
}

#[test]
fn jobs_outlive_a_pause() {
    jobs_go_on(Fault::Pause, &[]);
}

#[test]
fn jobs_outlive_a_cut() {
    jobs_go_on(Fault::Cut, &[]);
}

#[test]
fn jobs_outlive_a_kill_on_the_oldest_kernel() {
    jobs_go_on(Fault::Kill, &["--oldest-kernel"]);
}

/// The node still has its lease, and would answer from its caches.
#[test]
fn a_change_that_is_asked_for_after_a_cut_waits_for_the_successor() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT); os.mkdir('own'); os.fsync(fd); pause(); time.sleep(0.02); say('at write')
os.write(fd, b'late'); os.mkdir('own/late'); os.close(fd); say('done')",
    );
    rig.end_node(Fault::Cut, || {
        job.go("half");
        job.wait_for_log("at write");
        rig.shell("ls 1/own");
    });
    job.expect(&["done"]);
    assert_eq!(rig.shell("cat 1/log; ls 1/own"), "latelate\n");
    rig.finish();
}

#[test]
fn a_change_that_had_not_begun_is_made_once_and_so_is_one_that_had() {
    for options in [&[][..], &["--oldest-kernel"]] {
        let rig = Rig::new(options);
        rig.shell("cd 0; mkdir a b; touch a/old b/old");
        let rename = |dir| {
            rig.job(&format!("pause(); attempt('rename', lambda: os.rename('{dir}/old', '{dir}/new'))"))
        };
        let (begun, waiting) = (rename("a"), rig.job("pause(); attempt('mkdir', lambda: os.mkdir('b/new'))"));
        rig.set_failpoints(&format!("{NO_COMMITS}\nfuse.make.begin hold"));
        [&begun, &waiting].iter().for_each(|job| job.go("half"));
        ["fuse.make.begin", "journal.commit.before_write"]
            .iter()
            .for_each(|it| rig.node(0).wait_for_failpoint(it));
        rig.replace_node(Fault::Kill, || {});
        begun.expect(&["rename: None"]);
        waiting.expect(&["mkdir: None"]);
        assert_eq!(rig.shell("ls 0/a; ls 1/b"), "new\nnew\nold\n");
        rig.finish();
    }
}

#[test]
fn a_job_outlives_one_fault_after_another() {
    let rig = Rig::new(&[]);
    rig.put("asset", "same");
    let job = rig.job(
        "fd = os.open('asset', os.O_RDONLY); pages = mmap.mmap(fd, 0, prot=mmap.PROT_READ); say('at half')
while not os.path.exists(f'{GO}.half'): assert (os.pread(fd, 9, 0), pages[:], get('asset')) == (b'same', b'same', 'same')
say('done')",
    );
    for fault in [FAULTS, FAULTS].concat().into_iter().chain([Fault::Upgrade, Fault::Kill, Fault::Upgrade]) {
        rig.renew(fault);
    }
    job.expect(&["done"]);
    rig.finish();
}

#[test]
fn a_successor_that_dies_half_way_leaves_the_next_all_it_needs() {
    let rig = Rig::new(&[]);
    rig.put("asset", "old");
    let innocent = rig.job("fd = os.open('asset', os.O_RDONLY); pause(); say(os.pread(fd, 9, 0))");
    let keeper = rig.job("fcntl.flock(os.open('own', os.O_CREAT), fcntl.LOCK_EX); pause(); say(put('y'))");
    let locker = rig.job("fcntl.flock(os.open('asset', os.O_RDONLY), fcntl.LOCK_EX); pause(); attempt('put', lambda: put('x'))");
    let mount = rig.node(0);
    rig.end_node(Fault::Kill, || {
        rig.shell("flock 1/asset true");
        mount.set_later_failpoints("fuse.takeover.judged hold");
    });
    mount.wait_for_failpoint("fuse.takeover.judged");
    rig.replace_node(Fault::Kill, || rig.put("asset", "new"));
    innocent.expect(&["b'new'"]);
    locker.expect_killed(&[]);
    keeper.expect(&["done"]);
    rig.finish();
}

/// Its thread sleeps until that call is answered, so the process cannot finish its exit before the next one has begun.
#[test]
fn so_does_one_that_ends_in_a_call_on_its_own_mount() {
    let rig = Rig::new(&[]);
    let mount = rig.node(0);
    for (round, is_killed) in [true, false].into_iter().enumerate() {
        rig.put("asset", "longer");
        let job = rig.job("fd = os.open('asset', os.O_RDONLY); pause(); say(os.pread(fd, 9, 0))");
        rig.end_node(Fault::Kill, || {
            rig.shell("printf new > 1/asset");
            mount.set_later_failpoints("fuse.own_stat.arrived hold");
        });
        wait_until("its call", || mount.log().matches("failpoint fuse.own_stat.arrived").count() > round);
        mount.set_later_failpoints("");
        match is_killed {
            true => mount.signal_node(Signal::KILL),
            false => _ = rig.must(["fence", &rig.url(), "node0"]),
        }
        job.expect(&["b'new'"]);
    }
    rig.finish();
}

#[test]
fn a_call_that_has_waited_for_the_successor_is_followed_by_the_new_working_directory() {
    let rig = Rig::new(&[]);
    rig.shell("cd 1; mkdir -p shot/a/frames other; printf old > asset");
    let job = rig.job(
        "fd = os.open('asset', os.O_RDONLY); os.chdir('shot/a/frames'); pause(); say('at call')
os.fsync(fd); say(os.getcwd().removeprefix(ROOT))",
    );
    rig.replace_node(Fault::Kill, || {
        rig.shell("mv 1/shot/a 1/other/b");
        rig.node(0).set_later_failpoints("fuse.follow.begin sleep:20");
        job.go_until_asleep_in(&["request_wait"]);
    });
    job.expect(&["other/b/frames"]);
    rig.finish();
}

#[test]
fn a_job_can_be_killed_while_its_mount_has_no_node() {
    let rig = Rig::new(&[]);
    let job = rig.job("fd = os.open('log', os.O_WRONLY | os.O_CREAT); os.fsync(fd); pause(); say('at call'); os.listdir('.')");
    let mount = rig.node(0);
    let own = [crate::common::network::disk_path(0)];
    rig.cut(&[(&own, &own)]);
    rig.end_node(Fault::Kill, || {});
    job.go("half");
    job.wait_for_log("at call");
    wait_until("its call", || {
        fs::read_to_string(format!("/proc/{}/wchan", job.pid())).unwrap().contains("request_wait")
    });
    job.kill();
    rig.cut(&[]);
    wait_until("the successor", || super::rig::mounts(&mount) == 2);
    rig.finish();
}

#[test]
fn a_killed_job_with_many_open_files_ends_soon_all_the_same() {
    let rig = Rig::new(&[]);
    rig.put("texture", "x");
    let job = rig.job("files = [os.open('texture', os.O_RDONLY) for _ in range(40)]; pause()");
    let (mount, own) = (rig.node(0), [crate::common::network::disk_path(0)]);
    rig.cut(&[(&own, &own)]);
    rig.end_node(Fault::Kill, || {});
    let began = std::time::Instant::now();
    job.kill();
    assert!(began.elapsed().as_secs() < 15, "it took {:?}", began.elapsed());
    rig.cut(&[]);
    wait_until("the successor", || super::rig::mounts(&mount) == 2);
    rig.finish();
}

/// To read them all in one turn would cost the successor its lease, and the next one too.
#[test]
fn a_kernel_with_very_many_inodes_is_taken_over_at_the_first_try() {
    let rig = Rig::new(&[]);
    let job = rig.start_job(
        0,
        "def fill(d): os.mkdir(str(d)); [os.mknod(f'{d}/{f}') for f in range(500)]
for first in range(0, 300, 30):
    say(f'at directory {first}.')
    [ending(it) for it in [child(lambda: fill(d)) for d in range(first, first + 30)]]
os.chdir('299'); os.fsync(os.open('.', os.O_RDONLY)); pause(); say(len(os.listdir('.')) + os.stat('../7/7').st_size)",
    );
    // On a busy machine, making them takes longer than one wait allows.
    (0..300).step_by(30).for_each(|made| _ = job.wait_for_log(&format!("at directory {made}.")));
    job.wait_for_log("at half");
    rig.replace_node(Fault::Kill, || rig.put("7/7", "x"));
    rig.upgrade();
    job.expect(&["501"]);
    assert_eq!(rig.fences(), 1);
    rig.finish();
}

#[test]
fn the_process_that_wakes_futexes_is_no_part_of_the_job_that_has_started_the_mount() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.shell("head -c 4096 /dev/zero > 1/locks");
    let map = "import ctypes; c, pages = ctypes.CDLL(None), mmap.mmap(os.open('locks', os.O_RDWR), 0)
semaphore = ctypes.byref(ctypes.c_int.from_buffer(pages))";
    let waiter = rig.job(&format!(
        "{map}; c.sem_init(semaphore, 1, 0); pause(); say('at call'); say(c.sem_wait(semaphore))"
    ));
    waiter.go_until_asleep_in(&["futex"]);
    rig.set_failpoints("fuse.open.begin hold");
    rig.start_job(1, &format!("{map}; c.sem_post(semaphore)")).expect(&[]);
    rig.node(0).wait_for_failpoint("fuse.open.begin");
    // Its id, name, state, parent and group.
    let stat = rig.shell("grep -hs '(allmend-waker)' /proc/[0-9]*/stat || true");
    let words = Vec::from_iter(stat.split(' '));
    assert_eq!(words.get(4), Some(&words[0]), "{stat}");
    rig.set_failpoints("");
    waiter.expect(&["0"]);
    rig.finish();
}
