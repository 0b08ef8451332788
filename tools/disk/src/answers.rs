//! What the target sends, and the sequence numbers that go with it.

use std::cmp::Ordering;
use std::ops::Range;

use allmend_iscsi::wire::framing::Outbox;
use allmend_iscsi::wire::pdu::{Header, NO_TAG, Pdu, distance, flag, opcode};
use allmend_iscsi::wire::scsi::status;
use allmend_iscsi::wire::text::Limits;
use bytes::Bytes;

use crate::connection::QUEUE_DEPTH;
use crate::scsi::{Done, Failure, Outcome};

/// The sending side of one connection. Its three numbers are those of RFC 7143.
pub(crate) struct Answers {
    pub outbox: Outbox,
    limits: Limits,
    stat_sn: u32,
    exp_cmd_sn: u32,
    max_cmd_sn: u32,
}

impl Answers {
    /// Begins with the login's last answer, and goes on from its numbers.
    pub fn after_login(Pdu { header, data }: Pdu, limits: Limits) -> Answers {
        let mut outbox = Outbox::default();
        outbox.push(header, data);
        outbox.digests = limits.digests;
        let stat_sn = header.stat_sn().wrapping_add(1);
        Answers { outbox, limits, stat_sn, exp_cmd_sn: header.exp_cmd_sn(), max_cmd_sn: header.max_cmd_sn() }
    }

    /// Counts a request, and says whether to act on it. One that is out of turn is to be ignored.
    pub fn accepts(&mut self, request: Header) -> bool {
        if request.is_immediate() {
            return true;
        }
        let in_turn = request.cmd_sn() == self.exp_cmd_sn && distance(self.exp_cmd_sn, self.max_cmd_sn) >= 0;
        self.exp_cmd_sn = self.exp_cmd_sn.wrapping_add(in_turn.into());
        in_turn
    }

    /// Offers the initiator the places in the queue that are free. An offer is never taken back.
    pub fn open_window(&mut self, outstanding: usize) {
        let last = self.exp_cmd_sn.wrapping_add(QUEUE_DEPTH - 1).wrapping_sub(outstanding as u32);
        if distance(self.max_cmd_sn, last) > 0 {
            self.max_cmd_sn = last;
        }
    }

    fn push(&mut self, header: Header, data: Bytes) {
        let header = header.with_stat_sn(self.stat_sn).with_exp_cmd_sn(self.exp_cmd_sn);
        self.outbox.push(header.with_max_cmd_sn(self.max_cmd_sn), data);
    }

    /// Sends a PDU that ends its task.
    pub fn status(&mut self, header: Header, data: Bytes) {
        self.push(header, data.slice(..data.len().min(self.limits.segment_bytes)));
        self.stat_sn = self.stat_sn.wrapping_add(1);
    }

    /// Tells the initiator which PDU broke the protocol.
    pub fn reject(&mut self, offender: Header) {
        const PROTOCOL_ERROR: u8 = 4;
        let header = Header::new(opcode::REJECT).with_response(PROTOCOL_ERROR).with_task_tag(NO_TAG);
        self.status(header, Bytes::copy_from_slice(&offender.0));
    }

    pub fn queue_is_full(&mut self, command: Header) {
        self.status(response(command, status::TASK_SET_FULL), Bytes::new());
    }

    /// Asks for one burst of what is missing, and tells where that burst ends.
    pub fn ask_for_data(&mut self, command: Header, burst: u32, missing: Range<usize>) -> usize {
        let bytes = missing.len().min(self.limits.burst_bytes);
        let header = Header::new(opcode::READY_TO_TRANSFER)
            .with_lun(command.lun())
            .with_task_tag(command.task_tag())
            .with_transfer_tag(command.task_tag())
            .with_data_sn(burst)
            .with_buffer_offset(missing.start)
            .with_desired_bytes(bytes);
        self.push(header, Bytes::new());
        missing.start + bytes
    }

    /// Sends a command's data, if it has any, and its status.
    pub fn conclude(&mut self, command: Header, outcome: Outcome) {
        let (status, sense) = match outcome {
            Ok(done) => return self.succeed(command, done),
            Err(Failure::Conflict) => (status::RESERVATION_CONFLICT, None),
            Err(Failure::Full(status)) => (status, None),
            Err(Failure::Aborted) => (status::TASK_ABORTED, None),
            Err(Failure::Check(sense, culprit)) => (status::CHECK_CONDITION, Some(sense.encode(culprit))),
            Err(Failure::Host(sense)) => (status::CHECK_CONDITION, Some(sense.encode(None))),
        };
        let data = sense.map(|sense| [&(sense.len() as u16).to_be_bytes()[..], &sense].concat());
        self.status(with_residual(response(command, status), command, 0), data.unwrap_or_default().into());
    }

    fn succeed(&mut self, command: Header, Done { mut data, wanted_bytes }: Done) {
        data.truncate(if command.has(flag::READ) { command.expected_bytes() } else { 0 });
        if data.is_empty() {
            return self.status(with_residual(response(command, status::GOOD), command, wanted_bytes), data);
        }
        let Limits { segment_bytes, burst_bytes, .. } = self.limits;
        let mut header =
            Header::new(opcode::DATA_IN).with_task_tag(command.task_tag()).with_transfer_tag(NO_TAG);
        loop {
            let burst_left = burst_bytes - header.buffer_offset() % burst_bytes;
            let bytes = segment_bytes.min(burst_left);
            if data.len() <= bytes {
                let last = header.with_flags(flag::FINAL | flag::STATUS);
                return self.status(with_residual(last, command, wanted_bytes), data);
            }
            self.push(
                header.with_flags(if bytes == burst_left { flag::FINAL } else { 0 }),
                data.split_to(bytes),
            );
            header =
                header.with_data_sn(header.data_sn() + 1).with_buffer_offset(header.buffer_offset() + bytes);
        }
    }
}

fn response(command: Header, status: u8) -> Header {
    Header::new(opcode::RESPONSE).with_task_tag(command.task_tag()).with_status(status)
}

/// Notes how far what the command wanted to move differs from what the initiator expected.
fn with_residual(header: Header, command: Header, wanted_bytes: usize) -> Header {
    let flag = match wanted_bytes.cmp(&command.expected_bytes()) {
        Ordering::Less => flag::UNDERFLOW,
        Ordering::Equal => 0,
        Ordering::Greater => flag::OVERFLOW,
    };
    header
        .with_flags(header.flags() | flag)
        .with_residual_bytes(wanted_bytes.abs_diff(command.expected_bytes()))
}
