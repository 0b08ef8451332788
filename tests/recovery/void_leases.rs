//! A node that is stopped for too short a time to be fenced, while others change all that it has cached.
//!
//! `ALLMEND_TEST_PAUSES=1000` makes a campaign of it.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create, sendfile};

use super::rig::{Life, Rig, setup};
use super::worker::{close, put};
use crate::common::{Mapping, Setup, contents, cores, in_parallel, wait_until};

const BYTES: usize = 40_000;
const FILES: [&str; 7] = ["written", "unlinked", "removed", "renamed", "replaced", "restricted", "linked"];

/// A question to the sleeper's mount, and whether the answer is the one from after the change.
type Probe = fn(&Scene) -> io::Result<bool>;

/// Something that another node does to a [`Scene`], and the ways in which the sleeper could miss it.
struct Change {
    what: &'static str,
    make: fn(&Path) -> io::Result<()>,
    probes: &'static [Probe],
}

const OF_METADATA: [Change; 8] = [
    Change {
        what: "a new name",
        make: |dir| put(&dir.join("added"), b""),
        probes: &[|scene| scene.has("added"), |scene| scene.lists("added")],
    },
    Change {
        what: "a removed name",
        make: |dir| fs::remove_file(dir.join("removed")),
        probes: &[|scene| Ok(!scene.has("removed")?), |scene| Ok(!scene.lists("removed")?)],
    },
    Change {
        what: "an open file's last name",
        make: |dir| fs::remove_file(dir.join("unlinked")),
        probes: &[|scene| Ok(scene.unlinked.metadata()?.nlink() == 0)],
    },
    Change {
        what: "a rename",
        make: |dir| fs::rename(dir.join("renamed"), dir.join("new name")),
        probes: &[|scene| Ok(!scene.has("renamed")?), |scene| scene.has("new name")],
    },
    Change {
        what: "a replaced file",
        make: |dir| {
            put(&dir.join("part"), &contents(2, BYTES))?;
            fs::rename(dir.join("part"), dir.join("replaced"))
        },
        probes: &[|scene| Ok(fs::read(scene.dir.join("replaced"))? == contents(2, BYTES))],
    },
    Change {
        what: "a mode",
        make: |dir| fs::set_permissions(dir.join("restricted"), Permissions::from_mode(0o600)),
        probes: &[|scene| Ok(fs::metadata(scene.dir.join("restricted"))?.mode() & 0o777 == 0o600)],
    },
    Change {
        what: "a link",
        make: |dir| fs::hard_link(dir.join("linked"), dir.join("link")),
        probes: &[|scene| Ok(fs::metadata(scene.dir.join("linked"))?.nlink() == 2)],
    },
    Change {
        what: "a moved directory",
        make: |dir| fs::rename(dir.join("moved"), dir.join("parent/moved")),
        probes: &[|scene| Ok(!scene.has("moved/inside")?), |scene| scene.has("parent/moved/inside")],
    },
];

/// The file keeps its size and its blocks. Its mode changes first, so that its lock is here already.
const OF_CONTENTS: Change = Change {
    what: "a write",
    make: |dir| {
        fs::set_permissions(dir.join("written"), Permissions::from_mode(0o640))?;
        let file = File::options().write(true).open(dir.join("written"))?;
        file.write_all_at(&contents(2, BYTES), 0)?;
        close(file)
    },
    probes: &[
        |scene| Ok((0..BYTES).map(|offset| scene.mapping.get(offset)).eq(contents(2, BYTES))),
        |scene| {
            let (copy, mut offset) = (File::from(memfd_create("copy", MemfdFlags::CLOEXEC)?), 0);
            while sendfile(&copy, &scene.written, Some(&mut offset), BYTES)? > 0 {}
            Ok(whole(&copy)? == contents(2, BYTES))
        },
        |scene| Ok(whole(&scene.written)? == contents(2, BYTES)),
    ],
};

fn whole(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; BYTES];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

/// A directory that the sleeper, and its kernel, have cached in every way.
struct Scene {
    dir: PathBuf,
    /// The same directory, on the node that changes it.
    elsewhere: PathBuf,
    mapping: Mapping,
    written: File,
    unlinked: File,
}

impl Scene {
    fn new(name: &str, maker: &Life, sleeper: &Life, changer: &Life) -> Self {
        let made = maker.path(name);
        ["moved/inside", "parent"].iter().for_each(|dir| fs::create_dir_all(made.join(dir)).unwrap());
        FILES.iter().for_each(|file| put(&made.join(file), &contents(1, BYTES)).unwrap());
        let dir = sleeper.path(name);
        let [written, unlinked] = ["written", "unlinked"].map(|file| File::open(dir.join(file)).unwrap());
        let mapping = Mapping::new(&written, BYTES, false);
        Self { dir, elsewhere: changer.path(name), mapping, written, unlinked }
    }

    fn expect_all(&self, are_new: bool) {
        for Change { what, probes, .. } in OF_METADATA.iter().chain([&OF_CONTENTS]) {
            probes.iter().for_each(|probe| assert_eq!(probe(self).unwrap(), are_new, "{what}"));
        }
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        match fs::metadata(self.dir.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    fn lists(&self, name: &str) -> io::Result<bool> {
        let names = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.file_name()));
        Ok(names.collect::<io::Result<Vec<_>>>()?.contains(&name.into()))
    }

    /// Checks that the unlinked file has kept its contents, and clears the scene away.
    fn finish(self) {
        self.expect_all(true);
        rustix::fs::fadvise(&self.unlinked, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        assert!(whole(&self.unlinked).unwrap() == contents(1, BYTES), "an open file was lost");
        fs::remove_dir_all(&self.elsewhere).unwrap();
    }
}

/// Stops `sleeper` for `pause` and makes all changes side by side. Every probe is under way when the pause
/// begins, and is made once more as soon as its change has returned. Counts the changes that did not wait.
fn change_during_pause(scene: &Scene, sleeper: &Life, pause: Duration) -> usize {
    let changes: Vec<_> =
        OF_METADATA.iter().chain([&OF_CONTENTS]).map(|it| (it, AtomicBool::new(false))).collect();
    thread::scope(|scope| {
        for (Change { what, probes, .. }, is_done) in &changes {
            scope.spawn(move || {
                for probe in probes.iter().cycle().take_while(|_| !is_done.load(SeqCst)) {
                    probe(scene).unwrap_or_else(|error| panic!("a probe of {what} failed: {error}"));
                    thread::sleep(Duration::from_millis(1));
                }
            });
        }
        sleeper.pause();
        for (Change { what, make, probes }, is_done) in &changes {
            scope.spawn(move || {
                let made = make(&scene.elsewhere);
                is_done.store(true, SeqCst);
                made.unwrap_or_else(|error| panic!("{what} failed: {error}"));
                for (number, probe) in probes.iter().enumerate() {
                    scope.spawn(move || assert!(probe(scene).unwrap(), "probe {number} missed {what}"));
                }
            });
        }
        thread::sleep(pause);
        let done = changes.iter().filter(|(_, is_done)| is_done.load(SeqCst)).count();
        sleeper.resume();
        done
    })
}

#[test]
fn a_node_that_pauses_again_and_again_keeps_its_mount_and_gives_no_old_answer() {
    let pauses = std::env::var("ALLMEND_TEST_PAUSES").map_or(6, |pauses| pauses.parse().unwrap());
    let sleepers = (pauses / 100).clamp(1, cores().div_ceil(4));
    let time_limit = setup().time_limit + Duration::from_secs(5 * pauses as u64);
    let rig = Rig::new(sleepers + 4, Setup { slots: 16, time_limit, ..setup() });
    let (lives, next, unhindered) = (rig.living(), AtomicUsize::new(0), AtomicUsize::new(0));
    in_parallel(sleepers, |index| {
        while let number = next.fetch_add(1, SeqCst)
            && number < pauses
        {
            let (sleeper, changer) = (&lives[index], &lives[sleepers + number % 4]);
            let maker = if number % 3 == 0 { sleeper } else { changer };
            let scene = Scene::new(&format!("scenes-{index}/{number}"), maker, sleeper, changer);
            scene.expect_all(false);
            // The golden ratio spreads any number of pauses evenly from 0.3 to 2.5 s.
            let pause = Duration::from_millis(300 + number as u64 * 1360 % 2201);
            unhindered.fetch_add(change_during_pause(&scene, sleeper, pause), SeqCst);
            scene.finish();
        }
    });
    let voided: u64 = lives.iter().map(|life| life.counter("/cluster/leases_voided")).sum();
    println!(
        "{pauses} pauses; {voided} leases were void; {unhindered:?} changes ended before their sleeper woke"
    );
    assert_eq!(rig.disk().report().unwrap().total.preempted, 0);
    rig.finish();
}

/// The workers begin by making their homes, all at once, which can leave any node as the owner of the root directory.
/// An owner has not merely read. So this waits until no other node turns to `sleeper` for a name there.
fn wait_until_it_owns_no_root(sleeper: &Life, others: &[Arc<Life>]) {
    let (questions, mut names) = (|| sleeper.counter("/fs/questions_answered"), 0..);
    wait_until("the sleeper to give up the root directory", || {
        let (before, name) = (questions(), format!("absent-{}", names.next().unwrap()));
        others.iter().for_each(|life| assert!(!fs::exists(life.path(&name)).unwrap()));
        questions() == before
    });
}

#[test]
fn only_a_change_of_contents_waits_for_a_stopped_node_that_had_merely_read() {
    let rig = Rig::unshared(4, Setup { mount_options: vec!["--fence-after", "10m"], ..setup() });
    let (sleeper, others) = rig.victim_and_survivors();
    let scene = Scene::new("scene", &others[0], &sleeper, &others[1]);
    wait_until_it_owns_no_root(&sleeper, &others);
    scene.expect_all(false);
    sleeper.pause();
    OF_METADATA.iter().for_each(|change| (change.make)(&scene.elsewhere).unwrap());
    thread::scope(|scope| {
        let write = scope.spawn(|| (OF_CONTENTS.make)(&scene.elsewhere).unwrap());
        let mode = || fs::metadata(others[2].path("scene/written")).unwrap().mode() & 0o777;
        wait_until("the writer to have had the lock", || mode() == 0o640);
        others
            .iter()
            .for_each(|life| assert!(whole(&File::open(life.path("scene/written")).unwrap()).is_ok()));
        let has_waited = !write.is_finished();
        sleeper.resume();
        assert_eq!(sleeper.exit_status(), None, "something has ended the sleeper");
        assert!(has_waited, "the contents changed under a mapping");
    });
    scene.finish();
    assert_eq!(sleeper.counter("/cluster/leases_voided"), 1);
    rig.finish();
}
