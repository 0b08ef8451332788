//! What was done to the cluster and when: the part of the record that says which losses, errors and waits
//! are excused. A fault is dated from just before it is injected to just after it is lifted.

use std::fmt;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::promise::Promise;

/// Microseconds since the run began, or a span of them.
pub type Micros = u64;
/// One second.
pub const SECOND: Micros = 1_000_000;
/// How long after an outage sessions and connections may take to come back.
pub const AFTERMATH: Micros = 5 * SECOND;

/// Shows a time in seconds.
pub struct Seconds(pub Micros);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06} s", self.0 / SECOND, self.0 % SECOND)
    }
}

/// The one clock of a run.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn now(self) -> Micros {
        self.0.elapsed().as_micros() as Micros
    }
}

/// Names a [`Life`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LifeId(pub u32);

/// A slot, and its recovery generation when a node took it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub slot: u64,
    pub generation: u64,
}

/// One run of one node's process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Life {
    pub node: usize,
    pub port: u16,
    pub started: Micros,
    /// Unknown if it died while mounting.
    pub seat: Option<Seat>,
    /// When the fault or the request to leave that ended it began.
    pub troubled: Option<Micros>,
    /// When its process was seen to be gone.
    pub exited: Option<Micros>,
    /// Whether it ended in any way but a clean unmount.
    pub crashed: bool,
    /// When its slot was first seen with a later generation.
    pub recovered: Option<Micros>,
}

impl Life {
    /// Whether its end had begun by `time`.
    pub fn troubled_by(&self, time: Micros) -> bool {
        self.troubled.is_some_and(|troubled| troubled <= time)
    }

    /// Whether it had begun to crash by `time`.
    pub fn crashed_by(&self, time: Micros) -> bool {
        self.crashed && self.troubled_by(time)
    }
}

/// A state of the cluster that excuses something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    DiskDown,
    Stopped(LifeId),
    Partitioned,
    Full,
}

/// A stretch of time in one [`Condition`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spell {
    pub condition: Condition,
    pub from: Micros,
    pub to: Micros,
}

/// Something seen from outside the mounts: an exit code, a counter of the disk, the verdict of fsck.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remark {
    pub promise: Promise,
    pub at: Micros,
    /// What was wrong, if anything.
    pub wrong: Option<String>,
}

/// How many calls were answered during the load. Unlike the history, this leaves out those that failed, and
/// has each call once even if it says something of several objects.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Answered {
    pub all: u64,
    /// Those on the library's assets.
    pub topped_up: u64,
}

/// Everything about a run but its clients' calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub seed: u64,
    /// The promises that the chosen faults cannot put to the test.
    pub out_of_reach: Vec<Promise>,
    pub lives: Vec<Life>,
    /// In the order in which they began.
    pub spells: Vec<Spell>,
    pub remarks: Vec<Remark>,
    /// Each fault, and when it began.
    pub faults: Vec<(Micros, String)>,
    /// When the load began and ended.
    pub load: (Micros, Micros),
    #[serde(default)]
    pub answered: Answered,
    /// The calls a second that a run with `--top-up` must reach. Any other run's rate is only a ceiling.
    #[serde(default)]
    pub due_rate: Option<u32>,
    /// Why the run was cut short, if it was.
    pub abandoned: Option<String>,
}

impl Timeline {
    pub fn life(&self, id: LifeId) -> &Life {
        &self.lives[id.0 as usize]
    }

    pub fn life_mut(&mut self, id: LifeId) -> &mut Life {
        &mut self.lives[id.0 as usize]
    }

    /// How much of `from..to` lies outside every spell that `excuses`.
    pub fn time_outside(&self, from: Micros, to: Micros, excuses: impl Fn(Condition) -> bool) -> Micros {
        let (mut outside, mut reached) = (0, from);
        for spell in self.spells.iter().filter(|spell| spell.from < to && excuses(spell.condition)) {
            outside += spell.from.saturating_sub(reached);
            reached = reached.max(spell.to);
        }
        outside + to.saturating_sub(reached)
    }

    /// How much of `from..to` the node was running and had a disk.
    pub fn working_time(&self, life: LifeId, from: Micros, to: Micros) -> Micros {
        self.time_outside(from, to, |is| is == Condition::DiskDown || is == Condition::Stopped(life))
    }

    /// Whether `from..=to` touches a spell that `matters`.
    pub fn touches(&self, from: Micros, to: Micros, matters: impl Fn(Condition) -> bool) -> bool {
        self.spells.iter().any(|spell| spell.from <= to && from <= spell.to && matters(spell.condition))
    }

    /// Names a life as its log file is named.
    pub fn name(&self, id: LifeId) -> String {
        format!("node{}.{}", self.life(id).node, id.0)
    }

    /// How a life crashed, if it did.
    pub fn fate(&self, id: LifeId) -> Option<String> {
        let life = self.life(id);
        let troubled = life.troubled.filter(|_| life.crashed)?;
        let recovered = life.recovered.map(|at| format!(", and seen recovered at {}", Seconds(at)));
        Some(format!(
            "{} was struck at {}{}",
            self.name(id),
            Seconds(troubled),
            recovered.unwrap_or_default()
        ))
    }
}
