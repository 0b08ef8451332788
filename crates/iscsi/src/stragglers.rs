//! Writes that are sent again while their first attempt may still land, and the places that must wait for it.
//!
//! A hung controller can hold a write for minutes. If that is a commit, all later ones wait behind it. But a second
//! attempt has the same bytes as the first, so their order does not matter. It is only a *later change* of those sectors
//! that the first attempt, the straggler, must not overwrite. So such a change waits until the path's doubts have ended.
//!
//! Only this session knows of its stragglers. So the place must be one that no other node writes, until this one has
//! awaited them or has been fenced.

use std::ops::Range;

use crate::queue::{Command, Effect, Request};
use crate::registrar::Standing;
use crate::session::{Fence, Session};
use crate::wire::number;
use crate::wire::scsi::op;
use crate::{Error, Result};

impl Request {
    /// The sectors that a write may change.
    pub fn sectors(&self) -> Range<u64> {
        let (first, count) = match self.cdb {
            Some(cdb) if cdb.op() == op::WRITE_16 => (cdb.field(2, 8), cdb.field(10, 4)),
            Some(cdb) if cdb.op() == op::COMPARE_AND_WRITE => (cdb.field(2, 8), cdb.field(13, 1)),
            // It has a list of one range.
            Some(cdb) if cdb.op() == op::UNMAP && self.data_out.len() == 24 => {
                (number(&self.data_out, 8, 8), number(&self.data_out, 16, 4))
            }
            _ => (0, u64::MAX),
        };
        first..first + count
    }
}

impl Session {
    /// Whether `command` must wait. One that has been sent before has passed this test. Any straggler in its place is
    /// then its own, or that of a write that was in flight with it, and those two have no order.
    pub fn would_meet_straggler(&self, command: &Command) -> bool {
        let overlaps = |straggler: &Range<u64>| {
            let sectors = command.request.sectors();
            straggler.start < sectors.end && sectors.start < straggler.end
        };
        command.request.effect() == Effect::Writes && !command.reissued && self.has_straggler(overlaps)
    }

    /// It fails if the session has given up its doubts without a proof, as it does when it may write no more.
    pub async fn await_stragglers(&self) -> Result<()> {
        if !self.until(|| !self.has_straggler(|_| true)).await {
            return Err(Error::Closed);
        }
        let is_fenced = *self.standing.borrow() == Standing::Fenced || self.fence.get() == Fence::Lost;
        if is_fenced { Err(Error::Fenced) } else { Ok(()) }
    }

    fn has_straggler(&self, fits: impl Fn(&Range<u64>) -> bool) -> bool {
        self.paths.borrow().iter().any(|path| path.doubts.borrow().stragglers.iter().any(&fits))
    }
}
