//! A file's lock is also a lease on its names.
//!
//! Nobody can give a file a name or take one without its exclusive lock. So what is true of the file's names at one
//! moment while its lock is here stays true until the lock goes, or until this node changes them itself. A lookup of
//! such a name asks no owner, and a change disturbs only the nodes that have read that very file.
//!
//! A subdirectory that has an owner of its own keeps its lock. Its name rests on its access lock instead, which
//! whoever moves or removes it takes as well (see `access`).

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_locks::Mode;

use crate::inode::KnownNames;
use crate::names::entries::Target;
use crate::{Fs, Lock, Permissions};

impl Fs {
    /// What `name` stands for in a directory that another node owns, if a lock that is here vouches for it.
    pub(crate) fn known_name(&self, dir: FileId, name: &[u8]) -> Option<Target> {
        let target = self.is_owned_elsewhere(dir).then(|| self.directories.hints.guess(dir, name))??;
        self.with_known_names(target.file, |names| names.has(dir, name)).filter(|has| *has)?;
        env::reached("a name was answered for by its file's lock");
        self.check_route(dir);
        let is_own = target.file.creator() == Some(self.cluster.me())
            && self.locks.holds(Lock::File(target.file).key()) == Some(Mode::Exclusive);
        self.directories.routes.with(dir, |route| route.has_found_own = is_own && !target.is_directory());
        Some(target)
    }

    /// Whether a lock of `file` that is here vouches for it as `name` in `dir`.
    pub fn vouches_for(&self, dir: FileId, name: &[u8], file: FileId) -> bool {
        self.with_known_names(file, |names| names.has(dir, name)) == Some(true)
    }

    /// The permissions of `file`, if its lock is here, and they may be cached until that is recalled.
    pub fn cacheable_permissions(&self, file: FileId) -> Option<Permissions> {
        let locked = self.shared_at_once(file)?;
        locked.known_permissions().filter(|_| env::now() < self.valid_until(&locked))
    }

    /// Says that the next lookup of `name` in `dir` is probably for a call that will take it away.
    pub fn expect_removal(&self, dir: FileId, name: &[u8]) {
        self.directories.routes.with(dir, |route| route.doomed_name = Some(name.into()));
    }

    /// Notes what the owner of `dir` has said of `name`, to a question that was asked at that time.
    pub(crate) fn learn_name(&self, dir: FileId, name: &[u8], found: Option<Target>, asked_at: Instant) {
        self.directories.routes.with(dir, |route| {
            if route.doomed_name.take_if(|doomed| **doomed == *name).is_some() {
                route.doomed = found.map(|target| target.file);
            }
        });
        match found {
            Some(target) => self.with_known_names(target.file, |names| {
                if names.is_steady_since(asked_at) {
                    names.add(dir, name);
                }
            }),
            None => {
                self.directories.routes.with(dir, |route| route.last_absent = Some((name.into(), asked_at)))
            }
        };
    }

    /// Shows `work` the known names of `file`, if a lock on which they rest is here and no call is changing them.
    fn with_known_names<T>(&self, file: FileId, work: impl FnOnce(&KnownNames) -> T) -> Option<T> {
        let inode = self.inodes.borrow().get(&file).filter(|inode| !inode.is_prepared()).cloned();
        match inode {
            Some(inode) => {
                let _guard = self.locks.lock_cached(Lock::File(file).key(), Mode::Shared)?;
                Some(work(&inode.names))
            }
            None => Some(work(&self.remembered_access(file)?.names)),
        }
    }
}
