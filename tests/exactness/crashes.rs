//! What each of the less usual calls has confirmed, or shown to another node, survives its own node.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping};

/// Node 0 sets byte `PAGE` of a file to 7, and is killed while it still holds what `change` returns.
fn survives<T>(farm: Farm, change: impl Fn(&Farm) -> T) {
    File::create(farm.path(0, "file")).unwrap().set_len(2 * PAGE as u64).unwrap();
    let _held = change(&farm);
    farm.node(0).kill();
    assert_eq!(fs::read(farm.path(2, "file")).unwrap()[PAGE], 7);
    farm.finish();
}

fn store(farm: &Farm) -> (File, Mapping) {
    let file = read_write(&farm.path(0, "file"));
    let mapping = Mapping::new(&file, 2 * PAGE, true);
    mapping.set(PAGE, 7);
    (file, mapping)
}

#[test]
fn a_synchronous_write_survives_its_node() {
    survives(Farm::new(3), |farm| {
        let file = File::options().write(true).custom_flags(libc::O_SYNC).open(farm.path(0, "file")).unwrap();
        file.write_all_at(&[7], PAGE as u64).unwrap();
        file
    });
}

#[test]
fn a_store_survives_its_node_after_msync() {
    survives(Farm::with_writable_mappings(3), |farm| {
        let held = store(farm);
        held.1.sync();
        held
    });
}

#[test]
fn a_store_survives_its_node_after_close() {
    survives(Farm::with_writable_mappings(3), |farm| store(farm).1);
}

#[test]
fn a_store_survives_its_node_after_fsync_through_another_name_or_on_another_node() {
    for node in [0, 1] {
        survives(Farm::with_writable_mappings(3), |farm| {
            fs::hard_link(farm.path(0, "file"), farm.path(0, "link")).unwrap();
            let (other, held) = (File::open(farm.path(node, "link")).unwrap(), store(farm));
            other.sync_all().unwrap();
            (other, held)
        });
    }
}

#[test]
fn a_store_that_another_node_has_read_survives_its_node() {
    survives(Farm::with_writable_mappings(3), |farm| {
        let held = store(farm);
        assert_eq!(fs::read(farm.path(1, "file")).unwrap()[PAGE], 7);
        held
    });
}
