//! `allmend measure`, which is also the bench's one test on real mounts.

use std::fs;
use std::process::Command;

const ALLMEND: &str = env!("CARGO_BIN_EXE_allmend");

/// Returns what it printed.
fn measure(options: &str) -> String {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut command = Command::new(ALLMEND);
    command
        .args("measure --nodes 3 --size 16G --slots 8 --journal-size 16M --dir".split(' '))
        .arg(dir.path());
    let output =
        command.args(options.split(' ')).args(["--scale", "0.02", "--warm-up", "0s"]).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert!(output.status.success(), "{printed}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0, "it leaves nothing behind");
    printed
}

#[test]
fn another_file_system_is_measured_alternately_and_drawn_beside_allmend() {
    let (other, out) = (tempfile::tempdir_in("/dev/shm").unwrap(), tempfile::tempdir().unwrap());
    (0..3).for_each(|node| std::os::unix::fs::symlink(".", other.path().join(node.to_string())).unwrap());
    let (mounts, results) = (other.path().display(), out.path().display());
    let printed =
        measure(&format!("--against tmpfs={mounts} --case mixed --case parents --out {results} -- -d 500ms"));
    assert!(
        printed.contains("| allmend | tmpfs |") && printed.contains("| parents | operations/s |"),
        "{printed}"
    );
    assert!(fs::read_to_string(out.path().join("comparison.svg")).unwrap().contains("mixed"));
}

#[test]
fn closing_a_small_file_is_counted_to_wait_for_its_data_and_then_its_commit() {
    let printed = measure("--mount-args --count-waits\t--buffered -- -w private --rate 200 -d 1s");
    let flush = printed.lines().find(|line| line.starts_with("flush")).expect(&printed);
    assert!(matches!(flush.split_whitespace().nth(2), Some("1" | "2")), "{printed}");
}

#[test]
fn a_killed_node_is_replayed_and_the_job_time_lost_is_reported() {
    let printed = measure("--fault kill --victims 1 --every 4 --down 1 -- --rate 500 --sequential -d 5s");
    assert!(printed.contains("kill [0] at") && printed.contains("of job time lost"), "{printed}");
}

#[test]
fn a_small_farm_comes_through_every_drill() {
    let printed = measure("--drill --rejoin --rack-size 1 -- -d 1s");
    for drill in ["start", "kill-rack", "stop-rack", "blackout", "costs", "half", "fsck"] {
        assert!(printed.lines().any(|line| line.starts_with(drill)), "{printed}");
    }
}
