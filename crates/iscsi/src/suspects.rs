//! Telling whether another node's plain key may be one that the array has given back.
//!
//! A fencer trusts its preemption of the plain key, since a victim that waits for a write on a path without a
//! registration has none (see `registrar`). But a controller that restarts from an older copy of its registrations can
//! put that key in place of a draining one. The victim then looks just like one whose drain has ended.
//!
//! A key that is on every path hides no write. Nor does one that has come to lack a path while this session was logged
//! in at a controller that holds it, for a restart would have ended that login. Any other is *suspect*.

use crate::path::Path;
use crate::session::Session;
use crate::{keys, reinstate};

impl Session {
    /// Rises at each login of any path.
    pub fn logins(&self) -> u64 {
        self.all_paths().iter().map(|path| path.logins.get()).sum()
    }

    /// Learns from a list of the keys that was asked for after this many `logins`.
    pub fn note_keys(&self, logins: u64, listed: &[u64]) {
        if logins != self.logins() || !self.has_several_paths() {
            return;
        }
        let lacks_a_path = |key: &u64| listed.contains(key) && !self.is_on_every_path(listed, *key);
        let all = || listed.iter().copied().map(keys::family).collect();
        for path in self.paths.borrow().iter() {
            path.suspects.borrow_mut().get_or_insert_with(all).retain(lacks_a_path);
        }
    }

    /// Another node may use any of the target ports, so the spares count too.
    pub fn is_on_every_path(&self, listed: &[u64], key: u64) -> bool {
        listed.iter().filter(|listed| **listed == key).count() >= self.all_paths().len()
    }

    /// Whether some controller that holds `key` cannot have given it back. `status` answers READ FULL STATUS.
    pub fn has_watched(&self, key: u64, status: &[u8]) -> bool {
        let clears = |path: &Path| path.suspects.borrow().as_ref().is_some_and(|keys| !keys.contains(&key));
        let paths = self.paths.borrow();
        paths
            .iter()
            .any(|path| path.is_up() && clears(path) && reinstate::is_listed_beside(path, status, key))
    }
}
