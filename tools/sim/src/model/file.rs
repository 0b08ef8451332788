//! The inside of one file: its bytes, attributes and extended attributes.
//!
//! An overwrite that is lost may have reached some sectors. It leaves a *rival*: what those sectors
//! may hold instead. The first read of a sector settles which it is, for good.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use allmend_fs::{Attr, Error, FileKind, Seek, SetXattr};

use super::contents::{Contents, Noise, Seen};
use super::needs::{self, Need};
use super::{Outcome, Role, State, Step};

pub const SECTOR: u64 = 512;
const PAGE: u64 = 4096;

/// What every file is made with. Changes only add to it, so anyone may always open a file.
pub const PERMISSIONS: u32 = 0o666;

/// Times that clients set lie below this, and the clocks far above.
pub const SET_SECONDS_MAX: i64 = 1_000_000;

#[derive(Clone, Debug)]
pub enum Op {
    Write(u64, Noise),
    /// With the offset that it went to, once that is known.
    Append(Option<u64>, Noise),
    /// Through a mapping, and so only within the size.
    Store(u64, Noise),
    Truncate(u64),
    /// Preallocates, and grows the file to at least this size.
    Reserve(u64),
    Punch(Range<u64>),
    AddPermissions(u32),
    SetGroup(u32),
    SetModified(i64),
    SetXattr(u8, Noise, SetXattr),
    RemoveXattr(u8),
    /// The size is that of a regular file, and the time that of anything but a directory.
    SeesAttr {
        size: Option<u64>,
        permissions: u32,
        gid: u32,
        modified: Option<i64>,
    },
    SeesBytes {
        offset: u64,
        asked: u64,
        seen: Seen,
    },
    /// Through a mapping, whose last page has zeros past the end.
    SeesMapped(u64, Seen),
    SeesSize(RangeInclusive<u64>),
    SeesModified(i64),
    SeesSeek(Seek, u64, Option<u64>),
    SeesXattr(u8, Option<Seen>),
    SeesXattrNames(Vec<u8>),
    /// It has been deleted, and so nothing can be done to it ever after.
    SeesGone,
    Confirm,
    Fsync,
}

impl Op {
    /// What a look has seen that found `attr`.
    pub fn sees(attr: &Attr) -> Self {
        Self::SeesAttr {
            size: (attr.kind == FileKind::Regular).then_some(attr.size),
            permissions: attr.permissions,
            gid: attr.gid,
            modified: (attr.kind != FileKind::Directory).then(|| attr.modified.seconds()),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Modified {
    #[default]
    ByClock,
    Set(i64),
    /// After a call that stamps the file only if it finds something to change.
    SetOrByClock(i64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct File {
    size: u64,
    contents: Contents,
    rivals: Vec<(Range<u64>, Contents)>,
    /// In a dying node's view, the writes that it is going to lose.
    doomed: Vec<(Range<u64>, Contents)>,
    added_permissions: u32,
    gid: u32,
    modified: Modified,
    xattrs: BTreeMap<u8, Noise>,
    is_gone: bool,
}

impl State for File {
    type Op = Op;

    fn role(op: &Op, outcome: &Outcome) -> Role {
        match (op, outcome) {
            (Op::Confirm, _) => Role::Confirmation,
            (Op::Fsync, _) => Role::Fsync,
            (Op::SeesAttr { .. } | Op::SeesBytes { .. } | Op::SeesSeek(..) | Op::SeesGone, _) => {
                Role::Observation
            }
            (Op::SeesMapped(..) | Op::SeesSize(_) | Op::SeesModified(_), _) => Role::Observation,
            (Op::SeesXattr(..) | Op::SeesXattrNames(_), _) => Role::Observation,
            (Op::SetXattr(..) | Op::RemoveXattr(_), Outcome::Refused(_)) => Role::Observation,
            _ => Role::Change,
        }
    }

    fn step(&self, op: &Op, outcome: &Outcome) -> Step<Self> {
        if self.is_gone {
            return Step::same_if(matches!(op, Op::SeesGone));
        }
        match (op, outcome, self.objection(op)) {
            (_, Outcome::Refused(error), objection) => {
                Step::same_if(objection.is_some_and(|objection| objection.errno() == error.errno()))
            }
            (_, _, Some(_)) => Step::Impossible,
            (Op::SeesBytes { offset, asked, seen }, ..) => self.read(*offset, *asked, &seen.0),
            (Op::SeesMapped(offset, seen), ..) if *offset < self.size => {
                self.read(*offset, seen.0.len() as u64, &seen.0)
            }
            (Op::SeesMapped(offset, seen), ..) => {
                Step::same_if(offset - offset % PAGE < self.size && self.contents.has(*offset, &seen.0))
            }
            (Op::Store(offset, _), ..) if *offset >= self.size => Step::Impossible,
            _ => self.agrees(op).map_or_else(|| self.changed(op), Step::same_if),
        }
    }

    fn may_linger(op: &Op) -> bool {
        matches!(op, Op::Store(..))
    }

    fn needs(ops: &[(&Op, &Outcome)]) -> Option<Vec<Need>> {
        Some(needs::of_file(ops))
    }

    fn pinned(ops: &[&Op]) -> Option<Vec<Op>> {
        needs::with_appends_placed(ops)
    }

    fn outline(&self) -> Self {
        let (contents, rivals, doomed) = Default::default();
        Self { contents, rivals, doomed, xattrs: self.xattrs.clone(), ..*self }
    }

    fn upholds(&self, _: &Self, _: &Op) -> bool {
        false
    }

    fn note_loss(&mut self, before: &Self, op: &Op) {
        self.doomed.extend(before.writes(op).filter(|_| !matches!(op, Op::Punch(_))));
    }

    fn scarred_by(&self, lost: &Self) -> Option<Self> {
        Some(self.torn_by(&lost.doomed))
    }
}

impl File {
    fn objection(&self, op: &Op) -> Option<Error> {
        match op {
            Op::SetXattr(name, _, SetXattr::Create) if self.xattrs.contains_key(name) => Some(Error::Exists),
            Op::SetXattr(name, _, SetXattr::Replace) | Op::RemoveXattr(name) => {
                (!self.xattrs.contains_key(name)).then_some(Error::NoAttribute)
            }
            _ => None,
        }
    }

    /// The bytes that `op` replaces, and with what.
    fn writes(&self, op: &Op) -> Option<(Range<u64>, Contents)> {
        let write = |offset, noise: Noise| (offset..offset + noise.length, Contents::of(offset, noise));
        match op {
            Op::Write(offset, noise) | Op::Store(offset, noise) => Some(write(*offset, *noise)),
            Op::Append(_, noise) => Some(write(self.size, *noise)),
            Op::Punch(range) => Some((range.clone(), Contents::default())),
            _ => None,
        }
    }

    fn changed(&self, op: &Op) -> Step<Self> {
        let mut next = self.clone();
        if let Some((range, source)) = self.writes(op) {
            next.put(&range, &source);
        }
        match *op {
            Op::Append(Some(offset), _) if offset != self.size => return Step::Impossible,
            Op::Append(_, noise) => next.resize(self.size + noise.length),
            Op::Write(offset, noise) => next.resize(self.size.max(offset + noise.length)),
            Op::Truncate(size) => next.resize(size),
            Op::Reserve(size) if size > self.size => next.resize(size),
            Op::Punch(_) => next.maybe_stamp(),
            Op::AddPermissions(bits) => next.added_permissions = bits,
            Op::SetGroup(gid) => next.gid = gid,
            Op::SetModified(seconds) => next.modified = Modified::Set(seconds),
            Op::SetXattr(name, value, _) => drop(next.xattrs.insert(name, value)),
            Op::RemoveXattr(name) => drop(next.xattrs.remove(&name)),
            Op::SeesGone => next = Self { is_gone: true, ..Self::default() },
            _ => {}
        }
        Step::Becomes(next)
    }

    /// Whether `op` saw this state. `None` if it is not one that only looks.
    fn agrees(&self, op: &Op) -> Option<bool> {
        let is_timely = |seen: i64| match self.modified {
            Modified::ByClock => seen > SET_SECONDS_MAX,
            Modified::Set(seconds) => seen == seconds,
            Modified::SetOrByClock(seconds) => seen == seconds || seen > SET_SECONDS_MAX,
        };
        Some(match op {
            Op::SeesSize(sizes) => sizes.contains(&self.size),
            Op::SeesModified(seen) => is_timely(*seen),
            Op::SeesAttr { size, permissions, gid, modified } => {
                size.is_none_or(|size| size == self.size)
                    && (*permissions, *gid) == (PERMISSIONS | self.added_permissions, self.gid)
                    && modified.is_none_or(is_timely)
            }
            Op::SeesSeek(seek, from, found) => {
                // Zeros may be called data, but data must never be called a hole.
                let may_be_zero = |range: Range<u64>| {
                    self.contents.is_zero(range.clone())
                        || self.rivals.iter().any(|it| overlap(&it.0, &range))
                };
                match (seek, *found) {
                    _ if *from >= self.size => found.is_none(),
                    (Seek::Data, None) => may_be_zero(*from..self.size),
                    (Seek::Data, Some(at)) => (*from..self.size).contains(&at) && may_be_zero(*from..at),
                    (Seek::Hole, None) => false,
                    (Seek::Hole, Some(at)) => (*from..=self.size).contains(&at) && may_be_zero(at..at + 1),
                }
            }
            Op::SeesXattr(name, seen) => {
                self.xattrs.get(name).map(|value| value.bytes()) == seen.as_ref().map(|seen| &seen.0[..])
            }
            Op::SeesXattrNames(names) => self.xattrs.keys().eq(names),
            _ => return None,
        })
    }

    fn read(&self, offset: u64, asked: u64, bytes: &[u8]) -> Step<Self> {
        let range = offset..offset + bytes.len() as u64;
        if bytes.len() as u64 != asked.min(self.size.saturating_sub(offset)) {
            return Step::Impossible;
        }
        if !self.rivals.iter().any(|(covered, _)| overlap(covered, &range)) {
            return Step::same_if(self.contents.has(offset, bytes));
        }
        let mut settled = Contents::default();
        for start in sectors(&range).step_by(SECTOR as usize) {
            let span = start.max(range.start)..range.end.min(start + SECTOR);
            let seen = &bytes[(span.start - offset) as usize..(span.end - offset) as usize];
            match self.versions(&span).find(|version| version.has(span.start, seen)) {
                Some(version) => settled.copy(&span, version),
                None => return Step::Impossible,
            }
        }
        let mut next = self.clone();
        next.put(&range, &settled);
        if next == *self { Step::Same } else { Step::Becomes(next) }
    }

    fn versions(&self, range: &Range<u64>) -> impl Iterator<Item = &Contents> {
        let rivals = self.rivals.iter().filter(|(covered, _)| overlap(covered, range));
        [&self.contents].into_iter().chain(rivals.map(|(_, rival)| rival))
    }

    fn put(&mut self, range: &Range<u64>, source: &Contents) {
        self.contents.copy(range, source);
        self.rivals.retain_mut(|(covered, rival)| {
            if overlap(covered, range) {
                rival.copy(&intersect(covered, range), source);
            }
            *rival != self.contents.slice(covered)
        });
    }

    fn resize(&mut self, size: u64) {
        if size < self.size {
            self.put(&(size..u64::MAX), &Contents::default());
        }
        (self.size, self.modified) = (size, Modified::ByClock);
    }

    fn maybe_stamp(&mut self) {
        if let Modified::Set(seconds) = self.modified {
            self.modified = Modified::SetOrByClock(seconds);
        }
    }

    /// This file, with each sector below its size as it is now or after any number of `writes`.
    fn torn_by(&self, writes: &[(Range<u64>, Contents)]) -> Self {
        let (mut torn, mut written) = (self.clone(), self.clone());
        for (range, source) in writes.iter().filter(|(range, _)| range.start < self.size) {
            let range = range.start..range.end.min(self.size);
            written.put(&range, source);
            let covered = sectors(&range);
            torn.rivals.push((covered.clone(), written.contents.slice(&covered)));
            for (older, rival) in written.rivals.iter().filter(|(older, _)| overlap(older, &covered)) {
                torn.rivals.push((intersect(older, &covered), rival.slice(&covered)));
            }
        }
        torn
    }
}

fn sectors(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / SECTOR * SECTOR..bytes.end.next_multiple_of(SECTOR)
}

fn intersect(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    !intersect(a, b).is_empty()
}
