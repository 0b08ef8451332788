//! Passing a node's advisory locks and pins to its successor, with no moment at which another could take them.
//!
//! Before it leaves, the node has two others hold them in trust (see `trust`). Its successor takes them up, and only
//! then ends the trusts. If either trustee says that it had them until then, they were never free. Otherwise the
//! successor lets go again, and says whose locks are lost.
//!
//! A node that is alone needs no trustee: it keeps newcomers waiting. Its successor keeps the locks if nobody else has joined
//! in between. So a node with nothing to keep takes trustees too: they wait for its successor, and do not find themselves alone.

use std::cmp::Reverse;
use std::time::Duration;

use allmend_cluster::Standing;
use allmend_env::{failpoint, random, reached, sleep, spawn, timeout};
use allmend_format::NodeId;
use allmend_locks::Mode;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Locked;
use super::trust::{Accepting, END_TRUST, ENTRUST, Estate, LockedFile, PINNING_WIDTH, POLL, PUTTING_OFF_MAX};
use crate::{Error, Fs, Handle, Lock, Result};

/// With two, the locks outlive one of them.
const TRUSTEES: usize = 2;

/// What a successor needs to [inherit](Fs::inherit). It passes between releases, so its encoding must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bequest {
    estate: Estate,
    /// Those that have been asked, and have not refused.
    trustees: Vec<NodeId>,
    /// If the node was alone: how many had been admitted to the view by then.
    admissions: Option<u64>,
    /// The other members, if the node was sparing no files for a dead one.
    #[serde(default)]
    calm_among: Option<Vec<NodeId>>,
}

impl Fs {
    /// Has this node's advisory locks and open files kept for a successor, for [`TRUST_TIME`](crate::TRUST_TIME). The
    /// caller names each handle by a number of its own. No lock may be taken or ended from now on, and an unmount must
    /// follow, or else [`Fs::revoke`]. If it fails, nothing has changed. It must be polled to its end.
    pub async fn bequeath(&self, handles: impl IntoIterator<Item = (u64, &Handle)>) -> Result<Bequest> {
        self.bequeath_within(PUTTING_OFF_MAX, random(), handles).await?.ok_or(Error::NoTrustee)
    }

    /// The same, but `None` if it takes longer than `patience`. Nothing has changed then, and it may be tried again.
    /// The `id` must be random. If the node dies meanwhile, its successor needs that to [dissolve](Fs::dissolve) the trusts.
    pub async fn bequeath_within(
        &self,
        patience: Duration,
        id: u64,
        handles: impl IntoIterator<Item = (u64, &Handle)>,
    ) -> Result<Option<Bequest>> {
        let mut bequest = Bequest {
            estate: self.estate(id, handles)?,
            trustees: Vec::new(),
            admissions: None,
            calm_among: self.others_if_calm(),
        };
        let placed = timeout(patience, self.unless_stopped(self.place(&mut bequest))).await.ok().transpose();
        match placed {
            Ok(Some(())) => self.orphans.spared.is_in_transit.set(true),
            _ => self.revoke(&bequest).await,
        }
        Ok(placed?.map(|()| bequest))
    }

    /// Undoes [`Fs::bequeath`], for a node that goes on after all.
    #[allmend_env::boxed]
    pub async fn revoke(&self, bequest: &Bequest) {
        _ = self.end_trusts(bequest).await;
        self.cluster.let_newcomers_in().await;
        self.advisory.trusts.accepting.set(Accepting::Anyones);
        self.orphans.spared.is_in_transit.set(false);
    }

    /// Ends the trusts with this `id`, whoever has them.
    pub async fn dissolve(&self, id: u64) {
        let others = self.members().into_iter().filter(|node| *node != self.cluster.me());
        join_all(others.map(|node| self.ask(node, END_TRUST, &id))).await;
    }

    /// Takes up a predecessor's locks. `handle` gives this node's handle for each of that one's numbers, if its file
    /// could be opened again. No call may be made before this returns.
    ///
    /// Returns the numbers of the handles whose locks may have been free at some moment. Those have ended. It also says whether
    /// everything was kept throughout.
    pub async fn inherit<'a>(
        &self,
        bequest: &Bequest,
        handle: impl Fn(u64) -> Option<&'a Handle>,
    ) -> Result<(Vec<u64>, bool)> {
        let locked = &bequest.estate.locked;
        self.take_up_all(locked, &handle).await?;
        self.unless_stopped(self.hear_of_every_rename()).await?;
        failpoint("fs.inherit.before_ending_trusts").await;
        let were_kept = self.end_trusts(bequest).await?
            || bequest.admissions.is_some_and(|before| before + 1 == self.cluster.admissions());
        self.cluster.let_newcomers_in().await;
        let has_missed_no_death = bequest
            .calm_among
            .as_ref()
            .zip(self.others_if_calm())
            .is_some_and(|(before, now)| before.iter().all(|node| now.contains(node)));
        self.orphans.spared.end_upgrade(self.cluster.me(), has_missed_no_death);
        Ok((self.end_lost(locked, handle, |_| were_kept), were_kept))
    }

    /// Ends the locks of each handle of which they are not all back and were not all `kept`, and returns its number.
    pub(super) fn end_lost<'a>(
        &self,
        locked: &[LockedFile],
        handle: impl Fn(u64) -> Option<&'a Handle>,
        kept: impl Fn(u64) -> bool,
    ) -> Vec<u64> {
        let claims = locked.iter().flat_map(|it| it.claims.iter().map(|(number, _)| (*number, it.file)));
        let is_lost = |(number, file): &(u64, _)| {
            !kept(*number) || handle(*number).is_none_or(|handle| handle.file() != *file)
        };
        let mut lost = Vec::from_iter(claims.filter(is_lost).map(|(number, _)| number));
        lost.sort_unstable();
        lost.dedup();
        for number in &lost {
            reached("a successor found its locks lost");
            handle(*number).inspect(|handle| handle.end_locks());
        }
        lost
    }

    /// For a [successor](crate::Config::is_successor), once it has opened its predecessor's files again. [`Fs::inherit`] includes it.
    pub fn reopened(&self) {
        self.orphans.spared.end_transit(self.cluster.me());
        // Its predecessor may have died in the middle of a hand-over.
        let cluster = self.cluster.clone();
        spawn(async move { cluster.let_newcomers_in().await });
    }

    fn estate<'a>(&self, id: u64, handles: impl IntoIterator<Item = (u64, &'a Handle)>) -> Result<Estate> {
        let by_ticket = |(number, handle): (u64, &Handle)| Some((handle.locking.get()?.ticket(), number));
        let numbers = FxHashMap::from_iter(handles.into_iter().filter_map(by_ticket));
        let mut locked = Vec::new();
        for (&file, Locked { table, is_wal_index, .. }) in &*self.advisory.files.borrow() {
            let claims = table.claims().map(|(claim, ticket)| Some((*numbers.get(ticket)?, claim.clone())));
            let claims = claims.collect::<Option<_>>().ok_or(Error::Invalid)?;
            locked.push(LockedFile { file, is_wal_index: *is_wal_index, claims });
        }
        Ok(Estate { id, open: self.open_files.borrow().keys().copied().collect(), locked })
    }

    /// Finds trustees, and returns once this node is nobody's.
    async fn place(&self, bequest: &mut Bequest) -> Result<()> {
        let trusts = &self.advisory.trusts;
        trusts.accepting.set(Accepting::Nobodys);
        trusts.outlast().await;
        trusts.accepting.set(Accepting::OfLowerNodes);
        while !self.find_trustees(bequest).await {
            reached("a node waited for a trustee");
            sleep(5 * POLL).await;
        }
        trusts.accepting.set(Accepting::Nobodys);
        futures::future::join(trusts.outlast(), self.warn_of_upgrade()).await;
        Ok(())
    }

    /// Asks each member at most once. False if it is worth trying again.
    async fn find_trustees(&self, bequest: &mut Bequest) -> bool {
        let view = self.cluster.view();
        if view.members.len() == 1 {
            // The successor of a node whose locks it holds would come in between.
            let is_alone = self.advisory.trusts.is_empty() && self.cluster.keep_newcomers_out().await;
            bequest.admissions = is_alone.then(|| self.cluster.admissions());
            return is_alone;
        }
        let mut candidates = Vec::from_iter(view.active().filter(|node| *node != self.cluster.me()));
        // When all go at once, the highest accept the most. To ask those first keeps the chains of waiting short.
        candidates.sort_unstable_by_key(|node| Reverse(*node));
        let mut candidates = candidates.into_iter();
        while let wanted = TRUSTEES - bequest.trustees.len()
            && let asked = Vec::from_iter(candidates.by_ref().take(wanted))
            && !asked.is_empty()
        {
            bequest.trustees.extend(&asked);
            let ask = |node: &NodeId| self.ask(*node, ENTRUST, &bequest.estate);
            let answers = join_all(asked.iter().map(ask)).await;
            for (refuser, _) in asked.iter().zip(answers).filter(|(_, answer)| *answer != Ok(true)) {
                bequest.trustees.retain(|node| node != refuser);
            }
        }
        !bequest.trustees.is_empty()
    }

    /// Enters a predecessor's locks, without asking who is in their way.
    pub(super) async fn take_up_all<'a>(
        &self,
        locked: &[LockedFile],
        handle: impl Fn(u64) -> Option<&'a Handle>,
    ) -> Result<()> {
        let take_up = stream::iter(locked).map(|file| self.take_up(file, &handle));
        self.unless_stopped(take_up.buffer_unordered(PINNING_WIDTH).try_collect()).await
    }

    async fn take_up<'a>(
        &self,
        locked: &LockedFile,
        handle: impl Fn(u64) -> Option<&'a Handle>,
    ) -> Result<()> {
        let LockedFile { file, is_wal_index, ref claims } = *locked;
        let writes = is_wal_index || claims.iter().any(|(_, claim)| claim.mode == Mode::Exclusive);
        let mark = self.pin_mark(file, writes).await?;
        let turn = self.take_lock(Lock::Advisory(file.block()).key(), Mode::Shared).await?;
        self.advisory.enter(file, &turn, mark, is_wal_index);
        self.advisory.change(file, |table, quota| {
            for (number, claim) in claims {
                if let Some(handle) = handle(*number).filter(|handle| handle.file() == file) {
                    self.number_handle(handle, *number);
                    table.add_regardless(claim.clone(), self.ticket_of(handle), quota);
                }
            }
        });
        Ok(())
    }

    /// Says whether one of the trustees had everything until now.
    async fn end_trusts(&self, bequest: &Bequest) -> Result<bool> {
        let end = async |node: &NodeId| {
            let had_all =
                self.unless_unrecoverable(*node, self.ask(*node, END_TRUST, &bequest.estate.id)).await;
            // Whoever has passed over a trustee has had a view in which it had expired. The turns have brought that here.
            matches!(had_all, Ok(Ok(true)))
                && self.cluster.view().standing(*node).is_some_and(|it| it != Standing::Expired)
        };
        self.unless_stopped(async { Ok(join_all(bequest.trustees.iter().map(end)).await.contains(&true)) })
            .await
    }
}
