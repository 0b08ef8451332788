//! File data that rides in a commit, so that the commit need not wait for the data's own write.
//!
//! The caller writes the data to its place meanwhile. A replay does the same, unless a later record says that the
//! data has *landed*. That record costs no write: it goes with the next commit, whatever that is for. So it is
//! durable by the time that the blocks have been freed or their lock released, and only an overwrite waits for it.

use std::rc::Rc;

use allmend_format::record::{CommitBuilder, DATA_OVERHEAD_BYTES, FORGET_BYTES};
use allmend_format::{BLOCK_BYTES, Extent};
use bytes::Bytes;

use crate::state::{Shared, State};
use crate::{Error, Lsn, Result};

/// The most data in one commit. It is written twice, and the commit is to remain an urgent one.
const BYTES_MAX: usize = 28 << 10;
const LOADS_MAX: usize = 64;
/// What this module may add to any commit.
pub(crate) const RECORDS_BYTES_MAX: usize = BYTES_MAX + LOADS_MAX * (DATA_OVERHEAD_BYTES + FORGET_BYTES);

/// The data that a replay may write.
#[derive(Default)]
pub(crate) struct Loads(Vec<Load>);

struct Load {
    extent: Extent,
    /// The commit that carries it, once that is known.
    position: u64,
    /// Until that commit is sealed.
    data: Option<Bytes>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Its transaction may yet have to wait for a checkpoint, so no checkpoint may wait for it.
    Booked,
    Flying,
    /// The disk would not take it, and the transaction that takes it back waits for room.
    Refused,
    Landed,
    /// The commit at this position says that it has landed.
    Logged(u64),
}

impl Loads {
    /// Adds to the commit at `position` the data that waits for one, and the news of what has landed.
    pub fn log(&mut self, commit: &mut CommitBuilder, position: u64) {
        for load in self.0.iter_mut().filter(|load| load.stage != Stage::Booked) {
            if let Some(data) = load.data.take() {
                commit.data(load.extent.start, &data);
            } else if load.stage == Stage::Landed {
                commit.forget(load.extent.start);
                load.stage = Stage::Logged(position);
            }
        }
    }

    /// Drops those that no replay can write any more.
    pub fn trim(&mut self, tail: u64, durable: u64) {
        self.0
            .retain(|load| load.position >= tail && !matches!(load.stage, Stage::Logged(at) if at < durable));
    }

    fn any_before(&self, position: u64, stage: Stage) -> bool {
        self.0.iter().any(|load| load.position < position && load.stage == stage)
    }

    fn overlapping(&self, extent: Extent) -> Option<&Load> {
        self.0.iter().find(|load| load.extent.start < extent.end() && extent.start < load.extent.end())
    }
}

/// Data that has a place in a commit. Once it has [departed](Carried::depart), the file's lock must be held until it
/// has [landed](Carried::landed). Dropping it between the two stops the journal, and leaves the data to a replay.
#[must_use]
pub struct Carried {
    shared: Rc<Shared>,
    extent: Extent,
    stage: Stage,
}

impl Carried {
    /// Puts the data in the commit of the last transaction, which must be the one that maps it, and sends that.
    pub fn depart(&mut self, lsn: Lsn) {
        assert!(lsn > self.shared.state.borrow().sealed_lsn, "a commit has left without its data");
        self.reach(Stage::Flying);
        self.shared.hurry(&mut self.shared.state.borrow_mut());
    }

    /// Says that the disk would not take the data, and that a transaction will take it back.
    pub fn refused(&mut self) {
        self.reach(Stage::Refused);
    }

    /// Says that the data is durable in its place, or that the last transaction has taken it back.
    pub fn landed(mut self) {
        self.reach(Stage::Landed);
    }

    fn reach(&mut self, stage: Stage) {
        let State { loads: Loads(loads), open, .. } = &mut *self.shared.state.borrow_mut();
        let index = loads.iter().position(|load| load.extent == self.extent).expect("it has not landed");
        (self.stage, loads[index].stage) = (stage, stage);
        if stage == Stage::Flying {
            loads[index].position = *open;
        } else if stage == Stage::Landed && loads[index].data.is_some() {
            loads.remove(index);
        } else if loads[index].position < *open {
            self.shared.checkpoint_wanted.notify_one();
        }
    }
}

impl Drop for Carried {
    fn drop(&mut self) {
        match self.stage {
            Stage::Booked => self.reach(Stage::Landed),
            Stage::Flying | Stage::Refused => self.shared.fail(Error::Closed),
            Stage::Landed | Stage::Logged(_) => {}
        }
    }
}

impl Shared {
    pub(crate) fn carry(self: &Rc<Self>, extent: Extent, data: &Bytes) -> Option<Carried> {
        assert_eq!(data.len(), extent.blocks as usize * BLOCK_BYTES, "whole blocks are carried");
        self.check().ok()?;
        let loads = &mut self.state.borrow_mut().loads;
        assert!(loads.overlapping(extent).is_none(), "a block was reused while a replay could write it");
        let waiting: usize = loads.0.iter().flat_map(|load| &load.data).map(Bytes::len).sum();
        if waiting + data.len() > BYTES_MAX || loads.0.len() == LOADS_MAX {
            return None;
        }
        loads.0.push(Load { extent, position: u64::MAX, data: Some(data.clone()), stage: Stage::Booked });
        Some(Carried { shared: self.clone(), extent, stage: Stage::Booked })
    }

    /// Waits until no replay will write to `extent`.
    pub(crate) async fn disown(&self, extent: Extent) -> Result<()> {
        loop {
            self.check()?;
            let stage = self.state.borrow().loads.overlapping(extent).map(|load| load.stage);
            match stage {
                None => return Ok(()),
                Some(Stage::Logged(at)) => self.commit(at + 1).await?,
                Some(Stage::Landed) => {
                    allmend_env::reached("an overwrite waited for the record that data had landed");
                    self.until(&self.made_room, |state| self.may_add(state)).await?;
                    self.batch_grew(&mut self.state.borrow_mut());
                    self.commit_all().await?;
                }
                Some(Stage::Booked | Stage::Flying | Stage::Refused) => {
                    unreachable!("its writer has the file locked")
                }
            }
        }
    }

    /// Waits, for a checkpoint, until the data in the commits before `tail` has landed.
    pub(crate) async fn land(&self, tail: u64) -> Result<()> {
        let is_over = |state: &mut State| match state.loads.any_before(tail, Stage::Refused) {
            // The transaction that is to take it back would wait for this very checkpoint.
            true => !self.ring_has_room(state) || !self.memory_has_room(state),
            false => !state.loads.any_before(tail, Stage::Flying),
        };
        self.until(&self.checkpoint_wanted, is_over).await?;
        match self.state.borrow().loads.any_before(tail, Stage::Refused) {
            true => Err(Error::DataRefused),
            false => Ok(()),
        }
    }
}
