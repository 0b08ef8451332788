//! A bound on the callers that a listener has accepted and knows nothing about yet.
//!
//! When it is full the oldest goes, and not the newest, so callers that stay silent cannot keep out one
//! that is prompt.

use std::collections::VecDeque;

use crate::{Task, spawn};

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
        if self.tasks.len() >= self.callers_max
            && let Some(oldest) = self.tasks.pop_front()
        {
            oldest.abort();
        }
        self.tasks.push_back(spawn(serve));
    }
}
