//! A volume on several LUNs, each a disk of its own. What a crash does at each step is in `crates/fs/tests/fs/luns`.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::common::{Farm, Setup, allmend, contents, releases, use_release};

const MIB: usize = 1 << 20;

fn small() -> Setup {
    Setup { size: "256M", slots: 4, journal_size: "4M", ..Setup::default() }
}

/// A farm whose volume is on its own disk and on the `further` ones.
fn striped(further: &[&Farm]) -> Farm {
    let farm = Farm::unformatted(small());
    let mut mkfs = allmend(["mkfs", "--slots", "4", "--journal-size", "4M", &farm.url()]);
    mkfs.args(further.iter().map(|lun| lun.url()));
    farm.run_command(mkfs).expect_success();
    farm
}

fn json(text: &str) -> Value {
    serde_json::from_str(&text[text.find(['{', '[']).unwrap()..]).unwrap()
}

#[test]
fn a_file_larger_than_any_lun_survives_its_writer_and_every_command_knows_all_luns() {
    let (one, mut two) = (Farm::unformatted(small()), Farm::unformatted(small()));
    let farm = striped(&[&one, &two]);
    let (url, frame) = (farm.url(), contents(1, 300 * MIB));
    fs::write(farm.mount(0).path("frame"), &frame).unwrap();
    farm.mount(1);
    let written = |lun: usize| farm.node(0).stats()["disk"]["luns"][lun]["written_bytes"].as_u64().unwrap();
    assert!((0..3).all(|lun| written(lun) > 80 << 20));
    farm.node(0).kill();
    assert!(fs::read(farm.path(1, "frame")).unwrap() == frame);

    let listed = json(&farm.must(["lun", "list", &url, "--json"]));
    assert_eq!(
        (listed[2]["url"].as_str(), listed[2]["size_bytes"].as_u64()),
        (Some(&*two.url()), Some(256 << 20))
    );
    assert!(farm.must(["status", &url]).contains(&one.url()));
    assert!(farm.must(["top", &url, "--once"]).contains("on LUN 0: "));
    farm.must(["scrub", farm.node(1).root().to_str().unwrap()]);
    farm.unmount_all();
    two.enlarge_disk("512M");
    assert!(farm.must(["grow", &url]).contains("and now has"));
    assert!(farm.must(["check-disk", &url, "--nodes", "4"]).contains(&format!("LUN 2, {}:", two.url())));
    farm.must(["fsck", &url, "--data"]);
}

#[test]
fn a_missing_lun_is_named_and_one_of_a_volume_is_not_taken_for_anything_else() {
    let (further, other) = (Farm::unformatted(small()), Farm::with(1, small()));
    let farm = striped(&[&further]);
    farm.run(["status", &further.url()]).expect_refusal("name the volume's first LUN");
    farm.run(["mkfs", &further.url()]).expect_refusal("a LUN of an Allmend volume");
    farm.run(["lun", "add", &other.url(), &further.url()]).expect_refusal("a LUN of an Allmend volume");
    farm.run(["lun", "add", &farm.url(), &other.url(), "--force"]).expect_refusal("mounted by");

    further.disk().kill();
    let missing = format!("LUN 1 ({}) is missing", further.url());
    let node = farm.spawn(0, |_| {});
    assert!(!node.wait().success() && node.log().contains(&missing), "{}", node.log());
    farm.run(["fsck", &farm.url()]).expect_refusal(&missing);
    farm.run(["lun", "list", &farm.url()]).expect_refusal(&missing);
    assert!(farm.must(["status", &farm.url()]).contains(&missing));
    further.start_disk();
    farm.finish();
    other.finish();
}

#[test]
fn a_lun_with_a_secret_of_its_own_is_added_while_mounted() {
    let farm = Farm::with(0, small());
    let secret = |name: &str, text: &str| {
        let file = farm.dir().join(name);
        fs::write(&file, text).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o600)).unwrap();
        &*file.to_str().unwrap().to_owned().leak()
    };
    let (first, own) = (secret("chap", "farm:the-first-secret"), secret("own", "farm:another-secret"));
    let further = Farm::unformatted(Setup { disk_options: vec!["--chap-file", own], ..small() });
    let node = farm.spawn(0, |mount| _ = mount.args(["--chap-file", first]));
    node.wait_until_mounted();
    let add = ["lun", "add", &farm.url(), &further.url(), "--chap-file", first];
    farm.run(add).expect_refusal("cannot add");
    secret("chap.1", "farm:another-secret");
    assert!(farm.must(add).contains("is LUN 1"));
    assert!(farm.must(add).contains("is already LUN 1"));
    fs::write(node.path("frame"), contents(1, 300 * MIB)).unwrap();
    farm.unmount_all();
    farm.must(["fsck", &farm.url(), "--data", "--chap-file", first]);
}

#[test]
fn a_volume_of_the_previous_release_takes_a_second_lun_once_its_nodes_are_upgraded() {
    let Some(previous) = releases::release(releases::PREVIOUS) else { return };
    let further = Farm::unformatted(small());
    let farm = Farm::with(1, Setup { first_release: Some(previous.clone()), ..small() });
    let (old, new) = (contents(1, 100 * MIB), contents(2, 250 * MIB));
    fs::write(farm.path(0, "old"), &old).unwrap();
    farm.mount(1);
    let add = ["lun", "add", &farm.url(), &further.url(), "--slots", "6"];
    farm.run(add).expect_refusal("an older release is running");
    farm.node(0).unmount();
    assert!(farm.must(add).contains("6 slots"));
    fs::write(farm.path(1, "new"), &new).unwrap();
    assert!(
        fs::read(farm.mount(2).path("old")).unwrap() == old && fs::read(farm.path(2, "new")).unwrap() == new
    );
    for arguments in [["fsck", &farm.url()], ["status", &further.url()], ["mkfs", &further.url()]] {
        let mut command = allmend(arguments);
        use_release(&mut command, &previous);
        let reason = if arguments[0] == "mkfs" { "an Allmend volume" } else { "upgrade it" };
        farm.run_command(command).expect_refusal(reason);
    }
    farm.finish();
}

#[test]
fn every_lun_moves_to_another_array_and_the_old_ones_no_longer_mount() {
    let [further, first_target, further_target] = [(); 3].map(|()| Farm::unformatted(small()));
    let farm = striped(&[&further]);
    let frame = contents(1, 40 * MIB);
    fs::write(farm.mount(0).path("frame"), &frame).unwrap();
    let move_further = ["lun", "move", &farm.url(), "1", &further_target.url()];
    farm.run(move_further).expect_refusal("unmount it everywhere first");
    farm.unmount_all();
    assert!(farm.must(move_further).contains("Copied "));
    farm.must(["lun", "move", &farm.url(), "0", &first_target.url()]);
    for old in [&farm, &further] {
        farm.run(["fsck", &old.url(), "--repair"]).expect_refusal("which has been moved");
        old.disk().kill();
    }
    assert!(fs::read(first_target.mount(0).path("frame")).unwrap() == frame);
    first_target.finish();
}
