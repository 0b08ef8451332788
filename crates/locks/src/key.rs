//! What is locked, and how strongly.

use std::fmt;

use allmend_format::NodeId;
use serde::{Deserialize, Serialize};

/// The name of a lock. The derived order is the lock order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// What kind of thing is locked.
    pub space: u8,
    /// Which one.
    pub id: u64,
    /// Tells apart the things that have had the same `id`.
    pub serial: u32,
    /// The node that [created](crate::Locks::create) the key, and held it from the start without
    /// telling anyone. Such a key is created once. Other nodes must learn of it under a lock or from a
    /// message, so that they cannot ask before it exists, or in a view that lacks its creator.
    pub born: Option<NodeId>,
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.space, self.id)?;
        self.born.map_or(Ok(()), |born| write!(f, "({born}#{})", self.serial))
    }
}

/// How a lock is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    /// Together with other readers.
    Shared,
    /// Alone.
    Exclusive,
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Shared => "shared",
            Self::Exclusive => "exclusive",
        })
    }
}

impl Mode {
    /// The most that another node can keep while one holds this mode.
    pub(crate) fn tolerates(self) -> Level {
        match self {
            Self::Shared => Level::Shared,
            Self::Exclusive => Level::Pinned,
        }
    }
}

/// How much of a lock a node has. Each level includes those below, so a holder may pin its lock without
/// telling anyone. Only a grant raises a node's level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Level {
    #[default]
    Nothing,
    Pinned,
    Shared,
    Exclusive,
}

impl Level {
    pub(crate) fn mode(self) -> Option<Mode> {
        match self {
            Self::Nothing | Self::Pinned => None,
            Self::Shared => Some(Mode::Shared),
            Self::Exclusive => Some(Mode::Exclusive),
        }
    }

    pub(crate) fn covers(self, mode: Mode) -> bool {
        self >= mode.into()
    }
}

impl From<Mode> for Level {
    fn from(mode: Mode) -> Self {
        match mode {
            Mode::Shared => Self::Shared,
            Mode::Exclusive => Self::Exclusive,
        }
    }
}
