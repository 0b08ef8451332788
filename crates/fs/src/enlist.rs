//! Taking a LUN for a volume, whatever it held: `mkfs` does that, and so do the commands that add and move one.

use allmend_cluster::Exclusive;
use allmend_device::Disk;
use allmend_env as env;
use allmend_format::luns::{Label, Role, Tick};
use allmend_format::slot::ReservationKey;
use allmend_format::{BLOCK_BYTES, InSector, Plan, SECTOR_BYTES, Superblock};
use allmend_luns::write_label;

use crate::mkfs::{find_old, refuse_silent_nodes};
use crate::{VolumeError, occupant};

/// A LUN that is about to be taken.
pub(crate) struct Prospect {
    pub disk: Disk,
    /// The volume that is made on it. For a further LUN that is any, and serves only to stop the nodes of an old one.
    pub layout: Superblock,
}

impl Prospect {
    /// A further LUN.
    pub fn new(disk: Disk) -> Result<Self, VolumeError> {
        Ok(Self { layout: Superblock::plan(disk.capacity_bytes(), Plan::default(), env::random)?, disk })
    }

    /// Fails if it could not be taken, as far as reading shows.
    pub async fn check(&self, force: bool, assume_dead: bool) -> Result<(), VolumeError> {
        allmend_cluster::check_can_fence(&self.disk).await?;
        if !force && let Some(occupant) = occupant::find(&self.disk, &self.layout).await? {
            return Err(VolumeError::Occupied(occupant));
        }
        match force && !assume_dead {
            true => refuse_silent_nodes(&self.disk).await,
            false => Ok(()),
        }
    }

    /// Has this session be the only one that can write, and tries a fence. It fails if nodes are running there.
    pub async fn take(&self, force: bool) -> Result<Option<Exclusive>, VolumeError> {
        let Self { disk, layout } = self;
        let is_still_blank = async || match find_old(disk, layout, force).await {
            Ok(Some(_)) => Err(VolumeError::Overtaken),
            found => found.map(drop),
        };
        match find_old(disk, layout, force).await? {
            Some(_) if !force => Err(VolumeError::Overtaken),
            Some(old) => {
                // If it is dropped and not released, its key stays.
                let hold = Exclusive::take_and_mend(disk, &old).await?;
                if let Err(error) = allmend_cluster::prove_can_fence(disk).await {
                    hold.release().await?;
                    return Err(error.into());
                }
                Ok(Some(hold))
            }
            None => allmend_cluster::take_blank_disk(disk, layout, is_still_blank).await.map(|()| None),
        }
    }

    /// Writes the sectors that nodes coordinate through, and removes any superblock. Gives the session's key.
    pub async fn wipe(&self) -> Result<ReservationKey, VolumeError> {
        let key = allmend_cluster::format_disk(&self.disk, &self.layout).await?;
        self.disk.write(0, vec![0; BLOCK_BYTES].into()).await?;
        match self.disk.write(Superblock::STAND_IN_OFFSET, vec![0; SECTOR_BYTES].into()).await {
            Err(allmend_device::Error::Medium(_)) => Ok(key),
            blanked => Ok(blanked.map(|()| key)?),
        }
    }

    /// Wipes a further LUN, and labels it.
    pub async fn wipe_and_label(&self, label: Label) -> Result<(), VolumeError> {
        self.wipe().await?;
        self.disk.write(self.layout.copy_addr().offset(), vec![0; BLOCK_BYTES].into()).await?;
        self.disk
            .write(Tick::OFFSET, Tick::default().encode(label.volume, label.index).to_vec().into())
            .await?;
        match label.role {
            // A first LUN has other things in the copy's place.
            Role::Incoming { .. } => Ok(self.disk.write(0, label.encode().to_vec().into()).await?),
            _ => Ok(write_label(&self.disk, label).await?),
        }
    }
}

/// Has `lun` keep its reservation under the volume's `sentinel`, which a `fresh` session with it registers.
pub(crate) async fn add_sentinel(
    lun: &Disk,
    fresh: &Disk,
    sentinel: ReservationKey,
) -> Result<(), VolumeError> {
    if !lun.read_keys().await?.contains(&sentinel.0) {
        fresh.register(sentinel.0).await?;
        fresh.reserve().await?;
    }
    fresh.spread_sentinel(sentinel.0).await?;
    Ok(fresh.anchor_reservation(sentinel.0).await?)
}

/// The same, and the session with `lun` gives up its own key.
pub(crate) async fn leave_to_sentinel(
    lun: &Disk,
    fresh: &Disk,
    sentinel: ReservationKey,
) -> Result<(), VolumeError> {
    add_sentinel(lun, fresh, sentinel).await?;
    match lun.registered_key() {
        Some(_) => Ok(lun.unregister().await?),
        None => Ok(()),
    }
}

/// Does `work` with a key on `lun`, which nobody uses.
pub(crate) async fn as_guest(
    lun: &Disk,
    work: impl Future<Output = Result<(), VolumeError>>,
) -> Result<(), VolumeError> {
    allmend_cluster::register_key(lun, Default::default()).await?;
    work.await.and(lun.unregister().await.map_err(Into::into))
}
