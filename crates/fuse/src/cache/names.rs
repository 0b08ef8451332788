//! The names that the kernel may have cached in one directory, and whether each is still true.
//!
//! Dropping a name from the kernel can block, detaches what is mounted on it, and marks open files
//! "(deleted)". So a recall drops none. It makes them *suspect* and expires the directory's
//! attributes; and since the kernel checks a directory's permissions before it uses any name in
//! it, the next walk asks for those. That `GETATTR` is the gate: it is answered once every suspect
//! name has been found still true, or has been dropped, or has timed out.
//!
//! Relies on `default_permissions`, and on callers giving the directory's attributes no validity
//! while [`Names::any_suspect`].

use std::time::Duration;

use allmend_env::Instant;
use allmend_format::FileId;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use rustc_hash::FxHashMap;

/// A timeout starts when the calling thread next runs, which on a busy machine is some time after
/// the reply. Names are remembered for this long past their deadline.
pub const LATE_START_MAX: Duration = Duration::from_millis(500);

/// What the kernel takes a name to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Belief {
    Absent,
    /// A file of any kind.
    File(FileId),
    /// It was told two things, and we cannot know which it has acted on yet.
    Either,
}

/// Ready once the kernel has dropped a name.
pub type Dropping = Shared<LocalBoxFuture<'static, ()>>;

#[derive(Default)]
pub struct Names {
    trusted: FxHashMap<Bytes, Told>,
    suspect: FxHashMap<Bytes, Suspect>,
}

#[derive(Clone, Copy)]
pub struct Told {
    pub belief: Belief,
    pub until: Instant,
}

struct Suspect {
    told: Told,
    dropping: Option<Dropping>,
}

impl Names {
    /// Notes the answer to a lookup. One with no validity is worth noting only against an older one.
    pub fn looked_up(&mut self, name: Bytes, belief: Belief, until: Option<Instant>) {
        match (self.take(&name), until) {
            (Some(old), _) if old.belief != belief => {
                let until = old.until.max(until.unwrap_or(Instant::ZERO));
                self.suspect(name, Told { belief: Belief::Either, until });
            }
            (_, Some(until)) => self.trust(name, Told { belief, until }),
            (Some(old), None) => self.suspect(name, old),
            (None, None) => {}
        }
    }

    /// Notes that this node made or removed a name, which replaces whatever the kernel had.
    /// The old entry's deadline stands, since it is in use until the caller has acted on our reply.
    pub fn changed(&mut self, name: Bytes, belief: Belief, until: Option<Instant>) {
        match (self.take(&name), until) {
            (old, Some(until)) => {
                self.trust(name, Told { belief, until: old.map_or(until, |old| old.until.max(until)) })
            }
            // The directory's holder may have done it for us, and then no recall is coming.
            (Some(old), None) => self.suspect(name, Told { belief, ..old }),
            (None, None) => {}
        }
    }

    pub fn get(&self, name: &[u8]) -> Option<Told> {
        self.trusted.get(name).or_else(|| self.suspect.get(name).map(|suspect| &suspect.told)).copied()
    }

    pub fn take(&mut self, name: &[u8]) -> Option<Told> {
        self.trusted.remove(name).or_else(|| self.suspect.remove(name).map(|suspect| suspect.told))
    }

    fn trust(&mut self, name: Bytes, told: Told) {
        self.trusted.insert(name, told);
    }

    pub fn suspect(&mut self, name: Bytes, told: Told) {
        self.suspect.insert(name, Suspect { told, dropping: None });
    }

    /// The directory's lock is going: doubts every name.
    pub fn suspect_all(&mut self) {
        self.suspect
            .extend(self.trusted.drain().map(|(name, told)| (name, Suspect { told, dropping: None })));
    }

    pub fn any_suspect(&self) -> bool {
        !self.suspect.is_empty()
    }

    pub fn suspects(&self) -> Vec<(Bytes, Belief)> {
        self.suspect.iter().map(|(name, suspect)| (name.clone(), suspect.told.belief)).collect()
    }

    /// Compares a suspect name with the truth. If that `lasts` until the next recall, a true name is
    /// trusted again. A false one is dropped with `start`, unless that has begun already; the
    /// result says when it is gone, and when it times out anyway.
    pub fn judge(
        &mut self,
        name: &Bytes,
        truth: Belief,
        lasts: bool,
        start: impl FnOnce() -> LocalBoxFuture<'static, ()>,
    ) -> Option<(Dropping, Instant)> {
        let suspect = self.suspect.get_mut(name)?;
        let told = suspect.told;
        if told.belief != truth || truth == Belief::Either {
            return Some((suspect.dropping.get_or_insert_with(|| start().shared()).clone(), told.until));
        }
        if lasts {
            self.suspect.remove(name);
            self.trust(name.clone(), told);
        }
        None
    }

    /// Forgets `name` if it has been dropped and the kernel has not been told of it since.
    pub fn forget_if_dropped(&mut self, name: &[u8]) {
        let dropping = self.suspect.get(name).and_then(|suspect| suspect.dropping.as_ref());
        if dropping.is_some_and(|dropping| dropping.peek().is_some()) {
            self.suspect.remove(name);
        }
    }

    /// Forgets the names that have surely timed out. Returns whether any are left.
    pub fn sweep(&mut self, now: Instant) -> bool {
        self.trusted.retain(|_, told| told.until + LATE_START_MAX > now);
        self.suspect.retain(|_, suspect| suspect.told.until + LATE_START_MAX > now);
        if self.trusted.is_empty() && self.suspect.is_empty() {
            // Gives the tables' memory back.
            *self = Self::default();
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use allmend_format::BlockAddr;

    use super::*;

    const NAME: Bytes = Bytes::from_static(b"frame");
    const UNTIL: Instant = Instant::from_nanos(1_000_000_000);

    fn id(block: u64) -> FileId {
        FileId::offline(BlockAddr(block))
    }

    fn recalled(belief: Belief) -> Names {
        let mut names = Names::default();
        names.looked_up(NAME, belief, Some(UNTIL));
        names.suspect_all();
        names
    }

    fn judge(names: &mut Names, truth: Belief) -> Option<Dropping> {
        names.judge(&NAME, truth, true, || async {}.boxed_local()).map(|(dropping, _)| dropping)
    }

    #[test]
    fn a_name_that_is_still_true_is_never_dropped() {
        let mut names = recalled(Belief::File(id(1)));
        assert!(names.any_suspect());
        assert!(judge(&mut names, Belief::File(id(1))).is_none());
        assert!(!names.any_suspect());
    }

    #[test]
    fn a_false_name_stays_suspect_until_it_is_dropped() {
        let mut names = recalled(Belief::Absent);
        let dropping = judge(&mut names, Belief::File(id(1))).unwrap();
        names.forget_if_dropped(&NAME);
        assert!(names.any_suspect());
        dropping.now_or_never().unwrap();
        names.forget_if_dropped(&NAME);
        assert!(!names.any_suspect());
    }

    #[test]
    fn a_newer_lookup_does_not_hide_an_older_false_name() {
        let mut names = recalled(Belief::File(id(1)));
        names.looked_up(NAME, Belief::File(id(2)), Some(UNTIL));
        assert!(judge(&mut names, Belief::File(id(2))).is_some());
    }

    #[test]
    fn a_name_removed_here_and_made_again_elsewhere_is_dropped() {
        let mut names = Names::default();
        names.looked_up(NAME, Belief::File(id(1)), Some(UNTIL));
        names.changed(NAME, Belief::Absent, None);
        names.suspect_all();
        assert!(judge(&mut names, Belief::File(id(2))).is_some());
    }

    #[test]
    fn names_are_remembered_past_their_deadline_but_not_for_ever() {
        let mut names = recalled(Belief::Absent);
        assert!(names.sweep(UNTIL));
        assert!(!names.sweep(UNTIL + LATE_START_MAX));
    }
}
