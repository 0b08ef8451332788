//! The less usual ways to use `io_uring`, in which `/proc` shows little of a request, or the wrong thing.

#![allow(unsafe_code, reason = "a ring of the test's own making")]

mod positions;

use std::ffi::CString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use allmend_torture::calls::has_readable_io_uring;

use super::foreign::hold;
use super::refusals::farm_whose_first_node_cannot_trace;
use super::rig::{PAGE, beside, read_write, test_name};
use crate::common::{Farm, Mapping, Setup, contents, wait_until};

// Operations.
const TIMEOUT: u8 = 11;
const FALLOCATE: u8 = 17;
const OPEN: u8 = 18;
const CLOSE: u8 = 19;
const READ: u8 = 22;
const WRITE: u8 = 23;
const MESSAGE: u8 = 40;

// The flags of an entry.
const DIRECT_DESCRIPTOR: u8 = 1;
const LINKED: u8 = 1 << 2;
const BY_WORKER: u8 = 1 << 4;

// The flags of a ring.
const POLLED: u32 = 1 << 1;
const IN_OWN_MEMORY: u32 = 1 << 14;

/// A `struct io_uring_sqe`.
#[derive(Default)]
#[repr(C)]
struct Entry {
    operation: u8,
    flags: u8,
    fd: i32,
    offset: u64,
    address: u64,
    len: u32,
    how: i32,
    tag: u64,
    unused: u32,
    slot: u32,
    rest: [u64; 2],
}

fn transfer(operation: u8, file: &impl AsRawFd, address: *const u8, len: usize) -> Entry {
    Entry { operation, fd: file.as_raw_fd(), address: address as u64, len: len as u32, ..Entry::default() }
}

/// It takes eight entries in all, and reuses none.
struct Ring {
    fd: OwnedFd,
    /// A `struct io_uring_params`.
    layout: [u32; 30],
    /// The pages of its queues and of its entries.
    pages: [usize; 2],
}

impl Ring {
    fn new(flags: u32) -> Self {
        // SAFETY: the kernel chooses the address.
        let map = |how, fd, offset| unsafe { libc::mmap(0 as _, PAGE, 3, how, fd, offset) } as usize;
        let (mut layout, mut own) = ([0; 30], None);
        layout[2] = flags;
        if flags & IN_OWN_MEMORY != 0 {
            let pages = own.insert([0; 2].map(|_| map(libc::MAP_SHARED | libc::MAP_ANONYMOUS, -1, 0)));
            for (page, at) in pages.iter().zip([28, 18]) {
                (layout[at], layout[at + 1]) = (*page as u32, (page >> 32) as u32);
            }
        }
        // SAFETY: the kernel stores only to `layout` and to those pages.
        let fd = unsafe { libc::syscall(libc::SYS_io_uring_setup, 8, &raw mut layout) } as i32;
        assert!(fd >= 0, "{}", std::io::Error::last_os_error());
        let pages = own.unwrap_or_else(|| [0, 0x1000_0000].map(|offset| map(libc::MAP_SHARED, fd, offset)));
        // SAFETY: nothing else owns it.
        Self { fd: unsafe { OwnedFd::from_raw_fd(fd) }, layout, pages }
    }

    /// The word that lies so many after the one whose offset is in this `field` of the layout.
    fn word(&self, field: usize, after: u32) -> &AtomicU32 {
        // SAFETY: within the page of the queues.
        unsafe { AtomicU32::from_ptr((self.pages[0] + (self.layout[field] + 4 * after) as usize) as _) }
    }

    /// Returns the entry's tag. What it points to must outlive the operation.
    fn push(&self, entry: Entry) -> u32 {
        let index = self.word(11, 0).load(SeqCst);
        assert!(index < 8);
        // SAFETY: within the page of the entries.
        unsafe {
            (self.pages[1] as *mut Entry)
                .add(index as usize)
                .write(Entry { tag: u64::from(index) + 1, ..entry })
        };
        self.word(16, index).store(index, SeqCst);
        self.word(11, 0).store(index + 1, SeqCst);
        index + 1
    }

    /// Submits what has been pushed, and waits until there have been so many `completions`.
    fn enter(&self, completions: u32) {
        // SAFETY: it is given no pointer. The flags are `GETEVENTS` and `SQ_WAKEUP`.
        unsafe {
            libc::syscall(libc::SYS_io_uring_enter, self.fd.as_raw_fd(), 8, completions, 3, 0usize, 0usize)
        };
    }

    fn result(&self, tag: u32) -> i32 {
        loop {
            let count = self.word(21, 0).load(SeqCst);
            match (0..count).find(|index| self.word(25, 4 * index).load(SeqCst) == tag) {
                Some(index) => return self.word(25, 4 * index + 2).load(SeqCst) as i32,
                None => self.enter(count + 1),
            }
        }
    }

    fn run(&self, entry: Entry) -> i32 {
        self.result(self.push(entry))
    }

    /// Leaves it with one more completion than submissions.
    fn with_a_message(self) -> Self {
        assert_eq!(self.run(Entry { operation: MESSAGE, fd: self.fd.as_raw_fd(), ..Entry::default() }), 0);
        self
    }

    /// Gives it room for one direct descriptor.
    fn register(&self, fd: i32) {
        // SAFETY: the kernel reads one number.
        assert_eq!(unsafe { libc::syscall(libc::SYS_io_uring_register, self.fd.as_raw_fd(), 2, &fd, 1) }, 0);
    }

    /// Has `entry` begin while this thread is waiting in the same kind of call on a socket, until the entry has ended.
    fn run_during_another_call(&self, entry: Entry) -> i32 {
        let ((first, mut starter), (ours, theirs)) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
        let (mut byte, is_read) = ([0], entry.operation == READ);
        self.push(Entry { flags: LINKED, ..transfer(READ, &first, byte.as_mut_ptr(), 1) });
        let tag = self.push(entry);
        self.enter(0);
        let call = format!("/proc/{}/syscall", rustix::thread::gettid().as_raw_nonzero());
        let other =
            format!("{} {:#x} ", if is_read { libc::SYS_read } else { libc::SYS_write }, ours.as_raw_fd());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                wait_until("the other call", || fs::read_to_string(&call).unwrap().starts_with(&other));
                starter.write_all(b"x").unwrap();
                wait_until("both entries to end", || self.word(21, 0).load(SeqCst) == 2);
                theirs.shutdown(std::net::Shutdown::Both).unwrap();
            });
            _ = if is_read {
                rustix::io::read(&ours, &mut [0])
            } else {
                rustix::io::write(&ours, &vec![0; 16 << 20])
            };
        });
        self.result(tag)
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // SAFETY: no reference to them outlives the ring.
        self.pages.iter().for_each(|page| _ = unsafe { libc::munmap(*page as _, PAGE) });
    }
}

/// A node sees all the rings of a process, so each test is run once more in one of its own. False only in that process.
fn is_left_to_another_process() -> bool {
    const IS_ALONE: &str = "ALLMEND_TEST_ALONE";
    if std::env::var_os(IS_ALONE).is_some() {
        return false;
    } else if !has_readable_io_uring() {
        allmend_env::skipped("a node cannot read the rings of io_uring here");
        return true;
    }
    let (farm, mut command) = (Farm::empty(Setup::default()), Command::new(std::env::current_exe().unwrap()));
    command
        .args(["--exact", &test_name(), "--nocapture"])
        .env(IS_ALONE, "1")
        .env("ALLMEND_TEST_DIR", farm.dir());
    let output = farm.run_command(command).expect_success();
    assert!(output.contains(" 1 passed"), "{output}");
    for report in output.lines().filter_map(|line| Some(&line[line.find("expected to fail")?..])) {
        // The harness would swallow a print.
        std::io::stderr().write_all(format!("{report}\n").as_bytes()).unwrap();
    }
    true
}

/// Stands for the result of a read whose `msync` has failed.
const SYNC_FAILED: i32 = i32::MAX;

/// `run` carries out a read into a mapping, whose pages go while that waits. Returns its result, and whether it is kept.
fn read_into_mapping(open_flags: i32, run: impl FnOnce(Entry) -> i32 + Send) -> (i32, bool) {
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "source"), [1; PAGE]).unwrap();
    fs::write(farm.path(0, "target"), [0; PAGE]).unwrap();
    let source = File::options().read(true).custom_flags(open_flags).open(farm.path(0, "source")).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, "target")), PAGE, true);
    let (read, target) =
        (transfer(READ, &source, mapping.address(), PAGE), || fs::read(farm.path(1, "target")).unwrap());
    let result = hold(&farm.node(0), "fuse.read.direct", || run(read), || drop(target()));
    let result = mapping.try_sync().map_or(SYNC_FAILED, |()| result);
    let is_kept = target() == [1; PAGE];
    drop((mapping, source));
    farm.finish();
    (result, is_kept)
}

fn expect_kept(open_flags: i32, run: impl FnOnce(Entry) -> i32 + Send) {
    assert_eq!(read_into_mapping(open_flags, run), (PAGE as i32, true), "the read was lost");
}

#[test]
fn a_read_into_a_mapping_is_kept_though_its_ring_looks_idle() {
    if is_left_to_another_process() {
        return;
    }
    for flags in [0, BY_WORKER] {
        expect_kept(0, |read| Ring::new(0).with_a_message().run(Entry { flags, ..read }));
    }
}

#[test]
fn a_workers_read_into_a_mapping_is_not_lost_quietly_if_its_ring_looks_idle_and_another_is_busy() {
    static NEVER: [u64; 2] = [1 << 30, 0];
    if is_left_to_another_process() {
        return;
    }
    let (result, is_kept) = read_into_mapping(0, |read| {
        let busy = Ring::new(0);
        busy.push(Entry { operation: TIMEOUT, address: NEVER.as_ptr() as u64, len: 1, ..Entry::default() });
        busy.enter(0);
        Ring::new(0).with_a_message().run(Entry { flags: BY_WORKER, ..read })
    });
    assert!(result < 0 || is_kept, "the read was lost");
}

#[test]
fn a_read_into_a_mapping_is_kept_though_its_ring_is_not_to_be_seen() {
    if is_left_to_another_process() {
        return;
    }
    for (open_flags, flags) in [(0, 0), (libc::O_DIRECT | libc::O_NONBLOCK, 0), (0, POLLED)] {
        expect_kept(open_flags, |read| Ring::new(IN_OWN_MEMORY | flags).run(read));
    }
}

#[test]
fn a_workers_read_into_a_mapping_is_not_lost_quietly_if_its_ring_is_not_to_be_seen() {
    if is_left_to_another_process() {
        return;
    }
    let outcome =
        read_into_mapping(0, |read| Ring::new(IN_OWN_MEMORY).run(Entry { flags: BY_WORKER, ..read }));
    assert!([(PAGE as i32, true), (SYNC_FAILED, false)].contains(&outcome), "the read was lost");
}

#[test]
fn a_linked_read_into_a_mapping_is_kept_though_its_thread_is_in_another_call() {
    if is_left_to_another_process() {
        return;
    }
    expect_kept(0, |read| Ring::new(0).run_during_another_call(read));
}

#[test]
fn a_long_read_into_a_mapping_is_kept_while_another_node_keeps_reading() {
    expect_long_reads_kept(|_| {});
}

/// An `open` takes the lock, and the pages with it. After that any write-back may have been a drop.
#[test]
fn a_long_read_into_a_mapping_that_has_lost_pages_before_is_kept_too() {
    expect_long_reads_kept(|farm| _ = File::open(farm.path(1, "target")).unwrap());
}

/// Each takes two requests, which wait for longer than the other node leaves the pages alone.
fn expect_long_reads_kept(between_reads: impl Fn(&Farm)) {
    const LEN: usize = 300 * PAGE;
    if is_left_to_another_process() {
        return;
    }
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "target"), vec![0; LEN]).unwrap();
    let (source, watched) =
        (File::create_new(farm.path(0, "source")).unwrap(), File::open(farm.path(1, "target")).unwrap());
    let mapping = Mapping::new(&read_write(&farm.path(0, "target")), LEN, true);
    let step = |_| {
        watched.read_exact_at(&mut [0], 0).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    };
    farm.node(0).set_failpoints("fuse.read.direct sleep:10");
    beside(1, step, || {
        for round in 0..4 {
            let (bytes, ring) = (contents(round, LEN), Ring::new(0).with_a_message());
            source.write_all_at(&bytes, 0).unwrap();
            assert_eq!(ring.run(transfer(READ, &source, mapping.address(), LEN)), LEN as i32);
            mapping.sync();
            assert!(fs::read(farm.path(0, "target")).unwrap() == bytes, "the read was lost");
            between_reads(&farm);
        }
    });
    drop((mapping, source, watched));
    farm.finish();
}

/// Every try of this read finds that pages have gone, though they are none of its buffer's.
#[test]
fn a_read_into_ordinary_memory_succeeds_however_often_a_mapping_loses_its_pages() {
    if is_left_to_another_process() {
        return;
    }
    let farm = Farm::with_writable_mappings(1);
    fs::write(farm.path(0, "source"), [1; PAGE]).unwrap();
    fs::write(farm.path(0, "target"), [0; PAGE]).unwrap();
    let (source, target) = (File::open(farm.path(0, "source")).unwrap(), read_write(&farm.path(0, "target")));
    let mapping = Mapping::new(&target, PAGE, true);
    let lose_page = |_| {
        mapping.set(0, 2);
        target.write_all_at(&[3], 1).unwrap();
    };
    farm.node(0).set_failpoints("fuse.read.direct sleep:30");
    beside(1, lose_page, || {
        for (ring_flags, flags) in [(0, 0), (IN_OWN_MEMORY, 0), (0, BY_WORKER), (IN_OWN_MEMORY, BY_WORKER)] {
            let mut page = [0; PAGE];
            let read = Entry { flags, ..transfer(READ, &source, page.as_mut_ptr(), PAGE) };
            assert_eq!(Ring::new(ring_flags).run(read), PAGE as i32);
            assert!(page == [1; PAGE]);
        }
    });
    drop((mapping, source, target));
    farm.finish();
}

/// Only with `O_DIRECT` does the thread make the write itself.
#[test]
fn a_linked_append_by_flag_overwrites_no_other_nodes() {
    if is_left_to_another_process() {
        return;
    }
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), "first").unwrap();
    let log = File::options().write(true).custom_flags(libc::O_DIRECT).open(farm.path(0, "log")).unwrap();
    let append = Entry { how: libc::RWF_APPEND, ..transfer(WRITE, &log, b"here".as_ptr(), 4) };
    let overtake =
        || File::options().append(true).open(farm.path(1, "log")).unwrap().write_all(b"there").unwrap();
    let run = || Ring::new(0).run_during_another_call(append);
    assert_eq!(hold(&farm.node(0), "fuse.write.begin", run, overtake), 4);
    assert_eq!(fs::read_to_string(farm.path(1, "log")).unwrap(), "firsttherehere");
    drop(log);
    farm.finish();
}

fn open_directly(ring: &Ring, farm: &Farm) {
    open_directly_with(ring, farm, libc::O_CREAT);
}

fn open_directly_with(ring: &Ring, farm: &Farm, flags: libc::c_int) {
    let path = CString::new(farm.path(0, "frame").as_os_str().as_bytes()).unwrap();
    let open = transfer(OPEN, &libc::AT_FDCWD, path.as_ptr().cast(), 0o644);
    ring.register(-1);
    assert_eq!(ring.run(Entry { how: flags | libc::O_WRONLY, slot: 1, ..open }), 0);
}

fn write_directly(ring: &Ring, bytes: &[u8]) {
    let write = Entry { flags: DIRECT_DESCRIPTOR, ..transfer(WRITE, &0, bytes.as_ptr(), bytes.len()) };
    assert_eq!(ring.run(write), bytes.len() as i32);
}

/// `save` leaves a direct descriptor of a file that has these `bytes`. That is closed, and the node is killed.
fn expect_confirmed<T>(bytes: &[u8], save: impl FnOnce(&Ring, &Farm) -> T) {
    expect_confirmed_on(Farm::new(2), bytes, save);
}

fn expect_confirmed_on<T>(farm: Farm, bytes: &[u8], save: impl FnOnce(&Ring, &Farm) -> T) {
    let ring = Ring::new(0);
    let _held = save(&ring, &farm);
    assert_eq!(ring.run(Entry { operation: CLOSE, slot: 1, ..Entry::default() }), 0);
    farm.node(0).kill();
    assert_eq!(fs::read(farm.path(1, "frame")).ok().as_deref(), Some(bytes), "the closed file");
    farm.finish();
}

#[test]
fn what_is_written_through_a_direct_descriptor_survives_its_node_after_close() {
    if is_left_to_another_process() {
        return;
    }
    expect_confirmed(b"pixels", |ring, farm| {
        open_directly(ring, farm);
        write_directly(ring, b"pi");
        write_directly(ring, b"pixels");
    });
    expect_confirmed(&[0; 9], |ring, farm| {
        open_directly(ring, farm);
        let extend = Entry { operation: FALLOCATE, flags: DIRECT_DESCRIPTOR, address: 9, ..Entry::default() };
        assert_eq!(ring.run(extend), 0);
    });
}

#[test]
fn it_does_so_too_if_the_program_has_or_had_an_ordinary_descriptor_of_the_file() {
    if is_left_to_another_process() {
        return;
    }
    expect_confirmed(b"pixels", |ring, farm| {
        let file = File::create(farm.path(0, "frame")).unwrap();
        ring.register(file.as_raw_fd());
        write_directly(ring, b"pi");
        drop(file);
        write_directly(ring, b"pixels");
    });
    expect_confirmed(b"pixels", |ring, farm| {
        let other = File::create(farm.path(0, "frame")).unwrap();
        open_directly(ring, farm);
        write_directly(ring, b"pixels");
        other
    });
}

#[test]
fn it_does_so_too_if_the_program_writes_to_a_file_with_the_same_number_on_another_volume() {
    if is_left_to_another_process() {
        return;
    }
    let elsewhere = Farm::new(2);
    let others = Vec::from_iter((0..40).map(|n| File::create(elsewhere.path(n % 2, n.to_string())).unwrap()));
    expect_confirmed(b"pixels", |ring, farm| {
        open_directly(ring, farm);
        write_directly(ring, b"pixels");
    });
    drop(others);
    elsewhere.finish();
}

/// A new `tmpfs` numbers its files in order, and a small volume has small numbers.
#[test]
fn it_does_so_too_if_the_program_writes_to_a_local_file_with_the_same_number() {
    if is_left_to_another_process() {
        return;
    }
    let farm = Farm::with(2, Setup { size: "1G", slots: 4, journal_size: "8M", ..Setup::default() });
    expect_confirmed_on(farm, b"pixels", |ring, farm| {
        let mut command = Command::new("unshare");
        let script = r#"mount -t tmpfs local "$0" && cd "$0" && echo mounted && exec sleep 180"#;
        command.args(["-rm", "sh", "-c", script]).arg(farm.dir());
        let mounter = farm.start(command);
        mounter.wait_for_log("mounted");
        open_directly(ring, farm);
        let (ino, local) =
            (fs::metadata(farm.path(0, "frame")).unwrap().ino(), format!("/proc/{}/cwd", mounter.pid()));
        let create = || File::options().write(true).custom_flags(libc::O_TMPFILE).open(&local).unwrap();
        let twin = std::iter::repeat_with(create).find(|it| it.metadata().unwrap().ino() >= ino).unwrap();
        assert_eq!(twin.metadata().unwrap().ino(), ino);
        write_directly(ring, b"pixels");
        twin
    });
}

#[test]
fn an_empty_file_survives_its_node_after_the_close_of_a_direct_descriptor() {
    if is_left_to_another_process() {
        return;
    }
    expect_confirmed(b"", open_directly);
}

#[test]
fn a_truncate_survives_its_node_after_the_close_of_a_direct_descriptor() {
    if is_left_to_another_process() {
        return;
    }
    expect_confirmed(b"", |ring, farm| {
        fs::write(farm.path(0, "frame"), "old").unwrap();
        open_directly_with(ring, farm, libc::O_TRUNC);
    });
}

#[test]
fn a_write_survives_the_close_of_a_registered_descriptor_while_the_ordinary_one_stays_open() {
    if is_left_to_another_process() {
        return;
    }
    let beginnings: [fn(&Ring, &File); 3] = [
        |_, _| {},
        |_, file| file.write_all_at(b"pi", 0).unwrap(),
        |ring, file| assert_eq!(ring.run(transfer(WRITE, file, b"pi".as_ptr(), 2)), 2),
    ];
    for flags in [0, libc::O_DIRECT] {
        for begin in beginnings {
            expect_confirmed(b"pixels", |ring, farm| {
                let file = create_frame(farm, flags);
                begin(ring, &file);
                ring.register(file.as_raw_fd());
                write_directly(ring, b"pixels");
                file
            });
        }
    }
}

#[test]
fn what_a_direct_descriptor_has_closed_survives_a_node_that_cannot_trace_its_caller() {
    if is_left_to_another_process() {
        return;
    }
    expect_confirmed_on(farm_whose_first_node_cannot_trace(), b"", open_directly);
    for flags in [libc::O_CREAT, libc::O_CREAT | libc::O_DIRECT | libc::O_NONBLOCK] {
        expect_confirmed_on(farm_whose_first_node_cannot_trace(), b"pixels", |ring, farm| {
            open_directly_with(ring, farm, flags);
            write_directly(ring, b"pixels");
        });
    }
}

#[test]
fn a_direct_write_through_a_direct_descriptor_survives_its_node() {
    if is_left_to_another_process() {
        return;
    }

    expect_confirmed(b"pixels", |ring, farm| {
        open_directly_with(ring, farm, libc::O_CREAT | libc::O_DIRECT | libc::O_NONBLOCK);
        write_directly(ring, b"pixels");
    });
}

fn create_frame(farm: &Farm, flags: libc::c_int) -> File {
    File::options().write(true).create_new(true).custom_flags(flags).open(farm.path(0, "frame")).unwrap()
}

/// The entry that seems to be its own may be of another write.
#[test]
fn a_rings_write_waits_for_a_commit_though_its_entry_names_an_ordinary_descriptor() {
    if is_left_to_another_process() {
        return;
    }
    for flags in [0, libc::O_DIRECT] {
        let farm = Farm::new(1);
        let commits = || farm.node(0).log().matches("failpoint fs.flush.before_commit\n").count();
        let file = create_frame(&farm, flags);
        farm.node(0).set_failpoints("fs.flush.before_commit sleep:1");
        assert_eq!(Ring::new(0).run(transfer(WRITE, &file, b"pi".as_ptr(), 2)), 2);
        assert_eq!(commits(), 1);
        drop(file);
        wait_until("the close to be counted", || commits() == 2);
        farm.finish();
    }
}

/// A second `mmap` holds the program's memory while it waits for a write-back, which the truncate holds up.
#[test]
fn a_rings_truncate_does_not_wait_for_a_mapping_that_waits_for_it() {
    const TRUNCATE: u8 = 55;
    const BYTES: u64 = 1 << 20;
    let farm = Farm::with_writable_mappings(2);
    File::create(farm.path(0, "file")).unwrap().set_len(BYTES).unwrap();
    let file = read_write(&farm.path(0, "file"));
    let truncate = || Entry { operation: TRUNCATE, fd: file.as_raw_fd(), offset: BYTES, ..Entry::default() };
    if !has_readable_io_uring() {
        return allmend_env::skipped("no ring can truncate before Linux 6.9, or be read before 6.10");
    }
    let mapping = Mapping::new(&file, PAGE, true);
    let store_and_map = |_| {
        mapping.set(0, 1);
        drop(Mapping::new(&file, PAGE, false));
    };
    beside(1, store_and_map, || {
        for _ in 0..60 {
            let ring = Ring::new(0);
            (0..8).for_each(|_| assert_eq!(ring.run(truncate()), 0));
        }
    });
    assert_eq!(fs::read(farm.path(1, "file")).unwrap()[0], 1);
    drop((mapping, file));
    farm.finish();
}
