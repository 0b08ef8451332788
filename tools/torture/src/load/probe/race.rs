//! The part of a script in which calls overlap. Each racer is a thread with a client of its own.

use std::fs::File;
use std::io;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use rand::Rng;
use rustix::io::Errno;

use super::{Halt, Played, Probe};
use crate::load::Client;

/// The racers start up to this far apart, so that each meets the others at every step of their calls.
const STAGGER: Duration = Duration::from_micros(600);
const WATCH_LIMIT: Duration = Duration::from_millis(100);
const LOOKS: usize = 50;

pub struct Racer<'a> {
    /// Its place in the list of sides that the race was given.
    pub index: usize,
    pub client: Client,
    dir: &'a File,
}

impl Racer<'_> {
    /// Makes a call that may be refused.
    #[track_caller]
    pub fn attempt<T, E: Into<io::Error>>(
        &mut self,
        call: impl FnOnce(&File) -> Result<T, E>,
    ) -> Played<Result<T, Errno>> {
        self.client.attempt(|| call(self.dir))
    }

    /// Makes a call that must not be refused.
    #[track_caller]
    pub fn call<T, E: Into<io::Error>>(
        &mut self,
        what: &str,
        call: impl FnOnce(&File) -> Result<T, E>,
    ) -> Played<T> {
        self.attempt(call)?.map_err(|errno| self.wrong(format!("{what}: {errno}")))
    }

    /// Repeats `look` until it finds something wrong, `is_over` says so, or the others have had time enough. Cached
    /// answers come by the million, so many looks are recorded as one call.
    pub fn watch(
        &mut self,
        is_over: impl Fn() -> bool,
        look: impl Fn(&File) -> io::Result<Option<String>>,
    ) -> Played {
        let began = Instant::now();
        while !is_over() && began.elapsed() < WATCH_LIMIT {
            let batch = |dir: &File| (0..LOOKS).find_map(|_| look(dir).transpose()).transpose();
            if let Some(what) = self.call("look", batch)? {
                return Err(self.wrong(what));
            }
        }
        Ok(())
    }

    pub fn wrong(&self, what: String) -> Halt {
        Halt::Wrong(format!("node{}: {what}", self.client.node))
    }
}

impl Probe<'_> {
    /// Has one racer on each of `sides` do `work`, all at once. No racer may wait for another, which can fail.
    pub(super) fn race<T: Send>(
        &mut self,
        what: &str,
        sides: &[usize],
        work: impl Fn(&mut Racer) -> Played<T> + Sync,
    ) -> Played<Vec<T>> {
        let mut racers = Vec::new();
        for (index, (client, dir)) in sides.iter().map(|side| &self.sides[*side]).enumerate() {
            let mount = client.load.mount(client.node).filter(|mount| mount.life == client.life);
            racers.push(Racer {
                index,
                client: Client::attach(&client.load, &mount.ok_or(Halt::Failed)?)?,
                dir,
            });
        }
        let nodes: Vec<_> = racers.iter().map(|racer| racer.client.node).collect();
        self.story.push(format!("nodes {nodes:?} race: {what}"));
        let start = Barrier::new(racers.len());
        let run = |mut racer: Racer| {
            start.wait();
            thread::sleep(STAGGER.mul_f64(racer.client.rng.random()));
            work(&mut racer)
        };
        thread::scope(|scope| {
            let threads: Vec<_> = racers.into_iter().map(|racer| scope.spawn(|| run(racer))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a racer does not panic")).collect()
        })
    }
}
