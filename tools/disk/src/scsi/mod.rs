//! SCSI commands: which exist, who may issue them, and how long the faults make them wait.

mod blocks;
mod describe;
mod movers;
mod reserve;

use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use allmend_iscsi::wire::pdu::Header;
use allmend_iscsi::wire::scsi::{Cdb, Sense, action, op, status};
use bytes::Bytes;
use tokio::sync::oneshot;

use crate::backend::Accepted;
use crate::counters::Tally;
use crate::faults::{Dice, Faults};
use crate::nexus::{Nexus, Ticket};
use crate::reservations::{Access, Port};
use crate::target::Target;

/// How often a stalled command looks whether the stall is over.
const STALL_POLL: Duration = Duration::from_millis(10);

pub(crate) type Outcome = Result<Done, Failure>;

/// A command that succeeded.
#[derive(Default)]
pub(crate) struct Done {
    pub data: Bytes,
    /// How much data the command called for, in either direction.
    pub wanted_bytes: usize,
}

impl Done {
    /// For a command that took `wanted_bytes` of data, and returns none.
    fn took(wanted_bytes: usize) -> Done {
        Done { data: Bytes::new(), wanted_bytes }
    }

    /// Returns as much of `data` as the command allows for.
    fn giving(mut data: Vec<u8>, allowed_bytes: u64) -> Done {
        data.truncate(allowed_bytes as usize);
        Done { wanted_bytes: data.len(), data: data.into() }
    }
}

/// Why a command failed.
#[derive(Debug, PartialEq)]
pub(crate) enum Failure {
    /// With the offset of the byte at fault, if there is one.
    Check(Sense, Option<u16>),
    /// The host's own storage failed.
    Host(Sense),
    Conflict,
    /// There is no room for it, which this status says.
    Full(u8),
    Aborted,
}

impl From<Sense> for Failure {
    fn from(sense: Sense) -> Failure {
        Failure::Check(sense, None)
    }
}

impl Failure {
    pub fn host(error: &io::Error, otherwise: Sense) -> Failure {
        tracing::debug!("the host's storage failed: {error}");
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        Failure::Host(if is_full { Sense::NO_SPACE } else { otherwise })
    }
}

/// What the commands of one login share.
pub(crate) struct Session {
    pub target: Arc<Target>,
    /// Whether the connection is gone.
    pub ended: Cell<bool>,
    nexus: Arc<Nexus>,
    number: u64,
    dice: Dice,
    /// Our copy of the faults, and its version.
    faults: RefCell<(u64, Rc<Faults>)>,
    reported_host_error: Cell<bool>,
    /// Whether the next flush has a lost write to tell of.
    has_lost_a_write: Cell<bool>,
    /// This session's share of [`Target::queued`].
    queued: Rc<()>,
}

impl Session {
    /// Returns once nothing of the port's last session can still take effect.
    pub fn begin(target: &Arc<Target>, port: Port, peer: SocketAddr) -> (Rc<Session>, oneshot::Receiver<()>) {
        target.wake(&port);
        let nexus = target.nexus(port);
        let (number, hung_up) = nexus.begin_session(peer);
        if number > 1 {
            target.settle_reservations();
        }
        let session = Session {
            target: target.clone(),
            ended: Cell::new(false),
            nexus,
            number,
            dice: target.dice(),
            faults: RefCell::new((target.faults_version(), Rc::new(target.faults()))),
            reported_host_error: Cell::new(false),
            has_lost_a_write: Cell::new(false),
            queued: Rc::default(),
        };
        (Rc::new(session), hung_up)
    }

    pub fn task(self: &Rc<Self>, command: Header) -> Task {
        self.nexus.tally.commands.add(1);
        let ticket = self.nexus.ticket(self.number);
        Task {
            accepted: OnceCell::new(),
            session: self.clone(),
            faults: self.faults(),
            ticket,
            lun: command.lun(),
            cdb: command.cdb(),
        }
    }

    pub async fn reset_unit(self: Rc<Self>) -> Outcome {
        self.nexus.tally.resets.add(1);
        self.target.reset().await;
        Ok(Done::default())
    }

    /// Waits for as long as so many `bytes` take on a narrow link.
    pub async fn take_in(&self, bytes: usize) {
        pause(
            Duration::from_secs(bytes as u64).checked_div(self.faults().link_bytes_per_s).unwrap_or_default(),
        )
        .await;
    }

    pub fn keeps_quiet_about(&self, outcome: &Outcome) -> bool {
        matches!(outcome, Err(Failure::Aborted)) && self.faults().silent_aborts
    }

    /// Decides whether the connection is to break instead of answering a command.
    pub fn loses_answer(&self) -> bool {
        let lost = self.dice.chance(self.faults().lost_answer_rate);
        self.nexus.tally.lost_answers.add(lost.into());
        lost
    }

    fn faults(&self) -> Rc<Faults> {
        let (mut copy, version) = (self.faults.borrow_mut(), self.target.faults_version());
        if copy.0 != version {
            *copy = (version, Rc::new(self.target.faults()));
        }
        copy.1.clone()
    }
}

/// One command, from its arrival on.
pub(crate) struct Task {
    session: Rc<Session>,
    faults: Rc<Faults>,
    ticket: Ticket,
    lun: u64,
    cdb: Cdb,
    /// Set once it is a write that is past recall.
    accepted: OnceCell<Accepted>,
}

impl Task {
    pub async fn execute(self, data: Bytes) -> Outcome {
        let _place = self.take_place()?;
        self.sit_out_stall().await;
        let queue = self.session.target.take_turn(self.faults.commands_per_s);
        if !queue.is_zero() {
            self.tally().queued.add(1);
            pause(queue).await;
        }
        let outcome = self.dispatch(data).await;
        let moves_data = matches!(self.cdb.op(), op::READ_16 | op::WRITE_16 | op::COMPARE_AND_WRITE);
        match &outcome {
            Ok(_) if moves_data && self.session.dice.chance(self.faults.aborted_command_rate) => {
                self.tally().aborted.add(1);
                return Err(Sense::DATA_PHASE_ERROR.into());
            }
            Err(Failure::Conflict) => self.tally().conflicts.add(1),
            Err(Failure::Aborted) => self.tally().aborted.add(1),
            Err(Failure::Host(sense)) => {
                self.tally().host_errors.add(1);
                if !self.session.reported_host_error.replace(true) {
                    tracing::error!(
                        "the host's storage is full or failing ({sense}); see to the disk's directory"
                    );
                }
            }
            _ => {}
        }
        outcome
    }

    #[allmend_env::boxed]
    async fn dispatch(&self, data: Bytes) -> Outcome {
        let (cdb, store) = (self.cdb, &*self.session.target.medium.store);
        let (controllers, controller) =
            (&self.session.target.controllers, self.session.nexus.port.controller);
        let has_alua = controllers.len() > 1;
        // These three answer whatever state the unit is in.
        match cdb.op() {
            op::INQUIRY => {
                let vendor = self.faults.vendor();
                return describe::inquiry(
                    cdb,
                    store,
                    vendor,
                    self.lun == 0,
                    has_alua.then_some(controller),
                    &self.faults,
                );
            }
            op::REPORT_LUNS => return describe::luns(cdb),
            _ if self.lun != 0 => return Err(Sense::NO_SUCH_LUN.into()),
            op::REQUEST_SENSE => {
                let sense = self.session.nexus.take_attention().unwrap_or(Sense::NONE);
                return Ok(Done::giving(sense.encode(None).into(), cdb.field(4, 1)));
            }
            _ => self.check(Access::Nothing)?,
        }
        let attention = self.session.nexus.take_attention();
        let admitted = attention.map_or_else(|| controllers[controller].state().admit(cdb), Err);
        if self.faults.swaps_like_lio
            && cdb.op() == op::COMPARE_AND_WRITE
            && (admitted.is_err() || self.check(Access::Write).is_err())
        {
            self.session.target.swaps_at_once.add_permits(1);
        }
        admitted?;
        match (cdb.op(), cdb.action()) {
            (op::READ_10 | op::READ_16, _) => self.read().await,
            (op::WRITE_10 | op::WRITE_16, _) => self.write(data).await,
            (op::COMPARE_AND_WRITE, _) => self.compare_and_write(&data).await,
            (op::SYNCHRONIZE_CACHE_10 | op::SYNCHRONIZE_CACHE_16, _) => self.flush().await,
            (op::UNMAP, _) => self.unmap(&data).await,
            (op::PERSISTENT_RESERVE_IN, _) => self.reserve_in().await,
            (op::PERSISTENT_RESERVE_OUT, _) => self.reserve_out(&data).await,
            (op::TEST_UNIT_READY, _) => Ok(Done::default()),
            (op::READ_CAPACITY_10, _) | (op::SERVICE_ACTION_IN, action::READ_CAPACITY_16) => {
                Ok(describe::capacity(cdb, store, self.faults.sector_bytes.into()))
            }
            (op::MODE_SENSE_6, _) => {
                self.check(Access::Read).and_then(|()| describe::modes(cdb, &self.faults))
            }
            (op::MAINTENANCE_IN, action::REPORT_SUPPORTED_OPERATIONS) => describe::operations(cdb),
            (op::MAINTENANCE_IN, action::REPORT_TASK_MANAGEMENT)
                if !self.faults.is_lio() && !self.faults.lists_no_task_management =>
            {
                Ok(describe::task_management(cdb, &self.faults))
            }
            (op::MAINTENANCE_IN, action::REPORT_TARGET_PORT_GROUPS) if has_alua => {
                Ok(describe::port_groups(cdb, controllers, &self.faults))
            }
            _ => Err(Sense::INVALID_OPERATION.into()),
        }
    }

    pub fn honours_head_of_queue(&self) -> bool {
        self.faults.honours_head_of_queue
    }

    fn tally(&self) -> &Tally {
        &self.session.nexus.tally
    }

    fn check(&self, needed: Access) -> Result<(), Failure> {
        self.session.nexus.check(self.ticket, needed)
    }

    /// Counts this command among those in a queue of limited depth, until the result is dropped.
    fn take_place(&self) -> Result<Option<impl Sized + use<>>, Failure> {
        let (all, own) = (&self.session.target.queued, &self.session.queued);
        match self.faults.queue_depth as usize {
            0 => Ok(None),
            depth if Arc::strong_count(all) <= depth => Ok(Some((all.clone(), own.clone()))),
            _ => Err(Failure::Full(if Rc::strong_count(own) > 1 {
                status::TASK_SET_FULL
            } else {
                status::BUSY
            })),
        }
    }

    async fn sit_out_stall(&self) {
        let is_stalled = || self.session.target.is_stalled(&self.session.faults(), &self.session.nexus.port);
        if is_stalled() {
            self.tally().stalled.add(1);
            while is_stalled() && self.check(Access::Nothing).is_ok() {
                allmend_env::sleep(STALL_POLL).await;
            }
        }
    }

    /// How long the faults hold a command on this range.
    fn delay(&self, range: &Range<u64>) -> Duration {
        let (faults, dice, tally) = (&self.faults, &self.session.dice, self.tally());
        let mut delay =
            Duration::from_micros(u64::from(faults.latency_us) + dice.up_to(faults.jitter_us.into()));
        if !delay.is_zero() {
            tally.delayed.add(1);
        }
        if dice.chance(faults.spike_rate) {
            tally.spikes.add(1);
            delay += Duration::from_millis(dice.up_to(faults.spike_ms.into()));
        }
        let slowness = faults.slowness(range);
        if !slowness.is_zero() {
            tally.slowed.add(1);
        }
        delay + slowness
    }
}

async fn pause(duration: Duration) {
    if !duration.is_zero() {
        // Boxed, since a timer is large and most commands never need one.
        Box::pin(allmend_env::sleep_until_exactly(allmend_env::now() + duration)).await;
    }
}
