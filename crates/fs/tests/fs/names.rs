//! Directories and the names in them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{Task, random, sleep, timeout};
use allmend_fs::{Error, FileId, Fs, Lock, Rename, Renamed, Result};
use futures::future::join_all;

use crate::rig::*;

/// Up to `most` names from position `from` on, and where to go on.
async fn some_names(fs: &Fs, dir: FileId, mut from: u64, most: usize) -> (Vec<String>, u64) {
    let mut names = Vec::new();
    let listed = fs.list(dir, from, |listed| {
        names.push(String::from_utf8(listed.name.to_vec()).unwrap());
        from = listed.next;
        names.len() < most
    });
    listed.await.unwrap();
    (names, from)
}

#[test]
fn a_listing_shows_each_lasting_name_once_while_the_directory_grows_and_shrinks() {
    on_volume(1024 * MIB, async |rig| {
        let (writer, lister) = (rig.mount().await, rig.mount().await);
        let name = |prefix: &str, number: usize| format!("{prefix}{number}-{}", "x".repeat(number % 200));
        let dir = writer.run(async move |fs| {
            let dir = mkdir(fs, fs.root(), "dir").await;
            for number in 0..12_000 {
                create(fs, dir, &name(["lasting", "early"][number % 2], number)).await.unwrap();
            }
            dir
        });
        let (dir, mut from, mut seen) = (dir.await, 0, BTreeSet::new());
        for round in 0.. {
            let (names, next) = lister.run(async move |fs| some_names(fs, dir, from, 300).await).await;
            if names.is_empty() {
                break;
            }
            assert!(names.into_iter().all(|name| seen.insert(name)), "a name came twice");
            from = next;
            let churn = writer.run(async move |fs| {
                for number in
                    (round * 400..(round + 1) * 400).filter(|number| number % 2 == 1 && *number < 12_000)
                {
                    fs.unlink(dir, name("early", number).as_bytes()).await.unwrap();
                    create(fs, dir, &name("late", number)).await.unwrap();
                }
            });
            churn.await;
        }
        assert_eq!(seen.iter().filter(|name| name.starts_with("lasting")).count(), 6000);
        let empty = lister.run(async move |fs| {
            for name in &some_names(fs, dir, 0, usize::MAX).await.0[2..] {
                fs.unlink(dir, name.as_bytes()).await.unwrap();
            }
            assert_eq!(fs.getattr(dir).await.unwrap().blocks, 0);
            fs.rmdir(fs.root(), b"dir").await.unwrap();
        });
        empty.await;
    });
}

#[test]
fn of_opposing_directory_moves_one_wins() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        for round in 0..50 {
            let dirs = nodes[0].run(async move |fs| {
                let top = mkdir(fs, fs.root(), &round.to_string()).await;
                let (a, b) = (mkdir(fs, top, "0").await, mkdir(fs, top, "1").await);
                (top, [mkdir(fs, b, "in").await, mkdir(fs, a, "in").await])
            });
            let (top, into) = dirs.await;
            let moves = [0, 1].map(|side| {
                nodes[side].run(async move |fs| {
                    fs.rename(top, &[b'0' + side as u8], into[side], b"moved", Rename::Replace).await
                })
            });
            let outcomes = join_all(moves).await;
            assert!(matches!(outcomes[..], [Ok(_), Err(Error::Invalid)] | [Err(Error::Invalid), Ok(_)]));
        }
    });
}

/// Makes a directory for each of `names`, one inside the other, and returns the first and the last.
async fn nest(fs: &Fs, names: &[&str]) -> [FileId; 2] {
    let mut line = vec![fs.root()];
    for name in names {
        line.push(mkdir(fs, line[line.len() - 1], name).await);
    }
    [line[1], line[names.len()]]
}

/// Starts to move `from/name` into `to`, and returns when that is held up just before its commit.
async fn slow_move(node: &Node, from: FileId, name: &'static [u8], to: FileId) -> Task<Result<Renamed>> {
    let trap = Trap::set("fs.rename.before_commit", Fault::Delay(Duration::from_secs(5)));
    let moving = node.run(async move |fs| fs.rename(from, name, to, name, Rename::Replace).await);
    trap.sprung().await;
    moving
}

#[test]
fn a_slow_move_holds_up_none_in_another_part_of_the_tree() {
    on_volume(256 * MIB, async |rig| {
        let (slow, other) = (rig.mount().await, rig.mount().await);
        let trees = slow.run(async |fs| [nest(fs, &["p", "a"]).await, nest(fs, &["q", "b"]).await]).await;
        let into =
            slow.run(async |fs| [nest(fs, &["r", "x", "y"]).await, nest(fs, &["s", "x", "y"]).await]).await;
        let moving = slow_move(&slow, trees[0][0], b"a", into[0][1]).await;
        let rename =
            other.run(async move |fs| fs.rename(trees[1][0], b"b", into[1][1], b"b", Rename::Replace).await);
        timeout(Duration::from_secs(1), rename).await.expect("it waits for nobody").unwrap();
        moving.await.unwrap();
    });
}

#[test]
fn moves_that_change_no_common_directory_make_no_loop_between_them() {
    on_volume(256 * MIB, async |rig| {
        let (slow, other) = (rig.mount().await, rig.mount().await);
        let trees = slow
            .run(async |fs| [nest(fs, &["p", "a", "x", "y"]).await, nest(fs, &["q", "b", "x", "y"]).await]);
        let [[p, below_a], [q, below_b]] = trees.await;
        let moving = slow_move(&slow, p, b"a", below_b).await;
        let rename = other.run(async move |fs| fs.rename(q, b"b", below_a, b"b", Rename::Replace).await);
        assert!(matches!(rename.await, Err(Error::Invalid)));
        moving.await.unwrap();
    });
}

#[test]
fn directories_that_all_nodes_move_into_each_other_stay_in_one_tree() {
    for seed in 0..8 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let nodes = [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
            let dirs = nodes[0].run(async |fs| {
                let made = join_all(
                    (b'a'..b'k').map(async |name| mkdir(fs, fs.root(), &char::from(name).to_string()).await),
                );
                [made.await, vec![fs.root()]].concat()
            });
            let dirs = dirs.await;
            let parents = Rc::new(RefCell::new([dirs[10]; 10]));
            let shuffle = |node: &Node| {
                let (dirs, parents) = (dirs.clone(), parents.clone());
                node.run(async move |fs| {
                    for _ in 0..200 {
                        let (which, to) = (random() as usize % 10, dirs[random() as usize % 11]);
                        let (from, name) = (parents.borrow()[which], [b'a' + which as u8]);
                        match fs.rename(from, &name, to, &name, Rename::Replace).await {
                            Ok(_) => parents.borrow_mut()[which] = to,
                            Err(Error::Invalid | Error::NotFound) => {}
                            Err(error) => panic!("{error}"),
                        }
                    }
                })
            };
            join_all(nodes.iter().chain(&nodes).map(shuffle)).await;
        });
    }
}

/// The check of the volume at the end finds any loop, and any directory that has lost its name or its parent.
#[test]
fn directories_stay_in_one_tree_though_nodes_die_while_moving_and_exchanging_them() {
    fn any<T: Copy>(of: &[T]) -> T {
        of[random() as usize % of.len()]
    }
    for seed in 0..8 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let mut nodes = vec![rig.mount().await, rig.mount().await, rig.mount().await];
            let dirs = nodes[0].run(async |fs| {
                let mut dirs = vec![fs.root()];
                for index in 0..8 {
                    dirs.push(mkdir(fs, dirs[index / 2], ["a", "b"][index % 2]).await);
                }
                fs.fsync_directory(fs.root()).await.unwrap();
                dirs
            });
            let dirs = dirs.await;
            let shuffle = |node: &Node| {
                let dirs = dirs.clone();
                node.run(async move |fs| {
                    for _ in 0..1000 {
                        let [from, to] = [(); 2].map(|()| any(&[b"a", b"b"]));
                        let rule = any(&[Rename::NoReplace, Rename::Exchange]);
                        match fs.rename(any(&dirs), from, any(&dirs), to, rule).await {
                            Ok(_) | Err(Error::Invalid | Error::NotFound | Error::Exists) => {}
                            Err(error) => panic!("{error}"),
                        }
                    }
                })
            };
            sim::on_failpoint(|_, step| {
                let delay = || Fault::Delay(Duration::from_millis(random() % 10));
                (step == "fs.rename.before_commit").then(delay)
            });
            let mut shufflers: Vec<_> = nodes.iter().map(|node| [shuffle(node), shuffle(node)]).collect();
            for _ in 0..2 {
                sleep(Duration::from_millis(random() % 500)).await;
                rig.kill(&nodes.remove(0));
                drop(shufflers.remove(0));
            }
            timeout(Duration::from_secs(120), join_all(shufflers.into_iter().flatten()))
                .await
                .expect("no move hangs");
        });
    }
}

#[test]
fn every_kind_of_rename_keeps_the_counts_right() {
    on_volume(256 * MIB, async |rig| {
        let test = rig.mount().await.run(async |fs| {
            let root = fs.root();
            let (a, b) = (mkdir(fs, root, "a").await, mkdir(fs, root, "b").await);
            let (sub, file) = (mkdir(fs, a, "sub").await, put(fs, b, "file", b"1").await.unwrap());
            fs.link(file, a, b"twin").await.unwrap();
            fs.rename(a, b"twin", b, b"file", Rename::Replace).await.unwrap();
            assert_eq!(find(fs, a, "twin").await, Some(file));
            assert!(matches!(
                fs.rename(a, b"sub", b, b"file", Rename::Replace).await,
                Err(Error::NotDirectory)
            ));
            assert!(matches!(
                fs.rename(b, b"file", a, b"sub", Rename::Replace).await,
                Err(Error::IsDirectory)
            ));
            assert!(matches!(fs.rename(b, b"file", a, b"sub", Rename::NoReplace).await, Err(Error::Exists)));
            assert!(matches!(fs.rename(a, b"sub", root, b"a", Rename::Replace).await, Err(Error::NotEmpty)));
            assert!(matches!(fs.rename(root, b"a", a, b"a", Rename::Replace).await, Err(Error::Invalid)));
            fs.rename(a, b"sub", b, b"file", Rename::Exchange).await.unwrap();
            assert_eq!((find(fs, a, "sub").await, find(fs, b, "file").await), (Some(file), Some(sub)));
            mkdir(fs, a, "empty").await;
            fs.rename(b, b"file", a, b"empty", Rename::Replace).await.unwrap();
            assert_eq!(fs.getattr(a).await.unwrap().links, 3);
            assert_eq!(fs.getattr(b).await.unwrap().links, 2);
        });
        test.await;
    });
}

#[test]
fn a_trail_of_directories_is_fetched_together_and_kept_only_if_it_is_used() {
    on_volume(256 * MIB, async |rig| {
        let (maker, visitor) = (rig.mount().await, rig.mount().await);
        let make = async |fs: &allmend_fs::Fs, name| {
            let mut trail = vec![mkdir(fs, fs.root(), name).await];
            for step in 0..3 {
                trail.push(mkdir(fs, trail[step], "next").await);
            }
            trail
        };
        let trails = maker.run(async move |fs| [make(fs, "used").await, make(fs, "unused").await]).await;
        sleep(Duration::from_secs(4)).await;
        let visit = visitor.run(async move |fs| {
            let held = |trail: &[FileId]| {
                trail.iter().filter(|dir| fs.locks().holds(Lock::File(**dir).key()).is_some()).count()
            };
            for (name, trail) in ["used", "unused"].into_iter().zip(&trails) {
                find(fs, fs.root(), name).await.unwrap();
                sleep(Duration::from_millis(20)).await;
                assert_eq!(held(trail), 4);
            }
            for dir in &trails[0][..3] {
                find(fs, *dir, "next").await.unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            assert_eq!(trails.map(|trail| held(&trail)), [4, 1]);
        });
        visit.await;
    });
}

#[test]
fn a_trail_that_the_parent_has_told_of_comes_with_its_first_directory_and_no_other_does() {
    on_volume(256 * MIB, async |rig| {
        let (maker, visitor) = (rig.mount().await, rig.mount().await);
        let make = maker.run(async |fs| {
            let (top, mut ends) = (mkdir(fs, fs.root(), "top").await, Vec::new());
            for name in ["used", "unused"] {
                ends.push(mkdir(fs, mkdir(fs, mkdir(fs, top, name).await, "next").await, "next").await);
            }
            (top, ends)
        });
        let (top, ends) = make.await;
        sleep(Duration::from_secs(4)).await;
        let visit = visitor.run(async move |fs| {
            fs.getattr(top).await.unwrap();
            sleep(Duration::from_millis(200)).await;
            find(fs, top, "used").await.unwrap();
            let is_held = |dir: &FileId| fs.locks().holds(Lock::File(*dir).key()).is_some();
            assert_eq!(Vec::from_iter(ends.iter().map(is_held)), [true, false]);
        });
        visit.await;
    });
}

#[test]
fn a_trail_that_was_slow_to_fetch_is_kept_for_a_walk_that_is_as_slow() {
    on_volume(256 * MIB, async |rig| {
        let (maker, visitor) = (rig.mount().await, rig.mount().await);
        let next = maker.run(async |fs| mkdir(fs, mkdir(fs, fs.root(), "first").await, "next").await).await;
        sleep(Duration::from_secs(4)).await;
        allmend_env::sim::set_link_delay(maker.host, visitor.host, Duration::from_millis(60));
        let visit = visitor.run(async move |fs| {
            let is_held = || fs.locks().holds(Lock::File(next).key()).is_some();
            fs.getattr(find(fs, fs.root(), "first").await.unwrap()).await.unwrap();
            sleep(Duration::from_millis(600)).await;
            assert!(is_held());
            sleep(Duration::from_secs(2)).await;
            assert!(!is_held());
        });
        visit.await;
    });
}

#[test]
fn a_walk_in_order_finds_its_locks_fetched_and_one_at_random_fetches_none() {
    on_volume(256 * MIB, async |rig| {
        let (maker, walker) = (rig.mount().await, rig.mount().await);
        let make = maker.run(async |fs| {
            for number in 0..1000 {
                create(fs, fs.root(), &number.to_string()).await.unwrap();
            }
        });
        make.await;
        // By then the directory has no owner.
        sleep(Duration::from_secs(2)).await;
        let walk = walker.run(async |fs| {
            let names = some_names(fs, fs.root(), 2, usize::MAX).await.0;
            for name in names.iter().step_by(50) {
                find(fs, fs.root(), name).await.unwrap();
            }
            assert!(fs.locks().stats().cached < 30);

            some_names(fs, fs.root(), 0, 1).await;
            let mut fetched = 0;
            for name in &names {
                sleep(Duration::from_millis(1)).await;
                let grants = fs.locks().stats().grants;
                find(fs, fs.root(), name).await.unwrap();
                fetched += u32::from(fs.locks().stats().grants == grants);
            }
            assert!(fetched > 800, "{fetched}");
        });
        walk.await;
    });
}

#[test]
fn a_file_with_buffered_writes_shows_the_time_at_which_it_lost_one_of_its_names() {
    on_volume(256 * MIB, async |rig| {
        let changes = rig.mount().await.run(async |fs| {
            let (root, handle) = (fs.root(), create(fs, fs.root(), "file").await.unwrap());
            put(fs, root, "other", b"").await.unwrap();
            for is_replaced in [false, true] {
                fs.link(handle.file(), root, b"second").await.unwrap();
                fs.write(&handle, allmend_fs::WriteAt::End, b"data").await.unwrap();
                let written = fs.getattr(handle.file()).await.unwrap().changed;
                allmend_env::sleep(std::time::Duration::from_millis(10)).await;
                match is_replaced {
                    true => _ = fs.rename(root, b"other", root, b"second", Rename::Replace).await.unwrap(),
                    false => _ = fs.unlink(root, b"second").await.unwrap(),
                }
                let changed = fs.getattr(handle.file()).await.unwrap().changed;
                assert!(changed > written);
                fs.flush(&handle).await.unwrap();
                assert_eq!(fs.getattr(handle.file()).await.unwrap().changed, changed);
            }
        });
        changes.await;
    });
}
