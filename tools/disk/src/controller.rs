//! The array's controllers. Each is a target port, with its own sessions and registrations, and unless the faults
//! say otherwise a portal group and an ALUA group too. They share the medium, its cache and the reservation.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::Duration;

use allmend_iscsi::wire::scsi::{Cdb, Sense, access_state, op};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::Faults;

/// How often a hung controller's connections look whether it has come round.
pub(crate) const HANG_POLL: Duration = Duration::from_millis(10);

/// What a controller does with the commands that it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ControllerState {
    /// It serves them, and asks to be preferred.
    Optimized,
    /// It serves them, and asks not to be used while another is optimized.
    NonOptimized,
    /// It describes the disk and handles reservations, but does not read or write.
    Standby,
    /// It is taking over or giving back, and says only that.
    Transitioning,
    /// Its connections stand, and nothing comes out of them. When it comes round it carries on, with
    /// whatever has arrived meanwhile.
    Hung,
    /// Its connections are broken, and new ones are closed at once.
    Dead,
}

use ControllerState::*;

impl ControllerState {
    const ALL: [Self; 6] = [Optimized, NonOptimized, Standby, Transitioning, Hung, Dead];

    /// What the controllers report of one in this state.
    pub(crate) fn access_state(self) -> u8 {
        match self {
            Optimized => access_state::OPTIMIZED,
            NonOptimized => access_state::NON_OPTIMIZED,
            Standby => access_state::STANDBY,
            Transitioning => access_state::TRANSITIONING,
            Hung | Dead => access_state::UNAVAILABLE,
        }
    }

    /// Refuses a command that this state has no place for.
    pub(crate) fn admit(self, cdb: Cdb) -> Result<(), Sense> {
        match (self, cdb.op()) {
            (_, op::MAINTENANCE_IN) => Ok(()),
            (Standby, op::PERSISTENT_RESERVE_IN | op::PERSISTENT_RESERVE_OUT | op::MODE_SENSE_6) => Ok(()),
            (Standby, _) => Err(Sense::IN_STANDBY),
            (Transitioning, _) => Err(Sense::IN_TRANSITION),
            _ => Ok(()),
        }
    }
}

pub(crate) struct Controller {
    pub address: SocketAddr,
    state: AtomicU8,
    /// See [`Faults::logs_in_like_lio`].
    pub one_login: Arc<Mutex<()>>,
}

impl Controller {
    pub fn new(address: SocketAddr) -> Controller {
        Controller { address, state: AtomicU8::new(Optimized as u8), one_login: Arc::default() }
    }

    pub fn state(&self) -> ControllerState {
        ControllerState::ALL[usize::from(self.state.load(SeqCst))]
    }

    pub fn set_state(&self, state: ControllerState) {
        self.state.store(state as u8, SeqCst);
    }

    /// Returns at once unless the controller is hung, and fails if it is dead.
    pub async fn runs(&self) -> std::io::Result<()> {
        while self.state() == Hung {
            // Boxed, since a timer is large and is hardly ever needed.
            Box::pin(allmend_env::sleep(HANG_POLL)).await;
        }
        if self.state() == Dead { Err(std::io::Error::other("its controller is dead")) } else { Ok(()) }
    }
}

/// The number of a controller's target port.
pub(crate) fn tag(controller: usize) -> u16 {
    controller as u16 + 1
}

pub(crate) fn portal_group(controller: usize, faults: &Faults) -> u16 {
    if faults.one_portal_group { 1 } else { tag(controller) }
}

/// The ALUA group of a controller's target port.
pub(crate) fn port_group(controller: usize, faults: &Faults) -> u16 {
    controller as u16 / faults.portals_per_port_group + 1
}
