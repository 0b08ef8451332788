//! `allmend grow`: gives a volume the rest of an enlarged disk, or more slots.

use std::process::ExitCode;

use allmend_format::{BLOCK_BYTES, Superblock};
use allmend_fs::{Config, Fs, Unmapping, VolumeError, read_superblock};
use allmend_iscsi::Disk;
use anyhow::{Context, Result};

use crate::connect::DiskArgs;
use crate::process::say;
use crate::size;

/// Give a volume the rest of a disk that has been enlarged, or more slots
///
/// Enlarge the disk on the SAN first; new slots need that too, for their journals. The volume may be
/// mounted and in use. A crash does no harm, and running this again finishes the work.
///
/// A volume can grow to 16 times its first size, and to the number of slots that `mkfs` has printed.
/// It cannot shrink.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend grow iscsi://127.0.0.1:3260
  allmend grow iscsi://127.0.0.1:3260 --slots 128")]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// How many slots to have in all. [default: as many as now]
    #[arg(long, value_name = "N")]
    slots: Option<u16>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    allmend_env::block_on(args.grow()).with_context(|| format!("cannot grow {}", args.disk.url))?;
    Ok(ExitCode::SUCCESS)
}

/// Joins a volume that nobody has mounted, makes `change`, and leaves.
pub async fn as_only_node(
    disk: Disk,
    change: impl AsyncFnOnce(&Fs) -> Result<(), VolumeError>,
) -> Result<()> {
    // The nodes may have been told to send no UNMAP, and this mount cannot know.
    let unmapping = Unmapping { bytes_per_second: 0, ..Unmapping::default() };
    let fs = Fs::mount(disk, Config { unmapping, ..Config::default() })
        .await
        .context("no node has it mounted, and mounting it failed")?;
    let changed = change(&fs).await;
    Ok(changed.and(fs.unmount().await.map_err(Into::into))?)
}

impl Args {
    async fn grow(&self) -> Result<()> {
        let disk = self.disk.connect().await?;
        let before = read_superblock(&disk).await?;
        if !allmend_fs::order_growth(&disk, self.slots).await? {
            as_only_node(disk, async |fs| fs.grow(self.slots).await).await?;
        }
        report(&before, &read_superblock(&self.disk.connect().await?).await?);
        Ok(())
    }
}

/// Says what a growth has brought.
pub fn report(before: &Superblock, after: &Superblock) {
    let describe = |volume: &Superblock| {
        format!(
            "{} for files and {} slots",
            size::show(volume.space_blocks() * BLOCK_BYTES as u64),
            volume.open_slots
        )
    };
    if (before.open_groups, before.open_slots) == (after.open_groups, after.open_slots) {
        say!("The volume still has {}.", describe(after));
    } else {
        say!("The volume had {}, and now has {}.", describe(before), describe(after));
    }
    if after.groups == after.groups_limit() {
        say!("That is all the space that it can have. For more, copy the files to a new volume.");
    } else if before.open_groups == after.open_groups {
        let step = size::show(u64::from(after.group_blocks) * BLOCK_BYTES as u64);
        say!("Its space grows in steps of {step}. For more, enlarge the disk and run `allmend grow`.");
    }
}
