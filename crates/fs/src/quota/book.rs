//! In a large cluster the treasurer polls for all, and keeps the answers in a *book*. So a raise or a `statfs` is one
//! question, and reaches no node that does not use the quota.
//!
//! A node that has answered promises to say when its use next changes, and is not asked again until then. Every raise
//! is entered in the book before it is granted, so **the book never has a lower ceiling than its node.** A book is for one view,
//! and begins with a poll of all. Whoever has asked another treasurer, or has polled for itself, did so in an earlier view, and
//! so before that poll reached it.
//!
//! The promise may still be on its way. So no call is refused, and no allowance cut, without a poll of all.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::View;
use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use allmend_format::quota::QuotaId;
use futures::future::join_all;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::Quotas;
use super::poll::{Answers, FRESH, QuotaShare, Told, is_silent};
use crate::certainty::Partial;
use crate::peers::{Channel, Question, encode};
use crate::{Error, Result};

const QUOTA_SUM: Question<SumWanted, Option<QuotaShare>> = Question::new(Channel::QuotaSum);
const QUOTA_SHARE: Question<(QuotaId, Depth), Report> = Question::new(Channel::QuotaShare);
const QUOTA_WITNESS: Question<(QuotaId, Told), ()> = Question::new(Channel::QuotaWitness);

/// Among so few members, each polls for itself at no greater cost.
const POLLERS_MAX: usize = 8;

/// How many members besides the treasurer hear of a node's use at each raise. They speak for it if it falls silent.
const WITNESSES: usize = 2;

/// How long the treasurer waits for a version of the quota file that the asker has, and how often it looks.
const TABLE_PATIENCE: Duration = Duration::from_secs(1);
const TABLE_POLL: Duration = Duration::from_millis(10);

/// How far a question goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Depth {
    /// The ceilings may be too high, and the latest changes of use may be missing.
    Recent,
    /// Every member has answered since the question was put.
    Exact,
    /// And has given up its allowance.
    Recalling,
}

#[derive(Serialize, Deserialize)]
struct SumWanted {
    quota: QuotaId,
    depth: Depth,
    table_version: u64,
    /// The asker's own.
    share: QuotaShare,
    told: Told,
}

#[derive(Serialize, Deserialize)]
struct Report {
    /// `None` if the node has not heard of the quota yet.
    share: Option<QuotaShare>,
    /// Its own use, and what the silent members last told it.
    hearsay: Vec<(NodeId, Told)>,
}

#[derive(Default)]
pub(super) struct Books {
    books: RefCell<FxHashMap<QuotaId, Rc<Book>>>,
    /// A view in which all must poll for themselves, since the treasurer lacks the quota file.
    closed_in: Cell<u64>,
}

#[derive(Default)]
struct Book {
    /// Locked during a poll, so that those who come meanwhile share the next.
    entries: Mutex<Entries>,
    /// The nodes that have no promise to keep.
    stirred: RefCell<BTreeSet<NodeId>>,
}

#[derive(Default)]
struct Entries {
    view: u64,
    answers: Answers,
    /// When the last poll of at least each depth began.
    polled: [Option<Instant>; 3],
}

impl Quotas {
    /// The sum of all other slots' shares in `quota`, and a depth that it has, which is at least that asked for.
    pub(super) async fn others_share(
        &self,
        quota: QuotaId,
        depth: Depth,
    ) -> Result<(Partial<QuotaShare>, Depth)> {
        let booked = tokio::select! {
            biased;
            booked = self.ask_treasurer(quota, depth) => booked,
            _ = self.volume.cluster.stopped() => return Err(Error::Stopped),
        };
        match booked {
            Some(found) => Ok((Partial { found, gap: None }, depth)),
            None => {
                Ok((self.poll(&[quota], depth == Depth::Recalling).await?.remove(0), depth.max(Depth::Exact)))
            }
        }
    }

    /// Who keeps the books in `view`, if anybody does.
    fn treasurer(&self, view: &View) -> Option<NodeId> {
        let has_books = view.members.len() > POLLERS_MAX && self.books.closed_in.get() != view.number;
        view.active().next().filter(|_| has_books)
    }

    async fn ask_treasurer(&self, quota: QuotaId, depth: Depth) -> Option<QuotaShare> {
        let cluster = &self.volume.cluster;
        loop {
            _ = cluster.views().wait_for(|view| !is_silent(view, cluster.me())).await;
            let view = cluster.view();
            let (treasurer, share) = (self.treasurer(&view)?, self.with_account(quota, |it| it.share())?);
            let question = SumWanted {
                quota,
                depth,
                table_version: self.table().version,
                share,
                told: self.to_tell(quota),
            };
            match self.unless_silent(treasurer, self.volume.ask(treasurer, QUOTA_SUM, &question)).await {
                Some(Some(sum)) => return Some(sum),
                // If it is silent, or is no longer the treasurer, that view is over.
                _ => self.books.closed_in.update(|it| it.max(view.number)),
            }
        }
    }

    /// Tells this node's use to its witnesses, unless its polls reach everybody.
    pub(super) async fn tell_witnesses(&self, quota: QuotaId) {
        let (cluster, news) = (&self.volume.cluster, (quota, self.to_tell(quota)));
        let view = cluster.view();
        if self.treasurer(&view).is_some() {
            let active = Vec::from_iter(view.active());
            let own = active.partition_point(|node| *node < cluster.me());
            let witnesses =
                (1..=WITNESSES).map(|it| active[(own + it * active.len() / (WITNESSES + 1)) % active.len()]);
            let tell = |node| self.unless_silent(node, self.volume.ask(node, QUOTA_WITNESS, &news));
            tokio::select! {
                biased;
                _ = join_all(witnesses.map(tell)) => {}
                _ = cluster.stopped() => {}
            }
        }
    }

    pub(super) fn serve_books(self: &Rc<Self>) {
        let this = Rc::downgrade(self);
        self.volume.serve_from(this.clone(), QUOTA_SUM, async |quotas, asker, question| {
            quotas.sum_for(asker, question).await
        });
        self.volume.serve_from(this.clone(), QUOTA_SHARE, async |quotas, _, (quota, depth)| {
            quotas.report(quota, depth)
        });
        self.volume.serve_from(this.clone(), QUOTA_WITNESS, async |quotas, from, (quota, told)| {
            quotas.others.note(from, quota, told)
        });
        self.volume.cluster.on_message(Channel::QuotaStirred, move |from, news| {
            if let Some((quotas, quota)) = this.upgrade().zip(postcard::from_bytes::<QuotaId>(&news).ok())
                && let Some(book) = quotas.books.books.borrow().get(&quota)
            {
                book.stirred.borrow_mut().insert(from);
            }
        });
    }

    /// The treasurer's answer. `None` if this node keeps no books in its view.
    async fn sum_for(&self, asker: NodeId, question: SumWanted) -> Option<QuotaShare> {
        let (SumWanted { quota, depth, table_version, share, told }, came) = (question, env::now());
        self.others.note(asker, quota, told);
        while self.table().version < table_version && came.elapsed() < TABLE_PATIENCE {
            env::sleep(TABLE_POLL).await;
        }
        let book = self.books.books.borrow_mut().entry(quota).or_default().clone();
        let mut entries = book.entries.lock().await;
        let (cluster, view) = (&self.volume.cluster, self.volume.cluster.view());
        self.treasurer(&view).filter(|it| *it == cluster.me())?;
        if entries.view != view.number {
            *entries = Entries { view: view.number, ..Entries::default() };
        }
        match (depth, entries.polled[depth as usize]) {
            (Depth::Recent, Some(began)) if came < began + FRESH => {}
            (Depth::Recent, Some(_)) => self.fill(quota, &book, &mut entries, depth).await,
            (_, Some(began)) if came < began => env::reached("two questions shared the treasurer's poll"),
            _ => self.fill(quota, &book, &mut entries, depth.max(Depth::Exact)).await,
        }
        let entry = entries.answers.entry(asker.slot).or_insert_with(|| vec![None])[0].get_or_insert(share);
        entry.ceiling = entry.ceiling.max(share.ceiling);

        if self.table().version < table_version {
            self.books.closed_in.update(|it| it.max(view.number));
        }
        let sum = self.add_up_but_for(asker.slot, &[quota], &entries.answers).await.remove(0);
        // An answer cannot tell of a gap, so the asker must meet that by itself.
        let sum = sum.whole().ok()?;
        (self.books.closed_in.get() < view.number).then_some(sum)
    }

    /// Polls those whom `depth` calls for, and enters their answers.
    async fn fill(&self, quota: QuotaId, book: &Book, entries: &mut Entries, depth: Depth) {
        entries.polled[..=depth as usize].fill(Some(env::now()));
        let stirred = book.stirred.take();
        let asked =
            self.volume.members().into_iter().filter(|node| depth > Depth::Recent || stirred.contains(node));
        let ask = async |node| {
            (node, self.unless_silent(node, self.volume.ask(node, QUOTA_SHARE, &(quota, depth))).await)
        };
        for (node, report) in join_all(asked.map(ask)).await {
            let Some(Report { share, hearsay }) = report else {
                // Its last answer would pass for exact.
                entries.answers.remove(&node.slot);
                continue;
            };
            entries.answers.insert(node.slot, vec![share]);
            book.stirred.borrow_mut().extend(share.is_none().then_some(node));
            hearsay.into_iter().for_each(|(teller, told)| self.others.note(teller, quota, told));
        }
    }

    /// This node's answer to the treasurer. It waits for nothing.
    fn report(&self, quota: QuotaId, depth: Depth) -> Report {
        if depth == Depth::Recalling {
            self.recall(quota);
        }
        let cluster = self.volume.cluster.clone();
        let tell = move || {
            cluster
                .view()
                .active()
                .take(1)
                .for_each(|first| cluster.send(first, Channel::QuotaStirred, encode(&quota)));
        };
        self.accounts.borrow_mut().promises.insert(quota, Box::new(tell));
        let (share, mut hearsay) = (self.own_share(quota), self.hearsay(quota));
        hearsay.extend(share.map(|_| (self.volume.cluster.me(), self.to_tell(quota))));
        Report { share, hearsay }
    }
}
