//! Reads that damage has cut short.
//!
//! The kernel returns what a read has copied, and drops the error of the request that came next (`filemap_read`, `fuse_direct_io`).
//! A program that reads on gets that error. One that takes the count for the file's end, as `tar` does, **gets it from `close`.**

use std::cell::Cell;

use rustix::io::Errno;

/// What one descriptor's last read may have hidden.
#[derive(Default)]
pub struct ShortRead(Cell<State>);

#[derive(Clone, Copy, Default)]
enum State {
    /// Its fills are a mapping's, or those of `splice`.
    #[default]
    NeverRead,
    /// With the offset of any damage that its program has read on from.
    Reading(Option<u64>),
    CutAt(u64),
}

impl ShortRead {
    /// A call begins.
    pub fn begin(&self) {
        self.0.update(|state| match state {
            State::NeverRead => State::Reading(None),
            State::CutAt(offset) => State::Reading(Some(offset)),
            reading => reading,
        });
    }

    /// The call has met damage at `offset`, perhaps after other bytes.
    pub fn cut_at(&self, offset: u64) {
        if matches!(self.0.get(), State::Reading(known) if known != Some(offset)) {
            self.0.set(State::CutAt(offset));
        }
    }

    /// For a close. That may be a copy's which a child drops at `exec`, so a failure stays to be reported again.
    pub fn expect_none(&self) -> Result<(), Errno> {
        if matches!(self.0.get(), State::CutAt(_)) { Err(Errno::IO) } else { Ok(()) }
    }
}
