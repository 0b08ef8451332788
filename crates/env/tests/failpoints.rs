//! Failpoints in a real process, which is this test program run again.

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use allmend_env::{block_on, failpoint};
use rustix::process::{Pid, Signal, kill_process};

#[test]
fn a_process_is_held_until_the_line_goes_and_killed_after_its_skips() {
    if std::env::var_os("ALLMEND_FAILPOINTS").is_some() {
        return block_on(async {
            failpoint("first").await;
            for round in 0..5 {
                eprintln!("round {round}");
                failpoint("second").await;
            }
        });
    }
    let table = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&table, "first hold\n").unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap())
        .arg("--nocapture")
        .env("ALLMEND_FAILPOINTS", table.path())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "failpoint first"));
    std::fs::write(&table, "second kill 1\n").unwrap();
    kill_process(Pid::from_child(&child), Signal::USR1).unwrap();
    assert_eq!(lines.collect::<Vec<_>>(), ["failpoints loaded: 1", "round 0", "round 1", "failpoint second"]);
    assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
}
