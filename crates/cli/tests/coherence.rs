//! Whatever returned on one node is seen on another, with the kernel's caches full.
//!
//! Each test first has the reader cache the old answer. The last shows that the others would
//! notice if the kernel were not made to forget.

mod common;

use std::fs::{self, File, FileTimes, Permissions};
use std::io::{ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use common::{Farm, Mapping, Setup, contents, cores, in_parallel, wait_until};

const ROUNDS: usize = 40;

/// Runs `test` with all of this kernel's help, and with only what Linux 5.14 offers.
fn on_every_kernel(nodes: usize, test: impl Fn(&Farm)) {
    for mount_options in [vec![], vec!["--oldest-kernel"]] {
        let farm = Farm::with(nodes, Setup { mount_options, ..Setup::default() });
        test(&farm);
        farm.finish();
    }
}

fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// A descriptor that uses the page cache, which it would not if opened just after a change elsewhere.
fn open_cached(farm: &Farm, node: usize, name: &str) -> File {
    let mut found = None;
    wait_until("the file to count as quiet", || {
        let file = found.insert(File::open(farm.path(node, name)).unwrap());
        file.read_at(&mut [0], 0).unwrap();
        let before = farm.node(node).counter("/fuse/calls/read");
        file.read_at(&mut [0], 0).unwrap();
        farm.node(node).counter("/fuse/calls/read") == before
    });
    found.unwrap()
}

fn read_at(file: &File, offset: usize, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    let len = file.read_at(&mut bytes, offset as u64).unwrap();
    bytes[..len].to_vec()
}

fn list(path: &Path) -> Vec<String> {
    let names = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut names: Vec<_> = names.collect();
    names.sort();
    names
}

fn put_back_times(path: &Path) {
    let times = FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH).set_modified(SystemTime::UNIX_EPOCH);
    File::open(path).unwrap().set_times(times).unwrap();
}

/// Has node 0 `write` versions 1 to `versions`, while threads `read`, given the newest version confirmed so far.
fn race(versions: u64, write: impl Fn(u64) + Sync, read: impl Fn(u64) + Sync) {
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let (confirmed, done) = (AtomicU64::new(0), AtomicBool::new(false));
    in_parallel(1 + cores().clamp(2, 4), |thread| {
        let _done = Done(&done);
        while !done.load(SeqCst) {
            let version = confirmed.load(SeqCst);
            if thread > 0 {
                read(version);
            } else if version < versions {
                write(version + 1);
                confirmed.store(version + 1, SeqCst);
            } else {
                break;
            }
        }
    });
}

#[test]
fn an_open_descriptor_a_fresh_open_and_stat_see_every_write() {
    on_every_kernel(2, |farm| {
        fs::write(farm.path(0, "file"), "start").unwrap();
        let (reader, writer) = (open_cached(farm, 1, "file"), read_write(&farm.path(0, "file")));
        for round in 0..ROUNDS {
            // Inline, a few pages, and shorter again.
            let data = contents(round as u64, [100, 9000, 70_000, 5000][round % 4] + round);
            writer.write_all_at(&data, 0).unwrap();
            writer.set_len(data.len() as u64).unwrap();
            let checks: [&dyn Fn(); 4] = [
                &|| assert!(read_at(&reader, 0, 1 << 17) == data, "round {round}"),
                &|| assert!(fs::read(farm.path(1, "file")).unwrap() == data, "round {round}"),
                &|| assert_eq!(fs::metadata(farm.path(1, "file")).unwrap().len(), data.len() as u64),
                &|| assert_eq!(reader.metadata().unwrap().len(), data.len() as u64),
            ];
            // Whichever comes first gets no help from the others.
            (0..4).for_each(|check| checks[(round / 4 + check) % 4]());
        }
    });
}

#[test]
fn sizes_stay_current_while_a_truncate_on_the_same_node_is_waiting() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "file"), contents(0, 3000)).unwrap();
    let (reader, writer) = (open_cached(&farm, 1, "file"), read_write(&farm.path(0, "file")));
    let truncater = read_write(&farm.path(1, "file"));
    farm.node(1).set_failpoints("fuse.setattr.begin hold");
    let seen = std::thread::scope(|scope| {
        scope.spawn(|| truncater.set_len(1).unwrap());
        farm.node(1).wait_for_failpoint("fuse.setattr.begin");
        let seen = [9000, 20_000, 5000].map(|len| {
            writer.set_len(len).unwrap();
            let stats = [reader.metadata().unwrap().len(), reader.metadata().unwrap().len()];
            let asked = farm.node(1).counter("/fuse/calls/getattr");
            let read = scope.spawn(|| read_at(&reader, 0, 1 << 16).len() as u64);
            // A read that the kernel would take too far has to wait for the truncate.
            let is_waiting = || len == 5000 && farm.node(1).counter("/fuse/calls/getattr") > asked + 1;
            wait_until("the read to end or wait", || read.is_finished() || is_waiting());
            (stats, read)
        });
        farm.node(1).set_failpoints("");
        seen.map(|(stats, read)| (stats, read.join().unwrap()))
    });
    assert_eq!(seen[..2], [([9000; 2], 9000), ([20_000; 2], 20_000)]);
    assert!(matches!(seen[2], ([5000, 5000], 5000 | 1)), "{seen:?}");
    assert_eq!(reader.metadata().unwrap().len(), 1);
}

#[test]
fn stat_shows_growth_elsewhere_while_a_call_on_the_same_node_is_growing_the_file() {
    let farm = Farm::new(2);
    for failpoint in ["fuse.setattr.begin", "fuse.allocate.begin"] {
        fs::write(farm.path(0, failpoint), contents(0, 100)).unwrap();
        let grower = read_write(&farm.path(1, failpoint));
        read_write(&farm.path(0, failpoint)).set_len(200).unwrap();
        farm.node(1).set_failpoints(&format!("{failpoint} hold"));
        let seen = std::thread::scope(|scope| {
            scope.spawn(|| match failpoint {
                "fuse.setattr.begin" => grower.set_len(300).unwrap(),
                _ => rustix::fs::fallocate(&grower, rustix::fs::FallocateFlags::empty(), 0, 300).unwrap(),
            });
            farm.node(1).wait_for_failpoint(failpoint);
            let seen = [fs::metadata(farm.path(1, failpoint)), grower.metadata()];
            farm.node(1).set_failpoints("");
            seen.map(|metadata| metadata.unwrap().len())
        });
        assert_eq!((seen, grower.metadata().unwrap().len()), ([200; 2], 300), "at {failpoint}");
    }
    farm.finish();
}

#[test]
fn new_contents_show_even_with_the_same_size_and_times() {
    on_every_kernel(2, |farm| {
        fs::write(farm.path(0, "file"), contents(0, 20_000)).unwrap();
        put_back_times(&farm.path(0, "file"));
        let reader = open_cached(farm, 1, "file");
        for round in 1..ROUNDS {
            // The reader's own node takes its turn as the writer.
            let (path, data) = (farm.path(round % 2, "file"), contents(round as u64, 20_000));
            File::options().write(true).open(&path).unwrap().write_all(&data).unwrap();
            put_back_times(&path);
            assert!(read_at(&reader, 0, 20_000) == data, "round {round}");
        }
    });
}

#[test]
fn a_mapping_sees_writes_without_any_call() {
    on_every_kernel(2, |farm| {
        fs::write(farm.path(0, "file"), [0; 3 * 4096]).unwrap();
        let mapping = Mapping::new(&File::open(farm.path(1, "file")).unwrap(), 3 * 4096, false);
        let writer = read_write(&farm.path(0, "file"));
        for round in 1..ROUNDS as u8 {
            assert_eq!(mapping.get(5000), round - 1);
            writer.write_all_at(&[round], 5000).unwrap();
            assert_eq!(mapping.get(5000), round);
        }
    });
}

#[test]
fn dirty_mapped_pages_survive_their_lock_being_taken() {
    on_every_kernel(2, |farm| {
        fs::write(farm.path(0, "file"), [0; 2 * 4096]).unwrap();
        let mapping = Mapping::new(&read_write(&farm.path(0, "file")), 2 * 4096, true);
        let other = read_write(&farm.path(1, "file"));
        for round in 1..ROUNDS as u8 {
            mapping.set(0, round);
            other.write_all_at(&[round], 4096).unwrap();
            assert_eq!((mapping.get(0), mapping.get(4096)), (round, round));
            mapping.sync();
            assert_eq!(read_at(&other, 0, 1), [round]);
        }
    });
}

#[test]
fn names_that_come_go_and_change_show_in_lookups_and_listings() {
    let farm = Farm::new(2);
    // A fresh directory each time, since names are not cached in one that has just changed.
    for round in 0..ROUNDS {
        let path = |node, name: &str| farm.path(node, format!("{round}/{name}"));
        let maker = round % 2;
        fs::create_dir_all(path(maker, "inner")).unwrap();
        for name in ["removed", "replaced", "spare", "kept"] {
            fs::write(path(maker, name), name).unwrap();
        }
        put_back_times(&path(maker, ""));
        let kept = File::open(path(1, "kept")).unwrap();
        assert!(!path(1, "new").exists() && path(1, "removed").exists() && path(1, "inner").exists());
        assert_eq!(fs::read(path(1, "replaced")).unwrap(), b"replaced");
        assert_eq!(list(&path(1, "")), ["inner", "kept", "removed", "replaced", "spare"]);

        fs::write(path(0, "new"), "").unwrap();
        fs::hard_link(path(0, "replaced"), path(0, "old")).unwrap();
        fs::rename(path(0, "spare"), path(0, "replaced")).unwrap();
        fs::rename(path(0, "removed"), path(0, "inner/removed")).unwrap();
        fs::rename(path(0, "inner"), path(0, "moved")).unwrap();
        put_back_times(&path(0, ""));

        assert_eq!(list(&path(1, "")), ["kept", "moved", "new", "old", "replaced"]);
        assert!(path(1, "new").exists() && !path(1, "removed").exists() && !path(1, "inner").exists());
        assert_eq!(fs::read(path(1, "replaced")).unwrap(), b"spare");
        let link = fs::read_link(format!("/proc/self/fd/{}", kept.as_raw_fd())).unwrap();
        assert_eq!(link, path(1, "kept"), "a name that did not change must not be dropped");
    }
    assert!(farm.node(1).counter("/fuse/names_dropped") > 0, "no name was ever cached");
    farm.finish();
}

#[test]
fn a_name_made_or_moved_here_follows_changes_elsewhere() {
    let farm = Farm::new(2);
    for round in 0..ROUNDS {
        let path = |node, name: &str| farm.path(node, format!("{round}/{name}"));
        fs::create_dir_all(path(0, "from/dir")).unwrap();
        fs::create_dir(path(0, "to")).unwrap();
        fs::write(path(0, "from/file"), "").unwrap();
        fs::hard_link(path(0, "from/file"), path(0, "to/link")).unwrap();
        for name in ["file", "dir"] {
            fs::rename(path(0, &format!("from/{name}")), path(0, &format!("to/{name}"))).unwrap();
        }
        for name in ["to/file", "to/dir", "to/link"] {
            assert!(path(0, name).exists());
            fs::rename(path(1, name), path(1, &format!("{name}.moved"))).unwrap();
            assert!(!path(0, name).exists(), "{name} in round {round}");
        }
    }
    farm.finish();
}

#[test]
fn the_holder_of_a_hot_directory_sees_the_changes_that_it_makes_for_others() {
    let farm = Farm::new(3);
    let served = || (0..3).map(|node| farm.node(node).counter("/fs/swaps_served")).sum::<u64>();
    let mut dirs = 0..;
    wait_until("holders to have made many changes", || {
        let dir = dirs.next().unwrap();
        let path = |node, name: &str| farm.path(node, format!("{dir}/{name}"));
        fs::create_dir(path(0, "")).unwrap();
        // Node 1 is new to the directory, and becomes its holder by changing it just after node 0.
        for node in [0, 1] {
            File::create(path(node, &node.to_string())).unwrap();
        }
        assert!(!path(1, "name").exists());
        File::create(path(2, "name")).unwrap();
        assert!(path(1, "name").exists());
        fs::remove_file(path(2, "1")).unwrap();
        assert!(!path(1, "1").exists());
        assert_eq!(list(&path(1, "")), ["0", "name"]);
        served() >= ROUNDS as u64
    });
    farm.finish();
}

#[test]
fn a_caller_that_keeps_a_false_name_from_being_dropped_is_sent_back() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    let mut dirs = 0..;
    // The name has to be changed before it times out, which a busy machine may not manage at once.
    wait_until("a caller to be sent back", || {
        let dir = dirs.next().unwrap().to_string();
        let (here, there) = (node.path(&dir), farm.path(0, &dir));
        // Made here, since no names are cached in a directory that another node has just changed.
        fs::create_dir(&here).unwrap();
        assert!(!here.join("name").exists());
        let (lookups, opened) = (node.counter("/fuse/calls/lookup"), File::open(&here).unwrap());
        node.set_failpoints("fuse.lookup.begin hold");
        std::thread::scope(|scope| {
            // It locks the directory, looks its name up, and only then checks the permissions.
            scope.spawn(|| rustix::fs::mkdirat(&opened, "made", 0o777.into()).unwrap());
            wait_until("the lookup to arrive", || node.counter("/fuse/calls/lookup") > lookups);
            File::create(there.join("name")).unwrap();
            node.set_failpoints("");
        });
        assert!(here.join("name").exists() && there.join("made").exists());
        node.counter("/fuse/callers_sent_back") > 0
    });
    farm.finish();
}

#[test]
fn modes_owners_and_link_counts_show_and_are_enforced() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "file"), "secret").unwrap();
    for round in 1..ROUNDS as u32 {
        let old = fs::metadata(farm.path(1, "file")).unwrap();
        fs::set_permissions(farm.path(0, "file"), Permissions::from_mode(round)).unwrap();
        std::os::unix::fs::chown(farm.path(0, "file"), Some(round), None).unwrap();
        fs::hard_link(farm.path(0, "file"), farm.path(0, round.to_string())).unwrap();
        let new = fs::metadata(farm.path(1, "file")).unwrap();
        assert_eq!((new.mode() & 0o7777, new.uid(), new.nlink()), (round, round, old.nlink() + 1));
        assert_eq!(new.ino(), fs::metadata(farm.path(0, "file")).unwrap().ino());
    }
    farm.shell(
        "guest() { setpriv --reuid 7000 --regid 7000 --clear-groups \"$@\"; }
         for _ in 1 2 3; do
             chmod 644 0/file; guest cat 1/file
             chmod 600 0/file; if guest cat 1/file; then exit 1; fi
         done
         chmod 6777 0/file; stat 1/file; guest sh -c 'echo more >> 1/file'
         [ $(stat -c %a 1/file) = 777 ]; [ $(stat -c %a 0/file) = 777 ]",
    );
    farm.finish();
}

#[test]
fn followers_of_a_growing_file_never_fall_behind_a_confirmed_append() {
    on_every_kernel(2, |farm| {
        fs::write(farm.path(0, "log"), 0u64.to_be_bytes()).unwrap();
        let reader = open_cached(farm, 1, "log");
        let writer = File::options().append(true).open(farm.path(0, "log")).unwrap();
        race(
            1500,
            |version| (&writer).write_all(&version.to_be_bytes()).unwrap(),
            |version| assert_eq!(read_at(&reader, version as usize * 8, 8), version.to_be_bytes()),
        );
    });
}

#[test]
fn readers_with_pages_in_flight_neither_block_a_writer_nor_miss_its_writes() {
    const PAGES: u64 = 64;
    on_every_kernel(2, |farm| {
        fs::write(farm.path(0, "file"), vec![0; PAGES as usize * 4096]).unwrap();
        let reader = open_cached(farm, 1, "file");
        let (writer, rival) = (read_write(&farm.path(0, "file")), read_write(&farm.path(1, "file")));
        let offset = |version: u64| version * 7 % PAGES * 4096;
        race(
            300,
            |version| writer.write_all_at(&version.to_be_bytes(), offset(version)).unwrap(),
            |version| {
                if version % 50 == 0 {
                    rival.write_all_at(b"part of a page", offset(version + 1) + 100).unwrap();
                }
                let seen =
                    u64::from_be_bytes(read_at(&reader, offset(version) as usize, 8).try_into().unwrap());
                assert!(seen >= version, "read {seen} after {version} was confirmed");
            },
        );
    });
}

#[test]
fn a_name_being_replaced_is_never_missing_or_old() {
    let farm = Farm::new(3);
    fs::write(farm.path(0, "asset"), "0").unwrap();
    race(
        1000,
        |version| {
            fs::write(farm.path(0, "asset.part"), version.to_string()).unwrap();
            fs::rename(farm.path(0, "asset.part"), farm.path(0, "asset")).unwrap();
        },
        |version| {
            let path = farm.path(version as usize % 3, "asset");
            fs::metadata(&path).unwrap();
            let seen: u64 = fs::read_to_string(&path).unwrap().parse().unwrap();
            assert!(seen >= version, "read {seen} after {version} was confirmed");
        },
    );
    farm.finish();
}

#[test]
fn a_withheld_file_holds_up_only_its_own_callers_and_gets_no_made_up_answer() {
    let farm = Farm::new(3);
    farm.shell(
        "mkdir 0/dir; echo other > 0/dir/other; echo old > 0/dir/held; chmod 604 0/dir/held; ls 1/dir",
    );
    let held = File::options().append(true).open(farm.path(2, "dir/held")).unwrap();
    (&held).write_all(b"and new\n").unwrap();
    farm.node(2).set_failpoints("fs.handoff.before_write_back hold");

    let as_guest = |script: &str| {
        let mut command = Command::new("setpriv");
        command.args(["--reuid=7000", "--regid=7000", "--clear-groups", "sh", "-c", script]);
        command.current_dir(farm.dir());
        farm.start(command)
    };
    let asked = farm.node(1).counter("/fuse/calls/lookup");
    let scripts = ["cat mnt/1/dir/held", "stat -c '%s %a %u' mnt/1/dir/held", "chmod 666 mnt/1/dir/held"];
    let [cat, stat, chmod] = scripts.map(as_guest);
    wait_until("all to be past their lookups", || {
        let node = farm.node(1);
        node.counter("/fuse/calls/lookup") >= asked + 3 && node.counter("/fuse/unanswered") == 3
    });
    // Making a name takes the directory's lock in the kernel, which a waiting lookup would hold.
    fs::write(farm.path(1, "dir/made"), fs::read(farm.path(1, "dir/other")).unwrap()).unwrap();

    farm.node(2).set_failpoints("");
    assert!(cat.wait().success() && stat.wait().success() && !chmod.wait().success());
    assert_eq!((cat.log().as_str(), stat.log().as_str()), ("old\nand new\n", "12 604 0\n"));
    drop(held);
    farm.finish();
}

#[test]
fn a_paused_node_answers_nothing_stale_from_the_kernel() {
    let farm = Farm::new(3);
    fs::write(farm.path(0, "file"), "old").unwrap();
    let reader = open_cached(&farm, 1, "file");
    assert!(!farm.path(1, "absent").exists());
    farm.node(1).pause();

    fs::write(farm.path(0, "file"), "new!").unwrap();
    fs::write(farm.path(0, "absent"), "").unwrap();
    let asking = AtomicU64::new(0);
    in_parallel(4, |thread| {
        asking.fetch_add(1, SeqCst);
        match thread {
            0 => {
                let mut bytes = [0; 4];
                assert!(reader.read_at(&mut bytes, 0).is_err() || &bytes == b"new!", "{bytes:?}");
            }
            1 => assert!(reader.metadata().map_or(true, |metadata| metadata.len() == 4)),
            2 => assert_ne!(
                fs::metadata(farm.path(1, "absent")).err().map(|e| e.kind()),
                Some(ErrorKind::NotFound)
            ),
            _ => {
                wait_until("the others to ask", || asking.load(SeqCst) == 4);
                // A kernel that still trusts its caches answers long before this is done.
                farm.must(["status", &farm.url()]);
                farm.node(1).resume();
            }
        }
    });
}

#[test]
fn without_invalidation_reads_would_be_stale() {
    let farm = Farm::new(1);
    farm.spawn(1, |command| _ = command.env("ALLMEND_PLANT", "no-invalidation")).wait_until_mounted();
    fs::write(farm.path(0, "file"), "old").unwrap();
    put_back_times(&farm.path(0, "file"));
    let reader = open_cached(&farm, 1, "file");
    read_write(&farm.path(0, "file")).write_all(b"new").unwrap();
    put_back_times(&farm.path(0, "file"));
    assert_eq!(read_at(&reader, 0, 3), b"old");
}

#[test]
fn a_new_size_reaches_the_kernel_though_the_lock_is_recalled_at_once() {
    use std::io::{Seek, SeekFrom};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    let farm = Farm::new(3);
    let writer = File::create(farm.path(0, "file")).unwrap();
    let [mut reader, meddler] = [1, 2].map(|node| File::open(farm.path(node, "file")).unwrap());
    let done = AtomicBool::new(false);
    let stale = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                meddler.set_modified(std::time::SystemTime::now()).unwrap();
            }
        });
        let is_stale =
            |size: &u64| writer.set_len(*size).is_err() || reader.seek(SeekFrom::End(0)).ok() != Some(*size);
        let stale = (1..2000).rev().filter(is_stale).count();
        done.store(true, Relaxed);
        stale
    });
    assert_eq!(stale, 0);
    drop((writer, reader, meddler));
    farm.finish();
}
