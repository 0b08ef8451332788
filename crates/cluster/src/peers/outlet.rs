//! Where a connection's bytes go: to its socket, or first down a longer wire, for measuring on one machine
//! what distance would cost.
//!
//! On that wire every write arrives later by the same time, in order, and none waits for the one before it.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::time::Duration;

use allmend_env::net::WriteHalf;
use allmend_env::{Instant, now, sleep_until_exactly, spawn};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

/// How many writes a long wire holds before it pushes back.
const WRITES_UNDER_WAY: usize = 1024;

/// One task writes to it, and the link may meanwhile ask how far that has come.
pub(super) enum Outlet {
    Direct(RefCell<WriteHalf>),
    Delayed(Duration, mpsc::Sender<(Instant, Vec<u8>)>),
}

impl Outlet {
    pub fn new(mut socket: WriteHalf, delay: Duration) -> Self {
        if delay.is_zero() {
            return Self::Direct(socket.into());
        }
        let (wire, mut under_way) = mpsc::channel::<(_, Vec<u8>)>(WRITES_UNDER_WAY);
        spawn(async move {
            while let Some((due, bytes)) = under_way.recv().await {
                sleep_until_exactly(due).await;
                if socket.write_all(&bytes).await.is_err() {
                    break;
                }
            }
        });
        Self::Delayed(delay, wire)
    }

    /// Whether the peer's machine is known to have all that was written.
    pub fn is_delivered(&self) -> bool {
        matches!(self, Self::Direct(socket) if socket.borrow().is_delivered())
    }

    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Direct(socket) => {
                while !bytes.is_empty() {
                    match poll_fn(|context| Pin::new(&mut *socket.borrow_mut()).poll_write(context, bytes))
                        .await?
                    {
                        0 => return Err(io::ErrorKind::WriteZero.into()),
                        written => bytes = &bytes[written..],
                    }
                }
                Ok(())
            }
            Self::Delayed(delay, wire) => {
                let sent = wire.send((now() + *delay, bytes.to_vec())).await;
                sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
            }
        }
    }
}
