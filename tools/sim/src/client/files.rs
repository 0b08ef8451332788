//! The calls on the inside of a file.

use std::fmt::Debug;
use std::rc::Rc;

use allmend_env::Instant;
use allmend_fs::{Allocate, Attr, Error, Result, Seek, SetAttr, SetXattr, Time, WriteAt};

use super::call::Span;
use super::{Client, Open};
use crate::dice::{below, between, one_in, pick, pick_any, weighted};
use crate::history::Op;
use crate::kernel::RestsOn;
use crate::model::contents::{Noise, Seen};
use crate::model::file::{Op as File, PERMISSIONS, SET_SECONDS_MAX};
use crate::model::{Kind, names};
use crate::registry::{Known, link_target};
use crate::scenario::BLOCK;

/// No file grows much beyond this, so that reading one whole is cheap.
const FAR: u64 = 3 << 20;

pub const XATTR_NAMES: u8 = 3;

/// Around the edges of sectors, of inline files and of blocks, and now and then far out.
fn any_offset() -> u64 {
    let offset = between(0..=weighted(&[(40, 600), (60, 6000), (80, 40_000), (1, FAR)]));
    offset - offset % pick(&[1, 1, 512, BLOCK, BLOCK])
}

fn any_length() -> u64 {
    let length = between(1..=weighted(&[(200, 100), (300, 5000), (200, 20_000), (8, 150_000), (1, 1 << 20)]));
    length.next_multiple_of(pick(&[1, 1, 1, 512, BLOCK]))
}

pub fn xattr_name(number: u8) -> [u8; 6] {
    [b'u', b's', b'e', b'r', b'.', b'0' + number]
}

impl Client {
    /// A file that this node has seen lately, or else one that it looks up.
    pub(super) async fn any_file(&self) -> Option<Known> {
        let mine = self
            .mount
            .known
            .borrow()
            .iter()
            .rev()
            .filter(|it| it.plot == Some(self.plot))
            .take(5)
            .copied()
            .collect::<Vec<_>>();
        match pick_any(mine).filter(|_| !one_in(3)) {
            Some(known) => Some(known),
            None => self.lookup(self.any_name()).await,
        }
    }

    async fn any_file_or_directory(&self) -> Option<Known> {
        if one_in(6) { Some(self.any_dir()) } else { self.any_file().await }
    }

    pub(super) async fn any_open(&mut self) -> Option<Rc<Open>> {
        match pick_any(self.open.iter().cloned()) {
            Some(open) => Some(open),
            None => self.open_another().await,
        }
    }

    /// Makes a call that only looks at `file`. `None` if the file is gone.
    async fn look<T>(
        &self,
        file: Known,
        what: impl Debug,
        call: impl Future<Output = Result<T>>,
    ) -> Option<(Span, T)> {
        match self.call((&what, file.ident), call).await? {
            (span, Ok(answer)) => return Some((span, answer)),
            (span, Err(Error::Stale)) => self.saw_gone(span, file),
            (_, Err(error)) => panic!("{what:?} of {file:?} failed: {error}"),
        }
        None
    }

    /// Makes a call that changes `file`. What it did is `op`, as `refine` completes it from the answer.
    async fn alter<T>(
        &self,
        file: Known,
        op: File,
        call: impl Future<Output = Result<T>>,
        refine: impl FnOnce(File, &T) -> File,
    ) -> Option<(Span, T)> {
        let bytes = match &op {
            File::Write(_, noise) | File::Append(_, noise) | File::SetXattr(_, noise, _) => noise.length,
            _ => 0,
        };
        let (span, answer) = self.attempt(Op::File(file.ident, op.clone()), bytes, call).await?;
        match &answer {
            Ok(answer) => self.saw(span, Op::File(file.ident, refine(op, answer))),
            Err(Error::Stale) => self.saw_gone(span, file),
            Err(_) => self.record(span, Op::File(file.ident, op), &answer),
        }
        Some((span, answer.ok()?))
    }

    pub(super) async fn getattr(&self, file: Known) -> Option<Attr> {
        if file.ident.kind == Kind::Symlink {
            let (_, target) = self.look(file, "readlink", self.fs.readlink(file.id)).await?;
            assert!(target == link_target(file.ident), "{file:?} points to the wrong place");
        }
        if one_in(2) {
            self.permissions(file).await?;
        }
        let (span, attr) = self.look(file, "getattr", self.fs.getattr(file.id)).await?;
        self.saw_attr(span, &attr);
        Some(attr)
    }

    async fn permissions(&self, file: Known) -> Option<()> {
        if self.fs.remembered_permissions(file.id).is_some() {
            allmend_env::reached("a directory's permissions were known without its owner");
        }
        let (span, found) = self.look(file, "permissions", self.fs.permissions(file.id)).await?;
        let seen =
            File::SeesAttr { size: None, permissions: found.mode & 0o7777, gid: found.gid, modified: None };
        self.saw(span, Op::File(file.ident, seen));
        Some(())
    }

    pub(super) async fn setattr(&self) -> Option<()> {
        let (file, none) = (self.any_file_or_directory().await?, SetAttr::default());
        let (bits, number) = (below(0o1000) as u32 & 0o111, between(1..=SET_SECONDS_MAX as u64) as u32);
        let (op, change) = match below(3) {
            0 => (File::AddPermissions(bits), SetAttr { permissions: Some(PERMISSIONS | bits), ..none }),
            1 => (File::SetGroup(number), SetAttr { gid: Some(number), ..none }),
            _ => (
                File::SetModified(number.into()),
                SetAttr { modified: Some(Time::new(number.into(), 0)), ..none },
            ),
        };
        self.set(file, op, change).await
    }

    pub(super) async fn truncate(&mut self) -> Option<()> {
        let (open, size) = (self.any_open().await?, if one_in(4) { 0 } else { any_offset() });
        self.set(open.known, File::Truncate(size), SetAttr { size: Some(size), ..SetAttr::default() }).await
    }

    async fn set(&self, file: Known, op: File, change: SetAttr) -> Option<()> {
        let (span, attr) = self.alter(file, op, self.fs.setattr(file.id, change), |op, _| op).await?;
        self.saw_attr(span, &attr);
        Some(())
    }

    pub(super) async fn xattr(&self) -> Option<()> {
        let (file, number) = (self.any_file_or_directory().await?, below(XATTR_NAMES.into()) as u8);
        let name = &xattr_name(number);
        match below(8) {
            0..=2 => {
                let value =
                    Noise::draw(between(0..=weighted(&[(20, 60), (10, 3000), (3, 12_000), (1, 65_536)])));
                let rule = pick(&[SetXattr::Either, SetXattr::Either, SetXattr::Create, SetXattr::Replace]);
                let set = self.fs.setxattr(file.id, name, value.bytes(), rule);
                self.alter(file, File::SetXattr(number, value, rule), set, |op, ()| op).await.map(drop)
            }
            3 => {
                let remove = self.fs.removexattr(file.id, name);
                self.alter(file, File::RemoveXattr(number), remove, |op, ()| op).await.map(drop)
            }
            4 => self.listxattr(file).await.map(drop),
            _ => self.getxattr(file, number).await,
        }
    }

    pub(super) async fn getxattr(&self, file: Known, number: u8) -> Option<()> {
        let get = async {
            match self.fs.getxattr(file.id, &xattr_name(number)).await {
                Err(Error::NoAttribute) => Ok(None),
                value => value.map(|value| Some(Seen(value.into()))),
            }
        };
        let (span, value) = self.look(file, "getxattr", get).await?;
        self.saw(span, Op::File(file.ident, File::SeesXattr(number, value)));
        Some(())
    }

    pub(super) async fn listxattr(&self, file: Known) -> Option<Vec<u8>> {
        let (span, names) = self.look(file, "listxattr", self.fs.listxattr(file.id)).await?;
        let number =
            |name: &Vec<u8>| (0..XATTR_NAMES).find(|it| *name == xattr_name(*it)).expect("nobody set it");
        let mut numbers: Vec<_> = names.iter().map(number).collect();
        numbers.sort_unstable();
        self.saw(span, Op::File(file.ident, File::SeesXattrNames(numbers.clone())));
        Some(numbers)
    }

    pub(super) async fn open_another(&mut self) -> Option<Rc<Open>> {
        match self.any_file().await.filter(|file| file.ident.kind == Kind::Regular) {
            Some(file) => self.open(file).await,
            None => self.create(self.any_name()).await,
        }
    }

    pub(super) async fn open(&mut self, file: Known) -> Option<Rc<Open>> {
        let (span, (handle, attr)) = self.look(file, "open", self.fs.open(file.id)).await?;
        self.saw_attr(span, &attr);
        Some(self.keep_open(handle, file))
    }

    pub(super) async fn close(&mut self) -> Option<()> {
        let open = pick_any(self.open.iter().cloned())?;
        self.flush(&open).await?;
        self.open.retain(|other| !Rc::ptr_eq(other, &open));
        Some(())
    }

    pub(super) async fn flush(&self, open: &Open) -> Option<()> {
        let (span, ()) = self.look(open.known, "flush", self.fs.flush(&open.handle)).await?;
        self.saw(span, Op::File(open.known.ident, File::Confirm));
        self.saw(span, Op::Names(open.known.plot?, names::Op::Confirm(Some(open.known.ident))));
        Some(())
    }

    pub(super) async fn fsync(&mut self) -> Option<()> {
        let open = self.any_open().await?;
        let (span, ()) = self.look(open.known, "fsync", self.fs.fsync(&open.handle)).await?;
        self.saw(span, Op::File(open.known.ident, File::Fsync));
        self.saw(span, Op::Names(open.known.plot?, names::Op::Confirm(Some(open.known.ident))));
        Some(())
    }

    pub(super) async fn fsync_directory(&self) -> Option<()> {
        let dir = self.any_dir();
        let (span, ()) = self.look(dir, "fsync", self.fs.fsync_directory(dir.id)).await?;
        for plot in dir.plot.map_or(0..self.farm.scenario.plots, |plot| plot..plot + 1) {
            self.saw(span, Op::Names(plot, names::Op::Fsync(dir.ident)));
        }
        Some(())
    }

    pub(super) async fn read(&mut self) -> Option<()> {
        let open = self.any_open().await?;
        let (offset, length) = if one_in(2) { (0, 64 << 10) } else { (any_offset(), any_length()) };
        self.read_at(&open, offset, length).await
    }

    /// Opens `known` only for as long as one read takes.
    pub(super) async fn read_from_start(&self, known: Known) -> Option<()> {
        let (span, (handle, attr)) = self.look(known, "open", self.fs.open(known.id)).await?;
        self.saw_attr(span, &attr);
        self.read_at(&Open { handle, known }, 0, 64 << 10).await
    }

    pub(super) async fn read_at(&self, open: &Open, offset: u64, asked: u64) -> Option<()> {
        let read = self.fs.read(&open.handle, offset, asked as usize);
        let (span, bytes) = self.look(open.known, ("read", offset, asked), read).await?;
        let seen = Op::File(open.known.ident, File::SeesBytes { offset, asked, seen: Seen(bytes) });
        self.saw_and_cache(span, seen, RestsOn::Pages(open.known.id), Instant::ZERO);
        Some(())
    }

    pub(super) async fn write(&mut self) -> Option<()> {
        let open = self.any_open().await?;
        self.write_to(&open).await
    }

    pub(super) async fn write_to(&self, open: &Open) -> Option<()> {
        let at = if one_in(3) { WriteAt::End } else { WriteAt::Offset(any_offset()) };
        self.write_at(open, at, Noise::draw(any_length())).await
    }

    async fn write_at(&self, open: &Open, at: WriteAt, noise: Noise) -> Option<()> {
        let op = match at {
            WriteAt::Offset(offset) => File::Write(offset, noise),
            WriteAt::End => File::Append(None, noise),
            WriteAt::Within(_) | WriteAt::EndAt(_) => unreachable!("only a kernel asks for these"),
        };
        let landed = |_, offset: &u64| match at {
            WriteAt::Offset(_) | WriteAt::Within(_) | WriteAt::EndAt(_) => File::Write(*offset, noise),
            WriteAt::End => File::Append(Some(*offset), noise),
        };
        let caller: &dyn allmend_fs::Caller =
            if one_in(2) { &allmend_fs::User { uid: 1, gid: 1 } } else { &allmend_fs::Root };
        let write = async {
            let (offset, growth) =
                self.fs.write_for(&open.handle, at, &noise.bytes().to_vec().into(), caller).await?;
            growth.announce(&self.fs).await.map(|()| offset)
        };
        let (_, offset) = self.alter(open.known, op, write, landed).await?;
        assert!(!matches!(at, WriteAt::Offset(asked) if asked != offset), "a write went elsewhere");
        Some(())
    }

    pub(super) async fn scatter(&mut self) -> Option<()> {
        let (open, first) = (self.any_open().await?, any_offset() / BLOCK);
        for block in (first..).step_by(2).take(pick(&[40, 150, 300])) {
            self.write_at(&open, WriteAt::Offset(block * BLOCK), Noise::draw(pick(&[8, BLOCK]))).await?;
        }
        Some(())
    }

    pub(super) async fn allocate(&mut self) -> Option<()> {
        let (open, offset, length) = (self.any_open().await?, any_offset(), any_length().min(64 * BLOCK));
        let (op, allocate) = match below(4) {
            0 => (File::Reserve(0), Allocate::Reserve { keep_size: true }),
            1 => (File::Reserve(offset + length), Allocate::Reserve { keep_size: false }),
            _ => (File::Punch(offset..offset + length), Allocate::Punch),
        };
        self.farm.budget.charge(length / BLOCK);
        let call = self.fs.allocate(&open.handle, allocate, offset, length);
        self.alter(open.known, op, call, |op, ()| op).await.map(drop)
    }

    pub(super) async fn seek(&mut self) -> Option<()> {
        let (open, seek, offset) = (self.any_open().await?, pick(&[Seek::Data, Seek::Hole]), any_offset());
        let call = async {
            match self.fs.seek(&open.handle, seek, offset).await {
                Err(Error::PastEnd) => Ok(None),
                found => found.map(Some),
            }
        };
        let (span, found) = self.look(open.known, ("seek", seek, offset), call).await?;
        self.saw(span, Op::File(open.known.ident, File::SeesSeek(seek, offset, found)));
        Some(())
    }
}
