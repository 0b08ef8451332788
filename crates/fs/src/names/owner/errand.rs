//! Withdrawing a change that an owner has been asked to make, because its caller has been killed.
//!
//! Once a program has been reaped, its successor relies on what it finds, so the change must be made by then or never.
//! The owner confirms a withdrawal at once, and needs no disk for it. If it has committed the change, nobody is shown
//! the old state any more. If it has not, the commit will fail. An owner that is silent keeps the caller waiting.
//!
//! A withdrawal cannot overtake its request. Both go over one link, which keeps their order through any reconnection,
//! and the owner lists an errand in the very turn in which it gets it. An owner that is gone counts as having confirmed:
//! whatever it committed stays behind its locks until its journal has been replayed.

use std::cell::RefCell;
use std::collections::BTreeMap;

use allmend_cluster::Channel;
use allmend_format::{FileId, NodeId, Protocols};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Fs, Interrupt, Result, interrupt, peers};

/// Tells a request from the others that its asker has under way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Errand {
    /// By its serial.
    Forwarded(u64),
    /// By the file of its first step, which the asker has locked.
    Update(FileId),
}

/// The changes that this node is making for others.
#[derive(Default)]
pub struct Errands(RefCell<BTreeMap<(NodeId, Errand), Interrupt>>);

impl Fs {
    /// [`Fs::ask`], for a change. It fails, with nothing sent, if the running call has been interrupted.
    pub(super) async fn send_errand<A: DeserializeOwned>(
        &self,
        (owner, errand): (NodeId, Errand),
        channel: Channel,
        request: &impl Serialize,
    ) -> Result<Option<A>> {
        let entrusted = interrupt::entrust()?;
        let withdraw = async move {
            entrusted.interrupted().await;
            // An older release knows no withdrawals, so the caller must wait for its answer.
            if self.cluster.protocol_with(owner).is_none_or(|version| version >= Protocols::WITHDRAWALS) {
                self.ask::<()>(owner, peers::WITHDRAW, &errand).await;
                drop(entrusted);
            }
            std::future::pending().await
        };
        // The request is polled first, and so is sent first.
        tokio::select! {
            biased;
            answer = self.ask(owner, channel, request) => Ok(answer),
            never = withdraw => never,
        }
    }

    /// Does `work` so that `asker` can withdraw it. Nothing may be awaited between the request's arrival and this.
    pub(super) async fn run_errand<F: Future>(&self, asker: NodeId, errand: Errand, work: F) -> F::Output {
        let (errands, interrupt) = (&self.directories.errands.0, Interrupt::default());
        errands.borrow_mut().insert((asker, errand), interrupt.clone());
        let outcome = interrupt.scope(work).await;
        errands.borrow_mut().remove(&(asker, errand));
        outcome
    }

    pub(super) fn serve_withdrawals(&self) {
        self.serve(peers::WITHDRAW, async |fs, asker, errand: Errand| {
            if let Some(interrupt) = fs.directories.errands.0.borrow().get(&(asker, errand)) {
                allmend_env::reached("a change was withdrawn");
                interrupt.raise();
            }
        });
    }
}
