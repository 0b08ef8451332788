//! What the trash keeps in 16 bytes of each inode. Their meaning goes by the kind of file, and zeros always say "nothing".
//!
//! Only the root's and an [`EarlierTime`] belong to the feature `trash`. The rest are hints, which a node may ignore and leave
//! outdated: that makes the trash keep more and hand out less.

use std::time::Duration;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::BinClock;
use crate::FileId;
use crate::inode::{Flag, Inode, Time};

/// Removals from a directory that are no further apart than this belong together, as those of one `rm -r` do.
const EMPTYING_GAP_SECONDS: u64 = 60;

/// The time that a directory gets back when it is restored.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct EarlierTime {
    modified: Time,
    /// One more than the nanoseconds of the last removal, by which any later change shows.
    mark: U32,
}

/// How a directory has come back, so that a second run can finish its restore. It holds until the directory next loses a
/// name, is moved or gets other permissions.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Revival {
    /// Who had removed it.
    pub remover: U32,
    /// Who has restored it.
    pub restorer: U32,
    /// If the restore has moved it: for how long before that the way to it had not been opened. Otherwise zero.
    pub unopened_ms: U32,
    /// [`Self::MARK`], and a hash of the path that was asked for.
    mark: U32,
}

impl Revival {
    /// In the two highest bits, where an [`EarlierTime`] has zeros.
    const MARK: u32 = 0b10;

    /// For a directory that the restore of `path` does not move.
    pub fn new(remover: u32, restorer: u32, path: &[Vec<u8>]) -> Self {
        let mark = Self::MARK << 30 | crate::checksum(&path.join(&b'/')) >> 2;
        Self { remover: remover.into(), restorer: restorer.into(), unopened_ms: 0.into(), mark: mark.into() }
    }

    /// Whether it was a restore of `path`.
    pub fn is_of(self, path: &[Vec<u8>]) -> bool {
        self.mark == Self::new(0, 0, path).mark
    }
}

/// What is known of the past of a file that is no directory.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Past {
    /// See [`Inode::inherited_age`]. All ones stand for any age.
    inherited_ms: U32,
    /// [`Inode::state`] at the last removal that was noted.
    state: U64,
    /// If the file has changed since an earlier one that is still kept: the [`mark_of`] the last one.
    only_for: U32,
}

/// Tells the time of one removal from that of another. It is never zero.
fn mark_of(time: Time) -> u32 {
    crate::checksum(time.as_bytes()).max(1)
}

impl Inode {
    /// Whether the trash has it, or is about to.
    pub fn is_kept(&self) -> bool {
        self.records != 0 || self.has(Flag::Noted)
    }

    /// In the root's inode, the trash file, if anything has ever been put in the trash.
    pub fn trash_file(&self) -> Option<FileId> {
        Some(zerocopy::transmute!(self.for_trash)).filter(|file: &FileId| file.block().0 != 0)
    }

    /// Points the root's inode to the trash file.
    pub fn set_trash_file(&mut self, file: Option<FileId>) {
        self.for_trash = zerocopy::transmute!(file.unwrap_or(FileId::new_zeroed()));
    }

    /// Remembers when a directory was last modified before the run of removals that goes on at `time`. Not for the root.
    pub fn before_removal_from(&mut self, time: Time) {
        let goes_on = time.seconds().abs_diff(self.modified.seconds()) <= EMPTYING_GAP_SECONDS;
        let modified = self.time_before_emptying().filter(|_| goes_on).unwrap_or(self.modified);
        self.for_trash = zerocopy::transmute!(EarlierTime { modified, mark: (time.nanos() + 1).into() });
    }

    /// Ends such a run.
    pub fn before_addition_to(&mut self) {
        if self.revival().is_none() {
            self.for_trash = [0; 16];
        }
    }

    /// When a directory was last modified before the removals that were its last changes, if they were.
    pub fn time_before_emptying(&self) -> Option<Time> {
        let earlier: EarlierTime = zerocopy::transmute!(self.for_trash);
        (earlier.mark == self.modified.nanos() + 1).then_some(earlier.modified)
    }

    /// How a directory has come back, for as long as that holds.
    pub fn revival(&self) -> Option<Revival> {
        let revival: Revival = zerocopy::transmute!(self.for_trash);
        (self.has(Flag::Restored) && revival.mark.get() >> 30 == Revival::MARK).then_some(revival)
    }

    /// Marks a directory as restored, and gives it the time that it had before it was emptied.
    pub fn revive(&mut self, revival: Revival) {
        self.set(Flag::Restored, true);
        self.modified = self.time_before_emptying().unwrap_or(self.modified);
        self.for_trash = zerocopy::transmute!(revival);
    }

    /// Ends a directory's [`Revival`].
    pub fn forget_revival(&mut self) {
        if self.revival().is_some() {
            self.for_trash = [0; 16];
        }
    }

    /// What a bin's clock showed when it was last stored, if it ever was.
    pub fn bin_clock(&self) -> Option<BinClock> {
        Some(zerocopy::transmute!(self.for_trash)).filter(|_| self.for_trash != [0; 16])
    }

    /// Stores a bin's clock.
    pub fn set_bin_clock(&mut self, clock: BinClock) {
        self.for_trash = zerocopy::transmute!(clock);
    }

    /// How old the name was that this file has taken over from another.
    pub fn inherited_age(&self) -> Duration {
        match self.past().inherited_ms.get() {
            u32::MAX => Duration::MAX,
            ms => Duration::from_millis(ms.into()),
        }
    }

    /// Notes that this file takes over a name of that `age`.
    pub fn inherit_age(&mut self, age: Duration) {
        let ms = u32::try_from(age.max(self.inherited_age()).as_nanos().div_ceil(1_000_000));
        self.set_past(Past { inherited_ms: ms.unwrap_or(u32::MAX).into(), ..self.past() });
    }

    /// Remembers how the file is at the `time` of a removal that is about to be noted.
    pub fn remember_state(&mut self, time: Time) {
        let past = self.past();
        let has_changed = self.is_kept() && (past.state != self.state() || past.only_for != 0);
        let only_for = if has_changed { mark_of(time) } else { 0 };
        self.set_past(Past { state: self.state().into(), only_for: only_for.into(), ..past });
    }

    /// Whether the file's bytes, mode and group are still those of the removal at `time`.
    pub fn is_as_removed(&self, time: Time) -> bool {
        match self.past() {
            // A node of an earlier release has removed it.
            past if past.state == 0 => self.modified <= time,
            past => past.state == self.state() && [0, mark_of(time)].contains(&past.only_for.get()),
        }
    }

    /// Changes whenever the bytes, the mode or the group do.
    fn state(&self) -> u64 {
        (self.content_version.get() << 16 | u64::from(self.mode.get()))
            ^ u64::from(self.gid.get()).reverse_bits()
    }

    fn past(&self) -> Past {
        zerocopy::transmute!(self.for_trash)
    }

    fn set_past(&mut self, past: Past) {
        self.for_trash = zerocopy::transmute!(past);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_remembers_its_time_from_before_the_last_run_of_removals() {
        let (mut dir, at) = (Inode::new_zeroed(), |seconds| Time::new(seconds, seconds as u32));
        let mut remove = |seconds| {
            dir.before_removal_from(at(seconds));
            dir.modified = at(seconds);
            dir.time_before_emptying().unwrap().seconds()
        };
        assert_eq!([1000, 1001, 1050, 2000, 2001].map(&mut remove), [0, 0, 0, 1050, 1050]);
        dir.modified = at(7);
        assert_eq!(dir.time_before_emptying(), None);
    }
}
