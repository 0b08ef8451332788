//! What the view says in the place of a control sector that the disk will not write.
//!
//! It covers the end of one incarnation and nothing else: its fence, its slot lock, and the rise of its generation.
//! So the slot gets no further tenant until its sector takes a write again, or a repair has moved it.

use serde::{Deserialize, Serialize};

use crate::slot::{Control, Fencers, Writer};
use crate::view::Head;
use crate::{NodeId, Slot};

/// The most that one view has. The eight sectors of a physical block may go bad together.
pub const BYPASSES_MAX: usize = 8;

/// The end of an incarnation whose control sector cannot record it. Only `Feature::SectorBypass` allows any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bypass {
    /// That incarnation. To be named here is its fencers' note.
    pub node: NodeId,
    /// How far its end has come.
    pub stage: Stage,
}

/// See [`Bypass::stage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It still has the slot.
    Tenant {
        /// As in the sector, whose word on this no longer counts.
        fenced: bool,
        /// The slot lock. While there is none here, that in the sector stands.
        recoverer: Option<Writer>,
    },
    /// The generation has risen, and the slot is free.
    Over,
}

impl Stage {
    /// The one with which a bypass begins.
    pub const FIRST: Self = Self::Tenant { fenced: false, recoverer: None };

    /// What `control` says of `node`.
    pub fn of(control: &Control, node: NodeId) -> Self {
        control
            .tenant_if(node)
            .map_or(Self::Over, |it| Self::Tenant { fenced: it.fenced, recoverer: it.recoverer })
    }

    /// How many items of eight bytes a bypass at this stage takes of the view's head, at most.
    pub fn items(self) -> usize {
        if self == Self::Over { 1 } else { 4 }
    }
}

impl Bypass {
    /// What the slot's `sector`, which names this incarnation, should say by now.
    pub fn over(self, mut sector: Control) -> Control {
        match (self.stage, &mut sector.tenant) {
            (Stage::Tenant { fenced, recoverer }, Some(tenant)) => {
                // A fencer that has not seen the bypass may be at work too, so nobody is the sole one.
                (tenant.fenced, tenant.fencers) = (fenced, Fencers::Several);
                tenant.recoverer = recoverer.or(tenant.recoverer);
            }
            _ => (sector.generation, sector.tenant) = (self.node.generation.saturating_add(1), None),
        }
        sector
    }

    pub(crate) fn is_sound(&self) -> bool {
        let recoverer = match self.stage {
            Stage::Tenant { recoverer, .. } => recoverer.and_then(|it| it.node),
            Stage::Over => None,
        };
        recoverer.iter().chain([&self.node]).all(|node| node.slot.0 < crate::SLOTS_MAX)
    }
}

impl Head {
    /// The bypass for the tenant that the control `sector` of `slot` names, if there is one.
    pub fn bypass_of(&self, slot: Slot, sector: &Control) -> Option<Bypass> {
        self.bypasses.iter().copied().find(|it| it.node.slot == slot && sector.tenant_if(it.node).is_some())
    }

    /// What holds of `slot`, given its control `sector`. That must have been read after this head.
    pub fn control(&self, slot: Slot, sector: Control) -> Control {
        match self.bypass_of(slot, &sector) {
            Some(bypass) => bypass.over(sector),
            None => sector,
        }
    }
}
