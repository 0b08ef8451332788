//! A trial: writes each long wait to a file for each process, in the folder that `ALLMEND_TRACE` names.
#![allow(missing_docs)]

use std::cell::Cell;
use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

static FILE: LazyLock<Option<std::fs::File>> = LazyLock::new(|| {
    let path = format!("{}/{}", std::env::var("ALLMEND_TRACE").ok()?, std::process::id());
    std::fs::File::options().append(true).create(true).open(path).ok()
});

thread_local!(static TAG: Cell<u64> = const { Cell::new(0) });

pub fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok()?.parse().ok()
}

pub fn log(took: Duration, tag: u64, text: std::fmt::Arguments) {
    let end = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() * 1e3;
    if let Some(mut file) = FILE.as_ref() {
        _ = file.write_all(format!("{:.1} {end:.1} {tag} {text}\n", end - took.as_secs_f64() * 1e3).as_bytes());
    }
}

pub fn event(text: std::fmt::Arguments) {
    log(Duration::ZERO, 0, text);
}

pub struct Span<F: FnMut() -> String>(Instant, u64, F);

pub fn span<F: FnMut() -> String>(label: F) -> Span<F> {
    Span(Instant::now(), TAG.get(), label)
}

impl<F: FnMut() -> String> Drop for Span<F> {
    fn drop(&mut self) {
        if self.0.elapsed() > Duration::from_millis(20) && FILE.is_some() {
            log(self.0.elapsed(), self.1, format_args!("{}", self.2()));
        }
    }
}

pub fn tag() -> u64 {
    TAG.get()
}

pub fn tagged<F: Future + Unpin>(tag: u64, mut work: F) -> impl Future<Output = F::Output> {
    std::future::poll_fn(move |context| {
        let outer = TAG.replace(tag);
        let poll = std::pin::Pin::new(&mut work).poll(context);
        TAG.set(outer);
        poll
    })
}
