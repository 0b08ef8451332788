//! A short run of `allmend torture`: real processes, real mounts, and four kinds of fault once each.

use std::process::Command;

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
