//! SCSI commands, statuses and sense data: the part of the standards that a shared disk needs.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{number, put_number};

/// Operation codes, under their names in SPC-4 and SBC-3.
#[allow(missing_docs)]
pub mod op {
    pub const TEST_UNIT_READY: u8 = 0x00;
    pub const REQUEST_SENSE: u8 = 0x03;
    pub const INQUIRY: u8 = 0x12;
    pub const MODE_SENSE_6: u8 = 0x1a;
    pub const READ_CAPACITY_10: u8 = 0x25;
    pub const READ_10: u8 = 0x28;
    pub const WRITE_10: u8 = 0x2a;
    pub const SYNCHRONIZE_CACHE_10: u8 = 0x35;
    pub const UNMAP: u8 = 0x42;
    pub const PERSISTENT_RESERVE_IN: u8 = 0x5e;
    pub const PERSISTENT_RESERVE_OUT: u8 = 0x5f;
    pub const READ_16: u8 = 0x88;
    pub const COMPARE_AND_WRITE: u8 = 0x89;
    pub const WRITE_16: u8 = 0x8a;
    pub const SYNCHRONIZE_CACHE_16: u8 = 0x91;
    pub const SERVICE_ACTION_IN: u8 = 0x9e;
    pub const REPORT_LUNS: u8 = 0xa0;
    pub const MAINTENANCE_IN: u8 = 0xa3;
}

/// Service actions, for the operations that have them.
#[allow(missing_docs)]
pub mod action {
    // PERSISTENT RESERVE IN
    pub const READ_KEYS: u8 = 0;
    pub const READ_RESERVATION: u8 = 1;
    pub const REPORT_CAPABILITIES: u8 = 2;
    pub const READ_FULL_STATUS: u8 = 3;
    // PERSISTENT RESERVE OUT
    pub const REGISTER: u8 = 0;
    pub const RESERVE: u8 = 1;
    pub const RELEASE: u8 = 2;
    pub const CLEAR: u8 = 3;
    pub const PREEMPT: u8 = 4;
    pub const PREEMPT_AND_ABORT: u8 = 5;
    pub const REGISTER_AND_IGNORE: u8 = 6;
    // SERVICE ACTION IN
    pub const READ_CAPACITY_16: u8 = 0x10;
    // MAINTENANCE IN
    pub const REPORT_TARGET_PORT_GROUPS: u8 = 0x0a;
    pub const REPORT_SUPPORTED_OPERATIONS: u8 = 0x0c;
    pub const REPORT_TASK_MANAGEMENT: u8 = 0x0d;
}

/// The asymmetric access states of a target port group.
#[allow(missing_docs)]
pub mod access_state {
    pub const OPTIMIZED: u8 = 0x0;
    pub const NON_OPTIMIZED: u8 = 0x1;
    pub const STANDBY: u8 = 0x2;
    pub const UNAVAILABLE: u8 = 0x3;
    pub const DEPENDS_ON_BLOCK: u8 = 0x4;
    pub const TRANSITIONING: u8 = 0xf;
}

/// How a command ended, under the names in SAM-5.
#[allow(missing_docs)]
pub mod status {
    pub const GOOD: u8 = 0x00;
    pub const CHECK_CONDITION: u8 = 0x02;
    pub const BUSY: u8 = 0x08;
    pub const RESERVATION_CONFLICT: u8 = 0x18;
    pub const TASK_SET_FULL: u8 = 0x28;
    pub const TASK_ABORTED: u8 = 0x40;
}

/// Sense keys, under their names in SPC-4.
#[allow(missing_docs)]
pub mod sense_key {
    pub const RECOVERED_ERROR: u8 = 0x1;
    pub const NOT_READY: u8 = 0x2;
    pub const MEDIUM_ERROR: u8 = 0x3;
    pub const ILLEGAL_REQUEST: u8 = 0x5;
    pub const UNIT_ATTENTION: u8 = 0x6;
    pub const DATA_PROTECT: u8 = 0x7;
    pub const ABORTED_COMMAND: u8 = 0xb;
    pub const MISCOMPARE: u8 = 0xe;
}

/// Force unit access, in a command's second byte: durable before it is acknowledged.
pub const FUA: u8 = 0x08;

/// The bit for LOGICAL UNIT RESET, in the list of task management functions.
pub const HAS_UNIT_RESET: u8 = 0x08;
/// In a registration's parameters: keep the reservations through a loss of power.
pub const APTPL: u8 = 0x01;

/// A command descriptor block, padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cdb(pub [u8; 16]);

impl Cdb {
    /// A command with its second byte, which holds flags or a service action.
    pub fn new(op: u8, modifier: u8) -> Cdb {
        Cdb([0; 16]).with(0, 1, op.into()).with(1, 1, modifier.into())
    }

    /// A 16-byte command on a range of sectors.
    pub fn on_sectors(op: u8, modifier: u8, first: u64, count: u64) -> Cdb {
        Cdb::new(op, modifier).with(2, 8, first).with(10, 4, count)
    }

    /// Sets the field of `width` bytes at `at`.
    #[must_use]
    pub fn with(mut self, at: usize, width: usize, value: u64) -> Cdb {
        put_number(&mut self.0, at, width, value);
        self
    }

    /// The field of `width` bytes at `at`.
    pub fn field(&self, at: usize, width: usize) -> u64 {
        number(&self.0, at, width)
    }

    /// See [`op`].
    pub fn op(&self) -> u8 {
        self.0[0]
    }

    /// See [`action`].
    pub fn action(&self) -> u8 {
        self.0[1] & 0x1f
    }
}

/// A LUN as headers carry it.
pub fn encode_lun(lun: u16) -> u64 {
    const FLAT_ADDRESSING: u16 = 0x4000;
    u64::from(if lun < 256 { lun } else { lun | FLAT_ADDRESSING }) << 48
}

/// Why a command ended in CHECK CONDITION.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sense {
    /// See [`sense_key`].
    pub key: u8,
    /// The additional sense code, then its qualifier.
    pub code: u16,
}

#[allow(missing_docs)]
impl Sense {
    pub const NONE: Sense = Sense { key: 0, code: 0 };
    pub const IN_TRANSITION: Sense = Sense { key: sense_key::NOT_READY, code: 0x040a };
    pub const IN_STANDBY: Sense = Sense { key: sense_key::NOT_READY, code: 0x040b };
    pub const ALLOCATING: Sense = Sense { key: sense_key::NOT_READY, code: 0x0414 };
    pub const UNIT_FAILURE: Sense = Sense { key: sense_key::NOT_READY, code: 0x0800 };
    pub const WRITE_ERROR: Sense = Sense { key: sense_key::MEDIUM_ERROR, code: 0x0c00 };
    pub const READ_ERROR: Sense = Sense { key: sense_key::MEDIUM_ERROR, code: 0x1100 };
    pub const PARAMETER_LENGTH: Sense = Sense::illegal(0x1a00);
    pub const INVALID_OPERATION: Sense = Sense::illegal(0x2000);
    pub const OUT_OF_RANGE: Sense = Sense::illegal(0x2100);
    pub const INVALID_FIELD: Sense = Sense::illegal(0x2400);
    pub const NO_SUCH_LUN: Sense = Sense::illegal(0x2500);
    pub const INVALID_PARAMETER: Sense = Sense::illegal(0x2600);
    pub const INVALID_RELEASE: Sense = Sense::illegal(0x2604);
    pub const CANNOT_SAVE: Sense = Sense::illegal(0x3900);
    pub const TOO_MANY_REGISTRATIONS: Sense = Sense::illegal(0x5504);
    pub const WAS_RESET: Sense = Sense { key: sense_key::UNIT_ATTENTION, code: 0x2903 };
    pub const RESERVATIONS_PREEMPTED: Sense = Sense { key: sense_key::UNIT_ATTENTION, code: 0x2a03 };
    pub const RESERVATIONS_RELEASED: Sense = Sense { key: sense_key::UNIT_ATTENTION, code: 0x2a04 };
    pub const REGISTRATIONS_PREEMPTED: Sense = Sense { key: sense_key::UNIT_ATTENTION, code: 0x2a05 };
    pub const ACCESS_STATE_CHANGED: Sense = Sense { key: sense_key::UNIT_ATTENTION, code: 0x2a06 };
    pub const NO_SPACE: Sense = Sense { key: sense_key::DATA_PROTECT, code: 0x2707 };
    pub const DATA_PHASE_ERROR: Sense = Sense { key: sense_key::ABORTED_COMMAND, code: 0x4b00 };
    pub const MISCOMPARE: Sense = Sense { key: sense_key::MISCOMPARE, code: 0x1d00 };

    const fn illegal(code: u16) -> Sense {
        Sense { key: sense_key::ILLEGAL_REQUEST, code }
    }
}

impl Sense {
    /// Reads sense data in the fixed or the descriptor format.
    pub fn parse(data: &[u8]) -> Sense {
        let (key_at, code_at) = if number(data, 0, 1) & 0x7e == 0x72 { (1, 2) } else { (2, 12) };
        Sense { key: number(data, key_at, 1) as u8 & 0x0f, code: number(data, code_at, 2) as u16 }
    }

    /// Whether sense `data` tells of an earlier command, which was answered GOOD. The present one has then not been run.
    pub fn is_deferred(data: &[u8]) -> bool {
        matches!(number(data, 0, 1) & 0x7f, 0x71 | 0x73)
    }

    /// Whether a controller says that it cannot serve for now. LIO uses the same key for every failure of its storage.
    pub fn is_not_ready(self) -> bool {
        self.key == sense_key::NOT_READY && self.code >> 8 != Sense::UNIT_FAILURE.code >> 8
    }

    /// Sense data in the fixed format. `culprit` is the offset of the byte at fault: in the data for a
    /// miscompare, and otherwise in the command.
    pub fn encode(self, culprit: Option<u16>) -> [u8; 18] {
        let mut data = [0; 18];
        (data[0], data[2], data[7]) = (0x70, self.key, 10);
        put_number(&mut data, 12, 2, self.code.into());
        match culprit.map(u64::from) {
            Some(offset) if self.key == sense_key::MISCOMPARE => {
                data[0] |= 0x80;
                put_number(&mut data, 3, 4, offset);
            }
            Some(offset) => put_number(&mut data, 15, 3, 0xc0_0000 | offset),
            None => {}
        }
        data
    }

    /// Whether the disk says that it was reset, and so may have lost its cache.
    pub fn is_reset(self) -> bool {
        self.key == sense_key::UNIT_ATTENTION && self.code >> 8 == 0x29
    }

    /// Whether the disk says that it has aborted this initiator's commands, at another's request or in a reset.
    pub fn reports_abort(self) -> bool {
        self.is_reset() || (self.key == sense_key::UNIT_ATTENTION && self.code >> 8 == 0x2f)
    }

    /// Whether the disk reports something that a reservation may not have outlasted.
    pub fn casts_doubt_on_reservation(self) -> bool {
        self.is_reset()
            || matches!(
                self,
                Sense::RESERVATIONS_PREEMPTED | Sense::RESERVATIONS_RELEASED | Sense::REGISTRATIONS_PREEMPTED
            )
    }
}

impl fmt::Display for Sense {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let meaning = match *self {
            Sense::WRITE_ERROR => "write error, ",
            Sense::UNIT_FAILURE => "its storage has failed or is full, ",
            Sense::READ_ERROR => "unrecovered read error, ",
            Sense::INVALID_OPERATION => "no such command, ",
            Sense::OUT_OF_RANGE => "beyond the end of the disk, ",
            Sense::INVALID_FIELD | Sense::INVALID_PARAMETER => "unsupported option, ",
            Sense::NO_SUCH_LUN => "no such LUN, ",
            Sense::TOO_MANY_REGISTRATIONS => "too many registrations, ",
            _ => "",
        };
        write!(f, "{meaning}sense {:x}/{:02x}/{:02x}", self.key, self.code >> 8, self.code & 0xff)
    }
}

/// The types of persistent reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReservationKind {
    /// Only the holder writes.
    WriteExclusive = 1,
    /// Only the holder reads or writes.
    ExclusiveAccess = 3,
    /// Only registrants write, while the holder stays.
    WriteExclusiveRegistrantsOnly = 5,
    /// Only registrants read or write, while the holder stays.
    ExclusiveAccessRegistrantsOnly = 6,
    /// Only registrants write, while any of them stays. This is the fence.
    WriteExclusiveAllRegistrants = 7,
    /// Only registrants read or write, while any of them stays.
    ExclusiveAccessAllRegistrants = 8,
}

impl ReservationKind {
    /// The type with the given number.
    pub fn from_code(code: u8) -> Option<ReservationKind> {
        use ReservationKind::*;
        let kinds = [
            WriteExclusive,
            ExclusiveAccess,
            WriteExclusiveRegistrantsOnly,
            ExclusiveAccessRegistrantsOnly,
            WriteExclusiveAllRegistrants,
            ExclusiveAccessAllRegistrants,
        ];
        kinds.into_iter().find(|&kind| kind as u8 == code)
    }

    /// Whether every registrant is a holder.
    pub fn is_held_by_all(self) -> bool {
        matches!(self, Self::WriteExclusiveAllRegistrants | Self::ExclusiveAccessAllRegistrants)
    }

    /// Whether every registrant has the holder's access.
    pub fn admits_registrants(self) -> bool {
        !matches!(self, Self::WriteExclusive | Self::ExclusiveAccess)
    }

    /// Whether those who are shut out may still read.
    pub fn admits_readers(self) -> bool {
        matches!(
            self,
            Self::WriteExclusive | Self::WriteExclusiveRegistrantsOnly | Self::WriteExclusiveAllRegistrants
        )
    }
}
