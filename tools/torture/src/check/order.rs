//! Looks for one order of an object's calls that explains every answer: linearizability, with crashes.
//!
//! The search walks the history and carries the worlds that are still possible. There are usually few, but when
//! all nodes die together, dozens of failed changes may each have happened, in any order. Hardly any did, so
//! the walk carries only the worlds that need the least *luck*: the fewest failed changes that took effect, and
//! the fewest nodes that lost changes. Where all of those end, it goes back for more.
//!
//! That guess decides how soon the verdict comes, and never what it is. A history is *explained* only by a world
//! that has taken every step by the rules, and *contradicted* only by a walk that has left no world out.

use rustc_hash::FxHashSet;

use super::RECOVERY_LIMIT;
use super::frontier::{Effort, Frontier};
use super::model::State;
use super::world::{Event, Rules, World};
use crate::history::{Answer, Call, Op, SHORT, Stamp};
use crate::timeline::{Micros, Timeline};

/// How many worlds are carried at first, and at each return to a place where they all ended. Beyond the last
/// the search gives up, and the run fails.
const WIDTHS: [usize; 4] = [100, 2000, 20_000, 200_000];

/// What the search found.
pub enum Outcome {
    Explained,
    /// No order explains the call at this index. The object could have been in these states.
    Contradiction(usize, Vec<State>),
    /// No order was found that explains the call at this index, but too many were possible to try them all.
    Undecided(usize),
}

/// Checks the calls on one object. Reads that failed must have been left out.
pub fn search(ops: &[&Op], timeline: &Timeline) -> Outcome {
    search_within(ops, timeline, &WIDTHS)
}

/// The same, with at least two `widths` in place of the usual ones.
pub fn search_within(ops: &[&Op], timeline: &Timeline, widths: &[usize]) -> Outcome {
    if ops.is_empty() {
        return Outcome::Explained;
    }
    match Walk::new(&Vec::from_iter(&blur_unread_stamps(ops)), timeline).decide(widths) {
        // The true stamps make a clearer explanation, if they can be afforded.
        blurred @ Outcome::Contradiction(..) => Walk::new(ops, timeline)
            .in_full(Effort { width: widths[1], is_generous: false })
            .filter(|clear| matches!(clear, Outcome::Contradiction(..)))
            .unwrap_or(blurred),
        outcome => outcome,
    }
}

/// Gives one stamp to all the changes whose stamps no read returned, or two where a gate shows which are odd.
/// No answer tells those changes apart, so this keeps every order and makes twins of many. It also lets a
/// shadow that differs from its object only in such stamps count as no loss.
fn blur_unread_stamps(ops: &[&Op]) -> Vec<Op> {
    let mut read = FxHashSet::<Stamp>::default();
    for op in ops {
        match &op.answer {
            Answer::Pieces(pieces) => read.extend(pieces),
            Answer::Value(stamp) => read.extend([stamp]),
            _ => {}
        }
    }
    let unread = |odd| (2..SHORT).find(|stamp| stamp % 2 == odd && !read.contains(stamp));
    let blurs = [0, 1].map(|odd| unread(odd).expect("a history has fewer reads than there are stamps"));
    let blur = |op: &&Op| {
        let mut op = (*op).clone();
        match &mut op.call {
            Call::Set(stamp) if !read.contains(stamp) => *stamp = blurs[*stamp as usize % 2],
            Call::Append(stamp) | Call::Create { stamp, .. } | Call::Publish { stamp, .. }
                if !read.contains(stamp) =>
            {
                *stamp = blurs[0]
            }
            _ => {}
        }
        op
    };
    ops.iter().map(blur).collect()
}

struct Walk<'a> {
    rules: Rules<'a>,
    events: Vec<(Micros, Event)>,
    start: Frontier,
}

impl<'a> Walk<'a> {
    fn new(ops: &'a [&'a Op], timeline: &'a Timeline) -> Self {
        let rules = Rules::new(ops, timeline);
        Self { events: rules.events(), start: Frontier::new(World::initial(ops[0].object)), rules }
    }

    /// Tries the cheapest walks first. Any verdict of any of them is final.
    fn decide(&self, widths: &[usize]) -> Outcome {
        let (&width, narrower) = widths.split_last().expect("there are widths");
        let outcome = self.thrifty(narrower);
        let Outcome::Undecided(_) = outcome else { return outcome };
        if let Some(contradiction) = self.in_full(Effort { width, is_generous: true }) {
            return contradiction;
        }
        let outcome = self.thrifty(widths);
        let Outcome::Undecided(_) = outcome else { return outcome };
        self.in_full(Effort { width, is_generous: false }).unwrap_or(outcome)
    }

    /// Walks with few worlds. Each time that it fails to get further it goes further back, and takes more.
    fn thrifty(&self, widths: &[usize]) -> Outcome {
        // A camp is a place to go back to. They are about as far apart as a failed change can be pending.
        let mut camps = vec![(0, self.start.clone())];
        let (mut at, mut frontier) = camps[0].clone();
        let (mut furthest, mut retries) = (0, 0);
        while let Some(&event) = self.events.get(at) {
            if at > furthest {
                (furthest, retries) = (at, 0);
            }
            if camps.last().is_some_and(|(camp, _)| self.events[*camp].0 + RECOVERY_LIMIT < event.0) {
                camps.push((at, frontier.clone()));
            }
            match frontier.pass(&self.rules, event, Effort { width: widths[retries], is_generous: false }) {
                Ok(()) => at += 1,
                Err(due) if frontier.is_complete => return self.contradiction(due, &frontier),
                Err(due) if retries + 1 == widths.len() => return Outcome::Undecided(due),
                Err(_) => {
                    camps.truncate(camps.len().saturating_sub(1 << retries).max(1));
                    (at, frontier) = camps[camps.len() - 1].clone();
                    retries += 1;
                }
            }
        }
        Outcome::Explained
    }

    /// Walks with every world, for as long as they fit, and returns what that proves.
    fn in_full(&self, effort: Effort) -> Option<Outcome> {
        let mut frontier = self.start.clone();
        for &event in &self.events {
            match frontier.pass(&self.rules, event, effort) {
                _ if !frontier.is_complete => return None,
                Ok(()) => {}
                Err(due) => return Some(self.contradiction(due, &frontier)),
            }
        }
        (!effort.is_generous).then_some(Outcome::Explained)
    }

    fn contradiction(&self, due: usize, frontier: &Frontier) -> Outcome {
        Outcome::Contradiction(due, frontier.views(self.rules.ops[due].life))
    }
}
