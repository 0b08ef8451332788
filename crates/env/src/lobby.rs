//! A bound on the callers that a listener has accepted and knows nothing about yet.
//!
//! When it is full the oldest goes, and not the newest, so callers that stay silent cannot keep out one
//! that is prompt. However low the limit on descriptors is, such callers get only a share of it.

use std::collections::VecDeque;

use rustix::process::{Resource, getrlimit};

use crate::{Task, is_simulated, spawn};

/// A lobby takes one descriptor in so many. A node has two at a time: for its peers, and for its metrics.
const SHARE: u64 = 4;

/// The tasks that serve such callers, oldest first. Dropping it lets them run on.
pub struct Lobby {
    tasks: VecDeque<Task<()>>,
    callers_max: usize,
}

impl Lobby {
    /// An empty one.
    pub fn new(callers_max: usize) -> Self {
        Self { tasks: VecDeque::new(), callers_max }
    }

    /// Runs `serve` as a task, which is ended if it is the oldest when room is needed.
    pub fn admit(&mut self, serve: impl Future<Output = ()> + 'static) {
        self.tasks.retain(|task| !task.is_finished());
        let limit = if is_simulated() { None } else { getrlimit(Resource::Nofile).current };
        if self.tasks.len() >= limit.map_or(usize::MAX, |it| (it / SHARE) as usize).min(self.callers_max)
            && let Some(oldest) = self.tasks.pop_front()
        {
            oldest.abort();
        }
        self.tasks.push_back(spawn(serve));
    }
}
