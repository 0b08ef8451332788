//! The trash. The `fsck` that ends every test also holds the records against the inodes.

mod crashes;
mod guesses;
mod keeping;
mod model;
mod omissions;
mod restoring;
mod rights;
mod settings;
mod sizes;
mod space;
mod strangers;

use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::sleep;
use allmend_fs::{
    Caller, Error, FileId, FileKind, Fs, NewFile, Obstacle, PolicyChange, Root, SetAttr, SetXattr,
    TrashAction, TrashEvent, TrashJob, TrashQuery,
};

use crate::quotas::{entries, until_relabelled};
use crate::rig::*;

const WEEK: u32 = 7 * 24 * 3600;

/// Long enough for the sweep to have done all that it will.
const SWEPT: Duration = Duration::from_secs(6);

async fn enable(fs: &Fs, dir: FileId, keep_seconds: u32, min_age_seconds: u32) {
    let change = PolicyChange { keep_seconds: Some(keep_seconds), min_age_seconds: Some(min_age_seconds) };
    fs.enable_trash(dir, change).await.unwrap();
    until_relabelled(fs).await;
}

/// Makes `/show`, with a trash that keeps everything.
async fn show(fs: &Fs, keep_seconds: u32) -> FileId {
    let dir = mkdir(fs, fs.root(), "show").await;
    enable(fs, dir, keep_seconds, 0).await;
    dir
}

fn names(path: &str) -> Vec<Vec<u8>> {
    path.split_terminator('/').map(Vec::from).collect()
}

async fn run(fs: &Fs, caller: &dyn Caller, path: &str, action: TrashAction) -> Vec<TrashEvent> {
    let query = TrashQuery { path: names(path), since: None, trusts_clocks: false, before: None, action };
    TrashJob::new(fs.root(), query).unwrap().finish(fs, caller).await.unwrap()
}

async fn listed(fs: &Fs, caller: &dyn Caller, path: &str) -> Vec<String> {
    let path_of = |event| match event {
        TrashEvent::Listed(item) => String::from_utf8(item.path).unwrap(),
        other => panic!("{other:?}"),
    };
    let mut paths = Vec::from_iter(run(fs, caller, path, TrashAction::List).await.into_iter().map(path_of));
    paths.sort();
    paths
}

fn obstacles(events: Vec<TrashEvent>) -> Vec<Obstacle> {
    events
        .into_iter()
        .filter_map(|it| if let TrashEvent::Left(_, why) = it { Some(why) } else { None })
        .collect()
}

/// Restores `path` as root, and returns how many names that were.
async fn restore(fs: &Fs, path: &str) -> usize {
    let events = run(fs, &Root, path, TrashAction::Restore).await;
    assert!(events.iter().all(|it| matches!(it, TrashEvent::Restored(..))), "{events:?}");
    events.len()
}

/// Makes `shot` in `top`, with files of every kind and shape.
async fn plant(fs: &Fs, top: FileId) -> FileId {
    let mut dirs = vec![mkdir(fs, top, "shot").await];
    for number in 0..5 {
        dirs.push(mkdir(fs, dirs[number / 2], &format!("dir{number}")).await);
    }
    let mut files = dirs.clone();
    for (number, bytes) in [0, 1, 3600, 3601, 70_000].into_iter().cycle().take(20).enumerate() {
        let name = format!("{number:_<0$}", if number % 2 == 0 { 255 } else { 3 });
        files.push(put(fs, dirs[number % 4], &name, &noise(number as u64, bytes)).await.unwrap());
    }
    for (number, dir) in dirs[..5].iter().enumerate() {
        fs.link(files[8], *dir, format!("link{number}").as_bytes()).await.unwrap();
    }
    fs.make(dirs[1], b"symlink", NewFile { target: b"../x", ..NewFile::of(FileKind::Symlink, 0o777) })
        .await
        .unwrap();
    fs.make(dirs[1], b"fifo", NewFile::of(FileKind::Fifo, 0o600)).await.unwrap();
    for (number, file) in (0..).zip(files).step_by(2) {
        fs.setxattr(file, b"user.take", &noise(1, u64::from(number) * 300), SetXattr::Create).await.unwrap();
        let change = SetAttr { uid: Some(number), permissions: Some(0o500 + number), ..SetAttr::default() };
        fs.setattr(file, change).await.unwrap();
    }
    fs.sync().await.unwrap();
    dirs[0]
}

/// All that must come back of each file below `top`.
async fn describe(fs: &Fs, top: FileId) -> BTreeMap<String, String> {
    let (mut all, mut dirs) = (BTreeMap::new(), vec![(String::new(), top)]);
    while let Some((above, dir)) = dirs.pop() {
        for (name, file, kind) in entries(fs, dir).await.unwrap() {
            let (path, it) = (format!("{above}/{name}"), fs.getattr(file).await.unwrap());
            let bytes = if kind == FileKind::Regular { contents(fs, file).await } else { Vec::new() };
            let sums = [bytes, fs.getxattr(file, b"user.take").await.unwrap_or_default()]
                .map(|it| allmend_format::checksum(&it));
            all.insert(
                path.clone(),
                format!("{:?}", (file, it.permissions, it.uid, it.links, it.modified, sums)),
            );
            dirs.extend((kind == FileKind::Directory).then_some((path, file)));
        }
    }
    all
}

/// The directories that a later restore has `refilled` must have another time, and all else must be the same.
fn assert_same_but_for_times(
    mut after: BTreeMap<String, String>,
    mut before: BTreeMap<String, String>,
    refilled: &[&str],
) {
    for path in refilled {
        let [new, old] = [&mut after, &mut before].map(|tree| {
            let text = tree.get_mut(*path).unwrap();
            String::from_iter(text.drain(text.find('{').unwrap()..text.find('}').unwrap()))
        });
        assert_ne!(new, old, "{path}");
    }
    assert_eq!(after, before);
}

/// Like `rm -rf`, which others may be running too.
async fn remove_tree(fs: &Fs, dir: FileId, name: &str) {
    let Ok((Some(file), _)) = fs.resolve(dir, name.as_bytes()).await else { return };
    if file.is_directory() {
        let mut below = entries(fs, file).await.unwrap_or_default();
        below.sort_by_cached_key(|_| allmend_env::random());
        for (name, ..) in below {
            Box::pin(remove_tree(fs, file, &name)).await;
        }
    }
    let removed = fs.remove_for(dir, name.as_bytes(), file.is_directory(), &Root).await;
    assert!(matches!(removed, Ok(_) | Err(Error::NotFound | Error::Stale)), "{removed:?}");
}
