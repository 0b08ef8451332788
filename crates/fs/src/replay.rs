//! The step of a recovery that replays a dead node's journal, and finds room for that on a full thin disk.
//!
//! The room comes from the dead node's own reserve, then from the members' reserves, and last from the journals that
//! hold nothing: those of the free slots, and this node's. None of that needs a lock of the file system, since the
//! keepers of any lock may be among the dead.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_cluster::{Fenced, Replay};
use allmend_device::Disk;
use allmend_env as env;
use allmend_format::Superblock;
use allmend_journal::{Error as JournalError, Replayed, replay, unmap_if_closed};
use futures::FutureExt;

use crate::{Fs, VolumeError, read_superblock};

const NO_ROOM: Result<Replayed, JournalError> = Err(JournalError::Disk(allmend_device::Error::NoSpace));

/// How long the other nodes have to make room on a thin disk, before a replay is tried again.
const REPLAY_PAUSE: Duration = Duration::from_millis(200);

/// What the cluster calls once a dead node is fenced. `mounted` is empty until this node has joined.
pub(crate) fn replayer(disk: Disk, mounted: Rc<RefCell<Weak<Fs>>>) -> Replay {
    Rc::new(move |fenced| {
        let (disk, mounted) = (disk.clone(), mounted.borrow().clone());
        async move {
            let superblock =
                superblock_for_replay(&disk, &mounted).await.map_err(|error| error.to_string())?;
            superblock.features.check_writable().map_err(|error| error.to_string())?;
            let replayed = replay_making_room(&disk, &superblock, &fenced, &mounted).await;
            let Replayed { journal_bytes, blocks } = replayed.map_err(|error| error.to_string())?;
            tracing::info!(
                "node {}: replayed {journal_bytes} bytes of journal into {blocks} blocks",
                fenced.node()
            );
            Ok(())
        }
        .boxed_local()
    })
}

/// A member tries until there is room. One that has yet to join gives up, since it cannot ask the members for theirs, and
/// would only keep them from the replay.
async fn replay_making_room(
    disk: &Disk,
    superblock: &Superblock,
    fenced: &Fenced,
    mounted: &Weak<Fs>,
) -> Result<Replayed, VolumeError> {
    let mut replayed = replay(disk, superblock, fenced).await;
    let mut has_asked = false;
    while replayed == NO_ROOM {
        let Some(fs) = mounted.upgrade() else {
            unmap_free_slots(disk, superblock, fenced).await?;
            return Ok(replay(disk, superblock, fenced).await?);
        };
        tracing::error!("the thin disk has no room to replay node {}; enlarge its storage", fenced.node());
        fs.ask_for_room_on_disk();
        if std::mem::replace(&mut has_asked, true) {
            while fs.journal.unmap_spent().await.is_ok_and(|bytes| bytes > 0) {}
            unmap_free_slots(disk, superblock, fenced).await?;
        }
        drop(fs);
        env::sleep(REPLAY_PAUSE).await;
        replayed = replay(disk, superblock, fenced).await;
    }
    Ok(replayed?)
}

async fn unmap_free_slots(disk: &Disk, superblock: &Superblock, fenced: &Fenced) -> Result<(), VolumeError> {
    let unmap = async |slot| {
        if let Err(error) = unmap_if_closed(disk, superblock, slot).await {
            tracing::warn!("cannot give the storage of journal {slot} back to the disk: {error}");
        }
    };
    Ok(fenced.borrow_free_slots(superblock.open_slots, unmap).await?)
}

/// A superblock that covers every slot and group that a dead node can have used.
///
/// A node that is still joining has not been told of the growth that the dead one knew of, and must ask the
/// disk. A member has heard of everything before it was opened, so it can do without.
async fn superblock_for_replay(disk: &Disk, mounted: &Weak<Fs>) -> Result<Superblock, VolumeError> {
    match (read_superblock(disk).await, mounted.upgrade()) {
        (Err(error), Some(fs)) if !matches!(error, VolumeError::Disk(allmend_device::Error::Fenced)) => {
            tracing::error!("replaying by the superblock in memory, since the disk's is of no use: {error}");
            Ok(Superblock::clone(&fs.superblock))
        }
        (read, _) => read,
    }
}
