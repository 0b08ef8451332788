//! `allmend status` and `allmend fence`, against real mounts.

use std::fs;

use crate::common::{Farm, wait_for};
use serde_json::Value;

fn slot_named(farm: &Farm, name: &str) -> Value {
    let status: Value = serde_json::from_str(&farm.must(["status", &farm.url(), "--json"])).unwrap();
    status["slots"].as_array().unwrap().iter().find(|slot| slot["name"] == name).unwrap().clone()
}

#[test]
fn a_node_that_is_fenced_by_order_ends_and_status_tells_of_its_recovery() {
    let farm = Farm::new(1);
    let victim = farm.spawn_as(1, "victim", "", |_| {});
    victim.wait_until_mounted();
    fs::write(victim.path("frame"), b"closed").unwrap();
    let before = slot_named(&farm, "victim");
    assert_eq!(before["state"], "active");

    farm.run(["fence", &farm.url(), "nobody"]).expect_refusal("allmend status");
    farm.must(["fence", &farm.url(), "victim"]);
    assert!(!victim.wait().success());
    let after =
        wait_for("the slot is free", || Some(slot_named(&farm, "victim")).filter(|it| it["state"] == "free"));
    assert_eq!(after["generation"].as_u64(), before["generation"].as_u64().map(|it| it + 1));
    assert_eq!(after["last_recovery"]["generation"], before["generation"]);
    assert_eq!(fs::read(farm.path(0, "frame")).unwrap(), b"closed");

    let text = farm.must(["status", &farm.url()]);
    println!("{text}{}", farm.node(0).log());
    assert!(text.contains("WHO DIED") && text.contains("victim (1.1)"), "{text}");
    farm.finish();
}

#[test]
fn status_shows_a_death_that_nobody_is_left_to_notice() {
    let farm = Farm::new(0);
    let last = farm.spawn_as(0, "last", "", |_| {});
    last.wait_until_mounted();
    last.kill();
    assert_eq!(slot_named(&farm, "last")["state"], "silent");
}

#[test]
fn a_damaged_view_is_reported_and_then_repaired() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "frame"), b"closed").unwrap();
    farm.node(0).kill();
    let (disk, within_the_head) = (farm.dir().join("disk"), "4200");
    farm.must(["disk", "flip", "--dir", disk.to_str().unwrap(), within_the_head, "0"]);

    farm.run(["status", &farm.url()]).expect_refusal("fsck --repair");
    farm.run(["fsck", &farm.url(), "--repair"]);
    assert_eq!(fs::read(farm.mount(0).path("frame")).unwrap(), b"closed");
    farm.finish();
}
