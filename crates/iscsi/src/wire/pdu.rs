//! The 48-byte header that opens every protocol data unit. Which fields apply depends on the opcode.

use bytes::Bytes;

use super::scsi::Cdb;
use super::{number, put_number};

/// The size of the basic header segment.
pub const HEADER_BYTES: usize = 48;
/// The task tag or transfer tag that stands for none.
pub const NO_TAG: u32 = u32::MAX;

/// Kinds of PDU, under their names in RFC 7143.
#[allow(missing_docs)]
pub mod opcode {
    pub const NOP_OUT: u8 = 0x00;
    pub const COMMAND: u8 = 0x01;
    pub const TASK_REQUEST: u8 = 0x02;
    pub const LOGIN_REQUEST: u8 = 0x03;
    pub const TEXT_REQUEST: u8 = 0x04;
    pub const DATA_OUT: u8 = 0x05;
    pub const LOGOUT_REQUEST: u8 = 0x06;
    pub const NOP_IN: u8 = 0x20;
    pub const RESPONSE: u8 = 0x21;
    pub const TASK_RESPONSE: u8 = 0x22;
    pub const LOGIN_RESPONSE: u8 = 0x23;
    pub const TEXT_RESPONSE: u8 = 0x24;
    pub const DATA_IN: u8 = 0x25;
    pub const LOGOUT_RESPONSE: u8 = 0x26;
    pub const READY_TO_TRANSFER: u8 = 0x31;
    pub const ASYNC_MESSAGE: u8 = 0x32;
    pub const REJECT: u8 = 0x3f;
}

/// Bits of the header's second byte.
pub mod flag {
    /// The last PDU of its sequence; in a login, the wish to go to the next stage.
    pub const FINAL: u8 = 0x80;
    /// Login and text: the keys go on in the next PDU.
    pub const CONTINUE: u8 = 0x40;
    /// Command: data comes back.
    pub const READ: u8 = 0x40;
    /// Command: data goes out.
    pub const WRITE: u8 = 0x20;
    /// Command: may run in any order.
    pub const SIMPLE: u8 = 0x01;
    /// Command: runs before those that wait, and later ones wait for its end.
    pub const HEAD_OF_QUEUE: u8 = 0x03;
    /// Response: the command wanted more data than was expected.
    pub const OVERFLOW: u8 = 0x04;
    /// Response: the command moved less data than was expected.
    pub const UNDERFLOW: u8 = 0x02;
    /// Data-In: also carries the command's status.
    pub const STATUS: u8 = 0x01;
}

/// Stages of a login.
pub mod stage {
    /// Authentication.
    pub const SECURITY: u8 = 0;
    /// Negotiation of sizes and options.
    pub const OPERATIONAL: u8 = 1;
    /// Logged in.
    pub const FULL_FEATURE: u8 = 3;
}

/// A header and its data, without padding.
#[derive(Clone, Debug)]
pub struct Pdu {
    /// The basic header segment.
    pub header: Header,
    /// The data segment.
    pub data: Bytes,
}

/// A basic header segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header(pub [u8; HEADER_BYTES]);

macro_rules! fields {
    ($($(#[$doc:meta])* $get:ident, $with:ident: $type:ty = $at:literal + $width:literal;)*) => {
        impl Header {$(
            $(#[$doc])*
            #[inline]
            pub fn $get(&self) -> $type {
                number(&self.0, $at, $width) as $type
            }

            #[doc = concat!("Sets [`Self::", stringify!($get), "`].")]
            #[inline]
            #[must_use]
            pub fn $with(mut self, value: $type) -> Header {
                put_number(&mut self.0, $at, $width, value as u64);
                self
            }
        )*}
    };
}

fields! {
    /// See [`flag`].
    flags, with_flags: u8 = 1 + 1;
    /// The iSCSI outcome in a response, or the reason in a reject.
    response, with_response: u8 = 2 + 1;
    /// The SCSI status in a response; the lowest version in a login request.
    status, with_status: u8 = 3 + 1;
    /// The length of the additional header segments, in units of four bytes.
    extra_header_words, with_extra_header_words: usize = 4 + 1;
    /// The length of the data segment.
    data_bytes, with_data_bytes: usize = 5 + 3;
    /// The logical unit, as [`super::scsi::encode_lun`] gives it.
    lun, with_lun: u64 = 8 + 8;
    /// Login: the initiator's half of the session's name.
    isid, with_isid: u64 = 8 + 6;
    /// Login: the target's half of the session's name.
    tsih, with_tsih: u16 = 14 + 2;
    /// The initiator's name for the task.
    task_tag, with_task_tag: u32 = 16 + 4;
    /// The target's name for a transfer; in a task request, the task that is meant.
    transfer_tag, with_transfer_tag: u32 = 20 + 4;
    /// Command: how much data the initiator expects to move.
    expected_bytes, with_expected_bytes: usize = 20 + 4;
    /// From the initiator: the command's number.
    cmd_sn, with_cmd_sn: u32 = 24 + 4;
    /// From the target: the status's number.
    stat_sn, with_stat_sn: u32 = 24 + 4;
    /// From the initiator: the next status that it expects.
    exp_stat_sn, with_exp_stat_sn: u32 = 28 + 4;
    /// From the target: the next command that it expects.
    exp_cmd_sn, with_exp_cmd_sn: u32 = 28 + 4;
    /// From the target: the last command that it has room for.
    max_cmd_sn, with_max_cmd_sn: u32 = 32 + 4;
    /// Login response: class and detail, zero for success.
    login_status, with_login_status: u16 = 36 + 2;
    /// Asynchronous message: what it tells of.
    event, with_event: u8 = 36 + 1;
    /// Asynchronous message that a connection is being dropped: how long to wait before a new login.
    time_to_wait_s, with_time_to_wait_s: u16 = 40 + 2;
    /// The number of a data or ready-to-transfer PDU within its sequence.
    data_sn, with_data_sn: u32 = 36 + 4;
    /// Where in the command's data this PDU's part begins.
    buffer_offset, with_buffer_offset: usize = 40 + 4;
    /// Response: the size of the overflow or underflow.
    residual_bytes, with_residual_bytes: usize = 44 + 4;
    /// Ready to transfer: how much the target asks for.
    desired_bytes, with_desired_bytes: usize = 44 + 4;
}

const IMMEDIATE: u8 = 0x40;

impl Header {
    /// A final PDU of the given kind, with every other field zero.
    pub fn new(opcode: u8) -> Header {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = opcode;
        Header(bytes).with_flags(flag::FINAL)
    }

    /// See [`opcode`].
    pub fn opcode(&self) -> u8 {
        self.0[0] & 0x3f
    }

    /// Whether a [`flag`] is set.
    pub fn has(&self, flag: u8) -> bool {
        self.flags() & flag != 0
    }

    /// Whether the request stands outside the numbering of commands.
    pub fn is_immediate(&self) -> bool {
        self.0[0] & IMMEDIATE != 0
    }

    /// Takes the request out of the numbering of commands.
    #[must_use]
    pub fn immediate(mut self) -> Header {
        self.0[0] |= IMMEDIATE;
        self
    }

    /// Login: the present [`stage`] and the next.
    pub fn stages(&self) -> (u8, u8) {
        (self.flags() >> 2 & 3, self.flags() & 3)
    }

    /// Login: sets the present stage and, if there is one to go to, the next.
    #[must_use]
    pub fn with_stages(self, present: u8, next: Option<u8>) -> Header {
        self.with_flags(present << 2 | next.map_or(0, |next| flag::FINAL | next))
    }

    /// Command: the SCSI command.
    pub fn cdb(&self) -> Cdb {
        Cdb(std::array::from_fn(|index| self.0[32 + index]))
    }

    /// Sets [`Self::cdb`].
    #[must_use]
    pub fn with_cdb(mut self, cdb: Cdb) -> Header {
        self.0[32..].copy_from_slice(&cdb.0);
        self
    }
}

/// How far sequence number `to` is ahead of `from`. The numbers wrap.
pub fn distance(from: u32, to: u32) -> i32 {
    to.wrapping_sub(from) as i32
}
