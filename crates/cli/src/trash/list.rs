//! `allmend trash list`.

use std::path::Path;

use allmend_fs::{FileKind, TrashAction, TrashEvent, TrashItem};
use anyhow::{Result, ensure};
use humantime::{format_rfc3339_nanos, format_rfc3339_seconds};
use serde_json::json;

use super::Period;
use super::job::{Place, below, printable};
use crate::process::print;
use crate::size;
use crate::status::table;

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
    items.sort_by_cached_key(|item| (below(Path::new(""), &item.path), item.removed));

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
        let is_directory = item.kind == FileKind::Directory;
        [
            format_rfc3339_seconds(item.removed).to_string(),
            item.remover.to_string(),
            item.uid.to_string(),
            if is_directory { "-".to_owned() } else { size::show(item.size) },
            printable(&below(typed, &item.path)) + if is_directory { "/" } else { "" },
        ]
    };
    match as_json {
        true => print(format_args!("{:#}", json!(Vec::from_iter(items.iter().map(object))))),
        false if items.is_empty() => print("The trash has nothing here that you could read."),
        false => {
            print(table(["REMOVED", "BY", "OWNER", "SIZE", "PATH"], items.iter().map(row))[1..].join("\n"))
        }
    }?;
    ensure!(is_whole, "a part of it cannot be read, so there may be more; the node's log says why");
    Ok(())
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
