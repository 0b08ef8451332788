//! What a file server gets wrong, and an exported mount makes up for. See `docs/workstations.md`.
//!
//! - If a client's create finds its name taken, Ganesha opens and empties that file as root. The open is judged as the client's.
//! - Ganesha truncates and links as root. So no truncate keeps set-ID bits, and root links no file that has them.
//! - Ganesha syncs for all its clients through one descriptor. So a sync that has failed goes on failing for that process.
//! - Samba removes or renames an open file by the name that it remembers. That is refused if another file has the name now.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use allmend_fs::{FileId, WRITE};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::{Adapter, Answer, errno};
use crate::cache::inodes::{Inode, Name};
use crate::kernel::Credentials;
use crate::protocol::abi::{CreateIn, InHeader, NodeId, Opcode};
use crate::protocol::request::Request;

#[derive(Default)]
pub struct Servers {
    /// By thread.
    clients: RefCell<FxHashMap<u32, Client>>,
    /// The processes whose sync of a file has failed, since it was last emptied.
    failed_syncs: RefCell<FxHashMap<FileId, Vec<Option<u32>>>>,
    /// What each process of Samba has opened under a name.
    opened: RefCell<FxHashMap<(u32, Name), Weak<Inode>>>,
}

/// The last lookup or create that a thread has made as an ordinary user. An exclusive create always sends one (`LOOKUP_EXCL`).
#[derive(Clone)]
struct Client {
    name: Vec<u8>,
    header: InHeader,
    credentials: Option<Credentials>,
}

/// Takes what is not `is_wanted` out of a `table` that is about to grow.
fn prune<K: Eq + std::hash::Hash, V>(table: &mut FxHashMap<K, V>, is_wanted: impl FnMut(&K, &mut V) -> bool) {
    if table.len() == table.capacity() {
        table.retain(is_wanted);
        table.reserve(table.len());
    }
}

/// The name in a `LOOKUP` or a `CREATE`.
fn name_in(opcode: Opcode, request: &Request) -> &[u8] {
    let start = if opcode == Opcode::Create { size_of::<CreateIn>() } else { 0 };
    request.rest().get(start..).and_then(|rest| rest.split(|byte| *byte == 0).next()).unwrap_or_default()
}

fn if_open(inode: &Weak<Inode>) -> Option<Rc<Inode>> {
    inode.upgrade().filter(|inode| inode.opens.get() > 0)
}

impl Adapter {
    /// Fails if `request` would use root's rights for a client who lacks them.
    pub(super) async fn guard_server(&self, opcode: Opcode, request: &Request) -> Result<(), Errno> {
        match (opcode, request.header.uid) {
            (Opcode::Lookup | Opcode::Create, 1..) => self.note_client(name_in(opcode, request), request),
            (Opcode::Create, 0) => self.create_as_client(name_in(opcode, request), request).await?,
            (Opcode::Open, 0) => self.open_as_client(request).await?,
            (Opcode::Link, 0) => {
                let source = self.inode(NodeId(request.peek()?))?;
                let mode = self.fs.permissions(source.file.id).await.map_err(errno)?.mode;
                if mode & libc::S_ISUID != 0 || mode & libc::S_ISGID != 0 && mode & libc::S_IXGRP != 0 {
                    return Err(Errno::PERM);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn note_client(&self, name: &[u8], request: &Request) {
        let (header, kernel) = (request.header, &self.cache.kernel);
        let credentials = kernel.credentials(header.thread, header.uid, header.gid);
        let mut clients = self.servers.clients.borrow_mut();
        prune(&mut clients, |thread, _| kernel.program_of(*thread).is_some());
        clients.insert(header.thread, Client { name: name.to_vec(), header, credentials });
    }

    async fn open_as_client(&self, request: &Request) -> Result<(), Errno> {
        let (thread, inode) = (request.header.thread, self.inode(request.inode())?);
        let Some(client) = self.servers.clients.borrow_mut().remove(&thread) else { return Ok(()) };
        // Samba has checked the client's rights, and so has Ganesha before it opens a handle.
        if self.samba_process(thread).is_some()
            || inode.name().is_some_and(|(_, name)| name[..] != client.name[..])
            || self.cache.kernel.is_opening_handle(thread).await
        {
            return Ok(());
        }
        self.expect_writer(client, inode.file.id).await
    }

    /// A `CREATE` opens the file that has the name, if the kernel did not know of that.
    async fn create_as_client(&self, name: &[u8], request: &Request) -> Result<(), Errno> {
        let (thread, dir) = (request.header.thread, self.inode(request.inode())?.file.id);
        // An `OPEN` may follow.
        let client = self.servers.clients.borrow().get(&thread).filter(|it| it.name == name).cloned();
        let Some(client) = client.filter(|_| self.samba_process(thread).is_none()) else { return Ok(()) };
        match self.fs.resolve(dir, name).await.map_err(errno)?.0 {
            Some(file) => self.expect_writer(client, file).await,
            None => Ok(()),
        }
    }

    async fn expect_writer(&self, client: Client, file: FileId) -> Result<(), Errno> {
        let permissions = self.fs.permissions(file).await.map_err(errno)?;
        permissions.check(&self.earlier_sender(client.header, client.credentials), WRITE).map_err(errno)
    }

    /// What to say to a sync of `file` by `thread`, which has had this `answer`.
    pub(super) fn repeat_failed_sync(&self, file: FileId, thread: u32, answer: Answer) -> Answer {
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
    pub(super) fn note_emptied(&self, file: FileId) {
        self.servers.failed_syncs.borrow_mut().remove(&file);
    }

    /// The process of `thread`, if it serves an SMB client.
    fn samba_process(&self, thread: u32) -> Option<u32> {
        let program = self.is_exported().then(|| self.cache.kernel.program_of(thread))??;
        program.name.starts_with("smbd").then_some(program.process)
    }

    /// Notes that `thread` has opened `inode`.
    pub(super) fn note_served_open(&self, inode: &Rc<Inode>, thread: u32) {
        if let Some(process) = self.samba_process(thread)
            && let Some(name) = inode.name()
        {
            let mut opened = self.servers.opened.borrow_mut();
            prune(&mut opened, |_, inode| if_open(inode).is_some());
            let key = (process, name);
            // Of two files that it has open under one name, it may mean the older.
            if opened.get(&key).and_then(if_open).is_none() {
                opened.insert(key, Rc::downgrade(inode));
            }
        }
    }

    /// Fails if `thread`, which is about to take `name` away, may mean a file that has lost that name.
    pub(super) async fn expect_served_name(&self, name: &Name, thread: u32) -> Result<(), Errno> {
        let Some(process) = self.samba_process(thread) else { return Ok(()) };
        let meant = self.servers.opened.borrow().get(&(process, name.clone())).and_then(if_open);
        let Some((meant, dir)) = meant.zip(self.file_of(name.0)) else { return Ok(()) };
        match self.fs.resolve(dir, &name.1).await.map_err(errno)?.0 {
            Some(file) if file != meant.file.id => Err(Errno::BUSY),
            _ => Ok(()),
        }
    }

    /// Samba knows of its own renames, and remembers the new name from then on.
    pub(super) fn note_served_rename(&self, from: &Name, to: &Name, thread: u32) {
        if self.samba_process(thread).is_some() {
            let mut opened = self.servers.opened.borrow_mut();
            let moved = Vec::from_iter(opened.extract_if(|(_, name), _| name == from));
            opened.extend(moved.into_iter().map(|((process, _), inode)| ((process, to.clone()), inode)));
        }
    }
}
