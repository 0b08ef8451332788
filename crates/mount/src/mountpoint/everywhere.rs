//! Finding the mounts of a connection in every namespace. Containers have copies, and bind single files and directories.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use super::{Connection, MountTable};
use crate::looks::{numbers_in, read_list, target_of};

/// The first mount of a namespace can be its own parent.
const DEPTH_MAX: usize = 64;

/// Paths to those that show the whole file system, or else to those that do not. None leads through another mount of it.
pub fn mounts_of(connection: Connection, are_whole: bool) -> impl Iterator<Item = PathBuf> {
    let mut views = HashSet::new();
    // A process sees only what lies below its root.
    let is_new =
        move |it: &u32| views.insert(["ns/mnt", "root"].map(|link| target_of(format!("/proc/{it}/{link}"))));
    numbers_in("/proc").filter(is_new).flat_map(move |process| {
        let table = MountTable::parse(&read_list(format!("/proc/{process}/mountinfo")).unwrap_or_default());
        let is_wanted = |mount: &&super::Mount| {
            let above =
                || std::iter::successors(table.parent_of(mount), |it| table.parent_of(it)).take(DEPTH_MAX);
            mount.is_of(connection)
                && mount.is_whole() == are_whole
                && !above().any(|it| it.is_of(connection))
        };
        let path = |dir: PathBuf| {
            Path::new(&format!("/proc/{process}/root")).join(dir.strip_prefix("/").unwrap_or(&dir))
        };
        Vec::from_iter(table.iter().filter(is_wanted).map(|mount| path(mount.dir())))
    })
}
