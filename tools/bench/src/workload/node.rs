//! `node`: 64 threads on the first mount look up, publish, and stream frames of 5 to 100 MB, each kind
//! timed beside the others.
//!
//! Nothing is answered from the kernel's cache: no name is missed twice, and a frame's pages are dropped
//! before it is read again.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::ledger::Entry;
use crate::shelf::Shelf;

const JOBS: usize = 64;
const PUBLISHED_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
enum Role {
    LookUp,
    Publish,
    WriteFrames,
    ReadFrames,
}

use Role::*;

/// Jobs take these in turn.
const ROLES: [Role; 8] = [LookUp, Publish, WriteFrames, ReadFrames, LookUp, Publish, LookUp, Publish];

impl Role {
    fn of(job: usize) -> Role {
        ROLES[job % ROLES.len()]
    }

    /// How many names the job's directory has, and whether they start with files.
    fn names(self) -> (usize, bool) {
        match self {
            LookUp => (0, false),
            Publish => (200, false),
            WriteFrames | ReadFrames => (3, matches!(self, ReadFrames)),
        }
    }
}

pub struct OneNode {
    layout: Layout,
    /// One for each job.
    shelves: Vec<Shelf>,
}

impl OneNode {
    pub fn new(layout: Layout) -> OneNode {
        let shelf = |job| {
            let (names, present) = Role::of(job).names();
            let sizes = match Role::of(job) {
                LookUp | Publish => Sizes::Fixed(PUBLISHED_BYTES),
                WriteFrames | ReadFrames => Sizes::Frames { scale: layout.scale },
            };
            let entry = if layout.part.index == 0 { Entry::new(present) } else { Entry::foreign(!present) };
            Shelf::new(job, format!("job{job:02}"), layout.seed, sizes, vec![entry; names])
        };
        OneNode { layout, shelves: (0..JOBS).map(shelf).collect() }
    }
}

impl Workload for OneNode {
    type Action = usize;

    const THREADS_PER_NODE: usize = JOBS;
    const TASKS: &[&str] = &["publish", "write a frame", "read a frame"];

    fn jobs(&self) -> usize {
        JOBS * self.layout.nodes
    }

    fn steps_on(&self, node: usize) -> Option<u64> {
        (node > 0).then_some(0)
    }

    fn directories(&self) -> usize {
        JOBS
    }

    fn shelves(&self) -> Vec<&Shelf> {
        self.shelves.iter().collect()
    }

    fn units(&self) -> usize {
        JOBS
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        let (shelf, (names, present)) = (&self.shelves[job], Role::of(job).names());
        client.directory = job;
        client.mkdir(&shelf.path)?;
        shelf.stock(client, 0..if present { names } else { 0 })
    }

    fn plan(&self, turn: Turn) -> Step<usize> {
        let job = turn.job / self.layout.all_nodes();
        Step { turn, directory: job, action: job }
    }

    fn run(&self, client: &mut Client, turn: Turn, job: usize) -> Outcome {
        let (shelf, role) = (&self.shelves[job], Role::of(job));
        let name = turn.round as usize % role.names().0.max(1);
        let publish = |client: &mut Client| shelf.publish(client, name, |_| true, false).map(drop);
        match role {
            LookUp => client.expect_size(&format!("{}/texture{}.tx", shelf.path, turn.round), None),
            Publish => client.task("publish", publish),
            WriteFrames => client.task("write a frame", publish),
            ReadFrames => {
                client.drop_pages(&shelf.name(name))?;
                client.task("read a frame", |client| shelf.read(client, name))
            }
        }
    }

    fn audit(&self, client: &mut Client, job: usize) {
        self.shelves[job].audit(client);
    }
}
