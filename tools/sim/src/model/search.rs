//! Looks for an order of a subject's calls in which each takes effect at one moment while it ran.
//!
//! A change by a node that died may be *kept* or *doomed*. A doomed change goes only into that
//! node's private view, which is dropped when the node is recovered. Until then every other node's
//! answer must fit with and without it. So a loss passes only if nobody else saw the change, nobody
//! missed it while its node could still answer, and no `close` or sync covered it.

use std::fmt::Write;
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashSet;

use super::foresight::Foresight;
use super::{Outcome, Role, State, Step};

/// A search that has given up this many dead ends gives up altogether, and the seed fails.
const DEAD_ENDS_MAX: usize = 1_000_000;

/// After this many, detours are tried first.
const DEAD_ENDS_FEW: usize = 20_000;

/// How many worlds a search by detours visits.
const DETOUR_STEPS_MAX: usize = 5_000_000;

/// After this many changes in a row by one mount, the next are part of a *burst*.
const BURST_CALLS: usize = 8;

/// Up to how many unanswered calls of one crash are guessed to have taken effect, before any number may.
const VENTURES_FEW: usize = 3;

/// How many calls before the inexplicable one are told.
const STORY_CALLS: usize = 40;

/// A moment of the history. No two things happen at the same one.
pub type Tick = u64;

pub struct Call<'a, Op> {
    pub op: &'a Op,
    pub outcome: &'a Outcome,
    pub mount: usize,
    pub began: Tick,
    pub ended: Option<Tick>,
    /// The ends of calls that must take effect before it, though it is taken to have begun before those ends.
    pub follows: &'a [Tick],
    /// When its node was known to be recovered, if it died.
    pub buried: Option<Tick>,
    /// False if it must have become durable by itself before its node died.
    pub is_losable: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Point {
    Begin(usize),
    Deadline(usize),
    Burial(usize),
}

/// One way in which things may have gone up to a point.
#[derive(Clone, PartialEq, Eq, Hash)]
struct World<S> {
    point: usize,
    /// The calls that have begun and not taken effect.
    open: Vec<usize>,
    kept: Rc<S>,
    /// What each mount with doomed changes sees.
    views: Vec<(usize, Rc<S>)>,
    /// The changes that those views have and `kept` has not.
    doomed: Vec<usize>,
    /// The mount of each unanswered call that has taken effect, in order and until its burial.
    /// Kept only while their number is limited.
    ventures: Vec<usize>,
}

struct Search<'a, S: State> {
    calls: &'a [Call<'a, S::Op>],
    points: &'a [Point],
    /// Whether a node loses only its last changes, and those that may linger. No document says so, but it is the quickest guess.
    loses_in_order: bool,
    /// Whether a burst shares one fate, with nothing in between. That is a guess too: without it, the ways
    /// to cut hundreds of writes, times the places for an unanswered call among them, are too many to try.
    keeps_bursts_whole: bool,
    /// How many unanswered calls of mounts that are not yet buried may take effect. Another guess: eight of
    /// them have millions of orders and fates, and that none happened is tried last.
    ventures_max: Option<usize>,
    /// Whether two worlds that differ only in their bytes count as one. With foresight that is nearly true: whatever
    /// bytes are still to be read, both have them.
    goes_by_outlines: bool,
    /// With this, no choice is made that a later call would rule out.
    foresight: Option<&'a Foresight>,
}

/// How a search has ended that found no order.
struct Stuck {
    /// Whether it has tried all that its guesses allow.
    is_certain: bool,
    /// The furthest point that it got to, and the calls up to there.
    point: usize,
    story: String,
}

/// Fails with the story of the first call that no order explains. `label` says who made a call and when.
pub fn check<S: State>(calls: &[Call<'_, S::Op>], label: impl Fn(usize) -> String) -> Result<(), String> {
    let mut points = Vec::new();
    for (index, call) in calls.iter().enumerate() {
        let burial = call.buried.unwrap_or(Tick::MAX);
        if call.began > burial && S::role(call.op, call.outcome) != Role::Confirmation {
            match call.outcome {
                Outcome::Unanswered => continue,
                _ => return Err(format!("answered after its recovery: {} {:?}", label(index), call.op)),
            }
        }
        points.push((call.began.min(burial), Point::Begin(index)));
        points.push((call.ended.unwrap_or(burial).min(burial), Point::Deadline(index)));
        points.extend(call.buried.map(|tick| (tick, Point::Burial(call.mount))));
    }
    points.sort_unstable();
    points.dedup();
    let points = &Vec::from_iter(points.into_iter().map(|(_, point)| point));

    let blind = Search::<S> {
        calls,
        points,
        loses_in_order: true,
        keeps_bursts_whole: false,
        ventures_max: None,
        goes_by_outlines: false,
        foresight: None,
    };
    let has_burst = (0..calls.len()).any(|index| blind.is_in_burst(index));
    if has_burst && (Search { keeps_bursts_whole: true, ..blind }).run(DEAD_ENDS_FEW, &label).is_ok() {
        return Ok(());
    }
    let Err(mut furthest) = blind.run(DEAD_ENDS_FEW, &label) else { return Ok(()) };

    if let Some(ops) = S::pinned(&Vec::from_iter(calls.iter().map(|call| call.op))) {
        let calls = &Vec::from_iter(calls.iter().zip(&ops).map(|(call, op)| Call { op, ..*call }));
        let foresight = Foresight::new::<S>(calls, blind.spans());
        let pinned = Search { calls, foresight: foresight.as_ref(), goes_by_outlines: true, ..blind };
        if pinned.run(DEAD_ENDS_MAX, &label).is_ok() {
            return Ok(());
        }
    }
    let foresight = Foresight::new::<S>(calls, blind.spans());
    let plain = Search { foresight: foresight.as_ref(), ..blind };
    let whole = Search { loses_in_order: false, ..plain };
    let by_bursts = || has_burst.then_some(Search { keeps_bursts_whole: true, ..plain }).into_iter();
    let by_ventures = || (0..=VENTURES_FEW).map(|max| Search { ventures_max: Some(max), ..plain });
    let by_outlines = [&plain, &whole].map(|search| Search { goes_by_outlines: true, ..*search });
    // A guess only leaves orders out, so whatever order it finds is as good as any. The long searches come
    // last because they remember their dead ends, and a million states of a large file take many gigabytes.
    for search in by_outlines.iter().filter(|_| foresight.is_some()) {
        let Err(stuck) = search.run(DEAD_ENDS_MAX, &label) else { return Ok(()) };
        furthest = std::cmp::max_by_key(stuck, furthest, |it| it.point);
    }
    let story = furthest.story;
    let refuted = || format!("no order of these calls explains the one marked\n{story}");
    match whole.run(DEAD_ENDS_FEW, &label) {
        Err(Stuck { is_certain: false, .. }) => {}
        outcome => return outcome.map_err(|_| refuted()),
    }
    let is_guessed = plain.finds_by_detours(1)
        || by_ventures().any(|search| search.finds_by_detours(1))
        || by_bursts().chain(by_ventures()).any(|search| search.run(DEAD_ENDS_MAX, &label).is_ok())
        || plain.run(DEAD_ENDS_MAX, &label).is_ok()
        || plain.finds_by_detours(2);
    if is_guessed {
        return Ok(());
    }
    whole.run(DEAD_ENDS_MAX, &label).map_err(|stuck| match stuck.is_certain {
        true => refuted(),
        false => format!("the search found no order in time; it got as far as the call marked\n{story}"),
    })
}

impl<S: State> Search<'_, S> {
    /// Depth first. A call takes effect only when its own end, or another's, forces the choice.
    fn run(&self, dead_ends_max: usize, label: impl Fn(usize) -> String) -> Result<(), Stuck> {
        let Some(first) = self.advance(World::start()) else { return Ok(()) };
        let (mut furthest, mut path, mut dead_ends) = (first.clone(), vec![(first, 0)], FxHashSet::default());
        while let Some((world, tried)) = path.last_mut().filter(|_| dead_ends.len() < dead_ends_max) {
            *tried += 1;
            if *tried > 2 * world.open.len() + 1 {
                if world.point > furthest.point {
                    furthest = world.clone();
                }
                dead_ends.extend(path.pop().map(|(world, _)| self.key(&world)));
            } else if let Some(chosen) = self.choose(world, *tried - 1) {
                let Some(next) = self.advance(chosen) else { return Ok(()) };
                if dead_ends.is_empty() || !dead_ends.contains(&self.key(&next)) {
                    path.push((next, 0));
                }
            }
        }
        Err(Stuck { is_certain: path.is_empty(), point: furthest.point, story: self.story(&furthest, label) })
    }

    /// What a dead end is remembered by.
    fn key(&self, world: &World<S>) -> World<S> {
        let mut key = World { doomed: Vec::new(), ..world.clone() };
        key.views.sort_by_key(|(mount, _)| *mount);
        key.states().filter(|_| self.goes_by_outlines).for_each(|state| *state = Rc::new(state.outline()));
        key
    }

    /// Another guess: that wherever the likeliest choices get stuck, `detours_max` others will get further.
    ///
    /// Depth first, every order of the last writes is tried before the fate of an earlier one is doubted. With
    /// hundreds of writes in two streams that is never. This doubts each choice in turn, and keeps what helped.
    fn finds_by_detours(&self, detours_max: usize) -> bool {
        struct Fork<S> {
            world: World<S>,
            tried: usize,
            was_left: bool,
            /// How many were taken to get here, since the last progress.
            detours: usize,
        }
        let fork = |world, detours| Fork { world, tried: 0, was_left: false, detours };
        let Some(first) = self.advance(World::start()) else { return true };
        let (mut furthest, mut path, mut steps) = (first.point, vec![fork(first, 0)], 0);
        while let Some(last) = path.last_mut().filter(|_| steps < DETOUR_STEPS_MAX) {
            let detours = last.detours + usize::from(last.was_left);
            last.tried += 1;
            if detours > detours_max || last.tried > 2 * last.world.open.len() + 1 {
                path.pop();
            } else if let Some(chosen) = self.choose(&last.world, last.tried - 1) {
                (last.was_left, steps) = (true, steps + 1);
                let Some(next) = self.advance(chosen) else { return true };
                let point = next.point;
                path.push(fork(next, detours));
                if point > furthest {
                    furthest = point;
                    path.iter_mut()
                        .rev()
                        .take_while(|fork| fork.detours > 0)
                        .for_each(|fork| fork.detours = 0);
                }
            }
        }
        false
    }

    /// Goes on to the next deadline of a call that is still open. `None` at the end of the history.
    fn advance(&self, mut world: World<S>) -> Option<World<S>> {
        self.close_observations(&mut world);
        loop {
            match *self.points.get(world.point)? {
                Point::Begin(index) if self.is_observed(&world, index) => {}
                Point::Begin(index) => world.open.push(index),
                Point::Deadline(index) if world.open.contains(&index) => return Some(world),
                Point::Deadline(_) => {}
                Point::Burial(mount) => {
                    world.bury(mount);
                    world.doomed.retain(|index| self.calls[*index].mount != mount);
                    self.close_observations(&mut world);
                }
            }
            world.point += 1;
        }
    }

    fn close_observations(&self, world: &mut World<S>) {
        world.open = world.open.iter().copied().filter(|index| !self.is_observed(world, *index)).collect();
    }

    fn is_observed(&self, world: &World<S>, index: usize) -> bool {
        let call = &self.calls[index];
        let agrees = |state: &S| matches!(state.step(call.op, call.outcome), Step::Same);
        match (S::role(call.op, call.outcome), world.view(call.mount)) {
            (Role::Change, _) => false,
            _ if self.is_early(world, call) => false,
            (Role::Confirmation, view) => view.is_none_or(|view| world.kept.upholds(view, call.op)),
            (Role::Fsync, _) => world.views.iter().all(|(_, view)| world.kept.upholds(view, call.op)),
            (Role::Observation, Some(view)) => agrees(view),
            (Role::Observation, None) => {
                agrees(&world.kept) && world.views.iter().all(|view| agrees(&view.1))
            }
        }
    }

    fn is_early(&self, world: &World<S>, call: &Call<'_, S::Op>) -> bool {
        let must_precede =
            |index: &usize| self.calls[*index].ended.is_some_and(|it| call.follows.contains(&it));
        let is_change =
            |index: &&usize| S::role(self.calls[**index].op, self.calls[**index].outcome) == Role::Change;
        !call.follows.is_empty() && world.open.iter().filter(is_change).any(must_precede)
    }

    /// The `choice`th way on: to keep an open call, the due one first; to doom one; or to drop the due one.
    fn choose(&self, world: &World<S>, choice: usize) -> Option<World<S>> {
        let Point::Deadline(due) = self.points[world.point] else { unreachable!("choices are forced") };
        let (count, first) = (world.open.len(), world.open.iter().position(|index| *index == due)?);
        let index = world.open[(first + choice) % count];
        let call = &self.calls[index];
        if self.keeps_bursts_whole && self.is_in_burst(due) {
            let as_before = if world.view(self.calls[due].mount).is_some() { count } else { 0 };
            if choice != as_before {
                return None;
            }
        }
        let ends_its_log =
            |it: &usize| self.calls[*it].mount == call.mount && !S::may_linger(self.calls[*it].op);
        let mut next = world.clone();
        next.open.retain(|open| *open != index);
        match choice / count {
            _ if self.is_early(world, call) => return None,
            _ if matches!(S::role(call.op, call.outcome), Role::Confirmation | Role::Fsync) => return None,
            0 | 1 if self.is_hopeless(world, index, choice / count == 1) => return None,
            0 if self.loses_in_order && world.doomed.iter().any(ends_its_log) => return None,
            0 => next.keep(call)?,
            1 if call.is_losable && call.buried.is_some() => {
                next.doom(call)?;
                next.doomed.push(index);
            }
            2 if matches!(call.outcome, Outcome::Unanswered) => {}
            _ => return None,
        }
        if let (Some(ventures_max), Outcome::Unanswered, 0 | 1) =
            (self.ventures_max, call.outcome, choice / count)
        {
            next.venture(call.mount, ventures_max)?;
        }
        Some(next)
    }

    /// Whether a later call rules out that the call with this `index` takes effect now, to be kept or doomed.
    fn is_hopeless(&self, world: &World<S>, index: usize, is_doomed: bool) -> bool {
        let Some(foresight) = self.foresight else { return false };
        let is_to_come = |call| world.point < foresight.span(call).start || world.open.contains(&call);
        let would_see = |call: usize| !is_doomed || self.calls[call].mount == self.calls[index].mount;
        // A write that is lost may leave traces at its node's burial.
        let may_come = |call: usize| is_to_come(call) || world.doomed.contains(&call);
        is_doomed && foresight.is_sure(index)
            || foresight.is_ruinous(index, |call| is_to_come(call) && would_see(call), may_come)
    }

    /// For each call, the points at which it begins and is due.
    fn spans(&self) -> Vec<Range<usize>> {
        let mut spans = vec![0..0; self.calls.len()];
        for (number, point) in self.points.iter().enumerate() {
            match *point {
                Point::Begin(index) => spans[index].start = number,
                Point::Deadline(index) => spans[index].end = number,
                Point::Burial(_) => {}
            }
        }
        spans
    }

    fn is_in_burst(&self, index: usize) -> bool {
        let is_alike = |call: &Call<'_, S::Op>| {
            call.mount == self.calls[index].mount
                && call.ended.is_some()
                && S::role(call.op, call.outcome) == Role::Change
        };
        index >= BURST_CALLS && self.calls[index - BURST_CALLS..=index].iter().all(is_alike)
    }

    fn story(&self, world: &World<S>, label: impl Fn(usize) -> String) -> String {
        let Point::Deadline(due) = self.points[world.point] else { unreachable!("choices are forced") };
        let mut story = String::new();
        let begun = self.points[..world.point].iter().filter_map(|point| match point {
            Point::Begin(index) => Some(*index),
            _ => None,
        });
        let begun: Vec<_> = begun.collect();
        for (rank, index) in begun.iter().enumerate() {
            if rank + STORY_CALLS >= begun.len() || world.open.contains(index) {
                let (Call { op, outcome, .. }, mark) =
                    (&self.calls[*index], if *index == due { '>' } else { ' ' });
                _ = writeln!(story, "{mark} {} {op:?}: {outcome:?}", label(*index));
            }
        }
        story + &format!("the best guess at the state before it: {:?}", world.kept)
    }
}

impl<S: State> World<S> {
    fn start() -> Self {
        Self {
            point: 0,
            open: Vec::new(),
            kept: Rc::default(),
            views: Vec::new(),
            doomed: Vec::new(),
            ventures: Vec::new(),
        }
    }

    fn view(&self, mount: usize) -> Option<&Rc<S>> {
        self.views.iter().find(|(owner, _)| *owner == mount).map(|(_, view)| view)
    }

    fn states(&mut self) -> impl Iterator<Item = &mut Rc<S>> {
        self.views.iter_mut().map(|(_, view)| view).chain([&mut self.kept])
    }

    fn keep(&mut self, call: &Call<'_, S::Op>) -> Option<()> {
        for state in self.states() {
            match state.step(call.op, call.outcome) {
                Step::Impossible => return None,
                Step::Same => {}
                Step::Becomes(next) => *state = Rc::new(next),
            }
        }
        Some(())
    }

    fn doom(&mut self, call: &Call<'_, S::Op>) -> Option<()> {
        let before = self.view(call.mount).unwrap_or(&self.kept);
        let Step::Becomes(mut view) = before.step(call.op, call.outcome) else { return None };
        view.note_loss(before, call.op);
        self.views.retain(|(owner, _)| *owner != call.mount);
        self.views.push((call.mount, Rc::new(view)));
        Some(())
    }

    /// Counts an unanswered call of `mount` that has taken effect. `None` if it is one too many.
    fn venture(&mut self, mount: usize, ventures_max: usize) -> Option<()> {
        self.ventures.insert(self.ventures.partition_point(|other| *other < mount), mount);
        (self.ventures.len() <= ventures_max).then_some(())
    }

    fn bury(&mut self, mount: usize) {
        self.ventures.retain(|other| *other != mount);
        let Some(lost) = self.view(mount).cloned() else { return };
        self.views.retain(|(owner, _)| *owner != mount);
        for state in self.states() {
            if let Some(scarred) = state.scarred_by(&lost) {
                *state = Rc::new(scarred);
            }
        }
    }
}
