//! Telling a disk that is away from one that will never do a certain command.
//!
//! Some answers ask for another try. While the disk gives them to every command it is in an outage, which is waited out and
//! logged. But **a command that is turned away again and again while the disk serves others fails,** whatever the answer says.

use std::time::Duration;

use allmend_env::{Instant, now};

use crate::Error;
use crate::queue::Command;
use crate::registrar::Standing;
use crate::session::Session;
use crate::wire::scsi::{Sense, sense_key};

/// For how long a command is tried while others are served. A disk that is merely busy gets its whole command timeout.
const SINGLED_OUT_MAX: Duration = Duration::from_secs(10);
/// One command that is served speaks for this long at most. Heartbeats come more often.
const SERVICE_TIME_MAX: Duration = Duration::from_secs(1);
/// For how long failures of every command are waited out, if their sense may also mean a bad sector.
const FAILING_OUTAGE_MAX: Duration = Duration::from_secs(60);
const COMPLAINT_PERIOD: Duration = Duration::from_secs(60);

/// The times that one command has been turned away.
pub(crate) struct Refusals {
    first: Instant,
    /// The session's count of transfers, and when it was first found to be that.
    transfers: (u64, Instant),
    singled_out: Duration,
}

impl Command {
    /// How long ago the disk first turned it away.
    pub fn refused_for(&self) -> Duration {
        self.refusals.as_ref().map_or(Duration::ZERO, |refusals| refusals.first.elapsed())
    }
}

impl Session {
    /// Whether to go on with a `command` that has had all its tries. LIO has one `sense` for a bad sector and for storage that
    /// is away, so that counts only once the disk has served another command. Without a key there are no heartbeats to show it.
    pub fn may_be_outage(&self, command: &mut Command, sense: Sense) -> bool {
        if sense != Sense::UNIT_FAILURE
            || *self.standing.borrow() != Standing::Registered
            || command.only_in_login.is_some()
        {
            return false;
        }
        let refusals = self.refusals_of(command);
        refusals.transfers.0 == self.transfers.get() && refusals.first.elapsed() < FAILING_OUTAGE_MAX
    }

    fn refusals_of<'a>(&self, command: &'a mut Command) -> &'a mut Refusals {
        let transfers = (self.transfers.get(), now());
        command.refusals.get_or_insert_with(|| {
            Box::new(Refusals { first: now(), transfers, singled_out: Duration::ZERO })
        })
    }

    /// Notes that `command` has been turned away. Gives its error if it is not to be tried again.
    pub fn note_refusal(&self, command: &mut Command, status: u8, sense: Sense) -> Option<Error> {
        let transfers = (self.transfers.get(), now());
        let refusals = self.refusals_of(command);
        if refusals.transfers.0 != transfers.0 {
            refusals.singled_out += refusals.transfers.1.elapsed().min(SERVICE_TIME_MAX);
            refusals.transfers = transfers;
        }
        let is_busy = !matches!(sense.key, sense_key::NOT_READY | sense_key::ABORTED_COMMAND)
            || sense == Sense::ALLOCATING;
        let patience = if is_busy { self.resets.command_timeout.get() } else { Duration::ZERO };
        let answer =
            || if sense == Sense::NONE { format!("status {status:#04x}") } else { sense.to_string() };
        if refusals.singled_out >= patience.max(SINGLED_OUT_MAX) {
            return Some(Error::Medium(answer()));
        }
        let waited = refusals.first.elapsed();
        if waited >= SINGLED_OUT_MAX && self.quiet_until.get() <= now() {
            self.quiet_until.set(now() + COMPLAINT_PERIOD);
            tracing::warn!(
                "the disk has turned a command away for {waited:.0?} ({}); still trying",
                answer()
            );
        }
        None
    }
}
