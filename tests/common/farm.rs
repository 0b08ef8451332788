//! A disk process, a volume on it, and nodes, all in a directory that is removed afterwards.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;

use allmend_rig::network::{cut_command, keep_command};
use allmend_rig::{BUFFERED, Cluster, Launcher, WRITABLE_MAPPINGS, clear_mounts, tethered};

use super::network::{self, DISK_ADDRESS};
use super::process::FarmLauncher;
use super::{Node, PATIENCE, Process, Signal, hangs};

/// A node that keeps its event loop busy for longer, and so would lose its lease, panics.
const TURN_MAX_MS: &str = "500";

/// How to build a [`Farm`].
#[derive(Clone)]
pub struct Setup {
    pub size: &'static str,
    pub slots: u16,
    pub journal_size: &'static str,
    pub disk_options: Vec<&'static str>,
    pub mount_options: Vec<&'static str>,
    /// Whether its nodes have `--writable-mappings`, but for those with `--oldest-kernel`, which cannot.
    pub writable_mappings: bool,
    /// Whether they have `--buffered`, without which a crash has next to nothing to lose. Its variable overrides the default.
    pub buffered: bool,
    /// Whether all its processes run in a network of their own, whose links can be [cut](Farm::cut).
    pub private_network: bool,
    /// After this long every process is killed, which turns a hung call into a failed one.
    pub time_limit: Duration,
    /// Another release's program, to make the volume and to run its first nodes.
    pub first_release: Option<PathBuf>,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            size: "16G",
            slots: 8,
            journal_size: "16M",
            disk_options: Vec::new(),
            mount_options: Vec::new(),
            writable_mappings: false,
            buffered: std::env::var_os(BUFFERED).is_none(),
            private_network: false,
            time_limit: Duration::from_secs(180),
            first_release: None,
        }
    }
}

impl Setup {
    pub fn with_writable_mappings() -> Self {
        Self { writable_mappings: true, ..Self::default() }
    }
}

/// How a command ended, and all that it printed.
#[derive(Debug)]
pub struct Outcome {
    pub status: ExitStatus,
    pub output: String,
}

/// Every method takes `&self`, so threads can share a farm. If the test fails, the logs are printed.
pub struct Farm {
    setup: Setup,
    dir: PathBuf,
    cluster: Arc<Cluster<FarmLauncher>>,
    url: Mutex<String>,
    /// Every node ever started, with its index.
    nodes: Mutex<Vec<(usize, Arc<Node>)>>,
    _timer: Sender<()>,
}

impl Farm {
    /// A fresh volume with nodes `0..nodes` mounted.
    pub fn new(nodes: usize) -> Self {
        Self::with(nodes, Setup::default())
    }

    /// The same for a test that maps a file through a descriptor that can write.
    pub fn with_writable_mappings(nodes: usize) -> Self {
        Self::with(nodes, Setup::with_writable_mappings())
    }

    pub fn with(nodes: usize, setup: Setup) -> Self {
        let farm = Self::unformatted(setup);
        let Setup { slots, journal_size, .. } = farm.setup;
        let release =
            |command: &mut Command| farm.setup.first_release.iter().for_each(|it| use_release(command, it));
        let mut mkfs =
            allmend(["mkfs", &farm.url(), "--slots", &slots.to_string(), "--journal-size", journal_size]);
        release(&mut mkfs);
        farm.run_command(mkfs).expect_success();
        let nodes: Vec<_> = (0..nodes).map(|index| farm.spawn(index, release)).collect();
        nodes.iter().for_each(|node| node.wait_until_mounted());
        farm
    }

    /// Only a blank disk.
    pub fn unformatted(setup: Setup) -> Self {
        let farm = Self::empty(setup);
        farm.start_disk();
        farm
    }

    /// A disk that somebody else serves, as it is. An emulated one takes long to reboot.
    pub fn on_disk(url: String) -> Self {
        let farm = Self::empty(Setup { time_limit: Duration::from_secs(600), ..Setup::default() });
        *farm.url.lock().unwrap() = url;
        farm
    }

    /// Only a directory.
    pub fn empty(setup: Setup) -> Self {
        static SWEPT: Once = Once::new();
        SWEPT.call_once(remove_abandoned_farms);
        let dir = scratch().join(format!("{}{}-{}", prefix(), std::process::id(), next_number()));
        fs::create_dir_all(dir.join("log")).unwrap();
        let network = setup.private_network.then(|| Process::start(keep_command(), &dir.join("network")));
        if let Some(keeper) = &network {
            keeper.wait_for_log("ready");
        }
        let cluster = Arc::new(Cluster::new(FarmLauncher { dir: dir.clone(), network }, &dir));
        let doomed = Arc::downgrade(&cluster);
        let _timer = hangs::watch(&dir, setup.time_limit, move || {
            doomed.upgrade().inspect(|cluster| cluster.kill_nodes());
        });
        Self { setup, dir, cluster, url: Mutex::default(), nodes: Mutex::default(), _timer }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn url(&self) -> String {
        self.url.lock().unwrap().clone()
    }

    pub fn disk(&self) -> Arc<Process> {
        Arc::new(Process::new(self.cluster.disk().expect("a disk was started")))
    }

    /// Starts the disk; or starts it again, on the same port, once it has been killed.
    pub fn start_disk(&self) {
        let url = self.url();
        let fresh = format!("{}:0", if self.setup.private_network { DISK_ADDRESS } else { "127.0.0.1" });
        let listen = url.strip_prefix("iscsi://").map_or(&*fresh, |rest| rest.split('/').next().unwrap());
        let mut command = self.cluster.disk_command("serve");
        command.args(["--size", self.setup.size, "--listen", listen]).args(&self.setup.disk_options);
        self.cluster.start_disk(command).unwrap();
        *self.url.lock().unwrap() = self.cluster.wait_for_disk(PATIENCE).unwrap();
    }

    /// The disk's address and port.
    pub fn portal(&self) -> String {
        self.url().trim_start_matches("iscsi://").split('/').next().unwrap().to_owned()
    }

    /// Has an ordinary user serve a disk on the port of the dead one, as like it as what he can read allows.
    pub fn start_impostor(&self) -> Process {
        fs::create_dir(self.dir.join("impostor")).unwrap();
        std::os::unix::fs::chown(self.dir.join("impostor"), Some(7000), None).unwrap();
        let imitate = r#"if cp disk/disk.json impostor; then (cd disk; for file in *; do touch "../impostor/$file"; done); fi
            exec /proc/self/fd/3 disk serve --dir impostor --listen "$0" --size "$1""#;
        let script = r#"exec 3<"$0"; exec setpriv --reuid 7000 --regid 7000 --clear-groups bash -c "$@""#;
        let mut command = Command::new("bash");
        command.args(["-c", script, env!("CARGO_BIN_EXE_allmend"), imitate, &self.portal(), self.setup.size]);
        command.current_dir(&self.dir);
        let impostor = self.start(command);
        impostor.wait_for_log("iscsi://");
        impostor
    }

    /// Makes a new volume one of the oldest kind, for the nodes that join it from now on.
    pub fn clear_features(&self) {
        allmend_env::block_on(async {
            let disk =
                allmend_iscsi::connect(&self.url().parse().unwrap(), Default::default()).await.unwrap();
            let mut superblock = allmend_fs::read_superblock(&disk).await.unwrap();
            superblock.features = Default::default();
            disk.register(7).await.unwrap();
            for offset in [0, superblock.copy_addr().offset()] {
                disk.write(offset, superblock.encode()).await.unwrap();
            }
            disk.unregister().await.unwrap();
        });
    }

    /// Kills the disk, and starts it again with a larger size.
    pub fn enlarge_disk(&mut self, size: &'static str) {
        self.disk().kill();
        self.setup.size = size;
        self.start_disk();
    }

    /// The latest incarnation with this index.
    pub fn node(&self, index: usize) -> Arc<Node> {
        let nodes = self.nodes.lock().unwrap();
        nodes.iter().rev().find(|node| node.0 == index).expect("the node was started").1.clone()
    }

    /// Kills the watchdog of a node without `--rejoin`.
    pub fn kill_watchdog(&self, index: usize) {
        let pid = self.node(index).pid();
        self.shell(&format!("kill -9 $(cat /proc/{pid}/task/{pid}/children)"));
    }

    /// `path` as node `index` sees it.
    pub fn path(&self, index: usize, path: impl AsRef<Path>) -> PathBuf {
        self.dir.join(format!("mnt/{index}")).join(path)
    }

    /// Mounts a new incarnation named `nodeINDEX`, over the dead one if there is one.
    #[track_caller]
    pub fn mount(&self, index: usize) -> Arc<Node> {
        let node = self.spawn(index, |_| {});
        node.wait_until_mounted();
        node
    }

    /// Starts an incarnation without waiting for it. `adjust` may add options or environment variables.
    pub fn spawn(&self, index: usize, adjust: impl FnOnce(&mut Command)) -> Arc<Node> {
        self.spawn_as(index, &format!("node{index}"), "", adjust)
    }

    /// The same under any name, and with `failpoints` set from its first instruction.
    pub fn spawn_as(
        &self,
        index: usize,
        name: &str,
        failpoints: &str,
        adjust: impl FnOnce(&mut Command),
    ) -> Arc<Node> {
        let mount = self.dir.join(format!("mnt/{index}"));
        // This fails on a dead mount, which the node is to replace.
        let _ = fs::create_dir_all(&mount);
        let table = self.dir.join(format!("failpoints-{}", next_number()));
        fs::write(&table, failpoints).unwrap();
        let url = self.url().replace(DISK_ADDRESS, &network::disk_path(index));
        let process = self.cluster.start_node(&url, &mount, name, &format!("node{index}"), |command| {
            command.env("ALLMEND_TURN_MAX_MS", TURN_MAX_MS).env("ALLMEND_FAILPOINTS", &table);
            if self.setup.private_network {
                command.args(["--listen", &format!("{}:0", network::address(index))]);
            }
            command.envs(self.setup.writable_mappings.then_some((WRITABLE_MAPPINGS, "true")));
            command.envs(self.setup.buffered.then_some((BUFFERED, "true")));
            adjust(command.args(&self.setup.mount_options));
            if command.get_args().any(|it| it == "--oldest-kernel") {
                command.env_remove(WRITABLE_MAPPINGS);
            }
        });
        let node = Arc::new(Node { process: Process::new(process.unwrap()), mount, failpoints: table });
        self.nodes.lock().unwrap().push((index, node.clone()));
        node
    }

    /// Starts any program. Use this and not [`Command::spawn`], whose child inherits files on mounts.
    pub fn start(&self, command: Command) -> Process {
        let log = self.dir.join(format!("output-{}", next_number()));
        Process::new(self.cluster.launcher.start(command, &log).unwrap())
    }

    /// Silently drops what the first addresses of each pair send to the second. It replaces any earlier cut.
    #[track_caller]
    pub fn cut(&self, links: &[(&[String], &[String])]) {
        assert!(self.setup.private_network, "only a private network may be cut");
        self.run_command(cut_command(links)).expect_success();
    }

    #[track_caller]
    pub fn run_command(&self, command: Command) -> Outcome {
        let process = self.start(command);
        Outcome { status: process.wait(), output: process.log() }
    }

    /// Runs `allmend` with these arguments.
    #[track_caller]
    pub fn run(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Outcome {
        self.run_command(allmend(arguments))
    }

    /// The same, and it must succeed.
    #[track_caller]
    pub fn must(&self, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> String {
        self.run(arguments).expect_success()
    }

    /// Runs a script in the directory of mounts, where node 0 is `0/`. It must succeed.
    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        let mut command = Command::new("bash");
        command.args(["-euo", "pipefail", "-c", script]).current_dir(self.dir.join("mnt"));
        self.run_command(command).expect_success()
    }

    /// Runs `script` in the directory of mounts. The program is `$0`, and for any user `/proc/self/fd/9`.
    pub fn with_program(&self, script: &str) -> Outcome {
        let mut command = Command::new("bash");
        command.args(["-euc", &format!("exec 9<\"$0\"\n{script}"), env!("CARGO_BIN_EXE_allmend")]);
        command.current_dir(self.dir().join("mnt"));
        self.run_command(command)
    }

    /// Has every running node leave cleanly.
    #[track_caller]
    pub fn unmount_all(&self) {
        let mut nodes: Vec<_> = self.nodes.lock().unwrap().iter().map(|node| node.1.clone()).collect();
        nodes.retain(|node| node.exit_status().is_none());
        nodes.iter().for_each(|node| node.signal(Signal::TERM));
        nodes.iter().for_each(|node| node.leave());
    }

    /// How a test ends: everything unmounts, no node has panicked, and `fsck` finds nothing wrong.
    #[track_caller]
    pub fn finish(&self) {
        self.unmount_all();
        for (index, node) in self.nodes.lock().unwrap().clone() {
            assert!(!node.log().contains("panicked"), "node {index} panicked");
        }
        self.must(["fsck", &self.url()]);
    }
}

impl Outcome {
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert!(self.status.success(), "{}:\n{}", self.status, self.output);
        self.output
    }

    /// It must have failed, without a panic, and have said `text`.
    #[track_caller]
    pub fn expect_refusal(self, text: &str) {
        let Self { status, output } = self;
        let clear = output.contains(text) && !output.contains("panicked");
        assert!(!status.success() && clear, "expected a refusal with `{text}`, but got {status}:\n{output}");
    }
}

impl Drop for Farm {
    fn drop(&mut self) {
        self.cluster.tear_down();
        if std::thread::panicking() {
            eprint!("{}", hangs::logs(&self.dir));
        }
        remove_farm(&self.dir);
    }
}

/// The program under test, with these arguments.
pub fn allmend(arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
    let mut command = tethered(env!("CARGO_BIN_EXE_allmend"));
    command.args(arguments);
    command
}

/// Has a `command` of [`allmend`] run another `program`.
pub fn use_release(command: &mut Command, program: &Path) {
    let mut other = tethered(program.to_str().unwrap());
    other.args(command.get_args().skip(other.get_args().len()));
    other.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    *command = other;
}

fn next_number() -> usize {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

/// How the names of farms begin. A process id follows, which says nothing to a test in another PID namespace.
/// It is short, since the path of a socket may have only 108 bytes.
fn prefix() -> String {
    format!("allmend-{:04x}-", fs::metadata("/proc/self/ns/pid").unwrap().ino() as u16)
}

fn scratch() -> PathBuf {
    std::env::var_os("ALLMEND_TEST_DIR").map_or_else(|| "/dev/shm".into(), PathBuf::from)
}

fn remove_farm(dir: &Path) {
    for mount in fs::read_dir(dir.join("mnt")).into_iter().flatten().flatten() {
        clear_mounts(&mount.path());
    }
    let _ = fs::remove_dir_all(dir);
}

/// Clears up after test programs that were killed.
fn remove_abandoned_farms() {
    for entry in fs::read_dir(scratch()).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        let owner = name.strip_prefix(&prefix()).and_then(|rest| rest.split('-').next()?.parse::<u32>().ok());
        if owner.is_some_and(|pid| !Path::new(&format!("/proc/{pid}")).exists()) {
            remove_farm(&entry.path());
        }
    }
}
