//! Waiting outside the cluster until the network would let a node stay in it.
//!
//! A node that was evicted for a cut, and joined again at once, would hold up the others and be evicted again. So its
//! successor first calls some of the members, as a visitor. It only reads the disk, and nobody waits for it. Nothing here
//! bears on safety.
//!
//! But the fault may be the member's. So a successor that could win a survey goes in after a while, and lets one decide.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{net, now, random, reached, timeout};
use allmend_format::slot::{Control, Heartbeat};
use allmend_format::{InSector, NodeId, SECTOR_BYTES, Superblock};
use futures::future::join_all;

use crate::sectors::slots;
use crate::{Config, Result, Visit};

/// How many members are called. A cut from one in ten is then found nearly always.
const CALLED_MAX: usize = 32;

/// How long each has to answer. One that lives writes several heartbeats in this time.
const CALL_TIME: Duration = Duration::from_millis(400);

/// How long a successor waits that may be on the larger side. If it is not, it disturbs the others this often.
const PATIENCE: Duration = Duration::from_secs(10);

/// Nodes whose recoveries lie this close together may have been evicted by one failure of the network.
const ONE_OUTAGE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Found {
    Answers,
    /// It beats, and does not answer.
    CutOff,
    Dead,
}

/// Returns once no member that it calls goes on beating and fails to answer: at once if all answer, or if there are none.
/// After a while it is enough that those are fewer than the members that answer and the nodes that may be waiting like this one.
///
/// `disk` need not be registered. The calls come from the address that `config` would listen on.
pub async fn wait_for_peers(disk: &Disk, superblock: &Superblock, config: &Config) -> Result<()> {
    let source =
        config.listen.map(|own| own.ip()).filter(|ip| !ip.is_unspecified()).unwrap_or(disk.local_ip());
    let (began, mut has_said) = (now(), false);
    loop {
        let controls = slots::read_all(disk, superblock, Duration::ZERO).await?;
        let waiting = recovered_together(controls.iter().filter_map(|(_, control)| control.as_ref())).max(1);
        let mut members = Vec::from_iter(controls.into_iter().filter_map(|(slot, control)| {
            let control = control?;
            let tenant = control.tenant.as_ref().filter(|_| control.is_unfenced(control.node_in(slot)))?;
            Some((control.node_in(slot), tenant.address))
        }));
        let all = members.len();
        while members.len() > CALLED_MAX {
            members.swap_remove(random() as usize % members.len());
        }
        let calls = members.iter().map(|(node, address)| call(disk, superblock, source, *node, *address));
        let found = join_all(calls).await;
        let Some(index) = found.iter().position(|it| *it == Found::CutOff) else { return Ok(()) };
        let estimate = |wanted| found.iter().filter(|it| **it == wanted).count() * all / found.len();
        if began.elapsed() >= PATIENCE && estimate(Found::Answers) + waiting > estimate(Found::CutOff) {
            reached("a successor left it to a survey");
            return Ok(());
        }
        reached("a successor waited until it reached its peers");
        if !std::mem::replace(&mut has_said, true) {
            let (node, address) = members[index];
            tracing::warn!(
                "node {node} at {address} cannot be reached; waiting for the network before joining"
            );
        }
    }
}

/// How many slots have stayed free since the latest recoveries of any such slots.
fn recovered_together<'a>(controls: impl Iterator<Item = &'a Control>) -> usize {
    let ended = |control: &Control| {
        let recovery = control.last_recovery.as_ref().filter(|_| control.tenant.is_none())?;
        (recovery.generation.checked_add(1) == Some(control.generation)).then_some(recovery.ended_unix_ms)
    };
    let times = Vec::from_iter(controls.filter_map(ended));
    let latest = times.iter().copied().max().unwrap_or_default();
    times.iter().filter(|time| Duration::from_millis(latest - **time) <= ONE_OUTAGE).count()
}

/// Calls `node`. Unless it answers or has plainly ended, that takes [`CALL_TIME`].
async fn call(
    disk: &Disk,
    superblock: &Superblock,
    source: IpAddr,
    node: NodeId,
    address: SocketAddr,
) -> Found {
    let heartbeat = async || {
        let bytes = disk.read(superblock.heartbeat_offset(node.slot), SECTOR_BYTES).await.ok()?;
        Heartbeat::decode(bytes.first_chunk()?, superblock.volume, node.slot.0).map(|it| (it.key, it.count))
    };
    let before = heartbeat().await;
    let call = async {
        let stream = net::connect(address, Some(source).filter(|ip| ip.is_ipv4() == address.is_ipv4())).await;
        let found = match stream {
            Ok(stream) => Visit::begin(stream, superblock, node).await.ok().map(|_| Found::Answers),
            // From another machine that may be a firewall's word. On this one, it is the predecessor, which has ended.
            Err(error) => (error.kind() == ErrorKind::ConnectionRefused && address.ip() == source)
                .then_some(Found::Dead),
        };
        let Some(found) = found else { return std::future::pending().await };
        found
    };
    if let Ok(found) = timeout(CALL_TIME, call).await {
        return found;
    }
    match before.zip(heartbeat().await) {
        Some((before, after)) if after.0 == before.0 && after.1 > before.1 => Found::CutOff,
        _ => Found::Dead,
    }
}
