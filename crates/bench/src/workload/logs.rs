//! `logs`: every job appends a line to its log, and the next node reads it, turn and turn about.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::log::Log;
use crate::random::mix;

const LOGS_PER_NODE: usize = 16;

pub struct Logs {
    layout: Layout,
    /// One for each job.
    logs: Vec<Log>,
}

fn directory_name(node: usize) -> String {
    format!("node{node:03}")
}

impl Logs {
    pub fn new(layout: Layout) -> Logs {
        let log = |job| {
            let node = job % layout.all_nodes();
            Log::new(node, format!("{}/job{job:04}.log", directory_name(node)), mix(layout.seed, job as u64))
        };
        Logs { layout, logs: (0..LOGS_PER_NODE * layout.all_nodes()).map(log).collect() }
    }
}

fn is_writers(turn: Turn) -> bool {
    turn.round.is_multiple_of(2)
}

impl Workload for Logs {
    type Action = ();

    fn jobs(&self) -> usize {
        LOGS_PER_NODE * self.layout.nodes
    }

    fn directories(&self) -> usize {
        self.layout.all_nodes()
    }

    /// An append is no metadata operation, and following makes two.
    fn operations_per_step(&self) -> f64 {
        1.0
    }

    fn skeleton(&self) -> Vec<String> {
        (0..self.directories()).map(directory_name).collect()
    }

    fn units(&self) -> usize {
        self.logs.len()
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        self.logs[job].create(client)
    }

    fn plan(&self, mut turn: Turn) -> Step<()> {
        if !is_writers(turn) {
            turn.node = (turn.node + 1) % self.layout.nodes;
        }
        Step { turn, directory: self.logs[turn.job].directory, action: () }
    }

    fn run(&self, client: &mut Client, turn: Turn, (): ()) -> Outcome {
        let log = &self.logs[turn.job];
        if is_writers(turn) { log.append(client) } else { log.follow(client) }
    }

    fn audit(&self, client: &mut Client, job: usize) {
        self.logs[job].audit(client);
    }
}
