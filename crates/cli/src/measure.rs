//! `allmend measure`: starts a cluster on this machine, runs the bench on it, and compares it with others.

use std::process::ExitCode;

use anyhow::Result;

const EXAMPLES: &str = "\
Examples:
  allmend measure -- --workload hotdir
  allmend measure --fault stop --out results -- --rate 40000 --sequential --duration 60s
  allmend measure --drill --nodes 1024 --rejoin --rack-size 64 --journal-size 16M
  allmend measure --against old=old/allmend --case mixed --case 'farm --warm' --runs 3
  allmend measure --against MooseFS=/mnt/moosefs --all --runs 3 --out results -- --duration 10s

It needs root. Each run gets a new disk and volume, and ends with fsck.
Exits with 1 unless, on every allmend, all answers were right, all nodes behaved and fsck found nothing.";

/// Start a cluster on this machine and measure it, alternately with other versions or file systems.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    options: allmend_bench::measure::Options,
}

pub fn run(args: Args) -> Result<ExitCode> {
    Ok(if allmend_bench::measure::run(&args.options)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
