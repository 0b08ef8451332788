//! Single calls on a mount, and what their results mean. Nothing here is timed or recorded: `client` does that.
//!
//! A read or a write is one system call and is never continued, so a short one shows as what it is.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{AtFlags, Mode, OFlags, Stat, Timespec, Timestamps};
use rustix::io::Errno;

use crate::history::{Answer, Via};
use crate::pattern::{Pattern, WORD_BYTES};

/// The longest write that is promised to be atomic from a buffer that is not aligned.
pub const ATOMIC_BYTES: usize = (1 << 20) - 4096;
/// The unit in which the kernel caches a file.
const PAGE_BYTES: usize = 4096;
/// What a call on a dead mount fails with.
pub const DEAD_MOUNT_ERRNOS: [Errno; 3] = [Errno::NOTCONN, Errno::CONNABORTED, Errno::IO];

/// How the mount failed a read, or the one just after a read that came short.
pub type Excuse = Option<io::Error>;

/// Turns ENOENT and EEXIST into answers, since they say whether a name exists. Any other error is a failure.
pub fn name_answer<E: Into<io::Error>>(result: Result<Answer, E>) -> io::Result<Answer> {
    result.map_err(Into::into).or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::NOENT) => Ok(Answer::Missing),
        Some(Errno::EXIST) => Ok(Answer::Exists),
        _ => Err(error),
    })
}

/// As [`name_answer`], for a call that has no answer but success.
pub fn done<T, E: Into<io::Error>>(result: Result<T, E>) -> io::Result<Answer> {
    name_answer(result.map(|_| Answer::Done))
}

pub fn failed(error: &io::Error) -> Answer {
    Answer::Failed(error.raw_os_error().unwrap_or(libc::EIO))
}

pub fn absent_as_none<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result
        .map(Some)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

pub fn open_at(dir: &File, path: &str, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::openat(dir, path, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

/// How this `way` opens a file to read it, anew or to hold it. Half of all ways may use the page cache.
pub fn reader_for(way: u32, is_held: bool) -> (OFlags, Via) {
    match (way / 4 % 4, is_held) {
        (0, true) => (OFlags::RDWR, Via::Descriptor),
        (1, true) => (OFlags::DIRECT, Via::Descriptor),
        (_, true) => (OFlags::RDONLY, Via::CachedDescriptor),
        (1 | 2, false) => (OFlags::DIRECT, Via::Open),
        (_, false) => (OFlags::RDONLY, Via::CachedOpen),
    }
}

pub fn stat_at(dir: &File, path: &str) -> io::Result<Stat> {
    Ok(rustix::fs::statat(dir, path, AtFlags::SYMLINK_NOFOLLOW)?)
}

/// What one read from the start of `file` returns.
pub fn read_once(file: &File, limit_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(limit_bytes);
    rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), 0)?;
    Ok(bytes)
}

/// The error that excuses a read for ending at `len_bytes`, if there is one. A mount that dies under a read
/// cuts it short at a page, and leaves the error for the next read, which this makes.
pub fn death_after(file: &File, len_bytes: usize) -> Option<io::Error> {
    if len_bytes == 0 || !len_bytes.is_multiple_of(PAGE_BYTES) {
        return None;
    }
    let error = file.read_at(&mut [0], len_bytes as u64).err()?;
    let errno = Errno::from_io_error(&error)?;
    (DEAD_MOUNT_ERRNOS.contains(&errno) || errno == Errno::PERM).then_some(error)
}

/// Reads a file that should have `size_bytes`, with one call. Returns also the error that cut it short.
pub fn read_part(
    file: &File,
    size_bytes: usize,
    pattern: Pattern,
) -> io::Result<(Vec<u8>, Option<io::Error>)> {
    let bytes = read_once(file, size_bytes + WORD_BYTES)?;
    let is_prefix = bytes.len() < size_bytes && pattern.author(&bytes).is_ok();
    let death = if is_prefix { death_after(file, bytes.len()) } else { None };
    Ok((bytes, death))
}

/// As [`read_part`], but a read that was cut short fails. It is for files that are written only once, where
/// the part that was returned cannot be stale.
pub fn read_whole(file: &File, size_bytes: usize, pattern: Pattern) -> io::Result<Vec<u8>> {
    let (bytes, death) = read_part(file, size_bytes, pattern)?;
    death.map_or(Ok(bytes), Err)
}

/// Writes `bytes` with one call, which is promised to be atomic.
pub fn write_once(file: &File, bytes: &[u8], offset: u64) -> io::Result<Answer> {
    Ok(match file.write_at(bytes, offset)? {
        written if written == bytes.len() => Answer::Done,
        written => Answer::Wrong(format!("{written} of {} bytes written", bytes.len())),
    })
}

/// Access and modification times of so many seconds.
pub fn times(seconds: u32) -> Timestamps {
    let time = Timespec { tv_sec: seconds.into(), tv_nsec: 0 };
    Timestamps { last_access: time, last_modification: time }
}

/// The names in a directory, without `.` and `..`.
#[cfg(not(test))]
pub fn list(root: &File, path: &str) -> io::Result<Vec<String>> {
    let entries = rustix::fs::Dir::new(open_at(root, path, OFlags::RDONLY | OFlags::DIRECTORY)?)?;
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    names.filter(|name| !matches!(name.as_deref(), Ok("." | ".."))).collect()
}

/// The same in one system call, for the rehearsals on tmpfs. Some kernels resume a listing of tmpfs at the wrong
/// entry after a rename (`offset_dir_lookup`), and so skip names that nobody has touched.
#[cfg(test)]
pub fn list(root: &File, path: &str) -> io::Result<Vec<String>> {
    let (mut buffer, mut names) = (Vec::with_capacity(1 << 20), Vec::new());
    let dir = open_at(root, path, OFlags::RDONLY | OFlags::DIRECTORY)?;
    let mut entries = rustix::fs::RawDir::new(dir, buffer.spare_capacity_mut());
    while let Some(entry) = entries.next() {
        match entry {
            // The directory has been removed, which `Dir` too takes for its end.
            Err(Errno::NOENT) => break,
            entry => names.push(entry?.file_name().to_string_lossy().into_owned()),
        }
    }
    names.retain(|name| name != "." && name != "..");
    Ok(names)
}
