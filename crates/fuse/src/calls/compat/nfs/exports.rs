//! Finding a file by its handle, for `open_by_handle_at` and NFS servers. [`FileHandles`] says what is in one.
//!
//! A kernel that has no inode for a handle looks up `.` under the handle's node id (`fuse_get_dentry`).
//!
//! - **A file's inode is then *anonymous*** until a lookup finds the file under some name. Its dentry is in no directory,
//!   so no walk can come to it, and its attributes and pages are taken back like those of any alias.
//! - **A directory is given only once the kernel has it in its true place.** The node walks there first, through every gate,
//!   as it does after a move (`following`). So the rules for names and for `..` meet no new kind of directory.
//!
//! If the kernel drops that dentry before it acts on the reply, it asks for `..`, lists that parent, and looks up the name
//! that it finds there (`reconnect_path`). That is a lookup like any other.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, sleep};
use allmend_format::FileId;
use allmend_fs::{Attr, FileHandles};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::Inode;
use crate::cache::{Attributes, to_wire};
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::moves::can_move;
use crate::calls::names::in_directory;
use crate::calls::{Adapter, Answer, errno};
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// The kernel turns this into `ESTALE`. To the node itself, that would mean that the caller is coming back.
const GONE: Errno = Errno::NOENT;

/// The kernel forgets an anonymous inode at its last close, so an NFS server asks for the same ids again and again.
const REMEMBERED_MAX: usize = 256 << 10;

/// A directory gets a second inode only while its first cannot be moved (`moves`).
const DIRECTORY_ALIASES_MAX: u64 = 32;

const RIVALS_POLL: Duration = Duration::from_millis(50);
const LINGER_POLL: Duration = Duration::from_millis(1);

/// The files that node ids have lately been found to stand for.
#[derive(Default)]
pub struct Exports(RefCell<FxHashMap<NodeId, FileId>>);

impl Exports {
    fn remember(&self, id: NodeId, file: FileId) {
        let mut files = self.0.borrow_mut();
        if files.len() == REMEMBERED_MAX {
            files.clear();
        }
        files.insert(id, file);
    }
}

/// Whether a `LOOKUP` is for a file handle. No walk sends these names.
pub(in crate::calls) fn is_for_handle(request: &Request) -> bool {
    is_dots(request.rest())
}

fn is_dots(body: &[u8]) -> bool {
    matches!(body, b".\0" | b"..\0")
}

/// What to say in place of an error, to a request with this `opcode` and `body`.
///
/// Of a handle, the kernel turns every error but `ENOMEM` into `ESTALE` (`do_handle_to_path`), which means that the file is gone.
pub fn error_filter(opcode: u32, body: &[u8]) -> fn(Errno) -> Errno {
    if opcode == Opcode::Lookup as u32 && is_dots(body) {
        |error| if matches!(error, GONE | Errno::STALE) { error } else { Errno::NOMEM }
    } else {
        |error| error
    }
}

/// Whether any node may have given `file` this `id`. The handle of a removed directory had better not bring up the one that has
/// its block now: the kernel would refuse that only after it had taken the dentry of the true inode.
fn may_stand_for(id: NodeId, file: FileId) -> bool {
    FileHandles::alias(file, id.0).is_some_and(|alias| !file.is_directory() || alias < DIRECTORY_ALIASES_MAX)
}

impl Adapter {
    pub(in crate::calls) async fn look_up_handle(&self, request: &mut Request) -> Answer {
        let (id, thread) = (request.inode(), request.header.thread);
        if self.cache.kernel.is_ours(thread) {
            // The node's own calls are only for the inodes that the kernel has.
            return Err(GONE);
        }
        self.cache.has_met_handles.set(true);
        let is_parent = request.take_name()? == "..";
        let (inode, attr) =
            if is_parent { self.parent_of(id).await? } else { self.with_id(id, thread).await? };
        let attr = match inode.file.id.is_directory() {
            true => self.connect(&inode).await.inspect_err(|_| self.forget(inode.id, 1))?,
            false => attr,
        };
        let attributes = self.cache.tell_found(&inode, &attr, thread).await;
        Ok(Reply::Entry(inode.entry(attributes)))
    }

    /// The inode that has this very `id`, which is counted, and its file's attributes.
    async fn with_id(&self, id: NodeId, thread: u32) -> Result<(Rc<Inode>, Attr), Errno> {
        loop {
            // The `FORGET` of its last inode may still be in the queue.
            self.cache.hear_background().await;
            let guess = self.file_of(id).or_else(|| self.exports.0.borrow().get(&id).copied());
            let attr = self.fs.find_by_node_id(id.0, guess).await.map_err(in_directory)?;
            let is_gone = self.is_deleted(&attr) && !self.served_listings.has_shown(thread, attr.file);
            if is_gone || !may_stand_for(id, attr.file) {
                return Err(GONE);
            }
            self.exports.remember(id, attr.file);
            if !self.cache.inodes.borrow().ids.lingers(id) {
                let attributes = Attributes::new(to_wire(&attr));
                let inode = self.cache.inodes.borrow_mut().for_handle(Some(id), attr.file, attributes);
                return Ok((inode.ok_or(GONE)?, attr));
            }
            sleep(LINGER_POLL).await;
        }
    }

    /// The same for any inode of the directory that `dir` is in.
    async fn parent_of(&self, dir: NodeId) -> Result<(Rc<Inode>, Attr), Errno> {
        let below = self.fs.getattr(self.file_of(dir).ok_or(GONE)?).await.map_err(in_directory)?;
        let attr = self.fs.getattr(below.parent).await.map_err(in_directory)?;
        let known = self.cache.file(attr.file).map(|file| file.inodes()).unwrap_or_default();
        let best = known.iter().filter(|it| !it.is_private.get()).max_by_key(|it| it.name().is_some());
        let attributes = Attributes::new(to_wire(&attr));
        let inode = self.cache.inodes.borrow_mut().for_handle(best.map(|it| it.id), attr.file, attributes);
        Ok((inode.ok_or(GONE)?, attr))
    }

    /// Has the kernel put the directory `inode` in its place, and returns its attributes as of then. It fails if the directory
    /// has been removed, or moved out of what this mount shows.
    async fn connect(&self, inode: &Rc<Inode>) -> Result<Attr, Errno> {
        if can_move(inode) {
            inode.file.presence.get_or_init(|| self.fs.be_present_in(inode.file.id));
            let has_arrived = tokio::select! {
                biased;
                () = self.yield_to_rivals(inode) => false,
                has_arrived = async { self.follow(inode, Cause::Dropped).await } => has_arrived,
            };
            if !has_arrived {
                return Err(GONE);
            }
        }
        failpoint("fuse.handle.connected").await;
        let attr = self.fs.getattr(inode.file.id).await.map_err(in_directory)?;
        // It may have moved again, and while the kernel trusts a directory's attributes it walks `..` unasked.
        Ok(Attr { valid_until: Instant::ZERO, ..attr })
    }

    /// Returns if the directory `inode` must leave its place to another inode, which the kernel has there.
    ///
    /// Only a directory's first id may displace one, since any other may as well be that of a removed directory. A walk
    /// that finds a trusted name asks nothing, so the trust must end for that.
    async fn yield_to_rivals(&self, inode: &Rc<Inode>) {
        loop {
            for rival in inode.file.inodes() {
                if inode.name().is_none() && rival.name().is_some() && can_move(&rival) {
                    if FileHandles::alias(inode.file.id, inode.id.0) != Some(0) {
                        return;
                    }
                    let this = self.this.upgrade().expect("it is in use");
                    allmend_env::spawn(async move { _ = this.cache.expire_name(&rival).await });
                }
            }
            sleep(RIVALS_POLL).await;
        }
    }

    /// Whether a file only waits to be freed. As on a local file system, one that is open here can still be reached.
    fn is_deleted(&self, attr: &Attr) -> bool {
        let is_open = || self.cache.file(attr.file).is_some_and(|it| it.any_inode(|it| it.opens.get() > 0));
        attr.links == 0 && !is_open()
    }

    /// Keeps a handle from opening a file without a name, whose inode the kernel still has. An `open` by a path must go on,
    /// since the file had that name during the call.
    pub(in crate::calls) async fn refuse_handle_of_deleted(
        &self,
        file: FileId,
        thread: u32,
    ) -> Result<(), Errno> {
        if self.served_listings.has_shown(thread, file) || !self.cache.kernel.is_opening_handle(thread).await
        {
            return Ok(());
        }
        // A last close does not wait for its `RELEASE`.
        self.cache.hear_background().await;
        let attr = self.fs.getattr(file).await.map_err(errno)?;
        if self.is_deleted(&attr) { Err(Errno::STALE) } else { Ok(()) }
    }
}
