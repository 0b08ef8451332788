//! What the package installs: the helper for `/etc/fstab`, the systemd unit, and the manual.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use crate::common::{Farm, Outcome, Setup, allmend, wait_until};

pub(super) const UNIT: &str = include_str!("../../packaging/allmend@.service");
pub(super) const PROGRAM: &str = env!("CARGO_BIN_EXE_allmend");

/// A volume that nobody has mounted, and a directory for it.
pub(super) fn volume() -> (Farm, PathBuf) {
    let farm = Farm::new(0);
    let dir = farm.dir().join("mnt/0");
    fs::create_dir_all(&dir).unwrap();
    (farm, dir)
}

/// Runs the real `mount` on an fstab with these options, and then `script`, in a mount namespace
/// that has the helper in `/sbin`.
pub(super) fn mount_from_fstab(farm: &Farm, url: &str, options: &str, script: &str) -> Outcome {
    let dir = farm.dir().display();
    let line =
        format!("{url} {dir}/mnt/0 allmend _netdev,x-systemd.x=1,log={dir}/log/helper,{options} 0 0\n");
    fs::write(farm.dir().join("fstab"), line).unwrap();
    let script = format!(
        "mount -t tmpfs none /sbin; for it in {{,fuse.,fuseblk.}}allmend; do ln -s {PROGRAM} /sbin/mount.$it; done
        mount --fstab fstab {dir}/mnt/0; {script}"
    );
    run_apart(farm, &script)
}

/// Runs `script` in a mount namespace of its own. There, `refused TEXT COMMAND...` expects a failure that says so.
fn run_apart(farm: &Farm, script: &str) -> Outcome {
    // With a process namespace of its own too, the node cannot outlive the test. But there it refuses a shared mount.
    let shares_mounts = script.contains("--make-shared");
    let processes: &[_] = if shares_mounts { &[] } else { &["--pid", "--kill-child", "--mount-proc"] };
    const REFUSED: &str =
        r#"refused() { if "${@:2}" 2>said; then exit 1; fi; grep "$1" said || { cat said; exit 1; }; }"#;
    let script = format!("{REFUSED}; {script}");
    let mut command = Command::new("unshare");
    command.arg("--mount").args(processes).args(["bash", "-ec", &script]);
    command.current_dir(farm.dir());
    farm.run_command(command)
}

#[test]
fn a_line_in_fstab_mounts_with_its_options_and_umount_leaves_cleanly() {
    let (farm, _) = volume();
    let script = format!(
        "echo pixels > mnt/0/frame; findmnt mnt/0; {PROGRAM} status {}; umount mnt/0
        until grep -q 'left the cluster' log/helper; do sleep 0.05; done",
        farm.url()
    );
    let output =
        mount_from_fstab(&farm, &farm.url(), "name=render17,cache-size=64M", &script).expect_success();
    assert!(output.contains("render17") && output.contains("nosuid,nodev"), "{output}");
    assert_eq!(fs::read(farm.mount(0).path("frame")).unwrap(), b"pixels\n");
    farm.finish();
}

#[test]
fn a_line_in_fstab_of_any_of_our_types_counts_as_mounted_and_shows_its_disk() {
    let (farm, _) = volume();
    let script = format!(
        r#"[ $(findmnt -no SOURCE mnt/0) = {} ]; {PROGRAM} status mnt/0; mount --all --fstab fstab
        for type in fuse fuseblk; do
            sed "s/ allmend / $type.allmend /" fstab >other; umount mnt/0
            mount --all --fstab other; mount --all --fstab other; mountpoint mnt/0
        done
        umount mnt/0; until [ $(grep -c 'left the cluster' log/helper) = 3 ]; do sleep 0.05; done"#,
        farm.url()
    );
    mount_from_fstab(&farm, &farm.url(), "defaults", &script).expect_success();
    farm.finish();
}

/// A mount of another type might not hear of `syncfs`.
#[test]
fn a_line_in_fstab_whose_url_is_longer_than_a_files_name_mounts_like_any_other() {
    let (farm, _) = volume();
    let url: allmend_iscsi::Url = farm.url().parse().unwrap();
    let (address, port) = (&url.addresses[0].host, url.addresses[0].port);
    let [one, two] = ["one", "two"].map(|name| format!("{name}{}.test", ".machine-room".repeat(10)));
    let script = format!(
        r#"type=$(findmnt -no FSTYPE mnt/0); umount mnt/0
        echo {address} {one} {two} >hosts; mount --bind hosts /etc/hosts
        sed -i 's|^[^ ]*|iscsi://{one}:{port},{two}:{port}|' fstab
        mount --all --fstab fstab; mount --all --fstab fstab
        findmnt -no FSTYPE mnt/0 | diff - <(echo $type); {PROGRAM} status mnt/0
        umount mnt/0; until [ $(grep -c 'left the cluster' log/helper) = 2 ]; do sleep 0.05; done"#
    );
    mount_from_fstab(&farm, &farm.url(), "defaults", &script).expect_success();
    farm.finish();
}

#[test]
fn mount_fails_with_the_reason_if_an_option_is_wrong_or_the_node_cannot_start() {
    let (farm, _) = volume();
    let refusal = |url: &str, options| mount_from_fstab(&farm, url, options, "");
    refusal(&farm.url(), "colour=red").expect_refusal("`colour=red` is not an option");
    refusal(&farm.url(), "subdir=/absent").expect_refusal("no directory `absent`");
    refusal(&farm.url(), "cache-size=lots").expect_refusal("such as 256M");
    refusal(&farm.url(), "heartbeat-interval=1s").expect_refusal("half the lease");
    refusal(&farm.url(), "suspect-after=5s").expect_refusal("at least as long as suspicion");
    refusal("iscsi://127.0.0.1:1", "defaults").expect_refusal("127.0.0.1:1");
}

#[test]
fn the_directory_of_a_line_in_fstab_is_sealed_when_its_node_is_stopped_and_open_after_umount() {
    let (farm, _) = volume();
    let script = r#"left() { until [ $(grep -c 'left the cluster' log/helper) = $1 ]; do sleep 0.05; done; }
        kill $(grep -slx allmend /proc/[0-9]*/comm | cut -d/ -f3); left 1
        refused mnt/0/frame touch mnt/0/frame
        mount --fstab fstab "$PWD/mnt/0"; touch mnt/0/frame
        umount mnt/0; rmdir mnt/0; left 2"#;
    mount_from_fstab(&farm, &farm.url(), "defaults", script).expect_success();
    farm.finish();
}

#[test]
fn a_line_in_fstab_that_fails_to_mount_keeps_jobs_out_of_its_directory_unless_that_has_files() {
    let (farm, dir) = volume();
    if farm.shell("chattr +i 0 && chattr -i 0 && echo can || true") != "can\n" {
        return allmend_env::skipped("no directory can be made immutable here");
    }
    let fail =
        || mount_from_fstab(&farm, "iscsi://127.0.0.1:1", "defaults", "").expect_refusal("127.0.0.1:1");
    fs::write(dir.join("notes"), "mine").unwrap();
    fail();
    fs::remove_file(dir.join("notes")).unwrap();
    fail();
    assert!(fs::write(dir.join("frame"), "pixels").is_err(), "a closed frame lies beside the volume");
}

#[test]
fn a_line_in_fstab_can_mount_one_directory_read_only() {
    let (farm, _) = volume();
    let other = farm.mount(1);
    farm.shell("mkdir -p 1/shows/harbour; echo old >1/shows/harbour/frame");
    let script = r#"[ "$(ls mnt/0) $(cat mnt/0/frame)" = "frame old" ]
        refused Read-only touch mnt/0/frame
        echo new >mnt/1/shows/harbour/frame; mv mnt/1/shows/harbour mnt/1/moved; mkdir mnt/1/moved/plates
        [ "$(ls mnt/0 | xargs) $(cat mnt/0/frame)" = "frame plates new" ]
        umount mnt/0
        until grep -q 'left the cluster' log/helper; do sleep 0.05; done"#;
    mount_from_fstab(&farm, &farm.url(), "ro,subdir=/shows/harbour", script).expect_success();
    other.leave();
    farm.finish();
}

#[test]
fn a_mount_that_was_made_read_only_stays_so_after_a_crash() {
    for option in ["--dev", "--oldest-kernel"] {
        let farm = Farm::with(1, Setup { mount_options: vec![option], ..Setup::default() });
        farm.shell("mount -i -o remount,ro 0");
        farm.node(0).kill();
        let refused = fs::write(farm.mount(0).path("frame"), "pixels").unwrap_err();
        assert_eq!(refused.kind(), std::io::ErrorKind::ReadOnlyFilesystem);
        farm.shell("mount -i -o remount,rw 0; touch 0/frame");
        farm.finish();
    }
}

#[test]
fn a_remount_changes_the_flags_that_it_names_and_leaves_the_node_running() {
    let (farm, _) = volume();
    let other = farm.mount(1);
    // `mount` finds the helper by one name for what is in fstab, and by another for what is not.
    let script = r#"
        flags() { [ "$(findmnt -no VFS-OPTIONS mnt/0)" = "$1" ] || { findmnt mnt/0; exit 1; }; }
        touch empty
        for table in fstab empty; do
            remount() { mount --fstab $table -o "remount$1" "$PWD/mnt/0"; }
            remount ""; flags rw,nodev,noatime
            refused "open for writing" remount ,ro 3>mnt/0/frame
            remount ,ro; flags ro,nodev,noatime
            refused "Read-only" touch mnt/0/frame
            echo $table >mnt/1/frame; [ "$(cat mnt/0/frame)" = $table ]
            remount ,rw,noexec; flags rw,nodev,noexec,noatime
            mount --fstab empty -o remount,nosuid "$PWD/mnt/0"; flags rw,nosuid,nodev,noexec,noatime
            refused "not an option" remount ,colour=red
            remount ,suid,allow-suid,exec,cache-size=1G 2>said; flags rw,nodev,noatime
            grep "does not change.*cache-size=1G" said
            echo pixels >mnt/0/frame
        done
        refused "no Allmend volume" /sbin/mount.allmend none /sbin -o remount,ro
        [ $(grep -c ' mounted ' log/helper) = 1 ]
        umount mnt/0
        until grep -q 'left the cluster' log/helper; do sleep 0.05; done"#;
    mount_from_fstab(&farm, &farm.url(), "allow-suid,name=render17", script).expect_success();
    assert_eq!(fs::read(other.path("frame")).unwrap(), b"pixels\n");
    farm.finish();
}

#[test]
fn nosuid_and_nodev_win_over_options_that_allow_those() {
    let (farm, _) = volume();
    let script = "findmnt -no VFS-OPTIONS mnt/0; umount mnt/0
        until grep -q 'left the cluster' log/helper; do sleep 0.05; done";
    let output = mount_from_fstab(&farm, &farm.url(), "allow-suid,allow-dev,nosuid,nodev", script);
    let flags = output.expect_success();
    assert!(flags.contains("nosuid,nodev"), "{flags}");
    farm.finish();
}

/// Runs `script` as root, where `user COMMAND...` runs as somebody else, and `/dev/fuse` is the script's to change.
fn with_a_user(farm: &Farm, script: &str) -> Outcome {
    let script = format!(
        "exec 3<{PROGRAM}; mount -t tmpfs none /mnt; cd /mnt; install /proc/self/fd/3 allmend
        mount -t tmpfs none /dev; mknod -m 666 /dev/fuse c 10 229; mknod -m 666 /dev/null c 1 3
        user() {{ setpriv --reuid nobody --regid nogroup --clear-groups \"$@\"; }}
        {script}"
    );
    run_apart(farm, &script)
}

/// Runs `script` with a volume, where `start COMMAND...` waits until the node has mounted, `crash` kills it,
/// and `replaced` expects one mount on `own`, which works.
fn with_remounts(script: &str) {
    let farm = Farm::new(0);
    let url = farm.url();
    let script = format!(
        r#"mount="./allmend mount {url}"; install -d -o nobody own
        start() {{ : >log; "$@" >log 2>&1 & node=$!
            until grep -q ' mounted ' log; do kill -0 $node || {{ cat log; exit 1; }}; sleep 0.05; done; }}
        crash() {{ kill -9 $node; wait $node || true; }}
        replaced() {{ "$@" stat -f own; [ $("$@" grep -c ' /mnt/own .*nosuid,nodev,noatime.* fuse.allmend {url} ' /proc/self/mountinfo) = 1 ]; }}
        {script}"#
    );
    with_a_user(&farm, &script).expect_success();
}

#[test]
fn a_dead_mount_outlasts_a_failed_attempt_and_is_then_replaced() {
    with_remounts(
        "start $mount own; crash
        refused 127.0.0.1:1 ./allmend mount iscsi://127.0.0.1:1 own
        refused 'not connected' stat -f own
        start $mount own/; replaced",
    );
}

/// `RLIMIT_NPROC` does not bind root, so a library refuses the threads.
/// The job needs a notification, calls of the node's own, and looks at its thread.
#[test]
fn a_node_that_can_start_no_more_threads_goes_on_serving() {
    with_remounts(
        r#"gcc -shared -fPIC -D_GNU_SOURCE -include dlfcn.h -include unistd.h -o limit.so -xc - <<<'
            int pthread_create(void *id, void *how, void *run, void *with) {
                int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
                return access("/mnt/no-threads", F_OK) ? real(id, how, run, with) : 11;
            }'
        mkdir other; start $mount other; start env LD_PRELOAD=/mnt/limit.so $mount own --writable-mappings
        grep -q limit.so /proc/$node/maps; touch no-threads
        timeout -s KILL 60 python3 -c 'import mmap, os
fd = os.open("own/file", os.O_CREAT | os.O_RDWR); os.write(fd, b"old bytes")
mapping, other = mmap.mmap(fd, 3), os.open("other/file", os.O_RDWR)
mapping[:] = b"new"; assert os.pread(other, 3, 0) == b"new"
os.pwrite(other, b"cut", 0); os.ftruncate(other, 3)
assert (mapping[:], os.lseek(fd, 0, os.SEEK_END)) == (b"cut", 3)'
        kill $node; wait $node"#,
    );
}

/// Each use could make `umount` fail.
#[test]
fn a_node_that_saves_stores_never_uses_its_mount() {
    // The mapping goes through a second mount. `MNT_EXPIRE` unmounts the first if nobody has used it since the last try.
    with_remounts(
        r#"start $mount own --writable-mappings; chmod 777 own
        mkdir second; mount --bind own second
        python3 -c 'import ctypes, mmap, os, sys, time
(stored, has_stored), (looked, has_looked) = os.pipe(), os.pipe()
if not os.fork():
    os.setgid(65534); os.setuid(65534); fd = os.open("second/file", os.O_CREAT | os.O_RDWR); os.write(fd, b"old")
    mapping = mmap.mmap(fd, 3); mapping[:] = b"new"; os.close(has_stored); os.close(has_looked); os.read(looked, 1); os._exit(0)
os.close(has_stored); os.read(stored, 1)
expire = lambda: ctypes.CDLL(None).umount2(b"own", 4)
expire(); time.sleep(1); was_used = expire(); os.close(has_looked); assert os.wait()[1] == 0
sys.exit("the node has used its mount" if was_used else 0)'"#,
    );
}

#[test]
fn a_dead_mount_is_replaced_on_the_oldest_kernel_and_so_is_a_pile_of_them() {
    with_remounts(
        "start $mount own; crash; start $mount own --oldest-kernel; replaced
        mount --bind own own; crash; start $mount own/; replaced",
    );
}

/// Under systemd mounts are shared, and many services have a namespace of their own.
#[test]
fn mount_replaces_a_dead_mount_in_every_namespace_that_shows_it() {
    const FIRST_PID_NAMESPACE: &str = "pid:[4026531836]";
    if fs::read_link("/proc/self/ns/pid").unwrap().as_os_str() != FIRST_PID_NAMESPACE {
        return allmend_env::skipped("a node in this PID namespace refuses a shared mount");
    }
    with_remounts(
        r#"trap 'kill $node $service || true; umount -l /mnt/own' EXIT; mount --make-shared /mnt; start $mount own
        unshare --mount --propagation slave sh -c 'touch apart; exec sleep 600' & service=$!
        until [ -e apart ]; do sleep 0.05; done; crash
        mount -t tmpfs none /sbin; ln -s /mnt/allmend /sbin/mount.allmend
        echo "${mount##* } /mnt/own allmend log=/mnt/log 0 0" >fstab; mount --fstab fstab /mnt/own
        replaced; replaced nsenter --target $service --mount --wd"#,
    );
}

#[test]
fn whoever_cannot_mount_is_told_what_to_do_before_the_disk_is_touched() {
    let script = "install -d -o nobody own; mount='./allmend mount iscsi://127.0.0.1:1'
        for flag in '' --rejoin; do refused 'as root; use sudo' user $mount own $flag; done
        refused 'as root; use sudo' user ./allmend up --dir own/farm; [ ! -e own/farm ]
        refused 'mount on the host' unshare --map-root-user --mount $mount own
        for it in SYS_ADMIN SYS_PTRACE DAC_READ_SEARCH; do
            refused \"needs CAP_$it; .* --cap-add $it\" setpriv --bounding-set -$it --inh-caps -$it $mount own
        done
        rm /dev/fuse; refused 'modprobe fuse' $mount own";
    with_a_user(&Farm::empty(Setup::default()), script).expect_success();
}

#[test]
fn a_secret_in_the_url_is_refused_and_not_repeated() {
    let outcome = Farm::empty(Setup::default()).run(["status", "iscsi://farm:correct-horse@127.0.0.1"]);
    assert!(!outcome.output.contains("horse"), "{outcome:?}");
    outcome.expect_refusal("--chap-file");
}

#[test]
fn the_unit_checks_its_file_and_holds_up_no_login() {
    let file = UNIT.lines().find_map(|line| line.strip_prefix("EnvironmentFile=")).unwrap();
    assert!(UNIT.contains(&format!("\nExecStartPre=/usr/bin/allmend check-config {file}\n")));
    // Its start has no time limit, and logins follow remote-fs.target.
    assert!(!UNIT.lines().any(|line| line.starts_with("Before=")));
}

/// The test plays systemd's part, by the unit's own settings.
#[test]
fn the_units_command_says_when_it_is_ready_outlives_a_fence_and_a_reload_and_mounts_again_after_a_failure() {
    let (farm, dir) = volume();
    let setting = |key| UNIT.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    assert_eq!((setting("Type="), setting("Restart=")), ("notify", "on-failure"));
    // A mount that is lost ends with this status, with or without a supervisor.
    assert!(setting("RestartPreventExitStatus=").split(' ').all(|status| status != "1"));
    let address = farm.dir().join("notify");
    let socket = UnixDatagram::bind(&address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let command = |key| {
        let mut command = Command::new("bash");
        command.args(["-c", &format!("exec {}", setting(key).replace("/usr/bin/allmend", PROGRAM))]);
        command.env("URL", farm.url()).env("DIR", &dir).env("OPTIONS", "--name render17");
        command.env("NOTIFY_SOCKET", &address);
        command
    };
    let start = || {
        let (node, mut message) = (farm.start(command("ExecStart=")), [0; 64]);
        assert!(socket.recv(&mut message).is_ok() && message.starts_with(b"READY=1"), "{}", node.log());
        node
    };

    let first = start();
    fs::write(dir.join("frame"), "pixels").unwrap();
    farm.must(["fence", &farm.url(), "render17"]);
    first.wait_for_log("as node 0.2");
    farm.run_command(command("ExecReload=")).expect_success();
    first.wait_for_log("as node 0.3");
    assert_eq!(fs::read(dir.join("frame")).unwrap(), b"pixels");
    first.kill();
    wait_until("the dead mount to fail", || fs::read(dir.join("frame")).is_err());

    let second = start();
    assert_eq!(fs::read(dir.join("frame")).unwrap(), b"pixels");
    second.wait_for_log("as node 0.4");
    assert!(second.terminate().success());
    farm.finish();
}

#[test]
fn every_command_has_a_man_page_with_an_example_and_bash_completes_it() {
    let (farm, _) = volume();
    let manual = farm.dir().join("manual");
    let mut command = allmend(["manual"]);
    command.arg(&manual);
    farm.run_command(command).expect_success();
    for name in ["allmend-mount", "allmend-disk-serve", "mount.allmend"] {
        assert!(manual.join(format!("man8/{name}.8")).exists(), "{name} has no page");
    }
    for page in fs::read_dir(manual.join("man8")).unwrap().map(|entry| entry.unwrap().path()) {
        let text = fs::read_to_string(&page).unwrap();
        assert!(text.contains("Example"), "{page:?} has no example");
    }
    let complete = "set +u; source ../manual/allmend.bash; COMP_WORDS=(allmend mount --metr) COMP_CWORD=2
        _allmend allmend --metr mount; echo $COMPREPLY";
    assert_eq!(farm.shell(complete), "--metrics\n");
}

#[test]
fn the_package_keeps_updatedb_off_both_types_of_mount_however_often_it_is_installed() {
    let farm = Farm::empty(Setup::default());
    let file = farm.dir().join("updatedb.conf");
    let prune = || {
        let mut command = Command::new("sh");
        command.args(["-c", include_str!("../../packaging/prune-updatedb"), "prune-updatedb"]).arg(&file);
        farm.run_command(command).expect_success();
        fs::read_to_string(&file).ok()
    };
    assert_eq!(prune(), None);
    for (before, after) in [
        (
            "# PRUNEFS=\"\"\nPRUNEFS=\"nfs\"\n",
            "# PRUNEFS=\"\"\nPRUNEFS=\"fuse.allmend fuseblk.allmend nfs\"\n",
        ),
        ("PRUNEFS = \"9p fuse.allmend\"\n", "PRUNEFS = \"fuseblk.allmend 9p fuse.allmend\"\n"),
        ("# nothing", "# nothing\nPRUNEFS=\"fuse.allmend fuseblk.allmend \"\n"),
    ] {
        fs::write(&file, before).unwrap();
        assert_eq!([prune().unwrap(), prune().unwrap()], [after; 2]);
    }
}
