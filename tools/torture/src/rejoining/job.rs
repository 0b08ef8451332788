//! One job, in a process of its own. It ends at its first error, as a renderer does, and so its exit code says whether it
//! believes that all went well.
//!
//! Node 0 keeps raising a counter on the volume, in place, and then in a local file. So a job knows how new that must be.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::sys::{Mapped, close};

const FRAMES: u64 = 4;

/// A job waits up to this long, twice over, before each frame.
const RENDER_MS: u64 = 1000;

/// The exit code of a job that has been given a wrong answer, and has not been failed.
pub const MISLED: u8 = 3;

/// What a job does besides rendering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Render,
    /// It draws a ticket from a file under `flock` for each frame, and prints it.
    Locker,
    /// A locker that also appends to a log which jobs on all nodes share, and follows that.
    Logger,
    /// It keeps its progress in a shared mapping.
    Mapper,
}

/// What one process is to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub(super) name: String,
    pub(super) kind: Kind,
    /// The volume's root, on its node.
    pub(super) root: PathBuf,
    /// The local copy of the counter.
    pub(super) clock: PathBuf,
    /// The number of its shared log.
    pub(super) log: usize,
}

pub fn number_in(file: &File) -> io::Result<u64> {
    let mut bytes = [0; 8];
    file.read_exact_at(&mut bytes, 0).map(|()| u64::from_le_bytes(bytes))
}

pub fn put(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes).and_then(|()| close(file))
}

impl Job {
    /// Does it.
    pub fn run(&self) -> ExitCode {
        match self.render() {
            Ok(None) => ExitCode::SUCCESS,
            Ok(Some(wrong)) => {
                println!("{wrong}");
                ExitCode::from(MISLED)
            }
            Err(error) => {
                println!("{error}");
                ExitCode::FAILURE
            }
        }
    }

    /// The first wrong answer, if there was one.
    fn render(&self) -> io::Result<Option<String>> {
        let (own, local, mut wrong) = (self.root.join(&self.name), File::open(&self.clock)?, None);
        fs::create_dir(&own)?;
        let mut log = File::options().create(true).append(true).open(own.join("log"))?;
        let (asset, clock) = (File::open(self.root.join("asset"))?, File::open(self.root.join("clock"))?);
        let (version, pages) = (number_in(&asset)?, Mapped::to_read(&clock, 8)?);
        let progress = (self.kind == Kind::Mapper).then(|| map_new(&own.join("progress"))).transpose()?;
        let mut shared =
            (self.kind == Kind::Logger).then(|| SharedLog::open(&self.shared_log(&self.root))).transpose()?;
        for frame in 0..FRAMES {
            for _ in 0..rand::rng().random_range(0..2 * RENDER_MS / 50) {
                sleep(Duration::from_millis(50));
                let (due, mut loaded) = (number_in(&local)?, [0; 8]);
                pages.load(&mut loaded);
                if let Some(shared) = &mut shared {
                    wrong = wrong.or(shared.add_line(&self.name)?);
                }
                let by_name = number_in(&File::open(self.root.join("asset"))?)?;
                let seen = [u64::from_le_bytes(loaded), number_in(&clock)?, by_name];
                if seen.iter().any(|seen| *seen < due) || number_in(&asset)? != version {
                    wrong
                        .get_or_insert(format!("saw {seen:?} when {due} was due, or its open asset changed"));
                }
            }
            let (part, path) =
                (self.frame(&self.root, frame).with_extension("part"), self.frame(&self.root, frame));
            put(&part, &self.pixels(frame))?;
            fs::rename(part, path)?;
            write!(log, "{frame}")?;
            progress.iter().for_each(|pages| pages.store(frame as usize, &[1]));
            if matches!(self.kind, Kind::Locker | Kind::Logger) {
                println!("ticket {}", self.draw_ticket()?);
            }
        }
        progress.iter().try_for_each(Mapped::sync)?;
        if let Some(shared) = &shared {
            put(&own.join("lines"), &shared.lines.to_le_bytes())?;
        }
        // A wrong answer counts only if this succeeds.
        close(log).map(|()| wrong)
    }

    fn draw_ticket(&self) -> io::Result<u64> {
        let lock = File::open(self.root.join("lock"))?;
        lock.lock()?;
        let tickets = File::options().read(true).write(true).open(self.root.join("tickets"))?;
        let ticket = number_in(&tickets)? + 1;
        sleep(Duration::from_millis(20));
        tickets.write_all_at(&ticket.to_le_bytes(), 0)?;
        close(tickets).map(|()| ticket)
    }

    fn shared_log(&self, root: &Path) -> PathBuf {
        root.join(format!("logs/{}", self.log))
    }

    /// Whether that has each of its lines once, and in order.
    fn has_logged_all(&self, root: &Path) -> io::Result<bool> {
        let lines = number_in(&File::open(root.join(&self.name).join("lines"))?)?;
        let log = fs::read_to_string(self.shared_log(root))?;
        let own = log.lines().filter_map(|line| line.strip_prefix(&self.name)?.strip_prefix(' '));
        Ok(own.map(str::parse::<u64>).eq((0..lines).map(Ok)))
    }

    /// Every other frame goes to a directory that all jobs share.
    fn frame(&self, root: &Path, frame: u64) -> PathBuf {
        root.join(if frame.is_multiple_of(2) { "hot" } else { &self.name })
            .join(format!("{}-{frame}", self.name))
    }

    fn pixels(&self, frame: u64) -> Vec<u8> {
        format!("{} {frame};", self.name).repeat(3000).into()
    }

    /// What is missing of its work, as the node at `root` sees it.
    pub(super) fn loss(&self, root: &Path) -> Option<PathBuf> {
        if self.kind == Kind::Logger && !self.has_logged_all(root).unwrap_or(false) {
            return Some(self.shared_log(root));
        }
        let frames = (0..FRAMES).map(|frame| (self.frame(root, frame), self.pixels(frame)));
        let log = (root.join(&self.name).join("log"), Vec::from_iter((0..FRAMES).map(|it| b'0' + it as u8)));
        let progress = (root.join(&self.name).join("progress"), vec![1; FRAMES as usize]);
        let mut files = frames.chain([log]).chain(Some(progress).filter(|_| self.kind == Kind::Mapper));
        files.find(|(path, bytes)| fs::read(path).ok().as_ref() != Some(bytes)).map(|(path, _)| path)
    }

    /// Its own directory, and its frames outside that.
    pub(super) fn work(&self, root: &Path) -> impl Iterator<Item = PathBuf> {
        let frames = (0..FRAMES).map(|frame| self.frame(root, frame));
        frames.filter(|path| !path.starts_with(root.join(&self.name))).chain([root.join(&self.name)])
    }

    pub(super) fn clear_away(&self, root: &Path) {
        for path in (0..FRAMES).map(|frame| self.frame(root, frame)) {
            _ = fs::remove_file(path.with_extension("part"));
            _ = fs::remove_file(path);
        }
        _ = fs::remove_dir_all(root.join(&self.name));
    }
}

struct SharedLog {
    writer: File,
    follower: File,
    lines: u64,
}

impl SharedLog {
    fn open(path: &Path) -> io::Result<Self> {
        let writer = File::options().create(true).append(true).open(path)?;
        Ok(Self { writer, follower: File::open(path)?, lines: 0 })
    }

    /// Appends the next line of `job`, and reads what is new. It says what is wrong with that, if anything.
    fn add_line(&mut self, job: &str) -> io::Result<Option<String>> {
        let (line, mut news) = (format!("{job} {}\n", self.lines), String::new());
        self.writer.write_all(line.as_bytes())?;
        self.lines += 1;
        self.follower.read_to_string(&mut news)?;
        let count = news.matches(&line).count();
        Ok((count != 1).then(|| format!("found {line:?} {count} times in its log")))
    }
}

fn map_new(path: &Path) -> io::Result<Mapped> {
    put(path, &[0; FRAMES as usize])?;
    Mapped::new(&File::options().read(true).write(true).open(path)?, FRAMES as usize)
}
