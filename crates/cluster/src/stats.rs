//! Counters of what this node has done as a member.

use std::collections::BTreeMap;

use serde::Serialize;

/// What one node has done since it joined.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stats {
    /// Messages, calls and replies sent to other nodes.
    pub messages_sent: u64,
    /// The messages and calls among those, by channel.
    pub channels: BTreeMap<u8, u64>,
    /// Those received from other nodes.
    pub messages_received: u64,
    /// Writes to peers' sockets. Each carries all that was waiting.
    pub socket_writes: u64,
    /// Bytes in those writes.
    pub bytes_sent: u64,
    /// Connections established, in either direction.
    pub connections: u64,
    /// Callers that were dropped for not proving that they belong.
    pub strangers: u64,
    /// Heartbeats written.
    pub heartbeats: u64,
    /// Times that the lease ran out before it was renewed.
    pub lease_lapses: u64,
    /// Times that the others declared it void meanwhile, so that this node dropped its shared locks.
    pub leases_voided: u64,
    /// Views written.
    pub views_written: u64,
    /// Nodes that this one marked as suspects.
    pub suspicions_raised: u64,
    /// Times that this node was suspected and cleared itself.
    pub suspicions_cleared: u64,
    /// Keys that this node removed from the disk.
    pub fences: u64,
    /// Dead nodes that this one recovered.
    pub recoveries: u64,
}
