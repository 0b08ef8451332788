//! One way in which an object's history may have gone so far, and the steps by which it may go on.
//!
//! Each call takes effect at one moment while it runs. Crashes add two freedoms, and no others:
//!
//! - A change that failed may take effect at any time until its node is recovered, or never.
//! - A change that a crash may undo can go to a *shadow* that only its own node sees. Until that node is
//!   struck, other nodes' answers must fit both with and without it: they may neither miss it nor see it.
//!
//! So a shadow can help only its own node's answers, and only hinder the others'. The reductions here and in
//! `frontier` rest on that, and `exhaustive` holds them to a search that has none.

use rustc_hash::FxHashMap;

use super::model::State;
use super::{RECOVERY_LIMIT, may_be_lost};
use crate::history::{Answer, Object, Op};
use crate::timeline::{LifeId, Micros, Timeline};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct World {
    /// The object without the changes that will be lost.
    pub state: State,
    /// The object as each node that will lose changes sees it, sorted by node.
    pub shadows: Vec<(LifeId, State)>,
    /// The answered changes that have begun and have not yet taken effect.
    pub owed: Vec<usize>,
    /// The reads that have begun and have not yet met a state that explains them.
    pub unexplained: Vec<usize>,
    /// The failed changes that have taken effect, of those that still could.
    pub spent: Vec<usize>,
}

impl World {
    pub fn initial(object: Object) -> Self {
        let state = State::initial(object);
        Self { state, shadows: vec![], owed: vec![], unexplained: vec![], spent: vec![] }
    }

    pub fn view(&self, life: LifeId) -> &State {
        self.shadow(life).unwrap_or(&self.state)
    }

    /// Whether the answered call at `index` has begun and has not yet taken effect.
    pub fn awaits(&self, index: usize) -> bool {
        self.owed.contains(&index) || self.unexplained.contains(&index)
    }

    fn shadow(&self, life: LifeId) -> Option<&State> {
        self.shadows.iter().find(|(owner, _)| *owner == life).map(|(_, shadow)| shadow)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    Begins(usize),
    /// The last moment at which the call can take effect.
    Ends(usize),
    /// This node's shadow no longer matters.
    Fades(LifeId),
}

/// One object's calls, and what they allow.
pub struct Rules<'a> {
    pub ops: &'a [&'a Op],
    timeline: &'a Timeline,
    /// When each node was last answered.
    last_answers: FxHashMap<LifeId, Micros>,
}

/// A file cannot keep a change of its size and lose an earlier one. Names are independent of each other.
fn loses_in_order(object: Object) -> bool {
    matches!(object, Object::Grown(_))
}

impl<'a> Rules<'a> {
    pub fn new(ops: &'a [&'a Op], timeline: &'a Timeline) -> Self {
        let mut last_answers = FxHashMap::default();
        for op in ops.iter().filter(|op| !op.failed()) {
            let last = last_answers.entry(op.life).or_insert(op.end);
            *last = op.end.max(*last);
        }
        Self { ops, timeline, last_answers }
    }

    /// The last moment at which the call at `index` can take effect.
    pub fn deadline(&self, index: usize) -> Micros {
        let op = self.ops[index];
        let life = self.timeline.life(op.life);
        match op.failed() && life.troubled_by(op.end) {
            true => op.end.max(life.recovered.unwrap_or(op.end + RECOVERY_LIMIT)),
            false => op.end,
        }
    }

    /// A shadow fades once its node has been struck and has had its last answer, for then no answer is held to
    /// it. Where losses come in order it stays longer, to forbid the node's failed changes to last.
    pub fn events(&self) -> Vec<(Micros, Event)> {
        let mut events = Vec::with_capacity(2 * self.ops.len());
        let mut fades = FxHashMap::default();
        for (index, op) in self.ops.iter().enumerate() {
            let (life, end) = (self.timeline.life(op.life), self.deadline(index));
            events.extend([(op.start, Event::Begins(index)), (end, Event::Ends(index))]);
            if let Some(troubled) = life.troubled.filter(|_| life.crashed) {
                let fade = fades.entry(op.life).or_insert(troubled);
                if !op.failed() || loses_in_order(op.object) {
                    *fade = end.max(*fade);
                }
            }
        }
        events.extend(fades.into_iter().map(|(life, at)| (at, Event::Fades(life))));
        events.sort_unstable();
        events
    }

    /// Whether `op` could get its answer in `world`.
    pub fn fits(&self, world: &World, op: &Op) -> bool {
        let gets = |state: &State| op.failed() || state.answer(op.call) == op.answer;
        let misses = |(owner, shadow): &(LifeId, State)| {
            !self.timeline.life(*owner).troubled_by(op.end) && !gets(shadow)
        };
        // An answer that rests on its node's own shadow cannot fit another's, which lacks those changes.
        gets(world.view(op.life)) && !(world.shadows.iter().any(misses) && gets(&world.state))
    }

    /// Whether `life` has no shadow and, from `now` on, no answers.
    ///
    /// Its failed changes need not be tried as lost: the shadow would explain nothing, and whatever is possible
    /// with it is possible had they never happened. Nor does it matter any more that they are this node's.
    pub fn is_mute(&self, world: &World, life: LifeId, now: Micros) -> bool {
        self.last_answers.get(&life).is_none_or(|last| *last < now) && world.shadow(life).is_none()
    }

    /// The worlds after the change at `index`: one in which it lasts, and one in which it will be lost.
    pub fn successors(&self, world: &World, index: usize, now: Micros) -> impl Iterator<Item = World> {
        let op = self.ops[index];
        let fits = self.fits(world, op);
        let follows_a_loss = loses_in_order(op.object) && world.shadow(op.life).is_some();
        let lasting = (fits && !follows_a_loss && world.state.answer(op.call) == Answer::Done).then(|| {
            let mut next = world.clone();
            next.state.apply(op.call);
            next.shadows.iter_mut().for_each(|(_, shadow)| shadow.apply(op.call));
            next
        });
        let lost =
            (fits && !self.is_mute(world, op.life, now) && may_be_lost(op, self.timeline)).then(|| {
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
            // A read changes nothing, so the first moment that explains it is as good as any.
            let mut reads = std::mem::take(&mut next.unexplained);
            reads.retain(|&read| !self.fits(&next, self.ops[read]));
            next.unexplained = reads;
            next
        })
    }
}
