//! The envelope of the sectors that nodes coordinate through: slots, the view and the keepers.
//!
//! A sector says what it is, whose it is and where it belongs, and ends in a checksum, so a
//! misplaced one, one left by an earlier volume and one read during a write are all refused.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{SECTOR_BYTES, VolumeId, checksum};

/// The bytes of one sector.
pub type Sector = [u8; SECTOR_BYTES];

const HEADER_BYTES: usize = 22;
const CHECKED_BYTES: usize = SECTOR_BYTES - 4;

/// A value that is stored as one sector. Its largest encoding must fit.
pub trait InSector: Serialize + DeserializeOwned {
    /// Tells this kind of sector from the others.
    const MAGIC: [u8; 4];

    /// Whether a decoded value keeps the bounds that make it fit.
    fn is_sound(&self) -> bool;

    /// The value as sector number `index` of its kind.
    fn encode(&self, volume: VolumeId, index: u16) -> Sector {
        assert!(self.is_sound());
        let mut sector = [0; SECTOR_BYTES];
        sector[..HEADER_BYTES].copy_from_slice(&header(Self::MAGIC, volume, index));
        postcard::to_slice(self, &mut sector[HEADER_BYTES..CHECKED_BYTES]).expect("a sound value fits");
        let sum = checksum(&sector[..CHECKED_BYTES]);
        sector[CHECKED_BYTES..].copy_from_slice(&sum.to_le_bytes());
        sector
    }

    /// The value in `sector`, unless it is damaged or belongs elsewhere.
    fn decode(sector: &Sector, volume: VolumeId, index: u16) -> Option<Self> {
        let (checked, sum) = sector.split_at(CHECKED_BYTES);
        let body = checked.strip_prefix(&header(Self::MAGIC, volume, index))?;
        if sum != checksum(checked).to_le_bytes() {
            return None;
        }
        // Only the exact encoding is accepted. A compare-and-write compares against the value's encoding,
        // so it could never replace a sector that held other bytes.
        postcard::from_bytes(body)
            .ok()
            .filter(|value: &Self| value.is_sound() && value.encode(volume, index) == *sector)
    }

    /// Whether `sector` is a whole one of this kind, and was written for some volume other than `volume`.
    fn is_of_another_volume(sector: &Sector, volume: VolumeId) -> bool {
        let (checked, sum) = sector.split_at(CHECKED_BYTES);
        let is_foreign = checked.strip_prefix(&Self::MAGIC).is_some_and(|rest| !rest.starts_with(&volume.0));
        is_foreign && sum == checksum(checked).to_le_bytes()
    }
}

impl VolumeId {
    /// The volume that `sector` says it belongs to, for when no superblock tells.
    pub fn of_sector(sector: &Sector) -> Self {
        Self(std::array::from_fn(|index| sector[4 + index]))
    }
}

fn header(magic: [u8; 4], volume: VolumeId, index: u16) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&magic);
    header[4..20].copy_from_slice(&volume.0);
    header[20..].copy_from_slice(&index.to_le_bytes());
    header
}
