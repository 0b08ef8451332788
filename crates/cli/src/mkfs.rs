//! `allmend mkfs`: makes a volume.

use std::process::ExitCode;

use allmend_format::{BLOCK_BYTES, Plan};
use allmend_iscsi::Url;
use anyhow::{Context, Result};

use crate::connect::DiskArgs;
use crate::process::say;
use crate::{size, unfinished};

const EXAMPLES: &str = "\
Examples:
  allmend mkfs iscsi://127.0.0.1:3260
  allmend mkfs iscsi://san1:3260/iqn.2026-01.com.example:farm/0 --slots 256 --chap-file /etc/allmend/chap";

/// Make a volume on a shared disk. Its top directory belongs to whoever runs this.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// Further LUNs, to stripe the volume over. Other commands name only the first. See `allmend lun`.
    #[arg(value_name = "URL", hide = true)]
    further: Vec<Url>,
    /// How many nodes can mount it at once, up to 2048. `allmend grow` can add more. [default: to suit the disk]
    #[arg(long, value_name = "N")]
    slots: Option<u16>,
    /// The size of each slot's journal, from 4M. [default: 256M, or less on a small disk]
    #[arg(long, value_name = "SIZE", value_parser = size::parse)]
    journal_size: Option<u64>,
    #[command(flatten)]
    overwriting: Overwriting,
}

/// What a command may do to a disk that it is to write anew.
#[derive(clap::Args, Clone, Copy)]
pub struct Overwriting {
    /// Destroy what is on the disk. An Allmend volume that is mounted is still refused.
    // It lets a used disk be formatted; there is nothing to measure. Off, so that a wrong URL destroys nothing.
    // Turn it on once you have checked the URL. See `journal/bugs/tools-take-a-mounted-volume.md`.
    #[arg(long)]
    pub force: bool,
    /// Take the nodes for dead that neither answer nor write their heartbeats.
    // It is for a volume whose machines have lost power; there is nothing to measure. Off, since a paused node looks
    // the same. Turn it on once you know that they are off. See `journal/bugs/tools-take-a-mounted-volume.md`.
    #[arg(long)]
    pub assume_dead: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if !args.further.is_empty() {
        unfinished::expect_test_build(unfinished::SEVERAL_LUNS)
            .context("give one URL, with its portals as HOST:PORT,HOST:PORT")?;
    }
    let url = &args.disk.url;
    let plan = Plan { slots: args.slots, journal_bytes: args.journal_size };
    let Overwriting { force, assume_dead } = args.overwriting;
    let superblock = allmend_env::block_on(async {
        let disk = args.disk.connect_and_warn().await?;
        if !args.further.is_empty() {
            let urls = Vec::from_iter([url].into_iter().chain(&args.further).map(Url::to_string));
            let made =
                allmend_fs::mkfs_on(args.disk.connector()?, &urls, plan, (force, assume_dead), caller());
            return made.await.context("cannot make the volume");
        }
        if force && !assume_dead {
            allmend_fs::refuse_silent_nodes(&disk).await.with_context(|| format!("cannot format {url}"))?;
        }
        allmend_fs::mkfs_for(&disk, plan, force, caller())
            .await
            .with_context(|| format!("cannot format {url}"))
    })?;
    let shown = |blocks: u64| size::show(blocks * BLOCK_BYTES as u64);
    say!(
        "Made volume {}: {} for files, and {} slots with a journal of {} each.",
        superblock.volume,
        shown(superblock.space_blocks()),
        superblock.slots,
        shown(superblock.journal_blocks.into()),
    );
    if superblock.space_blocks() < superblock.blocks / 4 * 3 {
        say!(
            "The slots take over a quarter of the disk. Fewer would leave more for files, and `allmend grow` can add more later."
        );
    }
    say!(
        "`allmend grow` can take it to {} slots and about {}. Those limits and the journals' size can never be changed.",
        superblock.slots_max,
        shown(u64::from(superblock.groups_limit()) * u64::from(superblock.group_blocks)),
    );
    say!("Mount it on each node with: allmend mount {url} DIR --rejoin");
    Ok(ExitCode::SUCCESS)
}

/// The user and group of this process, who are to own the root directory.
pub fn caller() -> (u32, u32) {
    (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw())
}
