//! Giving a tree another label while it is in use.
//!
//! The walk goes from the top down. A directory is relabelled and marked before it is listed, and loses its mark once
//! all that the listing showed is done. **What enters a relabelled directory is done already:** a new file takes the
//! directory's label, and a rename or a link first does the walk's work on whatever it brings. So nothing is left with
//! the old label, and after a crash the marks show where to go on.
//!
//! Every step looks under the inode's lock whether it is still to do, so any number of nodes may help. What cannot be read
//! is not done: the walk goes on with the rest, leaves the marks, and fails.

use std::rc::Rc;

use allmend_env::{self as env, failpoint};
use allmend_format::FileId;
use allmend_format::inode::{Flag, Inode};
use allmend_format::ledger::Entry;
use allmend_format::quota::{Amount, Quota, QuotaId, QuotaState};
use futures::{StreamExt, stream};

use crate::inode::txn::Edit;
use crate::quota::Relabelling;
use crate::space::Reservation;
use crate::{Error, Fs, Listed, Lookup, Result, interrupt};

/// How many entries are listed at a time, and how many of them are relabelled side by side.
const BATCH_ENTRIES: usize = 1024;
const WIDTH: usize = 32;

/// No rename looks further up than this for a relabelled directory.
const ANCESTORS_MAX: usize = 1 << 15;

/// What is left to do for one marked directory.
enum Step {
    ListFrom(FileId, u64),
    Unmark(FileId),
}

impl Fs {
    /// Does all of `walk`.
    pub(super) async fn relabel_tree(&self, walk: Relabelling) -> Result<()> {
        let inner = Some(walk.quota).filter(|_| walk.new == Some(walk.quota));
        let begin = |top: &mut Inode| {
            if top.inner_quota.get() != inner {
                top.inner_quota = inner.into();
                mark(top);
            }
        };
        if self.change_label(walk, walk.top, begin).await? {
            self.relabel_below(walk, walk.top).await
        } else {
            Ok(())
        }
    }

    /// Prepares another try at a rename that has failed with `OtherQuota`. It fails so for good if the two directories'
    /// labels differ, and nothing has changed since the rename was last `refused`.
    pub(crate) async fn catch_up_for_rename(
        &self,
        names: [(FileId, &[u8]); 2],
        refused: &mut Option<([Option<QuotaId>; 2], u64)>,
    ) -> Result<()> {
        let [(from_dir, _), (to_dir, _)] = names;
        let (from, to) = (self.catch_up(from_dir).await?, self.catch_up(to_dir).await?);
        for label in [from, to] {
            self.nest_mere_trash(label).await?;
        }
        let state = ([from, to], self.quotas.table().version);
        if from != to && refused.replace(state) == Some(state) {
            return Err(Error::OtherQuota);
        }
        if let Some(walk) = self.quotas.table().walk().filter(|walk| [from, to] == [walk.new; 2]) {
            for (dir, name) in names {
                if let Lookup::Found(entry) = self.lookup(dir, name).await?
                    && entry.file != walk.top
                    && self.relabel(walk, entry.file, None).await?
                {
                    env::reached("a rename relabelled the tree that it moved");
                    self.relabel_below(walk, entry.file).await?;
                }
            }
        }
        Ok(())
    }

    /// The same for a link of `file` into `dir`.
    pub(crate) async fn catch_up_for_link(&self, file: FileId, dir: FileId) -> Result<()> {
        let label = self.catch_up(dir).await?;
        if let Some(walk) = self.quotas.table().walk().filter(|walk| label == walk.new) {
            self.relabel(walk, file, None).await?;
        }
        self.relabel_unnamed(file, Some(dir)).await?;
        if self.fields(file).await?.quota.get() != label && self.catch_up(dir).await? == label {
            return Err(Error::OtherQuota);
        }
        Ok(())
    }

    /// Does the walk's work for the trash with `label`, if that has no quota and lies in the tree that is being relabelled.
    async fn nest_mere_trash(&self, label: Option<QuotaId>) -> Result<()> {
        let table = self.quotas.table();
        if let Some((walk, trash)) = table.walk().zip(table.outermost_mere_trash(label))
            && trash.outer == walk.old
            && trash.id != walk.quota
            && let Some(top) = self.top_of(trash).await?
            && self.catch_up(top.parent).await? == walk.new
        {
            self.relabel(walk, trash.top, Some(top.parent)).await?;
            if self.fields(trash.top).await?.quota.get() == walk.new {
                self.nest_quota(trash.id, walk.new).await?;
            }
        }
        Ok(())
    }

    /// Does for this node's files that have never had a name what the walk has done for all others.
    pub(super) async fn relabel_all_unnamed(self: Rc<Self>) {
        let Some(_turn) = self.background_turn() else { return };
        let unnamed = |entry| match entry {
            Entry::Orphan(file) if self.is_linkable(file) => Some(file),
            _ => None,
        };
        let files = Vec::from_iter(self.ledger.borrow().entries().filter_map(unnamed));
        for file in files {
            // After a failure, that is done when the file is linked.
            _ = self.relabel_unnamed(file, None).await;
        }
    }

    /// Gives such a `file` the label of the directory that it was made in. If that is gone, it may move to the quota of the one
    /// that it is to be `linked` into, as far as that has room.
    async fn relabel_unnamed(&self, file: FileId, linked: Option<FileId>) -> Result<()> {
        if !self.is_linkable(file) {
            return Ok(());
        }
        let home = self.fields(file).await?.parent;
        let has_home =
            self.could_be_directory(home) && unless_deleted(self.live_directory(home).await)?.is_some();
        let Some(dir) = has_home.then_some(home).or(linked) else { return Ok(()) };
        let label = self.catch_up(dir).await?;
        self.with_space(async |space| {
            let locked = self.exclusive(file).await?;
            if locked.fields().links != 0 || locked.fields().quota.get() == label {
                return Ok(());
            }
            self.write_back(&locked).await?;
            let mut edit = Edit::new(self, &locked, space);
            edit.fields().quota = label.into();
            edit.charge(if has_home { Amount::ZERO } else { Amount::of(&locked.fields()) })?;
            self.commit([edit]).await.map(drop)
        })
        .await
    }

    /// What `dir` hands down. If it lies in a tree that is being relabelled, it and all above it are relabelled first.
    async fn catch_up(&self, dir: FileId) -> Result<Option<QuotaId>> {
        'climb: loop {
            interrupt::between_steps().await?;
            let (mut at, mut fields, mut line) = (dir, self.fields(dir).await?, Vec::new());
            let label = fields.handed_down();
            let Some(walk) = self.quotas.table().walk() else { return Ok(label) };
            while fields.handed_down() == walk.old {
                if fields.inner_quota.get().is_some() || at == self.root() || line.len() > ANCESTORS_MAX {
                    return Ok(label);
                }
                line.push((at, fields.parent));
                at = fields.parent;
                fields = match self.fields(at).await {
                    // What lay in it has been moved out since, or removed.
                    Err(Error::Stale) if self.fields(line[line.len() - 1].0).await?.parent != at => {
                        continue 'climb;
                    }
                    fields => fields?,
                };
            }
            if line.is_empty() || fields.handed_down() != walk.new {
                return Ok(label);
            }
            env::reached("a call relabelled the directories above it");
            for (dir, parent) in line.into_iter().rev() {
                self.relabel(walk, dir, Some(parent)).await?;
                let fields = unless_deleted(self.fields(dir).await)?;
                if fields.is_none_or(|it| it.handed_down() != walk.new) {
                    continue 'climb;
                }
            }
        }
    }

    /// Relabels all that lies below `dir`, which is marked.
    async fn relabel_below(&self, walk: Relabelling, dir: FileId) -> Result<()> {
        let (mut steps, mut damage) = (vec![Step::ListFrom(dir, 0)], Ok(()));
        while let Some(step) = steps.pop() {
            failpoint("fs.quota.between_steps").await;
            interrupt::between_steps().await?;
            drop(self.background_turn().ok_or(Error::Stopped)?);
            let (dir, from) = match step {
                Step::ListFrom(dir, from) => (dir, from),
                Step::Unmark(_) if damage.is_err() => continue,
                Step::Unmark(dir) => {
                    self.change_label(walk, dir, |dir| dir.set(Flag::Relabelling, false)).await?;
                    continue;
                }
            };
            let (mut files, mut next) = (Vec::new(), from);
            let take = |listed: Listed<'_>| {
                if !matches!(listed.name, b"." | b"..") {
                    files.push((listed.file, listed.name.to_vec()));
                }
                next = listed.next;
                files.len() < BATCH_ENTRIES
            };
            match unless_deleted(self.list(dir, from, take).await) {
                Err(error) if error.is_damage() => damage = Err(error),
                listed => _ = listed?,
            }
            steps.push(if files.len() < BATCH_ENTRIES {
                Step::Unmark(dir)
            } else {
                Step::ListFrom(dir, next)
            });
            let relabel = async |(file, name): (FileId, Vec<u8>)| {
                Ok::<_, Error>(self.relabel_entry(walk, file, (dir, &name)).await?.then_some(file))
            };
            // No call's future may be dropped half way, so a failure waits for the others.
            let outcomes: Vec<_> = stream::iter(files).map(relabel).buffer_unordered(WIDTH).collect().await;
            for marked in outcomes {
                match marked {
                    Err(error) if error.is_damage() => damage = Err(error),
                    marked => steps.extend(marked?.map(|dir| Step::ListFrom(dir, 0))),
                }
            }
        }
        damage
    }

    /// [`Fs::relabel`] for a `file` that was listed as `name` in `dir`. If it has another name in a quota that does not lie
    /// within a new one, it is charged to the new one.
    async fn relabel_entry(
        &self,
        walk: Relabelling,
        file: FileId,
        (dir, name): (FileId, &[u8]),
    ) -> Result<bool> {
        if self.relabel(walk, file, None).await? {
            return Ok(true);
        }
        let Some(fields) = unless_deleted(self.fields(file).await)? else {
            // A corrupt inode looks like a deleted one, until a lookup finds that it still has its name.
            return unless_deleted(self.lookup(dir, name).await).map(|_| false);
        };
        let (table, label) = (self.quotas.table(), fields.quota.get());
        let is_limit = walk.new == Some(walk.quota) && table.set_around(walk.new) == walk.new;
        if is_limit && !file.is_directory() && label != walk.new && !self.lies_within(label, walk.top).await?
        {
            let take_over = |inode: &mut Inode| {
                if inode.quota.get() == label {
                    inode.quota = walk.new.into();
                }
            };
            self.change_label(walk, file, take_over).await?;
        }
        Ok(false)
    }

    /// Gives `file` the new label if it has the old one, and still lies in `parent` if one is given. Returns whether it
    /// is a marked directory. A file that has ever had a name in a relabelled directory cannot have left the tree.
    async fn relabel(&self, walk: Relabelling, file: FileId, parent: Option<FileId>) -> Result<bool> {
        let relabel = |inode: &mut Inode| {
            if inode.quota.get() == walk.old && parent.is_none_or(|parent| parent == inode.parent) {
                inode.quota = walk.new.into();
                // The top of an inner quota hands down what it did before.
                if file.is_directory() && inode.inner_quota.get().is_none() {
                    mark(inode);
                }
            }
        };
        self.change_label(walk, file, relabel).await
    }

    /// Lets `change` work on the labels and the mark of `file`, unless `walk` is over. Returns whether it is marked.
    async fn change_label(
        &self,
        walk: Relabelling,
        file: FileId,
        change: impl Fn(&mut Inode),
    ) -> Result<bool> {
        let attempt = async {
            // Other nodes may remember what a directory hands down, and a buffer is charged to the old label.
            let (locked, _access) = self.exclusive_access(file).await?;
            self.write_back(&locked).await?;
            if self.quotas.table().walk() != Some(walk) {
                return Ok(false);
            }
            let labels = |it: &Inode| (it.quota.get(), it.inner_quota.get(), it.has(Flag::Relabelling));
            let space = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, &locked, &space);
            change(edit.fields());
            let is_marked = edit.fields().has(Flag::Relabelling);
            if labels(edit.fields()) != labels(&locked.fields()) {
                self.commit([edit]).await?;
            }
            Ok(is_marked)
        };
        Ok(unless_deleted(attempt.await)?.unwrap_or(false))
    }

    /// Whether `dir` is known to lack the label that its `parent` hands down, with no walk to give it that.
    #[allmend_env::boxed]
    pub async fn is_mislabelled(&self, dir: FileId, parent: FileId) -> Result<bool> {
        let stray_label = async || {
            let (own, above) = (self.live_directory(dir).await?, self.live_directory(parent).await?);
            Ok((own.parent == parent && own.quota.get() != above.handed_down()).then_some(own.quota.get()))
        };
        if self.quotas.table().quotas.is_empty() || unless_deleted(stray_label().await)?.flatten().is_none() {
            return Ok(false);
        }
        let (table, label) = (self.read_quotas().await?, unless_deleted(stray_label().await)?.flatten());
        let is_active = |id| table.quotas.get(&id).is_some_and(|it| it.state == QuotaState::Active);
        Ok(label.is_some_and(|label| label.is_none_or(is_active))
            && table.walk().is_none()
            && self.read_quotas().await?.version == table.version)
    }

    /// The inode of `dir`, which must be a directory that has not been removed.
    pub(crate) async fn live_directory(&self, dir: FileId) -> Result<Inode> {
        match self.fields(dir).await? {
            _ if !dir.is_directory() => Err(Error::NotDirectory),
            fields if fields.links == 0 => Err(Error::NotFound),
            fields => Ok(fields),
        }
    }

    /// The inode at the top of `quota`, unless the directory or the quota has been removed.
    pub(super) async fn top_of(&self, quota: &Quota) -> Result<Option<Inode>> {
        let is_walked = self.quotas.table().walk().is_some_and(|walk| walk.quota == quota.id);
        let top = unless_deleted(self.live_directory(quota.top).await)?;
        Ok(top.filter(|top| is_walked || top.inner_quota.get() == Some(quota.id)))
    }
}

/// Marks a directory that has just been relabelled, unless it is empty.
fn mark(dir: &mut Inode) {
    dir.set(Flag::Relabelling, dir.size != 0);
}

/// `None` for a file that has been deleted. One that cannot be read has not.
pub(crate) fn unless_deleted<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Stale | Error::NotFound) => Ok(None),
        outcome => outcome.map(Some),
    }
}
