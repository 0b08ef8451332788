//! Runs a scenario on each kind of mount, and fails with the count of its wrong answers on each.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::{self, Debug, Display};
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use rustix::mount::{MountPropagationFlags, mount_bind, mount_change};
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use crate::common::{Farm, Outcome, Setup, in_parallel, wait_until};

pub const PAGE: usize = 4096;

/// What `unshare` is told for a container: processes, mounts and a `/proc` of its own.
pub const CONTAINER: [&str; 3] = ["--pid", "--kill-child", "--mount-proc"];

/// How the nodes are started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Ordinary,
    /// With nothing that is newer than Linux 5.14.
    OldestKernel,
    /// In one container with their callers.
    Container,
    /// No nodes at all, but one local directory. This shows that a scenario asks for nothing impossible.
    Local,
}

const KINDS: [Kind; 4] = [Kind::Ordinary, Kind::OldestKernel, Kind::Container, Kind::Local];

thread_local! {
    static HAS_REPEATED: Cell<bool> = const { Cell::new(false) };
}

// `ALLMEND_TEST_LONG` gains minutes of each race, on every kind of mount; how much more that finds was not
// measured. Off, to keep CI short. Turn it on after a change of `fuse/src/cache`. The journal has no entry on the
// switch, and `journal/decisions/mapped-pages.md` on the races.
fn is_long() -> bool {
    std::env::var_os("ALLMEND_TEST_LONG").is_some()
}

/// How often to try something, by default and in a long run.
pub fn tries(short: usize, long: usize) -> usize {
    if is_long() { long } else { short }
}

/// What a scenario is given: the mounts, and a place to count its answers.
pub struct Rig {
    pub kind: Kind,
    pub writable_mappings: bool,
    mounts: Vec<PathBuf>,
    answers: AtomicUsize,
    wrong: Mutex<BTreeMap<String, usize>>,
}

impl Rig {
    pub fn path(&self, node: usize, path: impl AsRef<Path>) -> PathBuf {
        self.mounts[node].join(path)
    }

    /// Counts one answer. Wrong ones with the same description are added up.
    pub fn check(&self, is_right: bool, describe: impl FnOnce() -> String) {
        self.count_right(1);
        if !is_right {
            *self.wrong.lock().unwrap().entry(describe()).or_default() += 1;
        }
    }

    pub fn check_eq<T: PartialEq + Debug>(&self, found: T, expected: T, what: impl Display) {
        self.check(found == expected, || format!("{what}: {found:?} instead of {expected:?}"));
    }

    /// For loops so tight that a shared counter would slow them.
    pub fn count_right(&self, answers: usize) {
        self.answers.fetch_add(answers, SeqCst);
    }

    pub fn answers(&self) -> usize {
        self.answers.load(SeqCst)
    }
}

impl Display for Rig {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let wrong = self.wrong.lock().unwrap();
        write!(out, "{} wrong of {}", wrong.values().sum::<usize>(), self.answers())?;
        wrong.iter().take(60).try_for_each(|(what, count)| write!(out, "\n{count:>8} x {what}"))
    }
}

/// Plays `scenario` on so many nodes.
pub fn judge(nodes: usize, scenario: impl Fn(&Rig)) {
    judge_on(&[Kind::Ordinary, Kind::OldestKernel], nodes, scenario);
}

/// The same with `--writable-mappings`, which the oldest kernel refuses.
pub fn judge_mapped(nodes: usize, scenario: impl Fn(&Rig)) {
    judge_mapped_on(&[Kind::Ordinary], nodes, scenario);
}

/// The same on these kinds.
pub fn judge_mapped_on(usual: &[Kind], nodes: usize, scenario: impl Fn(&Rig)) {
    let setup = Setup { writable_mappings: true, ..setup() };
    judge_kinds(usual, (nodes, setup), scenario);
}

/// The same as [`judge`] for a scenario in which it matters who calls, and even a short run includes a container.
pub fn judge_users(nodes: usize, scenario: impl Fn(&Rig)) {
    judge_on(&[Kind::Ordinary, Kind::OldestKernel, Kind::Container], nodes, scenario);
}

/// The same as [`judge`] on these kinds. A long run adds all others.
pub fn judge_on(usual: &[Kind], nodes: usize, scenario: impl Fn(&Rig)) {
    judge_kinds(usual, (nodes, setup()), scenario);
}

fn judge_kinds(usual: &[Kind], farm: (usize, Setup), scenario: impl Fn(&Rig)) {
    let is_chosen = |kind: &Kind| match std::env::var("ALLMEND_TEST_KINDS") {
        Ok(names) => names.split(',').any(|name| name == format!("{kind:?}")),
        Err(_) => {
            usual.contains(kind) || is_long() && !(farm.1.writable_mappings && *kind == Kind::OldestKernel)
        }
    };
    let (mut report, mut is_exact) = (String::new(), true);
    for kind in KINDS.into_iter().filter(is_chosen) {
        if kind == Kind::Container {
            // That run has all of the test's scenarios.
            if HAS_REPEATED.replace(true) {
                continue;
            }
            let outcome = repeat_test_in_container();
            report += &format!("in a container:{}", outcome.output);
            is_exact &= outcome.status.success() && outcome.output.contains(" 1 passed");
            continue;
        }
        let rig = play(kind, farm.clone(), &scenario);
        report += &format!("{}, {kind:?}: {rig}\n", test_name());
        is_exact &= rig.answers() > 0 && rig.wrong.lock().unwrap().is_empty();
    }
    assert!(is_exact && (HAS_REPEATED.get() || !report.is_empty()), "\n{report}");
    print!("{report}");
}

pub fn test_name() -> String {
    std::thread::current().name().expect("a test's thread has its name").into()
}

/// Runs the calling test once more, as another process, with ordinary nodes.
fn repeat_test_in_container() -> Outcome {
    let farm = Farm::empty(setup());
    let mut command = Command::new("unshare");
    command.args(CONTAINER).arg(std::env::current_exe().unwrap()).args([
        "--exact",
        &test_name(),
        "--nocapture",
    ]);
    command.env("ALLMEND_TEST_KINDS", "Ordinary").env("ALLMEND_TEST_DIR", farm.dir());
    let test = farm.start(command);
    // Its farms have their own time limits.
    while test.exit_status().is_none() {
        std::thread::sleep(Duration::from_millis(20));
    }
    Outcome { status: test.wait(), output: test.log() }
}

fn setup() -> Setup {
    let mut setup = Setup::default();
    setup.time_limit *= tries(1, 20) as u32;
    setup
}

fn play(kind: Kind, (nodes, setup): (usize, Setup), scenario: impl Fn(&Rig)) -> Rig {
    let writable_mappings = setup.writable_mappings;
    let play_on = |mounts: Vec<PathBuf>| {
        set_mode(&mounts[0], 0o755);
        let rig =
            Rig { kind, writable_mappings, mounts, answers: AtomicUsize::new(0), wrong: Mutex::default() };
        scenario(&rig);
        rig
    };
    if kind == Kind::Local {
        let dir = tempfile::tempdir().unwrap();
        return play_on(vec![dir.path().to_owned(); nodes]);
    }
    let mut setup = setup;
    setup.mount_options.extend((kind == Kind::OldestKernel).then_some("--oldest-kernel"));
    let farm = Farm::with(nodes, setup);
    let rig = play_on((0..nodes).map(|node| farm.node(node).root().to_owned()).collect());
    farm.finish();
    rig
}

/// Such a node would have to guess at every caller's groups.
#[test]
fn a_node_refuses_to_mount_where_it_could_not_see_its_callers() {
    let farm = Farm::new(0);
    let refuses = |index, unshare: &[&str], reason| {
        let node = farm.spawn(index, |command| run_through(&[&["unshare"], unshare].concat(), command));
        Outcome { status: node.wait(), output: node.log() }.expect_refusal(reason);
    };
    refuses(0, &["--pid", "--kill-child"], "/proc is not that of its PID namespace");
    share(&farm.path(1, ""));
    refuses(
        1,
        &[&CONTAINER[..], &["--propagation=unchanged"]].concat(),
        "would propagate out of its PID namespace",
    );
    farm.finish();
}

/// Lets what is mounted on `dir` in another mount namespace show in this one.
fn share(dir: &Path) {
    fs::create_dir_all(dir).unwrap();
    mount_bind(dir, dir).unwrap();
    mount_change(dir, MountPropagationFlags::SHARED).unwrap();
}

/// Changes a node's command line, which is `setpriv --pdeathsig KILL PROGRAM...`.
pub fn run_through(before_program: &[&str], command: &mut Command) {
    let mut confined = Command::new(command.get_program());
    confined.args(command.get_args().take(2)).args(before_program).args(command.get_args().skip(2));
    confined.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    *command = confined;
}

/// Runs `work`, while each of `threads` threads repeats `step` with its own number.
pub fn beside<T>(threads: usize, step: impl Fn(usize) + Sync, work: impl FnOnce() -> T) -> T {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let (is_stopped, started) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let _stop = Stop(&is_stopped);
        for thread in 0..threads {
            let (step, is_stopped, started) = (&step, &is_stopped, &started);
            scope.spawn(move || {
                started.fetch_add(1, SeqCst);
                while !is_stopped.load(SeqCst) {
                    step(thread);
                }
            });
        }
        wait_until("the threads to start", || started.load(SeqCst) == threads);
        work()
    })
}

/// Keeps the processor for a moment, which differs from round to round so that a race is met at each of its steps.
pub fn stagger(round: usize, longest: Duration) {
    let (began, delay) = (std::time::Instant::now(), longest * (round * 37 % 101) as u32 / 100);
    while began.elapsed() < delay {
        std::hint::spin_loop();
    }
}

/// Makes this thread a user without privileges for good. His own group has the same number.
pub fn become_user(user: u32, groups: &[u32]) {
    set_thread_groups(&groups.iter().map(|group| Gid::from_raw(*group)).collect::<Vec<_>>()).unwrap();
    set_thread_gid(Gid::from_raw(user)).unwrap();
    set_thread_uid(Uid::from_raw(user)).unwrap();
}

pub fn as_user<T: Send>(user: u32, groups: &[u32], work: impl Fn() -> T + Sync) -> T {
    let on_new_thread = |_| {
        become_user(user, groups);
        work()
    };
    in_parallel(1, on_new_thread).remove(0)
}

pub fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

pub fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}
