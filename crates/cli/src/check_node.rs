//! `allmend check-node`: says whether a node can run on this machine, and what its kernel lacks.

use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::process::say;

/// Say whether this machine can be a node, what its kernel lacks, and what that means for jobs
///
/// Run it as root. It tries the kernel out on a scratch mount that no program sees, and needs no disk.
/// It exits with 1 only if `allmend mount` would refuse this machine.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  sudo allmend check-node")]
pub struct Args {
    /// As for `allmend mount`.
    #[arg(long, hide = true)]
    oldest_kernel: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let findings = crate::mount::check_machine()
        .and_then(|()| Ok(allmend_mount::survey(args.oldest_kernel)?))
        .context("this machine cannot be a node")?;
    for finding in &findings {
        match finding.is_there {
            true => say!("has    {}", finding.subject),
            false => say!("LACKS  {}: {}", finding.subject, finding.if_lacking),
        }
    }
    match findings.iter().filter(|finding| !finding.is_there).count() {
        0 => say!("This machine can be a node, and lacks nothing."),
        count => say!("This machine can be a node, and lacks {count} of {}.", findings.len()),
    }
    Ok(ExitCode::SUCCESS)
}
