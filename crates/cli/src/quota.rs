//! `allmend quota`: limits on directory trees. It works through a mount, and needs no login to the disk.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use allmend_format::BLOCK_BYTES;
use allmend_format::quota::QuotaState;
use allmend_fs::{LimitChange, NewLimit, QuotaReport};
use allmend_fuse::QUOTA_ATTRIBUTE;
use anyhow::{Context, Result, anyhow, bail};
use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde_json::json;

use crate::process::{complain, print};
use crate::size;
use crate::status::table;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// The longest pause between two looks at work that goes on in the node. It is explained once it has lasted this long.
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// Limit the space and the files of directory trees, and show their use
///
/// A write or a create that would go over a limit fails with "Disk quota exceeded". Deleting always works. Within the
/// tree, `df` shows the limit as the size, to any user. Quotas may lie within each other, and a file counts against all
/// that are around it. `mv` across the edge of a quota copies, and a hard link across it is refused.
///
/// Only root may use these commands, on any node that has the volume mounted.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend quota set /srv/film/shows/pilot --bytes 20T --files 5000000
  allmend quota set /srv/film/shows/pilot --files none
  allmend quota show /srv/film
  allmend quota remove /srv/film/shows/pilot")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give a directory a quota, or change its limits
    ///
    /// The tree may be in use. If it had no quota, its files are counted first, and the command returns when that is done.
    /// The counting goes on if the command is interrupted or its node dies. A limit that is not given stays as it is.
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    #[command(after_help = "Example:\n  allmend quota set /srv/film/shows/pilot --bytes 20T --files 5000000")]
    Set {
        /// The top of the tree.
        dir: PathBuf,
        /// The most space, such as 500G, or `none`. A file takes 4 KiB besides its data.
        #[arg(long, value_name = "SIZE", group = "limits", value_parser = parse_bytes, allow_negative_numbers = true)]
        bytes: Option<NewLimit>,
        /// The most files, directories and symbolic links, or `none`.
        #[arg(long, value_name = "N", group = "limits", value_parser = parse_files, allow_negative_numbers = true)]
        files: Option<NewLimit>,
    },
    /// Show the quotas on, above and below a directory
    ///
    /// Paths are from the volume's root. With --json the output is a list of objects: path, state, bytes, bytes_limit,
    /// files, files_limit, and estimated, which is true while some node is silent or some counters cannot be read. A limit is null if there is none, and so is the path of a quota that has been removed while
    /// deleted or linked files still count against it.
    #[command(after_help = "Example:\n  allmend quota show /mnt/farm")]
    Show {
        /// The mount point, or any directory of the volume. [default: the mount point, if there is only one]
        dir: Option<PathBuf>,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Take a directory's quota away. No file is deleted
    #[command(after_help = "Example:\n  allmend quota remove /srv/film/shows/pilot")]
    Remove {
        /// The top of the tree.
        dir: PathBuf,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::Set { dir, bytes, files } => {
            let change = LimitChange { blocks: bytes.unwrap_or_default(), files: files.unwrap_or_default() };
            set(&dir, change).with_context(|| format!("cannot set a quota on {}", dir.display()))?;
        }
        Action::Show { dir, json } => {
            let dir = dir.map_or_else(only_mount_point, Ok)?;
            show(&dir, json).with_context(|| format!("cannot show the quotas of {}", dir.display()))?;
        }
        Action::Remove { dir } => {
            remove(&dir).with_context(|| format!("cannot remove the quota of {}", dir.display()))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn set(dir: &Path, change: LimitChange) -> Result<()> {
    let value = json!(change).to_string();
    let counted = Labels::of(dir, explain)?
        .add(|| setxattr(dir, QUOTA_ATTRIBUTE, value.as_bytes(), XattrFlags::empty()))?;
    Ok(print(describe(vec![counted]))?)
}

fn remove(dir: &Path) -> Result<()> {
    Labels::of(dir, explain)?.remove(|| removexattr(dir, QUOTA_ATTRIBUTE))
}

fn show(dir: &Path, as_json: bool) -> Result<()> {
    let mut quotas = Labels::of(dir, explain)?.read()?;
    quotas.retain(|quota| !quota.is_only_for_trash);
    quotas.sort_by_cached_key(|it| (it.path.is_none(), it.path.clone().map(PathBuf::from)));
    let object = |quota: &QuotaReport| {
        json!({
            "path": quota.path,
            "number": quota.id.number(),
            "state": state(quota),
            "bytes": quota.bytes(),
            "bytes_limit": quota.bytes_limit(),
            "files": quota.files(),
            "files_limit": quota.limits.files,
            "estimated": quota.is_estimated,
        })
    };
    Ok(match as_json {
        true => print(format_args!("{:#}", json!(quotas.iter().map(object).collect::<Vec<_>>()))),
        false if quotas.is_empty() => print("No quota is set here. `allmend quota set` sets one."),
        false => print(describe(quotas)),
    }?)
}

/// The records of the trees around one directory, which quotas share with the trash.
pub struct Labels<'a> {
    dir: &'a Path,
    explain: fn(Errno) -> anyhow::Error,
}

impl<'a> Labels<'a> {
    pub fn of(dir: &'a Path, explain: fn(Errno) -> anyhow::Error) -> Result<Self> {
        expect_volume(dir).map(|()| Self { dir, explain })
    }

    /// Makes a `call` that may give the directory a record, and returns that once its files are labelled.
    pub fn add(&self, call: impl Fn() -> rustix::io::Result<()>) -> Result<QuotaReport> {
        self.change(call)?;
        wait_for("counting the files; that goes on if this command is interrupted", || {
            let quota = self
                .read()?
                .into_iter()
                .find(|quota| quota.is_here)
                .context("it has been removed meanwhile")?;
            expect_progress(&quota)?;
            Ok((quota.state != QuotaState::Adding).then_some(quota))
        })
    }

    /// Makes a `call` that may take its record away, and waits until that is done.
    pub fn remove(&self, call: impl Fn() -> rustix::io::Result<()>) -> Result<()> {
        self.change(call)?;
        wait_for("handing the files back; that goes on if this command is interrupted", || {
            let quota =
                self.read()?.into_iter().find(|quota| quota.is_here && quota.state == QuotaState::Removing);
            quota.map_or(Ok(Some(())), |quota| expect_progress(&quota).map(|()| None))
        })
    }

    /// The records on, above and below the directory.
    pub fn read(&self) -> Result<Vec<QuotaReport>> {
        let (mut quotas, mut value) = (Vec::new(), vec![0; 64 << 10]);
        loop {
            let name = format!("{QUOTA_ATTRIBUTE}.{}", quotas.len());
            let length = getxattr(self.dir, name, &mut value[..]).map_err(self.explain)?;
            for line in str::from_utf8(&value[..length])?.lines() {
                if line.is_empty() {
                    return Ok(quotas);
                }
                quotas.push(serde_json::from_str(line)?);
            }
        }
    }

    /// Makes `call`, as soon as no other quota is being added or removed.
    fn change(&self, call: impl Fn() -> rustix::io::Result<()>) -> Result<()> {
        wait_for("waiting until another quota has been added or removed", || match call() {
            Err(Errno::BUSY) => Ok(None),
            outcome => outcome.map(Some).map_err(self.explain),
        })
    }
}

fn expect_progress(quota: &QuotaReport) -> Result<()> {
    match &quota.failure {
        Some(why) => bail!(
            "a part of the tree cannot be read ({why}); run this again once the disk is well, or after `allmend fsck --repair`"
        ),
        None => Ok(()),
    }
}

/// Calls `look` until it gives something. If that takes long, it says `why`.
fn wait_for<T>(why: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let (began, mut why) = (Instant::now(), Some(why));
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        if let Some(why) = why.take_if(|_| began.elapsed() > PAUSE_MAX) {
            complain(format_args!("allmend: {why}"));
        }
        std::thread::sleep((began.elapsed() / 4).min(PAUSE_MAX));
    }
}

fn expect_volume(dir: &Path) -> Result<()> {
    if dir.to_string_lossy().contains("://") {
        bail!("give a directory where the volume is mounted, and not the disk's URL");
    }
    if !dir.metadata()?.is_dir() {
        bail!("it is not a directory");
    }
    if !crate::mounts::is_in_a_volume(dir)? {
        bail!("it is not in an Allmend volume");
    }
    Ok(())
}

fn only_mount_point() -> Result<PathBuf> {
    match &crate::mounts::all()[..] {
        [(dir, _)] => Ok(dir.clone()),
        [] => bail!("no volume is mounted on this machine"),
        _ => bail!("this machine has several mounts; name one"),
    }
}

pub fn explain(errno: Errno) -> anyhow::Error {
    match errno {
        Errno::PERM => anyhow!("only root may; `df` in a directory shows its limit to anyone"),
        Errno::NODATA => {
            anyhow!("it has none of its own; `allmend quota show` lists those above and below it")
        }
        Errno::RANGE => anyhow!("the volume has as many quotas as it can; remove some"),
        Errno::NOPKG => anyhow!(
            "the volume lacks the feature; upgrade every node, and run `allmend features enable URL quotas`"
        ),
        Errno::ROFS => anyhow!("this mount is read-only; use another"),
        Errno::AGAIN => anyhow!("not every node could be told, as their logs will say; run this again"),
        other => std::io::Error::from(other).into(),
    }
}

fn describe(quotas: Vec<QuotaReport>) -> String {
    let row = |quota: QuotaReport| {
        let limit = |limit: Option<u64>, show: fn(u64) -> String| limit.map_or("-".to_owned(), show);
        let percent = |used: u64, limit: Option<u64>| {
            limit.map(|limit| (100 * u128::from(used)).checked_div(limit.into()).unwrap_or(100))
        };
        let fullest = percent(quota.bytes() / BLOCK, quota.limits.blocks)
            .max(percent(quota.files(), quota.limits.files));
        let path =
            quota.path.as_ref().map_or("(deleted or linked files of a removed quota)".to_owned(), |path| {
                path.escape_debug().to_string()
            });
        [
            size::show(quota.bytes()),
            limit(quota.bytes_limit(), size::show),
            quota.files().to_string(),
            limit(quota.limits.files, |files| files.to_string()),
            fullest.map_or("-".to_owned(), |percent| format!("{percent}%")),
            if matches!(quota.state, QuotaState::Adding | QuotaState::Removing) {
                format!("{path} ({})", state(&quota))
            } else {
                path
            },
        ]
    };
    let is_estimated = quotas.iter().any(|quota| quota.is_estimated);
    let mut lines =
        table(["USED", "LIMIT", "FILES", "LIMIT", "FULL", "DIRECTORY"], quotas.into_iter().map(row));
    if is_estimated {
        lines.push(
            "Some node is silent, or the disk cannot read some counters. These figures are estimates until that ends.".to_owned(),
        );
    }
    lines[1..].join("\n")
}

fn state(quota: &QuotaReport) -> &'static str {
    match quota.state {
        _ if quota.path.is_none() => "removed",
        QuotaState::Adding => "counting",
        QuotaState::Active => "active",
        QuotaState::Removing => "removing",
        QuotaState::Retired => "removed",
    }
}

fn parse_bytes(text: &str) -> Result<NewLimit, String> {
    parse_limit(text, |text| size::parse(text).map(|bytes| bytes.div_ceil(BLOCK)))
}

fn parse_files(text: &str) -> Result<NewLimit, String> {
    parse_limit(text, |text| {
        let digits = text.replace([',', '_'], "");
        let zeros = |(unit, zeros)| Some(digits.to_uppercase().strip_suffix(unit)?.to_owned() + zeros);
        let digits =
            [('K', "000"), ('M', "000000"), ('G', "000000000")].into_iter().find_map(zeros).unwrap_or(digits);
        digits
            .parse()
            .ok()
            .filter(|files| *files < 1 << 62)
            .ok_or("write a whole number, such as 50000 or 5M".to_owned())
    })
}

/// Other tools take 0 for no limit. To stop a whole show by that habit would be a bad surprise.
fn parse_limit(text: &str, parse: impl Fn(&str) -> Result<u64, String>) -> Result<NewLimit, String> {
    match parse(text) {
        _ if ["none", "unlimited"].contains(&&*text.to_lowercase()) => Ok(NewLimit::Lift),
        Ok(0) => Err("write `none` to lift the limit, or 1 to let nothing more in".to_owned()),
        Ok(limit) => Ok(NewLimit::Set(limit)),
        Err(advice) => Err(format!("{advice}, or `none`")),
    }
}
