//! Finds the nodes from the disk, and asks each for its report.
//!
//! Neither a silent node nor a silent disk holds a round up for long, since those are the times
//! when somebody is looking.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use allmend_cluster::{SlotState, SlotStatus, Status, Visit};
use allmend_device::Disk;
use allmend_env::{timeout, wall_clock};
use allmend_format::{NodeId, Superblock};
use futures::future::join_all;

use crate::picture::{Gone, Sighting};
use crate::report::Report;
use crate::{Capacity, Picture};

const NODE_PATIENCE: Duration = Duration::from_secs(1);
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// Watches one volume. It only reads the disk, and is no member of the cluster.
pub struct Observer {
    disk: Disk,
    superblock: Superblock,
    status: Status,
    /// The nodes that answered in the last round, and what they said.
    answered: BTreeMap<NodeId, (Visit, Report)>,
}

impl Observer {
    /// Takes a first look, against which the next one's rates are measured.
    #[allmend_env::boxed]
    pub async fn start(disk: Disk, superblock: Superblock) -> Result<Self, allmend_cluster::Error> {
        let status = allmend_cluster::status(&disk, &superblock).await?;
        let mut observer = Self { disk, superblock, status, answered: BTreeMap::new() };
        observer.ask_all().await;
        Ok(observer)
    }

    /// What is happening now, with rates since the last look.
    #[allmend_env::boxed]
    pub async fn look(&mut self) -> Picture {
        let status = timeout(DISK_PATIENCE, allmend_cluster::status(&self.disk, &self.superblock)).await;
        let trouble = match status {
            Ok(Ok(status)) => {
                self.status = status;
                None
            }
            Ok(Err(error)) => Some(format!("cannot read the disk: {error}")),
            Err(_) => Some("the disk does not answer".to_owned()),
        };
        let capacity = match trouble {
            None => timeout(DISK_PATIENCE, Capacity::read(&self.disk)).await.ok().flatten(),
            Some(_) => None,
        };
        let sightings = self.ask_all().await;
        let gone = Gone::among(&self.status.slots, wall_clock());
        Picture { capacity, gone, ..Picture::new(self.status.volume.clone(), trouble, &sightings) }
    }

    async fn ask_all(&mut self) -> Vec<Sighting> {
        let mut before = std::mem::take(&mut self.answered);
        let superblock = &self.superblock;
        let taken = self.status.slots.iter().filter(|slot| slot.state != SlotState::Free);
        let answers = join_all(taken.map(|slot| {
            let node = slot.node();
            let (visit, earlier) = before.remove(&node).unzip();
            async move {
                let answer = timeout(NODE_PATIENCE, ask(superblock, node, slot, visit)).await;
                (node, slot, earlier, answer.ok().and_then(Result::ok))
            }
        }));
        let sightings = answers.await.into_iter().map(|(node, slot, earlier, answer)| {
            let report = answer.as_ref().map(|(_, report)| report.clone());
            self.answered.extend(answer.map(|answer| (node, answer)));
            Sighting { node, name: slot.name.clone(), state: slot.state, earlier, report }
        });
        sightings.collect()
    }
}

async fn ask(
    superblock: &Superblock,
    node: NodeId,
    slot: &SlotStatus,
    visit: Option<Visit>,
) -> io::Result<(Visit, Report)> {
    let mut visit = match visit {
        Some(visit) => visit,
        None => Visit::open(superblock, node, slot.address.ok_or(io::ErrorKind::NotFound)?).await?,
    };
    let report = serde_json::from_slice(&visit.ask(allmend_cluster::Channel::Report, &[]).await?)?;
    Ok((visit, report))
}
