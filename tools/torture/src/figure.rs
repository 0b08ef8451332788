//! The promises that are times and rates. A starved machine can miss them, so the report tells them from the others.

use serde::Serialize;

use crate::timeline::{Micros, SECOND};

/// How long a change may stay uncommitted.
pub const COMMIT_TIME: Micros = SECOND;
/// How long a call on files that the dead never touched may take: "some tens of milliseconds".
pub const BYSTANDER_TIME: Micros = SECOND / 10;

/// A figure that `tests/promises/list.md` gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Figure {
    /// D6.
    CommitTime,
    /// F19.
    BystanderTime,
    /// B14.
    Rate,
}

impl Figure {
    pub fn text(self) -> &'static str {
        match self {
            Self::CommitTime => "a crash takes back no change that is a second old",
            Self::BystanderTime => "a call on files that the dead never touched takes under 0.1 s",
            Self::Rate => "as many calls a second are answered as were asked for",
        }
    }
}
