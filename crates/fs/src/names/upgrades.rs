//! Keeping a rename waiting for a mount that is passing to a new process.
//!
//! Such a mount has a kernel and no node, so nobody there can be told. Its trustees pin [`Lock::Upgrades`] before the old node
//! leaves. The successor pins it before it ends the trusts, and until it is present in all its directories. So **a rename waits for
//! every trust to end, and then tells those with that pin too.** It starts again if an upgrade may have begun meanwhile.
//!
//! The old node warns all members once its trustees have the pin. So nobody asks for the pins again after finding none, until
//! there is a warning or a member has gone.

use std::cell::{Cell, RefCell};

use allmend_env::{reached, spawn, timeout};
use allmend_format::NodeId;
use futures::future::{join, join_all};

use super::moves::LISTING_MAX;
use crate::peers::{Channel, Question};
use crate::{Fs, ListPin, Lock, Result};

const HAS_NO_TRUST: Question<(), bool> = Question::new(Channel::HasNoTrust).since(13);
const UPGRADING: Question<(), bool> = Question::new(Channel::Upgrading).since(13);

#[derive(Default)]
pub(super) struct Upgrades {
    as_successor: RefCell<Option<ListPin>>,
    warnings: Cell<u64>,
    /// That count and the members, from just before a listing that has found no pin.
    calm: RefCell<Option<(u64, Vec<NodeId>)>>,
}

impl Fs {
    /// For a node that has found its trustees.
    pub(crate) async fn warn_of_upgrade(&self) {
        let others = self.members().into_iter().filter(|node| *node != self.cluster.me());
        join_all(others.map(|node| self.tell(node, UPGRADING, &()))).await;
    }

    /// Has every rename told to this node, until [`Fs::hear_only_where_present`].
    pub(crate) async fn hear_of_every_rename(&self) -> Result<()> {
        self.directories.upgrades.as_successor.replace(Some(self.pin_list(Lock::Upgrades).await?));
        self.renew_pledges().await;
        Ok(())
    }

    /// Whether this node may not know all that its kernel has.
    pub(super) fn is_taking_over(&self) -> bool {
        self.directories.upgrades.as_successor.borrow().is_some()
    }

    /// For a successor that is present in every directory that its kernel has.
    pub fn hear_only_where_present(&self) {
        self.directories.upgrades.as_successor.take();
    }

    /// Does `tell_listed` while no mount is without a node, and `tell` for the successors that it may miss. Says whether all agreed.
    pub(super) async fn tell_between_upgrades(
        &self,
        tell_listed: impl AsyncFn() -> bool,
        tell: impl AsyncFn(NodeId) -> bool,
    ) -> bool {
        let mut have_heard = true;
        loop {
            let members = self.members();
            // A successor may have come since the first list was made.
            let unlisted = if self.outlast_upgrades().await { self.in_upgrades().await } else { Vec::new() };
            let (listed, others) =
                join(tell_listed(), join_all(unlisted.into_iter().map(|node| tell(node)))).await;
            have_heard &= listed && !others.contains(&false);
            // An upgrade that has begun meanwhile and has not been called off ends with another member.
            self.outlast_upgrades().await;
            if members == self.members() {
                return have_heard;
            }
            reached("a rename was told again, since the members had changed");
        }
    }

    /// Whether some mount may be without a node, or have one that does not know its kernel yet.
    pub(crate) async fn may_be_in_upgrade(&self) -> bool {
        self.is_trustee() || !self.in_upgrades().await.is_empty() || self.is_trustee()
    }

    /// Waits for the trusts that are held now. False if no node takes part in an upgrade.
    async fn outlast_upgrades(&self) -> bool {
        let is_trustee = self.is_trustee();
        let nodes = self.in_upgrades().await;
        join_all(nodes.iter().map(|node| self.tell(*node, HAS_NO_TRUST, &()))).await;
        self.outlast_own_trusts().await;
        is_trustee || !nodes.is_empty()
    }

    /// The other nodes with the pin, or all of them if the keepers are slow to say.
    async fn in_upgrades(&self) -> Vec<NodeId> {
        let (upgrades, mut nodes) = (&self.directories.upgrades, self.members());
        let is_still_calm = |(warnings, members): &(u64, Vec<NodeId>)| {
            *warnings == upgrades.warnings.get() && members.iter().all(|node| nodes.contains(node))
        };
        if upgrades.calm.borrow().as_ref().is_some_and(is_still_calm) {
            return Vec::new();
        }
        let listed = timeout(LISTING_MAX, self.list_upgrades()).await;
        nodes = self.members();
        if let Ok(Some(listed)) = listed {
            nodes.retain(|node| listed.contains(node));
        }
        nodes.retain(|node| *node != self.cluster.me());
        nodes
    }

    /// The result keeps no file system alive.
    fn list_upgrades(&self) -> impl Future<Output = Option<Vec<NodeId>>> + use<> {
        let (fs, locks, was_trustee) = (self.this.clone(), self.locks.clone(), self.is_trustee());
        let before = (self.directories.upgrades.warnings.get(), self.members());
        async move {
            let listed = locks.holders(Lock::Upgrades.key()).await.ok()?;
            // The keepers leave out this node's own pin.
            fs.upgrade()?
                .directories
                .upgrades
                .calm
                .replace((listed.is_empty() && !was_trustee).then_some(before));
            Some(listed)
        }
    }

    pub(super) fn serve_upgrades(&self) {
        self.serve(UPGRADING, async |fs, _, ()| {
            fs.directories.upgrades.warnings.update(|count| count + 1);
            true
        });
        spawn(self.list_upgrades());
        self.serve(HAS_NO_TRUST, async |fs, _, ()| !fs.is_trustee());
    }
}
