//! A thread that computes the digests of a connection's large writes, and sends them.
//!
//! It is a longer piece of the socket's buffer, and decides nothing. While it has anything to send, all else follows
//! through it, so the order of PDUs stays. It sends nothing once it has been dropped, nor after a pause of the node.

use std::io::{self, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::task::{Context, Poll};
use std::time::Duration;

use allmend_env::net::await_room;
use allmend_env::{Instant, now};
use bytes::Bytes;
use futures::FutureExt;
use tokio::io::AsyncWrite;

use crate::wire::framing::Outbox;
use crate::wire::pdu::Header;

/// A smaller PDU takes longer to hand over than to send.
pub(crate) const PUMPED_BYTES_MIN: usize = 256 << 10;

/// How long the thread may keep the socket open after its connection has ended.
const WAIT_MAX: Duration = Duration::from_millis(2);

pub(crate) struct Pump {
    /// What was waiting already, and the PDU that follows it.
    jobs: mpsc::Sender<(Outbox, Header, Bytes)>,
    shared: Arc<Shared>,
}

struct Shared {
    /// It is locked during each send, none of which waits.
    socket: Mutex<Option<Arc<TcpStream>>>,
    unsent_jobs: AtomicUsize,
    deadline_nanos: AtomicU64,
}

impl Pump {
    pub fn start(socket: TcpStream, deadline: Instant) -> Option<Self> {
        let (socket, deadline_nanos) = (Mutex::new(Some(socket.into())), deadline.as_nanos().into());
        let shared = Arc::new(Shared { socket, unsent_jobs: 0.into(), deadline_nanos });
        let (jobs, queue) = mpsc::channel();
        let pump = Self { jobs, shared: shared.clone() };
        std::thread::Builder::new().name("disk-writer".into()).spawn(move || shared.work(queue)).ok()?;
        Some(pump)
    }

    pub fn is_busy(&self) -> bool {
        self.shared.unsent_jobs.load(SeqCst) > 0
    }

    pub fn push(&self, before: Outbox, header: Header, data: Bytes) {
        self.shared.unsent_jobs.fetch_add(1, SeqCst);
        _ = self.jobs.send((before, header, data));
    }

    /// Has the connection fail if anything is still to be sent then.
    pub fn send_until(&self, deadline: Instant) {
        self.shared.deadline_nanos.store(deadline.as_nanos(), SeqCst);
    }
}

impl Drop for Pump {
    fn drop(&mut self) {
        self.shared.socket.lock().expect("no send panics").take();
    }
}

impl Shared {
    fn work(&self, queue: mpsc::Receiver<(Outbox, Header, Bytes)>) {
        for (mut outbox, header, data) in queue {
            outbox.push(header, data);
            if !matches!(outbox.send_all(&mut &*self).now_or_never(), Some(Ok(()))) {
                // The connection hears of it by its next read.
                self.socket
                    .lock()
                    .expect("no send panics")
                    .take()
                    .inspect(|it| _ = it.shutdown(Shutdown::Both));
                return;
            }
            self.unsent_jobs.fetch_sub(1, SeqCst);
        }
    }

    fn send(&self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        loop {
            let locked = self.socket.lock().expect("no send panics");
            let socket = locked.clone().filter(|_| now().as_nanos() < self.deadline_nanos.load(SeqCst));
            let socket = socket.ok_or(io::ErrorKind::TimedOut)?;
            match (&*socket).write_vectored(parts) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => drop(locked),
                sent => return sent,
            }
            await_room(&socket, WAIT_MAX);
        }
    }
}

/// It blocks, and so is always ready.
impl AsyncWrite for &Shared {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(self.send(&[IoSlice::new(bytes)]))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Poll::Ready(self.send(parts))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
