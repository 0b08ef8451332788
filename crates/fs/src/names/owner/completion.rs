//! Completion records: how the requester of a forwarded call learns what an owner did before it died.
//!
//! The transaction that makes the change also writes a completion record into the directory's tree. Its key
//! is the requester's slot and a *tag*, which the requester uses for one call at a time. So each completion
//! record replaces an older one that nobody wants any more, and none has to be collected. The requester pins
//! the directory meanwhile, so that it is not freed.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;

use allmend_cluster::Channel;
use allmend_format::item::Completion;
use allmend_format::{FileId, NodeId};
use allmend_locks::{Mode, Pin};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::DirQuery;
use crate::inode::{Edit, InodeCache, Shared, Tree};
use crate::names::Directories;
use crate::volume::Volume;
use crate::{Error, Interrupt, Lock, Renamed, Result, peers};

/// Names one forwarded call, among all that have ever been made.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CallId {
    pub(super) requester: NodeId,
    /// The directory whose owner gets the call, and which gets the completion record.
    pub(super) dir: FileId,
    tag: u32,
    serial: u64,
}

/// The tags that this node's calls are using, with their directories.
#[derive(Default)]
pub struct Tags {
    /// For each, the serial number and the interrupt of its call.
    in_use: RefCell<FxHashMap<(FileId, u32), (u64, Interrupt)>>,
    last_serial: Cell<u64>,
}

impl Tags {
    /// Whether a call of this node's may yet want a completion record from `dir`.
    pub(super) fn awaits(&self, dir: FileId) -> bool {
        self.in_use.borrow().keys().any(|(used, _)| *used == dir)
    }

    /// The interrupt of `call`, unless that has ended.
    pub(super) fn interrupt_of(&self, call: CallId) -> Option<Interrupt> {
        let (serial, interrupt) = self.in_use.borrow().get(&(call.dir, call.tag))?.clone();
        (serial == call.serial).then_some(interrupt)
    }
}

/// One call's tag. The call's completion record stays for as long as this does.
pub(super) struct Tag<'a> {
    pub id: CallId,
    dirs: &'a Directories,
    _pin: Pin,
}

impl<'a> Tag<'a> {
    pub async fn take(dirs: &'a Directories, dir: FileId) -> Result<Self> {
        let _pin = dirs.volume.locks.lock(Lock::Access(dir.block()).key(), Mode::Shared).await?.pin();
        let Tags { in_use, last_serial } = &dirs.tags;
        let tag = (0..).find(|tag| !in_use.borrow().contains_key(&(dir, *tag))).expect("calls are fewer");
        last_serial.update(|serial| serial + 1);
        in_use.borrow_mut().insert((dir, tag), (last_serial.get(), Interrupt::current()));
        Ok(Self {
            id: CallId { requester: dirs.volume.cluster.me(), dir, tag, serial: last_serial.get() },
            dirs,
            _pin,
        })
    }

    /// What the call did, if it happened. Its owner must be gone.
    pub async fn completion(&self) -> Result<Option<Renamed>> {
        match self.dirs.answer(self.id.dir, &self.id).await {
            // This call pins the directory, so if that is gone, it was freed before the call was sent.
            Err(Error::Stale) => Ok(None),
            answer => Ok(answer?.0),
        }
    }
}

impl Drop for Tag<'_> {
    fn drop(&mut self) {
        self.dirs.tags.in_use.borrow_mut().remove(&(self.id.dir, self.id.tag));
    }
}

/// Asks for the call's completion record.
impl DirQuery for CallId {
    const CHANNEL: Channel = peers::COMPLETION;
    type Answer = Option<Renamed>;

    async fn answer(&self, volume: &Volume, _: &InodeCache, dir: &Shared) -> Result<Option<Renamed>> {
        let key = Completion::key(self.requester.slot, self.tag);
        let found = Tree::of(volume, dir)
            .scan(key..=key, |_, value| Completion::decode(value).map(ControlFlow::Break))
            .await?;
        let own = found.filter(|it| (it.generation, it.serial) == (self.requester.generation, self.serial));
        Ok(own.map(|Completion { moved, other, .. }| Renamed { moved, other }))
    }
}

impl Edit<'_> {
    pub(super) async fn record_completion(
        &mut self,
        call: CallId,
        Renamed { moved, other }: Renamed,
    ) -> Result<()> {
        let completion =
            Completion { generation: call.requester.generation, serial: call.serial, moved, other };
        self.insert(Completion::key(call.requester.slot, call.tag), &completion.encode()).await
    }
}
