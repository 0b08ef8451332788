//! Reading and writing around sectors that the disk will not write.
//!
//! A write that fails there goes to spare sectors instead, and a table on the disk sends every later read
//! and write after it. So a bad sector fails no call and stops no node, whether it lies under a file's data,
//! an inode or a journal. The sectors that nodes coordinate through are not covered, nor is the superblock.
//!
//! A bad sector may still read, with its old contents, so nobody may go by an old table. Three rules see to that:
//!
//! 1. A spare has its contents before the table names it.
//! 2. The view changes after the table does, and before the write returns. If the writer dies first, or was
//!    replaying a journal, the end of that recovery changes the view.
//! 3. A node reads the table again whenever its view has changed. No message overtakes a view, so the node has
//!    the new table before it has the lock on what was written.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Disk, Error, Result, Swap};
use allmend_env::{Instant, failpoint, now, reached, sleep};
use allmend_format::remap::{Remap, RemapTable, SPARES_BESIDE_COPIES};
use allmend_format::{Feature, Features, InSector, SECTOR_BYTES, Sector, Superblock, VolumeId};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tokio::sync::Mutex;

use crate::sectors::read_errors::{MEMBER_PATIENCE, READS_MAX};
use crate::sectors::table_copy::TableCopy;
use crate::{Cluster, READ_PATIENCE, read_around_errors, read_steadily};

const SECTOR: u64 = SECTOR_BYTES as u64;

/// Lost sectors that are closer than this share a run of spares, since the table holds few runs.
const BLOCK_SECTORS: usize = allmend_format::BLOCK_BYTES / SECTOR_BYTES;

/// How many spares are tried for one run of bad sectors.
const SPARE_ATTEMPTS: usize = 3;

/// How often a write that the disk confirms and does not keep is made, before its sectors count as bad.
const WRITE_ATTEMPTS: usize = 3;

/// A spare is taken for good, and such a loss may pass. So it must also have lasted this long for each sector, and twice as long
/// for each loss that has lately cost spares.
const LOSS_PATIENCE: Duration = Duration::from_millis(25);
const LOSS_PATIENCE_MAX: Duration = Duration::from_secs(10);
const LOSSES_FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

/// A volume's disk, with its bad sectors replaced. Clones share their copy of the table.
#[derive(Clone)]
pub struct RemappedDisk {
    disk: Disk,
    shared: Rc<Shared>,
}

struct Shared {
    volume: VolumeId,
    table_offset: u64,
    /// As it was at the start. A member may learn of further features.
    superblock: Superblock,
    spares_offset: u64,
    /// `None` for a replay or `fsck`, whose sectors nobody else is using.
    cluster: Option<Cluster>,
    table: RefCell<RemapTable>,
    /// The view that this node had before it read `table`.
    read_in_view: Cell<Option<u64>>,
    /// Held while the table is read or changed, so that a slow read cannot bring an old one back.
    turn: Mutex<()>,
    /// When lost writes last cost spares, and how often they had lately.
    losses: Cell<Option<(Instant, u32)>>,
    /// Each command that is unanswered holds a clone.
    unanswered: Rc<()>,
}

impl RemappedDisk {
    /// For a member of `cluster`.
    pub fn of_member(disk: &Disk, superblock: &Superblock, cluster: &Cluster) -> Self {
        Self::new(disk, superblock, Some(cluster.clone()))
    }

    /// For a replay, or for whoever has the volume to itself. It reads the table once, at its first use.
    pub fn private(disk: &Disk, superblock: &Superblock) -> Self {
        Self::new(disk, superblock, None)
    }

    fn new(disk: &Disk, superblock: &Superblock, cluster: Option<Cluster>) -> Self {
        let shared = Shared {
            volume: superblock.volume,
            table_offset: superblock.remap_table_offset(),
            superblock: superblock.clone(),
            spares_offset: superblock.spare_area().start,
            cluster,
            table: RefCell::default(),
            read_in_view: Cell::new(None),
            turn: Mutex::new(()),
            losses: Cell::new(None),
            unanswered: Rc::new(()),
        };
        Self { disk: disk.clone(), shared: Rc::new(shared) }
    }

    /// The disk underneath, for all but reading, writing and unmapping.
    pub fn raw(&self) -> &Disk {
        &self.disk
    }

    /// See [`Disk::urgent`].
    #[must_use]
    pub fn urgent(&self) -> Self {
        Self { disk: self.disk.urgent(), shared: self.shared.clone() }
    }

    /// Whether the disk owes an answer to a command that went through this or a clone.
    pub fn is_awaited(&self) -> bool {
        Rc::strong_count(&self.shared.unanswered) > 1
    }

    /// See [`Disk::unmap`]. A spare is never unmapped.
    #[allmend_env::boxed]
    pub async fn unmap(&self, offset: u64, len: u64) -> Result<()> {
        let _unanswered = self.shared.unanswered.clone();
        self.disk.unmap(offset, len).await
    }

    /// Writes bytes that nobody will read, so that a thin disk maps their place. A bad sector is not worth a spare.
    #[allmend_env::boxed]
    pub async fn map(&self, offset: u64, filler: Bytes) -> Result<()> {
        let _unanswered = self.shared.unanswered.clone();
        match self.disk.write(offset, filler).await {
            Err(Error::Medium(_)) => Ok(()),
            written => written,
        }
    }

    /// See [`Disk::read`].
    #[allmend_env::boxed]
    pub async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        let _unanswered = self.shared.unanswered.clone();
        let Some(pieces) = self.locate(offset, len).await? else { return self.disk.read(offset, len).await };
        let reads =
            pieces.iter().map(|piece| self.disk.read(piece.start, (piece.end - piece.start) as usize));
        Ok(try_join_all(reads).await?.concat().into())
    }

    /// See [`Disk::read_data`].
    #[allmend_env::boxed]
    pub async fn read_data(&self, offset: u64, len: usize) -> Result<Bytes> {
        let _unanswered = self.shared.unanswered.clone();
        match self.locate(offset, len).await? {
            None => self.disk.read_data(offset, len).await,
            Some(_) => Box::pin(self.read(offset, len)).await,
        }
    }

    /// See [`Disk::write`]. It fails for a bad sector only if no spare can be had.
    #[allmend_env::boxed]
    pub async fn write(&self, offset: u64, mut data: Bytes) -> Result<()> {
        let _unanswered = self.shared.unanswered.clone();
        let Some(pieces) = self.locate(offset, data.len()).await? else {
            return self.write_piece(offset, data).await;
        };
        let write = |piece: Range<u64>| {
            self.write_piece(piece.start, data.split_to((piece.end - piece.start) as usize))
        };
        join_all(pieces.into_iter().map(write)).await.into_iter().collect()
    }

    /// Like [`Self::write`], for bytes whose older version would pass for sound. It reads them back, and writes them again if
    /// the disk has lost the write. Sectors that go on losing it are replaced. Nobody else may be writing there.
    #[allmend_env::boxed]
    pub async fn write_and_verify(&self, offset: u64, data: Bytes) -> Result<()> {
        let (began, mut attempts, mut moves) = (now(), 0, 0);
        while moves <= SPARE_ATTEMPTS {
            if self.write_and_look(offset, data.clone()).await? {
                return Ok(());
            }
            let lost = Box::pin(self.differing_sectors(offset, &data)).await?;
            let Some(first) = lost.first() else { return Ok(()) };
            attempts += 1;
            if attempts == 1 {
                tracing::error!(
                    "the disk has confirmed a write to sector {} and not kept it; see to the disk",
                    offset / SECTOR + *first as u64
                );
            }
            if attempts < WRITE_ATTEMPTS {
                continue;
            } else if !self.gives_up_on(lost.len(), began.elapsed()) {
                sleep(began.elapsed() / 8 + LOSS_PATIENCE).await;
                continue;
            }
            moves += 1;
            for run in lost.chunk_by(|left, right| right - left < BLOCK_SECTORS) {
                let skip = run[0] * SECTOR_BYTES;
                let part = data.slice(skip..(run[run.len() - 1] + 1) * SECTOR_BYTES);
                Box::pin(self.move_to_spares(offset + skip as u64, part)).await?;
            }
        }
        Err(Error::Medium(format!("it does not keep what is written from sector {} on", offset / SECTOR)))
    }

    /// Whether so many `sectors`, whose writes have been lost for so long, are to get spares now.
    fn gives_up_on(&self, sectors: usize, lost_for: Duration) -> bool {
        let recent = self.shared.losses.get().filter(|(last, _)| last.elapsed() < LOSSES_FORGOTTEN_AFTER);
        let count = recent.map_or(0, |(_, count)| count);
        let patience =
            LOSS_PATIENCE.saturating_mul(2_u32.saturating_pow(count).saturating_mul(sectors as u32));
        let is_overdue = lost_for >= patience.min(LOSS_PATIENCE_MAX);
        if is_overdue {
            self.shared.losses.set(Some((now(), count + 1)));
        }
        is_overdue
    }

    /// See [`Disk::write_and_look`]. Nothing is seen of a write that involves spares.
    async fn write_and_look(&self, offset: u64, data: Bytes) -> Result<bool> {
        let _unanswered = self.shared.unanswered.clone();
        if self.locate(offset, data.len()).await?.is_some() {
            return self.write(offset, data).await.map(|()| false);
        }
        match self.disk.write_and_look(offset, data.clone()).await {
            Err(refusal @ Error::Medium(_)) => {
                Box::pin(self.write_around(offset, data, refusal)).await.map(|()| false)
            }
            written => written,
        }
    }

    /// Which sectors of `data` the disk steadily gives otherwise. One that it cannot read misleads nobody.
    async fn differing_sectors(&self, offset: u64, data: &[u8]) -> Result<Vec<usize>> {
        let read = async |offset, len| self.read(offset, len).await;
        let mut differing = Vec::from_iter(0..data.len() / SECTOR_BYTES);
        for _ in 0..READS_MAX {
            let found = read_around_errors(&read, offset, data.len(), Default::default()).await?;
            let (found_sectors, sectors) = (found.bytes.as_chunks::<SECTOR_BYTES>().0, data.as_chunks().0);
            differing.retain(|at| {
                found_sectors[*at] != sectors[*at]
                    && !found.unreadable.contains(&(offset + *at as u64 * SECTOR))
            });
            if differing.is_empty() {
                break;
            }
        }
        Ok(differing)
    }

    /// Has spares hold `data` for the sectors at `offset`, as far as there are any.
    async fn move_to_spares(&self, offset: u64, mut data: Bytes) -> Result<()> {
        let whole = offset..offset + data.len() as u64;
        for piece in self.locate(offset, data.len()).await?.unwrap_or_else(|| vec![whole]) {
            self.replace(piece.start / SECTOR, data.split_to((piece.end - piece.start) as usize)).await?;
        }
        Ok(())
    }

    /// Writes a place that could not be read. Spares replace the sectors that cannot be read even afterwards, as far
    /// as there are spares.
    #[allmend_env::boxed]
    pub async fn write_readably(&self, offset: u64, data: Bytes) -> Result<()> {
        self.write(offset, data.clone()).await?;
        let read = async |offset, len| self.read(offset, len).await;
        for bad in read_around_errors(&read, offset, data.len(), Default::default()).await?.unreadable {
            let skip = (bad - offset) as usize;
            self.move_to_spares(bad, data.slice(skip..skip + SECTOR_BYTES)).await?;
        }
        Ok(())
    }

    /// Whether the sector at `offset`, which has just been written through this, has gone to a spare.
    pub fn is_replaced(&self, offset: u64) -> bool {
        let table = self.shared.table.borrow();
        !table.entries.is_empty()
            && table.locate(offset..offset + SECTOR, self.shared.spares_offset)[0].start != offset
    }

    /// Where the `len` bytes at `offset` lie. `None` if they are in their own place.
    async fn locate(&self, offset: u64, len: usize) -> Result<Option<Vec<Range<u64>>>> {
        let view = self.shared.cluster.as_ref().map_or(0, |cluster| cluster.view().number);
        if self.shared.read_in_view.get() < Some(view) {
            Box::pin(self.catch_up(view)).await?;
        }
        let table = self.shared.table.borrow();
        if table.entries.is_empty() {
            return Ok(None);
        }
        let bytes = offset..offset + len as u64;
        Ok(Some(table.locate(bytes.clone(), self.shared.spares_offset)).filter(|pieces| *pieces != [bytes]))
    }

    /// Gets a table that was read after this node had learnt of `view`.
    async fn catch_up(&self, view: u64) -> Result<()> {
        let _turn = self.shared.turn.lock().await;
        if self.shared.read_in_view.get() < Some(view) {
            let table = self.read_table_or_copy().await?;
            self.shared.table.replace(table);
            self.shared.read_in_view.set(Some(view));
        }
        Ok(())
    }

    fn features(&self) -> Features {
        self.shared.cluster.as_ref().map_or(self.shared.superblock.features, Cluster::features)
    }

    fn has_copy(&self) -> bool {
        self.features().is_active(Feature::TableCopy)
    }

    fn copy(&self) -> TableCopy {
        TableCopy::of(&self.shared.superblock, self.features())
    }

    /// Fails if the spares are in use that [`Feature::SeparateCopies`] needs.
    pub async fn check_room_for_copies(&self) -> Result<()> {
        match self.read_table().await?.0.spares_taken {
            ..=SPARES_BESIDE_COPIES => Ok(()),
            _ => Err(Error::Invalid(
                "too few spare sectors are left for separate-copies; leave it out, and replace the disk"
                    .into(),
            )),
        }
    }

    async fn read_table_or_copy(&self) -> Result<RemapTable> {
        if self.has_copy() {
            let problem = match self.read_table_within(Duration::ZERO).await {
                Err(Error::Invalid(problem)) => problem,
                read => return read.map(|(table, _)| table),
            };
            if let Some(table) = self.copy().read(&self.disk.urgent()).await? {
                reached("the copy of the table of bad sectors was used");
                tracing::error!("going by its copy, since {problem}");
                return Ok(table);
            }
        }
        Ok(self.read_table().await?.0)
    }

    /// Writes the table as it is, and its copy. It comes before the copy begins to count.
    #[allmend_env::boxed]
    pub async fn write_both_tables(&self) -> Result<()> {
        self.edit(|_| ()).await?;
        self.copy().renew(&self.disk, async || Ok(self.read_table().await?.0)).await
    }

    /// Gives the copy the entries that a dead node has made and not copied. It comes before that node's locks are let go.
    #[allmend_env::boxed]
    pub async fn complete_copy(&self) -> Result<()> {
        self.locate(0, SECTOR_BYTES).await?;
        let entries = self.shared.table.borrow().entries.clone();
        // A copy that cannot be read misleads nobody, and must not stop a recovery.
        if entries.is_empty() || self.copy().read(&self.disk).await?.is_none_or(|it| it.entries == entries) {
            return Ok(());
        }
        self.edit(|_| ()).await?;
        self.update_copy_if_it_counts().await
    }

    /// It tries in any case, since the feature may be about to become active.
    async fn update_copy_if_it_counts(&self) -> Result<()> {
        match self.copy().update(&self.disk, async || Ok(self.read_table().await?.0)).await {
            Err(Error::Medium(_)) if !self.has_copy() => Ok(()),
            updated => updated,
        }
    }

    /// It fails with no [`Error::Medium`], which a caller would take for the loss of the block that it asked for.
    async fn read_table(&self) -> Result<(RemapTable, Sector)> {
        self.read_table_within(if self.shared.cluster.is_some() { MEMBER_PATIENCE } else { READ_PATIENCE })
            .await
    }

    async fn read_table_within(&self, patience: Duration) -> Result<(RemapTable, Sector)> {
        let Shared { volume, table_offset, .. } = *self.shared;
        // Every read and write waits for this one.
        let read = async |offset, len| self.disk.urgent().read(offset, len).await;
        let once = async || read_around_errors(&read, table_offset, SECTOR_BYTES, patience).await;
        let has_copy = self.has_copy();
        let decode = |bytes: &[u8]| RemapTable::read(&bytes.as_chunks().0[0], volume);
        let Some(read) = read_steadily(once, |bytes| decode(bytes).is_some()).await? else {
            return Err(Error::Protocol("the table of bad sectors reads differently every time".into()));
        };
        let is_blank = RemapTable::decode(&read.bytes.as_chunks().0[0], volume, 0).is_none();
        let problem = match decode(&read.bytes) {
            _ if !read.unreadable.is_empty() => format!("is unreadable, at sector {}", table_offset / SECTOR),
            Some(_) if is_blank && has_copy => "is gone".to_owned(),
            Some(table) => return Ok((table, read.bytes.as_chunks().0[0])),
            None => "is damaged".to_owned(),
        };
        Err(Error::Invalid(format!(
            "the table of bad sectors {problem}; unmount everywhere and run `allmend fsck --repair`"
        )))
    }

    async fn write_piece(&self, offset: u64, data: Bytes) -> Result<()> {
        match self.disk.write(offset, data.clone()).await {
            Err(refusal @ Error::Medium(_)) => Box::pin(self.write_around(offset, data, refusal)).await,
            written => written,
        }
    }

    /// Writes `data` sector by sector, and moves those that fail to spares.
    async fn write_around(&self, offset: u64, data: Bytes, refusal: Error) -> Result<()> {
        // This waits while the disk fails everything, which says nothing about these sectors.
        self.read_table_or_copy().await?;
        let part =
            |first: usize, count: usize| data.slice(first * SECTOR_BYTES..(first + count) * SECTOR_BYTES);
        let write = |index| self.disk.write(offset + index as u64 * SECTOR, part(index, 1));
        let mut bad = Vec::new();
        for (index, written) in (0..).zip(join_all((0..data.len() / SECTOR_BYTES).map(write)).await) {
            match written {
                Err(Error::Medium(_)) => bad.push(index),
                written => written?,
            }
        }
        for run in bad.chunk_by(|left, right| left + 1 == *right) {
            let first = offset / SECTOR + run[0] as u64;
            if !self.replace(first, part(run[0], run.len())).await? {
                tracing::error!("the disk cannot write sector {first}, and no spare can take its place");
                return Err(refusal);
            }
        }
        Ok(())
    }

    /// Writes `data` to spares that stand for the sectors from `bad` on. False if none can be had.
    async fn replace(&self, bad: u64, data: Bytes) -> Result<bool> {
        let sectors = data.len() as u64 / SECTOR;
        for _ in 0..SPARE_ATTEMPTS {
            // A change that only seemed to miscompare is made twice, which wastes spares and does no harm.
            let Some(taken) = self.edit(|table| table.spares_taken += sectors).await? else { break };
            if taken.spares_taken > SPARES_BESIDE_COPIES
                && self.features().is_announced(Feature::SeparateCopies)
            {
                break;
            }
            // No entry is made that the copy could not take.
            self.update_copy_if_it_counts().await?;
            let remap = Remap { bad, sectors, spare: taken.spares_taken - sectors };
            let place = self.shared.spares_offset + remap.spare * SECTOR;
            match self.disk.write(place, data.clone()).await {
                Err(Error::Medium(_)) => continue,
                written => written?,
            }
            failpoint("cluster.remap.before_entry").await;
            let is_listed = |it: &Remap| (it.spare..it.spare + it.sectors).contains(&remap.spare);
            let list = |table: &mut RemapTable| {
                if !table.entries.iter().any(is_listed) {
                    table.push(remap);
                }
            };
            let Some(RemapTable { spares_taken, .. }) = self.edit(list).await? else { break };
            failpoint("cluster.remap.before_view").await;
            let copied = self.update_copy_if_it_counts().await;
            if let Some(cluster) = &self.shared.cluster {
                cluster.advance_view().await.map_err(|_| Error::Fenced)?;
            }
            copied?;
            reached("a bad sector was replaced");
            tracing::error!(
                "the disk cannot write {sectors} sectors from {bad} on, and spares now take their place \
                 ({spares_taken} are used); see to the disk"
            );
            return Ok(true);
        }
        Ok(false)
    }

    /// Applies `change` to the table on the disk, as often as it takes. `None` if the result does not fit.
    async fn edit(&self, change: impl Fn(&mut RemapTable)) -> Result<Option<RemapTable>> {
        let _turn = self.shared.turn.lock().await;
        loop {
            let (mut table, old) = self.read_table().await?;
            change(&mut table);
            if !table.is_sound() {
                return Ok(None);
            }
            // Even if nothing changes, this makes what was read durable.
            let new = table.encode(self.shared.volume, 0);
            if self.disk.compare_and_write(self.shared.table_offset, &old, &new).await? == Swap::Done {
                self.shared.table.replace(table.clone());
                return Ok(Some(table));
            }
        }
    }
}
