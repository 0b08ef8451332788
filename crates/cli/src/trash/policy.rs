//! Turning a tree's trash on and off. Its settings are part of a quota's record, and are read as such.

use std::path::Path;

use allmend_fs::{PolicyChange, QuotaReport, TRASH_FULL_PERCENT};
use allmend_fuse::TRASH_ATTRIBUTE;
use anyhow::{Result, anyhow};
use rustix::fs::{XattrFlags, removexattr, setxattr, statvfs};
use rustix::io::Errno;
use serde_json::json;

use super::job::Place;
use super::times;
use crate::process::{complain, print};
use crate::quota::Labels;
use crate::status::table;

pub fn enable(dir: &Path, change: PolicyChange) -> Result<()> {
    let (labels, value) = (Labels::of(dir, explain)?, json!(change).to_string());
    let tree = labels.add(|| setxattr(dir, TRASH_ATTRIBUTE, value.as_bytes(), XattrFlags::empty()))?;
    print(describe(&[tree]))?;
    warn_if_full(&Place::of(dir)?);
    Ok(())
}

pub fn disable(dir: &Path) -> Result<()> {
    Labels::of(dir, explain)?.remove(|| removexattr(dir, TRASH_ATTRIBUTE))
}

pub fn show(dir: &Path, as_json: bool) -> Result<()> {
    let mut trees = Labels::of(dir, explain)?.read()?;
    trees.retain(|tree| tree.trash.is_some() && tree.path.is_some());
    trees.sort_by_key(|tree| tree.path.clone());
    let object = |tree: &QuotaReport| {
        let policy = tree.trash.unwrap_or_default();
        json!({ "path": tree.path, "keep_seconds": policy.keep_seconds, "min_age_seconds": policy.min_age_seconds })
    };
    Ok(match as_json {
        true => print(format_args!("{:#}", json!(Vec::from_iter(trees.iter().map(object))))),
        false if trees.is_empty() => print("No tree here has a trash. `allmend trash enable` gives it one."),
        false => print(describe(&trees)),
    }?)
}

/// Nobody should count on a trash that is keeping nothing.
pub fn warn_if_full(place: &Place) {
    let is_full = |it: rustix::fs::StatVfs| {
        u128::from(it.f_bfree) * 100 <= u128::from(it.f_blocks) * u128::from(101 - TRASH_FULL_PERCENT)
    };
    if statvfs(&place.mount).is_ok_and(is_full) {
        complain(format_args!(
            "allmend: above {TRASH_FULL_PERCENT}% full the volume's trash is emptied early, and it is there or nearly; \
             delete files or grow it"
        ));
    }
}

fn describe(trees: &[QuotaReport]) -> String {
    let row = |tree: &QuotaReport| {
        let (policy, path) = (tree.trash.unwrap_or_default(), tree.path.as_deref().unwrap_or_default());
        [times::show(policy.keep()), times::show(policy.min_age()), path.escape_debug().to_string()]
    };
    table(["KEEP", "MIN-AGE", "DIRECTORY"], trees.iter().map(row))[1..].join("\n")
}

pub fn explain(errno: Errno) -> anyhow::Error {
    match errno {
        Errno::PERM => {
            anyhow!("only root may; anyone may use `allmend trash list` and `allmend trash restore`")
        }
        Errno::NODATA => {
            anyhow!("it has none of its own; `allmend trash show` lists those above and below it")
        }
        Errno::NOPKG => anyhow!(
            "the volume lacks the feature; upgrade every node, and run `allmend features enable URL trash`"
        ),
        other => crate::quota::explain(other),
    }
}
