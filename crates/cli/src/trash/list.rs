//! `allmend trash list`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use allmend_fs::{FileKind, TrashAction, TrashEvent, TrashItem};
use anyhow::{Result, ensure};
use humantime::{format_rfc3339_nanos, format_rfc3339_seconds};
use serde_json::json;

use super::Period;
use super::job::{Place, below, printable};
use crate::process::print;
use crate::size;

pub fn run(typed: &Path, period: Period, as_json: bool) -> Result<()> {
    let (place, mut items, mut is_whole) = (Place::of(typed)?, Vec::new(), true);
    place.run(TrashAction::List, period, |event| match event {
        Some(TrashEvent::Listed(item)) => items.push(item),
        Some(_) => is_whole = false,
        None => (items, is_whole) = (Vec::new(), true),
    })?;
    super::policy::warn_if_full(&place);
    let may_exist =
        !items.is_empty() || period.since.or(period.before).is_some() || typed.symlink_metadata().is_ok();
    ensure!(
        may_exist || !is_whole,
        "it does not exist, and the trash has nothing there that you could read; list a directory above it"
    );
    items.sort_by(|a, b| (path_of(a), a.removed).cmp(&(path_of(b), b.removed)));

    let object = |item: &TrashItem| {
        json!({
            "path": below(typed, &item.path).to_string_lossy(),
            "kind": kind(item.kind),
            "size": item.size,
            "mode": item.permissions,
            "uid": item.uid,
            "gid": item.gid,
            "inode": item.file.block(),
            "removed": format_rfc3339_nanos(item.removed).to_string(),
            "removed_by": item.remover,
        })
    };
    let row = |item: &TrashItem| {
        [
            format_rfc3339_seconds(item.removed).to_string(),
            item.remover.to_string(),
            item.uid.to_string(),
            if item.kind == FileKind::Directory { "-".to_owned() } else { size::show(item.size) },
        ]
    };
    // There may be millions, so no line is kept.
    if items.is_empty() {
        print(if as_json { "[]" } else { "The trash has nothing here that you could read." })?;
    } else if as_json {
        print("[")?;
        for (item, count) in items.iter().zip(1..) {
            let text = format!("{:#}", object(item)).replace('\n', "\n  ");
            print(format_args!("  {text}{}", if count < items.len() { "," } else { "\n]" }))?;
        }
    } else {
        let heading = ["REMOVED", "BY", "OWNER", "SIZE"].map(str::to_owned);
        let widen =
            |widths: [usize; 4], row: [String; 4]| std::array::from_fn(|it| widths[it].max(row[it].len()));
        let widths = items.iter().map(row).chain([heading.clone()]).fold([0; 4], widen);
        let start = |row: [String; 4]| {
            String::from_iter(row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")))
        };
        print(start(heading) + "PATH")?;
        for item in &items {
            let slash = if item.kind == FileKind::Directory { "/" } else { "" };
            print(format_args!("{}{}{slash}", start(row(item)), printable(&below(typed, &item.path))))?;
        }
    }
    ensure!(is_whole, "a part of it cannot be read, so there may be more; the node's log says why");
    Ok(())
}

fn path_of(item: &TrashItem) -> &Path {
    Path::new(OsStr::from_bytes(&item.path))
}

fn kind(kind: FileKind) -> &'static str {
    match kind {
        FileKind::Regular => "file",
        FileKind::Directory => "directory",
        FileKind::Symlink => "symlink",
        FileKind::Fifo => "fifo",
        FileKind::Socket => "socket",
        FileKind::CharDevice | FileKind::BlockDevice => "device",
    }
}
