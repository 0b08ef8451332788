//! How each LUN is doing, and whether both copies of the table and of each label are sound.

use std::cell::Cell;

use allmend_device::{Disk, Error, Result};
use allmend_format::SECTOR_BYTES;
use allmend_format::luns::{Label, Lun, LunTable, Role, TABLE_BYTES};
use futures::future::join_all;
use serde::Serialize;

use crate::table::{describe, read_sound, read_table, write_label, write_table};
use crate::{Layout, Luns};

/// One LUN, as it looks from this machine.
#[derive(Clone, Debug, Serialize)]
pub struct LunStatus {
    /// Its place among the volume's LUNs.
    pub index: usize,
    /// Where it is.
    pub url: String,
    /// What its array calls it.
    pub name: String,
    /// How much of the volume lies there.
    pub volume_bytes: u64,
    /// Its size, if it can be used.
    pub size_bytes: Option<u64>,
    /// How many registrations it has, likewise.
    pub registrations: Option<usize>,
    /// Why a mount would refuse it.
    pub problem: Option<String>,
}

impl Luns {
    /// Looks at each LUN of a volume that has `volume_bytes` in all. It only reads.
    #[allmend_env::boxed]
    pub async fn survey(&self, volume_bytes: u64) -> Vec<LunStatus> {
        let layout = self.shared.layout();
        let luns = layout.as_ref().map_or_else(|| vec![describe(self.first())], |it| it.table.luns.clone());
        let is_first_old = Cell::new(false);
        let reach = async |index| -> Result<Disk> {
            match &layout {
                Some(layout) if index > 0 => {
                    let disk = self.shared.find(layout, index).await?;
                    match self.shared.older_of(layout, index, &disk).await? {
                        Some(0) => is_first_old.set(true),
                        Some(_) => return Err(self.shared.refuse_as_old(layout, index)),
                        None => {}
                    }
                    Ok(disk)
                }
                Some(layout) => layout.identify(0, self.first()).await.map(|()| self.first().clone()),
                None => Ok(self.first().clone()),
            }
        };
        let look = async |index| {
            let disk = reach(index).await?;
            let problem =
                (!disk.is_reserved().await?).then(|| format!("LUN {index} has lost its reservation"));
            Result::<_>::Ok((Some(disk.capacity_bytes()), Some(disk.read_keys().await?.len()), problem))
        };
        let mut looks = join_all((0..luns.len()).map(look)).await;
        if let Some(layout) = layout.as_ref().filter(|_| is_first_old.get() && looks[0].is_ok()) {
            looks[0] = Err(self.shared.refuse_as_old(layout, 0));
        }
        let status = |(index, (lun, look)): (usize, (Lun, Result<_>))| {
            let (size_bytes, registrations, problem) =
                look.unwrap_or_else(|it| (None, None, Some(it.to_string())));
            let volume_bytes = layout.as_ref().map_or(volume_bytes, |layout| layout.table.bytes_on(index));
            LunStatus {
                index,
                url: lun.url,
                name: lun.name,
                volume_bytes,
                size_bytes,
                registrations,
                problem,
            }
        };
        luns.into_iter().zip(looks).enumerate().map(status).collect()
    }

    /// Says which copies of the table and the labels are damaged. A change of the LUNs that was cut short
    /// leaves one place with another table, which is not damage.
    #[allmend_env::boxed]
    pub async fn damaged_copies(&self) -> Result<Vec<String>> {
        let Some(layout) = self.shared.layout() else { return Ok(Vec::new()) };
        let mut damaged = Vec::new();
        for (place, offset) in ["first", "second"].into_iter().zip(layout.superblock.lun_table_offsets()) {
            if read_sound(self.first(), offset, TABLE_BYTES, LunTable::decode).await?.is_none() {
                damaged.push(format!("the {place} copy of the table of LUNs is damaged"));
            }
        }
        for member in self.members().iter() {
            let index = member.index;
            for offset in Label::OFFSETS.into_iter().filter(|_| index > 0) {
                if read_sound(&member.disk, offset, SECTOR_BYTES, Label::decode).await?
                    != Some(layout.label(index))
                {
                    damaged.push(format!("the label at byte {offset} of LUN {index} is damaged"));
                }
            }
        }
        Ok(damaged)
    }

    /// Writes all of those anew, as far as the disk takes them. The caller has the volume to itself.
    #[allmend_env::boxed]
    pub async fn rewrite_copies(&self) -> Result<()> {
        let Some(layout) = self.shared.layout() else { return Ok(()) };
        let unless_bad = |written| if matches!(written, Err(Error::Medium(_))) { Ok(()) } else { written };
        for (place, offset) in layout.superblock.lun_table_offsets().into_iter().enumerate() {
            if read_table(self.first(), &layout.superblock, offset).await?.is_none() {
                unless_bad(write_table(self.first(), &layout.superblock, place, &layout.table).await)?;
            }
        }
        for member in &self.members()[1..] {
            unless_bad(write_label(&member.disk, layout.label(member.index)).await)?;
        }
        Ok(())
    }
}

impl Layout {
    pub fn label(&self, index: usize) -> Label {
        Label { volume: self.superblock.volume, index: index as u16, role: Role::Member }
    }
}
