//! `node`: 64 threads on the first mount look up, publish, and stream frames of 5 to 100 MB, each kind
//! timed beside the others.
//!
//! Nothing is answered from the kernel's cache: no name is missed twice, and a frame's pages are dropped
//! before it is read again.

use super::{Layout, Step, Turn, Workload};
use crate::checked_dir::CheckedDir;
use crate::client::{Client, Outcome};
use crate::file::Sizes;
use crate::oracle::Entry;

const JOBS: usize = 64;
const PUBLISHED_BYTES: u64 = 64 << 10;

/// What one of the `node` workload's threads does.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    /// Misses new names.
    LookUp,
    /// Publishes small files.
    Publish,
    /// Publishes frames.
    WriteFrames,
    /// Reads frames.
    ReadFrames,
}

impl std::str::FromStr for Role {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Role, &'static str> {
        match name {
            "look-up" => Ok(LookUp),
            "publish" => Ok(Publish),
            "write" => Ok(WriteFrames),
            "read" => Ok(ReadFrames),
            _ => Err("choose one of look-up, publish, write, read"),
        }
    }
}

use Role::*;

/// Jobs take these in turn.
const ROLES: [Role; 8] = [LookUp, Publish, WriteFrames, ReadFrames, LookUp, Publish, LookUp, Publish];

impl Role {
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
    dirs: Vec<CheckedDir>,
    roles: Vec<Role>,
}

impl OneNode {
    /// Every job has the `only` role, if one is given.
    pub fn new(layout: Layout, only: Option<Role>) -> OneNode {
        let roles: Vec<_> = (0..JOBS).map(|job| only.unwrap_or(ROLES[job % ROLES.len()])).collect();
        let dir = |job: usize| {
            let (names, present) = roles[job].names();
            let sizes = match roles[job] {
                LookUp | Publish => Sizes::Fixed(PUBLISHED_BYTES),
                WriteFrames | ReadFrames => Sizes::Frames { scale: layout.scale },
            };
            let entry = if layout.part.index == 0 { Entry::new(present) } else { Entry::foreign(!present) };
            CheckedDir::new(job, format!("job{job:02}"), layout.seed, sizes, vec![entry; names])
        };
        OneNode { layout, dirs: (0..JOBS).map(dir).collect(), roles }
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

    fn dirs(&self) -> Vec<&CheckedDir> {
        self.dirs.iter().collect()
    }

    fn units(&self) -> usize {
        JOBS
    }

    fn set_up(&self, client: &mut Client, job: usize) -> Outcome {
        let (dir, (names, present)) = (&self.dirs[job], self.roles[job].names());
        client.directory = job;
        client.mkdir(&dir.path)?;
        dir.stock(client, 0..if present { names } else { 0 })
    }

    fn plan(&self, turn: Turn) -> Step<usize> {
        let job = turn.job / self.layout.all_nodes();
        Step { turn, directory: job, action: job }
    }

    fn run(&self, client: &mut Client, turn: Turn, job: usize) -> Outcome {
        let (dir, role) = (&self.dirs[job], self.roles[job]);
        let name = turn.round as usize % role.names().0.max(1);
        let publish = |client: &mut Client| dir.publish(client, name, |_| true, false).map(drop);
        match role {
            LookUp => client.expect_size(&format!("{}/texture{}.tx", dir.path, turn.round), None),
            Publish => client.task("publish", publish),
            WriteFrames => client.task("write a frame", publish),
            ReadFrames => {
                client.drop_pages(&dir.name(name))?;
                client.task("read a frame", |client| dir.read(client, name))
            }
        }
    }

    fn audit(&self, client: &mut Client, job: usize) {
        self.dirs[job].audit(client);
    }
}
