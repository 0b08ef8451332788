//! Callers that a node cannot see are refused. A mount that is running goes on, with an alert.

use std::fs::{self, File};
use std::io::{IoSlice, IoSliceMut};
use std::path::Path;
use std::process::Command;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use super::rig::{CONTAINER, as_user, run_through, set_mode};
use crate::common::releases::{OLDEST, release};
use crate::common::{Farm, Setup, use_release};

/// The unsafe settings that `allmend top` shows, of all nodes.
pub fn alerts(farm: &Farm) -> Vec<String> {
    let picture = farm.must(["top", &farm.url(), "--json", "--interval", "500ms"]);
    let picture: serde_json::Value = serde_json::from_str(&picture).unwrap();
    let nodes = picture["nodes"].as_array().unwrap().iter();
    nodes.flat_map(|node| node["alerts"].as_array().unwrap()).map(|it| it.to_string()).collect()
}

const PROGRAM: &str = env!("CARGO_BIN_EXE_allmend");

/// Two nodes. The first is `program`, started through the `wrapper`, and can be [`reload`]ed.
fn farm_with(program: &Path, wrapper: &[&str]) -> Farm {
    farm_with_options(program, wrapper, &[])
}

fn farm_with_options(program: &Path, wrapper: &[&str], options: &[&str]) -> Farm {
    let farm = Farm::with(0, Setup { first_release: Some(program.into()), ..Setup::default() });
    let installed = farm.dir().join("allmend");
    // A supervisor of 0.2.0 would resolve a link, and reload its old target.
    assert!(Command::new("cp").arg(program).arg(&installed).status().unwrap().success());
    let node = farm.spawn(0, |command| {
        use_release(command.args(["--rejoin", "--metrics", "127.0.0.1:0"]).args(options), &installed);
        run_through(wrapper, command);
    });
    node.wait_until_mounted();
    farm.mount(1);
    farm
}

/// Replaces the first node by this release, started through the `wrapper`.
fn reload(farm: &Farm, wrapper: &str, shell: fn(&Farm, &str) -> String) {
    let installed = farm.dir().join("allmend");
    fs::remove_file(&installed).unwrap();
    fs::write(&installed, format!("#!/bin/sh\nexec {wrapper} {PROGRAM} \"$@\"")).unwrap();
    set_mode(&installed, 0o755);
    shell(farm, &format!("{PROGRAM} mount --rejoin --reload {} $PWD/0", farm.url()));
}

/// Two nodes, of which the first lacks `CAP_SYS_PTRACE`.
pub fn farm_whose_first_node_cannot_trace() -> Farm {
    farm_whose_first_node_cannot_trace_with(&[])
}

/// The same, with more `options` for its mount.
pub fn farm_whose_first_node_cannot_trace_with(options: &[&str]) -> Farm {
    let farm = farm_with_options(PROGRAM.as_ref(), &[], options);
    reload(&farm, "setpriv --bounding-set -sys_ptrace --inh-caps -sys_ptrace", Farm::shell);
    farm
}

/// Two nodes, of which the first is in a container. The path leads to its mount from outside.
fn farm_with_a_container(program: &Path) -> (Farm, File, String) {
    let farm = farm_with(program, &[&["unshare"], &CONTAINER[..]].concat());
    let path = format!("/proc/{}/root{}", farm.node(0).pid(), farm.node(0).root().display());
    let root = File::from(rustix::fs::open(path, OFlags::PATH, Mode::empty()).unwrap());
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&root));
    (farm, root, path)
}

/// [`Farm::shell`] in that container.
fn inside(farm: &Farm, script: &str) -> String {
    let spaces = format!("/proc/{}/ns", farm.node(0).pid());
    farm.shell(&format!(
        "nsenter --pid={spaces}/pid_for_children --mount={spaces}/mnt bash -es $PWD <<'END'\ncd $1; {script}\nEND"
    ))
}

#[test]
fn a_caller_outside_its_nodes_container_is_refused_and_does_no_harm() {
    let (farm, _root, top) = farm_with_a_container(PROGRAM.as_ref());
    inside(&farm, "chmod 777 0; mkdir 0/shot; mount -t tmpfs none 0/shot");
    farm.shell("install -m 666 /dev/null 1/frame; chmod 775 1/shot");
    for user in [0, 7000] {
        let outcomes = as_user(user, &[], || {
            let open =
                |name| rustix::fs::open(format!("{top}/{name}"), OFlags::RDONLY, Mode::empty()).map(drop);
            _ = open("shot");
            [open("frame"), open("."), rustix::fs::mkdir(format!("{top}/new"), Mode::RWXU)]
        });
        assert_eq!(outcomes, [Err(Errno::ACCESS); 3], "user {user}");
    }
    farm.node(0).wait_for_log("--pid host");
    inside(&farm, "umount 0/shot");
}

#[test]
fn containers_below_a_nodes_own_are_served_and_a_loop_device_is_refused() {
    let (farm, ..) = farm_with_a_container(PROGRAM.as_ref());
    inside(&farm, "chmod 777 0; setpriv --reuid 7000 unshare -Urpf sh -c 'echo pixels >0/frame'");
    assert_eq!(fs::read(farm.path(1, "frame")).unwrap(), b"pixels\n");
    if !Path::new("/dev/loop-control").exists() {
        return allmend_env::skipped("there are no loop devices");
    }
    assert!(!farm.node(0).log().contains("refused: "));
    let write = "truncate -s 8M 0/image; device=$(losetup -f --show 0/image); trap 'losetup -d $device' EXIT
        dd if=0/frame of=$device conv=fsync status=none 2>/dev/null || echo refused";
    assert_eq!(inside(&farm, write), "refused\n");
    assert_eq!(fs::read(farm.path(1, "image")).unwrap(), vec![0; 8 << 20]);
    farm.node(0).wait_for_log("--pid host");
}

#[test]
fn root_outside_a_container_changes_no_size_through_a_descriptor_that_he_is_handed() {
    let (farm, ..) = farm_with_a_container(PROGRAM.as_ref());
    let socket = std::os::unix::net::UnixListener::bind(farm.dir().join("socket")).unwrap();
    let hand_over = "import os, socket; line = socket.socket(socket.AF_UNIX); line.connect('../socket')
socket.send_fds(line, [b'x'], [os.open('0/log', os.O_RDWR | os.O_CREAT)])";
    inside(&farm, &format!("python3 -c \"{hand_over}\""));
    let mut space = [std::mem::MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, line) = (RecvAncillaryBuffer::new(&mut space), socket.accept().unwrap().0);
    recvmsg(&line, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC).unwrap();
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else {
        panic!("none came")
    };
    let log = files.next().unwrap();
    let outcomes = [
        rustix::io::writev(&log, &[IoSlice::new(b"a"); 600]).map(drop),
        rustix::fs::fallocate(&log, rustix::fs::FallocateFlags::empty(), 0, 9),
        rustix::fs::ftruncate(&log, 9),
        rustix::fs::fstat(&log).map(drop),
    ];
    assert_eq!(outcomes, [Err(Errno::ACCESS); 4]);
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), b"");
}

mod host_pids {
    use super::*;

    #[test]
    fn a_loop_device_is_served_by_a_node_that_sees_the_kernels_threads() {
        let is_first_namespace = fs::read_to_string("/proc/2/comm").is_ok_and(|it| it == "kthreadd\n");
        if !Path::new("/dev/loop-control").exists() || !is_first_namespace {
            return allmend_env::skipped("there are no loop devices, or their threads cannot be seen");
        }
        let farm = Farm::new(2);
        farm.shell(
            "truncate -s 8M 0/image; mkfs.ext2 -q 0/image; mkdir ../image; mount -o loop 0/image ../image
            echo pixels >../image/frame; umount ../image; grep -q pixels 1/image",
        );
        assert!(!farm.node(0).log().contains("refused: "));
    }
}

#[test]
fn root_outside_a_container_that_an_earlier_release_has_mounted_goes_on_with_an_alert() {
    let Some(earlier) = release(OLDEST) else { return };
    let (farm, _root, top) = farm_with_a_container(&earlier);
    reload(&farm, "", inside);
    assert_eq!(alerts(&farm), [""; 0]);
    fs::write(format!("{top}/frame"), "pixels").unwrap();
    assert!(matches!(&alerts(&farm)[..], [only] if only.contains("--pid host")));
}

#[test]
fn a_mount_that_an_earlier_release_has_made_without_file_handles_goes_on_with_an_alert() {
    let Some(earlier) = release(OLDEST) else { return };
    let farm = farm_with(&earlier, &["--bounding-set", "-dac_read_search", "--inh-caps", "-dac_read_search"]);
    farm.shell("mkdir 0/shot; echo pixels >0/shot/frame");
    reload(&farm, "", Farm::shell);
    let changes = "cat 0/shot/frame; chmod 700 1/shot{,/frame}; echo cut >1/shot/frame; stat -c %a 0/shot{,/frame}; cat 0/shot/frame";
    assert_eq!(farm.shell(changes), "pixels\n700\n700\ncut\n");
    assert!(matches!(&alerts(&farm)[..], [only] if only.contains("CAP_DAC_READ_SEARCH")));
    farm.finish();
}

#[test]
fn a_reload_without_the_privileges_of_a_fresh_mount_goes_on_with_an_alert() {
    let farm = farm_whose_first_node_cannot_trace();
    assert_eq!(farm.shell("echo pixels >0/frame; cat 1/frame"), "pixels\n");
    assert!(matches!(&alerts(&farm)[..], [only] if only.contains("CAP_SYS_PTRACE")));
    let log = farm.node(0).log();
    assert!(log.contains("unsafe setting: a node needs CAP_SYS_PTRACE"));
    let address = log.rsplit("http://").next().unwrap().split('/').next().unwrap().replace(':', "/");
    let page = farm.shell(&format!(
        r"exec 3<>/dev/tcp/{address}; env printf 'GET /metrics HTTP/1.1\r\n\r\n' >&3; cat <&3"
    ));
    assert!(page.contains("\nallmend_unsafe_settings 1\n"), "{page}");
    farm.finish();
}
