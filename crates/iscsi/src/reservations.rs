//! Fencing by persistent reservations. This node's own registrations are `registrar`'s business.

use std::rc::Rc;
use std::time::Duration;

use allmend_device::{Capabilities, DrainMark, Elsewhere, Fencing, Witness};
use async_trait::async_trait;
use bytes::Bytes;

use crate::disk::Initiator;
use crate::keys::Proof;
use crate::listing::Listing;
use crate::queue::{Reply, Request};
use crate::registrar::{Registrar, Registration, Standing};
use crate::session::{Fence, Session};
use crate::vendor::Vendor;
use crate::wire::number;
use crate::wire::scsi::action;
use crate::{Error, Preempt, Result, keys, reinstate, turns};

/// How long the other paths are given to be registered, once the first is.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);

/// A drain changes the key of its path twice, and a RESERVE that crosses either change names the wrong one.
const RESERVE_TRIES: u32 = 4;

#[async_trait(?Send)]
impl Fencing for Initiator {
    async fn register(&self, key: u64) -> Result<()> {
        let key = keys::family(key);
        let session = &self.shared.session.0;
        let was_rejected = matches!(*session.standing.borrow(), Standing::Rejected(_));
        if key == 0 || (self.shared.key.get().is_some() && !was_rejected) {
            return Err(Error::Invalid("a session registers once, and not with key 0".to_owned()));
        }
        self.shared.key.set(Some(key));
        if session.vendor.get() == Vendor::Lio {
            // It saves its registrations at each change, and would leave out a sentinel that has not been woken.
            self.is_reserved().await?;
        }
        for path in session.paths.borrow().iter() {
            if matches!(path.registration.get(), Registration::Rejected { .. }) {
                path.registration.set(Registration::Absent);
            }
        }
        session.standing.replace(Standing::Founding);
        allmend_env::spawn(Registrar::run(session.clone(), key));
        if let Standing::Rejected(error) = session.pass_through(Standing::Founding).await? {
            return Err(error);
        }
        let are_admitted = || !session.paths.borrow().iter().any(|path| path.awaits_admission());
        allmend_env::pause_for(ADMISSION_TIMEOUT, session.until(are_admitted)).await;
        if self.is_past_the_list(key).await? {
            allmend_env::reached("the disk's list had no room for a newcomer");
            self.unregister().await?;
            session.standing.replace(Standing::Rejected(Error::TooManyRegistrations));
            return Err(Error::TooManyRegistrations);
        }
        Ok(())
    }

    async fn free_registration(&self, dead_key: u64) -> Result<bool> {
        let status = self.read_status().await;
        Ok(reinstate::unregister_one(&self.shared.session.0, &status, keys::family(dead_key)).await)
    }

    fn registered_key(&self) -> Option<u64> {
        self.shared.key.get()
    }

    async fn unregister(&self) -> Result<()> {
        let session = &self.shared.session.0;
        if session.takes_turns() {
            session.remove_flags(self.key()?).await;
        }
        if *session.standing.borrow() != Standing::Registered {
            return Err(Error::Fenced);
        }
        match session.pass_through(Standing::Leaving).await? {
            Standing::Keyless => Ok(()),
            _ => Err(Error::Fenced),
        }
    }

    async fn read_keys(&self) -> Result<Vec<u64>> {
        Ok(self
            .list_keys()
            .await?
            .into_iter()
            .filter(|key| !turns::is_flag(*key))
            .map(keys::family)
            .collect())
    }

    async fn may_hide_a_write(&self, victim_key: u64) -> Result<bool> {
        let (session, victim) = (&self.shared.session.0, keys::family(victim_key));
        if !session.has_several_paths() {
            return Ok(false);
        }
        // Another node may use any of the target ports, so the spares count too.
        Ok(self.list_keys().await?.into_iter().filter(|key| *key == victim).count()
            < session.all_paths().len())
    }

    async fn end_sessions(&self, victim_key: u64) -> Result<()> {
        let session = &self.shared.session.0;
        let Listing { status, .. } = self.list_for_fence(keys::family(victim_key)).await?;
        if *session.standing.borrow() == Standing::Fenced {
            return Err(Error::Fenced);
        }
        reinstate::end_sessions(session, &status, keys::family(victim_key)).await;
        Ok(())
    }

    async fn preempt_and_abort(&self, victim_key: u64) -> Result<Preempt> {
        if keys::family(victim_key) == 0 {
            return Err(Error::Invalid("preempting key 0 would fence every other node".to_owned()));
        }
        let own_key = self.key()?;
        let victim = keys::family(victim_key);
        let Listing { status, names_all } = self.list_for_fence(victim).await?;
        if self.shared.session.0.vendor.get().waits_only_in_logins() {
            // If we died after the preemption, the names would be gone, and the next fencer's reset would prove nothing.
            reinstate::end_sessions(&self.shared.session.0, &status, victim).await;
        }
        let evicted = keys::evict(async |request| self.send(request).await, own_key, victim).await;
        let have_ended =
            evicted.is_ok() && reinstate::end_sessions(&self.shared.session.0, &status, victim).await;
        match evicted {
            Ok(Proof::Whole) if have_ended && names_all => Ok(Preempt::Done),
            Ok(_) | Err(Error::Fenced) => Ok(Preempt::Conflict),
            Err(error) => Err(error),
        }
    }

    async fn drain(&self) -> Result<()> {
        self.shared.session.0.share_reset().await
    }

    async fn reserve(&self) -> Result<()> {
        let reserve = async || self.send(keys::reserve(self.key()?)).await.result.map(drop);
        for _ in 1..RESERVE_TRIES {
            match reserve().await {
                Err(Error::Fenced) if self.shared.session.0.has_several_paths() => {}
                outcome => return outcome,
            }
        }
        reserve().await
    }

    async fn anchor_reservation(&self, sentinel_key: u64) -> Result<()> {
        self.anchor(keys::family(sentinel_key)).await
    }

    async fn spread_sentinel(&self, sentinel_key: u64) -> Result<()> {
        self.spread(keys::family(sentinel_key)).await
    }

    async fn is_reserved(&self) -> Result<bool> {
        let read = async || self.send(keys::read_reservation()).await.result;
        self.shared.session.0.find_reservation(read).await
    }

    fn rely_on_reservation(&self) {
        if !self.has_lost_reservation() {
            self.shared.session.0.fence.set(Fence::ReliedOn);
        }
    }

    fn has_lost_reservation(&self) -> bool {
        self.shared.session.0.fence.get() == Fence::Lost
    }

    fn heed(&self, witness: &Rc<Witness>) {
        self.shared.session.0.heed(witness, None);
    }

    fn heed_elsewhere(&self, witness: &Rc<Witness>, place: Elsewhere) {
        self.shared.session.0.heed(witness, Some(place));
    }

    fn has_been_put_back(&self) -> bool {
        self.shared.session.0.was_put_back.get()
    }

    fn keep_mark(&self, mark: &Rc<DrainMark>) {
        self.shared.session.0.keep_mark(mark, self.shared.unit.durability, None);
    }

    fn keep_mark_elsewhere(&self, mark: &Rc<DrainMark>, lun: usize, place: Elsewhere) {
        self.shared.session.0.keep_mark(mark, self.shared.unit.durability, Some((lun, place)));
    }

    async fn capabilities(&self) -> Result<Capabilities> {
        let (data, answered) = match self.send(keys::reserve_in(action::REPORT_CAPABILITIES, 8)).await.result
        {
            Err(Error::Rejected(_)) => (Bytes::new(), false),
            other => (other?, true),
        };
        let bit = |byte, mask| number(&data, byte, 1) & mask != 0;
        let lists_types = bit(3, 0x80);
        Ok(Capabilities {
            compare_and_write: self.shared.unit.compares_and_writes,
            unmap: self.shared.unit.unmap_bytes_max > 0,
            all_registrants: if lists_types { bit(4, 0x80) } else { answered },
            aptpl: bit(2, 0x01),
            aptpl_active: bit(3, 0x01),
        })
    }
}

impl Initiator {
    fn key(&self) -> Result<u64> {
        self.shared.key.get().ok_or(Error::Fenced)
    }

    pub(crate) async fn list_keys(&self) -> Result<Vec<u64>> {
        keys::parse_keys(&self.send(keys::read_keys()).await.result?)
    }

    pub(crate) async fn send(&self, request: Request) -> Reply {
        self.hurried().submit(request).await
    }
}

impl Session {
    /// Takes on a standing that asks something of the registrar, and waits for the one that it leads to.
    async fn pass_through(&self, standing: Standing) -> Result<Standing> {
        self.standing.replace(standing.clone());
        self.update();
        let is_lost = || self.fence.get() == Fence::Lost;
        match self.until(|| *self.standing.borrow() != standing || is_lost()).await {
            false => Err(Error::Closed),
            true if is_lost() => Err(Error::Fenced),
            true => Ok(self.standing.borrow().clone()),
        }
    }
}
