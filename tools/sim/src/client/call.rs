//! Making one call: entering it in the history, and judging the errors that the model does not know.

use std::fmt::Debug;

use allmend_env::{Instant, reached, sim};
use allmend_fs::{Attr, Error, Lock, Result};

use super::Client;
use crate::history::{Event, Moment, Op};
use crate::kernel::RestsOn;
use crate::model::{Outcome, file, names};
use crate::registry::Known;
use crate::scenario::{BLOCK, Weather};

/// How many changes to one subject may be under way at once. Each more multiplies the search.
const CHANGES_MAX: usize = 7;

/// What any change is taken to need for inodes and tree nodes.
const CHANGE_BLOCKS: u64 = 12;

/// How many files a node remembers.
const KNOWN_MAX: usize = 24;

/// When a call ran.
#[derive(Clone, Copy)]
pub struct Span {
    began: Moment,
    ended: Moment,
    kernel_epoch: usize,
}

/// Whether a call failed because its node has stopped.
pub fn is_unanswered(error: &Error) -> bool {
    matches!(error, Error::Stopped | Error::Disk(allmend_iscsi::Error::Fenced))
}

impl Client {
    /// Makes a call. `None` if the node stopped under it, so that it may or may not have happened.
    pub(super) async fn call<T>(
        &self,
        what: impl Debug,
        call: impl Future<Output = Result<T>>,
    ) -> Option<(Span, Result<T>)> {
        let (farm, kernel_epoch) = (&self.farm, self.mount.kernel.epoch());
        let (began, refunded_blocks) = (farm.history.now(), farm.budget.refunded_blocks());
        let under_way = (began.tick, format!("{what:?}"));
        tracing::debug!("mount {} calls {what:?}", self.mount.number);
        self.mount.calls_under_way.borrow_mut().insert(under_way.clone());
        let answer = call.await;
        if !sim::Host::current().is_running() {
            // A failpoint in one branch of a join has killed the node, and the same poll has run the others on.
            return std::future::pending().await;
        }
        self.mount.calls_under_way.borrow_mut().remove(&under_way);
        tracing::debug!("mount {} ends {what:?}: {:?}", self.mount.number, answer.as_ref().map(drop));
        sim::trace(answer.as_ref().map_or_else(|error| error.errno() as u64, |_| 0));
        farm.calls.update(|calls| calls + 1);
        farm.note_burials(&self.fs);
        match &answer {
            Err(error) if is_unanswered(error) => {
                assert!(farm.scenario.weather == Weather::Storm, "{what:?} failed on a node that is well");
                return None;
            }
            // A node that has lost its locks may find anything in its blocks, but must not say so.
            Err(error @ (Error::Disk(_) | Error::Corrupt { .. } | Error::BadSum { .. })) => {
                panic!("{what:?} failed: {error}")
            }
            Err(Error::NoSpace) => {
                reached("a call was told that the volume is full");
                let free = farm.budget.surely_free_blocks(refunded_blocks);
                // Snapshots keep what hogs have given back.
                let is_kept = farm.album.is_begun() && farm.scenario.free_blocks.is_some();
                assert!(
                    free == 0 || is_kept,
                    "false ENOSPC: {what:?} was refused with {free} blocks to spare"
                );
            }
            _ => {}
        }
        Some((Span { began, ended: farm.history.now(), kernel_epoch }, answer))
    }

    /// Makes a call that may do `op`, and writes up to `bytes`. Once it is answered, the
    /// caller has to record what it did.
    pub(super) async fn attempt<T>(
        &self,
        op: Op,
        bytes: u64,
        call: impl Future<Output = Result<T>>,
    ) -> Option<(Span, Result<T>)> {
        let (farm, kernel) = (&self.farm, &self.mount.kernel);
        let unburied = |mount: &&std::rc::Rc<crate::mount::Mount>| mount.buried.get().is_none();
        let under_way: usize =
            farm.mounts.borrow().iter().filter(unburied).map(|it| it.kernel.changes_of(op.subject())).sum();
        if under_way >= CHANGES_MAX {
            return None;
        }
        farm.budget.charge(CHANGE_BLOCKS + bytes.div_ceil(BLOCK) * 5 / 4);
        kernel.begin_change(op.subject());
        let (mount, began) = (self.mount.number, farm.history.now());
        let entry = farm.history.add(Event {
            mount,
            op: op.clone(),
            began,
            ended: None,
            outcome: Outcome::Unanswered,
        });
        let answered = self.call(&op, call).await?;
        farm.history.withdraw(entry);
        kernel.end_change(op.subject());
        Some(answered)
    }

    /// Records how `op` ended. A call that found no space did nothing.
    pub(super) fn record<T>(&self, span: Span, op: Op, answer: &Result<T>) {
        let outcome = match answer {
            Ok(_) => Outcome::Done,
            Err(Error::NoSpace) => return,
            Err(error) => Outcome::Refused(error.clone()),
        };
        let (mount, began, ended) = (self.mount.number, span.began, Some(span.ended));
        self.farm.history.add(Event { mount, op, began, ended, outcome });
        if crate::dice::one_in(self.farm.scenario.nodes as u64) {
            self.farm.repeat_answers();
        }
    }

    pub(super) fn saw(&self, span: Span, seen: Op) {
        self.record(span, seen, &Ok(()));
    }

    pub(super) fn saw_and_cache(&self, span: Span, seen: Op, rests_on: RestsOn, valid_until: Instant) {
        self.mount.kernel.remember(span.kernel_epoch, rests_on, valid_until, vec![seen.clone()]);
        self.saw(span, seen);
    }

    pub(super) fn saw_attr(&self, span: Span, attr: &Attr) -> Known {
        let known = self.farm.registry.recognise(attr);
        let seen = file::Op::sees(attr);
        // The node's own sweep may delete an unlinked file, which no program could tell.
        let valid_until = if attr.links == 0 { Instant::ZERO } else { attr.valid_until };
        let links = known.plot.map(|plot| Op::Names(plot, names::Op::SeesLinks(known.ident, attr.links)));
        let seen: Vec<_> = links.into_iter().chain([Op::File(known.ident, seen)]).collect();
        self.mount.kernel.remember(
            span.kernel_epoch,
            RestsOn::Attributes(known.id),
            valid_until,
            seen.clone(),
        );
        seen.into_iter().for_each(|seen| self.saw(span, seen));
        self.farm.checked_holders(Lock::File(known.id));

        if known.plot.is_some() {
            let mut all = self.mount.known.borrow_mut();
            all.retain(|other| *other != known);
            all.push(known);
            if all.len() > KNOWN_MAX {
                all.remove(0);
            }
        }
        known
    }

    /// Only a file without a name can be gone, and only if nobody has it open.
    pub(super) fn saw_gone(&self, span: Span, known: Known) {
        let plot = known.plot.unwrap_or_else(|| panic!("{known:?} is gone"));
        assert!(self.open.iter().all(|open| open.known != known), "{known:?} was deleted while it was open");
        self.saw(span, Op::Names(plot, names::Op::SeesLinks(known.ident, 0)));
        self.saw(span, Op::File(known.ident, file::Op::SeesGone));
        self.mount.known.borrow_mut().retain(|other| *other != known);
    }
}
