//! The load on one mount: a thread that creates, extends, truncates, renames and unlinks its own files,
//! confirms each change, and reads other workers' files. It ends at its first error.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

use super::book::{Book, Files, NAMES};
use crate::common::{contents, wait_until};

/// Within the inode, a few blocks, and many. None is a whole number of sectors.
const WRITE_BYTES: [usize; 4] = [90, 1_500, 9_000, 150_000];

const FILE_BYTES_MAX: usize = 300_000;

/// The books of the workers that read each other's files.
pub type Library = Arc<Mutex<Vec<Arc<Book>>>>;

/// A way into one mount that leads nowhere else, even once another is mounted in its place.
pub struct Anchor(OwnedFd);

impl Anchor {
    pub fn new(mount: &Path) -> Self {
        Self(rustix::fs::open(mount, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap())
    }

    pub fn path(&self, path: impl AsRef<Path>) -> PathBuf {
        Path::new(&format!("/proc/self/fd/{}", self.0.as_raw_fd())).join(path)
    }
}

/// Work on another thread, which may wait in a mount for as long as it has to.
pub struct Call<T>(JoinHandle<T>);

impl<T: Send + 'static> Call<T> {
    pub fn start(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(std::thread::spawn(work))
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_finished()
    }

    #[track_caller]
    pub fn wait(self) -> T {
        wait_until("a call to return", || self.has_ended());
        self.0.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

pub struct Worker {
    pub book: Arc<Book>,
    dials: Arc<Dials>,
    call: Mutex<Option<Call<io::Result<()>>>>,
}

#[derive(Default)]
struct Dials {
    changes: AtomicU64,
    longest_turn_ms: AtomicU64,
    must_stop: AtomicBool,
}

impl Worker {
    /// Starts one that rests for `pace` after each change, and shares nothing unless it has a `library`.
    pub fn start(number: usize, mount: &Path, library: Option<Library>, pace: Duration) -> Self {
        let (book, dials) = (Arc::new(Book::new(number, library.is_some())), Arc::<Dials>::default());
        library.iter().for_each(|library| library.lock().unwrap().push(book.clone()));
        let mut job = Job { book: book.clone(), root: Anchor::new(mount), library, draws: 0 };
        let shared = dials.clone();
        let call = Call::start(move || {
            fs::create_dir(job.root.path(job.book.home()))?;
            while !shared.must_stop.load(Relaxed) {
                let began = Instant::now();
                job.change()?;
                job.peek()?;
                shared.longest_turn_ms.fetch_max(began.elapsed().as_millis() as u64, Relaxed);
                shared.changes.fetch_add(1, Relaxed);
                std::thread::sleep(pace);
            }
            Ok(())
        });
        Self { book, dials, call: Mutex::new(Some(call)) }
    }

    /// How many changes have been confirmed.
    pub fn changes(&self) -> u64 {
        self.dials.changes.load(Relaxed)
    }

    /// The longest that a change and the read after it have taken.
    pub fn longest_turn(&self) -> Duration {
        Duration::from_millis(self.dials.longest_turn_ms.load(Relaxed))
    }

    pub fn has_ended(&self) -> bool {
        self.call.lock().unwrap().as_ref().is_none_or(Call::has_ended)
    }

    /// Stops it, and reports its error if it has not done so before. Panics if it got a wrong answer.
    #[track_caller]
    pub fn stop(&self) -> io::Result<()> {
        self.dials.must_stop.store(true, Relaxed);
        let call = self.call.lock().unwrap().take();
        call.map_or(Ok(()), Call::wait)
    }
}

struct Job {
    book: Arc<Book>,
    root: Anchor,
    library: Option<Library>,
    draws: u64,
}

impl Job {
    /// A number below `limit` that follows from the worker's own.
    fn draw(&mut self, limit: usize) -> usize {
        self.draws += 1;
        let mixed = self.seed().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ (mixed >> 29)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 33) as usize % limit
    }

    fn seed(&self) -> u64 {
        ((self.book.number as u64) << 32) | self.draws
    }

    fn change(&mut self) -> io::Result<()> {
        let (name, files) = (self.draw(NAMES), self.book.confirmed());
        let Some(old) = files[name].clone() else { return self.create(name, files) };
        match self.draw(8) {
            0..4 if old.len() < FILE_BYTES_MAX => self.extend(name, &old, files),
            0..5 => self.truncate(name, &old, files),
            5 => self.unlink(name, files),
            _ => self.rename(name, files),
        }
    }

    fn create(&mut self, name: usize, mut files: Files) -> io::Result<()> {
        files[name] = Some(Arc::default());
        self.book.record(files, || close(File::create_new(self.path(name))?))
    }

    fn extend(&mut self, name: usize, old: &[u8], mut files: Files) -> io::Result<()> {
        let len = WRITE_BYTES[self.draw(WRITE_BYTES.len())];
        let (bytes, by_close) = (contents(self.seed(), len), self.draw(2) == 0);
        files[name] = Some([old, &bytes].concat().into());
        self.book.record(files, || {
            let mut file = File::options().append(true).open(self.path(name))?;
            file.write_all(&bytes)?;
            if by_close { close(file) } else { file.sync_all() }
        })
    }

    /// Mostly shortens. When it lengthens, what an earlier one cut off must not come back.
    fn truncate(&mut self, name: usize, old: &[u8], mut files: Files) -> io::Result<()> {
        let len = self.draw(old.len().min(FILE_BYTES_MAX) * 3 / 2 + 100);
        files[name] = Some(old.iter().copied().chain(std::iter::repeat(0)).take(len).collect());
        self.book.record(files, || {
            let file = File::options().write(true).open(self.path(name))?;
            file.set_len(len as u64)?;
            close(file)
        })
    }

    fn unlink(&mut self, name: usize, mut files: Files) -> io::Result<()> {
        files[name] = None;
        self.book.record(files, || fs::remove_file(self.path(name)).and_then(|()| self.sync_name(name)))
    }

    /// Mostly within a directory, which is all that a directory's holder does for others.
    fn rename(&mut self, from: usize, mut files: Files) -> io::Result<()> {
        let span = if self.draw(8) == 0 { NAMES } else { NAMES / 2 };
        let to = from ^ (1 + self.draw(span - 1));
        files[to] = files[from].take();
        self.book
            .record(files, || fs::rename(self.path(from), self.path(to)).and_then(|()| self.sync_name(to)))
    }

    /// Reads a file of another worker, living or dead, which takes its lock away from that node.
    fn peek(&mut self) -> io::Result<()> {
        let Some(library) = self.library.clone().filter(|_| self.draw(3) == 0) else { return Ok(()) };
        let books = library.lock().unwrap();
        // The newest are the likeliest, being the likeliest to be at work.
        let span = 1 + self.draw(books.len());
        let book = books[books.len() - 1 - self.draw(span)].clone();
        drop(books);
        let name = self.draw(NAMES);
        book.peek(&self.root.path(""), name)
    }

    fn path(&self, name: usize) -> PathBuf {
        self.root.path(self.book.path(name))
    }

    fn sync_name(&self, name: usize) -> io::Result<()> {
        File::open(self.path(name).parent().unwrap())?.sync_all()
    }
}

/// Closes `file` and reports the error, which dropping it would not.
#[allow(unsafe_code, reason = "no safe wrapper reports it")]
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor was owned by `file`, which is consumed.
    Ok(unsafe { rustix::io::try_close(file.into_raw_fd()) }?)
}

/// Writes a whole file and confirms it.
pub fn put(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    close(file)
}
