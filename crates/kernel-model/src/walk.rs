//! Path walks (`fs/namei.c`), and how FUSE looks a name up or revalidates it (`fs/fuse/dir.c`).
//!
//! A walk is not atomic. It checks the right to search each directory, and then finds one name in it. A dentry is
//! revalidated without its directory's lock, and a name is looked up afresh with that lock held.

use std::rc::Rc;

use rustix::io::Errno;

use crate::Result;
use crate::dcache::Dentry;
use crate::inode::Inode;
use crate::kernel::{Expiry, Release};
use crate::open::File;
use crate::permission::MAY_EXEC;
use crate::process::{Found, Process, Step, with_one_late_retry, with_one_retry};
use crate::wire::{EntryOut, Opcode, terminated};

/// Names with slashes between them, from the root of the mount or from an open directory.
#[derive(Clone, Copy)]
pub struct Path<'a> {
    /// Where it starts, as for `openat`.
    pub from: Option<&'a File>,
    /// There is at least one, and none is a dot or two.
    pub names: &'a str,
}

impl<'a> From<&'a str> for Path<'a> {
    fn from(names: &'a str) -> Self {
        Self { from: None, names }
    }
}

/// What a walk is for.
#[derive(Clone, Copy)]
pub(crate) struct Intent {
    /// Which of the call's paths it is.
    pub path: usize,
    /// `LOOKUP_REVAL`, or another flag for which a dentry's timeout does not count.
    pub distrusts: bool,
}

impl Intent {
    pub fn first(distrusts: bool) -> Self {
        Self { path: 0, distrusts }
    }

    pub fn second(distrusts: bool) -> Self {
        Self { path: 1, distrusts }
    }

    pub fn or_distrust(self, distrusts: bool) -> Self {
        Self { distrusts: self.distrusts || distrusts, ..self }
    }
}

/// A name in a directory, which the caller may search.
pub(crate) struct Place<'a> {
    pub parent: Rc<Dentry>,
    pub directory: Rc<Inode>,
    pub name: &'a str,
}

impl Process {
    /// Makes a call on the file that `path` leads to.
    pub(crate) async fn with_dentry<T>(
        &self,
        path: Path<'_>,
        call: impl AsyncFn(&Dentry) -> Result<T>,
    ) -> Result<T> {
        with_one_late_retry(async |again| Ok(call(&*self.find(path, Intent::first(again)).await?).await))
            .await
    }

    /// `filename_lookup`, which has a retry of its own.
    pub(crate) async fn find(&self, path: Path<'_>, intent: Intent) -> Result<Rc<Dentry>> {
        with_one_retry(async |again| {
            let intent = intent.or_distrust(again);
            self.step(&self.walk_to_parent(path, intent).await?, intent).await
        })
        .await
    }

    /// Opens `name` with `O_PATH`, in a directory that is reached by its handle. It says when it is `locked_out` of that.
    pub async fn find_in_handle(&self, nodeid: u64, name: &str, locked_out: impl Fn()) -> Result<()> {
        let parent = match nodeid {
            crate::wire::ROOT => self.kernel.root.clone(),
            _ => self.find_by_handle(nodeid).await?,
        };
        let place = Place { directory: parent.positive(), parent, name };
        with_one_retry(async |again| {
            self.trail.borrow_mut().paths[0] = vec![Step { directory: nodeid, found: Found::Unknown }];
            self.permission(&place.directory, MAY_EXEC).await?;
            if self.lookup_cached(&place, Intent::first(again)).await?.is_none() {
                place.directory.lock.try_read().is_err().then(&locked_out);
                let _shared = place.directory.lock.read().await;
                self.lookup_locked(&place, Intent::first(again)).await?;
            }
            Ok(())
        })
        .await
    }

    /// `filename_parentat`, which has one too.
    pub(crate) async fn find_parent<'a>(&self, path: Path<'a>, intent: Intent) -> Result<Place<'a>> {
        with_one_retry(async |again| self.walk_to_parent(path, intent.or_distrust(again)).await).await
    }

    /// `link_path_walk`.
    pub(crate) async fn walk_to_parent<'a>(&self, path: Path<'a>, intent: Intent) -> Result<Place<'a>> {
        self.trail.borrow_mut().paths[intent.path..].fill(Vec::new());
        self.trail.borrow_mut().sent_change = false;
        let mut parent = path.from.map_or(&self.kernel.root, |file| &file.0.dentry).clone();
        let mut names = path.names.split('/').peekable();
        loop {
            let place =
                Place { directory: parent.positive(), parent, name: names.next().expect("it goes on") };
            if !place.directory.is_directory() {
                return Err(Errno::NOTDIR);
            }
            let step = Step { directory: place.directory.nodeid, found: Found::Unknown };
            self.trail.borrow_mut().paths[intent.path].push(step);
            self.permission(&place.directory, MAY_EXEC).await?;
            if names.peek().is_none() {
                return Ok(place);
            }
            parent = self.step(&place, intent).await?;
        }
    }

    /// `walk_component`.
    async fn step(&self, place: &Place<'_>, intent: Intent) -> Result<Rc<Dentry>> {
        let dentry = match self.lookup_cached(place, intent).await? {
            Some(dentry) => dentry,
            None => {
                let _shared = place.directory.lock.read().await;
                self.lookup_locked(place, intent).await?
            }
        };
        dentry.inode().map(|_| dentry).ok_or(Errno::NOENT)
    }

    /// `lookup_fast`.
    pub(crate) async fn lookup_cached(
        &self,
        place: &Place<'_>,
        intent: Intent,
    ) -> Result<Option<Rc<Dentry>>> {
        self.kernel.preempt().await;
        let Some(dentry) = self.kernel.dcache.get(&place.parent, place.name) else { return Ok(None) };
        Ok(self.revalidate(place, &dentry, intent).await?.then(|| self.found(dentry, intent)))
    }

    /// `__lookup_slow`, or `lookup_one_qstr_excl` if the caller has the directory's lock to itself.
    pub(crate) async fn lookup_locked(&self, place: &Place<'_>, intent: Intent) -> Result<Rc<Dentry>> {
        if place.directory.is_dead.get() {
            return Err(Errno::NOENT);
        }
        loop {
            match self.kernel.dcache.get_or_claim(&place.parent, place.name).await {
                Ok(dentry) if self.revalidate(place, &dentry, intent).await? => {
                    return Ok(self.found(dentry, intent));
                }
                Ok(_invalidated) => {}
                Err(_claim) => return Ok(self.found(self.lookup(place).await?, intent)),
            }
        }
    }

    pub(crate) fn found(&self, dentry: Rc<Dentry>, intent: Intent) -> Rc<Dentry> {
        let found = dentry.inode().map_or(Found::Nothing, |inode| Found::Inode(inode.nodeid));
        self.trail.borrow_mut().paths[intent.path].last_mut().expect("the walk has come here").found = found;
        dentry
    }

    /// `d_revalidate`, and `d_invalidate` if that says no.
    async fn revalidate(&self, place: &Place<'_>, dentry: &Rc<Dentry>, intent: Intent) -> Result<bool> {
        let kernel = &self.kernel;
        let is_valid = match dentry.inode() {
            _ if dentry.epoch.get() < kernel.dcache.epoch.get() => false,
            _ if !kernel.has_passed(dentry.expiry.get()) && !intent.distrusts => true,
            None => false,
            Some(inode) => self.confirm(place, dentry, &inode).await?,
        };
        if !is_valid {
            kernel.dcache.invalidate(dentry);
        }
        Ok(is_valid)
    }

    /// `fuse_dentry_revalidate`. Before 7.3 nearly every error only makes the dentry invalid.
    async fn confirm(&self, place: &Place<'_>, dentry: &Dentry, inode: &Rc<Inode>) -> Result<bool> {
        let (kernel, asked) = (&self.kernel, self.kernel.inodes.asking());
        let entry = match self.send_lookup(place).await {
            Err(errno @ (Errno::NOMEM | Errno::INTR)) => return Err(errno),
            Err(errno) if !matches!(errno, Errno::NOENT | Errno::STALE) && kernel.since(Release(7, 3)) => {
                return Err(errno);
            }
            Err(_) | Ok(EntryOut { nodeid: 0, .. }) => return Ok(false),
            Ok(entry) => entry,
        };
        if entry.nodeid != inode.nodeid {
            kernel.queue.forget(entry.nodeid, 1);
            return Ok(false);
        }
        inode.count_lookup(&entry);
        inode.acl.take();
        let expiry = kernel.expiry(entry.attr_valid, entry.attr_valid_nsec);
        kernel.change_attributes(inode, entry.attr, expiry, Some(asked)).await;
        dentry.expiry.set(kernel.expiry(entry.entry_valid, entry.entry_valid_nsec));
        Ok(true)
    }

    async fn send_lookup(&self, place: &Place<'_>) -> Result<EntryOut> {
        let entry: EntryOut =
            self.ask(Opcode::Lookup, place.directory.nodeid, &[&terminated(place.name)]).await?;
        let timeout = std::time::Duration::new(entry.entry_valid, entry.entry_valid_nsec);
        tracing::debug!(
            "{} in node {} is node {} for {timeout:?}",
            place.name,
            place.directory.nodeid,
            entry.nodeid
        );
        Ok(entry)
    }

    /// `fuse_lookup`.
    async fn lookup(&self, place: &Place<'_>) -> Result<Rc<Dentry>> {
        let (kernel, asked, epoch) =
            (&self.kernel, self.kernel.inodes.asking(), self.kernel.dcache.epoch.get());
        let entry = match self.send_lookup(place).await {
            Err(Errno::NOENT) => EntryOut::default(),
            entry => entry?,
        };
        let dentry = match entry.nodeid {
            0 => kernel.dcache.add(&place.parent, place.name),
            _ => self.splice_alias(place, kernel.iget(&entry, Some(asked)).await?)?,
        };
        dentry.epoch.set(epoch);
        dentry.expiry.set(kernel.expiry(entry.entry_valid, entry.entry_valid_nsec));
        Ok(dentry)
    }

    /// `d_splice_alias`. A directory has only one dentry, so if it has one elsewhere, that is moved here.
    pub(crate) fn splice_alias(&self, place: &Place<'_>, inode: Rc<Inode>) -> Result<Rc<Dentry>> {
        let (kernel, dcache) = (&self.kernel, &self.kernel.dcache);
        let Some(alias) = dcache.alias_of(&inode) else {
            let dentry = dcache.add(&place.parent, place.name);
            dcache.instantiate(&dentry, inode);
            return Ok(dentry);
        };
        if Rc::ptr_eq(&alias, &place.parent) || place.parent.branch_of(&alias).is_some() {
            return Err(Errno::LOOP);
        }
        let old_parent = alias.parent().expect("the root has no name");
        let is_free =
            || kernel.rename_lock.try_lock().is_ok() && old_parent.positive().lock.try_read().is_ok();
        // `__d_unalias` only tries the locks.
        if !Rc::ptr_eq(&old_parent, &place.parent) && !is_free() {
            return Err(Errno::STALE);
        }
        dcache.move_to(&alias, &place.parent, place.name);
        Ok(alias)
    }

    /// `fuse_invalidate_entry`, which from 6.2 follows a reply that contradicts a dentry.
    pub(crate) fn contradict(&self, dentry: &Rc<Dentry>) {
        if self.kernel.since(Release(6, 2)) {
            self.kernel.dcache.invalidate(dentry);
            dentry.expiry.set(Expiry::default());
        }
    }
}
