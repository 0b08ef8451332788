//! Who has lost what with the last node.
//!
//! **Whoever holds a descriptor or a mapping at the takeover has lost its locks and its pages,** however he came by it.
//! `/proc` says which files a process has, but not through which of our descriptors. So a holder of such a file is spared
//! only if all that he has of it is accounted for by sound descriptors that his own process group has opened.
//!
//! **A lost write belongs to its file,** and not only to its writer: the inode counts it, so that an `fsync` fails.

use std::collections::{BTreeMap, BTreeSet};

use allmend_env::{Instant, now};
use futures::{StreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use super::descriptors::Descriptor;
use super::resuming::AT_ONCE;
use super::risks::{Scene, Stake};
use super::{Holder, Loser, Loss, Member, Succession};
use crate::calls::Adapter;
use crate::protocol::abi::NodeId;
use crate::tables::Record;

pub(super) const LOST_STORES: &str = "may have lost stores to a mapping";

/// The descriptors of each inode.
type Open = FxHashMap<NodeId, Vec<Descriptor>>;

/// What has been lost.
#[derive(Default)]
pub(super) struct Verdict {
    /// Each with the reason.
    losers: BTreeMap<(Member, Loss), (&'static str, Scene)>,
    /// By handle, the descriptors whose holders have lost locks or pages.
    spoilt: BTreeMap<u64, Loss>,
    lost_locks: Vec<Descriptor>,
    lost_writes: Vec<Descriptor>,
    /// The inodes whose files have lost writes.
    written: BTreeSet<u64>,
    /// Those whose pages may have shown such a write.
    pub tainted: FxHashSet<NodeId>,
    disowned: BTreeSet<u64>,
}

impl Verdict {
    /// The later a loser was known, the more of its processes can be told from strangers.
    fn add(&mut self, loser: (Member, Loss), reason: &'static str, scene: Scene) {
        let (_, first) = self.losers.entry(loser).or_insert((reason, scene));
        first.known_at = first.known_at.max(scene.known_at);
    }

    pub fn lose_stake(&mut self, succession: &Succession, risk: Record) {
        let scene = succession.scene_of(risk);
        match Stake::of(risk) {
            Stake::Job(member) => {
                self.add((member, Loss::Work), "has made or seen a change that was not durable", scene);
            }
            Stake::Descriptor(handle) => {
                let descriptor = succession.descriptors.borrow().get(&handle).copied();
                self.written.extend(descriptor.map(|it| it.inode().0));
                self.lost_writes.extend(descriptor);
            }
            Stake::Pages(inode) => _ = self.tainted.insert(inode),
            Stake::Writes(inode) => _ = self.written.insert(inode.0),
            Stake::Starter { step, job } if succession.jobs.has_ended(step) => {
                self.add(job, "has run a step whose mapped pages were not durable", scene);
            }
            Stake::Starter { .. } => {}
        }
    }

    pub fn lose_locks(&mut self, succession: &Succession, descriptor: Descriptor) {
        if let Some(locker) = descriptor.locker() {
            let scene = Scene { inode: descriptor.inode(), known_at: succession.times_of(descriptor)[1] };
            self.add((locker, Loss::Lock), "has lost an advisory lock", scene);
            self.spoilt.entry(descriptor.handle()).or_insert(Loss::Lock);
            self.lost_locks.push(descriptor);
        }
    }

    /// A file server's process that has locks may be spared, and then only the loss of those stops its client.
    fn lose_locks_of_losers(&mut self, succession: &Succession, open: &Open) {
        let losers = BTreeSet::from_iter(self.losers.keys().map(|(member, _)| *member));
        let theirs = open.values().flatten().filter(|it| it.locker().is_some_and(|it| losers.contains(&it)));
        theirs.for_each(|it| self.lose_locks(succession, *it));
    }

    /// Disowns `inode`. If there is a `reason`, those who have its `descriptors` are losers.
    pub fn lose_inode(
        &mut self,
        succession: &Succession,
        inode: NodeId,
        descriptors: &[Descriptor],
        reason: Option<&'static str>,
    ) {
        self.disowned.insert(inode.0);
        let Some(reason) = reason else { return };
        if reason == LOST_STORES {
            self.written.insert(inode.0);
        }
        for descriptor in descriptors {
            self.spoilt.insert(descriptor.handle(), Loss::Work);
            // It may have unmapped the file while no node was there.
            self.add((descriptor.opener(), Loss::Work), reason, succession.scene_of_open(*descriptor));
        }
    }

    /// What `holder` has lost with the descriptors that are spoilt. `files` has all descriptors, by `st_ino`.
    fn loss_of(&self, holder: &Holder, files: &FxHashMap<u64, Vec<Descriptor>>) -> Option<(Loss, NodeId)> {
        let loss = |it: &Descriptor| Some((*self.spoilt.get(&it.handle())?, it.inode()));
        let Some(held) = &holder.files else {
            return files.values().flatten().find_map(loss).map(|(_, inode)| (Loss::Unknown, inode));
        };
        let mut counts = FxHashMap::<u64, usize>::default();
        held.iter().for_each(|it| *counts.entry(it.number).or_default() += 1);
        let loss_in = |(number, count)| {
            let all = files.get(&number)?;
            let own = all.iter().filter(|it| loss(it).is_none() && it.opener().group == holder.member.group);
            all.iter().filter_map(loss).max_by_key(|it| it.0).filter(|_| count > own.count())
        };
        counts.into_iter().filter_map(loss_in).max_by_key(|it| it.0)
    }
}

impl Adapter {
    /// Counts the lost writes, bars the jobs and the descriptors, and disowns the inodes.
    pub(super) async fn pass_verdict(
        &self,
        succession: &Succession,
        open: &Open,
        verdict: &mut Verdict,
    ) -> Result<(), String> {
        self.count_lost_writes(succession, open, verdict).await?;
        if !(verdict.losers.is_empty() && verdict.disowned.is_empty()) {
            let can_store =
                self.cache.features.maps_direct_files && open.values().flatten().any(|it| it.can_store());
            let matter = can_store || !(verdict.spoilt.is_empty() && verdict.disowned.is_empty());
            let known_at = now();
            let holders = if matter { succession.jobs.holders().await? } else { Vec::new() };
            self.bar_losers(succession, open, (&holders, known_at), verdict).await?;
        }
        if !verdict.lost_writes.is_empty() {
            succession.jobs.note_elders().await?;
        }
        verdict.lost_writes.iter().for_each(|descriptor| descriptor.lose_write());
        for descriptor in &verdict.lost_locks {
            descriptor.bar();
            self.handle(descriptor.handle()).iter().for_each(|open| open.handle.end_locks());
        }
        for id in verdict.disowned.iter().copied().map(NodeId) {
            self.report_stale(succession, id, &open[&id], verdict);
            for descriptor in &open[&id] {
                self.handles.close(descriptor.handle());
                if !succession.misleads_client(*descriptor) {
                    succession.remove_descriptor(descriptor.handle());
                }
            }
            self.inode(id).into_iter().for_each(|inode| self.cache.disown(inode));
        }
        succession
            .has_barred_descriptors
            .set(succession.descriptors.borrow().values().any(|it| it.is_barred()));
        Ok(())
    }

    /// Names those openers of an `inode` that is disowned who have not been named as losers.
    fn report_stale(
        &self,
        succession: &Succession,
        inode: NodeId,
        descriptors: &[Descriptor],
        verdict: &Verdict,
    ) {
        let mut openers = BTreeSet::from_iter(descriptors.iter().map(|it| it.opener()));
        openers.retain(|it| {
            [Loss::Lock, Loss::Work].iter().all(|loss| !verdict.losers.contains_key(&(*it, *loss)))
        });
        for opener in openers {
            let reason =
                self.with_path("has opened a file that has been freed, damaged or spoilt meanwhile", inode);
            tracing::warn!("{} {reason}, so its calls on that fail", succession.jobs.describe(opener.thread));
        }
    }

    /// For the log: a `reason`, and the file of `inode`.
    pub(super) fn with_path(&self, reason: &str, inode: NodeId) -> String {
        match self.file_of(inode).map(|file| (file, self.cache.inodes.borrow().path(file))) {
            Some((_, Some(path))) => format!("{reason} ({:?})", String::from_utf8_lossy(&path)),
            Some((file, None)) => format!("{reason} (inode {})", file.block().0),
            None => reason.into(),
        }
    }

    fn number_of(&self, inode: NodeId) -> Option<u64> {
        Some(self.file_of(inode)?.block().0)
    }

    /// A file in which the loss cannot be counted is disowned, so that no `fsync` through its descriptors succeeds.
    async fn count_lost_writes(
        &self,
        succession: &Succession,
        open: &Open,
        verdict: &mut Verdict,
    ) -> Result<(), String> {
        let files = BTreeSet::from_iter(verdict.written.iter().filter_map(|id| self.file_of(NodeId(*id))));
        let count = async |file| (file, self.fs.record_inherited_loss(file).await.is_ok());
        let counted: BTreeMap<_, _> =
            stream::iter(files).map(count).buffer_unordered(AT_ONCE).collect().await;
        self.fs.expect_not_stopped().map_err(|error| error.to_string())?;
        for descriptor in succession.descriptors.borrow().values().filter(|it| open.contains_key(&it.inode()))
        {
            match self.file_of(descriptor.inode()).and_then(|file| counted.get(&file)) {
                Some(true) => descriptor.inherit_loss(),
                Some(false) => _ = verdict.disowned.insert(descriptor.inode().0),
                None => {}
            }
        }
        Ok(())
    }

    /// A barred job costs the inodes whose pages it can dirty, and those cost their locks, which bars more jobs.
    async fn bar_losers(
        &self,
        succession: &Succession,
        open: &Open,
        (holders, known_at): (&[Holder], Instant),
        verdict: &mut Verdict,
    ) -> Result<(), String> {
        let (jobs, mut barred) = (&succession.jobs, BTreeSet::<(Member, Loss)>::new());
        let mut files = FxHashMap::<u64, Vec<Descriptor>>::default();
        for (number, descriptors) in open.iter().filter_map(|(id, all)| Some((self.number_of(*id)?, all))) {
            files.entry(number).or_default().extend(descriptors);
        }
        loop {
            let disowned = verdict.disowned.clone();
            disowned
                .iter()
                .flat_map(|id| &open[&NodeId(*id)])
                .for_each(|it| verdict.lose_locks(succession, *it));
            for holder in holders {
                if let Some((loss, inode)) = verdict.loss_of(holder, &files) {
                    let reason = match loss {
                        Loss::Unknown => {
                            "cannot be looked at, and may have a file whose locks or pages are lost"
                        }
                        _ => "has a file whose locks or pages are lost",
                    };
                    verdict.add((holder.member, loss), reason, Scene { inode, known_at });
                }
            }
            if succession.precautions.is_exported {
                verdict.lose_locks_of_losers(succession, open);
            }
            let news = Vec::from_iter(verdict.losers.keys().filter(|it| !barred.contains(*it)).copied());
            if !news.is_empty() {
                let describe = |key @ &(member, loss): &(Member, Loss)| {
                    let (reason, Scene { inode, known_at }) = verdict.losers[key];
                    Loser { member, known_at, loss, reason: self.with_path(reason, inode) }
                };
                barred.extend(&news);
                jobs.end(news.iter().map(describe).collect()).await?;
            }
            let storers = Vec::from_iter(holders.iter().filter(|it| jobs.is_barred(it.member)));
            for (id, descriptors) in open.iter().filter(|_| self.cache.features.maps_direct_files) {
                let is_in_reach = |descriptor: &Descriptor| {
                    let reaches = |holder: &Holder| match &holder.files {
                        Some(all) => {
                            all.iter().any(|it| it.can_store && Some(it.number) == self.number_of(*id))
                        }
                        None => jobs.may_descend_from(holder.member, descriptor.opener()),
                    };
                    jobs.is_barred(descriptor.opener()) || storers.iter().any(|it| reaches(it))
                };
                if descriptors.iter().any(|it| it.can_store() && is_in_reach(it)) {
                    verdict.disowned.insert(id.0);
                }
            }
            if verdict.disowned == disowned {
                return Ok(());
            }
        }
    }
}
