//! Runs a file server with the configuration that is shipped, and its clients, in a farm's private network.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::common::*;

/// The servers listen on their usual ports, so they need a network of their own.
pub fn farm(nodes: usize) -> Farm {
    Farm::with(nodes, Setup { private_network: true, ..Setup::default() })
}

/// A copy of `packaging/gateway/NAME` that exports `node`'s mount, with some `changes`.
pub fn configuration(farm: &Farm, name: &str, node: usize, changes: &[(&str, &str)]) -> PathBuf {
    let shipped = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/gateway").join(name);
    let mut text = fs::read_to_string(shipped).unwrap();
    for (old, new) in changes.iter().chain(&[("/mnt/studio", farm.node(node).root().to_str().unwrap())]) {
        assert!(text.contains(old), "{name} does not say `{old}`");
        text = text.replace(old, new);
    }
    fs::write(farm.dir().join(name), text).unwrap();
    farm.dir().join(name)
}

/// Runs `script` with an empty `/run` and `/var`, so that a server leaves nothing on this machine. When the process is
/// killed, so is all that it started.
pub fn serve(farm: &Farm, script: &str) -> Process {
    let prepare = "mount -t tmpfs none /run; mount -t tmpfs none /var; ln -s /run /var/run";
    let mut command = Command::new("unshare");
    command.args(["--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-ec"]);
    command.arg(format!("{prepare}; {script}"));
    farm.start(command)
}

/// Runs a Python program of this directory. It has to be the system's Python, for which Samba's module is built.
pub fn client(name: &str) -> Command {
    let mut command = Command::new("/usr/bin/python3");
    command.arg("-uB").arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/workstations").join(name));
    command
}
