//! What a check has to say, to people and to scripts.

use std::fmt;

use allmend_format::NodeId;
use serde::Serialize;

use crate::Findings;
use crate::Problem;

/// The outcome of a check.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The dead nodes whose journals had to be replayed first. That is recovery, not damage.
    pub replayed: Vec<NodeId>,
    /// Whether the disk's reservation had to be taken again, without which no node mounts. That is no damage either.
    pub reserved_again: bool,
    /// How many sectors the disk would not write, and spares have replaced. Nor is that damage.
    pub remapped_sectors: u64,
    /// The damage that the volume had.
    pub found: Findings,
    /// The damage that it has now, if a repair was tried.
    pub remaining: Option<Findings>,
    /// False if the damage is such that no file can be looked at before a repair.
    pub walked: bool,
    /// What the volume holds now.
    pub usage: Usage,
}

/// What a volume holds. The root directory is counted nowhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// Inodes of all kinds, orphans among them.
    pub files: u64,
    /// How many of them are directories.
    pub directories: u64,
    /// How many of them wait to be deleted or trimmed, which the next mount will do.
    pub orphans: u64,
    /// How many of them only the trash keeps, its own files included.
    pub in_trash: u64,
    /// The blocks that files have, their inodes among them, and the retired ones.
    pub used_blocks: u64,
    /// Blocks that are kept out of use because the disk would not write them.
    pub retired_blocks: u64,
    /// Those of the used blocks that only snapshots have.
    pub snapshot_blocks: u64,
    /// Those of the files that are the records of snapshots.
    pub snapshot_files: u64,
    /// Free blocks that slots keep at hand.
    pub pooled_blocks: u64,
    /// The blocks that files could have in all.
    pub space_blocks: u64,
}

impl Report {
    /// Whether the volume had no damage.
    pub fn is_clean(&self) -> bool {
        self.found.is_empty()
    }

    /// Whether the volume has no damage now.
    pub fn is_sound(&self) -> bool {
        self.remaining.as_ref().unwrap_or(&self.found).is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.reserved_again {
            writeln!(f, "the disk had lost its reservation: took it again")?;
        }
        if self.remapped_sectors > 0 {
            writeln!(
                f,
                "spares have replaced {} sectors that the disk would not write",
                self.remapped_sectors
            )?;
        }
        for node in &self.replayed {
            writeln!(f, "node {node} had died: fenced it and replayed its journal")?;
        }
        write!(f, "{}", self.found)?;
        let Usage {
            files,
            directories,
            orphans,
            in_trash,
            used_blocks,
            retired_blocks,
            snapshot_blocks,
            snapshot_files: _,
            pooled_blocks,
            space_blocks,
        } = self.usage;
        if self.walked {
            writeln!(f, "{files} files ({directories} directories, {orphans} orphans)")?;
            writeln!(f, "{used_blocks} of {space_blocks} blocks used, {pooled_blocks} free ones in pools")?;
            if in_trash > 0 {
                writeln!(f, "{in_trash} of the files belong to the trash")?;
            }
            if snapshot_blocks > 0 {
                writeln!(f, "{snapshot_blocks} of the blocks are kept for snapshots")?;
            }
            if retired_blocks > 0 {
                writeln!(f, "{retired_blocks} blocks that the disk would not write are retired")?;
            }
        } else {
            writeln!(f, "the files cannot be checked before that is mended")?;
        }
        match (self.found.total(), &self.remaining) {
            (0, _) => write!(f, "the volume is clean"),
            (found, left) if left.as_ref().unwrap_or(&self.found).counts.keys().eq([&Problem::BadData]) => {
                write!(
                    f,
                    "problems found: {found}; no repair can mend data, so restore or delete the files that it is in"
                )
            }
            (found, None) => write!(f, "problems found: {found}; run again with --repair to mend them"),
            (found, Some(left)) if left.is_empty() => write!(f, "problems found: {found}; all are mended"),
            (found, Some(left)) => write!(
                f,
                "problems found: {found}; these remain:\n{left}\
                 a repair needs some free space and a disk that keeps what is written; see to those and repeat it"
            ),
        }
    }
}
