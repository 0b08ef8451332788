//! `--short-faults`: the faults that must cost no job anything.
//!
//! Each victim is served again before its next one, since two in a row would be one long outage.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Mutex;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Signal, kill_process};

use super::Run;
use super::verdict::{Absence, Blow};
use crate::rig::PATIENCE;

const BLOWS: [Blow; 6] = [Blow::Kill, Blow::Kill, Blow::Pause, Blow::Pause, Blow::Cut, Blow::Split];
const PAUSE_MS_MAX: u64 = 3000;
const CUT_MS_MAX: u64 = 2000;

pub struct ShortFaults {
    pub wanted: usize,
    made: Mutex<BTreeMap<Blow, usize>>,
}

impl ShortFaults {
    pub fn new(wanted: usize) -> Self {
        Self { wanted, made: Mutex::default() }
    }

    pub fn made(&self) -> BTreeMap<Blow, usize> {
        self.made.lock().unwrap().clone()
    }

    pub fn are_over(&self) -> bool {
        self.made().values().sum::<usize>() >= self.wanted
    }
}

impl Run<'_> {
    pub(super) fn keep_jolting(&self, node: usize, faults: &ShortFaults) -> Result<()> {
        let mut rng = SmallRng::seed_from_u64(self.options.seed ^ (node as u64) << 32);
        while !self.is_over() {
            sleep(Duration::from_millis(rng.random_range(100..1000)));
            let blow = *BLOWS.choose(&mut rng).expect("there are some");
            let (lives, began) = (self.lives(node), Instant::now());
            let Some(process) = self.nodes[node].node_process() else { continue };
            match blow {
                Blow::Kill => {
                    kill_process(process, Signal::KILL)?;
                    self.await_lives(node, lives + 1)?;
                }
                Blow::Pause => {
                    kill_process(process, Signal::STOP)?;
                    sleep(Duration::from_millis(rng.random_range(0..PAUSE_MS_MAX)));
                    self.nodes[node].signal_node(Signal::CONT);
                }
                _ => {
                    self.set_cut(node, Some(blow))?;
                    sleep(Duration::from_millis(rng.random_range(0..CUT_MS_MAX)));
                    self.set_cut(node, None)?;
                }
            }
            self.await_service(node)?;
            *faults.made.lock().unwrap().entry(blow).or_default() += 1;
            if self.lives(node) > lives {
                self.absences.lock().unwrap().push(Absence { node, blow, during: began..Instant::now() });
            }
        }
        Ok(())
    }

    /// A change takes the disk, and this one the other nodes too.
    fn await_service(&self, node: usize) -> Result<()> {
        let mut touch = Command::new("touch");
        touch.arg(self.root(node).join("clock"));
        let (status, output) = self.cluster.run(&format!("touch{node}"), touch, PATIENCE)?;
        ensure!(status.success(), "a call on node {node} failed after a fault: {output}");
        Ok(())
    }
}
