//! `allmend mount`: runs one node.

mod fitness;
mod rejoining;

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::net::Listener;
use allmend_format::Protocols;
use allmend_fs::{Config, FileId, Fs};
use allmend_monitor::Reporter;
use allmend_mount::{Care, Ending, Exit, GateGroup, Link, Session, expect_privileges};
use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};

use crate::connect::DiskArgs;
use crate::process::{QuitSignals, quit_signal, raise_file_limit, raise_priority, reserve_descriptors};
use crate::{leaving, size};

const EXAMPLES: &str = "\
Examples:
  allmend mount iscsi://127.0.0.1:3260 /mnt/farm --trust-local-users
  allmend mount iscsi://san1:3260 /mnt/farm --chap-file /etc/allmend/chap --name render17 --cache-size 1G

It must run as root. In a container it needs SYS_ADMIN, SYS_PTRACE and DAC_READ_SEARCH.
It stays in the foreground. SIGTERM or umount leaves the cluster cleanly, with exit code 0, or 1 if
stores to mapped files were lost. A node that has been fenced exits with 1, and its mount fails every
call until it is mounted again. While the disk is away a node cannot leave; a second SIGTERM ends it.
With --rejoin, a new node takes the place of one that has been fenced or has crashed, and jobs go on.
The node's counters: getfattr --only-values -n user.allmend.stats /mnt/farm";

const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;

/// Mount a volume, as one node of its cluster.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// Where to mount it. A dead mount that is there stays until this one replaces it.
    dir: PathBuf,
    /// Let the mount outlive its node. After a fence or a crash a new process joins, and only the jobs that may have
    /// lost something fail. On a mount that is running with this flag, take its place: that is an upgrade.
    // It lets renders outlive a cut cable, and the other nodes wait 0.5 s for a dead one and not 3 s. Off, since a fenced
    // node's exit code is what scripts go by, and changes of names are slower. Turn it on wherever jobs run for long; the
    // systemd unit does. See `journal/decisions/rejoining.md`.
    #[arg(long, overrides_with = "rejoin")]
    rejoin: bool,
    /// Have the running mount upgrade itself to the program that is installed now, and exit when it has. SIGHUP does that too.
    // It is an order and no setting, so there is nothing to measure.
    #[arg(long, requires = "rejoin")]
    reload: bool,
    /// With --rejoin: how long after it has returned a write is committed. With 0s it waits for the disk. A longer time is
    /// faster, but a fence then fails the job, which may miss that if it ignores its close. With --export it is always 0s.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "0s")]
    confirm_within: Duration,
    /// Let a write or a change of a name return before it is durable, which it is within a second. If the node dies first,
    /// the change is lost, and an fsync on another node may not say so. It does nothing with --rejoin.
    // On a disk of 250 us, small writes are 45 times faster for it, removals 16 times and streams 2.6 times. Off, since
    // an `fsync` can then succeed for what is lost. Turn it on if each program syncs or closes on the node on which it
    // wrote. See `journal/bugs/fsync-confirmed-a-write-that-died-with-its-node.md`.
    #[arg(long, env = "ALLMEND_BUFFERED", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(overrides_with = "buffered")]
    buffered: bool,
    /// It does nothing. A supervisor of 0.2.0 that was given it passes it to each node that it starts.
    #[arg(long = "lazy-names", hide = true)]
    _lazy_names: bool,
    /// With --rejoin, on a node that runs NFS-Ganesha or Samba: make every change durable before it returns, and kill
    /// a process that may have lost something. Its clients then wait for a new server, and repeat what was not answered.
    // It keeps what clients were told, at the cost of a commit in each create and a look into `/proc` for each change. Off,
    // since it stops one process and lets the rest of its script go on. Turn it on for a gateway that runs no jobs. See
    // `journal/decisions/gateways.md`.
    #[arg(long, requires = "rejoin")]
    export: bool,
    /// What logs and `allmend status` call this node. It goes back to its old slot if it can. [default: the host's name]
    #[arg(long)]
    name: Option<String>,
    /// The rack that this machine stands in. The three copies of each lock's state are then kept in different
    /// racks, so the loss of one rack holds up no file that its nodes never touched.
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    rack: Option<String>,
    /// Where other nodes reach this one. [default: a free port on the address that reaches the disk]
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// The most memory for caches. The bytes of files get what metadata leaves over.
    #[arg(long, value_name = "SIZE", value_parser = size::parse, default_value = "512M")]
    cache_size: u64,
    /// The most further sessions to open with the disk while programs read much. They take no registration. Give 0 if
    /// the array is short of sessions. [default: 4, or half the processors]
    #[arg(long, value_name = "N", env = "ALLMEND_READ_SESSIONS", value_parser = clap::value_parser!(u8).range(..=32))]
    read_sessions: Option<u8>,
    /// How much free space all nodes together give back to a thin disk in a second, or 0 for none.
    #[arg(long, value_name = "SIZE", value_parser = size::parse, default_value = "1G")]
    unmap_rate: u64,
    /// Serve Prometheus at http://ADDR/metrics, to anyone who can reach it.
    // It gains alerts and a history of the counters. Off, since the port asks for no secret. Turn it on where
    // Prometheus runs, on a trusted network. Its cost was not measured. See `journal/decisions/watching.md`.
    #[arg(long, value_name = "ADDR")]
    metrics: Option<SocketAddr>,
    /// Have the metrics name each quota by its tree's path, and not by its number.
    // It gains readable dashboards, at no cost in speed. Off, since anybody who reaches the port can read those names.
    // Turn it on if they are no secret. See `journal/bugs/the-metrics-showed-paths.md`.
    #[arg(long, env = "ALLMEND_METRICS_SHOW_PATHS", value_parser = clap::builder::BoolishValueParser::new())]
    metrics_show_paths: bool,
    /// How often to write the heartbeat, at most every 250ms. Use the same timeouts on all nodes. [default: 100ms]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    heartbeat_interval: Option<Duration>,
    /// How long a node may be silent before the others stop relying on it. It loses nothing. [default: 250ms]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    suspect_after: Option<Duration>,
    /// How long a node's heartbeat may stand still before this one fences it. Half of that is enough if
    /// its whole machine is silent and a call is waiting for it. With --rejoin it is also how soon this node
    /// asks to be fenced. [default: 3s, and 350ms for that]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    fence_after: Option<Duration>,
    /// How long nodes may be cut off from each other before the smaller side is fenced. [default: 2s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    partition_after: Option<Duration>,
    /// How long a disk with several controllers may hold the commands of a node that still answers. [default: 90s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    failover_time: Option<Duration>,
    /// Keep this machine's programs from changing anything. The node itself still writes to the disk.
    // It guards the volume from this machine's jobs; no gain in speed was measured. Off, since most nodes write.
    // Turn it on where frames are only viewed or backed up. It has no entry in the journal.
    #[arg(long, alias = "ro")]
    read_only: bool,
    /// Keep jobs out of the bare directory before the mount and after a stop by a signal, by making it
    /// immutable. `umount` leaves it open. A mount from /etc/fstab always does this.
    // It keeps frames from landing on the local disk; there is nothing to measure. Off, since a script that clears up
    // would need `chattr -i` before `rmdir`. Turn it on wherever jobs run while nodes are restarted. See
    // `journal/bugs/leaving-uncovers-the-bare-directory.md`.
    #[arg(long)]
    seal: bool,
    /// For the systemd unit: make the bare directory immutable for good, even under a mount, and exit.
    // It is an order and no setting, so there is nothing to measure.
    #[arg(long, hide = true)]
    only_seal: bool,
    /// Show only this directory of the volume. The path starts at the volume's root, and may have no symbolic link.
    // It hides the rest of the volume from jobs; nothing was measured. Off, since paths then differ between
    // machines. Turn it on where a machine works on one project. It has no entry in the journal.
    #[arg(long, value_name = "PATH")]
    subdir: Option<PathBuf>,
    /// Give programs each file's time of birth, from Linux 6.6. A `stat` that asks for it takes longer.
    // It gains `stx_btime`. Off, since `stat(1)` and Rust's `metadata` always ask for that, and each would cost a
    // second request; how long that takes was not measured. Turn it on if a program needs times of birth. See
    // `journal/decisions/running-a-studio.md`.
    #[arg(long)]
    birth_times: bool,
    /// Let programs map files shared and writable, as SQLite's WAL mode, LMDB and mold do. Without it they get ENODEV. It
    /// takes Linux 6.6, and has risks: read known-issues.md first. A running mount keeps its mode through a reload.
    // It lets those programs run. Off, since the kernel then holds dirty pages, and can lose bytes that are copied into
    // one. Turn it on for the nodes that run such programs. See `journal/decisions/writable-mappings.md`.
    #[arg(long, env = "ALLMEND_WRITABLE_MAPPINGS", value_parser = clap::builder::BoolishValueParser::new())]
    #[arg(overrides_with = "writable_mappings")]
    writable_mappings: bool,
    /// For a machine that tests over a hundred nodes: mount even if no group of fanotify is free. Then sendfile,
    /// copy_file_range and asynchronous reads can find old bytes or an old end while this node is paused or away.
    // It lets more than 128 nodes share a machine, with no change of its settings. Off, since those answers are wrong.
    // Turn it on only for measurements and tests. See `journal/bugs/a-node-served-without-its-read-gate.md`.
    #[arg(long, env = "ALLMEND_ALLOW_NO_READ_GATE", value_parser = clap::builder::BoolishValueParser::new())]
    allow_no_read_gate: bool,
    /// Let set-user-ID and set-group-ID programs take effect. In /etc/fstab, write allow-suid.
    // It lets such programs run from the volume; there is nothing to measure. Off, since whoever can write the disk
    // could then become root here. Turn it on only if the volume holds such programs, and every node is trusted.
    // See `journal/bugs/nosuid-was-ignored-beside-allow-suid.md`.
    #[arg(long, alias = "allow-suid")]
    suid: bool,
    /// Let device files be opened. In /etc/fstab, write allow-dev.
    // It lets the volume hold a system's root directory; there is nothing to measure. Off, since whoever can write
    // the disk could then open this machine's devices. Turn it on only if jobs need that, and every node is
    // trusted. See `journal/bugs/nosuid-was-ignored-beside-allow-suid.md`.
    #[arg(long, alias = "allow-dev")]
    dev: bool,
    /// Let no program be run from the volume.
    // It keeps users from running what they have stored; there is nothing to measure. Off, since farms keep their
    // tools on the volume. Turn it on where it holds only data. See `journal/bugs/fstab-refused-ordinary-options.md`.
    #[arg(long)]
    noexec: bool,
    /// For tests: use nothing that is newer than Linux 5.14.
    // It lets a new kernel test the code for old ones, and gains a user nothing. Off, since it gives up shared
    // mappings, among other things; its cost in time was not measured. Turn it on to test a change of
    // `crates/fuse`. It has no entry of its own; `journal/bugs/reads-gave-zeros-past-the-end.md` says what old
    // kernels lose.
    #[arg(long, hide = true)]
    oldest_kernel: bool,
    /// For tests: make no checkpoint until the journal is full.
    // It gains the worst case of a replay: 0.2 to 1 s for 256 MiB, where an almost empty journal takes 2 ms. Off,
    // since any recovery could be that long. Turn it on to test or time recovery. See `journal/decisions/redo-journal.md`.
    #[arg(long, hide = true)]
    put_off_checkpoints: bool,
    /// For tests: pass for a release that speaks these versions of the protocol.
    #[arg(long, hide = true, default_value_t)]
    protocols: Protocols,
    /// For measurements: delay every message to a peer by this many microseconds.
    // It shows what a slower network would cost. Off, since it only slows the node. `allmend measure --latency`
    // turns it on. See `journal/decisions/hot-directories.md`.
    #[arg(long, hide = true, default_value_t = 0)]
    peer_latency_us: u64,
    /// For measurements: count the disk commands and messages that each request waits for in a row.
    // It gains a count that holds under load: closing a small file waits for exactly two writes. Off, since every
    // wake-up and message then carries a path; that cost was not measured. Turn it on to see why a call is slow.
    // See `journal/decisions/bench-realism.md`.
    #[arg(long, hide = true)]
    count_waits: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if args.only_seal {
        allmend_mount::seal_for_good(&args.dir)
            .with_context(|| format!("cannot make {} immutable", args.dir.display()))?;
        return Ok(ExitCode::SUCCESS);
    }
    args.config().cluster.timing.check().map_err(|rule| anyhow!("{rule}; see `allmend mount --help`"))?;
    crate::log::never_wait();
    raise_file_limit();
    reserve_descriptors(2 * u64::from(allmend_format::SLOTS_MAX));
    raise_priority();
    if args.rejoin && !Link::is_expected() {
        if !args.reload && crate::mounts::serves_everyone(&args.dir) {
            expect_privileges().context("cannot take over the running mount")?;
        }
        return args.supervise();
    }
    if args.count_waits {
        allmend_env::critical_path::enable();
    }
    allmend_env::block_on(async {
        // Linux's SMB client could not be told of a lost write: it opens its files again, and ignores a failed close.
        let confirm_within = if args.export { Duration::ZERO } else { args.confirm_within };
        let care = Care { confirm_within, is_exported: args.export };
        let link = if args.rejoin { Some(Rc::new(Link::open(care).await?)) } else { None };
        match link.clone().zip(link.as_ref().and_then(|link| link.volume())) {
            Some((link, volume)) => args.succeed(link, volume).await,
            None => args.serve(link).await,
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

fn say_ready() {
    crate::mount_helper::leave_callers_group();
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!("cannot tell $NOTIFY_SOCKET that the mount is ready: {error}");
    }
}

fn seal(dir: &Path) {
    let shown = dir.display();
    match allmend_mount::seal_if_empty(dir) {
        Ok(true) => tracing::info!("{shown} is immutable until a mount succeeds; `chattr -i` undoes that"),
        Ok(false) => {}
        Err(error) => tracing::warn!("cannot make {shown} immutable, so jobs can write to it now: {error}"),
    }
}

/// Finds what the mount would fail on later. That spares the cluster a node that joins only to leave.
fn check(dir: &Path) -> Result<()> {
    check_machine()?;
    if allmend_mount::is_dead(dir) { Ok(()) } else { check_vacant(dir) }
}

/// Fails unless this process can make a mount at all.
pub fn check_machine() -> Result<()> {
    expect_privileges()?;
    ensure!(
        Path::new("/dev/fuse").exists(),
        "there is no /dev/fuse; run `modprobe fuse`, or give the container --device /dev/fuse"
    );
    Ok(())
}

fn check_vacant(dir: &Path) -> Result<()> {
    match dir.metadata() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            bail!("it is another user's directory or mount; choose one of your own")
        }
        found => ensure!(found.is_ok_and(|it| it.is_dir()), "there is no such directory; make it first"),
    }
    let attributes = rustix::fs::statx(CWD, dir, AtFlags::empty(), StatxFlags::empty())?.stx_attributes;
    if attributes.contains(StatxAttributes::MOUNT_ROOT) && rustix::fs::statfs(dir)?.f_type == FUSE_MAGIC {
        bail!("a running mount is there already; unmount it, or choose another directory");
    }
    Ok(())
}

/// Gives whoever listens at `addresses` some time to go. `umount` returns before its node has left.
/// It fails if another node mounts on `dir` meanwhile.
async fn wait_for_ports(addresses: impl Iterator<Item = SocketAddr>, dir: Option<&Path>) -> Result<()> {
    const PATIENCE: Duration = Duration::from_secs(30);
    const POLL: Duration = Duration::from_millis(20);
    let deadline = allmend_env::now() + PATIENCE;
    for address in addresses.filter(|address| address.port() != 0) {
        let is_taken =
            async || Listener::bind(address).await.is_err_and(|it| it.kind() == ErrorKind::AddrInUse);
        if is_taken().await {
            tracing::info!("waiting for {address}, which is in use, perhaps by a node that is leaving");
            while allmend_env::now() < deadline && is_taken().await {
                allmend_env::sleep(POLL).await;
                if let Some(dir) = dir {
                    check(dir).with_context(|| format!("cannot mount on {}", dir.display()))?;
                }
            }
        }
    }
    Ok(())
}

async fn find_directory(fs: &Fs, path: &Path) -> Result<FileId> {
    let mut dir = fs.root();
    for name in
        path.as_os_str().as_bytes().split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b"."))
    {
        let found = fs.resolve(dir, name).await?.0.filter(|file| file.is_directory());
        dir = found.with_context(|| format!("there is no directory `{}` on the way", name.escape_ascii()))?;
    }
    Ok(dir)
}

impl Args {
    async fn serve(&self, link: Option<Rc<Link>>) -> Result<()> {
        let (url, dir) = (&self.disk.url, self.dir.display());
        check(&self.dir).with_context(|| format!("cannot mount on {dir}"))?;
        if self.seal && !allmend_mount::is_dead(&self.dir) {
            seal(&self.dir);
        }
        let mut quit = std::pin::pin!(quit_signal()?);
        let signals = QuitSignals::new()?;
        let wait_for_room = async {
            wait_for_ports(self.listen.into_iter().chain(self.metrics), Some(&self.dir)).await?;
            GateGroup::obtain(self.allow_no_read_gate).await.with_context(|| format!("cannot mount on {dir}"))
        };
        let group = tokio::select! {
            biased;
            group = wait_for_room => group?,
            () = &mut quit => bail!("interrupted before {url} was mounted"),
        };
        let metrics = match self.metrics {
            Some(address) => Some(Listener::bind(address).await.with_context(|| {
                format!("cannot serve metrics at {address}; give --metrics another address")
            })?),
            None => None,
        };
        let join = async {
            let disk =
                self.disk.connect_for_streams(self.read_sessions, !self.disk.trust_local_users).await?;
            self.check_claims(&disk).await.with_context(|| format!("cannot mount {url}"))?;
            Fs::mount(disk, self.config()).await.with_context(|| format!("cannot mount {url}"))
        };
        let fs = tokio::select! {
            biased;
            fs = join => fs?,
            // Stopping here is a crash like any other: the others recover whatever was claimed.
            () = &mut quit => bail!("interrupted before {url} was mounted"),
        };
        let prepare = async {
            self.try_disk(&fs).await?;
            let root = find_directory(&fs, self.subdir.as_deref().unwrap_or("/".as_ref())).await;
            root.context("cannot mount the directory that --subdir names")
        };
        let prepared = tokio::select! {
            biased;
            prepared = prepare => prepared,
            () = &mut quit => Err(anyhow!("interrupted before {url} was mounted")),
        };
        let root = match prepared {
            Ok(root) => root,
            Err(error) => {
                fs.unmount().await?;
                return Err(error);
            }
        };
        let session =
            match Session::mount(fs.clone(), &self.dir, &self.options(Some(root)), group, link.clone()).await
            {
                Ok(session) => session,
                Err(error) => {
                    fs.unmount().await?;
                    return Err(error).with_context(|| format!("cannot mount on {dir}"));
                }
            };
        self.serve_session(&fs, session, metrics, (quit, signals), link).await
    }

    async fn serve_session(
        &self,
        fs: &Rc<Fs>,
        session: Session,
        metrics: Option<Listener>,
        (quit, signals): (impl Future<Output = ()>, QuitSignals),
        link: Option<Rc<Link>>,
    ) -> Result<()> {
        let dir = self.dir.display();
        let reporter =
            Reporter::start(fs, session.stats_reader(), session.jobs_reader(), session.calls_reader());
        if let Some(listener) = metrics {
            tracing::info!("serving metrics at http://{}/metrics", listener.local_addr());
            reporter.serve_metrics(listener, self.metrics_show_paths);
        }
        tracing::info!("mounted {} on {dir} as node {}", self.disk.url, fs.cluster().me());
        allmend_mount::request_timeout_setting().inspect(|name| {
            tracing::warn!("a long wait for a lock or for the disk can end this mount; set {name} to 0");
        });
        say_ready();
        let ending = tokio::select! {
            biased;
            ending = session.serve(quit) => ending,
            never = crate::memory::tend(fs) => never,
            () = leaving::abandoned(fs.cluster(), signals) => {
                bail!("ended without leaving; every call on {dir} fails until it is mounted again")
            }
        };
        match (&ending, &link) {
            (Ending::Left, Some(link)) => link.announce_exit(Exit::Left),
            (Ending::LostPages | Ending::Stopped(_), Some(link)) => link.announce_exit(Exit::Failed),
            _ => {}
        }
        match ending {
            Ending::Left => tracing::info!("unmounted {dir} and left the cluster"),
            Ending::LostPages => bail!(
                "unmounted {dir}, but some stores to mapped files are lost; next time stop the programs first"
            ),
            Ending::Succeeded(exit, reason) => {
                let reason = reason.trim_end_matches("; mount again");
                tracing::warn!("{reason}; calls on {dir} wait for its successor");
                link.expect("only a supervised node has one").exit(exit)
            }
            Ending::Stopped(reason) => bail!("{reason}; every call on {dir} fails until it is mounted again"),
        }
        Ok(())
    }

    fn options(&self, root: Option<FileId>) -> allmend_mount::Options {
        allmend_mount::Options {
            read_only: self.read_only,
            refuses_changes: self.is_only_fit_to_read(),
            seals: self.seal,
            root,
            subdir: self.subdir.clone(),
            birth_times: self.birth_times,
            source: self.disk.url.to_string(),
            suid: self.suid,
            devices: self.dev,
            no_exec: self.noexec,
            oldest_kernel: self.oldest_kernel,
            writable_mappings: self.writable_mappings,
            buffered: self.buffered,
        }
    }

    fn config(&self) -> Config {
        let mut config = Config { cache_bytes: self.cache_size as _, ..Config::default() };
        let host = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        config.cluster.name = self.name.clone().unwrap_or_else(host);
        config.cluster.protocols = self.protocols;
        config.cluster.listen = self.listen;
        config.cluster.rejoins = self.rejoin;
        config.cluster.rack.clone_from(&self.rack);
        config.unmapping.bytes_per_second = self.unmap_rate;
        let timing = &mut config.cluster.timing;
        timing.beat = self.heartbeat_interval.unwrap_or(timing.beat);
        timing.suspect_after = self.suspect_after.unwrap_or(timing.suspect_after);
        timing.fence_after = self.fence_after.unwrap_or(timing.fence_after);
        timing.fence_early_after = self.fence_after.unwrap_or(timing.fence_early_after);
        timing.partition_after = self.partition_after.unwrap_or(timing.partition_after);
        timing.failover = self.failover_time.unwrap_or(timing.failover);
        timing.added_latency = Duration::from_micros(self.peer_latency_us);
        if self.put_off_checkpoints {
            config.journal = allmend_journal::Config::put_off_checkpoints();
        }
        config
    }
}
