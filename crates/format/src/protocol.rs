//! The versions of the protocol between nodes that a release speaks.
//!
//! Two nodes use the newest version that both know, so a cluster can be upgraded one node at a time. A
//! node's range is in its control sector, and one that has no version in common with a member does not
//! join. Ranges that meet in pairs all meet in one point, so some version is always known to every member.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A range of protocol versions, with both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocols {
    /// The oldest that is still spoken.
    pub oldest: u16,
    /// The newest.
    pub newest: u16,
}

impl Protocols {
    /// What this release speaks. A release that adds a message raises `newest`, and sends that message only
    /// to peers that have agreed on it. It raises `oldest` no further than the last release's `newest`.
    pub const SPOKEN: Self = Self { oldest: 11, newest: 13 };

    /// Whether a node that speaks these takes turns at a disk that has them, and needs no mark on its heartbeat there.
    pub fn take_turns(self) -> bool {
        self.newest >= 13
    }

    /// The newest version in both ranges, if there is one.
    pub fn agree(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|version| *version >= self.oldest.max(other.oldest))
    }
}

impl Default for Protocols {
    fn default() -> Self {
        Self::SPOKEN
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.oldest, self.newest)
    }
}

impl FromStr for Protocols {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let ends =
            text.split_once('-').and_then(|(oldest, newest)| oldest.parse().ok().zip(newest.parse().ok()));
        (ends.filter(|(oldest, newest)| oldest <= newest))
            .map(|(oldest, newest)| Self { oldest, newest })
            .ok_or("a range of versions is written as OLDEST-NEWEST")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_ranges_agree_on_the_newest_version_that_both_have() {
        let agree =
            |ours: &str, theirs: &str| ours.parse::<Protocols>().unwrap().agree(theirs.parse().unwrap());
        assert_eq!(
            [agree("4-6", "5-9"), agree("5-9", "4-6"), agree("4-5", "5-5")],
            [Some(6), Some(6), Some(5)]
        );
        assert_eq!([agree("4-4", "5-6"), agree("5-6", "4-4")], [None, None]);
    }
}
