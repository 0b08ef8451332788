//! 95% full, and two nodes dead at once that held unlinked files, while the rest starve for space.
//!
//! The survivors want more than is free, but less than the dead leave behind. So `ENOSPC` is always wrong.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};

use super::rig::{Life, RECOVERY_MAX, Rig, Trap, crash, setup, whole_farm};
use super::worker::{Call, close, put};
use crate::common::{Setup, contents, in_parallel, wait_until};

const MIB: usize = 1 << 20;

/// Each victim holds so many unlinked files of a mebibyte.
const ORPHANS: usize = 40;

/// What each of the four survivors writes: 72 MiB in all, where 24 are free and 80 are to come.
const FRAMES: usize = 18;

struct Famine {
    rig: Rig,
    victims: Vec<Arc<Life>>,
    survivors: Vec<Arc<Life>>,
    orphans: Vec<File>,
    /// An unlinked file that a victim and a survivor both have open.
    shared: File,
}

impl Famine {
    fn new() -> Self {
        let rig = Rig::new(6, Setup { size: "512M", journal_size: "4M", ..setup() });
        let mut victims = rig.living();
        let survivors = victims.split_off(2);
        let mut orphans: Vec<_> =
            victims.iter().flat_map(|victim| victim.hold_orphans(ORPHANS, MIB)).collect();

        put(&victims[0].path("shared"), &contents(7, MIB)).unwrap();
        orphans.push(File::open(victims[0].path("shared")).unwrap());
        let shared = File::open(survivors[0].path("shared")).unwrap();
        fs::remove_file(victims[0].path("shared")).unwrap();

        survivors.iter().for_each(|life| fs::create_dir(life.path(format!("frames{}", life.index))).unwrap());
        let ballast = File::create(survivors[0].path("ballast")).unwrap();
        let usage = rustix::fs::statvfs(survivors[0].root()).unwrap();
        let excess_bytes = (usage.f_bfree - usage.f_blocks / 20) * usage.f_frsize;
        fallocate(&ballast, FallocateFlags::empty(), 0, excess_bytes).unwrap();
        close(ballast).unwrap();
        assert!(survivors[0].free_bytes() < (survivors.len() * FRAMES * MIB / 2) as u64);
        Self { rig, victims, survivors, orphans, shared }
    }

    fn start_writers(&self) -> Vec<Call<()>> {
        let write = |life: Arc<Life>| {
            for (path, seed) in frames(&life) {
                put(&life.path(&path), &contents(seed, MIB))
                    .unwrap_or_else(|error| panic!("{path}: {error}"));
            }
        };
        self.survivors.iter().cloned().map(|life| Call::start(move || write(life))).collect()
    }

    fn finish(self, writers: Vec<Call<()>>) {
        let Self { rig, victims, survivors, orphans, shared } = self;
        rig.await_recoveries(&victims);
        writers.into_iter().for_each(Call::wait);
        rig.work(10);
        rig.stop_load();
        for (writer, reader) in survivors.iter().zip(survivors.iter().cycle().skip(1)) {
            for (path, seed) in frames(writer) {
                assert!(fs::read(reader.path(&path)).unwrap() == contents(seed, MIB), "{path}");
            }
        }

        // When `ENOSPC` does come, everything has been handed out but the file that is still open.
        let mut filler = File::create(survivors[1].path("filler")).unwrap();
        let refusal = std::iter::repeat_with(|| filler.write_all(&[1; 64 << 10])).find_map(Result::err);
        assert_eq!(refusal.unwrap().kind(), ErrorKind::StorageFull);
        close(filler).unwrap();
        let free_bytes = survivors[1].free_bytes();
        assert!(free_bytes < 256 << 10, "ENOSPC came with {free_bytes} bytes free");
        let mut bytes = vec![0; MIB];
        shared.read_exact_at(&mut bytes, 0).unwrap();
        assert!(bytes == contents(7, MIB), "a file was freed while a survivor had it open");
        drop((shared, orphans));
        rig.finish();
    }
}

fn frames(life: &Life) -> impl Iterator<Item = (String, u64)> {
    (0..FRAMES).map(|frame| (format!("frames{}/{frame}", life.index), (life.index * FRAMES + frame) as u64))
}

#[test]
fn the_starving_wait_for_the_space_of_the_dead() {
    let famine = Famine::new();
    let reclaims = || famine.survivors.iter().map(|life| life.counter("/fs/call_ins")).sum::<u64>();
    // The directories that the writers need must not be among what the dead held.
    famine
        .survivors
        .iter()
        .for_each(|life| _ = fs::metadata(life.path(format!("frames{}", life.index))).unwrap());
    let (before, trap) = (reclaims(), Trap::set(&famine.survivors, "cluster.recover.before_replay hold"));
    crash(&famine.victims);
    let writers = famine.start_writers();
    wait_until("both replays to be held", || trap.catches() >= 2);
    wait_until("the survivors to starve", || reclaims() > before);
    assert!(!writers.iter().all(Call::has_ended));
    trap.release();
    famine.finish(writers);
}

#[test]
fn nodes_may_die_holding_a_group_that_the_starving_need() {
    let famine = Famine::new();
    let trap = Trap::set(&famine.victims, "fs.give_back.before_commit hold");
    let writers = famine.start_writers();
    trap.wait();
    crash(&famine.victims);
    famine.finish(writers);
}

/// Every call that starves needs the same lock to call in space, so the last must not wait for a verdict each.
#[test]
fn a_whole_farm_that_starves_is_refused_in_good_time() {
    const WRITERS_PER_NODE: usize = 8;
    let nodes = whole_farm() / 2;
    let rig =
        Rig::unshared(nodes, Setup { size: "512M", slots: nodes as u16, journal_size: "4M", ..setup() });
    // The load would be refused too, and rightly.
    rig.stop_load();
    let lives = rig.living();
    let create = |number: usize| File::create(lives[number % nodes].path(format!("filler{number}"))).unwrap();
    let files: Vec<_> = (0..nodes * WRITERS_PER_NODE).map(create).collect();
    let ballast_bytes = lives[0].free_bytes() - (nodes * WRITERS_PER_NODE * MIB / 4) as u64;
    fallocate(File::create(lives[0].path("ballast")).unwrap(), FallocateFlags::empty(), 0, ballast_bytes)
        .unwrap();

    let waits = in_parallel(files.len(), |number| {
        let mut longest = Duration::ZERO;
        loop {
            let began = Instant::now();
            let written = (&files[number]).write_all(&[1; 64 << 10]);
            longest = longest.max(began.elapsed());
            if let Err(refusal) = written {
                assert_eq!(refusal.kind(), ErrorKind::StorageFull);
                return longest;
            }
        }
    });
    let longest = waits.into_iter().max().unwrap();
    let rounds: u64 = lives.iter().map(|life| life.counter("/fs/call_in_rounds")).sum();
    eprintln!("{} writers were refused in {rounds} rounds; the longest write took {longest:?}", files.len());
    assert!(rounds < 2 * files.len() as u64, "a verdict takes two rounds, and none was shared");
    assert!(longest < RECOVERY_MAX, "a write waited for {longest:?}");
    files.into_iter().for_each(|file| close(file).unwrap());
    let free_bytes = lives[0].free_bytes();
    assert!(free_bytes < MIB as u64, "ENOSPC came with {free_bytes} bytes free");
    rig.finish();
}
