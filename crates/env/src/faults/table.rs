//! Failpoints in a real process.
//!
//! The file named by `$ALLMEND_FAILPOINTS` is read at start and on SIGUSR1. Each line is
//! `name action [skip-count]`, and takes effect once the failpoint has been passed `skip-count` times:
//!
//! | action     | effect                                            |
//! |------------|---------------------------------------------------|
//! | `kill`     | SIGKILL                                           |
//! | `stop`     | SIGSTOP, once                                     |
//! | `hang`     | the whole event loop stands still for good        |
//! | `hold`     | every task that gets there waits until the line goes |
//! | `sleep:MS` | every task that gets there sleeps                 |
//! | `skip`     | a step that asks [`is_skipped`](super::is_skipped) is left out |
//!
//! Tests wait for two lines on standard error: `failpoints loaded` and `failpoint NAME`.

use std::io::Write;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use tokio::signal::unix::{SignalKind, signal};

const HOLD_POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Action {
    Kill,
    Stop,
    Hang,
    Hold,
    Skip,
    Sleep(Duration),
}

struct Rule {
    name: String,
    action: Action,
    skip: u64,
    passes: u64,
}

impl Rule {
    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let name = words.next()?.to_owned();
        let action = match words.next()? {
            "kill" => Action::Kill,
            "stop" => Action::Stop,
            "hang" => Action::Hang,
            "hold" => Action::Hold,
            "skip" => Action::Skip,
            other => Action::Sleep(Duration::from_millis(other.strip_prefix("sleep:")?.parse().ok()?)),
        };
        let skip = words.next().map_or(Some(0), |count| count.parse().ok())?;
        Some(Self { name, action, skip, passes: 0 })
    }

    fn same_line(&self, other: &Self) -> bool {
        (&self.name, self.action, self.skip) == (&other.name, other.action, other.skip)
    }
}

fn rules() -> MutexGuard<'static, Vec<Rule>> {
    static RULES: Mutex<Vec<Rule>> = Mutex::new(Vec::new());
    RULES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Bypasses the log's filter and buffers: the process may be gone a moment later.
fn announce(line: String) {
    let _ = std::io::stderr().write_all((line + "\n").as_bytes());
}

/// Loads the table now and at each SIGUSR1.
// `ALLMEND_FAILPOINTS` gains a stop at an exact step; its cost was not measured. Off, since it can kill the node.
// Turn it on to reproduce a crash. See `journal/decisions/recovery-tests.md`.
pub(crate) fn watch() {
    let Some(path) = std::env::var_os("ALLMEND_FAILPOINTS") else { return };
    let mut reloads = signal(SignalKind::user_defined1()).expect("SIGUSR1 can be caught");
    load(path.as_ref());
    crate::spawn(async move {
        while reloads.recv().await.is_some() {
            load(path.as_ref());
        }
    });
}

fn load(path: &Path) {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let mut rules = rules();
    let old = std::mem::take(&mut *rules);
    for line in text.lines().filter(|line| !line.trim().is_empty()) {
        let Some(mut rule) = Rule::parse(line) else {
            announce(format!(
                "ignoring `{line}`: write `name kill|stop|hang|hold|skip|sleep:MS [skip-count]`"
            ));
            continue;
        };
        rule.passes = old.iter().find(|old| old.same_line(&rule)).map_or(0, |old| old.passes);
        rules.push(rule);
    }
    announce(format!("failpoints loaded: {}", rules.len()));
}

/// Counts a pass, and says what is to happen at it.
pub(super) fn hit(name: &str) -> Option<Action> {
    let mut rules = rules();
    let rule = rules.iter_mut().find(|rule| rule.name == name)?;
    rule.passes += 1;
    let due = match rule.action {
        Action::Stop => rule.passes - 1 == rule.skip,
        _ => rule.passes > rule.skip,
    };
    due.then_some(rule.action)
}

pub(super) async fn perform(name: &str, action: Action) {
    announce(format!("failpoint {name}"));
    let raise = |signal| kill_process(getpid(), signal).expect("a process may signal itself");
    match action {
        Action::Kill => raise(Signal::KILL),
        Action::Stop => raise(Signal::STOP),
        Action::Sleep(duration) => crate::sleep(duration).await,
        Action::Skip => {}
        Action::Hang => std::thread::sleep(Duration::MAX),
        Action::Hold => {
            while rules().iter().any(|rule| rule.name == name && rule.action == Action::Hold) {
                crate::sleep(HOLD_POLL).await;
            }
        }
    }
}
