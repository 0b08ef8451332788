//! No way to mount grants a right that nobody has asked for, or changes the volume.

use std::fs;
use std::process::Command;

use allmend_rig::TRUST_LOCAL_USERS;

use super::installing::{PROGRAM, UNIT, mount_from_fstab, volume};
use crate::common::{Farm, Setup, allmend};

const UNMOUNT: &str = "umount mnt/0; until grep -q 'left the cluster' log/helper; do sleep 0.05; done";

/// The flags of a mount that has these `options` in fstab, after `script`.
fn flags_after(options: &str, script: &str) -> String {
    let (farm, _) = volume();
    let script = format!("{script}; findmnt -no VFS-OPTIONS mnt/0; {UNMOUNT}");
    let output = mount_from_fstab(&farm, &farm.url(), options, &script).expect_success();
    output.lines().last().unwrap().to_owned()
}

#[test]
fn nosuid_and_nodev_win_in_a_remount_too() {
    let remount = |options| format!("mount --fstab fstab -o remount,{options} $PWD/mnt/0");
    assert_eq!(flags_after("allow-suid,allow-dev,nosuid,nodev", &remount("ro")), "ro,nosuid,nodev,noatime");
    assert_eq!(flags_after("allow-suid,allow-dev", &remount("nosuid,nodev")), "rw,nosuid,nodev,noatime");
}

#[test]
fn a_line_in_fstab_may_have_the_usual_options_and_repeat_one() {
    assert_eq!(flags_after("user,relatime", "true"), "rw,nosuid,nodev,noexec,noatime");
    let is_renamed = format!("{PROGRAM} status mnt/0 | grep render2");
    assert_eq!(flags_after("name=render1,name=render2", &is_renamed), "rw,nosuid,nodev,noatime");
}

/// Only an automounter's group may walk into the directory that it is mounting.
#[test]
fn a_node_of_fstab_stays_in_the_group_of_mount_until_it_is_ready_and_no_longer() {
    for options in ["defaults", "rejoin"] {
        let script = format!(
            r#"{UNMOUNT}; nodes() {{ grep -hs '^[0-9]* (\(allmend\|[0-9]*\)) [^Z]' /proc/[0-9]*/stat | cut -d' ' -f5; }}
            while [ "$(nodes)" ]; do sleep 0.05; done; : >log/helper; ours=$(cut -d' ' -f5 /proc/$$/stat)
            python3 -uc 'import signal, socket
held = socket.create_server(("127.0.0.1", 0)); print(held.getsockname()[1]); signal.pause()' >port & holder=$!
            until [ -s port ]; do sleep 0.05; done
            mount --fstab fstab -o listen=127.0.0.1:$(<port) $PWD/mnt/0 &
            until grep -q 'in use' log/helper; do sleep 0.05; done
            [ "$(nodes | sort -u)" = $ours ]; kill $holder; wait $!
            while nodes | grep -qx $ours; do sleep 0.05; done"#
        );
        assert_eq!(flags_after(options, &script), "rw,nosuid,nodev,noatime");
    }
}

#[test]
fn the_unit_seals_the_bare_directory_and_never_the_volume_on_it() {
    let farm = Farm::new(2);
    let line = UNIT.lines().find_map(|line| line.strip_prefix("ExecStartPre=-")).unwrap();
    let line = line.replace("/usr/bin/allmend", PROGRAM);
    farm.shell(&format!("URL={} DIR=$PWD/0; {line} || true; mkdir 1/shot", farm.url()));
    farm.finish();
    if farm.shell("chattr +i 1 && chattr -i 1 && echo can || true") != "can\n" {
        return allmend_env::skipped("no directory can be made immutable here");
    }
    assert!(fs::write(farm.path(0, "frame"), "pixels").is_err());
    farm.shell("chattr -i 0");
}

#[test]
fn the_unit_waits_for_a_recovery_however_long() {
    assert!(UNIT.lines().any(|line| line == "TimeoutStartSec=infinity"));
}

#[test]
fn only_a_new_mount_refuses_a_disk_that_admits_anyone_and_not_if_its_users_are_trusted() {
    let (farm, dir) = volume();
    let mount = |options: &[&str]| {
        let mut command = allmend(["mount", &farm.url(), dir.to_str().unwrap()]);
        command.args(options).env_remove(TRUST_LOCAL_USERS);
        command
    };
    for options in [&[][..], &["--rejoin"]] {
        farm.run_command(mount(options)).expect_refusal("--trust-local-users");
    }
    let first = farm.start(mount(&["--rejoin", "--trust-local-users"]));
    first.wait_for_log(allmend_rig::MOUNTED);
    fs::write(dir.join("frame"), "pixels").unwrap();
    let second = farm.start(mount(&["--rejoin", "--name", "second"]));
    second.wait_for_log(allmend_rig::MOUNTED);
    assert!(first.wait().success());
    farm.run_command(mount(&["--rejoin", "--reload"])).expect_success();
    farm.must(["fence", &farm.url(), "second"]);
    crate::common::wait_until("a successor", || second.log().matches(" mounted iscsi").count() >= 3);
    assert_eq!(fs::read(dir.join("frame")).unwrap(), b"pixels");
    assert!(second.terminate().success());
}

#[test]
fn an_upgrade_of_the_package_keeps_each_configuration_without_a_secret_mounting() {
    let farm = Farm::empty(Setup::default());
    let file = |name| farm.dir().join(format!("allmend/{name}.conf"));
    let settled =
        [("closed", "OPTIONS=\"--chap-file x\"\n"), ("chosen", "ALLMEND_TRUST_LOCAL_USERS=false\n")];
    fs::create_dir(farm.dir().join("allmend")).unwrap();
    settled.iter().for_each(|(name, text)| fs::write(file(*name), text).unwrap());
    fs::write(file("open"), "# OPTIONS=\"--chap-file x\"\nDIR=/mnt/farm").unwrap();
    fs::write(farm.dir().join("fstab"), "iscsi://san1 /mnt/farm allmend _netdev 0 0\n").unwrap();
    for is_first in [true, false] {
        let mut command = Command::new("sh");
        command.args(["-c", include_str!("../../packaging/keep-trust"), "keep-trust"]).arg(farm.dir());
        let said = farm.run_command(command).expect_success();
        assert!(said.contains("open.conf") == is_first && said.contains("fstab") == is_first, "{said}");
        if is_first {
            fs::write(file("later"), "DIR=/mnt/new").unwrap();
        }
    }
    assert_eq!(fs::read_to_string(file("later")).unwrap(), "DIR=/mnt/new", "a later upgrade has opened it");
    assert_eq!(
        fs::read_to_string(file("open")).unwrap().matches("\nALLMEND_TRUST_LOCAL_USERS=true\n").count(),
        1
    );
    settled.iter().for_each(|(name, text)| assert_eq!(fs::read_to_string(file(*name)).unwrap(), *text));
}

#[test]
fn a_remount_lifts_only_what_it_names_and_speaks_of_nothing_else() {
    let script = r#"remount() { mount --fstab fstab -o remount,$1 $PWD/mnt/0 2>said; [ ! -s said ]; }
        remount noexec,nosuid; remount nodev"#;
    assert_eq!(flags_after("read-only,allow-suid,name=render1", script), "ro,nosuid,nodev,noexec,noatime");
    let script = format!("{script}; remount ro; remount exec,suid; remount rw");
    for options in ["allow-suid,name=render1", "read-only,allow-suid"] {
        assert_eq!(flags_after(options, &script), "rw,nodev,noatime");
    }
}

#[test]
fn a_second_mount_is_refused_however_it_spells_the_url() {
    let again = r#"read url _ <fstab
        refused "running mount" mount -t allmend -o ro,log=$PWD/log/second $url/ $PWD/mnt/0"#;
    assert_eq!(flags_after("defaults", again), "rw,nosuid,nodev,noatime");
}

#[test]
fn of_two_mounts_that_start_together_on_one_directory_one_is_refused() {
    let (farm, dir) = volume();
    farm.disk().pause();
    let both = ["a", "b"]
        .map(|name| farm.start(allmend(["mount", &farm.url(), dir.to_str().unwrap(), "--name", name])));
    farm.disk().resume();
    let has_mounted = |node: &&crate::common::Process| node.log().contains(" mounted iscsi");
    crate::common::wait_until("both to decide", || {
        both.iter().all(|it| has_mounted(&it) || it.exit_status().is_some())
    });
    assert_eq!(both.iter().filter(has_mounted).count(), 1);
    assert!(both.iter().find(has_mounted).unwrap().terminate().success());
}

#[test]
fn a_failed_mount_inside_a_volume_seals_nothing_for_other_nodes() {
    let farm = Farm::new(2);
    let url = farm.url();
    farm.shell(&format!(
        "mkdir 0/inner; ! {PROGRAM} mount {url} 0/inner --seal --subdir none; touch 1/inner/frame"
    ));
    farm.finish();
}

#[test]
fn a_node_that_cannot_see_all_callers_takes_over_no_mount_for_all_users() {
    let rig = crate::rejoining::rig::Rig::new(&[]);
    let mut weak = Command::new("setpriv");
    weak.args(["--bounding-set=-sys_ptrace", PROGRAM, "mount", "--rejoin", &rig.url()])
        .arg(rig.node(0).root());
    rig.run_command(weak).expect_refusal("CAP_SYS_PTRACE");
    rig.shell("touch 0/frame");
    rig.finish();
}

#[test]
fn a_purge_takes_the_types_out_of_prunefs() {
    let (farm, _) = volume();
    fs::write(farm.dir().join("add"), include_str!("../../packaging/prune-updatedb")).unwrap();
    fs::write(farm.dir().join("postrm"), include_str!("../../packaging/debian/postrm")).unwrap();
    let left = farm.shell(
        r#"cd ..; mkdir etc; echo 'PRUNEFS="nfs"' >etc/updatedb.conf; sh add etc/updatedb.conf
        DPKG_ROOT=$PWD sh postrm purge; cat etc/updatedb.conf"#,
    );
    assert_eq!(left, "PRUNEFS=\"nfs\"\n");
}

#[test]
fn the_helpers_synopsis_has_the_value_of_its_options() {
    let (farm, _) = volume();
    let synopsis = farm.shell(&format!("{PROGRAM} manual ..; grep -A1 SYNOPSIS ../man8/mount.allmend.8"));
    assert!(synopsis.contains("OPTIONS"), "{synopsis}");
}
