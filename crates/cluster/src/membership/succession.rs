//! Keeping newcomers out while the only member's mount passes to a new process.
//!
//! Such a mount has a kernel, locks and open files, and no other node can keep those for it. So its node marks the view as a tool
//! does that has the volume to itself, in a write that also finds it alone. **Only its successor joins past that
//! mark,** and it takes the mark away once it has taken over. No key is registered for it, so nobody has to be fenced.

use std::time::Duration;

use allmend_env::reached;
use allmend_format::slot::ReservationKey;
use allmend_format::view::Roster;
use allmend_format::{NodeId, Traits};

use crate::Result;
use crate::liveness::registrant::Registrant;
use crate::sectors::slots::Reading;

/// How long a newcomer waits. After that the mount counts as silent, and its successor finds that another has come in between.
const PATIENCE: Duration = Duration::from_secs(10);

impl Registrant {
    fn own_mark(&self) -> ReservationKey {
        ReservationKey::for_successor_of(&self.name)
    }

    /// Lets this node pass for its `predecessor` too, whose mark and slot go by that one's name.
    pub async fn learn_name_of(&self, predecessor: NodeId) {
        if let Ok(control) = self.control(predecessor.slot, Reading::Hint).await
            && control.generation == predecessor.generation.wrapping_add(control.tenant.is_none().into())
        {
            _ = self.former_name.set(control.name);
        }
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.name).chain(self.former_name.get())
    }

    fn is_own(&self, mark: ReservationKey) -> bool {
        self.names().any(|name| mark == ReservationKey::for_successor_of(name))
    }

    /// Whether the view's `mark` is there for this one's sake.
    pub fn is_awaited_by(&self, mark: ReservationKey) -> bool {
        self.is_successor.get() && self.is_own(mark)
    }

    /// Makes `node`, which is this one, a member, unless somebody else has the volume.
    pub fn admit_self(&self, roster: &mut Roster, node: NodeId, traits: Traits) {
        let own = roster.head.exclusive.take_if(|mark| self.is_awaited_by(*mark));
        roster.admit(node, traits);
        roster.head.exclusive = roster.head.exclusive.or(own);
    }

    /// Sets the mark. False if this node is not alone.
    pub async fn keep_newcomers_out(&self) -> Result<bool> {
        let mark = |roster: &mut Roster| {
            if roster.members().map(|(node, _)| node).eq(self.node.get()) {
                roster.head.exclusive.get_or_insert(self.own_mark());
            }
        };
        self.views.edit(mark).await?;
        Ok(self.views.roster().head.exclusive.is_some_and(|mark| self.is_own(mark)))
    }

    /// Takes it away, if it is there.
    pub async fn let_newcomers_in(&self) -> Result<()> {
        self.remove_mark(|mark| self.is_own(mark)).await
    }

    /// Returns once another's `mark` has gone.
    pub async fn outwait_succession(&self, mark: ReservationKey) -> Result<()> {
        tracing::info!("waiting for the volume's only mount to be reloaded");
        let began = self.clock.now();
        while self.clock.since(began) < PATIENCE {
            self.next_tick().await;
            self.views.refresh().await?;
            if self.views.roster().head.exclusive != Some(mark) {
                return Ok(());
            }
        }
        reached("no successor came for a node that was alone");
        self.remove_mark(|it| it == mark).await
    }

    async fn remove_mark(&self, is_meant: impl Fn(ReservationKey) -> bool) -> Result<()> {
        self.views.edit(|roster| _ = roster.head.exclusive.take_if(|mark| is_meant(*mark))).await.map(drop)
    }
}
