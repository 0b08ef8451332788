//! Telling the first LUN from a copy that has kept its name. Such a copy has the table too, which leads to the original's others.
//!
//! No byte shows the difference, so **the first LUN is the one at the table's URL.** One that was reached in another way must
//! prove that it is the same disk before its handle registers anywhere else. Silence proves nothing, and is refused.

use std::time::Duration;

use allmend_device::{Error, Result};
use allmend_env::{now, sleep, timeout};

use crate::members::Member;
use crate::table::{Found, find_superblock};
use crate::{Layout, Shared};

/// How long a disk that has taken a login may take to say what it is.
const ANSWER_PATIENCE: Duration = Duration::from_secs(30);

/// For how long, and how often, the first LUN's count is watched. A mounted volume raises it with each heartbeat.
const COUNT_PATIENCE: Duration = Duration::from_secs(3);
const COUNT_POLL: Duration = Duration::from_millis(100);

/// What a LUN is to the disk at some URL.
enum Kinship {
    Same,
    Copy,
    /// With the reason.
    Unknown(Error),
}

impl Shared {
    /// Fails unless the first LUN, on which the handle has just registered, belongs with the further ones.
    pub async fn prove_origin(&self, layout: &Layout) -> Result<()> {
        let (first, url) = (&self.first, &layout.table.luns[0].url);
        let why = match self.compare(layout, first, url).await? {
            Kinship::Same => return Ok(()),
            Kinship::Copy => {
                "is another disk, so this one is a copy; to use copies, give all their URLs".to_owned()
            }
            Kinship::Unknown(_) if self.is_in_use(layout).await? => return Ok(()),
            Kinship::Unknown(cause) => format!(
                "does not show that this is the same disk ({cause}); if its address has changed, give all the LUNs' URLs"
            ),
        };
        let given = first.disk.url();
        Err(Error::Lun(format!(
            "LUN 0 was reached at {given}, but the volume has it at {url}, which {why} to `allmend lun locate`"
        )))
    }

    /// While the LUNs are being located: fails if the first is a copy, and one of the `further` is the original's, into which it
    /// would write. The handle is registered on all. Where the former disk is gone, the administrator's word counts.
    pub async fn keep_copies_apart(&self, further: &[&Member]) -> Result<()> {
        let Some(former) = self.former.borrow().clone() else { return Ok(()) };
        let kinship = async |it: &Member| self.compare(&former, it, &former.table.luns[it.index].url).await;
        if let Kinship::Copy = kinship(&self.first).await? {
            for member in further {
                if let Kinship::Same = kinship(member).await? {
                    let index = member.index;
                    return Err(Error::Lun(format!("LUN 0 is a copy, but LUN {index} is the original's")));
                }
            }
        }
        Ok(())
    }

    /// The handle's key is new, and registered on `member`. So the disk at `url` lists it only if that is the same.
    async fn compare(&self, layout: &Layout, member: &Member, url: &str) -> Result<Kinship> {
        if share_a_portal(&member.disk.url(), url) {
            return Ok(Kinship::Same);
        }
        let key = self.key().ok_or(Error::Closed)?;
        let ask = async |disk| {
            layout.identify(member.index, &disk).await?;
            match find_superblock(&disk).await? {
                _ if disk.read_keys().await?.contains(&key) => Ok(Kinship::Same),
                Found::Superblock(it) | Found::Copy(it) if it.volume == layout.superblock.volume => {
                    Ok(Kinship::Copy)
                }
                _ => Err(Error::Lun("it does not hold the volume".to_owned())),
            }
        };
        let kinship = match (self.connect)(member.index, url.to_owned()).await {
            Ok(disk) => timeout(ANSWER_PATIENCE, ask(disk)).await.unwrap_or(Err(Error::Connect(url.into()))),
            Err(error) => Err(error),
        };
        // A key that has been taken away meanwhile is on no list.
        self.prove_key().await?;
        Ok(kinship.unwrap_or_else(Kinship::Unknown))
    }

    /// Whether the first LUN's count rises, in step with the others'. Only a handle that has passed this test raises it.
    async fn is_in_use(&self, layout: &Layout) -> Result<bool> {
        let (first, began) = (&self.first.urgent, now());
        let Some(before) = layout.read_tick(0, first).await? else { return Ok(false) };
        while began.elapsed() < COUNT_PATIENCE {
            sleep(COUNT_POLL).await;
            if layout.read_tick(0, first).await?.is_some_and(|tick| tick.settled > before.count) {
                for member in &self.members()[1..] {
                    self.check_age(layout, member.index, &member.urgent).await?;
                }
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether two URLs name one target and number, and have an address in common.
fn share_a_portal(one: &str, other: &str) -> bool {
    let [(ours, our_unit), (theirs, their_unit)] = [one, other].map(|url| {
        let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
        rest.split_once('/').unwrap_or((rest, ""))
    });
    our_unit == their_unit && ours.split(',').any(|portal| theirs.split(',').any(|it| it == portal))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_share_a_portal_only_at_the_same_port_target_and_number() {
        assert!(share_a_portal("iscsi://a:1,b:1/t/0", "iscsi://b:1/t/0"));
        assert!(share_a_portal("iscsi://a:1", "iscsi://b:1,a:1"));
        for other in ["iscsi://a:11/t/0", "iscsi://a:1/t/1", "iscsi://a:1/u/0", "iscsi://a:1"] {
            assert!(!share_a_portal("iscsi://a:1/t/0", other), "{other}");
        }
    }
}
