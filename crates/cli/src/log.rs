//! Standard error, for a process that must never wait for it: a node or its supervisor.
//!
//! A line is written at once while the log takes it. What a full pipe, a socket or a stopped terminal does not take waits in a
//! bounded queue, which a thread works off. What finds that full is dropped, and counted.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

const QUEUED_BYTES_MAX: usize = 1 << 20;

static BACKLOG: Mutex<Backlog> =
    Mutex::new(Backlog { is_wanted: false, bytes: VecDeque::new(), dropped_lines: 0, has_writer: false });

struct Backlog {
    is_wanted: bool,
    bytes: VecDeque<u8>,
    dropped_lines: u64,
    has_writer: bool,
}

/// From now on, [`Log`] does not wait.
pub fn never_wait() {
    backlog().is_wanted = true;
}

fn backlog() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Each write must be of whole lines.
pub struct Log;

impl Write for Log {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let mut backlog = backlog();
        if !backlog.is_wanted {
            return io::stderr().write(lines);
        } else if backlog.dropped_lines > 0 || backlog.bytes.len() >= QUEUED_BYTES_MAX {
            backlog.dropped_lines += 1;
        } else {
            backlog.bytes.extend(lines);
        }
        if !backlog.has_writer {
            while has_room() && backlog.next_piece().map(|piece| write_piece(&piece)).is_some() {}
            // If none can be started, the next line tries again.
            backlog.has_writer = !backlog.bytes.is_empty()
                && std::thread::Builder::new().name("log".into()).spawn(work_off).is_ok();
        }
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Backlog {
    /// As much as a log that has room takes without a wait.
    fn next_piece(&mut self) -> Option<Vec<u8>> {
        if self.bytes.is_empty() && self.dropped_lines > 0 {
            let count = std::mem::take(&mut self.dropped_lines);
            self.bytes
                .extend(format!("allmend: {count} lines are missing, since this log was not read\n").bytes());
        }
        let length = self.bytes.len().min(libc::PIPE_BUF);
        // Whole lines if it can be, since other processes write there too.
        let length = self.bytes.range(..length).rposition(|it| *it == b'\n').map_or(length, |last| last + 1);
        (length > 0).then(|| self.bytes.drain(..length).collect())
    }
}

/// It also says so of a log that is broken.
fn has_room() -> bool {
    poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], Some(&Timespec::default())) == Ok(1)
}

fn write_piece(piece: &[u8]) {
    _ = io::stderr().write_all(piece);
}

fn work_off() {
    let next = || {
        let mut backlog = backlog();
        let piece = backlog.next_piece();
        backlog.has_writer = piece.is_some();
        piece
    };
    std::iter::from_fn(next).for_each(|piece| write_piece(&piece));
}
