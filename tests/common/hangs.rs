//! A test that hangs leaves its logs, and says where each thread waits.
//!
//! The test runner prints what a test has said only when that test ends, which a hung one may never do. So this
//! writes straight to the standard error: when a farm's time is up, and when the whole program is told to end.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, Once, Weak};
use std::time::Duration;

const LOG_LINES: usize = 40;
const STACK_FRAMES: usize = 12;
const THREADS_MAX: usize = 200;
const SIGNAL_POLL: Duration = Duration::from_millis(100);

static WATCHED: Mutex<Vec<Weak<Scene>>> = Mutex::new(Vec::new());
static IS_TERMINATED: AtomicBool = AtomicBool::new(false);

struct Scene {
    test: String,
    dir: PathBuf,
}

/// Watches the farm in `dir` until the result is dropped. If that takes longer than `limit`, reports and calls `end`.
pub(super) fn watch(dir: &Path, limit: Duration, end: impl FnOnce() + Send + 'static) -> Sender<()> {
    static HANDLED: Once = Once::new();
    HANDLED.call_once(report_on_sigterm);
    let scene =
        Arc::new(Scene { test: std::thread::current().name().unwrap_or("a test").into(), dir: dir.into() });
    WATCHED.lock().unwrap().push(Arc::downgrade(&scene));
    let (alive, dropped) = channel();
    std::thread::spawn(move || {
        if dropped.recv_timeout(limit) == Err(RecvTimeoutError::Timeout) {
            report(&format!("after {limit:?}, so its nodes are killed"), &[scene]);
            end();
        }
    });
    alive
}

fn report_on_sigterm() {
    extern "C" fn note(_signal: i32) {
        IS_TERMINATED.store(true, SeqCst);
    }
    // SAFETY: the handler only stores to an atomic.
    unsafe { libc::signal(libc::SIGTERM, note as *const () as libc::sighandler_t) };
    std::thread::spawn(|| {
        while !IS_TERMINATED.load(SeqCst) {
            std::thread::sleep(SIGNAL_POLL);
        }
        report("at SIGTERM", &WATCHED.lock().unwrap().iter().filter_map(Weak::upgrade).collect::<Vec<_>>());
        let _ = rustix::process::kill_process(rustix::process::getpid(), super::Signal::KILL);
    });
}

fn report(when: &str, scenes: &[Arc<Scene>]) {
    let tell =
        |scene: &Arc<Scene>| format!("==== {} is still running {when}\n{}", scene.test, logs(&scene.dir));
    let text = scenes.iter().map(tell).collect::<String>() + &threads_in_mounts(["/proc/self".into()]);
    let _ = std::io::stderr().write_all(text.as_bytes());
}

/// The end of each log of the farm in `dir`.
pub(super) fn logs(dir: &Path) -> String {
    let tail = |path: PathBuf| {
        let log = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let lines: Vec<_> = log.lines().collect();
        format!("---- {}\n{}\n", path.display(), lines[lines.len().saturating_sub(LOG_LINES)..].join("\n"))
    };
    entries(&dir.join("log")).into_iter().map(tail).collect()
}

/// Where the jobs and the nodes that this program has started wait. That shows each call that a node has yet to answer.
pub fn children_in_mounts() -> String {
    let parent = format!("\nPPid:\t{}\n", std::process::id());
    let is_child = |it: &PathBuf| fs::read_to_string(it.join("status")).is_ok_and(|it| it.contains(&parent));
    threads_in_mounts(entries(Path::new("/proc")).into_iter().filter(is_child))
}

/// The kernel's stack of each thread of these `processes` that is in a call on a mount, or waits for a lock.
fn threads_in_mounts(processes: impl IntoIterator<Item = PathBuf>) -> String {
    let describe = |task: PathBuf| {
        let read = |name| fs::read_to_string(task.join(name)).unwrap_or_default();
        let stack = read("stack");
        let frames = stack.lines().filter_map(|line| line.split([' ', '+']).nth(1)).take(STACK_FRAMES);
        (stack.contains("fuse") || read("stat").contains(") D ")).then(|| {
            format!(
                "{} {}: {}\n",
                task.display(),
                read("comm").trim(),
                frames.collect::<Vec<_>>().join(" < ")
            )
        })
    };
    let tasks = processes.into_iter().flat_map(|process| entries(&process.join("task")));
    let threads = tasks.filter_map(describe).take(THREADS_MAX);
    format!("---- threads that wait in the kernel\n{}", threads.collect::<String>())
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path()).collect();
    paths.sort();
    paths
}
