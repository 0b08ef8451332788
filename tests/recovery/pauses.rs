//! A node that is stopped, fenced and resumed writes nothing and serves nothing stale.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use allmend_disk::control::Control;

use super::recoverer::SHORT_PAUSE;
use super::rig::{Life, Rig, Trap, setup};
use super::worker::{Anchor, Call, close, put};
use crate::common::{Farm, contents, wait_until};

/// The last moments before a write of each kind, and the moment at which a lease is about to be renewed.
const STEPS: [&str; 4] = [
    "fs.write_back.before_data",
    "journal.commit.before_write",
    "journal.home.before_write",
    "cluster.heartbeat.after_write",
];

const BYTES: usize = 40_000;

/// A question to a mount, and whether the answer is the one from after [`Scene::change`].
type Probe = fn(&Scene) -> io::Result<bool>;

const PROBES: [(&str, Probe); 6] = [
    ("an open file's contents", |scene| {
        let mut bytes = vec![0; BYTES];
        scene.open.read_exact_at(&mut bytes, 0).map(|()| bytes == contents(2, BYTES))
    }),
    ("an open file's mode", |scene| Ok(scene.open.metadata()?.permissions().mode() & 0o777 == 0o600)),
    ("a file's contents", |scene| Ok(fs::read(scene.dir.path("changed"))? == contents(2, BYTES))),
    ("a removed name", |scene| scene.has("removed").map(|exists| !exists)),
    ("a new name", |scene| scene.has("added")),
    ("a listing", |scene| {
        let names = fs::read_dir(scene.dir.path(""))?.map(|entry| Ok(entry?.file_name()));
        Ok(names.collect::<io::Result<Vec<_>>>()?.contains(&"added".into()))
    }),
];

/// A directory that one node, and its kernel, have cached in every way.
struct Scene {
    name: String,
    dir: Anchor,
    open: File,
}

impl Scene {
    fn cached_on(life: &Life) -> Arc<Self> {
        let name = format!("scene-{}", life.id());
        fs::create_dir(life.path(&name)).unwrap();
        let dir = Anchor::new(&life.path(&name));
        ["changed", "removed"].iter().for_each(|name| put(&dir.path(name), &contents(1, BYTES)).unwrap());
        let scene = Self { name, open: File::open(dir.path("changed")).unwrap(), dir };
        scene.warm();
        Arc::new(scene)
    }

    fn warm(&self) {
        PROBES.iter().for_each(|(what, probe)| assert!(!probe(self).unwrap(), "{what}"));
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        match fs::metadata(self.dir.path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// Changes all of it from another node. The file keeps its size and its blocks.
    fn change(&self, other: &Life) {
        let dir = other.path(&self.name);
        let file = File::options().write(true).open(dir.join("changed")).unwrap();
        file.write_all_at(&contents(2, BYTES), 0).unwrap();
        file.set_permissions(Permissions::from_mode(0o600)).unwrap();
        close(file).unwrap();
        fs::remove_file(dir.join("removed")).unwrap();
        put(&dir.join("added"), b"").unwrap();
    }
}

fn pause_until_fenced(has_successor: bool) {
    let rig = Rig::new(4, setup());
    let mut steps = STEPS.into_iter().peekable();
    for round in 0..STEPS.len() + 2 {
        let Some(&step) = steps.peek() else { break };
        let (victim, survivors) = rig.victim_and_survivors();
        let session = rig.session(&victim);
        let scene = Scene::cached_on(&victim);
        let running = session();
        Trap::set(std::slice::from_ref(&victim), &format!("{step} stop")).wait();
        victim.doom();

        // The change returns at the first moment that the cluster allows, and the probes follow at once.
        scene.change(&survivors[0]);
        let probes = PROBES.map(|(what, probe)| {
            let scene = scene.clone();
            (what, Call::start(move || probe(&scene)))
        });
        rig.await_recovery(&victim);
        let fenced = session();
        assert!(fenced.admitted > 0 && fenced.preempted == 1);
        if has_successor {
            let (index, name) = (100 + round, rig.status()["slots"][victim.slot]["name"].clone());
            let successor = rig.admit(index, rig.farm.spawn_as(index, name.as_str().unwrap(), "", |_| {}));
            assert_eq!((successor.slot, successor.generation), (victim.slot, victim.generation + 1));
        }
        rig.work(10);

        victim.expect_fenced();
        for (what, call) in probes {
            assert!(call.wait().unwrap_or(true), "a stale answer for {what}, at {step}");
        }
        let last = session();
        assert_eq!(last.admitted, fenced.admitted, "the disk accepted a write from a fenced node");
        // If the disk has hung up on the node, that can learn of its fence first. Only then is the step played again.
        let has_tried = steps.next_if(|_| last.conflicts > fenced.conflicts).is_some();
        assert!(
            has_tried || last.lost_answers > running.lost_answers,
            "the node never tried to write, at {step}"
        );
        assert!(fs::read(survivors[1].path(&scene.name).join("changed")).unwrap() == contents(2, BYTES));
        if has_successor { rig.audit(&victim) } else { rig.recover_and_remount(&[victim]) }
    }
    assert_eq!(steps.next(), None, "the node never tried to write");
    rig.finish();
}

#[test]
fn a_node_that_wakes_fenced_writes_nothing_and_serves_nothing_stale() {
    pause_until_fenced(false);
}

#[test]
fn a_node_that_wakes_fenced_cannot_pass_for_its_successor_of_the_same_name() {
    pause_until_fenced(true);
}

#[test]
fn a_node_that_wakes_fenced_and_without_its_disk_answers_no_statfs() {
    let farm = Farm::new(2);
    let root = File::open(farm.path(1, "")).unwrap();
    rustix::fs::fstatfs(&root).unwrap();
    farm.node(1).pause();
    wait_until("its recovery", || farm.node(0).log().contains("is recovered"));
    Control::new(farm.dir().join("disk")).stall(Duration::from_secs(2)).unwrap();
    farm.node(1).resume();
    assert!(rustix::fs::fstatfs(&root).is_err(), "a fenced node passed for a live one");
    assert!(!farm.node(1).wait().success());
    drop(root);
    farm.mount(1);
    farm.finish();
}

#[test]
fn a_short_pause_fences_nobody() {
    let rig = Rig::new(4, setup());
    for (sleeper, step) in rig.living().into_iter().zip(STEPS) {
        let scene = Scene::cached_on(&sleeper);
        let suspicions = || rig.story().matches(&format!("node {} is suspected", sleeper.id())).count();
        let before = suspicions();
        Trap::set(std::slice::from_ref(&sleeper), &format!("{step} stop")).wait();
        let other = rig.living().into_iter().find(|life| life.index != sleeper.index).unwrap();
        let changing = scene.clone();
        let change = Call::start(move || changing.change(&other));
        std::thread::sleep(SHORT_PAUSE);
        let was_suspected = suspicions() > before;
        sleeper.clear_failpoints();
        change.wait();
        PROBES.iter().for_each(|(what, probe)| assert!(probe(&scene).unwrap(), "a stale answer for {what}"));
        if was_suspected {
            wait_until("it to clear itself", || rig.status()["slots"][sleeper.slot]["state"] == "active");
        }
        rig.work(10);
    }
    assert_eq!(rig.disk().report().unwrap().total.preempted, 0);
    rig.finish();
}
