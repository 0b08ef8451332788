//! `allmend trash`: bringing back what was removed. It works through a mount, and needs no login to the disk.

mod job;
mod list;
mod policy;
mod restore;
mod times;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use allmend_fs::PolicyChange;
use anyhow::{Context, Result};

/// Keep what is removed from a tree, and bring it back
///
/// The trash undoes `rm`, `rm -r` and a rename over a file, but not writing over a file's bytes. It counts against no
/// quota, and gives way when the volume fills. Root turns it on. Any user can list and restore what he could have read.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  allmend trash enable /srv/film/shows --keep 7d
  allmend trash list /srv/film/shows/pilot
  allmend trash restore /srv/film/shows/pilot/shot12")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give a tree a trash, or change what it keeps
    ///
    /// The tree may be in use. Unless it has a quota, its files are labelled first, and the command returns when that is
    /// done. `mv` then copies a directory that crosses the tree's edge, and a hard link across it is refused.
    /// A setting that is not given stays as it is.
    #[command(after_help = "Example:\n  allmend trash enable /srv/film/shows --keep 7d --min-age 10m")]
    Enable {
        /// The top of the tree.
        dir: PathBuf,
        /// How long to keep a removed file, such as 12h or 7d [default: 7d]
        #[arg(long, value_name = "TIME", value_parser = times::parse_keep, allow_hyphen_values = true)]
        keep: Option<u32>,
        /// Keep no file that was made less than this before its removal. A file takes over the age of one that it
        /// replaces. 0 keeps all [default: 10m]
        #[arg(long, value_name = "TIME", value_parser = times::parse_seconds, allow_hyphen_values = true)]
        min_age: Option<u32>,
    },
    /// Take a tree's trash away, and delete what is in it for good
    #[command(after_help = "Example:\n  allmend trash disable /srv/film/shows")]
    Disable {
        /// The top of the tree.
        dir: PathBuf,
    },
    /// Show which trees on, above and below a directory have a trash
    #[command(after_help = "Example:\n  allmend trash show /srv/film")]
    Show {
        /// The mount point, or any directory of the volume.
        #[arg(default_value = ".")]
        dir: PathBuf,
        /// Print JSON: path, keep_seconds and min_age_seconds.
        #[arg(long)]
        json: bool,
    },
    /// List what has been removed at a path and below it
    ///
    /// With --json the output is a list of objects: path, kind, size, mode, uid, gid, inode, removed and removed_by.
    #[command(after_help = "Example:\n  allmend trash list /srv/film/shows/pilot --since 2h")]
    List {
        /// A directory or a file. It need not exist any more.
        #[arg(default_value = ".")]
        dir: PathBuf,
        #[command(flatten)]
        period: Period,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Put back a removed file, or all that was removed below a directory
    ///
    /// Each name gets its latest version, and missing directories above the path come back too. Nothing is ever replaced:
    /// where a name is taken, its old file stays in the trash. The command names all that it leaves there, and then fails,
    /// unless those are only versions that a later save has replaced. An interrupted restore goes on when it is run again.
    #[command(after_help = "Examples:
  allmend trash restore shot12
  allmend trash restore scene.usd --to scene.old.usd")]
    Restore {
        /// Where it was.
        #[arg(required = true, value_name = "PATH")]
        paths: Vec<PathBuf>,
        /// Restore it under this path, which must not exist. With a slash at its end, into that directory.
        #[arg(long, value_name = "NEW")]
        to: Option<PathBuf>,
        /// Where several nodes have removed versions of one name, go by their clocks. --before does so too.
        // It restores such names in one go; there is nothing to measure. Off, since a wrong clock would bring back an older
        // version unnoticed. Turn it on if `list` shows the right order. See `journal/bugs/a-wrong-clock-restores-an-older-version.md`.
        #[arg(long, env = "ALLMEND_TRUST_CLOCKS", value_parser = clap::builder::BoolishValueParser::new())]
        trust_clocks: bool,
        #[command(flatten)]
        period: Period,
    },
}

#[derive(Clone, Copy, clap::Args)]
struct Period {
    /// Only what was removed since then: a time ago, such as 2h, or one as `list` prints it.
    #[arg(long, value_name = "WHEN", value_parser = times::parse_moment)]
    since: Option<SystemTime>,
    /// Only what was removed before then, which reaches older versions.
    #[arg(long, value_name = "WHEN", value_parser = times::parse_moment)]
    before: Option<SystemTime>,
    #[arg(skip)]
    trusts_clocks: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::Enable { dir, keep, min_age } => {
            policy::enable(&dir, PolicyChange { keep_seconds: keep, min_age_seconds: min_age })
                .with_context(|| format!("cannot give {} a trash", dir.display()))?
        }
        Action::Disable { dir } => policy::disable(&dir)
            .with_context(|| format!("cannot take away the trash of {}", dir.display()))?,
        Action::Show { dir, json } => {
            policy::show(&dir, json).with_context(|| format!("cannot show the trash of {}", dir.display()))?
        }
        Action::List { dir, period, json } => list::run(&dir, period, json)
            .with_context(|| format!("cannot list the trash of {}", dir.display()))?,
        Action::Restore { paths, to, trust_clocks, period } => {
            return restore::run(&paths, to.as_deref(), Period { trusts_clocks: trust_clocks, ..period });
        }
    }
    Ok(ExitCode::SUCCESS)
}
