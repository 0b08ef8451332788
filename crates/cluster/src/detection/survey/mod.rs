//! Ending a partition: nodes that all beat on the disk, but cannot all reach each other.
//!
//! Whoever notices opens a *survey* in the view. Every member then calls some *witnesses*, and writes in its heartbeat
//! who has answered (`report`). One member reads all the reports (`judge`), finds the largest side (`sides`), and evicts
//! those that are cut off from it. It need not be on that side, since it works through the disk. The verdict closes the
//! survey in the same compare-and-write, so a survey has only one. Nothing here bears on safety.
//!
//! The judge, the members and the links may all change meanwhile. What must hold even then:
//!
//! - **A verdict comes.** Each member counts from when it first saw the survey, and the next ones judge an overdue one too.
//! - **Whoever answers a side counts for it,** even if it has only just joined, or cannot write a report.
//! - **A link counts as cut only when its call has had time,** and both its ends have been running.
//! - **Nobody is fenced for silence by a guardian that may be on the smaller side.** But no node stands back for a side that has
//!   stopped beating (`rivals`).
//! - **A tie goes against the node that has had trouble with more of its links.**
//! - **Under strain a missing answer may only be late.** So those go who reach nobody that stays, and otherwise one node at most.
//! - **So it may on a network that is full,** which no heartbeat need show. The answers that did come tell of that (`chance`).
//! - **The survey's own calls may be what fills it.** While they trickle in, no verdict is given and nothing is sent again.
//! - **An early verdict needs a majority of all members, who are trusted, and whose own links have been sound throughout.** It goes
//!   by no report whose writer the judge has not seen beating.

mod chance;
mod judge;
mod report;
mod rivals;
mod sides;

use std::time::Duration;

use allmend_format::Feature;
use allmend_format::NodeId;
use allmend_format::slot::{Heartbeat, Maturity, SAMPLE_MAX, Sample};
use allmend_format::view::{Roster, State};
pub(crate) use judge::judge_surveys;
pub(crate) use report::take_part_in_surveys;

use crate::Timing;
use crate::cluster::Node;

/// Calling many takes longer.
const TIME_PER_CALL: Duration = Duration::from_millis(10);

/// After this many times a survey's length, the judge goes by the reports that it has.
const JUDGE_PATIENCE: u32 = 3;

/// No strain makes a survey's length more than this. With the time that it takes to open one, that keeps its verdict within the cap.
const LENGTH_MAX: Duration = Timing::CAP.checked_div(JUDGE_PATIENCE + 2).unwrap();

/// A first call reads the disk at both ends, so on a very slow one it needs this many of its round trips.
const ROUND_TRIPS_PER_CALL: u32 = 8;

/// The limit of a survey's length, in working time.
fn length_limit(node: &Node) -> Duration {
    LENGTH_MAX.max(node.me.terms.least_latency() * ROUND_TRIPS_PER_CALL)
}

fn candidates(roster: &Roster) -> Vec<NodeId> {
    roster.members().filter(|(_, state)| State::EVICTABLE.contains(state)).map(|(node, _)| node).collect()
}

/// Whether a report may cover only some of the members. An older release takes the rest for unreachable.
fn may_sample(node: &Node) -> bool {
    node.me.features.get().is_active(Feature::EarlyFences)
}

/// How long an answer may take, for one who has so many `members` to call.
fn survey_time(node: &Node, members: usize) -> Duration {
    let calls = if may_sample(node) { members.min(SAMPLE_MAX) } else { members };
    let usual = node.me.timing.partition_after + TIME_PER_CALL * calls as u32;
    usual.mul_f64(node.me.stretch()).min(LENGTH_MAX).max(usual)
}

/// The report on `survey` in the `heartbeat` of `writer`, in either of its forms.
fn report_in(heartbeat: &Heartbeat, writer: NodeId, survey: u64, candidates: &[NodeId]) -> Option<Sample> {
    let of_all = heartbeat.reach.as_ref().map(|reach| {
        let others = candidates.iter().filter(|other| **other != writer).map(|other| other.slot);
        let (heard, unheard) = others.partition(|slot| reach.answered.contains(*slot));
        let maturity = if reach.is_final { Maturity::Final } else { Maturity::Begun };
        Sample { survey: reach.survey, maturity, heard, unheard }
    });
    of_all.or_else(|| heartbeat.sample.clone()).filter(|report| report.survey == survey)
}
