//! The Allmend volumes that this machine has mounted. Only the kernel's table is read, since a mount may be stuck.

use std::path::{Path, PathBuf};

use allmend_iscsi::Url;

/// The directory and the disk of each mount, the latest first.
pub fn all() -> Vec<(PathBuf, Url)> {
    let table = std::fs::read("/proc/self/mounts").unwrap_or_default();
    let mount = |line: &str| match line.split(' ').collect::<Vec<_>>()[..] {
        [url, dir, "fuse.allmend", ..] => Some((dir.replace("\\040", " ").into(), url.parse().ok()?)),
        _ => None,
    };
    String::from_utf8_lossy(&table).lines().rev().filter_map(mount).collect()
}

/// Reads a disk's URL, or finds the disk that is mounted on a directory.
pub fn url_or_mount_point(text: &str) -> Result<Url, String> {
    let mounted_on = |path: PathBuf| all().into_iter().find(|(dir, _)| *dir == path).map(|(_, url)| url);
    text.parse().or_else(|error| {
        let (path, is_url) = (Path::new(text), text.contains("://"));
        let found =
            || mounted_on(std::path::absolute(path).ok()?).or_else(|| mounted_on(path.canonicalize().ok()?));
        match is_url {
            true => Err(format!("{error}")),
            false => {
                found().ok_or_else(|| format!("{error}; or name the directory that a volume is mounted on"))
            }
        }
    })
}
