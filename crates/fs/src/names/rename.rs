//! Renaming.
//!
//! A rename is one transaction under the locks of both names. Those include what it takes to know that no
//! directory ends up below itself: see `lineage`.

use allmend_env::failpoint;
use allmend_format::FileId;
use allmend_locks::Mode;

use super::entries::check_name;
use super::owner::{Asker, Reach};
use super::remove::expect_removable;
use super::scope::Scope;
use crate::inode::now;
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
        let [(from_dir, from), (to_dir, to)] = names;
        check_name(from).and(check_name(to))?;
        self.with_space(async |space| {
            for tries in (0..).take_while(|_| from_dir == to_dir && rule != Rename::Exchange) {
                let Reach::There(owner) = self.reach(from_dir, Mode::Exclusive, tries).await? else { break };
                let ask = async {
                    Asker::new(self, from_dir, owner, caller, space).await?.rename(from, to, rule).await
                };
                if let Some(renamed) = Box::pin(ask).await? {
                    return Ok(renamed);
                }
            }
            self.provisionally(async |provisional| {
                self.rename_locked(&self.lock_names(provisional, names).await?, names, rule, caller, space)
                    .await
            })
            .await
        })
        .await
    }

    async fn rename_locked(
        &self,
        scope: &Scope<2>,
        names: Names<'_>,
        rule: Rename,
        caller: &dyn Caller,
        space: &Reservation,
    ) -> Result<Renamed> {
        let [(from_dir, from), (to_dir, to)] = names;
        let (moved, other) = (scope.targets[0].ok_or(Error::NotFound)?, scope.targets[1]);
        let renamed = Renamed { moved: moved.file, other: other.map(|other| other.file) };
        match (rule, other) {
            _ if scope.encloses[0] => return Err(Error::Invalid),
            (Rename::NoReplace, Some(_)) => return Err(Error::Exists),
            (Rename::Replace, _) if scope.encloses[1] => return Err(Error::NotEmpty),
            (Rename::Exchange, _) if scope.encloses[1] => return Err(Error::Invalid),
            (Rename::Exchange, None) => return Err(Error::NotFound),
            (Rename::Replace, None) if !caller.may_remove(None) => return Err(Error::Displaced),
            (_, Some(other)) if other == moved => return Ok(renamed),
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
            self.before_losing_name(scope.inode(replaced.file)).await?;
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
            edits.push(edit);
        }
        failpoint("fs.rename.before_commit").await;
        self.commit(edits).await?;
        self.directories.hints.note(from_dir, from, swapped);
        self.directories.hints.note(to_dir, to, Some(moved));
        failpoint("fs.rename.after_commit").await;
        Ok(renamed)
    }
}
