//! Measures Allmend on one machine, from nothing to a checked volume, and compares it with others.
//!
//! A *case* is a set of options for `allmend bench`. A *system* is an `allmend` program, for which each run
//! gets a new `cluster`, or another file system's mounts. Every case is run on each system in turn, so that
//! a change in the machine's mood falls on all of them alike. The programs are driven only by their command
//! lines, so any older version can be measured.

mod cluster;
mod comparison;
mod drill;
mod faults;
mod fill;
mod meter;
mod options;
mod trial;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};

use comparison::Comparison;
pub use options::Options;
use options::System;
use trial::Trial;

/// Set by Ctrl-C. Long waits look at it, so that everything is taken down in order.
#[derive(Clone, Default)]
struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    fn has_come(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.has_come(), "interrupted");
        Ok(())
    }
}

/// Runs every case on every system and prints the results. Returns whether each `allmend` came through clean;
/// another file system's wrong answers are only reported.
pub fn run(options: &Options) -> Result<bool> {
    options.check()?;
    let interrupt = Interrupt::default();
    for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
        signal_hook::flag::register(signal, interrupt.0.clone())?;
    }
    let scratch = tempfile::Builder::new().prefix("allmend-measure-logs.").tempdir()?;
    let out = options.out.as_deref().unwrap_or(scratch.path());
    let run = if options.drills.is_empty() { run_all } else { run_drills };
    let clean = run(options, out, &interrupt);
    if !matches!(clean, Ok(true)) {
        let kept = options.out.clone().unwrap_or_else(|| scratch.keep());
        println!("logs are in {}", kept.display());
    }
    clean
}

fn run_drills(options: &Options, out: &Path, interrupt: &Interrupt) -> Result<bool> {
    let Some((_, System::Allmend(binary))) = options.systems()?.pop() else { unreachable!("it was checked") };
    let mut clean = true;
    for run in 1..=options.runs {
        let logs = if options.runs == 1 { out.into() } else { out.join(format!("run{run}")) };
        fs::create_dir_all(&logs).with_context(|| format!("cannot make {}", logs.display()))?;
        if let Err(trouble) =
            drill::run(&Trial { options, case: "", logs: &logs, interrupt, echo: false }, &binary)
        {
            interrupt.check()?;
            println!("{:<11}{trouble:#}", "TROUBLE");
            clean = false;
        }
    }
    Ok(clean)
}

fn run_all(options: &Options, out: &Path, interrupt: &Interrupt) -> Result<bool> {
    let (systems, cases) = (options.systems()?, options.cases());
    let alone = systems.len() * cases.len() * options.runs == 1;
    let (mut comparison, mut clean) = (Comparison::new(&systems), true);
    for run in 1..=options.runs {
        for (number, case) in cases.iter().enumerate() {
            for (column, (name, system)) in systems.iter().enumerate() {
                let logs = if alone {
                    out.into()
                } else {
                    out.join(format!("case{number}-system{column}-run{run}"))
                };
                fs::create_dir_all(&logs).with_context(|| format!("cannot make {}", logs.display()))?;
                let outcome = Trial { options, case, logs: &logs, interrupt, echo: alone }.run(system)?;
                clean &= outcome.troubles.is_empty() || matches!(system, System::Mounts(_));
                if alone {
                    print!("{outcome}");
                } else {
                    eprintln!("run {run}, {case}, {name}: {}", outcome.summary());
                    comparison.add(case, column, &outcome);
                }
            }
        }
    }
    if !alone {
        print!("{comparison}");
        fs::write(out.join("comparison.md"), comparison.to_string())?;
        fs::write(out.join("comparison.svg"), comparison.svg())?;
    }
    Ok(clean)
}
