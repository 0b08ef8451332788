//! No command takes another disk for the one that was meant.

use std::fs;

use crate::common::{Farm, Setup, allmend, wait_until};

fn volume_of(farm: &Farm) -> String {
    let status = farm.must(["status", &farm.url()]);
    status.split_once("volume ").unwrap().1[..32].to_owned()
}

#[test]
fn every_command_refuses_a_url_whose_portals_lead_to_different_luns() {
    let (farm, blank) = (Farm::new(0), Farm::unformatted(Setup::default()));
    let (both, volume) = (format!("{},{}", farm.url(), blank.portal()), volume_of(&farm));
    let dir = farm.dir().join("log");
    let commands: [&[&str]; 7] = [
        &["status", &both],
        &["mkfs", &both, "--force"],
        &["mount", &both, dir.to_str().unwrap()],
        &["fsck", &both],
        &["grow", &both],
        &["inspect", &both, "volume"],
        &["fence", &both, "node0"],
    ];
    for command in commands {
        let outcome = farm.run(command);
        for portal in [farm.portal(), blank.portal()] {
            assert!(
                outcome.output.contains(&format!("{portal} has naa.")),
                "{command:?}: {}",
                outcome.output
            );
        }
        outcome.expect_refusal("different LUNs");
    }
    assert_eq!(volume_of(&farm), volume);
}

#[test]
fn a_mount_that_names_its_volume_takes_no_other_while_the_right_portal_is_down() {
    let (farm, other, blank) = (Farm::new(0), Farm::new(0), Farm::unformatted(Setup::default()));
    let (volume, dir) = (volume_of(&farm), farm.dir().join("log"));
    let mount = |wrong: &Farm, id: &str| {
        farm.run([
            "mount",
            &format!("{},{}", farm.url(), wrong.portal()),
            dir.to_str().unwrap(),
            "--volume",
            id,
        ])
    };
    farm.disk().kill();
    mount(&other, &volume)
        .expect_refusal(&format!("holds volume {}, but --volume names {volume}", volume_of(&other)));
    mount(&blank, &volume).expect_refusal("holds no volume");
    mount(&other, &volume[1..]).expect_refusal("32 hexadecimal digits");

    farm.start_disk();
    let as_typed = format!("{}-{}:", &volume[..8], &volume[8..]).to_uppercase();
    farm.spawn(0, |mount| _ = mount.args(["--volume", &as_typed])).wait_until_mounted();
    farm.finish();
}

#[test]
fn a_new_mount_of_ups_disk_does_not_take_another_disk_on_the_same_port_for_its_own() {
    let home = Farm::empty(Setup::default());
    let up =
        home.start(allmend(["up", "--nodes", "1", "--size", "1G", "--dir", home.dir().to_str().unwrap()]));
    let advice = up.wait_for_log("allmend mount ");
    let farm = Farm::on_disk(fs::read_to_string(home.dir().join("url")).unwrap().trim().to_owned());
    let secrets = advice.split_once("--chap-file ").unwrap().1.trim();
    let mount = || farm.spawn(0, |mount| _ = mount.args(["--chap-file", secrets]));
    let guest = mount();
    guest.wait_until_mounted();
    assert!(guest.terminate().success());

    let disk = fs::read_to_string(home.dir().join("pid/disk")).unwrap().trim().parse().unwrap();
    rustix::process::kill_process(
        rustix::process::Pid::from_raw(disk).unwrap(),
        rustix::process::Signal::KILL,
    )
    .unwrap();
    up.wait_for_log("disk has ended");
    let _impostor = farm.start_impostor();
    farm.must(["mkfs", &farm.url()]);
    let node = mount();
    let has_mounted = || node.log().contains(allmend_rig::MOUNTED);
    wait_until("the mount has ended or begun", || has_mounted() || node.exit_status().is_some());
    assert!(!has_mounted() && node.log().contains("has not proved"), "{}", node.log());
    up.terminate();
}
