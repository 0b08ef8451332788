//! Asking the volume whether this node has been fenced, where its key alone is no proof.
//!
//! An array that restarts from an older copy of its registrations gives a fenced node its key back. The fence is
//! also written on the volume, in sectors that the caller names: its *witnesses*. So a path carries nothing until
//! it has read them since it last logged in, was registered, or stood still. That is *vetting* it. After a long pause it
//! reads the reservation with them, as a login would.
//!
//! A witness can also show that the disk has been put back to a snapshot. The node then fences itself in the same way.
//!
//! A machine may be so slow that each pause comes before the vetting for the last has been of any use. Such a path is *outrun*.
//! It carries only what keeps its node from being taken for dead, and can do no harm if the node is fenced: urgent reads and
//! flushes, and the swap of its heartbeat, which lands on nothing but the one before. **That swap has succeeded only when the
//! witnesses have been read after it,** so a fenced node gets no lease by it.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_device::{Elsewhere, Testimony, Witness};
use allmend_env::{Instant, now, reached, sleep, spawn};
use bytes::Bytes;
use futures::future::join_all;

use crate::path::Path;
use crate::queue::{Command, Effect, Lane, Request};
use crate::registrar::Standing;
use crate::session::Session;
use crate::wire::scsi::{Cdb, op};
use crate::{Error, Result, SECTOR_BYTES, keys};

/// The pause after a reading that a lost connection, or a path that was not ready, cut short.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A sector that says nothing is read this often, in case the fault is passing.
const READINGS_MAX: usize = 4;
/// A node that can only beat hands over nothing. So after this long it falls silent, and is fenced within 30 s in all.
const OUTRUN_MAX: Duration = Duration::from_secs(6);

/// A witness, and the disk on which it lies if that is another.
#[derive(Clone)]
pub(crate) struct Heeded(Weak<Witness>, Option<Elsewhere>);

impl Heeded {
    fn upgrade(&self) -> Option<Rc<Witness>> {
        self.0.upgrade()
    }
}

/// Whether a path has been vetted since it last needed to be.
#[derive(Default)]
pub(crate) struct Vetting {
    /// How often it has needed to be.
    needed: Cell<u64>,
    /// That count when the last reading that passed it began.
    passed: Cell<u64>,
    /// That count when the need was last anything but a pause that followed on another.
    needed_in_full: Cell<u64>,
    /// When that was.
    needed_at: Cell<Instant>,
    /// That count when the need last included the reservation.
    reservation_needed: Cell<u64>,
}

impl Vetting {
    pub fn has_passed(&self) -> bool {
        self.passed.get() == self.needed.get()
    }

    /// The vetting that has just become necessary passes only if the reservation still stands.
    pub fn include_the_reservation(&self) {
        self.reservation_needed.set(self.needed.get());
    }

    pub fn is_outrun(&self) -> bool {
        (self.needed_in_full.get()..self.needed.get()).contains(&self.passed.get())
            && self.needed_at.get().elapsed() < OUTRUN_MAX
    }
}

/// The swap of a heartbeat that is under way. A node makes one at a time.
#[derive(Default)]
pub(crate) struct HeartbeatSwap {
    offset: Cell<Option<u64>>,
    went_unvetted: Cell<bool>,
}

impl Session {
    /// Keeps `path` from being a carrier, from the next [`Self::update`] on, until it has been vetted anew.
    pub fn require_vetting(&self, path: &Path) {
        self.require_vetting_again(path);
        path.vetting.needed_in_full.set(path.vetting.needed.get());
        path.vetting.needed_at.set(now());
    }

    /// The same, for a pause that has come before the path carried anything after the last.
    pub fn require_vetting_again(&self, path: &Path) {
        if self.has_witnesses() {
            path.vetting.needed.update(|needed| needed + 1);
        }
    }

    pub fn is_vetted(&self, path: &Path) -> bool {
        path.vetting.has_passed() || !self.has_witnesses()
    }

    pub fn has_witnesses(&self) -> bool {
        !self.witnesses().is_empty()
    }

    /// Whether an outrun path may carry `command`.
    pub fn may_go_unvetted(&self, command: &Command) -> bool {
        let Some(cdb) = command.request.cdb.filter(|_| command.lane == Lane::Urgent) else { return false };
        match cdb.op() {
            op::COMPARE_AND_WRITE
                if self.heartbeat.offset.get() == Some(cdb.field(2, 8) * SECTOR_BYTES as u64) =>
            {
                self.heartbeat.went_unvetted.set(true);
                true
            }
            op => op == op::READ_16 || command.request.effect() == Effect::Flushes,
        }
    }

    /// Gives what the `swap` at `offset` gives, unless it was a heartbeat that went unvetted, and this node is fenced.
    pub async fn vet_after<T>(
        self: &Rc<Self>,
        offset: u64,
        swap: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_there = |it: Rc<Witness>| it.offset.get() == offset && it.durable.get() > 0;
        // On LIO a swap is not atomic, and could land on the heartbeat of the slot's next tenant.
        if self.has_turns() || !self.witnesses.borrow().iter().filter_map(Heeded::upgrade).any(is_there) {
            return swap.await;
        }
        self.heartbeat.offset.set(Some(offset));
        let outcome = swap.await;
        self.heartbeat.offset.take();
        if self.heartbeat.went_unvetted.take() {
            reached("a heartbeat was vetted after it had landed");
            while self.until(|| self.has_given_up() || self.urgent_path().is_some()).await
                && let Some(path) = self.urgent_path().filter(|_| !self.has_given_up())
                && Box::pin(self.vet(&path)).await.is_err()
            {
                sleep(RETRY_PAUSE).await;
            }
            self.update();
            if self.has_given_up() {
                return Err(if self.closed.get() { Error::Closed } else { Error::Fenced });
            }
        }
        outcome
    }

    pub fn heed(&self, witness: &Rc<Witness>, place: Option<Elsewhere>) {
        self.witnesses.borrow_mut().push(Heeded(Rc::downgrade(witness), place));
    }

    fn witnesses(&self) -> Vec<Heeded> {
        self.witnesses.borrow_mut().retain(|witness| witness.0.strong_count() > 0);
        self.witnesses.borrow().clone()
    }

    /// Reads on `path`, be it a carrier or not. Without one it reads like any caller, across any number of logins.
    pub async fn read_sector(&self, path: Option<&Path>, offset: u64) -> Result<Bytes> {
        let cdb = Cdb::on_sectors(op::READ_16, 0, offset / SECTOR_BYTES as u64, 1);
        let request = Request::reading(cdb, SECTOR_BYTES);
        match path {
            Some(path) => self.ask(path, request).await.result,
            None => self.submit(self.lun(), Lane::ordinary(&request), request).await.result,
        }
    }

    /// What `witness` says, read on `path`. One that its owner has dropped meanwhile says nothing.
    async fn hear(&self, path: Option<&Path>, witness: &Heeded) -> Result<Testimony> {
        for _ in 0..READINGS_MAX {
            // Another path may write the sector while this one reads it. Only what was durable before must show.
            let Some((offset, durable)) = witness.upgrade().map(|it| (it.offset.get(), it.durable.get()))
            else {
                break;
            };
            let sector = match &witness.1 {
                Some(place) => place().ok_or(Error::Closed)?.read(offset, SECTOR_BYTES).await,
                None => self.read_sector(path, offset).await,
            };
            let sector = match sector {
                Err(Error::Closed) => return Err(Error::Closed),
                sector => sector.unwrap_or_default(),
            };
            match witness
                .upgrade()
                .zip(sector.first_chunk())
                .map(|(it, sector)| (it.testify)(sector, durable))
            {
                None | Some(Testimony::Unclear) => {}
                Some(testimony) => return Ok(testimony),
            }
        }
        Ok(Testimony::Unclear)
    }

    /// Whether the witnesses, read on `path`, prove that nobody has begun to fence this node.
    pub async fn is_unfenced(&self, path: &Path) -> Result<bool> {
        self.shows_no_fence(Some(path)).await
    }

    async fn shows_no_fence(&self, path: Option<&Path>) -> Result<bool> {
        let mut witnesses = self.witnesses();
        witnesses.retain(|witness| witness.upgrade().is_some_and(|it| it.precedes_preemption));
        for witness in &witnesses {
            if self.hear(path, witness).await? != Testimony::Unfenced {
                return Ok(false);
            }
        }
        Ok(!witnesses.is_empty())
    }

    /// Fails if `path` has yet to show the reservation, and does not. A new login then finds out what has become of it.
    async fn see_reservation(&self, path: &Path) -> Result<()> {
        let (vetting, login) = (&path.vetting, path.logins.get());
        if vetting.passed.get() >= vetting.reservation_needed.get() {
            return Ok(());
        }
        if self.ask(path, keys::read_reservation()).await.result.is_ok_and(|it| keys::is_fence(&it)) {
            return Ok(());
        }
        if path.is_in_login(login) {
            vetting.reservation_needed.take();
            self.require_vetting(path);
            path.hang_up();
            self.update();
        }
        Err(Error::Closed)
    }

    /// Fences this session from within, if a witness tells of a fence.
    async fn vet(self: &Rc<Self>, path: &Path) -> Result<()> {
        let (slow, quick): (Vec<_>, Vec<_>) =
            self.witnesses().into_iter().partition(|it| it.upgrade().is_some_and(|it| it.may_be_slow));
        // A reading that is under way is sent again after a new login, and so covers that one too.
        if !slow.is_empty() && !self.awaits_slow_witness.replace(true) {
            spawn(self.clone().look_for_rollback(slow));
        }
        let hearings = join_all(quick.iter().map(|witness| self.hear(Some(path), witness)));
        let (reserved, testimonies) = tokio::join!(biased; self.see_reservation(path), hearings);
        reserved?;
        for testimony in testimonies {
            if testimony == Ok(Testimony::RolledBack) {
                self.standing.replace(Standing::Fenced);
                break;
            }
            if testimony? == Testimony::Fenced {
                // A flush needs the same rights as a write, and does no harm if it has them.
                let flush = Request::reading(Cdb::new(op::SYNCHRONIZE_CACHE_10, 0), 0);
                if self.ask(path, flush).await.result.is_ok() {
                    reached("a fenced node found that the disk would let it write");
                    tracing::warn!(
                        "the volume shows that this node is fenced, though the disk does not refuse it"
                    );
                }
                self.standing.replace(Standing::Fenced);
                break;
            }
        }
        Ok(())
    }

    /// Fences this session from within if one of `witnesses` has lost a durable write, and else lets its writes go on.
    async fn look_for_rollback(self: Rc<Self>, witnesses: Vec<Heeded>) {
        for witness in &witnesses {
            if self.hear(None, witness).await == Ok(Testimony::RolledBack) {
                // A node that has been recovered also finds its writes gone.
                if self.shows_no_fence(None).await == Ok(true) {
                    reached("the disk had taken back a write of a node that was not fenced");
                    self.was_put_back.set(true);
                }
                self.standing.replace(Standing::Fenced);
            }
        }
        self.awaits_slow_witness.set(false);
        self.update();
    }

    pub fn must_wait_for_a_witness(&self, request: &Request) -> bool {
        self.awaits_slow_witness.get() && self.is_plain_write(request)
    }

    /// Whether it is an UNMAP, or a write other than a heartbeat, whose sector is that of a witness which is not slow.
    pub fn is_plain_write(&self, request: &Request) -> bool {
        let is_heartbeat = |cdb: Cdb| {
            let is_there =
                |it: Rc<Witness>| !it.may_be_slow && it.offset.get() == cdb.field(2, 8) * SECTOR_BYTES as u64;
            cdb.field(10, 4) == 1 && self.witnesses.borrow().iter().filter_map(Heeded::upgrade).any(is_there)
        };
        request
            .cdb
            .is_some_and(|cdb| cdb.op() == op::UNMAP || (cdb.op() == op::WRITE_16 && !is_heartbeat(cdb)))
    }
}

/// Vets `path` whenever it needs that and can read, which it cannot in standby.
pub(crate) async fn keep_vetted(session: Rc<Session>, path: Rc<Path>) {
    while session.until(|| !path.vetting.has_passed() && path.is_up() && path.access.get().is_active()).await
    {
        let needed = path.vetting.needed.get();
        match session.vet(&path).await {
            Ok(()) => {
                path.vetting.passed.set(needed);
                session.update();
            }
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
