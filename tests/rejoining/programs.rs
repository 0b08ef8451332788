//! Both sides of `ETXTBSY` while a mount changes hands, and how a successor tells that a file's contents have changed.

use rustix::process::kill_process;

use super::ends::during_an_upgrade;
use super::rig::{Fault, Job, Rig, node_of};
use crate::common::{Signal, wait_until};

/// `program` and `other` are two builds with one size and one `mtime`.
fn rig_with_builds() -> Rig {
    let rig = Rig::new(&[]);
    rig.shell(
        "cp /bin/bash 1/program; sed s/builtin/BUILTIN/g /bin/bash > 1/other; chmod 755 1/other
        touch -d @1000000000 1/program 1/other",
    );
    rig
}

/// A job that runs `program`, and after its pause says which build that is.
fn runner(rig: &Rig, node: usize) -> Job {
    let job = rig.start_job(
        node,
        "shell = subprocess.Popen(['bash', '-c', 'echo; read; type -t cd'], executable='./program', stdin=-1, stdout=-1, process_group=0)
shell.stdout.readline(); pause(); say(shell.communicate()[0].decode().strip() or 'it has failed')",
    );
    job.wait_for_log("at half");
    job
}

fn writer(rig: &Rig) -> Job {
    rig.job(
        "new = open('other', 'rb').read(); fd = os.open('program', os.O_WRONLY); pause()
attempt('written', lambda: os.write(fd, new) > 0)",
    )
}

const START: &str = "attempt('start', lambda: subprocess.call(['./program', '-c', ':']))";

fn retain_until_the_successor(rig: &Rig) {
    [1, 2].iter().for_each(|node| rig.node(*node).set_failpoints("cluster.retention.before_end hold"));
}

/// Kills node 0, and starts a `rival` that must wait for the successor, with these `words` in the log.
fn rival_of_a_prompt_successor(rig: &Rig, rival: &str, words: &str) -> Job {
    retain_until_the_successor(rig);
    let mut job = None;
    rig.replace_node(Fault::Kill, || {
        let job = job.insert(rig.start_job(1, rival));
        wait_until("the rival", || rig.node(1).log().contains(words) || !job.log().is_empty());
    });
    job.unwrap()
}

#[test]
fn a_writer_waits_for_the_successor_of_a_node_that_runs_the_program() {
    let rig = rig_with_builds();
    let job = runner(&rig, 0);
    wait_until("the pin", || rig.node(0).counter("/fuse/tails") == 1);
    let open = "attempt('open', lambda: os.open('program', os.O_WRONLY | os.O_TRUNC))";
    rival_of_a_prompt_successor(&rig, open, "which was reading it").expect(&["open: ETXTBSY"]);
    job.expect(&["builtin"]);
    rig.finish();
}

#[test]
fn a_starter_waits_for_the_successor_of_a_node_that_writes_the_program() {
    let rig = rig_with_builds();
    rig.set_failpoints("fuse.program.announced hold");
    let job = writer(&rig);
    rig.node(0).wait_for_failpoint("fuse.program.announced");
    rival_of_a_prompt_successor(&rig, START, "which was writing it").expect(&["start: ETXTBSY"]);
    job.expect(&["written: True"]);
    rig.finish();
}

#[test]
fn a_program_that_is_open_for_writing_cannot_be_started_during_an_upgrade() {
    let rig = rig_with_builds();
    let job = writer(&rig);
    let try_to_start =
        || [1, 2].iter().for_each(|node| rig.start_job(*node, START).expect(&["start: ETXTBSY"]));
    during_an_upgrade(&rig, try_to_start);
    try_to_start();
    job.expect(&["written: True"]);
    rig.start_job(1, START).expect(&["start: 0"]);
    rig.finish();
}

/// It has learned whom to ask before there were trustees, and that node has gone when it asks.
#[test]
fn nor_by_a_start_that_has_begun_before() {
    let rig = rig_with_builds();
    let job = writer(&rig);
    rig.node(1).set_failpoints("fs.running.before_asking hold");
    let starter = rig.start_job(1, START);
    rig.node(1).wait_for_failpoint("fs.running.before_asking");
    during_an_upgrade(&rig, || {
        rig.node(1).clear_failpoints();
        starter.expect(&["start: ETXTBSY"]);
    });
    job.expect(&["written: True"]);
    rig.finish();
}

#[test]
fn after_a_late_successor_a_program_fails_that_another_build_has_overwritten() {
    let rig = rig_with_builds();
    let job = runner(&rig, 0);
    rig.replace_node(Fault::Kill, || _ = rig.shell("cp -p 1/other 1/program"));
    job.expect(&["it has failed"]);
    rig.finish();
}

#[test]
fn so_does_one_whose_writer_has_yet_to_write() {
    let rig = rig_with_builds();
    let (job, mut rival) = (runner(&rig, 0), None);
    rig.replace_node(Fault::Kill, || {
        let write = "fd = os.open('program', os.O_WRONLY); pause(); os.write(fd, open('other', 'rb').read())";
        rival.insert(rig.start_job(1, write)).wait_for_log("at half");
    });
    rival.unwrap().expect(&[]);
    job.expect(&["it has failed"]);
    rig.finish();
}

#[test]
fn and_a_writer_fails_whose_program_has_been_started() {
    let rig = rig_with_builds();
    let (job, mut rival) = (writer(&rig), None);
    rig.replace_node(Fault::Kill, || rival = Some(runner(&rig, 1)));
    job.expect(&["written: ESTALE"]);
    rival.unwrap().expect(&["builtin"]);
    rig.finish();
}

/// The watchdog is paused too, and the successor is late. So only the stamp of the pages can show that they were true.
#[test]
fn a_pause_kills_no_reader_for_its_own_change_nor_for_one_that_leaves_the_contents() {
    const CHANGES: [(&str, &str); 6] = [
        ("renamed", "os.rename(name, 'new')"),
        ("removed", "os.unlink(name)"),
        ("touched", "os.utime(name, (1, 1))"),
        ("appended", "os.write(os.open(name, os.O_WRONLY | os.O_APPEND), b'more')"),
        ("locked-by-another", "pass"),
        ("overwritten-by-another", "pass"),
    ];
    let rig = Rig::new(&[]);
    let [kept @ .., overwritten] = CHANGES.map(|(name, change)| {
        rig.shell(&format!("printf old%20000s > 1/{name}; touch -d @1000000000 1/{name}"));
        rig.job(&format!(
            "name = '{name}'; fd = os.open(name, os.O_RDONLY); os.read(fd, 9); {change}; pause(); say(os.pread(fd, 3, 0))"
        ))
    });
    // So the overwrite outlasts the retention, which would vouch for all pages.
    wait_until("the pins", || rig.node(0).counter("/fuse/tails") == CHANGES.len() as u64);
    let watchdog = allmend_rig::child_of(node_of(&rig.node(0))).unwrap();
    kill_process(watchdog, Signal::STOP).unwrap();
    rig.replace_node(Fault::Pause, || {
        rig.put("overwritten-by-another", "new");
        rig.shell("touch -d @1000000000 1/overwritten-by-another; chmod 400 1/locked-by-another");
        std::thread::sleep(allmend_cluster::Timing::LEASE_MARGIN);
        kill_process(watchdog, Signal::CONT).unwrap();
    });
    kept.iter().for_each(|job| job.expect(&["b'old'"]));
    overwritten.expect_killed(&[]);
    rig.finish();
}
