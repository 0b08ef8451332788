//! Short runs of `allmend torture`: real processes, real mounts, and each kind of fault that is named, once.

use std::process::Command;

use allmend_torture::calls::has_io_uring;

fn torture(flags: &[&str]) {
    if flags.contains(&"--races") && !has_io_uring() {
        allmend_env::skipped("its races by io_uring, which is forbidden");
    }
    verdict_of(&[&["--rate", "1500"], flags].concat());
}

fn verdict_of(flags: &[&str]) -> String {
    let run = Command::new(env!("CARGO_BIN_EXE_allmend"))
        .args(["torture", "--nodes", "3", "--duration", "1s", "--seed", "1"])
        .args(flags)
        .output()
        .unwrap();
    let (progress, verdict) = (String::from_utf8_lossy(&run.stderr), String::from_utf8_lossy(&run.stdout));
    assert!(run.status.success(), "{progress}\n{verdict}");
    verdict.into()
}

#[test]
fn a_run_with_rejoining_brings_work_back_from_the_trash_under_a_quota() {
    let verdict = verdict_of(&["--rejoin", "--quotas", "--trash", "--writable-mappings=even"]);
    assert!(verdict.contains("came back from the trash"), "{verdict}");
}

#[test]
fn the_promises_hold_through_a_kill_a_pause_a_partition_and_a_disk_crash() {
    torture(&["--faults", "kill,pause,partition,disk-crash"]);
}

#[test]
fn so_they_do_on_three_luns_of_which_one_crashes_one_holds_writes_through_a_fence_and_one_is_added() {
    torture(&["--luns", "3", "--faults", "disk-crash,held-write,add-lun,kill"]);
}

#[test]
fn so_they_do_amid_snapshots() {
    torture(&["--snapshots", "--faults", "kill,disk-crash"]);
}

#[test]
fn so_they_do_with_writable_mappings() {
    torture(&["--writable-mappings", "--faults", "kill,pause,partition,disk-crash"]);
}

#[test]
fn no_race_with_a_store_is_lost_through_a_kill_a_cut_link_and_a_fence() {
    torture(&["--writable-mappings", "--races", "--faults", "kill,link,fence"]);
}

#[test]
fn no_job_that_stores_to_a_mapping_is_misled_by_rejoining() {
    verdict_of(&["--rejoin", "--writable-mappings"]);
}

/// The kill comes just behind the cut, where bystanders cannot be judged, so the run must add another.
#[test]
fn the_fine_print_holds_and_no_race_is_lost_through_a_kill_a_cut_link_and_a_fence() {
    torture(&["--fine-print", "--corners", "--races", "--faults", "kill,link,fence"]);
}

#[test]
fn the_promises_hold_through_a_failover_and_through_deaths_during_one() {
    torture(&["--controllers", "2", "--faults", "failover,deadly-failover", "--writable-mappings=even"]);
}

/// Without faults it would be over in two seconds, which is too short to draw each of the 23 scripts.
#[test]
fn a_run_goes_on_until_each_of_its_checks_has_had_a_turn() {
    torture(&["--fine-print", "--corners", "--races", "--writable-mappings=even", "--faults"]);
}
