//! Renaming.
//!
//! A rename is one transaction under the locks of both names. Those include what it takes to know that no
//! directory ends up below itself: see `lineage`.
//!
//! Directories that many nodes move into each other gather at one owner. Such a move is forwarded without a fetch of
//! its other parent, and a call that loses a directory to another node follows it there.
//! One that keeps losing rests between its tries, or the movers would keep the directories from settling.

use std::time::Duration;

use allmend_env::{self as env, failpoint};
use allmend_format::{FileId, NodeId};
use allmend_locks::Mode;
use futures::future::try_join_all;

use super::entries::check_name;
use super::owner::{Asker, Call, CallId, NewName, Order, TRIES_MAX};
use super::remove::Keeping;
use super::remove::{expect_meant, expect_removable, first_try};
use super::scope::{Origin, Scope};
use crate::inode::txn::Edit;
use crate::inode::{Provisional, now};
use crate::space::Reservation;
use crate::{Caller, Error, Fs, Lock, Rename, Renamed, Result, Root, WRITE, intent};

/// The longest that the move of a directory rests after it has lost a race again.
const BACK_OFF_MAX: Duration = Duration::from_millis(250);

/// The old name and the new, each as directory and name.
type Names<'a> = [(FileId, &'a [u8]); 2];

impl Fs {
    /// Renames `from` in `from_dir` to `to` in `to_dir`.
    #[allmend_env::boxed]
    pub async fn rename(
        &self,
        from_dir: FileId,
        from: &[u8],
        to_dir: FileId,
        to: &[u8],
        rule: Rename,
    ) -> Result<Renamed> {
        self.rename_for([(from_dir, from), (to_dir, to)], rule, &Root).await
    }

    /// [`Fs::rename`], for `caller`.
    #[allmend_env::boxed]
    pub async fn rename_for(&self, names: Names<'_>, rule: Rename, caller: &dyn Caller) -> Result<Renamed> {
        names.iter().try_for_each(|(_, name)| check_name(name))?;
        if let Some(renamed) = intent::inherited_files() {
            // After an update at an owner, the asker does this in a transaction of its own.
            _ = Box::pin(self.stamp_change(renamed.moved)).await;
            return Ok(renamed);
        }
        let mut refused = None;
        loop {
            match self.rename_within_quota(names, rule, caller).await {
                Err(Error::OtherQuota) => Box::pin(self.catch_up_for_rename(names, &mut refused)).await?,
                renamed => {
                    let was_vacant = matches!(renamed, Ok(Renamed { other: None, .. }));
                    self.note_new_name(names[1].0, NewName::Renamed, !was_vacant);
                    return renamed;
                }
            }
        }
    }

    async fn stamp_change(&self, file: FileId) -> Result<()> {
        let (locked, space) = (self.exclusive(file).await?, Reservation::empty(&self.pool));
        self.write_back(&locked).await?;
        let mut edit = Edit::new(self, &locked, &space).owed();
        edit.fields().changed = now();
        self.commit([edit]).await.map(drop)
    }

    async fn rename_within_quota(
        &self,
        names: Names<'_>,
        rule: Rename,
        caller: &dyn Caller,
    ) -> Result<Renamed> {
        let began = env::now();
        self.with_space(async |space| {
            let mut tries = first_try(caller);
            loop {
                let renamed = match self.owners_of(names, tries).await? {
                    [None, None] => {
                        let is_owned = |(dir, _)| self.locks.is_sticky(Lock::File(dir).key());
                        if self.moves_directory(names) && names.into_iter().any(is_owned) {
                            Box::pin(self.own_together(names)).await?;
                        }
                        let origin = Origin::own(began, tries);
                        let here = async |it: &Provisional<'_>| {
                            self.rename_here(it, names, rule, caller, space, origin).await
                        };
                        match self.provisionally(here).await {
                            Err(Error::Contended) => None,
                            renamed => Some(renamed?),
                        }
                    }
                    owners => {
                        Box::pin(self.rename_through(owners, names, rule, caller, space, &mut tries)).await?
                    }
                };
                if let Some(renamed) = renamed {
                    return Ok(renamed);
                }
                tries += 1;
                if (2..TRIES_MAX).contains(&tries) && self.moves_directory(names) {
                    env::sleep((began.elapsed() / 4).min(BACK_OFF_MAX)).await;
                }
            }
        })
        .await
    }

    /// The other nodes that are thought to own the two directories. If there is none, the locks are fetched.
    async fn owners_of(&self, names: Names<'_>, tries: u32) -> Result<[Option<NodeId>; 2]> {
        let [from_dir, to_dir] = names.map(|(dir, _)| dir);
        // An owner that moves a directory takes both parents, so to fetch the other one here would be in vain.
        // But once a try has failed, two owners may be taking them from each other, and the call must choose between those.
        let is_enough =
            |owners: [Option<NodeId>; 2]| tries == 0 && owners != [None; 2] && self.moves_directory(names);
        let known = [from_dir, to_dir].map(|dir| self.known_owner(dir));
        if is_enough(known) {
            return Ok(known);
        }
        let first = self.owner_of(from_dir, tries).await?;
        Ok(match [first, None] {
            _ if to_dir == from_dir => [first; 2],
            owners if is_enough(owners) => owners,
            _ => [first, self.owner_of(to_dir, tries).await?],
        })
    }

    /// Whether a directory probably gets another parent, or is replaced from another parent.
    fn moves_directory(&self, names: Names<'_>) -> bool {
        let is_directory =
            |(dir, name)| self.directories.hints.guess(dir, name).is_some_and(|it| it.is_directory());
        names[0].0 != names[1].0 && names.into_iter().any(is_directory)
    }

    /// Becomes the owner of both directories of a rename, and of those that it moves. If they were only locked, the
    /// next node to want one would take it, and no node would ever have all that a move needs.
    pub(super) async fn own_together(&self, names: Names<'_>) -> Result<()> {
        self.directories.spread.note_tangle();
        let targets = names.into_iter().filter_map(|(dir, name)| self.directories.hints.guess(dir, name));
        let moved = targets.filter(|it| it.is_directory()).map(|it| it.file);
        let take = async |dir| {
            self.owner_of(dir, TRIES_MAX).await?;
            match self.locks.is_sticky(Lock::File(dir).key()) {
                true => Ok(()),
                false => self.own_if_in_demand(&self.exclusive(dir).await?, env::now()).await,
            }
        };
        let own = async |dir| match take(dir).await {
            // The guess was out of date.
            Err(Error::Stale) => Ok(()),
            taken => taken,
        };
        try_join_all(names.into_iter().map(|(dir, _)| dir).chain(moved).map(own)).await.map(drop)
    }

    /// One try at a rename whose directories are thought to have these `owners` on other nodes, one at least.
    async fn rename_through(
        &self,
        owners: [Option<NodeId>; 2],
        names: Names<'_>,
        rule: Rename,
        caller: &dyn Caller,
        space: &Reservation,
        tries: &mut u32,
    ) -> Result<Option<Renamed>> {
        let ([(from_dir, from), (to_dir, to)], hints) = (names, &self.directories.hints);
        let key = |side: usize| Lock::File(names[side].0).key();
        let is_shared = |side: usize| {
            let is_served_here =
                self.inodes.borrow().get(&names[side].0).is_some_and(|it| it.ownership.is_serving());
            let is_unknown =
                self.moves_directory(names) && self.locks.holds(key(side)) != Some(Mode::Exclusive);
            owners[side].is_some() || is_served_here || is_unknown
        };
        // Two shared directories that trade names get one owner. It is the one in the lower slot, so that however
        // many directories are tangled, they all end up on one node and stay there.
        let joins = from_dir != to_dir && is_shared(0) && is_shared(1);
        let rank = |side: usize| {
            let me = (joins && self.locks.is_sticky(key(side))).then(|| self.cluster.me());
            owners[side].or(me).map_or(u32::MAX, |owner| owner.slot.0.into())
        };
        let side = usize::from(rank(1) < rank(0));
        let (dir, Some(owner)) = (names[side].0, owners[side]) else {
            *tries = TRIES_MAX;
            return Ok(None);
        };

        let is_plain = from_dir == to_dir
            || !self.moves_directory(names)
                && (side == 1 || hints.guess(to_dir, to).is_none() && caller.may_remove(None));
        let is_for_owner = names.iter().any(|(dir, name)| self.is_for_owner(*dir, name));
        if *tries == 0
            && is_plain
            && !joins
            && !is_for_owner
            && rule != Rename::Exchange
            && names[0] != names[1]
        {
            let asker = Asker::new(self, dir, owner, caller, space).await?;
            return match side {
                _ if from_dir == to_dir => asker.rename(from, to, rule).await,
                0 => asker.move_out(from, (to_dir, to)).await,
                _ => asker.move_in((from_dir, from), to, rule).await,
            };
        }
        let call = Call::Rename { names: names.map(|(dir, name)| (dir, name.into())), rule, joins };
        self.forward((dir, owner), &call, caller, tries).await
    }

    /// Renames in one transaction here, for this node or another.
    pub(super) async fn rename_here(
        &self,
        provisional: &Provisional<'_>,
        names: Names<'_>,
        rule: Rename,
        caller: &dyn Caller,
        space: &Reservation,
        origin: Origin,
    ) -> Result<Renamed> {
        let scope = self.lock_names(provisional, names, origin).await?;
        self.rename_locked(&scope, names, rule, caller, space, origin.forwarded).await
    }

    /// The same under a `scope` of those names.
    #[allmend_env::boxed]
    pub(super) async fn rename_locked(
        &self,
        scope: &Scope<2>,
        names: Names<'_>,
        rule: Rename,
        caller: &dyn Caller,
        space: &Reservation,
        forwarded: Option<(CallId, Order)>,
    ) -> Result<Renamed> {
        let [(from_dir, from), (to_dir, to)] = names;
        let (moved, other) = (scope.targets[0].ok_or(Error::NotFound)?, scope.targets[1]);
        expect_meant(moved.file, caller)?;
        let renamed = Renamed { moved: moved.file, other: other.map(|other| other.file) };
        match (rule, other) {
            _ if scope.encloses[0] => return Err(Error::Invalid),
            (Rename::NoReplace, Some(_)) => return Err(Error::Exists),
            (Rename::Replace, _) if scope.encloses[1] => return Err(Error::NotEmpty),
            (Rename::Exchange, _) if scope.encloses[1] => return Err(Error::Invalid),
            (Rename::Exchange, None) => return Err(Error::NotFound),
            (Rename::Replace, None) if !caller.may_remove(None) => return Err(Error::Displaced),
            (_, Some(other)) if other == moved => {
                return if caller.may_remove(None) { Ok(renamed) } else { Err(Error::Displaced) };
            }
            _ => {}
        }
        let swapped = other.filter(|_| rule == Rename::Exchange);
        let permissions = async |file| scope.inode(file).permissions(self).await;
        permissions(from_dir).await?.check_removal(caller, &permissions(moved.file).await?)?;
        match other {
            Some(other) => {
                permissions(to_dir).await?.check_removal(caller, &permissions(other.file).await?)?
            }
            None => permissions(to_dir).await?.check_change(caller)?,
        }
        // A directory that gets another parent has its `..` written.
        for target in [Some(moved), swapped].into_iter().flatten() {
            if target.is_directory() && to_dir != from_dir {
                permissions(target.file).await?.check(caller, WRITE)?;
            }
        }
        let labels = [from_dir, to_dir].map(|dir| scope.inode(dir).fields().handed_down());
        for target in [Some(moved), swapped].into_iter().flatten() {
            self.quotas.check_rename(target.file, &scope.inode(target.file).fields(), labels)?;
            self.expect_followers(scope.inode(target.file), caller, forwarded.map(|(id, _)| id)).await?;
        }
        let mut keeping = Keeping { tree: None, age: self.age_of_vacant(to_dir, to) };
        if let (Rename::Replace, Some(replaced)) = (rule, other) {
            expect_removable(scope.inode(replaced.file), moved.is_directory(), caller)?;
            keeping =
                self.before_losing_name(scope.inode(replaced.file), names[1], labels[1], caller).await?;
        } else if let Some(swapped) = swapped {
            self.before_leaving_name(scope.inode(swapped.file), names[1], labels[1]).await;
            keeping.age = self.age_of_vacant(to_dir, to);
        }
        self.before_leaving_name(scope.inode(moved.file), names[0], labels[0]).await;
        let moves_directory =
            from_dir != to_dir && [Some(moved), swapped].iter().flatten().any(|it| it.is_directory());
        let opened = if moves_directory { self.time_of_opening().await } else { now() };
        // Programs publish by renaming what they have written, and expect never to see it empty.
        for target in [Some(moved), swapped].into_iter().flatten() {
            self.write_back(scope.inode(target.file)).await?;
        }

        let time = now();
        let edit = |file| Edit::new(self, scope.inode(file), space);
        let mut edits = vec![edit(from_dir)];
        edits[0].set_entry(from, swapped, time).await?;
        edits.extend((to_dir != from_dir).then(|| edit(to_dir)));
        edits.last_mut().expect("there is one").set_entry(to, Some(moved), time).await?;
        for (target, parent) in [(Some(moved), to_dir), (swapped, from_dir)] {
            let Some(target) = target else { continue };
            let mut edit = edit(target.file);
            edit.fields().changed = time;
            edit.inherit_age(if target == moved { keeping.age } else { self.age_of_vacant(from_dir, from) });
            if target.is_directory() {
                edit.move_into(parent, opened.max(time));
            } else if labels[0] != labels[1] {
                edit.fields().quota = labels[usize::from(parent == to_dir)].into();
            }
            edits.push(edit);
        }
        if let (Rename::Replace, Some(replaced)) = (rule, other) {
            let mut edit = edit(replaced.file);
            edit.lose_name(time)?;
            edit.remover = Some(caller.uid());
            let tree = self
                .note_for_trash(scope.inode(replaced.file), &mut edit, (to_dir, to), keeping, caller)
                .await?;
            edits[usize::from(to_dir != from_dir)].keep_for_paths(tree);
            edits.push(edit);
        }
        failpoint("fs.rename.before_commit").await;
        self.commit_call(forwarded, &scope.inodes, edits, renamed).await?;
        self.directories.hints.note(from_dir, from, swapped);
        self.directories.hints.note(to_dir, to, Some(moved));
        failpoint("fs.rename.after_commit").await;
        Ok(renamed)
    }
}
