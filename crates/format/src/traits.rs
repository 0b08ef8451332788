//! What a member says of itself in the view: its rack, and whether a successor will follow it.
//!
//! All nodes must choose the same keepers in one view, so what bears on that choice is part of the view. An
//! incarnation's traits never change. Only [`Feature::Racks`](crate::Feature::Racks) allows any.

use serde::{Deserialize, Serialize};

/// How many racks can be told apart. With the flag and an entry's state, the number takes two bytes.
const RACKS: u16 = 1023;

/// The bit above those, which only [`Feature::RetainedLocks`](crate::Feature::RetainedLocks) allows.
const RETAINS: u16 = 1 << 11;

/// The traits of one incarnation. Zero states none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Traits(u16);

/// Stands for a rack's name. Two names may get the same, and then count as one rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rack(u16);

impl Traits {
    /// Those of a node in the `rack` of this name, which `rejoins` after a fence or does not.
    pub fn new(rack: Option<&str>, rejoins: bool) -> Self {
        // Names that differ only in their last one or two digits never get the same number.
        let number = |name: &str| name.bytes().fold(0, |sum, byte| (sum * 10 + u16::from(byte)) % RACKS) + 1;
        Self(rack.map_or(0, number) << 1 | u16::from(rejoins))
    }

    /// Its rack, if it has named one.
    pub fn rack(self) -> Option<Rack> {
        Some(Rack(self.0 >> 1 & RACKS)).filter(|rack| rack.0 != 0)
    }

    /// The same for a node that `retains` or does not.
    pub fn retaining(self, retains: bool) -> Self {
        Self(if retains { self.0 | RETAINS } else { self.0 & !RETAINS })
    }

    /// Whether it is to be [retained](crate::view::Roster::retained) when it dies.
    pub fn retains(self) -> bool {
        self.0 & RETAINS != 0
    }

    /// Whether a successor will take over its mount if it is fenced.
    pub fn rejoins(self) -> bool {
        self.0 & 1 == 1
    }

    pub(crate) fn bits(self) -> u16 {
        self.0
    }
}

impl TryFrom<u16> for Traits {
    type Error = &'static str;

    fn try_from(bits: u16) -> Result<Self, Self::Error> {
        if (bits & !RETAINS) >> 1 <= RACKS { Ok(Self(bits)) } else { Err("no such rack") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn racks_that_are_numbered_in_a_row_are_told_apart() {
        let racks = (0..100).map(|number| Traits::new(Some(&format!("hall-b/rack{number:02}")), false).0);
        assert_eq!(std::collections::BTreeSet::from_iter(racks).len(), 100);
        assert_eq!(Traits::new(None, true).rack(), None);
    }
}
