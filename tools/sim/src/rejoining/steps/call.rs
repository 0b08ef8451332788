//! The changes that are tried, as system calls, and what a node then shows.

use std::collections::BTreeMap;
use std::ops::Range;

use allmend_kernel_model::{Change, File, Process, Result};
use libc::{O_APPEND, O_CREAT, O_DIRECTORY, O_RDONLY, O_WRONLY};

/// The one extended attribute that calls set.
const ATTRIBUTE: &str = "user.note";

/// A path below the directory of one trial.
type Name = &'static str;

/// A change. One that needs a descriptor opens its file first, and closes it afterwards.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each is named for its system call")]
pub enum Call {
    Mkdir(Name),
    Mkfifo(Name),
    Symlink(Name),
    /// An `open` with `O_CREAT` and these flags.
    Create(Name, i32),
    Link(Name, Name),
    Unlink(Name),
    Rmdir(Name),
    Rename(Name, Name, u32),
    Set(Name, Change),
    /// Fills these bytes with one value, and makes the file if need be.
    Write(Name, Range<u64>, u8),
    Append(Name, u64, u8),
    Allocate(Name, i32, Range<u64>),
    /// So many bytes from the start of the first file to that of the second.
    Copy(Name, Name, u64),
    SetXattr(Name, u8, i32),
    RemoveXattr(Name),
    Chattr(Name, u32),
}

/// All that can be seen of a file, but for the times that the clock has given it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Look {
    pub mode: u32,
    pub uid: u32,
    /// Zero for a directory.
    pub links: u32,
    /// Each run of equal bytes, and its length.
    pub contents: Vec<(u8, usize)>,
    pub modified: Option<i64>,
    pub attribute: Option<u8>,
    pub flags: u32,
}

pub(super) type View = BTreeMap<String, Look>;

pub(super) fn runs_of(bytes: &[u8]) -> Vec<(u8, usize)> {
    bytes.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect()
}

/// A process in the directory of one trial.
pub(super) struct Caller {
    pub process: Process,
    pub top: String,
}

impl Caller {
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.top).trim_end_matches('/').into()
    }

    pub async fn open(&self, name: &str, flags: i32) -> Result<File> {
        self.process.open((&*self.path(name)).into(), flags, 0o644).await
    }

    async fn with<T>(&self, name: &str, flags: i32, work: impl AsyncFnOnce(&File) -> Result<T>) -> Result<T> {
        let file = self.open(name, flags).await?;
        let outcome = work(&file).await;
        self.process.close(file).await.and(outcome)
    }

    pub async fn make(&self, call: Call) -> Result<()> {
        let (process, path) = (&self.process, |name| self.path(name));
        let write = async |name, flags, bytes: Range<u64>, value| {
            let data = vec![value; (bytes.end - bytes.start) as usize];
            let count =
                self.with(name, flags, async |it| process.write(it, bytes.start, &data).await).await?;
            assert_eq!(count, data.len() as u64, "a write was short");
            Ok(())
        };
        match call {
            Call::Mkdir(name) => process.mkdir((&*path(name)).into(), 0o755).await,
            Call::Mkfifo(name) => process.mknod((&*path(name)).into(), libc::S_IFIFO | 0o644).await,
            Call::Symlink(name) => process.symlink("elsewhere", (&*path(name)).into()).await,
            Call::Create(name, flags) => self.with(name, O_CREAT | flags, async |_| Ok(())).await,
            Call::Link(old, new) => process.link((&*path(old)).into(), (&*path(new)).into()).await,
            Call::Unlink(name) => process.unlink((&*path(name)).into()).await,
            Call::Rmdir(name) => process.rmdir((&*path(name)).into()).await,
            Call::Rename(old, new, how) => {
                process.rename((&*path(old)).into(), (&*path(new)).into(), how).await
            }
            Call::Set(name, change) => process.change((&*path(name)).into(), change).await,
            Call::Write(name, bytes, value) => write(name, O_WRONLY | O_CREAT, bytes, value).await,
            Call::Append(name, length, value) => write(name, O_WRONLY | O_APPEND, 0..length, value).await,
            Call::Allocate(name, mode, bytes) => {
                self.with(name, O_WRONLY, async |it| process.fallocate(it, mode, bytes).await).await
            }
            Call::Copy(from, to, length) => {
                let copy = async |source: &File| {
                    self.with(to, O_WRONLY, async |target| process.copy(source, target, length).await).await
                };
                self.with(from, O_RDONLY, copy)
                    .await
                    .map(|count| assert_eq!(count, length, "a copy was short"))
            }
            Call::SetXattr(name, value, how) => {
                self.with(name, O_RDONLY, async |it| process.setxattr(it, ATTRIBUTE, &[value], how).await)
                    .await
            }
            Call::RemoveXattr(name) => {
                self.with(name, O_RDONLY, async |it| process.removexattr(it, ATTRIBUTE).await).await
            }
            Call::Chattr(name, flags) => {
                self.with(name, O_RDONLY, async |it| process.flags(it, Some(flags)).await.map(drop)).await
            }
        }
    }

    pub async fn view(&self) -> Result<View> {
        let (process, mut view, mut unlisted) = (&self.process, View::new(), vec![String::new()]);
        while let Some(dir) = unlisted.pop() {
            let entries = self.with(&dir, O_RDONLY | O_DIRECTORY, async |it| process.list(it).await).await?;
            for entry in entries.into_iter().filter(|it| !it.name.starts_with('.')) {
                let name = format!("{dir}{}", entry.name);
                let look = self.look(&name).await?;
                unlisted.extend((look.links == 0).then(|| format!("{name}/")));
                view.insert(name, look);
            }
        }
        Ok(view)
    }

    async fn look(&self, name: &str) -> Result<Look> {
        let (process, attr) = (&self.process, self.process.stat((&*self.path(name)).into()).await?);
        let mut look = Look {
            mode: attr.mode,
            uid: attr.uid,
            links: if attr.is_directory() { 0 } else { attr.nlink },
            modified: Some(attr.mtime).filter(|seconds| *seconds < 1_000_000),
            ..Look::default()
        };
        if attr.mode & libc::S_IFMT == libc::S_IFREG {
            let read = async |file: &File| {
                let bytes = process.read(file, 0, attr.size + 1).await?;
                assert_eq!(bytes.len() as u64, attr.size, "{name} has another size than it shows");
                look.contents = runs_of(&bytes);
                look.attribute = process.getxattr(file, ATTRIBUTE).await.ok().map(|value| value[0]);
                process.flags(file, None).await
            };
            look.flags = self.with(name, O_RDONLY, read).await?;
        }
        Ok(look)
    }
}
