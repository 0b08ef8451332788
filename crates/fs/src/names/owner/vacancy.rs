//! Guessing that a new name is absent from an owned directory, so as not to ask before the update does.
//!
//! A wrong guess costs a failed update, and never an answer. So a node guesses only where its last new names were vacant.

use allmend_format::FileId;
use allmend_format::item::DirEntry;

use crate::Fs;

/// After a new name that was taken, so many are asked about.
const WARY_FOR: u8 = 8;

/// How a name is about to be made. Many programs create names that are vacant, and rename them onto one that is not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NewName {
    /// For a new file.
    Created,
    /// By a rename.
    Renamed,
}

impl Fs {
    /// Whether another node owns `dir`, and `name` is probably not there.
    pub fn is_likely_absent(&self, dir: FileId, name: &[u8], new: NewName) -> bool {
        self.is_owned_elsewhere(dir)
            && DirEntry::is_name(name)
            && self.directories.hints.guess(dir, name).is_none()
            && self.directories.routes.with(dir, |route| route.wariness[new as usize]) == Some(0)
    }

    /// Has the next update expect that, without a question. The owner's last answer of any kind will do for a sign of life.
    pub fn presume_absent(&self, dir: FileId, name: &[u8]) {
        self.directories.hints.note(dir, name, None);
        self.directories.routes.with(dir, |route| route.is_fresh = true);
    }

    /// What a rename onto `name` would replace, if another node owns `dir` and says so. This fetches no file.
    #[allmend_env::boxed]
    pub async fn find_target(&self, dir: FileId, name: &[u8]) -> Option<Option<FileId>> {
        (self.is_owned_elsewhere(dir) && DirEntry::is_name(name)).then_some(())?;
        Some(self.find(dir, name).await.ok()?.0.map(|found| found.target.file))
    }

    /// Whether the last that this node has had to do with `name` left it absent.
    pub fn was_last_absent(&self, dir: FileId, name: &[u8]) -> bool {
        self.directories.hints.recall(dir, name) == Some(None)
    }

    /// Notes whether a `new` name in `dir` was taken.
    pub(crate) fn note_new_name(&self, dir: FileId, new: NewName, was_taken: bool) {
        self.directories.routes.with(dir, |route| {
            let wariness = &mut route.wariness[new as usize];
            *wariness = if was_taken { WARY_FOR } else { wariness.saturating_sub(1) };
        });
    }
}
