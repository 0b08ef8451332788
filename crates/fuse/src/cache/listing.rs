//! Decides when the kernel may keep a directory's listing.
//!
//! The kernel itself throws a listing away when the directory's mtime changes, but an mtime can
//! be put back. Every listing starts with an `OPENDIR`, so a recall only has to make a note: the
//! next opener is told to discard the pages, and nobody else may use them until it has.

use std::cell::Cell;

use crate::kernel::abi::opened::{CACHE_DIR, KEEP_CACHE};

#[derive(Default)]
pub struct Listing {
    state: Cell<State>,
    /// Open directories that use the cache.
    users: Cell<u32>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Current,
    Stale,
    /// The only user has been told to discard the pages, and may not have yet.
    Discarding,
}

impl Listing {
    /// The flags for a directory being opened. Its listing is cached only while it is `quiet`.
    pub fn open(&self, quiet: bool) -> u32 {
        let flags = match self.state.get() {
            State::Current if quiet => CACHE_DIR | KEEP_CACHE,
            State::Stale if quiet && self.users.get() == 0 => {
                self.state.set(State::Discarding);
                CACHE_DIR
            }
            _ => return KEEP_CACHE,
        };
        self.users.set(self.users.get() + 1);
        flags
    }

    /// A directory opened with `flags` has sent a request, so the kernel has acted on them.
    pub fn heard_from(&self, flags: u32) {
        if flags & KEEP_CACHE == 0 && self.state.get() == State::Discarding {
            self.state.set(State::Current);
        }
    }

    pub fn close(&self, flags: u32) {
        self.heard_from(flags);
        if flags & CACHE_DIR != 0 {
            self.users.set(self.users.get() - 1);
        }
    }

    /// Returns whether the pages must be dropped now, because an open directory could be rewound.
    pub fn recall(&self) -> bool {
        self.state.set(State::Stale);
        self.users.get() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_recall_nobody_uses_the_old_pages() {
        let listing = Listing::default();
        let early = listing.open(true);
        assert!(listing.recall());
        assert_eq!(listing.open(true) & CACHE_DIR, 0, "the early opener may still be adding to them");
        listing.close(early);

        let discarder = listing.open(true);
        assert_eq!(discarder, CACHE_DIR);
        assert_eq!(listing.open(true) & CACHE_DIR, 0, "they may not be gone yet");
        listing.heard_from(discarder);
        assert_eq!(listing.open(true), CACHE_DIR | KEEP_CACHE);
    }
}
