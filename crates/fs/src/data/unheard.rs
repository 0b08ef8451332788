//! Showing nobody a size that some kernel lacks.
//!
//! A call that extends a file may end before the others have heard (`size_notice`): its caller is killed, or its node dies. The old
//! size is then right for as long as nobody has been shown the new one. So **a file is not read, and its lock does not leave the
//! extender, until every node that has it open has raised its kernel's size or has been fenced.** To raise one takes no lock.
//! A node of a protocol before 13 cannot be asked for that alone, and is left out.
//!
//! A node that dies leaves no word of what it has extended. So each member then gives its kernel the sizes of all its open files,
//! and until all have, whoever loads a file that it may have extended tells its holders first. No grant comes before the view in
//! which the dead node has gone. While that is retained, each grant says whether it had the lock, so other files cost nothing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_cluster::{Standing, View};
use allmend_env::{failpoint, pause_for, reached, spawn};
use allmend_format::{FileId, NodeId};
use allmend_locks::Guard;
use futures::future::{join_all, try_join_all};
use tokio::sync::{Mutex, watch};

use super::abandoned::Abandoned;
use crate::inode::Inode;
use crate::volume::{NoAnswer, unless_gone};
use crate::{Fs, Lock, Result, peers};

const CATCH_UP_BATCH: usize = 64;

/// How long the extender's own announcement is given. That may also be waiting for a successor, which needs the lock.
const ANNOUNCING_USUAL: Duration = Duration::from_millis(20);

/// A node joins, expires and goes in so many views, all of which another may skip.
const VIEWS_OF_A_LIFE: u64 = 3;

/// How far the members have come with their open files, in terms of the departures that this node has counted.
#[derive(Default)]
pub(crate) struct CatchingUp {
    last_view: RefCell<Option<Rc<View>>>,
    departures: Cell<u64>,
    here: watch::Sender<u64>,
    everywhere: Cell<u64>,
    /// Who has gone in the departures since then. `None` stands for any node.
    gone: RefCell<Vec<(u64, Option<NodeId>)>>,
    /// Held while this node asks all the others.
    polling: Mutex<()>,
    pub(super) abandoned: Abandoned,
}

impl CatchingUp {
    fn note_everywhere(&self, departures: u64) {
        self.everywhere.update(|done| done.max(departures));
        self.gone.borrow_mut().retain(|(departure, _)| *departure > departures);
    }
}

/// The nodes that have gone after the `last` view. `None` if some may have come and gone unseen.
fn gone_between(last: &View, view: &View) -> Vec<Option<NodeId>> {
    let mut gone = Vec::from_iter(last.gone_in(view).map(|member| Some(member.node)));
    if view.number >= last.number + VIEWS_OF_A_LIFE
        && view.generations != last.generations + gone.len() as u64
    {
        gone.push(None);
    }
    gone
}

impl Fs {
    /// How often a node may have gone so far. The first view counts, since one may have gone just before.
    pub(super) fn departures(&self) -> u64 {
        let (state, view) = (&self.catching_up, self.cluster.view());
        let gone = match state.last_view.replace(Some(view.clone())) {
            None => vec![None],
            Some(last) if last.number == view.number => return state.departures.get(),
            Some(last) => {
                state.abandoned.note_view(&last, &view, state.everywhere.get() < state.departures.get());
                gone_between(&last, &view)
            }
        };
        state.departures.update(|count| count + u64::from(!gone.is_empty()));
        state.gone.borrow_mut().extend(gone.into_iter().map(|node| (state.departures.get(), node)));
        state.departures.get()
    }

    /// Whether some member may have yet to look at its open files after a death.
    fn is_catching_up(&self) -> bool {
        self.catching_up.everywhere.get() < self.departures()
    }

    /// Whether that may matter for the file whose lock is `held`.
    pub(crate) fn may_have_dead_extender(&self, held: &Guard) -> bool {
        let is_retained = |node| self.cluster.view().retained.contains(&node);
        self.is_catching_up()
            && (held.may_follow_dead_writer()
                || !self.catching_up.gone.borrow().iter().all(|(_, node)| node.is_some_and(is_retained)))
    }

    /// Returns once every kernel that has `file` open has its size. Nothing may change that meanwhile.
    pub(crate) async fn spread_size(&self, file: &Inode) -> Result<()> {
        self.spread_own_extensions(file).await?;
        if file.may_be_unheard.get() && self.is_catching_up() {
            let holders = self.locks.holders(Lock::File(file.id).key()).await?;
            self.raise_on(holders, file).await?;
        }
        self.raise_here(file.id, file.size()).await;
        file.may_be_unheard.set(false);
        Ok(())
    }

    /// The same, as far as this node has extended it.
    pub(crate) async fn spread_own_extensions(&self, file: &Inode) -> Result<()> {
        let Some(openers) = file.openers.borrow().clone().filter(|it| !it.have_heard()) else {
            return Ok(());
        };
        pause_for(ANNOUNCING_USUAL, openers.heard_all()).await;
        if !openers.have_heard() {
            reached("a size was kept back for a kernel that lacked it");
            let (extensions, nodes) = (openers.extensions.get(), openers.nodes.borrow().clone());
            self.raise_on(nodes, file).await?;
            openers.note_heard(extensions);
        }
        Ok(())
    }

    async fn raise_on(&self, nodes: Vec<NodeId>, file: &Inode) -> Result<()> {
        let news = (file.id, file.size());
        let raise = async |node| {
            let ask = async {
                match self.ask(node, peers::RAISE, &news).await {
                    // Its answer to `EXTENDED` may wait for a successor that needs this lock. The extender's call waits for that.
                    Err(NoAnswer::TooOld) => Ok(()),
                    // It has yet to open a file.
                    Err(NoAnswer::Unserved) => Ok(()),
                    answer => answer,
                }
            };
            let mut views = self.cluster.views();
            tokio::select! {
                biased;
                answer = ask => unless_gone(answer).map(drop),
                Ok(_) = views.wait_for(|view| view.standing(node) == Some(Standing::Expired)) => Ok(()),
            }
        };
        tokio::select! {
            biased;
            stopped = self.cluster.stopped() => Err(stopped.into()),
            raised = try_join_all(nodes.into_iter().map(raise)) => raised.map(drop),
        }
    }

    pub(super) async fn raise_here(&self, file: FileId, size: u64) {
        if let Some(kernel) = self.kernel_cache().filter(|_| self.is_open(file)) {
            kernel.extended(file, size).await;
        }
    }

    pub(crate) fn serve_sizes(&self) {
        self.serve_abandoned();
        self.serve(peers::RAISE, async |fs, _, (file, size): (FileId, u64)| {
            fs.unanswered.overtake(file);
            failpoint("fs.growth.heard_again").await;
            fs.raise_here(file, size).await;
        });
        self.serve(peers::CATCH_UP, async |fs, _, is_for_all: bool| {
            let departures = fs.departures();
            _ = fs.catching_up.here.subscribe().wait_for(|done| *done >= departures).await;
            !is_for_all || fs.poll_members(departures).await.is_ok()
        });
    }

    /// A node may die between extending a file, or giving it away, and saying so. So whenever one has gone, this looks
    /// at the open files. It runs for as long as the node does.
    pub(crate) async fn catch_up_on_extensions(self: Rc<Self>) {
        let mut views = self.cluster.views();
        loop {
            let departures = self.departures();
            if departures > *self.catching_up.here.borrow() {
                failpoint("fs.catch_up.begin").await;
                for batch in self.files_in_use().chunks(CATCH_UP_BATCH) {
                    join_all(batch.iter().map(|file| self.catch_up_on_file(*file))).await;
                }
                self.catching_up.here.send_replace(departures);
                spawn(self.clone().await_catching_up(departures));
            } else if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// One member asks the rest on behalf of all, or each death would cost a question between every two. A successor is busy, so
    /// it is one of the oldest.
    async fn await_catching_up(self: Rc<Self>, departures: u64) {
        let poller = self.cluster.view().active().min_by_key(|node| (node.generation, node.slot));
        let is_told = async {
            let Some(poller) = poller.filter(|it| *it != self.cluster.me()) else { return false };
            self.ask(poller, peers::CATCH_UP, &true).await == Ok(true)
        };
        tokio::select! {
            biased;
            _ = self.cluster.stopped() => {}
            is_told = is_told => match is_told {
                true => self.catching_up.note_everywhere(departures),
                false => _ = self.poll_members(departures).await,
            },
        }
    }

    /// Returns once every other member has caught up on so many `departures`, as this node must have.
    async fn poll_members(&self, departures: u64) -> Result<()> {
        let poll = async {
            let _alone = self.catching_up.polling.lock().await;
            if self.catching_up.everywhere.get() < departures {
                let departures = *self.catching_up.here.borrow();
                let others = self.members().into_iter().filter(|node| *node != self.cluster.me());
                join_all(others.map(|node| self.ask(node, peers::CATCH_UP, &false))).await;
                self.catching_up.note_everywhere(departures);
            }
        };
        tokio::select! {
            biased;
            stopped = self.cluster.stopped() => Err(stopped.into()),
            () = poll => Ok(()),
        }
    }

    /// The files that are open here, other than directories.
    pub fn files_in_use(&self) -> Vec<FileId> {
        self.open_files.borrow().keys().copied().filter(|file| !file.is_directory()).collect()
    }

    /// Gives the kernel the size and the owner of `file`, in case some news of them has not come.
    #[allmend_env::boxed]
    pub async fn catch_up_on_file(&self, file: FileId) {
        if let Some(kernel) = self.kernel_cache()
            && let Some(_turn) = self.background_turn()
            && let Some(Ok(attr)) = self.turns.unless_leaving(self.getattr(file)).await
        {
            kernel.extended(file, attr.size).await;
            kernel.given_away(attr).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use allmend_cluster::Member;
    use allmend_format::Slot;

    use super::*;

    #[test]
    fn views_that_were_skipped_count_as_a_departure_only_if_a_generation_is_unaccounted_for() {
        let node = NodeId { slot: Slot(0), generation: 1 };
        let members = vec![Member { node, standing: Standing::Active, traits: Default::default() }];
        let last = View { number: 1, members, generations: 1, ..View::default() };
        let after = |generations, members| View { number: 9, members, generations, ..View::default() };
        assert_eq!(gone_between(&last, &after(1, last.members.clone())), []);
        assert_eq!(gone_between(&last, &after(2, last.members.clone())), [None]);
        assert_eq!(gone_between(&last, &after(2, Vec::new())), [Some(node)]);
        assert_eq!(gone_between(&last, &after(3, Vec::new())), [Some(node), None]);
    }
}
