//! `copy_file_range` within one mount, which the node serves.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use rustix::fs::copy_file_range;

use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping, Setup};

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251) as u8 + 1).collect()
}

fn copy(from: &File, mut from_offset: u64, to: &File, mut to_offset: u64, length: usize) -> usize {
    let mut copied = 0;
    while let step @ 1.. =
        copy_file_range(from, Some(&mut from_offset), to, Some(&mut to_offset), length - copied).unwrap()
    {
        copied += step;
    }
    copied
}

fn transfers(farm: &Farm) -> u64 {
    farm.node(0).counter("/fuse/calls/read") + farm.node(0).counter("/fuse/calls/write")
}

#[test]
fn a_copy_sends_no_bytes_through_the_kernel_and_shows_at_once_on_every_node() {
    const LENGTH: usize = (9 << 20) + 77;
    for mount_options in [vec![], vec!["--oldest-kernel"]] {
        let farm = Farm::with(2, Setup { mount_options, ..Setup::default() });
        fs::write(farm.path(1, "source"), pattern(LENGTH)).unwrap();
        fs::write(farm.path(0, "copy"), [7; 10]).unwrap();
        let source = File::open(farm.path(0, "source")).unwrap();
        let target = File::options().write(true).open(farm.path(0, "copy")).unwrap();
        let (watched, before) = (File::open(farm.path(1, "copy")).unwrap(), transfers(&farm));
        assert_eq!(copy(&source, 5, &target, 100, 2 * LENGTH), LENGTH - 5);
        assert_eq!(transfers(&farm), before);
        let expected = [&[7; 10], &[0; 90][..], &pattern(LENGTH)[5..]].concat();
        for file in [&target, &watched] {
            assert_eq!(rustix::fs::seek(file, rustix::fs::SeekFrom::End(0)), Ok(expected.len() as u64));
        }
        for node in [0, 1] {
            assert!(fs::read(farm.path(node, "copy")).unwrap() == expected);
        }
        drop((source, target, watched));
        farm.finish();
    }
}

#[test]
fn a_copy_has_the_stores_to_its_source_and_replaces_what_a_mapping_of_its_target_shows() {
    let farm = Farm::with_writable_mappings(2);
    for name in ["source", "copy"] {
        fs::write(farm.path(0, name), [1; 2 * PAGE]).unwrap();
    }
    for (storer, viewer) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        let (stored, viewed) =
            (read_write(&farm.path(storer, "source")), File::open(farm.path(viewer, "copy")));
        let (stores, view) = (Mapping::new(&stored, PAGE, true), Mapping::new(&viewed.unwrap(), PAGE, false));
        let value = view.get(9) + 1;
        stores.set(9, value);
        let target = File::options().write(true).open(farm.path(0, "copy")).unwrap();
        assert_eq!(copy(&File::open(farm.path(0, "source")).unwrap(), 0, &target, 0, 100), 100);
        assert_eq!(view.get(9), value);
    }
    farm.finish();
}

#[test]
fn a_store_beside_a_copy_is_kept_though_its_mapping_was_made_while_the_copy_ran() {
    let farm = Farm::with_writable_mappings(1);
    fs::write(farm.path(0, "source"), [2; 100]).unwrap();
    fs::write(farm.path(0, "copy"), [1; PAGE]).unwrap();
    let source = File::open(farm.path(0, "source")).unwrap();
    let target = File::options().write(true).open(farm.path(0, "copy")).unwrap();
    farm.node(0).set_failpoints("fuse.copy.before_reply sleep:1000");
    std::thread::scope(|scope| {
        let copier = scope.spawn(|| copy(&source, 0, &target, 0, 100));
        farm.node(0).wait_for_failpoint("fuse.copy.before_reply");
        let file = read_write(&farm.path(0, "copy"));
        let mapping = Mapping::new(&file, PAGE, true);
        mapping.set(200, 3);
        assert_eq!(copier.join().unwrap(), 100);
        mapping.sync();
        let mut bytes = [0; 201];
        file.read_exact_at(&mut bytes, 0).unwrap();
        assert_eq!([bytes[99], bytes[100], bytes[200]], [2, 1, 3]);
    });
    drop((source, target));
    farm.finish();
}

#[test]
fn a_copy_through_a_synchronous_descriptor_survives_its_node() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "source"), pattern(5000)).unwrap();
    let source = File::open(farm.path(0, "source")).unwrap();
    let mut options = File::options();
    let target =
        options.write(true).create(true).custom_flags(libc::O_DSYNC).open(farm.path(0, "copy")).unwrap();
    assert_eq!(copy(&source, 0, &target, 0, 5000), 5000);
    farm.node(0).kill();
    assert_eq!(fs::metadata(farm.path(1, "copy")).unwrap().size(), 5000);
    assert!(fs::read(farm.path(1, "copy")).unwrap() == pattern(5000));
    drop((source, target));
    farm.mount(0);
    farm.finish();
}

#[test]
fn a_copy_into_a_new_file_leaves_its_size_to_the_reply() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "source"), pattern(5000)).unwrap();
    let source = File::open(farm.path(0, "source")).unwrap();
    let target = File::create(farm.path(0, "copy")).unwrap();
    let before = farm.node(0).counter("/fuse/sizes_raised");
    assert_eq!(copy(&source, 0, &target, 0, 5000), 5000);
    // The kernel answers this without asking.
    assert_eq!(rustix::io::ioctl_fionread(&target), Ok(5000));
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    assert!(farm.node(0).counter("/fuse/sizes_raised") == before || release.starts_with("5."));
    drop((source, target));
    farm.finish();
}
