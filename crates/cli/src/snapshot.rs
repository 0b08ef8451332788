//! `allmend snapshot`: keeping the volume as it is at one moment. It works through a mount, and needs no login to the disk.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant, UNIX_EPOCH};

use allmend_format::BLOCK_BYTES;
use allmend_fs::{SNAPSHOTS_DIRECTORY, Snapshot, SnapshotError, SnapshotList};
use allmend_fuse::{SnapshotAnswer, SnapshotOrder};
use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{StatVfsMountFlags, getxattr, statvfs};
use rustix::io::Errno;
use serde_json::{Value, json};

use crate::process::{complain, print};
use crate::status::table;

/// The longest value of an extended attribute.
const ANSWER_BYTES_MAX: usize = 64 << 10;
/// How often a command that has to wait says so.
const PROGRESS_EVERY: Duration = Duration::from_secs(3);

/// Keep the whole volume as it is at one moment, to be read under .snapshots
///
/// A snapshot has all that had been written on any node before the command, and never changes. It takes space only as files
/// change, and counts against no quota. Root takes and deletes snapshots. A user can read in one what he could have read then.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend snapshot create /mnt/farm monday
  cp /mnt/farm/.snapshots/monday/shot12/scene.usd .
  allmend snapshot delete /mnt/farm monday")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Take a snapshot
    ///
    /// No node pauses for it. If one is silent, the command waits until that has answered or has been recovered.
    #[command(after_help = "Example:\n  allmend snapshot create /mnt/farm monday")]
    Create(Named),
    /// Delete a snapshot, even on a full volume
    ///
    /// Its space comes back in the background, as `list` shows.
    #[command(after_help = "Example:\n  allmend snapshot delete /mnt/farm monday")]
    Delete(Named),
    /// Forbid deleting a snapshot, such as one that a backup is reading
    #[command(after_help = "Example:\n  allmend snapshot hold /mnt/farm monday")]
    Hold(Named),
    /// Allow a held snapshot to be deleted
    #[command(after_help = "Example:\n  allmend snapshot release /mnt/farm monday")]
    Release(Named),
    /// List the snapshots, oldest first, and the space that they take together
    #[command(after_help = "Example:\n  allmend snapshot list /mnt/farm")]
    List {
        /// The mount point, or any directory of the volume.
        #[arg(default_value = ".")]
        mount: PathBuf,
        /// Print JSON: kept_bytes, and snapshots, each with name, taken (in seconds since 1970) and held.
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
struct Named {
    /// The mount point, or any directory of the volume.
    mount: PathBuf,
    /// The snapshot's name, which is that of its directory.
    name: String,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (order, verb, done, Named { mount, name, json }) = match args.action {
        Action::Create(named) => (SnapshotOrder::Create, "take", "taken", named),
        Action::Delete(named) => (SnapshotOrder::Delete, "delete", "deleted", named),
        Action::Hold(named) => (SnapshotOrder::Hold, "hold", "held", named),
        Action::Release(named) => (SnapshotOrder::Release, "release", "released", named),
        Action::List { mount, json } => {
            let list = ask(&mount, SnapshotOrder::List, "");
            show(&list.with_context(|| format!("cannot list the snapshots of {}", mount.display()))?, json)?;
            return Ok(ExitCode::SUCCESS);
        }
    };
    // A shell's completion leaves a slash.
    let name = name.trim_end_matches('/');
    let list = change(&mount, order, name)
        .with_context(|| format!("cannot {verb} the snapshot {name:?} of {}", mount.display()))?;
    match (json, list.snapshots.first()) {
        (true, Some(snapshot)) => print(format_args!("{:#}", object(snapshot))),
        (true, None) => print(format_args!("{:#}", json!({ "name": name, "outcome": done }))),
        (false, Some(_)) => {
            print(format_args!("The snapshot is {SNAPSHOTS_DIRECTORY}/{name} in the volume's root."))
        }
        (false, None) => print(format_args!("The snapshot {name} is {done}.")),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn change(mount: &Path, order: SnapshotOrder, name: &str) -> Result<SnapshotList> {
    ensure!(Snapshot::is_name(name), SnapshotError::BadName);
    if statvfs(mount).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY)) {
        bail!(explain(Errno::ROFS));
    }
    ask(mount, order, name)
}

fn ask(mount: &Path, order: SnapshotOrder, name: &str) -> Result<SnapshotList> {
    ensure!(crate::mounts::is_in_a_volume(mount)?, "it is not in a mounted Allmend volume");
    let (began, (working, ended), mut value) = (Instant::now(), channel::<()>(), vec![0; ANSWER_BYTES_MAX]);
    std::thread::spawn(move || {
        while ended.recv_timeout(PROGRESS_EVERY) == Err(RecvTimeoutError::Timeout) {
            let seconds = began.elapsed().as_secs();
            complain(format_args!(
                "allmend: waiting for other nodes, {seconds} s so far; `allmend status` shows them"
            ));
        }
    });
    let length = getxattr(mount, order.attribute(name), &mut value[..]).map_err(explain)?;
    drop(working);
    let answer: SnapshotAnswer =
        postcard::from_bytes(&value[..length]).map_err(|_| explain(Errno::NODATA))?;
    Ok(answer?)
}

fn explain(errno: Errno) -> anyhow::Error {
    match errno {
        Errno::PERM => anyhow!("only root may; anyone may use `allmend snapshot list`"),
        Errno::ROFS => anyhow!("the mount is read-only; use one that may write"),
        Errno::NODATA | Errno::OPNOTSUPP => {
            anyhow!(
                "the node is of another release, or the path lies in a snapshot; upgrade it, or give the mount point"
            )
        }
        other => std::io::Error::from(other).into(),
    }
}

fn object(snapshot: &Snapshot) -> Value {
    json!({ "name": snapshot.name, "taken": snapshot.taken, "held": snapshot.is_held })
}

fn show(list: &SnapshotList, as_json: bool) -> Result<()> {
    let kept_bytes = list.kept_blocks * BLOCK_BYTES as u64;
    if as_json {
        let snapshots = Vec::from_iter(list.snapshots.iter().map(object));
        return Ok(print(format_args!("{:#}", json!({ "snapshots": snapshots, "kept_bytes": kept_bytes })))?);
    }
    let row = |it: &Snapshot| {
        let taken = humantime::format_rfc3339_seconds(
            UNIX_EPOCH + Duration::from_secs(it.taken.clamp(0, 1 << 37) as u64),
        )
        .to_string();
        [taken, if it.is_held { "held" } else { "-" }.to_owned(), it.name.clone()]
    };
    let kept = crate::size::show(kept_bytes);
    Ok(match (list.snapshots.len(), kept_bytes) {
        (0, 0) => print("The volume has no snapshot. `allmend snapshot create` takes one."),
        (0, _) => {
            print(format_args!("The volume has no snapshot. {kept} of deleted ones are still to be freed."))
        }
        _ => print(format_args!(
            "{}\nThey keep {kept} that no live file has.",
            table(["TAKEN", "HOLD", "NAME"], list.snapshots.iter().map(row))[1..].join("\n")
        )),
    }?)
}
