//! Walks through files that another node made.

use std::time::Duration;

use allmend_env::sleep;
use allmend_fs::{FileId, Fs, WriteAt};

use crate::rig::*;

const DIRECTORIES: usize = 40;
const FILES_EACH: usize = 50;
const FILES: u64 = (DIRECTORIES * FILES_EACH) as u64;
const FILE_BYTES: u64 = 6000;

/// The maker of a tree goes on owning the root for a while.
const UNTIL_UNOWNED: Duration = Duration::from_secs(1);

fn data(name: &str) -> Vec<u8> {
    noise(name.parse().unwrap(), FILE_BYTES)
}

async fn make_tree(fs: &Fs) {
    for number in 0..DIRECTORIES {
        let dir = mkdir(fs, fs.root(), &number.to_string()).await;
        for name in (0..FILES_EACH).map(|file| (number * FILES_EACH + file).to_string()) {
            put(fs, dir, &name, &data(&name)).await.unwrap();
        }
    }
    sleep(Duration::from_secs(1)).await;
}

async fn names(fs: &Fs, dir: FileId, sorts: bool) -> Vec<String> {
    let mut names = Vec::new();
    let list = fs.list(dir, 0, |listed| {
        names.extend(String::from_utf8(listed.name.to_vec()).ok().filter(|name| !name.starts_with('.')));
        true
    });
    list.await.unwrap();
    if sorts {
        names.sort();
    }
    names
}

/// Shows `visit` every file of the tree with its directory and name. Returns how many of them kept it waiting.
async fn walk(fs: &Fs, sorts: bool, visit: impl AsyncFn(FileId, &str, FileId)) -> u64 {
    let mut waits = 0;
    for name in names(fs, fs.root(), sorts).await {
        let dir = find(fs, fs.root(), &name).await.unwrap();
        for name in names(fs, dir, sorts).await {
            sleep(Duration::from_micros(200)).await;
            let start = allmend_env::now();
            visit(dir, &name, find(fs, dir, &name).await.unwrap()).await;
            waits += u64::from(start.elapsed() > Duration::from_micros(50));
        }
    }
    waits
}

#[test]
fn a_walk_through_a_tree_costs_few_messages_in_whatever_order_it_goes() {
    for sorts in [false, true] {
        on_volume(512 * MIB, async |rig| {
            let (maker, walker) = (rig.mount().await, rig.mount().await);
            maker.run(make_tree).await;
            let stat_all = walker.run(async move |fs| {
                let before = fs.stats().cluster.messages_sent;
                let waits = walk(fs, sorts, async |_, _, _| {}).await;
                let messages = fs.stats().cluster.messages_sent - before;
                assert!(waits < FILES / 10 && messages < FILES / 5, "{waits} waits, {messages} messages");
            });
            stat_all.await;
        });
    }
}

#[test]
fn inodes_come_with_their_locks_though_their_creator_has_long_been_idle() {
    on_volume(512 * MIB, async |rig| {
        let (maker, reader, remover) = (rig.mount().await, rig.mount().await, rig.mount().await);
        let files = maker.run(async |fs| {
            let mut files = Vec::new();
            for name in 0..20 {
                files.push(put(fs, fs.root(), &name.to_string(), b"text").await.unwrap());
            }
            sleep(Duration::from_secs(10)).await;
            assert!(fs.stats().locks.idle_downgrades >= 20);
            files
        });
        let files = files.await;
        for (node, files, exclusively) in [
            (&reader, files[..10].to_vec(), false),
            (&remover, files[..10].to_vec(), false),
            (&remover, files[10..].to_vec(), true),
        ] {
            let stat = node.run(async move |fs| {
                let before = fs.stats().locks.values;
                for file in files {
                    assert_eq!(fs.getattr_locked(file, exclusively).await.unwrap().size, 4);
                }
                assert_eq!(fs.stats().locks.values - before, 10);
            });
            stat.await;
        }
    });
}

#[test]
fn the_inodes_of_a_node_that_has_left_are_read_together() {
    on_volume(512 * MIB, async |rig| {
        let (maker, walker) = (rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        rig.unmount(&maker).await;
        let stat_all = walker.run(async |fs| {
            let before = fs.stats().disk.reads;
            walk(fs, false, async |_, _, _| {}).await;
            let reads = fs.stats().disk.reads - before;
            assert!(reads < FILES / 5, "{reads}");
        });
        stat_all.await;
    });
}

#[test]
fn a_walk_that_reads_or_removes_finds_that_prepared_for() {
    on_volume(512 * MIB, async |rig| {
        let (maker, reader, remover) = (rig.mount().await, rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        let read_all = reader.run(async |fs| {
            walk(fs, false, async |_, name, file| assert_eq!(contents(fs, file).await, data(name))).await
        });
        let remove_all = async |fs: &Fs| {
            walk(fs, false, async |dir, name, _| _ = fs.unlink(dir, name.as_bytes()).await.unwrap()).await
        };
        let waits = [read_all.await, remover.run(remove_all).await];
        assert!(waits.iter().all(|waits| *waits < FILES / 10), "{waits:?}");
    });
}

#[test]
fn removing_a_tree_that_has_just_been_measured_is_prepared_for_without_any_lookup() {
    on_volume(512 * MIB, async |rig| {
        let (maker, walker) = (rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        let remove = walker.run(async |fs| {
            let tree = std::cell::RefCell::new(Vec::new());
            walk(fs, false, async |dir, _, _| tree.borrow_mut().push(dir)).await;
            let (mut dirs, mut waits) = (tree.take(), 0);
            dirs.dedup();
            sleep(Duration::from_secs(3)).await;
            names(fs, fs.root(), false).await;
            for dir in dirs {
                for name in names(fs, dir, false).await {
                    sleep(Duration::from_micros(200)).await;
                    let start = allmend_env::now();
                    fs.unlink(dir, name.as_bytes()).await.unwrap();
                    waits += u64::from(start.elapsed() > Duration::from_micros(50));
                }
            }
            assert!(waits < FILES / 10, "{waits} waits");
        });
        remove.await;
    });
}

#[test]
fn prefetched_contents_never_hide_a_write() {
    for is_written_here in [true, false] {
        on_volume(512 * MIB, async |rig| {
            let (maker, reader) = (rig.mount().await, rig.mount().await);
            maker.run(make_tree).await;
            let begin = reader.run(async |fs| {
                let dir = find(fs, fs.root(), "0").await.unwrap();
                let names = names(fs, dir, false).await;
                for name in &names[..5] {
                    contents(fs, find(fs, dir, name).await.unwrap()).await;
                }
                sleep(Duration::from_millis(50)).await;
                let (untouched, start) = (find(fs, dir, &names[10]).await.unwrap(), allmend_env::now());
                contents(fs, untouched).await;
                assert!(start.elapsed() < Duration::from_micros(50), "its contents were not prefetched");
                find(fs, dir, &names[11]).await.unwrap()
            });
            let (file, new) = (begin.await, || noise(u64::MAX, FILE_BYTES));
            let overwrite = if is_written_here { &reader } else { &maker }.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::Offset(0), &new()).await.unwrap();
                fs.flush(&handle).await.unwrap();
            });
            overwrite.await;
            assert!(reader.run(async move |fs| contents(fs, file).await).await == new());
        });
    }
}

/// How many locks this node has asked for, shared and exclusive.
fn requests(fs: &Fs) -> [u64; 2] {
    let requests = fs.stats().locks.requests;
    [0, 1].map(|mode| requests.values().map(|of_space| of_space[mode]).sum())
}

/// Whether `call` has to wait, after a pause such as a kernel leaves between two.
async fn waits_for(call: impl Future) -> u64 {
    sleep(Duration::from_micros(200)).await;
    let start = allmend_env::now();
    call.await;
    (start.elapsed() > Duration::from_micros(50)).into()
}

#[test]
fn a_job_that_lists_nothing_and_reads_in_an_order_of_its_own_seldom_waits() {
    on_volume(512 * MIB, async |rig| {
        let (maker, reader) = (rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        sleep(UNTIL_UNOWNED).await;
        let start = reader.run(async |fs| {
            let (before, mut waits) = (fs.stats(), 0);
            for number in (0..DIRECTORIES).map(|n| n * 7 % DIRECTORIES) {
                for name in (0..FILES_EACH).map(|n| (number * FILES_EACH + n * 13 % FILES_EACH).to_string()) {
                    let read = async {
                        let dir = find(fs, fs.root(), &number.to_string()).await.unwrap();
                        assert_eq!(contents(fs, find(fs, dir, &name).await.unwrap()).await, data(&name));
                    };
                    waits += waits_for(read).await;
                }
            }
            let messages = fs.stats().cluster.messages_sent - before.cluster.messages_sent;
            assert!(waits < FILES / 40 && messages < FILES / 10, "{waits} waits, {messages} messages");
            let reads = fs.stats().disk.reads - before.disk.reads;
            assert!(reads < FILES / 5, "{reads} reads");
        });
        start.await;
    });
}

#[test]
fn copying_a_tree_whose_locks_are_here_finds_its_contents_prefetched() {
    on_volume(512 * MIB, async |rig| {
        let (maker, reader) = (rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        let copy = reader.run(async |fs| {
            walk(fs, false, async |_, _, _| {}).await;
            walk(fs, true, async |_, name, file| assert_eq!(contents(fs, file).await, data(name))).await
        });
        let waits = copy.await;
        assert!(waits < FILES / 40, "{waits}");
    });
}

#[test]
fn a_remover_that_lists_each_directory_twice_as_rm_does_asks_for_each_lock_once() {
    on_volume(512 * MIB, async |rig| {
        let (maker, remover) = (rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        let remove = remover.run(async |fs| {
            for name in names(fs, fs.root(), false).await {
                let dir = find(fs, fs.root(), &name).await.unwrap();
                names(fs, dir, false).await;
                for name in names(fs, dir, false).await {
                    waits_for(find(fs, dir, &name)).await;
                    fs.unlink(dir, name.as_bytes()).await.unwrap();
                }
                fs.rmdir(fs.root(), name.as_bytes()).await.unwrap();
            }
            assert!(fs.stats().locks.requests[&2][0] < 10, "{:?}", requests(fs));
        });
        remove.await;
    });
}

#[test]
fn removing_some_files_or_some_directories_takes_no_other_from_its_readers() {
    on_volume(512 * MIB, async |rig| {
        let (maker, remover) = (rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        sleep(UNTIL_UNOWNED).await;
        let remove = remover.run(async |fs| {
            let mut expected = 0;
            for (name, every) in [("10", 1), ("11", 1), ("30", 7)] {
                let dir = find(fs, fs.root(), name).await.unwrap();
                expected += 1;
                for name in names(fs, dir, true).await.into_iter().step_by(every) {
                    waits_for(find(fs, dir, &name)).await;
                    fs.unlink(dir, name.as_bytes()).await.unwrap();
                    expected += 1;
                }
            }
            let of_inodes = [2, 3].map(|space| fs.stats().locks.requests[&space][1]);
            assert_eq!(of_inodes[0] + of_inodes[1], expected);
        });
        remove.await;
    });
}

#[test]
fn prefetching_takes_no_lock_from_a_writer_that_has_its_file_open_or_keeps_coming_back() {
    on_volume(512 * MIB, async |rig| {
        let (maker, writer, reader) = (rig.mount().await, rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        let append = async |fs: &Fs, name| {
            let dir = find(fs, fs.root(), "0").await.unwrap();
            let (handle, _) = fs.open(find(fs, dir, name).await.unwrap()).await.unwrap();
            fs.write(&handle, WriteAt::End, b"line").await.unwrap();
            fs.flush(&handle).await.unwrap();
            handle
        };
        let writing = writer.run(async move |fs| {
            let _log = append(fs, "10").await;
            sleep(Duration::from_millis(1200)).await;
            drop(append(fs, "20").await);
            sleep(Duration::from_millis(300)).await;
        });
        sleep(Duration::from_millis(1250)).await;
        let look = reader.run(async |fs| {
            let dir = find(fs, fs.root(), "0").await.unwrap();
            for name in ["7", "33"] {
                find(fs, dir, name).await.unwrap();
            }
            sleep(Duration::from_millis(50)).await;
            assert_eq!(waits_for(find(fs, dir, "21")).await, 0);
        });
        look.await;
        assert_eq!(writer.fs().stats().locks.messages["busy"], 2);
        writing.await;
    });
}

#[test]
fn no_call_waits_for_a_dead_node_whose_file_was_only_to_be_prefetched() {
    on_volume(512 * MIB, async |rig| {
        let (maker, writer, reader) = (rig.mount().await, rig.mount().await, rig.mount().await);
        maker.run(make_tree).await;
        let dir = reader.run(async |fs| find(fs, fs.root(), "0").await.unwrap()).await;
        let write = writer.run(async move |fs| {
            let (handle, _) = fs.open(find(fs, dir, "49").await.unwrap()).await.unwrap();
            fs.write(&handle, WriteAt::End, b"line").await.unwrap();
            fs.flush(&handle).await.unwrap();
            fs.cluster().me()
        });
        let dead = write.await;
        rig.kill(&writer);
        let read = reader.run(async move |fs| {
            for name in (0..49).map(|n| n.to_string()) {
                assert_eq!(contents(fs, find(fs, dir, &name).await.unwrap()).await, data(&name));
            }
            assert!(requests(fs)[0] > 50 && fs.cluster().view().standing(dead).is_some());
            sleep(Duration::from_secs(5)).await;
        });
        read.await;
    });
}

#[test]
fn what_one_node_has_made_in_a_row_in_an_owned_directory_is_fetched_together_without_the_owner() {
    on_volume(512 * MIB, async |rig| {
        let reader = rig.mount().await;
        let (owner, maker, dir) = crate::owners::owned_directory(rig).await;
        let make = maker.run(async move |fs| {
            for name in (0..100).map(|n| n.to_string()) {
                put(fs, dir, &name, &data(&name)).await.unwrap();
            }
            sleep(Duration::from_millis(200)).await;
            put(fs, dir, "later", b"").await.unwrap();
            fs.unlink(dir, b"50").await.unwrap();
        });
        make.await;
        let answered =
            |node: &Node| serde_json::json!(node.fs().stats())["fs"]["questions_answered"].as_u64();
        // The maker has become the owner on the way.
        let questions = || answered(&owner).unwrap() + answered(&maker).unwrap();
        let before = questions();
        let read = reader.run(async move |fs| {
            let mut waits = 0;
            for name in (0..100).map(|n| n.to_string()) {
                let read = async {
                    match find(fs, dir, &name).await {
                        Some(file) => assert!(name != "50" && contents(fs, file).await == data(&name)),
                        None => assert_eq!(name, "50"),
                    }
                };
                waits += waits_for(read).await;
            }
            assert!(
                waits < 10 && fs.stats().locks.requests[&2] == [99, 0],
                "{waits} waits, {:?}",
                requests(fs)
            );
        });
        read.await;
        assert!((1..10).contains(&(questions() - before)));
    });
}

#[test]
fn a_job_that_polls_a_few_frames_of_many_or_reads_two_assets_of_four_fetches_no_others() {
    on_volume(512 * MIB, async |rig| {
        let (maker, poller) = (rig.mount().await, rig.mount().await);
        let make = async |fs: &Fs, name, files| {
            let dir = mkdir(fs, fs.root(), name).await;
            for name in (0..files).map(|n: usize| n.to_string()) {
                put(fs, dir, &name, b"").await.unwrap();
            }
            dir
        };
        let dirs = maker.run(async move |fs| (make(fs, "frames", 500).await, make(fs, "assets", 4).await));
        let (frames, assets) = dirs.await;
        let poll = poller.run(async move |fs| {
            names(fs, frames, false).await;
            for (dir, name) in (1..=20).map(|n| (frames, n * 137 % 500)).chain([(assets, 0), (assets, 1)]) {
                waits_for(find(fs, dir, &name.to_string())).await;
            }
            sleep(Duration::from_millis(50)).await;
            assert_eq!(fs.stats().locks.requests[&2], [22, 0]);
        });
        poll.await;
    });
}

#[test]
fn a_job_that_follows_two_logs_takes_no_other_from_its_writer() {
    on_volume(512 * MIB, async |rig| {
        let (writer, follower) = (rig.mount().await, rig.mount().await);
        let write = writer.run(async |fs| {
            let (dir, mut logs) = (mkdir(fs, fs.root(), "logs").await, Vec::new());
            for name in 0..40 {
                logs.push(put(fs, dir, &name.to_string(), b"").await.unwrap());
            }
            sleep(Duration::from_secs(5)).await;
            for log in logs {
                let (handle, _) = fs.open(log).await.unwrap();
                fs.write(&handle, WriteAt::End, b"line").await.unwrap();
                fs.flush(&handle).await.unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            dir
        });
        let dir = write.await;
        let follow = follower.run(async move |fs| {
            for name in ["33", "7"] {
                waits_for(find(fs, dir, name)).await;
            }
            sleep(Duration::from_millis(50)).await;
            assert_eq!(fs.stats().locks.requests[&2], [2, 0]);
        });
        follow.await;
    });
}
