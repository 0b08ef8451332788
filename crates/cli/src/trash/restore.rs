//! `allmend trash restore`. It names all that it leaves in the trash, and fails if anything is missing for that.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use allmend_fs::{FileKind, Obstacle, TrashAction, TrashEvent};
use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};

use super::Period;
use super::job::{Place, below, printable};
use crate::process::{complain, print};

pub fn run(paths: &[PathBuf], to: Option<&Path>, period: Period) -> Result<ExitCode> {
    ensure!(
        paths.len() == 1 || to.is_none_or(|to| means_a_directory(to) && to.is_dir()),
        "--to is for one path at a time, unless it is an existing directory with a slash at its end"
    );
    let mut code = ExitCode::SUCCESS;
    for path in paths {
        if let Err(error) = restore(path, to, period) {
            complain(format_args!("allmend: cannot restore {}: {error:#}", printable(path)));
            code = ExitCode::FAILURE;
        }
    }
    Ok(code)
}

fn restore(typed: &Path, to: Option<&Path>, period: Period) -> Result<()> {
    let place = Place::of(typed)?;
    let to = to.map(|to| new_path(&place, to, period)).transpose()?;
    let to = to.as_deref();
    let action = match to {
        None => TrashAction::Restore,
        Some(to) => {
            // The node knows whether a directory is the one that an earlier run has put there.
            ensure!(to.symlink_metadata().ok().is_none_or(|it| it.is_dir()), is_taken(to));
            let other = Place::of(to).with_context(|| printable(to))?;
            ensure!(other.mount == place.mount, "give --to a path on the same mount, and copy it from there");
            TrashAction::RestoreTo(other.names)
        }
    };
    let bar =
        ProgressBar::no_length().with_style(ProgressStyle::with_template("restored {human_pos} {elapsed}")?);
    let (mut files, mut dirs, mut left) = (0, 0, BTreeMap::<_, Vec<_>>::new());
    let exists = || to.unwrap_or(typed).symlink_metadata().is_ok();
    let (existed, mut began_again) = (exists(), false);
    let ended = place.run(action, period, |event| match event {
        Some(TrashEvent::Restored(_, kind)) => {
            *(if kind == FileKind::Directory { &mut dirs } else { &mut files }) += 1;
            bar.inc(1);
        }
        Some(TrashEvent::Left(path, obstacle)) => left.entry(obstacle).or_default().push(path),
        None => (left, began_again) = (BTreeMap::new(), true),
        _ => {}
    });
    bar.finish_and_clear();
    // What the first run did last may not have been told.
    let may_be_back = began_again && exists();
    if may_be_back && !existed {
        left.retain(|obstacle, paths| *obstacle != Obstacle::Exists || paths.iter().any(|it| !it.is_empty()));
    }
    if files + dirs > 0 {
        let [files, dirs] = [counted(files, "file", "files"), counted(dirs, "directory", "directories")];
        print(format_args!("restored {}: {files} and {dirs}", printable(to.unwrap_or(typed))))?;
    }
    for (obstacle, paths) in &left {
        if left.len() == 1 && paths.iter().all(Vec::is_empty) && files + dirs == 0 {
            bail!(
                to.filter(|_| *obstacle == Obstacle::Exists).map_or(advice(*obstacle).to_owned(), is_taken)
            );
        }
        complain(format_args!(
            "allmend: {} in the trash. For each, {}",
            counted(paths.len(), "name stays", "names stay"),
            advice(*obstacle)
        ));
        for path in paths {
            complain(format_args!("  {}", printable(&below(typed, path))));
        }
    }
    ended?;
    let is_whole = left.keys().all(|obstacle| *obstacle == Obstacle::Replaced);
    match (files + dirs, left.is_empty()) {
        (count, _) if is_whole && (count > 0 || may_be_back) => Ok(()),
        (1.., _) => bail!("not all of it could be put back"),
        (0, false) => bail!("nothing could be put back"),
        (0, true) => {
            super::policy::warn_if_full(&place);
            bail!(
                "the trash has nothing there that you could read. `allmend trash list DIR` shows what it has; \
                 it keeps no file that was younger than its --min-age, and none for longer than its --keep"
            )
        }
    }
}

fn is_taken(to: &Path) -> String {
    format!(
        "{} exists; give --to a path that does not, or a directory with a slash at its end",
        printable(to)
    )
}

fn means_a_directory(path: &Path) -> bool {
    matches!(path.as_os_str().as_bytes().rsplit(|byte| *byte == b'/').next(), Some(b"" | b"." | b".."))
}

/// As with `mv`, `DIR/` gets it under its old name, and only a directory can become a `DIR/` that does not exist.
fn new_path(place: &Place, to: &Path, period: Period) -> Result<PathBuf> {
    if !means_a_directory(to) {
        return Ok(to.to_owned());
    }
    if to.is_dir() {
        let name = place.names.last().context("name what is to be restored, and not the whole mount")?;
        return Ok(to.join(OsStr::from_bytes(name)));
    }
    // The latest version is listed first.
    let mut kind = None;
    place.run(TrashAction::List, period, |event| match event {
        Some(TrashEvent::Listed(item)) if item.path.is_empty() => kind = kind.or(Some(item.kind)),
        _ => {}
    })?;
    ensure!(
        kind.is_none_or(|kind| kind == FileKind::Directory),
        "{} is not a directory; make it first, or leave out the slash to give the file that name",
        printable(to)
    );
    Ok(to.to_owned())
}

fn counted(count: usize, one: &str, many: &str) -> String {
    format!("{count} {}", if count == 1 { one } else { many })
}

fn advice(obstacle: Obstacle) -> &'static str {
    match obstacle {
        Obstacle::Exists => {
            "the name exists, and a restore replaces nothing; move that file away, or give another path with --to"
        }
        Obstacle::Unreadable => "you had no permission to read it; ask its owner or root",
        Obstacle::Denied => {
            "you have no permission to put it in that directory; ask the directory's owner or root"
        }
        Obstacle::Privileged => "it is another user's set-ID program or device; ask its owner or root",
        Obstacle::OtherQuota => {
            "it has another name in a tree with another quota; restore it there with --to"
        }
        Obstacle::Usurped => {
            "a directory that lets more users in has taken the place of a private one; move that away, or give another path with --to"
        }
        Obstacle::LivesOn => {
            "it is another user's, and has changed since or has another name; ask its owner or root"
        }
        Obstacle::Protected => "its file is immutable or append-only under another name; see `lsattr`",
        Obstacle::Withheld => "the directory had more than you may see; ask its owner or root",
        Obstacle::Damaged => "a part of it, or of the trash, cannot be read; the node's log says why",
        Obstacle::Replaced => "a later save has the name; give another path with --to to get the earlier one",
        Obstacle::Unordered => {
            "it has several versions, and only the nodes' clocks say which is the latest; `allmend trash list` shows them, and --trust-clocks takes the last"
        }
        Obstacle::NoDirectory => {
            "its directory is missing, or a file has that name; make it, or give another path with --to"
        }
    }
}
