//! Every kind of change in an owned directory, under load, with a fault at each of its steps.
//!
//! A step is a failpoint that the asker or the owner passes while the call runs. Each step of each change meets
//! one of the faults, in turn. With `ALLMEND_TEST_LONG=1` it meets them all.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Host};
use allmend_env::{sleep, spawn};
use allmend_fs::{FileId, FileKind, Fs, NewFile, Rename};

use crate::rig::*;

/// `hot` has an owner, `other` has another, and the asker has `own` to itself.
#[derive(Clone, Copy)]
struct Dirs {
    hot: FileId,
    other: FileId,
    own: FileId,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Make(FileKind),
    Link,
    Unlink(&'static str),
    Rmdir,
    /// The paths are as in a [`picture`].
    Rename(&'static str, &'static str, Rename),
}

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    /// Long enough to be suspected, or to be fenced.
    Pause(Duration),
    /// From the other nodes, but not from the disk.
    CutOff(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Owner,
    Asker,
    Both,
}

const BRIEF: Duration = Duration::from_millis(1500);
const LONG: Duration = Duration::from_secs(8);

const FAULTS: [(Victim, Blow); 9] = [
    (Victim::Owner, Blow::Kill),
    (Victim::Asker, Blow::Kill),
    (Victim::Owner, Blow::Pause(LONG)),
    (Victim::Both, Blow::Kill),
    (Victim::Owner, Blow::CutOff(LONG)),
    (Victim::Owner, Blow::Pause(BRIEF)),
    (Victim::Asker, Blow::Pause(LONG)),
    (Victim::Owner, Blow::CutOff(BRIEF)),
    (Victim::Asker, Blow::Pause(BRIEF)),
];

#[test]
fn a_new_name_is_made_once_whatever_fails() {
    strike_each_step(&[
        Change::Make(FileKind::Regular),
        Change::Make(FileKind::Directory),
        Change::Make(FileKind::Symlink),
        Change::Link,
    ]);
}

#[test]
fn a_name_is_removed_once_whatever_fails() {
    strike_each_step(&[Change::Unlink("askers"), Change::Unlink("owners"), Change::Rmdir]);
}

#[test]
fn a_rename_within_the_directory_happens_once_whatever_fails() {
    strike_each_step(&[
        Change::Rename("hot/askers", "hot/new", Rename::NoReplace),
        Change::Rename("hot/owners", "hot/askers", Rename::Replace),
        Change::Rename("hot/askers", "hot/owners", Rename::Replace),
        Change::Rename("hot/askers", "hot/owners", Rename::Exchange),
        Change::Rename("hot/empty", "hot/new", Rename::Replace),
    ]);
}

#[test]
fn a_rename_between_directories_happens_once_whatever_fails() {
    strike_each_step(&[
        Change::Rename("own/file", "hot/new", Rename::Replace),
        Change::Rename("own/file", "hot/askers", Rename::Replace),
        Change::Rename("hot/askers", "own/new", Rename::Replace),
        Change::Rename("hot/askers", "own/file", Rename::Replace),
        Change::Rename("hot/askers", "other/new", Rename::Replace),
        Change::Rename("own/tree", "hot/empty", Rename::Replace),
    ]);
}

fn strike_each_step(changes: &[Change]) {
    // It gains every fault at every step; how much more that finds was not measured. Off, to keep CI short. Turn it
    // on after a change of `names/owner`. The journal has no entry on the switch, and `journal/decisions/directory-owners.md`
    // on the steps.
    let is_long = std::env::var_os("ALLMEND_TEST_LONG").is_some();
    for (number, &change) in changes.iter().enumerate() {
        let calm = run(change, None);
        assert_ne!(calm.before, calm.after, "{change:?}");
        for step in 0..calm.steps {
            let turn = (number + step) % FAULTS.len();
            for &fault in if is_long { &FAULTS[..] } else { &FAULTS[turn..=turn] } {
                let Outcome { before, after, has_returned, .. } = run(change, Some((step, fault)));
                assert!(
                    after == calm.after || (after == before && !has_returned),
                    "{change:?} with {fault:?} at step {step} left {after:?}"
                );
            }
        }
    }
}

#[derive(Default)]
struct Outcome {
    before: Vec<String>,
    after: Vec<String>,
    /// Whether the call returned on a node that is still there.
    has_returned: bool,
    steps: usize,
}

fn run(change: Change, fault: Option<(usize, (Victim, Blow))>) -> Outcome {
    let mut outcome = Outcome::default();
    on_volume_with_slots(1, 5, 256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
        let [owner, asker, witness, loader] = &nodes;
        let dirs = furnish(owner, asker, witness).await;
        outcome.before = BEFORE.map(String::from).into();
        let is_over = Rc::new(Cell::new(false));
        let load = loader.run({
            let is_over = is_over.clone();
            async move |fs| keep_busy(fs, dirs.hot, &is_over).await
        });
        sleep(Duration::from_millis(5)).await;

        let (steps, hosts) = (Rc::new(Cell::new(0)), nodes.each_ref().map(|node| node.host));
        let passed = steps.clone();
        sim::on_failpoint(move |host, name| {
            let is_step = name.starts_with("fs.update.") || name.starts_with("journal.commit.");
            let step = (is_step && hosts[..2].contains(&host)).then(|| passed.replace(passed.get() + 1))?;
            let (_, (victim, blow)) = fault.filter(|(at, _)| *at == step)?;
            strike(victim, blow, host, hosts)
        });
        let has_returned = Rc::new(Cell::new(false));
        let flag = has_returned.clone();
        asker.run(async move |fs| match make(fs, dirs, change).await {
            Ok(()) => flag.set(true),
            Err(error) => {
                assert!(fs.cluster().why_stopped().is_some() || error.errno() == libc::EIO, "{error}")
            }
        });
        let began = sim::elapsed();
        while !has_returned.get() && sim::elapsed() - began < 2 * LONG {
            sleep(Duration::from_micros(if sim::elapsed() - began < BRIEF / 100 { 100 } else { 100_000 }))
                .await;
        }
        outcome.steps = steps.get();
        sim::on_failpoint(|_, _| None);
        is_over.set(true);
        load.await;
        sleep(if fault.is_some() { LONG + BRIEF } else { Duration::ZERO }).await;

        let mut is_asker_there = true;
        for node in [owner, asker] {
            if !node.host.is_running() || node.run(async |fs| fs.cluster().why_stopped().is_some()).await {
                is_asker_there &= node.host != asker.host;
                rig.kill(node);
            }
        }
        assert!(has_returned.get() || !is_asker_there, "{change:?} hangs after {fault:?}");
        outcome.has_returned = has_returned.get() && is_asker_there;
        outcome.after = witness.run(async move |fs| picture(fs, dirs).await).await;
    });
    outcome
}

/// Deals `blow` to `victim`, from a failpoint on `here`. The first of `hosts` are the owner and the asker.
fn strike(victim: Victim, blow: Blow, here: Host, hosts: [Host; 4]) -> Option<sim::Fault> {
    let victims = match victim {
        Victim::Owner => &hosts[..1],
        Victim::Asker => &hosts[1..2],
        Victim::Both => &hosts[..2],
    };
    let later = |delay, undo: Box<dyn FnOnce()>| {
        hosts[2].enter(|| {
            spawn(async move {
                sleep(delay).await;
                undo();
            })
        });
    };
    let mut own = None;
    for &host in victims {
        match blow {
            Blow::Kill if host == here => own = Some(sim::Fault::Kill),
            Blow::Kill => host.kill(),
            Blow::Pause(length) if host == here => own = Some(sim::Fault::PauseFor(length)),
            Blow::Pause(length) => {
                host.pause();
                later(length, Box::new(move || host.resume()));
            }
            Blow::CutOff(length) => {
                for other in hosts.into_iter().filter(|other| *other != host) {
                    sim::cut(host, other);
                    sim::cut(other, host);
                }
                later(length, Box::new(sim::mend_all));
            }
        }
    }
    own
}

/// The [`picture`] of what [`furnish`] makes.
const BEFORE: [&str; 5] =
    ["hot/askers=askers 1", "hot/empty/ 2", "hot/owners=owners 1", "own/file=file 1", "own/tree/ 2"];

async fn furnish(owner: &Node, asker: &Node, second_owner: &Node) -> Dirs {
    let dirs = asker.run(async |fs| {
        let (hot, other) = (mkdir(fs, fs.root(), "hot").await, mkdir(fs, fs.root(), "other").await);
        let own = mkdir(fs, fs.root(), "own").await;
        mkdir(fs, own, "tree").await;
        put(fs, own, "file", b"file").await.unwrap();
        mkdir(fs, hot, "empty").await;
        put(fs, hot, "askers", b"askers").await.unwrap();
        put(fs, other, "load", b"").await.unwrap();
        Dirs { hot, other, own }
    });
    let dirs = dirs.await;
    let second = second_owner.run(async move |fs| put(fs, dirs.other, "load2", b"").await.unwrap());
    owner.run(async move |fs| put(fs, dirs.hot, "owners", b"owners").await.unwrap()).await;
    second.await;
    dirs
}

/// Publishes and removes files in `dir`. Every call must succeed.
async fn keep_busy(fs: &Fs, dir: FileId, is_over: &Cell<bool>) {
    let began = sim::elapsed();
    while !is_over.get() {
        put(fs, dir, "load.part", b"load").await.unwrap();
        fs.rename(dir, b"load.part", dir, b"load", Rename::NoReplace).await.unwrap();
        fs.unlink(dir, b"load").await.unwrap();
        sleep(if sim::elapsed() - began < BRIEF / 50 { Duration::ZERO } else { BRIEF }).await;
    }
}

/// Makes `change` as a kernel would, after looking its names up.
async fn make(fs: &Fs, dirs: Dirs, change: Change) -> allmend_fs::Result<()> {
    let look_up = async |path: &'static str| {
        let (dir, name) = path.split_once('/').unwrap_or(("hot", path));
        let dir = dirs.named().into_iter().find(|(known, _)| *known == dir).unwrap().1;
        fs.lookup(dir, name.as_bytes()).await.map(|_| (dir, name.as_bytes()))
    };
    match change {
        Change::Make(kind) => {
            let (dir, name) = look_up("new").await?;
            fs.make(dir, name, NewFile { target: b"there", ..NewFile::of(kind, 0o755) }).await.map(drop)
        }
        Change::Link => {
            let file = fs.resolve(dirs.own, b"file").await?.0.unwrap();
            let (dir, name) = look_up("new").await?;
            fs.link(file, dir, name).await.map(drop)
        }
        Change::Unlink(name) => fs.unlink(dirs.hot, look_up(name).await?.1).await.map(drop),
        Change::Rmdir => fs.rmdir(dirs.hot, look_up("empty").await?.1).await.map(drop),
        Change::Rename(from, to, rule) => {
            let (from, to) = (look_up(from).await?, look_up(to).await?);
            fs.rename(from.0, from.1, to.0, to.1, rule).await.map(drop)
        }
    }
}

impl Dirs {
    fn named(self) -> [(&'static str, FileId); 3] {
        [("hot", self.hot), ("other", self.other), ("own", self.own)]
    }
}

/// Each name but those of the load, with its contents and its link count.
async fn picture(fs: &Fs, dirs: Dirs) -> Vec<String> {
    let mut picture = Vec::new();
    for (path, dir) in dirs.named() {
        let mut entries = Vec::new();
        let listing = fs.list(dir, 0, |listed| {
            entries.push((String::from_utf8(listed.name.into()).unwrap(), listed.file));
            true
        });
        listing.await.unwrap();
        for (name, file) in entries.into_iter().filter(|(name, _)| !name.starts_with(['.', 'l'])) {
            let attr = fs.getattr(file).await.unwrap();
            let what = match attr.kind {
                FileKind::Directory => "/".into(),
                FileKind::Symlink => format!("@{}", fs.readlink(file).await.unwrap().escape_ascii()),
                _ => format!("={}", contents(fs, file).await.escape_ascii()),
            };
            picture.push(format!("{path}/{name}{what} {}", attr.links));
        }
    }
    picture.sort();
    picture
}
