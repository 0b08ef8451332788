//! `mount.allmend`: what this program is when `mount` calls it by that name, for `/etc/fstab`.
//!
//! It starts `allmend mount` in the background, and returns once the node has said, as it would to
//! systemd, that the mount is ready. A remount changes only the kernel's flags, and the node never hears of it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{CommandFactory, Parser};
use rustix::mount::MountFlags;
use rustix::process::{getppid, setpgid};

use crate::{Cli, mounts, remount};

const NAME: &str = "mount.allmend";

/// What `mount` looks for to remount something that is not in `/etc/fstab`: the kernel's names for the type.
const OTHER_NAMES: [&str; 2] = ["mount.fuse.allmend", "mount.fuseblk.allmend"];

const EXAMPLES: &str = "\
Examples:
  mount -t allmend -o name=render17,cache-size=1G iscsi://san1:3260 /mnt/farm
  mount -o remount,ro /mnt/farm

In /etc/fstab:
  iscsi://san1:3260  /mnt/farm  allmend  _netdev,chap-file=/etc/allmend/chap  0 0

mount(8) drops the options suid and dev, so write allow-suid and allow-dev.
If the mount fails, or its node is stopped by a signal, the bare directory is immutable until the next mount.
Without the option rejoin, a node that is fenced stays down until it is mounted again.";

/// What `mount` takes to mean that the mount failed.
const MOUNT_FAILURE: u8 = 32;

const POLL: Duration = Duration::from_millis(50);

/// Options that are meant for `mount` or systemd, that ask for what a node does anyway, or that choose when times of
/// access are stored, which they never are.
const IGNORED: &[&str] = &[
    "_netdev",
    "async",
    "atime",
    "auto",
    "comment",
    "defaults",
    "diratime",
    "exec",
    "group",
    "iversion",
    "lazytime",
    "loud",
    "noatime",
    "noauto",
    "nodev",
    "nodiratime",
    "nofail",
    "nogroup",
    "noiversion",
    "nolazytime",
    "nomand",
    "noowner",
    "norelatime",
    "nostrictatime",
    "nosuid",
    "nouser",
    "nousers",
    "owner",
    "relatime",
    "rw",
    "silent",
    "strictatime",
    "user",
    "users",
];

/// Set for a node that starts in the process group of `mount`. See [`leave_callers_group`].
const IN_CALLERS_GROUP: &str = "ALLMEND_IN_CALLERS_GROUP";

/// Mount an Allmend volume in the background, for mount(8) and /etc/fstab.
#[derive(Parser)]
#[command(name = NAME, version, after_help = EXAMPLES)]
pub struct Args {
    /// The disk: iscsi://HOST:PORT[/TARGET/LUN].
    url: String,
    /// Where to mount it.
    dir: PathBuf,
    /// Any long options of `allmend mount`, without their dashes, and log=FILE, which by default is named
    /// after DIR and lies in /var/log/allmend.
    #[arg(short, value_name = "OPTIONS", value_delimiter = ',')]
    options: Vec<String>,
    /// Ignore unknown options.
    #[arg(short)]
    sloppy: bool,
    /// Check the options, and mount nothing.
    #[arg(short)]
    fake: bool,
    /// Show the node's command line.
    #[arg(short)]
    verbose: bool,
    /// Ignored: the kernel keeps the table of mounts.
    #[arg(short)]
    no_mtab: bool,
}

/// An option that is meant for the node.
enum Setting {
    /// The argument of `allmend mount` that it sets, and how.
    Flag(clap::Id, String),
    Log(PathBuf),
}

pub fn is_called() -> bool {
    std::env::args_os().next().is_some_and(|program| {
        OTHER_NAMES.iter().chain([&NAME]).any(|name| Path::new(&program).ends_with(name))
    })
}

pub fn main() -> ExitCode {
    let args = Args::parse();
    let outcome =
        if args.options.iter().any(|option| option == "remount") { args.remount() } else { args.mount() };
    outcome.map(|()| ExitCode::SUCCESS).unwrap_or_else(|error| {
        eprintln!("{NAME}: {error:#}");
        ExitCode::from(MOUNT_FAILURE)
    })
}

impl Args {
    fn mount(&self) -> Result<()> {
        let dir = std::path::absolute(&self.dir)?;
        let (flags, log) = self.translate_options()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg0("allmend").args(["mount", &self.url]).arg(&dir).args(flags);
        Cli::try_parse_from(["allmend".as_ref()].into_iter().chain(command.get_args()))?;
        if self.verbose {
            println!("{NAME}: {command:?}");
        }
        // `mount --all` goes by the spelling to tell what is mounted already.
        if self.fake || is_mounting_all() && mounts::has_in_another_spelling(&self.url, &dir) {
            return Ok(());
        }
        let log = log.unwrap_or_else(|| {
            format!("/var/log/allmend/{}.log", dir.to_string_lossy().trim_matches('/').replace('/', "-"))
                .into()
        });
        start(in_own_scope(&command, &dir).unwrap_or(command), &log)
    }

    fn remount(&self) -> Result<()> {
        let (before, named) = (remount::flags_at(&self.dir)?, options_named());
        let is_named = |option: &str| named.is_empty() || named.iter().any(|it| it == option);
        let (mut flags, mut for_node) = (before - MountFlags::NOEXEC, Vec::new());
        for option in &self.options {
            if !remount::apply(option, &mut flags) && self.translate(option)?.is_some() && is_named(option) {
                for_node.push(option.as_str());
            }
        }
        self.denials().for_each(|denial| _ = remount::apply(denial, &mut flags));
        flags |= before - remount::lifted_by(is_named);
        // These win over a `read-only` in /etc/fstab.
        named
            .iter()
            .filter(|it| matches!(it.as_str(), "ro" | "rw"))
            .for_each(|it| _ = remount::apply(it, &mut flags));
        if !self.fake {
            remount::remount(&self.dir, flags)?;
        }
        // Options for the node cannot be an error here, since systemd names all those in /etc/fstab.
        if !for_node.is_empty() {
            eprintln!("{NAME}: a remount does not change {}; for that, unmount first", for_node.join(", "));
        }
        Ok(())
    }

    /// The options that win over those that allow the same, whatever their order: `mount` does not keep that, and adds
    /// these for `user`.
    fn denials(&self) -> impl Iterator<Item = &str> {
        self.options
            .iter()
            .map(String::as_str)
            .filter(|option| matches!(*option, "nosuid" | "nodev" | "read-only"))
    }

    /// The flags for `allmend mount`, and where its log should go.
    fn translate_options(&self) -> Result<(Vec<String>, Option<PathBuf>)> {
        let (mut flags, mut log) = (BTreeMap::new(), None);
        // The last value wins, since `mount` appends its `-o` to the options in /etc/fstab.
        for option in self.options.iter().map(String::as_str).chain(["seal"]) {
            match self.translate(option)? {
                Some(Setting::Flag(id, flag)) => _ = flags.insert(id, flag),
                Some(Setting::Log(file)) => log = Some(file),
                None => {}
            }
        }
        flags.retain(|id, _| !self.denials().any(|denial| denial.strip_prefix("no") == Some(id.as_str())));
        Ok((flags.into_values().collect(), log))
    }

    /// What one of `mount`'s options means for the node. `None` if it is to be ignored.
    fn translate(&self, option: &str) -> Result<Option<Setting>> {
        let cli = Cli::command();
        let known = cli.find_subcommand("mount").expect("it is one of ours");
        let (key, value) = option.split_once('=').unwrap_or((option, ""));
        Ok(match known.get_arguments().find(|flag| is_named(flag, key)) {
            Some(flag) => Some(Setting::Flag(flag.get_id().clone(), format!("--{option}"))),
            None if key == "log" => Some(Setting::Log(value.into())),
            None if self.sloppy || IGNORED.contains(&key) || key.starts_with("x-") => None,
            _ => bail!("`{option}` is not an option; see `man {NAME}` and `allmend mount --help`"),
        })
    }
}

/// The arguments of the `mount` that has run this program. Its own options do not tell those from the ones in /etc/fstab.
fn arguments_of_mount() -> Vec<String> {
    let line =
        getppid().and_then(|parent| fs::read(format!("/proc/{parent}/cmdline")).ok()).unwrap_or_default();
    let line = String::from_utf8_lossy(&line);
    let mut words = line.split('\0');
    let is_mount = words.next().is_some_and(|program| Path::new(program).ends_with("mount"));
    words.filter(|_| is_mount).map(String::from).collect()
}

/// Whether `argument` gives the flag with this `letter`, alone or among others.
fn has_letter(argument: &str, letter: char) -> bool {
    let letters = argument.strip_prefix('-').and_then(|it| it.split(['-', 'o', 't', 'T', 'O']).next());
    letters.is_some_and(|letters| letters.contains(letter))
}

fn is_mounting_all() -> bool {
    arguments_of_mount().iter().any(|it| it == "--all" || has_letter(it, 'a'))
}

/// The options that were given to `mount` beside `remount`. If there are none, all those in /etc/fstab are meant.
fn options_named() -> Vec<String> {
    let (mut arguments, mut lists) = (arguments_of_mount().into_iter(), Vec::new());
    while let Some(argument) = arguments.next() {
        if matches!(&*argument, "--rw" | "--read-write") || has_letter(&argument, 'w') {
            lists.push("rw".into());
        } else if argument == "--read-only" || has_letter(&argument, 'r') {
            lists.push("ro".into());
        }
        let short =
            argument.strip_prefix('-').filter(|it| !it.starts_with('-')).and_then(|it| it.split_once('o'));
        match argument.strip_prefix("--options").or(short.map(|(_, rest)| rest)) {
            Some("") => lists.extend(arguments.next()),
            Some(list) => lists.push(list.trim_start_matches('=').into()),
            None => {}
        }
    }
    lists.join(",").split(',').filter(|it| !matches!(*it, "" | "remount")).map(String::from).collect()
}

fn is_named(flag: &clap::Arg, name: &str) -> bool {
    flag.get_long() == Some(name) || flag.get_all_aliases().is_some_and(|aliases| aliases.contains(&name))
}

/// The command that runs `node` in a systemd unit of its own, which is stopped after the mount and before
/// the network. Without that, a node that was mounted by hand would be ended with the login or the service
/// that ran `mount`, while jobs still use it. One that systemd has mounted would lose its network before it had left,
/// since a mount unit does not wait for its processes.
///
/// `None` if there is no systemd.
fn in_own_scope(node: &Command, dir: &Path) -> Option<Command> {
    let is_ours_to_ask = rustix::process::geteuid().is_root()
        && fs::read_to_string("/proc/1/comm").ok()? == "systemd\n"
        && Path::new("/run/systemd/system").is_dir();
    if !is_ours_to_ask {
        return None;
    }
    let mount = Command::new("systemd-escape").args(["--path", "--suffix=mount"]).arg(dir).output().ok()?;
    let mut command = Command::new("systemd-run");
    command.args([
        "--scope",
        "--quiet",
        "--collect",
        "--property=After=network-online.target network.target",
    ]);
    command.arg(format!("--property=Before={}", String::from_utf8(mount.stdout).ok()?.trim_end()));
    command.arg(format!("--description=Allmend node for {}", dir.display()));
    command.arg("--").arg(node.get_program()).args(node.get_args());
    Some(command)
}

/// Starts the node with its output in `log`, and waits until it is ready. If it exits first, the error is
/// what it logged.
fn start(mut command: Command, log: &Path) -> Result<()> {
    let open = || {
        log.parent().map_or(Ok(()), fs::create_dir_all)?;
        File::options().create(true).append(true).mode(0o600).open(log)
    };
    let output =
        open().with_context(|| format!("cannot write {}; give another with -o log=", log.display()))?;
    let earlier_bytes = output.metadata()?.len() as usize;
    let private = tempfile::tempdir()?;
    let address = private.path().join("notify");
    let socket = UnixDatagram::bind(&address)?;
    socket.set_read_timeout(Some(POLL))?;

    command.env("NOTIFY_SOCKET", address).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
    // In `/`, it keeps no directory busy.
    let mut node = command.env(IN_CALLERS_GROUP, "1").current_dir("/").spawn()?;
    if !becomes_ready(&mut node, &socket)? {
        let said = fs::read(log)?;
        bail!("{}", String::from_utf8_lossy(said.get(earlier_bytes..).unwrap_or_default()).trim_end());
    }
    Ok(())
}

fn becomes_ready(node: &mut Child, socket: &UnixDatagram) -> Result<bool> {
    while node.try_wait()?.is_none() {
        let mut message = [0; 64];
        if socket.recv(&mut message).is_ok() && message.starts_with(b"READY=1") {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Gives a mount that the helper has started a process group of its own, where it hears nothing of the terminal.
///
/// That must wait until it is ready: the kernel lets only an automounter's group walk into a directory that is being mounted.
pub fn leave_callers_group() {
    if std::env::var_os(IN_CALLERS_GROUP).is_none() {
        return;
    }
    if !allmend_mount::Link::is_expected() {
        _ = setpgid(None, None);
        return;
    }
    let supervisor = getppid();
    allmend_env::spawn(async move {
        // That group is there only once the supervisor has heard that the mount is ready.
        while setpgid(None, supervisor).is_err() && getppid() == supervisor {
            allmend_env::sleep(Duration::from_millis(1)).await;
        }
    });
}
