//! A network of a farm's own, in which every node has an address and any link can be cut.
//!
//! It is the loopback interface of a new namespace, so no rule touches the machine's traffic.

use std::path::Path;
use std::process::Command;

use super::Process;

/// Where the disk listens: on every address.
pub(super) const DISK_ADDRESS: &str = "0.0.0.0";

/// With no preferred source on this route, a connection to one of these addresses also comes from it.
const SETUP: &str = "ip link set lo up; ip route add local 127.1.0.0/16 dev lo table local";

pub(super) struct Network {
    /// Keeps the namespace in being.
    pub anchor: Process,
}

impl Network {
    pub fn new(log: &Path) -> Self {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-ec", &format!("{SETUP}; echo ready; exec sleep infinity")]);
        let anchor = Process::start(command, log);
        anchor.wait_for_log("ready");
        Self { anchor }
    }
}

/// Where a node listens, and where its connections to other nodes come from.
pub fn address(node: usize) -> String {
    format!("127.0.{}.{}", 1 + node / 250, 1 + node % 250)
}

/// Both ends of a node's own path to the disk.
pub fn disk_path(node: usize) -> String {
    address(node).replacen("127.0.", "127.1.", 1)
}

/// The `nft` command that drops what the first addresses of each pair send to the second, and no more.
pub(super) fn cut(links: &[(&[String], &[String])]) -> Command {
    let rule = |(from, to): &(&[String], &[String])| {
        format!("ip saddr {{ {} }} ip daddr {{ {} }} drop; ", from.join(", "), to.join(", "))
    };
    let rules: String = links.iter().map(rule).collect();
    let mut command = Command::new("nft");
    command.arg(format!(
        "flush ruleset; table ip farm {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    ));
    command
}
