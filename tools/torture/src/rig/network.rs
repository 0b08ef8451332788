//! A network of the run's own, in which every node has an address and any link can be cut.
//!
//! It is the loopback interface of a new namespace. A cut drops packets silently, as a failed switch does.

use std::io::Write;
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::sys;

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

/// Proof that this thread is in a namespace of its own, so that no rule touches the machine's traffic.
pub struct Network(());

impl Network {
    /// Moves this thread, and all that it starts from now on, into the new network.
    pub fn enter() -> Result<Self> {
        sys::leave_shared_network().context("cannot make a network namespace; run this as root")?;
        for step in SETUP {
            let status = Command::new("ip").args(step.split(' ')).status();
            ensure!(status.context("cannot run ip; install iproute2")?.success(), "`ip {step}` failed");
        }
        Ok(Self(()))
    }

    /// Drops what the first addresses of each pair send to the second. It replaces any earlier cut.
    pub fn cut(&self, links: &[(&[Ipv4Addr], &[Ipv4Addr])]) -> Result<()> {
        let set =
            |addresses: &[Ipv4Addr]| addresses.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(", ");
        let rule = |(from, to): &(&[Ipv4Addr], &[Ipv4Addr])| {
            format!("ip saddr {{ {} }} ip daddr {{ {} }} drop\n", set(from), set(to))
        };
        let rules: String = links.iter().map(rule).collect();
        let script = format!(
            "flush ruleset\ntable ip torture {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
        );
        let nft = Command::new("nft").args(["-f", "-"]).stdin(Stdio::piped()).spawn();
        let mut nft = nft.context("cannot run nft; install nftables, or leave partitions out of --faults")?;
        nft.stdin.take().expect("it was piped").write_all(script.as_bytes())?;
        ensure!(nft.wait()?.success(), "nft refused these rules:\n{script}");
        Ok(())
    }

    pub fn heal(&self) -> Result<()> {
        self.cut(&[])
    }
}
