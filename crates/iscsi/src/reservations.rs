//! Persistent reservations: the means by which the disk itself shuts out a node that was given up for dead.
//!
//! SCSI would let a fenced initiator register again. A session never does: it gets one key, once.
//! These commands are always urgent, since recovery waits on them.

use std::time::Duration;

use allmend_device::{Capabilities, Fencing};
use async_trait::async_trait;
use bytes::Bytes;

use crate::disk::Initiator;
use crate::queue::{Reply, Request};
use crate::session::Fence;
use crate::wire::scsi::{APTPL, Cdb, ReservationKind, action, op};
use crate::wire::{number, put_number};
use crate::{Error, Preempt, Result};

const FENCE: ReservationKind = ReservationKind::WriteExclusiveAllRegistrants;
/// The most whole keys that an allocation length can ask for: 8,190.
const KEY_LIST_BYTES: usize = 0xfff8;

pub(crate) fn reservation_request() -> Request {
    report_request(action::READ_RESERVATION, 24)
}

/// Whether the answer to [`reservation_request`] shows the reservation that fences.
pub(crate) fn is_fence(answer: &[u8]) -> bool {
    number(answer, 4, 4) != 0 && number(answer, 21, 1) & 0x0f == FENCE as u64
}

#[async_trait(?Send)]
impl Fencing for Initiator {
    async fn register(&self, key: u64) -> Result<()> {
        if key == 0 || self.shared.key.get().is_some() {
            return Err(Error::Invalid("a session registers once, and not with key 0".to_owned()));
        }
        self.shared.key.set(Some(key));
        match self.reserve_out(action::REGISTER, 0, key).await {
            // The first attempt got through, and only its answer was lost.
            Reply { result: Err(Error::Fenced), reissued: true, .. }
                if self.read_keys().await?.contains(&key) =>
            {
                Ok(())
            }
            reply => reply.result.map(drop),
        }
    }

    fn registered_key(&self) -> Option<u64> {
        self.shared.key.get()
    }

    async fn unregister(&self) -> Result<()> {
        match self.reserve_out(action::REGISTER, self.key()?, 0).await {
            Reply { result: Err(Error::Fenced), reissued: true, .. } => Ok(()),
            reply => reply.result.map(drop),
        }
    }

    async fn reserve(&self) -> Result<()> {
        self.reserve_out(action::RESERVE, self.key()?, 0).await.result.map(drop)
    }

    async fn preempt_and_abort(&self, victim_key: u64) -> Result<Preempt> {
        if victim_key == 0 {
            return Err(Error::Invalid("preempting key 0 would fence every other node".to_owned()));
        }
        match self.reserve_out(action::PREEMPT_AND_ABORT, self.key()?, victim_key).await.result {
            Ok(_) => Ok(Preempt::Done),
            Err(Error::Fenced) => Ok(Preempt::Conflict),
            Err(error) => Err(error),
        }
    }

    async fn read_keys(&self) -> Result<Vec<u64>> {
        let list = self.reserve_in(action::READ_KEYS, KEY_LIST_BYTES).await?;
        // Part of a list would make a registered node look fenced.
        let keys = list.get(8..8 + number(&list, 4, 4) as usize);
        let keys = keys.ok_or_else(|| Error::Protocol("its list of keys is cut short".to_owned()))?;
        Ok(keys.chunks_exact(8).map(|key| number(key, 0, 8)).collect())
    }

    async fn is_reserved(&self) -> Result<bool> {
        Ok(is_fence(&self.hurried().submit(reservation_request()).await.result?))
    }

    fn rely_on_reservation(&self) {
        if !self.has_lost_reservation() {
            self.shared.session.0.fence.set(Fence::ReliedOn);
        }
    }

    fn has_lost_reservation(&self) -> bool {
        self.shared.session.0.fence.get() == Fence::Lost
    }

    async fn capabilities(&self) -> Result<Capabilities> {
        let (data, answered) = match self.reserve_in(action::REPORT_CAPABILITIES, 8).await {
            Err(Error::Rejected(_)) => (Bytes::new(), false),
            other => (other?, true),
        };
        let bit = |byte, mask| number(&data, byte, 1) & mask != 0;
        let lists_types = bit(3, 0x80);
        Ok(Capabilities {
            compare_and_write: self.shared.unit.compares_and_writes,
            unmap: self.shared.unit.unmap_bytes_max > 0,
            all_registrants: if lists_types { bit(4, 0x80) } else { answered },
            aptpl: bit(2, 0x01),
            aptpl_active: bit(3, 0x01),
        })
    }

    fn command_timeout(&self) -> Duration {
        self.shared.command_timeout
    }
}

impl Initiator {
    fn key(&self) -> Result<u64> {
        self.shared.key.get().ok_or(Error::Fenced)
    }

    async fn reserve_in(&self, action: u8, bytes: usize) -> Result<Bytes> {
        self.hurried().submit(report_request(action, bytes)).await.result
    }

    async fn reserve_out(&self, action: u8, own_key: u64, other_key: u64) -> Reply {
        let mut parameters = vec![0; 24];
        put_number(&mut parameters, 0, 8, own_key);
        put_number(&mut parameters, 8, 8, other_key);
        let mut cdb = Cdb::new(op::PERSISTENT_RESERVE_OUT, action).with(5, 4, 24);
        if action == action::REGISTER {
            // The last REGISTER decides for everyone, even one that unregisters.
            parameters[20] = APTPL;
        } else {
            cdb = cdb.with(2, 1, FENCE as u64);
        }
        self.hurried().submit(Request::writing(cdb, parameters.into())).await
    }
}

fn report_request(action: u8, bytes: usize) -> Request {
    Request::reading(Cdb::new(op::PERSISTENT_RESERVE_IN, action).with(7, 2, bytes as u64), bytes)
}
