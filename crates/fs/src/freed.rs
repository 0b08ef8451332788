//! The last attributes of the files that have been freed.
//!
//! A program can hold a file without its node's knowing: by `O_PATH`, as a FIFO, or as its working directory. If
//! `held` misses that, the file is freed, and the program may still `fstat` it. Whoever frees a file remembers how it was
//! for a while, and a node that needs to know asks: the last to have held it exclusively, and only then all the others.

use std::cell::{RefCell, RefMut};
use std::time::Duration;

use allmend_env::timeout;
use allmend_format::inode::Inode;
use allmend_format::{FileId, NodeId};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;
use zerocopy::IntoBytes;

use crate::inode::{Exclusive, told_attr};
use crate::volume::unless_gone;
use crate::{Attr, Fs, Lock, Result, peers};

/// How many directories are remembered, and how many other files.
const REMEMBERED_MAX: usize = 16 << 10;

/// How long a silent node is waited for, if no other knows.
const PATIENCE: Duration = Duration::from_secs(5);

/// How long the node that is likely to know is waited for, before the others are asked too.
const LIKELY_PATIENCE: Duration = Duration::from_millis(100);

/// The fields of each inode, or `None` if all other nodes have said that they do not know.
type Remembered = LruCache<FileId, Option<Bytes>, FxBuildHasher>;

/// Directories have a table of their own, so that no flood of files pushes them out.
pub(crate) struct Freed([RefCell<Remembered>; 2]);

impl Default for Freed {
    fn default() -> Self {
        Self(std::array::from_fn(|_| LruCache::with_hasher(REMEMBERED_MAX, FxBuildHasher).into()))
    }
}

impl Freed {
    fn table(&self, file: FileId) -> RefMut<'_, Remembered> {
        self.0[usize::from(file.is_directory())].borrow_mut()
    }

    /// Notes the [`Fs::last_fields`] of `file`, whose deletion has begun. Its lock must still be held.
    pub(crate) fn remember(&self, file: FileId, fields: &Inode) {
        self.table(file).insert(file, Some(Bytes::copy_from_slice(fields.as_bytes())));
    }
}

impl Fs {
    /// The fields of a file that is about to be deleted, with the writes that will now never be written back.
    pub(crate) fn last_fields(&self, file: &Exclusive) -> Inode {
        let (attr, mut fields) = (self.attr(file), file.fields());
        if !file.id.is_directory() {
            (fields.size, fields.blocks) = (attr.size.into(), attr.blocks.into());
            (fields.modified, fields.changed) = (attr.modified, attr.changed);
        }
        fields
    }

    /// How `file`, which has been freed, was at its end. `None` if no node remembers.
    #[allmend_env::boxed]
    pub async fn last_attr(&self, file: FileId) -> Option<Attr> {
        let known = self.freed.table(file).get(&file).cloned();
        let fields = match known {
            Some(fields) => fields,
            None => {
                // A node that gives no answer now may know, so that is not remembered.
                let told = timeout(PATIENCE, self.ask_how_it_ended(file)).await.ok()?.ok()?;
                self.freed.table(file).insert(file, told.clone());
                told
            }
        };
        told_attr(file, &fields?)
    }

    async fn ask_how_it_ended(&self, file: FileId) -> Result<Option<Bytes>> {
        let ask_likely = async {
            let last_writer = self.locks.last_writer(Lock::File(file).key()).await?;
            self.ask_whether_freed(last_writer.or(file.creator()), file).await
        };
        match timeout(LIKELY_PATIENCE, ask_likely).await {
            Ok(Ok(Some(fields))) => Ok(Some(fields)),
            _ => self.ask_whether_freed(self.members(), file).await,
        }
    }

    /// `None` only if each of `nodes` has said that it does not know, or has gone.
    async fn ask_whether_freed(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        file: FileId,
    ) -> Result<Option<Bytes>> {
        let others = nodes.into_iter().filter(|node| *node != self.cluster.me());
        let ask = |node| self.ask(node, peers::FREED, &file);
        let (mut answers, mut outcome) = (FuturesUnordered::from_iter(others.map(ask)), Ok(None));
        while let Some(answer) = answers.next().await {
            match unless_gone(answer).map(Option::flatten) {
                Ok(None) => {}
                Ok(fields) => return Ok(fields),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    pub(crate) fn serve_freed_files(&self) {
        self.serve(peers::FREED, async |fs, _, file: FileId| {
            fs.freed.table(file).get(&file).cloned().flatten()
        });
    }
}
