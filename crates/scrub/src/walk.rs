//! How far a scrub has come, and what it has found. It goes depth first, so this stays small and can be saved often.
//!
//! A file that keeps its name throughout is checked. One that is made or moved meanwhile may wait for the next scrub.

use allmend_format::{GroupId, Slot};
use allmend_fsck::Problem;
use serde::{Deserialize, Serialize};

use crate::step::{Outcome, Step, Verdict};

/// What a file counts for at the least, in the limit on the rate. Its lock costs the cluster more than its bytes do.
const FILE_COST_BYTES: u64 = 64 << 10;

/// A scrub that is under way.
#[derive(Serialize, Deserialize)]
pub struct Walk {
    /// The steps that are still to be taken, the next one last.
    pending: Vec<Pending>,
    /// The path of the last subject that had one. The directory of each pending step lies on it.
    #[serde(default)]
    path: String,
    /// What has been done.
    pub tally: Tally,
    /// What has been found.
    pub damage: Vec<Damage>,
    /// What has been left undone.
    pub skipped: Vec<Skipped>,
}

/// A step, the end of its subject's path if it has one, and how many bytes of the walk's path come before that.
#[derive(Serialize, Deserialize)]
struct Pending(Step, Option<String>, #[serde(default)] usize);

/// How much a scrub has checked.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Names of files and directories, without the one at which it began.
    pub files: u64,
    /// What it has read from the disk.
    pub bytes: u64,
    /// How much of that had no checksum, and was taken on trust.
    pub unverified_bytes: u64,
    /// About how many files there are, if it scrubs the whole volume.
    pub expected_files: Option<u64>,
}

/// One piece of damage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Damage {
    /// The file, below the directory at which the scrub began. `None` if the damage is in no file.
    pub path: Option<String>,
    /// Its kind.
    pub problem: Problem,
    /// What was seen.
    pub detail: String,
}

/// Something that a scrub has had to leave undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Skipped {
    /// As for [`Damage`].
    pub path: Option<String>,
    /// What it is, and why.
    pub detail: String,
}

impl Default for Walk {
    fn default() -> Self {
        Self {
            pending: vec![Pending(Step::Start, Some(String::new()), 0)],
            path: String::new(),
            tally: Tally::default(),
            damage: Vec::new(),
            skipped: Vec::new(),
        }
    }
}

impl Walk {
    /// The step to take next, unless all is done.
    pub fn next_step(&self) -> Option<Step> {
        self.pending.last().map(|Pending(step, ..)| *step)
    }

    /// Goes on from where `earlier` stopped, and keeps what this walk has found already.
    pub fn resume(&mut self, earlier: Self) {
        for damage in std::mem::replace(self, earlier).damage {
            if !self.damage.contains(&damage) {
                self.damage.push(damage);
            }
        }
    }

    /// Enters the outcome of [`Walk::next_step`]. Returns what it counts for in the limit on the rate, in bytes.
    pub fn advance(&mut self, outcome: Outcome) -> u64 {
        let Some(Pending(_, end, start_bytes)) = self.pending.pop() else { return 0 };
        if let Some(end) = &end {
            self.path = self.path.get(..start_bytes).unwrap_or_default().to_owned() + end;
        }
        let files = outcome.entries.len() as u64;
        self.tally.files += files;
        self.tally.bytes += outcome.bytes;
        self.tally.unverified_bytes += outcome.unverified_bytes;
        if let Some(files) = outcome.volume_files {
            self.tally.expected_files = Some(files);
            self.pending.push(Pending(Step::Groups(GroupId(0)), None, 0));
            self.pending.push(Pending(Step::Coordination, None, 0));
            self.pending.push(Pending(Step::Slots(Slot(0)), None, 0));
            self.pending.push(Pending(Step::QuotaFile, Some("/(the quota file)".to_owned()), 0));
            self.pending.push(Pending(Step::TrashFile, Some("/(the trash file)".to_owned()), 0));
            self.pending.push(Pending(
                Step::Trash(Default::default()),
                Some("/(in the trash)".to_owned()),
                0,
            ));
        }
        self.enter(outcome.own, end.as_ref().map(|_| String::new()));
        for (name, verdict) in outcome.entries {
            self.enter(verdict, end.as_ref().map(|_| format!("/{}", String::from_utf8_lossy(&name))));
        }
        outcome.bytes.max(files * FILE_COST_BYTES)
    }

    /// Enters the `verdict` on what has the walk's path with this `end`.
    fn enter(&mut self, verdict: Verdict, end: Option<String>) {
        let path = || end.as_ref().map(|end| format!("{}{end}", self.path));
        let found = |(problem, detail)| Damage { path: path(), problem, detail };
        self.damage.extend(verdict.damage.into_iter().map(found));
        self.skipped.extend(verdict.skipped.into_iter().map(|detail| Skipped { path: path(), detail }));
        self.pending.extend(verdict.next.map(|step| Pending(step, end, self.path.len())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_keeps_each_name_once_and_still_knows_every_path() {
        let (mut walk, name) = (Walk::default(), "d".repeat(255));
        let directory = || (name.clone().into(), Verdict { next: Some(Step::Start), ..Verdict::default() });
        for _ in 0..200 {
            walk.advance(Outcome { entries: vec![directory(), directory()], ..Outcome::default() });
        }
        assert!(postcard::to_stdvec(&walk).unwrap().len() < 3 * 200 * name.len());
        for depth in [200].into_iter().chain((1..=200).rev()) {
            let own = Verdict { skipped: vec![String::new()], ..Verdict::default() };
            walk.advance(Outcome { own, ..Outcome::default() });
            assert_eq!(walk.skipped.pop().unwrap().path, Some(format!("/{name}").repeat(depth)));
        }
        assert_eq!(walk.next_step(), None);
    }
}
