//! A log that one node keeps open and appends to, while another follows it.
//!
//! The follower must see every append that has returned. Since the log is never closed, a writer
//! that dies may lose its last lines, but none that the follower has seen.

use parking_lot::Mutex;
use rustix::fs::OFlags;

use crate::call::Call;
use crate::client::{Client, Outcome};
use crate::content;
use crate::news::Item;
use crate::node::{DirId, Incarnation};

const LINE_BYTES: usize = 128;
/// How far the appends to another driver's log may have gone.
const FOREIGN: u64 = u64::MAX;
const FOLLOW_BYTES_MAX: u64 = 64 << 10;

/// What is known of the log's length, in bytes.
#[derive(Clone, Copy)]
struct Lengths {
    /// The furthest that any append has begun to write.
    started: u64,
    /// The end of the last append that returned.
    completed: u64,
    /// What another node has seen, and so no crash may take back.
    safe: u64,
    /// What the follower has read.
    followed: u64,
    writer: Incarnation,
    appending: bool,
}

pub struct Log {
    pub directory: DirId,
    pub path: String,
    pub key: u64,
    lengths: Mutex<Lengths>,
}

impl Log {
    /// A `foreign` log is written by another machine's driver, so it may have grown to any length.
    pub fn new(directory: DirId, path: String, key: u64, foreign: bool) -> Log {
        let (writer, started) = (Incarnation::NONE, if foreign { FOREIGN } else { 0 });
        let lengths = Lengths { started, completed: 0, safe: 0, followed: 0, writer, appending: false };
        Log { directory, path, key, lengths: Mutex::new(lengths) }
    }

    pub fn create(&self, client: &mut Client) -> Outcome {
        client.directory = self.directory;
        let file = client.create(&self.path)?;
        client.close(Call::CloseWritten, &self.path, file)
    }

    /// Adds a line, unless the last one is still being written.
    pub fn append(&self, client: &mut Client) -> Outcome {
        if std::mem::replace(&mut self.lengths.lock().appending, true) {
            return Ok(());
        }
        let outcome = self.write_line(client);
        self.lengths.lock().appending = false;
        outcome
    }

    fn write_line(&self, client: &mut Client) -> Outcome {
        // A failed write leaves the file out of the table, so the next one finds the end afresh.
        let held = client.mount.held.lock().remove(&self.key);
        let (file, end) = match held {
            Some(file) => (file, self.lengths.lock().completed),
            None => {
                let end = if self.lengths.lock().started == 0 { 0 } else { self.stat(client)? };
                let file = client.open(&self.path, OFlags::WRONLY | OFlags::APPEND)?;
                (file.ok_or_else(|| client.missing(&self.path))?, end)
            }
        };
        {
            let mut lengths = self.lengths.lock();
            (lengths.completed, lengths.writer) = (end, client.me());
            lengths.started = lengths.started.max(end + LINE_BYTES as u64);
        }
        content::fill(self.key, end, client.buffer(LINE_BYTES));
        client.write(&self.path, &file, LINE_BYTES)?;
        self.lengths.lock().completed = end + LINE_BYTES as u64;
        client.mount.held.lock().insert(self.key, file);
        client.site.announce(Item::Appended {
            log: self.key,
            end: end + LINE_BYTES as u64,
            writer: client.me(),
        });
        Ok(())
    }

    /// Takes note of an append on another machine.
    pub fn hear(&self, end: u64, writer: Incarnation) {
        let mut lengths = self.lengths.lock();
        (lengths.completed, lengths.writer) = (end, writer);
    }

    fn stat(&self, client: &mut Client) -> Outcome<u64> {
        let before = *self.lengths.lock();
        let size = client.stat(&self.path)?.ok_or_else(|| client.missing(&self.path))?;
        let possible = (before.safe..=self.lengths.lock().started).contains(&size);
        let expected = before.completed.max(before.safe);
        let what = format_args!("has {size} bytes after {expected} were written");
        if !possible {
            return Err(client.wrong(&self.path, what));
        } else if size < before.completed {
            client.lacks(before.writer, &self.path, what)?;
        }
        if before.started == FOREIGN && before.completed > 0 {
            client.site.recorder.count(|counts| counts.answers_across_machines += 1);
        }
        let mut lengths = self.lengths.lock();
        if client.me() != lengths.writer {
            lengths.safe = lengths.safe.max(size);
        }
        Ok(size)
    }

    /// Reads what is new since the last time, as `tail -F` does.
    pub fn follow(&self, client: &mut Client) -> Outcome {
        let from = self.lengths.lock().followed;
        let to = self.stat(client)?.clamp(from, from + FOLLOW_BYTES_MAX);
        let file = client.open(&self.path, OFlags::RDONLY)?;
        let file = file.ok_or_else(|| client.missing(&self.path))?;
        if to > from {
            let lines = client.read(&self.path, &file, from, (to - from) as usize)?;
            if lines.len() as u64 != to - from || !content::matches(self.key, from, lines) {
                return Err(
                    client.wrong(&self.path, format_args!("is short or corrupt in bytes {from}..{to}"))
                );
            }
            let mut lengths = self.lengths.lock();
            lengths.followed = lengths.followed.max(to.min(lengths.safe));
        }
        client.close(Call::CloseRead, &self.path, file)
    }

    /// Reads the log again from its start, on another node than the writer's.
    pub fn audit(&self, client: &mut Client) {
        client.directory = self.directory;
        let Lengths { writer, completed, .. } = *self.lengths.lock();
        if !client.site.audits(writer) {
            return;
        }
        self.lengths.lock().followed = 0;
        let _counted = client
            .move_past(writer)
            .and_then(|()| (0..completed.div_ceil(FOLLOW_BYTES_MAX)).try_for_each(|_| self.follow(client)));
    }
}
