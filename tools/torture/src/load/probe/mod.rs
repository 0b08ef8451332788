//! Short scripts that two nodes play on a file of their own, each for one promise of the fine print.
//!
//! Nothing overlaps but in a `race`, so the right answers are known. A crash would excuse a wrong one, so the verdict
//! counts if both nodes prove, by an fsync, that they outlived it, or if no fault had struck either by its end.

mod claims;
mod flocks;
mod holes;
mod identity;
mod moved;
mod nameless;
mod pages;
mod permissions;
mod privileges;
mod race;
mod ranges;
mod sizes;
mod spelling;
mod spliced;
mod times;
mod xattrs;

use std::fmt::Debug;
use std::fs::File;
use std::io;

use rand::Rng;
use rand::rngs::SmallRng;
use rustix::fs::{AtFlags, OFlags};
use rustix::io::Errno;

use super::client::{Client, OPEN_TO_ALL, Step, Stop};
use super::mapping::Mapper;
use super::posix::open_at;
use crate::history::{Answer, Call, Chore};
use crate::promise::Promise;

/// The empty file that each script finds in its directory.
const FILE: &str = "file";
/// How many times a script changes something and looks.
const TURNS: usize = 6;
/// The errors that tell of the state of a file. Any other is a failed call.
const REFUSALS: [Errno; 5] = [Errno::NOENT, Errno::EXIST, Errno::ACCESS, Errno::NODATA, Errno::NXIO];

type Script = fn(&mut Probe) -> Played;
const FINE_PRINT: [(Promise, Script); 8] = [
    (Promise::SameInode, identity::play),
    (Promise::OpenDirectory, moved::play),
    (Promise::FilePermission, permissions::access),
    (Promise::DefaultAcl, permissions::inherit),
    (Promise::SetIdCleared, permissions::set_id),
    (Promise::ByteRanges, ranges::play),
    (Promise::FreshHoles, holes::play),
    (Promise::LargeXattrs, xattrs::play),
];

const CORNERS: [(Promise, Script); 7] = [
    (Promise::NamelessWritable, nameless::play),
    (Promise::SameTimes, times::play),
    (Promise::FormerOwner, privileges::former_owner),
    (Promise::CapabilitiesCleared, privileges::capabilities),
    (Promise::FreshSplice, spliced::play),
    (Promise::SharedFlock, flocks::play),
    (Promise::Spelling, spelling::play),
];

const STORES: [(Promise, Script); 2] =
    [(Promise::SharedPage, pages::share), (Promise::FreshStore, pages::take_turns)];

const RACES: [(Promise, Script); 6] = [
    (Promise::FreshSize, sizes::follow),
    (Promise::OneWinner, claims::rename),
    (Promise::PresentOwner, privileges::present_owner),
    (Promise::SavedOver, sizes::save_over),
    (Promise::NoOldTime, times::race),
    (Promise::ContestedName, claims::contest),
];

/// The scripts that one flag adds.
#[derive(Clone, Copy)]
pub enum Repertoire {
    FinePrint,
    Corners,
    Races,
    /// Only for a client that [takes stores](super::Mount::takes_stores).
    Stores,
}

impl Repertoire {
    fn scripts(self) -> &'static [(Promise, Script)] {
        match self {
            Self::FinePrint => &FINE_PRINT,
            Self::Corners => &CORNERS,
            Self::Races => &RACES,
            Self::Stores => &STORES,
        }
    }

    /// The promises that only these scripts put to the test.
    pub fn promises(self) -> impl Iterator<Item = Promise> {
        self.scripts().iter().map(|(promise, _)| *promise)
    }
}

/// Why a script ended early.
#[derive(Debug)]
enum Halt {
    /// A call failed, and has been recorded.
    Failed,
    Wrong(String),
}

impl From<Stop> for Halt {
    fn from(_: Stop) -> Self {
        Self::Failed
    }
}

type Played<T = ()> = Result<T, Halt>;

/// Two clients, each with the script's directory open. A *side* is 0 or 1.
struct Probe<'a> {
    sides: [(&'a mut Client, File); 2],
    /// Only the scripts that map files need one.
    mapper: Option<&'a Mapper>,
    /// What has been done so far, for the report.
    story: Vec<String>,
}

impl Probe<'_> {
    fn rng(&mut self) -> &mut SmallRng {
        &mut self.sides[0].0.rng
    }

    /// One side to make a change, and the other to look.
    fn draw_sides(&mut self) -> (usize, usize) {
        let side = self.rng().random_range(0..2);
        (side, 1 - side)
    }

    /// Makes a call that may be refused.
    #[track_caller]
    fn attempt<T, E: Into<io::Error>>(
        &mut self,
        side: usize,
        what: &str,
        call: impl FnOnce(&File) -> Result<T, E>,
    ) -> Played<Result<T, Errno>> {
        let (client, dir) = &mut self.sides[side];
        self.story.push(format!("node{}: {what}", client.node));
        client.attempt(|| call(dir))
    }

    /// Makes a call that must not be refused.
    #[track_caller]
    fn call<T, E: Into<io::Error>>(
        &mut self,
        side: usize,
        what: &str,
        call: impl FnOnce(&File) -> Result<T, E>,
    ) -> Played<T> {
        self.attempt(side, what, call)?.map_err(|errno| Halt::Wrong(errno.to_string()))
    }

    /// Makes a call whose answer or refusal must be `due`.
    #[track_caller]
    fn expect<T: PartialEq + Debug, E: Into<io::Error>>(
        &mut self,
        side: usize,
        what: &str,
        due: Result<T, Errno>,
        call: impl FnOnce(&File) -> Result<T, E>,
    ) -> Played {
        let got = self.attempt(side, what, call)?;
        self.judge(got == due, || format!("{got:?}, not {due:?}"))
    }

    /// Ends the script unless the last answer was right.
    fn judge(&self, is_right: bool, wrong: impl FnOnce() -> String) -> Played {
        if is_right { Ok(()) } else { Err(Halt::Wrong(wrong())) }
    }

    /// Opens the file on both sides, for reading and writing.
    fn open_both(&mut self) -> Played<[File; 2]> {
        let mut open = |side| self.call(side, "open", |dir| open_at(dir, FILE, OFlags::RDWR));
        Ok([open(0)?, open(1)?])
    }
}

impl Client {
    /// Makes one call of a script.
    #[track_caller]
    fn attempt<T, E: Into<io::Error>>(
        &mut self,
        call: impl FnOnce() -> Result<T, E>,
    ) -> Played<Result<T, Errno>> {
        let refusal = |error: io::Error| {
            Errno::from_io_error(&error).filter(|errno| REFUSALS.contains(errno)).map(Err).ok_or(error)
        };
        Ok(self.chore(Chore::Probe(crate::history::Line::of_caller()), || {
            call().map(Ok).or_else(|error| refusal(error.into()))
        })?)
    }

    /// Plays one of the scripts with `partner`, in a new directory.
    pub fn probe(&mut self, partner: &mut Client, repertoire: Repertoire, mapper: Option<&Mapper>) -> Step {
        // Those that have had no turn go first, since a starved run draws too few to leave that to chance.
        let verified = self.load.verified.lock().unwrap().clone();
        let new = Vec::from_iter(repertoire.scripts().iter().copied().filter(|it| !verified.contains(&it.0)));
        let scripts = if new.is_empty() { repertoire.scripts() } else { &new };
        let (promise, script) = scripts[self.rng.random_range(0..scripts.len())];
        let path = format!("notes/{}/probe.{}", self.node, self.load.stamp());
        self.mkdir(&path)?;
        self.set_mode(&path, OPEN_TO_ALL)?;
        let file = self.create(&format!("{path}/{FILE}"))?;
        self.sync(&file)?;
        self.close(file)?;
        let (ours, theirs) = (self.open(&path, OFlags::RDONLY)?, partner.open(&path, OFlags::RDONLY)?);

        let start = self.load.clock.now();
        let mut probe = Probe { sides: [(self, ours), (partner, theirs)], mapper, story: Vec::new() };
        let answer = match script(&mut probe) {
            Ok(()) => Answer::Done,
            Err(Halt::Wrong(what)) => Answer::Wrong(format!("in {path}\n{}: {what}", probe.story.join("\n"))),
            Err(Halt::Failed) => return Err(Stop),
        };
        let end = probe.sides[0].0.load.clock.now();
        let sync = |(client, dir): (&mut Client, File)| client.chore(Chore::Sync, || dir.sync_all());
        if probe.sides.into_iter().try_for_each(sync).is_err() {
            self.record(self.chores, Call::VerifyWith(promise, partner.life), (end, end), answer)?;
            return Err(Stop);
        }
        self.record(self.chores, Call::Verify(promise), (start, start), answer)?;
        self.empty(&path)?;
        self.remove(&path, AtFlags::REMOVEDIR)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;
    use crate::load::{Extras, Load, Mount};
    use crate::timeline::{Clock, LifeId};

    /// Plays `script` in local directories, one for each side.
    fn play(script: Script, seed: u64, names: [&str; 2], mapper: Option<&Mapper>) -> Played {
        let top = tempfile::tempdir_in("/dev/shm").unwrap();
        let (load, _batches) = Load::new(1, seed, Clock::start(), Extras::default());
        let mount = Mount { node: 0, life: LifeId(0), dir: top.path().into(), takes_stores: true };
        load.set_mount(0, Some(mount.clone()));
        let prepare = |dir: &Path| {
            fs::create_dir_all(dir).unwrap();
            rustix::fs::chmod(dir, OPEN_TO_ALL).unwrap();
            fs::write(dir.join(FILE), "").unwrap();
            File::open(dir).unwrap()
        };
        let [ours, theirs] = names.map(|name| prepare(&mount.root().join(name)));
        let (mut one, mut other) = (Client::attach(&load, &mount)?, Client::attach(&load, &mount)?);
        script(&mut Probe { sides: [(&mut one, ours), (&mut other, theirs)], mapper, story: Vec::new() })
    }

    #[test]
    fn every_script_passes_on_a_local_file_system() {
        let play_all = || {
            // Another test's copy of this table of descriptors would keep a closed file's `flock` alive.
            crate::sys::leave_shared_descriptors().unwrap();
            for (promise, script) in FINE_PRINT.into_iter().chain(CORNERS) {
                for seed in 0..50 {
                    let played = play(script, seed, ["a", "a"], None);
                    assert!(played.is_ok(), "{}, seed {seed}: {played:?}", promise.text());
                }
            }
        };
        let player = std::thread::spawn(play_all);
        // Other tests make such copies now and then. Here they never stop, so that any harm is sure to show.
        while !player.is_finished() {
            std::thread::spawn(crate::sys::leave_shared_descriptors).join().unwrap().unwrap();
        }
        player.join().unwrap();
    }

    #[test]
    fn every_script_catches_nodes_that_never_hear_of_each_other() {
        for (promise, script) in FINE_PRINT.into_iter().chain(CORNERS) {
            let catches = |seed: &u64| matches!(play(script, *seed, ["a", "b"], None), Err(Halt::Wrong(_)));
            assert!((0..50).filter(catches).count() > 25, "{}", promise.text());
        }
    }

    #[test]
    fn every_race_passes_on_a_local_file_system_and_catches_nodes_that_never_hear_of_each_other() {
        let play_all = || {
            // The mapper would keep other tests' files open.
            crate::sys::leave_shared_descriptors().unwrap();
            let mapper = Some(&Mapper::new().unwrap());
            for (promise, script) in RACES.into_iter().chain(STORES) {
                (0..10).for_each(|seed| play(script, seed, ["a", "a"], mapper).unwrap());
                let catches =
                    |seed: &u64| matches!(play(script, *seed, ["a", "b"], mapper), Err(Halt::Wrong(_)));
                assert!((0..10).filter(catches).count() > 5, "{}", promise.text());
            }
        };
        std::thread::spawn(play_all).join().unwrap();
    }
}
