//! What an ordinary user of a node cannot do to the volume or to the node. See `SECURITY.md`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use crate::common::{Farm, Outcome, Setup, Signal, allmend};

const OPEN_DISK_WARNING: &str = "lets anyone log in";

/// Runs `allmend` as an ordinary user, who may be unable to reach the program where it was built.
fn run_as_stranger(farm: &Farm, arguments: &[&str]) -> Outcome {
    let script = r#"exec 3<"$0"; exec setpriv --reuid 7000 --regid 7000 --clear-groups /proc/self/fd/3 "$@""#;
    let mut command = Command::new("bash");
    command.args(["-c", script, env!("CARGO_BIN_EXE_allmend")]).args(arguments);
    farm.run_command(command)
}

fn write_secret(path: &Path, mode: u32) -> &'static str {
    fs::write(path, "farm:correct-horse-battery\n").unwrap();
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    path.to_str().unwrap().to_owned().leak()
}

#[test]
fn the_cluster_that_up_starts_is_closed_to_other_users() {
    let farm = Farm::empty(Setup::default());
    let mut up = allmend(["up", "--nodes", "1", "--size", "1G", "--dir", farm.dir().to_str().unwrap()]);
    // As a user runs it, without the trust that the other tests have.
    up.env_remove(allmend_rig::TRUST_LOCAL_USERS);
    let up = farm.start(up);
    up.wait_for_log("Ctrl-C");
    let url = fs::read_to_string(farm.dir().join("url")).unwrap();
    let url = url.trim_end();
    for arguments in [&["inspect", url, "inode", "/"][..], &["fence", url, "node0"], &["status", url]] {
        run_as_stranger(&farm, arguments).expect_refusal("another user's");
    }
    assert!(farm.must(["status", url]).contains("active"));
    assert!(!fs::read_to_string(farm.dir().join("log/node0.log")).unwrap().contains(OPEN_DISK_WARNING));
    for private in ["disk", "log/node0.log"] {
        assert_eq!(fs::metadata(farm.dir().join(private)).unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(up.terminate().success());
}

#[test]
fn mkfs_and_mount_warn_of_a_disk_that_asks_for_no_secret_even_if_they_were_given_one() {
    let secrets = Farm::empty(Setup::default());
    let chap = vec!["--chap-file", write_secret(&secrets.dir().join("chap"), 0o600)];
    for (disk_options, mount_options) in [(vec![], vec![]), (vec![], chap.clone()), (chap.clone(), chap)] {
        let is_open = disk_options.is_empty();
        let farm = Farm::unformatted(Setup {
            disk_options,
            mount_options: mount_options.clone(),
            ..Setup::default()
        });
        let said = farm.must([vec!["mkfs", &farm.url()], mount_options].concat());
        assert_eq!(said.contains(OPEN_DISK_WARNING), is_open, "{said}");
        assert_eq!(farm.mount(0).log().contains(OPEN_DISK_WARNING), is_open);
    }
}

#[test]
fn a_node_sends_nothing_to_a_user_who_takes_the_port_of_its_dead_disk() {
    let farm = Farm::new(1);
    farm.disk().kill();
    let impostor = farm.start_impostor();
    farm.node(0).wait_for_log("not the same disk");
    impostor.kill();
    farm.start_disk();
    fs::write(farm.path(0, "frame"), "closed").unwrap();
    farm.finish();
}

#[test]
fn nor_does_a_new_mount_or_a_tool_whose_secret_is_only_its_own() {
    let farm = Farm::empty(Setup::default());
    let mut listen = Command::new("setpriv");
    listen.args("--reuid 7000 /usr/bin/python3 -uc".split(' ')).arg(
        "import socket; server = socket.create_server(('127.0.0.1', 0)); print('port', server.getsockname()[1]); server.accept()",
    );
    let impostor = farm.start(listen);
    let url = impostor.wait_for_log("port ").trim().replace("port ", "iscsi://127.0.0.1:");
    let dir = farm.dir().join("place");
    fs::create_dir(&dir).unwrap();
    let mut mount = allmend(["mount", &url, "--chap-file", write_secret(&farm.dir().join("chap"), 0o600)]);
    mount.arg(dir).env_remove(allmend_rig::TRUST_LOCAL_USERS);
    farm.run_command(mount).expect_refusal("user 7000 listens");
    for tool in ["fsck", "mkfs", "status", "grow"] {
        let mut tool = allmend([tool, &url, "--chap-file"]);
        tool.arg(farm.dir().join("chap")).env_remove(allmend_rig::TRUST_LOCAL_USERS);
        farm.run_command(tool).expect_refusal("user 7000 listens");
    }
    impostor.kill();
}

#[test]
fn a_node_with_a_secret_sends_nothing_to_a_disk_that_does_not_know_it() {
    let secrets = Farm::empty(Setup::default());
    let chap = vec!["--chap-file", write_secret(&secrets.dir().join("chap"), 0o600)];
    let farm = Farm::unformatted(Setup {
        disk_options: chap.clone(),
        mount_options: chap.clone(),
        ..Setup::default()
    });
    farm.must([vec!["mkfs", &farm.url()], chap].concat());
    let node = farm.mount(0);

    // The same blocks on the same port, from a server that has no secret.
    farm.disk().kill();
    let mut serve = allmend(["disk", "serve", "--listen", &farm.portal(), "--dir"]);
    serve.arg(farm.dir().join("disk"));
    let impostor = farm.start(serve);
    node.wait_for_log("does not ask for the CHAP secret");
    let saved = farm.shell("timeout -s KILL 2 dd if=/bin/cat of=0/frame conv=fsync status=none || echo held");
    assert!(saved.trim().ends_with("held"), "the impostor got the frame");
    impostor.kill();
    farm.start_disk();
    fs::write(farm.path(0, "frame"), "closed").unwrap();
}

#[test]
fn a_secret_file_that_others_can_use_is_refused() {
    let farm = Farm::new(0);
    let (url, dir) = (farm.url(), farm.dir().to_str().unwrap());
    for mode in [0o604, 0o640, 0o602] {
        let file = write_secret(&farm.dir().join("chap"), mode);
        farm.run(["mkfs", &url, "--force", "--chap-file", file]).expect_refusal("chmod 600");
        farm.run(["mount", &url, &format!("{dir}/log"), "--chap-file", file]).expect_refusal("chmod 600");
    }
}

#[test]
fn a_node_that_cannot_leave_says_so_and_a_second_signal_ends_it() {
    let farm = Farm::new(2);
    let (patient, impatient) = (farm.node(0), farm.node(1));
    fs::write(impatient.path("frame"), "closed").unwrap();
    farm.disk().kill();
    for node in [&patient, &impatient] {
        node.signal(Signal::TERM);
    }
    for node in [&patient, &impatient] {
        node.wait_for_log("cannot leave while the disk");
    }
    assert_eq!(impatient.terminate().code(), Some(1));

    farm.start_disk();
    assert!(patient.wait().success());
    assert_eq!(fs::read(farm.mount(1).path("frame")).unwrap(), b"closed");
    farm.finish();
}
