//! A network of a cluster's own, in which every node has an address and any link can be cut.
//!
//! It is the loopback interface of a new namespace. A cut drops packets silently, as a failed switch does.

use std::fmt::Display;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// With no preferred source on this route, a connection to one of these addresses also comes from it.
const SETUP: [&str; 2] = ["link set lo up", "route add local 127.1.0.0/16 dev lo table local"];

/// Both ends of a node's own path to the disk, which tells its sessions from the others'.
pub fn disk_path(node: usize) -> Ipv4Addr {
    let [_, _, high, low] = address(node).octets();
    Ipv4Addr::new(127, 1, high, low)
}

/// Where a node listens, and where its connections to other nodes come from.
pub fn address(node: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1 + (node / 250) as u8, 1 + (node % 250) as u8)
}

/// A command that makes such a network, prints `ready`, and keeps the network in being until it is killed.
pub fn keep_command() -> Command {
    let setup = SETUP.map(|step| format!("ip {step}; ")).concat();
    let mut command = Command::new("unshare");
    command.args(["--net", "sh", "-ec", &format!("{setup}echo ready; exec sleep infinity")]);
    command
}

/// A command that drops what the first addresses of each pair send to the second. It replaces every other rule,
/// so it must run only inside such a network.
pub fn cut_command<A: Display>(links: &[(&[A], &[A])]) -> Command {
    let set = |addresses: &[A]| addresses.iter().map(A::to_string).collect::<Vec<_>>().join(", ");
    let rule =
        |(from, to): &(&[A], &[A])| format!("ip saddr {{ {} }} ip daddr {{ {} }} drop; ", set(from), set(to));
    let rules: String = links.iter().map(rule).collect();
    let mut command = Command::new("nft");
    command.arg(format!(
        "flush ruleset; table ip rig {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
    ));
    command
}

/// Proof that this thread is in a namespace of its own, so that no rule touches the machine's traffic.
pub struct Network(());

impl Network {
    /// Moves this thread, and all that it starts from now on, into a new network.
    #[allow(unsafe_code)]
    pub fn enter() -> Result<Self> {
        // SAFETY: a network namespace does not bear on memory or on descriptors.
        let entered = unsafe { unshare_unsafe(UnshareFlags::NEWNET) };
        entered.context("cannot make a network namespace; run this as root")?;
        for step in SETUP {
            let status = Command::new("ip").args(step.split(' ')).status();
            ensure!(status.context("cannot run ip; install iproute2")?.success(), "`ip {step}` failed");
        }
        Ok(Self(()))
    }

    /// Drops what the first addresses of each pair send to the second. It replaces any earlier cut.
    pub fn cut(&self, links: &[(&[Ipv4Addr], &[Ipv4Addr])]) -> Result<()> {
        let mut nft = cut_command(links);
        let status =
            nft.status().context("cannot run nft; install nftables, or leave partitions out of --faults")?;
        ensure!(status.success(), "nft refused these rules: {nft:?}");
        Ok(())
    }

    /// Ends the cut.
    pub fn heal(&self) -> Result<()> {
        self.cut(&[])
    }
}
