//! `allmend up`: a whole cluster on this machine, for trying things out.
//!
//! It only runs the other subcommands, each as a process of its own. Under the directory:
//! `disk/` holds the data, `mnt/N` are the mounts, `chap` has the secrets, and `log/` and `pid/` have a file for each process.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use allmend_env::{now, random, sleep};
use allmend_format::SuperblockError;
use allmend_fs::VolumeError;
use allmend_iscsi::{Options, Url};
use allmend_rig::{
    ALLOW_NO_READ_GATE, Cluster, Launcher, MOUNTED, Process, Program, TRUST_LOCAL_USERS, is_crowd,
};
use anyhow::{Context, Result, anyhow, ensure};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::connect::read_chap;
use crate::process::{LOG_FILTER, complain, print, quit_signal};
use crate::{mkfs, mounts, size};

/// A file that says that the disk has had a volume, which damage to the disk cannot erase.
const FORMATTED: &str = "formatted";

/// The secrets that a private disk gets if it is given none. With them it proves itself to each new mount, so a user
/// who takes its port while it is down cannot pass for it.
const OWN_SECRETS: &str = "chap";

const EXAMPLES: &str = "\
Examples:
  allmend up --nodes 4 --dir /tmp/farm
  allmend up --nodes 64 --dir /dev/shm/farm --size 200T

Ctrl-C unmounts everything, also what you have mounted of its disk by hand. Run again with the same
directory, it finds the same data.";

const DEFAULT_SIZE_BYTES: u64 = 200 << 40;
const POLL: Duration = Duration::from_millis(10);
const WATCH_POLL: Duration = Duration::from_millis(250);
/// How long the nodes of a run that was killed may take to be gone.
const DYING_MAX: Duration = Duration::from_secs(5);
const STOP_MAX: Duration = Duration::from_secs(30);

/// Start a disk, a volume and several nodes on this machine. It needs root.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// How many nodes to mount, at DIR/mnt/0 and onwards.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1024))]
    nodes: u16,
    /// Where to keep the disk, the mounts, the logs and the pid files.
    #[arg(long)]
    dir: PathBuf,
    /// The size of a new disk. It is sparse. [default: 200T]
    #[arg(long, value_parser = size::parse)]
    size: Option<u64>,
    /// The slots of a new volume. [default: to suit the disk and the nodes]
    #[arg(long, value_name = "N")]
    slots: Option<u16>,
    /// The size of each journal of a new volume. [default: 256M, or less on a small disk]
    #[arg(long, value_name = "SIZE", value_parser = size::parse)]
    journal_size: Option<u64>,
    /// Where the disk listens. On a loopback address it admits only root; on any other, anyone who
    /// can reach it and knows the secret, if there is one. May be repeated: each address is a controller.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    listen: Vec<SocketAddr>,
    /// Have the disk demand the secret in this file, as USER:SECRET. With a second such line it
    /// proves itself to the nodes. [default: on a loopback address, secrets are made in DIR/chap]
    // It lets nodes on other machines in, and nobody else; its cost was not measured. Off, since every tool then
    // needs the file too. Turn it on with a --listen that others can reach. See `journal/decisions/who-may-log-in.md`.
    #[arg(long, value_name = "FILE")]
    chap_file: Option<PathBuf>,
    /// Mount with --rejoin. DIR/pid/nodeN then follows each new node, and DIR/pid/supervisorN names its supervisor.
    // Its gain, and why it is off, are beside the same flag of `allmend mount`.
    #[arg(long)]
    rejoin: bool,
    /// Mount with --writable-mappings, for SQLite's WAL mode, LMDB and the like.
    // Its gain, and why it is off, are beside the same flag of `allmend mount`.
    #[arg(long)]
    writable_mappings: bool,
    /// More options for every `allmend mount`.
    #[arg(last = true, value_name = "MOUNT OPTIONS")]
    mount_options: Vec<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    allmend_mount::expect_privileges()?;
    for (name, mode) in [("mnt", 0o755), ("log", 0o755), ("pid", 0o755), ("disk", 0o700)] {
        let part = args.dir.join(name);
        (DirBuilder::new().recursive(true).mode(mode).create(&part))
            .with_context(|| format!("cannot make {}; choose another --dir", part.display()))?;
    }
    let dir = fs::canonicalize(&args.dir)?;
    let lock = File::open(&dir)?;
    ensure!(lock.try_lock().is_ok(), "`allmend up` is running in {} already; stop it first", dir.display());
    let program = Program { binary: std::env::current_exe()?, logs: dir.join("log") };
    let cluster = Cluster::new(ThisProgram(program), &dir);
    let mut farm = Farm { args, dir, cluster, url: None, disk: None, nodes: Vec::new() };
    allmend_env::block_on(async {
        refuse_leftovers(&farm.dir).await?;
        let quit = quit_signal()?;
        let result = tokio::select! {
            result = farm.run() => result,
            () = quit => Ok(()),
        };
        let troubles = farm.stop().await;
        result?;
        ensure!(
            troubles.is_empty(),
            "{}; what was not yet durable may be lost, and the next run recovers the rest",
            troubles.join(", ")
        );
        Ok(ExitCode::SUCCESS)
    })
}

/// Fails if a node of an earlier run's disk still serves one of the mounts. Any call there would wait for that disk.
async fn refuse_leftovers(dir: &Path) -> Result<()> {
    let deadline = now() + DYING_MAX;
    for (mount, url) in mounts::all().into_iter().filter(|(mount, _)| mount.starts_with(dir.join("mnt"))) {
        while let Some(pid) = mounts::nodes_of(&url).first() {
            let (mount, pid) = (mount.display(), pid.as_raw_nonzero());
            ensure!(
                now() < deadline,
                "{mount} is left from an earlier run, whose disk has gone; end its node with `kill -9 {pid}`"
            );
            sleep(POLL).await;
        }
    }
    Ok(())
}

/// The disk and the nodes that this command has started.
struct Farm {
    args: Args,
    dir: PathBuf,
    cluster: Cluster<ThisProgram>,
    url: Option<Url>,
    disk: Option<Member>,
    nodes: Vec<Member>,
}

impl Farm {
    async fn run(&mut self) -> Result<()> {
        let began = now();
        let url = self.start_disk().await?;
        self.url = Some(url.clone());
        self.format_if_blank(&url).await?;
        let is_crowd = is_crowd(self.args.nodes.into()) && std::env::var_os(ALLOW_NO_READ_GATE).is_none();
        if is_crowd {
            tracing::warn!(
                "so many nodes cannot all have a read gate, and sendfile can find old bytes on a paused one that has none; \
                 raise fs.fanotify.max_user_groups"
            );
        }
        for index in 0..self.args.nodes {
            let mount = self.mount(index);
            if !allmend_mount::is_dead(&mount) {
                fs::create_dir_all(&mount)?;
            }
            let name = format!("node{index}");
            let node = self.cluster.start_node(&url.to_string(), &mount, &name, &name, |command| {
                // Not as a flag, which the mount options might give a second time.
                command.envs(self.chap_file().map(|file| ("ALLMEND_CHAP_FILE", file)));
                // This volume holds a user's data, so only he may open it to others.
                command.env(TRUST_LOCAL_USERS, std::env::var_os(TRUST_LOCAL_USERS).unwrap_or("false".into()));
                command.envs(is_crowd.then_some((ALLOW_NO_READ_GATE, "true")));
                command.args(&self.args.mount_options);
                command.args(self.args.rejoin.then_some("--rejoin"));
                command.args(self.args.writable_mappings.then_some("--writable-mappings"));
            })?;
            self.nodes.push(Member::new(&self.dir, &name, node)?);
        }
        for node in &mut self.nodes {
            node.wait_until_mounted().await?;
        }
        self.welcome(&url, began.elapsed());
        loop {
            sleep(WATCH_POLL).await;
            self.nodes.retain_mut(|node| !node.report_exit());
            self.nodes.iter_mut().for_each(Member::follow_node);
            self.disk.take_if(|disk| disk.report_exit());
        }
    }

    fn mount(&self, index: u16) -> PathBuf {
        self.dir.join(format!("mnt/{index}"))
    }

    fn is_private(&self) -> bool {
        self.args.listen.iter().all(|address| address.ip().is_loopback())
    }

    fn chap_file(&self) -> Option<PathBuf> {
        self.args.chap_file.clone().or_else(|| self.is_private().then(|| self.dir.join(OWN_SECRETS)))
    }

    /// Keeps those of an earlier run.
    fn make_secrets(&self) -> Result<()> {
        let path = self.dir.join(OWN_SECRETS);
        if read_chap(Some(&path)).is_err() {
            // It has mode 600 from the start.
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            for user in ["node", "disk"] {
                writeln!(file, "{user}:{:016x}{:016x}", random(), random())?;
            }
            file.persist_noclobber(&path).with_context(|| {
                format!("cannot use {} for the disk's secrets; remove it", path.display())
            })?;
        }
        Ok(())
    }

    async fn start_disk(&mut self) -> Result<Url> {
        let data = self.cluster.disk_dir();
        let mut command = self.cluster.disk_command("serve");
        command.args(self.chap_file().iter().flat_map(|file| [Path::new("--chap-file"), file]));
        command.args(self.args.listen.iter().map(|address| format!("--listen={address}")));
        if self.is_private() {
            command.arg("--private");
            if self.args.chap_file.is_none() {
                self.make_secrets()?;
                command.arg("--chap-optional");
            }
        } else if self.args.chap_file.is_none() {
            eprintln!("Warning: the disk lets anyone log in who can reach it; give --chap-file to close it.");
        }
        let is_new = !fs::read_dir(&data).is_ok_and(|mut files| files.next().is_some());
        if is_new {
            let _ = fs::remove_file(self.dir.join(FORMATTED));
        }
        if let Some(size) = self.args.size.or(is_new.then_some(DEFAULT_SIZE_BYTES)) {
            command.args(["--size", &size.to_string()]);
        }
        let disk = self.disk.insert(Member::new(&self.dir, "disk", self.cluster.start_disk(command)?)?);
        let url = poll(|| self.cluster.disk_url()).await?;
        disk.is_up = true;
        fs::write(self.dir.join("url"), format!("{url}\n"))?;
        Ok(url.parse()?)
    }

    async fn format_if_blank(&self, url: &Url) -> Result<()> {
        let chap = read_chap(self.args.chap_file.as_deref())?;
        let disk = allmend_iscsi::connect(url, Options { chap, ..Options::default() }).await?;
        let Args { nodes, slots, journal_size, .. } = self.args;
        let slots = match allmend_fs::read_superblock(&disk).await {
            Err(VolumeError::Superblock(SuperblockError::NotAllmend)) => {
                ensure!(
                    !self.dir.join(FORMATTED).exists(),
                    "the disk had a volume, whose superblock is gone; run `allmend fsck`, with --old-size if the disk has been \
                     enlarged, or use a new --dir"
                );
                let mut plan = allmend_format::Plan { slots, journal_bytes: journal_size };
                let usual = allmend_format::Superblock::plan(disk.capacity_bytes(), plan, || 0)?.slots;
                // A killed node's successor needs a slot while the old one is being recovered.
                plan.slots = slots.or(Some(usual.max(nodes + 2).min(allmend_format::SLOTS_MAX)));
                allmend_fs::mkfs_for(&disk, plan, false, mkfs::caller()).await?.slots
            }
            found => found?.open_slots,
        };
        fs::write(self.dir.join(FORMATTED), "")?;
        ensure!(
            nodes <= slots,
            "the volume has only {slots} slots; ask for fewer --nodes, or use a new --dir"
        );
        Ok(())
    }

    fn welcome(&self, url: &Url, took: Duration) {
        let (nodes, dir) = (self.args.nodes, self.dir.display());
        let (first, last) = (self.mount(0), self.mount(nodes - 1));
        let (first, last) = (first.display(), last.display());
        println!("{nodes} nodes are up, in {took:.1?}: {first} to {last} share the disk at {url}.");
        println!("Logs are in {dir}/log. In another terminal, as root, try:\n");
        println!("  echo hello > {first}/greeting; cat {last}/greeting");
        if nodes > 1 {
            println!("  kill -9 $(cat {dir}/pid/node0); cat {last}/greeting");
        }
        let option = |file: Option<PathBuf>| {
            file.map(|it| format!(" --chap-file {}", it.display())).unwrap_or_default()
        };
        let (demanded, known) = (option(self.args.chap_file.clone()), option(self.chap_file()));
        println!("  allmend status {url}{demanded}");
        println!("  allmend top {url}{demanded}");
        if !self.args.rejoin {
            println!("  allmend mount {url} {first} --name node0{known}");
        }
        println!("  allmend bench {dir}/mnt/*");
        println!("\nCtrl-C stops everything and keeps the data.");
    }

    /// Has the nodes leave that were mounted by hand, while they still have their disk. Returns those that had to be killed.
    async fn stop_guests(&self) -> Vec<String> {
        let mut killed = Vec::new();
        let Some(url) = &self.url else { return killed };
        let mut guests = mounts::nodes_of(url);
        guests.retain(|&pid| {
            let asked = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
            if asked == Err(Errno::PERM) {
                complain(format_args!(
                    "another user's node is losing its disk; end it with `sudo kill -9 {}`",
                    pid.as_raw_nonzero()
                ));
            }
            asked.is_ok()
        });
        let deadline = now() + if self.disk.is_some() { STOP_MAX } else { Duration::ZERO };
        while let Some(pid) = mounts::nodes_of(url).into_iter().find(|pid| guests.contains(pid)) {
            if now() > deadline {
                let _ = kill_process(pid, Signal::KILL);
                killed.push(format!("process {}", pid.as_raw_nonzero()));
            }
            sleep(POLL).await;
        }
        killed.dedup();
        killed
    }

    /// Returns what has gone wrong, for each process that did not end cleanly.
    async fn stop(&mut self) -> Vec<String> {
        let mut troubles = Vec::new();
        self.nodes.retain_mut(|node| !node.report_exit());
        self.nodes.iter().for_each(Member::ask_to_stop);
        let deadline = now() + if self.disk.is_some() { STOP_MAX } else { Duration::ZERO };
        for node in self.nodes.drain(..) {
            troubles.extend(node.reap(deadline).await);
        }
        troubles.extend(self.stop_guests().await.iter().map(|guest| format!("had to kill {guest}")));
        for index in 0..self.args.nodes {
            if let Err(error) = allmend_mount::clear_dead(&self.mount(index)) {
                complain(format_args!(
                    "cannot unmount {}: {error}; try `umount -l`",
                    self.mount(index).display()
                ));
            }
        }
        if let Some(disk) = self.disk.take() {
            disk.ask_to_stop();
            troubles.extend(disk.reap(now() + STOP_MAX).await);
        }
        troubles
    }
}

/// Waits until `look` finds something, and lets Ctrl-C in meanwhile.
async fn poll<T>(look: impl Fn() -> Result<Option<T>>) -> Result<T> {
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        sleep(POLL).await;
    }
}

/// Runs the other subcommands, each with a new log that only its owner can read.
struct ThisProgram(Program);

impl Launcher for ThisProgram {
    fn allmend(&self) -> Command {
        let mut command = self.0.allmend();
        // A node's log is how it is known to be up, so that line must pass whatever the filter.
        if let Ok(filter) = std::env::var(LOG_FILTER) {
            command.env(LOG_FILTER, format!("{filter},allmend::mount=info"));
        }
        command
    }

    fn log(&self, name: &str) -> PathBuf {
        self.0.log(name)
    }

    fn start(&self, command: Command, log: &Path) -> Result<Process> {
        // The last run's log may be the only account of why it ended.
        let _ = fs::rename(log, log.with_extension("log.old"));
        File::options().write(true).create(true).truncate(true).mode(0o600).open(log)?;
        self.0.start(command, log)
    }
}

/// The disk or a node, with its pid file. It is killed if this process is, and the next run then recovers, as after
/// a power cut.
struct Member {
    name: String,
    process: Arc<Process>,
    pid_file: PathBuf,
    /// What that names, if the process is a supervisor.
    node: Option<Pid>,
    /// One that is stopped before this may fail, and has nothing to lose.
    is_up: bool,
}

impl Member {
    fn new(dir: &Path, name: &str, process: Arc<Process>) -> Result<Self> {
        let pid_file = dir.join("pid").join(name);
        fs::write(&pid_file, format!("{}\n", process.pid()))?;
        Ok(Self { name: name.to_owned(), process, pid_file, node: None, is_up: false })
    }

    async fn wait_until_mounted(&mut self) -> Result<()> {
        let Self { name, process, .. } = &*self;
        let ended = |status| anyhow!("{name} did not start ({status}):\n{}", process.log().trim_end());
        poll(|| process.find_line(MOUNTED).map_err(ended)).await?;
        self.is_up = true;
        self.follow_node();
        Ok(())
    }

    /// Has the pid file name the node that a supervisor runs just now.
    fn follow_node(&mut self) {
        let Some(node) = self.process.node_process().filter(|node| self.node != Some(*node)) else { return };
        if self.node.replace(node).is_none() {
            let _ = fs::rename(&self.pid_file, self.supervisors_file());
        }
        let next = self.pid_file.with_file_name(".next");
        let _ = fs::write(&next, format!("{node}\n")).and_then(|()| fs::rename(next, &self.pid_file));
    }

    fn supervisors_file(&self) -> PathBuf {
        self.pid_file.with_file_name(self.name.replace("node", "supervisor"))
    }

    /// Returns whether it has exited, and says so if it has.
    fn report_exit(&mut self) -> bool {
        let Some(status) = self.process.exit_status() else { return false };
        let _ = print(format_args!(
            "{} has ended ({status}); see {}",
            self.name,
            self.process.log_path().display()
        ));
        true
    }

    fn ask_to_stop(&self) {
        for signal in [Signal::TERM, Signal::CONT] {
            self.process.signal(signal);
        }
    }

    /// Says what has gone wrong, unless it has ended cleanly.
    async fn reap(self, deadline: allmend_env::Instant) -> Option<String> {
        let mut is_killed = false;
        while self.process.exit_status().is_none() {
            if now() > deadline {
                self.process.signal(Signal::KILL);
                is_killed = true;
            }
            sleep(POLL).await;
        }
        match self.process.exit_status() {
            _ if is_killed => Some(format!("had to kill {}", self.name)),
            Some(status) if self.is_up && !status.success() => {
                Some(format!("{} did not stop cleanly ({status})", self.name))
            }
            _ => None,
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.pid_file);
        let _ = fs::remove_file(self.supervisors_file());
    }
}
