//! Who listens on a port of this machine.

use std::net::{ToSocketAddrs, UdpSocket};

use allmend_iscsi::Url;

/// Two states in `/proc/net/tcp`. A server may stop listening once it has been connected to.
const LISTENING: &str = "0A";
const ESTABLISHED: &str = "01";

/// An ordinary user, other than this process's own, who listens on the port of a portal of `url` that is on this machine.
pub fn stranger_at(url: &Url) -> Option<u32> {
    let resolved = url.addresses.iter().flat_map(|it| (&*it.host, it.port).to_socket_addrs()).flatten();
    resolved.filter(|it| UdpSocket::bind((it.ip(), 0)).is_ok()).find_map(|it| stranger_on(it.port()))
}

fn stranger_on(port: u16) -> Option<u32> {
    let tables =
        ["/proc/net/tcp", "/proc/net/tcp6"].map(|it| std::fs::read_to_string(it).unwrap_or_default());
    let user = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, _, LISTENING | ESTABLISHED, _, _, _, uid, ..]
            if local.ends_with(&format!(":{port:04X}")) =>
        {
            uid.parse().ok()
        }
        _ => None,
    };
    tables
        .concat()
        .lines()
        .filter_map(user)
        .find(|uid| ![0, rustix::process::geteuid().as_raw()].contains(uid))
}
