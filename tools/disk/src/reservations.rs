//! The rules of persistent reservations (SPC-4, 5.13), as a pure state machine.

use std::collections::BTreeMap;
use std::sync::Arc;

use allmend_iscsi::ReservationKind;
use allmend_iscsi::wire::scsi::{Sense, action};
use serde::{Deserialize, Serialize};

use crate::scsi::Failure;

pub(crate) const REGISTRATIONS_MAX: u32 = 4096;

/// An initiator port at one controller: what a registration belongs to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(String, u64)", into = "(String, u64)")]
pub(crate) struct Port {
    pub name: Arc<str>,
    pub isid: u64,
    pub controller: usize,
}

/// In the saved record, the controller has the bits above the ISID's.
const ISID_BITS: u32 = 48;

impl From<Port> for (String, u64) {
    fn from(port: Port) -> Self {
        (port.name.to_string(), (port.controller as u64) << ISID_BITS | port.isid)
    }
}

impl From<(String, u64)> for Port {
    fn from((name, both): (String, u64)) -> Port {
        Port { name: name.into(), isid: both % (1 << ISID_BITS), controller: (both >> ISID_BITS) as usize }
    }
}

/// What the reservation leaves to a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    Nothing,
    Read,
    Write,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reservation {
    pub kind: ReservationKind,
    /// None when all registrants hold it.
    pub holder: Option<Port>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reservations {
    #[serde(skip)]
    pub generation: u32,
    /// Whether all this is to outlast a restart.
    pub aptpl: bool,
    pub keys: BTreeMap<Port, u64>,
    pub reservation: Option<Reservation>,
    /// The registration to which LIO would tie the reservation. It is saved behind the rest, where older records end.
    #[serde(skip)]
    anchor: Option<Port>,
    /// Whether a port that preempts its own key keeps its registration, as on LIO.
    #[serde(skip)]
    pub spares_preempter: bool,
}

/// A PERSISTENT RESERVE OUT command.
pub(crate) struct Change {
    pub action: u8,
    pub kind: Option<ReservationKind>,
    pub own_key: u64,
    pub other_key: u64,
    pub aptpl: bool,
}

/// What a change does to other ports.
#[derive(Default)]
pub(crate) struct Effects {
    pub preempted: Vec<Port>,
    /// Every other port that was registered is to be told this.
    pub notice: Option<Sense>,
}

impl Reservations {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, &self.anchor)).expect("plain data")
    }

    pub fn decode(record: &[u8]) -> postcard::Result<Self> {
        let (state, rest) = postcard::take_from_bytes(record)?;
        let mut state =
            Self { anchor: if rest.is_empty() { None } else { postcard::from_bytes(rest)? }, ..state };
        state.keep_anchored(None);
        Ok(state)
    }

    /// Takes from those that are `asleep` what has the name of `port` at its controller, under any ISID.
    pub fn wake(&mut self, asleep: &mut Self, port: &Port) {
        let is_named = |other: &Port| (&other.name, other.controller) == (&port.name, port.controller);
        self.keys.extend(asleep.keys.extract_if(.., |other, _| is_named(other)));
        self.aptpl |= asleep.aptpl && !self.keys.is_empty();
        if let Some(anchor) = asleep.anchor.take_if(|anchor| is_named(anchor)) {
            (self.anchor, self.reservation) = (Some(anchor), asleep.reservation.take());
        }
    }

    /// Replaces an anchor that has gone: by `heir`, or else by any registration.
    fn keep_anchored(&mut self, heir: Option<&Port>) {
        let mut ports = self.anchor.iter().chain(heir).chain(self.keys.keys());
        self.anchor = ports.find(|port| self.is_holder(port)).cloned();
    }

    pub fn access(&self, port: &Port) -> Access {
        match &self.reservation {
            None => Access::Write,
            Some(_) if self.is_holder(port) => Access::Write,
            Some(standing) if standing.kind.admits_registrants() && self.keys.contains_key(port) => {
                Access::Write
            }
            Some(standing) if standing.kind.admits_readers() => Access::Read,
            Some(_) => Access::Nothing,
        }
    }

    pub fn is_holder(&self, port: &Port) -> bool {
        self.reservation.as_ref().is_some_and(|standing| match &standing.holder {
            Some(holder) => holder == port,
            None => self.keys.contains_key(port),
        })
    }

    /// The key that stands for the reservation: zero when all registrants hold it.
    pub fn holder_key(&self) -> Option<u64> {
        let holder = self.reservation.as_ref()?.holder.as_ref();
        Some(holder.map_or(0, |holder| self.keys[holder]))
    }

    /// Carries out `port`'s command. After a failure the state must be thrown away.
    pub fn apply(&mut self, port: &Port, change: &Change) -> Result<Effects, Failure> {
        let registered = self.keys.get(port).copied();
        let entitled = match change.action {
            action::REGISTER_AND_IGNORE => true,
            action::REGISTER => registered.unwrap_or(0) == change.own_key,
            _ => registered == Some(change.own_key),
        };
        if !entitled {
            return Err(Failure::Conflict);
        }
        if !matches!(change.action, action::RESERVE | action::RELEASE) {
            self.generation = self.generation.wrapping_add(1);
        }
        let kind = change.kind.ok_or(Sense::INVALID_FIELD);
        let effects = match change.action {
            action::REGISTER | action::REGISTER_AND_IGNORE => self.register(port, change),
            action::RESERVE => self.reserve(port, kind?),
            action::RELEASE => self.release(port, change.kind),
            action::PREEMPT | action::PREEMPT_AND_ABORT => self.preempt(port, change.other_key, kind),
            action::CLEAR => {
                (self.keys, self.reservation) = Default::default();
                Ok(Effects { notice: Some(Sense::RESERVATIONS_PREEMPTED), ..Effects::default() })
            }
            _ => Err(Sense::INVALID_FIELD.into()),
        };
        self.keep_anchored(Some(port));
        effects
    }

    fn register(&mut self, port: &Port, change: &Change) -> Result<Effects, Failure> {
        let mut effects = Effects::default();
        if change.other_key != 0 {
            self.keys.insert(port.clone(), change.other_key);
        } else if self.keys.remove(port).is_none() {
            return Ok(effects);
        } else if self.keys.is_empty() || self.is_holder(port) {
            effects = self.end_reservation();
        }
        self.aptpl = change.aptpl;
        Ok(effects)
    }

    /// Forgets the registrations at one controller, as no correct array would.
    pub fn lose(&mut self, controller: usize) {
        self.keys.retain(|port, _| port.controller != controller);
        let keys = &self.keys;
        self.reservation
            .take_if(|it| it.holder.as_ref().map_or(keys.is_empty(), |port| !keys.contains_key(port)));
    }

    fn reserve(&mut self, port: &Port, kind: ReservationKind) -> Result<Effects, Failure> {
        match &self.reservation {
            None => self.hold(port, kind),
            Some(standing) if standing.kind == kind && self.is_holder(port) => {}
            Some(_) => return Err(Failure::Conflict),
        }
        Ok(Effects::default())
    }

    fn release(&mut self, port: &Port, kind: Option<ReservationKind>) -> Result<Effects, Failure> {
        match self.reservation.as_ref().filter(|_| self.is_holder(port)) {
            None => Ok(Effects::default()),
            Some(standing) if Some(standing.kind) == kind => Ok(self.end_reservation()),
            Some(_) => Err(Sense::INVALID_RELEASE.into()),
        }
    }

    fn preempt(
        &mut self,
        port: &Port,
        key: u64,
        kind: Result<ReservationKind, Sense>,
    ) -> Result<Effects, Failure> {
        let takes_reservation = self.holder_key() == Some(key);
        if key == 0 && !takes_reservation {
            return Err(Sense::INVALID_PARAMETER.into());
        }
        // A port that takes the reservation keeps its own registration. One that does not can preempt
        // itself.
        let is_spared = takes_reservation || self.spares_preempter;
        let is_victim = |other: &Port, other_key: &mut u64| {
            (key == 0 || *other_key == key) && !(is_spared && other == port)
        };
        let preempted = self.keys.extract_if(.., is_victim).map(|(victim, _)| victim).collect();
        let mut effects = Effects { preempted, notice: None };
        if takes_reservation {
            if self.reservation.as_ref().map(|standing| standing.kind) != Some(kind?) {
                effects.notice = Some(Sense::RESERVATIONS_RELEASED);
            }
            self.hold(port, kind?);
        } else if effects.preempted.is_empty() {
            return Err(Failure::Conflict);
        } else if self.keys.is_empty() {
            self.reservation = None;
        }
        Ok(effects)
    }

    fn hold(&mut self, port: &Port, kind: ReservationKind) {
        self.reservation = Some(Reservation { kind, holder: (!kind.is_held_by_all()).then(|| port.clone()) });
    }

    fn end_reservation(&mut self) -> Effects {
        let was_shared = self.reservation.take().is_some_and(|ended| ended.kind.admits_registrants());
        Effects { notice: was_shared.then_some(Sense::RESERVATIONS_RELEASED), ..Effects::default() }
    }
}
