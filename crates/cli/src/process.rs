//! What several commands need of their process: its signals, its limits and its output.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// The variable that holds the log's filter.
pub const LOG_FILTER: &str = "ALLMEND_LOG";

/// A large cluster takes more sockets than the usual 1,024 files.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Ready at the first SIGTERM or SIGINT from now on.
pub fn quit_signal() -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Like `println!`, but a reader that has seen enough, such as `head`, changes no exit code.
pub fn print(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}
