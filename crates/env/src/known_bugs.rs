//! Marks a test as expected to fail, because the bug that it shows is still open.
//!
//! Such a test says in the output what it saw. `bug` is the bug's file in `journal/bugs/`,
//! without its ending. `symptom` is a part of the message with which the test is expected to panic.

use std::io::Write;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

/// A test that takes longer is left behind, so that it cannot hang the others.
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(Debug, PartialEq)]
enum Outcome {
    ShowedItsBug,
    Passed,
    FailedOtherwise(String),
    Hung,
}

/// Runs a test that fails every time. Panics if it passes, or fails in another way.
#[track_caller]
pub fn known_bug(bug: &str, symptom: &str, test: impl FnOnce() + Send + 'static) {
    // nextest ends a hung test itself, and `scripts/test` may leave a simulation without a processor for minutes.
    let patience = if std::env::var_os("NEXTEST").is_some() { Duration::MAX } else { PATIENCE };
    let outcome = run(symptom, patience, test);
    report(bug, &outcome);
    assert_eq!(outcome, Outcome::ShowedItsBug, "if {bug} is fixed, take its mark off this test");
}

/// Runs a test that fails by chance, if `$ALLMEND_TEST_RACES` is set. It only reports what happened.
// The switch shows which races can still be lost. Off, since they take up to three minutes each and cannot fail.
// `scripts/soak` turns it on. See `journal/decisions/running-the-tests.md`.
pub fn known_race(bug: &str, symptom: &str, test: impl FnOnce() + Send + 'static) {
    if std::env::var_os("ALLMEND_TEST_RACES").is_none_or(|value| value.is_empty()) {
        return skipped("a known race, which runs with ALLMEND_TEST_RACES=1");
    }
    note("RACE", &format!("{bug}: {:?}", run(symptom, PATIENCE, test)));
}

/// Says that this test cannot be made on this machine, and why. The test should then return.
///
/// The harness can only count it as passed, so it is also added to the file that `$ALLMEND_TEST_SKIPS` names, which
/// `scripts/test` prints last.
pub fn skipped(reason: &str) {
    note("SKIPPED", reason);
}

fn note(kind: &str, text: &str) {
    let line = format!("{kind} {}: {text}\n", std::thread::current().name().unwrap_or("a test"));
    std::io::stderr().write_all(line.as_bytes()).ok();
    if let Some(path) = std::env::var_os("ALLMEND_TEST_SKIPS") {
        let list = std::fs::File::options().append(true).open(path);
        list.and_then(|mut list| list.write_all(line.as_bytes())).expect("$ALLMEND_TEST_SKIPS names a file");
    }
}

fn run(symptom: &str, patience: Duration, test: impl FnOnce() + Send + 'static) -> Outcome {
    let (passed, ending) = channel();
    let name = std::thread::current().name().unwrap_or("known bug").to_owned();
    let thread = std::thread::Builder::new().name(name).spawn(move || {
        test();
        passed.send(()).ok();
    });
    let thread = thread.expect("a test can start a thread");
    if ending.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) {
        return Outcome::Hung;
    }
    let Err(panic) = thread.join() else { return Outcome::Passed };
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    match formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default() {
        message if message.contains(symptom) => Outcome::ShowedItsBug,
        message => Outcome::FailedOtherwise(message.to_owned()),
    }
}

/// Writes past the test harness, which hides what a passing test prints.
fn report(bug: &str, outcome: &Outcome) {
    writeln!(std::io::stderr(), "expected to fail, by journal/bugs/{bug}.md: {outcome:?}").ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_expected_failure_counts_as_the_bug() {
        assert_eq!(run("zeros", PATIENCE, || panic!("it read zeros")), Outcome::ShowedItsBug);
        assert_eq!(run("zeros", PATIENCE, || ()), Outcome::Passed);
        let other = run("zeros", PATIENCE, || panic!("no mount"));
        assert_eq!(other, Outcome::FailedOtherwise("no mount".into()));
    }

    #[test]
    fn a_test_that_hangs_is_left_behind() {
        let (_release, released) = channel::<()>();
        assert_eq!(run("zeros", Duration::from_millis(1), move || _ = released.recv()), Outcome::Hung);
    }
}
