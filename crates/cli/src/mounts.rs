//! The Allmend volumes that this machine has mounted. Only the kernel's table is read, since a mount may be stuck.

use std::path::{Component, Path, PathBuf};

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

/// Whether `path` lies in a mount of some volume.
pub fn is_in_a_volume(path: &Path) -> std::io::Result<bool> {
    let device = rustix::fs::stat(path)?.st_dev;
    let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    let table = std::fs::read("/proc/self/mountinfo")?;
    let is_it = |line: &str| line.split(' ').nth(2) == Some(&device) && line.contains(" - fuse.allmend ");
    Ok(String::from_utf8_lossy(&table).lines().any(is_it))
}

/// Reads a disk's URL, or finds the disk that is mounted on or above a directory.
pub fn url_or_mount_point(text: &str) -> Result<Url, String> {
    let mounted_on = |path: PathBuf| {
        let around = all().into_iter().rev().filter(|(dir, _)| path.starts_with(dir));
        around.max_by_key(|(dir, _)| dir.components().count()).map(|(_, url)| url)
    };
    text.parse().or_else(|error| {
        let (path, is_url) = (Path::new(text), text.contains("://"));
        let found = || {
            let plain = std::path::absolute(path).ok()?;
            // Only the kernel can follow `..` and symbolic links, and it may have to wait for a mount to do so.
            let is_plain = !plain.components().any(|part| part == Component::ParentDir);
            is_plain.then(|| mounted_on(plain)).flatten().or_else(|| mounted_on(path.canonicalize().ok()?))
        };
        match is_url {
            true => Err(format!("{error}")),
            false => {
                found().ok_or_else(|| format!("{error}; or name the directory that a volume is mounted on"))
            }
        }
    })
}
