//! Telling the nodes that have a file open that it has been renamed.
//!
//! A kernel shows the path of a descriptor or a running program by the name under which it was opened, and never asks. Its node has a
//! pin on the file's lock, which the rename takes anyway. If there is such a pin, it waits for those nodes as a directory's does (`moves`).

use allmend_format::item::DirEntry;
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::inode::Exclusive;
use crate::peers::{Channel, Question};
use crate::{Followers, Fs, Lock, Result};

const RENAMED: Question<FileRename, bool> = Question::new(Channel::FileRenamed).since(13);

/// A rename that has moved a file which another node may have open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRename {
    /// The old name and the new, each as directory and name.
    pub names: [(FileId, Vec<u8>); 2],
    /// The file that each has had, if that is no directory and now has the other.
    pub files: [Option<FileId>; 2],
}

impl Fs {
    /// Whether `file` may be open on another mount than that of its renamer, which is an `asker` or else this node.
    pub(super) async fn is_open_beyond(&self, file: &Exclusive, asker: Option<NodeId>) -> Result<bool> {
        Ok(asker.is_some() && self.is_open(file.id)
            || self.is_in_trust(file.id)
            || self.locks.pinners(file.guard()).await?.into_iter().any(|node| Some(node) != asker))
    }

    /// Tells the other nodes of `rename`, or its `followers`. The caller must hold no lock. False if one that may have a file open was silent.
    #[allmend_env::boxed]
    pub async fn announce_rename(&self, rename: &FileRename, followers: Option<&Followers>) -> bool {
        if let Some(followers) = followers {
            return self.tell_followers(followers, RENAMED, rename).await;
        }
        let tell_listed = async || {
            let mut nodes = Vec::new();
            for file in rename.files.into_iter().flatten() {
                nodes.extend(self.possible_openers(file).await);
            }
            nodes.sort();
            nodes.dedup();
            !join_all(nodes.into_iter().map(|node| self.tell(node, RENAMED, rename))).await.contains(&false)
        };
        // A successor has pinned its open files before it ends the trusts.
        self.tell_between_upgrades(tell_listed, async |_| true).await
    }

    pub(super) async fn possible_openers(&self, file: FileId) -> Vec<NodeId> {
        let key = Lock::File(file).key();
        if self.locks.is_unheard_of(key) {
            return Vec::new();
        }
        let mut nodes = self.locks.holders(key).await.unwrap_or_default();
        // The keepers know nothing of a lock that has never left its creator.
        nodes.extend(file.creator().filter(|it| self.cluster.view().standing(*it).is_some()));
        nodes.retain(|node| *node != self.cluster.me());
        nodes
    }

    pub(crate) fn serve_renames_of_open_files(&self) {
        self.serve(RENAMED, async |fs, _, rename: FileRename| {
            let is_sound =
                |(dir, name): &(FileId, Vec<u8>)| fs.could_be_directory(*dir) && DirEntry::is_name(name);
            if let Some(kernel) = fs.kernel_cache().filter(|_| rename.names.iter().all(is_sound)) {
                kernel.renamed(rename).await;
            }
            true
        });
    }
}
