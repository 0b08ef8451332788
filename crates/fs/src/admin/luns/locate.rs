//! Telling a volume where its LUNs are now: at other portals, or as copies that the array has made of them all.

use allmend_cluster::Exclusive;
use allmend_device::Disk;
use allmend_format::luns::{Label, Lun, Role};
use allmend_luns::{describe, first_of, read_label, write_table};

use super::{luns_of, stage_table};
use crate::mkfs::write_superblock;
use crate::{VolumeError, read_superblock};

/// Has the volume on `disk`, which nobody has mounted, find its LUNs after the first at `urls`, in that order.
#[allmend_env::boxed]
pub async fn locate_luns(disk: &Disk, urls: &[String]) -> Result<(), VolumeError> {
    let (luns, mut volume) = (luns_of(disk)?, read_superblock(disk).await?);
    volume.features.check_known()?;
    let present = luns.table().filter(|table| table.luns.len() == urls.len() + 1).ok_or_else(|| {
        VolumeError::Lun(format!("the volume has {} LUNs; give the URL of each, in order", volume.luns()))
    })?;
    let mut next = present.clone();
    next.luns[0] = describe(first_of(disk));
    for (index, url) in (1..).zip(urls) {
        let lun = luns.connect(index, url).await?;
        match read_label(&lun).await? {
            Some(label)
                if label == (Label { volume: volume.volume, index: index as u16, role: Role::Member }) => {}
            Some(label) => return Err(VolumeError::Lun(format!("{url} is not LUN {index}, but {label}"))),
            None => return Err(VolumeError::Lun(format!("{url} has no label of volume {}", volume.volume))),
        }
        next.luns[index] = describe(&lun);
    }
    // A copy that shared a LUN with its original would write into that.
    let is_copy = |(before, now): (&Lun, &Lun)| before.name != now.name;
    let mut pairs = present.luns.iter().zip(&next.luns).map(is_copy);
    if pairs.next() == Some(true)
        && let Some(own) = pairs.position(|is_copy| !is_copy)
    {
        return Err(VolumeError::Lun(format!("LUN 0 is a copy, but LUN {} is the original's", own + 1)));
    }
    let located = volume.on_luns(&next)?;
    luns.look_at(next.luns.clone());
    luns.reach_all().await?;
    let hold = Exclusive::take(disk, &volume).await?;
    let write = async {
        if std::mem::replace(&mut volume, located) != read_superblock(disk).await? {
            return Err(VolumeError::Unfinished("the volume has just been changed".to_owned()));
        }
        stage_table(disk, &volume, Some(&present), &next).await?;
        write_superblock(disk, &volume).await?;
        Ok(write_table(disk, &volume, 1, &next).await?)
    };
    write.await.and(hold.release().await.map_err(Into::into))
}
