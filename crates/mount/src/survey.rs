//! What this machine's kernel lacks, and what that means for jobs. It goes by the same probe as a mount does.

use std::io;

use allmend_fuse::protocol::abi::feature;
use allmend_fuse::{Mappings, Terms, pages_for_any_write};

use crate::device::probe::examine;
use crate::device::{habits, request_pages_limit};
use crate::fanotify::GateGroup;
use crate::mountpoint::Kind;

/// The versions of FUSE that brought `TMPFILE`, `STATX` and the notification that prunes inodes.
const MINOR_TMPFILE: u32 = 37;
const MINOR_STATX: u32 = 39;
const MINOR_PRUNE: u32 = 45;

/// One thing that a node can do without.
pub struct Finding {
    /// What it is, in a few words.
    pub subject: &'static str,
    /// Whether this machine has it.
    pub is_there: bool,
    /// What happens without it, and what to do.
    pub if_lacking: &'static str,
}

/// Tries the kernel out on a scratch mount. It fails, with the reason, where a node would refuse to mount.
/// Those findings come first that are most likely to stop a job.
pub fn survey(oldest_kernel: bool) -> io::Result<Vec<Finding>> {
    let agreed = examine(Terms { oldest_kernel, mappings: Mappings::AsOffered })?;
    let has_group = GateGroup::if_free()?.is_some();
    let (has, habits) = (|wanted| agreed.features & wanted != 0, habits::seen());
    let is_new = |is_there: bool| is_there && !oldest_kernel;
    let has_loop_device = agreed.kind() == Kind::Block && std::path::Path::new("/dev/loop-control").exists();
    let pages = pages_for_any_write(rustix::param::page_size() as u64);
    let finding = |subject, is_there, if_lacking| Finding { subject, is_there, if_lacking };
    Ok(vec![
        finding(
            "writable shared mappings",
            has(feature::DIRECT_IO_ALLOW_MMAP),
            "--writable-mappings is refused, so keep SQLite's WAL, LMDB and the like on a local disk, or use Linux 6.6",
        ),
        finding(
            "requests without a time limit",
            crate::request_timeout_setting().is_none(),
            "a long wait for a lock or the disk can end the mount; set fs.fuse.max_request_timeout and fs.fuse.default_request_timeout to 0",
        ),
        finding(
            "a free group of fanotify",
            has_group,
            "no further node can mount; raise fs.fanotify.max_user_groups",
        ),
        finding(
            "large requests",
            is_new(request_pages_limit() >= Some(pages)),
            "some writes of over 256 segments fail with EINVAL; from Linux 6.13, set fs.fuse.max_pages_limit to 2304",
        ),
        finding(
            "io_uring at the file's position",
            habits.rings_move_position && habits.direct_rings_move_position,
            "a ring's read or write at offset -1 can fail; have programs give offsets",
        ),
        finding(
            "O_TMPFILE",
            agreed.minor >= MINOR_TMPFILE,
            "programs must use a temporary name, or Linux 6.1",
        ),
        finding(
            "word of sync and syncfs",
            has(feature::HAS_SYNCFS) || is_new(has_loop_device),
            "--buffered is ignored, and those calls do not cover stores to a mapping; it takes Linux 6.18 and loop devices",
        ),
        finding(
            "a cache of absent names",
            has(feature::HAS_EXPIRE_ONLY),
            "each lookup that fails asks the node, which slows searches along a path; it takes Linux 6.5",
        ),
        finding(
            "resending of requests",
            is_new(habits.resends_requests),
            "with --rejoin one thread answers all reads, and keeps a copy of each request; it takes Linux 6.9",
        ),
        finding("times of birth", agreed.minor >= MINOR_STATX, "files show none; it takes Linux 6.6"),
        finding(
            "pruning of inodes",
            agreed.minor >= MINOR_PRUNE,
            "a walk takes about 1.4 KiB of the kernel's memory for each file, until that is short; it takes Linux 6.18",
        ),
    ])
}
