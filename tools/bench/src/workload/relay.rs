//! Loads in which each node makes things that another node reads and removes.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::handover::Parcel;
use crate::node::DirId;

/// More than a step makes, so that a node that has fallen behind catches up.
const PARCELS_TAKEN_PER_STEP: usize = 2;

/// What is made and taken. All of it must be confirmed, by a close, when `make` returns.
pub trait Goods: Send + Sync + 'static {
    const THREADS_PER_NODE: usize;
    const TASKS: &[&str] = &[];

    /// The directories that things are made in, which the nodes take in turn.
    fn directories(&self) -> Vec<String>;

    fn directory_for(&self, turn: Turn) -> DirId;

    /// Of making one and taking it.
    fn operations(&self) -> usize;

    fn make(&self, client: &mut Client, directory: &str, id: u64) -> Outcome;

    fn take(&self, client: &mut Client, directory: &str, id: u64) -> Outcome;
}

pub struct Relay<G> {
    layout: Layout,
    goods: G,
    directories: Vec<String>,
}

impl<G: Goods> Relay<G> {
    pub fn new(layout: Layout, goods: G) -> Self {
        Relay { layout, directories: goods.directories(), goods }
    }

    fn take(&self, client: &mut Client, parcel: Parcel) -> Outcome {
        client.directory = parcel.directory;
        self.goods.take(client, &self.directories[parcel.directory], parcel.id)
    }
}

impl<G: Goods> Workload for Relay<G> {
    type Action = DirId;

    const THREADS_PER_NODE: usize = G::THREADS_PER_NODE;
    const TASKS: &[&str] = G::TASKS;

    fn jobs(&self) -> usize {
        self.layout.nodes
    }

    fn directories(&self) -> usize {
        self.directories.len()
    }

    fn operations_per_step(&self) -> f64 {
        self.goods.operations() as f64
    }

    fn skeleton(&self) -> Vec<String> {
        self.directories.clone()
    }

    fn units(&self) -> usize {
        self.layout.nodes
    }

    fn plan(&self, turn: Turn) -> Step<DirId> {
        let directory = self.goods.directory_for(turn);
        Step { turn, directory, action: directory }
    }

    fn run(&self, client: &mut Client, _turn: Turn, directory: DirId) -> Outcome {
        for _ in 0..PARCELS_TAKEN_PER_STEP {
            client.receive().map_or(Ok(()), |parcel| self.take(client, parcel))?;
        }
        client.directory = directory;
        let id = client.dice.roll();
        self.goods.make(client, &self.directories[directory], id)?;
        client.hand_over(id);
        Ok(())
    }

    fn audit(&self, client: &mut Client, _unit: usize) {
        while let Some(parcel) = client.receive() {
            let _counted = self.take(client, parcel);
        }
    }
}
