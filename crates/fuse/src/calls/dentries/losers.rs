//! Letting the second try of a rename go without the turn (`turns`), if another rename has taken its old name away.
//!
//! It will most likely fail in the kernel. If the name comes back while he has no lock yet, he queues again. If it comes back later, and
//! he can have neither pledges nor the turn, he is told `ENOENT`: that was true during his call.
//!
//! No request says that a call has ended. So that excuse lasts only while his requests are those of one rename: a walk that finds every
//! name, a lookup of the old name, and one of the new.

use std::cell::RefCell;

use allmend_env::{Instant, now, reached};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::cache::inodes::Name;
use crate::calls::Adapter;
use crate::calls::dentries::following::Cause;
use crate::calls::dentries::moves::can_move;
use crate::calls::dentries::sightings::make_room;
use crate::protocol::request::Request;

/// By thread.
#[derive(Default)]
pub struct Losers(RefCell<FxHashMap<u32, Loser>>);

struct Loser {
    since: Instant,
    source: Name,
    stage: Stage,
}

/// How far a second try has come. The kernel may ask twice for a name.
enum Stage {
    Walking,
    AtSource(Name),
    AtTarget(Name),
    /// The lookup of this name has failed the call.
    Failed(Name),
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

    /// Notes that `source` has been empty during a request of `thread`.
    pub fn add(&self, thread: u32, source: Name) {
        let mut losers = self.0.borrow_mut();
        make_room(&mut losers, |it| it.since);
        losers.insert(thread, Loser { since: now(), source, stage: Stage::Walking });
    }

    pub fn remove(&self, thread: u32) {
        self.0.borrow_mut().remove(&thread);
    }

    /// Notes a request of `thread`, which may be the lookup of a `name`. True if that shows that its rename has ended.
    pub fn begins_another_call(&self, thread: u32, name: Option<&Name>) -> bool {
        let mut losers = self.0.borrow_mut();
        let Some(loser) = losers.get_mut(&thread) else { return false };
        let has_ended = match (&loser.stage, name) {
            (Stage::Failed(last), name) => name != Some(last),
            (Stage::AtTarget(last), Some(name)) => name != last,
            // No check comes between the two names, so that was a namesake on the way.
            (Stage::AtSource(_), None) => {
                loser.stage = Stage::Walking;
                false
            }
            _ => false,
        };
        if has_ended || matches!(loser.stage, Stage::Failed(_)) {
            losers.remove(&thread);
        }
        has_ended
    }

    /// Notes the answer to a lookup of `name`.
    pub fn looked_up(&self, thread: u32, name: Name, is_found: bool) {
        let mut losers = self.0.borrow_mut();
        let Some(loser) = losers.get_mut(&thread) else { return };
        loser.stage = match &loser.stage {
            Stage::AtSource(source) if *source != name => Stage::AtTarget(name),
            Stage::AtTarget(_) => return,
            _ if !is_found => Stage::Failed(name),
            // The second walk may have led to another directory.
            _ if name.1 == loser.source.1 => Stage::AtSource(name),
            _ => return,
        };
    }

    /// Whether a rename by `thread` between these `names` may say `ENOENT`.
    pub fn is_excused(&self, thread: u32, [from, to]: [&Name; 2]) -> bool {
        let is_it =
            |it: &Loser| it.source.1 == from.1 && matches!(&it.stage, Stage::AtTarget(it) if it == to);
        self.0.borrow().get(&thread).is_some_and(is_it)
    }
}

impl Adapter {
    /// Whether `source` is empty now.
    pub(super) async fn is_lost(&self, source: &Name) -> bool {
        let Some(dir) = self.file_of(source.0) else { return false };
        self.fs.resolve(dir, &source.1).await.is_ok_and(|(found, _)| found.is_none())
    }

    /// The error for one who is excused. On that the kernel drops the dentries of both `names` (`fuse_rename_common`), so those of
    /// directories are put back.
    pub(super) fn fail_loser(&self, names: [&Name; 2], request: &Request) -> Errno {
        tracing::info!("TRIAL excused 0");
        let inodes = names.map(|name| self.cache.inodes.borrow().called(name).cloned());
        for inode in inodes.iter().flatten().filter(|inode| can_move(inode)) {
            inode.file.receipts.add(self.cache.receipts.expect(request.header.thread));
            drop(self.follow(inode, Cause::Dropped));
        }
        Errno::NOENT
    }
}
