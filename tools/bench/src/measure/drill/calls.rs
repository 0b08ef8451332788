//! Timed calls into mounts, each on a thread of its own, since a mount may hang.

use std::path::Path;
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result};

const HUNG: Duration = Duration::from_secs(120);

/// One that has been started.
pub struct Call(mpsc::Receiver<io::Result<Duration>>);

impl Call {
    pub fn start(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> Self {
        Self::after(Arc::new(Barrier::new(1)), work)
    }

    /// Begins the `work` when the `gate` opens.
    pub fn after(gate: Arc<Barrier>, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> Self {
        let (sender, outcome) = mpsc::channel();
        thread::spawn(move || {
            gate.wait();
            let began = Instant::now();
            sender.send(work().map(|()| began.elapsed())).ok();
        });
        Self(outcome)
    }
}

/// Waits for all the `calls`, and gives their times, the shortest first.
pub fn times(calls: impl IntoIterator<Item = Call>) -> Result<Vec<Duration>> {
    let (calls, deadline) = (Vec::from_iter(calls), Instant::now() + HUNG);
    let time = |Call(outcome)| {
        let outcome = outcome.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        outcome.context("a call hangs")?.context("a call failed")
    };
    let mut times = calls.into_iter().map(time).collect::<Result<Vec<_>>>()?;
    times.sort_unstable();
    Ok(times)
}

pub fn longest(calls: impl IntoIterator<Item = Call>) -> Result<Duration> {
    Ok(times(calls)?.pop().unwrap_or_default())
}

/// Writes a file that [`expect`] knows from any other.
pub fn put(path: &Path) -> io::Result<()> {
    let file = fs::File::create(path)?;
    io::Write::write_all(&mut &file, contents(path).as_bytes())?;
    file.sync_all()
}

pub fn expect(path: &Path) -> io::Result<()> {
    match fs::read_to_string(path)? {
        found if found == contents(path) => Ok(()),
        found => Err(io::Error::other(format!("WRONG ANSWER: {} holds {found:?}", path.display()))),
    }
}

/// The last two names of the path, which are the same on every mount.
fn contents(path: &Path) -> String {
    format!("{:?}", Vec::from_iter(path.iter().rev().take(2)))
}
