//! What snapshots keep: the catalogue, the deadlists, and each file's chain of copies.
//!
//! A block that only snapshots have is claimed by its deadlist, and a stub by the first that lists a copy of its file. Every
//! copy that a snapshot leads to must be a sound inode, all of whose blocks are the live file's or are listed for it.
//!
//! A repair cuts off a file's damaged past, which then reads as an error. But if the catalogue or a deadlist is damaged, nothing
//! says which blocks the snapshots have. A repair then deletes them all.

use std::collections::{BTreeMap, BTreeSet};

use allmend_format::snapshot::{DeadKind, Death, Epoch, Item as Record};
use allmend_format::{Block, BlockAddr, BlockKind, Extent, FileId};

use crate::census::{Census, File, FileNumber};
use crate::claims::{Claim, Claimant, gaps, union};
use crate::contents::{Contents, Item};
use crate::volume::{Volume, expect};
use crate::{Findings, Problem, Result, data, tree};

/// What a walk has learnt of snapshots.
#[derive(Default)]
pub(crate) struct History {
    pub catalogue: Option<FileNumber>,
    deadlists: BTreeSet<FileNumber>,
    epochs: BTreeSet<Epoch>,
    deaths: BTreeMap<FileId, Vec<(FileNumber, Death)>>,
    /// The live files that point to a copy.
    pub heads: BTreeSet<FileNumber>,
    /// Whether a repair deletes all snapshots.
    pub is_lost: bool,
    /// The files whose past a repair cuts off: live ones, and the stubs as they are to be.
    pub cut: BTreeSet<FileNumber>,
    pub cut_stubs: Vec<Block>,
    /// How many of the claims are entered, since a census may be completed in two goes.
    claimed: BTreeSet<(FileNumber, u64)>,
    stubs: BTreeMap<FileId, Option<Block>>,
}

impl History {
    /// Whether `file` is the catalogue or a deadlist, and so needs neither a name nor a ledger's listing.
    pub fn holds(&self, file: FileNumber) -> bool {
        self.catalogue == Some(file) || self.deadlists.contains(&file)
    }
}

impl Census {
    /// Enters an item of the file `owner`, which says that it is the catalogue or a deadlist.
    pub fn record_history(&mut self, owner: FileNumber, record: Record) {
        let is_catalogue = self.history.catalogue == Some(owner);
        match record {
            // What a repair has left of deleted snapshots.
            _ if !self.history.holds(owner) => {}
            Record::Deadlist(_, file) if is_catalogue => {
                let number = self.enrol(file);
                self.history.deadlists.insert(number);
            }
            Record::Snapshot(snapshot) if is_catalogue => _ = self.history.epochs.insert(snapshot.epoch),
            Record::Epoch(_) if is_catalogue => {}
            Record::Death(death) if !is_catalogue => {
                self.history.deaths.entry(death.file).or_default().push((owner, death))
            }
            _ => self.lose_history(owner, "it has a record that belongs elsewhere"),
        }
    }

    /// Notes damage that leaves it unknown which blocks the snapshots have.
    pub fn lose_history(&mut self, file: FileNumber, detail: impl std::fmt::Display) {
        self.history.is_lost = true;
        self.flawed.insert(FileNumber::ROOT);
        let detail =
            format_args!("{detail}; a repair deletes all snapshots, so first copy what you need of them");
        self.findings.note(Problem::Snapshots, self[file].id, detail);
    }

    /// Claims what the deadlists list, and the stubs.
    pub async fn claim_history(&mut self, volume: &Volume) -> Result<()> {
        for (file, deaths) in &self.history.deaths {
            for (list, death) in
                deaths.iter().filter(|(list, it)| self.history.claimed.insert((*list, it.key())))
            {
                self.claims.extend(
                    death.dead.iter().map(|dead| Claim::new(dead.extent, Claimant::Snapshots(*list))),
                );
            }
            let has_copy =
                deaths.iter().flat_map(|(_, death)| &death.dead).any(|dead| dead.kind == DeadKind::Copy);
            if has_copy && !self.history.stubs.contains_key(file) {
                let stub = expect(volume.fetch_one(file.block()).await?, BlockKind::Copy, *file).ok();
                self.claims.extend(
                    stub.iter().map(|it| Claim::new(it.addr().into(), Claimant::Snapshots(deaths[0].0))),
                );
                self.history.stubs.insert(*file, stub);
            }
        }
        Ok(())
    }

    /// Judges the catalogue, the deadlists and every chain of a finished census.
    pub async fn judge_history(&mut self, volume: &Volume) -> Result<()> {
        for file in Vec::from_iter(self.history.catalogue.iter().chain(&self.history.deadlists).copied()) {
            if !self[file].is_history || self.flawed.contains(&file) {
                self.lose_history(file, "this record of snapshots is damaged");
            }
        }
        let is_left_over = |(number, file, _): &(_, &File, _)| {
            file.is_history && (self.history.is_lost || !self.history.holds(*number))
        };
        for file in Vec::from_iter(self.existing().filter(is_left_over).map(|(number, ..)| number)) {
            self.blame(file, Problem::Snapshots, "it is a record of snapshots that are lost");
        }
        let mut owned = BTreeMap::<FileNumber, Vec<Extent>>::new();
        for claim in &self.claims {
            if let Claimant::Metadata(file) | Claimant::Data(file) = claim.by()
                && self.history.heads.contains(&file)
            {
                owned.entry(file).or_default().push(claim.extent());
            }
        }
        for file in self.history.heads.clone() {
            let inode = volume.fetch_known(self[file].id).await?;
            if let Some(flaw) =
                self.check_chain(volume, inode, owned.remove(&file).unwrap_or_default()).await?
            {
                self.history.cut.insert(file);
                self.blame(file, Problem::Snapshots, flaw);
            }
        }
        for mut stub in std::mem::take(&mut self.history.stubs).into_values().flatten() {
            if let Some(flaw) = self.check_chain(volume, stub.clone(), Vec::new()).await? {
                self.findings.note(Problem::Snapshots, stub.owner().as_file(), flaw);
                stub.inode_mut().set_previous(None);
                self.history.cut_stubs.push(stub);
            }
        }
        Ok(())
    }

    /// What is wrong with the copies before `newer`, which `owns` some blocks. Bad data is noted at once.
    async fn check_chain(
        &mut self,
        volume: &Volume,
        mut newer: Block,
        mut owns: Vec<Extent>,
    ) -> Result<Option<String>> {
        let file = newer.owner().as_file();
        let deaths = self.history.deaths.get(&file).map_or(&[][..], |deaths| deaths);
        let listed = || deaths.iter().flat_map(|(_, death)| death.dead.iter().map(move |dead| (death, dead)));
        owns.extend(listed().map(|(_, dead)| dead.extent));
        owns.sort_unstable();
        let owns = union(owns.into_iter());
        while let Some(addr) = newer.inode().previous() {
            let is_this = |kind, start: BlockAddr| kind == DeadKind::Copy && start == addr;
            let Some((death, dead)) = listed().find(|(_, dead)| is_this(dead.kind, dead.extent.start)) else {
                return Ok(Some(format!("no deadlist has its copy in block {addr}")));
            };
            let copy = match expect(volume.fetch_one(addr).await?, BlockKind::Copy, file) {
                Ok(copy) if copy.born() == dead.born && death.epoch <= newer.born() => copy,
                Ok(_) => return Ok(Some(format!("its copy in block {addr} is out of order"))),
                Err(fault) => return Ok(Some(format!("its copy in block {addr}: {fault}"))),
            };
            // One that no snapshot has may have lost its blocks already.
            if self.history.epochs.range(death.span(dead)).next().is_some() {
                let (flaws, extents) = check_copy(volume, &copy).await?;
                if let Some(flaw) = flaws.described.first() {
                    return Ok(Some(format!("in its copy in block {addr}, {}", flaw.detail)));
                } else if let Some(gap) = extents.iter().find_map(|extent| gaps(&owns, *extent).next()) {
                    return Ok(Some(format!(
                        "its copy in block {addr} has block {}, which is not kept",
                        gap.start
                    )));
                }
                // An earlier snapshot has what is older.
                let since = self
                    .history
                    .epochs
                    .range(..dead.born)
                    .next_back()
                    .map_or(Epoch::default(), |it| it.next());
                self.findings.absorb(data::check_all_since(volume, &copy, since).await?);
            }
            newer = copy;
        }
        Ok(None)
    }
}

/// What is wrong with `copy` by itself, and the blocks that a snapshot may read through it.
pub(crate) async fn check_copy(volume: &Volume, copy: &Block) -> Result<(Findings, Vec<Extent>)> {
    let (mut extents, end) =
        (Vec::new(), copy.inode().size.get().div_ceil(allmend_format::BLOCK_BYTES as u64));
    let mut contents = Contents::new(&volume.superblock, copy, |item| match item {
        Item::Node(addr) => extents.push(addr.into()),
        Item::Mapping(mapping) if mapping.written => extents.extend(mapping.clip(0, end).map(|it| it.extent)),
        _ => {}
    });
    tree::walk(volume, copy, &mut contents).await?;
    Ok((contents.finish(), extents))
}
