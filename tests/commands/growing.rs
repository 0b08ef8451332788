//! `allmend grow`, with a real disk that is restarted larger.

use std::fs;

use crate::common::{Farm, Setup, contents};

const MIB: usize = 1 << 20;

fn small(nodes: usize) -> Farm {
    Farm::with(nodes, Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::default() })
}

#[test]
fn a_volume_that_is_full_and_has_no_free_slot_gains_space_and_slots_while_mounted() {
    let mut farm = small(2);
    let frame = contents(1, 300 * MIB);
    assert_eq!(fs::write(farm.path(1, "frame"), &frame).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    farm.run(["grow", &farm.url(), "--slots", "3"]).expect_refusal("enlarge the disk by at least");
    farm.run(["grow", &farm.url(), "--slots", "9"]).expect_refusal("from 2 to 8 slots");
    assert!(farm.must(["grow", &farm.url()]).contains("still has"));

    farm.enlarge_disk("1G");
    farm.must(["grow", &farm.url(), "--slots", "3"]);
    assert!(farm.node(1).free_bytes() > 700 << 20);
    fs::write(farm.mount(2).path("second"), &frame).unwrap();
    farm.node(2).kill();
    assert!(fs::read(farm.path(1, "second")).unwrap() == frame);
    farm.finish();
}

#[test]
fn a_volume_that_nobody_has_mounted_grows_up_to_its_limit() {
    let mut farm = small(0);
    farm.enlarge_disk("8G");
    assert!(farm.must(["grow", &farm.url()]).contains("all the space that it can have"));
    assert!(farm.mount(0).free_bytes() > 3 << 30);
    farm.finish();
}

#[test]
fn a_default_volume_has_room_for_1024_nodes_and_mkfs_says_so() {
    let mut farm = Farm::with(0, Setup { size: "200T", ..Setup::default() });
    let made = farm.must(["mkfs", &farm.url(), "--force"]);
    assert!(made.contains("256 slots with") && made.contains("to 1024 slots and about 3.1 PiB"), "{made}");
    farm.enlarge_disk("201T");
    farm.run(["grow", &farm.url(), "--slots", "1025"]).expect_refusal("to 1024 slots");
}
