//! Renaming.
//!
//! A rename is one transaction under the locks of both names. Those include what it takes to know that no
//! directory ends up below itself: see `lineage`.

use allmend_env::failpoint;
use allmend_format::{FileId, NodeId};

use super::entries::check_name;
use super::owner::{Asker, Call, CallId, TRIES_MAX};
use super::remove::expect_removable;
use crate::inode::{Provisional, now};
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Caller, Error, Fs, Rename, Renamed, Result, Root, WRITE};

/// The old name and the new, each as directory and name.
type Names<'a> = [(FileId, &'a [u8]); 2];

impl Fs {
    /// Renames `from` in `from_dir` to `to` in `to_dir`.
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
    pub async fn rename_for(&self, names: Names<'_>, rule: Rename, caller: &dyn Caller) -> Result<Renamed> {
        names.iter().try_for_each(|(_, name)| check_name(name))?;
        self.with_space(async |space| {
            let mut tries = 0;
            while let owners @ ([Some(_), _] | [_, Some(_)]) = self.owners_of(names, tries).await? {
                let ask = self.rename_through(owners, names, rule, caller, space, &mut tries);
                if let Some(renamed) = Box::pin(ask).await? {
                    return Ok(renamed);
                }
                tries += 1;
            }
            self.provisionally(async |it| self.rename_here(it, names, rule, caller, space, None).await).await
        })
        .await
    }

    async fn owners_of(
        &self,
        [(from_dir, _), (to_dir, _)]: Names<'_>,
        tries: u32,
    ) -> Result<[Option<NodeId>; 2]> {
        let first = self.owner_of(from_dir, tries).await?;
        Ok([first, if to_dir == from_dir { first } else { self.owner_of(to_dir, tries).await? }])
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
        let is_shared = |side: usize| {
            let is_served_here =
                self.inodes.borrow().get(&names[side].0).is_some_and(|it| it.tenure.is_serving());
            owners[side].is_some() || is_served_here
        };
        // Two shared directories that trade names get one owner. All nodes pick the same, so that they stay there.
        let joins = from_dir != to_dir && is_shared(0) && is_shared(1);
        let side = usize::from(if joins { to_dir < from_dir } else { owners[0].is_none() });
        let (dir, Some(owner)) = (names[side].0, owners[side]) else {
            *tries = TRIES_MAX;
            return Ok(None);
        };

        let guesses = names.map(|(dir, name)| hints.guess(dir, name));
        let is_plain = from_dir == to_dir
            || !guesses.iter().flatten().any(|it| it.is_directory())
                && (side == 1 || guesses[1].is_none() && caller.may_remove(None));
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

    /// Renames in one transaction here, for this node or as a call that was `forwarded` to it.
    pub(super) async fn rename_here(
        &self,
        provisional: &Provisional<'_>,
        names: Names<'_>,
        rule: Rename,
        caller: &dyn Caller,
        space: &Reservation,
        forwarded: Option<CallId>,
    ) -> Result<Renamed> {
        let [(from_dir, from), (to_dir, to)] = names;
        let scope = self.lock_names(provisional, names).await?;
        let (moved, other) = (scope.targets[0].ok_or(Error::NotFound)?, scope.targets[1]);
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
        if let (Rename::Replace, Some(replaced)) = (rule, other) {
            expect_removable(scope.inode(replaced.file), moved.is_directory(), caller)?;
            self.before_losing_name(scope.inode(replaced.file), caller).await?;
        }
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
            if target.is_directory() {
                edit.fields().parent = parent;
            }
            edits.push(edit);
        }
        if let (Rename::Replace, Some(replaced)) = (rule, other) {
            let mut edit = edit(replaced.file);
            edit.lose_name(time)?;
            edit.remover = Some(caller.uid());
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
