//! What a file server gets wrong, and an exported mount makes up for, together with the modules in `packaging/gateway/modules`.
//! See `docs/workstations.md`.
//!
//! - Ganesha changes sizes as root, and without its module it links as root. So no truncate keeps set-ID bits, root links no
//!   file that has them, and as root Ganesha links only what every writer of the new directory could.
//! - Ganesha syncs for all its clients through one descriptor. So a sync that has failed goes on failing for that process.
//! - Ganesha takes two handles for two files, and the kernel makes one of each inode. So its module asks for the file's first.
//! - Samba removes or renames an open file by the name that it remembers. So it may take a name only from the file that its
//!   module has last named. The file system compares them under the directory's lock.

use std::cell::RefCell;
use std::sync::Once;

use allmend_env::{Instant, now};
use allmend_fs::{FileHandles, FileId, Permissions};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::Inode;
use crate::calls::dentries::sightings::make_room;
use crate::calls::{Adapter, Answer, errno};
use crate::protocol::abi::NodeId;
use crate::protocol::request::Request;

/// To read this of a file says that the thread's next removal or rename means that file.
const MEANT_ATTRIBUTE: &[u8] = b"system.allmend.meant";

/// Its value is the file's one handle, as the kernel would write it (`fuse_encode_fh`).
const HANDLE_ATTRIBUTE: &[u8] = b"system.allmend.handle";

const NO_MODULE: &str = "Samba has not said which file it means, so it may neither delete nor rename; unless this node has \
                         just taken over, give smb.conf the `preload modules` of the shipped one, and restart Samba";

#[derive(Default)]
pub struct Servers {
    /// The file that each thread has last said it means, and when.
    meant: RefCell<FxHashMap<u32, (FileId, Instant)>>,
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
        if request.header.uid != 0 {
            return Ok(());
        }
        let source = self.inode(NodeId(request.peek()?))?;
        let file = self.fs.permissions(source.file.id).await.map_err(errno)?;
        let mode = file.mode;
        let is_set_id = mode & libc::S_ISUID != 0 || mode & libc::S_ISGID != 0 && mode & libc::S_IXGRP != 0;
        if is_set_id {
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

    /// The value of the attribute `name`, if that is one through which a server's module speaks.
    pub(in crate::calls) fn answer_server(&self, inode: &Inode, name: &[u8], thread: u32) -> Option<Vec<u8>> {
        match name {
            MEANT_ATTRIBUTE => {
                let mut meant = self.servers.meant.borrow_mut();
                make_room(&mut meant, |(_, at)| *at);
                meant.insert(thread, (inode.file.id, now()));
                Some(Vec::new())
            }
            HANDLE_ATTRIBUTE => Some(self.first_handle(inode)),
            _ => None,
        }
    }

    /// The handle that every node prefers for the file of `inode`. If this kernel could not open that, it is the inode's own.
    fn first_handle(&self, inode: &Inode) -> Vec<u8> {
        let (inodes, file) = (self.cache.inodes.borrow(), inode.file.id);
        let first = NodeId(FileHandles::node_id(file, 0));
        let is_usable = inode.id != NodeId::ROOT
            && !inodes.ids.is_disowned(first)
            && inodes.get(first).is_none_or(|it| it.file.id == file);
        let id = if is_usable { first } else { inode.id };
        [(id.0 >> 32) as u32, id.0 as u32, inodes.ids.generation(id, file)].map(u32::to_ne_bytes).concat()
    }

    /// The files from which `thread` may take a name, if it is Samba's. That is none unless its module has spoken.
    pub(in crate::calls) fn meant_by_server(&self, thread: u32) -> Option<Vec<FileId>> {
        let meant = self.servers.meant.borrow().get(&thread).map(|(file, _)| *file);
        if meant.is_none() && !self.is_exported() {
            return None;
        }
        // Another program may have got the id of a thread that has spoken.
        let is_samba = self.cache.kernel.program_of(thread).map_or(meant.is_some(), |it| it.is_samba());
        if is_samba && self.servers.meant.borrow().is_empty() {
            static SAID: Once = Once::new();
            SAID.call_once(|| tracing::warn!("{NO_MODULE}"));
        }
        is_samba.then(|| Vec::from_iter(meant))
    }
}
