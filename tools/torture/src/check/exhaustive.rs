//! The search against one that has no reductions, and tries every call at every moment. It has the rules written
//! out again, and shares only the model. The histories are small, and those that are not spoiled are right.

use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;

use super::may_be_lost;
use super::model::State;
use super::order::{Outcome, search, search_within};
use crate::history::{Answer, BLANK, Call, NAMES, Object, Onto, Op, Stamp, Via};
use crate::timeline::{Life, LifeId, Micros, SECOND, Timeline};

/// `ALLMEND_HISTORIES` asks for more.
const HISTORIES: u64 = 4000;
const OBJECTS: [Object; 4] = [Object::Gate(0), Object::Directories(0), Object::Links(0), Object::Grown(0)];

struct History {
    ops: Vec<Op>,
    timeline: Timeline,
}

fn choose(rng: &mut SmallRng, object: Object, names: u8, stamp: Stamp, changes: bool) -> Call {
    let (name, pieces) = (rng.random_range(0..names), rng.random_range(0..2));
    let to = (name + rng.random_range(1..names)) % names;
    let rename = |onto| Call::Rename { from: name, to, onto };
    let choices = match (object, changes) {
        (Object::Gate(_), true) => vec![Call::Set(stamp), Call::Set(stamp % 3)],
        (Object::Gate(_), false) => vec![Call::Pass, Call::Get(Via::Stat)],
        (Object::Links(_), true) => vec![Call::Create { name, stamp: BLANK }, Call::Remove { name }],
        (Object::Links(_), false) => vec![Call::Count],
        (Object::Grown(_), true) => vec![Call::Append(stamp), Call::Append(stamp), Call::Truncate { pieces }],
        (Object::Grown(_), false) => vec![Call::Size(Via::Stat), Call::Read(Via::Open)],
        (_, true) => {
            vec![
                Call::Create { name, stamp },
                Call::Remove { name },
                rename(Onto::Refuse),
                rename(Onto::Exchange),
            ]
        }
        (_, false) => vec![Call::Lookup { name }],
    };
    *choices.choose(rng).unwrap()
}

impl History {
    /// Calls by four nodes, of which three die. With `loses`, changes are now and then left out for other nodes.
    fn random(rng: &mut SmallRng, loses: bool) -> Self {
        let (object, mut lives) = (*OBJECTS.choose(rng).unwrap(), vec![Life::default(); 4]);
        // Long ticks spread a history over several of the places to which the search goes back.
        let tick = *[1, 4 * SECOND].choose(rng).unwrap();
        for life in &mut lives[1..] {
            let struck = rng.random_range(8..30) * tick;
            (life.crashed, life.troubled) = (true, Some(struck));
            life.recovered = Some(struck + rng.random_range(0..20) * tick);
        }
        let (mut ops, mut state, mut lost) = (vec![], State::initial(object), vec![None; 4]);
        for step in 0..rng.random_range(6..14) {
            let (now, node) = ((4 + 3 * step) * tick, rng.random_range(0..4));
            let failed = lives[node].troubled_by(now + 4 * tick) && rng.random_ratio(4, 5);
            let changes = failed || rng.random_ratio(2, 5);
            let call = choose(rng, object, 2, step as Stamp + 2, changes);
            if loses && node > 0 && changes && lost[node].is_none() && rng.random() {
                lost[node] = Some(state.clone());
            }
            let view = lost[node].as_mut().unwrap_or(&mut state);
            let answer = if failed { Answer::Failed(libc::EIO) } else { view.answer(call) };
            if !failed || rng.random() {
                view.apply(call);
            }
            let (start, end) = (now - rng.random_range(0..4) * tick, now + rng.random_range(0..6) * tick);
            let confirmed = !failed && rng.random_ratio(1, 5);
            ops.push(Op { object, life: LifeId(node as u32), start, end, call, answer, confirmed });
        }
        ops.sort_by_key(|op| op.start);
        Self { ops, timeline: Timeline { lives, ..Timeline::default() } }
    }

    /// Gives one call the answer that it would have got after some of the others.
    fn spoil(&mut self, rng: &mut SmallRng) {
        let mut state = State::initial(self.ops[0].object);
        for _ in 0..rng.random_range(0..6) {
            state.apply(self.ops.choose(rng).unwrap().call);
        }
        if let Some(op) = Vec::from_iter(self.ops.iter_mut().filter(|op| !op.failed())).choose_mut(rng) {
            op.answer = state.answer(op.call);
        }
    }

    fn deadline(&self, op: &Op) -> Micros {
        let life = self.timeline.life(op.life);
        life.recovered.filter(|_| op.failed() && life.troubled_by(op.end)).unwrap_or(0).max(op.end)
    }

    /// A node whose shadow of a file looks like the file has lost nothing, so its next change may last.
    fn look_alike(&self, a: &State, b: &State) -> bool {
        let shows = |op: &Op, stamp| matches!(&op.answer, Answer::Pieces(pieces) if pieces.contains(&stamp));
        let is_unread = |stamp| {
            self.ops.iter().any(|op| op.call == Call::Append(stamp))
                && !self.ops.iter().any(|op| shows(op, stamp))
        };
        a.0.len() == b.0.len() && a.0.iter().zip(&b.0).all(|(&a, &b)| a == b || is_unread(a) && is_unread(b))
    }

    fn has_an_order(&self) -> bool {
        let start =
            (0u32, State::initial(self.ops[0].object), vec![None::<State>; self.timeline.lives.len()]);
        let (mut open, mut seen) = (vec![start], FxHashSet::default());
        while let Some((done, state, shadows)) = open.pop() {
            let left = || self.ops.iter().enumerate().filter(|(index, _)| done >> index & 1 == 0);
            let Some(first_deadline) = left().map(|(_, op)| self.deadline(op)).min() else { return true };
            for (index, op) in left().filter(|(_, op)| op.start <= first_deadline) {
                for (state, mut shadows) in self.effects(op, &state, &shadows) {
                    shadows
                        .iter_mut()
                        .for_each(|shadow| _ = shadow.take_if(|shadow| self.look_alike(shadow, &state)));
                    let next = (done | 1 << index, state, shadows);
                    open.extend(seen.insert(next.clone()).then_some(next));
                }
            }
        }
        false
    }

    fn effects(&self, op: &Op, state: &State, shadows: &[Option<State>]) -> Vec<(State, Vec<Option<State>>)> {
        let (node, before) = (op.life.0 as usize, (state.clone(), shadows.to_vec()));
        let view = shadows[node].as_ref().unwrap_or(state);
        let gets = |state: &State| state.answer(op.call) == op.answer;
        let mut binding =
            shadows.iter().zip(&self.timeline.lives).filter(|(_, life)| !life.troubled_by(op.end));
        if !(op.failed()
            || gets(view) && (!gets(state) || binding.all(|(shadow, _)| shadow.iter().all(gets))))
        {
            return vec![];
        }
        let mut effects = Vec::from_iter((op.failed() || !op.changes()).then(|| before.clone()));
        let must_be_lost = matches!(op.object, Object::Grown(_)) && shadows[node].is_some();
        if op.changes() && !must_be_lost && state.answer(op.call) == Answer::Done {
            let (mut state, mut shadows) = before.clone();
            shadows.iter_mut().flatten().chain([&mut state]).for_each(|state| state.apply(op.call));
            effects.push((state, shadows));
        }
        if op.changes() && may_be_lost(op, &self.timeline) {
            let (state, mut shadows) = before;
            shadows[node].insert(view.clone()).apply(op.call);
            effects.push((state, shadows));
        }
        effects
    }
}

fn verdict(outcome: Outcome) -> Option<bool> {
    match outcome {
        Outcome::Explained => Some(true),
        Outcome::Contradiction(..) => Some(false),
        Outcome::Undecided(_) => None,
    }
}

#[test]
fn the_search_agrees_with_one_that_tries_everything() {
    let count = std::env::var("ALLMEND_HISTORIES").map_or(HISTORIES, |count| count.parse().unwrap());
    let mut rejected = 0;
    // The first of those had a generous walk put off a change and then allow it only once. The second needs
    // a shadow that only looks like its file.
    for seed in (0..count).chain([64_191, 321_546]) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, seed % 2 == 0);
        (0..seed % 3).for_each(|_| history.spoil(rng));
        let (ops, truth) = (Vec::from_iter(&history.ops), history.has_an_order());
        assert_eq!(verdict(search(&ops, &history.timeline)), Some(truth), "seed {seed}");
        // With so few worlds it must go back, be generous or give up, and still never be wrong.
        for widths in [&[1, 2, 5][..], &[2, 12], &[1, 1000]] {
            let hurried = verdict(search_within(&ops, &history.timeline, widths));
            assert_ne!(hurried, Some(!truth), "seed {seed}, widths {widths:?}");
        }
        rejected += u64::from(!truth);
    }
    assert!((count / 5..count * 4 / 5).contains(&rejected), "{rejected} of {count} have no order");
}

/// Rounds in which 64 nodes use one object and then all die, each with two failed changes. Four of those happen.
fn blackouts(rng: &mut SmallRng, object: Object, rounds: u32) -> History {
    const NODES: u32 = 64;
    let (mut ops, mut lives, mut state) = (Vec::<Op>::new(), vec![], State::initial(object));
    for round in 0..=rounds {
        let (first_life, struck) = (round * NODES, Micros::from(round + 1) * 60 * SECOND);
        let failures = if round < rounds { 2 * NODES } else { 0 };
        for step in 0..200 + failures {
            let (life, failed) = (LifeId(first_life + step % NODES), step >= 200);
            let changes = failed || step > 30 && rng.random_ratio(1, 4);
            let call = choose(rng, object, NAMES, ops.len() as Stamp + 2, changes);
            let answer = if failed { Answer::Failed(libc::ENOTCONN) } else { state.answer(call) };
            if !failed || step % 32 == 0 {
                state.apply(call);
            }
            let start = struck + Micros::from(step) * 1000 - 200_000;
            ops.push(Op { object, life, start, end: start + 500, call, answer, confirmed: false });
        }
        let dead = |recovered| Life { crashed: true, troubled: Some(struck), recovered, ..Life::default() };
        lives.extend((0..NODES).map(|_| dead(Some(struck + rng.random_range(SECOND..5 * SECOND)))));
    }
    History { ops, timeline: Timeline { lives, ..Timeline::default() } }
}

#[test]
fn blackouts_with_over_a_hundred_failed_changes_are_decided_either_way() {
    for object in [Object::Gate(0), Object::Directories(0), Object::Links(0)] {
        let mut history = blackouts(&mut SmallRng::seed_from_u64(0), object, 2);
        let judge = |history: &History, widths: &[usize]| {
            verdict(search_within(&Vec::from_iter(&history.ops), &history.timeline, widths))
        };
        assert_eq!(judge(&history, &[100, 2000]), Some(true), "{object:?}");
        let is_a_value = |op: &&mut Op| matches!(op.answer, Answer::Value(_));
        history.ops.iter_mut().rfind(is_a_value).unwrap().answer = Answer::Value(1 << 20);
        assert_eq!(judge(&history, &[100, 20_000]), Some(false), "{object:?}");
    }
}
