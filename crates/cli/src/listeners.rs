//! Who listens on a port of this machine.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};

use allmend_iscsi::Url;

/// Two states in `/proc/net/tcp`. A server may stop listening once it has been connected to.
const LISTENING: &str = "0A";
const ESTABLISHED: &str = "01";

/// An ordinary user, other than this process's own, who listens on the port of a portal of `url` that is on this machine.
pub fn stranger_at(url: &Url) -> Option<u32> {
    let resolved = url.addresses.iter().flat_map(|it| (&*it.host, it.port).to_socket_addrs()).flatten();
    resolved.filter(|it| UdpSocket::bind((it.ip(), 0)).is_ok()).find_map(stranger_on)
}

/// Whether a connection to `portal` can reach a socket that `/proc/net/tcp` shows at `local`.
fn reaches(portal: SocketAddr, local: &str) -> bool {
    let Some(digits) = local.strip_suffix(&format!(":{:04X}", portal.port())) else { return false };
    let word = |at: usize| u32::from_str_radix(digits.get(at..at + 8)?, 16).ok();
    let bytes = Vec::from_iter((0..).step_by(8).map_while(word).flat_map(u32::to_ne_bytes));
    let v4 = <[u8; 4]>::try_from(&*bytes).map(IpAddr::from);
    let Ok(bound) = v4.or(<[u8; 16]>::try_from(&*bytes).map(IpAddr::from)) else { return true };
    let [bound, wanted] = [bound, portal.ip()].map(|it| it.to_canonical());
    bound == wanted || bound.is_unspecified() || wanted.is_unspecified()
}

fn stranger_on(portal: SocketAddr) -> Option<u32> {
    let tables =
        ["/proc/net/tcp", "/proc/net/tcp6"].map(|it| std::fs::read_to_string(it).unwrap_or_default());
    let user = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, _, LISTENING | ESTABLISHED, _, _, _, uid, ..] if reaches(portal, local) => {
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

#[cfg(test)]
mod tests {
    #[test]
    fn a_listener_at_another_address_is_no_stranger() {
        let reaches = |ip| {
            super::reaches(([127, 0, 0, 1], 3260).into(), &format!("{:08X}:0CBC", u32::from_ne_bytes(ip)))
        };
        assert_eq!([[127, 0, 0, 1], [0; 4], [127, 0, 0, 2]].map(reaches), [true, true, false]);
    }
}
