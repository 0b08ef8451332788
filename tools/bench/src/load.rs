//! A workload's steps as numbered tickets, and what is common to the two ways of running them.

use std::sync::Arc;
use std::time::Instant;

use crate::client::{Client, Worker};
use crate::site::Site;
use crate::user::User;
use crate::workload::{Layout, Step, Workload};

pub const STACK_BYTES: usize = 256 << 10;

/// The threads that run a load.
pub trait Crew {
    /// Whether every thread has finished its last step.
    fn is_done(&self) -> bool;

    fn threads(&self) -> usize;

    /// Steps that were due before the end, and that no thread took.
    fn steps_behind(&self) -> u64;
}

pub struct Load<W> {
    pub site: Arc<Site>,
    pub workload: Arc<W>,
    pub layout: Layout,
    /// The warm-up is included.
    pub start: Instant,
    pub end: Instant,
}

impl<W: Workload> Load<W> {
    pub fn plan(&self, ticket: u64) -> Step<W::Action> {
        self.workload.plan(self.layout.turn(ticket, self.workload.jobs()))
    }

    /// Runs a step as its job's user, with waits counted from `due`. Returns whether its node stayed healthy.
    pub fn run(&self, worker: &mut Worker, ticket: u64, step: Step<W::Action>, due: Option<Instant>) -> bool {
        let Some(mut client) = Client::new(&self.site, worker, step.turn.node, due) else {
            self.site.recorder.count(|counts| counts.steps_skipped += 1);
            return false;
        };
        (client.directory, client.dice) = (step.directory, self.layout.dice(ticket));
        client.act_as(User::of_job(step.turn.job));
        let _counted = self.workload.run(&mut client, step.turn, step.action);
        client.mount.healthy()
    }
}
