//! Every look into `/proc` comes through here. **One that has failed is never taken for an answer.**
//!
//! It fails for want of a descriptor or of memory, which says nothing of what it was aimed at. The functions here make such a
//! look again until it has an answer, so their `None` always means [`Look::Gone`].
//!
//! Only the event loop may be able to free a descriptor, and it looks too. So a look that finds none is repeated on a thread
//! with an empty table of its own. If that fails too the caller stands still, as in a pause.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use rustix::io::Errno;

use crate::apart::apart;

const RETRY: Duration = Duration::from_millis(2);

/// How one try has ended.
pub enum Look<T> {
    Seen(T),
    /// It is not there, or may not be looked at. Another try would end the same.
    Gone,
    /// Nothing is known.
    Failed(Errno),
}

impl<T> Look<T> {
    /// It allocates nothing.
    pub fn of(outcome: Result<T, impl Into<io::Error>>) -> Self {
        match outcome.map_err(|error| Errno::from_io_error(&error.into())) {
            Ok(seen) => Self::Seen(seen),
            Err(Some(error @ (Errno::MFILE | Errno::NFILE | Errno::NOMEM))) => Self::Failed(error),
            Err(_) => Self::Gone,
        }
    }

    /// For a caller that tries again by itself.
    pub fn answer(self) -> Result<Option<T>, Errno> {
        match self {
            Self::Seen(seen) => Ok(Some(seen)),
            Self::Gone => Ok(None),
            Self::Failed(error) => Err(error),
        }
    }
}

/// Makes a `look` until it has an answer.
///
/// # Safety
///
/// It must use no descriptor but those that it opens, and must return none.
#[allow(unsafe_code)]
pub unsafe fn insist<T: Send>(look: impl Fn() -> io::Result<T> + Sync) -> Option<T> {
    let attempt = || Look::of(look()).answer().ok();
    loop {
        // SAFETY: the caller vouches for it.
        match attempt().or_else(|| unsafe { apart(None, || Some(()), attempt) }) {
            Some(answer) => return answer,
            None => std::thread::sleep(RETRY),
        }
    }
}

/// [`insist`], for a look that needs nothing but a `path`, which must not lead through `/proc/thread-self`.
#[allow(unsafe_code)]
fn at<T: Send>(path: impl AsRef<Path>, look: impl Fn(&Path) -> io::Result<T> + Sync) -> Option<T> {
    let path = path.as_ref();
    // SAFETY: each look in this file closes what it opens, and uses nothing else.
    unsafe { insist(|| look(path)) }
}

/// A `file` of `thread` that the kernel makes in one piece. A list takes [`read_list`].
pub fn read(thread: impl std::fmt::Display, file: &str) -> Option<Vec<u8>> {
    at(format!("/proc/{thread}/{file}"), |path| {
        let (mut file, mut bytes) = (File::open(path)?, vec![0; 4096]);
        match file.read(&mut bytes)? {
            4096 => _ = file.read_to_end(&mut bytes)?,
            length => bytes.truncate(length),
        }
        Ok(bytes)
    })
}

/// All of a file that comes entry by entry, so that a short read is not its end.
pub fn read_list(path: impl AsRef<Path>) -> Option<Vec<u8>> {
    at(path, |path| std::fs::read(path))
}

/// What `digest` makes of each line of such a file, joined. It is for one that may be too long to keep.
pub fn read_lines(path: impl AsRef<Path>, digest: fn(&[u8]) -> String) -> Option<String> {
    at(path, |path| {
        let lines = io::BufRead::split(io::BufReader::new(File::open(path)?), b'\n');
        lines.map(|line| Ok(digest(&line?))).collect()
    })
}

/// So many bytes at an `address` of `thread`.
pub fn read_memory(thread: u32, address: u64, length: usize) -> Option<Vec<u8>> {
    at(format!("/proc/{thread}/mem"), |path| {
        let mut bytes = vec![0; length];
        File::open(path)?.read_exact_at(&mut bytes, address).map(|()| bytes)
    })
}

/// The machine's list of locks, if it is short enough to be had whole.
///
/// Each `read` gives a page at most, and finds its place by counting. So it passes over a lock if an earlier one has ended.
pub fn whole_list_of_locks() -> Option<String> {
    let look = |path: &Path| {
        let (mut file, mut page) = (File::open(path)?, vec![0; rustix::param::page_size()]);
        let length = file.read(&mut page)?;
        let is_whole = length < page.len() * 3 / 4 && file.read(&mut [0])? == 0;
        Ok(is_whole.then(|| String::from_utf8_lossy(&page[..length]).into_owned()))
    };
    at("/proc/locks", look)?
}

/// The processes, threads or descriptors that `dir` lists.
pub fn listing(dir: &str) -> Option<Vec<u32>> {
    at(dir, |dir| {
        let number = |entry: std::fs::DirEntry| entry.file_name().to_str()?.parse().ok();
        std::fs::read_dir(dir)?.filter_map(|entry| entry.map(number).transpose()).collect()
    })
}

/// The same, where what has gone has none.
pub fn numbers_in(dir: &str) -> std::vec::IntoIter<u32> {
    listing(dir).unwrap_or_default().into_iter()
}

/// Where a link leads.
pub fn target_of(link: impl AsRef<Path>) -> Option<PathBuf> {
    at(link, |link| std::fs::read_link(link))
}

/// What the kernel has of the file to which a link leads. That file's own file system is not asked.
pub fn attributes_of(link: impl AsRef<Path>) -> Option<Statx> {
    let how = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    at(link, |link| Ok(statx(CWD, link, how, StatxFlags::empty())?))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn only_a_look_that_has_failed_is_made_again() {
        let after = |errors: &[Errno]| {
            let tries = AtomicUsize::new(0);
            at("", |_| errors.get(tries.fetch_add(1, SeqCst)).map_or(Ok(()), |error| Err((*error).into())))
        };
        assert_eq!(after(&[Errno::MFILE, Errno::NFILE, Errno::NOMEM]), Some(()));
        assert_eq!([Errno::NOENT, Errno::SRCH, Errno::ACCESS].map(|error| after(&[error])), [None; 3]);
    }
}
