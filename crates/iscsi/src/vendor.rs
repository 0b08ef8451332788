//! What a disk's maker is known to promise, where no command can find it out.
//!
//! By the standard, PREEMPT AND ABORT is answered only when the victim's writes have ended. Linux's LIO answers at once,
//! and so does FreeBSD's target. No trial would show that, since a disk cannot be made to hold a write. So a
//! preemption counts as proof only on a disk that is known to wait.

use crate::identity::Identity;

/// Whose disk it is, by its answers to INQUIRY.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Vendor {
    /// `allmend disk serve`, whose preemption waits.
    Allmend,
    /// Only a login under a session's name surely waits for its writes. A reset passes over those of a connection
    /// that is closing (`__target_check_io_state`).
    Lio,
    /// The same, since its reset only flags the commands (`ctl_do_lun_reset`).
    FreeBsd,
    /// The proof is such a login, or else a reset after the preemption.
    #[default]
    Unknown,
}

impl Vendor {
    pub fn of(inquiry: &[u8], identity: Option<&Identity>) -> Vendor {
        match inquiry.get(8..15) {
            Some(b"ALLMEND") => Vendor::Allmend,
            Some(b"LIO-ORG") => Vendor::Lio,
            Some(b"FreeBSD" | b"FREEBSD" | b"FreeNAS" | b"TrueNAS") => Vendor::FreeBsd,
            // Appliances sell it under their own names.
            _ if identity.is_some_and(|it| it.is_like_lios) => Vendor::Lio,
            _ => Vendor::Unknown,
        }
    }

    /// Whether nothing but time ends the writes that the disk holds behind a lost portal.
    pub fn waits_only_in_logins(self) -> bool {
        matches!(self, Vendor::Lio | Vendor::FreeBsd)
    }
}
