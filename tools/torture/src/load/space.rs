//! Filling the volume and emptying it. `faults::full` and the end of a run judge the figures.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::AtFlags;

use super::client::{Client, Step};
use super::posix::list;
use crate::history::Chore;
use crate::pattern::{Family, Pattern};

const WRITE_BYTES: usize = 1 << 20;

/// The size of a volume, and how much of it is free.
#[derive(Clone, Copy, Default)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Client {
    pub fn space(&mut self) -> Step<Space> {
        let root = self.root.clone();
        let stat = self.chore(Chore::Stat, || rustix::fs::fstatvfs(&root))?;
        Ok(Space { total_bytes: stat.f_blocks * stat.f_frsize, free_bytes: stat.f_bavail * stat.f_frsize })
    }

    /// Opens a new file with no name, whose space is held for as long as it is open.
    pub fn orphan(&mut self) -> Step<File> {
        let (path, root) = (format!("orphan.{}", self.load.stamp()), self.root.clone());
        let file = self.create(&path)?;
        self.remove(&path, AtFlags::empty())?;
        self.chore(Chore::Sync, || root.sync_all())?;
        Ok(file)
    }

    /// Writes to the end of `file` until it has `limit_bytes` or a write is refused, and keeps `len_bytes` true.
    pub fn fill(&mut self, file: &File, len_bytes: &AtomicU64, limit_bytes: u64) -> Step {
        // Not zeros: a block that is reused without being written must show.
        let bytes = Pattern::new(Family::Filler, 0).fill(self.load.stamp(), WRITE_BYTES);
        while len_bytes.load(SeqCst) < limit_bytes {
            let write = || file.write_at(&bytes, len_bytes.load(SeqCst));
            let Ok(written) = self.chore(Chore::Write, write) else { break };
            len_bytes.fetch_add(written as u64, SeqCst);
        }
        self.chore(Chore::Sync, || file.sync_all())
    }

    /// Removes all that is under the directory at `path`.
    pub fn empty(&mut self, path: &str) -> Step {
        let root = self.root.clone();
        for name in self.chore(Chore::List, || list(&root, path))? {
            let child = format!("{path}/{name}");
            let is_dir =
                self.chore(Chore::Remove, || match rustix::fs::unlinkat(&root, &child, AtFlags::empty()) {
                    Err(rustix::io::Errno::ISDIR) => Ok(true),
                    removed => removed.map(|()| false).map_err(io::Error::from),
                })?;
            if is_dir {
                self.empty(&child)?;
                self.remove(&child, AtFlags::REMOVEDIR)?;
            }
        }
        Ok(())
    }
}
