//! Which nodes may lose their mounts: only those that a fault has touched, and for long enough.
//!
//! No fault of another node is an excuse, nor is any trouble that the disk has for all, nor a cut from a smaller side.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::{self, Host};
use allmend_env::sleep;

use crate::farm::Farm;
use crate::mount::Mount;

const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// Faults that add up to less than this cost no node its mount. It is short of the patience by the time that a node needs to
/// reconnect and be heard.
const HARMLESS: Duration = Duration::from_millis(1000);
/// The same for a node that asks to be fenced early.
const HARMLESS_TO_THE_HASTY: Duration = Duration::from_millis(100);

/// What one mount has been through.
#[derive(Debug, Default)]
pub struct Troubles {
    /// For how long it has been paused, held up, or kept from the disk.
    silent_for: Cell<Duration>,
    /// For how long it has been cut off from some other node.
    cut_for: Cell<Duration>,
    /// Whether that one's side has ever been as large as its own.
    was_matched: Cell<bool>,
    /// Whether registrations were lost while it may have had no slot. Only a slot can show that this was no fence.
    lost_its_key: Cell<bool>,
    /// Whether there have ever been more nodes than slots.
    pub was_crowded: Cell<bool>,
}

impl Farm {
    pub fn may_lose_its_mount(&self, mount: &Mount) -> bool {
        let Troubles { silent_for, cut_for, was_matched, lost_its_key, .. } = &mount.troubles;
        let total = silent_for.get() + cut_for.get() * u32::from(was_matched.get());
        // However short a cut, a connection that it meets in the making is tried again only after a second.
        let has_missed_a_call = self.scenario.rejoins && was_matched.get();
        lost_its_key.get()
            || has_missed_a_call
            || total >= if self.scenario.rejoins { HARMLESS_TO_THE_HASTY } else { HARMLESS }
    }

    /// Notes that one task of `host` is held up at `step`.
    pub fn note_hold(&self, host: Host, step: &str, length: Duration) {
        if ["cluster.", "iscsi."].iter().any(|layer| step.starts_with(layer)) {
            let held = self.processes().into_iter().filter(|mount| mount.host == host);
            held.for_each(|mount| mount.troubles.silent_for.update(|time| time + length));
        }
    }

    pub fn note_lost_registrations(&self) {
        let outside = self.processes().into_iter().filter(|mount| !mount.is_member());
        outside.for_each(|mount| mount.troubles.lost_its_key.set(true));
    }

    /// Runs until the faults end.
    pub async fn count_troubles(self: Rc<Self>) {
        while !self.is_calm.get() {
            self.look_for_troubles();
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Also to be called after each blow, which may be over before the next look.
    pub fn look_for_troubles(&self) {
        let all = self.processes();
        let is_silent =
            |it: &Mount| it.host.is_paused() || self.disks().any(|disk| !sim::is_sound(it.host, disk.host()));
        let side = |of: Host| all.iter().filter(move |other| sim::is_sound(of, other.host));
        for mount in &all {
            let Troubles { silent_for, cut_for, was_matched, .. } = &mount.troubles;
            silent_for.update(|time| time + LOOK_PERIOD * u32::from(is_silent(mount)));
            let rivals = all.iter().filter(|other| !sim::is_sound(mount.host, other.host));
            if let Some(theirs) = rivals.map(|rival| side(rival.host).count()).max() {
                let own = side(mount.host).filter(|it| it.is_member() && !is_silent(it)).count();
                cut_for.update(|time| time + LOOK_PERIOD);
                was_matched.update(|was| was || own <= theirs);
            }
        }
    }

    /// To be called when a mount has begun.
    pub fn note_crowding(&self) {
        let all = self.processes();
        if all.len() > self.scenario.slots.into() {
            all.iter().for_each(|mount| mount.troubles.was_crowded.set(true));
        }
    }

    fn processes(&self) -> Vec<Rc<Mount>> {
        self.mounts.borrow().iter().filter(|mount| !mount.has_ended()).cloned().collect()
    }
}
