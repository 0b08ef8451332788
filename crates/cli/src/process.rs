//! What several commands need of their process: its signals, its limits and its output.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use allmend_mount::Link;
use anyhow::Result;
use rustix::process::{Resource, Rlimit, getpriority_process, getrlimit, setpriority_process, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// The variable that holds the log's filter.
pub const LOG_FILTER: &str = "ALLMEND_LOG";

/// A large cluster takes more sockets than the usual 1,024 files.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Makes room for the descriptors of a large cluster. It must come before the second thread: from then on the kernel waits for
/// a grace period of RCU each time that it doubles the table (`expand_fdtable`), which stops the caller for tens of milliseconds.
pub fn reserve_descriptors(count: u64) {
    let room = getrlimit(Resource::Nofile).current.map_or(count, |limit| limit.min(count));
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), room as i32 - 1);
}

/// Puts this thread, and those that it will start, ahead of ordinary programs, unless a priority has been chosen for it.
///
/// It works for all of them at once. With only the share of one, it falls behind as soon as they fill the processors.
pub fn raise_priority() {
    if getpriority_process(None) == Ok(0) {
        // Only root may.
        let _ = setpriority_process(None, -10);
    }
}

/// Ready at the first SIGTERM or SIGINT from now on.
pub fn quit_signal() -> Result<impl Future<Output = ()>> {
    let mut signals = QuitSignals::new()?;
    Ok(async move { signals.next().await })
}

/// Every SIGTERM and SIGINT from now on.
pub struct QuitSignals {
    terminate: Signal,
    interrupt: Signal,
    /// A supervisor passes its own on as SIGUSR2.
    passed_on: Option<Signal>,
    /// How many have come each way. A signal for the whole process group comes both ways, and counts once.
    counts: [u32; 2],
}

impl QuitSignals {
    pub fn new() -> Result<Self> {
        let (terminate, interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let passed_on = Link::is_expected().then(|| signal(SignalKind::user_defined2())).transpose()?;
        Ok(Self { terminate, interrupt, passed_on, counts: [0; 2] })
    }

    pub async fn next(&mut self) {
        loop {
            let way = tokio::select! {
                _ = self.terminate.recv() => 0,
                _ = self.interrupt.recv() => 0,
                Some(()) = async { self.passed_on.as_mut()?.recv().await } => 1,
            };
            self.counts[way] += 1;
            if self.counts[way] > self.counts[1 - way] {
                return;
            }
        }
    }
}

/// Like `println!`, but a reader that has seen enough, such as `head`, changes no exit code.
pub fn print(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

/// [`print()`], for a command whose work must not be cut short by its output.
macro_rules! say {
    ($($text:tt)*) => {
        if let Err(error) = $crate::process::print(format_args!($($text)*)) {
            $crate::process::complain(format_args!("allmend: cannot write the output: {error}"));
        }
    };
}
pub(crate) use say;

/// Like `eprintln!`, but a full log or a lost terminal does not abort the process.
pub fn complain(text: impl Display) {
    let _ = crate::log::Log.write_all(format!("{text}\n").as_bytes());
}
