//! The shapes of load.
//!
//! A workload is a set of jobs, each on one node, that take turns. A job's turn is a *step*: a few
//! calls on that node, mostly in one directory. Steps may overlap, even those of one job.

pub(crate) mod cold;
pub(crate) mod farm;
pub(crate) mod hotdir;
pub(crate) mod mdtest;
pub(crate) mod mixed;
pub(crate) mod node;
pub(crate) mod parents;
pub(crate) mod population;
pub(crate) mod private;
pub(crate) mod relay;
pub(crate) mod renames;
pub(crate) mod start;
pub(crate) mod stream;
pub(crate) mod tiles;

use std::fmt;
use std::str::FromStr;

use crate::client::{Client, Outcome};
use crate::config::Part;
use crate::ledger::Entry;
use crate::log::Log;
use crate::node::DirId;
use crate::random::{Dice, mix};
use crate::shelf::Shelf;

/// A workload, by name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A render farm's traffic.
    Farm,
    /// All nodes publish into one directory and delete from it, while a tenth of them list it.
    Hotdir,
    /// Each node creates, stats and deletes small files in directories of its own.
    Private,
    /// Each node writes 64 MiB frames, and another reads them.
    Stream,
    /// A few hot directories get every kind of change, while all nodes read what has just changed.
    Mixed,
    /// Small trees are built under shared parents, and other nodes walk, read and remove them.
    Parents,
    /// Empty files are made in one directory, and other nodes stat and remove them.
    Mdtest,
    /// All nodes rename files onto the same two names.
    Renames,
    /// One user's tasks on files that other nodes made.
    Cold,
    /// All nodes at once start a program and a scene that have just been published.
    Start,
    /// Many threads on one mount look up, publish and stream.
    Node,
    /// Small pieces of large textures are read, while a few are replaced or overwritten.
    Tiles,
    /// Lookups and creates among many files, a thousand to a directory.
    Many,
    /// The same, all in one directory.
    Wide,
}

impl Kind {
    /// Every workload.
    pub const ALL: &[Kind] = &[
        Kind::Farm,
        Kind::Hotdir,
        Kind::Private,
        Kind::Stream,
        Kind::Mixed,
        Kind::Parents,
        Kind::Mdtest,
        Kind::Renames,
        Kind::Cold,
        Kind::Start,
        Kind::Node,
        Kind::Tiles,
        Kind::Many,
        Kind::Wide,
    ];
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Kind {
    type Err = String;

    fn from_str(name: &str) -> Result<Kind, String> {
        let names: Vec<_> = Kind::ALL.iter().map(Kind::to_string).collect();
        let place = names.iter().position(|known| known == name);
        place.map(|place| Kind::ALL[place]).ok_or_else(|| format!("choose one of {}", names.join(", ")))
    }
}

/// One shape of load: what to set up, what each step does, and what to check afterwards.
pub(crate) trait Workload: Send + Sync + 'static {
    type Action;

    /// How many jobs run at once on each node, when they run in sequence.
    const THREADS_PER_NODE: usize = 4;

    /// The names of the groups of calls that are timed as a whole.
    const TASKS: &[&str] = &[];

    /// How many jobs this driver runs.
    fn jobs(&self) -> usize;

    /// How many steps each thread of a node makes, if there is a limit. Nodes are numbered over all drivers.
    /// A workload with any limit runs only flat out, and one that limits every node lasts until they are done.
    fn steps_on(&self, _node: usize) -> Option<u64> {
        None
    }

    /// How many directories there are. They are numbered from zero.
    fn directories(&self) -> usize;

    /// How many operations a step makes on average. This turns a rate of operations into a schedule of
    /// steps.
    fn operations_per_step(&self) -> f64 {
        1.0
    }

    /// Directories to make before the setup, parents first.
    fn skeleton(&self) -> Vec<String> {
        Vec::new()
    }

    /// The shelves and the logs that other drivers may have news of.
    fn shelves(&self) -> Vec<&Shelf> {
        Vec::new()
    }

    fn logs(&self) -> &[Log] {
        &[]
    }

    /// The setup and the audit are split into this many independent units, over all drivers.
    fn units(&self) -> usize;

    fn set_up(&self, _client: &mut Client, _unit: usize) -> Outcome {
        Ok(())
    }

    /// Reads one of `shares` shares of what ten minutes of work would have left in a node's caches.
    /// A workload that a few seconds of warming up bring to its steady state has nothing to do.
    fn warm(&self, _client: &mut Client, _share: usize, _shares: usize) -> Outcome {
        Ok(())
    }

    /// Says what a turn will do. It makes no call, and always gives the same answer.
    fn plan(&self, turn: Turn) -> Step<Self::Action>;

    fn run(&self, client: &mut Client, turn: Turn, action: Self::Action) -> Outcome;

    /// After the run, checks what this driver wrote, from other nodes.
    fn audit(&self, client: &mut Client, unit: usize);
}

/// Whose step it is.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// Numbered over all drivers.
    pub job: usize,
    /// Among this driver's nodes.
    pub node: usize,
    /// Counts the job's turns.
    pub round: u64,
}

pub(crate) struct Step<Action> {
    pub turn: Turn,
    pub directory: DirId,
    pub action: Action,
}

/// The facts that a workload is built from.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    /// This driver's nodes.
    pub nodes: usize,
    pub part: Part,
    pub seed: u64,
    pub scale: f64,
}

impl Layout {
    /// Jobs are dealt to drivers and then to nodes as units of setup are, so that unit `n` is set
    /// up on job `n`'s node.
    pub fn turn(&self, ticket: u64, jobs: usize) -> Turn {
        let local = (ticket % jobs as u64) as usize;
        Turn {
            job: local * self.part.count + self.part.index,
            node: local % self.nodes,
            round: ticket / jobs as u64,
        }
    }

    pub fn all_nodes(&self) -> usize {
        self.nodes * self.part.count
    }

    pub fn dice(&self, ticket: u64) -> Dice {
        Dice(mix(mix(self.seed, self.part.index as u64), ticket))
    }

    pub fn scaled(&self, count: usize) -> usize {
        ((count as f64 * self.scale).round() as usize).max(1)
    }

    /// Entries for the names in a directory that all drivers write, each name belonging to one
    /// of them. The first `present` start with a file; if all do, none may be removed.
    pub fn shared_entries(&self, directory: DirId, names: usize, present: usize) -> Vec<Entry> {
        let entry = |index| match (directory + index) % self.part.count == self.part.index {
            true => Entry::new(index < present),
            false => Entry::foreign(present < names),
        };
        (0..names).map(entry).collect()
    }
}
