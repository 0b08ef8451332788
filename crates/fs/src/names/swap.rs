//! Changing a name in a directory that another node holds.
//!
//! The file's lock stays with the asker and the directory's with the holder, so the change lies in
//! two journals. The holder's commit decides it:
//!
//! 1. The asker locks the files, and sees that the names stand for them. From then on nobody else
//!    can give those files a name or take one away.
//! 2. It makes durable that the name which a file gains or loses is *in doubt*.
//! 3. The holder swaps the entries if they are as expected, and answers once that is durable.
//! 4. The asker ends the doubt.
//!
//! If the holder dies, the asker waits for the directory and looks: by step 1, an entry that changed
//! was changed by this request, so it happens once. If the asker dies, the next node to lock the file
//! looks instead; by then no holder accepts the dead node's request any more.
//!
//! A directory is made or removed in the same way. It is empty while its name is in doubt, and stays
//! so, because whoever would look into it or add to it ends the doubt first.

use std::borrow::Cow;
use std::ops::ControlFlow;

use allmend_cluster::Channel;
use allmend_env::{self as env, failpoint};
use allmend_format::inode::Flag;
use allmend_format::item::DirEntry;
use allmend_format::{FileId, NodeId};
use allmend_journal::Lsn;
use allmend_locks::Mode;
use serde::{Deserialize, Serialize};

use super::entries::Target;
use super::holder::{LULL, Question, Reach, Streak};
use super::make::Heritage;
use crate::inode::{Exclusive, Shared, now};
use crate::space::Reservation;
use crate::tree::Tree;
use crate::txn::{Edit, Fate};
use crate::{Error, Fs, Permissions, Result, peers};

/// A node that makes this many changes in a row is better off with the lock.
const MONOPOLY_SWAPS: u32 = 16;

/// Entries of one directory to change as one, provided that all are as expected.
#[derive(Serialize, Deserialize)]
pub(super) struct Swap<'a> {
    /// One step, or two for a rename. The first gives a name to, or takes one from, a file that the asker
    /// has locked.
    pub steps: Vec<Step<'a>>,
    /// The directory's permissions by which the asker has judged its caller. The swap fails if they have changed.
    pub permissions: Permissions,
    /// For a new file, what it inherited. The swap fails if the directory now hands down something else.
    pub heritage: Option<Cow<'a, Heritage>>,
}

/// The change of one entry. `None` stands for an absent name.
#[derive(Serialize, Deserialize)]
pub(super) struct Step<'a> {
    pub name: Cow<'a, [u8]>,
    pub expected: Option<Target>,
    pub new: Option<Target>,
}

/// Asks a directory's holder whether a name in doubt exists: whether an entry that hashes like `key` stands
/// for `file`.
#[derive(Serialize, Deserialize)]
struct Names {
    key: u64,
    file: FileId,
}

impl Question for Names {
    const CHANNEL: Channel = peers::NAMES;
    type Answer = bool;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<bool> {
        dir.expect_directory()?;
        let visit = |_, value: &[u8]| match DirEntry::decode(value)?.file == self.file {
            true => Ok(ControlFlow::Break(())),
            false => Ok(ControlFlow::Continue(())),
        };
        Ok(Tree::of(fs, dir).scan(DirEntry::keys_around(self.key), visit).await?.is_some())
    }
}

impl Edit<'_> {
    /// Puts in doubt the name `name` in `dir`, which the file's links already count.
    pub(super) fn doubt(&mut self, dir: FileId, name: &[u8]) {
        let key = *DirEntry::keys(name, &self.tree.fs.superblock).start();
        let fields = self.fields();
        (fields.parent, fields.doubted_key) = (dir, key.into());
        fields.set(Flag::InDoubt, true);
        self.fate = Fate::Listed;
    }
}

impl Fs {
    /// Step 3, wherever the lock of `dir` is by now. False if the entries were not as expected.
    pub(super) async fn swap(&self, dir: FileId, swap: &Swap<'_>, space: &Reservation) -> Result<bool> {
        failpoint("fs.swap.before_doubt_is_durable").await;
        self.journal.durable(self.journal.last()).await?;
        failpoint("fs.swap.before_request").await;
        for redirects in 0.. {
            let node = match self.reach(dir, Mode::Exclusive, redirects).await? {
                Reach::There(node) => node,
                Reach::Here(guard) => {
                    // This node may have become the holder meanwhile.
                    let here = self.provisionally(async |provisional| {
                        let locked = self.load_settled(provisional, dir, guard).await?;
                        self.swap_here(&locked, swap, space).await.map(|lsn| lsn.is_some())
                    });
                    return here.await;
                }
            };
            let answer = self.ask::<Option<bool>>(node, peers::SWAP, &(dir, swap)).await;
            failpoint("fs.swap.after_answer").await;
            if let Some(Some(swapped)) = answer {
                return Ok(swapped);
            }
            self.directories.holders.forget(dir);
            if answer.is_none() && self.has_happened(dir, &swap.steps[0]).await? {
                env::reached("a holder died between its commit and its answer");
                return Ok(true);
            }
        }
        unreachable!("a node that insists gets the lock")
    }

    /// Finds out, by looking at `dir`, whether a holder that died without answering had made `step`.
    async fn has_happened(&self, dir: FileId, step: &Step<'_>) -> Result<bool> {
        let found = match self.resolve(dir, &step.name).await {
            Err(Error::NotFound | Error::Stale) => None,
            found => found?.0,
        };
        Ok(match step.expected {
            Some(locked) => found != Some(locked.file),
            None => found == step.new.map(|locked| locked.file),
        })
    }

    /// Makes `swap` in a directory that is locked here. `None` if the entries were not as expected.
    async fn swap_here(&self, dir: &Exclusive, swap: &Swap<'_>, space: &Reservation) -> Result<Option<Lsn>> {
        dir.expect_directory()?;
        if swap.permissions != dir.permissions(self).await? {
            return Ok(None);
        }
        if let Some(heritage) = &swap.heritage
            && **heritage != Heritage::of(self, dir).await?
        {
            return Ok(None);
        }
        let (time, mut edit) = (now(), Edit::new(self, dir, space));
        for step in &swap.steps {
            if edit.tree.find(&step.name).await? != step.expected {
                return Ok(None);
            }
            edit.set_entry(&step.name, step.new, time).await?;
        }
        self.commit([edit]).await.map(Some)
    }

    /// Step 3 for another node. `None` if this node is not the holder, and then nothing has changed.
    async fn swap_for(&self, asker: NodeId, dir: FileId, swap: &Swap<'_>) -> Option<bool> {
        if !self.is_sound(dir, swap) {
            return None;
        }
        self.room_to_free().await.ok()?;
        let guard = self.as_holder(dir, Mode::Exclusive).await?;
        let swapped = self.provisionally(async |provisional| {
            let locked = provisional.load_exclusive(dir, guard).await?;
            let swapped = self.swap_as_holder(asker, &locked, swap).await;
            provisional.rest_on(locked.last_change.get());
            drop(locked);
            failpoint("fs.swap.holder_before_durable").await;
            Ok(swapped)
        });
        let swapped = match swapped.await {
            // The change may yet be replayed, so this node, which is stopping, must not deny it.
            Err(Error::Stopped) => std::future::pending().await,
            swapped => swapped.ok()?,
        };
        failpoint("fs.swap.holder_before_answer").await;
        self.counters.swaps_served.update(|count| count + 1);
        swapped
    }

    async fn swap_as_holder(&self, asker: NodeId, locked: &Exclusive, swap: &Swap<'_>) -> Option<bool> {
        if locked.is_in_doubt() {
            return None;
        }
        // From here on nobody is shown the old entries, so the change takes effect before the asker
        // is recovered, however long it takes. Whoever ends a dead asker's doubt therefore finds it.
        self.stop_caching(locked).await;
        if !self.cluster.may_serve(asker).await.ok()? {
            return None;
        }
        let swapped = self.swap_here(locked, swap, &Reservation::empty(&self.pool)).await;
        match swapped {
            // This node's own kernel must forget the old entries before anyone can see the new.
            Ok(Some(lsn)) => {
                locked.rests_on.set(lsn);
                self.stop_caching(locked).await;
                if is_monopoly(locked, asker) {
                    locked.guard().set_sticky(false);
                }
            }
            Ok(None) => {}
            Err(_) => locked.guard().set_sticky(false),
        }
        swapped.ok().map(|lsn| lsn.is_some())
    }

    /// Whether `swap`, which came from the network, is one that a node would ask for.
    fn is_sound(&self, dir: FileId, swap: &Swap<'_>) -> bool {
        let is_sound = |step: &Step| {
            let targets = [step.expected, step.new];
            // A directory is only made or removed this way, never moved or replaced.
            let is_plain = swap.steps.len() == 1 && targets.contains(&None);
            DirEntry::is_name(&step.name)
                && step.expected != step.new
                && targets.iter().flatten().all(|target| {
                    (is_plain || !target.is_directory())
                        && target.file != dir
                        && self.is_plausible(target.file)
                })
        };
        swap.steps.len() <= 2 && swap.steps.iter().all(is_sound)
    }

    /// Has this node's kernel forget the entries of `dir`, and keeps it from caching any for a while.
    async fn stop_caching(&self, dir: &Exclusive) {
        dir.tenure.swapped_until.set(Some(env::now() + LULL));
        self.recall_directory(dir).await;
    }

    /// Step 4. If the name in doubt `exists`, the file keeps the link for it; otherwise it loses that link.
    pub(super) async fn end_doubt(&self, file: &Exclusive, exists: bool) -> Result<()> {
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, file, &space).owed();
        edit.fields().set(Flag::InDoubt, false);
        if !edit.fields().has(Flag::Trimming) {
            edit.fate = Fate::Unlisted;
        }
        if !exists {
            edit.lose_name(now())?;
        }
        self.commit([edit]).await.map(drop)
    }

    /// Ends a doubt that was left behind, if there is one. The caller holds no directory above `file`.
    pub(crate) async fn settle_doubt(&self, file: &Exclusive) -> Result<()> {
        if file.is_in_doubt() { Box::pin(self.settle_by_looking(file)).await } else { Ok(()) }
    }

    /// Ends the doubt of `file` by asking its directory whether the name is there.
    async fn settle_by_looking(&self, file: &Exclusive) -> Result<()> {
        env::reached("a name in doubt was settled");
        let (fields, id) = (file.fields(), file.id);
        let could_be = fields.parent.is_directory()
            && (self.is_plausible(fields.parent) || fields.parent == self.root());
        if !could_be || fields.parent == id {
            return Err(self.diagnose(id).await);
        }
        let exists =
            match self.answer(fields.parent, &Names { key: fields.doubted_key.get(), file: id }).await {
                Err(Error::NotFound | Error::Stale) => false,
                answer => answer?.0,
            };
        self.end_doubt(file, exists).await
    }

    pub(super) fn serve_swaps(&self) {
        self.serve_question::<Names>();
        self.serve(peers::SWAP, async |fs, asker, (dir, swap): (FileId, Swap<'static>)| {
            fs.swap_for(asker, dir, &swap).await
        });
    }
}

/// Counts the change that `asker` has just had made, and says whether nobody else makes any.
fn is_monopoly(dir: &Exclusive, asker: NodeId) -> bool {
    let version = dir.block().version();
    let streak = dir.tenure.streak.get().filter(|last| last.node == asker && last.version + 1 == version);
    let swaps = streak.map_or(1, |last| last.swaps + 1);
    dir.tenure.streak.set(Some(Streak { node: asker, version, swaps }));
    swaps >= MONOPOLY_SWAPS
}
