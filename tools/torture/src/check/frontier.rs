//! The worlds that are possible at one moment of an object's history, and how they pass the next event.
//!
//! Three reductions keep them few. None leaves out a world unless one that is kept can do all that it could.
//!
//! - **Late changes.** Changes take effect only when some call ends, and only on the way to that call's own
//!   effect. Any other can wait, in the same order: it is still running, the reads that it would have explained
//!   are too, and meanwhile shadows only fade, which hinders nothing.
//! - **Twins.** Of equal failed changes by nodes that get no more answers ([`Rules::is_mute`]), only the first
//!   to expire is tried. An order that takes another now is still an order with the two exchanged, since both
//!   have begun and the other expires later.
//! - **Dominance.** Of two worlds that are otherwise alike, the one that has no other unexplained reads and has
//!   spent no other failed changes can take every step of the other, and let the rest of its changes expire.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::model::State;
use super::world::{Event, Rules, World};
use crate::history::{Call, Op};
use crate::timeline::{LifeId, Micros};

/// How many worlds are asked whether they dominate a new one. Asking fewer costs room, and nothing else.
const RIVALS: usize = 64;

/// How the worlds are followed.
#[derive(Clone, Copy)]
pub struct Effort {
    /// The most worlds that one event visits. The luckiest are left out.
    pub width: usize,
    /// Lets a failed change happen any number of times. That allows every true order and some false ones, in
    /// far fewer worlds, so it can prove that there is no order and never that there is one.
    pub is_generous: bool,
}

impl Effort {
    /// Whether `failed` may take effect again. An append never may, or there would be no end of states.
    fn repeats(self, failed: &Op) -> bool {
        self.is_generous && !matches!(failed.call, Call::Append(_))
    }
}

/// How many failed changes took effect, and how many nodes lost some, on the way to a world.
type Luck = u32;

#[derive(Clone)]
pub struct Frontier {
    worlds: Vec<(Luck, World)>,
    /// The failed changes that may yet take effect, in the order in which they expire.
    pending: Vec<usize>,
    /// Whether no world has been left out for lack of width.
    pub is_complete: bool,
}

impl Frontier {
    pub fn new(world: World) -> Self {
        Self { worlds: vec![(0, world)], pending: vec![], is_complete: true }
    }

    /// The states that `life` may see.
    pub fn views(&self, life: LifeId) -> Vec<State> {
        let mut seen = FxHashSet::default();
        self.worlds
            .iter()
            .map(|(_, world)| world.view(life))
            .filter(|view| seen.insert(*view))
            .cloned()
            .collect()
    }

    /// Goes past `event`. If no world can, this fails with the call that ended and keeps the worlds before it.
    pub fn pass(
        &mut self,
        rules: &Rules,
        (now, event): (Micros, Event),
        effort: Effort,
    ) -> Result<(), usize> {
        let mut worlds = self.worlds.iter_mut().map(|(_, world)| world);
        match event {
            Event::Begins(index) => match rules.ops[index] {
                op if op.failed() => {
                    let rank = |index| (rules.deadline(index), index);
                    self.pending
                        .insert(self.pending.partition_point(|&other| rank(other) < rank(index)), index);
                }
                op if op.changes() => worlds.for_each(|world| world.owed.push(index)),
                op => worlds
                    .filter(|world| !rules.fits(world, op))
                    .for_each(|world| world.unexplained.push(index)),
            },
            Event::Ends(due) if rules.ops[due].failed() || worlds.any(|world| world.awaits(due)) => {
                let settled = self.settle(rules, due, now, effort);
                if settled.is_empty() {
                    return Err(due);
                }
                self.worlds = settled;
                self.pending.retain(|&index| index != due);
            }
            Event::Ends(_) => {}
            Event::Fades(life) => worlds.for_each(|world| world.shadows.retain(|(owner, _)| *owner != life)),
        }
        Ok(())
    }

    /// The worlds in which the call at `due` has taken effect after any of the other changes, or has failed
    /// and never will.
    fn settle(&mut self, rules: &Rules, due: usize, now: Micros, effort: Effort) -> Vec<(Luck, World)> {
        let has_failed = rules.ops[due].failed();
        let is_settled =
            |world: &World| if has_failed { world.spent.contains(&due) } else { !world.awaits(due) };
        let mut settled = if has_failed { self.worlds.clone() } else { vec![] };
        let (mut open, mut visited) = (Queue::of(self.worlds.iter().cloned()), Undominated::default());
        while let Some((luck, world)) = open.pop() {
            if !visited.admit(&world) {
                continue;
            } else if visited.all.len() > effort.width {
                self.is_complete = false;
                break;
            } else if is_settled(&world) {
                settled.push((luck, world));
                continue;
            } else if has_failed && effort.repeats(rules.ops[due]) {
                // Nothing shows whether it has happened, and it may happen again.
                settled.push((luck, world.clone()));
            }
            for index in world.owed.iter().copied().chain(self.unspent(rules, &world, now)) {
                let op = rules.ops[index];
                for mut next in rules.successors(&world, index, now) {
                    if op.failed() && !effort.repeats(op) {
                        next.spent.insert(next.spent.partition_point(|&other| other < index), index);
                    }
                    let is_lucky = op.failed() || next.shadows.len() > world.shadows.len();
                    open.push(luck + Luck::from(is_lucky), next);
                }
            }
        }
        settled.iter_mut().for_each(|(_, world)| world.spent.retain(|&index| index != due));
        if settled.len() > 1 {
            let (mut settled_in_order, mut kept) = (Queue::of(settled.drain(..)), Undominated::default());
            settled
                .extend(std::iter::from_fn(|| settled_in_order.pop()).filter(|(_, world)| kept.admit(world)));
            self.is_complete &= settled.len() <= effort.width;
            settled.truncate(effort.width);
        }
        settled
    }

    /// The failed changes that `world` has left, without their later twins.
    fn unspent(&self, rules: &Rules, world: &World, now: Micros) -> impl Iterator<Item = usize> {
        let mut tried = FxHashSet::default();
        self.pending.iter().copied().filter(move |index| {
            let op = rules.ops[*index];
            !world.spent.contains(index) && (!rules.is_mute(world, op.life, now) || tried.insert(op.call))
        })
    }
}

/// Gives out the least lucky worlds first, and of those the ones that are likely to dominate.
struct Queue(BTreeMap<(Luck, usize), Vec<World>>);

impl Queue {
    fn of(worlds: impl Iterator<Item = (Luck, World)>) -> Self {
        let mut queue = Self(BTreeMap::new());
        worlds.for_each(|(luck, world)| queue.push(luck, world));
        queue
    }

    fn push(&mut self, luck: Luck, world: World) {
        self.0.entry((luck, world.unexplained.len() + world.spent.len())).or_default().push(world);
    }

    fn pop(&mut self) -> Option<(Luck, World)> {
        let mut first = self.0.first_entry()?;
        let next = (first.key().0, first.get_mut().pop()?);
        if first.get().is_empty() {
            first.remove();
        }
        Some(next)
    }
}

/// Worlds of which none is dominated by an earlier one.
#[derive(Default)]
struct Undominated {
    all: FxHashSet<World>,
    /// Each world's unexplained reads and spent changes, under the rest of it.
    burdens: FxHashMap<World, Vec<Vec<usize>>>,
}

impl Undominated {
    fn admit(&mut self, world: &World) -> bool {
        if self.all.contains(world) {
            return false;
        }
        let mut rest = world.clone();
        let burden: Vec<_> = rest.unexplained.drain(..).chain(rest.spent.drain(..)).collect();
        let rivals = self.burdens.entry(rest).or_default();
        if rivals.iter().any(|rival| rival.iter().all(|index| burden.contains(index))) {
            return false;
        }
        if rivals.len() < RIVALS {
            rivals.push(burden);
        }
        self.all.insert(world.clone())
    }
}
