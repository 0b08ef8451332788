//! `allmend torture`: faults under load, checked against the promises.

use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitCode;

use allmend_torture::{Job, Options};
use serde::Serialize;

/// Break a cluster under load, and check what its clients saw against every promise
///
/// Starts a disk and nodes in a network namespace of its own, records each call on their mounts while it
/// kills, stops and cuts them off, and prints a line for each promise. A run that fails keeps its history,
/// logs and volume. It needs root, iproute2 and nftables.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend torture
  allmend torture --faults kill,pause --duration 30s --seed 7
  allmend torture --rejoin --nodes 16 --duration 10m
  allmend torture --nodes 64 --rate 40000 --duration 1h --top-up --deep-paths")]
pub struct Args {
    #[command(flatten)]
    options: Options,
    /// Start nothing, and judge the record that an earlier run kept in DIR
    #[arg(long, value_name = "DIR")]
    recheck: Option<PathBuf>,
    /// Mount with --rejoin, and kill, stop, cut off and upgrade nearly half of the nodes all the time, under jobs that
    /// are processes. It checks that no job goes on that has lost something
    // It checks the promises of `mount --rejoin`. Off, since it has a load and faults of its own. Turn it on after a change
    // of `crates/fuse` or `crates/mount`, and before a release. See `journal/decisions/rejoining.md`.
    #[arg(long, conflicts_with_all = ["recheck", "faults", "rate", "top_up", "deep_paths", "fine_print", "corners", "races", "controllers", "luns"])]
    rejoin: bool,
    /// With --rejoin, inject this many kills, pauses of under 3 s and cuts of under 2 s, under jobs that all take a lock and
    /// append to shared logs. It checks that no job fails
    #[arg(long, value_name = "COUNT", requires = "rejoin", conflicts_with_all = ["duration", "writable_mappings"])]
    short_faults: Option<std::num::NonZeroUsize>,
    /// Be one job of such a run
    #[arg(long, hide = true, value_parser = |text: &str| serde_json::from_str::<Job>(text))]
    job: Option<Job>,
    /// Print the verdict as JSON, with times in microseconds
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(job) = &args.job {
        return Ok(job.run());
    } else if args.rejoin {
        let (verdict, kept) =
            allmend_torture::run_rejoining(&args.options, args.short_faults.map(Into::into))?;
        return args.conclude(&verdict, verdict.passed(), kept);
    }
    let (report, kept) = match &args.recheck {
        Some(dir) => (allmend_torture::recheck(dir)?, None),
        None => allmend_torture::run(&args.options)?,
    };
    args.conclude(&report, report.passed(), kept)
}

impl Args {
    fn conclude(
        &self,
        report: &(impl Display + Serialize),
        has_passed: bool,
        kept: Option<PathBuf>,
    ) -> anyhow::Result<ExitCode> {
        if self.json {
            println!("{}", serde_json::to_string_pretty(report)?);
        } else {
            println!("{report}");
        }
        if let Some(dir) = kept {
            eprintln!("The history, logs and volume are in {}. Remove it when you are done.", dir.display());
        }
        Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
