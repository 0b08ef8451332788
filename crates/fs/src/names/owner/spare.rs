//! Spare inodes: a new file's link is prepared during the lookup with which the kernel begins its create.
//!
//! A create at an owner takes two commits, one after the other: the prepared link's, and the owner's. The lookup
//! before it knows the name and the user already, and waits for the owner anyway. So where such lookups have mostly
//! been followed by a create, the first commit is made then, with the attributes that the last such create asked for.
//!
//! A spare is an ordinary file with a prepared link, and nothing depends on the guess. A create takes it only if it is
//! just what the create would make. Otherwise it is resolved by the sweep, like any link that was left behind.

use std::cell::RefCell;
use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_locks::Mode;
use hashlink::LruCache;
use rustc_hash::{FxBuildHasher, FxHasher};

use super::Name;
use super::access::Access;
use crate::inode::{Exclusive, now};
use crate::names::Directories;
use crate::{Caller, Lock, NewFile, Result, Root};

/// An older spare is not taken. If its node dies in the create, the file's times are too early by this much at most.
const AGE_MAX: Duration = Duration::from_millis(100);

/// A create earns three points and a lookup costs two, so spares are made while two lookups in three lead to a create.
const CREATE_EARNS: u8 = 3;
const LOOKUP_COSTS: u8 = 2;
const CREDIT_NEEDED: u8 = 4;
const CREDIT_MAX: u8 = 8;

/// How many habits are remembered, and how many spares.
const KEPT: usize = 64;

pub struct Spares {
    /// By [`extension`].
    habits: RefCell<LruCache<u64, Habit, FxBuildHasher>>,
    unused: RefCell<LruCache<Name, Spare, FxBuildHasher>>,
}

/// What has lately been made under names of one sort.
struct Habit {
    new: NewFile<'static>,
    credit: u8,
}

struct Spare {
    file: FileId,
    /// All that its inode was made from.
    new: NewFile<'static>,
    access: Rc<Access>,
    made_at: Instant,
}

impl Default for Spares {
    fn default() -> Self {
        Self {
            habits: LruCache::with_hasher(KEPT, FxBuildHasher).into(),
            unused: LruCache::with_hasher(KEPT, FxBuildHasher).into(),
        }
    }
}

/// Tells the names that programs write under, such as `*.part`, from those that they poll. Digits do not count.
fn extension(name: &[u8]) -> u64 {
    let start = name.iter().rposition(|byte| *byte == b'.').unwrap_or(name.len());
    let mut hasher = FxHasher::default();
    name[start..].iter().filter(|byte| !byte.is_ascii_digit()).for_each(|byte| byte.hash(&mut hasher));
    hasher.finish()
}

impl Spares {
    /// Counts a lookup of `name` by `uid`, and says what that user is expected to make under it.
    fn expect(&self, name: &[u8], uid: u32) -> Option<NewFile<'static>> {
        let mut habits = self.habits.borrow_mut();
        let Habit { new, credit } = habits.get_mut(&extension(name))?;
        let is_likely = *credit >= CREDIT_NEEDED;
        *credit = credit.saturating_sub(LOOKUP_COSTS);
        is_likely.then_some(NewFile { uid, ..*new })
    }

    fn note_create(&self, name: &[u8], new: NewFile<'_>) {
        let (mut habits, key) = (self.habits.borrow_mut(), extension(name));
        let is_repeated = |habit: &&Habit| NewFile { uid: new.uid, ..habit.new } == new;
        let credit = habits.get(&key).filter(is_repeated).map_or(0, |habit| habit.credit);
        let credit = CREDIT_MAX.min(credit + CREATE_EARNS);
        habits.insert(key, Habit { new: NewFile { target: b"", ..new }, credit });
    }
}

impl Directories {
    /// Starts to make a spare, if `caller` is probably looking `name` up in order to create it at an owner.
    pub(in crate::names) fn expect_create(&self, dir: FileId, name: &[u8], caller: &dyn Caller) {
        // A spare would count against a quota, and could have a real create refused.
        let access = self.remembered_access(dir).filter(|access| access.description.quota.is_none());
        let Some(access) = access.filter(|_| self.hints.guess(dir, name).is_none()) else { return };
        let expected = self.spares.expect(name, caller.uid());
        let Some(Ok(new)) = expected.map(|new| new.as_allowed(&access.description.permissions, caller))
        else {
            return;
        };
        let (dirs, name) = (self.strong(), (dir, name.into()));
        env::spawn(async move {
            if let Some(_turn) = dirs.volume.background_turn() {
                // The create will meet any failure for itself.
                _ = dirs.make_spare(name, new, access).await;
            }
        });
    }

    async fn make_spare(&self, name: Name, new: NewFile<'static>, access: Rc<Access>) -> Result<()> {
        let (space, made_at) = (self.allocator.empty_reservation(), env::now());
        let locked = self.prepare_file((name.0, &name.1), &access, new, &Root, &space).await?;
        let (file, lsn) = (locked.id, locked.last_change.get());
        drop(locked);
        self.allocator.expect_orphan(file);
        self.spares.unused.borrow_mut().insert(name, Spare { file, new, access, made_at });
        Ok(self.volume.journal.durable(lsn).await?)
    }

    /// The spare for `name`, if it is what `caller` would get for `new` in the directory that `access` describes.
    pub(super) async fn take_spare(
        &self,
        (dir, name): (FileId, &[u8]),
        access: &Access,
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Option<Exclusive> {
        self.spares.note_create(name, new);
        let spare = self.spares.unused.borrow_mut().remove(&(dir, name.into()))?;
        let is_right = spare.made_at.elapsed() < AGE_MAX
            && spare.access.description == access.description
            && new.as_allowed(&access.description.permissions, caller).is_ok_and(|new| new == spare.new);
        let guard = is_right
            .then(|| self.volume.locks.lock_cached(Lock::File(spare.file).key(), Mode::Exclusive))??;
        // Whoever else has locked it has resolved its link, and a file without a name gets no other.
        let file = self.inodes.load_exclusive(spare.file, guard).await.ok()?;
        file.fields()
            .has(Flag::PreparedLink)
            .then_some(file)
            .inspect(|_| env::reached("a create took a spare"))
    }

    /// Gives a spare the times of the create that has taken it. Nobody waits for this to be durable.
    pub(super) async fn stamp_spare(&self, file: &Exclusive) -> Result<()> {
        let (time, space) = (now(), self.allocator.empty_reservation());
        let mut edit = self.inodes.edit(file, &space).non_restartable();
        (edit.fields().born, edit.fields().accessed) = (time, time);
        edit.touch(time);
        self.inodes.commit([edit]).await.map(drop)
    }
}
