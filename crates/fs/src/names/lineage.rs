//! What lies above the two directories of a rename, so that no directory is moved below itself.
//!
//! A directory's parent changes only under that directory's lock. So a move keeps a lock on each one
//! from which it has read a parent, until it has committed. It climbs from both sides and stops where
//! they meet, since what is moved cannot lie above that. Moves in different parts of the tree therefore
//! share nothing, and one between two siblings needs no further lock.

use allmend_env::{Pace, reached};
use allmend_format::{Damage, FileId};
use allmend_locks::{Guard, Mode};
use rustc_hash::FxHashMap;

use super::scope::Scope;
use crate::{Error, Fs, Lock, Result};

/// Each is held in memory until the move commits. No path can name a directory a tenth as deep.
const ANCESTORS_MAX: usize = 1 << 15;

/// How a climb ended, and the directories that it passed, the two first ones included.
pub(super) enum Lineage {
    /// The sides have met, and stay as they are while the scope lives.
    Whole(Vec<FileId>),
    /// A lock was busy. These are to be taken in their order next time.
    Wanting(Vec<FileId>),
}

impl Fs {
    /// Climbs from `dirs`, which `scope` has. A lock that it lacks is out of order now, so it is only tried.
    pub(super) async fn climb<const N: usize>(
        &self,
        scope: &mut Scope<N>,
        dirs: [FileId; 2],
    ) -> Result<Lineage> {
        // Anybody can nest directories without end, so no step may take longer for those before it.
        let mut guards = scope.take_spare_guards();
        let mut lines = dirs.map(|dir| vec![dir]);
        let mut sides = FxHashMap::from_iter([(dirs[0], 0), (dirs[1], 1)]);
        let top = |line: &[FileId]| line[line.len() - 1];
        let pace = Pace::default();
        loop {
            pace.step().await;
            if sides.len() > ANCESTORS_MAX {
                return Err(Error::TooDeep);
            }
            let [left, right] = lines.each_ref().map(|line| (top(line) == self.root(), line.len()));
            let side = usize::from(right < left);
            let dir = top(&lines[side]);
            let guard = guards.remove(&Lock::File(dir).key());
            let Some(parent) = self.parent_of(scope, dir, guard).await? else {
                reached("a move started again to wait for a directory above it");
                let read = lines.iter().flat_map(|line| &line[..line.len() - 1]);
                return Ok(Lineage::Wanting(read.copied().chain([dir]).collect()));
            };
            let passed_by = sides.insert(parent, side);
            if passed_by == Some(side) || !(parent == self.root() || self.is_plausible(parent)) {
                return Err(lost(dir));
            }
            lines[side].push(parent);
            if passed_by.is_some() {
                return Ok(Lineage::Whole(lines.concat()));
            }
        }
    }

    /// The parent of `dir`, whose lock joins `scope`. `None` if there is no `guard` for it, and it is busy.
    async fn parent_of<const N: usize>(
        &self,
        scope: &mut Scope<N>,
        dir: FileId,
        guard: Option<Guard>,
    ) -> Result<Option<FileId>> {
        if let Some(locked) = scope.find(dir) {
            return Ok(Some(locked.fields().parent));
        }
        let guard = match guard {
            Some(guard) => Some(guard),
            None => self.locks.try_lock(Lock::File(dir).key(), Mode::Shared).await?,
        };
        let Some(guard) = guard else { return Ok(None) };
        let locked = match self.load_shared(dir, guard).await {
            Err(Error::Stale) => return Err(self.diagnose(dir).await),
            locked => locked?,
        };
        locked.expect_directory().map_err(|_| lost(dir))?;
        let parent = locked.fields().parent;
        scope.ancestors.push(locked);
        Ok(Some(parent))
    }
}

fn lost(dir: FileId) -> Error {
    Error::Corrupt { block: dir.block(), damage: Damage::Malformed("its parents do not lead to the root") }
}
