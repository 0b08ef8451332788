//! Finding the files of ours that programs hold. A `chdir`, and an open with `O_PATH` or of a FIFO, send no request.

use std::collections::BTreeSet;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::procfs::numbers_in;
use crate::mountpoint::Connection;

/// See [`Callers::held_files`](allmend_fuse::Callers::held_files).
pub fn files(connection: Connection) -> BTreeSet<u64> {
    let links_of = |process| {
        // Each thread can have a working directory of its own.
        let places = numbers_in(&format!("/proc/{process}/task")).map(|thread| format!("task/{thread}/cwd"));
        let descriptors = numbers_in(&format!("/proc/{process}/fd")).map(|fd| format!("fd/{fd}"));
        places.chain(descriptors).chain(["root".into()]).map(move |link| format!("/proc/{process}/{link}"))
    };
    let number_if_ours = |link: String| {
        let how = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        let file = statx(CWD, link, how, StatxFlags::INO).ok()?;
        (Connection::of(&file) == connection).then_some(file.stx_ino)
    };
    let programs = numbers_in("/proc").filter(|process| *process != std::process::id());
    programs.flat_map(links_of).filter_map(number_if_ours).collect()
}
