//! PERSISTENT RESERVE IN and OUT: their bytes. The rules are in [`crate::reservations`].

use allmend_iscsi::ReservationKind;
use allmend_iscsi::wire::scsi::{APTPL, Sense, action};
use allmend_iscsi::wire::{number, put_number};

use super::{Done, Outcome, Task, pause};
use crate::reservations::{Change, Port, Reservations};

const PARAMETER_BYTES: usize = 24;

impl Task {
    pub(super) async fn reserve_in(&self) -> Outcome {
        pause(self.delay(&(0..0))).await;
        let state = self.session.target.reservations();
        let body = match self.cdb.action() {
            action::READ_KEYS => state.keys.values().flat_map(|key| key.to_be_bytes()).collect(),
            action::READ_RESERVATION => reservation(&state),
            action::READ_FULL_STATUS => {
                // LIO stops when the answer is full, and states only the length of what it has.
                let mut room =
                    if self.faults.is_lio() { self.cdb.field(7, 2).saturating_sub(8) } else { u64::MAX };
                let fits =
                    |entry: &Vec<u8>| room.checked_sub(entry.len() as u64).map(|left| room = left).is_some();
                state
                    .keys
                    .iter()
                    .map(|(port, &key)| status(&state, port, key))
                    .take_while(fits)
                    .flatten()
                    .collect()
            }
            action::REPORT_CAPABILITIES => {
                // APTPL is supported, and may be active; the mask of types is valid, and has all six.
                let capabilities = vec![0, 8, 0x01, 0x80 | u8::from(state.aptpl), 0xea, 0x01, 0, 0];
                return Ok(Done::giving(capabilities, self.cdb.field(7, 2)));
            }
            _ => return Err(Sense::INVALID_FIELD.into()),
        };
        let data = [&state.generation.to_be_bytes()[..], &(body.len() as u32).to_be_bytes(), &body].concat();
        Ok(Done::giving(data, self.cdb.field(7, 2)))
    }

    pub(super) async fn reserve_out(&self, data: &[u8]) -> Outcome {
        let (action, scope_and_kind) = (self.cdb.action(), self.cdb.0[2]);
        let is_refused = action == action::PREEMPT_AND_ABORT && self.faults.refuses_preemptions;
        if action > action::REGISTER_AND_IGNORE || is_refused {
            return Err(Sense::INVALID_FIELD.into());
        }
        if self.cdb.field(5, 4) != PARAMETER_BYTES as u64 || data.len() < PARAMETER_BYTES {
            return Err(Sense::PARAMETER_LENGTH.into());
        }
        // With one target port, registering with all of them asks for nothing more. With several it is refused.
        const ALL_TARGET_PORTS: u8 = 0x04;
        let known = if self.session.target.controllers.len() == 1 { APTPL | ALL_TARGET_PORTS } else { APTPL };
        if data[20] & !known != 0 {
            return Err(Sense::INVALID_PARAMETER.into());
        }
        let change = Change {
            action,
            kind: ReservationKind::from_code(scope_and_kind),
            own_key: number(data, 0, 8),
            other_key: number(data, 8, 8),
            aptpl: data[20] & APTPL != 0,
        };
        pause(self.delay(&(0..0))).await;
        let (target, nexus, ticket) = (self.session.target.clone(), self.session.nexus.clone(), self.ticket);
        let apply = move || target.change_reservations(&nexus, ticket, &change);
        let preempted = if self.session.target.medium.store.syncs_slowly() {
            // A fencer's own heartbeats must go on meanwhile.
            tokio::task::spawn_blocking(apply).await.expect("a change of reservations does not panic")?
        } else {
            apply()?
        };
        let waits = !(self.faults.preempts_like_lio || self.faults.preempts_without_waiting);
        if action == action::PREEMPT_AND_ABORT && waits {
            self.session.target.backend.drain(|port| preempted.contains(port)).await;
        }
        Ok(Done::took(PARAMETER_BYTES))
    }
}

fn reservation(state: &Reservations) -> Vec<u8> {
    let Some((standing, key)) = state.reservation.as_ref().zip(state.holder_key()) else { return Vec::new() };
    let mut body = vec![0; 16];
    put_number(&mut body, 0, 8, key);
    body[13] = standing.kind as u8;
    body
}

fn status(state: &Reservations, port: &Port, key: u64) -> Vec<u8> {
    const ISCSI_PORT_NAME: u8 = 0x45;
    let mut name = format!("{},i,0x{:012x}\0", port.name, port.isid).into_bytes();
    name.resize(name.len().next_multiple_of(4), 0);
    let mut entry = vec![0; 28];
    put_number(&mut entry, 0, 8, key);
    if let Some(standing) = state.reservation.as_ref().filter(|_| state.is_holder(port)) {
        (entry[12], entry[13]) = (1, standing.kind as u8);
    }
    put_number(&mut entry, 18, 2, crate::controller::tag(port.controller).into());
    put_number(&mut entry, 20, 4, 4 + name.len() as u64);
    entry[24] = ISCSI_PORT_NAME;
    put_number(&mut entry, 26, 2, name.len() as u64);
    [entry, name].concat()
}
