//! `allmend fsck`: checks a volume, and mends it if asked to.

use std::cell::Cell;
use std::process::ExitCode;
use std::rc::Rc;

use allmend_fsck::{Announce, Options, Progress, Report, Sectors, Stage};
use indicatif::{ProgressBar, ProgressStyle};

use crate::connect::DiskArgs;
use crate::process::{complain, print, quit_signal};

/// The exit codes of fsck(8).
pub const CLEAN: u8 = 0;
const MENDED: u8 = 1;
pub const DAMAGED: u8 = 4;
pub const FAILED: u8 = 8;
pub const USAGE: u8 = 16;
pub const CANCELLED: u8 = 32;

/// Check a volume that nobody has mounted, and mend it
///
/// Nodes that died with the volume mounted are fenced and their journals replayed first, as the next mount
/// would do. Beyond that no file is changed without --repair. A repair may be interrupted, and no node
/// can mount until it has been run again. It stops rather than discard what the disk cannot read.
///
/// Exit codes are those of fsck(8): 0 clean, 1 mended, 4 damage remains, 8 could not check, 16 bad usage,
/// 32 interrupted.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  allmend fsck iscsi://127.0.0.1:3260 --repair")]
pub struct Args {
    #[command(flatten)]
    disk: DiskArgs,
    /// Mend what is found. Files that have lost their names go to /lost+found.
    // It makes a damaged volume sound. Off, since it discards what it cannot mend, and that cannot be undone. Turn
    // it on once you have read a check's report, and have a snapshot if the array can make one. How much it saves
    // was not measured on real damage. See `journal/decisions/fsck-repair.md`.
    #[arg(long)]
    repair: bool,
    /// Also read every block of data, and name the files that fail their checksums or cannot be read.
    // It finds what the disk has damaged inside files. Off, since it reads the whole volume while the farm is down: 28
    // hours for 200 TB at 2 GB/s. Turn it on for a snapshot, or after the array has lost data; `allmend scrub` does the
    // same on a mounted volume. See `journal/decisions/data-checksums.md`.
    #[arg(long)]
    data: bool,
    /// The disk's former size, if it has been enlarged and the volume not yet grown. The superblock's copy is there.
    #[arg(long, value_name = "SIZE", value_parser = crate::size::parse)]
    old_size: Option<u64>,
    /// Let a repair discard what these sectors held, if it cannot read them. Without this it stops, and lists them.
    // It lets a repair finish; there is nothing to measure. Off, since a read error may pass, and files that are
    // given up do not come back. Turn it on once the array says that those sectors are gone. See
    // `journal/bugs/repair-discards-unreadable-files.md`.
    #[arg(long, value_name = "N,N-N", requires = "repair")]
    lost_sectors: Option<Sectors>,
    /// Repair a volume whose LUNs are from different times, as when one has been put back to a snapshot.
    // It makes such a volume usable; there is nothing to measure. Off, since what was written in between is lost, and files
    // may have wrong bytes that only --data finds. Turn it on if no snapshot of all LUNs is left. See
    // `journal/decisions/several-luns.md`.
    #[arg(long, requires = "repair", hide = true)]
    mixed_luns: bool,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let code = allmend_env::block_on(check(&args)).unwrap_or_else(|error| {
        complain(format_args!("allmend: {error:#}"));
        FAILED
    });
    Ok(code.into())
}

async fn check(args: &Args) -> anyhow::Result<u8> {
    let quit = quit_signal()?;
    let bar = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template("{msg:24} {wide_bar} {human_pos}/{human_len} {elapsed}")?);
    let checking = async {
        let options = Options {
            repair: args.repair,
            data: args.data,
            volume: args.disk.volume,
            old_disk_bytes: args.old_size,
            mixed_luns: args.mixed_luns,
            lost_sectors: args.lost_sectors.clone().unwrap_or_default(),
            announce: Some(announce_beside(bar.clone(), args.json)),
            progress: Some(show_on(bar.clone())),
        };
        anyhow::Ok(allmend_fsck::check(&args.disk.connect_to_any_volume().await?, options).await?)
    };
    let report = tokio::select! {
        report = checking => Some(report),
        () = quit => None,
    };
    bar.finish_and_clear();
    let Some(report) = report.transpose()? else {
        complain("allmend: interrupted; it is safe to run this again");
        return Ok(CANCELLED);
    };
    if args.json {
        let mut json = serde_json::to_value(&report)?;
        json["clean"] = report.is_clean().into();
        print(format_args!("{json:#}"))?;
    } else {
        print(&report)?;
    }
    Ok(exit_code(&report))
}

fn exit_code(report: &Report) -> u8 {
    match (report.is_clean(), report.is_sound()) {
        (true, _) => CLEAN,
        (false, true) => MENDED,
        (false, false) => DAMAGED,
    }
}

/// Prints findings ahead of the report. A report in JSON has the standard output to itself.
fn announce_beside(bar: ProgressBar, is_json: bool) -> Announce {
    Rc::new(move |finding| {
        bar.suspend(|| match is_json {
            true => complain(finding),
            false => _ = print(finding),
        });
    })
}

fn show_on(bar: ProgressBar) -> Rc<dyn Fn(Progress)> {
    let shown = Cell::new(None);
    Rc::new(move |Progress { stage, done, total }| {
        if shown.replace(Some(stage)) != Some(stage) {
            bar.set_message(match stage {
                Stage::Files => "reading files",
                Stage::Space => "reading bitmaps",
                Stage::Search => "searching for lost files",
                Stage::Repair => "mending files",
            });
        }
        bar.set_length(total.max(done));
        bar.set_position(done);
    })
}
