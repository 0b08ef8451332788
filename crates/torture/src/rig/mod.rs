//! The cluster under test, driven only by the commands that an administrator has.
//!
//! One thread owns it. Whenever that thread waits, it does so in [`Rig::wait`], which notices exits,
//! recoveries, hung calls and Ctrl-C, and writes them in the timeline.

mod disk;
pub mod network;
mod node;
mod process;
mod volume;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;

use crate::check::RECOVERY_LIMIT;
use crate::load::{Client, Load, Mount, Step};
use crate::options::Options;
use crate::promise::Promise;
use crate::timeline::{
    Clock, Condition, Life, LifeId, Micros, Remark, SECOND, Seat, Seconds, Spell, Timeline,
};
use crate::wait::until;
use network::Network;
pub use node::Threat;
use node::{Node, clear_mounts};
use process::Process;

/// How long the rig waits for anything that is promised within 30 s. The checker holds it to the 30.
pub const PATIENCE: Duration = Duration::from_secs(45);
/// How often the slots are read while a recovery is awaited.
const STATUS_INTERVAL: Micros = SECOND / 10;

pub struct Rig {
    pub options: Options,
    pub clock: Clock,
    pub timeline: Timeline,
    pub load: Arc<Load>,
    pub network: Network,
    binary: PathBuf,
    dir: PathBuf,
    disk: Option<Process>,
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
        // A copy, so that a build during the run does not change what is being tested.
        let (source, binary) =
            (options.binary.clone().map_or_else(std::env::current_exe, Ok)?, dir.join("allmend"));
        fs::copy(&source, &binary)
            .with_context(|| format!("cannot copy {}; check --binary", source.display()))?;
        Ok(Self {
            options: options.clone(),
            clock,
            timeline: Timeline {
                seed: options.seed,
                out_of_reach: options.out_of_reach(),
                ..Timeline::default()
            },
            load,
            network: Network::enter()?,
            binary,
            dir: dir.into(),
            disk: None,
            running: BTreeMap::new(),
            status_read: 0,
            interrupted,
        })
    }

    fn allmend(&self) -> Command {
        Command::new(&self.binary)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.dir.join(format!("logs/{name}.log"))
    }

    /// Tells the person watching, and the run's own log, what is happening.
    pub fn say(&self, what: &str) {
        use std::io::Write;
        let line = format!("{:>14}  {what}\n", Seconds(self.clock.now()).to_string());
        eprint!("{line}");
        let log = fs::File::options().create(true).append(true).open(self.log("torture"));
        let _also_on_the_screen = log.and_then(|mut log| log.write_all(line.as_bytes()));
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

    /// Waits until `done` or for `limit`, and returns whether it was done. Fails if the run cannot go on.
    pub fn wait(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> Result<bool> {
        let mut health = Ok(());
        let finished = until(limit, || {
            health = self.observe();
            health.is_err() || done(self)
        });
        health.map(|()| finished)
    }

    pub fn idle(&mut self, time: Duration) -> Result<()> {
        self.wait(time, |_| false).map(drop)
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

    fn observe(&mut self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        let exits = self.running.iter_mut().filter_map(|(life, node)| Some((*life, node.process.exit()?)));
        for (life, status) in exits.collect::<Vec<_>>() {
            self.note_exit(life, status);
        }
        if let Some(disk) = &mut self.disk
            && let Some(status) = disk.exit()
        {
            bail!("the disk ended by itself ({status}):\n{}", disk.last_words());
        }
        let now = self.clock.now();
        let disk_is_down = self.timeline.touches(now, now, |is| is == Condition::DiskDown);
        if now > self.status_read + STATUS_INTERVAL && !disk_is_down && self.awaits_recovery() {
            self.read_slots()?;
        }
        if let Some((life, since)) = self.load.oldest_call()
            && self.timeline.working_time(life, since, now) > 2 * RECOVERY_LIMIT
        {
            let what = format!("a call on {} has waited since {}", self.timeline.name(life), Seconds(since));
            self.remark(Promise::NoHang, false, |_| what.clone());
            bail!(what);
        }
        Ok(())
    }

    fn note_exit(&mut self, id: LifeId, status: ExitStatus) {
        let (node, now) = (self.running.remove(&id).expect("it was running"), self.clock.now());
        let life = self.timeline.life_mut(id);
        life.exited = Some(now);
        life.crashed = !status.success() || !matches!(node.threat, Some((Threat::AskedToLeave, _)));
        // A death that nothing provoked is reported once, and not again for each call that it failed.
        life.troubled = Some(node.threat.map_or(now.saturating_sub(5 * SECOND), |(_, since)| since));
        if let Some((promise, kept)) = node.judge_exit(status) {
            let words = || node.process.last_words();
            self.remark(promise, kept, |timeline| {
                format!("{} ended with {status}:\n{}", timeline.name(id), words())
            });
        }
    }

    fn awaits_recovery(&self) -> bool {
        let at_risk = |node: &Node| matches!(node.threat, Some((Threat::Fenceable, _)));
        let is_dead = |life: &Life| life.crashed && life.seat.is_some() && life.recovered.is_none();
        self.running.values().any(at_risk) || self.timeline.lives.iter().any(is_dead)
    }

    /// Reads the slots, and notes the lives that have lost theirs.
    fn read_slots(&mut self) -> Result<Vec<volume::Slot>> {
        let slots = self.status()?;
        self.status_read = self.clock.now();
        for life in self.timeline.lives.iter_mut().filter(|life| life.recovered.is_none()) {
            let moved_on =
                |seat: Seat| slots.iter().any(|is| is.slot == seat.slot && is.generation > seat.generation);
            life.recovered = life.seat.is_some_and(moved_on).then_some(self.status_read);
        }
        Ok(slots)
    }

    /// Starts a new life of `node`, without waiting for it to mount.
    pub fn start(&mut self, node: usize) -> Result<LifeId> {
        self.load.set_mount(node, None);
        let life = LifeId(self.timeline.lives.len() as u32);
        let port = self.port_for(node);
        self.timeline.lives.push(Life { node, port, started: self.clock.now(), ..Life::default() });
        // A dead mount is left for its successor to clear. One whose process is only stopped is still in use.
        let places = [format!("mnt/{node}"), format!("mnt/{node}b")].map(|place| self.dir.join(place));
        let is_free = |dir: &PathBuf| self.running.values().all(|node| node.mount.dir != *dir);
        let dir = places.into_iter().find(is_free).context("a node has three lives at once")?;
        let _may_exist = fs::create_dir(&dir);
        let mut command = self.allmend();
        command.args(["mount", &disk::url_for(node)]).arg(&dir).args(["--name", &format!("node{node}")]);
        command
            .args(["--listen", &format!("{}:{port}", network::address(node))])
            .args(&self.options.mount_args);
        let process = Process::start(&mut command, &self.log(&self.timeline.name(life)))?;
        self.running.insert(life, Node::new(Mount { node, life, dir }, process));
        Ok(life)
    }

    /// Every other node comes back on the port that it had, as one with a fixed `--listen` does. A port is how
    /// a life's slot is found, so it is not used again after a life whose slot is unknown.
    fn port_for(&self, node: usize) -> u16 {
        let lives = &self.timeline.lives;
        match lives.iter().rfind(|life| life.node == node) {
            Some(last) if node % 2 == 1 && last.seat.is_some() && last.exited.is_some() => last.port,
            _ => 10_000 + (lives.len() % 20_000) as u16,
        }
    }

    /// The slot that a life which has just mounted is in. Its dead predecessor's may have the same address.
    fn seat_of(&self, life: &Life, slots: &[volume::Slot]) -> Option<Seat> {
        let address = Some((network::address(life.node), life.port).into());
        let is_dead =
            |seat: &Seat| self.timeline.lives.iter().any(|dead| dead.crashed && dead.seat == Some(*seat));
        let held = slots.iter().filter(|slot| !slot.is_free() && slot.address == address);
        held.map(volume::Slot::seat).find(|seat| !is_dead(seat))
    }

    /// Waits for `lives` to mount, and gives them to the clients.
    pub fn admit(&mut self, lives: &[LifeId]) -> Result<()> {
        let mut mounting = lives.to_vec();
        self.wait(PATIENCE, |rig| {
            mounting.retain(|life| rig.running.get_mut(life).is_some_and(|node| !node.answers()));
            mounting.is_empty()
        })?;
        let slots = self.read_slots()?;
        for &life in lives {
            let mount =
                self.running.get(&life).filter(|_| !mounting.contains(&life)).map(|node| node.mount.clone());
            let what = format!("{} did not mount", self.timeline.name(life));
            self.remark(Promise::Rejoins, mount.is_some(), |_| what.clone());
            let mount = mount.context(what)?;
            let seat = self.seat_of(self.timeline.life(life), &slots);
            self.timeline.life_mut(life).seat = seat;
            if seat.is_none() {
                self.remark(Promise::RecoveredOnce, false, |timeline| {
                    format!("{} is mounted, but has no slot of a generation of its own", timeline.name(life))
                });
            }
            self.load.set_mount(mount.node, Some(mount));
        }
        Ok(())
    }

    /// Mounts every node that has no process.
    pub fn revive(&mut self) -> Result<()> {
        let is_down = |node: &usize| self.running.values().all(|running| running.mount.node != *node);
        let down: Vec<_> = (0..self.options.nodes).filter(is_down).collect();
        let lives = down.into_iter().map(|node| self.start(node)).collect::<Result<Vec<_>>>()?;
        if lives.is_empty() { Ok(()) } else { self.admit(&lives) }
    }

    /// The mounts whose processes are running, in the order of their nodes.
    pub fn mounts(&self) -> Vec<Mount> {
        let mut mounts: Vec<_> = self.running.values().map(|node| node.mount.clone()).collect();
        mounts.sort_by_key(|mount| mount.node);
        mounts
    }

    pub fn is_running(&self, life: LifeId) -> bool {
        self.running.contains_key(&life)
    }

    pub fn is_recovered(&self, life: LifeId) -> bool {
        self.timeline.life(life).recovered.is_some()
    }

    /// Says what may end `life` from now on, or that nothing may. An earlier threat keeps its date.
    pub fn threaten(&mut self, life: LifeId, threat: Option<Threat>) {
        let now = self.clock.now();
        if let Some(node) = self.running.get_mut(&life) {
            node.threat = threat.map(|threat| (threat, node.threat.map_or(now, |(_, since)| since)));
        }
    }

    pub fn signal(&mut self, life: LifeId, signal: Signal) {
        if let Some(node) = self.running.get_mut(&life) {
            node.process.signal(signal);
        }
    }

    /// Sends SIGKILL to `lives`, all at once.
    pub fn kill(&mut self, lives: &[LifeId]) {
        lives.iter().for_each(|&life| self.threaten(life, Some(Threat::Killed)));
        lives.iter().for_each(|&life| self.signal(life, Signal::KILL));
    }

    /// Waits for the processes of `lives` to end. One that does not breaks `promise`, and ends the run.
    pub fn await_exits(&mut self, lives: &[LifeId], promise: Promise) -> Result<()> {
        self.wait(PATIENCE, |rig| lives.iter().all(|life| !rig.is_running(*life)))?;
        let Some(&life) = lives.iter().find(|life| self.is_running(**life)) else { return Ok(()) };
        let what = format!("the process of {} does not end", self.timeline.name(life));
        self.remark(promise, false, |_| what.clone());
        bail!(what)
    }

    /// Asks `lives` to unmount, and waits until they have.
    pub fn dismiss(&mut self, lives: &[LifeId]) -> Result<()> {
        lives.iter().for_each(|&life| self.threaten(life, Some(Threat::AskedToLeave)));
        lives.iter().for_each(|&life| self.signal(life, Signal::TERM));
        self.await_exits(lives, Promise::Rejoins)
    }

    /// Waits until every dead node has been recovered, and every fenced node has ended.
    pub fn await_recoveries(&mut self) -> Result<()> {
        if !self.wait(PATIENCE, |rig| !rig.awaits_recovery())? {
            self.remark(Promise::Recovered, false, |_| {
                format!("a dead node was not recovered in {PATIENCE:?}")
            });
            bail!("a recovery did not end; logs/status.log has the slots");
        }
        Ok(())
    }

    /// Ends every process and mount, which lets every hung call return.
    pub fn tear_down(&mut self) {
        let lives: Vec<_> = self.running.keys().copied().collect();
        self.kill(&lives);
        for entry in fs::read_dir(self.dir.join("mnt")).into_iter().flatten().flatten() {
            clear_mounts(&entry.path());
        }
        until(PATIENCE, || self.running.values_mut().all(|node| node.process.exit().is_some()));
        for life in lives {
            if let Some(status) = self.running.get_mut(&life).and_then(|node| node.process.exit()) {
                self.note_exit(life, status);
            }
        }
        self.disk = None;
    }
}
