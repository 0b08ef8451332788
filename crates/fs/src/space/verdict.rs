//! Sharing the verdict that the volume is full.
//!
//! Calling in space takes a round of every node, and only one call may do so at a time. If each call that
//! starves had to reach its own verdict, the last in the queue would wait for minutes. So a verdict is
//! told to all nodes, and it holds for every call that was already waiting when its rounds began.

use std::cell::Cell;

use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use serde::{Deserialize, Serialize};

/// One round of calling in.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Round {
    caller: NodeId,
    number: u64,
}

/// That `first` and the round after it found no more than `blocks` on the whole volume.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Verdict {
    pub first: Round,
    pub blocks: u64,
}

/// What this node has heard of rounds and their verdicts.
#[derive(Default)]
pub(super) struct Verdicts {
    rounds_called: Cell<u64>,
    /// The last two rounds, and when they came here.
    rounds: Cell<[Option<(Round, Instant)>; 2]>,
    /// The last verdict's blocks, and when its first round came here.
    last: Cell<Option<(u64, Instant)>>,
}

impl Verdicts {
    pub fn next_round(&self, caller: NodeId) -> Round {
        self.rounds_called.update(|count| count + 1);
        let round = Round { caller, number: self.rounds_called.get() };
        self.note_round(round);
        round
    }

    pub fn note_round(&self, round: Round) {
        self.rounds.update(|[_, last]| [last, Some((round, env::now()))]);
    }

    /// One that later rounds have overtaken is ignored.
    pub fn note_verdict(&self, verdict: Verdict) {
        let first = self.rounds.get().into_iter().flatten().find(|(round, _)| *round == verdict.first);
        if let Some((_, came)) = first {
            self.last.set(Some((verdict.blocks, came)));
        }
    }

    /// Whether the volume was found not to have `blocks`, at some moment after `began`.
    pub fn rule_out(&self, blocks: u64, began: Instant) -> bool {
        self.last.get().is_some_and(|(found, came)| began < came && found < blocks)
    }
}
