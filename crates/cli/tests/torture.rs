//! Short runs of `allmend torture`, with real processes and real mounts.

mod common;

use std::process::Command;

use common::{Farm, allmend, wait_until};

#[test]
fn the_promises_hold_through_a_kill_a_pause_a_partition_and_a_disk_crash() {
    let run = Command::new(env!("CARGO_BIN_EXE_allmend"))
        .args(["torture", "--nodes", "3", "--rate", "1500", "--duration", "1s", "--seed", "1"])
        .args(["--faults", "kill,pause,partition,disk-crash"])
        .output()
        .unwrap();
    let (progress, verdict) = (String::from_utf8_lossy(&run.stderr), String::from_utf8_lossy(&run.stdout));
    assert!(run.status.success(), "{progress}\n{verdict}");
}

#[test]
fn a_recorder_judges_agents_that_die_with_their_nodes() {
    let farm = Farm::new(3);
    let recorder = farm.start(allmend("torture --recorder 127.0.0.1:0 --nodes 3 --duration 15s".split(' ')));
    let listening = recorder.wait_for_log("listening on ");
    let start_agent = |node| {
        let mut command = allmend(["torture", "--report-to", listening.rsplit(' ').next().unwrap()]);
        command.arg("--agent").arg(farm.node(node).root());
        farm.start(command)
    };
    let mut agents = [0, 1, 2].map(start_agent);
    recorder.wait_for_log("the load begins");
    let is_running = || !recorder.log().contains("reading everything back");
    for (deaths, node) in (0..3).cycle().take_while(|_| is_running()).enumerate() {
        let opens = || farm.node(node).counter("/fuse/calls/open");
        wait_until("the victim to have done some work", || opens() > 500 || !is_running());
        farm.node(node).kill();
        if deaths % 2 == 0 {
            agents[node].kill();
            agents[node] = start_agent(node);
        }
        farm.mount(node);
    }
    assert!(recorder.wait().success(), "{}", recorder.log());
    drop(agents);
    farm.finish();
}
