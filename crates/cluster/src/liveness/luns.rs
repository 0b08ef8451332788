//! What a registrant does for a volume with several LUNs, beyond what its disk does by itself.

use std::rc::Rc;

use allmend_device::{Disk, Error as DiskError};
use allmend_env::{now, sleep_until};
use allmend_format::slot::ReservationKey;
use allmend_luns::Luns;

use crate::Result;
use crate::liveness::registrant::Registrant;

/// Whether `key` is registered on every LUN.
pub(crate) async fn is_everywhere(disk: &Disk, key: ReservationKey) -> Result<bool> {
    match Luns::several(disk) {
        Some(luns) => Ok(luns.lists_everywhere(key.0).await?),
        None => Ok(disk.read_keys().await?.contains(&key.0)),
    }
}

impl Registrant {
    /// See [`Luns::touch`].
    pub async fn touch_luns(&self) -> Result<()> {
        match Luns::several(&self.disk) {
            Some(luns) => Ok(luns.touch().await?),
            None => Ok(()),
        }
    }

    /// See [`Luns::tick`]. A bad sector under a count, or a thin disk that is full, stops nobody.
    pub async fn tick_luns(&self) -> Result<()> {
        let Some(luns) = Luns::several(&self.disk) else { return Ok(()) };
        match luns.tick().await {
            Err(error @ (DiskError::Medium(_) | DiskError::NoSpace)) => {
                if !self.has_missed_a_tick.replace(true) {
                    tracing::error!("a LUN could now be put back to an old copy unnoticed, since {error}");
                }
                Ok(())
            }
            ticked => Ok(ticked?),
        }
    }

    /// Ticks with each heartbeat while it `is_first` among the members. Runs for as long as the registrant does.
    pub async fn keep_ticking(self: Rc<Self>, is_first: impl Fn() -> bool) {
        let Some(luns) = Luns::of(&self.disk) else { return };
        luns.until_several().await;
        while self.node.get().is_some() {
            if is_first() {
                _ = self.tick_luns().await;
            }
            sleep_until(self.next_on_grid(now(), self.timing.beat)).await;
        }
    }
}
