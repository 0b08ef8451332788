//! Who makes the calls: ordinary users, of whom none owns what it reads.
//!
//! Root passes every permission check without one being made, and an owner passes most, so a driver
//! that is both measures less than a job pays. Linux keeps credentials for each thread. A thread takes
//! on a user's effective ids, which drops its capabilities, and keeps root's saved id to come back by.

use std::cell::Cell;

use rustix::fs::{Gid, Mode, Uid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// The one group of all these users. Neither it nor they need an entry in `/etc`.
pub const GROUP: u32 = 60_000;
const ARTISTS: usize = 50;

/// A user id.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct User(pub u32);

thread_local! {
    /// `None` in a new thread, which has whatever ids its parent had.
    static CURRENT: Cell<Option<User>> = const { Cell::new(None) };
}

impl User {
    pub const ROOT: User = User(0);
    /// Owns the assets, which nobody else may change.
    pub const LIBRARIAN: User = User(60_000);
    /// Makes the directories that jobs work in, and all else that is there when they start.
    pub const COORDINATOR: User = User(60_001);

    /// The artist who runs `job`.
    pub fn of_job(job: usize) -> User {
        User(60_100 + (job % ARTISTS) as u32)
    }

    /// Whether this process can act as others.
    pub fn can_be_chosen() -> bool {
        let attempt = std::thread::spawn(|| User::COORDINATOR.assume());
        attempt.join().is_ok_and(|result| result.is_ok())
    }

    /// `mode`, less what this user's umask takes away.
    pub fn masked(self, mode: u32) -> Mode {
        Mode::from(mode & !if self == User::LIBRARIAN { 0o022 } else { 0o002 })
    }

    /// Makes the calling thread this user's.
    pub fn assume(self) -> rustix::io::Result<()> {
        let before = CURRENT.get();
        if before == Some(self) {
            return Ok(());
        }
        set_thread_res_uid(None, Uid::ROOT, None)?;
        if before.is_none() {
            set_thread_groups(&[])?;
            set_thread_res_gid(None, Gid::from_raw(GROUP), None)?;
        }
        set_thread_res_uid(None, Uid::from_raw(self.0), None)?;
        CURRENT.set(Some(self));
        Ok(())
    }
}
