//! Asymmetric access (ALUA): which of the paths the array wants used.
//!
//! It bears only on speed. A path that cannot serve answers NOT READY, and the command goes elsewhere. We
//! follow the array's own changes of state, and never ask for one.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, timeout};

use crate::path::Path;
use crate::queue::Request;
use crate::session::Session;
use crate::wire::number;
use crate::wire::scsi::{Cdb, access_state, action, op};
use crate::{Error, Result};

/// The question also shows whether a path that carries nothing is still there.
const POLL: Duration = Duration::from_secs(1);
/// How often it is asked of a path that cannot serve, while no other can.
const EAGER_POLL: Duration = Duration::from_millis(100);
const ANSWER_BYTES: usize = 4096;

/// What the array says of a path, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    Optimized,
    NonOptimized,
    Standby,
    /// It is out of order, or on its way from one state to another.
    Unavailable,
}

impl Access {
    /// Whether it reads and writes.
    pub fn is_active(self) -> bool {
        self <= Access::NonOptimized
    }
}

impl Path {
    pub fn set_access(&self, session: &Session, access: Access) {
        if self.access.replace(access) != access {
            tracing::info!("the path to the disk at {} is now {access:?}", self.portal);
            session.update();
        }
    }
}

/// Keeps the access state of `path` up to date. While there is no other path to choose, it asks nothing.
pub(crate) async fn follow(session: Rc<Session>, path: Rc<Path>) {
    // The number of the path's target port group, and the login in which it was learnt.
    let mut known = None;
    while session
        .until(|| path.is_up() && (session.has_several_paths() || !path.access.get().is_active()))
        .await
    {
        match ask_access(&session, &path, &mut known).await {
            Ok(access) => path.set_access(&session, access),
            Err(Error::Closed) => {}
            // It has no ALUA, so all its paths are alike.
            Err(_) => path.set_access(&session, Access::Optimized),
        }
        sleep(EAGER_POLL).await;
        if session.paths.borrow().iter().any(|path| session.is_carrier(path)) {
            let _ = timeout(POLL - EAGER_POLL, path.access_changed.notified()).await;
        }
    }
}

async fn ask_access(session: &Session, path: &Path, known: &mut Option<(u64, u64)>) -> Result<Access> {
    const IDENTIFICATION_PAGE: u64 = 0x83;
    let ask = async |cdb| session.ask(path, Request::reading(cdb, ANSWER_BYTES)).await.result;
    let login = path.logins.get();
    let group = match *known {
        Some((group, learnt_in)) if learnt_in == login => group,
        _ => {
            let cdb =
                Cdb::new(op::INQUIRY, 1).with(2, 1, IDENTIFICATION_PAGE).with(3, 2, ANSWER_BYTES as u64);
            let Some(group) = port_group(&ask(cdb).await?) else { return Ok(Access::Optimized) };
            known.insert((group, login)).0
        }
    };
    let cdb = Cdb::new(op::MAINTENANCE_IN, action::REPORT_TARGET_PORT_GROUPS).with(6, 4, ANSWER_BYTES as u64);
    Ok(access_of(group, &ask(cdb).await?))
}

/// The target port group that a page of designators names.
fn port_group(page: &[u8]) -> Option<u64> {
    const PORT_GROUP_DESIGNATOR: u64 = 0x15;
    let mut rest = page.get(4..)?;
    while number(rest, 1, 1) & 0x3f != PORT_GROUP_DESIGNATOR {
        rest = rest.get(4 + number(rest, 3, 1) as usize..)?;
    }
    Some(number(rest, 6, 2))
}

/// The state of `group` in an answer to REPORT TARGET PORT GROUPS. One that is not listed is worth a try.
fn access_of(group: u64, report: &[u8]) -> Access {
    let mut rest = report.get(4..).unwrap_or_default();
    while !rest.is_empty() && number(rest, 2, 2) != group {
        rest = rest.get(8 + 4 * number(rest, 7, 1) as usize..).unwrap_or_default();
    }
    match number(rest, 0, 1) as u8 & 0x0f {
        access_state::OPTIMIZED => Access::Optimized,
        access_state::NON_OPTIMIZED | access_state::DEPENDS_ON_BLOCK => Access::NonOptimized,
        access_state::STANDBY => Access::Standby,
        _ => Access::Unavailable,
    }
}
