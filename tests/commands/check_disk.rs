//! `allmend check-disk`, `mkfs` on a disk that fails it, and volumes that were made before their disk came to fail it.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use crate::common::*;

const UNFIT: [(&str, &str); 6] = [
    ("refuses_resets=true", "LOGICAL UNIT RESET"),
    ("refuses_takeovers=true", "a login that ends another initiator's session"),
    ("refuses_preemptions=true", "a PREEMPT AND ABORT"),
    ("declares_volatile_cache=true", "a cache that can be flushed"),
    ("buffers_like_lio=true", "a store that reports each failed write"),
    ("registrations_max=1", "room for a second initiator"),
];

fn tell_disk(farm: &Farm, order: &[&str]) -> String {
    farm.must([&["disk"], order, &["--dir", farm.dir().join("disk").to_str().unwrap()]].concat())
}

fn disk_stats(farm: &Farm) -> serde_json::Value {
    serde_json::from_str(&tell_disk(farm, &["stats", "--json"])).unwrap()
}

/// The disk's first MiB, its keys, and whether it is reserved.
fn state_of(farm: &Farm) -> (Vec<u8>, Vec<u64>, bool) {
    allmend_env::block_on(async {
        let disk = allmend_iscsi::connect(&farm.url().parse().unwrap(), Default::default()).await.unwrap();
        let start = disk.read(0, 1 << 20).await.unwrap().to_vec();
        (start, disk.read_keys().await.unwrap(), disk.is_reserved().await.unwrap())
    })
}

fn two_controllers() -> Setup {
    Setup { disk_options: vec!["--listen", "127.0.0.1:0"], ..Setup::default() }
}

#[test]
fn a_sound_disk_passes_and_is_left_as_it_was_whether_blank_or_not() {
    let farm = Farm::unformatted(two_controllers());
    for _ in 0..2 {
        let before = state_of(&farm);
        assert!(farm.must(["check-disk", &farm.url()]).contains("room for at least 128 nodes"));
        assert!(state_of(&farm) == before);
        assert!(!farm.must(["mkfs", &farm.url(), "--force"]).contains("lost the path"));
    }
}

#[test]
fn a_new_volume_shows_nobody_as_fenced_until_its_disk_is_checked() {
    let farm = Farm::new(0);
    assert_eq!(disk_stats(&farm)["total"]["preempted"], 0);
    assert!(!tell_disk(&farm, &["stats"]).contains("fenced"));
    farm.must(["check-disk", &farm.url()]);
    assert!(tell_disk(&farm, &["stats"]).contains("fenced"));
}

#[test]
fn a_signal_during_the_trials_leaves_no_reservation_behind() {
    for signal in [Signal::INT, Signal::TERM, Signal::HUP] {
        let farm = Farm::unformatted(Setup::default());
        let before = state_of(&farm);
        // The count of registrations, which follows the reset, then takes seconds.
        tell_disk(&farm, &["faults", "latency_us=20000"]);
        let check = farm.start(allmend(["check-disk", &farm.url()]));
        wait_until("the reset", || disk_stats(&farm)["total"]["resets"] != 0);
        check.signal(signal);
        tell_disk(&farm, &["faults", "latency_us=0"]);
        check.wait();
        assert!(state_of(&farm) == before, "something is left behind after {signal:?}");
    }
}

#[test]
fn trials_that_are_killed_with_the_table_full_keep_nobody_out_and_the_next_clear_up() {
    for next in ["mount", "fsck", "check-disk", "mkfs"] {
        let farm = Farm::unformatted(Setup::default());
        if matches!(next, "mount" | "fsck") {
            farm.must(["mkfs", &farm.url()]);
        }
        let before = state_of(&farm);
        tell_disk(&farm, &["faults", "latency_us=20000"]);
        let check = farm.start(allmend(["check-disk", &farm.url(), "--nodes", "2000"]));
        wait_until("some made-up registrations", || state_of(&farm).1.len() > 8);
        check.kill();
        tell_disk(&farm, &["faults", "latency_us=0"]);
        tell_disk(&farm, &["faults", &format!("registrations_max={}", state_of(&farm).1.len())]);
        match next {
            "mount" => drop(farm.mount(0)),
            _ => drop(farm.must([next, &farm.url()])),
        }
        assert!(next != "check-disk" || state_of(&farm) == before);
    }
}

#[test]
fn a_paused_node_keeps_the_trials_and_mkfs_out_and_a_dead_one_does_not() {
    let farm = Farm::new(1);
    fs::write(farm.path(0, "frame"), "pixels").unwrap();
    farm.node(0).signal(Signal::STOP);
    for command in ["check-disk", "mkfs"] {
        farm.run([command, &farm.url(), "--force"]).expect_refusal("is mounted by");
    }
    farm.node(0).signal(Signal::CONT);
    assert_eq!(fs::read(farm.path(0, "frame")).unwrap(), b"pixels");
    farm.node(0).kill();
    farm.must(["mkfs", &farm.url(), "--force"]);
    farm.mount(0).signal(Signal::STOP);
    farm.must(["mkfs", &farm.url(), "--force", "--assume-dead"]);
}

#[test]
fn it_says_how_many_nodes_the_registrations_allow() {
    let farm = Farm::with(0, two_controllers());
    tell_disk(&farm, &["faults", "registrations_max=128"]);
    assert!(farm.must(["check-disk", &farm.url()]).contains("room for 62 nodes"));
    farm.run(["check-disk", &farm.url(), "--nodes", "64"]).expect_refusal("LACKS    room for 64 nodes");
    farm.mount(0);
    farm.finish();
}

#[test]
fn it_names_what_a_disk_lacks_and_mkfs_refuses_that_disk() {
    for (fault, lack) in UNFIT {
        let farm = Farm::unformatted(Setup { disk_options: vec!["--fault", fault], ..Setup::default() });
        let before = state_of(&farm);
        farm.run(["check-disk", &farm.url()]).expect_refusal(&format!("LACKS    {lack}"));
        farm.run(["mkfs", &farm.url()]).expect_refusal(&format!("lacks {lack}"));
        assert!(state_of(&farm) == before, "something is left behind with {fault}");
    }
}

#[test]
fn it_disturbs_no_mounted_volume() {
    let farm = Farm::new(1);
    let resets = || disk_stats(&farm)["total"]["resets"].as_u64().unwrap();
    let before = resets();
    farm.run(["check-disk", &farm.url(), "--force"]).expect_refusal("is mounted by");
    assert_eq!(resets(), before);
    farm.finish();
}

#[test]
fn nor_a_disk_with_other_softwares_data_unless_forced() {
    let farm = Farm::unformatted(Setup::default());
    allmend_env::block_on(async {
        let disk = allmend_iscsi::connect(&farm.url().parse().unwrap(), Default::default()).await.unwrap();
        disk.write(0, b"XFSB".repeat(256).into()).await.unwrap();
    });
    let before = state_of(&farm);
    farm.run(["check-disk", &farm.url()]).expect_refusal("XFS");
    assert_eq!(disk_stats(&farm)["total"]["resets"], 0);
    farm.must(["check-disk", &farm.url(), "--force"]);
    assert!(state_of(&farm) == before);
}

/// A writable mount must be refused for `lack`, and a read-only one must show the frame and stay read-only.
#[track_caller]
fn expect_read_only(farm: &Farm, options: &[&str], lack: &str) {
    let refused = farm.spawn(0, |mount| _ = mount.args(options));
    refused.wait_for_log("mount it with --read-only");
    assert!(!refused.wait().success() && refused.log().contains(lack), "{}", refused.log());
    let reader = farm.spawn(0, |mount| _ = mount.args(options).arg("--read-only"));
    reader.wait_until_mounted();
    assert!(reader.stats()["alerts"][0].as_str().unwrap().contains(lack));
    assert_eq!(fs::read(reader.path("frame")).unwrap(), b"pixels");
    let mut remount = Command::new(env!("CARGO_BIN_EXE_allmend"));
    remount.arg0("mount.allmend").arg(farm.url()).arg(reader.root()).args(["-o", "remount,rw"]);
    let said = remount.output().unwrap();
    assert!(!said.status.success() && String::from_utf8_lossy(&said.stderr).contains(lack), "{said:?}");
    expect_no_change_after_a_remount(farm);
}

/// `mount -i` passes the helper by.
fn expect_no_change_after_a_remount(farm: &Farm) {
    farm.shell(
        r#"mount -i -o remount,rw 0; cd 0
        for change in 'echo >new' 'echo >>frame' ': <>frame' 'truncate -s0 frame' 'mkdir new' 'rm frame' 'mv frame new' 'ln frame new' \
            'ln -s frame new' 'mkfifo new' 'chmod 0 frame' 'touch frame' 'setfattr -n user.a -v b frame' 'chattr +i frame'; do
            said=$(sh -c "$change" 2>&1) && exit 1
            case $said in *'Read-only file system'*) ;; *) echo "$change: $said"; exit 1 ;; esac
        done
        test "$(ls)" = frame; test "$(cat frame)" = pixels"#,
    );
}

fn farm_with_a_frame(setup: Setup) -> Farm {
    let farm = Farm::with(1, setup);
    fs::write(farm.path(0, "frame"), "pixels").unwrap();
    farm.unmount_all();
    farm
}

#[test]
fn a_mount_refuses_what_mkfs_does_whether_alone_or_not_and_the_files_stay_within_reach() {
    // With one registration, no node could mount in any way.
    for (fault, lack) in &UNFIT[..UNFIT.len() - 1] {
        for is_alone in [true, false] {
            let farm = farm_with_a_frame(Setup::default());
            let bystander = (!is_alone).then(|| farm.mount(1));
            let resets = disk_stats(&farm)["total"]["resets"].clone();
            tell_disk(&farm, &["faults", fault]);
            expect_read_only(&farm, &[], &format!("lacks {lack}"));
            assert!(is_alone || disk_stats(&farm)["total"]["resets"] == resets);
            assert!(bystander.is_none_or(|node| !node.log().contains("lost the")));
            farm.finish();
        }
    }
}

#[test]
fn the_first_mount_tries_a_reset_if_the_disk_does_not_say_whether_it_has_one() {
    let farm = farm_with_a_frame(Setup::default());
    tell_disk(&farm, &["faults", "preempts_without_waiting=true", "lists_no_task_management=true"]);
    farm.mount(0);
    let resets = disk_stats(&farm)["total"]["resets"].clone();
    farm.mount(1);
    assert_eq!(disk_stats(&farm)["total"]["resets"], resets);
    farm.unmount_all();
    tell_disk(&farm, &["faults", "refuses_resets=true"]);
    expect_read_only(&farm, &[], "lacks LOGICAL UNIT RESET");
    farm.finish();
}

#[test]
fn lio_is_refused_with_several_portal_groups_or_a_given_name_and_freebsd_with_the_first() {
    let named = ["--initiator-name", "iqn.2026-01.com.example:render17"];
    for (target, setup, options, lack) in [
        ("preempts_like_lio=true", two_controllers(), &[][..], "a single portal group"),
        ("claims_freebsd=true", two_controllers(), &[], "a single portal group"),
        ("preempts_like_lio=true", Setup::default(), &named, "a name for each session"),
    ] {
        let farm = farm_with_a_frame(setup);
        tell_disk(&farm, &["faults", target]);
        for command in ["check-disk", "mkfs"] {
            farm.run([&[command, &farm.url(), "--force"], options].concat()).expect_refusal(lack);
        }
        expect_read_only(&farm, options, lack);
        farm.finish();
    }
}

#[test]
fn an_array_that_ties_names_to_addresses_fails_the_check_and_the_second_machines_mount() {
    const LACK: &str = "a login that ends a session from another address";
    let farm = farm_with_a_frame(Setup { private_network: true, ..Setup::default() });
    farm.mount(1);
    farm.mount(0);
    farm.unmount_all();
    tell_disk(&farm, &["faults", "ties_names_to_addresses=true"]);
    farm.run(["check-disk", &farm.url()]).expect_refusal(&format!("LACKS    {LACK}"));
    farm.run(["check-disk", &farm.url(), "--also-from", "127.0.0.1"]).expect_refusal("another address");
    farm.mount(1);
    expect_read_only(&farm, &[], LACK);
    farm.finish();
}

#[test]
fn no_disk_passes_from_one_address_though_it_can_be_formatted_and_mounted() {
    let farm = Farm::unformatted(Setup { private_network: true, ..Setup::default() });
    let mut add_address = Command::new("ip");
    add_address.args(["address", "add", "192.0.2.1/24", "dev", "lo"]);
    farm.run_command(add_address).expect_success();
    let url = farm.url().replace("0.0.0.0", "192.0.2.1");
    farm.run(["check-disk", &url]).expect_refusal("give --also-from");
    farm.run(["check-disk", &url, "--also-from", "198.51.100.1"])
        .expect_refusal("no address of this machine");
    assert!(farm.must(["check-disk", &url, "--also-from", "192.0.2.2"]).contains("is fit"));
    farm.must(["mkfs", &url]);
    farm.mount(0);
    farm.finish();
}

#[test]
fn a_volume_without_the_features_of_0_2_0_is_read_only_until_the_command_that_the_refusal_names() {
    let farm = Farm::new(0);
    farm.clear_features();
    farm.must(["features", "enable", &farm.url(), "racks"]);
    let refused = farm.spawn(0, |_| {});
    refused.wait_for_log("mount it with --read-only");
    assert!(!refused.wait().success());
    let log = refused.log();
    let command = Vec::from_iter(log.split('`').nth(1).unwrap().split(' ').skip(1));
    assert!(!command.contains(&"racks") && !command.contains(&"strong-sums"), "{command:?}");
    farm.spawn(1, |mount| _ = mount.arg("--read-only")).wait_until_mounted();
    farm.must(command);
    fs::write(farm.mount(0).path("frame"), "pixels").unwrap();
    assert_eq!(fs::read(farm.path(1, "frame")).unwrap(), b"pixels");
    farm.finish();
}

#[test]
fn no_remount_makes_such_a_volume_writable_not_even_after_a_takeover() {
    let farm = Farm::new(0);
    farm.mount(0);
    farm.shell("printf pixels >0/frame");
    farm.unmount_all();
    farm.spawn(0, |mount| _ = mount.arg("--read-only")).wait_until_mounted();
    farm.shell("mount -i -o remount,rw 0; touch 0/frame");
    farm.unmount_all();

    farm.clear_features();
    let reader = farm.spawn(0, |mount| _ = mount.args(["--read-only", "--rejoin"]));
    reader.wait_until_mounted();
    expect_no_change_after_a_remount(&farm);
    reader.signal_node(Signal::KILL);
    wait_until("a successor", || reader.log().matches("lacks features").count() == 2);
    expect_no_change_after_a_remount(&farm);
    farm.finish();
}

#[test]
fn a_reload_and_a_successor_go_on_with_an_alert() {
    let farm = Farm::with(1, Setup { mount_options: vec!["--rejoin"], ..Setup::default() });
    let node = farm.node(0);
    tell_disk(&farm, &["faults", "buffers_like_lio=true"]);
    for alerts in [1, 2] {
        match alerts {
            1 => {
                drop(farm.must(["mount", &farm.url(), node.root().to_str().unwrap(), "--rejoin", "--reload"]))
            }
            _ => node.signal_node(Signal::KILL),
        }
        wait_until("an alert", || node.log().matches("write_back=false").count() == alerts);
        farm.shell("echo pixels >0/frame");
    }
    farm.finish();
}

#[test]
fn where_two_swaps_win_a_fresh_mount_is_refused_and_a_reload_goes_on_with_an_alert() {
    const CURE: &str = "Restart the target's machine";
    let farm = Farm::with(1, Setup { mount_options: vec!["--rejoin"], ..Setup::default() });
    let node = farm.node(0);
    // The scratch sector is so slow that swaps of it overlap, however busy the machine is.
    let slow = r#"slow_ranges=[{"offset":2234368,"bytes":512,"delay_ms":300}]"#;
    tell_disk(&farm, &["faults", "swaps_like_lio=true", "preempts_without_waiting=true", slow]);
    allmend_env::block_on(async {
        let stranger =
            allmend_iscsi::connect(&farm.url().parse().unwrap(), Default::default()).await.unwrap();
        for _ in 0..4 {
            stranger.compare_and_write(512, &[1; 512], &[1; 512]).await.unwrap_err();
        }
    });
    farm.must(["mount", &farm.url(), node.root().to_str().unwrap(), "--rejoin", "--reload"]);
    wait_until("an alert", || node.log().contains(CURE));
    farm.shell("echo pixels >0/frame");

    fs::create_dir(farm.dir().join("fresh")).unwrap();
    let fresh = farm.run(["mount", &farm.url(), farm.dir().join("fresh").to_str().unwrap()]);
    assert!(!fresh.status.success() && fresh.output.contains(CURE), "{}", fresh.output);
    farm.finish();
}

#[test]
fn nodes_whose_disk_has_become_unfit_recover_their_dead() {
    let farm = Farm::new(0);
    let nodes = [0, 1].map(|index| farm.mount(index));
    tell_disk(
        &farm,
        &["faults", "refuses_resets=true", "refuses_takeovers=true", "declares_volatile_cache=true"],
    );
    fs::write(nodes[0].path("frame"), "closed").unwrap();

    // The disk holds a write of the dead node, so that its guardian and its successor both come to fence it.
    let slow = r#"slow_ranges=[{"offset":4194304,"bytes":17179869184,"delay_ms":3000}]"#;
    tell_disk(&farm, &["faults", "unabortable_writes=true", "late_writes_ms=3000", slow]);
    std::thread::scope(|scope| {
        scope.spawn(|| fs::write(nodes[0].path("held"), contents(1, 1 << 16)));
        wait_until("a write to be held", || disk_stats(&farm)["total"]["slowed"] != 0);
        nodes[0].kill();
    });
    tell_disk(&farm, &["faults", "slow_ranges=[]"]);
    let successor = farm.spawn(0, |mount| _ = mount.arg("--read-only"));
    successor.wait_until_mounted();
    assert!([&nodes[1], &successor].iter().all(|node| fs::read(node.path("frame")).unwrap() == b"closed"));
    farm.finish();
}

#[test]
fn and_outlast_a_controller_that_dies_with_its_registrations() {
    let farm = Farm::with(3, two_controllers());
    tell_disk(&farm, &["faults", "refuses_resets=true", "latency_us=2000"]);
    let (frames, is_over) = ([0; 3].map(AtomicUsize::new), AtomicBool::new(false));
    let wait_for_frames = || {
        for count in &frames {
            let before = count.load(SeqCst);
            wait_until("more frames", || count.load(SeqCst) > before + 10);
        }
    };
    in_parallel(4, |index| match frames.get(index) {
        Some(count) => {
            while !is_over.load(SeqCst) {
                fs::write(farm.path(index, index.to_string()), contents(1, 1 << 16)).unwrap();
                count.fetch_add(1, SeqCst);
            }
        }
        None => {
            wait_for_frames();
            tell_disk(&farm, &["controller", "0", "dead", "--lose-registrations"]);
            wait_for_frames();
            is_over.store(true, SeqCst);
        }
    });
    farm.finish();
}
