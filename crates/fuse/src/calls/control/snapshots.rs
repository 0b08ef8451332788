//! The attributes through which `allmend snapshot` reaches the node.
//!
//! An order is carried out by a `getxattr`, for which the kernel locks no directory, so no other call waits for it.

use allmend_fs::{SnapshotError, SnapshotList};
use rustix::io::Errno;

use crate::calls::Adapter;
use crate::protocol::request::Request;

/// The start of the names that stand for orders, on any file of the mount.
const PREFIX: &str = "system.allmend.snapshot.";

/// What the command asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "as the command has them")]
pub enum SnapshotOrder {
    Create,
    Delete,
    Hold,
    Release,
    List,
}

/// What it is told: all snapshots for a list, the new one for a creation, and otherwise none.
pub type SnapshotAnswer = Result<SnapshotList, SnapshotError>;

impl SnapshotOrder {
    /// The name of the attribute whose value is the outcome, as a [`SnapshotAnswer`] in postcard.
    pub fn attribute(self, name: &str) -> String {
        format!("{PREFIX}{}.{name}", format!("{self:?}").to_lowercase())
    }

    /// The order that an attribute stands for, and the snapshot's name.
    pub(in crate::calls) fn of(attribute: &[u8]) -> Option<(Self, &str)> {
        attribute.strip_prefix(PREFIX.as_bytes())?;
        let attribute = str::from_utf8(attribute).ok()?;
        let all = [Self::Create, Self::Delete, Self::Hold, Self::Release, Self::List];
        all.into_iter().find_map(|order| Some((order, attribute.strip_prefix(&order.attribute(""))?)))
    }
}

impl Adapter {
    /// A caller with no `room` would ask again, so nothing is done for him.
    pub(in crate::calls) async fn order_snapshot(
        &self,
        (order, name): (SnapshotOrder, &str),
        room: u32,
        request: &Request,
    ) -> Result<Vec<u8>, Errno> {
        if order != SnapshotOrder::List {
            self.expect_administrator(request)?;
            if self.refuses_changes.get() {
                return Err(Errno::ROFS);
            } else if room == 0 {
                return Err(Errno::INVAL);
            }
        }
        let none = |()| SnapshotList::default();
        let answer: SnapshotAnswer = match order {
            SnapshotOrder::Create => self
                .fs
                .create_snapshot(name)
                .await
                .map(|it| SnapshotList { snapshots: vec![it], kept_blocks: 0 }),
            SnapshotOrder::Delete => self.fs.delete_snapshot(name).await.map(none),
            SnapshotOrder::Hold => self.fs.hold_snapshot(name, true).await.map(none),
            SnapshotOrder::Release => self.fs.hold_snapshot(name, false).await.map(none),
            SnapshotOrder::List => self.fs.list_snapshots().await,
        };
        Ok(postcard::to_stdvec(&answer).expect("it is plain data"))
    }
}
