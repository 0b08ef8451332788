//! What the result of a system call says about the volume, in the operations of the `model`.
//!
//! A path walk is not atomic, so each of its steps is an observation of its own. A refusal that the kernel makes from
//! those steps says no more than they do. An error that no state of the volume could explain fails the seed at once.

use std::ops::Range;

use allmend_env::reached;
use allmend_format::FileId;
use allmend_fs::{Error, Rename};
use allmend_kernel_model::wire::Attr;
use allmend_kernel_model::{Change, PAGE};
use libc::{O_ACCMODE, O_CREAT, O_DIRECTORY, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use rustix::io::Errno;

use super::record::{Answer, Call, Reading, Record, Step};
use super::{Census, SECTOR};
use crate::history::Op;
use crate::model::contents::Seen;
use crate::model::names::{Alias, Name};
use crate::model::rights::{self, Act, READ, SEARCH, Terms, WRITE};
use crate::model::{Ident, Kind, Outcome, file, names};

/// Why a record has no meaning.
pub enum Fault {
    /// No state of the volume explains it.
    Wrong(&'static str),
    /// It came across a file that could not be identified, so it cannot be judged.
    Nameless,
}

pub struct Meaning<'a> {
    record: &'a Record,
    census: &'a Census,
    judges_times: bool,
    ops: Vec<(Op, Outcome)>,
}

/// The last step of a walk that got that far.
#[derive(Clone, Copy)]
struct End {
    directory: Ident,
    name: Option<Name>,
    found: Option<Ident>,
}

impl End {
    fn name(self) -> Name {
        self.name.expect("only a plot's names are changed")
    }
}

const OLD_PLACE: &str =
    "known issue: the kernel took a path from an open directory to lead below the source of a rename";
const TWO_MOMENTS: &str = "known issue: the kernel refused a rename while another node was changing names";
const RACED_CREATE: &str = "known issue: a create was refused while another node was changing names";
const NO_LEASE: &str = "known issue: a mapping or a splice went by the kernel of a node that had no lease";

const UNEXPLAINED: Fault = Fault::Wrong("the call may not end so");

impl<'a> Meaning<'a> {
    pub fn of(
        record: &'a Record,
        census: &'a Census,
        judges_times: bool,
    ) -> Result<Vec<(Op, Outcome)>, Fault> {
        let mut meaning = Self { record, census, judges_times, ops: Vec::new() };
        match record.file {
            Some(file) => meaning.on_file(meaning.ident(file)?)?,
            None => meaning.on_paths()?,
        }
        Ok(meaning.ops)
    }

    fn ident(&self, file: FileId) -> Result<Ident, Fault> {
        self.census.ident(file).ok_or(Fault::Nameless)
    }

    fn errno(&self) -> Option<Errno> {
        self.record.result.as_ref().err().copied()
    }

    /// Whether it failed because its node had stopped or its process was killed, so that it may or may not have happened.
    fn is_unanswered(&self) -> bool {
        self.record.was_cut_short()
            || self.record.has_stopped
                && matches!(self.errno(), Some(Errno::NOTCONN | Errno::CONNABORTED | Errno::IO))
    }

    fn sees_names(&mut self, op: names::Op) {
        self.ops.push((Op::Names(self.record.plot, op), Outcome::Done));
    }

    fn sees_file(&mut self, file: Ident, op: file::Op) {
        self.ops.push((Op::File(file, op), Outcome::Done));
    }

    fn rights(&self, file: Ident, act: Act) -> Op {
        Op::Rights(file, rights::Op(act, self.census.first_terms(file)))
    }

    fn sees_rights(&mut self, file: Ident, act: Act) {
        self.ops.push((self.rights(file, act), Outcome::Done));
    }

    fn judged(&mut self, file: Ident, rights: u32, is_allowed: bool) {
        if self.record.uid != 0 || !is_allowed {
            self.sees_rights(file, Act::Allows { by: self.record.uid, rights, is_allowed });
        }
    }

    /// Adds a change that the call made, or may have made.
    fn changes(&mut self, op: Op) -> Result<(), Fault> {
        match self.errno() {
            None => self.ops.push((op, Outcome::Done)),
            Some(_) if !self.is_unanswered() => return Err(UNEXPLAINED),
            Some(_) => self.ops.extend(self.record.sent_change.then_some((op, Outcome::Unanswered))),
        }
        Ok(())
    }

    /// Only a call on a node that has stopped may fail.
    fn must_not_fail(&self) -> Result<(), Fault> {
        if self.errno().is_none() || self.is_unanswered() { Ok(()) } else { Err(UNEXPLAINED) }
    }

    /// The last name was absent, and the call makes none.
    fn must_find_nothing(&self) -> Result<(), Fault> {
        if self.errno() == Some(Errno::NOENT) || self.is_unanswered() { Ok(()) } else { Err(UNEXPLAINED) }
    }

    /// `None` if the call ended before the last name was found or missed.
    fn walk(&mut self, steps: &[Step], is_end_moot: bool) -> Result<Option<End>, Fault> {
        let mut end = None;
        for step in steps {
            let directory = self.ident(step.directory)?;
            let Some(found) = step.found else { continue };
            let (name, found) =
                (step.number.map(|number| Name { dir: directory, number }), found.map(|it| self.ident(it)));
            let found = found.transpose()?;
            // A directory that has been freed has no names, for anyone.
            if found.is_some() || directory.kind == Kind::Common {
                self.judged(directory, SEARCH, true);
            }
            match name {
                Some(_) if step.is_last && found.is_none() && is_end_moot => {}
                Some(name) => self.sees_names(names::Op::Finds(name, found)),
                None if found.is_none() => {
                    return Err(Fault::Wrong("a directory that is always there was missing"));
                }
                None => {}
            }
            end = step.is_last.then_some(End { directory, name, found });
        }
        Ok(end)
    }

    fn on_paths(&mut self) -> Result<(), Fault> {
        let [first, second] = &self.record.walks;
        // No program learns that these new names were absent at their lookups. What the calls did is judged all the same.
        let is_created = matches!(self.record.call, Call::Open(flags, Some(_)) if flags & O_EXCL != 0)
            && (self.record.sent_change || self.is_unanswered());
        let is_replaced = matches!(self.record.call, Call::Rename(0));
        match (&self.record.call, self.walk(first, is_created)?, self.walk(second, is_replaced)?) {
            (Call::Link, Some(old), Some(new)) => self.link(old, new),
            (Call::Rename(flags), Some(old), Some(new)) => self.rename(old, new, *flags),
            (Call::Link | Call::Rename(_), ..) | (_, None, _) => self.walk_failed(),
            (Call::Mkdir(made), Some(end), _) => self.change_names(names::Op::Make(end.name(), *made), end),
            (Call::Unlink, Some(end), _) => self.change_names(names::Op::Unlink(end.name()), end),
            (Call::Rmdir, Some(end), _) => self.change_names(names::Op::Rmdir(end.name()), end),
            (Call::Open(flags, made), Some(end), _) => self.open(end, *flags, *made),
            (_, Some(End { found: None, .. }), _) => self.must_find_nothing(),
            (_, Some(end), _) if self.errno() == Some(Errno::NOENT) => self.has_gone(end),
            (_, Some(End { found: Some(file), .. }), _) => self.on_file(file),
        }
    }

    /// The name was found, but the call then said that there is none.
    fn has_gone(&mut self, end: End) -> Result<(), Fault> {
        self.sees_names(names::Op::Finds(end.name.ok_or(UNEXPLAINED)?, None));
        Ok(())
    }

    fn walk_failed(&mut self) -> Result<(), Fault> {
        let steps = || self.record.walks.iter().flatten();
        // The last names of a rename are looked up in order, once both walks have reached them.
        let mut failed = Vec::from_iter(steps().filter(|step| step.found.is_none()));
        failed.sort_by_key(|step| step.is_last);
        let failed = failed.first().map(|step| self.ident(step.directory)).transpose()?;
        match (self.errno(), failed) {
            _ if self.is_unanswered() => {}
            (Some(Errno::NOENT), _) if steps().any(|step| step.found == Some(None)) => {}
            (Some(Errno::NOTDIR), _)
                if steps().any(|step| step.found.flatten().is_some_and(|it| !it.is_directory())) => {}
            (Some(Errno::NOENT), Some(directory)) => self.sees_names(names::Op::SeesLinks(directory, 0)),
            (Some(Errno::ACCESS), Some(directory)) => self.judged(directory, SEARCH, false),
            _ => return Err(UNEXPLAINED),
        }
        Ok(())
    }

    fn link(&mut self, old: End, new: End) -> Result<(), Fault> {
        let file = old.found.expect("the second path is walked only then");
        match self.errno() {
            Some(Errno::NOENT) => self.sees_names(names::Op::CannotLink(old.name(), file, new.directory)),
            Some(Errno::PERM) if file.is_directory() => {}
            _ => self.change_names(names::Op::Link(new.name(), file), new)?,
        }
        Ok(())
    }

    fn rename(&mut self, old: End, new: End, flags: u32) -> Result<(), Fault> {
        let rule = match flags {
            libc::RENAME_NOREPLACE => Rename::NoReplace,
            libc::RENAME_EXCHANGE => Rename::Exchange,
            _ => Rename::Replace,
        };
        match self.errno() {
            _ if self.record.sent_change => {}
            Some(Errno::NOENT) if rule == Rename::Exchange && new.found.is_none() => return Ok(()),
            // `lock_rename` goes by the parents through which it has come to each directory.
            Some(Errno::INVAL | Errno::NOTEMPTY)
                if self.record.is_relative && self.census.rivals.may_have_moved(self.record) =>
            {
                reached(OLD_PLACE);
                return Ok(());
            }
            Some(Errno::INVAL | Errno::NOTEMPTY | Errno::ISDIR | Errno::NOTDIR | Errno::EXIST)
                if self.census.rivals.overlap(self.record) =>
            {
                reached(TWO_MOMENTS);
                return Ok(());
            }
            _ => {}
        }
        self.change_names(names::Op::Rename(old.name(), new.name(), rule), old)
    }

    /// `end` is in the directory that the caller must be allowed to change.
    fn change_names(&mut self, op: names::Op, end: End) -> Result<(), Fault> {
        let refusals = [
            Error::NotFound,
            Error::Exists,
            Error::NotDirectory,
            Error::IsDirectory,
            Error::NotEmpty,
            Error::Invalid,
        ];
        let refusal = refusals
            .into_iter()
            .find(|error| self.errno().is_some_and(|it| it.raw_os_error() == error.errno()));
        let is_onto_itself = matches!(&op, names::Op::Rename(from, to, _) if from == to);
        let op = Op::Names(self.record.plot, op);
        match refusal {
            Some(error) => self.ops.push((op, Outcome::Refused(error))),
            None if self.errno() == Some(Errno::ACCESS) => self.judged(end.directory, WRITE | SEARCH, false),
            None => {
                // A rename between two names of one file does nothing, and needs no right.
                let may_do_nothing =
                    is_onto_itself || matches!(self.record.call, Call::Rename(_)) && self.census.has_links;
                self.changes(op)?;
                if self.errno().is_none() && self.record.sent_change && !may_do_nothing {
                    self.judged(end.directory, WRITE | SEARCH, true);
                }
            }
        }
        Ok(())
    }

    fn open(&mut self, end: End, flags: i32, made: Option<Ident>) -> Result<(), Fault> {
        let reads = if flags & O_ACCMODE != O_WRONLY { READ } else { 0 };
        let rights = reads | if flags & (O_ACCMODE | O_TRUNC) != O_RDONLY { WRITE } else { 0 };
        match (made, end.found) {
            (None, None) => self.must_find_nothing(),
            (Some(made), None) => self.create(end, flags, made),
            (Some(made), Some(file)) if made == file => self.create(end, flags, made),
            (_, Some(file)) => {
                match self.errno() {
                    Some(Errno::EXIST) if flags & O_EXCL != 0 => {}
                    Some(Errno::ISDIR) if file.is_directory() => {}
                    Some(Errno::NOTDIR) if flags & O_DIRECTORY != 0 && !file.is_directory() => {}
                    Some(Errno::ACCESS) => self.judged(file, rights, false),
                    Some(Errno::NOENT) if flags & O_CREAT == 0 => self.has_gone(end)?,
                    Some(Errno::NOENT) => self.sees_names(names::Op::SeesLinks(end.directory, 0)),
                    _ if flags & O_TRUNC != 0 => self.changes(Op::File(file, file::Op::Truncate(0)))?,
                    _ => self.must_not_fail()?,
                }
                if self.errno().is_none() {
                    self.judged(file, rights, true);
                }
                Ok(())
            }
        }
    }

    /// Without `O_EXCL`, the request may have come upon a file that another node had just made.
    fn create(&mut self, end: End, flags: i32, made: Ident) -> Result<(), Fault> {
        match self.errno() {
            _ if flags & O_EXCL != 0 => {}
            Some(Errno::EXIST) => return Err(UNEXPLAINED),
            Some(Errno::ACCESS) if self.record.uid != 0 && self.census.rivals.overlap(self.record) => {
                reached(RACED_CREATE);
                return Ok(());
            }
            Some(Errno::ISDIR) => {
                self.sees_names(names::Op::SeesIrregular(end.name()));
                return Ok(());
            }
            _ if self.is_unanswered() && flags & O_TRUNC != 0 => {
                for file in self.census.regular_files(self.record.plot).filter(|file| *file != made) {
                    self.changes(Op::File(file, file::Op::Truncate(0)))?;
                }
            }
            _ => {}
        }
        self.change_names(names::Op::Make(end.name(), made), end)
    }

    fn on_file(&mut self, file: Ident) -> Result<(), Fault> {
        let (record, change) = (self.record, |op| Op::File(file, op));
        match (&record.call, &record.result) {
            (Call::Change(change), _) => return self.change(file, *change),
            (Call::Write(_, noise) | Call::Append(noise), Ok(Answer::Number(count)))
                if *count != noise.length =>
            {
                return Err(Fault::Wrong("the write was short"));
            }
            (Call::Write(offset, noise), _) => return self.changes(change(file::Op::Write(*offset, *noise))),
            (Call::Append(noise), _) => return self.changes(change(file::Op::Append(None, *noise))),
            (Call::Extend(size), _) => return self.changes(change(file::Op::Reserve(*size))),
            (Call::Punch(offset, length), _) => {
                return self.changes(change(file::Op::Punch(*offset..offset + length)));
            }
            (Call::Store(offset, noise), Ok(Answer::Done)) => {
                self.sees_file(file, file::Op::Store(*offset, *noise))
            }
            (Call::Access(rights), Ok(_) | Err(Errno::ACCESS)) => {
                self.judged(file, *rights, record.result.is_ok())
            }
            (Call::Stat, Ok(Answer::Attr(attr))) => self.sees_attr(file, attr)?,
            (Call::SeekEnd, Ok(Answer::Number(size))) => {
                self.sees_file(file, file::Op::SeesSize(*size..=*size));
            }
            (Call::List, Ok(Answer::Names(numbers))) => self.sees_listing(file, numbers)?,
            (Call::List, Err(Errno::NOENT)) => self.sees_names(names::Op::SeesLinks(file, 0)),
            // These ask nobody, so a node that has lost its lease cannot stop them.
            (Call::Load(..) | Call::Store(..) | Call::Read(Reading::Splice, ..), Ok(_))
                if !record.had_lease =>
            {
                reached(NO_LEASE)
            }
            (Call::Load(..) | Call::Store(..), Ok(Answer::BusError)) if record.has_stopped => {}
            (Call::Load(offset) | Call::Store(offset, _), Ok(Answer::BusError)) => {
                self.sees_file(file, file::Op::SeesSize(0..=offset - offset % PAGE));
            }
            (Call::Load(offset), Ok(Answer::Bytes(seen))) => {
                self.sees_file(file, file::Op::SeesMapped(*offset, seen.clone()))
            }
            (Call::Read(_, offset, asked), Ok(Answer::Bytes(seen))) => {
                self.sees_bytes(file, *offset..offset + asked, seen)
            }
            (Call::Mmap, Err(Errno::NODEV)) if !record.can_map => {}
            (Call::Msync | Call::Fsync, Err(Errno::IO)) if record.may_lack_stores => {
                allmend_env::reached(super::dead_mappers::DEAD_MAPPER)
            }
            (Call::Msync, Ok(_)) => self.sees_file(file, file::Op::Fsync),
            (Call::Fsync, Ok(_)) if file.is_directory() => self.sees_names(names::Op::Fsync(file)),
            (Call::Fsync, Ok(_)) => self.confirms(file, file::Op::Fsync, Act::Fsync),
            (Call::Close(true), Ok(_)) => self.confirms(file, file::Op::Confirm, Act::Confirm),
            _ => self.must_not_fail()?,
        }
        Ok(())
    }

    fn change(&mut self, file: Ident, change: Change) -> Result<(), Fault> {
        let (by, is_by_path) = (self.record.uid, self.record.file.is_none());
        match (change, self.errno()) {
            (Change::Size(_), Some(Errno::ISDIR)) if file.is_directory() => {}
            (Change::Size(_), Some(Errno::ACCESS)) if is_by_path => self.judged(file, WRITE, false),
            (Change::Size(size), errno) => {
                self.changes(Op::File(file, file::Op::Truncate(size)))?;
                if is_by_path && errno.is_none() {
                    self.judged(file, WRITE, true);
                }
            }
            (_, Some(Errno::PERM)) if !is_by_path && self.record.is_unasked => {
                self.sees_rights(file, Act::Disowns { by })
            }
            (_, Some(Errno::PERM)) => self.sees_rights(file, Act::Obeys { by, is_obeyed: false }),
            (Change::Mode(mode), _) => self.changes(self.rights(file, Act::Chmod { by, mode }))?,
            (Change::Owner(owner), _) => self.changes(self.rights(file, Act::Chown(owner)))?,
            (Change::Modified(seconds), errno) => {
                self.changes(Op::File(file, file::Op::SetModified(seconds)))?;
                if errno.is_none() {
                    self.sees_rights(file, Act::Obeys { by, is_obeyed: true });
                }
            }
        }
        Ok(())
    }

    fn confirms(&mut self, file: Ident, contents: file::Op, rights: Act) {
        self.sees_file(file, contents);
        self.sees_rights(file, rights);
        self.sees_names(names::Op::Confirm(Some(file)));
    }

    fn sees_attr(&mut self, file: Ident, attr: &Attr) -> Result<(), Fault> {
        if file.kind != Kind::Common {
            self.sees_names(names::Op::SeesLinks(file, attr.nlink));
            // A directory that has been removed is not kept for those who have it open.
            if file.is_directory() && attr.nlink == 0 {
                return Ok(());
            } else if attr.gid != file.serial {
                return Err(Fault::Wrong("the attributes are not the file's"));
            }
        }
        self.sees_rights(file, Act::Sees(Terms { owner: attr.uid, mode: attr.mode & 0o7777 }));
        if file.kind == Kind::Regular {
            self.sees_file(file, file::Op::SeesSize(attr.size..=attr.size));
            if self.judges_times {
                self.sees_file(file, file::Op::SeesModified(attr.mtime));
            }
        }
        Ok(())
    }

    fn sees_listing(&mut self, dir: Ident, numbers: &[u8]) -> Result<(), Fault> {
        for number in 0..self.census.names_per_dir {
            let name = Name { dir, number };
            match numbers.iter().filter(|listed| **listed == number).count() {
                0 => self.sees_names(names::Op::Finds(name, None)),
                1 => self.sees_names(names::Op::Sees(name, Some(Alias::default()))),
                _ => return Err(Fault::Wrong("a name was listed twice")),
            }
        }
        Ok(())
    }

    /// Each page is seen at a moment of its own, and so is the end.
    fn sees_bytes(&mut self, file: Ident, asked: Range<u64>, Seen(bytes): &Seen) {
        let end = asked.start + bytes.len() as u64;
        let part = |range: Range<u64>| {
            bytes.slice((range.start - asked.start) as usize..(range.end - asked.start) as usize)
        };
        for run in Vec::from_iter((asked.start..end).step_by(SECTOR as usize))
            .chunk_by(|at, next| at + SECTOR == *next && next % PAGE != 0)
        {
            let seen = Seen(part(run[0]..end.min(run[run.len() - 1] + SECTOR)));
            self.sees_file(file, file::Op::SeesBytes { offset: run[0], asked: seen.0.len() as u64, seen });
        }
        // On a node that dies, a read may return the part that was cached.
        if end < asked.end && !self.record.has_stopped {
            self.sees_file(file, file::Op::SeesSize(0..=end));
        }
    }
}
