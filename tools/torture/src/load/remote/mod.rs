//! A run on separate machines, whose faults somebody else injects.
//!
//! One machine, which must be spared, is the *recorder*: it hands out every visit, and keeps the history on its
//! own clock. An *agent* beside each mount makes the calls. The record does not depend on an agent's survival:
//!
//! - An agent announces each change, and waits for the recorder to have it, before it makes the call. If the
//!   agent is never heard of again, that change counts as failed: it may or may not have happened.
//! - No two clocks are compared. A visit ran after the recorder sent it and before its report arrived, and only
//!   the agent's measure of time *since* the one and *until* the other narrows that down.

mod agent;
mod recorder;

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rustix::net::sockopt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use agent::serve;
pub use recorder::record;

use super::frames::Frame;
use super::target::Target;
use crate::history::{Call, Object, Op, Stamp};
use crate::timeline::{LifeId, Micros};

/// How many clients an agent runs, each on a connection of its own.
const CLIENTS: usize = 12;
/// Two clocks may run one part in this many apart, as when NTP slews them in opposite directions.
const DRIFT: Micros = 1000;
/// A machine whose kernel answers nothing for this many seconds has gone.
const SILENCE_SECONDS: u32 = 30;
const MESSAGE_BYTES_LIMIT: u32 = 16 << 20;

/// The first message on a connection. An agent that has found a new mount asks for a life.
#[derive(Serialize, Deserialize)]
enum Hello {
    NewMount { name: String },
    Client { life: LifeId, index: usize },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Welcome {
    life: LifeId,
    node: usize,
    nodes: usize,
    seed: u64,
}

/// One visit.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Work {
    Populate,
    Look { target: Target, way: u32 },
    Change { target: Target, alone: bool },
    WriteFrame,
    ReadFrame { frame: Frame, prunes: bool },
    TakeLock,
}

/// What the recorder sends a client. `None` ends the run.
type Order = Option<Job>;

#[derive(Serialize, Deserialize)]
struct Job {
    work: Work,
    first_stamp: Stamp,
    sent: Micros,
}

/// What a client sends during a job.
#[derive(Serialize, Deserialize)]
enum Progress {
    /// It will make this call once it has been answered.
    Intends(Vec<Object>, Call),
    Done(Outcome),
}

/// What came of a job. Its times are on the agent's clock.
#[derive(Serialize, Deserialize)]
struct Outcome {
    received: Micros,
    sent: Micros,
    ops: Vec<Op>,
    /// The frames that are now waiting to be read.
    frames: Vec<Frame>,
    mount_is_dead: bool,
}

impl Outcome {
    /// Moves the calls to the recorder's clock, by which the job was `sent` and this `received`. Each span only
    /// widens.
    fn change_clock(&mut self, sent: Micros, received: Micros) {
        let at_least = |elapsed: Micros| elapsed.saturating_sub(elapsed / DRIFT + 2);
        for op in &mut self.ops {
            op.start = sent + at_least(op.start.saturating_sub(self.received));
            op.end = received.saturating_sub(at_least(self.sent.saturating_sub(op.end))).max(op.start);
        }
    }
}

/// A connection between the recorder and one client.
pub struct Link(TcpStream);

impl Link {
    /// A machine that has lost its power closes nothing, so the kernel keeps asking whether it is there.
    fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, Duration::from_secs(1))?;
        sockopt::set_tcp_keepintvl(&stream, Duration::from_secs(1))?;
        sockopt::set_tcp_keepcnt(&stream, SILENCE_SECONDS)?;
        sockopt::set_tcp_user_timeout(&stream, SILENCE_SECONDS * 1000)?;
        Ok(Self(stream))
    }

    fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.0.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())
    }

    fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut body = vec![0; u32::from_le_bytes(length).min(MESSAGE_BYTES_LIMIT) as usize];
        self.0.read_exact(&mut body)?;
        postcard::from_bytes(&body).map_err(io::Error::other)
    }

    /// Returns once the recorder knows that `call` is about to be made on `objects`.
    pub fn announce(&mut self, objects: &[Object], call: Call) -> io::Result<()> {
        self.send(&Progress::Intends(objects.into(), call))?;
        self.receive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Answer;

    #[test]
    fn a_call_keeps_its_true_time_within_its_span_whatever_the_agents_clock_shows() {
        // On the recorder's clock: the job is sent and received, the call begins and ends, and so does the report.
        let [sent, received, start, end, reported, arrived] =
            [0, 1, 4_000_000, 4_000_100, 9_000_000, 9_000_001].map(|time: Micros| time + 77);
        for thousandths in [999, 1000, 1001] {
            let shown = |time: Micros| 123_456_789 + time * thousandths / 1000;
            let (object, call, life) = (Object::Head(0), Call::Set(2), LifeId(0));
            let (answer, confirmed) = (Answer::Done, false);
            let ops =
                vec![Op { object, life, start: shown(start), end: shown(end), call, answer, confirmed }];
            let (received, frames) = (shown(received), vec![]);
            let mut outcome = Outcome { received, sent: shown(reported), ops, frames, mount_is_dead: false };
            outcome.change_clock(sent, arrived);
            let op = &outcome.ops[0];
            assert!(
                (start - 9000..=start).contains(&op.start) && (end..end + 11_000).contains(&op.end),
                "{op}"
            );
        }
    }
}
