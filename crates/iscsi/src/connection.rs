//! One logged-in connection: it sends what the queue releases and matches the answers to their commands.
//!
//! Any doubt about the target ends the connection, and every unanswered command goes back to the queue.

use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::Instant;
use allmend_env::net::Stream;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::login::Link;
use crate::queue::{Command, Lane};
use crate::session::{Fence, Session};
use crate::wire::framing::{Inbox, Outbox};
use crate::wire::pdu::{Header, NO_TAG, Pdu, distance, flag, opcode};
use crate::wire::scsi::{Sense, status};
use crate::wire::text::Limits;
use crate::wire::violation;

/// Silence is counted in ticks, not in time, so that a pause of our own is not held against the target.
const TICK: Duration = Duration::from_millis(500);
const PING_AFTER_TICKS: u64 = 2;
const SILENT_TICKS_MAX: u64 = 10;
/// A target that answers pings but sits on a command this long has lost it.
const COMMAND_TICKS_MAX: u64 = 60;
/// Neither a tick nor a command for this long means that this process was paused, and may have been fenced.
const PAUSE_MIN: Duration = Duration::from_secs(2);
/// The most ordinary commands to have in flight.
const DEPTH_MAX: usize = 120;
/// Places in the target's queue that only urgent commands may take.
const URGENT_PLACES: usize = 4;
/// Tags of commands stay below this one.
const HOUSEKEEPING_TAG: u32 = 1 << 31;

/// A command that has been sent and not yet answered.
struct Flight {
    command: Command,
    sent: Instant,
    sent_tick: u64,
    /// The data so far, when it comes in several PDUs.
    received: Vec<u8>,
}

pub(crate) struct Connection<'a> {
    session: &'a Rc<Session>,
    limits: Limits,
    outbox: Outbox,
    /// The commands in flight, by task tag.
    flights: FxHashMap<u32, Flight>,
    /// How many commands the target seems able to hold.
    depth: usize,
    cmd_sn: u32,
    max_cmd_sn: u32,
    exp_stat_sn: u32,
    tick: u64,
    /// The last tick at which the target was heard, or owed nothing.
    heard_tick: u64,
    /// The time of the last tick or command.
    awake: Instant,
}

impl Connection<'_> {
    /// Runs until the session is closed, which is success, or the connection fails.
    pub async fn serve(session: &Rc<Session>, link: Link) -> io::Result<()> {
        let Link { stream, inbox, limits, cmd_sn, max_cmd_sn, exp_stat_sn } = link;
        let mut connection = Connection {
            session,
            limits,
            outbox: Outbox::default(),
            flights: FxHashMap::default(),
            depth: DEPTH_MAX,
            cmd_sn,
            max_cmd_sn,
            exp_stat_sn,
            tick: 0,
            heard_tick: 0,
            awake: allmend_env::now(),
        };
        let result = connection.run(stream, inbox).await;
        let mut unanswered: Vec<_> = connection.flights.into_iter().collect();
        unanswered.sort_unstable_by_key(|&(tag, _)| std::cmp::Reverse(tag));
        for (_, Flight { mut command, .. }) in unanswered {
            session.queue.borrow_mut().landed(&command, Duration::MAX);
            command.reissued = true;
            session.reissue(command);
        }
        result
    }

    async fn run(&mut self, stream: Stream, mut inbox: Inbox) -> io::Result<()> {
        let (mut reader, mut writer) = stream.into_split();
        let mut tick = pin!(allmend_env::sleep(TICK));
        while !self.session.closed.get() {
            while let Some(pdu) = inbox.take()? {
                self.receive(pdu)?;
            }
            self.dispatch()?;
            tokio::select! {
                biased;
                sent = self.outbox.send_some(&mut writer), if !self.outbox.is_empty() => sent?,
                filled = inbox.fill(&mut reader) => {
                    filled?;
                    self.heard_tick = self.tick;
                }
                () = self.session.work.notified() => {}
                () = &mut tick => {
                    self.watch()?;
                    tick.set(allmend_env::sleep(TICK));
                }
            }
        }
        if self.flights.is_empty() {
            self.send(Header::new(opcode::LOGOUT_REQUEST).immediate().with_task_tag(HOUSEKEEPING_TAG));
            // A courtesy: it only spares the target's log a complaint.
            let _ = allmend_env::timeout(TICK, self.outbox.send_all(&mut writer)).await;
        }
        Ok(())
    }

    fn send(&mut self, header: Header) {
        self.outbox.push(header.with_cmd_sn(self.cmd_sn).with_exp_stat_sn(self.exp_stat_sn), Bytes::new());
    }

    /// Sends as many commands as the target has room for, the urgent ones first.
    fn dispatch(&mut self) -> io::Result<()> {
        let mut queue = self.session.queue.borrow_mut();
        while let Ok(spare) = usize::try_from(distance(self.cmd_sn, self.max_cmd_sn)) {
            let in_flight = self.flights.len();
            let has_room = in_flight < self.depth && spare >= URGENT_PLACES.min(in_flight);
            match queue.pop_urgent().or_else(|| has_room.then(|| queue.pop_ordinary()).flatten()) {
                Some(command) => self.issue(command)?,
                None => break,
            }
        }
        Ok(())
    }

    fn issue(&mut self, command: Command) -> io::Result<()> {
        let request = &command.request;
        let tag = self.cmd_sn % HOUSEKEEPING_TAG;
        let direction = match (request.data_out.len(), request.data_in_bytes) {
            (0, 0) => 0,
            (0, _) => flag::READ,
            _ => flag::WRITE,
        };
        let order = if command.lane == Lane::Urgent { flag::HEAD_OF_QUEUE } else { flag::SIMPLE };
        let header = Header::new(opcode::COMMAND)
            .with_flags(flag::FINAL | direction | order)
            .with_lun(command.lun)
            .with_task_tag(tag)
            .with_expected_bytes(request.bytes())
            .with_cmd_sn(self.cmd_sn)
            .with_exp_stat_sn(self.exp_stat_sn)
            .with_cdb(request.cdb);
        let Limits { immediate_data, first_burst_bytes, segment_bytes, .. } = self.limits;
        let immediate_bytes = if immediate_data { first_burst_bytes.min(segment_bytes) } else { 0 };
        self.outbox.push(header, request.data_out.slice(..request.data_out.len().min(immediate_bytes)));
        self.cmd_sn = self.cmd_sn.wrapping_add(1);
        let sent = allmend_env::now();
        self.flights.insert(tag, Flight { command, sent, sent_tick: self.tick, received: Vec::new() });
        self.note_awake(sent)
    }

    /// Fails after a pause, before the outbox is sent. If the reservation has gone meanwhile, a unit
    /// attention would stop only the first command of a burst, and the rest would land.
    fn note_awake(&mut self, now: Instant) -> io::Result<()> {
        let gap = now - std::mem::replace(&mut self.awake, now);
        if gap >= PAUSE_MIN && self.session.fence.get() == Fence::ReliedOn {
            return Err(io::Error::other(format!("this node was paused for {gap:.1?}")));
        }
        Ok(())
    }

    fn receive(&mut self, Pdu { header, data }: Pdu) -> io::Result<()> {
        if distance(self.max_cmd_sn, header.max_cmd_sn()) > 0 {
            self.max_cmd_sn = header.max_cmd_sn();
        }
        let numbered = match header.opcode() {
            opcode::DATA_IN => header.has(flag::STATUS),
            opcode::NOP_IN => header.task_tag() != NO_TAG,
            kind => kind != opcode::READY_TO_TRANSFER,
        };
        if numbered {
            self.exp_stat_sn = header.stat_sn().wrapping_add(1);
        }
        match header.opcode() {
            opcode::DATA_IN => self.take_data(header, data),
            opcode::RESPONSE if header.response() != 0 => Err(violation("the target failed internally")),
            opcode::RESPONSE => self.complete(header, Sense::parse(data.get(2..).unwrap_or_default()), None),
            opcode::READY_TO_TRANSFER => self.give_data(header),
            opcode::NOP_IN => {
                if header.transfer_tag() != NO_TAG {
                    let pong = Header::new(opcode::NOP_OUT).immediate().with_task_tag(NO_TAG);
                    self.send(pong.with_lun(header.lun()).with_transfer_tag(header.transfer_tag()));
                }
                Ok(())
            }
            // Events 1 to 4 ask for a logout or a new negotiation. A new login answers them all.
            opcode::ASYNC_MESSAGE if matches!(header.0[36], 1..=4) => {
                Err(io::Error::other("the target asked for a new login"))
            }
            opcode::ASYNC_MESSAGE => Ok(()),
            opcode::REJECT => Err(violation(format!("the target rejected a PDU ({})", header.response()))),
            kind => Err(violation(format!("an unexpected PDU of kind {kind:#04x}"))),
        }
    }

    fn take_data(&mut self, header: Header, data: Bytes) -> io::Result<()> {
        let flight = self.flights.get_mut(&header.task_tag()).ok_or_else(unknown_task)?;
        let missing = flight.command.request.data_in_bytes - flight.received.len();
        if header.buffer_offset() != flight.received.len() || data.len() > missing {
            return Err(violation("data out of order, or more than was asked for"));
        }
        if header.has(flag::STATUS) && flight.received.is_empty() {
            return self.complete(header, Sense::NONE, Some(data));
        }
        flight.received.reserve_exact(missing);
        flight.received.extend_from_slice(&data);
        if header.has(flag::STATUS) { self.complete(header, Sense::NONE, None) } else { Ok(()) }
    }

    /// Sends the part of a write's data that the target is `ready` for.
    fn give_data(&mut self, ready: Header) -> io::Result<()> {
        let flight = self.flights.get(&ready.task_tag()).ok_or_else(unknown_task)?;
        let data = &flight.command.request.data_out;
        let (start, end) = (ready.buffer_offset(), ready.buffer_offset() + ready.desired_bytes());
        if end > data.len() {
            return Err(violation("the target asks for more data than the command has"));
        }
        for (data_sn, offset) in (0..).zip((start..end).step_by(self.limits.segment_bytes)) {
            let segment_end = end.min(offset + self.limits.segment_bytes);
            let header = Header::new(opcode::DATA_OUT)
                .with_flags(if segment_end == end { flag::FINAL } else { 0 })
                .with_lun(flight.command.lun)
                .with_task_tag(ready.task_tag())
                .with_transfer_tag(ready.transfer_tag())
                .with_exp_stat_sn(self.exp_stat_sn)
                .with_data_sn(data_sn)
                .with_buffer_offset(offset);
            self.outbox.push(header, data.slice(offset..segment_end));
        }
        Ok(())
    }

    fn complete(&mut self, header: Header, sense: Sense, data: Option<Bytes>) -> io::Result<()> {
        let flight = self.flights.remove(&header.task_tag()).ok_or_else(unknown_task)?;
        self.session.queue.borrow_mut().landed(&flight.command, flight.sent.elapsed());
        if header.status() == status::TASK_SET_FULL {
            self.depth = self.flights.len().saturating_sub(URGENT_PLACES).max(1);
        }
        let data = data.unwrap_or_else(|| flight.received.into());
        self.session.conclude(flight.command, header.status(), sense, data);
        if sense.casts_doubt_on_reservation() && self.session.fence.get() == Fence::ReliedOn {
            return Err(io::Error::other(format!(
                "it reports a reset or a change of reservations ({sense})"
            )));
        }
        Ok(())
    }

    /// Runs at each tick, to tell a slow target from a lost one: pings it if it is quiet, and gives up if
    /// it stays so.
    fn watch(&mut self) -> io::Result<()> {
        self.note_awake(allmend_env::now())?;
        self.tick += 1;
        self.depth = (self.depth * 2).min(DEPTH_MAX);
        if self.flights.is_empty() && distance(self.cmd_sn, self.max_cmd_sn) >= 0 {
            self.heard_tick = self.tick;
        }
        if self.flights.values().any(|flight| self.tick - flight.sent_tick > COMMAND_TICKS_MAX) {
            return Err(io::Error::other("a command timed out"));
        }
        match self.tick - self.heard_tick {
            PING_AFTER_TICKS => {
                let ping = Header::new(opcode::NOP_OUT).immediate().with_task_tag(HOUSEKEEPING_TAG);
                self.send(ping.with_transfer_tag(NO_TAG));
            }
            SILENT_TICKS_MAX.. => return Err(io::Error::other("the target has fallen silent")),
            _ => {}
        }
        Ok(())
    }
}

fn unknown_task() -> io::Error {
    violation("an answer to a command that is not in flight")
}
