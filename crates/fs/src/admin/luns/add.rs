//! Adding a LUN to a mounted volume.
//!
//! 1. The command takes the LUN, tries it, labels it and gives it the volume's sentinel.
//! 2. Every member shows that it can reach it, or the attempt ends with the volume unchanged.
//! 3. A new table maps addresses to it, and every member registers there or is fenced.
//! 4. The volume grows into those addresses, as on a disk that has been enlarged.
//!
//! Each step leaves a sound volume, and adding again finishes what a crash cut short.

use allmend_cluster::{SlotState, check_can_fence, run_trials};
use allmend_device::Disk;
use allmend_env::failpoint;
use allmend_format::luns::{Label, Lun, LunTable, Role};
use allmend_format::{GrowthError, Superblock};
use allmend_luns::{Luns, describe, first_of, read_label, write_table};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::super::features::refuse_older_nodes;
use super::super::orders::Agent;
use super::{is_lun, luns_of, stage_table};
use crate::enlist::{self, Prospect};
use crate::peers::{Channel, Question};
use crate::volume::NoAnswer;
use crate::{Fs, VolumeError, read_either_place, read_superblock};

/// The first version of the protocol whose speakers know several LUNs.
const PROTOCOL: u16 = 13;

const CAN_REACH: Question<Newcomer, Result<(), String>> = Question::new(Channel::ReachLun).since(PROTOCOL);

/// A LUN that is ready to be added, or has been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Newcomer {
    /// Its place among the volume's LUNs.
    pub index: usize,
    lun: Lun,
    bytes: u64,
}

/// Makes the LUN at `url` ready to be added to the volume on `disk`, which is then to have `slots`. What it holds is
/// destroyed only if `force` is set, and nodes that are silent there are taken for dead only with `assume_dead`.
#[allmend_env::boxed]
pub async fn prepare_lun(
    disk: &Disk,
    url: &str,
    slots: Option<u16>,
    force: bool,
    assume_dead: bool,
) -> Result<Newcomer, VolumeError> {
    let (luns, volume) = (luns_of(disk)?, read_superblock(disk).await?);
    volume.features.check_writable()?;
    let table = table_of(luns, disk, &volume);
    if let Some(index) = table.luns.iter().position(|lun| lun.url == url).filter(|index| *index > 0) {
        return Ok(Newcomer { index, lun: table.luns[index].clone(), bytes: 0 });
    }
    let index = table.luns.len();
    let new = luns.connect(index, url).await?;
    match table.luns.iter().position(|lun| is_lun(&new, lun)) {
        Some(0) => return Err(VolumeError::Lun("it is the volume's first LUN".to_owned())),
        Some(index) => return Ok(Newcomer { index, lun: table.luns[index].clone(), bytes: 0 }),
        None if new.names().is_empty() && is_of(&volume, &new, index).await? => {
            return Err(VolumeError::Lun("it has no name, and may be one of the volume's own".to_owned()));
        }
        None => {}
    }
    let newcomer = Newcomer { index, lun: describe(&new), bytes: new.capacity_bytes() };
    let prospect = Prospect::new(new.clone())?;
    extension(luns, &volume, &table, Some(&newcomer), slots)?;
    refuse_older_nodes(disk, &volume, PROTOCOL).await?;
    let status = allmend_cluster::status(disk, &volume).await?;

    let label = Label { volume: volume.volume, index: index as u16, role: Role::Member };
    // An earlier attempt has got that far, and its order may be on its way.
    if read_label(&new).await? != Some(label) {
        prospect.check(force, assume_dead).await?;
        prospect.take(force).await?;
        failpoint("fs.luns.add.before_label").await;
        prospect.wipe_and_label(label).await?;
    }
    failpoint("fs.luns.add.before_sentinel").await;
    enlist::leave_to_sentinel(&new, &luns.connect(index, url).await?, status.sentinel).await?;
    let nodes = status.slots.iter().filter(|slot| slot.state != SlotState::Free).count();
    if nodes > 0
        && let (_, Some(room)) = run_trials(&luns.connect(index, url).await?, nodes).await?
        && room.nodes() < nodes
    {
        return Err(VolumeError::Lun(format!(
            "it has registrations for {} nodes, and {nodes} are mounted; raise the array's limit",
            room.nodes()
        )));
    }
    failpoint("fs.luns.add.before_order").await;
    Ok(newcomer)
}

/// Has a mounted node add `newcomer`. False if no node lives, and only then may the caller mount the volume to do it.
#[allmend_env::boxed]
pub async fn order_lun(disk: &Disk, newcomer: &Newcomer, slots: Option<u16>) -> Result<bool, VolumeError> {
    let Some(agent) = Agent::find(disk).await? else { return Ok(false) };
    tracing::info!("node {} ({}) is adding the LUN", agent.slot.node(), agent.slot.name);
    agent.order(Channel::AddLun, &(newcomer, slots)).await.map(|()| true)
}

/// Whether `lun` says that it is one of the first `count` of `volume`.
async fn is_of(volume: &Superblock, lun: &Disk, count: usize) -> Result<bool, VolumeError> {
    let is_own =
        |it: Label| it.volume == volume.volume && it.role == Role::Member && usize::from(it.index) < count;
    Ok(read_label(lun).await?.is_some_and(is_own)
        || read_either_place(lun).await.is_ok_and(|it| it.volume == volume.volume))
}

fn table_of(luns: &Luns, disk: &Disk, volume: &Superblock) -> LunTable {
    luns.table().unwrap_or_else(|| LunTable::of_one(volume, describe(first_of(disk))))
}

/// The table with all the room that the LUNs have, and the superblock that goes with it. It fails unless the volume can
/// then have `slots`, and gains by the `newcomer`.
fn extension(
    luns: &Luns,
    volume: &Superblock,
    table: &LunTable,
    newcomer: Option<&Newcomer>,
    slots: Option<u16>,
) -> Result<(Superblock, LunTable), VolumeError> {
    let reached = luns.each();
    let size =
        |index| reached.get(index).map_or(table.bytes_needed_of(index), |lun: &Disk| lun.capacity_bytes());
    let (mut next, mut sizes) = (table.clone(), Vec::from_iter((0..table.luns.len()).map(size)));
    if let Some(Newcomer { lun, bytes, .. }) = newcomer {
        next.luns.push(lun.clone());
        sizes.push(*bytes);
    }
    let next = next.extended(&sizes);
    let extended = volume.on_luns(&next)?;
    let grown = extended.laid_out(0, slots)?;
    match newcomer {
        Some(_) if (grown.groups, grown.slots) != (volume.groups, volume.slots) => Ok((extended, next)),
        Some(_) if grown.groups == grown.groups_limit() => Err(GrowthError::Largest.into()),
        Some(_) => Err(VolumeError::Lun(format!(
            "it is smaller than the steps of {} MiB in which the volume grows",
            allmend_format::BlockAddr(volume.group_blocks.into()).offset().div_ceil(1 << 20)
        ))),
        None => Ok((extended, next)),
    }
}

impl Fs {
    /// Adds `newcomer`, unless the volume has it, and gives the volume `slots` in all and the rest for files.
    #[allmend_env::boxed]
    pub async fn add_lun(&self, newcomer: &Newcomer, slots: Option<u16>) -> Result<(), VolumeError> {
        self.change_superblock(async {
            let (disk, Newcomer { index, lun, .. }) = (self.disk.raw(), newcomer);
            let table = table_of(luns_of(disk)?, disk, &self.superblock);
            match table.luns.get(*index) {
                Some(known) if known == lun => {}
                None if *index == table.luns.len() => {
                    refuse_older_nodes(disk, &self.superblock, PROTOCOL).await?;
                    self.check_all_reach(newcomer).await?;
                    self.extend_luns(Some(newcomer), slots).await?;
                    tracing::info!("the volume has LUN {index}, at {}", lun.url);
                }
                _ => return Err(VolumeError::Unfinished("another LUN has just been added".to_owned())),
            }
            self.grow_alone(slots).await
        })
        .await
    }

    /// Maps addresses to all the room that the LUNs have. Nothing lies there yet.
    pub(in crate::admin) async fn extend_luns(
        &self,
        newcomer: Option<&Newcomer>,
        slots: Option<u16>,
    ) -> Result<(), VolumeError> {
        let (disk, luns) = (self.disk.raw(), luns_of(self.disk.raw())?);
        let (volume, present): (&Superblock, _) = (&self.superblock, luns.table());
        let (extended, next) = extension(luns, volume, &table_of(luns, disk, volume), newcomer, slots)?;
        if present.as_ref() != Some(&next) {
            stage_table(disk, volume, present.as_ref(), &next).await?;
            self.publish(&extended).await?;
            failpoint("fs.luns.after_publishing").await;
        }
        Ok(write_table(disk, volume, 1, &next).await?)
    }

    async fn check_all_reach(&self, newcomer: &Newcomer) -> Result<(), VolumeError> {
        let ask = async |node| {
            let why = match self.ask(node, CAN_REACH, newcomer).await {
                Ok(Ok(())) | Err(NoAnswer::Gone) => return Ok(()),
                Ok(Err(why)) => why,
                Err(NoAnswer::TooOld) => return Err(VolumeError::Outdated(vec![format!("node {node}")])),
                Err(_) => "it gives no answer".to_owned(),
            };
            Err(VolumeError::Unfinished(format!("node {node} cannot use the LUN: {why}")))
        };
        join_all(self.members().into_iter().map(ask)).await.into_iter().collect()
    }

    async fn try_reach(&self, Newcomer { index, lun, bytes }: &Newcomer) -> Result<(), VolumeError> {
        failpoint("fs.luns.add.before_reaching").await;
        let disk = luns_of(self.disk.raw())?.connect(*index, &lun.url).await?;
        let label = Label { volume: self.superblock.volume, index: *index as u16, role: Role::Member };
        if !is_lun(&disk, lun) || read_label(&disk).await? != Some(label) || disk.capacity_bytes() < *bytes {
            return Err(VolumeError::Lun(format!("there, {} leads to another LUN", lun.url)));
        }
        if !disk.is_reserved().await? {
            return Err(VolumeError::Lun("it has lost its reservation".to_owned()));
        }
        Ok(check_can_fence(&disk).await?)
    }

    /// Adds a LUN when `allmend lun add` asks, and tries one when another member does.
    pub(crate) fn serve_luns(&self) {
        self.serve_orders(Channel::AddLun, async |fs, (newcomer, slots)| fs.add_lun(&newcomer, slots).await);
        self.serve(CAN_REACH, async |fs, _, newcomer| {
            fs.try_reach(&newcomer).await.map_err(|it| it.to_string())
        });
    }
}
