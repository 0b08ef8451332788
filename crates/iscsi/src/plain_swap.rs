//! A read and a write in the place of COMPARE AND WRITE, for a sector that nobody else changes meanwhile (see `turns`).
//!
//! LIO of Linux 6.1 goes on to the write of such a command though a reset or a login has ended it during its read
//! (`target_cmd_interrupted`). So it is sent there only while a node that takes no turns may rely on it.

use crate::queue::{Reply, Request};
use crate::session::Session;
use crate::wire::scsi::{Cdb, Sense, op};
use crate::{Error, SECTOR_BYTES};

impl Session {
    /// Carries out the COMPARE AND WRITE `swap` by `send`, and answers as the disk would.
    pub async fn carry_out(&self, swap: Request, send: impl AsyncFn(Request) -> Reply) -> Reply {
        let Some(cdb) = swap.cdb.filter(|_| self.all_take_turns.get() && self.has_turns()) else {
            return send(swap).await;
        };
        let (sector, flags) = (cdb.field(2, 8), cdb.0[1]);
        let read = send(Request::reading(Cdb::on_sectors(op::READ_16, 0, sector, 1), SECTOR_BYTES)).await;
        let (result, sense) = match read.result {
            Ok(present) if present == swap.data_out[..SECTOR_BYTES] => {
                let write = Cdb::on_sectors(op::WRITE_16, flags, sector, 1);
                return send(Request::writing(write, swap.data_out.slice(SECTOR_BYTES..))).await;
            }
            Ok(_) => (Err(Error::Rejected(Sense::MISCOMPARE.to_string())), Sense::MISCOMPARE),
            failed => (failed, read.sense),
        };
        Reply { result, reissued: false, sense }
    }
}
