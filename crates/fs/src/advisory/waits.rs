//! Waiting for a lock: in the `line` of whichever node has one that is in the way.
//!
//! A waiter brings along how long it has waited. So it keeps its rank as the lock moves from node to node.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, pause_for, spawn, timeout};
use allmend_format::{FileId, NodeId};
use tokio::sync::oneshot;

use super::Advisory;
use super::line::{IsBlocked, Line, Place};
use super::table::{Claim, Origin, Ticket};
use crate::peers::{Channel, Question};
use crate::{Fs, Handle, Result};

const JOIN_LINE: Question<(FileId, Claim, Duration, Ticket), ()> = Question::new(Channel::JoinLine);
const LEAVE_LINE: Question<Ticket, ()> = Question::new(Channel::LeaveLine);
const ELDER: Question<(FileId, Claim), Option<(Duration, Claim)>> = Question::new(Channel::Elder).since(12);

/// How long a node waits for a lock to clear on behalf of another node. That node may have died, so this one
/// answers after this long, and is asked again if the lock is still wanted.
const WATCH_MAX: Duration = Duration::from_secs(5);

/// How long a waiter on another node that has been called holds back the others, unless it says that it has had its try.
const CALL_MAX: Duration = Duration::from_millis(250);

/// How often in a row a waiter gives way to older ones. Readers who did so for ever could keep a writer from being called.
const GIVING_WAY_MAX: u32 = 8;

impl Advisory {
    /// The claim of a waiter in this node's line who must come before one that has wanted `claim` `since` that moment.
    pub(super) fn elder(&self, file: FileId, claim: &Claim, since: Instant) -> Option<Claim> {
        Some(self.first_due(file, claim).filter(|(began, _)| *began < since)?.1)
    }

    fn first_due(&self, file: FileId, claim: &Claim) -> Option<(Instant, Claim)> {
        let is_blocked = |claim: &Claim, origin| self.obstacle(file, claim, origin).is_some();
        self.lines.borrow().get(&file)?.first_due(claim, is_blocked)
    }
}

impl Fs {
    /// Takes the lock, after those who began to wait before `since` and can have theirs.
    pub(super) async fn wait_for_lock(&self, handle: &Handle, claim: &Claim, since: Instant) -> Result<()> {
        let file = handle.file();
        let is_behind = self.advisory.lines.borrow().contains_key(&file) && self.needs_turn(handle, claim)?;
        let mut obstacle = match is_behind {
            true => Some(None),
            false => self.attempt(handle, claim, Some(since)).await?.map(|it| it.node),
        };
        let mut given_way = 0;
        while let Some(node) = obstacle {
            let _place = match node {
                Some(node) => {
                    let place = self.wait_there(node, file, claim, since);
                    (None, Some(self.unless_unrecoverable(node, place).await?))
                }
                None => (Some(self.wait_here(file, claim, Origin::Here, since).await), None),
            };
            let found = self.attempt(handle, claim, (given_way < GIVING_WAY_MAX).then_some(since)).await?;
            given_way = if found.as_ref().is_some_and(|it| !it.is_held) { given_way + 1 } else { 0 };
            obstacle = found.map(|it| it.node);
        }
        Ok(())
    }

    /// [`Advisory::elder`], on `node`. Each message makes that waiter seem younger, so no two give way to each other.
    pub(super) async fn elder_on(
        &self,
        node: NodeId,
        file: FileId,
        claim: &Claim,
        since: Instant,
    ) -> Option<Claim> {
        let first = self.ask(node, ELDER, &(file, claim.clone())).await;
        Some(first.ok()?.filter(|(waited, _)| *waited > since.elapsed())?.1)
    }

    /// Waits to be called in this node's line.
    async fn wait_here(&self, file: FileId, claim: &Claim, origin: Origin, since: Instant) -> Place {
        let rank = (since, self.advisory.next_ticket());
        let mut place = self.line(file).join(rank, claim.clone(), origin, &self.is_blocked_in(file));
        failpoint("fs.advisory.in_line").await;
        place.called().await;
        place
    }

    /// This node's line for `file`. It ends unless a waiter joins it, or is expected, before anything is awaited.
    pub(super) fn line(&self, file: FileId) -> Rc<Line> {
        let open = || {
            let (fs, line, is_blocked) = (self.this.clone(), Rc::<Line>::default(), self.is_blocked_in(file));
            let served = line.clone();
            spawn(async move {
                served.serve(is_blocked).await;
                fs.upgrade().inspect(|fs| drop(fs.advisory.lines.borrow_mut().remove(&file)));
            });
            line
        };
        self.advisory.lines.borrow_mut().entry(file).or_insert_with(open).clone()
    }

    fn is_blocked_in(&self, file: FileId) -> impl IsBlocked + use<> {
        let fs = self.this.clone();
        move |claim: &Claim, origin| {
            fs.upgrade().is_some_and(|fs| fs.advisory.obstacle(file, claim, origin).is_some())
        }
    }

    /// Waits to be called in the line of `node`, or for as long as that watches. Dropping the result leaves the line,
    /// and so does giving up the wait.
    async fn wait_there(
        &self,
        node: NodeId,
        file: FileId,
        claim: &Claim,
        since: Instant,
    ) -> oneshot::Sender<()> {
        let claim = &self.toward_other_nodes(file, claim);
        let (fs, ticket) = (self.strong(), self.advisory.next_ticket());
        let ((place, left), question) = (oneshot::channel(), (file, claim.clone(), since.elapsed(), ticket));
        spawn(async move {
            _ = left.await;
            _ = fs.ask(node, LEAVE_LINE, &ticket).await;
        });
        _ = self.ask(node, JOIN_LINE, &question).await;
        place
    }

    /// Keeps places in this node's lines for waiters on other nodes.
    pub(super) fn serve_lines(&self) {
        self.serve(JOIN_LINE, async |fs, node, (file, claim, waited, ticket)| {
            let (guest, mut left) = oneshot::channel();
            fs.advisory.guests.borrow_mut().insert((node, ticket), guest);
            let place = tokio::select! {
                biased;
                _ = &mut left => None,
                place = timeout(WATCH_MAX, fs.wait_here(file, &claim, Origin::Elsewhere, now() - waited)) => place.ok(),
            };
            spawn(async move {
                if let Some(_place) = place {
                    pause_for(CALL_MAX, left).await;
                }
                fs.advisory.guests.borrow_mut().remove(&(node, ticket));
            });
        });
        self.serve(ELDER, async |fs, _, (file, claim): (FileId, Claim)| {
            let (began, claim) = fs.advisory.first_due(file, &claim)?;
            fs.line(file).expect_arrival();
            Some((began.elapsed(), claim))
        });
        self.serve(LEAVE_LINE, async |fs, node, ticket: Ticket| {
            fs.advisory.guests.borrow_mut().remove(&(node, ticket));
        });
    }
}
