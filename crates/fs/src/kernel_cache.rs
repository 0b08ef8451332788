//! What the file system needs of the cache above it, which is the kernel's.

use std::rc::Rc;

use allmend_env::Instant;
use allmend_format::FileId;
use allmend_locks::{Key, Locks, Mode};
use futures::future::LocalBoxFuture;

use crate::inode::Inode;

/// A cache above the file system, which must forget what a lock covers before the lock goes.
pub trait KernelCache {
    /// Writes back and forgets what it may not have under the lock that `file` keeps. Without any lock, that is
    /// the attributes, the contents and the file's own names; of a directory, the contents are the names in it.
    fn recall(&self, file: FileId, recall: Recall) -> LocalBoxFuture<'static, ()>;

    /// The [remembered permissions](crate::Fs::remembered_permissions) of `dir` are about to be false, and so may be its name.
    fn access_ends(&self, _dir: FileId) {}

    /// Whether it has `file` open, and may have less than the `size` that this node has given it. [`Self::extended`] then raises that.
    fn lacks_size(&self, _file: FileId, _size: u64) -> bool {
        false
    }

    /// Another node has extended `file`, which is open here, to `size`.
    fn extended(&self, _file: FileId, _size: u64) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Another node is about to move `dir`. False if the kernel does not have that, and no lookup that is under way will give it.
    fn must_follow(&self, _dir: FileId) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// Another node has moved a directory to `place`. Ready once the kernel has followed, or false if that node should ask again.
    fn moved(&self, _place: crate::Place) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// Another node has renamed a file that may be running. Ready once the kernel shows the new path for it.
    fn renamed(&self, _rename: crate::FileRename) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// A node that had set out to move `dir` has gone without a word.
    fn may_have_moved(&self, _dir: FileId) {}

    /// From now on this node is told when `dir` moves or gets another owner. It may have missed such news so far.
    fn catch_up_on(&self, _dir: FileId) {}

    /// Another node is about to shorten `file`. Ready once no write of it is under way here, and none begins until that `is_over`.
    fn shrinking(&self, _file: FileId, _is_over: LocalBoxFuture<'static, ()>) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Another node has shortened `file`, which is open here, to `size`. It may have grown again since.
    /// That node waits for this, with its own kernel's size of the file locked.
    fn shrunk(&self, _fs: Rc<crate::Fs>, _file: FileId, _size: u64) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Writes to `file` are lost, which its pages may be showing. The lock is held, so this must only begin to drop them.
    fn writes_lost(&self, _file: FileId) {}

    /// Whether it has an inode for `file`.
    fn knows(&self, _file: FileId) -> bool {
        false
    }

    /// Those of `files` that a program is seen to have as a descriptor of any kind, or as its working or root directory.
    fn held_among(&self, _files: Vec<FileId>) -> LocalBoxFuture<'static, Vec<FileId>> {
        Box::pin(async { Vec::new() })
    }

    /// Another node has given a file that it knows another owner or group.
    fn given_away(&self, _attr: crate::Attr) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Whether programs may be storing to pages of `file`, which the file system does not see.
    fn is_mapped(&self, _file: FileId) -> bool {
        false
    }

    /// Writes back the stores so far to these `bytes` of `file`, and drops no page. False if that cannot be done.
    fn write_back(&self, _file: FileId, _bytes: std::ops::Range<u64>) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// How many changes of the bytes or the size of `file` have begun while it may have had dirty pages.
    fn changes_beside_stores(&self, _file: FileId) -> u64 {
        0
    }

    /// Whether `file` is open for writing.
    fn is_being_written(&self, _file: FileId) -> bool {
        false
    }

    /// Whether a program is running from `file`.
    fn is_running(&self, _file: FileId) -> bool {
        false
    }

    /// Waits until the handles that programs have closed so far are dropped, if that can lag behind.
    fn closes_heard(&self) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// The same for the handles of `file` that programs have left at their end, and that a read-ahead still keeps.
    fn ends_heard(&self, _file: FileId) -> LocalBoxFuture<'static, ()> {
        self.closes_heard()
    }

    /// The same for a handle with locks on `file` whose last holder was a mapping, and whose read-ahead still keeps it.
    fn unmappings_heard(&self, _file: FileId) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Records as lost any copy into a mapping of `file` whose page had been dropped. False if that has failed.
    fn record_lost_copies(&self, _file: FileId) -> LocalBoxFuture<'static, bool> {
        Box::pin(async { true })
    }

    /// Has the calls under way wait `until` then even if this node dies. False if they have all failed already.
    fn keep_callers(&self, _until: Instant) -> bool {
        true
    }

    /// The path from the volume's root by which `file` was last reached, for people to read.
    fn path(&self, _file: FileId) -> Option<Vec<u8>> {
        None
    }
}

/// A lock that is being downconverted. Calls that need more than it keeps wait, except in [`Recall::serving`].
pub struct Recall {
    /// What the node has had.
    pub held: Mode,
    /// What it keeps.
    pub keep: Option<Mode>,
    lock: Option<(Locks, Key, Rc<Inode>)>,
}

impl Recall {
    pub(crate) fn of(locks: &Locks, key: Key, held: Mode, keep: Option<Mode>, inode: &Rc<Inode>) -> Self {
        Self { held, keep, lock: Some((locks.clone(), key, inode.clone())) }
    }

    /// For a file whose attributes or names change without its lock leaving this node.
    pub fn in_place() -> Self {
        Self { held: Mode::Shared, keep: None, lock: None }
    }

    /// Whether it is one of those, which leave a regular file's contents alone.
    pub fn is_in_place(&self) -> bool {
        self.lock.is_none()
    }

    /// The size of the file, which the calls that are served meanwhile can change.
    pub fn size(&self) -> u64 {
        self.lock.as_ref().map_or(0, |(.., inode)| inode.size())
    }

    /// Whether the lock has gone with the lease. No call can then have it until this recall has ended.
    pub fn is_void(&self) -> bool {
        self.lock.as_ref().is_some_and(|(locks, key, _)| locks.is_void(*key))
    }

    /// Runs `work`, which may have to wait for calls on the file, and lets those calls have the lock meanwhile.
    /// Returns when they have let go of it. Their answers carry no validity unless the node keeps the lock shared.
    pub async fn serving(&self, work: impl Future<Output = ()>) {
        match &self.lock {
            Some((locks, key, _)) => locks.lend(*key, work).await,
            None => work.await,
        }
    }
}
