//! Commands that wait their turn, and the rule for whose turn it is.
//!
//! A session is one TCP stream, so whatever has been sent stands in front of the next heartbeat. The only
//! way to keep that wait short is to send little ahead: each lane may have only as many bytes in flight as
//! the disk has lately been finishing in [`DELAY_TARGET`]. The rest waits here, where it can be overtaken.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::wire::scsi::{Cdb, Sense};
use crate::{Error, Result};

/// A lane's window grows while its commands take less than this, and shrinks when they take more.
const DELAY_TARGET: Duration = Duration::from_millis(15);
const WINDOW_BYTES_MIN: usize = 1 << 20;
const WINDOW_BYTES_MAX: usize = 8 << 20;
/// Up to here a command is small: metadata, a commit, a short file.
const SMALL_BYTES_MAX: usize = 128 << 10;

/// What to ask of the disk.
pub(crate) struct Request {
    pub cdb: Cdb,
    pub data_out: Bytes,
    pub data_in_bytes: usize,
}

impl Request {
    pub fn reading(cdb: Cdb, data_in_bytes: usize) -> Request {
        Request { cdb, data_out: Bytes::new(), data_in_bytes }
    }

    pub fn writing(cdb: Cdb, data_out: Bytes) -> Request {
        Request { cdb, data_out, data_in_bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.data_out.len() + self.data_in_bytes
    }
}

/// How a command ended.
pub(crate) struct Reply {
    pub result: Result<Bytes>,
    /// An earlier attempt may have taken effect.
    pub reissued: bool,
    /// Why the command was rejected, if it was.
    pub sense: Sense,
}

/// A request on its way, and its caller.
pub(crate) struct Command {
    pub request: Request,
    pub lun: u64,
    pub lane: Lane,
    pub reissued: bool,
    pub failures: u32,
    pub caller: oneshot::Sender<Reply>,
}

impl Command {
    pub fn finish(self, result: Result<Bytes>) {
        // The caller may have lost interest.
        let _ = self.caller.send(Reply { result, reissued: self.reissued, sense: Sense::NONE });
    }

    pub fn reject(self, sense: Sense) {
        let result = Err(Error::Rejected(sense.to_string()));
        let _ = self.caller.send(Reply { result, reissued: self.reissued, sense });
    }
}

/// A class of commands. Those of one lane never wait for another lane's window.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Urgent,
    Small,
    BulkRead,
    BulkWrite,
}

impl Lane {
    pub fn ordinary(request: &Request) -> Lane {
        match request.bytes() {
            ..=SMALL_BYTES_MAX => Lane::Small,
            _ if request.data_out.is_empty() => Lane::BulkRead,
            _ => Lane::BulkWrite,
        }
    }
}

/// One lane's waiting commands, and how much it may have in flight.
#[derive(Default)]
struct Window {
    waiting: VecDeque<Command>,
    in_flight_bytes: usize,
    /// How far the window has grown past [`WINDOW_BYTES_MIN`].
    growth_bytes: usize,
}

impl Window {
    fn pop(&mut self, limit_bytes: usize) -> Option<Command> {
        let command = self.waiting.pop_front_if(|_| self.in_flight_bytes < limit_bytes)?;
        self.in_flight_bytes += command.request.bytes();
        Some(command)
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    lanes: [Window; 4],
    /// The ordinary lanes take turns, so none starves when the target's queue is short.
    turn: usize,
}

impl Queue {
    pub fn push(&mut self, command: Command) {
        self.lanes[command.lane as usize].waiting.push_back(command);
    }

    /// Puts back a command that has had its turn once.
    pub fn push_front(&mut self, command: Command) {
        self.lanes[command.lane as usize].waiting.push_front(command);
    }

    pub fn pop_urgent(&mut self) -> Option<Command> {
        self.lanes[Lane::Urgent as usize].pop(usize::MAX)
    }

    pub fn pop_ordinary(&mut self) -> Option<Command> {
        let ordinary = &mut self.lanes[Lane::Small as usize..];
        (0..ordinary.len()).find_map(|_| {
            self.turn = (self.turn + 1) % ordinary.len();
            let window = &mut ordinary[self.turn];
            window.pop(WINDOW_BYTES_MIN + window.growth_bytes)
        })
    }

    /// Notes that a popped command is no longer in flight, and adjusts its lane's window by how long it
    /// `took`.
    pub fn landed(&mut self, command: &Command, took: Duration) {
        let (window, bytes) = (&mut self.lanes[command.lane as usize], command.request.bytes());
        window.in_flight_bytes -= bytes;
        if took > DELAY_TARGET {
            window.growth_bytes = window.growth_bytes.saturating_sub(bytes);
        } else if !window.waiting.is_empty() {
            window.growth_bytes = (window.growth_bytes + bytes / 4).min(WINDOW_BYTES_MAX - WINDOW_BYTES_MIN);
        }
    }

    /// Takes out every waiting command.
    pub fn drain(&mut self) -> impl Iterator<Item = Command> {
        self.lanes.iter_mut().flat_map(|window| window.waiting.drain(..))
    }
}
