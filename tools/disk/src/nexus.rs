//! One initiator port as the target knows it, and the gate that makes fencing true.
//!
//! Every change to the medium is made inside [`Nexus::land`], which checks the port's rights while it holds
//! the gate. Whoever takes a right away then passes through the same gate. So when a preemption or a new
//! login returns, each earlier write has either landed or never will. The gate belongs to one port, and
//! costs its writes one uncontended lock.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, RwLock};

use allmend_iscsi::wire::scsi::{Sense, sense_key};
use tokio::sync::oneshot;

use crate::counters::{InitiatorReport, Tally};
use crate::held;
use crate::reservations::{Access, Port};
use crate::scsi::Failure;

/// The relation of one initiator port to the target (SCSI's *I_T nexus*). It outlasts the port's sessions.
pub(crate) struct Nexus {
    pub port: Port,
    pub tally: Tally,
    /// The key that it has, or last had.
    pub key: AtomicU64,
    /// The one that it had before that.
    pub older_key: AtomicU64,
    gate: RwLock<()>,
    /// The [`Access`] that the reservation leaves it.
    access: AtomicU8,
    /// Counts its logins.
    session: AtomicU64,
    /// Counts the times that its commands were all aborted.
    aborts: AtomicU64,
    /// The sense code of a unit attention that waits to be reported, or zero.
    attention: AtomicU16,
    connection: Mutex<Option<Connected>>,
}

struct Connected {
    peer: SocketAddr,
    /// Dropping it tells the connection to end.
    hang_up: Option<oneshot::Sender<()>>,
}

impl Connected {
    fn is_open(&self) -> bool {
        self.hang_up.as_ref().is_some_and(|hang_up| !hang_up.is_closed())
    }
}

/// A command's claim to go on. It lapses at the port's next login or abort.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Ticket {
    session: u64,
    aborts: u64,
}

impl Nexus {
    pub fn new(port: Port, access: Access, key: u64) -> Nexus {
        Nexus {
            port,
            tally: Tally::default(),
            key: AtomicU64::new(key),
            older_key: AtomicU64::new(0),
            gate: RwLock::default(),
            access: AtomicU8::new(access as u8),
            session: AtomicU64::new(0),
            aborts: AtomicU64::new(0),
            attention: AtomicU16::new(0),
            connection: Mutex::default(),
        }
    }

    /// Ends the last session and begins another. The receiver resolves when that one is to end.
    pub fn begin_session(&self, peer: SocketAddr) -> (u64, oneshot::Receiver<()>) {
        let (hang_up, hung_up) = oneshot::channel();
        let mut connection = held(self.connection.lock());
        // Whoever fences a node logs in under its name. The counters are still that node's, so they keep its address.
        let peer =
            connection.as_ref().map(|last| last.peer).filter(|last| last.ip() != peer.ip()).unwrap_or(peer);
        *connection = Some(Connected { peer, hang_up: Some(hang_up) });
        let session = self.session.fetch_add(1, SeqCst) + 1;
        drop(connection);
        self.drain();
        self.tally.logins.add(1);
        (session, hung_up)
    }

    pub fn belongs_to_another_than(&self, peer: SocketAddr, goes_by_address: bool) -> bool {
        let connection = held(self.connection.lock());
        connection.as_ref().is_some_and(|last| {
            last.peer.ip() != peer.ip() || (!goes_by_address && peer.ip().is_loopback() && last.is_open())
        })
    }

    pub fn is_connected(&self) -> bool {
        held(self.connection.lock()).as_ref().is_some_and(Connected::is_open)
    }

    pub fn hang_up(&self) {
        if let Some(connected) = &mut *held(self.connection.lock()) {
            connected.hang_up = None;
        }
    }

    pub fn ticket(&self, session: u64) -> Ticket {
        Ticket { session, aborts: self.aborts.load(SeqCst) }
    }

    /// Fails if the command that has `ticket` was aborted, or if the port lacks the `needed` access.
    pub fn check(&self, ticket: Ticket, needed: Access) -> Result<(), Failure> {
        if ticket != self.ticket(self.session.load(SeqCst)) {
            Err(Failure::Aborted)
        } else if self.access.load(SeqCst) < needed as u8 {
            Err(Failure::Conflict)
        } else {
            Ok(())
        }
    }

    /// Makes a change to the medium, if the port still may.
    pub fn land<T>(&self, ticket: Ticket, change: impl FnOnce() -> std::io::Result<T>) -> Result<T, Failure> {
        let _gate = held(self.gate.read());
        self.check(ticket, Access::Write)?;
        self.tally.admitted.add(1);
        change().map_err(|error| Failure::host(&error, Sense::WRITE_ERROR))
    }

    /// Returns once nothing that the new access forbids can still land.
    pub fn set_access(&self, access: Access) {
        if self.access.swap(access as u8, SeqCst) > access as u8 {
            self.drain();
        }
    }

    /// Returns once no command received so far can still land.
    pub fn abort(&self) {
        self.aborts.fetch_add(1, SeqCst);
        self.drain();
    }

    /// Waits for the changes that are landing just now.
    fn drain(&self) {
        drop(held(self.gate.write()));
    }

    pub fn raise_attention(&self, sense: Sense) {
        self.attention.store(sense.code, SeqCst);
    }

    /// Raises one that does not take the place of another.
    pub fn raise_minor_attention(&self, sense: Sense) {
        let _ = self.attention.compare_exchange(0, sense.code, SeqCst, SeqCst);
    }

    pub fn take_attention(&self) -> Option<Sense> {
        let code = self.attention.swap(0, SeqCst);
        (code != 0).then_some(Sense { key: sense_key::UNIT_ATTENTION, code })
    }

    pub fn report(&self, registered: bool) -> InitiatorReport {
        let connection = held(self.connection.lock());
        InitiatorReport {
            name: self.port.name.to_string(),
            isid: self.port.isid,
            controller: self.port.controller,
            address: connection.as_ref().map(|connected| connected.peer.to_string()).unwrap_or_default(),
            connected: connection.as_ref().is_some_and(Connected::is_open),
            key: self.key.load(SeqCst),
            registered,
            counters: self.tally.read(),
        }
    }
}
