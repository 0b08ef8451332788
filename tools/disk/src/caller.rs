//! Which user of this machine has made a connection.
//!
//! TCP carries no credentials, but the kernel knows who made the socket at the other end. It is asked through
//! `sock_diag`, or, where that module is missing, through `/proc/net/tcp`, which lists every socket and is slow.
//! A socket that has been closed is reported as root's, with inode zero. So one without an inode is nobody's:
//! otherwise a stranger could send a login and a write, and hang up before we look.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::BufMut;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink};

/// Set by its first answer, since a missing module and a missing socket give the same error.
static HAS_SOCK_DIAG: AtomicBool = AtomicBool::new(false);

/// The user whose open socket at `from` is connected to `to`, if it is on this machine.
pub(crate) fn user(from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let [from, to] = [from, to].map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()));
    let (uid, inode) = match ask_sock_diag(from, to) {
        Ok(found) => {
            HAS_SOCK_DIAG.store(true, Relaxed);
            found
        }
        Err(_) if HAS_SOCK_DIAG.load(Relaxed) => return None,
        Err(_) => search_proc(from, to)?,
    };
    (inode != 0).then_some(uid)
}

/// The socket's user and inode. The layouts are those of `sock_diag(7)`.
fn ask_sock_diag(from: SocketAddr, to: SocketAddr) -> io::Result<(u32, u32)> {
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const IPPROTO_TCP: u8 = 6;
    const TCP_ESTABLISHED: u8 = 1;
    const REQUEST_BYTES: u32 = 72;
    // Where `inet_diag_msg` has its fields, counting the `nlmsghdr` before it.
    const STATE: usize = 17;
    const UID: usize = 80;
    const INODE: usize = 84;

    let family = if from.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_BYTES);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(NLM_F_REQUEST);
    request.put_u64_ne(0);
    request.put_slice(&[family.as_raw() as u8, IPPROTO_TCP, 0, 0]);
    request.put_u32_ne(1 << TCP_ESTABLISHED);
    request.put_u16(from.port());
    request.put_u16(to.port());
    for mut address in [from.ip(), to.ip()].map(octets) {
        address.resize(16, 0);
        request.put_slice(&address);
    }
    // Any interface, and any cookie.
    request.put_u32_ne(0);
    request.put_u64_ne(u64::MAX);

    let socket = rustix::net::socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    rustix::net::sendto(&socket, &request, SendFlags::empty(), &netlink::SocketAddrNetlink::new(0, 0))?;
    let mut answer = [0; 512];
    rustix::net::recv(&socket, &mut answer, RecvFlags::DONTWAIT)?;
    if answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::ErrorKind::NotFound.into());
    }
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| answer[at + byte]));
    // Failing a connection, the kernel answers with whoever listens on that port.
    Ok((word(UID), if answer[STATE] == TCP_ESTABLISHED { word(INODE) } else { 0 }))
}

/// The same, from the table that `proc_net(5)` describes.
fn search_proc(from: SocketAddr, to: SocketAddr) -> Option<(u32, u32)> {
    let spell = |address: SocketAddr| {
        let octets = octets(address.ip());
        let words = octets.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word)));
        format!("{}:{:04X}", words.collect::<String>(), address.port())
    };
    let established = format!(" {} {} 01 ", spell(from), spell(to));
    // A table that changes while it is read can skip a line.
    (0..3).find_map(|_| {
        let table =
            std::fs::read_to_string(if from.is_ipv4() { "/proc/net/tcp" } else { "/proc/net/tcp6" }).ok()?;
        let fields: Vec<_> =
            table.lines().find(|line| line.contains(&established))?.split_whitespace().collect();
        Some((fields.get(7)?.parse().ok()?, fields.get(9)?.parse().ok()?))
    })
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use rustix::process::{Uid, geteuid};

    use super::*;

    #[test]
    fn a_caller_is_known_until_it_hangs_up_and_is_never_taken_for_root() {
        let uid = if geteuid().is_root() { Uid::from_raw(7000) } else { geteuid() };
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
            let to = listener.local_addr().unwrap();
            let connect = move || {
                rustix::thread::set_thread_uid(uid).unwrap();
                TcpStream::connect(to).unwrap()
            };
            let caller = std::thread::spawn(connect).join().unwrap();
            let (_accepted, from) = listener.accept().unwrap();
            let listed = search_proc(from, to).unwrap();
            assert!(ask_sock_diag(from, to).ok().is_none_or(|asked| asked == listed));
            assert_eq!(user(from, to), Some(uid.as_raw()));
            drop(caller);
            assert_eq!(user(from, to), None);
        }
    }
}
