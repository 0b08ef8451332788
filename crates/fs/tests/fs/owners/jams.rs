//! On a slow network, the changes of a shared directory do not each wait for a round trip of every other.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::{now, sim, sleep};
use allmend_fs::{FileId, Rename};
use futures::future::join_all;

use super::owned_directory;
use crate::rig::*;

const ASKERS: usize = 6;
const JOBS: usize = 32;
const ROUND_TRIP: Duration = Duration::from_millis(24);

/// A directory whose owner keeps changing it and polling its times, and nodes that are far from that owner.
async fn polled_directory(rig: &Rig) -> (Vec<Node>, Node, FileId) {
    let mut askers = Vec::new();
    for _ in 0..ASKERS {
        askers.push(rig.mount().await);
    }
    let (owner, _, dir) = owned_directory(rig).await;
    let fill = owner.run(async move |fs| {
        for number in 0..ASKERS * JOBS {
            drop(create(fs, dir, &number.to_string()).await.unwrap());
        }
    });
    fill.await;
    for asker in &askers {
        sim::set_link_delay(asker.host, owner.host, ROUND_TRIP / 2);
        sim::set_link_delay(owner.host, asker.host, ROUND_TRIP / 2);
    }
    let _poller = owner.run(async move |fs| {
        for turn in 0..5000 {
            let is_changed = turn % 100 != 0 || create(fs, dir, &format!("own{turn}")).await.is_ok();
            if !is_changed || fs.getattr(dir).await.is_err() {
                break;
            }
            sleep(Duration::from_millis(2)).await;
        }
    });
    (askers, owner, dir)
}

/// One after another, the last would wait for a round trip of each.
fn assert_no_jam(waits: Vec<Vec<Duration>>) {
    let longest = waits.into_iter().flatten().max().unwrap();
    println!("the longest wait was {longest:?}");
    assert!(longest < ROUND_TRIP * (ASKERS * JOBS) as u32 / 4, "a call has waited for {longest:?}");
}

#[test]
fn creates_that_pollers_keep_overtaking_are_confirmed_together() {
    on_volume_with_slots(1, 8, 1024 * MIB, async |rig| {
        let (askers, _, dir) = polled_directory(rig).await;
        let work = |(index, asker): (usize, &Node)| {
            asker.run(async move |fs| {
                let job = async |job| {
                    let mut longest = Duration::ZERO;
                    for frame in 0..4 {
                        let began = now();
                        drop(create(fs, dir, &format!("{index}.{job}.{frame}")).await.unwrap());
                        longest = longest.max(began.elapsed());
                    }
                    longest
                };
                join_all((0..JOBS).map(job)).await
            })
        };
        assert_no_jam(join_all(askers.iter().enumerate().map(work)).await);
    });
}

#[test]
fn so_are_removals_that_the_owner_makes() {
    on_volume_with_slots(1, 8, 1024 * MIB, async |rig| {
        let (askers, _, dir) = polled_directory(rig).await;
        let work = |(index, asker): (usize, &Node)| {
            asker.run(async move |fs| {
                let job = async |job: usize| {
                    let (name, began) = ((index * JOBS + job).to_string(), now());
                    assert!(fs.find_target(dir, name.as_bytes()).await.flatten().is_some());
                    fs.unlink(dir, name.as_bytes()).await.unwrap();
                    began.elapsed()
                };
                join_all((0..JOBS).map(job)).await
            })
        };
        for asker in &askers {
            asker.run(async move |fs| find(fs, dir, "c").await).await;
        }
        assert_no_jam(join_all(askers.iter().enumerate().map(work)).await);
        assert!(sim::reached_counts()["a call was forwarded"] >= (ASKERS * JOBS) as u64);
    });
}

#[test]
fn and_so_are_moves_that_it_makes_into_another_directory() {
    on_volume_with_slots(1, 8, 1024 * MIB, async |rig| {
        let (askers, _, dir) = polled_directory(rig).await;
        let work = |(index, asker): (usize, &Node)| {
            asker.run(async move |fs| {
                let own = mkdir(fs, fs.root(), &index.to_string()).await;
                find(fs, dir, "c").await;
                let job = async |job: usize| {
                    let (name, began) = ((index * JOBS + job).to_string().into_bytes(), now());
                    assert!(fs.find_target(dir, &name).await.flatten().is_some());
                    fs.rename(dir, &name, own, &name, Rename::Replace).await.unwrap();
                    began.elapsed()
                };
                join_all((0..JOBS).map(job)).await
            })
        };
        let waits = join_all(askers.iter().enumerate().map(work)).await;
        // Nor do those of one node, which all need the same other directory.
        assert!(waits.concat().iter().all(|wait| *wait < ROUND_TRIP * JOBS as u32 / 2), "{waits:?}");
        assert_no_jam(waits);
    });
}

/// Has each job rename a new file onto one that the owner has. Once all have begun, `meanwhile` gets the owner and
/// another node. Returns their waits.
async fn replace_on_a_slow_disk(rig: &Rig, meanwhile: impl AsyncFnOnce(&Node, &Node)) -> Vec<Vec<Duration>> {
    let (askers, owner, dir) = polled_directory(rig).await;
    rig.disk.set_faults(Faults { latency_us: ROUND_TRIP.as_micros() as u32, ..Faults::default() });
    let work = |(index, asker): (usize, &Node)| {
        asker.run(async move |fs| {
            let job = async |job: usize| {
                let (part, name) = (format!("{index}.{job}"), (index * JOBS + job).to_string());
                let moved = put(fs, dir, &part, b"frame").await.unwrap();
                let (other, began) = (fs.find_target(dir, name.as_bytes()).await.unwrap(), now());
                let renamed = fs.rename(dir, part.as_bytes(), dir, name.as_bytes(), Rename::Replace).await;
                let (renamed, waited) = (renamed.unwrap(), began.elapsed());
                assert_eq!((renamed.moved, renamed.other), (moved, other));
                assert_eq!([find(fs, dir, &part).await, find(fs, dir, &name).await], [None, Some(moved)]);
                waited
            };
            join_all((0..JOBS).map(job)).await
        })
    };
    let waits = join_all(askers.iter().enumerate().map(work));
    while sim::reached_counts().get("a call was forwarded") < Some(&((ASKERS * JOBS) as u64)) {
        sleep(Duration::from_millis(1)).await;
    }
    meanwhile(&owner, &askers[0]).await;
    waits.await
}

#[test]
fn and_so_are_renames_onto_many_names_whose_files_must_be_read_from_a_slow_disk() {
    on_volume_with_slots(1, 8, 1024 * MIB, async |rig| {
        assert_no_jam(replace_on_a_slow_disk(rig, async |_, _| {}).await);
    });
}

#[test]
fn each_of_those_is_made_once_and_soon_if_the_owner_dies_among_them() {
    for moments in 0..12 {
        on_volume_with_slots(moments.into(), 8, 1024 * MIB, async |rig| {
            let mut outage = Duration::ZERO;
            let die = async |owner: &Node, witness: &Node| {
                sleep(ROUND_TRIP * moments).await;
                let (dead, died_at) = (owner.fs().cluster().me(), now());
                rig.kill(owner);
                while witness.run(async move |fs| fs.cluster().view().standing(dead).is_some()).await {
                    sleep(ROUND_TRIP).await;
                }
                outage = died_at.elapsed();
            };
            let mut waits = replace_on_a_slow_disk(rig, die).await;
            waits.iter_mut().flatten().for_each(|wait| *wait = wait.saturating_sub(outage));
            assert_no_jam(waits);
        });
    }
}
