//! A full journal of 256 MiB, whose replay is held for 20 s. It stalls only what the dead node held.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::rig::{Life, RECOVERY_MAX, Rig, Trap, crash, setup, whole_farm};
use super::worker::{Anchor, Call, close, put};
use crate::common::{Setup, contents, in_parallel, wait_until};

const HOLD: Duration = Duration::from_secs(20);

/// So many files are first opened during the replay. Their locks hash to all keepers, so a dead node
/// of 64 was one of the three for about fifty of them.
const ARCHIVE_FILES: usize = 1024;

const ATTRIBUTE: &str = "user.churn";
const ATTRIBUTE_BYTES: usize = 60_000;

/// Fills a node's journal until the node dies, by rewriting a large attribute on each of some files in turn.
pub struct Churn {
    dir: String,
    files: usize,
    confirmed_rounds: Arc<AtomicUsize>,
    call: Call<io::Result<()>>,
}

impl Churn {
    fn dir_of(life: &Life) -> String {
        format!("churn-{}", life.id())
    }

    pub fn start(life: &Life, files: usize) -> Self {
        let (root, dir) = (Anchor::new(life.root()), Self::dir_of(life));
        let (path, confirmed_rounds) = (root.path(&dir), Arc::new(AtomicUsize::new(0)));
        fs::create_dir_all(&path).unwrap();
        (0..files).for_each(|file| put(&path.join(file.to_string()), b"").unwrap());
        let (rounds, name) = (confirmed_rounds.clone(), dir.clone());
        let call = Call::start(move || {
            loop {
                for file in 0..files {
                    let value = value(rounds.load(Relaxed), file);
                    setxattr(root.path(format!("{name}/{file}")), ATTRIBUTE, &value, XattrFlags::empty())?;
                }
                File::open(root.path(&name))?.sync_all()?;
                rounds.fetch_add(1, Relaxed);
            }
        });
        wait_until("a round to be confirmed", || confirmed_rounds.load(Relaxed) > 0);
        Self { dir, files, confirmed_rounds, call }
    }

    /// Each file must have the value of the last confirmed round, or of the next.
    pub fn audit(self, reader: &Life) {
        self.call.wait().unwrap_err();
        let (rounds, mut found) = (self.confirmed_rounds.load(Relaxed), vec![0; ATTRIBUTE_BYTES]);
        for file in 0..self.files {
            let path = reader.path(format!("{}/{file}", self.dir));
            assert_eq!(getxattr(&path, ATTRIBUTE, &mut found[..]), Ok(ATTRIBUTE_BYTES));
            assert!(found == value(rounds - 1, file) || found == value(rounds, file), "{path:?}");
        }
    }
}

fn value(round: usize, file: usize) -> Vec<u8> {
    contents(((round as u64) << 32) | file as u64, ATTRIBUTE_BYTES)
}

/// Files for `reader` that no node has a lock on: the one that wrote them has left.
fn archive(reader: &Life, readers: usize) -> impl Iterator<Item = (String, Vec<u8>)> {
    (0..ARCHIVE_FILES / readers).map(|file| {
        (format!("archive{}/{file}", reader.index), contents((reader.index << 16 | file) as u64, 5000))
    })
}

fn write_archive(rig: &Rig, index: usize, readers: &[Arc<Life>]) {
    let archivist = rig.mount(index);
    in_parallel(readers.len(), |reader| {
        fs::create_dir(archivist.path(format!("archive{}", readers[reader].index))).unwrap();
        archive(&readers[reader], readers.len())
            .for_each(|(path, bytes)| put(&archivist.path(path), &bytes).unwrap());
    });
    archivist.doom();
    archivist.leave();
}

/// Opens for the first time, reads, writes and deletes each file, and creates one in its place.
fn go_through_archive(life: &Life, readers: usize) {
    for (path, bytes) in archive(life, readers) {
        let path = life.path(path);
        assert!(fs::read(&path).unwrap() == bytes);
        let mut file = File::options().append(true).open(&path).unwrap();
        file.write_all(b"seen").and_then(|()| close(file)).unwrap();
        fs::remove_file(&path).unwrap();
        put(&path.with_extension("new"), &bytes).unwrap();
    }
}

fn hold_the_replay_of(dead: usize) {
    let nodes = whole_farm();
    let setup = Setup {
        size: "1T",
        slots: nodes as u16 + 1,
        journal_size: "256M",
        mount_options: vec!["--put-off-checkpoints"],
        ..setup()
    };
    let rig = Rig::unshared(nodes, setup);
    let mut victims = rig.living();
    let survivors = victims.split_off(dead);
    write_archive(&rig, nodes, &survivors);

    let last_words = |victim: &Life| victim.worker.book.home().join("last words");
    victims.iter().for_each(|victim| put(&victim.path(last_words(victim)), victim.id().as_bytes()).unwrap());
    // To give up a lock takes room in the journal. So a victim that had changed the root would keep it for as long as its
    // checkpoint is held, and the other could not fill its own journal. A change of the root's time takes it from any owner.
    victims.iter().for_each(|victim| fs::create_dir(survivors[0].path(Churn::dir_of(victim))).unwrap());
    File::open(survivors[0].root()).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
    let full = Trap::set(&victims, "journal.checkpoint.begin hold");
    let churns: Vec<_> = victims.iter().map(|victim| Churn::start(victim, 512)).collect();
    wait_until("the journals to fill", || full.catches() == dead);
    victims.iter().for_each(|victim| assert!(victim.counter("/journal/used_bytes") > 254 << 20));
    // Each survivor has the root at hand when the victims die.
    survivors.iter().for_each(|life| _ = fs::read_dir(life.root()).unwrap().count());

    let replay = Trap::set(&survivors, "journal.replay.after_read hold");
    let killed = Instant::now();
    crash(&victims);
    let ask = |victim: &Arc<Life>| {
        let path = survivors[victim.index].path(last_words(victim));
        Call::start(move || fs::read_to_string(path).unwrap())
    };
    let waiters: Vec<_> = victims.iter().map(ask).collect();
    let start = |life: &Arc<Life>| {
        let (life, readers) = (life.clone(), survivors.len());
        Call::start(move || go_through_archive(&life, readers))
    };
    let bystanders: Vec<_> = survivors.iter().map(start).collect();
    wait_until("the replays to be held", || replay.catches() >= dead);
    let held = Instant::now();
    bystanders.into_iter().for_each(Call::wait);
    while held.elapsed() < HOLD {
        rig.work(5);
    }
    assert!(!waiters.iter().any(Call::has_ended), "a call on what the dead held did not wait for the replay");

    let held_for = held.elapsed();
    replay.release();
    for (waiter, victim) in waiters.into_iter().zip(&victims) {
        assert_eq!(waiter.wait(), victim.id());
    }
    let took = killed.elapsed() - held_for;
    assert!(took < RECOVERY_MAX, "apart from the hold, the recovery took {took:?}");
    eprintln!("apart from the hold, the recovery took {took:?}");

    churns.into_iter().for_each(|churn| churn.audit(&survivors[0]));
    in_parallel(survivors.len(), |writer| {
        let reader = &survivors[(writer + 1) % survivors.len()];
        for (path, bytes) in archive(&survivors[writer], survivors.len()) {
            assert!(!reader.path(&path).exists() && fs::read(reader.path(path + ".new")).unwrap() == bytes);
        }
    });
    rig.finish();
}

#[test]
fn the_replay_of_a_full_journal_stalls_only_what_its_node_held() {
    hold_the_replay_of(1);
}

#[test]
fn the_replays_of_two_full_journals_stall_only_what_their_nodes_held() {
    hold_the_replay_of(2);
}
