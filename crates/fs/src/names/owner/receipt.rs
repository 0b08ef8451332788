//! Receipts: how an asker learns what an owner did before it died, and a successor what an owner did for its predecessor.
//!
//! The transaction that makes the change also writes a receipt into the directory's tree. Every forwarded call has one, and so
//! has every update whose asker may get a successor. Its key is the asker's slot and a *lane*, which the asker uses for one
//! call at a time. So each receipt replaces an older one that nobody wants any more, and none has to be collected.
//!
//! A slot's tenants take turns at [`BANKS`] sets of lanes, so a dead node's receipts outlast the next few. One that has been
//! replaced all the same is known by the generation of that in its place, and never passes for one that was not written.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::ops::ControlFlow;

use allmend_cluster::Channel;
use allmend_format::item::Receipt;
use allmend_format::{FileId, NodeId};
use allmend_locks::{Mode, Pin};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::data::Inquiry;
use crate::inode::Shared;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::{Error, Fs, Lock, Renamed, Result};

/// More would keep a receipt for longer, but a busy directory comes to have an item for each bank of each slot.
const BANKS: u32 = 4;

/// Names one request to an owner, among all that have ever been made.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CallId {
    pub(crate) asker: NodeId,
    /// The directory whose owner gets the call, and which gets the receipt.
    pub(super) dir: FileId,
    lane: u32,
    pub(crate) serial: u64,
}

/// The lanes that this node's calls are using, with their directories.
#[derive(Default)]
pub struct Lanes {
    in_use: RefCell<FxHashSet<(FileId, u32)>>,
    last_serial: Cell<u64>,
}

impl Lanes {
    /// Whether a call of this node's may yet want a receipt from `dir`.
    pub(super) fn awaits(&self, dir: FileId) -> bool {
        self.in_use.borrow().iter().any(|(used, _)| *used == dir)
    }
}

/// One call's lane. The call's receipt stays for as long as this does.
pub(super) struct Lane<'a> {
    pub id: CallId,
    fs: &'a Fs,
    _pin: Option<Pin>,
}

impl<'a> Lane<'a> {
    pub fn take(fs: &'a Fs, dir: FileId) -> Self {
        let (Lanes { in_use, last_serial }, asker) = (&fs.directories.lanes, fs.cluster.me());
        let mut bank = (asker.generation % BANKS) << 24..;
        let lane = bank.find(|lane| in_use.borrow_mut().insert((dir, *lane))).expect("calls are fewer");
        last_serial.update(|serial| serial + 1);
        Self { id: CallId { asker, dir, lane, serial: last_serial.get() }, fs, _pin: None }
    }

    /// The same for a call that holds no lock, and may ask for its own receipt. It keeps the directory from being freed.
    pub async fn take_pinned(fs: &'a Fs, dir: FileId) -> Result<Self> {
        let pin = fs.locks.lock(Lock::Access(dir.block()).key(), Mode::Shared).await?.pin();
        let mut lane = Self::take(fs, dir);
        lane._pin = Some(pin);
        Ok(lane)
    }

    /// What the call did, if it happened. Its owner must be gone.
    pub async fn receipt(&self) -> Result<Option<Renamed>> {
        match self.fs.answer(self.id.dir, &self.id).await {
            // It was freed before it was pinned, and so before the call was sent.
            Err(Error::Stale) => Ok(None),
            answer => Ok(answer?.0),
        }
    }
}

impl Drop for Lane<'_> {
    fn drop(&mut self) {
        self.fs.directories.lanes.in_use.borrow_mut().remove(&(self.id.dir, self.id.lane));
    }
}

/// Asks for the call's receipt.
impl Inquiry for CallId {
    const CHANNEL: Channel = Channel::Receipt;
    type Answer = Option<Renamed>;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Option<Renamed>> {
        Ok(self.last_in_lane(fs, dir).await?.filter(|(age, _)| age.is_eq()).map(|(_, files)| files))
    }
}

impl CallId {
    /// What the last call in its lane did, and whether that was an earlier one, this one or a later.
    async fn last_in_lane(&self, fs: &Fs, dir: &Shared) -> Result<Option<(Ordering, Renamed)>> {
        let key = Receipt::key(self.asker.slot, self.lane);
        let found = Tree::of(fs, dir)
            .scan(key..=key, |_, value| Receipt::decode(value).map(ControlFlow::Break))
            .await?;
        Ok(found.map(|Receipt { generation, serial, moved, other }| {
            ((generation, serial).cmp(&(self.asker.generation, self.serial)), Renamed { moved, other })
        }))
    }
}

impl Fs {
    /// What the `call` of a node that has ended did, if it happened. A later node of its slot may have used the lane since.
    pub(crate) async fn inherited_receipt(&self, call: CallId) -> Result<Option<Renamed>> {
        match call.last_in_lane(self, &self.shared(call.dir).await?).await? {
            Some((Ordering::Greater, _)) => Err(Error::InDoubt),
            Some((Ordering::Equal, files)) => Ok(Some(files)),
            _ => Ok(None),
        }
    }
}

impl Edit<'_> {
    pub(super) async fn write_receipt(
        &mut self,
        call: CallId,
        Renamed { moved, other }: Renamed,
    ) -> Result<()> {
        let receipt = Receipt { generation: call.asker.generation, serial: call.serial, moved, other };
        self.insert(Receipt::key(call.asker.slot, call.lane), &receipt.encode()).await
    }
}
