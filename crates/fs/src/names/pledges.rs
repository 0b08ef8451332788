//! Keeping renames from waiting for each other in a ring.
//!
//! A rename keeps its kernel's locks until the other kernels have followed, and those need theirs. So before it changes anything, and
//! with its names locked, it asks each node that may show the old path for a *pledge*.
//!
//! 1. **A node gives none while a rename of its own has one, or is asking.** So a rename waits only for nodes whose renames are younger.
//! 2. A rename that is refused takes the [`Turn`], of which the cluster has one. With that it may wait for any node.
//! 3. **A node has the turn only once its pledges have ended,** and gives none meanwhile. So no ring leads through the turn either.
//!
//! A node whose kernel has no use for the file gives none, and is not waited for. A pledge ends with its rename or that rename's node. A silent node is not asked, and is told without a wait. A successor has its
//! predecessor's kernel but not its pledges, so it has itself asked again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, Task, is_skipped, now, reached, spawn, timeout};
use allmend_format::{FileId, NodeId};
use allmend_locks::{Guard, Mode};
use futures::FutureExt;
use futures::future::{Shared, join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::peers::{Channel, Question};
use crate::volume::NoAnswer;
use crate::{Fs, Lock, Result};

/// Each names a rename by its serial number. That of [`GATHER`] is the forwarded call's. Without one, a pledge binds nobody.
const PLEDGE: Question<(Option<u64>, FileId), Word> = Question::new(Channel::Pledge).since(13);
const OUTLAST: Question<u64, ()> = Question::new(Channel::OutlastRename).since(13);
const GATHER: Question<(u64, FileId), bool> = Question::new(Channel::GatherPledges).since(13);
const ASK_AGAIN: Question<(), bool> = Question::new(Channel::AskForPledges).since(13);

/// How long a rename keeps its names locked for the sake of pledges.
const GATHERING_MAX: Duration = Duration::from_millis(250);

/// How long a node keeps the turn from the others while it waits for its pledges, at first. That doubles with each try.
const PLEDGES_PATIENCE: Duration = Duration::from_secs(1);

/// It waits in any case until a pledge is this old. In a busy cluster many renames take seconds, and the queue far longer.
const PLEDGE_YOUNG_FOR: Duration = Duration::from_secs(5);

/// For so long after a node has queued for the turn, its further callers may use that place. A second try needs its first's.
const PLACE_KEPT_FOR: Duration = Duration::from_millis(500);

/// What a node says when it is asked for a pledge.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Word {
    Given,
    /// Its kernel has nothing to follow.
    Needless,
    Refused,
}

#[derive(Default)]
pub(super) struct Pledges {
    /// This node's renames that have asked for some.
    renames: RefCell<BTreeMap<u64, Weak<Followers>>>,
    last_serial: Cell<u64>,
    /// Those that are at an owner, by the serial numbers of their calls.
    forwarded: RefCell<BTreeMap<u64, Weak<Followers>>>,
    /// When this node gave each of its own, and the end of that.
    given: RefCell<Vec<(Instant, Shared<Task<()>>)>>,
    /// When this node took its place in the queue for the turn.
    queued_at: Cell<Instant>,
    /// Each [`Turn`] has a share.
    turns: Rc<()>,
}

/// The right to make a rename that waits for any node.
pub struct Turn {
    _guard: Guard,
    _share: Rc<()>,
}

/// The nodes that have pledged to follow one rename of this node's. Their pledges end when this is dropped.
#[derive(Default)]
pub struct Followers {
    serial: Cell<Option<u64>>,
    /// One that it moves.
    file: Cell<Option<FileId>>,
    /// Each question that is under way has a share.
    asking: Rc<()>,
    pledged: RefCell<BTreeSet<NodeId>>,
    silent: RefCell<BTreeSet<NodeId>>,
    end: watch::Sender<()>,
}

impl Followers {
    /// Whether the rename has asked for pledges.
    pub fn have_been_asked(&self) -> bool {
        self.serial.get().is_some()
    }

    fn may_wait(&self) -> bool {
        Rc::strong_count(&self.asking) > 1 || !self.pledged.borrow().is_empty()
    }
}

impl Fs {
    /// Waits for the [`Turn`]. The caller must hold no lock.
    #[allmend_env::boxed]
    pub async fn turn_to_move(&self) -> Result<Turn> {
        let (pledges, mut patience) = (&self.directories.pledges, PLEDGES_PATIENCE);
        loop {
            let guard = self.queue_for_turn().await?;
            let turn = Turn { _guard: guard, _share: pledges.turns.clone() };
            let given = pledges.given.borrow().clone();
            let outlast = |(since, end): (Instant, _)| {
                timeout(patience.max(PLEDGE_YOUNG_FOR.saturating_sub(since.elapsed())), end)
            };
            if try_join_all(given.iter().cloned().map(outlast)).await.is_ok() {
                return Ok(turn);
            }
            reached("a node passed the turn on, since it had given a pledge");
            drop(turn);
            join_all(given.into_iter().map(|(_, end)| end)).await;
            patience = patience.saturating_mul(2);
        }
    }

    /// The lock's queue is one of nodes. Most who wait lose their names and leave, but if newcomers could use their places, the
    /// queue would stay as long as the cluster is large.
    async fn queue_for_turn(&self) -> Result<Guard> {
        let (key, queued_at) = (Lock::Moving.key(), &self.directories.pledges.queued_at);
        if !self.locks.is_asked_for(key) {
            queued_at.set(now());
        }
        let is_newcomer = queued_at.get().elapsed() > PLACE_KEPT_FOR;
        let guard = self.take_lock(key, Mode::Exclusive).await?;
        queued_at.set(now());
        if !(is_newcomer && guard.is_wanted()) {
            return Ok(guard);
        }
        drop(guard);
        self.take_lock(key, Mode::Exclusive).await
    }

    /// Has every node that may show the path of `file` pledge to follow its rename. False if one does not. That rename must have been
    /// made, or have its names locked: here, or at an `owner`.
    #[allmend_env::boxed]
    pub async fn gather_pledges(
        &self,
        followers: &Rc<Followers>,
        file: FileId,
        owner: Option<NodeId>,
    ) -> bool {
        let pledges = &self.directories.pledges;
        // From here on a successor finds this rename.
        if followers.serial.get().is_none() {
            pledges.last_serial.update(|last| last + 1);
            followers.serial.set(Some(pledges.last_serial.get()));
            let mut renames = pledges.renames.borrow_mut();
            renames.retain(|_, it| it.strong_count() > 0);
            renames.insert(pledges.last_serial.get(), Rc::downgrade(followers));
        }
        followers.file.set(Some(file));
        let gather = async {
            (!self.may_be_in_upgrade().await).then_some(())?;
            let mut nodes = match file.is_directory() {
                true => self.present_in(file).await?,
                false => self.possible_openers(file).await,
            };
            // An owner is present by having the lock.
            nodes.extend(owner.filter(|it| !nodes.contains(it)));
            let ask = async |node| self.ask_for_pledge(node, followers, file).await.ok_or(());
            try_join_all(nodes.into_iter().map(ask)).await.ok()
        };
        matches!(timeout(GATHERING_MAX, gather).await, Ok(Some(_)))
    }

    /// False if `node` would refuse a pledge for `dir` now.
    pub(super) async fn would_pledge(&self, node: NodeId, dir: FileId) -> bool {
        self.word_of(node, None, dir).await != Some(Word::Refused)
    }

    /// `None` if `node` refuses.
    async fn ask_for_pledge(&self, node: NodeId, followers: &Followers, file: FileId) -> Option<()> {
        let _asking = followers.asking.clone();
        match self.word_of(node, followers.serial.get(), file).await {
            None => _ = followers.silent.borrow_mut().insert(node),
            Some(Word::Given) => _ = followers.pledged.borrow_mut().insert(node),
            Some(Word::Needless) => {}
            Some(Word::Refused) => return None,
        }
        Some(())
    }

    /// `None` if `node` is silent.
    async fn word_of(&self, node: NodeId, serial: Option<u64>, file: FileId) -> Option<Word> {
        let question = (serial, file);
        tokio::select! {
            biased;
            word = self.ask(node, PLEDGE, &question) => Some(match word {
                Err(NoAnswer::Gone) => Word::Needless,
                word => word.unwrap_or(Word::Refused),
            }),
            () = self.until_silent(node) => None,
            _ = self.cluster.stopped() => Some(Word::Refused),
        }
    }

    /// Lets the owner that has the call with this `serial` number have `followers` gathered.
    pub(super) fn expect_gathering(&self, serial: u64, followers: &Rc<Followers>) {
        let mut forwarded = self.directories.pledges.forwarded.borrow_mut();
        forwarded.retain(|_, it| it.strong_count() > 0);
        forwarded.insert(serial, Rc::downgrade(followers));
    }

    /// [`Fs::gather_pledges`], for the call of `asker` that has this `serial` number.
    pub(super) async fn have_pledges_gathered(&self, (asker, serial): (NodeId, u64), file: FileId) -> bool {
        matches!(timeout(GATHERING_MAX, self.ask(asker, GATHER, &(serial, file))).await, Ok(Ok(true)))
    }

    /// Tells `news` to `followers`, and waits for those that have pledged. False if any was silent.
    pub(super) async fn tell_followers<Q: Serialize>(
        &self,
        followers: &Followers,
        question: Question<Q, bool>,
        news: &Q,
    ) -> bool {
        let silent = followers.silent.borrow().clone();
        silent.iter().for_each(|node| self.notify(*node, question, news));
        let tell_pledged = async || {
            let nodes = followers.pledged.borrow().clone();
            !join_all(nodes.into_iter().map(|node| self.tell(node, question, news))).await.contains(&false)
        };
        // A successor has pledged before it ends the trusts.
        self.tell_between_upgrades(tell_pledged, async |_| true).await && silent.is_empty()
    }

    /// For a successor that has not begun to serve.
    pub(super) async fn renew_pledges(&self) {
        let others = self.members().into_iter().filter(|node| *node != self.cluster.me());
        join_all(others.map(|node| self.tell(node, ASK_AGAIN, &()))).await;
    }

    fn own_renames(&self) -> Vec<Rc<Followers>> {
        self.directories.pledges.renames.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// Rules 1 and 3.
    async fn give_word(self: Rc<Self>, mover: NodeId, serial: Option<u64>, file: FileId) -> Word {
        if is_skipped("fs.pledge.giving") {
            return Word::Refused;
        }
        if !self.is_taking_over() && !self.may_show_path_of(file).await {
            return Word::Needless;
        }
        let pledges = &self.directories.pledges;
        if file.is_directory() && !self.has_intention(mover, file) {
            self.note_intention(mover, file);
        }
        if Rc::strong_count(&pledges.turns) > 1 || self.own_renames().iter().any(|it| it.may_wait()) {
            reached("a node refused a pledge");
            return Word::Refused;
        }
        let Some(serial) = serial else { return Word::Given };
        let fs = self.clone();
        let end = spawn(async move {
            tokio::select! {
                biased;
                _ = fs.ask(mover, OUTLAST, &serial) => {}
                _ = fs.cluster.stopped() => {}
            }
        });
        let mut given = pledges.given.borrow_mut();
        given.retain(|(_, end)| end.clone().now_or_never().is_none());
        given.push((now(), end.shared()));
        Word::Given
    }

    async fn may_show_path_of(&self, file: FileId) -> bool {
        match self.kernel_cache() {
            _ if !file.is_directory() => self.is_open(file),
            Some(kernel) => kernel.must_follow(file).await,
            None => true,
        }
    }

    pub(super) fn serve_pledges(&self) {
        self.serve(PLEDGE, async |fs, mover, (serial, file)| fs.give_word(mover, serial, file).await);
        self.serve(OUTLAST, async |fs, _, serial| {
            let followers = fs.directories.pledges.renames.borrow().get(&serial).and_then(Weak::upgrade);
            drop(fs);
            if let Some(mut end) = followers.map(|it| it.end.subscribe()) {
                _ = end.changed().await;
            }
        });
        self.serve(GATHER, async |fs, owner, (serial, file)| {
            let followers = fs.directories.pledges.forwarded.borrow().get(&serial).and_then(Weak::upgrade);
            let Some(followers) = followers else { return false };
            fs.gather_pledges(&followers, file, Some(owner)).await
        });
        self.serve(ASK_AGAIN, async |fs, successor, ()| {
            for followers in fs.own_renames() {
                let Some(file) = followers.file.get() else { continue };
                fs.ask_for_pledge(successor, &followers, file).await;
            }
            true
        });
    }
}
