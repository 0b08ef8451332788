//! The cluster under test, driven only by the commands that an administrator has.
//!
//! One thread owns it. Whenever that thread waits, it does so in [`Rig::wait`], which notices exits,
//! recoveries, hung calls and Ctrl-C, and writes them in the timeline.

mod disk;
mod launcher;
mod lives;
mod node;
mod volume;
mod watch;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

pub use allmend_rig::network;
use allmend_rig::{Cluster, Launcher, Program, until};
use anyhow::Result;

use crate::load::{Client, Load, Mount, Step};
use crate::options::Options;
use crate::promise::Promise;
use crate::timeline::{Clock, Condition, LifeId, Micros, Remark, Seconds, Spell, Timeline};
use launcher::Forkless;
use network::Network;
use node::Node;
pub use node::Threat;

/// How long the rig waits for anything that is promised within 30 s. The checker holds it to the 30.
pub const PATIENCE: Duration = Duration::from_secs(45);

pub struct Rig {
    pub options: Options,
    pub clock: Clock,
    pub timeline: Timeline,
    pub load: Arc<Load>,
    pub network: Network,
    /// The LUN that is meant by "the disk".
    pub lun: u16,
    /// Whether the last one has been added to the volume, or was there from the start.
    pub has_all_luns: bool,
    cluster: Cluster<Forkless>,
    /// Each has only the disk of one further LUN.
    further: Vec<Cluster<Forkless>>,
    dir: PathBuf,
    /// The lives whose processes have not been seen to end.
    running: BTreeMap<LifeId, Node>,
    status_read: Micros,
    interrupted: Arc<AtomicBool>,
}

impl Rig {
    /// A cluster with nothing running yet, which keeps its files under `dir`.
    pub fn new(options: &Options, dir: &Path, clock: Clock, load: Arc<Load>) -> Result<Self> {
        let interrupted = Arc::default();
        for signal in [libc::SIGINT, libc::SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
        }
        fs::create_dir_all(dir.join("logs"))?;
        fs::create_dir_all(dir.join("mnt"))?;
        let binary = options.copy_program(dir)?;
        let further = |lun| {
            let (dir, logs) = (dir.join(format!("lun{lun}")), dir.join(format!("logs/lun{lun}")));
            fs::create_dir_all(&logs)?;
            Ok(Cluster::new(Forkless(Program { binary: binary.clone(), logs }), &dir))
        };
        Ok(Self {
            lun: 0,
            has_all_luns: !options.faults().contains(&crate::faults::Fault::AddLun),
            further: (1..options.luns).map(further).collect::<Result<_>>()?,
            options: options.clone(),
            clock,
            timeline: Timeline {
                seed: options.seed,
                out_of_reach: options.out_of_reach(),
                due_rate: options.top_up.then_some(options.rate),
                ..Timeline::default()
            },
            load,
            network: Network::enter()?,
            cluster: Cluster::new(Forkless(Program { binary, logs: dir.join("logs") }), dir),
            dir: dir.into(),
            running: BTreeMap::new(),
            status_read: 0,
            interrupted,
        })
    }

    /// Tells the person watching, and the run's own log, what is happening.
    pub fn say(&self, what: &str) {
        eprint!("{}", self.log("torture", what));
    }

    /// Adds `what` to the log called `name`, behind the time, and returns that line.
    fn log(&self, name: &str, what: &str) -> String {
        use std::io::Write;
        let line = format!("{:>14}  {what}\n", Seconds(self.clock.now()).to_string());
        let log = fs::File::options().create(true).append(true).open(self.cluster.launcher.log(name));
        let _no_check_reads_it = log.and_then(|mut log| log.write_all(line.as_bytes()));
        line
    }

    /// Records an observation of `promise`.
    pub fn remark(&mut self, promise: Promise, kept: bool, wrong: impl FnOnce(&Timeline) -> String) {
        let wrong = (!kept).then(|| wrong(&self.timeline));
        if let Some(what) = &wrong {
            self.say(&format!("BROKEN: {what}"));
        }
        self.timeline.remarks.push(Remark { promise, at: self.clock.now(), wrong });
    }

    /// Runs `fault` as a spell of `condition`.
    pub fn during<T>(
        &mut self,
        condition: Condition,
        fault: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let spell = self.timeline.spells.len();
        self.timeline.spells.push(Spell { condition, from: self.clock.now(), to: Micros::MAX });
        let result = fault(self);
        self.timeline.spells[spell].to = self.clock.now();
        result
    }

    /// Has a client of `mount` do `work`, and waits for it. There is no result if one of its calls failed.
    pub fn errand<T: Send + 'static>(
        &mut self,
        mount: &Mount,
        work: impl FnOnce(&mut Client) -> Step<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let mut errand = self.load.errand(mount, work);
        self.wait(Duration::MAX, |_| errand.is_done())?;
        Ok(errand.result())
    }

    /// Ends every process and mount, which lets every hung call return.
    pub fn tear_down(&mut self) {
        let lives: Vec<_> = self.running.keys().copied().collect();
        self.kill(&lives);
        self.cluster.tear_down();
        self.further.iter().for_each(Cluster::tear_down);
        until(PATIENCE, || self.running.values().all(|node| node.process.exit_status().is_some()));
        for life in lives {
            if let Some(status) = self.running.get_mut(&life).and_then(|node| node.process.exit_status()) {
                self.note_exit(life, status);
            }
        }
    }
}
