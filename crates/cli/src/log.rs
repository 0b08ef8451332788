//! Standard error, for a process that must never wait for it: a node or its supervisor.
//!
//! A line is written at once while the log takes it. What a full pipe, a socket or a terminal does not take waits in a
//! bounded queue, which a thread works off. What finds that full is dropped, and counted.

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};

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
            backlog.write_what_fits(io::stderr().as_fd());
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
    fn write_what_fits(&mut self, log: BorrowedFd<'_>) {
        if !log.is_terminal() {
            while has_room(log) && self.next_piece().map(|piece| write_piece(&piece)).is_some() {}
            return;
        }
        // A terminal has room if one byte fits. Its flags are shared with the shell, so it is opened anew.
        let how = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let written = rustix::fs::open(format!("/proc/self/fd/{}", log.as_raw_fd()), how, Mode::empty())
            .and_then(|terminal| rustix::io::write(terminal, self.bytes.make_contiguous()));
        self.bytes.drain(..written.unwrap_or(0));
    }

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
fn has_room(log: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(&log, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1)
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

#[cfg(test)]
#[allow(unsafe_code)]
mod tests {
    use std::os::fd::{FromRawFd, OwnedFd};
    use std::ptr::{null, null_mut};

    use super::*;

    #[test]
    fn a_terminal_that_nobody_reads_takes_what_fits_and_later_the_rest() {
        let (mut screen, mut terminal) = (0, 0);
        // SAFETY: a plain call on memory of this frame, whose descriptors are new.
        let [screen, terminal] = unsafe {
            assert_eq!(libc::openpty(&mut screen, &mut terminal, null_mut(), null(), null()), 0);
            [screen, terminal].map(|it| OwnedFd::from_raw_fd(it))
        };
        let text = Vec::from_iter((0..99_999).flat_map(|number| format!("{number} ").into_bytes()));
        let mut backlog =
            Backlog { is_wanted: true, bytes: text.clone().into(), dropped_lines: 0, has_writer: false };
        let (mut shown, mut buffer) = (Vec::<u8>::new(), [0; 4096]);
        while shown.len() < text.len() {
            (0..9).for_each(|_| backlog.write_what_fits(terminal.as_fd()));
            assert!(!shown.is_empty() || (1..text.len()).contains(&backlog.bytes.len()));
            let length = rustix::io::read(&screen, &mut buffer).unwrap();
            shown.extend(&buffer[..length]);
        }
        assert!(shown == text);
    }
}
