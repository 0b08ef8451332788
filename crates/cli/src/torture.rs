//! `allmend torture`: faults under load, checked against the promises.

use std::path::PathBuf;
use std::process::ExitCode;

use allmend_torture::Options;

/// Break a cluster under load, and check what its clients saw against every promise
///
/// Starts a disk and nodes in a network namespace of its own, records each call on their mounts while it
/// kills, stops and cuts them off, and prints a line for each promise. A run that fails keeps its history,
/// logs and volume. It needs root, iproute2 and nftables.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend torture
  allmend torture --faults kill,pause --duration 30s --seed 7
  allmend torture --nodes 64 --rate 40000 --duration 1h --top-up --deep-paths")]
pub struct Args {
    #[command(flatten)]
    options: Options,
    /// Start nothing, and judge the record that an earlier run kept in DIR
    #[arg(long, value_name = "DIR")]
    recheck: Option<PathBuf>,
    /// Print the verdict as JSON, with times in microseconds
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (report, kept) = match &args.recheck {
        Some(dir) => (allmend_torture::recheck(dir)?, None),
        None => allmend_torture::run(&args.options)?,
    };
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        println!("{report}");
    }
    if let Some(dir) = kept {
        eprintln!("The history, logs and volume are in {}. Remove it when you are done.", dir.display());
    }
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
