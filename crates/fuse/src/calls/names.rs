//! Looking names up, making them, moving them and removing them.

use std::rc::Rc;

use allmend_env::{Instant, failpoint};
use allmend_format::inode::{FileKind, PERMISSION_BITS};
use allmend_fs::{Error, Lookup, NewFile, Rename};

use rustix::io::Errno;

use super::moved::{Finding, Tell};
use super::{Answer, Calls, errno};
use crate::cache::nodes::Node;
use crate::kernel::abi::{Inode, MkdirIn, MknodIn, Opcode, Rename2In};
use crate::kernel::caller::Call;
use crate::kernel::device::Reply;
use crate::kernel::request::Request;

/// A file to be made for the sender of `request`.
pub(super) fn new_file(request: &Request, kind: FileKind, mode: u32, umask: u32) -> NewFile<'static> {
    NewFile {
        umask,
        uid: request.header.uid,
        gid: request.header.gid,
        ..NewFile::of(kind, mode & PERMISSION_BITS)
    }
}

impl Calls {
    pub(super) async fn lookup(&self, parent: &Rc<Node>, request: &mut Request) -> Answer {
        let name = request.take_name()?;
        failpoint("fuse.lookup.begin").await;
        let retrying = self.retries.is_retrying(request);
        // A file that is about to lose this name is fetched once, and not first to be read.
        let is_doomed = || self.callers.glance(request.header.thread).takes_a_name_away();
        let (mut judged, mut tell) = (None, Tell::Truth);
        // A look at the caller takes time, so the file is then found afresh.
        let found = loop {
            let mut found = match self.fs.lookup_for(parent.file, &name, is_doomed).await {
                Ok(Lookup::Found(found)) => found,
                Err(Error::Stale) => return Err(Box::pin(self.report_removed_parent(request)).await),
                Err(error) => return Err(errno(error)),
                Ok(Lookup::Absent { valid_until }) => {
                    self.retries.missed(request, &name);
                    return Ok(Reply::Entry(self.cache.tell_absent(parent, name, valid_until)));
                }
            };
            // A guess can end in `ESTALE`, and a thread that is retrying has had its one.
            let to_hold = match found.attr {
                Some(_) => retrying && found.kind != FileKind::Directory,
                None => retrying || tell == Tell::StandIn || !self.may_guess(parent, &found),
            };
            if to_hold {
                found =
                    Box::pin(self.find_and_hold(parent, &name, found, request)).await?.ok_or(Errno::NOENT)?;
            }
            self.retries.found(request, &name, found.file);
            if judged.replace(found.file) == Some(found.file) {
                break found;
            }
            tell = Tell::Truth;
            let finding = Finding { request, parent, name: &name, found: &found };
            if !self.seems_moved(finding) && !self.seems_late(finding) {
                break found;
            }
            tell = Box::pin(self.judge_moved(finding)).await?;
        };
        Ok(Reply::Entry(match (tell, found.attr) {
            (Tell::Absent, _) => return Err(Errno::NOENT),
            (Tell::StandIn, Some(attr)) => self.cache.tell_stand_in(parent, name, &found, &attr),
            (_, Some(attr)) => self.cache.tell_found(parent, name, &found, &attr),
            (_, None) => self.cache.tell_guess(parent, name, &found, request.header.uid),
        }))
    }

    /// The error for a lookup in a directory that has been removed. Another may have taken its place, so the
    /// call is to walk its path again, if it will.
    async fn report_removed_parent(&self, request: &Request) -> Errno {
        let call = Call::of(self.callers.invocation(request.header.thread).await);
        if call.makes_a_name() { Errno::NOENT } else { Errno::STALE }
    }

    /// Opens what `name` stands for, however long that takes and however often it is replaced.
    /// The name may have been recalled meanwhile, so the answer has no validity.
    async fn find_and_hold(
        &self,
        parent: &Node,
        name: &[u8],
        mut found: allmend_fs::Entry,
        request: &Request,
    ) -> Result<Option<allmend_fs::Entry>, Errno> {
        loop {
            match self.fs.open(found.file).await {
                Ok((handle, attr)) => {
                    self.retries.hold(request, handle);
                    let valid_until = Instant::ZERO;
                    let attr = allmend_fs::Attr { valid_until, ..attr };
                    return Ok(Some(allmend_fs::Entry { attr: Some(attr), valid_until, ..found }));
                }
                Err(Error::Stale) => {}
                Err(error) => return Err(errno(error)),
            }
            match self.fs.lookup(parent.file, name).await.map_err(errno)? {
                // The name outlives its file only on a damaged volume.
                Lookup::Found(entry) if entry.file == found.file => return Err(Errno::IO),
                Lookup::Found(entry) => found = entry,
                Lookup::Absent { .. } => return Ok(None),
            }
        }
    }

    pub(super) async fn make(&self, opcode: Opcode, parent: &Rc<Node>, request: &mut Request) -> Answer {
        failpoint("fuse.make.begin").await;
        let new = match opcode {
            Opcode::Mkdir => {
                let MkdirIn { mode, umask } = request.take()?;
                new_file(request, FileKind::Directory, mode, umask)
            }
            Opcode::Mknod => {
                let MknodIn { mode, umask, rdev, .. } = request.take()?;
                let kind = FileKind::from_mode(mode).ok_or(Errno::INVAL)?;
                NewFile { device: rdev, ..new_file(request, kind, mode, umask) }
            }
            _ => new_file(request, FileKind::Symlink, 0o777, 0),
        };
        let name = request.take_name()?;
        let target = if opcode == Opcode::Symlink { request.take_name()? } else { Default::default() };
        let made =
            self.fs.make(parent.file, &name, NewFile { target: &target, ..new }).await.map_err(errno)?;
        Ok(Reply::Entry(self.cache.tell_made(parent, name, &made).1))
    }

    pub(super) async fn link(&self, parent: &Rc<Node>, request: &mut Request) -> Answer {
        let node = self.node(Inode(request.take()?))?;
        let name = request.take_name()?;
        self.refuse_guessed_owner(&node).await?;
        let made = self.fs.link(node.file, parent.file, &name).await.map_err(errno)?;
        if node.is_stand_in {
            return Ok(Reply::Entry(self.cache.tell_linked_stand_in(parent, name, &made).await));
        }
        Ok(Reply::Entry(self.cache.tell_made(parent, name, &made).1))
    }

    pub(super) async fn remove(&self, opcode: Opcode, parent: &Node, request: &mut Request) -> Answer {
        let name = request.take_name()?;
        failpoint("fuse.remove.begin").await;
        let taker = self.taker_in(parent, request);
        let removed = self.fs.remove_for(parent.file, &name, opcode == Opcode::Rmdir, &taker).await;
        self.cache.removed(parent, name, removed.map_err(errno)?).await;
        Ok(Reply::Empty)
    }

    pub(super) async fn rename(&self, opcode: Opcode, parent: &Rc<Node>, request: &mut Request) -> Answer {
        let Rename2In { new_directory, flags, .. } = match opcode {
            Opcode::Rename2 => request.take()?,
            _ => Rename2In { new_directory: request.take()?, ..Default::default() },
        };
        let how = match flags {
            0 => Rename::Replace,
            libc::RENAME_NOREPLACE => Rename::NoReplace,
            libc::RENAME_EXCHANGE => Rename::Exchange,
            _ => return Err(Errno::INVAL),
        };
        self.claims.take(request);
        failpoint("fuse.rename.begin").await;
        let new_parent = self.node(Inode(new_directory))?;
        let (name, new_name) = (request.take_name()?, request.take_name()?);
        let [here, there] = [parent, &new_parent].map(|dir| self.taker_in(dir, request));
        let names = [(parent.file, &*name), (new_parent.file, &*new_name)];
        let files = self.fs.rename_for(names, how, [&here, &there]).await.map_err(errno)?;
        self.cache
            .renamed((parent, name), (&new_parent, new_name), files, how == Rename::Exchange, request.arrived)
            .await;
        Ok(Reply::Empty)
    }

    /// Whether the kernel will ask again before it relies on a file's attributes. It does not for a
    /// link's length, a device's number, or the owner of a file in a sticky directory.
    fn may_guess(&self, parent: &Node, found: &allmend_fs::Entry) -> bool {
        matches!(found.kind, FileKind::Regular | FileKind::Directory)
            && !parent.has_permission_bits(libc::S_ISVTX)
            && !self.cache.find(found.file).is_some_and(|node| node.is_insisted_on())
    }
}
