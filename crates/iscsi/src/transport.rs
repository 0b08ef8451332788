//! The bytes of one connection: its socket, its framing and its digests.
//!
//! They are moved on the node's own thread, or by a *pump* on another. A pump decides nothing. What it has not sent
//! yet is in flight, like bytes in the socket, and nothing relies on its having stopped.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use allmend_env::net::{ReadHalf, Stream, WriteHalf};
use allmend_env::{Instant, failpoint, now};
use bytes::Bytes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::wire::framing::{Inbox, Outbox};
use crate::wire::pdu::{Header, Pdu};

pub(crate) struct Transport {
    mover: Mover,
    signals: Arc<Signals>,
}

#[allow(clippy::large_enum_variant, reason = "there is one for each connection")]
enum Mover {
    Here(Socket),
    /// The commands' windows bound both channels.
    Pump {
        outgoing: UnboundedSender<Pdu>,
        incoming: UnboundedReceiver<io::Result<Pdu>>,
        arrived: Option<Pdu>,
    },
}

/// What a connection and its socket tell each other without a wake-up.
struct Signals {
    send_until_ns: AtomicU64,
    has_heard: AtomicBool,
}

struct Socket {
    reader: ReadHalf,
    writer: WriteHalf,
    inbox: Inbox,
    outbox: Outbox,
    signals: Arc<Signals>,
}

impl Transport {
    pub fn here(stream: Stream, inbox: Inbox) -> Transport {
        let signals = Signals::new();
        Transport { mover: Mover::Here(Socket::new(stream, inbox, signals.clone())), signals }
    }

    pub fn pumped(stream: Stream, inbox: Inbox) -> io::Result<Transport> {
        let ((outgoing, to_send), (received, incoming)) = (unbounded_channel(), unbounded_channel());
        let signals = Signals::new();
        let shared = signals.clone();
        stream.serve_on_thread("disk-data", async move |stream| {
            if let Err(error) = Socket::new(stream, inbox, shared).pump(to_send, &received).await {
                let _ = received.send(Err(error));
            }
        })?;
        Ok(Transport { mover: Mover::Pump { outgoing, incoming, arrived: None }, signals })
    }

    pub fn push(&mut self, header: Header, data: Bytes) {
        match &mut self.mover {
            Mover::Here(socket) => socket.outbox.push(header, data),
            // If the pump has ended, its reason is on the way.
            Mover::Pump { outgoing, .. } => _ = outgoing.send(Pdu { header, data }),
        }
    }

    /// The next whole PDU, if one has arrived.
    pub fn take(&mut self) -> io::Result<Option<Pdu>> {
        match &mut self.mover {
            Mover::Here(socket) => Ok(socket.inbox.take()?),
            Mover::Pump { arrived: arrived @ Some(_), .. } => Ok(arrived.take()),
            Mover::Pump { incoming, .. } => incoming.try_recv().ok().transpose(),
        }
    }

    /// Sends or receives something. Call it only after [`Self::take`] has returned `None`. It may be cancelled.
    pub async fn advance(&mut self) -> io::Result<()> {
        match &mut self.mover {
            Mover::Here(socket) => socket.advance().await,
            Mover::Pump { incoming, arrived, .. } => {
                *arrived =
                    Some(incoming.recv().await.ok_or_else(|| io::Error::other("its thread has ended"))??);
                Ok(())
            }
        }
    }

    /// Sends what is left, which ends in a logout.
    pub async fn finish(&mut self) -> io::Result<()> {
        match &mut self.mover {
            Mover::Here(socket) => socket.outbox.send_all(&mut socket.writer).await,
            Mover::Pump { .. } => self.advance().await,
        }
    }

    /// Has the connection fail, and not send, if anything is still to be sent at `deadline` or later.
    pub fn send_until(&self, deadline: Instant) {
        self.signals.send_until_ns.store(deadline.as_nanos(), Relaxed);
    }

    /// Whether any byte has arrived since this was last asked.
    pub fn has_heard(&self) -> bool {
        self.signals.has_heard.swap(false, Relaxed)
    }
}

impl Signals {
    fn new() -> Arc<Signals> {
        Arc::new(Signals { send_until_ns: u64::MAX.into(), has_heard: false.into() })
    }
}

impl Socket {
    fn new(stream: Stream, inbox: Inbox, signals: Arc<Signals>) -> Socket {
        let (reader, writer) = stream.into_split();
        Socket { reader, writer, outbox: Outbox::with_digests(inbox.digests), inbox, signals }
    }

    /// Each direction gets its turn, so that neither starves the other.
    async fn advance(&mut self) -> io::Result<()> {
        let (signals, is_sending) = (&self.signals, !self.outbox.is_empty());
        let mut send = pin!(self.outbox.send_some(&mut self.writer));
        let mut fill = pin!(self.inbox.fill(&mut self.reader));
        poll_fn(|context| {
            if is_sending && now().as_nanos() >= signals.send_until_ns.load(Relaxed) {
                return Poll::Ready(Err(io::Error::other("this node was paused")));
            }
            let has_sent = is_sending && send.as_mut().poll(context)?.is_ready();
            let has_filled = fill.as_mut().poll(context)?.is_ready();
            signals.has_heard.fetch_or(has_filled, Relaxed);
            if has_sent || has_filled { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// Moves PDUs between the channels and the socket, until the connection drops its ends.
    async fn pump(
        mut self,
        mut to_send: UnboundedReceiver<Pdu>,
        received: &UnboundedSender<io::Result<Pdu>>,
    ) -> io::Result<()> {
        let mut ended = pin!(received.closed());
        loop {
            while let Some(pdu) = self.inbox.take()? {
                let _ = received.send(Ok(pdu));
            }
            // One at a time, so that the processor still has the data from its digest when it is sent.
            let has_room = self.outbox.is_empty();
            tokio::select! {
                biased;
                () = &mut ended => return Ok(()),
                Some(Pdu { header, data }) = to_send.recv(), if has_room => {
                    failpoint("iscsi.pump.before_send").await;
                    self.outbox.push(header, data);
                }
                advanced = self.advance() => advanced?,
            }
        }
    }
}
