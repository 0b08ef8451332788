//! Filling the volume and emptying it. `faults::full` and the end of a run judge the figures.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::{AtFlags, OFlags};

use super::client::{Client, Step};
use super::posix::{list, open_at, stat_at};
use crate::history::Chore;
use crate::pattern::{Family, Pattern};

const WRITE_BYTES: usize = 1 << 20;
/// How much is written into a quota at a time.
pub const QUOTA_WRITE_BYTES: u64 = 128 << 10;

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

    /// Writes a new file under `dir` until a quota refuses it, or it has `limit_bytes`. Closing it must succeed.
    pub fn write_until_refused(&mut self, dir: &str, limit_bytes: u64) -> Step {
        fn unless_refused<T>(result: io::Result<T>) -> io::Result<Option<T>> {
            let is_refusal = |error: &io::Error| error.kind() == io::ErrorKind::QuotaExceeded;
            result.map(Some).or_else(|error| if is_refusal(&error) { Ok(None) } else { Err(error) })
        }
        let (stamp, root) = (self.load.stamp(), self.root.clone());
        let create = || open_at(&root, &format!("{dir}/{stamp}"), OFlags::WRONLY | OFlags::CREATE);
        let Some(file) = self.chore(Chore::Create, || unless_refused(create()))? else { return Ok(()) };
        let (bytes, mut len_bytes) =
            (Pattern::new(Family::Filler, 0).fill(stamp, QUOTA_WRITE_BYTES as usize), 0);
        while len_bytes < limit_bytes
            && let Some(written) =
                self.chore(Chore::Write, || unless_refused(file.write_at(&bytes, len_bytes)))?
        {
            len_bytes += written as u64;
        }
        self.close(file)
    }

    /// The sizes of the files in `dir`, added up.
    pub fn weigh(&mut self, dir: &str) -> Step<u64> {
        let root = self.root.clone();
        let names = self.chore(Chore::List, || list(&root, dir))?;
        let size =
            |name| Ok(self.chore(Chore::Stat, || stat_at(&root, &format!("{dir}/{name}")))?.st_size as u64);
        names.into_iter().map(size).sum()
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
