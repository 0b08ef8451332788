//! Hot directories: changes through a holder happen once, whoever dies at whichever step.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault};
use allmend_env::{sleep, timeout};
use allmend_fs::{Allocate, Error, FileId, Lookup, Rename, SetAttr, WriteAt};
use futures::future::join_all;

use crate::rig::*;

/// Two nodes, and a directory with the files `a` and `b` that the first of them holds.
async fn held_directory(rig: &Rig) -> (Node, Node, FileId) {
    let (holder, asker) = (rig.mount().await, rig.mount().await);
    let dir = asker.run(async |fs| {
        let dir = mkdir(fs, fs.root(), "hot").await;
        put(fs, dir, "a", b"a").await.unwrap();
        dir
    });
    let dir = dir.await;
    holder.run(async move |fs| put(fs, dir, "b", b"b").await.unwrap()).await;
    (holder, asker, dir)
}

/// Makes one change of each kind, as `kind` says.
async fn change(fs: &allmend_fs::Fs, dir: FileId, kind: usize) {
    match kind {
        0 => _ = create(fs, dir, "c").await.unwrap(),
        1 => _ = fs.unlink(dir, b"a").await.unwrap(),
        2 => _ = fs.rename(dir, b"a", dir, b"c", Rename::NoReplace).await.unwrap(),
        _ => _ = fs.rename(dir, b"a", dir, b"b", Rename::Replace).await.unwrap(),
    }
}

/// Has `asker` start a [`change`], and returns when the holder has made it in memory only.
async fn begin_swap(asker: &Node, dir: FileId, kind: usize) {
    let reached = Rc::new(Cell::new(false));
    let flag = reached.clone();
    sim::on_failpoint(move |_, step| {
        let is_due = step == "fs.swap.holder_before_durable" && !flag.replace(true);
        is_due.then_some(Fault::Delay(Duration::from_secs(1)))
    });
    asker.run(async move |fs| change(fs, dir, kind).await);
    while !reached.get() {
        allmend_env::yield_now().await;
    }
}

const BEFORE: &str = "a=a b=b";
const AFTER: [&str; 4] = ["a=a b=b c=", "b=b", "b=b c=a", "b=a"];

async fn state(node: &Node, dir: FileId) -> String {
    let read = node.run(async move |fs| {
        let mut found = Vec::new();
        for name in ["a", "b", "c"] {
            if let Some(file) = find(fs, dir, name).await {
                assert_eq!(fs.getattr(file).await.unwrap().links, 1);
                found.push(format!("{name}={}", String::from_utf8(contents(fs, file).await).unwrap()));
            }
        }
        found.join(" ")
    });
    read.await
}

/// Kills whoever first reaches `step`, and says whether anybody has.
fn kill_at(step: &'static str) -> Rc<Cell<bool>> {
    let reached = Rc::new(Cell::new(false));
    let flag = reached.clone();
    sim::on_failpoint(move |_, name| (name == step && !flag.replace(true)).then_some(Fault::Kill));
    reached
}

#[test]
fn a_change_happens_once_when_the_holder_dies() {
    for step in ["fs.swap.holder_before_durable", "fs.swap.holder_before_answer"] {
        for (kind, after) in AFTER.into_iter().enumerate() {
            on_volume(256 * MIB, async |rig| {
                let (holder, asker, dir) = held_directory(rig).await;
                let reached = kill_at(step);
                asker.run(async move |fs| change(fs, dir, kind).await).await;
                assert!(reached.get());
                rig.kill(&holder);
                assert_eq!(state(&asker, dir).await, after, "{step}");
            });
        }
    }
}

#[test]
fn a_change_happens_whole_or_not_at_all_when_the_asker_dies() {
    let steps = ["fs.swap.before_doubt_is_durable", "fs.swap.before_request", "fs.swap.after_answer"];
    for (step, has_happened) in steps.into_iter().zip([false, false, true]) {
        for (kind, after) in AFTER.into_iter().enumerate() {
            for survivor_looks in [false, true] {
                on_volume(256 * MIB, async |rig| {
                    let (holder, asker, dir) = held_directory(rig).await;
                    let reached = kill_at(step);
                    asker.run(async move |fs| change(fs, dir, kind).await);
                    while !reached.get() {
                        sleep(Duration::from_millis(1)).await;
                    }
                    rig.kill(&asker);
                    if survivor_looks {
                        assert_eq!(
                            state(&holder, dir).await,
                            if has_happened { after } else { BEFORE },
                            "{step}"
                        );
                    } else {
                        // fsck meets the doubt instead.
                        rig.kill(&holder);
                    }
                });
            }
        }
    }
}

#[test]
fn an_unlink_finds_the_name_gone_if_the_file_was_freed_while_it_went_to_settle_a_doubt() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let reached = kill_at("fs.swap.before_request");
        asker.run(async move |fs| fs.unlink(dir, b"a").await);
        while !reached.get() {
            sleep(Duration::from_millis(1)).await;
        }
        rig.kill(&asker);
        let is_held = Rc::new(Cell::new(false));
        let flag = is_held.clone();
        sim::on_failpoint(move |_, step| {
            let is_due = step == "fs.names.before_settling" && !flag.replace(true);
            is_due.then_some(Fault::Delay(Duration::from_secs(10)))
        });
        let slow = holder.run(async move |fs| fs.unlink(dir, b"a").await);
        while !is_held.get() {
            sleep(Duration::from_millis(1)).await;
        }
        holder.run(async move |fs| fs.unlink(dir, b"a").await.unwrap()).await;
        assert!(matches!(slow.await, Err(Error::NotFound)));
    });
}

/// As [`held_directory`], with an empty directory `d` in it as well.
async fn held_parent(rig: &Rig) -> (Node, Node, FileId, FileId) {
    let (holder, asker, dir) = held_directory(rig).await;
    let child = holder.run(async move |fs| mkdir(fs, dir, "d").await).await;
    (holder, asker, dir, child)
}

#[test]
fn a_directory_whose_removal_is_in_doubt_takes_new_files_only_if_it_stays() {
    for (step, stays) in [("fs.swap.before_request", true), ("fs.swap.after_answer", false)] {
        for survivor_looks in [false, true] {
            on_volume(256 * MIB, async |rig| {
                let (holder, asker, dir, child) = held_parent(rig).await;
                let reached = kill_at(step);
                asker.run(async move |fs| fs.rmdir(dir, b"d").await);
                while !reached.get() {
                    sleep(Duration::from_millis(1)).await;
                }
                rig.kill(&asker);
                if !survivor_looks {
                    return rig.kill(&holder);
                }
                let look = async move |fs: &allmend_fs::Fs| {
                    (create(fs, child, "new").await.is_ok(), find(fs, dir, "d").await.is_some())
                };
                assert_eq!(holder.run(look).await, (stays, stays), "{step}");
            });
        }
    }
}

#[test]
fn a_directory_is_made_whole_or_not_at_all_whoever_dies() {
    let steps = ["fs.swap.before_request", "fs.swap.after_answer", "fs.swap.holder_before_answer"];
    for (step, is_made) in steps.into_iter().zip([false, true, true]) {
        on_volume(256 * MIB, async |rig| {
            let (holder, asker, dir) = held_directory(rig).await;
            let reached = kill_at(step);
            asker.run(async move |fs| mkdir(fs, dir, "d").await);
            while !reached.get() {
                sleep(Duration::from_millis(1)).await;
            }
            let (dead, survivor) = if step.contains("holder") { (holder, asker) } else { (asker, holder) };
            rig.kill(&dead);
            assert_eq!(survivor.run(async move |fs| find(fs, dir, "d").await.is_some()).await, is_made);
        });
    }
}

#[test]
fn of_a_holder_and_an_asker_that_remove_one_directory_one_wins() {
    for asker_made_it in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let (holder, asker, dir) = held_directory(rig).await;
            let maker = if asker_made_it { &asker } else { &holder };
            maker.run(async move |fs| mkdir(fs, dir, "d").await).await;
            let reached = Rc::new(Cell::new(false));
            let flag = reached.clone();
            sim::on_failpoint(move |_, step| {
                let is_due = step == "fs.swap.before_request" && !flag.replace(true);
                is_due.then_some(Fault::Delay(Duration::from_millis(50)))
            });
            let remove = async move |fs: &allmend_fs::Fs| {
                find(fs, dir, "d").await;
                fs.rmdir(dir, b"d").await.is_ok()
            };
            let asked = asker.run(remove);
            while !reached.get() {
                sleep(Duration::from_millis(1)).await;
            }
            holder.run(async move |fs| fs.resolve(dir, b"d").await.unwrap()).await;
            assert_ne!(holder.run(async move |fs| fs.rmdir(dir, b"d").await.is_ok()).await, asked.await);
        });
    }
}

#[test]
fn a_directorys_permissions_are_not_remembered_once_it_is_freed() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let remember = asker.run(async move |fs| {
            fs.getattr(dir).await.unwrap();
            assert!(fs.outline(dir).is_some());
        });
        remember.await;
        let remove = holder.run(async move |fs| {
            fs.unlink(dir, b"a").await.unwrap();
            fs.unlink(dir, b"b").await.unwrap();
            fs.rmdir(fs.root(), b"hot").await.unwrap();
            while !matches!(fs.getattr(dir).await, Err(Error::Stale)) {
                sleep(Duration::from_millis(10)).await;
            }
        });
        remove.await;
        assert!(asker.run(async move |fs| fs.outline(dir)).await.is_none());
    });
}

#[test]
fn a_holders_own_callers_see_no_change_of_anothers_that_a_crash_can_undo() {
    for kind in 0..AFTER.len() {
        on_volume(256 * MIB, async |rig| {
            let (holder, asker, dir) = held_directory(rig).await;
            begin_swap(&asker, dir, kind).await;
            let names = async move |fs: &allmend_fs::Fs| {
                [fs.resolve(dir, b"a").await.unwrap().0, fs.resolve(dir, b"c").await.unwrap().0]
            };
            let seen = holder.run(names).await;
            [holder, asker].iter().for_each(|node| rig.kill(node));
            assert_eq!(rig.mount().await.run(names).await, seen);
        });
    }
}

#[test]
fn a_holders_lookup_of_its_directory_shows_no_change_of_anothers_that_a_crash_can_undo() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let modified = async |fs: &allmend_fs::Fs| match fs.lookup(fs.root(), b"hot").await.unwrap() {
            Lookup::Found(entry) => entry.attr.unwrap().modified,
            Lookup::Absent { .. } => panic!("the directory has gone"),
        };
        holder.run(async move |fs| (modified(fs).await, fs.sync().await.unwrap())).await;
        begin_swap(&asker, dir, 1).await;
        let seen = holder.run(modified).await;
        [holder, asker].iter().for_each(|node| rig.kill(node));
        assert_eq!(rig.mount().await.run(modified).await, seen);
    });
}

#[test]
fn a_holders_touch_of_its_directory_shows_no_change_of_anothers_that_a_crash_can_undo() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        holder.run(async |fs| fs.sync().await.unwrap()).await;
        begin_swap(&asker, dir, 1).await;
        let touch = SetAttr { accessed: Some(Default::default()), ..SetAttr::default() };
        let seen = holder.run(async move |fs| fs.setattr(dir, touch).await.unwrap().modified).await;
        [holder, asker].iter().for_each(|node| rig.kill(node));
        assert_eq!(
            rig.mount().await.run(async move |fs| fs.getattr(dir).await.unwrap().modified).await,
            seen
        );
    });
}

#[test]
fn a_holders_rename_to_a_name_that_another_vacated_shows_only_once_no_crash_can_undo_that() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let prepare = holder.run(async |fs| {
            put(fs, fs.root(), "new", b"new").await.unwrap();
            fs.sync().await.unwrap();
        });
        prepare.await;
        begin_swap(&asker, dir, 1).await;
        holder.run(async move |fs| fs.rename(fs.root(), b"new", dir, b"a", Rename::NoReplace).await);
        let see_it_go = holder.run(async |fs| {
            while fs.resolve(fs.root(), b"new").await.unwrap().0.is_some() {
                sleep(Duration::from_micros(10)).await;
            }
        });
        see_it_go.await;
        [holder, asker].iter().for_each(|node| rig.kill(node));
        assert_ne!(state(&rig.mount().await, dir).await, BEFORE);
    });
}

#[test]
fn a_caller_without_the_right_takes_no_name_through_a_holder() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let attempts = asker.run(async move |fs| {
            let none = allmend_fs::Rights(&|_, _| false);
            assert!(matches!(fs.remove_for(dir, b"a", false, none).await, Err(Error::NotPermitted)));
            let renamed = fs.rename_for([(dir, b"a"), (dir, b"b")], Rename::Replace, none).await;
            assert!(matches!(renamed, Err(Error::NotPermitted)));
            assert!(!fs.take_busy_holders().is_empty());
        });
        attempts.await;
        assert_eq!(state(&holder, dir).await, BEFORE);
    });
}

#[test]
fn of_nodes_that_claim_one_name_by_rename_one_wins() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
        let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "hot").await).await;
        for round in 0..200 {
            nodes[round % 4].run(async move |fs| put(fs, dir, "todo", b"frame").await.unwrap()).await;
            let claims = nodes.iter().map(|node| {
                node.run(async move |fs| fs.rename(dir, b"todo", dir, b"taken", Rename::Replace).await)
            });
            let outcomes = join_all(claims).await;
            assert_eq!(outcomes.iter().filter(|outcome| outcome.is_ok()).count(), 1);
            assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::NotFound))).count(), 3);
        }
        assert!(sim::reached_counts().contains_key("a directory got a holder"));
    });
}

/// The holder stays silent for three seconds before it is fenced.
#[test]
fn a_change_that_waits_for_a_silent_holder_keeps_no_file_locked() {
    for kind in 1..AFTER.len() {
        on_volume(256 * MIB, async |rig| {
            let bystander = rig.mount().await;
            let (holder, asker, dir) = held_directory(rig).await;
            let file = asker.run(async move |fs| put(fs, dir, "c", b"").await.unwrap()).await;
            asker.run(async move |fs| fs.rename(dir, b"c", dir, b"a", Rename::Replace).await.unwrap()).await;
            holder.host.pause();
            let waiting = asker.run(async move |fs| change(fs, dir, kind).await);
            sleep(Duration::from_millis(10)).await;
            let stat = bystander.run(async move |fs| fs.getattr(file).await.unwrap());
            assert!(timeout(Duration::from_secs(2), stat).await.is_ok());
            rig.kill(&holder);
            waiting.await;
        });
    }
}

#[test]
fn writes_become_durable_in_a_second_while_a_change_waits_for_a_silent_holder() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let log = asker.run(async |fs| put(fs, fs.root(), "log", b"").await.unwrap()).await;
        sim::on_failpoint(|_, name| (name == "fs.swap.holder_before_answer").then_some(Fault::Pause));
        let append = async |fs: &allmend_fs::Fs, file| {
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"more", false).await.unwrap();
        };
        let a = asker.run(async move |fs| find(fs, dir, "a").await.unwrap()).await;
        asker.run(async move |fs| append(fs, a).await).await;
        asker.run(async move |fs| fs.unlink(dir, b"a").await);
        sleep(Duration::from_millis(500)).await;
        assert!(holder.host.is_paused());
        asker.run(async move |fs| append(fs, log).await).await;
        sleep(Duration::from_secs(1)).await;
        rig.kill(&asker);
        rig.kill(&holder);
        assert_eq!(rig.mount().await.run(async move |fs| contents(fs, log).await).await, b"more");
    });
}

#[test]
fn a_node_that_makes_all_the_changes_gets_the_lock() {
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        let flood = asker.run(async move |fs| {
            for number in 0..200 {
                create(fs, dir, &number.to_string()).await.unwrap();
            }
        });
        flood.await;
        let stats = holder.run(async |fs| serde_json::to_value(fs.stats()).unwrap()).await;
        assert!(matches!(stats["fs"]["swaps_served"].as_u64(), Some(1..50)), "{}", stats["fs"]);
    });
}

#[test]
fn a_scratch_directory_on_a_slow_disk_gets_a_holder_and_keeps_it() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
        let dir = nodes[0].run(async |fs| mkdir(fs, fs.root(), "scratch").await).await;
        rig.disk.set_faults(Faults { latency_us: 15_000, ..Faults::default() });
        let jobs = nodes.iter().enumerate().map(|(job, node)| {
            node.run(async move |fs| {
                for _ in 0..25 {
                    mkdir(fs, dir, &job.to_string()).await;
                    fs.rmdir(dir, job.to_string().as_bytes()).await.unwrap();
                }
            })
        });
        join_all(jobs).await;
        let served = nodes.iter().map(|node| {
            node.run(async |fs| serde_json::to_value(fs.stats()).unwrap()["fs"]["swaps_served"].as_u64())
        });
        let served: u64 = join_all(served).await.into_iter().flatten().sum();
        assert!(served >= 100, "only {served} of the others' 150 changes went through a holder");
    });
}

#[test]
fn a_holder_that_slept_through_the_askers_recovery_does_not_make_its_change() {
    for kind in 0..AFTER.len() {
        on_volume(256 * MIB, async |rig| {
            let (holder, asker, dir) = held_directory(rig).await;
            let (witness, has_asked) = (rig.mount().await, Rc::new(Cell::new(false)));
            holder.run(async move |fs| fs.sync().await.unwrap()).await;
            let (flag, sleeper) = (has_asked.clone(), holder.host);
            sim::on_failpoint(move |_, step| {
                if step == "fs.swap.before_request" && !flag.replace(true) {
                    sleeper.pause();
                }
                None
            });
            let id = asker.run(async |fs| fs.cluster().me()).await;
            asker.run(async move |fs| change(fs, dir, kind).await);
            while !has_asked.get() {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(5)).await;
            rig.kill(&asker);
            while witness.run(async move |fs| fs.cluster().view().standing(id).is_some()).await {
                sleep(Duration::from_millis(10)).await;
            }
            holder.host.resume();
            sleep(Duration::from_millis(100)).await;
            assert_eq!(state(&holder, dir).await, BEFORE);
        });
    }
}

#[test]
fn the_space_of_a_file_is_to_be_had_once_its_name_has_gone_though_the_asker_has_not_heard() {
    async fn reserve(fs: &allmend_fs::Fs, dir: FileId, name: &str) -> allmend_fs::Result<()> {
        let handle = create(fs, dir, name).await?;
        fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, 150 * MIB).await
    }
    on_volume(256 * MIB, async |rig| {
        let (holder, asker, dir) = held_directory(rig).await;
        asker.run(async move |fs| reserve(fs, dir, "large").await.unwrap()).await;
        let is_held = Rc::new(Cell::new(false));
        let flag = is_held.clone();
        sim::on_failpoint(move |_, step| {
            let delay = Fault::Delay(Duration::from_secs(2));
            (step == "fs.swap.holder_before_answer" && !flag.replace(true)).then_some(delay)
        });
        asker.run(async move |fs| fs.unlink(dir, b"large").await.unwrap());
        while !is_held.get() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(holder.run(async move |fs| find(fs, dir, "large").await).await, None);
        holder.run(async move |fs| reserve(fs, dir, "next").await).await.expect("there is room");
    });
}
