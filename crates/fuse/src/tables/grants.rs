//! The record of a reply that gives a dentry a timeout, whenever its thread runs. See `cache/grants.rs`.

use std::time::Duration;

use bytes::Bytes;

use super::{Record, Tables};
use crate::protocol::abi::NodeId;

pub(super) const WORDS: usize = 64;

/// In the low half. The thread 0 needs a bit beside it.
const THREAD: usize = 0;
/// These three are for a name that is absent. The first two are zero for any other.
const DIRECTORY: usize = 1;
const NANOS: usize = 2;
const NAME: usize = 3;

#[derive(Clone, Copy)]
pub struct GrantRecord(Record);

impl Tables {
    pub(crate) fn add_grant(&self, thread: u32, absence: Option<(NodeId, &Bytes, Duration)>) -> GrantRecord {
        let record = self.grants.add(&[1 << 32 | u64::from(thread), 0, 0]);
        if let Some((dir, name, length)) = absence.filter(|(_, name, _)| name.len() < 8 * (WORDS - NAME - 1))
        {
            record.set_bytes(NAME, name);
            record.set(NANOS, length.as_nanos() as u64);
            record.set(DIRECTORY, dir.0);
        }
        GrantRecord(record)
    }

    pub(crate) fn remove_grant(&self, record: GrantRecord) {
        self.grants.remove(record.0);
    }

    pub(crate) fn grant_records(&self) -> impl Iterator<Item = GrantRecord> + use<> {
        self.grants.records().map(GrantRecord)
    }
}

impl GrantRecord {
    pub fn thread(self) -> u32 {
        self.0.get(THREAD) as u32
    }

    /// The directory and the name.
    pub fn absence(self) -> Option<(NodeId, Bytes)> {
        let dir = Some(self.0.get(DIRECTORY)).filter(|dir| *dir != 0)?;
        Some((NodeId(dir), self.0.bytes(NAME).collect()))
    }

    /// For how long the timeout of an absence runs at most.
    pub fn length(self) -> Duration {
        Duration::from_nanos(self.0.get(NANOS))
    }
}
