//! Inodes in memory, and the guards through which they are reached.
//!
//! An inode is in the table from its first use under a lock until that lock leaves the node, so whatever the
//! table holds is current. [`Shared`] proves that it may be read, [`Exclusive`] that it may be changed. A
//! change is an [`Edit`] of the file's [`Tree`], and takes effect when the [`InodeCache`] commits it.
//!
//! An [`Inode`] also has room for what the parts above keep for each file, such as its buffered writes,
//! because all of that must go when the lock does.

mod brief;
mod cache;
mod chain;
mod load;
mod lvb;
mod provisional;
mod tree;
mod txn;

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::inode::{self, FileKind, Flag, PERMISSION_BITS, Time};
use allmend_format::{BLOCK_BYTES, Block, FileId};
use allmend_journal::Lsn;
use allmend_locks::Guard;
use bytes::Bytes;
use tokio::sync::{OwnedRwLockReadGuard, RwLock};
use zerocopy::FromBytes;

pub(crate) use self::brief::BRIEFLY;
pub(crate) use self::cache::{InodeCache, Namespace};
pub(crate) use self::provisional::Provisional;
pub(crate) use self::tree::Tree;
pub(crate) use self::txn::{Edit, Fate};
use crate::data::{Buffer, Openers};
use crate::names::{KnownNames, Name, Ownership};
use crate::{Attr, Error, Result};

/// A file whose lock this node holds.
pub(crate) struct Inode {
    pub id: FileId,
    block: RefCell<Block>,
    /// Writes that the inode does not show yet.
    pub buffer: RefCell<Option<Box<Buffer>>>,
    /// Set while a buffer that was taken off the file is being written back.
    pub writing_back: Cell<bool>,
    /// Keeps readers out of the buffer while a handoff writes it back. The lock cache cannot, since it
    /// admits readers during the handoff of an exclusive lock.
    buffer_latch: OnceCell<Arc<RwLock<()>>>,
    /// All of a small file's bytes, if they were prefetched for a walk.
    pub prefetched: Cell<Option<Bytes>>,
    /// How often it has been locked exclusively here. What was read ahead is good only while this stands still.
    pub exclusive_uses: Cell<u64>,
    /// The tree nodes changed last, which the next holder is likely to want.
    pub recent_nodes: RefCell<Vec<Block>>,
    /// The last transaction that changed it on this node.
    pub last_change: Cell<Lsn>,
    /// The last one that a crash could lose to any effect. One that only confirms durable contents is not such.
    pub last_vital_change: Cell<Lsn>,
    /// The last transaction for another node that its state depends on (see `provisional`).
    pub rests_on: Cell<Lsn>,
    /// The transaction that must be durable before the file's blocks are written: one that has shortened it, or
    /// has said whether its unconfirmed contents landed.
    pub data_waits_for: Cell<Option<Lsn>>,
    /// Until when the file counts as contended.
    contended_until: Instant,
    /// Set when the kernel is given an answer that it may cache, and cleared when it has been recalled.
    pub is_cached_above: Cell<bool>,
    /// For a directory: what this node has done as its owner.
    pub ownership: Ownership,
    /// Its names in directories that other nodes own, as far as they are known.
    pub names: KnownNames,
    /// Set once the file is known to have no capabilities, so that a write need not look for any to remove.
    pub lacks_capabilities: Cell<bool>,
    /// The access ACL, once it has been read, and until it may have changed.
    pub acl: RefCell<Option<Option<Bytes>>>,
    /// The other nodes that have the file open, once that has been asked, and while the lock stays exclusive.
    pub openers: RefCell<Option<Rc<Openers>>>,
    /// Set while a task waits to downgrade the lock (see `brief`).
    is_held_briefly: Cell<bool>,
    /// Set once the lock is on its way out. No answer may be cached from then on.
    pub is_recalled: Cell<bool>,
    /// Set once the lock has gone. Somebody may still have the inode in hand.
    pub evicted: Cell<bool>,
}

impl Inode {
    pub fn new(block: Block, contended_until: Instant, names: Vec<Name>) -> Rc<Self> {
        Rc::new(Self {
            id: block.owner().as_file(),
            block: RefCell::new(block),
            buffer: RefCell::default(),
            writing_back: Cell::new(false),
            buffer_latch: OnceCell::new(),
            prefetched: Cell::default(),
            exclusive_uses: Cell::new(0),
            recent_nodes: RefCell::default(),
            last_change: Cell::default(),
            last_vital_change: Cell::default(),
            rests_on: Cell::default(),
            data_waits_for: Cell::default(),
            contended_until,
            is_cached_above: Cell::new(false),
            ownership: Ownership::default(),
            names: KnownNames::new(names),
            lacks_capabilities: Cell::new(false),
            acl: RefCell::default(),
            openers: RefCell::default(),
            is_held_briefly: Cell::new(false),
            is_recalled: Cell::new(false),
            evicted: Cell::new(false),
        })
    }

    /// The inode's block as of the last transaction.
    pub fn block(&self) -> Block {
        self.block.borrow().clone()
    }

    pub fn set_block(&self, block: Block) {
        self.block.replace(block);
    }

    /// The attributes as of the last transaction.
    pub fn fields(&self) -> inode::Inode {
        *self.block.borrow().inode()
    }

    pub fn kind(&self) -> FileKind {
        self.block.borrow().inode().kind()
    }

    /// The size, with buffered writes.
    pub fn size(&self) -> u64 {
        self.buffer.borrow().as_ref().map_or_else(|| self.fields().size.get(), |buffer| buffer.size)
    }

    /// Whether writes that have returned are still short of their transaction.
    pub fn has_buffered(&self) -> bool {
        self.writing_back.get() || self.buffer.borrow().is_some()
    }

    pub fn buffer_latch(&self) -> Arc<RwLock<()>> {
        self.buffer_latch.get_or_init(Arc::default).clone()
    }

    /// Whether another node has changed it lately.
    pub fn is_contended(&self) -> bool {
        self.contended_until != Instant::ZERO && env::now() < self.contended_until
    }

    /// How long ago the file last changed. This node's wall clock may differ from the one that stamped the
    /// change, so it is good only for guesses.
    pub fn unchanged_for(&self) -> Duration {
        age(self.fields().changed)
    }

    /// When its contents last changed, with buffered writes counted in.
    fn last_written(&self) -> Time {
        self.buffer.borrow().as_ref().map_or_else(|| self.fields().modified, |buffer| buffer.modified)
    }

    /// Whether it is part of a change that a directory's owner decides (see `names::owner`).
    pub fn is_prepared(&self) -> bool {
        let block = self.block.borrow();
        block.inode().has(Flag::PreparedLink) || block.inode().has(Flag::Moving)
    }

    fn is_half_deleted(&self) -> bool {
        self.block.borrow().inode().has(Flag::Deleting)
    }

    /// Fails unless this is a directory that has not been removed.
    pub fn expect_directory(&self) -> Result<()> {
        match self.kind() {
            FileKind::Directory if self.fields().links == 0 => Err(Error::NotFound),
            FileKind::Directory => Ok(()),
            _ => Err(Error::NotDirectory),
        }
    }

    /// Fails unless this is a regular file.
    pub fn expect_regular(&self) -> Result<()> {
        match self.kind() {
            FileKind::Regular => Ok(()),
            FileKind::Directory => Err(Error::IsDirectory),
            _ => Err(Error::Invalid),
        }
    }
}

/// An inode that no node can change while this lives.
pub(crate) struct Shared {
    pub inode: Rc<Inode>,
    _reading_buffer: Option<OwnedRwLockReadGuard<()>>,
    guard: Option<Guard>,
}

impl Shared {
    fn new(inode: Rc<Inode>, guard: Guard) -> Self {
        Self { inode, _reading_buffer: None, guard: Some(guard) }
    }

    pub fn guard(&self) -> &Guard {
        self.guard.as_ref().expect("only a handoff goes without a guard, and it asks for none")
    }
}

impl Deref for Shared {
    type Target = Inode;

    fn deref(&self) -> &Inode {
        &self.inode
    }
}

/// An inode that nobody else can read or change while this lives.
pub(crate) struct Exclusive(Shared);

impl Exclusive {
    fn new(locked: Shared) -> Self {
        locked.prefetched.take();
        locked.exclusive_uses.update(|uses| uses + 1);
        Self(locked)
    }

    pub fn into_guard(self) -> Guard {
        self.0.guard.expect("only a handoff goes without a guard, and it asks for none")
    }

    /// For the handoff of an exclusive lock, during which the lock cache admits no other writer.
    pub fn during_handoff(inode: Rc<Inode>) -> Self {
        Self::new(Shared { inode, _reading_buffer: None, guard: None })
    }
}

impl From<Exclusive> for Shared {
    fn from(locked: Exclusive) -> Self {
        locked.0
    }
}

impl Deref for Exclusive {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

/// The attributes in the `fields` that another node has sent, unless those make no sense.
pub(crate) fn told_attr(file: FileId, fields: &[u8]) -> Option<Attr> {
    let fields = inode::Inode::ref_from_bytes(fields).ok()?;
    FileKind::from_mode(fields.mode.get()).map(|_| fleeting_attr(file, fields))
}

/// The attributes that `fields` give, marked as not to be cached.
fn fleeting_attr(file: FileId, fields: &inode::Inode) -> Attr {
    let (size, blocks) = match (fields.kind(), fields.size.get(), fields.blocks.get()) {
        (FileKind::Directory, _, blocks) => {
            (blocks.saturating_add(1).saturating_mul(BLOCK_BYTES as u64), blocks)
        }
        // The inode's own block counts once it holds data, or `cp` and `tar` would see one big hole.
        (_, size @ 1.., 0) if fields.has(Flag::Inline) => (size, 1),
        (_, size, blocks) => (size, blocks),
    };
    Attr {
        file,
        kind: fields.kind(),
        permissions: fields.mode.get() & PERMISSION_BITS,
        uid: fields.uid.get(),
        gid: fields.gid.get(),
        links: fields.links.get(),
        device: fields.device.get(),
        size,
        blocks,
        accessed: fields.accessed,
        modified: fields.modified,
        changed: fields.changed,
        born: fields.born,
        contended: true,
        valid_until: Instant::ZERO,
    }
}

/// How long ago `time` was, by this node's wall clock.
pub(crate) fn age(time: Time) -> Duration {
    let since_epoch = |time: Time| Duration::new(time.seconds().max(0) as u64, time.nanos());
    since_epoch(now()).saturating_sub(since_epoch(time))
}

/// The time to stamp on a change.
pub(crate) fn now() -> Time {
    env::wall_clock().into()
}
