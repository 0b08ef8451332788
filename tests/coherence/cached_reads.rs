//! Reads and shared mappings through read-only descriptors, which use the page cache.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;

use super::contents::on_every_kernel;
use super::{race, read_at};
use crate::common::{Farm, Mapping, contents, open_direct, wait_until};
use crate::rejoining::rig::{FAULTS, Fault, Rig};

#[test]
fn a_file_can_be_mapped_shared_however_fresh_it_is() {
    on_every_kernel(2, |farm| {
        let mut writer = File::create(farm.path(0, "file")).unwrap();
        writer.write_all(b"a").unwrap();
        let mappings =
            [0, 1].map(|node| Mapping::new(&File::open(farm.path(node, "file")).unwrap(), 2, false));
        assert_eq!(mappings.each_ref().map(|it| it.get(0)), [b'a'; 2]);
        writer.write_all(b"b").unwrap();
        writer.write_all_at(b"c", 0).unwrap();
        assert_eq!(mappings.each_ref().map(|it| [it.get(0), it.get(1)]), [*b"cb"; 2]);
    });
}

#[test]
fn reading_again_fills_no_page_unless_the_descriptor_is_direct() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "file"), contents(1, 50_000)).unwrap();
    let reads_through = |file: File| {
        let before = farm.node(0).counter("/fuse/calls/read");
        assert!(read_at(&file, 0, 1 << 16) == contents(1, 50_000));
        farm.node(0).counter("/fuse/calls/read") - before
    };
    wait_until("the pages to stay", || reads_through(File::open(farm.path(0, "file")).unwrap()) == 0);
    assert_eq!(reads_through(open_direct(&farm.path(0, "file")).unwrap()), 1);
    farm.finish();
}

/// The pages of a closed file outlast its lock.
#[test]
fn the_next_open_shows_a_change_that_kept_the_size_and_the_times() {
    let farm = Farm::new(2);
    for round in 0..20 {
        let path = farm.path(round % 2, "file");
        let file = File::options().write(true).create(true).truncate(false).open(&path).unwrap();
        file.write_all_at(&contents(round as u64, 9000), 0).unwrap();
        super::put_back_times(&path);
        drop(file);
        assert!(
            [0, 1]
                .iter()
                .all(|node| fs::read(farm.path(*node, "file")).unwrap() == contents(round as u64, 9000))
        );
    }
    farm.finish();
}

#[test]
fn what_sendfile_has_sent_stays_whole_though_its_file_is_closed_and_cut() {
    let farm = Farm::new(2);
    let changes = [
        "head -c 9000 /dev/urandom >1/$f; stat 0/$f",
        "truncate -s 9000 1/$f; ls -l 0; stat 0/$f",
        "truncate -s 9000 1/$f; chmod 600 0/$f",
        "truncate -s 9000 1/$f; chmod 600 1/$f; cat 0/$f >/dev/null",
        "python3 -c \"import os; os.truncate('0/$f', 9000)\"",
        "truncate -s 9000 0/$f",
    ];
    for (name, change) in changes.iter().enumerate() {
        let (old, (mut outlet, inlet)) = (contents(1, 20_000), std::io::pipe().unwrap());
        fs::write(farm.path(1, name.to_string()), &old).unwrap();
        let file = File::open(farm.path(0, name.to_string())).unwrap();
        assert_eq!(rustix::fs::sendfile(inlet, file, None, old.len()), Ok(old.len()));
        wait_until("the release", || farm.node(0).counter("/fuse/open") == 0);
        farm.shell(&format!("f={name}; {change}; test $(stat -c %s 0/$f) = 9000"));
        let mut sent = Vec::new();
        outlet.read_to_end(&mut sent).unwrap();
        assert!(sent == old, "the pipe's bytes have changed after `{change}`");
    }
    farm.finish();
}

#[test]
fn no_read_is_stale_though_the_node_and_its_watchdog_are_both_paused() {
    let farm = Farm::new(3);
    let (node, pid) = (farm.node(0), farm.node(0).pid());
    fs::write(farm.path(1, "file"), "old").unwrap();
    let file = File::open(node.path("file")).unwrap();
    (0..10).for_each(|_| assert_eq!(read_at(&file, 0, 3), b"old"));
    let watchdog = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    farm.shell(&format!("kill -STOP {watchdog}"));
    node.pause();
    farm.shell("printf new 1<> 1/file");
    let mut bytes = [0; 3];
    let read = std::thread::scope(|scope| {
        let read = scope.spawn(|| file.read_at(&mut bytes, 0));
        std::thread::sleep(std::time::Duration::from_millis(300));
        node.resume();
        farm.shell(&format!("kill -CONT {watchdog}"));
        read.join().unwrap()
    });
    assert!(read.is_err() || bytes == *b"new", "it has read {bytes:?}");
}

/// Each reader asks for more than there is, so a size that rose under its last page would show zeros.
#[test]
fn readers_of_the_last_page_see_no_zeros_beside_an_appender_on_either_node() {
    let farm = Farm::new(2);
    for node in [0, 1] {
        let writer =
            File::options().append(true).create(true).open(farm.path(node, node.to_string())).unwrap();
        let reader = File::open(farm.path(1, node.to_string())).unwrap();
        let read = |appends| {
            let bytes = read_at(&reader, 0, 1 << 16);
            assert!(bytes.len() >= 20 * appends as usize && !bytes.contains(&0), "after {appends} appends");
        };
        race(500, |_| (&writer).write_all(&[7; 20]).unwrap(), read);
    }
    farm.finish();
}

/// It has more pages than can be dropped within the lease's margin.
#[test]
fn a_job_that_only_reads_goes_on_after_a_takeover_though_its_files_have_changed() {
    let rig = Rig::new(&[]);
    for fault in FAULTS {
        rig.shell("printf old >1/log; rm -f 1/texture; truncate -s 300M 1/texture");
        let job = rig.job(
            "log, texture = [os.open(name, os.O_RDONLY) for name in ('log', 'texture')]
while os.read(texture, 1 << 20): pass
os.read(log, 9); pause(); say((os.read(log, 9) + os.pread(texture, 3, 0)).decode())",
        );
        rig.replace_node(fault, || _ = rig.shell("printf er >>1/log; printf new 1<> 1/texture"));
        job.expect(&["ernew"]);
    }
    rig.finish();
}

/// The drop of its file's pages stays at the one that is being filled.
#[test]
fn so_does_one_whose_node_is_killed_in_the_midst_of_its_read() {
    let rig = Rig::new(&[]);
    rig.shell("head -c 9000 /dev/zero >1/log");
    let job = rig.job(
        "log = os.open('log', os.O_RDONLY); os.posix_fadvise(log, 0, 0, os.POSIX_FADV_RANDOM); os.pread(log, 1, 8192)
pause(); os.pread(log, 1, 0); pause('read'); say(os.pread(log, 9, 9000).decode())",
    );
    rig.set_failpoints("fuse.fill.begin hold");
    job.go("half");
    rig.node(0).wait_for_failpoint("fuse.fill.begin");
    rig.replace_node(Fault::Kill, || _ = rig.shell("printf more >>1/log"));
    job.go("read");
    job.expect(&["more"]);
    rig.finish();
}
