//! `allmend disk`: serve the stand-in for a SAN, make it misbehave, and measure it.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use allmend_disk::bench::{self, Load};
use allmend_disk::control::Control;
use allmend_disk::{ControllerState, Faults, Report, Server, Settings};
use allmend_iscsi::{Options, Url};
use anyhow::{Context, ensure};
use clap::{Subcommand, ValueEnum};
use serde_json::{Map, Value};

use crate::connect::read_chap;
use crate::process::{quit_signal, raise_file_limit, raise_priority, reserve_descriptors};

/// Serve a shared disk over iSCSI, inject faults into it, and measure it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  allmend disk serve --dir /var/tmp/disk --size 200T")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Serve a thin disk from a directory, and print its URL.
    #[command(
        after_help = "Example:\n  allmend disk serve --dir /var/tmp/disk --size 200T --fault latency_us=500"
    )]
    Serve(Serve),
    /// Show or change the faults of a running disk.
    #[command(after_help = "Example:\n  allmend disk faults --dir /var/tmp/disk --preset nasty spike_ms=200")]
    Faults {
        #[command(flatten)]
        served: Served,
        /// Start from this set, not from the faults in force.
        #[arg(long)]
        preset: Option<Preset>,
        /// The faults to change. With none, all are shown.
        #[arg(value_name = "NAME=VALUE", value_parser = fault)]
        changes: Vec<(String, Value)>,
    },
    /// Make a running disk hold every command for a while.
    #[command(after_help = "Example:\n  allmend disk stall --dir /var/tmp/disk 20s")]
    Stall {
        #[command(flatten)]
        served: Served,
        /// For how long; 0s ends a stall.
        #[arg(value_parser = humantime::parse_duration)]
        duration: Duration,
        /// Let each initiator go earlier, by some share of this.
        #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
        spread: Duration,
    },
    /// Kill, hang or bring back one controller of a running disk.
    #[command(after_help = "Example:\n  allmend disk controller --dir /var/tmp/disk 0 dead")]
    Controller {
        #[command(flatten)]
        served: Served,
        /// Which one: the first --listen is 0.
        number: usize,
        /// One of optimized, non-optimized, standby, transitioning, hung and dead.
        #[arg(value_parser = |text: &str| serde_json::from_value::<ControllerState>(text.into()))]
        state: ControllerState,
        /// Also have it forget the registrations that were made through it.
        // It tests that nodes register again safely; nothing was measured. Off, since a sound array keeps them.
        // Turn it on to test a failover. See `journal/decisions/multipath.md`.
        #[arg(long)]
        lose_registrations: bool,
    },
    /// Break every connection to a running disk.
    #[command(after_help = "Example:\n  allmend disk disconnect --dir /var/tmp/disk")]
    Disconnect(Served),
    /// Corrupt one bit of a running disk, for good.
    #[command(after_help = "Example:\n  allmend disk flip --dir /var/tmp/disk 4096 3")]
    Flip {
        #[command(flatten)]
        served: Served,
        /// The byte's offset.
        #[arg(value_parser = crate::size::parse)]
        offset: u64,
        /// The bit, from 0 to 7.
        bit: u8,
    },
    /// Show a running disk's counters.
    #[command(after_help = "Example:\n  allmend disk stats --dir /var/tmp/disk --json")]
    Stats {
        #[command(flatten)]
        served: Served,
        /// Print every counter of every initiator, as JSON.
        #[arg(long)]
        json: bool,
    },
    /// Measure any iSCSI disk with many initiators.
    #[command(
        after_help = "Example:\n  allmend disk bench iscsi://127.0.0.1:3260 --overwrite --block-size 1M"
    )]
    Bench(Bench),
}

#[derive(clap::Args)]
struct Served {
    /// The directory that the disk is served from.
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct Serve {
    /// Where to keep the disk's contents. It takes only the space that is written.
    #[arg(long)]
    dir: PathBuf,
    /// The size of a new disk, such as 200T. A disk that is smaller is enlarged, for good.
    #[arg(long, value_parser = crate::size::parse)]
    size: Option<u64>,
    /// Where to listen. Port 0 picks a free one. May be repeated: each address is a controller.
    #[arg(long, default_value = "127.0.0.1:3260")]
    listen: Vec<SocketAddr>,
    /// Admit only initiators that know the secret in this file, as USER:SECRET. With a second such line
    /// the disk proves itself to those that ask (mutual CHAP).
    // It keeps out whoever lacks the secret; its cost was not measured. Off, since every tool then needs the file
    // too. Turn it on if other machines can reach the disk. See `journal/decisions/who-may-log-in.md`.
    #[arg(long, value_name = "FILE")]
    chap_file: Option<PathBuf>,
    /// Admit only programs on this machine that you or root run.
    // It keeps other users from reading the volume or fencing its nodes, with no secret to keep. A login costs a
    // lookup of its socket: 17 ms with 372 sockets, on a kernel without `sock_diag`. Off, since it shuts out other
    // machines. Turn it on if all nodes are on this one, as `allmend up` does. See `journal/decisions/who-may-log-in.md`.
    #[arg(long)]
    private: bool,
    /// With --private, admit your programs without the secret too. Those that have it still get the disk's proof.
    // It lets tools run without --chap-file; there is nothing to measure. Off, so that a secret is always demanded.
    // `allmend up` turns it on for the secrets that it makes. See `journal/bugs/disk-does-not-prove-itself.md`.
    #[arg(long, requires_all = ["private", "chap_file"])]
    chap_optional: bool,
    /// The set of faults to start from.
    #[arg(long, default_value = "tearing")]
    preset: Preset,
    /// A fault to set; `allmend disk faults` lists them. May be repeated.
    #[arg(long, value_name = "NAME=VALUE", value_parser = fault)]
    fault: Vec<(String, Value)>,
    /// Also take on some of the ways in which real arrays differ. The number decides which.
    // It tests logins and the choice of paths; nothing was measured. Off, since a broken connection may then cost 2 s.
    // `allmend torture` turns it on for some seeds. See `journal/decisions/ways-of-real-arrays.md`.
    #[arg(long, value_name = "N")]
    quirks: Option<u64>,
    /// Decides where the faults strike.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(clap::Args)]
struct Bench {
    /// The disk: iscsi://HOST:PORT[/TARGET/LUN].
    url: Url,
    /// Measure FUA writes, which destroys what is on the disk. Without it, reads are measured.
    // It gains the figure that a commit waits for. Off, since it destroys the volume. Turn it on before `mkfs`, to
    // judge a new disk. The stand-in's figures are in `journal/decisions/disk-speed.md`.
    #[arg(long)]
    overwrite: bool,
    /// How many sessions, each on a thread of its own.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    initiators: u16,
    /// How many commands each keeps in flight.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    /// The size of each command.
    #[arg(long, default_value = "4K", value_parser = crate::size::parse)]
    block_size: u64,
    /// How much of the disk to use, from its start.
    #[arg(long, default_value = "2G", value_parser = crate::size::parse)]
    span: u64,
    /// For how long.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The file with the CHAP secret: USER:SECRET.
    // Off, and turned on, as for `allmend disk serve`: give it if the disk demands a secret. See
    // `journal/decisions/who-may-log-in.md`.
    #[arg(long, value_name = "FILE")]
    chap_file: Option<PathBuf>,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Preset {
    /// No fault at all.
    None,
    /// Writes tear when an initiator dies or is preempted.
    Tearing,
    /// Also a volatile cache, late writes, torn reads, jitter, spikes and lost answers.
    Nasty,
}

impl Preset {
    fn faults(self) -> Faults {
        match self {
            Preset::None => Faults { torn_writes: false, ..Faults::default() },
            Preset::Tearing => Faults::default(),
            Preset::Nasty => Faults::nasty(),
        }
    }
}

fn change(faults: &Faults, changes: Vec<(String, Value)>) -> anyhow::Result<Faults> {
    faults.changed(Map::from_iter(changes)).context("cannot set that fault")
}

fn fault(text: &str) -> Result<(String, Value), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write NAME=VALUE, such as latency_us=500")?;
    let value =
        serde_json::from_str(value).map_err(|_| "the value must be a number, true, false or a JSON list")?;
    Ok((name.replace('-', "_"), value))
}

/// Each session takes four, so this is room for two with each of the most nodes.
const DESCRIPTORS: u64 = 16_384;

pub fn run(Args { action }: Args) -> anyhow::Result<ExitCode> {
    match action {
        Action::Serve(args) => {
            raise_priority();
            raise_file_limit();
            reserve_descriptors(DESCRIPTORS);
            allmend_env::block_on(serve(args))?;
        }
        Action::Faults { served, preset, mut changes } => {
            let control = Control::new(served.dir);
            if let Some(preset) = preset {
                control.set_faults(&change(&preset.faults(), std::mem::take(&mut changes))?)?;
            }
            let faults = control.change_faults(Map::from_iter(changes))?;
            writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&faults)?)?;
        }
        Action::Stall { served, duration, spread } => {
            Control::new(served.dir).stall_unevenly(duration, spread)?
        }
        Action::Controller { served, number, state, lose_registrations } => {
            Control::new(served.dir).set_controller(number, state, lose_registrations)?;
        }
        Action::Disconnect(served) => Control::new(served.dir).disconnect()?,
        Action::Flip { served, offset, bit } => Control::new(served.dir).flip(offset, bit)?,
        Action::Stats { served, json } => print_stats(&Control::new(served.dir).report()?, json)?,
        Action::Bench(args) => measure(args)?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn serve(args: Serve) -> anyhow::Result<()> {
    let quit = quit_signal()?;
    let faults = args.quirks.into_iter().fold(args.preset.faults(), Faults::with_quirks);
    let server = Server::start(Settings {
        dir: args.dir,
        size_bytes: args.size,
        listen: args.listen,
        chap: read_chap(args.chap_file.as_deref())?,
        chap_optional: args.chap_optional,
        private: args.private,
        faults: change(&faults, args.fault)?,
        seed: args.seed,
    })?;
    writeln!(std::io::stdout(), "{}", server.url())?;
    quit.await;
    server.flush().await.context("cannot flush the disk; see to the host's storage")
}

fn print_stats(report: &Report, json: bool) -> anyhow::Result<()> {
    let mut out = std::io::stdout().lock();
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string_pretty(report)?)?);
    }
    writeln!(
        out,
        "{:<24} {:<16} {:<12} {:>12} {:>10} {:>12}",
        "FROM", "KEY", "STATE", "COMMANDS", "READ MiB", "WRITTEN MiB"
    )?;
    for initiator in report.initiators.iter().filter(|initiator| initiator.connected || initiator.key != 0) {
        let (from, key, counters) = (&initiator.address, initiator.key, &initiator.counters);
        let has_other_path = report.initiators.iter().any(|other| other.registered && other.key == key);
        let state = match (initiator.connected, initiator.registered) {
            (_, false) if counters.preempted > 0 && !has_other_path => "fenced",
            (true, true) => "registered",
            (true, false) => "connected",
            (false, true) => "disconnected",
            (false, false) => "left",
        };
        let (commands, read, written) =
            (counters.commands, counters.read_bytes >> 20, counters.written_bytes >> 20);
        writeln!(out, "{from:<24} {key:016x} {state:<12} {commands:>12} {read:>10} {written:>12}")?;
    }
    writeln!(out)?;
    let totals: Map<String, Value> = serde_json::from_value(serde_json::to_value(&report.total)?)?;
    for (name, count) in totals.iter().filter(|&(_, count)| count != 0) {
        writeln!(out, "{name:<24} {count}")?;
    }
    Ok(())
}

fn measure(args: Bench) -> anyhow::Result<()> {
    ensure!(args.block_size > 0 && args.block_size <= args.span, "give a --block-size within the --span");
    let options = Options { chap: read_chap(args.chap_file.as_deref())?, ..Options::default() };
    let load = Load {
        writes: args.overwrite,
        initiators: args.initiators.into(),
        depth: args.depth.into(),
        block_bytes: args.block_size,
        span_bytes: args.span,
        duration: args.duration,
    };
    let result = bench::run(&args.url, &options, &load)?;
    println!("{}", if args.json { serde_json::to_string(&result)? } else { result.to_string() });
    Ok(())
}
