//! `allmend bench`: runs a workload on any file system's mounts, or merges the records of such runs.

use std::fs;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use allmend_bench::workload::Kind;
use allmend_bench::{Config, Part, Progress, Record, Report};
use anyhow::{Context, Result};

const EXAMPLES: &str = "\
Examples:
  allmend bench /mnt/node* --rate 40000 --duration 60s --svg farm.svg
  allmend bench /mnt/node* --workload hotdir

  On each of 16 machines, and then on one:
  allmend bench /mnt/node* --rate 40000 --part 3/16 --name run1 --record part3.json
  allmend bench --merge part*.json

Exits with 1 if an answer was wrong, or a call failed or hung on a healthy node.";

/// Measure a shared file system under load, checking every answer.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_override_self = true)]
pub struct Args {
    /// One directory for each node, all showing the same files. With --merge, record files.
    #[arg(value_name = "DIR", required = true)]
    paths: Vec<PathBuf>,
    /// farm, hotdir, private, stream, mixed, parents, mdtest, renames, cold, start, node, tiles, many or wide (see tools/bench/README.md).
    #[arg(long, short, default_value = "farm")]
    workload: Kind,
    /// Metadata operations a second, over all parts. Waits count from when work is due. [default: flat out]
    #[arg(long, short)]
    rate: Option<f64>,
    /// How long to measure.
    #[arg(long, short, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long to run, checked but not timed, before that.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// First read, on every node, what ten minutes of work would have left in its caches.
    // It gains the steady state: 107,000 to 118,000 operations a second on `ab92d23`, against 70,000 to 86,000 from
    // cold. Off, since it lengthens the run and hides cold misses. Turn it on to predict a night's work. See
    // `journal/decisions/bench-realism.md`.
    #[arg(long)]
    warm: bool,
    /// Keep every core busy, as renderers do.
    // It shows the waits on a machine that is rendering; no figure is recorded. Off, since the load driver is
    // starved too. Turn it on to judge a change of threads or priorities. It has no entry in the journal.
    #[arg(long)]
    busy: bool,
    /// With --rate, run a fixed number of jobs that each wait for their calls, and report the job time lost.
    // It shows what a stall costs real jobs: with two nodes stopped, the worst second had 3,300 to 4,500
    // operations, against 37,300 without it. Off, since nobody is then left to show that untouched files are
    // served. Turn it on to price a fault. See `journal/decisions/bench-realism.md`.
    #[arg(long, requires = "rate")]
    sequential: bool,
    /// Jobs at once on each node, flat out or with --sequential. [default: by workload, mostly 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Make every call as the caller. Otherwise root runs jobs as ordinary users, who do not own the assets.
    // It gains a run without other users. Off, since root's calls flatter: 2.75 FUSE requests an operation on
    // `ab92d23`, against 3.9. Turn it on for a file system that admits only one user. See
    // `journal/decisions/bench-realism.md`.
    #[arg(long)]
    one_user: bool,
    /// Multiplies the numbers of jobs and files, and the size of stream's frames.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Decides all names, sizes and contents.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The directory to make and work in. [default: bench-WORKLOAD-PID]
    #[arg(long)]
    name: Option<String>,
    /// Leave the files behind.
    // It gains files to look at; there is nothing to measure. Off, since they fill the volume. Turn it on after a
    // wrong answer. It has no entry in the journal.
    #[arg(long)]
    keep: bool,
    /// Follow this file for faults: lines of `UNIX_SECONDS kill|stop|leave|up|resume NODE`.
    #[arg(long, value_name = "FILE")]
    marks: Option<PathBuf>,
    /// Be driver I, from 0, of N that run at once on different machines with the same options.
    #[arg(long, value_name = "I/N", value_parser = parse_part, requires = "name")]
    part: Option<Part>,
    /// The name or address at which the other parts reach this one, by UDP. [default: the host name]
    #[arg(long, requires = "part")]
    host: Option<String>,
    /// The UDP port for that, to suit a firewall. [default: a free one]
    #[arg(long, requires = "part")]
    port: Option<u16>,
    /// Write the raw record here, for --merge.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Run nothing: report on the records named.
    #[arg(long)]
    merge: bool,
    /// The raw disk's rate, reads and writes together, to report the data rate against.
    #[arg(long, value_name = "MIB_PER_S")]
    raw_disk: Option<f64>,
    /// Write the report here as JSON.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Draw the timeline here.
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

fn parse_part(text: &str) -> Result<Part, &'static str> {
    let part =
        text.split_once('/').and_then(|(i, n)| Some(Part { index: i.parse().ok()?, count: n.parse().ok()? }));
    part.filter(|part| part.index < part.count).ok_or("write it as I/N with I below N, such as 0/4")
}

pub fn run(args: Args) -> Result<ExitCode> {
    let record = if args.merge {
        Record::merge(args.paths.iter().map(|path| load(path)).collect::<Result<_>>()?)?
    } else {
        allmend_bench::run(&args.config(), &mut show)?
    };
    if std::io::stderr().is_terminal() {
        eprint!("{CLEAR_LINE}");
    }
    let mut report = Report::new(&record);
    report.raw_disk_mib_s = args.raw_disk;
    print!("{report}");
    save(&args.record, || Ok(serde_json::to_string(&record)?))?;
    save(&args.json, || Ok(serde_json::to_string_pretty(&report)?))?;
    save(&args.svg, || Ok(report.svg()))?;
    Ok(if report.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn config(&self) -> Config {
        Config {
            mounts: self.paths.clone(),
            name: self
                .name
                .clone()
                .unwrap_or_else(|| format!("bench-{}-{}", self.workload, std::process::id())),
            workload: self.workload,
            rate: self.rate,
            threads_per_node: self.threads.map(usize::from),
            sequential: self.sequential,
            warm: self.warm,
            busy: self.busy,
            warm_up: self.warm_up,
            duration: self.duration,
            one_user: self.one_user,
            scale: self.scale,
            seed: self.seed,
            part: self.part.unwrap_or(Part { index: 0, count: 1 }),
            host: self
                .host
                .clone()
                .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into()),
            port: self.port.unwrap_or(0),
            marks: self.marks.clone(),
            keep: self.keep,
        }
    }
}

const CLEAR_LINE: &str = "\r\x1b[K";

fn show(progress: Progress) {
    let line = match progress {
        Progress::SettingUp { done, units } => format!("setting up: {done} of {units}"),
        Progress::FillingCaches { done, units } => format!("filling the caches: {done} of {units}"),
        Progress::WarmingUp => "warming up".into(),
        Progress::Measuring { second: 0, .. } => "measuring".into(),
        Progress::Measuring { second, operations, longest, problems } => {
            format!(
                "{second:>4} s: {operations} operations/s, longest wait {longest:.1?}, {problems} wrong or failed"
            )
        }
        Progress::Auditing { done, units } => format!("checking what was written: {done} of {units}"),
        Progress::CleaningUp => "removing the files, which can take minutes (--keep leaves them)".into(),
    };
    if std::io::stderr().is_terminal() { eprint!("{CLEAR_LINE}{line}") } else { eprintln!("{line}") }
}

fn load(path: &Path) -> Result<Record> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}: name files written by --record", path.display()))
}

fn save(path: &Option<PathBuf>, contents: impl FnOnce() -> Result<String>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    fs::write(path, contents()?)
        .with_context(|| format!("cannot write {}: check its directory", path.display()))
}
