//! Quotas on directory trees. The `fsck` that ends every test also holds the counters against the inodes.

mod allowances;
mod crowds;
mod estimates;
mod labels;
mod limits;
mod relabelling;
mod unreadable;

use std::collections::BTreeSet;
use std::time::Duration;

use allmend_env::sleep;
use allmend_format::quota::QuotaState;
use allmend_fs::{Error, FileId, FileKind, Fs, LimitChange, NewLimit, QuotaReport, Result};

use crate::rig::*;

fn files(limit: u64) -> LimitChange {
    LimitChange { files: NewLimit::Set(limit), ..LimitChange::default() }
}

pub fn bytes(limit: u64) -> LimitChange {
    LimitChange { blocks: NewLimit::Set(limit / 4096), ..LimitChange::default() }
}

/// Sets a quota, and waits until its files have been counted.
pub async fn set(fs: &Fs, dir: FileId, change: LimitChange) {
    fs.set_quota(dir, change).await.unwrap();
    until_relabelled(fs).await;
}

pub async fn until_relabelled(fs: &Fs) {
    let is_done = |quota: &QuotaReport| matches!(quota.state, QuotaState::Active | QuotaState::Retired);
    let began = allmend_env::now();
    while !fs.report_quotas(fs.root()).await.unwrap().iter().all(is_done) {
        assert!(began.elapsed() < Duration::from_secs(120), "the relabelling never ends");
        sleep(Duration::from_millis(5)).await;
    }
}

/// A new directory in the root, with a quota.
pub async fn limited(node: &Node, name: &'static str, change: LimitChange) -> FileId {
    let make = node.run(async move |fs| {
        let dir = mkdir(fs, fs.root(), name).await;
        set(fs, dir, change).await;
        dir
    });
    make.await
}

async fn quota_of(fs: &Fs, dir: FileId) -> QuotaReport {
    fs.report_quotas(dir).await.unwrap().into_iter().find(|quota| quota.is_here).expect("it has a quota")
}

pub async fn entries(fs: &Fs, dir: FileId) -> Result<Vec<(String, FileId, FileKind)>> {
    let mut entries = Vec::new();
    let list = fs.list(dir, 2, |it| {
        entries.push((String::from_utf8_lossy(it.name).into_owned(), it.file, it.kind));
        true
    });
    list.await.map(|_| entries)
}

/// How many files lie below `dir`, by their names.
async fn count_below(fs: &Fs, dir: FileId) -> i64 {
    let (mut dirs, mut files) = (vec![dir], BTreeSet::new());
    while let Some(dir) = dirs.pop() {
        for (_, file, kind) in entries(fs, dir).await.unwrap() {
            files.insert(file);
            dirs.extend((kind == FileKind::Directory).then_some(file));
        }
    }
    files.len() as i64
}

/// Puts files of `size` in `dir` until one is refused, and returns how many were not.
async fn fill(fs: &Fs, dir: FileId, prefix: &str, size: usize) -> u64 {
    for count in 0.. {
        match put(fs, dir, &format!("{prefix}{count}"), &vec![7; size]).await {
            Ok(_) => {}
            Err(Error::OverQuota) => return count,
            Err(error) => panic!("{error}"),
        }
    }
    unreachable!()
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T>) {
    assert_eq!(outcome.map(drop).map_err(|error| error.errno()), Err(libc::EDQUOT));
}

#[track_caller]
fn assert_crosses_an_edge<T>(outcome: Result<T>) {
    assert_eq!(outcome.map(drop).map_err(|error| error.errno()), Err(libc::EXDEV));
}
