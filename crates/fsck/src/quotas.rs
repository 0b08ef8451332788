//! The quota file, checked against the labels of the inodes.
//!
//! Counters hold nothing that the inodes do not imply, so a repair makes them anew. The limits cannot be worked out.
//! If the file that records them is damaged, a repair gives up all quotas, and takes their labels off the inodes.

use std::collections::BTreeMap;

use allmend_format::inode::Inode;
use allmend_format::item::{CONTENT, Mapping, XATTR_PLACE_KEYS};
use allmend_format::quota::{Amount, PAGES_MAX, Quota, QuotaId, QuotaState};
use allmend_format::{Block, BlockAddr, BlockKind, Damage, FileId, Slot, Superblock};

use crate::census::{Census, FileNumber};
use crate::claims::Contested;
use crate::namespace::Namespace;
use crate::tree::{self, Visitor};
use crate::volume::{Volume, expect};
use crate::{Problem, Result, Subject};

/// What a sound quota file holds. It is empty if there is none.
#[derive(Default)]
pub(crate) struct Quotas {
    file: Option<FileId>,
    records: BTreeMap<QuotaId, Quota>,
    /// For each page that every slot has, where those lie, by slot.
    pub pages: Vec<Vec<BlockAddr>>,
    /// The files that are to get another label.
    proper_labels: BTreeMap<FileId, Option<QuotaId>>,
    /// The quotas that lie in another than their records say.
    proper_outers: BTreeMap<QuotaId, Option<QuotaId>>,
}

impl Quotas {
    /// Reads the quota file of a finished census, and notes in the census what is wrong.
    pub async fn check(
        volume: &Volume,
        census: &mut Census,
        namespace: &Namespace,
        contested: &[Contested],
    ) -> Result<Self> {
        let mut quotas = Self::default();
        if let Some(number) = census.quota_file {
            let is_whole = census.is_quota_file(number)
                && namespace.holder(number).is_none()
                && !census.flawed.contains(&number)
                && contested.iter().all(|lost| lost.file != number)
                && volume.superblock.features.may_have_quota_file();
            match if is_whole {
                Self::read(volume, &volume.fetch_known(census[number].id).await?).await?
            } else {
                None
            } {
                Some(read) => quotas = read,
                None => {
                    let detail = "its quota file is damaged; after a repair, every quota must be set again, and every trash enabled";
                    census.blame(FileNumber::ROOT, Problem::QuotaFile, detail);
                }
            }
        }
        quotas.check_labels(census);
        quotas.compare_labels(census, namespace);
        quotas.compare_nesting(census, namespace);
        quotas.check_counters(volume, census).await?;
        Ok(quotas)
    }

    /// Takes off the `inode` of `file` whatever refers to quotas that do not exist, and gives it the label of its tree.
    pub fn mend(&self, file: FileId, inode: &mut Inode) {
        inode.quota = self
            .proper_labels
            .get(&file)
            .copied()
            .unwrap_or(inode.quota.get())
            .filter(|id| self.is_counted(*id))
            .into();
        inode.inner_quota = inode.inner_quota.get().filter(|id| self.has_top(*id, file)).into();
        inode.set_quota_file(inode.quota_file().and(self.file));
    }

    /// What is to replace an item of `file` that is no part of its contents, if that is the record of a misplaced quota.
    pub fn mended_record(&self, file: FileId, key: u64, value: &[u8]) -> Option<Vec<u8>> {
        let quota = Quota::decode(value).ok().filter(|_| self.file == Some(file) && is_record(key))?;
        Some(Quota { outer: *self.proper_outers.get(&quota.id)?, ..quota }.encode())
    }

    /// Every page as it should be. The first slot has the totals.
    pub fn proper_pages(&self, superblock: &Superblock, census: &Census) -> impl Iterator<Item = Block> {
        self.all_pages().map(|(page, slot, addr)| {
            let mut block = Block::new(BlockKind::Counters, superblock.volume, addr, slot.into());
            for (id, amount) in census.charged.iter().filter(|(id, _)| slot == Slot(0) && id.page() == page) {
                block.set_counter(*id, *amount);
            }
            block
        })
    }

    /// `None` if what the file holds makes no sense.
    pub async fn read(volume: &Volume, inode: &Block) -> Result<Option<Self>> {
        let superblock = &volume.superblock;
        let mut items = QuotaFileItems { superblock, blocks: Vec::new(), records: Vec::new() };
        tree::walk(volume, inode, &mut items).await?;
        let Ok(records) = items.records.into_iter().collect::<Result<Vec<_>, _>>() else { return Ok(None) };
        // A crash may have left the last page laid out for only some of the slots. No quota is counted there yet.
        let pages = items.blocks.chunks_exact(superblock.slots_max.into()).map(<[_]>::to_vec).collect();
        let records = records.into_iter().map(|quota| (quota.id, quota)).collect();
        let quotas = Self { file: Some(inode.owner().as_file()), records, pages, ..Self::default() };
        Ok(quotas.records.keys().all(|id| quotas.is_counted(*id)).then_some(quotas))
    }

    pub fn is_counted(&self, id: QuotaId) -> bool {
        id.page() < self.pages.len()
    }

    fn has_top(&self, id: QuotaId, dir: FileId) -> bool {
        self.records.get(&id).is_some_and(|quota| quota.top == dir)
    }

    fn all_pages(&self) -> impl Iterator<Item = (usize, Slot, BlockAddr)> {
        (self.pages.iter().enumerate())
            .flat_map(|(page, addrs)| (0..).zip(addrs).map(move |(slot, addr)| (page, Slot(slot), *addr)))
    }

    /// Whether a directory can have `label` only from its parent. That is not so during a walk, nor for what one has missed
    /// of a quota that was going.
    pub fn must_be_handed_down(&self, label: Option<QuotaId>) -> bool {
        label.is_none_or(|id| self.records.get(&id).is_some_and(|it| it.state == QuotaState::Active))
            && self.are_at_rest()
    }

    fn are_at_rest(&self) -> bool {
        self.records.values().all(|quota| matches!(quota.state, QuotaState::Active | QuotaState::Retired))
    }

    /// A node finds the limits and the trash around a quota by its record, so that must name the quota which its top is charged
    /// to. It may lag during a walk, and while the top is in the trash.
    fn compare_nesting(&mut self, census: &mut Census, namespace: &Namespace) {
        let Some(quota_file) = census.quota_file.filter(|_| self.are_at_rest()) else { return };
        for &Quota { id, top, outer, .. } in self.records.values() {
            if let Some(number) = census.find(top)
                && (number == FileNumber::ROOT || namespace.holder(number).is_some())
                && census[number].inner_quota == Some(id)
                && census[number].quota != outer
                && !self.proper_labels.contains_key(&top)
            {
                let detail = format_args!("the record of its quota {id} does not name the quota around it");
                census.findings.note(Problem::QuotaLabel, top, detail);
                census.flawed.insert(quota_file);
                self.proper_outers.insert(id, census[number].quota.filter(|label| self.is_counted(*label)));
            }
        }
    }

    /// Finds the subtrees that lack the label of their tree. A file is judged only with its directory, since it may have had
    /// names in two trees. So a directory keeps its label until a round has mended the files.
    fn compare_labels(&mut self, census: &mut Census, namespace: &Namespace) {
        let inner = |dir: FileNumber| census[dir].inner_quota.filter(|id| self.has_top(*id, census[dir].id));
        // What each directory is to hand down. `None` if no path leads to it.
        let mut handed_down = BTreeMap::from([(FileNumber::ROOT, Some(inner(FileNumber::ROOT)))]);
        let mut wrong = Vec::new();
        for (number, file, _) in census.existing().filter(|_| !self.records.is_empty()) {
            let Some(holder) = namespace.holder(number) else { continue };
            let line =
                Vec::from_iter(namespace.ancestry(holder).take_while(|dir| !handed_down.contains_key(dir)));
            for dir in line.into_iter().rev() {
                let from_above = namespace.holder(dir).and_then(|above| handed_down[&above]);
                handed_down.insert(dir, from_above.map(|label| inner(dir).or(label)));
            }
            if let Some(proper) = handed_down[&holder].filter(|proper| *proper != file.quota)
                && (file.id.is_directory() || file.quota == inner(holder).or(census[holder].quota))
                && self.must_be_handed_down(file.quota)
            {
                wrong.push((number, file.id, proper));
            }
        }
        let has_files = wrong.iter().any(|(_, id, _)| !id.is_directory());
        for (number, id, proper) in wrong.into_iter().filter(|(_, id, _)| id.is_directory() != has_files) {
            census.blame(number, Problem::QuotaLabel, "it is not charged to the quota of its tree");
            self.proper_labels.insert(id, proper);
        }
    }

    /// A label without a record is no damage: a file may be made just as its quota goes. It is still counted.
    fn check_labels(&self, census: &mut Census) {
        let mislabelled = census.existing().filter_map(|(number, file, _)| {
            let uncounted = file.quota.filter(|id| !self.is_counted(*id));
            Some((number, uncounted.or(file.inner_quota.filter(|id| !self.has_top(*id, file.id)))?))
        });
        for (number, id) in mislabelled.collect::<Vec<_>>() {
            census.blame(
                number,
                Problem::QuotaLabel,
                format_args!("it names quota {id}, which does not exist"),
            );
        }
    }

    async fn check_counters(&self, volume: &Volume, census: &mut Census) -> Result<()> {
        let mut counted: BTreeMap<QuotaId, Amount> = BTreeMap::new();
        let fetched = volume.fetch(self.all_pages().map(|(_, _, addr)| addr)).await?;
        for ((page, slot, addr), fetched) in self.all_pages().zip(fetched) {
            match expect(fetched, BlockKind::Counters, slot) {
                Ok(block) => QuotaId::all()
                    .filter(|id| id.page() == page)
                    .for_each(|id| *counted.entry(id).or_default() += block.counter(id)),
                Err(fault) => {
                    let detail = format_args!("page {addr} of its quota counters: {fault}");
                    census.findings.note(Problem::BadBlock, Subject::Slot(slot), detail);
                }
            }
        }
        for (id, counted) in counted {
            let found = census.charged.get(&id).copied().unwrap_or_default();
            if counted != found {
                let subject = self.records.get(&id).map_or(Subject::Volume, |quota| quota.top.into());
                let detail = format_args!(
                    "quota {id} counts {} files in {} blocks, and there are {} in {}",
                    counted.files, counted.blocks, found.files, found.blocks
                );
                census.findings.note(Problem::QuotaCount, subject, detail);
            }
        }
        Ok(())
    }
}

/// Whether the quota file has a record at `key`, and not an attribute's name or a mapping.
fn is_record(key: u64) -> bool {
    !CONTENT.contains(&key) && !key.is_multiple_of(XATTR_PLACE_KEYS)
}

/// Collects the quota file's blocks, as far as they follow each other from its start, and its records.
struct QuotaFileItems<'a> {
    superblock: &'a Superblock,
    blocks: Vec<BlockAddr>,
    records: Vec<Result<Quota, Damage>>,
}

impl Visitor for QuotaFileItems<'_> {
    fn item(&mut self, key: u64, value: &[u8]) {
        if !CONTENT.contains(&key) {
            self.records.extend(is_record(key).then(|| Quota::decode(value)));
        } else if let Ok(Mapping { index, extent, written: true, .. }) =
            Mapping::decode(key, value, self.superblock)
            && index == self.blocks.len() as u64
        {
            let room = self.superblock.counter_page(PAGES_MAX, Slot(0)) - index;
            self.blocks.extend((0..extent.blocks.min(room)).map(|offset| extent.start + offset));
        }
    }
}
