//! A farm whose mounts rejoin, and jobs that stop half way until they are told to go on.

use std::fs;
use std::ops::Deref;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use allmend_rig::MOUNTED;
use rustix::process::{Pid, kill_process};

use crate::common::network::{address, disk_path};
use crate::common::{Farm, Node, Process, Setup, Signal, wait_for, wait_until};

/// What every job can use. It begins in a process group of its own, in the root of node 0.
const PRELUDE: &str = r#"
import errno, fcntl, mmap, os, subprocess, sys, time
GO, ROOT = sys.argv[1:]
def say(text): os.write(1, f"{text}\n".encode())
def pause(name="half"):
    say(f"at {name}")
    while not os.path.exists(f"{GO}.{name}"): time.sleep(0.005)
def park(name="half"): say(f"at park {os.getpid()}\nat {name}"); time.sleep(9999)
def attempt(name, call):
    try: say(f"{name}: {call()}")
    except OSError as error: say(f"{name}: {errno.errorcode[error.errno]}")
def put(path, data=b"job"):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT); os.write(fd, data); os.close(fd)
    return "done"
def get(path):
    with open(path, "rb") as file: return file.read().decode()
def child(work):
    if (pid := os.fork()) == 0:
        work(); os._exit(0)
    return pid
def ending(pid): return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
os.setpgid(0, 0); os.chdir(ROOT)
"#;

/// Keeps every write from the disk.
pub const NO_COMMITS: &str = "fs.write_back.before_data hold\njournal.commit.before_write hold";

/// Holds an overwrite whose bytes have reached the disk. It has put them in place, as on a full volume.
pub const AFTER_OVERWRITE_IN_PLACE: &str = "fs.write_back.before_map hold\nfs.write.move skip";

/// How node 0 ends.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill,
    /// It is paused until it has been fenced. So is its supervisor, which would start the successor.
    Pause,
    /// It loses every packet until then.
    Cut,
    Upgrade,
}

pub const FAULTS: [Fault; 3] = [Fault::Kill, Fault::Pause, Fault::Cut];

pub struct Rig(pub Farm);

impl Deref for Rig {
    type Target = Farm;

    fn deref(&self) -> &Farm {
        &self.0
    }
}

impl Rig {
    pub fn new(options: &[&'static str]) -> Self {
        Self::with(options, Setup::default())
    }

    pub fn with_writable_mappings(options: &[&'static str]) -> Self {
        Self::with(options, Setup::with_writable_mappings())
    }

    fn with(options: &[&'static str], setup: Setup) -> Self {
        let mount_options = [&["--rejoin"], options].concat();
        Self(Farm::with(3, Setup { mount_options, private_network: true, ..setup }))
    }

    /// One on which a write returns before it is durable, and so can be lost.
    pub fn buffering() -> Self {
        Self::new(&["--confirm-within", "5ms"])
    }

    /// Starts a job, and returns when it has come to its first `pause()`.
    pub fn job(&self, script: &str) -> Job {
        let job = self.start_job(0, script);
        job.wait_for_log("at half");
        job
    }

    pub fn start_job(&self, node: usize, script: &str) -> Job {
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        let go = self.dir().join(format!("go-{}", NEXT.fetch_add(1, Ordering::Relaxed)));
        let mut command = Command::new("python3");
        command.args(["-I", "-c", &format!("{PRELUDE}{script}")]).arg(&go).arg(self.path(node, ""));
        Job { process: self.start(command), go }
    }

    /// Writes a file through node 1, in place.
    pub fn put(&self, name: &str, contents: &str) {
        self.shell(&format!("printf {contents} 1<> 1/{name}"));
    }

    pub fn get(&self, name: &str) -> String {
        fs::read_to_string(self.path(1, name)).unwrap()
    }

    /// Replaces the failpoints of node 0.
    pub fn set_failpoints(&self, table: &str) {
        self.node(0).set_failpoints(table);
    }

    /// Ends node 0, runs `meanwhile` if it can be kept away for that long, and returns when its successor serves.
    pub fn replace_node(&self, fault: Fault, meanwhile: impl FnOnce()) {
        let mount = self.node(0);
        let (before, fences) = (mounts(&mount), self.fences());
        self.end_node(fault, || {
            wait_until("the fence", || self.fences() > fences);
            meanwhile();
        });
        wait_until("the successor", || {
            assert_eq!(mount.exit_status(), None, "the mount has ended");
            mounts(&mount) > before
        });
    }

    /// Kills node 0, and has node 1 take every lock of the file with this `name` meanwhile.
    pub fn lose_locks_of(&self, name: &str) {
        let script = format!(
            "fd = os.open('{name}', os.O_WRONLY); fcntl.flock(fd, fcntl.LOCK_EX); fcntl.lockf(fd, fcntl.LOCK_EX)"
        );
        self.replace_node(Fault::Kill, || self.start_job(1, &script).expect(&[]));
    }

    pub fn end_node(&self, fault: Fault, meanwhile: impl FnOnce()) {
        let (mount, own) = (self.node(0), [address(0), disk_path(0)]);
        let node = node_of(&mount);
        mount.set_later_failpoints("");
        match fault {
            Fault::Kill => {
                mount.pause();
                kill_process(node, Signal::KILL).unwrap();
                meanwhile();
                mount.resume();
            }
            Fault::Pause => {
                mount.pause();
                kill_process(node, Signal::STOP).unwrap();
                meanwhile();
                kill_process(node, Signal::CONT).unwrap();
                mount.resume();
            }
            Fault::Cut => {
                let all = ["127.0.0.0/8".to_owned()];
                self.cut(&[(&own, &all), (&all, &own)]);
                meanwhile();
                self.cut(&[]);
            }
            Fault::Upgrade => unreachable!("see `upgrade`"),
        }
    }

    /// Has another `allmend mount` take the place of node 0's.
    pub fn upgrade(&self) {
        let old = self.node(0);
        self.mount(0);
        assert!(old.wait().success(), "{}", old.log());
    }

    /// Either of those.
    pub fn renew(&self, fault: Fault) {
        match fault {
            Fault::Upgrade => self.upgrade(),
            _ => self.replace_node(fault, || {}),
        }
    }

    /// How often node 0 has been fenced.
    pub fn fences(&self) -> usize {
        [1, 2].map(|index| self.node(index).log().matches("(node0) is fenced").count()).iter().sum()
    }
}

/// How many nodes have served this `mount`.
pub fn mounts(mount: &Node) -> usize {
    mount.log().matches(MOUNTED).count()
}

/// The node that a supervisor runs.
pub fn node_of(mount: &Node) -> Pid {
    wait_for("a node", || mount.node_process())
}

pub struct Job {
    process: Process,
    go: PathBuf,
}

impl Deref for Job {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Job {
    /// Ends its `pause` of this name.
    pub fn go(&self, name: &str) {
        fs::write(self.go.with_extension(name), "").unwrap();
    }

    /// Lets it go on until it has said `at call`, and sleeps in a function of the kernel with one of these `names`.
    pub fn go_until_asleep_in(&self, names: &[&str]) {
        self.go("half");
        self.wait_for_log("at call");
        wait_until("its call", || {
            let function = fs::read_to_string(format!("/proc/{}/wchan", self.pid())).unwrap();
            names.iter().any(|name| function.contains(name))
        });
    }

    /// Checks that a takeover has killed it, when it had said only these `lines`.
    #[track_caller]
    pub fn expect_killed(&self, lines: &[&str]) {
        self.expect(lines);
        assert_eq!(self.wait().signal(), Some(libc::SIGKILL));
    }

    /// Checks that its `count` processes have ended that were at a `park()`, which nothing else lets them leave.
    #[track_caller]
    pub fn expect_parked_killed(&self, count: usize) {
        let log = self.log();
        let ids = Vec::from_iter(log.lines().filter_map(|line| line.strip_prefix("at park ")));
        assert_eq!(ids.len(), count, "{log}");
        let runs = |id: &&str| {
            fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|it| !it.contains("zombie"))
        };
        wait_until("the parked processes to end", || !ids.iter().any(runs));
    }

    /// Lets it run to its end, and checks what it has said besides its pauses.
    #[track_caller]
    pub fn expect(&self, lines: &[&str]) {
        self.go("half");
        let (status, log) = (self.wait(), self.log());
        assert_eq!(Vec::from_iter(log.lines().filter(|line| !line.starts_with("at "))), lines, "{status}");
    }
}
