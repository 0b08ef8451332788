//! The `allmend` command. Each subcommand lives in a file of its name.

mod bench;
mod check_config;
mod check_disk;
mod check_node;
mod connect;
mod disk;
mod features;
mod fence;
mod fsck;
mod grow;
mod heap;
mod help;
mod inspect;
mod leaving;
mod listeners;
mod log;
mod lun;
mod manual;
mod measure;
mod memory;
mod mkfs;
mod mount;
mod mount_helper;
mod mounts;
mod process;
mod quota;
mod remount;
mod scrub;
mod size;
mod snapshot;
mod status;
mod top;
mod torture;
mod trash;
mod unfinished;
mod up;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tracing_subscriber::EnvFilter;

const EXAMPLES: &str = "\
Examples:
  allmend up --dir /tmp/farm                    # try it: a disk and three nodes on this machine
  export ALLMEND_CHAP_FILE=/etc/allmend/chap    # on a farm: the disk's USER:SECRET
  allmend mkfs iscsi://san1:3260                # once
  allmend mount iscsi://san1:3260 /mnt/farm     # on every node
  allmend top iscsi://san1:3260                 # from anywhere";

fn version() -> &'static str {
    match allmend_env::HAS_FAULTS {
        true => concat!(env!("CARGO_PKG_VERSION"), " (a test build, with failpoints and planted bugs)"),
        false => env!("CARGO_PKG_VERSION"),
    }
}

// Only a build with debug assertions is meant for tests.
const _: () = assert!(
    !allmend_env::HAS_FAULTS || cfg!(any(debug_assertions, feature = "faults")),
    "this release would contain the tests' planted bugs: build it without --workspace, or ask for them with --features allmend/faults"
);

/// A cluster file system for peers that share one disk.
#[derive(Parser)]
#[command(name = "allmend", version = version(), after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

// The hidden ones are `unfinished`.
#[derive(Subcommand)]
enum Command {
    Bench(bench::Args),
    CheckConfig(check_config::Args),
    CheckDisk(check_disk::Args),
    CheckNode(check_node::Args),
    Disk(disk::Args),
    Features(features::Args),
    Fence(fence::Args),
    Fsck(fsck::Args),
    Grow(grow::Args),
    Inspect(inspect::Args),
    #[command(hide = true)]
    Lun(lun::Args),
    Manual(manual::Args),
    Measure(Box<measure::Args>),
    Mkfs(mkfs::Args),
    Mount(mount::Args),
    Quota(quota::Args),
    Scrub(scrub::Args),
    #[command(hide = true)]
    Snapshot(snapshot::Args),
    Status(status::Args),
    Top(top::Args),
    Torture(torture::Args),
    Trash(trash::Args),
    Up(up::Args),
}

impl Command {
    fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Bench(args) => bench::run(args),
            Command::CheckConfig(args) => check_config::run(args),
            Command::CheckDisk(args) => check_disk::run(args),
            Command::CheckNode(args) => check_node::run(args),
            Command::Disk(args) => disk::run(args),
            Command::Features(args) => features::run(args),
            Command::Fence(args) => fence::run(args),
            Command::Fsck(args) => fsck::run(args),
            Command::Grow(args) => grow::run(args),
            Command::Inspect(args) => inspect::run(args),
            Command::Lun(args) => lun::run(args),
            Command::Manual(args) => manual::run(args),
            Command::Measure(args) => measure::run(*args),
            Command::Mkfs(args) => mkfs::run(args),
            Command::Mount(args) => mount::run(args),
            Command::Quota(args) => quota::run(args),
            Command::Scrub(args) => scrub::run(args),
            Command::Snapshot(args) => snapshot::run(args),
            Command::Status(args) => status::run(args),
            Command::Top(args) => top::run(args),
            Command::Torture(args) => torture::run(args),
            Command::Trash(args) => trash::run(args),
            Command::Up(args) => up::run(args),
        }
    }
}

fn main() -> ExitCode {
    heap::keep_spares();
    if let Some(code) = allmend_mount::main_of_helper() {
        return code;
    }
    let filter = EnvFilter::try_from_env(process::LOG_FILTER).unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .with_ansi(std::io::IsTerminal::is_terminal(&std::io::stderr()))
        .with_writer(|| log::Log)
        // It would report a failed write to the same full log, and panic.
        .log_internal_errors(false)
        .init();
    // This comes before any parser sees the arguments. A parser repeats what it refuses, and the secret
    // might end up in a log.
    if std::env::args_os().any(|argument| connect::has_login(&argument.to_string_lossy())) {
        let advice = "a URL must not hold a user or a secret; put USER:SECRET in a file, and give it with --chap-file\n";
        refuse(&clap::Error::raw(clap::error::ErrorKind::InvalidValue, advice));
    }
    if mount_helper::is_called() {
        return mount_helper::main();
    }
    let cli =
        help::grouped(Cli::command()).try_get_matches().and_then(|matches| Cli::from_arg_matches(&matches));
    cli.unwrap_or_else(|error| refuse(&error)).command.run().unwrap_or_else(|error| {
        process::complain(format_args!("allmend: {error:#}"));
        ExitCode::FAILURE
    })
}

/// Exits over a bad command line. `fsck` gets a code of its own, since the usual 2 means "reboot" to its
/// callers.
fn refuse(error: &clap::Error) -> ! {
    if error.use_stderr() && std::env::args_os().nth(1).is_some_and(|command| command == "fsck") {
        let _ = error.print();
        std::process::exit(fsck::USAGE.into());
    }
    error.exit()
}
