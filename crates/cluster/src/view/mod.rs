//! The view as the layers above see it: a numbered list of members.
//!
//! All nodes see the same list under the same number, and numbers only rise, though a node may
//! skip some. A node is in the view before it does anything, and stays until its journal is
//! replayed and its lease is out, or until it has left.

pub(crate) mod history;
pub(crate) mod petition;
pub(crate) mod store;

use allmend_format::snapshot::Epoch;
use allmend_format::view::{Roster, State};
use allmend_format::{NodeId, Traits};
use serde::Serialize;

/// The members at one point in the agreed sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct View {
    /// Its place in the sequence. Two views in a row may list the same members.
    pub number: u64,
    /// Sorted by node. No two share a slot.
    pub members: Vec<Member>,
    /// The fenced nodes whose kernels may still show pages. Each is listed before it expires, and may stay so when
    /// it has gone.
    pub lingering: Vec<NodeId>,
    /// The dead nodes whose advisory locks are kept for their successors (see [`Roster::retained`]).
    pub retained: Vec<NodeId>,
    /// The sum of all slots' generations. Each node that goes raises it, even one that was only in views which were skipped.
    #[serde(skip)]
    pub generations: u64,
    /// The current epoch of snapshots. No message overtakes a view, so no change has an earlier epoch than one that it follows from.
    #[serde(skip)]
    pub epoch: Epoch,
}

/// One node of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Member {
    /// Which incarnation it is.
    pub node: NodeId,
    /// What can be expected of it.
    pub standing: Standing,
    /// What it has said of itself.
    #[serde(skip)]
    pub traits: Traits,
}

/// What can be expected of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It works, and may keep locks for others.
    Active,
    /// It may be dead. It still holds its locks, keeps none for others, and may yet come back.
    Suspect,
    /// It is a suspect whose lease is out, so its shared locks block nobody. It is not fenced and may come back,
    /// so all else that it holds stands.
    Void,
    /// It is handing over its work, and keeps no locks for others.
    Leaving,
    /// It is fenced and its lease is out, so its shared locks and pins are void. Its journal has
    /// yet to be replayed.
    Expired,
}

impl Standing {
    /// Whether the member is suspected or dead.
    pub fn is_silent(self) -> bool {
        matches!(self, Self::Suspect | Self::Void | Self::Expired)
    }
}

impl View {
    /// How `node` stands, if it is a member.
    pub fn standing(&self, node: NodeId) -> Option<Standing> {
        let index = self.members.binary_search_by_key(&node, |member| member.node).ok()?;
        Some(self.members[index].standing)
    }

    /// The members that are not in the `later` view.
    pub fn gone_in<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = &'a Member> {
        self.changed_in(later).filter(|member| later.standing(member.node).is_none())
    }

    /// The members that stand otherwise in the `later` view, or not at all. It takes one pass over both.
    pub fn changed_in<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = &'a Member> {
        let mut rest = later.members.iter().peekable();
        self.members.iter().filter(move |member| {
            while rest.next_if(|it| it.node < member.node).is_some() {}
            rest.peek() != Some(member)
        })
    }

    /// The members in good standing.
    pub fn active(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|member| member.standing == Standing::Active).map(|member| member.node)
    }
}

impl From<&Roster> for View {
    fn from(roster: &Roster) -> Self {
        let member = |(node, state): (NodeId, State)| {
            let standing = match state {
                State::Absent => return None,
                State::Active => Standing::Active,
                State::Leaving => Standing::Leaving,
                State::Suspect | State::Evicted => Standing::Suspect,
                State::Void => Standing::Void,
                State::Expired => Standing::Expired,
            };
            Some(Member { node, standing, traits: roster.entries[usize::from(node.slot.0)].traits })
        };
        let members = roster.members().filter_map(member).collect();
        Self {
            number: roster.head.number,
            members,
            lingering: roster.head.lingering.clone(),
            retained: roster.retained().collect(),
            generations: roster.entries.iter().map(|entry| u64::from(entry.generation)).sum(),
            epoch: roster.head.epoch,
        }
    }
}
