//! The checks that look at the nodes and the disk rather than at answers: no two nodes hold
//! conflicting locks under valid leases, and nothing that a recovered node sends is written.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_disk::simulated::SimDisk;
use allmend_env::{sim, sleep};
use allmend_format::{GroupId, Slot};
use allmend_fs::{Fs, Lock};
use allmend_locks::Mode;

use crate::dice;
use crate::farm::Farm;
use crate::history::Event;
use crate::model::Outcome;

#[derive(Default)]
pub struct Watch {
    newest_view: Cell<u64>,
    /// For each recovered node's session, how often the disk had let it at the medium by then.
    admitted: RefCell<BTreeMap<String, u64>>,
}

impl Farm {
    /// Notes which nodes `fs` knows to be recovered. Only from then on can their losses show.
    pub fn note_burials(&self, fs: &Fs) {
        let view = fs.cluster().view();
        if view.number <= self.watch.newest_view.get() {
            return;
        }
        self.watch.newest_view.set(view.number);
        for mount in self.mounts.borrow().iter().filter(|mount| mount.buried.get().is_none()) {
            if mount
                .joined
                .get()
                .is_some_and(|(node, since)| view.number > since && view.standing(node).is_none())
            {
                mount.buried.set(Some(self.history.now()));
                // One that leaves takes itself out of the view, and gives its key up afterwards.
                if !mount.is_leaving() {
                    let admitted = self.admitted().get(&mount.initiator(self)).copied().unwrap_or(0);
                    self.watch.admitted.borrow_mut().insert(mount.initiator(self), admitted);
                }
            }
        }
    }

    pub fn check_fences(&self) {
        for (name, admitted) in self.admitted() {
            let limit = self.watch.admitted.borrow().get(&name).copied();
            assert!(
                limit.is_none_or(|limit| admitted <= limit),
                "fenced write: {name} wrote after its recovery"
            );
        }
    }

    /// To be called before the process of `disk` ends, and its counters with it.
    pub fn before_restart_of(&self, disk: &SimDisk) {
        self.check_fences();
        let others = admitted_by(self.disks().filter(|other| other.host() != disk.host()));
        for (name, admitted) in self.watch.admitted.borrow_mut().iter_mut() {
            *admitted = others.get(name).copied().unwrap_or(0);
        }
    }

    fn admitted(&self) -> BTreeMap<String, u64> {
        admitted_by(self.disks())
    }

    /// The mounts that hold `lock` under a valid lease. Panics if they conflict.
    pub fn checked_holders(&self, lock: Lock) -> Vec<(usize, Mode)> {
        let mounts = self.mounts.borrow();
        let holders = mounts.iter().filter_map(|mount| {
            let fs = mount.fs().filter(|_| mount.has_lease())?;
            Some((mount.number, mount.host.enter(|| fs.locks().holds(lock.key()))?))
        });
        let holders: Vec<_> = holders.collect();
        let agree = holders.len() < 2 || holders.iter().all(|(_, mode)| *mode == Mode::Shared);
        assert!(agree, "conflicting locks: {lock:?} is held by the mounts {holders:?}");
        holders
    }

    /// Has every kernel repeat something, those of paused and dead nodes too.
    pub fn repeat_answers(&self) {
        for mount in self.mounts.borrow().iter() {
            for op in mount.kernel.repeat(mount.host.now()).into_iter().flatten() {
                let (began, ended) = (self.history.now(), Some(self.history.now()));
                self.history.add(Event { mount: mount.number, op, began, ended, outcome: Outcome::Done });
                allmend_env::reached(match (mount.has_ended(), mount.host.is_paused()) {
                    (true, _) => "a dead node's kernel repeated an answer",
                    (_, true) => "a paused node's kernel repeated an answer",
                    _ => "a kernel repeated an answer",
                });
            }
        }
    }

    /// Looks around now and then, for as long as the simulation runs.
    pub async fn keep_watch(self: Rc<Self>) {
        loop {
            sleep(dice::up_to_ms(&[3, 60, 200])).await;
            let Some(fs) = dice::pick_any(self.running()).and_then(|mount| mount.fs()) else { continue };
            self.note_burials(&fs);
            self.repeat_answers();
            let superblock = fs.cluster().superblock();
            let group = Lock::Group(GroupId(dice::below(superblock.groups as usize) as u32));
            let ledger = Lock::Ledger(Slot(dice::below(superblock.slots.into()) as u16));
            for lock in [Lock::Shortage, group, ledger] {
                sim::trace(self.checked_holders(lock).len() as u64);
            }
        }
    }
}

/// How many writes of each initiator `disks` have accepted, on all its paths.
fn admitted_by<'a>(disks: impl Iterator<Item = &'a SimDisk>) -> BTreeMap<String, u64> {
    let mut admitted = BTreeMap::new();
    for session in disks.flat_map(|disk| disk.report().initiators) {
        *admitted.entry(session.name).or_default() += session.counters.admitted;
    }
    admitted
}
