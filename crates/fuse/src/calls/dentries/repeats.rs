//! Repeating another node's rename of an open file, so that `/proc/PID/exe` and `/proc/PID/fd` have the new path.
//!
//! Only a rename in this very kernel moves a file's dentry. So a thread of ours makes that rename on the node's own mount. Its lookups
//! of the two names are answered as things stood before, and its `RENAME` changes nothing on the volume.
//!
//! No successor may carry such a request out, since the old name may be another file's by then. So it asks for a whiteout, which every
//! release refuses. An exchange cannot, so it names [`REPEATER_GROUP`], and any other of root's that does is refused.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::FileId;
use allmend_fs::FileRename;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::count;
use crate::cache::inodes::{Inode, Name};
use crate::calls::names::take_rename;
use crate::calls::{Adapter, Answer};
use crate::kernel::{REPEATER_GROUP, Walk};
use crate::protocol::abi::{InHeader, NodeId, Opcode};
use crate::protocol::notification::Notification;
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// A walk is thwarted only if a directory on its way moves just then.
const TRIES_MAX: usize = 3;

/// The repeats that are under way, by their threads.
#[derive(Default)]
pub struct Repeats(RefCell<FxHashMap<u32, Rc<Repeat>>>);

struct Repeat {
    /// The old name and the new, each as directory and name.
    names: [(FileId, Bytes); 2],
    source: Rc<Inode>,
    /// The open file that gets the old name in an exchange.
    swapped: Option<Rc<Inode>>,
}

impl Repeats {
    pub fn include(&self, thread: u32) -> bool {
        self.0.borrow().contains_key(&thread)
    }
}

impl Adapter {
    /// Gives the files that are open here the names that another node's `rename` has given them.
    pub(crate) async fn hear_of_rename(self: Rc<Self>, rename: FileRename) {
        let [from, to] = rename.names.map(|(dir, name)| (dir, Bytes::from(name)));
        // On a gateway, it is the old path of Samba's descriptor that keeps it from deleting another file of that name.
        let is_followed =
            |it: &Inode| if self.is_exported() { it.executions.get() > 0 } else { it.opens.get() > 0 };
        let open = |file: Option<FileId>, name| {
            let inodes = self.cache.file(file?)?.inodes();
            inodes
                .into_iter()
                .find(|it| is_followed(it) && it.name().is_some_and(|it| self.is_name(&it, name)))
        };
        let repeat = match [open(rename.files[0], &from), open(rename.files[1], &to)] {
            [Some(source), swapped] => Repeat { names: [from, to], source, swapped },
            [None, Some(source)] => Repeat { names: [to, from], source, swapped: None },
            [None, None] => return,
        };
        let repeating = async {
            failpoint("fuse.repeat.begin").await;
            let repeat = Rc::new(repeat);
            for _ in 0..TRIES_MAX {
                if self.try_to_repeat(&repeat).await != Some(Walk::Thwarted) {
                    break;
                }
            }
        };
        self.turns.while_awaited(repeating).await;
    }

    fn is_name(&self, (parent, name): &Name, wanted: &(FileId, Bytes)) -> bool {
        self.file_of(*parent) == Some(wanted.0) && *name == wanted.1
    }

    async fn try_to_repeat(&self, repeat: &Rc<Repeat>) -> Option<Walk> {
        let Repeat { names: [from, to], source, swapped } = &**repeat;
        // The kernel drops whatever it has under the new name. A hard link there has made the rename do nothing.
        let has = async |(dir, name): &(FileId, Bytes)| {
            self.fs.resolve(*dir, name).await.is_ok_and(|(found, _)| found == Some(source.file.id))
        };
        if !has(to).await || has(from).await {
            return None;
        }
        let Some(paths) = self.path_of_name(from).await.zip(self.path_of_name(to).await) else {
            // To this mount the file has been deleted.
            let (parent, name) = source.name().filter(|name| self.is_name(name, from))?;
            self.cache.kernel.notify(Notification::DropDentry(parent, name)).await;
            return None;
        };
        for inode in swapped.iter().chain([source]) {
            self.cache.expire_name(inode).await.then_some(())?;
        }
        let (thread, rename) = self.cache.kernel.repeater(paths.into(), swapped.is_some()).await?;
        self.following.repeats.0.borrow_mut().insert(thread, repeat.clone());
        let end = rename.await;
        self.following.repeats.0.borrow_mut().remove(&thread);
        Some(end)
    }

    async fn path_of_name(&self, (dir, name): &(FileId, Bytes)) -> Option<Vec<Bytes>> {
        let mut path = match self.file_of(NodeId::ROOT) == Some(*dir) {
            true => Vec::new(),
            false => self.path_to(*dir, self.known_place(*dir)).await.ok()??.1,
        };
        path.push(name.clone());
        Some(path)
    }

    /// The answer to a request that is or has been a repeat's, unless it is to have the usual one.
    pub(in crate::calls) fn answer_repeater(&self, opcode: Opcode, request: &Request) -> Option<Answer> {
        let InHeader { thread, uid, gid, .. } = request.header;
        let repeat = self.following.repeats.0.borrow().get(&thread).cloned();
        let is_rename = opcode == Opcode::Rename2;
        match repeat {
            None => (is_rename && (uid, gid) == (0, REPEATER_GROUP)).then_some(Err(Errno::INVAL)),
            Some(repeat) if is_rename => Some(self.note_repeat(&repeat, request)),
            Some(repeat) if opcode == Opcode::Lookup => {
                self.as_before(&repeat, &(request.inode(), request.clone().take_name().ok()?), thread)
            }
            Some(_) => None,
        }
    }

    /// What a lookup of `name` would have said before the rename, if that has changed it. `ENOMEM` ends the repeat, and costs
    /// no dentry its name (`fuse_dentry_revalidate`).
    fn as_before(&self, repeat: &Repeat, name: &Name, thread: u32) -> Option<Answer> {
        let side = repeat.names.iter().position(|it| self.is_name(name, it))?;
        let inodes = self.cache.inodes.borrow();
        let present = inodes.called(name);
        Some(match [Some(&repeat.source), repeat.swapped.as_ref()][side] {
            Some(inode) if inode.has_name(name) && !inode.is_forgotten() => {
                inodes.repeat(inode);
                drop(inodes);
                Ok(Reply::Entry(inode.entry(self.cache.tell_nothing(inode, thread))))
            }
            Some(_) => Err(Errno::NOMEM),
            // Somebody has opened the file by its new name meanwhile, and would lose that.
            None if present.is_some_and(|it| it.file.id == repeat.source.file.id && it.opens.get() > 0) => {
                Err(Errno::NOMEM)
            }
            None => Err(Errno::NOENT),
        })
    }

    fn note_repeat(&self, repeat: &Repeat, request: &Request) -> Answer {
        let ([from, to], _) = take_rename(&mut request.clone())?;
        let new_parent = self.inode(to.0)?;
        repeat.swapped.iter().chain([&repeat.source]).for_each(|inode| self.cache.release_name(inode));
        self.cache.end_absence(&new_parent, &to.1, request.header.thread);
        self.cache.inodes.borrow_mut().rename(from, to, repeat.swapped.is_some());
        count(&self.following.repeated);
        Ok(Reply::Empty)
    }
}
