//! Choosing node ids.
//!
//! The kernel makes file handles of them, so an id is worked out from its file ([`FileHandles`]), and comes back whenever
//! that file does. **An id is used again only when nothing of its last inode is left:** the kernel has forgotten it, and no
//! task here still holds it. So whoever has a notification on its way for an inode must hold that inode.

use std::rc::{Rc, Weak};

use allmend_format::FileId;
use allmend_fs::FileHandles;
use rustc_hash::FxHashMap;

use super::inodes::Inode;
use crate::protocol::abi::NodeId;
use crate::tables::Tables;
use crate::tables::inodes::InodeRecord;

pub struct Ids {
    handles: FileHandles,
    /// The forgotten inodes that a task may still hold.
    lingering: FxHashMap<NodeId, Weak<Inode>>,
    /// The inodes that a takeover has disowned, and that the kernel may still have.
    disowned: FxHashMap<NodeId, InodeRecord>,
}

impl Ids {
    pub fn new(handles: FileHandles) -> Self {
        Self { handles, lingering: FxHashMap::default(), disowned: FxHashMap::default() }
    }

    /// An id for a further inode of `file`, which has so many `aliases`. Every node prefers the same one, since an NFS
    /// client takes two handles for two files.
    pub fn choose(&self, file: FileId, aliases: usize, is_in_use: impl Fn(NodeId) -> bool) -> NodeId {
        let further = (0..FileHandles::ALIASES).map(|step| (aliases as u64 + step) % FileHandles::ALIASES);
        let mut ids = [0].into_iter().chain(further).map(|alias| NodeId(FileHandles::node_id(file, alias)));
        ids.find(|id| !is_in_use(*id) && !self.lingers(*id) && !self.disowned.contains_key(id))
            .expect("no kernel has millions of inodes for one block")
    }

    pub fn generation(&self, id: NodeId, file: FileId) -> u32 {
        if id == NodeId::ROOT { 0 } else { self.handles.generation(id.0, file) }
    }

    pub fn is_disowned(&self, id: NodeId) -> bool {
        self.disowned.contains_key(&id)
    }

    pub fn lingers(&self, id: NodeId) -> bool {
        self.lingering.get(&id).is_some_and(|inode| inode.strong_count() > 0)
    }

    /// Notes that the kernel has forgotten `inode`, which the caller is about to let go of.
    pub fn retire(&mut self, inode: &Rc<Inode>) {
        if Rc::strong_count(inode) > 1 {
            if self.lingering.len() == self.lingering.capacity() {
                self.lingering.retain(|_, inode| inode.strong_count() > 0);
                self.lingering.reserve(self.lingering.len());
            }
            self.lingering.insert(inode.id, Rc::downgrade(inode));
        }
    }

    /// Keeps the id in `record` from being used until the kernel has forgotten it.
    pub fn disown(&mut self, record: InodeRecord) {
        self.disowned.insert(record.id(), record);
    }

    /// Counts a `FORGET` of an id that may be disowned.
    pub fn forget_disowned(&mut self, tables: &Tables, id: NodeId, lookups: u64) {
        if let Some(record) = self.disowned.get(&id).copied() {
            record.note_forgetting();
            record.set_lookups(record.lookups().saturating_sub(lookups));
            if record.lookups() == 0 {
                self.reclaim(tables, id);
            }
        }
    }

    /// Frees `id`, if it is disowned, for a kernel that says it has no such inode. A crash can have left the count too high,
    /// so one `FORGET` is taken to confirm that. False if none has come.
    pub fn reclaim(&mut self, tables: &Tables, id: NodeId) -> bool {
        let is_gone = self.disowned.get(&id).is_none_or(|record| record.is_being_forgotten());
        if is_gone && let Some(record) = self.disowned.remove(&id) {
            tables.remove_inode(record);
        }
        is_gone
    }
}
