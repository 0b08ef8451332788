//! Adding and removing the quota of a tree that is in use.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::random;
use allmend_env::sim::Fault;
use allmend_fs::{NewFile, Rename, WriteAt};
use futures::future::join_all;

use super::*;

/// Makes two levels of directories below a new one, with some files in each. Returns them all, the top first.
async fn plant(fs: &Fs, name: &str) -> Vec<FileId> {
    let mut dirs = vec![mkdir(fs, fs.root(), name).await];
    for number in 0..12 {
        dirs.push(mkdir(fs, dirs[number / 3], &format!("dir{number}")).await);
    }
    for (number, dir) in dirs.iter().cycle().take(80).enumerate() {
        put(fs, *dir, &format!("file{number}"), &vec![1; number * 200]).await.unwrap();
    }
    dirs
}

fn pick<T: Clone>(among: &[T]) -> Option<T> {
    among.get(random() as usize % among.len().max(1)).cloned()
}

/// Does one thing to a name in `dirs`. Since they are one tree, nothing may be said to cross an edge.
async fn meddle(fs: &Fs, dirs: &[FileId]) {
    let ([from, to], new) = ([pick(dirs).unwrap(), pick(dirs).unwrap()], random().to_string());
    let Some((name, file, kind)) = pick(&entries(fs, from).await.unwrap()) else { return };
    let (name, is_file) = (name.as_bytes(), kind == FileKind::Regular);
    let outcome = match random() % 8 {
        0 => put(fs, to, &new, &[2; 5000]).await.map(drop),
        1 if is_file => fs.link(file, to, new.as_bytes()).await.map(drop),
        2 if is_file => fs.unlink(from, name).await.map(drop),
        3 if is_file => {
            async { fs.write(&fs.open(file).await?.0, WriteAt::End, &[3; 5000]).await.map(drop) }.await
        }
        4 => match pick(&entries(fs, to).await.unwrap()) {
            Some((other, ..)) => {
                fs.rename(from, name, to, other.as_bytes(), Rename::Exchange).await.map(drop)
            }
            None => Ok(()),
        },
        5 => fs.rename(from, name, from, new.as_bytes(), Rename::NoReplace).await.map(drop),
        _ => fs.rename(from, name, to, new.as_bytes(), Rename::NoReplace).await.map(drop),
    };
    assert!(
        matches!(outcome, Ok(()) | Err(Error::NotFound | Error::Stale | Error::Invalid | Error::IsDirectory)),
        "{outcome:?}"
    );
}

/// Adds the quota of a tree and removes it, while three nodes keep changing it, and one that is asked may die.
fn add_and_remove_under_load(seed: u64) {
    on_volume_with_slots(seed, 6, 256 * MIB, async |rig| {
        let workers = join_all((0..3).map(|_| rig.mount())).await;
        let dirs: Rc<[FileId]> = workers[0].run(async |fs| plant(fs, "show").await).await.into();
        let (top, has_outer) = (dirs[0], seed % 2 == 1);
        if has_outer {
            workers[0].run(async |fs| set(fs, fs.root(), files(100_000)).await).await;
        }
        for adds in [true, false] {
            let (admin, goes_on) = (rig.mount().await, Rc::new(Cell::new(true)));
            let jobs: Vec<_> = (workers.iter().cycle().take(6))
                .map(|node| {
                    let (dirs, goes_on) = (dirs.clone(), goes_on.clone());
                    node.run(async move |fs| {
                        while goes_on.get() {
                            meddle(fs, &dirs).await;
                        }
                    })
                })
                .collect();
            sleep(Duration::from_millis(20)).await;
            let ask = admin.run(async move |fs| match adds {
                true => fs.set_quota(top, files(100_000)).await.unwrap(),
                false => fs.remove_quota(top).await.unwrap(),
            });
            ask.await;
            if seed % 4 >= 2 {
                sleep(Duration::from_micros(random() % 30_000)).await;
                rig.kill(&admin);
            }
            workers[1].run(async |fs| until_relabelled(fs).await).await;
            goes_on.set(false);
            join_all(jobs).await;
            sleep(Duration::from_secs(8)).await;
            let check = workers[2].run(async move |fs| {
                let quotas = fs.report_quotas(fs.root()).await.unwrap();
                let named = count_below(fs, top).await;
                let expected = [has_outer.then_some(named + 1), adds.then_some(named)];
                let found: Vec<_> = quotas.iter().map(|quota| quota.used.files).collect();
                assert_eq!(
                    found,
                    expected.into_iter().flatten().collect::<Vec<_>>(),
                    "seed {seed}: {quotas:?}"
                );
            });
            check.await;
        }
    });
}

#[test]
fn no_file_escapes_a_relabelling_and_no_rename_within_the_tree_fails() {
    let seeds = std::env::var("ALLMEND_QUOTA_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(add_and_remove_under_load);
}

#[test]
fn a_death_at_any_step_of_the_first_quota_leaves_it_to_be_finished_or_set_again() {
    let steps = [
        "fs.grow.before_telling",
        "fs.quota.before_making_file",
        "fs.quota.before_mapping_counters",
        "fs.quota.before_telling",
        "fs.quota.between_steps",
        "fs.quota.before_finishing",
    ];
    for step in steps {
        on_volume(256 * MIB, async |rig| {
            let (survivor, admin) = (rig.mount().await, rig.mount().await);
            let top = survivor.run(async |fs| plant(fs, "show").await[0]).await;
            let trap = Trap::set(step, Fault::Kill);
            admin.run(async move |fs| fs.set_quota(top, files(100)).await);
            trap.sprung().await;
            rig.kill(&admin);
            let test = survivor.run(async move |fs| {
                set(fs, top, files(100)).await;
                assert_eq!(fill(fs, top, "late", 0).await, 8, "{step}");
            });
            test.await;
        });
    }
}

#[test]
fn a_file_with_names_on_both_sides_is_charged_to_the_tree_and_can_be_renamed_on_either() {
    on_volume(256 * MIB, async |rig| {
        let test = rig.mount().await.run(async |fs| {
            let (root, dir) = (fs.root(), mkdir(fs, fs.root(), "show").await);
            fs.link(put(fs, root, "outside", b"both").await.unwrap(), dir, b"inside").await.unwrap();
            fs.make(dir, b"pipe", NewFile::of(FileKind::Fifo, 0o600)).await.unwrap();
            set(fs, dir, files(10)).await;
            fs.rename(root, b"outside", root, b"renamed", Rename::NoReplace).await.unwrap();
            fs.rename(dir, b"inside", dir, b"renamed", Rename::NoReplace).await.unwrap();
            assert_eq!(quota_of(fs, dir).await.used.files, 2);
        });
        test.await;
    });
}

/// Its kernel makes no other move between directories meanwhile.
#[test]
fn a_folder_that_is_moved_during_a_count_is_not_counted_inside_its_rename() {
    allmend_env::known_bug("renames-of-directories-queue-for-one-turn", "the rename took", || {
        on_volume(256 * MIB, async |rig| {
            let test = rig.mount().await.run(async |fs| {
                let top = mkdir(fs, fs.root(), "show").await;
                let [folder, done] = [mkdir(fs, top, "folder").await, mkdir(fs, top, "done").await];
                for shot in 0..100 {
                    put(fs, mkdir(fs, folder, &shot.to_string()).await, "frame", b"").await.unwrap();
                }
                let slow = Fault::Delay(Duration::from_millis(100));
                allmend_env::sim::on_failpoint(move |_, name| {
                    (name == "fs.quota.between_steps").then_some(slow)
                });
                fs.set_quota(top, files(1000)).await.unwrap();
                sleep(Duration::from_secs(3)).await;
                let began = allmend_env::now();
                fs.rename(top, b"folder", done, b"folder", Rename::Replace).await.unwrap();
                assert!(began.elapsed() < Duration::from_secs(1), "the rename took {:?}", began.elapsed());
                until_relabelled(fs).await;
            });
            test.await;
        });
    });
}
