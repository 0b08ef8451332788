//! A descriptor that is already open goes by the file's true size, however it is read.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use allmend_torture::calls::{Way, has_io_uring};
use rustix::fs::{FallocateFlags, fallocate};

use super::foreign::hold;
use super::rig::{Kind, PAGE, Rig, beside, judge, judge_mapped, judge_on, judge_users, read_write, tries};
use crate::common::{Farm, Mapping, Setup, contents, in_parallel, wait_until};

/// How the file comes to end one page later, or earlier.
#[derive(Clone, Copy, Debug)]
enum Change {
    AppendAndClose,
    Append,
    Lengthen,
    Allocate,
    Shorten,
}

/// Every way to read that this kind of mount allows.
fn ways(rig: &Rig) -> Vec<Way> {
    if !has_io_uring() {
        allmend_env::skipped("its reads by io_uring, which is forbidden");
    }
    let is_refused = |way: &Way| rig.kind == Kind::OldestKernel && matches!(way, Way::Mapping);
    Way::all().into_iter().filter(|way| !is_refused(way)).collect()
}

/// Changes the size through `name` on `node`, and then reads the page in question on node 0.
fn read_after_each_change(node: usize, name: &str) {
    use Change::*;
    const CHANGES: [Change; 6] = [AppendAndClose, Append, Shorten, Append, Lengthen, Allocate];
    let scenario = |rig: &Rig| {
        let scratch = File::create_new(rig.path(0, "scratch")).unwrap();
        let cases = ways(rig)
            .into_iter()
            .flat_map(|way| [(way, false), (way, way != Way::Mapping || rig.writable_mappings)]);
        for (number, (way, is_writable)) in cases.cycle().take(tries(14, 700)).enumerate() {
            let (here, there) =
                (rig.path(0, format!("file{number}")), rig.path(node, format!("{name}{number}")));
            fs::write(&here, [1; PAGE]).unwrap();
            if name != "file" {
                fs::hard_link(&here, rig.path(0, format!("{name}{number}"))).unwrap();
            }
            let reader = File::options().read(true).write(is_writable).open(&here).unwrap();
            let append = || File::options().append(true).open(&there).unwrap();
            let (mut writer, mut end) = (append(), PAGE as u64);
            for (round, change) in CHANGES.into_iter().enumerate() {
                // This leaves the old size in the kernel, as valid as it ever is.
                reader.metadata().unwrap();
                way.read_page(&reader, end - PAGE as u64, &scratch).unwrap();
                let (data, zeros) = (contents(round as u64, PAGE), vec![0; PAGE]);
                let (offset, expected) = match change {
                    AppendAndClose => append().write_all(&data).map(|()| (end, data)),
                    Append => writer.write_all(&data).map(|()| (end, data)),
                    Lengthen => writer.set_len(end + PAGE as u64).map(|()| (end, zeros)),
                    Allocate => fallocate(&writer, FallocateFlags::empty(), end, PAGE as u64)
                        .map(|()| (end, zeros))
                        .map_err(Into::into),
                    Shorten => writer.set_len(end - PAGE as u64).map(|()| (end - PAGE as u64, Vec::new())),
                }
                .unwrap();
                end = offset + expected.len() as u64;
                let found = way.read_page(&reader, offset, &scratch);
                rig.check(found == Ok(expected), || {
                    format!("{way:?} after {change:?} gave {:?} bytes", found.map(|page| page.len()))
                });
            }
        }
    };
    judge_users(2, scenario);
    judge_mapped(2, scenario);
}

#[test]
fn every_way_to_read_sees_another_nodes_change_of_size() {
    read_after_each_change(1, "file");
}

#[test]
fn every_way_to_read_sees_a_change_of_size_through_another_name() {
    read_after_each_change(0, "link");
    read_after_each_change(1, "link");
}

#[test]
fn every_way_to_read_follows_a_log_that_nobody_stats() {
    judge(3, |rig| {
        File::create(rig.path(1, "log")).unwrap();
        let scratch = File::create_new(rig.path(0, "scratch")).unwrap();
        let (reader, ways) = (File::open(rig.path(0, "log")).unwrap(), ways(rig));
        let writers = [1, 2].map(|node| File::options().append(true).open(rig.path(node, "log")).unwrap());
        let rival = read_write(&rig.path(0, "log"));
        // Replies to these reads are in flight while the size changes.
        let step = |thread: usize| _ = [&reader, &rival][thread].read_at(&mut [0; 8], 1 << 40).unwrap();
        beside(2, step, || {
            for page in 0..tries(280, 28_000) {
                let (way, data) = (ways[page % ways.len()], contents(page as u64, PAGE));
                (&writers[page / 5 % 2]).write_all(&data).unwrap();
                let found = way.read_page(&reader, (page * PAGE) as u64, &scratch);
                rig.check(found == Ok(data), || {
                    format!("{way:?} gave {:?} bytes", found.map(|page| page.len()))
                });
            }
        });
    });
}

#[test]
fn sendfile_keeps_up_with_a_log_to_which_other_nodes_append() {
    let farm = Farm::new(4);
    fs::write(farm.path(0, "log"), "").unwrap();
    let (began, pause) = (Instant::now(), Duration::from_millis(2));
    let calls = in_parallel(4, |node| {
        let log = File::options().read(true).append(node > 0).open(farm.path(node, "log")).unwrap();
        let copy = rustix::fs::memfd_create("copy", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let mut calls = 0;
        while began.elapsed() < Duration::from_secs(4) {
            match node {
                0 => rustix::fs::sendfile(&copy, &log, None, 1 << 20).unwrap(),
                _ => rustix::io::write(&log, &[1; 64]).unwrap(),
            };
            calls += 1;
            std::thread::sleep(pause);
        }
        calls
    });
    farm.finish();
    assert!(4 * calls[0] >= calls[1], "it starves: the nodes made {calls:?} calls");
}

#[test]
fn a_reader_gets_neither_zeros_nor_an_error_while_another_node_saves_over_the_file() {
    const LENS: [usize; 5] = [20_000, 700, 9000, 100_000, 5000];
    const SAVES_OF_A_FILE: usize = 100;
    judge(2, |rig| {
        let saves = tries(600, 30_000);
        for number in 0..saves / SAVES_OF_A_FILE {
            let name = format!("scene{number}");
            fs::write(rig.path(0, &name), [1; LENS[0]]).unwrap();
            let readers = [0, 0, libc::O_DIRECT].map(|flags| {
                File::options().read(true).custom_flags(flags).open(rig.path(0, &name)).unwrap()
            });
            let step = |thread: usize| {
                let mut buffer = vec![0; 128 << 10];
                let read = rustix::io::pread(&readers[thread], &mut buffer[..], 0);
                rig.check_eq(
                    read.map(|len| buffer[..len].contains(&0)),
                    Ok(false),
                    "whether a read had zeros",
                );
            };
            beside(readers.len(), step, || {
                for save in 0..SAVES_OF_A_FILE {
                    fs::write(rig.path(1, &name), vec![1 + save as u8; LENS[save % LENS.len()]]).unwrap();
                    std::thread::sleep(Duration::from_micros(save as u64 % 7 * 100));
                }
            });
        }
    });
}

/// Each save leaves node 0's kernel with too large a size, and its appends keep that kernel from taking a smaller one.
fn look_beside_an_appender(by_mapping: bool) {
    const LINE: &[u8] = b"appended";
    judge_on(&[Kind::Ordinary], 2, |rig| {
        fs::write(rig.path(0, "log"), [1; 8 * PAGE]).unwrap();
        let open = |node| File::options().append(true).open(rig.path(node, "log")).unwrap();
        let (appender, saver, reader) = (open(0), open(1), File::open(rig.path(0, "log")).unwrap());
        let (scratch, appended) = (File::create_new(rig.path(0, "scratch")).unwrap(), AtomicUsize::new(0));
        let step = |thread: usize| match thread {
            0 => {
                appended.fetch_add(LINE.len(), SeqCst);
                (&appender).write_all(LINE).unwrap();
                std::thread::sleep(Duration::from_micros(200));
            }
            _ => {
                let page = Way::Pread.read_page(&reader, 0, &scratch);
                rig.check_eq(page.map(|page| page.contains(&0)), Ok(false), "whether a read had zeros");
            }
        };
        beside(2, step, || {
            for _ in 0..tries(100, 10_000) {
                (&saver).write_all(&[1; 8 * PAGE]).unwrap();
                let before = appended.load(SeqCst);
                saver.set_len(1).unwrap();
                let most = || (1 + LINE.len() + appended.load(SeqCst) - before) as u64;
                if !by_mapping {
                    let end = (&reader).seek(SeekFrom::End(0)).unwrap();
                    rig.check(end <= most(), || "a seek found an end that had been cut off".into());
                } else {
                    let offset = 7 * PAGE as u64;
                    let is_there = Way::Mapping.read_page(&reader, offset, &scratch) != Ok(Vec::new());
                    rig.check(!is_there || offset < most(), || "a mapping had a page past the end".into());
                }
            }
        });
    });
}

#[test]
fn neither_a_read_nor_a_seek_goes_by_an_old_size_beside_an_appender() {
    look_beside_an_appender(false);
}

#[test]
fn a_mapping_has_no_page_past_the_end_beside_an_appender() {
    look_beside_an_appender(true);
}

/// Node 1 keeps storing to the page in which the file ends, while node 0 cuts it there and extends it again.
#[test]
fn a_synced_write_survives_stores_to_the_last_page_on_another_node() {
    const CUT: usize = PAGE + PAGE / 2;
    judge_mapped(2, |rig| {
        fs::write(rig.path(0, "file"), [0; 4 * PAGE]).unwrap();
        let (writer, file) = (read_write(&rig.path(0, "file")), read_write(&rig.path(1, "file")));
        let mapping = Mapping::new(&file, 4 * PAGE, true);
        let step = |thread: usize| {
            match thread {
                0 => mapping.set(PAGE + 1, 1),
                1 => _ = fs::metadata(rig.path(1, "file")).unwrap(),
                2 => _ = file.metadata().unwrap(),
                _ => _ = (&file).seek(SeekFrom::End(0)).unwrap(),
            }
            std::thread::sleep(Duration::from_micros(100));
        };
        beside(4, step, || {
            for round in 0..tries(100, 15_000) {
                writer.set_len(CUT as u64).unwrap();
                std::thread::sleep(Duration::from_micros(round as u64 % 5 * 200));
                writer.write_all_at(&[7; 4 * PAGE - CUT], CUT as u64).unwrap();
                writer.sync_data().unwrap();
                [PAGE, 3 * PAGE].into_iter().for_each(|at| mapping.set(at, round as u8));
                std::thread::sleep(Duration::from_micros(round as u64 % 7 * 400));
                mapping.sync();
                let mut found = vec![0; 4 * PAGE];
                writer.read_exact_at(&mut found, 0).unwrap();
                rig.check_eq([found[PAGE], found[3 * PAGE]], [round as u8; 2], "the stores");
                rig.check(!found[CUT..3 * PAGE].contains(&0), || "the write had zeros".into());
            }
        });
    });
}

/// The create finds the name absent, and then, held up, finds the file. A write extends that through its first name.
#[test]
fn a_create_of_a_second_name_does_not_wait_for_a_write_that_waits_for_it() {
    let farm = Farm::new(2);
    let (node, writer) = (farm.node(0), File::create(farm.path(0, "file")).unwrap());
    node.set_failpoints("fuse.create.begin hold\nfuse.create.before_pages hold");
    std::thread::scope(|scope| {
        let create = scope.spawn(|| {
            let path = node.path("other");
            File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
        });
        node.wait_for_failpoint("fuse.create.begin");
        fs::hard_link(farm.path(1, "file"), farm.path(1, "other")).unwrap();
        node.set_failpoints("fuse.create.before_pages hold");
        node.wait_for_failpoint("fuse.create.before_pages");
        let write = scope.spawn(|| writer.write_all_at(&[1; PAGE], 0).unwrap());
        wait_until("the write to end", || write.is_finished());
        node.clear_failpoints();
        let created = create.join().unwrap();
        assert_eq!(Way::Splice.read_page(&created, 0, &created), Ok(vec![1; PAGE]));
    });
    drop(writer);
    farm.finish();
}

#[test]
fn a_truncate_whose_file_is_replaced_before_it_returns_leaves_the_new_one_alone() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "frame"), "").unwrap();
    let reader = File::open(farm.path(1, "frame")).unwrap();
    farm.node(1).set_failpoints("fs.growth.heard hold");
    std::thread::scope(|scope| {
        let truncate = scope.spawn(|| farm.shell("python3 -c 'import os; os.truncate(\"0/frame\", 1)'"));
        farm.node(1).wait_for_failpoint("fs.growth.heard");
        drop(reader);
        fs::write(farm.path(1, "next"), "pixels").unwrap();
        fs::rename(farm.path(1, "next"), farm.path(1, "frame")).unwrap();
        // A removed file stays for a moment.
        std::thread::sleep(Duration::from_secs(4));
        farm.node(1).clear_failpoints();
        truncate.join().unwrap();
    });
    assert_eq!(fs::read(farm.path(1, "frame")).unwrap(), b"pixels");
    farm.finish();
}

/// From Linux 7.3 a `stat` during such a truncate shows no more than the kernel's size, which may be one of long ago.
#[test]
fn a_stat_beside_an_extending_truncate_shows_the_size_that_the_node_has_answered() {
    let farm = Farm::new(2);
    let file = File::create(farm.path(0, "file")).unwrap();
    let other = File::open(farm.path(1, "file")).unwrap();
    file.set_len(1).unwrap();
    farm.node(1).set_failpoints("fs.growth.heard hold");
    let heard = || farm.node(1).log().matches("failpoint fs.growth.heard\n").count();
    let before = heard();
    let seen = std::thread::scope(|scope| {
        scope.spawn(|| file.set_len(9000).unwrap());
        wait_until("the other node to be told", || heard() > before);
        let seen = file.metadata().unwrap().len();
        farm.node(1).clear_failpoints();
        seen
    });
    assert_eq!(seen, 9000);
    drop((file, other));
    farm.finish();
}

/// The file is shortened once no path leads to node 1's mount, where it is still open.
///
/// `look` returns what keeps the mount, since its node leaves when that goes.
fn shorten_on_a_detached_mount<Kept>(look: impl FnOnce(File) -> Kept) {
    let farm = Farm::new(2);
    let node = farm.node(1);
    fs::write(farm.path(0, "file"), [1; PAGE]).unwrap();
    let file = File::open(node.path("file")).unwrap();
    rustix::mount::unmount(node.root(), rustix::mount::UnmountFlags::DETACH).unwrap();
    // The news is late, so the call itself has to put the size right.
    let cut = || read_write(&farm.path(0, "file")).set_len(1).unwrap();
    let mut kept = Vec::new();
    hold(&node, "fs.shrinking.heard", cut, || kept.push(look(file)));
}

#[test]
fn a_seek_on_a_detached_mount_finds_the_end_that_another_node_has_set() {
    shorten_on_a_detached_mount(|mut file| {
        assert_eq!(file.seek(SeekFrom::End(0)).ok(), Some(1));
        file
    });
}

#[test]
fn a_mapping_that_has_outlived_its_descriptor_on_such_a_mount_shows_the_last_page() {
    let look = |file: File| {
        let mapping = Mapping::new(&file, PAGE, false);
        drop(file);
        assert!(mapping.can_be_read(), "the last page");
        mapping
    };
    shorten_on_a_detached_mount(look);
}

/// The kernel answers `FIONREAD`, and places a lock that counts from the end, without asking for the size.
#[test]
fn a_reader_finds_the_end_where_another_nodes_truncate_has_put_it() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), [b'x'; 1000]).unwrap();
    let reader = File::open(farm.path(0, "log")).unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&reader), Ok(1000));
    read_write(&farm.path(1, "log")).set_len(100).unwrap();
    // The truncate waits only a second for a node that is suspected.
    wait_until("the new end", || rustix::io::ioctl_fionread(&reader) == Ok(100));
    drop(reader);
    farm.finish();
}

/// The first node has `log` open, and its own `stat` is slow. Then `name` is cut on `node`.
fn cut_beside_a_slow_stat(node: usize, name: &str) {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), [b'x'; 1000]).unwrap();
    fs::hard_link(farm.path(0, "log"), farm.path(0, "link")).unwrap();
    let (reader, cutter) = (File::open(farm.path(0, "log")).unwrap(), read_write(&farm.path(node, name)));
    fs::read(farm.path(node, name)).unwrap();
    farm.node(0).set_failpoints("fuse.own_stat.arrived sleep:2500");
    cutter.set_len(100).unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&reader), Ok(100));
    farm.node(0).clear_failpoints();
    drop((reader, cutter));
    farm.finish();
}

#[test]
fn a_truncate_waits_for_a_live_node_that_is_slow_to_lower_its_size() {
    cut_beside_a_slow_stat(1, "log");
}

#[test]
fn a_truncate_waits_as_long_for_another_name_of_its_file() {
    cut_beside_a_slow_stat(0, "link");
}

/// The first node's `call` gives `log` a size of 2,000, and is held at the `failpoint`, while the second cuts that to 100.
fn cut_beside(failpoint: &str, call: impl FnOnce(&File) + Send) {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), [b'x'; 1000]).unwrap();
    let files = [0, 1].map(|node| read_write(&farm.path(node, "log")));
    farm.node(0).set_failpoints(&format!("{failpoint} hold\nfuse.lowering.before_lock sleep:0"));
    std::thread::scope(|scope| {
        scope.spawn(|| call(&files[0]));
        farm.node(0).wait_for_failpoint(failpoint);
        let cut = scope.spawn(|| files[1].set_len(100).map(|()| rustix::io::ioctl_fionread(&files[0])));
        wait_until("the news", || {
            cut.is_finished() || farm.node(0).log().contains("fuse.lowering.before_lock")
        });
        farm.node(0).clear_failpoints();
        assert_eq!(cut.join().unwrap().unwrap(), Ok(100));
    });
    assert_eq!(rustix::io::ioctl_fionread(&files[0]), Ok(100));
    drop(files);
    farm.finish();
}

#[test]
fn a_truncate_waits_for_another_nodes_fallocate() {
    cut_beside("fuse.allocate.before_reply", |file| {
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 2000).unwrap()
    });
}

/// The kernel raises the size when the writer runs, whatever the file has by then.
#[test]
fn a_truncate_waits_for_another_nodes_write_that_it_has_cut_off() {
    cut_beside("fuse.write.before_reply", |file| file.write_all_at(b"x", 1999).unwrap());
}

/// The kernel takes no size during an allocation.
#[test]
fn a_truncate_lowers_the_size_of_a_node_that_allocates_without_pause() {
    cut_beside_busy_threads(|file| {
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 1).unwrap()
    });
}

#[test]
fn a_truncate_and_another_nodes_chown_do_not_wait_for_each_other() {
    let owner = std::sync::atomic::AtomicU32::new(0);
    cut_beside_busy_threads(|file| {
        std::os::unix::fs::fchown(file, Some(owner.fetch_add(1, SeqCst)), None).unwrap()
    });
}

/// A `rename` locks both of its files, by their addresses, and sends no request until it has them.
#[test]
fn a_truncate_waits_for_no_rename_that_waits_for_it() {
    let farm = Farm::new(1);
    farm.shell("cd 0; touch a; ln a b");
    let (node, files) = (farm.node(0), ["a", "b"].map(|name| read_write(&farm.path(0, name))));
    let hits = || node.log().matches("failpoint fuse.setattr.begin\n").count();
    for cutter in &files {
        cutter.set_len(1000).unwrap();
        node.set_failpoints("fuse.setattr.begin hold");
        let before = hits();
        std::thread::scope(|scope| {
            scope.spawn(|| cutter.set_len(1).unwrap());
            wait_until("the truncate", || hits() > before);
            let (sender, receiver) = std::sync::mpsc::channel();
            let (from, to) = (farm.path(0, "a"), farm.path(0, "b"));
            let rename = scope.spawn(move || {
                sender.send(rustix::thread::gettid().as_raw_pid()).unwrap();
                use rustix::fs::{CWD, RenameFlags, renameat_with};
                renameat_with(CWD, from, CWD, to, RenameFlags::EXCHANGE).unwrap()
            });
            let place = format!("/proc/self/task/{}/wchan", receiver.recv().unwrap());
            let is_asleep =
                || fs::read_to_string(&place).is_ok_and(|it| !["0", "request_wait_answer"].contains(&&*it));
            wait_until("the rename to wait", || rename.is_finished() || is_asleep());
            node.clear_failpoints();
        });
        assert_eq!(files.each_ref().map(rustix::io::ioctl_fionread), [Ok(1); 2]);
    }
    drop(files);
    farm.finish();
}

/// The end of each write makes the kernel discard the reply to a `stat` that is under way.
#[test]
fn a_truncate_lowers_the_size_of_a_node_that_writes_without_pause() {
    cut_beside_busy_threads(|file| file.write_all_at(b"x", 0).unwrap());
}

fn cut_beside_busy_threads(call: impl Fn(&File) + Sync) {
    let farm = Farm::new(2);
    let (cutter, writer) = (File::create(farm.path(1, "log")).unwrap(), read_write(&farm.path(0, "log")));
    let is_done = AtomicBool::new(false);
    let sizes = std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while !is_done.load(SeqCst) {
                    call(&writer);
                }
            });
        }
        let cut = |_| {
            cutter.set_len(1000).and_then(|()| cutter.set_len(100)).ok()?;
            rustix::io::ioctl_fionread(&writer).ok()
        };
        let sizes = [(); 20].map(cut);
        is_done.store(true, SeqCst);
        sizes
    });
    assert_eq!(sizes, [Some(100); 20]);
    drop((cutter, writer));
    farm.finish();
}

#[test]
fn truncates_that_cross_do_not_wait_for_each_other() {
    let farm = Farm::new(3);
    fs::write(farm.path(0, "log"), []).unwrap();
    let files = [0, 1, 2].map(|node| read_write(&farm.path(node, "log")));
    in_parallel(3, |node| {
        for size in (0..100).flat_map(|_| [3000, 2000, 1000]) {
            files[node].set_len(size - node as u64).unwrap();
        }
    });
    let seen = files.each_ref().map(rustix::io::ioctl_fionread);
    assert_eq!(seen, [Ok(files[0].metadata().unwrap().len()); 3]);
    drop(files);
    farm.finish();
}

#[test]
fn a_truncate_does_not_wait_for_the_fence_of_a_silent_node() {
    let farm = Farm::with(2, Setup { mount_options: vec!["--fence-after", "600s"], ..Setup::default() });
    let cutter = File::create(farm.path(1, "log")).unwrap();
    cutter.set_len(1000).unwrap();
    let reader = File::open(farm.path(0, "log")).unwrap();
    cutter.write_all_at(b"x", 0).unwrap();
    farm.node(0).pause();
    cutter.set_len(100).unwrap();
    farm.node(0).resume();
    wait_until("the new end", || rustix::io::ioctl_fionread(&reader) == Ok(100));
    drop((reader, cutter));
    farm.finish();
}

/// The lookup gives the old size, and the truncate finds nobody to tell.
#[test]
fn so_does_one_whose_open_overlaps_the_truncate() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), [b'x'; 1000]).unwrap();
    let writer = read_write(&farm.path(1, "log"));
    farm.node(0).set_failpoints("fuse.open.begin hold");
    let reader = std::thread::scope(|scope| {
        let opener = scope.spawn(|| File::open(farm.path(0, "log")).unwrap());
        farm.node(0).wait_for_failpoint("fuse.open.begin");
        writer.set_len(100).unwrap();
        farm.node(0).clear_failpoints();
        opener.join().unwrap()
    });
    wait_until("the new end", || rustix::io::ioctl_fionread(&reader) == Ok(100));
    drop((reader, writer));
    farm.finish();
}
