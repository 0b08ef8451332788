//! Setting faults and reading counters while the disk runs: lines of JSON over a Unix socket in its directory.
//!
//! This is the operator's way in. Initiators have no command that reaches it.

use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::target::Target;
use crate::{ControllerState, Faults, Report};

const SOCKET: &str = "control.sock";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
enum Request {
    Stats,
    Faults {
        #[serde(default)]
        set: Map<String, Value>,
    },
    Stall {
        ms: u64,
        #[serde(default)]
        spread_ms: u64,
    },
    Controller {
        number: usize,
        state: ControllerState,
        #[serde(default)]
        lose_registrations: bool,
    },
    Disconnect,
    Flip {
        offset: u64,
        bit: u8,
    },
}

/// The operator's handle on the disk that is served from a directory. Its calls block.
#[derive(Clone, Debug)]
pub struct Control {
    dir: PathBuf,
}

impl Control {
    /// Each call connects anew, so the handle outlasts restarts of the disk.
    pub fn new(dir: impl Into<PathBuf>) -> Control {
        Control { dir: dir.into() }
    }

    /// The counters since the disk last started.
    pub fn report(&self) -> io::Result<Report> {
        self.call(&Request::Stats)
    }

    /// Changes the named faults, and returns them all.
    pub fn change_faults(&self, set: Map<String, Value>) -> io::Result<Faults> {
        self.call(&Request::Faults { set })
    }

    /// Replaces all the faults.
    pub fn set_faults(&self, faults: &Faults) -> io::Result<()> {
        self.change_faults(serde_json::from_value(json!(faults))?).map(drop)
    }

    /// Holds every command for this long. Zero ends a stall.
    pub fn stall(&self, duration: Duration) -> io::Result<()> {
        self.stall_unevenly(duration, Duration::ZERO)
    }

    /// The same, but each initiator is let go earlier by some share of `spread`.
    pub fn stall_unevenly(&self, duration: Duration, spread: Duration) -> io::Result<()> {
        self.call(&Request::Stall { ms: duration.as_millis() as u64, spread_ms: spread.as_millis() as u64 })
    }

    /// Changes what a controller does. They are counted from 0.
    pub fn set_controller(
        &self,
        number: usize,
        state: ControllerState,
        lose_registrations: bool,
    ) -> io::Result<()> {
        self.call(&Request::Controller { number, state, lose_registrations })
    }

    /// Breaks every initiator's connection.
    pub fn disconnect(&self) -> io::Result<()> {
        self.call(&Request::Disconnect)
    }

    /// Inverts one bit of the medium, for good.
    pub fn flip(&self, offset: u64, bit: u8) -> io::Result<()> {
        self.call(&Request::Flip { offset, bit })
    }

    fn call<T: DeserializeOwned>(&self, request: &Request) -> io::Result<T> {
        let mut stream = at_socket(&self.dir, UnixStream::connect).map_err(|error| {
            let dir = self.dir.display();
            io::Error::new(error.kind(), format!("no disk is served from {dir} ({error}); check --dir"))
        })?;
        stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        stream.write_all(format!("{}\n", json!(request)).as_bytes())?;
        let mut line = String::new();
        BufReader::new(stream).read_line(&mut line)?;
        let mut answer: Map<String, Value> = serde_json::from_str(&line)?;
        match (answer.remove("ok"), answer.get("error").and_then(Value::as_str)) {
            (Some(value), _) => Ok(serde_json::from_value(value)?),
            (None, error) => Err(io::Error::other(error.unwrap_or("the disk's answer makes no sense"))),
        }
    }
}

/// Calls `open` with a short path to the socket in `dir`. A socket's path may have only 107 bytes, so it
/// goes through an open descriptor of the directory.
fn at_socket<T>(dir: &Path, open: impl FnOnce(String) -> io::Result<T>) -> io::Result<T> {
    let directory = File::open(dir)?;
    open(format!("/proc/self/fd/{}/{SOCKET}", directory.as_raw_fd()))
}

/// Makes the socket. The caller holds the directory's lock, so one that is there already is a dead
/// predecessor's.
pub(crate) fn listen(dir: &Path) -> io::Result<UnixListener> {
    let _ = fs::remove_file(dir.join(SOCKET));
    let listener = at_socket(dir, UnixListener::bind)?;
    fs::set_permissions(dir.join(SOCKET), Permissions::from_mode(0o600))?;
    Ok(listener)
}

/// Answers one operator's requests, until it hangs up or the disk stops.
pub(crate) fn serve(target: &Weak<Target>, mut stream: &UnixStream) {
    for line in BufReader::new(stream).lines() {
        let (Ok(line), Some(target)) = (line, target.upgrade()) else { return };
        let answer = match obey(&target, &line) {
            Ok(value) => json!({ "ok": value }),
            Err(error) => json!({ "error": error.to_string() }),
        };
        if stream.write_all(format!("{answer}\n").as_bytes()).is_err() {
            return;
        }
    }
}

fn obey(target: &Target, line: &str) -> io::Result<Value> {
    match serde_json::from_str(line)? {
        Request::Stats => return Ok(json!(target.report())),
        Request::Faults { set } => {
            target.set_faults(target.faults().changed(set)?);
            return Ok(json!(target.faults()));
        }
        Request::Stall { ms, spread_ms } => {
            target.stall(Duration::from_millis(ms), Duration::from_millis(spread_ms))
        }
        Request::Controller { number, .. } if number >= target.controllers.len() => {
            return Err(io::Error::other("there is no such controller; the first --listen is number 0"));
        }
        Request::Controller { number, state, lose_registrations } => {
            target.set_controller(number, state);
            if lose_registrations {
                target.lose_registrations(number)?;
            }
        }
        Request::Disconnect => target.nexuses().iter().for_each(|nexus| nexus.hang_up()),
        Request::Flip { offset, bit } if offset < target.medium.store.capacity_bytes() && bit < 8 => {
            target.medium.flip(offset, bit)?;
        }
        Request::Flip { .. } => {
            return Err(io::Error::other("name a byte within the disk, and a bit from 0 to 7"));
        }
    }
    Ok(Value::Null)
}
