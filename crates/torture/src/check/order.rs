//! Looks for one order of an object's calls that explains every answer: linearizability, with crashes.
//!
//! The search walks the history once and carries every *world* that is still possible. A change takes effect
//! as late as it can and a read is satisfied as early as it can, so there are few worlds and the cost is
//! linear in the history. Crashes add two freedoms, and no others:
//!
//! - A change that failed may take effect at any time until its node is recovered, or never.
//! - A change that a crash may undo can go to a *shadow* that only its own node sees. Until that node is
//!   struck, other nodes' answers must fit both with and without it: they may neither miss it nor see it.

use rustc_hash::{FxHashMap, FxHashSet};

use super::model::State;
use super::{RECOVERY_LIMIT, may_be_lost};
use crate::history::{Answer, BLANK, Call, Object, Op};
use crate::timeline::{LifeId, Micros, Timeline};

/// The search gives up, and the run fails, beyond this many worlds. The load keeps far below it by limiting
/// how many changes race on one object.
const WORLD_LIMIT: usize = 200_000;

/// What the search found.
pub enum Outcome {
    Explained,
    /// No order explains the call at this index. The object could have been in these states.
    Contradiction(usize, Vec<State>),
    /// Too many orders were possible when the call at this index returned.
    Undecided(usize),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    /// The object without the changes that will be lost.
    state: State,
    /// The object as each node that will lose changes sees it, sorted by node.
    shadows: Vec<(LifeId, State)>,
    /// The calls that have begun and have not yet taken effect.
    owed: Vec<usize>,
}

struct Search<'a> {
    ops: &'a [&'a Op],
    timeline: &'a Timeline,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Begins(usize),
    Ends(usize),
    /// Nobody can see this node's shadow any more.
    Fades(LifeId),
}

/// Checks the calls on one object. Reads that failed must have been left out.
pub fn search(ops: &[&Op], timeline: &Timeline) -> Outcome {
    match walk(&Vec::from_iter(&blur_unread_appends(ops)), timeline) {
        // The true stamps make a clearer explanation, if they can be afforded.
        blurred @ Outcome::Contradiction(..) => match walk(ops, timeline) {
            Outcome::Undecided(_) => blurred,
            clear => clear,
        },
        outcome => outcome,
    }
}

/// Gives one stamp to all the appends that no read returned. Their order cannot matter, so this changes no
/// verdict and saves many worlds.
fn blur_unread_appends(ops: &[&Op]) -> Vec<Op> {
    let pieces =
        ops.iter().filter_map(|op| if let Answer::Pieces(pieces) = &op.answer { Some(pieces) } else { None });
    let read: FxHashSet<_> = pieces.flatten().collect();
    let blur = |op: &&Op| match op.call {
        Call::Append(stamp) if !read.contains(&stamp) => Op { call: Call::Append(BLANK), ..(*op).clone() },
        _ => (*op).clone(),
    };
    ops.iter().map(blur).collect()
}

fn walk(ops: &[&Op], timeline: &Timeline) -> Outcome {
    let Some(first) = ops.first() else { return Outcome::Explained };
    let search = Search { ops, timeline };
    let mut worlds = vec![World { state: State::initial(first.object), shadows: vec![], owed: vec![] }];
    for (_, event) in search.events() {
        match event {
            Event::Begins(index) => {
                for world in &mut worlds {
                    if ops[index].changes() || !search.fits(world, ops[index]) {
                        world.owed.push(index);
                    }
                }
            }
            Event::Ends(index) if worlds.iter().any(|world| world.owed.contains(&index)) => {
                match search.settle(&worlds, index) {
                    None => return Outcome::Undecided(index),
                    Some(next) if next.is_empty() => {
                        let states = worlds.iter().map(|world| world.view(ops[index].life).clone());
                        return Outcome::Contradiction(index, Vec::from_iter(FxHashSet::from_iter(states)));
                    }
                    Some(next) => worlds = next,
                }
            }
            Event::Ends(_) => {}
            Event::Fades(life) => {
                for world in &mut worlds {
                    world.shadows.retain(|(owner, _)| *owner != life);
                    search.satisfy_reads(world);
                }
            }
        }
    }
    Outcome::Explained
}

impl World {
    fn view(&self, life: LifeId) -> &State {
        self.shadows.iter().find(|(owner, _)| *owner == life).map_or(&self.state, |(_, shadow)| shadow)
    }
}

impl Search<'_> {
    fn events(&self) -> Vec<(Micros, Event)> {
        let mut events = Vec::with_capacity(2 * self.ops.len());
        let mut fades = FxHashMap::default();
        for (index, op) in self.ops.iter().enumerate() {
            let life = self.timeline.life(op.life);
            let mut end = op.end;
            if op.failed() && life.troubled_by(op.end) {
                end = end.max(life.recovered.unwrap_or(op.end + RECOVERY_LIMIT));
            }
            events.extend([(op.start, Event::Begins(index)), (end, Event::Ends(index))]);
            if let Some(troubled) = life.troubled.filter(|_| life.crashed) {
                let fade = fades.entry(op.life).or_insert(troubled);
                *fade = end.max(*fade);
            }
        }
        events.extend(fades.into_iter().map(|(life, at)| (at, Event::Fades(life))));
        events.sort_unstable();
        events
    }

    /// Whether `op` could get its answer in `world`.
    fn fits(&self, world: &World, op: &Op) -> bool {
        let gets = |state: &State| op.failed() || state.answer(op.call) == op.answer;
        // With two shadows, neither holds all the completed changes.
        let missed = match &world.shadows[..] {
            [(owner, shadow)] => !self.timeline.life(*owner).troubled_by(op.end) && !gets(shadow),
            _ => false,
        };
        gets(world.view(op.life)) && !missed
    }

    fn satisfy_reads(&self, world: &mut World) {
        let mut owed = std::mem::take(&mut world.owed);
        owed.retain(|&index| self.ops[index].changes() || !self.fits(world, self.ops[index]));
        world.owed = owed;
    }

    /// The worlds in which the call at `due` has taken effect, after any of the other owed changes.
    fn settle(&self, worlds: &[World], due: usize) -> Option<Vec<World>> {
        let (mut settled, mut seen) = (FxHashSet::default(), FxHashSet::default());
        let mut open = worlds.to_vec();
        while let Some(mut world) = open.pop() {
            if !world.owed.contains(&due) {
                settled.insert(world);
                continue;
            }
            for &index in world.owed.iter().filter(|&&index| self.ops[index].changes()) {
                open.extend(self.successors(&world, index).filter(|next| seen.insert(next.clone())));
            }
            if self.ops[due].failed() {
                world.owed.retain(|&index| index != due);
                settled.insert(world);
            }
            if seen.len() > WORLD_LIMIT {
                return None;
            }
        }
        Some(Vec::from_iter(settled))
    }

    /// The worlds after the change at `index`: one in which it lasts, and one in which it will be lost.
    fn successors(&self, world: &World, index: usize) -> impl Iterator<Item = World> {
        let op = self.ops[index];
        let fits = self.fits(world, op);
        // A file cannot keep a change of its size and lose an earlier one. Names are independent of each other.
        let follows_a_loss =
            matches!(op.object, Object::Grown(_)) && world.shadows.iter().any(|(owner, _)| *owner == op.life);
        let lasting = (fits && !follows_a_loss && world.state.answer(op.call) == Answer::Done).then(|| {
            let mut next = world.clone();
            next.state.apply(op.call);
            next.shadows.iter_mut().for_each(|(_, shadow)| shadow.apply(op.call));
            next
        });
        let lost = (fits && may_be_lost(op, self.timeline)).then(|| {
            let (mut next, mut shadow) = (world.clone(), world.view(op.life).clone());
            shadow.apply(op.call);
            next.shadows.retain(|(owner, _)| *owner != op.life);
            next.shadows.push((op.life, shadow));
            next.shadows.sort_by_key(|(owner, _)| *owner);
            next
        });
        lasting.into_iter().chain(lost).map(move |mut next| {
            next.shadows.retain(|(_, shadow)| *shadow != next.state);
            next.owed.retain(|&owed| owed != index);
            self.satisfy_reads(&mut next);
            next
        })
    }
}
