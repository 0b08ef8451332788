//! The sectors that say whose a LUN is, and how new.

use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, InSector, Sector, VolumeId, superblock};

/// What a LUN has in the place of a superblock. It is dressed as one, so that earlier releases leave the LUN alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The volume.
    pub volume: VolumeId,
    /// Which of its LUNs this is, counted from 0.
    pub index: u16,
    /// Whether it is that now.
    pub role: Role,
}

/// What a LUN is to its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It holds its share, or is ready to be added.
    Member,
    /// Another LUN is being moved here.
    Incoming {
        /// The number of the view while the mover had the volume to itself.
        view: u64,
        /// All addresses before this have been copied.
        copied: u64,
    },
    /// It has been moved to another.
    Retired {
        /// The same number, as the label of that other had it.
        view: u64,
    },
}

impl Label {
    /// Where the label is, and its copy.
    pub const OFFSETS: [u64; 2] = [0, 3 * BLOCK_BYTES as u64];

    /// The label as a sector.
    pub fn encode(&self) -> Sector {
        superblock::dress(
            self.volume,
            &postcard::to_stdvec(&(self.index, self.role)).expect("it is plain data"),
        )
    }

    /// The label at the start of `bytes`, if there is one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (volume, body) = superblock::undress(bytes)?;
        postcard::from_bytes(body).ok().map(|(index, role)| Self { volume, index, role })
    }
}

/// A count that all LUNs of a volume keep in step, so that one which is put back to an old copy shows.
///
/// It is raised on the first LUN, then on the others, and then *settled* on the first. So whatever crashes, no LUN's count is
/// below one that has been settled, or above the first's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    /// This LUN's count.
    pub count: u64,
    /// One that is known to be durable on each of the first so many `luns`.
    pub settled: u64,
    /// How many there were.
    pub luns: u16,
}

impl Tick {
    /// Where it is on every LUN but the first. That is among the sectors which `mkfs` watches for signs of life.
    pub const OFFSET: u64 = 2 * BLOCK_BYTES as u64;
}

impl InSector for Tick {
    const MAGIC: [u8; 4] = *b"AmTk";

    fn is_sound(&self) -> bool {
        self.settled <= self.count && self.count < 1 << 63
    }
}

/// It can follow "the disk is".
impl std::fmt::Display for Label {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { volume, index, role } = self;
        match role {
            Role::Member => write!(f, "LUN {index} of volume {volume}"),
            Role::Incoming { .. } => {
                write!(f, "the unfinished target of a move of LUN {index} of volume {volume}")
            }
            Role::Retired { .. } => {
                write!(f, "the former LUN {index} of volume {volume}, which has been moved")
            }
        }
    }
}

impl Label {
    /// What to tell somebody who has taken the LUN for a volume's first.
    pub fn advice(&self) -> &'static str {
        match (self.role, self.index) {
            (Role::Incoming { .. }, _) => "run `allmend lun move` again to finish it",
            (Role::Retired { .. }, 0) => "name the LUN that it was moved to",
            _ => "name the volume's first LUN",
        }
    }
}
