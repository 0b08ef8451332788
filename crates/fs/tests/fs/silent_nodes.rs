//! What waits for a node that has fallen silent, and what that node finds when it wakes.

use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{Task, sleep, timeout};
use allmend_fs::{FileId, Fs, Rename, SetAttr, WriteAt};

use crate::rig::{MIB, Node, Rig, Trap, contents, create, find, mkdir, noise, on_seeded_volume, put};

/// For how long a silent node holds up what it had only read, or had not changed of late.
const WAIT_MAX: Duration = Duration::from_millis(900);
const LATE: Duration = Duration::from_secs(3);
/// Longer than a lock is held briefly, and far shorter than an idle one is kept.
const A_MOMENT: Duration = Duration::from_millis(200);
/// The longest pause that a node is promised to survive.
const PAUSE: Duration = Duration::from_millis(2500);
const BYTES: u64 = 40_000;

/// Runs `test` with a node that is to fall silent, another that works on, and a directory of the other's.
fn story(test: impl AsyncFn(&Rig, &Node, &Node, FileId)) {
    for seed in 0..6 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (silent, other, _third) = (rig.mount().await, rig.mount().await, rig.mount().await);
            let dir = other.run(async |fs| mkdir(fs, fs.root(), "dir").await).await;
            sleep(Duration::from_millis(200 + 17 * seed)).await;
            test(rig, &silent, &other, dir).await;
        });
    }
}

async fn put_files<const N: usize>(node: &Node, dir: FileId, names: [&'static str; N]) -> Vec<FileId> {
    let put_all = async move |fs: &Fs| {
        let mut files = Vec::new();
        for name in names {
            files.push(put(fs, dir, name, &noise(1, BYTES)).await.unwrap());
        }
        files
    };
    node.run(put_all).await
}

/// Creates, renames, replaces and removes, which must not take long.
async fn change_names(node: &Node, dir: FileId) {
    let change = async move |fs: &Fs| {
        put(fs, dir, "new", b"new").await.unwrap();
        fs.rename(dir, b"new", dir, b"a", Rename::Replace).await.unwrap();
        fs.unlink(dir, b"b").await.unwrap();
    };
    timeout(WAIT_MAX, node.run(change)).await.expect("only the lease is waited for");
}

#[test]
fn names_that_a_silent_node_had_read_change_within_its_lease_and_it_sees_that_when_it_wakes() {
    story(async |_, silent, other, dir| {
        let files = put_files(other, dir, ["a", "b"]).await;
        let (replaced, removed) = (files[0], files[1]);
        let open = silent.run(async move |fs| {
            assert_eq!(find(fs, dir, "a").await, Some(replaced));
            assert_eq!(find(fs, dir, "b").await, Some(removed));
            fs.open(removed).await.unwrap().0
        });
        let open = open.await;
        silent.host.pause();
        let began = sim::elapsed();
        change_names(other, dir).await;
        let first_calls = silent.run(async move |fs| (find(fs, dir, "a").await, find(fs, dir, "b").await));
        sleep(PAUSE - (sim::elapsed() - began)).await;
        silent.host.resume();
        assert!(matches!(first_calls.await, (Some(file), None) if file != replaced));

        sleep(Duration::from_secs(10)).await;
        let read = silent.run(async move |fs| fs.read(&open, 0, MIB as usize).await.unwrap());
        assert!(read.await == noise(1, BYTES), "an open file has outlived its name");
    });
}

#[test]
fn what_a_dead_node_made_and_then_left_alone_is_not_withheld() {
    story(async |rig, silent, other, parent| {
        let dir = silent.run(async move |fs| mkdir(fs, parent, "its own").await).await;
        let files = put_files(silent, dir, ["a", "b", "c"]).await;
        sleep(LATE).await;
        silent.host.power_off();
        rig.kill(silent);
        let read = other.run(async move |fs| contents(fs, files[2]).await);
        change_names(other, dir).await;
        assert!(timeout(Duration::from_millis(1), read).await.unwrap() == noise(1, BYTES));
    });
}

#[test]
fn a_directory_does_not_wait_for_a_silent_node_that_used_to_own_it() {
    story(async |_, silent, other, dir| {
        put_files(other, dir, ["a"]).await;
        put_files(silent, dir, ["b"]).await;
        put_files(other, dir, ["c"]).await;
        assert_eq!(silent.stats()["fs"]["changes_served"], 1, "it has been the owner");
        sleep(LATE + LATE).await;
        silent.host.pause();
        let lookup = other.run(async move |fs| find(fs, dir, "absent").await);
        assert_eq!(timeout(WAIT_MAX, lookup).await.expect("only the suspicion is waited for"), None);
        change_names(other, dir).await;
        silent.host.resume();
    });
}

#[test]
fn a_shared_directory_is_let_go_of_at_the_first_lull() {
    story(async |_, silent, other, dir| {
        put_files(other, dir, ["a", "b"]).await;
        put_files(silent, dir, ["c"]).await;
        sleep(A_MOMENT).await;
        silent.host.pause();
        change_names(other, dir).await;
        silent.host.resume();
    });
}

#[test]
fn a_node_does_not_go_on_owning_a_busy_directory_that_it_has_left_alone() {
    story(async |rig, silent, other, dir| {
        let fourth = rig.mount().await;
        put_files(other, dir, ["a", "b"]).await;
        put_files(silent, dir, ["c"]).await;
        let began = sim::elapsed();
        for (node, number) in [other, &fourth].into_iter().cycle().zip(0..) {
            node.run(async move |fs| mkdir(fs, dir, &number.to_string()).await).await;
            sleep(Duration::from_millis(10)).await;
            if sim::elapsed() - began > LATE {
                break;
            }
        }
        assert!(silent.stats()["fs"]["changes_served"].as_u64() > Some(100), "it has been the owner");
        silent.host.pause();
        change_names(other, dir).await;
        silent.host.resume();
    });
}

fn append(node: &Node, log: FileId) -> Task<()> {
    node.run(async move |fs| _ = fs.write(&fs.open(log).await.unwrap().0, WriteAt::End, b".").await.unwrap())
}

fn follow(node: &Node, log: FileId) -> Task<usize> {
    node.run(async move |fs| contents(fs, log).await.len())
}

#[test]
fn a_slow_log_can_be_read_when_its_writer_falls_silent() {
    story(async |_, silent, other, dir| {
        let log = silent.run(async move |fs| put(fs, dir, "log", b".").await.unwrap()).await;
        sleep(LATE).await;
        append(silent, log).await;
        sleep(A_MOMENT).await;
        silent.host.pause();
        assert_eq!(timeout(WAIT_MAX, follow(other, log)).await.unwrap(), 2);
        silent.host.resume();
    });
}

#[test]
fn a_log_can_be_written_when_its_follower_falls_silent() {
    story(async |_, silent, other, dir| {
        let log = other.run(async move |fs| put(fs, dir, "log", b"").await.unwrap()).await;
        for lines in 1..=2 {
            append(other, log).await;
            assert_eq!(follow(silent, log).await, lines);
            sleep(A_MOMENT).await;
        }
        silent.host.pause();
        timeout(WAIT_MAX, append(other, log)).await.unwrap();
        silent.host.resume();
        assert_eq!(follow(silent, log).await, 3);
    });
}

#[test]
fn what_one_node_has_come_to_use_alone_stays_with_it() {
    story(async |_, node, other, dir| {
        let [followed, written] = put_files(other, dir, ["followed", "written"]).await[..] else { panic!() };
        for _ in 0..2 {
            append(other, followed).await;
            follow(node, followed).await;
        }
        sleep(LATE).await;
        put_files(other, dir, ["last"]).await;
        let work_for = async |time: Duration| {
            for _ in 0..time.div_duration_f64(A_MOMENT) as u32 {
                follow(node, followed).await;
                append(node, written).await;
                let change = async move |fs: &Fs| {
                    mkdir(fs, dir, "new").await;
                    fs.rmdir(dir, b"new").await.unwrap();
                };
                node.run(change).await;
                sleep(A_MOMENT).await;
            }
            node.stats()["locks"]["grants"].clone()
        };
        assert_eq!(work_for(LATE + LATE).await, work_for(LATE).await);
    });
}

#[test]
fn a_new_file_that_is_still_being_changed_waits_for_the_replay() {
    story(async |rig, silent, other, dir| {
        let write = silent.run(async move |fs| {
            let log = create(fs, dir, "log").await.unwrap();
            put(fs, dir, "later", b"").await.unwrap();
            for _ in 0..50 {
                sleep(LATE / 30).await;
                fs.write(&log, WriteAt::End, b".").await.unwrap();
                fs.flush(&log).await.unwrap();
            }
            log.file()
        });
        let log = write.await;
        silent.host.power_off();
        rig.kill(silent);
        assert_eq!(other.run(async move |fs| contents(fs, log).await).await, [b'.'; 50]);
    });
}

#[test]
fn contents_that_a_silent_node_may_have_mapped_do_not_change_until_it_has_dropped_them() {
    story(async |_, silent, other, dir| {
        let file = put_files(other, dir, ["a"]).await[0];
        silent.run(async move |fs| contents(fs, file).await).await;
        silent.host.pause();
        let chmod = SetAttr { permissions: Some(0o600), ..SetAttr::default() };
        timeout(WAIT_MAX, other.run(async move |fs| fs.setattr(file, chmod).await)).await.unwrap().unwrap();
        let write = other.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            fs.write(&handle, WriteAt::End, b"more").await.unwrap();
        });
        let empty = SetAttr { size: Some(0), ..SetAttr::default() };
        let truncation = other.run(async move |fs| fs.setattr(file, empty).await.unwrap());
        sleep(Duration::from_millis(100)).await;
        timeout(Duration::from_millis(50), other.run(async move |fs| contents(fs, file).await))
            .await
            .expect("a writer that waits holds up no reader");
        sleep(PAUSE / 2).await;
        assert!(!write.is_finished() && !truncation.is_finished());
        silent.host.resume();
        timeout(WAIT_MAX, futures::future::join(write, truncation)).await.unwrap();
    });
}

#[test]
fn a_lookup_that_was_reading_a_directory_when_its_lease_became_void_starts_again() {
    story(async |_, silent, other, dir| {
        let name = |number| format!("{number:0100}");
        let fill = async move |fs: &Fs| {
            for number in 0..200 {
                put(fs, dir, &name(number), b"").await.unwrap();
            }
        };
        other.run(fill).await;
        sleep(LATE).await;
        silent.run(async move |fs| fs.getattr(dir).await.unwrap()).await;
        let trap = Trap::set("fs.read.before", Fault::PauseFor(PAUSE));
        let lookup = silent.run(async move |fs| find(fs, dir, &name(7)).await);
        trap.sprung().await;
        let empty = async move |fs: &Fs| {
            for number in 0..200 {
                fs.unlink(dir, name(number).as_bytes()).await.unwrap();
            }
            fs.sync().await.unwrap();
        };
        timeout(PAUSE / 2, other.run(empty)).await.unwrap();
        assert_eq!(lookup.await, None);
    });
}
