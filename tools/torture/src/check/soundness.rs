//! The checker against a file system small enough to be plainly right. It must accept every history of it,
//! however nodes crash, and reject some once it is made to forget what it had promised to keep.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::check_ops;
use super::model::State;
use crate::history::{Answer, Call, NAMES, Object, Onto, Op, Stamp, Via};
use crate::promise::Promise;
use crate::report::Report;
use crate::timeline::{Life, LifeId, Micros, Timeline};

const NODES: usize = 3;
const CLIENTS: usize = 5;
/// As in the real load.
const RACERS: usize = 3;
const STEPS: Micros = 600;
const SEEDS: u64 = 300;

/// One object, under a lock whose holder commits when it must.
struct Toy {
    rng: SmallRng,
    object: Object,
    forgetful: bool,
    /// The last durable state, and then each state that the holder has not committed.
    states: Vec<State>,
    holder: LifeId,
    lives: [LifeId; NODES],
    /// Each client's call, and whether it has taken effect.
    calls: [Option<(Op, bool)>; CLIENTS],
    ops: Vec<Op>,
    timeline: Timeline,
}

impl Toy {
    fn run(seed: u64, forgetful: bool) -> Report {
        let object = [Object::Attribute(0), Object::Grown(0), Object::Names(0)][seed as usize % 3];
        let mut toy = Self {
            rng: SmallRng::seed_from_u64(seed),
            object,
            forgetful,
            states: vec![State::initial(object)],
            holder: LifeId(0),
            lives: [0, 1, 2].map(LifeId),
            calls: Default::default(),
            ops: Vec::new(),
            timeline: Timeline { lives: vec![Life::default(); NODES], ..Timeline::default() },
        };
        for now in 0..STEPS {
            let client = toy.rng.random_range(0..CLIENTS);
            if toy.rng.random_ratio(1, 40) {
                toy.crash(client % NODES, now)
            } else {
                toy.advance(client, now)
            }
        }
        (0..NODES).for_each(|node| toy.crash(node, STEPS));
        toy.ops.sort_by_key(|op| op.start);
        let mut report = Report::default();
        check_ops(&toy.ops, &toy.timeline, &mut report);
        report
    }

    fn choose(&mut self, stamp: Stamp) -> Call {
        let (name, pieces) = (self.rng.random_range(0..NAMES), self.rng.random_range(0..4));
        let onto = *[Onto::Replace, Onto::Refuse, Onto::Exchange].choose(&mut self.rng).unwrap();
        let choices = match self.object {
            Object::Grown(_) => {
                vec![
                    Call::Append(stamp),
                    Call::Truncate { pieces },
                    Call::Size(Via::Stat),
                    Call::Read(Via::Open),
                ]
            }
            Object::Names(_) => vec![
                Call::Create { name, stamp },
                Call::Publish { name, stamp },
                Call::Remove { name },
                Call::Rename { from: name, to: (name + 1) % NAMES, onto },
                Call::Lookup { name },
                Call::Lookup { name },
                Call::Listed { name },
            ],
            _ => vec![Call::Set(stamp), Call::Get(Via::Stat)],
        };
        *choices.choose(&mut self.rng).unwrap()
    }

    fn advance(&mut self, client: usize, now: Micros) {
        match self.calls[client].take() {
            None => {
                let (object, life, call) =
                    (self.object, self.lives[client % NODES], self.choose(now as Stamp + 2));
                let op =
                    Op { object, life, start: now, end: now, call, answer: Answer::Done, confirmed: false };
                let racers = self.calls.iter().flatten().filter(|(op, _)| op.call.mutates()).count();
                self.calls[client] = (!call.mutates() || racers < RACERS).then_some((op, false));
            }
            Some((mut op, false)) => {
                let mut state = self.states.last().unwrap().clone();
                if self.holder != op.life {
                    (self.holder, self.states) = (op.life, vec![state.clone()]);
                }
                op.answer = state.answer(op.call);
                op.confirmed = op.changes() && self.rng.random_ratio(1, 3);
                state.apply(op.call);
                if op.confirmed && !self.forgetful {
                    self.states.clear();
                }
                self.states.push(state);
                self.calls[client] = Some((op, true));
            }
            Some((op, true)) => self.ops.push(Op { end: now, ..op }),
        }
    }

    fn crash(&mut self, node: usize, now: Micros) {
        let id = self.lives[node];
        let life = self.timeline.life_mut(id);
        (life.crashed, life.troubled, life.recovered) = (true, Some(now), Some(now));
        for (op, _) in self.calls.iter_mut().filter_map(|call| call.take_if(|(op, _)| op.life == id)) {
            self.ops.push(Op { end: now, answer: Answer::Failed(libc::ENOTCONN), confirmed: false, ..op });
        }
        if self.holder == id {
            self.states = vec![self.states.choose(&mut self.rng).unwrap().clone()];
        }
        self.lives[node] = LifeId(self.timeline.lives.len() as u32);
        self.timeline.lives.push(Life::default());
    }
}

#[test]
fn every_history_of_a_right_file_system_is_accepted() {
    for seed in 0..SEEDS {
        let report = Toy::run(seed, false);
        assert!(report.violated().is_empty() && report.undecided.is_empty(), "seed {seed}\n{report}");
    }
}

#[test]
fn a_file_system_that_does_not_commit_at_close_is_rejected() {
    assert!((0..SEEDS).any(|seed| Toy::run(seed, true).violated().contains(&Promise::Durable)));
}
