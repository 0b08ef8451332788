//! Sizes, modes, owners and counts of links.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{ROUNDS, open_cached, read_at, read_write};
use crate::common::{Farm, contents, open_direct, wait_until};

#[test]
fn sizes_stay_current_while_a_truncate_on_the_same_node_is_waiting() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "file"), contents(0, 3000)).unwrap();
    let (reader, writer) = (open_cached(&farm, 1, "file"), &read_write(&farm.path(0, "file")));
    let (truncater, direct) =
        (read_write(&farm.path(1, "file")), open_direct(&farm.path(1, "file")).unwrap());
    farm.node(1).set_failpoints("fuse.setattr.begin hold");
    let read = |file| read_at(file, 0, 1 << 16).len() as u64;
    let (seen, last_read) = std::thread::scope(|scope| {
        scope.spawn(|| truncater.set_len(1).unwrap());
        farm.node(1).wait_for_failpoint("fuse.setattr.begin");
        let seen = [(9000, &reader), (20_000, &reader), (5000, &direct)].map(|(len, file)| {
            let resize = scope.spawn(move || writer.set_len(len).unwrap());
            match len {
                // A cut returns only after the truncate that is held.
                5000 => wait_until("the cut", || writer.metadata().unwrap().len() == len),
                _ => resize.join().unwrap(),
            }
            ([reader.metadata().unwrap().len(), reader.metadata().unwrap().len()], read(file))
        });
        // The kernel takes no smaller size meanwhile, so a cached read waits. Any other call gives up on that after 10 s.
        let last_read = scope.spawn(|| read(&reader));
        std::thread::sleep(std::time::Duration::from_secs(13));
        farm.node(1).set_failpoints("");
        (seen, last_read.join().unwrap())
    });
    assert_eq!(seen, [([9000; 2], 9000), ([20_000; 2], 20_000), ([5000; 2], 5000)]);
    assert!([5000, 1].contains(&last_read), "{last_read} bytes were read");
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
fn a_new_size_reaches_the_kernel_though_the_lock_is_recalled_at_once() {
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
fn a_new_owner_that_another_node_has_seen_shows_on_the_node_whose_chown_is_still_under_way() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "frame"), "").unwrap();
    let [here, there] = [0, 1].map(|node| File::open(farm.path(node, "frame")).unwrap());
    let owner = |file: &File| file.metadata().unwrap().uid();
    for uid in 7000..7012 {
        // The kernel is given a timeout only for attributes that have stood for a while.
        let began = std::time::Instant::now();
        while began.elapsed().as_millis() < 450 {
            owner(&here);
        }
        std::thread::scope(|scope| {
            scope.spawn(|| fchown(&here, Some(uid), None).unwrap());
            while owner(&there) != uid {}
            assert_eq!(owner(&here), uid);
        });
    }
    drop((here, there));
    farm.finish();
}
