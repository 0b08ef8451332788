//! Checks one object's history against the promises of coherence, durability and atomicity: chooses the
//! calls that are bound to an order, counts what each one proves, and explains a contradiction.

use rustc_hash::{FxHashMap, FxHashSet};

use super::model::State;
use super::order::{self, Outcome};
use super::{is_overdue, may_be_lost, quote};
use crate::figure::Figure;
use crate::history::{Answer, Call, MIXED, NOTHING, Object, Onto, Op, SHORT};
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{Micros, Timeline};

/// Checks the calls on one object, sorted by starting time.
pub fn check(all: &[Op], timeline: &Timeline, report: &mut Report) {
    let ops = bound_to_an_order(all, timeline);
    let ordered: Vec<&Op> = ops.iter().copied().filter(|op| op.changes() || !op.failed()).collect();
    let outcome = order::search(&ordered, timeline);
    if matches!(outcome, Outcome::Contradiction(..))
        && let Some(split) = split_refused_renames(all)
    {
        report.split_histories += 1;
        return check(&split, timeline, report);
    }
    if let Outcome::Contradiction(index, _) = outcome
        && let Some(seen) = as_walk_into_felled_tree(ordered[index], all)
    {
        report.walks_into_felled_trees += 1;
        let replace = |op: &Op| Op::clone(if std::ptr::eq(op, ordered[index]) { &seen } else { op });
        return check(&Vec::from_iter(all.iter().map(replace)), timeline, report);
    }
    let culprit = match outcome {
        Outcome::Explained => {
            check_commit_time(&ordered, timeline, report);
            None
        }
        Outcome::Contradiction(index, _) | Outcome::Undecided(index) => Some(ordered[index]),
    };
    let mut past = Past::default();
    for op in ops {
        let stakes = past.stakes(op, timeline);
        if culprit.is_some_and(|culprit| std::ptr::eq(culprit, op)) {
            let Outcome::Contradiction(_, states) = &outcome else {
                return report.undecided.push(format!("{:?}: {}", op.object, quote(op, timeline)));
            };
            let promise = if shows_unwritten(op, states) { Promise::NoUnwritten } else { stakes.blamed(op) };
            return report.broken(promise, op.end, explain(op, &ordered, states, timeline));
        }
        stakes.crash.into_iter().chain(stakes.coherence).for_each(|promise| report.kept(promise));
    }
}

/// Checks that a history which has an order also has one in which no overdue change is lost.
fn check_commit_time(ops: &[&Op], timeline: &Timeline, report: &mut Report) {
    let must_last = |op: &Op| op.changes() && !op.failed() && is_overdue(op, timeline);
    if !ops.iter().any(|op| must_last(op)) {
        return;
    }
    let firm =
        Vec::from_iter(ops.iter().map(|&op| Op { confirmed: op.confirmed || must_last(op), ..op.clone() }));
    let firm = Vec::from_iter(&firm);
    let (index, what) = match order::search(&firm, timeline) {
        Outcome::Explained => return,
        Outcome::Contradiction(index, states) => (index, explain(ops[index], ops, &states, timeline)),
        Outcome::Undecided(index) => (index, format!("undecided: {}", quote(ops[index], timeline))),
    };
    report.missed(Figure::CommitTime, ops[index].end, what);
}

/// The kernel refuses a `RENAME_NOREPLACE` by itself, after one lookup of each name (`do_renameat2`). So if another
/// node takes the source away meanwhile, `EEXIST` says only that each name existed at some moment of the call.
///
/// Returns the history with each such refusal as those two sightings, if it has any.
fn split_refused_renames(ops: &[Op]) -> Option<Vec<Op>> {
    let takes = |other: &Op, source| match other.call {
        Call::Remove { name } | Call::Rename { from: name, .. } => name == source && other.changes(),
        _ => false,
    };
    let is_overtaken = |op: &Op, source| {
        let mut begun = ops.iter().take_while(|other| other.start <= op.end);
        begun.any(|other| other.end >= op.start && other.life != op.life && takes(other, source))
    };
    let split = |op: &Op| match op.call {
        Call::Rename { from, to, onto: Onto::Refuse }
            if op.answer == Answer::Exists && is_overtaken(op, from) =>
        {
            [from, to].map(|name| Op { call: Call::Listed { name }, ..op.clone() }).into()
        }
        _ => vec![op.clone()],
    };
    Some(ops.iter().flat_map(split).collect::<Vec<_>>()).filter(|split| split.len() > ops.len())
}

/// Any file system walks a path one name at a time. A walk can enter a tree that is then exchanged, perhaps moved on,
/// taken from its last name and emptied, and so find no leaf although its own name always had a tree.
///
/// If all of that can have happened while `walk` ran, returns it as a call that only found its name in use.
fn as_walk_into_felled_tree(walk: &Op, ops: &[Op]) -> Option<Op> {
    let (Object::Directories(_), Call::Lookup { name }, Answer::Missing) =
        (walk.object, walk.call, &walk.answer)
    else {
        return None;
    };
    let is_beside = |op: &&Op| op.changes() && op.start <= walk.end && walk.start <= op.end;
    let beside = Vec::from_iter(ops.iter().filter(is_beside));
    // The names that the tree can have had, each with the earliest time, and whether it had been moved there.
    let (mut places, mut tried) = (vec![(name, walk.start, false)], FxHashSet::default());
    while let Some((place, since, has_moved)) = places.pop() {
        // A tree is emptied only once its removal has returned, and been synced.
        let fells = |op: &&Op| {
            op.call == Call::Remove { name: place } && op.confirmed && (since..=walk.end).contains(&op.end)
        };
        if has_moved && beside.iter().any(fells) {
            return Some(Op { call: Call::Listed { name }, answer: Answer::Exists, ..walk.clone() });
        }
        for op in &beside {
            let next = match op.call {
                _ if op.end < since => None,
                Call::Rename { from, to, onto: Onto::Exchange } if to == place => Some(from),
                // Any other first move leaves the name empty, which explains the walk without this.
                Call::Rename { from, to, onto } if from == place && (has_moved || onto == Onto::Exchange) => {
                    Some(to)
                }
                _ => None,
            };
            places.extend(next.map(|next| (next, since.max(op.start), true)).filter(|it| tried.insert(*it)));
        }
    }
    None
}

/// Leaves out the calls that promise nothing about order.
fn bound_to_an_order<'a>(ops: &'a [Op], timeline: &Timeline) -> Vec<&'a Op> {
    let sets: FxHashMap<_, _> = ops
        .iter()
        .filter_map(|op| if let Call::Set(stamp) = op.call { Some((stamp, op)) } else { None })
        .collect();
    let reshapes = Spans::of(ops, |call| matches!(call, Call::Truncate { .. } | Call::Put { .. }));
    let appends = Spans::of(ops, |call| matches!(call, Call::Append(_)));
    let in_place = |op: &Op| matches!(op.object, Object::Head(_) | Object::Tail(_));
    let bound = |op: &&Op| match (op.call, &op.answer) {
        (Call::Chore(_) | Call::Verify(_) | Call::VerifyWith(..) | Call::Mixed(_), _)
        | (_, Answer::Wrong(_)) => false,
        // A refusal for lack of space changes nothing, unless the write was long enough to be split.
        (_, Answer::Failed(libc::ENOSPC)) => in_place(op),
        (call, Answer::Failed(_)) if call.mutates() => {
            timeline.life(op.life).exited.is_none_or(|exited| op.start <= exited)
        }
        // What is left of these lies where no change was under way.
        (Call::ReadFirst { via, .. }, _) if via.is_cached() => true,
        // Linux reads page by page, with no lock against a truncate or a write.
        (Call::Read(_) | Call::ReadFirst { .. }, Answer::Pieces(pieces)) => {
            !(reshapes.overlap(op) || pieces.last() == Some(&SHORT) && appends.overlap(op))
        }
        // It also shows a write in the page cache of its own node before the file system has heard of it.
        (Call::Get(_), Answer::Value(stamp)) if in_place(op) => !sets
            .get(stamp)
            .is_some_and(|set| set.life == op.life && op.start <= set.end && set.start <= op.end),
        _ => true,
    };
    ops.iter().filter(bound).collect()
}

/// When some calls ran: for each, its start and the latest end of any that had begun by then.
struct Spans(Vec<(Micros, Micros)>);

impl Spans {
    fn of(ops: &[Op], chosen: impl Fn(Call) -> bool) -> Self {
        let spans = ops.iter().filter(|op| chosen(op.call)).scan(0, |end, op| {
            *end = op.end.max(*end);
            Some((op.start, *end))
        });
        Self(spans.collect())
    }

    fn overlap(&self, op: &Op) -> bool {
        let begun = self.0.partition_point(|(start, _)| *start <= op.end);
        begun > 0 && self.0[begun - 1].1 >= op.start
    }
}

/// The promises that a wrong answer to one call would break. A node that reads its own write proves nothing.
#[derive(Default)]
struct Stakes {
    crash: Option<Promise>,
    coherence: Option<Promise>,
}

impl Stakes {
    fn blamed(&self, op: &Op) -> Promise {
        let cut_off = self.coherence.filter(|promise| *promise == Promise::FreshWhenCutOff);
        cut_off.or(self.crash).unwrap_or(coherence_promise(op))
    }
}

fn coherence_promise(op: &Op) -> Promise {
    match op.call {
        Call::Pass => Promise::FreshPermission,
        Call::Count => Promise::FreshLinkCount,
        Call::Lookup { .. } if matches!(op.object, Object::Directories(_)) => Promise::FreshPath,
        Call::Get(via) | Call::Size(via) | Call::Read(via) | Call::ReadFirst { via, .. } => via.promise(),
        Call::Lookup { .. } => Promise::FreshName,
        Call::Listed { .. } => Promise::FreshListing,
        _ if matches!(op.object, Object::Lock(_)) => Promise::OneHolder,
        _ => Promise::OneOrder,
    }
}

/// What came before a call, as a walk through the history in order of starting time sees it.
#[derive(Default)]
struct Past<'a> {
    in_flight: Vec<&'a Op>,
    /// The change that ended last.
    latest: Option<&'a Op>,
    /// Whether another node has read since, and whether one has since the writer crashed.
    seen: bool,
    seen_after_crash: bool,
}

impl<'a> Past<'a> {
    fn stakes(&mut self, op: &'a Op, timeline: &Timeline) -> Stakes {
        if let Some(ended) =
            self.in_flight.extract_if(.., |change| change.end < op.start).max_by_key(|c| c.end)
        {
            (self.latest, self.seen, self.seen_after_crash) = (Some(ended), false, false);
        }
        if op.changes() {
            self.in_flight.push(op);
        }
        let mut stakes = Stakes::default();
        let Some(latest) = self.latest.filter(|latest| latest.life != op.life) else { return stakes };
        let reader = timeline.life(op.life);
        if !op.changes() && reader.crashed_by(latest.start) {
            stakes.coherence = Some(Promise::FreshWhenCutOff);
        } else if !op.failed() {
            stakes.coherence = Some(coherence_promise(op));
        }
        if op.changes() || op.failed() {
            return stakes;
        }
        // Only the first look at what a crash left is counted.
        if timeline.life(latest.life).crashed_by(op.end) && !self.seen_after_crash {
            self.seen_after_crash = true;
            stakes.crash = Some(if latest.confirmed {
                Promise::Durable
            } else if latest.failed() || (may_be_lost(latest, timeline) && !self.seen) {
                Promise::Atomic
            } else {
                Promise::SeenSurvives
            });
        }
        self.seen = true;
        stakes
    }
}

/// Whether a read shows a torn piece, or a hole where there should be data, or the reverse.
fn shows_unwritten(op: &Op, states: &[State]) -> bool {
    let Answer::Pieces(pieces) = &op.answer else { return false };
    let differs_by_holes = |state: &State| {
        let mut pairs = pieces.iter().zip(&state.0);
        pairs.clone().any(|(got, due)| got != due)
            && pairs.all(|(&got, &due)| got == due || got == NOTHING || due == NOTHING)
    };
    pieces.contains(&MIXED) || pieces.contains(&SHORT) || states.iter().any(differs_by_holes)
}

/// The few calls that contradict `culprit`, and what became of the nodes that made them.
fn explain(culprit: &Op, ops: &[&Op], states: &[State], timeline: &Timeline) -> String {
    let earlier =
        || ops.iter().copied().rev().filter(|op| op.start <= culprit.end && !std::ptr::eq(*op, culprit));
    let wrote_the_answer = |op: &&Op| match (op.call, &culprit.answer) {
        (Call::Set(stamp) | Call::Create { stamp, .. } | Call::Publish { stamp, .. }, Answer::Value(got)) => {
            stamp == *got
        }
        _ => false,
    };
    let mut shown = vec![culprit];
    shown.extend(earlier().filter(|op| op.changes() && op.end >= culprit.start).take(4));
    shown.extend(earlier().filter(|op| op.changes() && op.end < culprit.start).take(3));
    shown.extend(earlier().filter(|op| !op.changes() && op.end < culprit.end).take(2));
    shown.extend(earlier().find(wrote_the_answer));
    let disagreed = |op: &&Op| !op.changes() && op.end < culprit.start && op.answer != culprit.answer;
    shown.extend(earlier().filter(disagreed).max_by_key(|op| op.end));
    shown.sort_by_key(|op| (op.start, op.end));
    shown.dedup_by(|a, b| std::ptr::eq(*a, *b));

    let mut lines = vec![format!("no order of the calls on {:?} explains the marked one", culprit.object)];
    for op in &shown {
        lines.push(format!("{} {}", if std::ptr::eq(*op, culprit) { '>' } else { ' ' }, quote(op, timeline)));
    }
    let states: Vec<_> = states.iter().take(4).map(|state| format!("{:?}", state.0)).collect();
    lines.push(format!("by then it held {}", states.join(" or ")));
    let mut lives: Vec<_> = shown.iter().map(|op| op.life).collect();
    lives.sort();
    lives.dedup();
    lives.retain(|life| timeline.life(*life).crashed_by(culprit.end + super::COMMIT_LIMIT));
    lines.extend(lives.into_iter().filter_map(|life| timeline.fate(life)));
    lines.join("\n")
}
