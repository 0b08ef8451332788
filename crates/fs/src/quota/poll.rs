//! Finding out what the other slots use of a quota.
//!
//! Every member is asked, and is waited for until it answers or the view calls it silent. A silent one counts with
//! the use that it last told anybody. A slot without a member counts with its counters on the disk, which are exact:
//! a node leaves the view only once its journal is empty or has been replayed. A page that gives nothing leaves a *gap* in the
//! sum. It is not zero, and may be negative.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Standing, View};
use allmend_env::{self as env, Instant};
use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{BlockAddr, BlockKind, NodeId, Slot};
use futures::future::join_all;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Quotas;
use super::book::Depth;
use super::table::QuotaTable;
use crate::certainty::{Figure, Partial};
use crate::peers::{Channel, Question};
use crate::volume::NoAnswer;
use crate::{Error, Result};

const QUOTA_POLL: Question<Poll, Answer> = Question::new(Channel::QuotaPoll);

/// A member that takes longer than this to answer is checked on.
const PATIENCE: Duration = Duration::from_millis(50);

/// How long [`Quotas::recent_use`] reuses the other nodes' figures. The treasurer does so for as long again.
pub(super) const FRESH: Duration = Duration::from_millis(50);

/// How soon a page that has left a gap is tried again.
const GAP_LASTS: Duration = Duration::from_secs(1);

/// One node's part in a quota, or the sum of several.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct QuotaShare {
    pub used: Amount,
    /// How much of that may be about to be freed.
    pub dying: Amount,
    /// How far the use may rise without another poll.
    pub ceiling: Amount,
    /// Whether some member did not answer, so that its latest changes are missing.
    pub is_estimated: bool,
}

/// What one node asks another.
#[derive(Serialize, Deserialize)]
pub(super) struct Poll {
    /// The quotas in question, and what the asker uses of them.
    used: Vec<(QuotaId, Amount)>,
    /// Whether allowances are to be given up, and deleted files freed at once.
    recalls: bool,
}

/// What the other node answers.
#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    /// One for each quota in question, unless the node has not heard of it yet or is still mounting.
    shares: Vec<Option<QuotaShare>>,
    /// What the silent members last told this node. The asker may have mounted since.
    hearsay: Vec<((NodeId, QuotaId), Amount)>,
}

/// The shares of the members that have answered one poll.
pub(super) type Answers = FxHashMap<Slot, Vec<Option<QuotaShare>>>;

/// A node's use, as it has told another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Told {
    /// When, on its own clock. Zero if that is not known.
    at_ns: u64,
    used: Amount,
}

impl From<Amount> for Told {
    fn from(used: Amount) -> Self {
        Self { at_ns: 0, used }
    }
}

/// What this node remembers of the other slots.
#[derive(Default)]
pub(super) struct Others {
    /// The use that each member has last told.
    told: RefCell<FxHashMap<(NodeId, QuotaId), Told>>,
    stored: RefCell<Stored>,
    /// When each quota was last polled for its use alone, and the sum.
    recent: RefCell<FxHashMap<QuotaId, (Instant, Amount)>>,
}

/// What the disk says that slots use, with inner quotas added to outer ones.
#[derive(Default)]
struct Stored {
    /// The view and the version of the table in which it was read. A slot without a member changes only with the view.
    read_in: (u64, u64),
    /// When to read it again, since some page could not be read.
    retry_at: Option<Instant>,
    slots: StoredUse,
}

type StoredUse = FxHashMap<Slot, FxHashMap<QuotaId, Partial<Amount>>>;

impl QuotaShare {
    /// That of a slot which takes no more.
    fn fixed(used: Amount) -> Self {
        Self { used, dying: Amount::ZERO, ceiling: used, is_estimated: false }
    }

    fn add(&mut self, other: Self) {
        self.used += other.used;
        self.dying += other.dying;
        self.ceiling += other.ceiling;
        self.is_estimated |= other.is_estimated;
    }
}

impl Others {
    /// Remembers what `node` has `told`, unless something later is known.
    pub fn note(&self, node: NodeId, quota: QuotaId, told: Told) {
        let mut all = self.told.borrow_mut();
        let known = all.entry((node, quota)).or_insert(told);
        if known.at_ns < told.at_ns {
            *known = told;
        }
    }

    /// Adds up the shares of `slots` in each of `quotas`. It goes by their `answers`, or else by what their members have
    /// told, or else by the disk. An error names the slots that must be read first.
    fn add_up(
        &self,
        quotas: &[QuotaId],
        answers: &Answers,
        view: &View,
        table: &QuotaTable,
        slots: impl Iterator<Item = Slot>,
    ) -> Result<Vec<Partial<QuotaShare>>, Vec<Slot>> {
        let (mut stored, mut told) = (self.stored.borrow_mut(), self.told.borrow_mut());
        if stored.read_in != (view.number, table.version)
            || stored.retry_at.is_some_and(|at| at <= env::now())
        {
            *stored = Stored { read_in: (view.number, table.version), ..Stored::default() };
            told.retain(|(node, _), _| view.standing(*node).is_some());
        }
        let (mut sums, mut unread) = (vec![Partial::<QuotaShare>::default(); quotas.len()], Vec::new());
        for slot in slots {
            let member = view
                .members
                .binary_search_by_key(&slot, |it| it.node.slot)
                .ok()
                .map(|it| view.members[it].node);
            let (answer, on_disk) = (answers.get(&slot), stored.slots.get(&slot));
            for (index, quota) in quotas.iter().enumerate() {
                let told = || Some(QuotaShare::fixed(told.get(&(member?, *quota))?.used));
                let share = match (answer.and_then(|shares| *shares.get(index)?).or_else(told), on_disk) {
                    (Some(share), _) => share,
                    (None, Some(on_disk)) => {
                        let Partial { found, gap } = on_disk.get(quota).cloned().unwrap_or_default();
                        sums[index].gap = worse(sums[index].gap.take(), gap);
                        QuotaShare::fixed(found)
                    }
                    (None, None) => {
                        unread.push(slot);
                        break;
                    }
                };
                sums[index]
                    .found
                    .add(QuotaShare { is_estimated: member.is_some() && answer.is_none(), ..share });
            }
        }
        if unread.is_empty() { Ok(sums) } else { Err(unread) }
    }
}

impl Quotas {
    /// What all nodes together use of each of `quotas`.
    pub async fn total_use(&self, quotas: &[QuotaId]) -> Result<Vec<Figure<Amount>>> {
        let others = self.poll(quotas, false).await?;
        let total = |(quota, Partial { found, gap }): (&QuotaId, Partial<QuotaShare>)| {
            let used = found.used + self.own_use(*quota);
            if found.is_estimated || gap.is_some() { Figure::Estimate(used) } else { Figure::Exact(used) }
        };
        Ok(quotas.iter().zip(others).map(total).collect())
    }

    /// The same as far as the disk has it.
    pub async fn stored_use(&self, quotas: &[QuotaId]) -> Vec<Figure<Amount>> {
        let slots =
            self.read_stored(&self.table(), &Vec::from_iter(self.volume.superblock.all_slots())).await;
        let sum = |quota| slots.values().filter_map(|used| used.get(quota)).map(|used| used.found).sum();
        quotas.iter().map(|quota| Figure::Estimate(sum(quota))).collect()
    }

    /// [`Quotas::total_use`] of one, in which other nodes' changes show within a tenth of a second.
    pub async fn recent_use(&self, quota: QuotaId) -> Result<Amount> {
        let recent = self.others.recent.borrow().get(&quota).copied();
        let others = match recent.filter(|(polled, _)| polled.elapsed() <= FRESH) {
            Some((_, others)) => others,
            None => {
                let (polled, others) =
                    (env::now(), self.others_share(quota, Depth::Recent).await?.0.found.used);
                self.others.recent.borrow_mut().insert(quota, (polled, others));
                others
            }
        };
        Ok(others + self.own_use(quota))
    }

    /// The sum of all other slots' shares in each of `quotas`.
    pub(super) async fn poll(&self, quotas: &[QuotaId], recalls: bool) -> Result<Vec<Partial<QuotaShare>>> {
        tokio::select! {
            biased;
            shares = self.gather(quotas, recalls) => Ok(shares),
            _ = self.volume.cluster.stopped() => Err(Error::Stopped),
        }
    }

    async fn gather(&self, quotas: &[QuotaId], recalls: bool) -> Vec<Partial<QuotaShare>> {
        let (cluster, me) = (&self.volume.cluster, self.volume.cluster.me());
        // Nobody waits for a silent node's answer. Two that are cut off from each other must not both go on.
        _ = cluster.views().wait_for(|view| !is_silent(view, me)).await;
        self.volume.counters.quota_polls.update(|count| count + 1);
        let poll =
            Poll { used: quotas.iter().map(|quota| (*quota, self.own_use(*quota))).collect(), recalls };
        if recalls {
            self.hurry_orphans(quotas.iter().copied());
        }
        let members = self.volume.members().into_iter().filter(|node| *node != me);
        let answers =
            join_all(members.map(async |node| Some((node.slot, self.hear(node, &poll).await?)))).await;
        self.add_up_but_for(me.slot, quotas, &answers.into_iter().flatten().collect()).await
    }

    /// The sum of the shares of all slots but that of the `asker`, in each of `quotas`.
    pub(super) async fn add_up_but_for(
        &self,
        asker: Slot,
        quotas: &[QuotaId],
        answers: &Answers,
    ) -> Vec<Partial<QuotaShare>> {
        loop {
            let slots = self.volume.superblock.all_slots().filter(|slot| *slot != asker);
            let (view, table) = (self.volume.cluster.view(), self.table());
            let unread = match self.others.add_up(quotas, answers, &view, &table, slots) {
                Ok(sums) => return sums,
                Err(unread) => unread,
            };
            let read = self.read_stored(&table, &unread).await;
            let mut stored = self.others.stored.borrow_mut();
            if stored.read_in == (view.number, table.version) {
                stored.slots.extend(read);
            }
        }
    }

    /// Waits for the `answer` of `node`. `None` if that is silent or gives none, and its use must be estimated.
    pub(super) async fn unless_silent<A>(
        &self,
        node: NodeId,
        answer: impl Future<Output = Result<A, NoAnswer>>,
    ) -> Option<A> {
        let mut views = self.volume.cluster.views();
        let check_on = async {
            loop {
                env::sleep(PATIENCE).await;
                self.volume.cluster.suspect(node);
            }
        };
        // The question goes out even to a silent node, so that it knows this one's use if it comes back.
        tokio::select! {
            biased;
            answer = answer => answer.ok(),
            _ = views.wait_for(|view| is_silent(view, node)) => {
                env::reached("a poll did without a silent node");
                None
            }
            never = check_on => never,
        }
    }

    /// The shares of `node`. `None` if it is silent or has gone.
    async fn hear(&self, node: NodeId, poll: &Poll) -> Option<Vec<Option<QuotaShare>>> {
        let Answer { shares, hearsay } =
            self.unless_silent(node, self.volume.ask(node, QUOTA_POLL, poll)).await?;
        let mut told = self.others.told.borrow_mut();
        for ((quota, _), share) in poll.used.iter().zip(&shares) {
            told.extend(share.map(|share| ((node, *quota), share.used.into())));
        }
        hearsay.into_iter().for_each(|(key, used)| _ = told.entry(key).or_insert(used.into()));
        Some(shares)
    }

    /// What the disk says that `slots` use. A read error is given time to pass.
    async fn read_stored(&self, table: &QuotaTable, slots: &[Slot]) -> StoredUse {
        let read_page = async |addrs: &Vec<BlockAddr>| {
            let addr = |slot: Slot| addrs[usize::from(slot.0)];
            let read = self.volume.read_scattered(slots.iter().copied().map(addr).collect()).await;
            let page = async |slot: Slot| match read
                .get(&addr(slot))
                .filter(|it| it.is(BlockKind::Counters, slot))
            {
                Some(page) => Ok(page.clone()),
                None => self.volume.read_block(addr(slot), BlockKind::Counters, slot.into()).await,
            };
            join_all(slots.iter().copied().map(page)).await
        };
        let mut stored: StoredUse = slots.iter().map(|slot| (*slot, Default::default())).collect();
        let mut has_gap = false;
        for (number, addrs) in table.pages.iter().enumerate() {
            for (slot, page) in slots.iter().zip(read_page(addrs).await) {
                has_gap |= page.is_err();
                if page.as_ref().is_err_and(Error::is_unreadable) {
                    tracing::error!(
                        "block {} cannot be read; until it can, or `allmend fsck --repair` has run, trees with limits take no more",
                        addrs[usize::from(slot.0)]
                    );
                }
                for label in table.quotas.keys().filter(|id| id.page() == number) {
                    let amount = page.as_ref().map_or(Amount::ZERO, |page| page.counter(*label));
                    for quota in
                        table.around(Some(*label)).take_while(|_| amount != Amount::ZERO || page.is_err())
                    {
                        let sum = stored.entry(*slot).or_default().entry(quota.id).or_default();
                        sum.found += amount;
                        sum.gap = worse(sum.gap.take(), page.as_ref().err().cloned());
                    }
                }
            }
        }
        if has_gap {
            self.others.stored.borrow_mut().retry_at = Some(env::now() + GAP_LASTS);
        }
        stored
    }

    /// What this node tells the others. `None` if it has not heard of `quota`.
    pub(super) fn own_share(&self, quota: QuotaId) -> Option<QuotaShare> {
        let share = self.with_account(quota, |account| account.share())?;
        Some(QuotaShare { dying: share.dying + self.dying_unknown(), ..share })
    }

    /// How much this node may be about to free of any quota, besides what its account says.
    pub(super) fn dying_unknown(&self) -> Amount {
        match self.sweep.upgrade().is_some_and(|sweep| sweep.has_leftovers()) {
            true => Amount { blocks: i64::MAX, files: i64::MAX },
            false => Amount::ZERO,
        }
    }

    pub(super) fn own_use(&self, quota: QuotaId) -> Amount {
        self.with_account(quota, |account| account.used).unwrap_or_default()
    }

    pub(super) fn to_tell(&self, quota: QuotaId) -> Told {
        Told { at_ns: env::now().as_nanos(), used: self.own_use(quota) }
    }

    /// Gives up the allowance, and has deleted files freed at once.
    pub(super) fn recall(&self, quota: QuotaId) {
        self.with_account(quota, |account| account.recall());
        self.hurry_orphans([quota].into_iter());
    }

    /// What the silent members last told this node.
    pub(super) fn hearsay(&self, quota: QuotaId) -> Vec<(NodeId, Told)> {
        let (view, told) = (self.volume.cluster.view(), self.others.told.borrow());
        let silent = view.members.iter().filter(|member| member.standing.is_silent());
        silent.filter_map(|member| Some((member.node, *told.get(&(member.node, quota))?))).collect()
    }

    fn hurry_orphans(&self, quotas: impl Iterator<Item = QuotaId>) {
        let Some(sweep) = self.sweep.upgrade() else { return };
        sweep.hurry_leftovers();
        for quota in quotas {
            let orphans = self.accounts.borrow_mut().take_orphans_to_hurry(quota);
            sweep.hurry(orphans).into_iter().for_each(|file| self.left_until_hurried(file));
        }
    }

    /// Answers the other nodes' polls. An answer waits for nothing.
    pub fn serve_polls(self: &Rc<Self>) {
        self.serve_books();
        self.volume.serve_from(Rc::downgrade(self), QUOTA_POLL, async |quotas, asker, poll| {
            quotas.answer(asker, poll)
        });
    }

    fn answer(&self, asker: NodeId, Poll { used, recalls }: Poll) -> Answer {
        let quotas = used.iter().map(|(quota, _)| *quota);
        self.others
            .told
            .borrow_mut()
            .extend(used.iter().map(|(quota, used)| ((asker, *quota), (*used).into())));
        if recalls {
            quotas.clone().for_each(|quota| self.recall(quota));
        }
        let shares = quotas.clone().map(|quota| self.own_share(quota)).collect();
        let hearsay =
            |quota| self.hearsay(quota).into_iter().map(move |(node, told)| ((node, quota), told.used));
        Answer { shares, hearsay: quotas.flat_map(hearsay).collect() }
    }
}

/// Of two gaps, one that may yet close.
fn worse(one: Option<Error>, other: Option<Error>) -> Option<Error> {
    one.into_iter().chain(other).min_by_key(Error::is_corrupt)
}

/// Whether `node` is suspected, dead or gone.
pub(super) fn is_silent(view: &View, node: NodeId) -> bool {
    view.standing(node).is_none_or(Standing::is_silent)
}
