//! What waits for a node that has fallen silent, and what that node finds when it wakes.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{now, sleep, timeout};
use allmend_fs::{EXECUTE, FileId, Fs, KernelCache, Recall, Rename, Root, SetAttr, WRITE, WriteAt};
use futures::future::LocalBoxFuture;

use crate::rig::{MIB, Node, Rig, Trap, contents, create, find, mkdir, noise, on_seeded_volume, put};

/// For how long a silent node holds up what it had only read, or had not changed of late.
const WAIT_MAX: Duration = Duration::from_millis(900);
const LATE: Duration = Duration::from_secs(3);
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
        // Some leaves have come along with the lock, so it takes the first name whose leaf has to be read.
        let lookup = silent.run(async move |fs| {
            for number in 0..200 {
                let (began, name) = (now(), name(number));
                let (found, _) = fs.resolve(dir, name.as_bytes()).await.unwrap();
                if began.elapsed() >= PAUSE {
                    return found.or(find(fs, dir, &name).await);
                }
            }
            panic!("no leaf was read");
        });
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

/// A grant passes through three keepers, and two of them may be the ones that are cut off from each other.
#[test]
fn a_cut_between_two_other_nodes_holds_up_a_nodes_own_files_only_until_it_is_noticed() {
    for seed in 0..8 {
        crate::rig::on_volume_with_slots(seed, 6, 256 * MIB, async |rig| {
            let mut nodes = Vec::new();
            for _ in 0..3 + seed % 3 {
                nodes.push(rig.mount().await);
            }
            nodes.rotate_left(seed as usize % 2);
            let fill = async |fs: &Fs| {
                let dir = mkdir(fs, fs.root(), "own").await;
                for number in 0..1280 {
                    put(fs, dir, &number.to_string(), b"").await.unwrap();
                }
                dir
            };
            let dir = nodes[0].run(fill).await;
            // By now its locks are shared, and it must ask for them again.
            sleep(Duration::from_secs(10)).await;
            sim::cut(nodes[1].host, nodes[2].host);
            let began = sim::elapsed();
            let unlinks = async move |fs: &Fs| {
                for number in (0..1280).step_by(32) {
                    fs.unlink(dir, number.to_string().as_bytes()).await.unwrap();
                }
            };
            nodes[0].run(unlinks).await;
            let waited = sim::elapsed() - began;
            assert!(waited < Duration::from_millis(1500), "seed {seed}: it waited {waited:?}");
            nodes[1..3].iter().for_each(|node| rig.kill(node));
            sleep(Duration::from_secs(10)).await;
        });
    }
}

#[test]
fn a_chown_outwaits_a_stall_of_the_disk_that_keeps_another_node_from_taking_in_the_new_owner() {
    const STALL: Duration = Duration::from_secs(90);
    for is_directory in [false, true] {
        on_seeded_volume(0, 256 * MIB, async |rig| {
            let (opener, giver) = (rig.mount().await, rig.mount().await);
            let make = async move |fs: &Fs| match is_directory {
                true => mkdir(fs, fs.root(), "dir").await,
                false => put(fs, fs.root(), "file", b"").await.unwrap(),
            };
            let file = opener.run(make).await;
            let open =
                async move |fs: &Fs| if is_directory { None } else { Some(fs.open(file).await.unwrap()) };
            let handle = opener.run(open).await;

            // The opener has no kernel here, so the failpoint stands for its wait for the file's lock, which ends after the stall.
            // It hears twice, as an opener and as any node, in either order. Both would wait.
            let has_heard = Rc::new(tokio::sync::Notify::new());
            let hears = has_heard.clone();
            sim::on_failpoint(move |_, name| {
                (name == "fs.given_away.begin").then(|| {
                    hears.notify_one();
                    Fault::Delay(STALL + 2 * LATE)
                })
            });
            let change = SetAttr { uid: Some(7000), ..SetAttr::default() };
            let chown = giver.run(async move |fs| fs.setattr(file, change).await.map(|_| now()).unwrap());
            has_heard.notified().await;
            let began = now();
            rig.disk.stall(STALL);
            assert!(chown.await - began > STALL + LATE, "the chown returned before its news was taken in");
            opener.run(async move |_| drop(handle)).await;
        });
    }
}

/// A kernel that has every file open for writing.
struct Writing;

impl KernelCache for Writing {
    fn recall(&self, _: FileId, _: Recall) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn is_being_written(&self, _: FileId) -> bool {
        true
    }
}

#[test]
fn a_write_to_a_program_becomes_durable_while_its_node_asks_a_silent_one_about_it() {
    let calls = ["open", "truncate", "execute", "execute beside a write"];
    for (call, at) in calls.into_iter().flat_map(|it| [(it, WriteAt::Within(0)), (it, WriteAt::Offset(0))]) {
        story(async |rig, silent, other, dir| {
            let file = put_files(other, dir, ["program"]).await[0];
            let change = SetAttr { permissions: Some(0o755), ..SetAttr::default() };
            other.run(async move |fs| fs.setattr(file, change).await.unwrap()).await;
            let open = async move |fs: &Fs| {
                fs.set_kernel_cache(Rc::new(Writing));
                fs.open_for(file, WRITE, &Root).await.unwrap().0
            };
            let _open = silent.run(open).await;
            let handle = Rc::new(other.run(async move |fs| fs.open(file).await.unwrap().0).await);
            let write = |seed| {
                let handle = handle.clone();
                other.run(async move |fs| fs.write(&handle, at, &noise(seed, BYTES)).await.unwrap())
            };
            let is_raced = call == "execute beside a write";
            write(if is_raced { 3 } else { 2 }).await;
            silent.host.pause();
            other.run(async move |fs| match call {
                "truncate" => {
                    fs.setattr(file, SetAttr { size: Some(BYTES), ..SetAttr::default() }).await.map(drop)
                }
                "open" => fs.open_for(file, WRITE, &Root).await.map(drop),
                _ => fs.open_for(file, EXECUTE, &Root).await.map(drop),
            });
            if is_raced {
                sleep(Duration::from_micros(1)).await;
                write(2).await;
            }
            sleep(Duration::from_secs(1)).await;
            rig.kill(other);
            silent.host.resume();
            // A write that is no page waits for a node that has its file open, and so outlasts the silent one.
            let has_waited = is_raced && matches!(at, WriteAt::Offset(_));
            has_waited.then(|| rig.kill(silent));
            let reader = if has_waited { &rig.mount().await } else { silent };
            let found = reader.run(async move |fs| contents(fs, file).await).await;
            assert!(found == noise(2, BYTES), "a write from a second before the {call} is lost");
        });
    }
}
