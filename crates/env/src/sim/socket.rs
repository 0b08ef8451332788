//! The simulated sockets that programs hold.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::executor::Timer;
use super::host::Host;
use super::network::{End, EndId, Port, Segment, State, wake};
use super::world::{Run, World, with};

const EPHEMERAL_PORTS: std::ops::Range<u16> = 32768..61000;
/// Like Linux, give up on a silent address after about two minutes.
const CONNECT_ATTEMPTS: u32 = 127;
const CONNECT_RETRY: Duration = Duration::from_secs(1);

impl World {
    /// Loopback and wildcard addresses mean the caller's own.
    fn resolve(&self, addr: SocketAddr) -> SocketAddr {
        let own = addr.ip().is_loopback() || addr.ip().is_unspecified();
        if own { SocketAddr::new(self.host().ip, addr.port()) } else { addr }
    }

    fn unused_addr(&mut self, ip: IpAddr) -> SocketAddr {
        loop {
            self.wires.ports_used = (self.wires.ports_used + 1) % EPHEMERAL_PORTS.len() as u16;
            let addr = SocketAddr::new(ip, EPHEMERAL_PORTS.start + self.wires.ports_used);
            if !self.wires.ports.contains_key(&addr) {
                return addr;
            }
        }
    }

    /// The machine that `addr` leads to. If several have that address, it is the one that listens there, or
    /// else the newest.
    fn host_at(&self, addr: SocketAddr) -> Option<Host> {
        let newest = || self.machines.iter().rposition(|machine| machine.ip == addr.ip()).map(Host::at);
        self.wires.ports.get(&addr).map(|port| port.host).or_else(newest)
    }

    /// A handshake reaches `to`. There is no answer unless packets get through both ways.
    fn handshake(&mut self, to: SocketAddr) -> Option<io::Result<Stream>> {
        let (client, server) = (self.current, self.host_at(to)?);
        if !self.reaches(client, server)
            || !self.reaches(server, client)
            || self.wires.closed.contains(&server)
        {
            return None;
        }
        if !self.wires.ports.contains_key(&to) || self.wires.rejecting.contains(&server) {
            return Some(Err(ErrorKind::ConnectionRefused.into()));
        }
        let local = self.unused_addr(self.host().ip);
        let id = self.join((client, local), (server, to));
        let port = self.wires.ports.get_mut(&to)?;
        port.backlog.push_back(id.peer());
        port.acceptors.drain(..).for_each(|acceptor| acceptor.wake());
        Some(Ok(self.stream(id)))
    }

    fn stream(&mut self, id: EndId) -> Stream {
        let socket = Rc::new(Socket { id, run: Run::current() });
        let (local, peer) = (self.end(id).addr, self.end(id.peer()).addr);
        Stream { reader: Reader(socket.clone()), writer: Writer(socket), local, peer }
    }

    /// Usually `bytes`, but now and then fewer.
    fn maybe_fewer(&mut self, bytes: usize) -> usize {
        let short = bytes > 1 && self.random.one_in(self.wires.settings.short_one_in);
        if short { 1 + self.random.up_to(bytes as u64 - 1) as usize } else { bytes }
    }

    fn held_end(&mut self, id: EndId) -> io::Result<&mut End> {
        let end = self.wires.ends.get_mut(&id).filter(|end| end.state != State::Gone);
        end.ok_or(ErrorKind::ConnectionReset.into())
    }
}

pub(crate) async fn connect(to: SocketAddr) -> io::Result<Stream> {
    let to = with(|world| world.resolve(to));
    let one_way = || {
        Timer::after_nanos(|world| {
            world.latency_ns(world.current, world.host_at(to).unwrap_or(world.current))
        })
    };
    for _ in 0..CONNECT_ATTEMPTS {
        one_way().await;
        if let Some(answer) = with(|world| world.handshake(to)) {
            one_way().await;
            return answer;
        }
        crate::sleep(CONNECT_RETRY).await;
    }
    Err(ErrorKind::TimedOut.into())
}

pub(crate) struct Listener {
    addr: SocketAddr,
    serial: u64,
    run: Run,
}

impl Listener {
    pub(crate) fn bind(asked: SocketAddr) -> io::Result<(Self, SocketAddr)> {
        with(|world| {
            let mut addr = world.resolve(asked);
            if addr.ip() != world.host().ip {
                return Err(ErrorKind::AddrNotAvailable.into());
            }
            if addr.port() == 0 {
                addr = world.unused_addr(addr.ip());
            }
            if world.wires.ports.contains_key(&addr) {
                return Err(ErrorKind::AddrInUse.into());
            }
            let serial = world.next_serial();
            let port = Port { host: world.current, serial, backlog: VecDeque::new(), acceptors: Vec::new() };
            world.wires.ports.insert(addr, port);
            Ok((Self { addr, serial, run: Run::current() }, SocketAddr::new(asked.ip(), addr.port())))
        })
    }

    fn port<'a>(&self, world: &'a mut World) -> Option<&'a mut Port> {
        world.wires.ports.get_mut(&self.addr).filter(|port| port.serial == self.serial)
    }

    pub(crate) async fn accept(&self) -> Stream {
        poll_fn(|context| {
            with(|world| {
                let Some(port) = self.port(world) else { return Poll::Pending };
                if let Some(id) = port.backlog.pop_front() {
                    return Poll::Ready(world.stream(id));
                }
                if !port.acceptors.iter().any(|acceptor| acceptor.will_wake(context.waker())) {
                    port.acceptors.push(context.waker().clone());
                }
                Poll::Pending
            })
        })
        .await
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.run.with(|world| {
            self.port(world)?;
            for id in world.wires.ports.remove(&self.addr)?.backlog {
                world.close(id, Some(Segment::Reset));
            }
            Some(())
        });
    }
}

pub(crate) struct Stream {
    pub(crate) reader: Reader,
    pub(crate) writer: Writer,
    pub(crate) local: SocketAddr,
    pub(crate) peer: SocketAddr,
}

struct Socket {
    id: EndId,
    run: Run,
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.run.with(|world| {
            // The writer has sent a finish. A kernel adds a reset if it has to throw bytes away.
            let unread = world.held_end(self.id).is_ok_and(|end| !end.received.is_empty());
            world.close(self.id, unread.then_some(Segment::Reset));
        });
    }
}

pub(crate) struct Reader(Rc<Socket>);

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let id = self.0.id;
        with(|world| {
            let end = world.held_end(id)?;
            if end.received.is_empty() {
                if end.finish_received {
                    return Poll::Ready(Ok(()));
                }
                if end.state == State::Reset {
                    return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
                }
                end.reader = Some(cx.waker().clone());
                return Poll::Pending;
            }
            let available = end.received.len().min(buffer.remaining());
            let bytes = world.maybe_fewer(available);
            let received = &mut world.end(id).received;
            let (front, back) = received.as_slices();
            let from_front = bytes.min(front.len());
            buffer.put_slice(&front[..from_front]);
            buffer.put_slice(&back[..bytes - from_front]);
            received.drain(..bytes);
            let sender = world.end(id.peer());
            sender.unread_bytes -= bytes;
            wake(&mut sender.writer);
            Poll::Ready(Ok(()))
        })
    }
}

pub(crate) struct Writer(Rc<Socket>);

impl Writer {
    pub(crate) fn is_delivered(&self) -> bool {
        with(|world| world.held_end(self.0.id).is_ok() && world.is_delivered(self.0.id))
    }

    fn finish(&self) {
        self.0.run.with(|world| {
            if world.held_end(self.0.id).is_ok_and(|end| !std::mem::replace(&mut end.finish_sent, true)) {
                world.send(self.0.id, Segment::Finish);
            }
        });
    }
}

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let id = self.0.id;
        with(|world| {
            let buffer_bytes = world.wires.settings.buffer_bytes;
            let end = world.held_end(id)?;
            if end.state == State::Reset || end.finish_sent {
                return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
            }
            let room = buffer_bytes.saturating_sub(end.unread_bytes);
            if room == 0 {
                end.writer = Some(cx.waker().clone());
                return Poll::Pending;
            }
            let bytes = world.maybe_fewer(room.min(parts.iter().map(|part| part.len()).sum()));
            let mut data = Vec::with_capacity(bytes);
            for part in parts {
                data.extend_from_slice(&part[..part.len().min(bytes - data.len())]);
            }
            if bytes > 0 {
                world.send(id, Segment::Data(data));
            }
            Poll::Ready(Ok(bytes))
        })
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.finish();
        Poll::Ready(Ok(()))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.finish();
    }
}
