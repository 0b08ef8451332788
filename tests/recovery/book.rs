//! What one worker's files must hold.
//!
//! A worker confirms each change before it starts the next. So whenever its node dies, its files are as they
//! were before the last change or as they were to be after it, and anything else is a broken promise.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// The error of a read that was waiting at the gate when its mount ended. No other call may say `EPERM`.
pub const DENIED_READ: &str = "a read said EPERM";

/// How many names a worker has. The first half are in its own directory.
pub const NAMES: usize = 8;

/// The directory in which all workers have the other half of their names, if they share.
pub const HOT: &str = "hot";

/// The contents of the file with some name, if there is one.
pub type Entry = Option<Arc<[u8]>>;

pub type Files = [Entry; NAMES];

pub struct Book {
    pub number: usize,
    shares: bool,
    pages: Mutex<Pages>,
}

#[derive(Default)]
struct Pages {
    confirmed: Files,
    /// What the change under way leads to.
    intended: Files,
    /// How often each name has begun to change.
    versions: [u64; NAMES],
}

impl Book {
    pub fn new(number: usize, shares: bool) -> Self {
        Self { number, shares, pages: Mutex::default() }
    }

    pub fn home(&self) -> PathBuf {
        format!("worker{}", self.number).into()
    }

    pub fn path(&self, name: usize) -> PathBuf {
        let dir = if self.shares && name >= NAMES / 2 { HOT.into() } else { self.home() };
        dir.join(format!("{}-{name}", self.number))
    }

    pub fn confirmed(&self) -> Files {
        self.pages.lock().unwrap().confirmed.clone()
    }

    /// Records that `change` leads to `intended`, and, if it succeeds, that this is confirmed.
    pub fn record(&self, intended: Files, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut pages = self.pages.lock().unwrap();
        for (name, entry) in intended.iter().enumerate() {
            pages.versions[name] += u64::from(pages.confirmed[name] != *entry);
        }
        pages.intended = intended.clone();
        drop(pages);
        change()?;
        self.pages.lock().unwrap().confirmed = intended;
        Ok(())
    }

    /// Reads one name under `root` while its worker runs. Unless a change overlaps, the answer must be exact.
    pub fn peek(&self, root: &Path, name: usize) -> io::Result<()> {
        let pages = self.pages.lock().unwrap();
        let (version, expected) = (pages.versions[name], pages.confirmed[name].clone());
        let was_still = expected == pages.intended[name];
        drop(pages);
        let found = read(&root.join(self.path(name)))?.map(|(bytes, _)| bytes);
        if was_still && version == self.pages.lock().unwrap().versions[name] {
            assert!(found == expected, "{:?} {}", self.path(name), difference(&found, &expected));
        }
        Ok(())
    }

    /// Reads every name under `root`, once the worker has ended. What is found must stay so from then on.
    pub fn audit(&self, root: &Path) {
        let found: Files = std::array::from_fn(|name| {
            let path = root.join(self.path(name));
            let (bytes, links) = read(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"))?;
            assert_eq!(links, 1, "the links of {path:?}");
            Some(bytes)
        });
        let mut pages = self.pages.lock().unwrap();
        let differences = |expected: &Files| -> Vec<_> {
            let wrong = (0..NAMES).filter(|name| found[*name] != expected[*name]);
            wrong.map(|name| (self.path(name), difference(&found[name], &expected[name]))).collect()
        };
        let (before, after) = (differences(&pages.confirmed), differences(&pages.intended));
        assert!(
            before.is_empty() || after.is_empty(),
            "neither as before the last change: {before:?}\nnor as after it: {after:?}"
        );
        (pages.confirmed, pages.intended) = (found.clone(), found);
    }
}

/// A file's contents and its count of links.
fn read(path: &Path) -> io::Result<Option<(Arc<[u8]>, u64)>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map_err(|error| match error.raw_os_error() {
        Some(libc::EPERM) => io::Error::other(DENIED_READ),
        _ => error,
    })?;
    Ok(Some((bytes.into(), file.metadata()?.nlink())))
}

fn difference(found: &Entry, expected: &Entry) -> String {
    let size =
        |entry: &Entry| entry.as_ref().map_or("no file".to_owned(), |it| format!("{} bytes", it.len()));
    let pair = found.as_ref().zip(expected.as_ref());
    let first = pair.and_then(|(a, b)| a.iter().zip(b.iter()).position(|(a, b)| a != b));
    let place = first.map_or(String::new(), |offset| format!(", which differ at {offset}"));
    format!("has {} for {}{place}", size(found), size(expected))
}
