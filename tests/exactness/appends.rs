//! What one node has appended stays, whatever size another node's kernel goes by.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use allmend_env::{known_bug, skipped};
use allmend_torture::calls::{append_by_a_busy_io_uring, append_by_aio, has_io_uring, has_readable_io_uring};
use allmend_torture::calls::{
    truncate_by_io_uring, write_by_a_busy_io_uring, write_by_aio, write_by_io_uring,
    write_nothing_by_io_uring,
};
use rustix::fs::{AtFlags, FallocateFlags, StatxFlags, fallocate, statx};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::foreign::hold;
use super::refusals::{farm_whose_first_node_cannot_trace, farm_whose_first_node_cannot_trace_with};
use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping, Setup, wait_until};

fn append(path: &Path, bytes: &[u8]) {
    File::options().append(true).open(path).unwrap().write_all(bytes).unwrap();
}

fn append_by_flag(file: &File, bytes: &[u8]) {
    assert_eq!(pwritev2(file, &[IoSlice::new(bytes)], 0, ReadWriteFlags::APPEND), Ok(bytes.len()));
}

/// Runs `call` on node 0, and appends a line on node 1 while it is held at `failpoint`.
fn append_during(farm: &Farm, failpoint: &str, line: &[u8], call: impl FnOnce() + Send) {
    let node = farm.node(0);
    node.set_failpoints(&format!("{failpoint} hold"));
    let hits = || node.log().matches(&format!("failpoint {failpoint}\n")).count();
    let before = hits();
    std::thread::scope(|scope| {
        scope.spawn(call);
        wait_until("the call to be held", || hits() > before);
        append(&farm.path(1, "log"), line);
        node.clear_failpoints();
    });
}

#[test]
fn an_append_by_flag_goes_behind_another_nodes_append_and_a_plain_write_does_not() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), "a").unwrap();
    let file = read_write(&farm.path(0, "log"));
    append_during(&farm, "fuse.write.begin", b"b", || append_by_flag(&file, b"c"));
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"abc");
    append_during(&farm, "fuse.write.begin", b"de", || assert_eq!(rustix::io::pwrite(&file, b"f", 3), Ok(1)));
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"abcfe");
    drop(file);
    farm.finish();
}

/// The kernel sends 256 segments in a request, and works out the offset of the next from that of the first.
#[test]
fn a_long_append_by_flag_does_not_overwrite_itself_or_another_nodes_append() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), "a").unwrap();
    let file = read_write(&farm.path(0, "log"));
    append_during(&farm, "fuse.write.begin", b"bb", || {
        assert_eq!(pwritev2(&file, &[IoSlice::new(b"c"); 600], 0, ReadWriteFlags::APPEND), Ok(600));
    });
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), format!("abb{}", "c".repeat(600)));
    drop(file);
    farm.finish();
}

#[test]
fn a_write_that_asks_not_to_append_goes_to_its_offset() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "log"), "abc").unwrap();
    let file = File::options().append(true).open(farm.path(0, "log")).unwrap();
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    // It takes Linux 6.9.
    if pwritev2(&file, &[IoSlice::new(b"d")], 1, flags) != Err(Errno::OPNOTSUPP) {
        assert_eq!(fs::read(farm.path(0, "log")).unwrap(), b"adc");
    }
    drop(file);
    farm.finish();
}

#[test]
fn an_append_by_flag_leaves_no_hole_where_a_dead_nodes_append_was() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), "a").unwrap();
    let (file, mut doomed) =
        (read_write(&farm.path(0, "log")), File::options().append(true).open(farm.path(1, "log")).unwrap());
    doomed.write_all(b"b").unwrap();
    farm.node(1).kill();
    append_by_flag(&file, b"c");
    let found = fs::read(farm.path(0, "log")).unwrap();
    assert!(found == b"ac" || found == b"abc", "{found:?}");
    drop((file, doomed));
    farm.finish();
}

/// After such a write the kernel truncates the file to the size that it knows (`fuse_do_truncate`).
#[test]
fn a_failed_asynchronous_write_cuts_nothing_off_but_a_truncate_after_it_does() {
    const FAR: u64 = 1 << 30;
    let farm = Farm::with(2, Setup { size: "512M", ..Setup::default() });
    fs::write(farm.path(0, "log"), [1; 4 * PAGE]).unwrap();
    let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(farm.path(0, "log")).unwrap();
    let (ballast, bytes) = (File::create(farm.path(0, "ballast")).unwrap(), vec![1; 128 * PAGE]);
    let mut blocks = 1 << 16;
    while blocks > 0 {
        let len = ballast.metadata().unwrap().len();
        if fallocate(&ballast, FallocateFlags::empty(), len, blocks * PAGE as u64).is_err() {
            blocks /= 2;
        }
    }
    // It leaves room for an append, and none for the writes that are to fail.
    ballast.set_len(ballast.metadata().unwrap().len() - 64 * PAGE as u64).unwrap();

    let mut len = 4 * PAGE as u64;
    let mut meet = |added: u64, call: &(dyn Fn(u64) + Sync)| {
        append_during(&farm, "fuse.setattr.begin", b"x", || call(len));
        len += added;
        assert_eq!(fs::metadata(farm.path(1, "log")).unwrap().len(), len);
    };
    meet(1, &|_| assert_eq!(write_by_aio(&file, None, FAR), Err(Errno::FAULT)));
    meet(1, &|_| assert_eq!(write_by_aio(&file, Some(&bytes), FAR), Err(Errno::NOSPC)));
    if has_io_uring() {
        meet(1, &|_| assert_eq!(write_by_io_uring(&file, &bytes, FAR, 0), Err(Errno::NOSPC)));
    } else {
        skipped("its write by io_uring, which is forbidden");
    }
    if has_readable_io_uring() {
        meet(1, &|_| assert_eq!(write_nothing_by_io_uring(&file, FAR), Err(Errno::FAULT)));
        meet(0, &|len| truncate_by_io_uring(&file, len).unwrap());
    }
    meet(0, &|len| {
        assert_eq!(rustix::io::pwrite(&file, &bytes, FAR), Err(Errno::NOSPC));
        file.set_len(len).unwrap();
    });
    drop((file, ballast));
    farm.finish();
}

#[test]
fn an_append_goes_by_the_size_that_another_node_has_cut_the_file_to() {
    append_after_a_cut(1, "log");
}

#[test]
fn an_append_goes_by_the_size_that_the_file_has_been_cut_to_through_another_name() {
    append_after_a_cut(0, "link");
}

fn append_after_a_cut(node: usize, name: &str) {
    let farm = Farm::new(2);
    let mut log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    log.write_all(&[1; PAGE]).unwrap();
    fs::hard_link(farm.path(0, "log"), farm.path(0, "link")).unwrap();
    read_write(&farm.path(node, name)).set_len(1).unwrap();
    // The truncate waits for this, but not for as long as a busy machine may take.
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    wait_until("the kernel to have the size", || {
        statx(&log, "", flags, StatxFlags::SIZE).unwrap().stx_size == 1
    });
    log.write_all(b"line").unwrap();
    assert_eq!(log.stream_position().unwrap(), 5);
    drop(log);
    farm.finish();
}

#[test]
fn the_offset_after_an_overtaken_append_is_its_end() {
    known_bug("append-went-by-an-old-size", "the offset", || {
        let farm = Farm::new(2);
        let log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
        append_during(&farm, "fuse.write.begin", b"a", || (&log).write_all(b"b").unwrap());
        assert_eq!((&log).stream_position().unwrap(), 2, "the offset");
    });
}

#[test]
fn an_append_by_aio_goes_behind_another_nodes_append_and_a_plain_write_does_not() {
    let farm = Farm::new(2);
    let log = File::create(farm.path(0, "log")).unwrap();
    append_during(&farm, "fuse.write.begin", b"a", || assert_eq!(append_by_aio(&log, b"b"), Ok(1)));
    append_during(&farm, "fuse.write.begin", b"cd", || assert_eq!(write_by_aio(&log, Some(b"e"), 2), Ok(1)));
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"abed");
    drop(log);
    farm.finish();
}

#[test]
fn an_append_by_io_uring_goes_behind_another_nodes_append_or_fails_and_a_plain_write_does_neither() {
    if !has_readable_io_uring() {
        return skipped("a node cannot read the rings of io_uring here");
    }
    let farm = Farm::new(2);
    let log = File::create(farm.path(0, "log")).unwrap();
    let write =
        |bytes: &[u8], offset, flags| assert_eq!(write_by_io_uring(&log, bytes, offset, flags), Ok(1));
    append_during(&farm, "fuse.write.begin", b"a", || write(b"b", 0, libc::RWF_APPEND));
    append_during(&farm, "fuse.write.begin", b"cd", || write(b"e", 2, 0));
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"abed");
    let mut outcome = Ok(0);
    append_during(&farm, "fuse.write.begin", b"f", || outcome = append_by_a_busy_io_uring(&log, b"g"));
    let found = (outcome, fs::read_to_string(farm.path(1, "log")).unwrap());
    assert!([(Err(Errno::IO), "abedf".into()), (Ok(1), "abedfg".into())].contains(&found), "{found:?}");
    drop(log);
    farm.finish();
}

#[test]
fn an_append_by_io_uring_goes_behind_another_nodes_though_its_program_is_closing_other_rings() {
    const ROUNDS: usize = 200;
    if !has_readable_io_uring() {
        return skipped("a node cannot read the rings of io_uring here");
    }
    let farm = Farm::new(2);
    let (log, null) = (File::create(farm.path(0, "log")).unwrap(), File::create("/dev/null").unwrap());
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| {
            for _ in 0..ROUNDS {
                append_during(&farm, "fuse.write.begin", b"a", || {
                    assert_eq!(write_by_io_uring(&log, b"b", 0, libc::RWF_APPEND), Ok(1));
                });
            }
        });
        while !appender.is_finished() {
            let pause = || std::thread::sleep(std::time::Duration::from_millis(1));
            write_by_a_busy_io_uring(&null, b"x", 0, pause).unwrap();
        }
    });
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), "ab".repeat(ROUNDS));
    drop(log);
    farm.finish();
}

/// Appends through the second of two rings, once it has made one of them unreadable in its memory, and perhaps closed
/// their descriptors. It exits with the call's error.
const APPEND_BESIDE_A_HIDDEN_RING: &str = "import ctypes, mmap, os, struct, sys
call, log, data = ctypes.CDLL(None).syscall, os.open(sys.argv[1], os.O_WRONLY), ctypes.create_string_buffer(b'b')
def ring():
    layout = (ctypes.c_uint32 * 30)()
    fd = call(425, 1, layout)
    return fd, layout, mmap.mmap(fd, 4096), mmap.mmap(fd, 64, offset=0x10000000)
rings = [ring(), ring()]
fd, layout, queues, entries = rings[1]
entries[:32] = struct.pack('BBHiQQII', 23, 0, 0, log, 0, ctypes.addressof(data), 1, os.RWF_APPEND)
struct.pack_into('I', queues, layout[11], 1)
rings[int(sys.argv[2])][3].madvise(mmap.MADV_DONTNEED)
assert call(427, fd, 20, ctypes.create_string_buffer(struct.pack('IIQ', 0, 0, fd)), 1) == 1
if sys.argv[3] == 'closed':
    os.closerange(log + 1, 100)
call(426, 0, 1, 1, 17, None, None)
sys.exit(max(0, -struct.unpack_from('Qi', queues, layout[25])[1]))";

#[test]
fn an_append_by_io_uring_overwrites_nothing_though_a_ring_of_its_program_cannot_be_read() {
    if !has_readable_io_uring() {
        return skipped("a node cannot read the rings of io_uring here");
    }
    let farm = Farm::new(2);
    for (hidden, code, bytes) in
        [(["0", "closed"], 0, "ab"), (["1", "closed"], libc::EIO, "a"), (["1", "open"], 0, "ab")]
    {
        File::create(farm.path(0, "log")).unwrap();
        let (mut job, mut status) = (std::process::Command::new("python3"), None);
        job.args(["-c", APPEND_BESIDE_A_HIDDEN_RING]).arg(farm.path(0, "log")).args(hidden);
        append_during(&farm, "fuse.write.begin", b"a", || status = job.status().unwrap().code());
        assert_eq!((status, &*fs::read_to_string(farm.path(1, "log")).unwrap()), (Some(code), bytes));
    }
    farm.finish();
}

/// Writes at offset 1 on node 0, and does `meanwhile` before the node begins with that. The ring keeps no trace of the write.
fn overwrite_by_a_busy_ring(farm: &Farm, file: &File, meanwhile: impl FnOnce()) -> Result<usize, Errno> {
    let node = farm.node(0);
    let hits = || node.log().matches("failpoint fuse.write.begin\n").count();
    let before = hits();
    node.set_failpoints("fuse.write.begin hold");
    write_by_a_busy_io_uring(file, b"x", 1, || {
        wait_until("the write to be held", || hits() > before);
        meanwhile();
        node.clear_failpoints();
    })
}

#[test]
fn a_busy_io_uring_can_overwrite_what_another_node_has_added_before() {
    if !has_readable_io_uring() {
        return skipped("a node cannot read the rings of io_uring here");
    }
    let farm = Farm::new(2);
    let names = ["kept", "reopened"];
    let [kept, _reader] = names.map(|name| File::create(farm.path(0, name)).unwrap());
    for (name, is_kept) in names.into_iter().zip([true, false]) {
        append(&farm.path(1, name), b"abc");
        let reopened = File::options().write(true).open(farm.path(0, name)).unwrap();
        if is_kept {
            // For so long, the write could be an append whose thread has been slow.
            std::thread::sleep(std::time::Duration::from_millis(1100));
        }
        assert_eq!(
            overwrite_by_a_busy_ring(&farm, if is_kept { &kept } else { &reopened }, || {}),
            Ok(1),
            "{name}"
        );
        assert_eq!(fs::read(farm.path(1, name)).unwrap(), b"axc");
    }
    drop((kept, _reader));
    farm.finish();
}

#[test]
fn a_busy_io_uring_can_overwrite_what_another_node_is_adding() {
    if !has_readable_io_uring() {
        return skipped("a node cannot read the rings of io_uring here");
    }
    known_bug("a-write-by-a-busy-ring-is-refused", "the write", || {
        let farm = Farm::new(2);
        let log = File::create(farm.path(0, "log")).unwrap();
        (&log).write_all(b"a").unwrap();
        let outcome = overwrite_by_a_busy_ring(&farm, &log, || append(&farm.path(1, "log"), b"bc"));
        assert_eq!(outcome, Ok(1), "the write");
    });
}

fn farm_that_cuts_writes() -> Farm {
    Farm::with(2, Setup { mount_options: crate::common::options_for_cut_writes(), ..Setup::default() })
}

/// The other node appends between the first of the call's three requests and the second.
fn append_inside(farm: &Farm, call: impl FnOnce(&[IoSlice<'_>]) + Send) -> String {
    let node = farm.node(0);
    let hits = || node.log().matches("failpoint fuse.write.begin\n").count();
    let before = hits();
    node.set_failpoints("fuse.write.begin hold 1");
    std::thread::scope(|scope| {
        scope.spawn(|| call(&[IoSlice::new(b"a"); 600]));
        wait_until("the second request to be held", || hits() > before);
        append(&farm.path(1, "log"), b"b");
        node.clear_failpoints();
    });
    fs::read_to_string(farm.path(1, "log")).unwrap()
}

#[test]
fn an_append_of_many_segments_is_not_torn_by_another_nodes() {
    let farm = farm_that_cuts_writes();
    let mut log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    let found = append_inside(&farm, |parts| assert_eq!(log.write_vectored(parts).unwrap(), 600));
    assert_eq!(found, "a".repeat(600) + "b");
    // Calls that look alike, and whose requests do, are each written once.
    for count in [512, 512, 256, 1024, 257] {
        assert_eq!(log.write_vectored(&vec![IoSlice::new(b"c"); count]).unwrap(), count);
    }
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), found + &"c".repeat(2561));
    drop(log);
    farm.finish();
}

/// The last segment is in a mapping of a file that has since been emptied, so the call ends short by itself.
#[test]
fn what_a_short_append_has_counted_stays_though_its_caller_is_then_killed() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), "first").unwrap();
    let job = "import mmap, os, tempfile
source = tempfile.TemporaryFile(); source.truncate(4096)
gone = mmap.mmap(source.fileno(), 4096, mmap.MAP_PRIVATE); source.truncate(0)
log = os.open('0/log', os.O_WRONLY | os.O_APPEND)
try: count = os.writev(log, [b'a' * 10] * 512 + [gone])
except OSError: count = 0
print(count, flush=True); os.kill(os.getpid(), 9)";
    let count: usize =
        farm.shell(&format!("python3 -c \"{job}\" || true")).lines().next().unwrap().parse().unwrap();
    assert_eq!(fs::read(farm.path(1, "log")).unwrap().len(), "first".len() + count);
    farm.finish();
}

/// Two of the appenders are on one node, where the kernel does not keep them apart since they use different links.
#[test]
fn appends_of_many_segments_that_race_are_each_written_whole() {
    const SEGMENTS: usize = 600;
    const RECORDS: usize = 300;
    let farm = Farm::new(2);
    File::create(farm.path(0, "log")).unwrap();
    fs::hard_link(farm.path(0, "log"), farm.path(0, "link")).unwrap();
    std::thread::scope(|scope| {
        for (node, name, byte) in [(0, "log", b"a"), (0, "link", b"b"), (1, "log", b"c")] {
            let mut log = File::options().append(true).open(farm.path(node, name)).unwrap();
            let mut append = move || log.write_vectored(&[IoSlice::new(byte); SEGMENTS]).unwrap();
            scope.spawn(move || (0..RECORDS).for_each(|_| assert_eq!(append(), SEGMENTS)));
        }
    });
    let found = fs::read(farm.path(1, "log")).unwrap();
    assert_eq!(found.len(), 3 * RECORDS * SEGMENTS);
    assert!(found.chunks(SEGMENTS).all(|record| record == [record[0]; SEGMENTS]), "a record is torn");
    farm.finish();
}

#[test]
fn a_node_that_leaves_first_finishes_an_append_of_many_segments() {
    let farm = Farm::new(2);
    let node = farm.node(0);
    let mut log = File::options().append(true).create(true).open(node.path("log")).unwrap();
    let call = move || log.write_vectored(&[IoSlice::new(b"a"); 600]).unwrap();
    let count = hold(&node, "fuse.write.before_reply", call, || {
        farm.shell(&format!("kill {}", node.pid()));
        wait_until("it to refuse calls", || rustix::fs::statfs(node.path("log")).is_err());
    });
    assert!(node.wait().success());
    assert_eq!((count, fs::read(farm.path(1, "log")).unwrap()), (600, vec![b'a'; 600]));
    farm.finish();
}

/// Appends 600 segments through `log`, by `RWF_APPEND`. The last is the one byte of a local file, which is given to
/// `meddle` once the first request has been written. The same thread `then` goes on with the call's count.
fn append_while_the_buffer_changes(
    farm: &Farm,
    log: &File,
    meddle: impl FnOnce(&File),
    then: impl FnOnce(usize) + Send,
) {
    let source = tempfile::tempfile().unwrap();
    source.write_all_at(b"a", 0).unwrap();
    let (mapping, mut parts) = (Mapping::new(&source, 1, true), [IoSlice::new(b"a"); 600]);
    // SAFETY: only the kernel reads it, and the mapping outlives the call.
    #[allow(unsafe_code)]
    let last = unsafe { std::slice::from_raw_parts(mapping.address(), 1) };
    parts[599] = IoSlice::new(last);
    let call = || then(pwritev2(log, &parts, 0, ReadWriteFlags::APPEND).unwrap());
    hold(&farm.node(0), "fuse.write.before_reply", call, || meddle(&source));
}

#[test]
fn an_append_by_flag_whose_buffer_changes_meanwhile_is_written_once() {
    let farm = Farm::new(2);
    let log = File::create(farm.path(0, "log")).unwrap();
    let reader = File::open(farm.path(1, "log")).unwrap();
    append_by_flag(&log, b"a");
    let change = |last: &File| last.write_all_at(b"z", 0).unwrap();
    append_while_the_buffer_changes(&farm, &log, change, |count| assert_eq!(count, 600));
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), "a".repeat(601));
    drop((log, reader));
    farm.finish();
}

#[test]
fn an_append_that_goes_where_a_short_one_ended_is_written() {
    let farm = farm_that_cuts_writes();
    let log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    let take_away = |last: &File| last.set_len(0).unwrap();
    append_while_the_buffer_changes(&farm, &log, take_away, |count| {
        assert_eq!(count, 599);
        log.set_len(599).unwrap();
        (&log).write_all(b"z").unwrap();
    });
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), "a".repeat(599) + "z");
    drop(log);
    farm.finish();
}

#[test]
fn an_append_of_many_segments_stops_at_its_writers_limit() {
    let farm = Farm::new(1);
    let program = "import os; print(os.writev(os.open('0/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND), [b'ab'] * 600))";
    assert_eq!(farm.shell(&format!("prlimit --fsize=1000 python3 -c \"{program}\" | cat")).trim(), "1000");
    assert_eq!(fs::metadata(farm.path(0, "log")).unwrap().len(), 1000);
    farm.finish();
}

#[test]
fn a_node_leaves_though_the_rest_of_an_append_is_in_memory_that_never_comes() {
    let farm = Farm::new(2);
    fs::write(farm.path(1, "source"), "b").unwrap();
    farm.node(1).set_failpoints("fuse.read.begin hold");
    let program = "import mmap, os, sys
far = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, prot=mmap.PROT_READ)
os.writev(os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_APPEND), [b'a'] * 300 + [far])";
    let mut command = std::process::Command::new("python3");
    command.args(["-c", program]).args([farm.path(1, "source"), farm.path(0, "log")]);
    let job = farm.start(command);
    farm.node(1).wait_for_failpoint("fuse.read.begin");
    farm.node(0).leave();
    farm.node(1).clear_failpoints();
    job.wait();
    farm.finish();
}

#[test]
fn a_first_append_by_flag_of_many_segments_is_not_torn() {
    let farm = farm_that_cuts_writes();
    let log = File::create(farm.path(0, "log")).unwrap();
    let found = append_inside(&farm, |parts| _ = pwritev2(&log, parts, 0, ReadWriteFlags::APPEND).unwrap());
    assert_eq!(found, "a".repeat(600) + "b", "the log");
}

#[test]
fn a_write_of_many_segments_at_an_offset_is_not_torn() {
    let farm = farm_that_cuts_writes();
    let mut log = File::create(farm.path(0, "log")).unwrap();
    let found = append_inside(&farm, |parts| assert_eq!(log.write_vectored(parts).unwrap(), 600));
    assert_eq!(found, "a".repeat(600) + "b");
}

#[test]
fn a_write_of_many_segments_from_a_shared_mapping_is_not_torn() {
    let (farm, source) = (farm_that_cuts_writes(), tempfile::tempfile().unwrap());
    source.write_all_at(b"a", 0).unwrap();
    let (mut log, mapping) = (File::create(farm.path(0, "log")).unwrap(), Mapping::new(&source, 1, true));
    // SAFETY: only the kernel reads it, and the mapping outlives the call.
    #[allow(unsafe_code)]
    let part = IoSlice::new(unsafe { std::slice::from_raw_parts(mapping.address(), 1) });
    let found = append_inside(&farm, |_| _ = log.write_vectored(&[part; 600]).unwrap());
    assert_eq!(found, "a".repeat(600) + "b", "the log");
}

/// Prints the results of vectored writes by AIO, by a ring and from a mapping of the volume, and then the file's size.
const WRITES_THAT_CANNOT_BE_FETCHED: &str = "import ctypes, mmap, os, struct, sys
count, length = map(int, sys.argv[1:])
call, long, at = ctypes.CDLL(None).syscall, ctypes.c_long, ctypes.addressof
log, data = os.open('0/log', os.O_WRONLY | os.O_CREAT | os.O_TRUNC), mmap.mmap(-1, 1 << 20)
segments = (long * (2 * count))(*[at(ctypes.c_char.from_buffer(data)) + 1, length] * count)
context, event = long(), (long * 4)()
block = ctypes.create_string_buffer(struct.pack('16xHhIQQq16x', 8, 0, log, at(segments), count, 0))
assert call(206, 1, ctypes.byref(context)) == 0 and call(209, context, 1, ctypes.byref(long(at(block)))) == 1
call(208, context, 1, 1, event, None)
layout = (ctypes.c_uint32 * 30)()
ring = call(425, 1, layout)
queues, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)
entries[:28] = struct.pack('BBHiQQI', 2, 0, 0, log, 0, at(segments), count)
struct.pack_into('I', queues, layout[11], 1)
call(426, ring, 1, 1, 1, None, None)
source = memoryview(mmap.mmap(os.open('0/source', os.O_RDONLY), 0, mmap.MAP_PRIVATE))
try: mapped = os.writev(log, [source[1:1 + length]] * count)
except OSError as error: mapped = -error.errno
print(event[2], struct.unpack_from('Qi', queues, layout[25])[1], mapped, os.stat('1/log').st_size)";

#[test]
#[cfg(target_arch = "x86_64")]
fn a_write_of_many_segments_that_cannot_be_kept_whole_fails_and_a_large_one_goes_on() {
    let farm = farm_that_cuts_writes();
    fs::write(farm.path(0, "source"), [1; 17 * PAGE]).unwrap();
    for (shape, expected) in [
        (["600", "1"], "-22 -22 -22 0"),
        (["256", "1"], "256 256 256 256"),
        (["16", "65536"], "1048576 1048576 1048576 1048576"),
    ] {
        let mut python = std::process::Command::new("python3");
        python.args(["-c", WRITES_THAT_CANNOT_BE_FETCHED]).args(shape).current_dir(farm.dir().join("mnt"));
        assert_eq!(farm.run_command(python).expect_success().trim(), expected);
    }
    farm.finish();
}

#[test]
fn a_killed_caller_leaves_no_half_of_an_append_of_many_segments() {
    let script = "import os, time
for round in range(40):
    log = os.open(f'0/log{round}', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    if not (child := os.fork()):
        while True: os.writev(log, [b'a' * 10] * 300)
    while not os.fstat(log).st_size: time.sleep(0.001)
    time.sleep(round / 3000); os.kill(child, 9); os.wait(); os.close(log)
    assert os.stat(f'1/log{round}').st_size % 3000 == 0";
    let farm = Farm::new(2);
    farm.shell(&format!("python3 -c \"{script}\""));
    farm.finish();
}

#[test]
fn a_killed_node_leaves_no_half_of_an_append_of_many_segments() {
    let farm = farm_that_cuts_writes();
    let (node, mut options) = (farm.node(0), File::options());
    let mut log =
        options.append(true).create(true).custom_flags(libc::O_SYNC).open(node.path("log")).unwrap();
    node.set_failpoints("fuse.write.begin hold 1");
    std::thread::scope(|scope| {
        scope.spawn(|| log.write_vectored(&[IoSlice::new(b"a"); 600]));
        node.wait_for_failpoint("fuse.write.begin");
        node.kill();
    });
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), [b'a'; 600]);
}

#[test]
fn an_untraced_write_of_many_segments_fails_and_leaves_no_piece() {
    let farm = farm_whose_first_node_cannot_trace_with(&crate::common::options_for_cut_writes());
    fs::write(farm.path(1, "log"), [b'-'; 600]).unwrap();
    for appends in [false, true] {
        let log = File::options().write(true).append(appends).open(farm.path(0, "log")).unwrap();
        assert_eq!(rustix::io::writev(&log, &[IoSlice::new(b"a"); 600]), Err(Errno::IO));
        assert_eq!(fs::read(farm.path(1, "log")).unwrap(), [b'-'; 600]);
    }
    farm.node(0).wait_for_log("may not trace");
    let log = read_write(&farm.path(0, "log"));
    assert_eq!(rustix::io::writev(&log, &[IoSlice::new(b"a"); 255]), Ok(255));
    drop(log);
    farm.finish();
}

#[test]
fn an_untraced_append_by_flag_overwrites_nothing_in_a_log_and_plain_writes_go_on() {
    let farm = farm_whose_first_node_cannot_trace();
    fs::write(farm.path(0, "log"), "a").unwrap();
    let (log, mut outcome) = (read_write(&farm.path(0, "log")), Ok(0));
    let contents = || fs::read_to_string(farm.path(1, "log")).unwrap();
    append_during(&farm, "fuse.write.begin", b"b", || {
        outcome = pwritev2(&log, &[IoSlice::new(b"c")], 0, ReadWriteFlags::APPEND)
    });
    let found = (outcome, contents());
    assert!([(Err(Errno::IO), "ab".into()), (Ok(1), "abc".into())].contains(&found), "{found:?}");
    read_write(&farm.path(0, "log")).write_all_at(b"de", 1).unwrap();
    assert_eq!(contents(), "ade");
    drop(log);
    farm.finish();
}

#[test]
fn nor_does_it_in_an_empty_file() {
    let farm = farm_whose_first_node_cannot_trace();
    let log = File::create(farm.path(0, "log")).unwrap();
    append_during(&farm, "fuse.write.begin", b"a", || {
        assert_eq!(pwritev2(&log, &[IoSlice::new(b"b")], 0, ReadWriteFlags::APPEND), Err(Errno::IO))
    });
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"a");
}

#[test]
fn an_untraced_write_from_a_bad_address_cuts_nothing_off() {
    let farm = farm_whose_first_node_cannot_trace();
    fs::write(farm.path(0, "log"), "a").unwrap();
    let log = File::options().write(true).custom_flags(libc::O_DIRECT).open(farm.path(0, "log")).unwrap();
    append_during(&farm, "fuse.setattr.begin", b"b", || {
        assert_eq!(write_by_aio(&log, None, 1 << 30), Err(Errno::FAULT))
    });
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"ab");
    log.set_len(1).unwrap();
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"a");
    drop(log);
    farm.finish();
}

#[test]
fn nor_does_it_cut_a_file_that_was_empty() {
    let farm = farm_whose_first_node_cannot_trace();
    fs::write(farm.path(0, "log"), "").unwrap();
    let log = File::options().write(true).custom_flags(libc::O_DIRECT).open(farm.path(0, "log")).unwrap();
    append_during(&farm, "fuse.setattr.begin", b"a", || {
        assert_eq!(write_by_aio(&log, None, 1 << 30), Err(Errno::FAULT))
    });
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"a");
    for _ in 0..2 {
        File::create(farm.path(0, "log")).unwrap();
        assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"");
    }
    drop(log);
    farm.finish();
}

/// It may have `RWF_NOAPPEND`.
#[test]
fn an_untraced_append_fails_only_if_another_nodes_has_overtaken_it() {
    let farm = farm_whose_first_node_cannot_trace();
    let log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    append_during(&farm, "fuse.write.begin", b"a", || {
        assert_eq!(rustix::io::write(&log, b"x"), Err(Errno::IO))
    });
    farm.node(0).wait_for_log("may not trace");
    (&log).write_all(b"b").unwrap();
    append(&farm.path(1, "log"), b"c");
    (&log).write_all(b"d").unwrap();
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"abcd");
    drop(log);
    farm.finish();
}

#[test]
fn an_untraced_append_by_flag_lands_in_no_hole() {
    let farm = farm_whose_first_node_cannot_trace();
    let log = File::create(farm.path(0, "log")).unwrap();
    append_during(&farm, "fuse.write.begin", b"\0", || {
        assert_eq!(pwritev2(&log, &[IoSlice::new(b"b")], 0, ReadWriteFlags::APPEND), Err(Errno::IO))
    });
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"\0");
}

#[test]
fn a_write_that_asks_not_to_append_stays_at_an_end_that_another_node_moves() {
    if !allmend_torture::calls::has_linux([6, 9]) {
        return skipped("this kernel has no RWF_NOAPPEND");
    }
    let farm = Farm::new(2);
    let log = File::options().append(true).create(true).open(farm.path(0, "log")).unwrap();
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    farm.node(0).set_failpoints("fs.growth.heard hold");
    std::thread::scope(|scope| {
        scope.spawn(|| append(&farm.path(1, "log"), b"ab"));
        farm.node(0).wait_for_failpoint("fs.growth.heard");
        let outcome = pwritev2(&log, &[IoSlice::new(b"c")], 0, flags);
        farm.node(0).clear_failpoints();
        assert_eq!(outcome, Ok(1));
    });
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"cb");
    drop(log);
    farm.finish();
}

/// The kernel has picked the offset by the time that it waits for the buffer.
#[test]
fn an_append_by_a_busy_io_uring_overwrites_nothing_however_late_it_comes() {
    if !has_readable_io_uring() {
        return skipped("a node cannot read the rings of io_uring here");
    }
    let farm = Farm::new(2);
    fs::write(farm.path(1, "source"), "b").unwrap();
    let far = Mapping::new(&File::open(farm.path(1, "source")).unwrap(), 1, false);
    // SAFETY: only the kernel reads it, and the mapping outlives the call.
    #[allow(unsafe_code)]
    let bytes = unsafe { std::slice::from_raw_parts(far.address(), 1) };
    let log = File::create(farm.path(0, "log")).unwrap();
    let outcome = hold(
        &farm.node(1),
        "fuse.read.begin",
        || append_by_a_busy_io_uring(&log, bytes),
        || {
            append(&farm.path(1, "log"), b"a");
            std::thread::sleep(std::time::Duration::from_millis(1500));
        },
    );
    let found = (outcome, fs::read_to_string(farm.path(1, "log")).unwrap());
    assert!([(Err(Errno::IO), "a".into()), (Ok(1), "ab".into())].contains(&found), "{found:?}");
    drop((log, far));
    farm.finish();
}

/// The last segment becomes unreadable once the node has read the whole call, so the kernel sends no more of it.
#[test]
fn the_write_after_a_short_one_of_many_segments_is_not_taken_for_its_rest() {
    let script = "
import mmap, os, threading, time
source = os.memfd_create('source')
os.ftruncate(source, 4096)
last, log = memoryview(mmap.mmap(source, 4096))[:10], os.open('0/log', os.O_WRONLY | os.O_CREAT)
reader = os.open('1/log', os.O_RDONLY)
os.write(log, b'first')
threading.Timer(1, os.ftruncate, (source, 0)).start()
os.writev(log, [b'a' * 10] * 256 + [last])
os.write(log, b'NEW')
os.fsync(log)
print(b'NEW' in os.read(reader, 4096))
os._exit(0)";
    let farm = crate::common::Farm::new(2);
    farm.node(0).set_failpoints("fuse.write.before_reply sleep:2000");
    let mut python = std::process::Command::new("python3");
    python.args(["-c", script]).current_dir(farm.dir().join("mnt"));
    assert_eq!(farm.run_command(python).expect_success(), "True\n");
    farm.finish();
}

#[test]
fn an_append_of_many_segments_whose_buffer_changes_meanwhile_is_written_once() {
    let script = "
import os, threading
last, log = bytearray(b'old'), os.open('0/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
threading.Timer(1, last.__setitem__, (0, ord('c'))).start()
print(os.writev(log, [b'a' * 10] * 256 + [last]), os.fstat(log).st_size)";
    let farm = crate::common::Farm::new(1);
    farm.node(0).set_failpoints("fuse.write.before_reply sleep:2000");
    let mut python = std::process::Command::new("python3");
    python.args(["-c", script]).current_dir(farm.dir().join("mnt"));
    assert_eq!(farm.run_command(python).expect_success(), "2563 2563\n");
    farm.finish();
}
