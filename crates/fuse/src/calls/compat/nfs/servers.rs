//! What a file server gets wrong, and an exported mount makes up for. See `docs/workstations.md`.
//!
//! - Ganesha truncates and links as root. So no truncate keeps set-ID bits, root links no file that has them, and
//!   Ganesha links only what every writer of the new directory could.
//! - Ganesha syncs for all its clients through one descriptor. So a sync that has failed goes on failing for that process.
//! - Ganesha takes a link's length, handle and target by three walks. So the last two find the link that the first has found.
//! - Samba removes or renames an open file by the name that it remembers. So it may take a name only from a file that it has open.

use std::cell::RefCell;

use allmend_env::{Instant, now};
use allmend_format::inode::FileKind;
use allmend_fs::{Entry, FileId, Permissions};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::Name;
use crate::calls::dentries::sightings::make_room;
use crate::calls::{Adapter, Answer, errno};
use crate::protocol::abi::NodeId;
use crate::protocol::request::Request;

#[derive(Default)]
pub struct Servers {
    /// The symbolic link that each thread's last lookup has found, and when.
    links: RefCell<FxHashMap<u32, (Name, FileId, Instant)>>,
    /// The processes whose sync of a file has failed, since it was last emptied.
    failed_syncs: RefCell<FxHashMap<FileId, Vec<Option<u32>>>>,
}

impl crate::Program {
    /// Whether it is Samba's server, which has a process for each client.
    pub fn is_samba(&self) -> bool {
        self.name.starts_with("smbd")
    }
}

/// Whether each user who may write to `dir` is root, owns `file`, or may read and write it.
fn may_every_writer_link(dir: &Permissions, file: &Permissions) -> bool {
    let allows =
        |bits| file.mode & libc::S_IFMT == libc::S_IFREG && file.acl.is_none() && file.mode & bits == bits;
    let is_teams = dir.acl.is_none() && dir.gid == file.gid && allows(0o060);
    let is_owners = [0, file.uid].contains(&dir.uid) && dir.mode & 0o002 == 0;
    allows(0o066) || is_owners && (dir.mode & 0o020 == 0 || is_teams)
}

impl Adapter {
    /// Fails if root may be making a link for a client who has no right to it (`may_linkat`).
    pub(in crate::calls) async fn guard_served_link(&self, request: &Request) -> Result<(), Errno> {
        let source = self.inode(NodeId(request.peek()?))?;
        let file = self.fs.permissions(source.file.id).await.map_err(errno)?;
        let mode = file.mode;
        let is_set_id = mode & libc::S_ISUID != 0 || mode & libc::S_ISGID != 0 && mode & libc::S_IXGRP != 0;
        if is_set_id && request.header.uid == 0 {
            return Err(Errno::PERM);
        }
        if !self.is_ganesha(request.header.thread) {
            return Ok(());
        }
        let dir = self.fs.permissions(self.inode(request.inode())?.file.id).await.map_err(errno)?;
        may_every_writer_link(&dir, &file).then_some(()).ok_or(Errno::PERM)
    }

    pub(in crate::calls) fn is_ganesha(&self, thread: u32) -> bool {
        let program_of = |thread| self.cache.kernel.program_of(thread);
        program_of(thread).and_then(|it| program_of(it.process)).is_some_and(|it| it.name == "ganesha.nfsd")
    }

    /// The link that `thread` must find under `name`, in place of what is `present`.
    pub(in crate::calls) async fn link_in_hand(
        &self,
        thread: u32,
        name: &Name,
        present: Option<Entry>,
    ) -> Option<Entry> {
        let last = self.servers.links.borrow_mut().remove(&thread);
        let mut former = None;
        if let Some((_, link, _)) =
            last.filter(|(last, link, _)| last == name && present.is_none_or(|it| it.file != *link))
            && self.is_ganesha(thread)
            && self.cache.kernel.is_examining_link(thread).await
        {
            former = self.former_entry(link).await;
        }
        if let Some(link) = former.or(present).filter(|it| it.kind == FileKind::Symlink) {
            let mut links = self.servers.links.borrow_mut();
            make_room(&mut links, |(.., at)| *at);
            links.insert(thread, (name.clone(), link.file, now()));
        }
        former
    }

    /// Whether `thread` is at work on that link, which it then opens by its handle.
    pub(in crate::calls) fn has_link_in_hand(&self, thread: u32, file: FileId) -> bool {
        self.servers.links.borrow().get(&thread).is_some_and(|(_, link, _)| *link == file)
            && self.is_ganesha(thread)
    }

    /// What to say to a sync of `file` by `thread`, which has had this `answer`.
    pub(in crate::calls) fn repeat_failed_sync(&self, file: FileId, thread: u32, answer: Answer) -> Answer {
        let mut failed = self.servers.failed_syncs.borrow_mut();
        if !self.is_exported() || answer.is_ok() && !failed.contains_key(&file) {
            return answer;
        }
        let process = self.cache.kernel.program_of(thread).map(|program| program.process);
        let processes = failed.entry(file).or_default();
        if processes.contains(&process) {
            return answer.and(Err(Errno::IO));
        }
        answer.inspect_err(|_| processes.push(process))
    }

    /// Nothing that was written to `file` before is missed any more.
    pub(in crate::calls) fn note_emptied(&self, file: FileId) {
        self.servers.failed_syncs.borrow_mut().remove(&file);
    }

    /// Fails if `thread`, which is about to take `name` away, may mean a file that has lost that name.
    pub(in crate::calls) async fn expect_served_name(&self, name: &Name, thread: u32) -> Result<(), Errno> {
        let kernel = &*self.cache.kernel;
        let is_samba = self.is_exported() && kernel.program_of(thread).is_some_and(|it| it.is_samba());
        let Some(dir) = self.file_of(name.0).filter(|_| is_samba) else { return Ok(()) };
        let Some(file) = self.fs.resolve(dir, &name.1).await.map_err(errno)?.0 else { return Ok(()) };
        if kernel.holds_without_namesake(thread, file.block().0).await {
            return Ok(());
        }
        // Samba opens a link's target, and not the link. Nor does it open the file in which it keeps a resource fork.
        let forked = name.1.strip_prefix(b"._");
        let is_never_open = forked.is_some()
            || self.fs.permissions(file).await.is_ok_and(|it| it.mode & libc::S_IFMT == libc::S_IFLNK);
        match is_never_open && !kernel.may_hold_former(thread, forked.unwrap_or(&name.1).to_vec()).await {
            true => Ok(()),
            false => Err(Errno::BUSY),
        }
    }
}
