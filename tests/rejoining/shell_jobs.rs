//! Real shell jobs and a real database, under an agent with a shared log, while their node keeps ending.
//! `ALLMEND_TEST_FAULTS` says how often.

use std::collections::BTreeSet;
use std::fs;
use std::thread::sleep;
use std::time::Duration;

use super::rig::{Fault, Rig};
use crate::common::{Farm, Setup, wait_until};

/// Each is a step that writes the job's frame. `$0` is the job's name.
const STEPS: [&str; 8] = [
    "sh -ec \"$RENDER\"",
    "timeout 600 sh -ec \"$RENDER\"",
    "su nobody -ps /bin/sh -c \"$RENDER\"",
    "setsid -w sh -ec \"$RENDER\" | cat",
    "seq 3000 | sed -n p > frame",
    "echo \"frame: ; $RENDER\" > Makefile; make -s",
    "flock ../lock sh -ec 'n=$(cat ../count); echo $((n + 1)) 1<> ../count; echo $n > ticket'; eval \"$RENDER\"",
    "sqlite3 -bail -cmd '.log stderr' -cmd '.timeout 60000' ../jobs.db \"insert into jobs values ('$0')\"; eval \"$RENDER\"",
];

const AGENT: &str = "
import itertools, threading
log = os.open(f'log{node}', os.O_WRONLY | os.O_APPEND); os.environ['RENDER'] = 'seq 3000 > frame'; pause()
def keep_running(kind, step):
    for number in itertools.takewhile(lambda _: not os.path.exists(f'{GO}.stop'), itertools.count()):
        name, script = f'job{node}.{kind}.{number}', f'mkdir -m 777 $0; cd $0; echo $0; {step}; touch done'
        status = subprocess.call(['bash', '-eo', 'pipefail', '-c', script, name], stdout=log, stderr=log, start_new_session=True)
        say(f'{status} {name}'); time.sleep(0.1)
for job in enumerate(steps): threading.Thread(target=keep_running, args=job).start()";

#[test]
fn no_job_ends_with_0_and_wrong_output_and_no_mount_dies() {
    let faults = std::env::var("ALLMEND_TEST_FAULTS").map_or(12, |count| count.parse().unwrap());
    let (mount_options, time_limit) = (vec!["--rejoin"], Duration::from_secs(180 + 10 * faults));
    let rig =
        Rig(Farm::with(3, Setup { mount_options, time_limit, private_network: true, ..Setup::default() }));
    rig.shell("cd 1; touch log0 log2 lock; echo 0 > count; sqlite3 jobs.db 'create table jobs (name)'");
    let agents = [0, 2].map(|node| rig.start_job(node, &format!("node, steps = {node}, {STEPS:?}{AGENT}")));
    for agent in &agents {
        agent.wait_for_log("at half");
        agent.go("half");
    }
    for (number, fault) in
        (0..faults).zip([Fault::Kill, Fault::Cut, Fault::Upgrade, Fault::Pause].iter().cycle())
    {
        sleep(Duration::from_millis(50 + number * 37 % 200));
        rig.renew(*fault);
    }
    let before = agents[0].log().len();
    for kind in 0..STEPS.len() {
        wait_until("a later job to succeed", || {
            agents[0].log()[before..].contains(&format!("\n0 job0.{kind}."))
        });
    }
    agents.iter().for_each(|agent| agent.go("stop"));
    assert!(agents.iter().all(|agent| agent.wait().success()));

    let rows = rig.shell("sqlite3 1/jobs.db 'pragma integrity_check; select * from jobs'");
    let (rows, frame, mut tickets) =
        (BTreeSet::from_iter(rows.lines()), rig.shell("seq 3000"), BTreeSet::new());
    assert!(rows.contains("ok"));
    let errors = rig.shell("sed /^job/d 1/log2");
    let outcomes = agents[0].log() + &agents[1].log();
    let outcomes =
        Vec::from_iter(outcomes.lines().filter_map(|it| it.split_once(' ')).filter(|it| it.0 != "at"));
    // The first `fsync` of a file that has lost a write reports that, on any node.
    let failed = outcomes.iter().filter(|(status, name)| *status != "0" && name.starts_with("job2")).count();
    assert!(
        failed <= errors.matches("(5) full_fsync").count(),
        "jobs have failed on a healthy node: {errors}"
    );
    for (status, name) in &outcomes {
        if *status == "0" || fs::exists(rig.path(1, name).join("done")).unwrap() {
            assert!(rig.get(&format!("{name}/frame")) == frame, "{name} has left a wrong frame");
            assert_eq!(rig.get(&format!("{name}/done")), "");
            match name.split('.').nth(1) {
                Some("6") => {
                    assert!(tickets.insert(rig.get(&format!("{name}/ticket"))), "{name} has shared its lock")
                }
                Some("7") => assert!(rows.contains(name), "{name} has lost its row"),
                _ => {}
            }
        }
    }
    println!("{} of {} jobs failed", outcomes.iter().filter(|it| it.0 != "0").count(), outcomes.len());
    rig.finish();
}
