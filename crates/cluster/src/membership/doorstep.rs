//! Waiting outside the cluster until the network would let a node stay in it.
//!
//! A node that was evicted for a cut, and joined again at once, would hold up the others and be evicted again. So its
//! successor first calls some of the members, as a visitor. It only reads the disk, and nobody waits for it. Nothing here
//! bears on safety.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{net, random, reached, timeout};
use allmend_format::slot::Heartbeat;
use allmend_format::{InSector, NodeId, SECTOR_BYTES, Superblock};
use futures::future::join_all;

use crate::sectors::slots;
use crate::{Config, Result, Visit};

/// How many members are called. A cut from one in ten is then found nearly always.
const CALLED_MAX: usize = 32;

/// How long each has to answer. One that lives writes several heartbeats in this time.
const CALL_TIME: Duration = Duration::from_millis(400);

/// Returns once no member that it calls goes on beating and fails to answer: at once if all answer, or if there are none.
///
/// `disk` need not be registered. The calls come from the address that `config` would listen on.
pub async fn wait_for_peers(disk: &Disk, superblock: &Superblock, config: &Config) -> Result<()> {
    let source =
        config.listen.map(|own| own.ip()).filter(|ip| !ip.is_unspecified()).unwrap_or(disk.local_ip());
    let mut has_said = false;
    loop {
        let controls = slots::read_all(disk, superblock, Duration::ZERO).await?;
        let mut members = Vec::from_iter(controls.into_iter().filter_map(|(slot, control)| {
            let control = control?;
            let tenant = control.tenant.as_ref().filter(|_| control.is_unfenced(control.node_in(slot)))?;
            Some((control.node_in(slot), tenant.address))
        }));
        while members.len() > CALLED_MAX {
            members.swap_remove(random() as usize % members.len());
        }
        let calls =
            members.iter().map(|(node, address)| is_cut_off(disk, superblock, source, *node, *address));
        let Some(index) = join_all(calls).await.into_iter().position(|is_cut_off| is_cut_off) else {
            return Ok(());
        };
        reached("a successor waited until it reached its peers");
        if !std::mem::replace(&mut has_said, true) {
            let (node, address) = members[index];
            tracing::warn!(
                "node {node} at {address} cannot be reached; waiting for the network before joining"
            );
        }
    }
}

/// Whether `node` beats and does not answer. That takes [`CALL_TIME`] to find.
async fn is_cut_off(
    disk: &Disk,
    superblock: &Superblock,
    source: IpAddr,
    node: NodeId,
    address: SocketAddr,
) -> bool {
    let heartbeat = async || {
        let bytes = disk.read(superblock.heartbeat_offset(node.slot), SECTOR_BYTES).await.ok()?;
        Heartbeat::decode(bytes.first_chunk()?, superblock.volume, node.slot.0).map(|it| (it.key, it.count))
    };
    let before = heartbeat().await;
    let call = async {
        let stream = net::connect(address, Some(source).filter(|ip| ip.is_ipv4() == address.is_ipv4())).await;
        let is_settled = match stream {
            Ok(stream) => Visit::begin(stream, superblock, node).await.is_ok(),
            // From another machine that may be a firewall's word. On this one, it is the predecessor, which has ended.
            Err(error) => error.kind() == ErrorKind::ConnectionRefused && address.ip() == source,
        };
        if !is_settled {
            std::future::pending().await
        }
    };
    timeout(CALL_TIME, call).await.is_err()
        && before
            .zip(heartbeat().await)
            .is_some_and(|(before, after)| after.0 == before.0 && after.1 > before.1)
}
