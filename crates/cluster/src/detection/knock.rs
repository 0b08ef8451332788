//! Asking a node on its port whether it lives, for a caller that may have no registration.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use allmend_env::timeout;
use allmend_format::slot::ReservationKey;
use allmend_format::{NodeId, Superblock};

use crate::Visit;
use crate::liveness::silence::Port;

pub(crate) const KNOCK_TIME: Duration = Duration::from_secs(1);

/// For how long the owner of `key` may be silent, beyond what is usual.
pub(crate) fn patience(key: ReservationKey) -> Duration {
    key.patience().unwrap_or_default()
}

/// Calls `node`. Without the volume's secret, it is enough that the answer has its slot and generation.
pub(crate) async fn knock(superblock: Option<&Superblock>, node: NodeId, address: SocketAddr) -> Port {
    let call = async {
        match superblock {
            Some(superblock) => Visit::open(superblock, node, address).await.map(drop),
            None => Visit::hail(node, address).await,
        }
    };
    match timeout(KNOCK_TIME, call).await {
        Ok(Ok(())) => Port::Answers,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Port::Refuses,
        _ => Port::Silent,
    }
}
