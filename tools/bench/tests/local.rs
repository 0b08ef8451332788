//! The driver on a local directory, which is coherent, so any complaint must be one that we caused.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use allmend_bench::workload::Kind;
use allmend_bench::{Config, Part, Progress, Record, Report, run};
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;

const NODES: usize = 4;

/// A run in which so many calls were made has used each of the busiest files many times.
const MANY_OPERATIONS: u64 = 2000;

/// Plays a scene, with its times multiplied by the argument.
///
/// A run ends by the clock, so on a machine that stalls it can end before the scene has come about. The scene then
/// returns an error, and is played for longer. What the driver must never do is asserted, and gets no second chance.
fn play(scene: impl Fn(u64) -> Result<()>) {
    // A thread needs the lock on its process's address space in order to start. Runs that go side by side start
    // hundreds, and would spend their measured time in the queue for it.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    scene(1).or_else(|_| scene(3)).or_else(|_| scene(8)).unwrap()
}

/// The same for a scene that shows how soon the driver acts. More time would excuse a slow driver, so it gets none.
fn play_in_time(scene: impl Fn() -> Result<()>) {
    play(|_| scene())
}

fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

fn config(dir: &TempDir, workload: Kind, milliseconds: u64) -> Config {
    Config {
        mounts: vec![dir.path().into(); NODES],
        name: "run".into(),
        workload,
        rate: None,
        threads_per_node: Some(1),
        warm_up: Duration::ZERO,
        duration: Duration::from_millis(milliseconds),
        one_user: false,
        sequential: false,
        warm: false,
        busy: false,
        scale: 0.02,
        seed: 1,
        part: Part { index: 0, count: 1 },
        host: "127.0.0.1".into(),
        port: 0,
        marks: Some(dir.path().join("marks")),
        keep: false,
    }
}

fn summary(record: &Record) -> Value {
    serde_json::to_value(Report::new(record)).unwrap()
}

/// Runs, calling `meddle` at the start and after each second.
fn run_and(config: &Config, mut meddle: impl FnMut(u64)) -> Value {
    let mut watch = |progress| {
        if let Progress::Measuring { second, .. } = progress {
            meddle(second);
        }
    };
    summary(&run(config, &mut watch).unwrap())
}

fn operations(report: &Value) -> u64 {
    report["operations"]["count"].as_u64().unwrap()
}

/// Asserts that the run found no fault, and fails if it made no call.
fn check_clean(report: &Value) -> Result<()> {
    for count in ["wrong_answers", "errors", "hung_calls"] {
        assert_eq!(report[count], 0, "{} on {}", report["examples"], report["workload"]);
    }
    ensure!(operations(report) > 0, "{} made no call", report["workload"]);
    Ok(())
}

fn assert_caught(report: &Value, words: &str) {
    assert!(report["wrong_answers"].as_u64() > Some(0));
    assert!(report["examples"].to_string().contains(words), "{}", report["examples"]);
}

fn mark(dir: &TempDir, event: &str) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    writeln!(File::options().append(true).open(dir.path().join("marks")).unwrap(), "{now} {event}").unwrap();
}

/// The most read asset of `farm`.
fn top_asset(dir: &TempDir) -> PathBuf {
    dir.path().join("run/assets/department0/set000/kit0/item00/publish/f0000.exr")
}

fn replace(path: &Path, bytes: &[u8]) {
    let part = path.with_extension("old.part");
    fs::write(&part, bytes).unwrap();
    fs::rename(part, path).unwrap();
}

#[test]
fn every_workload_is_clean_on_a_coherent_file_system_and_leaves_nothing() {
    for &workload in Kind::ALL {
        play(|stretch| {
            let dir = scratch();
            let report = run_and(&Config { warm: true, ..config(&dir, workload, 500 * stretch) }, |_| {});
            let worked = check_clean(&report);
            assert!(!dir.path().join("run").exists());
            worked
        });
    }
}

#[test]
fn tiles_catches_old_bytes_in_a_texture_that_is_overwritten_and_new_ones_in_one_that_is_not() {
    for (path, words) in [("paint/0.0.tx", "does not show version"), ("textures/f0000.exr", "f0000.exr is")] {
        play(|stretch| {
            let dir = scratch();
            let (path, mut old) = (dir.path().join("run").join(path), Vec::new());
            let report = run_and(&config(&dir, Kind::Tiles, 2000 * stretch), |second| {
                let file = File::options().read(true).write(true).open(&path).unwrap();
                if second == 0 {
                    old = fs::read(&path).unwrap();
                } else {
                    // The first word, which says what version a texture is, stays.
                    (0..100).for_each(|_| file.write_all_at(&old[8..], 8).unwrap());
                }
            });
            ensure!(report["wrong_answers"].as_u64() > Some(0), "nothing had changed, or was read");
            assert_caught(&report, words);
            Ok(())
        });
    }
}

#[test]
fn farm_makes_the_documented_mix_at_the_rate_asked_for() {
    play(|stretch| {
        let dir = scratch();
        let config = Config { rate: Some(10_000.0), scale: 0.1, ..config(&dir, Kind::Farm, 4000 * stretch) };
        let report = run_and(&config, |_| {});
        check_clean(&report)?;
        let (made, kept_up) = (operations(&report), report["steps_behind"] == 0);
        ensure!(kept_up || made >= 39_000, "{made} calls are too few to judge the mix by");
        let percent = |name: &str| {
            let calls = report["calls"].as_array().unwrap();
            calls.iter().find(|call| call["call"] == name).unwrap()["percent"].as_f64().unwrap()
        };
        let mix = [
            ("stat", 40.0),
            ("open", 25.0),
            ("failed lookup", 20.0),
            ("list", 3.0),
            ("readlink", 1.0),
            ("create", 3.0),
            ("close written", 3.0),
            ("unlink", 2.0),
            ("rename", 1.5),
            ("setattr", 1.0),
            ("mkdir", 0.25),
        ];
        for (name, expected) in mix {
            assert!((percent(name) - expected).abs() < 0.1 + 0.06 * expected, "{name}: {}", percent(name));
        }
        if kept_up {
            assert!((39_000 * stretch..41_000 * stretch).contains(&made), "{made}");
        }
        Ok(())
    });
}

#[test]
fn under_root_jobs_are_ordinary_users_who_do_not_own_the_assets() {
    play(|stretch| {
        let dir = scratch();
        let report = run_and(&Config { keep: true, ..config(&dir, Kind::Farm, 1000 * stretch) }, |_| {});
        check_clean(&report)?;
        ensure!(operations(&report) >= MANY_OPERATIONS);

        if report["ordinary_users"] == true {
            let frames = fs::read_dir(dir.path().join("run/shots/shot000/frames")).unwrap();
            let owners: Vec<_> = frames.map(|frame| frame.unwrap().metadata().unwrap().uid()).collect();
            let librarian = top_asset(&dir).metadata().unwrap().uid();
            assert!(librarian != 0 && !owners.contains(&0) && !owners.contains(&librarian));
            assert!(owners.iter().any(|&owner| owner != owners[0]));
        } else {
            allmend_env::skipped("it takes root to be other users");
        }
        Ok(())
    });
}

/// Harms the top asset before the load starts, and again each second, since the load replaces it.
fn assert_harm_is_caught(harm: impl Fn(&Path), words: &str) {
    play(|stretch| {
        let dir = scratch();
        let mut meddle = |progress| {
            if matches!(progress, Progress::WarmingUp | Progress::Measuring { .. }) {
                harm(&top_asset(&dir))
            }
        };
        let report = summary(&run(&config(&dir, Kind::Farm, 1000 * stretch), &mut meddle).unwrap());
        ensure!(operations(&report) >= MANY_OPERATIONS);
        assert_caught(&report, words);
        Ok(())
    });
}

#[test]
fn a_file_corrupted_behind_its_back_is_caught() {
    let corrupt =
        |path: &Path| File::options().write(true).open(path).unwrap().write_all_at(b"x", 1000).unwrap();
    assert_harm_is_caught(corrupt, "is corrupt");
}

/// Runs until the top asset has been replaced, and puts its first version back before the audit.
fn assert_revert_is_caught_after(events: &[&str]) {
    play(|stretch| {
        let (dir, seconds) = (&scratch(), stretch * stretch);
        let config = config(dir, Kind::Farm, 1000 * seconds);
        let (mut first, mut reverted) = (Vec::new(), false);
        let mut meddle = |progress| match progress {
            Progress::WarmingUp => first = fs::read(top_asset(dir)).unwrap(),
            Progress::Measuring { second, .. } if second == seconds => {
                events.iter().for_each(|event| mark(dir, event))
            }
            Progress::Auditing { done: 0, .. } if !reverted => {
                // A file's first byte is the low byte of its version.
                reverted = fs::read(top_asset(dir)).unwrap()[0] > first[0] + 1;
                replace(&top_asset(dir), &first);
            }
            _ => {}
        };
        let record = run(&config, &mut meddle).unwrap();
        ensure!(reverted, "the asset was never replaced");
        assert_caught(&summary(&record), "f0000.exr shows Version");
        Ok(())
    });
}

#[test]
fn a_file_reverted_behind_its_back_is_caught() {
    assert_revert_is_caught_after(&[]);
}

#[test]
fn deaths_do_not_excuse_losing_what_other_nodes_had_seen() {
    assert_revert_is_caught_after(&["kill 0", "kill 1", "kill 2"]);
}

#[test]
fn a_file_deleted_behind_its_back_is_caught() {
    assert_harm_is_caught(|path| drop(fs::remove_file(path)), "shows Absent");
}

#[test]
fn nodes_go_down_and_come_back_as_marked() {
    play_in_time(|| {
        let dir = scratch();
        let config = Config { rate: Some(5000.0), ..config(&dir, Kind::Farm, 3000) };
        let report = run_and(&config, |second| match second {
            1 => ["kill 1", "kill 2"].iter().for_each(|event| mark(&dir, event)),
            2 => ["up 1", "up 2", "note both back"].iter().for_each(|event| mark(&dir, event)),
            _ => {}
        });
        check_clean(&report)?;
        let fault = &report["faults"][0];
        assert_eq!(fault["nodes"], serde_json::json!([1, 2]));
        ensure!(fault["back_at_s"].is_f64() && fault["waits"]["Changed"]["calls"].as_u64() > Some(0));
        ensure!(report["steps_skipped"].as_u64() > Some(0));
        Ok(())
    });
}

#[test]
fn steps_that_are_stuck_on_one_file_do_not_hold_up_the_others() {
    play_in_time(|| {
        let dir = scratch();
        let config = Config { rate: Some(3000.0), ..config(&dir, Kind::Farm, 3000) };
        // A lease makes every open of the file wait until it is given up.
        let (mut leased, mut operations_while_stuck) = (None, 0);
        let mut meddle = |progress| match progress {
            Progress::Measuring { second: 0, .. } => leased = Some(lease(&top_asset(&dir))),
            Progress::Measuring { second: 3, operations, .. } => {
                (operations_while_stuck, leased) = (operations, None)
            }
            _ => {}
        };
        let report = summary(&run(&config, &mut meddle).unwrap());
        check_clean(&report)?;
        ensure!(
            report["peak_threads"].as_u64() > Some(100),
            "more steps were stuck than the pool began with"
        );
        ensure!(operations_while_stuck > 0);
        Ok(())
    });
}

#[test]
fn jobs_that_run_in_sequence_are_all_captured_by_one_stuck_file_and_lose_that_time() {
    play_in_time(|| {
        let dir = scratch();
        let config = Config { rate: Some(3000.0), sequential: true, ..config(&dir, Kind::Farm, 3000) };
        let (mut leased, mut operations_while_stuck) = (None, u64::MAX);
        let mut meddle = |progress| match progress {
            Progress::WarmingUp => leased = Some(lease(&top_asset(&dir))),
            Progress::Measuring { second: 3, operations, .. } => {
                (operations_while_stuck, leased) = (operations, None)
            }
            _ => {}
        };
        let report = summary(&run(&config, &mut meddle).unwrap());
        check_clean(&report)?;
        assert_eq!(report["peak_threads"], NODES);
        ensure!(operations_while_stuck == 0);
        ensure!(report["job_time_lost_s"].as_f64() > Some(NODES as f64));
        Ok(())
    });
}

#[test]
fn a_name_that_all_nodes_rename_onto_is_caught_going_back() {
    play(|stretch| {
        let dir = scratch();
        let (name, mut first) = (dir.path().join("run/shared/latest0"), Vec::new());
        let mut meddle = |progress| match progress {
            Progress::WarmingUp => first = fs::read(&name).unwrap(),
            Progress::Auditing { done: 0, .. } => replace(&name, &first),
            _ => {}
        };
        let report = summary(&run(&config(&dir, Kind::Renames, 1000 * stretch), &mut meddle).unwrap());
        ensure!(operations(&report) >= MANY_OPERATIONS);
        assert_caught(&report, "had replaced");
        Ok(())
    });
}

#[allow(unsafe_code)]
fn lease(path: &Path) -> File {
    let file = File::open(path).unwrap();
    // SAFETY: plain calls on a descriptor that we own. The signal that asks for the lease back is ignored.
    unsafe {
        libc::signal(libc::SIGIO, libc::SIG_IGN);
        while libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK) != 0 {
            assert_eq!(std::io::Error::last_os_error().kind(), std::io::ErrorKind::WouldBlock);
        }
    }
    file
}

#[test]
fn two_drivers_share_a_run_and_their_records_merge() {
    play(|stretch| {
        let dir = scratch();
        let part = |index| {
            let config =
                Config { part: Part { index, count: 2 }, ..config(&dir, Kind::Farm, 1000 * stretch) };
            let text = serde_json::to_string(&run(&config, &mut |_| {}).unwrap()).unwrap();
            serde_json::from_str::<Record>(&text).unwrap()
        };
        let parts = std::thread::scope(|scope| {
            let other = scope.spawn(|| part(1));
            vec![part(0), other.join().unwrap()]
        });
        let count = |record: &Record| operations(&summary(record));
        let sum: u64 = parts.iter().map(count).sum();
        let whole = Record::merge(parts).unwrap();
        check_clean(&summary(&whole))?;
        assert_eq!((count(&whole), &summary(&whole)["nodes"]), (sum, &Value::from(2 * NODES)));
        assert!(Report::new(&whole).svg().contains("farm on 8 nodes"));
        Ok(())
    });
}

/// Runs two drivers with one mount each, and calls `meddle` once the second has finished its setup.
fn on_two_machines(config: &Config, mounts: [&Path; 2], meddle: impl Fn() + Sync) -> Value {
    let part = |index: usize| {
        let config =
            Config { part: Part { index, count: 2 }, mounts: vec![mounts[index].into()], ..config.clone() };
        let mut watch = |progress| match progress {
            Progress::WarmingUp if index == 1 => meddle(),
            _ => {}
        };
        run(&config, &mut watch).unwrap()
    };
    let parts =
        std::thread::scope(|scope| [0, 1].map(|i| scope.spawn(move || part(i))).map(|t| t.join().unwrap()));
    summary(&Record::merge(parts.into()).unwrap())
}

#[test]
fn every_workload_is_clean_with_one_mount_on_each_machine() {
    for &workload in Kind::ALL {
        play(|stretch| {
            let dir = scratch();
            let report = on_two_machines(&config(&dir, workload, 300 * stretch), [dir.path(); 2], || {});
            check_clean(&report)?;
            if [Kind::Farm, Kind::Hotdir, Kind::Mixed, Kind::Private].contains(&workload) {
                ensure!(report["answers_across_machines"].as_u64() > Some(0), "{workload}");
            }
            Ok(())
        });
    }
}

#[test]
fn no_machine_audits_while_another_still_writes() {
    play(|stretch| {
        let dir = scratch();
        let has_measured = AtomicBool::new(false);
        let part = |index: usize| {
            let config = Config {
                part: Part { index, count: 2 },
                mounts: vec![dir.path().into()],
                ..config(&dir, Kind::Private, [1000, 3000][index] * stretch)
            };
            let mut watch = |progress| match progress {
                Progress::Measuring { second, .. } if second == 3 * stretch => {
                    has_measured.store(true, SeqCst)
                }
                Progress::Auditing { .. } => {
                    assert!(has_measured.load(SeqCst), "part {index} audits too soon")
                }
                _ => {}
            };
            run(&config, &mut watch).unwrap()
        };
        let parts = std::thread::scope(|scope| {
            [0, 1].map(|i| scope.spawn(move || part(i))).map(|t| t.join().unwrap())
        });
        parts.map(|record| check_clean(&summary(&record))).into_iter().collect::<Result<()>>()?;
        Ok(())
    });
}

#[test]
fn a_machine_that_sees_only_its_own_changes_is_caught() {
    if !rustix::process::geteuid().is_root() {
        return allmend_env::skipped("it takes root to mount");
    }
    play(|stretch| {
        let (dir, second) = (scratch(), scratch());
        let shell = |script: &str| {
            let mut command = std::process::Command::new("sh");
            assert!(
                command
                    .args(["-ec", script, "-"])
                    .args([dir.path(), second.path()])
                    .status()
                    .unwrap()
                    .success()
            );
        };
        shell("mount --bind $1 $2; mount --make-private $2");
        let config = Config { rate: Some(2000.0), ..config(&dir, Kind::Farm, 2000 * stretch) };
        // From here on the second machine has a copy of the frames, which it alone changes.
        let split = "cd $2/run/shots/shot000; cp -a frames $1/copy || true; mount --bind $1/copy frames";
        let report = on_two_machines(&config, [dir.path(), second.path()], || shell(split));
        shell("umount --lazy $2");
        let examples = report["examples"].as_array().unwrap().iter().filter_map(Value::as_str);
        let mut of_second = examples.filter(|example| example.contains("node 1: wrong answer"));
        ensure!(of_second.any(|example| example.ends_with("by node 0")), "{}", report["examples"]);
        Ok(())
    });
}
