//! Finding the files of ours that programs hold. A `chdir`, a bind mount, and an open with `O_PATH` or of a FIFO send no request.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::looks::{attributes_of, numbers_in};
use crate::mountpoint::Connection;
use crate::mountpoint::everywhere::mounts_of;

/// See [`Callers::held_files`](allmend_fuse::Callers::held_files).
pub fn files(connection: Connection) -> BTreeSet<u64> {
    let links_of = |process| {
        // Each thread can have a working directory of its own.
        let places = numbers_in(&format!("/proc/{process}/task")).map(|thread| format!("task/{thread}/cwd"));
        let descriptors = numbers_in(&format!("/proc/{process}/fd")).map(|fd| format!("fd/{fd}"));
        places.chain(descriptors).chain(["root".into()]).map(move |link| format!("/proc/{process}/{link}"))
    };
    let programs = numbers_in("/proc").filter(|process| *process != std::process::id());
    let links = programs.flat_map(links_of).map(PathBuf::from).chain(mounts_of(connection, false));
    links.filter_map(|link| number_of(link, connection)).collect()
}

/// The number of the file at `path`, if that is on the mount with this `connection`. The mount is not asked.
pub fn number_of(path: impl AsRef<Path>, connection: Connection) -> Option<u64> {
    attributes_of(path).filter(|file| Connection::of(file) == connection).map(|file| file.stx_ino)
}
