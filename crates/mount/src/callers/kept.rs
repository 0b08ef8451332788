//! The files of `/proc` that ordinary calls have the node read: a thread's name, and its system call.
//!
//! Each is read anew every time, but through a descriptor that is kept, since to open it costs more than to read it.
//! Such a descriptor stands for the thread and not for its number, so a read fails once the thread has ended.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use crate::looks::{self, Look};

/// How many descriptors of each kind are kept.
const PLACES: usize = 61;

/// A thread, and its file.
type Place = Option<(u32, Arc<File>)>;

/// One file of each of the threads that were looked at last. No thread with a table of descriptors of its own may use it.
pub struct Kept {
    name: &'static str,
    places: [Mutex<Place>; PLACES],
}

impl Kept {
    pub const fn new(name: &'static str) -> Self {
        Self { name, places: [const { Mutex::new(None) }; PLACES] }
    }

    /// Fills `buffer` from the start of that file of `thread`, and returns as much as there was.
    pub fn read<'a>(&self, thread: u32, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let place = || self.places[thread as usize % PLACES].lock().expect("nothing panics with it");
        let kept = place().clone().filter(|(known, _)| *known == thread);
        let length = kept.and_then(|(_, file)| file.read_at(buffer, 0).ok()).or_else(|| {
            let file = File::open(format!("/proc/{thread}/{}", self.name)).map(Arc::new);
            file.iter().for_each(|file| *place() = Some((thread, file.clone())));
            Look::of(file.and_then(|file| file.read_at(buffer, 0)))
                .answer()
                .unwrap_or_else(|_| looks::read(thread, self.name)?.as_slice().read(buffer).ok())
        })?;
        Some(&buffer[..length])
    }
}

#[cfg(test)]
mod tests {
    use rustix::thread::{gettid, set_name};

    use super::*;

    #[test]
    fn a_kept_descriptor_shows_the_present_name_and_never_that_of_an_ended_thread() {
        let number = || gettid().as_raw_pid() as u32;
        let open = move || File::open(format!("/proc/{}/comm", number())).unwrap();
        let ended = std::thread::spawn(open).join().unwrap();
        while ended.read_at(&mut [0], 0).is_ok() {
            std::thread::yield_now();
        }
        let (names, me) = (Kept::new("comm"), number());
        // As if this thread had been given the other's number.
        *names.places[me as usize % PLACES].lock().unwrap() = Some((me, Arc::new(ended)));
        for name in [c"first", c"other"] {
            set_name(name).unwrap();
            assert_eq!(names.read(me, &mut [0; 5]), Some(name.to_bytes()));
        }
    }
}
