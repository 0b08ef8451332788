//! Passing through a directory that a silent node holds, on the way to a file that it does not.
//!
//! Its lock is not to be had before that node's recovery. But all that is durable of the directory can be read: it is in
//! that node's journal, or else at home. Two things are never newer than that:
//!
//! - **Its permissions.** A change of them is durable before anybody hears of it ([`Fs::settle_permissions`]).
//! - **The name of a file whose lock is here.** Names change only under their file's exclusive lock, and that moves only
//!   when they are durable. So a first look finds the file, and a second one, with the file locked, confirms it.
//!
//! A name that is absent, a listing and the directory's times must wait. So does whatever goes wrong here: the usual way
//! is tried all along, and the first answer counts.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::RemappedDisk;
use allmend_env::{failpoint, reached, sleep, spawn};
use allmend_format::inode::Flag;
use allmend_format::item::{DirEntry, xattr_keys};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, BlockKind, FileId, NodeId};
use allmend_journal::Onlooker;
use allmend_locks::Mode;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use super::entries::Target;
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::{Fs, Lock, Permissions, Result, acl};

/// What has been read of a journal is kept until it has gone unused for this long.
const KEEPING_TIME: Duration = Duration::from_secs(1);

/// The pause after a look that has failed.
const PAUSE: Duration = Duration::from_millis(250);

/// No name or ACL needs more tree nodes than this.
const NODES_MAX: usize = 64;

/// The journals of silent nodes that this one is reading.
#[derive(Default)]
pub(crate) struct Journals(RefCell<FxHashMap<NodeId, Rc<Watched>>>);

#[derive(Default)]
struct Watched {
    /// How many looks have begun. Those who come during one share the next.
    looks: Cell<u64>,
    last: Mutex<Option<Onlooker>>,
}

impl Fs {
    /// Returns once `dir` is known to be held by a node that is silent or slow. It may never.
    #[allmend_env::boxed]
    pub async fn until_held_by_silent(&self, dir: FileId) {
        Box::pin(self.locks.until_writer_is_silent(Lock::File(dir).key())).await;
    }

    /// The present permissions of `dir`, if they can be learnt without its holder.
    #[allmend_env::boxed]
    pub async fn permissions_in_passing(&self, dir: FileId) -> Option<Permissions> {
        let tree = self.durable_tree(dir, xattr_keys(acl::ACCESS, &self.superblock)).await?;
        let (fields, acl) = (*tree.root.inode(), tree.xattr(acl::ACCESS).await.ok()?.map(Bytes::from));
        reached("a silent node's directory was checked in passing");
        Some(Permissions::new(&fields, acl))
    }

    /// What `name` in `dir` stands for, if that is a file whose lock can be had.
    pub(super) async fn find_in_passing(&self, dir: FileId, name: &[u8]) -> Option<Target> {
        let look = async || {
            let tree = self.durable_tree(dir, DirEntry::keys(name, &self.superblock)).await?;
            // Another node's commit may have decided a move that this directory does not show yet.
            tree.find(name).await.ok()?.filter(|_| !tree.root.inode().has(Flag::PreparedLink))
        };
        let target = look().await?;
        // A key may be asked for only in a view that has its creator, and no message has brought one along.
        if target.file.creator().is_some_and(|creator| self.cluster.view().standing(creator).is_none()) {
            self.cluster.read_view_number().await.ok()?;
        }
        failpoint("fs.passing.before_lock").await;
        let guard = self.take_lock(Lock::File(target.file).key(), Mode::Shared).await.ok()?;
        let locked = self.load_shared(target.file, guard).await.ok().filter(|it| !it.is_prepared())?;
        let is_confirmed = look().await == Some(target);
        self.cluster.lease().await.ok()?;
        reached("a name was found in a silent node's directory");
        (is_confirmed && !locked.guard().is_void()).then_some(target)
    }

    /// The outcome of the `usual` way to read `dir`, or else what can be found `in_passing`.
    pub(crate) async fn or_in_passing<T>(
        &self,
        dir: FileId,
        usual: impl Future<Output = Result<T>>,
        in_passing: impl AsyncFnOnce() -> Option<T>,
    ) -> Result<T> {
        let pass = async {
            self.until_held_by_silent(dir).await;
            Box::pin(in_passing()).await
        };
        tokio::select! {
            biased;
            outcome = usual => outcome,
            Some(found) = pass, if dir.is_directory() => Ok(found),
        }
    }

    /// For a call that has just changed `file`, whose permissions were `old`. Its lock keeps this node's own programs from
    /// seeing the change meanwhile.
    pub(crate) async fn settle_permissions(&self, file: &Exclusive, old: &Permissions) -> Result<()> {
        if !file.id.is_directory() || file.permissions(self).await? == *old {
            return Ok(());
        }
        // Nobody passes through a directory that is held by birth, so unpacking an archive need not wait.
        if self.locks.is_unheard_of(Lock::File(file.id).key()) {
            file.permissions_changed.set(file.last_change.get());
            return Ok(());
        }
        Ok(self.journal.durable(file.last_change.get()).await?)
    }

    /// The tree of `dir` as it has been durable at some moment of this call, with all the nodes that `keys` need.
    async fn durable_tree(&self, dir: FileId, keys: RangeInclusive<u64>) -> Option<Tree<'_>> {
        // Each earlier holder has written the directory home. Only this one's journal can have anything newer.
        let writer = self.locks.writer(Lock::File(dir).key()).await.ok()??;
        let (logged, homes) = self.look_at_journal(writer, dir).await?;
        let block = async |addr: BlockAddr, kind| {
            let block = match logged.iter().find(|block| block.addr() == addr) {
                Some(block) => block.clone(),
                None => {
                    self.superblock.group_of(addr.into())?;
                    let bytes = homes.read(addr.offset(), BLOCK_BYTES).await.ok()?;
                    Block::verify(&bytes, self.superblock.seal_key, addr).ok()?
                }
            };
            block.is(kind, dir).then_some(block)
        };
        let root = block(dir.block(), BlockKind::Inode).await?;
        let (mut tree, mut unvisited) = (Tree::new(self, root.clone()), vec![root]);
        while let Some(branch) = unvisited.pop() {
            let node = branch.node();
            for index in (node.level() > 0)
                .then(|| node.route(*keys.start())..=node.route(*keys.end()))
                .into_iter()
                .flatten()
            {
                // A node of another version shows that the directory has changed under this look.
                let pointer = node.child(index);
                let child = block(pointer.addr(), BlockKind::Node).await?;
                if child.version() != pointer.version()
                    || child.node().is_empty()
                    || tree.changed.len() == NODES_MAX
                {
                    return None;
                }
                tree.changed.push(child.clone());
                unvisited.push(child);
            }
        }
        self.cluster.lease().await.ok()?;
        (tree.root.inode().links.get() > 0).then_some(tree)
    }

    /// The blocks of `dir` in the journal of `writer`, by a look that begins after this call, and where to read the rest.
    async fn look_at_journal(&self, writer: NodeId, dir: FileId) -> Option<(Vec<Block>, RemappedDisk)> {
        let watch = || {
            spawn(forget_when_unused(self.this.clone(), writer));
            Rc::default()
        };
        let watched: Rc<Watched> =
            self.directories.journals.0.borrow_mut().entry(writer).or_insert_with(watch).clone();
        let (fs, looks_before) = (self.strong(), watched.looks.get());
        // A task, so that no caller's timeout undoes a long look.
        let look = spawn(async move {
            let mut last = watched.last.lock().await;
            if watched.looks.get() == looks_before {
                watched.looks.set(looks_before + 1);
                *last = Onlooker::look(fs.disk.raw(), &fs.superblock, writer, last.take()).await;
                if last.is_none() {
                    sleep(PAUSE).await;
                }
            }
            let look = last.as_ref()?;
            let logged = look.blocks_of(dir.into());
            let verify = |block: &Block| {
                Block::verify(&block.sealed(fs.superblock.seal_key), fs.superblock.seal_key, block.addr())
                    .ok()
            };
            Some((logged.iter().map(verify).collect::<Option<_>>()?, look.homes()))
        });
        look.await
    }
}

async fn forget_when_unused(fs: std::rc::Weak<Fs>, writer: NodeId) -> Option<()> {
    let mut seen = None;
    loop {
        sleep(KEEPING_TIME).await;
        let fs = fs.upgrade()?;
        let mut journals = fs.directories.journals.0.borrow_mut();
        let looks = journals[&writer].looks.get();
        if seen.replace(looks) == Some(looks) {
            return journals.remove(&writer).map(drop);
        }
    }
}
