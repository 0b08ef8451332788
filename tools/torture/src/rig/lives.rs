//! Starting and ending nodes. Each process of a node is one *life*, with a log and a slot of its own.
//!
//! Clients are given a life only once its mount answers. A life is threatened before it is killed or asked to
//! leave, so an exit without a threat is always the file system's doing.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::node::{Node, Threat};
use super::{PATIENCE, Rig, network, volume};
use crate::load::Mount;
use crate::promise::Promise;
use crate::timeline::{Life, LifeId, Seat};

impl Rig {
    /// Starts a new life of `node`, without waiting for it to mount.
    pub fn start(&mut self, node: usize) -> Result<LifeId> {
        self.load.set_mount(node, None);
        let life = LifeId(self.timeline.lives.len() as u32);
        let port = self.port_for(node);
        self.timeline.lives.push(Life { node, port, started: self.clock.now(), ..Life::default() });
        // A dead mount is left for its successor to replace. A stopped process still uses its mount point, so
        // each node has a second.
        let places = [format!("mnt/{node}"), format!("mnt/{node}b")].map(|place| self.dir.join(place));
        let is_free = |dir: &PathBuf| self.running.values().all(|node| node.mount.dir != *dir);
        let dir = places.into_iter().find(is_free).context("a node has three lives at once")?;
        let _may_exist = fs::create_dir(&dir);
        let (url, name) = (self.url_for(node), format!("node{node}"));
        let process = self.cluster.start_node(&url, &dir, &name, &self.timeline.name(life), |command| {
            command.args(["--listen", &format!("{}:{port}", network::address(node))]);
            self.options.adjust_mount(node, command);
        })?;
        let takes_stores = self.options.writable_mappings.contains(node);
        self.running.insert(life, Node::new(Mount { node, life, dir, takes_stores }, process));
        Ok(life)
    }

    /// An odd-numbered node comes back on the port that it had, as one with a fixed `--listen` does. A life's
    /// slot is found by its port, so a port is not used again after a life whose slot is unknown.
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

    /// Says what may end `lives` from now on, or that nothing may. An earlier threat keeps its date.
    pub fn threaten(&mut self, lives: &[LifeId], threat: Option<Threat>) {
        for life in lives {
            let now = self.clock.now();
            if let Some(node) = self.running.get_mut(life) {
                node.threat = threat.map(|threat| (threat, node.threat.map_or(now, |(_, since)| since)));
            }
        }
    }

    pub fn signal(&mut self, life: LifeId, signal: Signal) {
        if let Some(node) = self.running.get_mut(&life) {
            node.process.signal(signal);
        }
    }

    /// Sends SIGKILL to `lives`, all at once.
    pub fn kill(&mut self, lives: &[LifeId]) {
        self.threaten(lives, Some(Threat::Killed));
        lives.iter().for_each(|&life| self.signal(life, Signal::KILL));
    }

    /// Asks `lives` to unmount, and waits until they have.
    pub fn dismiss(&mut self, lives: &[LifeId]) -> Result<()> {
        self.threaten(lives, Some(Threat::AskedToLeave));
        lives.iter().for_each(|&life| self.signal(life, Signal::TERM));
        self.await_exits(lives, Promise::Rejoins)
    }
}
