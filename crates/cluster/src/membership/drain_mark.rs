//! The mark "draining" in a node's control sector. The session decides when to write it, and a fencer reads it along
//! with leaving its note.

use std::rc::Rc;

use allmend_device::{DrainMark, Testimony};
use allmend_env::{Bug, planted};
use allmend_format::slot::{Control, Drains};
use allmend_format::{Feature, InSector, Sector};

use crate::liveness::registrant::Registrant;

impl Registrant {
    /// Releases without the feature would take a marked sector for a damaged one.
    ///
    /// Where nodes take turns, the mark could take none: a turn waits for the task that writes it. Nor is it needed there, since
    /// a drain begins only when the lost path's writes have been waited out.
    fn may_mark_drains(&self) -> bool {
        self.features.get().is_active(Feature::DrainMarks)
            && !self.disk.takes_turns()
            && !planted(Bug::NoFencing)
    }

    /// The mark with which to claim a slot.
    pub fn first_drain_mark(&self) -> Drains {
        if self.may_mark_drains() { Drains::default().next(false) } else { Drains::default() }
    }

    /// Has the session keep the mark from now on, if this registrant has a slot and the volume has the feature.
    /// `present` is what its control sector says.
    pub fn start_marking_drains(&self, present: Drains) {
        let Some(node) =
            self.node.get().filter(|_| self.may_mark_drains() && self.drain_mark.borrow().is_none())
        else {
            return;
        };
        let volume = self.superblock.volume;
        let rewrite = move |sector: &Sector, is_draining| match Control::decode(sector, volume, node.slot.0) {
            Some(control) if control.is_unfenced(node) => {
                Ok(Control { drains: control.drains.next(is_draining), ..control }
                    .encode(volume, node.slot.0))
            }
            None if !Control::is_of_another_volume(sector, volume) => Err(Testimony::Unclear),
            _ => Err(Testimony::Fenced),
        };
        let offset = self.superblock.control_offset(node.slot);
        let mark = Rc::new(DrainMark {
            offset,
            rewrite: Box::new(rewrite),
            is_clear: present.is_draining() == Some(false),
            drainers: Default::default(),
        });
        self.disk.keep_mark(&mark);
        self.drain_mark.replace(Some(mark));
    }
}
