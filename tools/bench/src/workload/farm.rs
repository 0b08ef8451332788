//! `farm`: 3,000 render jobs on 200 shots and 20,000 assets, both drawn Zipf(1.0) on every node alike.
//!
//! A job works through [`TASK`] again and again, with a newly drawn shot each time.

use super::{Layout, Step, Turn, Workload};
use crate::client::{Client, Outcome};
use crate::file::{Plain, Sizes};
use crate::log::Log;
use crate::node::DirId;
use crate::random::{Dice, Zipf, mix};
use crate::shelf::Shelf;
use crate::user::User;

const JOBS: usize = 3000;
const SHOTS: usize = 200;

/// Assets lie 4 to a directory, and the directories 25 to a set.
const SETS: usize = 200;
const DIRECTORIES_PER_SET: usize = 25;
const ASSETS_PER_DIRECTORY: usize = 4;
const DEPARTMENTS: usize = 10;

/// Every task publishes to one of 750 names and a third of them remove a frame, which holds
/// two thirds of the names present.
const FRAME_NAMES: usize = 750;
const FRAMES: usize = 500;
const FRAME_BYTES: u64 = 64 << 10;
const SCRATCH_BYTES: u64 = 16 << 10;

const SECOND_STAT: f64 = 0.6;
const READ_LINK: f64 = 2.0 / 3.0;
const CHMOD_FRAME: f64 = 2.0 / 3.0;
const REMOVE_FRAME: f64 = 1.0 / 3.0;
const READ_SCRATCH: f64 = 2.0 / 3.0;
const SCRATCH_DIRECTORY: f64 = 1.0 / 6.0;
const REPLACE_ASSET: f64 = 0.01;

/// Ten minutes of one node's share, among 64, of 40,000 operations a second.
const WARM_OPERATIONS_PER_NODE: f64 = 600.0 * 40_000.0 / 64.0;

/// Names that are looked for, and not found, in each visit to a directory on the search path.
const MISSES: usize = 2;
const FRAMES_POLLED: usize = 3;

#[derive(Clone, Copy)]
pub enum Chore {
    SearchShot,
    SearchShow,
    ReadAsset,
    ListAssets,
    ReplaceAsset,
    ReadShotLink,
    PollFrames,
    AppendToLog,
    FollowLog,
    UseScratch,
    PublishFrame,
}

use Chore::*;

#[rustfmt::skip]
const TASK: [Chore; 28] = [
    ReadShotLink, PollFrames, ListAssets,
    SearchShot, SearchShow, ReadAsset, ReadAsset, ReadAsset, ReadAsset, ReadAsset,
    SearchShot, SearchShow, ReadAsset, ReadAsset, ReadAsset, ReadAsset, ReadAsset,
    SearchShot, SearchShow, ReadAsset, ReadAsset, ReadAsset, ReadAsset,
    AppendToLog, FollowLog, UseScratch, PublishFrame, ReplaceAsset,
];

impl Chore {
    fn mean_operations(self) -> f64 {
        match self {
            SearchShot | SearchShow => MISSES as f64,
            ReadAsset => 2.0 + SECOND_STAT,
            ListAssets => 1.0,
            ReplaceAsset => 3.0 * REPLACE_ASSET,
            ReadShotLink => 1.0 + READ_LINK,
            PollFrames => 2.0 + FRAMES_POLLED as f64,
            AppendToLog => 0.0,
            FollowLog => 2.0,
            UseScratch => 3.0 + READ_SCRATCH + 2.0 * SCRATCH_DIRECTORY,
            PublishFrame => 3.0 + CHMOD_FRAME + REMOVE_FRAME,
        }
    }
}

/// The operations of a whole task, which publishes one frame.
pub fn operations_per_frame() -> f64 {
    TASK.iter().map(|chore| chore.mean_operations()).sum()
}

pub struct Action {
    chore: Chore,
    shot: usize,
    asset: usize,
}

struct Shot {
    path: String,
    top: DirId,
    scratch: DirId,
    frames: Shelf,
    /// The jobs that log here.
    jobs: Vec<usize>,
}

const SHOW: DirId = 0;
const DIRECTORIES_PER_SHOT: usize = 4;

pub struct Farm {
    layout: Layout,
    shots: Vec<Shot>,
    assets: Vec<Shelf>,
    logs: Vec<Log>,
    shot_ranks: Zipf,
    asset_ranks: Zipf,
}

impl Farm {
    pub fn new(layout: Layout) -> Farm {
        let mut shots: Vec<_> = (0..layout.scaled(SHOTS)).map(|shot| Shot::new(layout, shot)).collect();
        let shot_ranks = Zipf::new(shots.len());

        let log = |job| {
            let key = mix(!layout.seed, job as u64);
            let shot = &mut shots[shot_ranks.draw(&mut Dice(key))];
            shot.jobs.push(job);
            let foreign = job % layout.part.count != layout.part.index;
            Log::new(shot.top + 3, format!("{}/logs/job{job:04}.log", shot.path), key, foreign)
        };
        let jobs = layout.scaled(JOBS).div_ceil(layout.part.count).max(layout.nodes) * layout.part.count;
        let logs = (0..jobs).map(log).collect();

        // Neighbours in rank share a directory, but neighbouring directories are in different sets.
        let sets = layout.scaled(SETS);
        let shelf = |number: usize| {
            let id = 1 + shots.len() * DIRECTORIES_PER_SHOT + number;
            let (set, item) = (number % sets, number / sets);
            let tail = ["publish", "publish/v001", "publish/v001/high"][number % 3];
            let path = format!("{}/kit{}/item{item:02}/{tail}", set_path(set), item % 5);
            let entries = layout.shared_entries(id, ASSETS_PER_DIRECTORY, ASSETS_PER_DIRECTORY);
            Shelf::new(id, path, layout.seed, Sizes::Assets, entries)
        };
        let assets: Vec<_> = (0..sets * DIRECTORIES_PER_SET).map(shelf).collect();
        let asset_ranks = Zipf::new(assets.len() * ASSETS_PER_DIRECTORY);
        Farm { layout, shots, assets, logs, shot_ranks, asset_ranks }
    }

    fn sets(&self) -> usize {
        self.assets.len() / DIRECTORIES_PER_SET
    }

    fn shelves_of(&self, set: usize) -> impl Iterator<Item = &Shelf> {
        self.assets.iter().skip(set).step_by(self.sets())
    }

    fn set_up_shot(&self, client: &mut Client, shot: &Shot) -> Outcome {
        client.directory = shot.top;
        client.mkdir(&shot.path)?;
        client.symlink("frames", &format!("{}/current", shot.path))?;
        for (offset, name) in [(1, "scratch"), (2, "frames"), (3, "logs")] {
            client.directory = shot.top + offset;
            client.mkdir(&format!("{}/{name}", shot.path))?;
        }
        shot.frames.stock(client, 0..FRAMES)?;
        shot.jobs.iter().try_for_each(|&job| {
            client.act_as(User::of_job(job));
            self.logs[job].create(client)
        })
    }

    fn set_up_assets(&self, client: &mut Client, set: usize) -> Outcome {
        client.act_as(User::LIBRARIAN);
        let mut made = Vec::new();
        for shelf in self.shelves_of(set) {
            client.directory = shelf.id;
            let ends = shelf.path.match_indices('/').map(|(end, _)| end).chain([shelf.path.len()]);
            // The first two levels are in the skeleton.
            for path in ends.skip(2).map(|end| &shelf.path[..end]) {
                if !made.contains(&path) {
                    client.mkdir(path)?;
                    made.push(path);
                }
            }
            shelf.stock(client, 0..ASSETS_PER_DIRECTORY)?;
        }
        Ok(())
    }

    /// The log of a job on another node. Each run of jobs that has one on every node is turned by its own amount.
    fn log_followed_by(&self, job: usize) -> &Log {
        let nodes = self.layout.all_nodes();
        let hop = 1 + job / nodes % (nodes - 1).max(1);
        &self.logs[(job / nodes * nodes + (job + hop) % nodes) % self.logs.len()]
    }

    fn search(&self, client: &mut Client, directory: &str) -> Outcome {
        (0..MISSES).try_for_each(|_| {
            let asset = self.asset_ranks.draw(&mut client.dice);
            client.expect_size(&format!("{directory}/asset{asset:05}.usd"), None)
        })
    }
}

fn set_path(set: usize) -> String {
    format!("assets/department{}/set{set:03}", set % DEPARTMENTS)
}

impl Shot {
    fn new(layout: Layout, number: usize) -> Shot {
        let (path, top) = (format!("shots/shot{number:03}"), 1 + number * DIRECTORIES_PER_SHOT);
        let entries = layout.shared_entries(top + 2, FRAME_NAMES, FRAMES);
        let sizes = Sizes::Placeholders(FRAME_BYTES);
        let frames = Shelf::new(top + 2, format!("{path}/frames"), layout.seed, sizes, entries);
        Shot { path, top, scratch: top + 1, frames, jobs: Vec::new() }
    }

    fn read_link(&self, client: &mut Client) -> Outcome {
        client.expect_size(&format!("{}/cancelled", self.path), None)?;
        let link = format!("{}/current", self.path);
        if client.dice.chance(READ_LINK) && client.readlink(&link)? != b"frames" {
            return Err(client.wrong(&link, format_args!("points elsewhere")));
        }
        Ok(())
    }

    /// Lists the frames, stats a few and reads the newest, which is the likeliest to be stale.
    fn poll(&self, client: &mut Client) -> Outcome {
        self.frames.list(client)?;
        for _ in 0..FRAMES_POLLED {
            let frame = self.frames.present_from(client.dice.below(FRAME_NAMES));
            self.frames.stat(client, frame)?;
        }
        self.frames.read(client, self.frames.latest())
    }

    fn use_scratch(&self, client: &mut Client, turn: Turn) -> Outcome {
        let stem = format!("{}/scratch/job{:04}.{}", self.path, turn.job, turn.round);
        let (nested, key) = (client.dice.chance(SCRATCH_DIRECTORY), client.dice.roll());
        let path = format!("{stem}{}", if nested { "/cache.tmp" } else { ".tmp" });
        if nested {
            client.mkdir(&stem)?;
        }
        let file = Plain { path, key, size: SCRATCH_BYTES };
        file.write(client)?;
        if client.dice.chance(READ_SCRATCH) {
            file.read(client)?;
        }
        client.unlink(&file.path)?;
        if nested { client.rmdir(&stem) } else { Ok(()) }
    }

    fn publish(&self, client: &mut Client) -> Outcome {
        let (name, chmod) = (client.dice.below(FRAME_NAMES), client.dice.chance(CHMOD_FRAME));
        if self.frames.publish(client, name, |_| true, chmod)?.is_some() {
            client.site.recorder.frame_done();
        }
        let (name, remove) = (client.dice.below(FRAME_NAMES), client.dice.chance(REMOVE_FRAME));
        if remove { self.frames.remove(client, name) } else { Ok(()) }
    }
}

impl Workload for Farm {
    type Action = Action;

    fn jobs(&self) -> usize {
        self.logs.len() / self.layout.part.count
    }

    fn directories(&self) -> usize {
        1 + self.shots.len() * DIRECTORIES_PER_SHOT + self.assets.len()
    }

    fn operations_per_step(&self) -> f64 {
        operations_per_frame() / TASK.len() as f64
    }

    fn skeleton(&self) -> Vec<String> {
        let departments = (0..DEPARTMENTS).map(|department| format!("assets/department{department}"));
        ["show", "shots", "assets"].map(String::from).into_iter().chain(departments).collect()
    }

    fn shelves(&self) -> Vec<&Shelf> {
        self.assets.iter().chain(self.shots.iter().map(|shot| &shot.frames)).collect()
    }

    fn logs(&self) -> &[Log] {
        &self.logs
    }

    fn units(&self) -> usize {
        self.shots.len() + self.sets()
    }

    fn set_up(&self, client: &mut Client, unit: usize) -> Outcome {
        match self.shots.get(unit) {
            Some(shot) => self.set_up_shot(client, shot),
            None => self.set_up_assets(client, unit - self.shots.len()),
        }
    }

    /// Frames are left out: in the steady state, one that is polled has nearly always changed since the
    /// node last looked. The least wanted come first, so that a cache that is too small keeps the others.
    fn warm(&self, client: &mut Client, share: usize, shares: usize) -> Outcome {
        let tasks = WARM_OPERATIONS_PER_NODE / self.operations_per_step() / TASK.len() as f64;
        let reads = tasks * TASK.iter().filter(|chore| matches!(chore, ReadAsset)).count() as f64;
        for rank in (share..self.assets.len() * ASSETS_PER_DIRECTORY).step_by(shares).rev() {
            let (shelf, asset) = (&self.assets[rank / ASSETS_PER_DIRECTORY], rank % ASSETS_PER_DIRECTORY);
            client.directory = shelf.id;
            if client.dice.chance(self.asset_ranks.chance_among(reads, rank)) {
                shelf.read(client, asset)?;
            }
            if client.dice.chance(self.asset_ranks.chance_among(tasks, rank)) {
                shelf.list(client)?;
            }
        }
        self.shots.iter().skip(share).step_by(shares).rev().try_for_each(|shot| {
            client.within(shot.top, |client| shot.read_link(client))?;
            client.within(shot.frames.id, |client| shot.frames.list(client))
        })
    }

    fn plan(&self, turn: Turn) -> Step<Action> {
        // Jobs start at different points of their tasks, so the mix is even from moment to moment.
        let job_key = mix(self.layout.seed, turn.job as u64);
        let (steps, position) = (TASK.len() as u64, turn.round + job_key % TASK.len() as u64);
        let chore = TASK[(position % steps) as usize];
        let shot = self.shot_ranks.draw(&mut Dice(mix(job_key, position / steps)));
        let asset = self.asset_ranks.draw(&mut Dice(mix(!job_key, position)));
        let directory = match chore {
            SearchShow => SHOW,
            SearchShot | ReadShotLink => self.shots[shot].top,
            ReadAsset | ListAssets | ReplaceAsset => self.assets[asset / ASSETS_PER_DIRECTORY].id,
            PollFrames | PublishFrame => self.shots[shot].frames.id,
            UseScratch => self.shots[shot].scratch,
            AppendToLog => self.logs[turn.job].directory,
            FollowLog => self.log_followed_by(turn.job).directory,
        };
        Step { turn, directory, action: Action { chore, shot, asset } }
    }

    fn run(&self, client: &mut Client, turn: Turn, Action { chore, shot, asset }: Action) -> Outcome {
        let shot = &self.shots[shot];
        let (assets, asset) = (&self.assets[asset / ASSETS_PER_DIRECTORY], asset % ASSETS_PER_DIRECTORY);
        match chore {
            SearchShot => self.search(client, &shot.path),
            SearchShow => self.search(client, "show"),
            ReadAsset => {
                let stats = 1 + usize::from(client.dice.chance(SECOND_STAT));
                (0..stats).try_for_each(|_| assets.stat(client, asset))?;
                assets.read(client, asset)
            }
            ListAssets => assets.list(client),
            ReplaceAsset if client.dice.chance(REPLACE_ASSET) => {
                client.act_as(User::LIBRARIAN);
                assets.publish(client, asset, |_| true, false).map(drop)
            }
            ReplaceAsset => Ok(()),
            ReadShotLink => shot.read_link(client),
            PollFrames => shot.poll(client),
            AppendToLog => self.logs[turn.job].append(client),
            FollowLog => self.log_followed_by(turn.job).follow(client),
            UseScratch => shot.use_scratch(client, turn),
            PublishFrame => shot.publish(client),
        }
    }

    fn audit(&self, client: &mut Client, unit: usize) {
        match self.shots.get(unit) {
            Some(shot) => {
                shot.frames.audit(client);
                shot.jobs.iter().for_each(|&job| self.logs[job].audit(client));
            }
            None => self.shelves_of(unit - self.shots.len()).for_each(|shelf| shelf.audit(client)),
        }
    }
}
