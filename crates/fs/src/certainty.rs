//! How far a figure or a finding can be trusted. **Only what is exact and whole is a reason to destroy, overwrite or refuse.**
//!
//! A block that gives nothing is in one of three states, which must not be taken for each other:
//!
//! | State | Shows as | What follows |
//! |---|---|---|
//! | absent | `NotFound`, `Stale` | There is nothing. |
//! | corrupt | [`Error::is_corrupt`] | It has read wrong twice in the same way. What it held is lost, and a repair clears up. |
//! | unreadable | [`Error::is_unreadable`] | Nothing. It may be back at any moment, with all that it held. |

use crate::{Error, Result};

impl Error {
    /// Whether a block was read, and is not what it should be.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    /// Whether the disk has failed a block, which says nothing of what that holds.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, Self::Disk(allmend_device::Error::Medium(_)))
    }

    /// Either of the two. That is a reason to report the block, or to leave it for later, and for nothing else.
    pub fn is_damage(&self) -> bool {
        self.is_corrupt() || self.is_unreadable()
    }
}

/// A sum over all slots.
#[derive(Clone, Copy)]
pub(crate) enum Figure<T> {
    /// Every slot's part was learned after the question was put.
    Exact(T),
    /// Some part is old or missing. Parts have signs, so the sum can be off by any amount.
    Estimate(T),
}

impl<T> Figure<T> {
    /// For a decision.
    pub fn exact(self) -> Option<T> {
        if let Self::Exact(value) = self { Some(value) } else { None }
    }

    /// For a report.
    pub fn roughly(self) -> T {
        let (Self::Exact(value) | Self::Estimate(value)) = self;
        value
    }
}

/// What was found by reading many blocks, of which some may have failed.
#[derive(Clone, Default)]
pub struct Partial<T> {
    /// All that the other blocks hold.
    pub found: T,
    /// Why there may be more.
    pub gap: Option<Error>,
}

impl<T> Partial<T> {
    /// For a caller that concludes anything from what is not there.
    pub fn whole(self) -> Result<T> {
        self.gap.map_or(Ok(self.found), Err)
    }

    /// Passes over the damage in an `outcome`. What is corrupt is lost, and so leaves no gap.
    pub(crate) fn unless_damaged<Part: Default>(&mut self, outcome: Result<Part>) -> Result<Part> {
        match outcome {
            Err(error) if error.is_unreadable() => self.gap = Some(error),
            Err(error) if error.is_corrupt() => {}
            outcome => return outcome,
        }
        Ok(Part::default())
    }
}
