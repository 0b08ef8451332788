//! Telling the workers of `io_uring` from other threads, which every create and every first write asks.
//!
//! A thread's name is read anew each time, but through a descriptor that is kept: to open it costs five times as much.
//! Such a descriptor stands for the thread and not for its number, so a read fails once the thread has ended.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;

/// How many descriptors are kept.
const PLACES: usize = 61;

const PREFIX: &[u8] = b"iou-wrk-";

/// The names of the threads that were asked about last.
pub struct Workers(RefCell<[Option<(u32, File)>; PLACES]>);

impl Default for Workers {
    fn default() -> Self {
        Self(RefCell::new([const { None }; PLACES]))
    }
}

impl Workers {
    /// See [`Kernel::is_ring_worker`](allmend_fuse::Kernel::is_ring_worker).
    pub fn contains(&self, thread: u32) -> bool {
        let place = &mut self.0.borrow_mut()[thread as usize % PLACES];
        let kept = place.as_ref().filter(|(known, _)| *known == thread);
        kept.and_then(|(_, name)| names_worker(name)).unwrap_or_else(|| {
            *place = open_name(thread).map(|name| (thread, name));
            place.as_ref().and_then(|(_, name)| names_worker(name)) == Some(true)
        })
    }
}

/// The same, with nothing kept.
pub fn is_ring_worker(thread: u32) -> bool {
    open_name(thread).and_then(|name| names_worker(&name)) == Some(true)
}

/// Its name is read, since `stat` can wait for an `execve`.
fn open_name(thread: u32) -> Option<File> {
    File::open(format!("/proc/{thread}/comm")).ok()
}

fn names_worker(name: &File) -> Option<bool> {
    let mut start = [0; PREFIX.len()];
    name.read_at(&mut start, 0).ok().map(|_| start == PREFIX)
}

#[cfg(test)]
mod tests {
    use rustix::thread::{gettid, set_name};

    use super::*;

    #[test]
    fn a_kept_descriptor_shows_the_present_name_and_never_that_of_an_ended_thread() {
        let number = || gettid().as_raw_pid() as u32;
        let ended = std::thread::spawn(move || open_name(number()).unwrap()).join().unwrap();
        while names_worker(&ended).is_some() {
            std::thread::yield_now();
        }
        let (workers, me) = (Workers::default(), number());
        // As if this thread had been given the other's number.
        workers.0.borrow_mut()[me as usize % PLACES] = Some((me, ended));
        set_name(c"iou-wrk-7").unwrap();
        assert!(workers.contains(me));
        set_name(c"render").unwrap();
        assert!(!workers.contains(me));
    }
}
