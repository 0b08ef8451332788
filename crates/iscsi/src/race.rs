//! Racing compare-and-writes of one sector, to see whether two can win.
//!
//! Linux's LIO, which appliances also sell as their own, keeps them apart by one semaphore for the LUN. It raises that once
//! more for each that it turns away, be it for a reservation or with a unit attention (`compare_and_write_callback`).
//!
//! Every racer expects what the sector held, and would put random bytes there. So no value ever comes back, and two winners
//! are proof however many mounts race at once. Those can only make each other's rounds go without a winner.

use std::time::Duration;

use allmend_device::{Device, Finding, Verdict};
use allmend_env::{random, reached, sleep};
use futures::future::join_all;

use crate::disk::Initiator;
use crate::vendor::Vendor;
use crate::{Error, Result, SECTOR_BYTES, Swap};

const NEED: &str = "a COMPARE AND WRITE that only one can win";
const TWO_WON: &str = "Two have won at once, so two nodes could take one slot, and synced files could be lost. Linux's LIO is like \
                       that once it has turned one away. Restart the target's machine. For a lasting cure on LIO, upgrade every \
                       node, and leave out --initiator-name";

const RACERS: usize = 4;
/// So many rounds must have had one winner. Two swaps that may overlap need not.
const ROUNDS: usize = 3;
const ATTEMPTS_MAX: u32 = 12;
const BACKOFF: Duration = Duration::from_millis(5);

pub(crate) async fn try_swaps(disk: &Initiator, offset: u64, has_rival_out_of_turn: bool) -> Result<Finding> {
    let session = &disk.shared.session.0;
    let verdict = match session.vendor.get() {
        Vendor::Allmend => Verdict::Met,
        _ if !has_rival_out_of_turn && session.needs_turn().await? => Verdict::Met,
        _ => match race(disk, offset).await {
            Err(error @ (Error::Medium(_) | Error::NoSpace)) => {
                Verdict::Unknown(format!("The trial has failed: {error}"))
            }
            verdict => verdict?,
        },
    };
    Ok(Finding { need: NEED, verdict })
}

async fn race(disk: &Initiator, offset: u64) -> Result<Verdict> {
    let mut rounds = 0;
    for attempt in 1..=ATTEMPTS_MAX {
        match count_winners(disk, offset).await? {
            0 => {
                reached("another mount won a round of swaps");
                sleep((BACKOFF * attempt.pow(2)).mul_f64((random() % 1024) as f64 / 1024.0)).await;
            }
            1 if rounds + 1 == ROUNDS => return Ok(Verdict::Met),
            1 => rounds += 1,
            _ => return Ok(Verdict::Unmet(TWO_WON.to_owned())),
        }
    }
    Ok(match rounds {
        0 => Verdict::Unknown("Other mounts have won every round of the trial".to_owned()),
        _ => Verdict::Met,
    })
}

/// Zero also if the disk may have lost its cache meanwhile, and so have got an older value back.
async fn count_winners(disk: &Initiator, offset: u64) -> Result<usize> {
    let session = disk.session();
    let present = disk.read(offset, SECTOR_BYTES).await?;
    let racer =
        async |_| disk.compare_and_write_out_of_turn(offset, &present.as_chunks().0[0], &noise()).await;
    let swaps = join_all((0..RACERS).map(racer)).await.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(swaps.into_iter().filter(|swap| *swap == Swap::Done && disk.session() == session).count())
}

pub(crate) fn noise() -> [u8; SECTOR_BYTES] {
    let mut sector = [0; SECTOR_BYTES];
    sector.as_chunks_mut().0.fill_with(|| random().to_le_bytes());
    sector
}
