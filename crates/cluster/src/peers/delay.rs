//! A longer wire, for measuring on one machine what distance would cost.
//!
//! Every write arrives later by the same time, in order, and none waits for the one before it.

use std::io;
use std::time::Duration;

use allmend_env::net::WriteHalf;
use allmend_env::{Instant, now, sleep_until_exactly, spawn};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;

/// How many writes a long wire holds before it pushes back.
const WRITES_UNDER_WAY: usize = 1024;

/// Where a connection's bytes go.
pub(super) enum Outlet {
    Direct(WriteHalf),
    Delayed(Duration, mpsc::Sender<(Instant, Vec<u8>)>),
}

impl Outlet {
    pub fn new(mut socket: WriteHalf, delay: Duration) -> Self {
        if delay.is_zero() {
            return Self::Direct(socket);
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

    pub async fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Direct(socket) => socket.write_all(bytes).await,
            Self::Delayed(delay, wire) => {
                let sent = wire.send((now() + *delay, bytes.to_vec())).await;
                sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
            }
        }
    }
}
