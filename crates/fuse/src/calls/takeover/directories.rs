//! Making up for the moves of directories that nobody heard of while the mount had no node.
//!
//! The kernel may have very many directories, and each costs two locks and a read of the disk. So those in which programs work
//! come before any call, any other comes when a call names it or one below it, and the rest follow at a pace that leaves the node to its jobs.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Pace, failpoint, pause_for, sleep, spawn};
use allmend_fs::FileId;
use futures::future::join_all;
use futures::{StreamExt, stream};
use rustc_hash::FxHashSet;
use zerocopy::IntoBytes;

use super::{RESENT, Succession};
use crate::cache::inodes::{Inode, Name};
use crate::calls::Adapter;
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::moves::can_move;
use crate::calls::names::take_rename;
use crate::protocol::abi::NodeId;
use crate::protocol::request::Request;
use crate::tables::{Note, Tables};

/// So many directories are caught up on in each step, which makes 400 a second.
const IN_A_STEP: usize = 8;
const STEP: Duration = Duration::from_millis(20);

/// So many of those in which programs work are followed at a time. One that takes longer than this makes room for the next.
const FOLLOWED_AT_ONCE: usize = 128;
const FOLLOWING_TURN: Duration = Duration::from_secs(1);

impl Adapter {
    /// Brings the directories that `getcwd` shows to where they are now, since that asks nobody. An open one is an `fchdir` away.
    pub(super) async fn follow_working_directories(&self, succession: &Succession) {
        let numbers = FxHashSet::from_iter(succession.jobs.working_directories().await.into_iter().flatten());
        let all = self.cache.inodes.borrow().all();
        let is_shown = |it: &Rc<Inode>| it.opens.get() > 0 || numbers.contains(&it.file.id.block().0);
        let shown = all.into_iter().filter(|it| can_move(it) && is_shown(it)).collect();
        spawn(self.this.upgrade().expect("it is in use").follow_upwards(shown)).await;
    }

    /// Follows the `next` directories and all above them. It goes level by level, so that a deep one keeps no other waiting.
    async fn follow_upwards(self: Rc<Self>, mut next: VecDeque<Rc<Inode>>) {
        let (mut seen, pace) = (FxHashSet::from_iter(next.iter().map(|it| it.id)), Pace::default());
        let directories = std::iter::from_fn(|| {
            let inode = next.pop_front()?;
            let above = inode.name().and_then(|(parent, _)| self.inode(parent).ok());
            next.extend(above.filter(|it| can_move(it) && seen.insert(it.id)));
            Some(inode)
        });
        let follow = async |inode: Rc<Inode>| {
            pace.step().await;
            if inode.name().is_some() {
                self.be_present_in(&inode);
                pause_for(FOLLOWING_TURN, self.follow(&inode, Cause::Moved(None))).await;
            }
        };
        stream::iter(directories).for_each_concurrent(FOLLOWED_AT_ONCE, follow).await;
    }

    /// Catches up on `inode` if it is a directory, and hears of its moves from now on.
    pub(super) fn be_present_in(&self, inode: &Inode) {
        if is_unheeded(inode) {
            inode.file.presence.get_or_init(|| self.fs.be_present_in(inode.file.id));
        }
    }

    /// For a call that may have come to `dir` by a descriptor, and so has named none of the directories above it.
    pub(super) async fn follow_above(&self, dir: NodeId) {
        if self.inode(dir).is_ok_and(|it| can_move(&it))
            && let Some(nearest) = self.way_up(dir).skip(1).find(|it| is_unheeded(it))
        {
            let this = self.this.upgrade().expect("it is in use");
            // The call may have locked a directory on the way.
            pause_for(FOLLOWING_TURN, spawn(this.follow_upwards([nearest].into()))).await;
        }
    }

    /// Does that for every directory, the open ones at once.
    pub(super) async fn catch_up_on_all(self: Rc<Self>) {
        let mut directories = self.cache.inodes.borrow().all();
        directories.retain(|inode| can_move(inode));
        let pace = Pace::default();
        failpoint("fuse.catch_up.all").await;
        for open in directories.iter().filter(|it| it.opens.get() > 0) {
            pace.step().await;
            self.be_present_in(open);
        }
        for (count, inode) in directories.iter().filter(|inode| is_unheeded(inode)).enumerate() {
            if count % IN_A_STEP == IN_A_STEP - 1 {
                sleep(STEP).await;
            }
            self.be_present_in(inode);
        }
        self.succession().heeds_all.set(true);
        for presence in directories.iter().filter_map(|it| it.file.presence.get()?.as_ref()) {
            presence.take_effect().await;
        }
        self.fs.hear_only_where_present();
    }

    /// Must come before `rename` gives `inode` its new name. If its caller is killed, no successor may get to see the request.
    pub(in crate::calls) fn note_renaming(&self, inode: &Inode, rename: &Request) {
        let Some(succession) = self.succession.get().filter(|_| can_move(inode)) else { return };
        let mut renamed = unanswered_renames(&succession.tables);
        renamed.push([rename.header.unique & !RESENT, inode.id.0]);
        succession.tables.write_note(Note::Renamed, renamed.as_bytes());
    }

    /// Whether an earlier process may have moved a directory's name for `rename`, so that the tables are ahead of the kernel.
    pub(in crate::calls) fn may_have_noted_renaming(&self, rename: &Request) -> bool {
        let is_it = |[unique, _]: [u64; 2]| unique == rename.header.unique & !RESENT;
        self.succession.get().is_some_and(|it| unanswered_renames(&it.tables).into_iter().any(is_it))
    }

    /// The directories that the kernel has under the `target` of a `rename`, if an earlier process has given that name to the
    /// source in the tables. The rename itself may have died with it.
    pub(in crate::calls) fn replaced_on_record(
        &self,
        rename: &Request,
        target: &Name,
    ) -> Option<Vec<FileId>> {
        let is_its = |[unique, _]: &[u64; 2]| *unique == rename.header.unique & !RESENT;
        let noted = unanswered_renames(&self.succession.get()?.tables).into_iter().filter(is_its);
        let mut noted = noted.map(|[_, inode]| NodeId(inode));
        let source = noted
            .next()
            .filter(|it| self.cache.inodes.borrow().called(target).is_some_and(|now| now.id == *it))?;
        Some(noted.filter(|it| *it != source).filter_map(|it| self.file_of(it)).collect())
    }

    /// For a `rename` that an earlier process had begun. It may have reached the tables, and has not reached the kernel.
    pub(super) fn follow_half_made(&self, rename: &Request) {
        let Ok((names, _)) = take_rename(&mut rename.clone()) else { return };
        let moved = names.map(|name| self.cache.inodes.borrow().called(&name).cloned());
        add_strays(&self.succession().tables, moved.iter().flatten().map(|inode| inode.id.0));
        self.follow_noted_strays();
    }

    /// Starts to follow those directories. The note stays until that is done, since this process may end first.
    pub(super) fn follow_noted_strays(&self) {
        let tables = self.succession().tables.clone();
        let noted = tables.note(Note::Strays);
        let inodes =
            noted.as_chunks().0.iter().filter_map(|id| self.inode(NodeId(u64::from_ne_bytes(*id))).ok());
        let following =
            join_all(inodes.filter(|it| can_move(it)).map(|it| self.follow(&it, Cause::HalfRenamed)));
        spawn(async move {
            following.await;
            if tables.note(Note::Strays) == noted {
                tables.write_note(Note::Strays, &[]);
            }
        });
    }
}

impl Succession {
    /// Takes the directories of the last node's unanswered renames for strays. Their marks must still be there.
    pub(super) fn inherit_renames(&self) {
        add_strays(&self.tables, unanswered_renames(&self.tables).into_iter().map(|[_, inode]| inode));
    }
}

/// The part of [`Note::Renamed`] whose requests still have their marks.
fn unanswered_renames(tables: &Tables) -> Vec<[u64; 2]> {
    let noted = tables.note(Note::Renamed);
    let pairs = noted.as_chunks::<16>().0.iter().map(|pair| -> [u64; 2] { zerocopy::transmute!(*pair) });
    pairs.filter(|[unique, _]| tables.begun.records().any(|mark| mark.get(0) == *unique)).collect()
}

fn add_strays(tables: &Tables, inodes: impl Iterator<Item = u64>) {
    let mut strays = tables.note(Note::Strays);
    strays.extend(inodes.flat_map(u64::to_ne_bytes));
    tables.write_note(Note::Strays, &strays);
}

fn is_unheeded(inode: &Inode) -> bool {
    can_move(inode) && inode.file.presence.get().is_none()
}
