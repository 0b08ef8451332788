//! `allmend fence`: shuts a node out, on an administrator's order.

use std::process::ExitCode;

use crate::connect::DiskArgs;
use crate::process::say;

/// Shut a node out of the volume, alive or not
///
/// Dead nodes are fenced without this. It is for one that still beats but must go, such as a machine
/// that misbehaves and cannot be reached. From then on the disk refuses the node's writes, its mount
/// ends, and the others recover it as after a crash. What it had closed or synced is kept.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend fence iscsi://127.0.0.1:3260 render-17
  allmend fence iscsi://127.0.0.1:3260 3.7")]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// The node's name, its slot, or SLOT.GENERATION, as `allmend status` shows them.
    node: String,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    allmend_env::block_on(async {
        let (disk, superblock) = args.disk.open_volume().await?;
        let (node, name) = allmend_cluster::fence_by_order(&disk, &superblock, &args.node).await?;
        say!("node {node} ({name}) is fenced; the other nodes recover it, or else the next mount");
        Ok(ExitCode::SUCCESS)
    })
}
