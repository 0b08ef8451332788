//! Most kernels move no position for a ring's transfer. They continue a short one where it began, and leave a descriptor
//! where it was. On the others these tests pass anyway, so they count in the guests.

use std::fs::{self, File};
use std::io::Seek;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::io::Errno;

use super::{BY_WORKER, Entry, LINKED, READ, Ring, WRITE, transfer};
use crate::common::{Farm, Setup, contents, wait_until};
use crate::exactness::rig::PAGE;
use crate::rejoining::rig::{Fault, Rig};

/// Like `LINKED`, but a short transfer does not end the chain.
const HARD_LINKED: u8 = 1 << 3;
const AT_THE_POSITION: u64 = u64::MAX;

/// For writing too, so that it bypasses the page cache.
fn open(path: &Path, flags: i32) -> File {
    File::options().read(true).write(true).custom_flags(flags).open(path).unwrap()
}

fn by_position(operation: u8, file: &File, buffer: &mut [u8]) -> Entry {
    Entry { offset: AT_THE_POSITION, ..transfer(operation, file, buffer.as_mut_ptr(), buffer.len()) }
}

#[test]
fn reads_across_the_end_of_a_file_get_its_bytes_once() {
    let farm = Farm::new(1);
    for (length, room, open_flags) in [
        (100, PAGE, 0),
        (100, 200, libc::O_NONBLOCK),
        (1 << 20, 3 << 20, 0),
        (600 * PAGE + 7, 4 << 20, libc::O_DIRECT),
    ] {
        let (bytes, ring) = (contents(1, length), Ring::new(0));
        fs::write(farm.path(0, "source"), &bytes).unwrap();
        let source = open(&farm.path(0, "source"), open_flags);
        // Submitted together, so that each is begun before any is continued.
        let mut reads =
            [(0, room), (0, room), (0, 50), (length, room), (30, room)].map(|(at, room)| (at, vec![0; room]));
        let tags = reads.each_mut().map(|(at, buffer)| {
            ring.push(Entry {
                offset: *at as u64,
                ..transfer(READ, &source, buffer.as_mut_ptr(), buffer.len())
            })
        });
        for (count, (at, buffer)) in tags.map(|tag| ring.result(tag)).into_iter().zip(&reads) {
            let expected = &bytes[*at..length.min(at + buffer.len())];
            assert_eq!(count, expected.len() as i32, "{} bytes at {at} of {length}", buffer.len());
            assert!(buffer.starts_with(expected));
        }
    }
    farm.finish();
}

#[test]
fn short_reads_in_chains_and_by_workers_each_get_their_own_bytes() {
    let farm = Farm::new(1);
    let (path, bytes) = (farm.path(0, "source"), contents(1, 100));
    fs::write(&path, &bytes).unwrap();
    for source in [open(&path, 0), open(&path, libc::O_DIRECT), File::open(&path).unwrap()] {
        // The second of each chain begins while another chain's read at the same offset is unfinished.
        let chains = [(LINKED, 10), (HARD_LINKED, 150), (0, 30), (HARD_LINKED, 300), (0, 150), (0, 150)];
        for reads in [&chains[..], &[(BY_WORKER, 300), (BY_WORKER, 150)]] {
            let (ring, mut buffers) = (Ring::new(0), Vec::from_iter(reads.iter().map(|it| vec![0; it.1])));
            let push = |(&(flags, room), buffer): (_, &mut Vec<u8>)| {
                ring.push(Entry { flags, ..transfer(READ, &source, buffer.as_mut_ptr(), room) })
            };
            let tags = Vec::from_iter(reads.iter().zip(&mut buffers).map(push));
            let counts = Vec::from_iter(tags.into_iter().map(|tag| ring.result(tag)));
            assert_eq!(counts, Vec::from_iter(reads.iter().map(|it| it.1.min(100) as i32)));
            assert!(buffers.iter().all(|it| it.iter().zip(&bytes).all(|(found, byte)| found == byte)));
        }
    }
    farm.finish();
}

#[test]
fn reads_that_a_takeover_interrupts_get_their_bytes_once() {
    let rig = Rig::new(&[]);
    rig.put("log", "first");
    for answered in 0..4 {
        let source = open(&rig.path(0, "log"), libc::O_DIRECT);
        let read = move || {
            let (ring, mut buffers) = (Ring::new(0), [[0; PAGE]; 2]);
            let tags = buffers.each_mut().map(|it| ring.push(transfer(READ, &source, it.as_mut_ptr(), PAGE)));
            (tags.map(|tag| ring.result(tag)), buffers.map(|it| it.starts_with(b"first")))
        };
        assert_eq!(
            across_a_takeover(&rig, "fuse.read.begin", answered, read),
            ([5; 2], [true; 2]),
            "after {answered} requests"
        );
    }
    rig.finish();
}

/// Kills the node while it has a request of `work` at `failpoint`, after it has `answered` so many.
fn across_a_takeover<T: Send>(
    rig: &Rig,
    failpoint: &str,
    answered: usize,
    work: impl FnOnce() -> T + Send,
) -> T {
    let hits = || rig.node(0).log().matches(&format!("failpoint {failpoint}\n")).count();
    let before = hits();
    rig.set_failpoints(&format!("{failpoint} hold {answered}"));
    std::thread::scope(|scope| {
        let work = scope.spawn(work);
        // A kernel that moves the position sends fewer requests.
        wait_until("the request", || work.is_finished() || hits() > before);
        rig.replace_node(Fault::Kill, || {});
        work.join().unwrap()
    })
}

/// `lseek` sends no request, so nothing could put its answer right afterwards.
#[test]
fn a_transfer_at_the_position_moves_it_or_is_refused_and_works_with_an_offset() {
    let farm = Farm::new(1);
    let path = farm.path(0, "file");
    for operation in [READ, WRITE] {
        for (open_flags, flags) in [(0, 0), (0, BY_WORKER), (libc::O_DIRECT, 0), (libc::O_DIRECT, BY_WORKER)]
        {
            fs::write(&path, "abcdef").unwrap();
            let (mut file, ring, mut buffer) = (open(&path, open_flags), Ring::new(0), *b"xy");
            file.seek_relative(2).unwrap();
            let result = ring.run(Entry { flags, ..by_position(operation, &file, &mut buffer) });
            if result == -libc::ESPIPE {
                assert_eq!(
                    (file.stream_position().unwrap(), &fs::read(&path).unwrap()[..]),
                    (2, &b"abcdef"[..])
                );
                assert_eq!(
                    ring.run(Entry { flags, offset: 2, ..by_position(operation, &file, &mut buffer) }),
                    2
                );
            } else {
                assert_eq!(
                    (result, file.stream_position().unwrap()),
                    (2, 4),
                    "{operation} with {open_flags:o}"
                );
            }
            assert_eq!(fs::read(&path).unwrap()[2..4], buffer);
        }
    }
    farm.finish();
}

#[test]
fn appends_at_the_position_follow_each_other() {
    let farm = Farm::new(1);
    let path = farm.path(0, "log");
    for open_flags in [libc::O_APPEND, libc::O_APPEND | libc::O_DIRECT] {
        fs::write(&path, "").unwrap();
        let (file, ring) = (open(&path, open_flags), Ring::new(0));
        for mut record in [*b"ab", *b"cd", *b"ef"] {
            assert_eq!(ring.run(by_position(WRITE, &file, &mut record)), 2);
        }
        assert_eq!(fs::read(&path).unwrap(), b"abcdef");
    }
    farm.finish();
}

#[test]
fn a_plain_call_follows_a_rings_transfer_at_the_position_or_is_refused() {
    let farm = Farm::new(1);
    for pair in [(WRITE, WRITE), (WRITE, READ), (READ, WRITE), (READ, READ)] {
        for how in [(0, 0), (0, BY_WORKER), (libc::O_DIRECT, 0), (libc::O_DIRECT, BY_WORKER)] {
            follow_a_ring(&farm.path(0, "file"), pair, how, || {});
        }
    }
    farm.finish();
}

#[test]
fn a_plain_write_follows_a_rings_or_is_refused_though_no_look_at_them_ends() {
    let farm = Farm::new(1);
    farm.node(0).set_failpoints("mount.position.before_look hold");
    follow_a_ring(&farm.path(0, "file"), (WRITE, WRITE), (0, 0), || {});
    farm.finish();
}

#[test]
fn a_plain_write_follows_a_rings_or_is_refused_though_a_takeover_comes_between() {
    let rig = Rig::new(&[]);
    follow_a_ring(&rig.path(0, "file"), (WRITE, WRITE), (libc::O_DIRECT, 0), || {
        rig.replace_node(Fault::Kill, || {})
    });
    rig.finish();
}

fn follow_a_ring(
    path: &Path,
    (operation, next): (u8, u8),
    (open_flags, flags): (i32, u8),
    between: impl FnOnce(),
) {
    fs::write(path, "abcdef").unwrap();
    let (file, ring, mut buffer) = (open(path, open_flags), Ring::new(0), *b"ab");
    // The next operation passes for this one, whose entry stays in the ring.
    let other = open(path, open_flags);
    assert_eq!(ring.run(Entry { offset: 0, ..by_position(operation, &other, &mut buffer) }), 2);
    assert_eq!(ring.run(Entry { flags, ..by_position(operation, &file, &mut buffer) }), 2);
    between();
    buffer = *b"cd";
    let outcome =
        if next == WRITE { rustix::io::write(&file, &buffer) } else { rustix::io::read(&file, &mut buffer) };
    assert!(matches!(outcome, Ok(2) | Err(Errno::SPIPE)));
    assert_eq!((&buffer, &fs::read(path).unwrap()[..]), (b"cd", &b"abcdef"[..]), "{operation}, then {next}");
}

#[test]
fn transfers_at_the_position_follow_each_other_or_are_refused() {
    let farm = Farm::new(1);
    for (length, open_flags) in [(100, 0), (PAGE, libc::O_DIRECT), (3 << 20, 0)] {
        let (path, bytes) = (farm.path(0, format!("file{length}")), contents(1, 3 * length));
        let open = || File::options().read(true).write(true).custom_flags(open_flags).open(&path).unwrap();
        // Gives the number of bytes that three operations in a row have transferred.
        let in_a_row = |operation, buffer: *const u8| {
            let (ring, file, mut done) = (Ring::new(0), open(), 0);
            // The first of them passes for this one.
            assert_eq!(ring.run(transfer(operation, &file, buffer, length)), length as i32);
            for _ in 0..3 {
                let entry = transfer(operation, &file, buffer.wrapping_add(done), length);
                match ring.run(Entry { offset: u64::MAX, ..entry }) {
                    error @ ..0 => assert!(error == -libc::ESPIPE && done > 0, "{error} after {done} bytes"),
                    count => done += count as usize,
                }
            }
            assert!(done >= length);
            done
        };
        File::create(&path).unwrap();
        let written = in_a_row(WRITE, bytes.as_ptr());
        assert!(fs::read(&path).unwrap() == bytes[..written], "a write of {length} bytes was overwritten");
        fs::write(&path, &bytes).unwrap();
        let mut buffer = vec![0; bytes.len()];
        let read = in_a_row(READ, buffer.as_mut_ptr());
        assert!(buffer[..read] == bytes[..read], "a read of {length} bytes was repeated");
    }
    farm.finish();
}

#[test]
fn a_ring_that_gives_offsets_may_go_back_and_so_may_the_calls_after_it() {
    let farm = Farm::new(1);
    for (length, open_flags) in [(100, 0), (PAGE, libc::O_DIRECT), (3 << 20, 0)] {
        let (path, mut buffer) = (farm.path(0, format!("file{length}")), contents(1, length));
        File::create(&path).unwrap();
        let mut file = open(&path, open_flags);
        let mut run = |ring: &Ring, file: &File, operation, offset| {
            ring.run(Entry { offset, ..by_position(operation, file, &mut buffer) })
        };
        let ring = Ring::new(0);
        for operation in [WRITE, WRITE, READ, READ] {
            assert_eq!(run(&ring, &file, operation, 0), length as i32);
        }
        assert_eq!(rustix::io::read(&file, &mut [0]), Ok(1));
        file.rewind().unwrap();
        assert_eq!(run(&ring, &file, WRITE, AT_THE_POSITION), length as i32);
        assert_eq!(rustix::io::pread(&file, &mut [0], 0), Ok(1));
        assert_eq!(run(&ring, &file, READ, 0), length as i32);
        // Only if the position has stayed could this write be that of the older entry.
        let expected = if file.stream_position().unwrap() == 0 { -libc::ESPIPE } else { length as i32 };
        assert_eq!(run(&ring, &file, WRITE, 0), expected);
    }
    farm.finish();
}

#[test]
fn a_write_that_finds_the_volume_full_half_way_overwrites_none_of_its_own_bytes() {
    const LEN: usize = 2 << 20;
    let farm = Farm::with(1, Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::default() });
    let (path, bytes) = (farm.path(0, "target"), contents(1, LEN));
    fs::write(&path, vec![0; LEN * 3 / 4]).unwrap();
    farm.shell("for size in 1M 4k; do dd if=/dev/zero of=0/$size bs=$size || true; done");
    let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(&path).unwrap();
    let count = usize::try_from(Ring::new(0).run(transfer(WRITE, &file, bytes.as_ptr(), LEN))).unwrap();
    assert!(count < LEN && fs::read(&path).unwrap()[..count] == bytes[..count], "{count} bytes are wrong");
    drop(file);
    farm.finish();
}
