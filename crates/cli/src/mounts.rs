//! The Allmend volumes that this machine has mounted. Only the kernel's table is read, since a mount may be stuck.

use std::path::{Path, PathBuf};

use allmend_iscsi::Url;
use allmend_mount::{Mount, MountTable};
use rustix::process::Pid;

/// The directory and the disk of each mount, the latest first.
pub fn all() -> Vec<(PathBuf, Url)> {
    let table = MountTable::read().unwrap_or_default();
    let ours = table.iter().rev().filter(|mount| mount.is_ours());
    ours.filter_map(|mount| Some((mount.dir(), mount.url().parse().ok()?))).collect()
}

/// Whether the mount that `path` lies in is one of ours.
pub fn is_in_a_volume(path: &Path) -> std::io::Result<bool> {
    let (path, table) = (path.canonicalize()?, MountTable::read()?);
    let above = table.iter().filter(|mount| path.starts_with(mount.dir()));
    Ok(above.max_by_key(|mount| mount.dir().components().count()).is_some_and(|mount| mount.is_ours()))
}

/// Whether the disk at `url` is mounted on `dir` and served, but the table spells that URL in another way.
pub fn has_in_another_spelling(url: &str, dir: &Path) -> bool {
    let table = MountTable::read().unwrap_or_default();
    let top = table.iter().rfind(|mount| mount.dir() == dir).filter(|it| it.is_ours() && it.source() != url);
    let mounted = top.and_then(|mount| mount.url().parse::<Url>().ok());
    mounted.is_some() && mounted == url.parse().ok() && !allmend_mount::is_dead(dir)
}

/// Whether a running mount on `dir` lets every user in.
pub fn serves_everyone(dir: &Path) -> bool {
    let table = MountTable::read().unwrap_or_default();
    let is_open = |mount: &Mount| {
        mount.is_ours() && mount.admits_others() && dir.canonicalize().is_ok_and(|it| it == mount.dir())
    };
    table.containing(dir).is_ok_and(|it| it.is_some_and(is_open)) && !allmend_mount::is_dead(dir)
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

/// The running `allmend mount` processes that were given this `url`.
pub fn nodes_of(url: &Url) -> Vec<Pid> {
    let node = |entry: std::fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        // The name comes first: reading a command line can wait for a process that is stuck in a mount.
        std::fs::read(entry.path().join("comm")).ok().filter(|name| name == b"allmend\n")?;
        let line = String::from_utf8_lossy(&std::fs::read(entry.path().join("cmdline")).ok()?).into_owned();
        let mut arguments = line.split('\0').skip(1);
        (arguments.next()? == "mount" && arguments.any(|it| it.parse().is_ok_and(|it: Url| it == *url)))
            .then_some(pid)
    };
    std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(node).collect()
}
