//! Letting the second try of a rename go on without the turn (`turns`), if another rename has taken away a name on its way.
//!
//! It will most likely fail in the kernel. So each rename that is made ends the wait of all those that it has overtaken.
//!
//! 1. He queues again at the first check at which no such name is empty, or after one has led elsewhere. Checks come before the kernel's locks.
//! 2. The last check is that of the new parent. He passes that only if his old name itself is empty.
//! 3. If that comes back later, and he can have neither pledges nor the turn, he is told `ENOENT`: that was true during his call.
//!
//! No request says that a call has ended. So that excuse lasts only while his requests are those of one rename: a walk that finds every
//! name, a lookup of the old name, and one of the new. The kernel asks again for a name whose dentry was wrong, and then it may be back.
//! That is the same call if the directory's gate has stayed closed, since another would have begun with a check.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env::{Instant, now, reached, sleep};
use allmend_fs::{Error, FileId};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::Name;
use crate::calls::Adapter;
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::moves::can_move;
use crate::calls::dentries::sightings::make_room;
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::request::Request;

/// So many of the directories above each name are watched.
const STEPS_MAX: usize = 16;

/// How often a waiting rename looks whether its way has changed in this kernel, and how often it then asks for those names.
const POLL: Duration = Duration::from_millis(10);
const ASK_PAUSE: Duration = Duration::from_millis(200);

/// The names by which the kernel had a rename's old name and its two parents, when it was sent back. Its paths need not have them all.
pub struct Way {
    source: Step,
    above: Vec<Step>,
    new_parent: Option<FileId>,
    /// Whether the second walk has come to the old parent.
    has_passed_parent: Cell<bool>,
    /// Whether it has found another directory under one of those names.
    has_strayed: Cell<bool>,
}

struct Step {
    dir: FileId,
    name: Name,
    /// The inode that it had, and the file of that.
    inode: Option<(NodeId, FileId)>,
}

impl Way {
    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.above.iter().chain([&self.source])
    }
}

/// By thread.
#[derive(Default)]
pub struct Losers(RefCell<FxHashMap<u32, Loser>>);

struct Loser {
    since: Instant,
    source: Name,
    /// Its directory, if that name has been empty.
    was_empty_in: Option<FileId>,
    stage: Stage,
}

/// How far a second try has come. The kernel may ask twice for a name.
enum Stage {
    Walking,
    AtSource(Name),
    AtTarget(Name),
    /// The lookup of this name has found nothing, while its directory had this [closed gate](crate::cache::inodes::Inode::closed_gate).
    Failed(Name, Option<Instant>),
}

impl Losers {
    pub fn include(&self, thread: u32) -> bool {
        self.0.borrow().contains_key(&thread)
    }

    /// Whether `thread` is one, and may have none of the kernel's locks yet.
    pub fn may_be_walking(&self, thread: u32) -> bool {
        self.0.borrow().get(&thread).is_some_and(|it| matches!(it.stage, Stage::Walking | Stage::AtSource(_)))
    }

    /// Whether `thread` is one, and is about to find out about its old `name`.
    pub fn is_at_source(&self, thread: u32, name: &Name) -> bool {
        self.0.borrow().get(&thread).is_some_and(|it| it.source == *name)
    }

    fn add(&self, thread: u32, source: Name, was_empty_in: Option<FileId>) {
        let mut losers = self.0.borrow_mut();
        make_room(&mut losers, |it| it.since);
        losers.insert(thread, Loser { since: now(), source, was_empty_in, stage: Stage::Walking });
    }

    pub fn remove(&self, thread: u32) {
        self.0.borrow_mut().remove(&thread);
    }

    /// Notes a request of `thread`, which may be the lookup of a `name` behind a closed `gate`. True if that shows that its rename
    /// has ended.
    pub fn begins_another_call(&self, thread: u32, name: Option<&Name>, gate: Option<Instant>) -> bool {
        let mut losers = self.0.borrow_mut();
        let Some(loser) = losers.get_mut(&thread) else { return false };
        let has_ended = match (&loser.stage, name) {
            (Stage::Failed(last, Some(closed)), Some(name))
                if name == last && *name == loser.source && gate == Some(*closed) =>
            {
                reached("a loser asked again for his old name");
                loser.stage = Stage::Walking;
                false
            }
            (Stage::Failed(last, _), name) => name != Some(last),
            (Stage::AtTarget(last), Some(name)) => name != last,
            // No check comes between the two names, so that was a namesake on the way.
            (Stage::AtSource(_), None) => {
                loser.stage = Stage::Walking;
                false
            }
            _ => false,
        };
        if has_ended || matches!(loser.stage, Stage::Failed(..)) {
            losers.remove(&thread);
        }
        has_ended
    }

    /// Notes the answer to a lookup of `name`.
    pub fn looked_up(&self, thread: u32, name: Name, is_found: bool, gate: Option<Instant>) {
        let mut losers = self.0.borrow_mut();
        let Some(loser) = losers.get_mut(&thread) else { return };
        loser.stage = match &loser.stage {
            Stage::AtSource(source) if *source != name => Stage::AtTarget(name),
            Stage::AtTarget(_) => return,
            _ if !is_found => Stage::Failed(name, gate),
            // The second walk may have led to another directory.
            _ if name.1 == loser.source.1 => Stage::AtSource(name),
            _ => return,
        };
    }
}

impl Adapter {
    /// Rule 3: whether a rename by `thread` between these names may say `ENOENT`.
    pub(super) fn is_excused(&self, thread: u32, [from, to]: [&Name; 2]) -> bool {
        self.turns.losers.0.borrow().get(&thread).is_some_and(|loser| {
            loser.was_empty_in.is_some_and(|dir| Some(dir) == self.file_of(from.0))
                && loser.source.1 == from.1
                && matches!(&loser.stage, Stage::AtTarget(target) if target == to)
        })
    }

    /// The way of a rename that is being sent back.
    pub(super) fn way_of(&self, source: &Name, target: Option<&Name>) -> Option<Way> {
        let inodes = self.cache.inodes.borrow();
        let step = |name: Name| {
            let inode = inodes.called(&name).map(|it| (it.id, it.file.id));
            Some(Step { dir: self.file_of(name.0)?, name, inode })
        };
        // Without the new parent, nothing would tell which check is the last.
        let ends = target.into_iter().flat_map(|target| [source, target]);
        let above =
            ends.flat_map(|end| inodes.way_to(end).skip(1).take(STEPS_MAX)).filter_map(step).collect();
        let new_parent = target.and_then(|target| self.file_of(target.0));
        let (has_passed_parent, has_strayed) = Default::default();
        Some(Way { source: step(source.clone())?, above, new_parent, has_passed_parent, has_strayed })
    }

    /// Notes what a second try has `found` under `name`.
    pub(super) fn note_step(&self, way: &Way, name: &Name, found: NodeId) {
        let (dir, found) = (self.file_of(name.0), self.file_of(found));
        let is_another = |step: &Step| {
            (Some(step.dir), &step.name.1) == (dir, &name.1) && step.inode.map(|(_, file)| file) != found
        };
        way.has_strayed.update(|has| has || way.above.iter().any(is_another));
    }

    /// Whether the sender of `request`, which has no lock yet, may go on by rules 1 and 2. It counts as a loser then.
    pub(super) async fn has_lost(&self, way: &Way, request: &Request) -> bool {
        if way.has_strayed.get() {
            return false;
        }
        let is_empty = async |step: &Step| {
            matches!(self.fs.resolve(step.dir, &step.name.1).await, Ok((None, _)) | Err(Error::Stale))
        };
        let dir = self.file_of(request.inode());
        way.has_passed_parent.update(|has| has || dir == Some(way.source.dir));
        let is_last = way.has_passed_parent.get() && dir == way.new_parent;
        let is_excused = is_empty(&way.source).await;
        let mut has_lost = is_excused;
        if !is_last && request.opcode() == Some(Opcode::Getattr) {
            for step in way.above.iter().filter(|step| self.has_changed(step)) {
                has_lost = has_lost || is_empty(step).await;
            }
        }
        if has_lost {
            self.turns.losers.add(
                request.header.thread,
                way.source.name.clone(),
                is_excused.then_some(way.source.dir),
            );
            way.steps().for_each(|step| self.have_way_checked(step.name.0));
            let inodes = way.new_parent.and_then(|dir| self.cache.file(dir)).map(|dir| dir.inodes());
            inodes.iter().flatten().for_each(|dir| self.have_way_checked(dir.id));
        }
        has_lost
    }

    /// Returns once [`Adapter::has_lost`]. This kernel follows each move on the way or forgets its directory, so until then nobody is asked.
    pub(super) async fn until_lost(&self, way: &Way, request: &Request) {
        loop {
            sleep(POLL).await;
            if way.steps().any(|step| self.has_changed(step)) {
                if self.has_lost(way, request).await {
                    return;
                }
                sleep(ASK_PAUSE).await;
            }
        }
    }

    fn has_changed(&self, step: &Step) -> bool {
        self.cache.inodes.borrow().called(&step.name).map(|it| (it.id, it.file.id)) != step.inode
    }

    /// The error for one who is excused. On that the kernel drops the dentries of both `names` (`fuse_rename_common`), so those of
    /// directories are put back.
    pub(super) fn fail_loser(&self, names: [&Name; 2], request: &Request) -> Errno {
        reached("a rename failed for a name that had been away");
        let inodes = names.map(|name| self.cache.inodes.borrow().called(name).cloned());
        for inode in inodes.iter().flatten().filter(|inode| can_move(inode)) {
            inode.file.receipts.add(self.cache.receipts.expect(request.header.thread));
            drop(self.follow(inode, Cause::Dropped));
        }
        Errno::NOENT
    }
}
