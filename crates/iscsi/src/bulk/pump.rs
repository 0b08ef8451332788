//! A connection's way out, and the *pump*: a thread that computes the digests of its large writes, and sends them.
//!
//! To the fence, a pump is a longer piece of the socket's buffer. It has no session of its own, and decides nothing:
//!
//! - While it has anything to send, all else follows through it, so the order of PDUs stays.
//! - It sends nothing once the connection has stopped it, nor after a pause of the node.
//! - It is given little at a time, so that a commit or a heartbeat waits behind two large writes at most.

use std::io::{self, IoSlice, Write};
use std::net::TcpStream;
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::task::{Context, Poll};
use std::time::Duration;

use allmend_env::net::{WriteHalf, await_room};
use allmend_env::{Instant, now, threads};
use bytes::Bytes;
use futures::FutureExt;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use super::Demand;
use crate::wire::framing::{Digests, Outbox};
use crate::wire::pdu::{HEADER_BYTES, Header};

/// A pump takes another large write while it has less than this to send. So it has the next one at hand.
const FULL_BYTES: usize = 3 << 19;
/// It sends as soon as it has gathered this much, while the processor still has the bytes from their digest.
const BATCH_BYTES: usize = 256 << 10;
/// How long its thread may keep the socket open after the connection has ended.
const WAIT_MAX: Duration = Duration::from_millis(10);

/// The PDUs of a connection that have yet to reach its socket.
pub(crate) struct Outlet {
    /// It is empty while the pump has anything to send.
    outbox: Outbox,
    pump: Option<Pump>,
    /// `None` if it is never to have a pump.
    demand: Option<Demand>,
}

struct Pump {
    jobs: mpsc::Sender<Job>,
    shared: Arc<Shared>,
    last_used: Instant,
}

enum Job {
    /// What the connection had not sent yet. The pump has nothing else then.
    TakeOver(Outbox),
    Send(Header, Bytes),
}

struct Shared {
    /// It is locked during each send, none of which waits. After a failure it holds that.
    socket: Mutex<io::Result<Arc<TcpStream>>>,
    unsent_bytes: AtomicUsize,
    deadline_nanos: AtomicU64,
    /// Notified when it is no longer full, or has failed.
    change: Notify,
}

impl Outlet {
    pub fn new(digests: Digests, may_pump: bool) -> Self {
        let demand = (may_pump && threads::worth_having(1) > 0).then(Demand::default);
        Self { outbox: Outbox::with_digests(digests), pump: None, demand }
    }

    /// Queues a PDU, which `is_bulk` if it belongs to a large write.
    pub fn push(&mut self, header: Header, data: Bytes, is_bulk: bool) {
        match &mut self.pump {
            Some(pump) if is_bulk || pump.unsent_bytes() > 0 => {
                if !self.outbox.is_empty() {
                    let empty = Outbox::with_digests(self.outbox.digests);
                    pump.give(Job::TakeOver(std::mem::replace(&mut self.outbox, empty)));
                }
                pump.give(Job::Send(header, data));
            }
            _ => {
                self.demand.iter().filter(|_| is_bulk).for_each(|demand| demand.note(data.len()));
                self.outbox.push(header, data);
            }
        }
    }

    /// Whether the socket has taken all that was queued.
    pub fn is_empty(&self) -> bool {
        self.outbox.is_empty() && self.pump.as_ref().is_none_or(|pump| pump.unsent_bytes() == 0)
    }

    /// Whether another large write should be issued now. If not, [`Self::advance`] returns once it should.
    pub fn has_room_for_bulk(&self) -> bool {
        self.pump.as_ref().is_none_or(|pump| pump.unsent_bytes() < FULL_BYTES)
    }

    /// Sends something, or waits for news of the pump, which may go on until `deadline`. It may be cancelled.
    pub async fn advance(&mut self, writer: &mut WriteHalf, deadline: Instant) -> io::Result<()> {
        if self.pump.is_none() && self.demand.as_ref().is_some_and(Demand::take_if_high) {
            self.pump = Pump::start(writer, self.outbox.digests);
        }
        self.pump.iter().for_each(|pump| pump.shared.deadline_nanos.store(deadline.as_nanos(), SeqCst));
        match &self.pump {
            _ if !self.outbox.is_empty() => self.outbox.send_some(writer).await,
            Some(pump) => pump.shared.changed().await,
            None => std::future::pending().await,
        }
    }

    /// Sends what is left, unless the pump has it.
    pub async fn finish(&mut self, writer: &mut WriteHalf) -> io::Result<()> {
        self.outbox.send_all(writer).await
    }

    pub fn end_pump_if_idle(&mut self) {
        self.pump.take_if(|pump| pump.unsent_bytes() == 0 && pump.last_used.elapsed() >= threads::IDLE_MAX);
    }

    /// Sends not a byte more. A PDU may be cut short, so nothing can follow.
    pub fn stop(&mut self) {
        *self = Self::new(self.outbox.digests, false);
    }
}

impl Pump {
    /// It may send nothing until it is given a deadline.
    fn start(writer: &WriteHalf, digests: Digests) -> Option<Self> {
        let socket = Mutex::new(Ok(writer.share()?.into()));
        let (unsent_bytes, deadline_nanos, change) = Default::default();
        let shared = Arc::new(Shared { socket, unsent_bytes, deadline_nanos, change });
        let ((jobs, queue), theirs) = (mpsc::channel(), shared.clone());
        let work = move || {
            if let Err(error) = theirs.work(&queue, Outbox::with_digests(digests)) {
                *theirs.socket() = Err(error);
                theirs.change.notify_one();
            }
        };
        threads::start("write disk", work).ok()?;
        Some(Self { jobs, shared, last_used: now() })
    }

    fn unsent_bytes(&self) -> usize {
        self.shared.unsent_bytes.load(SeqCst)
    }

    fn give(&mut self, job: Job) {
        self.last_used = now();
        self.shared.unsent_bytes.fetch_add(job.bytes(), SeqCst);
        // If the thread has ended, the connection is about to hear why.
        _ = self.jobs.send(job);
    }
}

impl Drop for Pump {
    fn drop(&mut self) {
        *self.shared.socket() = Err(io::ErrorKind::NotConnected.into());
    }
}

impl Job {
    fn bytes(&self) -> usize {
        match self {
            Self::TakeOver(outbox) => outbox.len(),
            Self::Send(_, data) => HEADER_BYTES + data.len(),
        }
    }
}

impl Shared {
    fn socket(&self) -> MutexGuard<'_, io::Result<Arc<TcpStream>>> {
        self.socket.lock().expect("nothing panics with it")
    }

    async fn changed(&self) -> io::Result<()> {
        self.change.notified().await;
        // The pump holds the lock only while it is well, and the event loop must not wait for a send.
        match self.socket.try_lock().as_deref() {
            Ok(Err(error)) => Err(io::Error::new(error.kind(), error.to_string())),
            _ => Ok(()),
        }
    }

    fn work(&self, queue: &mpsc::Receiver<Job>, mut outbox: Outbox) -> io::Result<()> {
        while let Ok(first) = queue.recv() {
            let (mut next, mut bytes) = (Some(first), 0);
            while let Some(job) = next {
                bytes += job.bytes();
                match job {
                    Job::TakeOver(unsent) => outbox = unsent,
                    Job::Send(header, data) => outbox.push(header, data),
                }
                next = if bytes < BATCH_BYTES { queue.try_recv().ok() } else { None };
            }
            outbox.send_all(&mut &*self).now_or_never().expect("it blocks instead")?;
            let before = self.unsent_bytes.fetch_sub(bytes, SeqCst);
            if before >= FULL_BYTES && before - bytes < FULL_BYTES {
                self.change.notify_one();
            }
        }
        Ok(())
    }

    fn send(&self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        loop {
            let locked = self.socket();
            let socket = locked.as_ref().map_err(io::Error::kind)?.clone();
            if now().as_nanos() >= self.deadline_nanos.load(SeqCst) {
                return Err(io::Error::other("this node was paused with writes on their way"));
            }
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

#[cfg(test)]
mod tests {
    use allmend_env::net::{Listener, Stream, connect};
    use allmend_env::{block_on, pause_for, sleep};

    use super::*;
    use crate::wire::framing::Inbox;
    use crate::wire::pdu::opcode;

    const DIGESTS: Digests = Digests { header: true, data: true };
    const NEVER: Instant = Instant::from_nanos(u64::MAX);
    /// Far more megabytes than two sockets hold.
    const PDUS: u32 = 128;

    /// An outlet whose pump has just been started, with its socket and the peer's.
    async fn pumped() -> (Outlet, WriteHalf, Stream) {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let writer = connect(listener.local_addr(), None).await.unwrap().into_split().1;
        let outlet = Outlet { pump: Pump::start(&writer, DIGESTS), ..Outlet::new(DIGESTS, false) };
        (outlet, writer, listener.accept().await.0)
    }

    fn allow_until(outlet: &Outlet, deadline: Instant) {
        outlet.pump.as_ref().unwrap().shared.deadline_nanos.store(deadline.as_nanos(), SeqCst);
    }

    fn push(outlet: &mut Outlet, number: u32, data: &Bytes) {
        outlet.push(Header::new(opcode::NOP_OUT).with_task_tag(number), data.clone(), data.len() > 4096);
    }

    /// How many whole PDUs come before the stream ends. They must be numbered in order.
    async fn count_pdus(peer: &mut Stream) -> u32 {
        let (mut inbox, mut count) = (Inbox::default(), 0);
        inbox.digests = DIGESTS;
        loop {
            match inbox.receive(peer).await {
                Ok(pdu) => assert_eq!(pdu.header.task_tag(), count),
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return count,
                Err(error) => panic!("{error}"),
            }
            count += 1;
        }
    }

    #[test]
    fn pdus_keep_their_order_whichever_thread_sends_them() {
        block_on(async {
            let (mut outlet, mut writer, mut peer) = pumped().await;
            allow_until(&outlet, NEVER);
            let (data, sizes) = (Bytes::from(vec![7; 1 << 20]), [0, 512, 4096, 8192, 300_001, 1 << 20]);
            let send = async move {
                for number in 0..3000 {
                    push(
                        &mut outlet,
                        number,
                        &data.slice(..sizes[allmend_env::random() as usize % sizes.len()]),
                    );
                    while !outlet.has_room_for_bulk() {
                        outlet.advance(&mut writer, NEVER).await.unwrap();
                    }
                    if number % 7 == 0 {
                        pause_for(Duration::from_micros(100), outlet.advance(&mut writer, NEVER)).await;
                    }
                }
                while !outlet.outbox.is_empty() || outlet.pump.as_ref().unwrap().unsent_bytes() > 0 {
                    pause_for(Duration::from_millis(1), outlet.advance(&mut writer, NEVER)).await;
                }
            };
            assert_eq!(tokio::join!(send, count_pdus(&mut peer)).1, 3000);
        });
    }

    #[test]
    fn a_pump_that_is_stopped_or_outlasts_its_deadline_keeps_what_is_not_in_the_socket() {
        for is_stopped in [false, true] {
            block_on(async {
                let ((mut outlet, mut writer, mut peer), data) =
                    (pumped().await, Bytes::from(vec![7; 1 << 20]));
                allow_until(&outlet, NEVER);
                (0..PDUS).for_each(|number| push(&mut outlet, number, &data));
                sleep(Duration::from_millis(50)).await;
                let end = async move {
                    if is_stopped {
                        outlet.stop();
                        // The socket stays open, as it does while a connection hears its last answers.
                        sleep(Duration::from_millis(300)).await;
                    } else {
                        let error = outlet.advance(&mut writer, now()).await.unwrap_err();
                        assert!(error.to_string().contains("paused"), "{error}");
                    }
                };
                assert!(tokio::join!(biased; end, count_pdus(&mut peer)).1 < PDUS / 2);
            });
        }
    }
}
