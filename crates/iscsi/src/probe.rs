//! Finding the disk behind a target, and learning its size and limits.

use bytes::Bytes;

use crate::queue::{Lane, Request};
use crate::session::Session;
use crate::wire::framing::SEGMENT_BYTES_MAX;
use crate::wire::number;
use crate::wire::scsi::{Cdb, action, encode_lun, op};
use crate::{Error, Result, SECTOR_BYTES};

/// Unmapping more than this in one command could keep an array busy past the command's timeout.
const UNMAP_BYTES_MAX: u64 = 1 << 30;

/// A logical unit, as it describes itself.
pub(crate) struct Unit {
    pub lun: u64,
    pub capacity_bytes: u64,
    pub transfer_bytes_max: usize,
    /// Zero if it cannot unmap.
    pub unmap_bytes_max: u64,
    pub compares_and_writes: bool,
}

async fn ask(session: &Session, lun: u64, cdb: Cdb, bytes: usize) -> Result<Bytes> {
    session.submit(lun, Lane::Urgent, Request::reading(cdb, bytes)).await.result
}

impl Unit {
    /// Describes the given LUN, or else the target's only disk.
    pub async fn probe(session: &Session, lun: Option<u16>) -> Result<Unit> {
        const BLOCK_LIMITS_PAGE: u64 = 0xb0;
        let lun = match lun {
            Some(lun) => encode_lun(lun),
            None => only_disk(session).await?,
        };
        let cdb = Cdb::new(op::SERVICE_ACTION_IN, action::READ_CAPACITY_16).with(10, 4, 32);
        let capacity = ask(session, lun, cdb, 32).await?;
        let sector_bytes = number(&capacity, 8, 4);
        if sector_bytes != SECTOR_BYTES as u64 {
            return Err(Error::Protocol(format!(
                "its sectors have {sector_bytes} bytes; use a LUN with 512"
            )));
        }
        let cdb = Cdb::new(op::INQUIRY, 1).with(2, 1, BLOCK_LIMITS_PAGE).with(3, 2, 64);
        let limits = match ask(session, lun, cdb, 64).await {
            Err(Error::Rejected(_)) => Bytes::new(),
            other => other?,
        };
        Ok(Unit {
            lun,
            capacity_bytes: number(&capacity, 0, 8).saturating_add(1).saturating_mul(sector_bytes),
            transfer_bytes_max: match number(&limits, 8, 4) as usize {
                0 => SEGMENT_BYTES_MAX,
                sectors => SEGMENT_BYTES_MAX.min(sectors * SECTOR_BYTES),
            },
            unmap_bytes_max: UNMAP_BYTES_MAX.min(number(&limits, 20, 4) * sector_bytes),
            compares_and_writes: number(&limits, 5, 1) > 0,
        })
    }
}

async fn only_disk(session: &Session) -> Result<u64> {
    const LIST_BYTES: usize = 4096;
    let cdb = Cdb::new(op::REPORT_LUNS, 0).with(6, 4, LIST_BYTES as u64);
    let list = ask(session, 0, cdb, LIST_BYTES).await?;
    let mut disks = Vec::new();
    for entry in list.chunks_exact(8).skip(1).take(number(&list, 0, 4) as usize / 8) {
        let lun = number(entry, 0, 8);
        // Some targets list their controller as a LUN. A connected disk's device type is zero.
        if ask(session, lun, Cdb::new(op::INQUIRY, 0).with(3, 2, 36), 36).await?.first() == Some(&0) {
            disks.push(lun);
        }
    }
    match disks[..] {
        [lun] => Ok(lun),
        _ => Err(Error::Invalid(format!("the target has {} disks; add /TARGET/LUN to the URL", disks.len()))),
    }
}
