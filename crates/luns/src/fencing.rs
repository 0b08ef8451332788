//! One key on all LUNs.
//!
//! **A fencer takes the key from the first LUN, then reads which LUNs there are, and then takes it from the others.** Its victim
//! registers on a further LUN and then looks for its key on the first (see `members`). So a victim that may write to a LUN is
//! found there. `tools/models/luns.pml` checks that.
//!
//! What shows a fence on the volume is on the first LUN, so the sessions with the others read and mark it there.

use std::rc::{Rc, Weak};

use allmend_device::{Capabilities, Disk, DrainMark, Elsewhere, Error, Fencing, Preempt, Result, Witness};
use allmend_env::{failpoint, reached};
use async_trait::async_trait;
use futures::future::join_all;

use crate::members::Member;
use crate::{Luns, Shared, all};

impl Shared {
    /// Tells a new member what the handle has been told so far.
    pub fn instruct(self: &Rc<Self>, member: &Member) {
        for witness in self.witnesses.borrow().iter().filter_map(Weak::upgrade) {
            member.disk.heed_elsewhere(&witness, self.way_to(&witness));
        }
        if let Some(mark) = self.mark.borrow().upgrade() {
            member.disk.keep_mark_elsewhere(&mark, member.index, self.way(true));
        }
        if self.relies_on_reservation.get() {
            member.disk.rely_on_reservation();
        }
    }

    /// Whether the first LUN has taken the key, and another has had no room for it.
    fn lacks_room(&self) -> bool {
        self.key().is_some() && self.is_behind.get() && !self.is_established.get()
    }

    fn way_to(self: &Rc<Self>, witness: &Witness) -> Elsewhere {
        self.way(!witness.may_be_slow)
    }

    fn way(self: &Rc<Self>, is_urgent: bool) -> Elsewhere {
        let shared = Rc::downgrade(self);
        Rc::new(move || Some(Luns { shared: shared.upgrade()?, is_urgent }.disk()))
    }
}

impl Luns {
    /// Whether every LUN lists `key`.
    #[allmend_env::boxed]
    pub async fn lists_everywhere(&self, key: u64) -> Result<bool> {
        self.shared.learn_patiently().await?;
        Ok(self.on_each(async |lun| lun.read_keys().await).await?.iter().all(|keys| keys.contains(&key)))
    }

    async fn on_each<T>(&self, command: impl AsyncFn(&Disk) -> Result<T>) -> Result<Vec<T>> {
        all(self.members().iter().map(|member| command(&member.disk))).await
    }
}

#[async_trait(?Send)]
impl Fencing for Luns {
    /// If a further LUN's table is full, it may be called again with the same key.
    async fn register(&self, key: u64) -> Result<()> {
        if !self.shared.lacks_room() {
            self.first().register(key).await?;
        }
        let outcome = self.reach_all().await;
        self.shared.is_established.set(outcome.is_ok());
        if outcome.as_ref().is_err_and(|error| *error != Error::TooManyRegistrations) {
            _ = self.unregister().await;
        }
        outcome
    }

    async fn free_registration(&self, dead_key: u64) -> Result<bool> {
        let members = self.members();
        // Once the first has taken the key, only those that have refused it lack room.
        let is_full =
            |it: &&Rc<Member>| if self.shared.lacks_room() { !it.is_registered.get() } else { it.index == 0 };
        let freed = members.iter().filter(is_full).map(|member| member.disk.free_registration(dead_key));
        Ok(all(freed).await?.contains(&true))
    }

    fn registered_key(&self) -> Option<u64> {
        self.shared.key()
    }

    async fn unregister(&self) -> Result<()> {
        let members = self.members();
        let further = members[1..].iter().filter(|member| member.is_registered.get());
        let outcome = all(further.map(|member| member.disk.unregister())).await;
        failpoint("luns.unregister.before_first").await;
        self.first().unregister().await.and(outcome.map(drop))
    }

    /// Those of the first LUN, and any others that a further one has. The handle's own is left out unless all have it.
    async fn read_keys(&self) -> Result<Vec<u64>> {
        let mut keys = self.first().read_keys().await?;
        let own = self.shared.key();
        // One that has lost its key has only to learn of that.
        if own.is_some_and(|own| !keys.contains(&own)) {
            return Ok(keys);
        }
        if !self.shared.lacks_room() {
            self.shared.learn_patiently().await?;
        }
        let further = &self.members()[1..];
        for (member, listed) in further.iter().zip(all(further.iter().map(|it| it.disk.read_keys())).await?) {
            if member.may_write.get() && own.is_some_and(|own| !listed.contains(&own)) {
                return Ok(keys.into_iter().filter(|key| Some(*key) != own).collect());
            }
            let more = Vec::from_iter(listed.into_iter().filter(|key| !keys.contains(key)));
            keys.extend(more);
        }
        Ok(keys)
    }

    async fn end_sessions(&self, victim_key: u64) -> Result<()> {
        self.on_each(async |lun| lun.end_sessions(victim_key).await).await.map(drop)
    }

    async fn may_hide_a_write(&self, victim_key: u64) -> Result<bool> {
        Ok(self.on_each(async |lun| lun.may_hide_a_write(victim_key).await).await?.contains(&true))
    }

    async fn preempt_and_abort(&self, victim_key: u64) -> Result<Preempt> {
        let on_first = self.first().preempt_and_abort(victim_key).await?;
        // Of two that fence each other, the loser must not go on to win on another LUN.
        if on_first == Preempt::Conflict {
            let keys = self.first().read_keys().await?;
            if keys.contains(&victim_key) || self.shared.key().is_none_or(|own| !keys.contains(&own)) {
                return Ok(Preempt::Conflict);
            }
        }
        self.shared.learn_patiently().await?;
        let further = &self.members()[1..];
        if further.is_empty() {
            return Ok(on_first);
        }
        failpoint("luns.fence.after_first").await;
        let outcomes = all(further.iter().map(|member| member.disk.preempt_and_abort(victim_key))).await?;
        if on_first == Preempt::Done && outcomes.contains(&Preempt::Conflict) {
            reached("a fence had no proof on a further LUN");
            return Ok(Preempt::Conflict);
        }
        Ok(on_first)
    }

    async fn drain(&self) -> Result<()> {
        self.on_each(async |lun| lun.drain().await).await.map(drop)
    }

    async fn reserve(&self) -> Result<()> {
        self.on_each(async |lun| lun.reserve().await).await.map(drop)
    }

    async fn anchor_reservation(&self, sentinel_key: u64) -> Result<()> {
        self.on_each(async |lun| lun.anchor_reservation(sentinel_key).await).await.map(drop)
    }

    async fn spread_sentinel(&self, sentinel_key: u64) -> Result<()> {
        self.on_each(async |lun| lun.spread_sentinel(sentinel_key).await).await.map(drop)
    }

    async fn is_reserved(&self) -> Result<bool> {
        let members = self.members();
        let stands = join_all(members.iter().map(|member| member.disk.is_reserved())).await;
        for (member, _) in
            members.iter().zip(&stands).filter(|(_, it)| members.len() > 1 && **it == Ok(false))
        {
            tracing::warn!("LUN {} ({}) has no reservation", member.index, member.disk.url());
        }
        stands.into_iter().try_fold(true, |all, stands| Ok(all & stands?))
    }

    fn rely_on_reservation(&self) {
        self.shared.relies_on_reservation.set(true);
        self.members().iter().for_each(|member| member.disk.rely_on_reservation());
    }

    fn has_lost_reservation(&self) -> bool {
        self.members().iter().any(|member| member.disk.has_lost_reservation())
    }

    fn heed(&self, witness: &Rc<Witness>) {
        let (shared, members) = (&self.shared, self.members());
        shared.witnesses.borrow_mut().retain(|known| known.strong_count() > 0);
        shared.witnesses.borrow_mut().push(Rc::downgrade(witness));
        for member in members.iter() {
            // Only one that lies apart from the heartbeats can lie on another LUN, and it never moves to a later one.
            if member.index == 0 && (members.len() == 1 || !witness.may_be_slow) {
                member.disk.heed(witness);
            } else {
                member.disk.heed_elsewhere(witness, shared.way_to(witness));
            }
        }
    }

    fn heed_elsewhere(&self, witness: &Rc<Witness>, place: Elsewhere) {
        self.members().iter().for_each(|member| member.disk.heed_elsewhere(witness, place.clone()));
    }

    fn has_been_put_back(&self) -> bool {
        self.shared.put_back.get().is_some() || self.members().iter().any(|it| it.disk.has_been_put_back())
    }

    fn keep_mark(&self, mark: &Rc<DrainMark>) {
        self.shared.mark.replace(Rc::downgrade(mark));
        self.first().keep_mark(mark);
        for member in &self.members()[1..] {
            member.disk.keep_mark_elsewhere(mark, member.index, self.shared.way(true));
        }
    }

    fn keep_mark_elsewhere(&self, mark: &Rc<DrainMark>, lun: usize, place: Elsewhere) {
        self.members().iter().for_each(|it| it.disk.keep_mark_elsewhere(mark, lun + it.index, place.clone()));
    }

    async fn capabilities(&self) -> Result<Capabilities> {
        let both = |a: Capabilities, b: Capabilities| Capabilities {
            compare_and_write: a.compare_and_write && b.compare_and_write,
            unmap: a.unmap || b.unmap,
            all_registrants: a.all_registrants && b.all_registrants,
            aptpl: a.aptpl && b.aptpl,
            aptpl_active: a.aptpl_active && b.aptpl_active,
        };
        let each = self.on_each(async |lun| lun.capabilities().await).await?;
        Ok(each.into_iter().reduce(both).expect("there is always the first"))
    }
}
