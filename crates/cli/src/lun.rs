//! `allmend lun`: lists a volume's LUNs, and changes them.

use std::process::ExitCode;

use allmend_format::{BLOCK_BYTES, SECTOR_BYTES, Superblock};
use allmend_fs::{Move, read_superblock};
use allmend_iscsi::{Disk, Url};
use allmend_luns::{LunStatus, Luns};
use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};

use crate::connect::DiskArgs;
use crate::grow::as_only_node;
use crate::mkfs::Overwriting;
use crate::process::{print, say};
use crate::status::table;
use crate::{size, unfinished};

/// List the LUNs of a volume, add one, or move one to another array
///
/// Every command names a volume by its first LUN, LUN 0, and finds the others there. LUN N logs in with the secret in
/// FILE.N if there is such a file beside --chap-file FILE, and otherwise with that in FILE.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend lun list /mnt/farm
  allmend lun add iscsi://san1:3260 iscsi://san2:3260/iqn.2026-01.com.example:farm/0
  allmend lun move iscsi://san1:3260 1 iscsi://san3:3260")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each LUN, and whether this machine can use it. The exit status is 1 if it cannot use one.
    #[command(after_help = "Example:\n  allmend lun list /mnt/farm")]
    List {
        #[command(flatten)]
        disk: DiskArgs,
        /// Print JSON: a list with index, url, name, volume_bytes, size_bytes, registrations and problem.
        #[arg(long)]
        json: bool,
    },
    /// Give the volume another LUN
    ///
    /// The volume may be mounted and in use. Every node must be able to reach NEW_URL, or nothing is changed. A crash does no
    /// harm, and running this again finishes the work. A LUN cannot be taken away again, only moved.
    #[command(after_help = "Example:\n  allmend lun add iscsi://san1:3260 iscsi://san2:3260")]
    Add {
        #[command(flatten)]
        disk: DiskArgs,
        /// The new LUN, as the nodes reach it.
        new_url: Url,
        /// How many slots to have in all. The new ones have their journals on the new LUN. [default: as many as now]
        #[arg(long, value_name = "N")]
        slots: Option<u16>,
        #[command(flatten)]
        overwriting: Overwriting,
    },
    /// Copy a LUN to another, which takes its place
    ///
    /// Nobody may have the volume mounted. The move can be interrupted, and running it again goes on where it was, unless the
    /// volume has been mounted in between. Afterwards the old LUN cannot be mounted. After a move of LUN 0, NEW_URL is the
    /// volume's URL.
    #[command(after_help = "Example:\n  allmend lun move iscsi://san1:3260 1 iscsi://san3:3260")]
    Move {
        #[command(flatten)]
        disk: DiskArgs,
        /// The LUN to move, as `allmend lun list` numbers it.
        index: usize,
        /// The LUN to move it to, which must be as large.
        new_url: Url,
        /// A file with the CHAP secret of NEW_URL. Afterwards it must be the secret of LUN INDEX. [default: that secret]
        #[arg(long, value_name = "FILE")]
        new_chap_file: Option<std::path::PathBuf>,
        /// Go on past sectors that cannot be read, and give the new LUN zeros for them.
        // It lets a failing LUN be left; there is nothing to measure. Off, since a read error may pass. Turn it on once the
        // array says that those sectors are gone. See `journal/decisions/several-luns.md`.
        #[arg(long)]
        skip_unreadable: bool,
        #[command(flatten)]
        overwriting: Overwriting,
    },
    /// Say where the LUNs are now, if their addresses have changed or the array has copied them all
    ///
    /// Nobody may have the volume mounted.
    #[command(
        after_help = "Example:\n  allmend lun locate iscsi://san1:3260 iscsi://san2:3260 iscsi://san3:3260"
    )]
    Locate {
        #[command(flatten)]
        disk: DiskArgs,
        /// LUN 1 and all that follow, in order.
        #[arg(required = true, value_name = "URL")]
        urls: Vec<Url>,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    unfinished::expect_test_build(unfinished::SEVERAL_LUNS)?;
    allmend_env::block_on(async {
        match args.action {
            Action::List { disk, json } => return list(&disk, json).await,
            Action::Add { disk, new_url, slots, overwriting } => add(&disk, &new_url, slots, overwriting)
                .await
                .with_context(|| format!("cannot add {new_url}"))?,
            Action::Move { disk, index, new_url, new_chap_file, skip_unreadable, overwriting } => {
                let bar = ProgressBar::no_length().with_style(ProgressStyle::with_template(
                    "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}",
                )?);
                let order = Move {
                    connect: disk.connector()?,
                    connect_to_target: disk.connector_with(new_chap_file.as_deref())?,
                    url: &disk.url.to_string(),
                    index,
                    target_url: &new_url.to_string(),
                    force: overwriting.force,
                    assume_dead: overwriting.assume_dead,
                    skips_unreadable: skip_unreadable,
                    progress: &|done, total| show_progress(&bar, done, total),
                };
                let skipped = async {
                    disk.check_unless_retired().await?;
                    anyhow::Ok(allmend_fs::move_lun(&order).await?)
                }
                .await;
                bar.finish_and_clear();
                report_move(
                    &order,
                    &skipped.with_context(|| format!("cannot move LUN {index} to {new_url}"))?,
                );
            }
            Action::Locate { disk, urls } => {
                let urls = Vec::from_iter(urls.iter().map(Url::to_string));
                let located = allmend_fs::locate_luns(&disk.connect_to_first().await?, &urls).await;
                located.context("cannot locate the LUNs")?;
                say!("The volume now finds its {} LUNs there.", urls.len() + 1);
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn list(args: &DiskArgs, json: bool) -> Result<ExitCode> {
    let (disk, superblock) = args.open_volume().await?;
    let luns = survey(&disk, &superblock).await;
    match json {
        true => print(format_args!("{:#}", serde_json::json!(luns)))?,
        false => print(describe(&luns)[1..].join("\n"))?,
    }
    Ok(if luns.iter().all(|lun| lun.problem.is_none()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// How each LUN of the volume on `disk` looks from here.
pub async fn survey(disk: &Disk, superblock: &Superblock) -> Vec<LunStatus> {
    let luns = Luns::of(disk).expect("every command opens its disk as a volume's LUNs");
    luns.survey(superblock.blocks * BLOCK_BYTES as u64).await
}

/// A blank line, a table of `luns`, and what is wrong with any.
pub fn describe(luns: &[LunStatus]) -> Vec<String> {
    let rows = luns.iter().map(|lun| {
        [
            lun.index.to_string(),
            if lun.problem.is_none() { "ok" } else { "REFUSED" }.to_owned(),
            lun.size_bytes.map_or("-".to_owned(), size::show),
            size::show(lun.volume_bytes),
            lun.registrations.map_or("-".to_owned(), |count| count.to_string()),
            lun.name.clone(),
            lun.url.clone(),
        ]
    });
    let mut lines = table(["LUN", "STATE", "SIZE", "IN VOLUME", "REGISTRATIONS", "NAME", "URL"], rows);
    lines.extend(luns.iter().filter_map(|lun| lun.problem.clone()));
    lines
}

async fn add(args: &DiskArgs, url: &Url, slots: Option<u16>, how: Overwriting) -> Result<()> {
    let disk = args.connect().await?;
    let before = read_superblock(&disk).await?;
    let newcomer =
        allmend_fs::prepare_lun(&disk, &url.to_string(), slots, how.force, how.assume_dead).await?;
    if !allmend_fs::order_lun(&disk, &newcomer, slots).await? {
        as_only_node(disk, async |fs| fs.add_lun(&newcomer, slots).await).await?;
    }
    let after = args.open_volume().await?.1;
    say!("{url} is {}LUN {}.", if after.luns() == before.luns() { "already " } else { "" }, newcomer.index);
    crate::grow::report(&before, &after);
    Ok(())
}

/// Without a terminal it prints a line for each tenth.
fn show_progress(bar: &ProgressBar, done: u64, total: u64) {
    let tenths = |bytes: u64| bytes / total.div_ceil(10).max(1);
    if bar.is_hidden() && tenths(done) > tenths(bar.position()) {
        say!("Copied {} of {}.", size::show(done), size::show(total));
    }
    bar.set_length(total);
    bar.set_position(done);
}

fn report_move(Move { index, target_url, .. }: &Move, skipped: &[u64]) {
    say!("LUN {index} is now at {target_url}, and the old one is no longer used.");
    if *index == 0 {
        say!("Mount the volume on each node with: allmend mount {target_url} DIR");
    }
    if let Some(first) = skipped.first() {
        say!(
            "{} sectors could not be read and are now zeros, the first being {}. Run `allmend fsck --data` to see what they held.",
            skipped.len(),
            first / SECTOR_BYTES as u64
        );
    }
}
