//! A file's bytes, through descriptors and mappings.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;

use super::{ROUNDS, open_cached, put_back_times, race, read_at, read_cached, read_write};
use crate::common::{Farm, Mapping, Setup, contents};

/// Runs `test` with all of this kernel's help, and with only what Linux 5.14 offers.
pub fn on_every_kernel(nodes: usize, test: impl Fn(&Farm)) {
    for mount_options in [vec![], vec!["--oldest-kernel"]] {
        let farm = Farm::with(nodes, Setup { mount_options, ..Setup::default() });
        test(&farm);
        farm.finish();
    }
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
            let checks: [&dyn Fn(); 5] = [
                &|| assert!(read_cached(&reader, 0, 1 << 17) == data, "round {round}"),
                &|| assert!(read_at(&reader, 0, 1 << 17) == data, "round {round}"),
                &|| assert!(fs::read(farm.path(1, "file")).unwrap() == data, "round {round}"),
                &|| assert_eq!(fs::metadata(farm.path(1, "file")).unwrap().len(), data.len() as u64),
                &|| assert_eq!(reader.metadata().unwrap().len(), data.len() as u64),
            ];
            // Whichever comes first gets no help from the others.
            (0..5).for_each(|check| checks[(round / 4 + check) % 5]());
        }
    });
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
            assert!(read_cached(&reader, 0, 20_000) == data, "round {round}");
            assert!(read_at(&reader, 0, 20_000) == data, "round {round}");
        }
    });
}

#[test]
fn a_mapping_sees_writes_without_any_call() {
    let farm = Farm::new(2);
    {
        fs::write(farm.path(0, "file"), [0; 3 * 4096]).unwrap();
        let mapping = Mapping::new(&File::open(farm.path(1, "file")).unwrap(), 3 * 4096, false);
        let writer = read_write(&farm.path(0, "file"));
        for round in 1..ROUNDS as u8 {
            assert_eq!(mapping.get(5000), round - 1);
            writer.write_all_at(&[round], 5000).unwrap();
            assert_eq!(mapping.get(5000), round);
        }
    }
    farm.finish();
}

#[test]
fn dirty_mapped_pages_survive_their_lock_being_taken() {
    let farm = Farm::with_writable_mappings(2);
    {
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
    }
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
            |version| {
                let read = [read_at, read_cached][version as usize % 2];
                assert_eq!(read(&reader, version as usize * 8, 8), version.to_be_bytes());
            },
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
                    u64::from_be_bytes(read_cached(&reader, offset(version) as usize, 8).try_into().unwrap());
                assert!(seen >= version, "read {seen} after {version} was confirmed");
            },
        );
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
    assert_eq!(read_cached(&reader, 0, 3), b"old");
}

#[test]
fn a_long_read_sees_all_of_a_write_or_none() {
    const MIB: usize = 1 << 20;
    let farm = Farm::new(2);
    fs::write(farm.path(0, "table"), vec![0; 3 * MIB]).unwrap();
    let ([writer, reader], mut buffer) =
        ([0, 1].map(|node| read_write(&farm.path(node, "table"))), vec![0; 2 * MIB]);
    std::thread::scope(|scope| {
        // The first request ends within the record, however the buffer is aligned.
        let write = |value| writer.write_all_at(&[value; 16384], MIB as u64 - 8192).unwrap();
        let writing = scope.spawn(move || (0..=u8::MAX).for_each(write));
        while !writing.is_finished() {
            assert_eq!(reader.read_at(&mut buffer, 0).unwrap(), 2 * MIB);
            assert_eq!(buffer[MIB - 8192], buffer[MIB + 8191], "it has found half of a record");
        }
    });
    drop((writer, reader));
    farm.finish();
}
