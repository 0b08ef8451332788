//! The threads of the steady load, a function for each kind. `steady` says how many of each a node gets.
//!
//! Each follows its node from one life to the next, and goes on after a failed call until the load is stopped.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use allmend_rig::until;
use rand::Rng;
use rustix::fs::{AtFlags, OFlags};

use super::client::{Client, Step};
use super::deep_path::DeepPath;
use super::mapping::Mapper;
use super::notes::Notebook;
use super::posix::stat_at;
use super::target::Target;
use super::{Load, Mount, Repertoire};
use crate::history::{Chore, Object};

/// How many files a worker holds open in the hope that another node removes them.
const PINNED_LIMIT: usize = 3;
/// How many rounds two clients play together before one of them is drawn anew.
const ROUNDS_PER_PAIR: usize = 50;
pub const IDLE: Duration = Duration::from_millis(20);
const BETWEEN_NOTES: Duration = Duration::from_millis(200);
/// The rest after a failed call. A failed change may or may not have happened, and many are costly to check.
const AFTER_FAILURE: Duration = Duration::from_millis(200);
const BETWEEN_WALKS: Duration = Duration::from_millis(100);
/// On all nodes together: each rests this long for every node in the cluster.
const BETWEEN_JOSTLES: Duration = Duration::from_millis(4);
/// On all nodes together.
const BETWEEN_PROBES: Duration = Duration::from_millis(30);
const BETWEEN_REVISIONS: Duration = Duration::from_secs(4);
/// How many calls a reader of the library makes between two rests.
const READER_BURST: usize = 8;

/// Runs `session` on each life of `node` in turn, until the load ends.
fn on_each_life(load: &Arc<Load>, node: usize, mut session: impl FnMut(Client)) {
    while load.is_running() {
        if let Some(client) = load.mount(node).and_then(|mount| Client::attach(load, &mount).ok()) {
            session(client);
        }
        sleep(IDLE);
    }
}

/// Runs `round` again and again on a client of `node` and one of another node, which changes now and then.
fn in_pairs(load: &Arc<Load>, node: usize, rest: Duration, round: impl Fn(&mut Client, &mut Client)) {
    on_each_life(load, node, |mut client| {
        let Some(mut other) = client.other_mount().and_then(|mount| Client::attach(load, &mount).ok()) else {
            return;
        };
        for _ in 0..ROUNDS_PER_PAIR {
            if !client.is_current() || !other.is_current() || client.saw_failure || other.saw_failure {
                break;
            }
            round(&mut client, &mut other);
            sleep(rest);
        }
        sleep(AFTER_FAILURE);
    });
}

/// Spreads calls over time. It makes up for at most a second of a stall.
struct Pace {
    due: Instant,
    per_call: Duration,
}

impl Pace {
    fn new(calls_per_second: f64) -> Self {
        Self { due: Instant::now(), per_call: Duration::from_secs_f64(1.0 / calls_per_second) }
    }

    fn wait(&mut self, calls: usize) {
        let now = Instant::now();
        self.due = self.due.max(now - Duration::from_secs(1)) + self.per_call * calls as u32;
        sleep(self.due.saturating_duration_since(now));
    }
}

/// Visits shared objects and frames from one node, at `rate` calls a second.
pub fn worker(load: &Arc<Load>, node: usize, rate: f64) {
    let mut pace = Pace::new(rate);
    on_each_life(load, node, |mut client| {
        let mut pinned = VecDeque::new();
        while client.is_current() {
            pace.wait(client.visit(|client| client.work(&mut pinned)));
            if client.saw_failure {
                sleep(AFTER_FAILURE);
            }
        }
        if !load.is_running() {
            client.visit(|client| pinned.into_iter().try_for_each(|file| client.unpin(file)));
        }
    });
}

/// Works in a directory that no other node touches, and so should not notice when one dies.
pub fn bystander(load: &Arc<Load>, node: usize) {
    on_each_life(load, node, |mut client| {
        let path = format!("private/{node}/{}", load.stamp());
        let Ok(dir) = client.mkdir(&path).and_then(|()| client.open(&path, OFlags::RDONLY)) else { return };
        (client.root, client.chores) = (Arc::new(dir), Object::Private(client.life.0));
        while client.is_current() {
            client.visit(Client::work_alone);
            sleep(5 * IDLE);
        }
    });
}

/// Queues for the locks.
pub fn locker(load: &Arc<Load>, node: usize) {
    on_each_life(load, node, |mut client| {
        while client.is_current() {
            client.visit(Client::take_lock);
            sleep(if client.saw_failure { AFTER_FAILURE } else { IDLE });
        }
    });
}

/// Reads on one node, changes on another, and at once reads on the first again: the shortest path to a stale
/// cache, which independent workers take only by chance.
pub fn relay(load: &Arc<Load>, node: usize) {
    on_each_life(load, node, |mut reader| {
        let Some(mount) = load.mount(reader.rng.random_range(0..load.nodes())) else { return };
        let Ok(mut writer) = Client::attach(load, &mount) else { return };
        for _ in 0..ROUNDS_PER_PAIR {
            if !reader.is_current() || !writer.is_current() || writer.saw_failure {
                break;
            }
            let (target, way) = (Target(reader.rng.random_range(0..load.targets())), reader.rng.random());
            reader.visit(|reader| reader.look(target, way));
            writer.visit(|writer| writer.change(target));
            reader.visit(|reader| reader.look(target, way));
            sleep(IDLE);
        }
    });
}

/// Walks a deep path, has another node change it, and at once walks it again. Each round first walks another
/// path, which may have been cached long ago.
pub fn walker(load: &Arc<Load>, node: usize) {
    in_pairs(load, node, BETWEEN_WALKS, |walker, other| {
        let mut draw = || DeepPath(walker.draw_skewed(load.deep_paths()));
        let (deep_path, earlier, way) = (draw(), draw(), walker.rng.random());
        walker.visit(|walker| {
            [earlier, deep_path, deep_path].into_iter().try_for_each(|deep_path| walker.walk(deep_path, way))
        });
        other.visit(|other| other.change_deep_path(deep_path));
        walker.visit(|walker| walker.walk(deep_path, way));
    });
}

/// Makes and removes files in the crowded directory, from this node and another.
pub fn jostler(load: &Arc<Load>, node: usize) {
    let rest = BETWEEN_JOSTLES * load.nodes() as u32;
    in_pairs(load, node, rest, |client, other| {
        let (deep_path, way) = (client.crowded_deep_path(), client.rng.random());
        client.visit(|client| client.jostle(other, deep_path));
        if client.rng.random_ratio(1, 4) {
            other.visit(|other| other.change_deep_path(deep_path));
            client.visit(|client| client.walk(deep_path, way));
        }
    });
}

/// Plays probes, from this node and another.
pub fn prober(load: &Arc<Load>, node: usize, repertoire: Repertoire) {
    let start_mapper = || Mapper::new().expect("the machine has room for one more process");
    let mapper = matches!(repertoire, Repertoire::Races | Repertoire::Stores).then(start_mapper);
    in_pairs(load, node, BETWEEN_PROBES * load.nodes() as u32, |client, other| {
        if client.takes_stores || !matches!(repertoire, Repertoire::Stores) {
            client.visit(|client| client.probe(other, repertoire, mapper.as_ref()));
        }
    });
}

/// Reads the library, at no more than `rate_limit` calls a second, whenever the load is behind its schedule.
pub fn reader(load: &Arc<Load>, node: usize, rate_limit: f64) {
    let mut pace = Pace::new(rate_limit);
    on_each_life(load, node, |mut client| {
        while client.is_current() {
            if load.is_behind() {
                client.visit(|client| (0..READER_BURST).try_for_each(|_| client.read_asset()));
            }
            pace.wait(READER_BURST);
            if client.saw_failure {
                sleep(AFTER_FAILURE);
            }
        }
    });
}

/// Changes an asset now and then.
pub fn librarian(load: &Arc<Load>, node: usize) {
    on_each_life(load, node, |mut client| {
        while client.is_current() {
            let rest = BETWEEN_REVISIONS.mul_f64(2.0 * client.rng.random::<f64>());
            if !until(rest, || !client.is_current()) {
                client.visit(|client| client.change_asset(|| sleep(AFTER_FAILURE)));
            }
        }
    });
}

/// Writes notes, has another node sync some, and reads those that other mounts left behind.
pub fn scribe(load: &Arc<Load>, node: usize) {
    on_each_life(load, node, |mut client| {
        let (mut book, mut witness) = (Notebook::default(), None);
        let mut is_witnessed = true;
        while client.is_current() && !client.saw_failure {
            witness = witness.filter(|witness: &Client| witness.is_current() && !witness.saw_failure);
            witness = witness.or_else(|| Client::attach(load, &client.other_mount()?).ok());
            client.visit(|client| {
                client.write_note(&mut book, witness.as_mut().filter(|_| is_witnessed))?;
                client.discard_notes(&mut book)?;
                client.collect_notes()
            });
            is_witnessed = !is_witnessed;
            sleep(BETWEEN_NOTES);
        }
        client.abandon_notes(book);
    });
}

/// Shares a file with one other node after another.
pub fn duettist(load: &Arc<Load>, node: usize) {
    let mapper = Mapper::new().expect("the machine has room for one more process");
    on_each_life(load, node, |mut client| {
        let (Some(own), Some(other)) = (load.mount(node), client.other_mount()) else { return };
        let Ok(mut partner) = Client::attach(load, &other) else { return };
        client.visit(|client| client.duet(&mut partner, &mapper, || sleep(2 * IDLE)));
        if let Some(third) = client.other_mount() {
            let rival = if third.node == other.node { own } else { third };
            client.visit(|client| client.race_long_writes([&other, &rival]));
        }
        sleep(AFTER_FAILURE);
    });
}

impl Client {
    /// The mount of some other node, if that node has one.
    fn other_mount(&mut self) -> Option<Mount> {
        let nodes = self.load.nodes();
        self.load.mount((self.node + self.rng.random_range(1..nodes)) % nodes)
    }

    /// Draws an index below `count`. Half of all draws fall in the first eighth.
    fn draw_skewed(&mut self, count: u32) -> u32 {
        (self.rng.random::<f64>().powi(3) * f64::from(count)) as u32
    }

    /// Whether the load is still running, and this client's mount is still its node's.
    fn is_current(&self) -> bool {
        self.load.is_running() && self.load.is_mounted(self.node, self.life)
    }

    /// One visit of a worker. Of a hundred, 12 are to frames, 1 to the ring, 3 to pinned files and the rest to
    /// a target.
    fn work(&mut self, pinned: &mut VecDeque<File>) -> Step {
        match self.rng.random_range(0..100) {
            0..4 => self.write_frame(),
            4..12 => self.read_and_prune_frame(),
            12 => self.move_in_ring(),
            13..16 if pinned.len() == PINNED_LIMIT => {
                pinned.pop_front().map_or(Ok(()), |file| self.unpin(file))
            }
            13..16 => {
                let group = Target::busy_names(&mut self.rng);
                self.pin(group).map(|file| pinned.extend(file))
            }
            _ => {
                let target = Target(self.draw_skewed(self.load.targets()));
                let way = self.rng.random();
                if self.rng.random_bool(target.change_share()) {
                    self.change(target)
                } else {
                    self.look(target, way)
                }
            }
        }
    }

    fn work_alone(&mut self) -> Step {
        let (name, dir) = (self.load.stamp().to_string(), self.root.clone());
        let file = self.create(&name)?;
        self.chore(Chore::Write, || file.write_all_at(&[1; 8192], 0))?;
        self.close(file)?;
        self.chore(Chore::Stat, || stat_at(&dir, &name))?;
        self.remove(&name, AtFlags::empty())
    }
}
